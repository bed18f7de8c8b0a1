use std::collections::BTreeMap;
use std::sync::Arc;

use hivemesh_ids::PartId;
use hivemesh_model::{
    Batch, Bits, Context, ExpertRows, ModelSpec, Pass, Quantized, Routes, TrainablePart, Trunk,
};

use crate::{dot, moved, noise, rng, small, small_nemotron_h, tokens};

/// A model with random weights throughout, so that no path's gradient is too small to matter.
struct Bench {
    spec: Arc<ModelSpec>,
    shards: Vec<Vec<f32>>,
    experts: Vec<TrainablePart>,
    routes: Routes,
    failing: Option<PartId>,
    penalizes: bool,
    /// Added to `LOUD`'s replies. A gain would enlarge its input gradient too, which would then be clipped.
    offset: f32,
}

const LOUD: PartId = PartId(0);

/// A fresh expert's output is nearly zero, so the bench amplifies it.
fn amplified(values: Vec<f32>) -> Vec<f32> {
    values.into_iter().map(|value| 20.0 * value).collect()
}

impl Bench {
    fn new(spec: ModelSpec) -> Self {
        let (spec, mut rng) = (Arc::new(spec), rng(1));
        let shards = spec
            .shard_parts()
            .map(|part| noise(&mut rng, spec.shard_len(part)).iter().map(|x| 0.4 * x).collect())
            .collect();
        let experts = (0..spec.experts()).map(|part| TrainablePart::initial(&spec, PartId(part))).collect();
        Self {
            routes: Routes::full(&spec),
            spec,
            shards,
            experts,
            failing: None,
            penalizes: false,
            offset: 0.0,
        }
    }

    fn reply(&self, visit: &ExpertRows) -> Vec<f32> {
        let offset = if visit.part == LOUD { self.offset } else { 0.0 };
        let reply = amplified(self.experts[visit.part.0 as usize].forward(&visit.rows));
        reply.into_iter().map(|value| value + offset).collect()
    }

    fn trunk(&self) -> Trunk {
        let mut trunk = Trunk::initial(&self.spec);
        for (part, weights) in self.spec.shard_parts().zip(&self.shards) {
            trunk.load_shard(part, Quantized::new(weights, weights.len(), Bits::Full).into()).unwrap();
        }
        trunk
    }

    fn forward(&self, batch: &Batch) -> (Pass, Vec<Vec<ExpertRows>>) {
        let pass = Pass::begin(&self.trunk(), batch.clone());
        self.through_rounds(if self.penalizes { pass } else { pass.without_penalty() })
    }

    fn through_rounds(&self, mut pass: Pass) -> (Pass, Vec<Vec<ExpertRows>>) {
        let answer = |visit: &ExpertRows| (Some(visit.part) != self.failing).then(|| self.reply(visit));
        let mut round = |_| {
            let visits = pass.dispatch(&self.routes);
            pass.combine(visits.iter().map(answer).collect());
            visits
        };
        let rounds = (0..self.spec.rounds).map(&mut round).collect();
        (pass, rounds)
    }

    fn nats(&self, batch: &Batch) -> f32 {
        self.forward(batch).0.loss() * batch.tokens() as f32
    }

    fn gradients(&mut self, batch: &Batch) -> Vec<Vec<f32>> {
        let (mut pass, rounds) = self.forward(batch);
        pass.loss();
        for visits in rounds.iter().rev() {
            let returned = visits.iter().zip(pass.output_gradients());
            pass.backward(
                returned
                    .map(|(visit, dy)| {
                        Some(self.experts[visit.part.0 as usize].backward(&visit.rows, &amplified(dy?)))
                    })
                    .collect(),
            );
        }
        pass.take_gradients().map(|(_, gradient)| gradient).collect::<Vec<_>>()
    }
}

#[test]
fn every_shards_gradient_matches_finite_differences() {
    for (rounds, expert_width, failing) in
        [(1, 6, None), (2, 6, Some(PartId(1))), (3, 6, None), (2, 16, None)]
    {
        // Every token visits every expert, so that no nudge changes a choice and makes the loss jump.
        let lagged_embedding = Some(rounds < 3);
        let spec =
            ModelSpec { rounds, expert_width, top_k: 6, lagged_embedding, ..ModelSpec::clone(&small()) };
        check_gradients(spec, failing, 2e-3);
    }
}

#[test]
fn every_shards_gradient_matches_finite_differences_in_nemotron_h() {
    for (state, expert_width, failing) in [(0, 6, None), (4, 6, Some(PartId(1))), (2, 16, None)] {
        // A Mamba block multiplies three activations, so its loss curves more, and needs a smaller nudge.
        check_gradients(ModelSpec { expert_width, top_k: 6, ..small_nemotron_h(state) }, failing, 5e-4);
    }
}

