//! What first weights with induction heads can do, and what they can't.

use hivemesh_model::{Model, ModelSpec, SpecError, Trunk};

use crate::{dot, rng, tokens};

#[test]
fn an_untrained_model_knows_nothing_of_a_phrase_until_it_has_read_it_once() {
    let sizes = ModelSpec { vocab: 1024, width: 512, heads: 4, context: 128, ..ModelSpec::loom_nemotron_h() };
    let spec = ModelSpec { grid: vec![1, 8], expert_width: 16, expert_hidden: 16, ..sizes.with_layers(4) };
    let phrase = tokens(&mut rng(1), &spec, 64);
    let [plain, wired] = [false, true].map(|induction_heads| {
        let model = Model::initial(&ModelSpec { induction_heads, ..spec.clone() });
        let first = model.bits_per_token(&phrase);
        [first, (127.0 * model.bits_per_token(&phrase.repeat(2)) - 63.0 * first) / 64.0]
    });
    let is_guessing = |bits: &f64| (9.8..10.6).contains(bits);
    assert!(plain.iter().all(is_guessing) && is_guessing(&wired[0]), "{plain:?} and {wired:?}");
    assert!(wired[1] < 3.0, "{wired:?}");
}

#[test]
fn a_model_without_room_for_them_is_refused() {
    let specs = [ModelSpec::loom_nemotron_h(), ModelSpec::tiny_nemotron_h(), ModelSpec::loom()];
    let verdicts = specs.map(|spec| ModelSpec { induction_heads: true, ..spec }.validate());
    assert_eq!(verdicts, [Ok(()), Err(SpecError::InductionHeads), Err(SpecError::InductionHeads)]);
}

/// Trainers doubt an owner whose weights move by as much as their sample's size.
#[test]
fn any_sample_of_the_head_shows_its_size_though_some_columns_are_zero() {
    let spec =
        ModelSpec { vocab: 1024, induction_heads: true, ..ModelSpec::loom_nemotron_h().with_layers(4) };
    let (trunk, last_stage) = (Trunk::initial(&spec), spec.stages().pop().unwrap());
    let head = trunk.shard(last_stage[last_stage.len() - 2]);
    for sample in (0..64).map(|draw| head.sample(draw)) {
        let row_length = (dot(&sample, &sample) / sample.len() as f32 * spec.width as f32).sqrt();
        assert!((0.45..0.55).contains(&row_length), "{row_length}");
    }
}
