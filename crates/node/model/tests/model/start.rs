//! What a model knows before it has trained.

use hivemesh_model::{Model, ModelSpec, Start, Trunk};

use crate::{rng, tokens};

fn random() -> ModelSpec {
    let spec =
        ModelSpec { vocab: 1024, width: 512, heads: 4, context: 128, grid: vec![8, 2], ..ModelSpec::loom() };
    ModelSpec { expert_width: 16, expert_hidden: 16, ..spec.with_layers(8) }
}

fn started(sources: &[(f64, &[u32])]) -> ModelSpec {
    let sources = sources.iter().map(|&(weight, tokens)| (weight, tokens.iter().copied()));
    ModelSpec { start: Start::for_corpus(&random(), sources), ..random() }
}

#[test]
fn it_continues_a_phrase_of_random_tokens_that_it_has_read_once() {
    let phrase = tokens(&mut rng(1), &random(), 64);
    let bits_the_second_time = |spec: &ModelSpec| {
        let model = Model::initial(spec);
        (127.0 * model.bits_per_token(&phrase.repeat(2)) - 63.0 * model.bits_per_token(&phrase)) / 64.0
    };
    let [random, started] = [random(), started(&[(1.0, &[])])].each_ref().map(bits_the_second_time);
    assert!(random > 10.0 && started < 2.0, "{random} and {started}");
}

#[test]
fn its_bias_is_the_logarithm_of_each_tokens_share_of_the_mix() {
    let spec = started(&[(7.0, &vec![5; 1 << 16]), (1.0, &vec![6; 1 << 20])]);
    let last = spec.shard_parts().last().unwrap();
    let bias = Trunk::initial(&spec).shard(last).dequantize(spec.vocab).unwrap();
    let bits = [5, 6, 7].map(|token| (10.0 - bias[token] / std::f32::consts::LN_2).round());
    assert_eq!(bits, [0.0, 3.0, 16.0]);
}

#[test]
fn a_model_of_bytes_or_without_room_for_induction_heads_starts_at_random() {
    let start = |spec: ModelSpec| Start::for_corpus(&spec, [(1.0, 0..200)]);
    assert!(start(ModelSpec { vocab: 256, ..ModelSpec::loom() }).is_random());
    let shapes = [ModelSpec::loom(), ModelSpec::loom().with_layers(3), ModelSpec::loom_nemotron_h()];
    assert_eq!(shapes.map(|spec| start(spec).is_random()), [false, true, true]);
}