fn check_gradients(spec: ModelSpec, failing: Option<PartId>, nudge: f32) {
    let rounds = spec.rounds;
    let (mut bench, mut rng) = (Bench { failing, ..Bench::new(spec) }, rng(2));
    let batch = Batch::new(tokens(&mut rng, &bench.spec, 2 * 8), 7);
    for (shard, gradient) in bench.gradients(&batch).iter().enumerate() {
        // Partly along the gradient, which finds what it has wrong, and partly at random, which finds what it lacks.
        let size = dot(gradient, gradient).sqrt();
        let direction = moved(&noise(&mut rng, gradient.len()), 3.0 / size, gradient);
        let weights = bench.shards[shard].clone();
        let [up, down, _] = [nudge, -nudge, 0.0].map(|by| {
            bench.shards[shard] = moved(&weights, by, &direction);
            bench.nats(&batch)
        });
        let (measured, predicted) = ((up - down) / (2.0 * nudge), dot(gradient, &direction));
        assert!(
            (measured - predicted).abs() < 0.02 * size + 0.004,
            "rounds {rounds}, shard {shard}: {measured} against {predicted}"
        );
    }
}

/// The penalty is half a reply's squared length times a factor, which the gradient takes as a constant.
#[test]
fn what_the_penalty_adds_to_every_shards_gradient_matches_finite_differences() {
    let spec = ModelSpec { rounds: 1, top_k: 6, ..ModelSpec::clone(&small()) };
    let (mut bench, mut rng) = (Bench::new(spec), rng(2));
    let batch = Batch::new(tokens(&mut rng, &bench.spec, 2 * 8), 7);
    let size_of = |values: &[f32]| (dot(values, values) / values.len() as f32).sqrt();
    let replies = |bench: &Bench| {
        let visits = bench.forward(&batch).1.remove(0);
        let layer =
            visits.iter().filter(|visit| bench.spec.layer_of(visit.part) == bench.spec.layer_of(LOUD));
        BTreeMap::from_iter(layer.map(|visit| (visit.part, bench.reply(visit))))
    };

    // At three times its layer's upper quartile, a reply's penalty is a quarter of a usual token's gradient.
    let mut others = replies(&bench);
    let quiet = others.remove(&LOUD).unwrap();
    let mut sizes = Vec::from_iter(others.values().map(|reply| size_of(reply)));
    sizes.sort_by(f32::total_cmp);
    let loud = 3.0 * sizes[sizes.len() * 3 / 4];
    let mean = quiet.iter().sum::<f32>() / quiet.len() as f32;
    bench.offset = (mean.powi(2) + loud.powi(2) - size_of(&quiet).powi(2)).sqrt() - mean;
    // Every token visits every expert, with weights that add up to one, so these add up to the layer's gradient.
    let (mut pass, rounds) = bench.forward(&batch);
    pass.loss();
    let sent = rounds[0].iter().zip(pass.output_gradients());
    let sent = sent.filter(|(visit, _)| visit.part == LOUD || others.contains_key(&visit.part));
    let usual = size_of(&sent.map(|(_, dy)| dy.unwrap()).reduce(|sum, dy| moved(&sum, 1.0, &dy)).unwrap());
    let factor = 0.25 * usual / loud;

    let of_the_loss = bench.gradients(&batch);
    bench.penalizes = true;
    let mut largest = 0.0f32;
    for (shard, of_both) in bench.gradients(&batch).iter().enumerate() {
        let gradient = moved(of_both, -1.0, &of_the_loss[shard]);
        let size = dot(&gradient, &gradient).sqrt();
        let direction = moved(&noise(&mut rng, gradient.len()), 3.0 / size.max(1e-6), &gradient);
        let (weights, nudge) = (bench.shards[shard].clone(), 2e-3);
        let [up, down, _] = [nudge, -nudge, 0.0].map(|by| {
            bench.shards[shard] = moved(&weights, by, &direction);
            let reply = &replies(&bench)[&LOUD];
            0.5 * factor * dot(reply, reply)
        });
        let (measured, predicted) = ((up - down) / (2.0 * nudge), dot(&gradient, &direction));
        assert!(
            (measured - predicted).abs() < 0.02 * size + 0.004,
            "shard {shard}: {measured} against {predicted}"
        );
        largest = largest.max(measured.abs());
    }
    assert!(largest > 0.1, "the penalty is too small to be checked: {largest}");
}

#[test]
fn nothing_about_a_token_depends_on_later_tokens_or_other_sequences() {
    for spec in [
        ModelSpec::clone(&small()),
        ModelSpec { grid: vec![4, 2, 2], ..ModelSpec::tiny() },
        small_nemotron_h(0),
        small_nemotron_h(4),
    ] {
        let (bench, mut rng) = (Bench::new(spec), rng(3));
        let (width, length) = (bench.spec.expert_width, 12);
        let text = tokens(&mut rng, &bench.spec, length + 1);
        let asked = |batch: Batch| -> BTreeMap<PartId, Vec<f32>> {
            bench.forward(&batch).1.into_iter().flatten().map(|visit| (visit.part, visit.rows)).collect()
        };
        let whole =
            asked(Batch::new([text.clone(), tokens(&mut rng, &bench.spec, length + 1)].concat(), length));
        for seen in 1..length {
            // Rows are in token order, so a prefix of the text must send each expert a prefix of its rows.
            let prefix = asked(Batch::new(text[..=seen].to_vec(), seen));
            assert_eq!(
                prefix.values().map(Vec::len).sum::<usize>(),
                seen * bench.spec.visits_per_token() * width
            );
            for (part, rows) in prefix {
                assert!(
                    rows.iter().zip(&whole[&part][..rows.len()]).all(|(a, b)| (a - b).abs() < 1e-3),
                    "{seen} tokens, {part:?}"
                );
            }
        }
    }
}

#[test]
fn a_long_sequence_is_attended_in_tiles_that_join_up() {
    // With one head a token sees about 30 back, so after 100 it doesn't matter where its sequence began.
    let bench = Bench::new(ModelSpec { context: 300, heads: 1, ..ModelSpec::clone(&small()) });
    let text = tokens(&mut rng(8), &bench.spec, 301);
    let nats = |start: usize, end: usize| bench.nats(&Batch::new(text[start..=end].to_vec(), end - start));
    for end in [130, 258, 300] {
        let across_tiles = nats(0, end) - nats(0, end - 5);
        let in_one_tile = nats(end - 120, end) - nats(end - 120, end - 5);
        assert!((across_tiles - in_one_tile).abs() < 0.01, "{across_tiles} against {in_one_tile}");
    }
}

#[test]
fn a_text_that_is_read_in_pieces_gives_the_logits_of_the_whole() {
    for spec in [ModelSpec::clone(&small()), small_nemotron_h(0), small_nemotron_h(4)] {
        let bench = Bench::new(ModelSpec { context: 300, top_k: 6, ..spec });
        let (text, mut context) = (tokens(&mut rng(9), &bench.spec, 301), Context::default());
        // Pieces that are shorter than the convolution and the lag, and longer than attention's tile.
        for end in [1, 2, 7, 8, 160, 161, 300] {
            let batch = |start: usize| Batch::new(text[start..=end].to_vec(), end - start);
            let (mut pass, _) =
                bench.through_rounds(Pass::resume(&bench.trunk(), batch(context.tokens()), context));
            let difference = moved(&pass.next_logits(), -1.0, &bench.forward(&batch(0)).0.next_logits());
            assert_eq!(difference.len(), bench.spec.vocab);
            assert!(difference.iter().all(|value| value.abs() < 1e-3), "after {end} tokens: {difference:?}");
            context = pass.into_context();
        }
    }
}

#[test]
fn a_prediction_does_not_see_its_target() {
    let (bench, mut rng) = (Bench::new(ModelSpec::clone(&small())), rng(4));
    let (before, after) = (tokens(&mut rng, &bench.spec, 6), tokens(&mut rng, &bench.spec, 1));
    // The probabilities of all possible next tokens must sum to 1.
    let probability = |next| {
        let text = [before.as_slice(), &[next], &after].concat();
        (bench.nats(&Batch::new(text[..6].to_vec(), 5)) - bench.nats(&Batch::new(text[..7].to_vec(), 6)))
            .exp()
    };
    assert!(((0..bench.spec.vocab as u32).map(probability).sum::<f32>() - 1.0).abs() < 1e-3);
}

#[test]
fn a_failed_expert_is_left_out_and_the_gate_renormalised() {
    let mut bench = Bench::new(ModelSpec { top_k: 6, ..ModelSpec::clone(&small()) });
    let batch = Batch::new(tokens(&mut rng(5), &bench.spec, 13), 12);
    let healthy = bench.nats(&batch);
    bench.failing = Some(PartId(2));
    let failed = bench.nats(&batch);
    bench.routes.set(PartId(2), None);
    assert!((failed - bench.nats(&batch)).abs() < 1e-4);
    assert!((failed - healthy).abs() > 1e-3);
}

#[test]
fn a_pass_with_no_experts_at_all_still_has_gradients() {
    let mut bench = Bench::new(ModelSpec::clone(&small()));
    bench.routes = Routes::empty(&bench.spec);
    let gradients = bench.gradients(&Batch::new(tokens(&mut rng(6), &bench.spec, 13), 12));
    assert!(gradients.iter().flatten().all(|value| value.is_finite()));
    assert!(dot(&gradients[0], &gradients[0]) > 0.0);
}

#[test]
fn passes_over_one_trunk_run_on_several_threads_and_agree() {
    let spec = small();
    let (trunk, routes) = (Trunk::initial(&spec), Routes::full(&spec));
    let batch = Batch::new(tokens(&mut rng(7), &spec, 26), 12);
    let step = || {
        let mut pass = Pass::begin(&trunk, batch.clone());
        Pass::begin(&trunk, batch.clone()).dispatch(&routes); // abandoned
        for _ in 0..spec.rounds {
            let visits = pass.dispatch(&routes);
            pass.combine(visits.into_iter().map(|visit| Some(visit.rows)).collect());
        }
        pass.loss();
        for _ in 0..spec.rounds {
            let dys = pass.output_gradients();
            pass.backward(dys);
        }
        pass.take_gradients().map(|(_, gradient)| gradient).collect::<Vec<_>>()
    };
    let alone = step();
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..20).for_each(|_| assert_eq!(step(), alone)));
        }
    });
}
