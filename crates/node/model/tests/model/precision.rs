//! Passes that are wide enough to be multiplied in integers, and on several threads.

use hivemesh_model::{Batch, Bits, Cpu, ModelSpec, Pass, Quantized, Routes, Trunk};

use crate::{dot, moved, noise, rng, tokens};

/// The loss and each shard's gradient, with random weights, and experts that only scale what they are sent.
fn learn(preset: &ModelSpec, width: usize, place: impl FnOnce(Pass) -> Pass) -> (f32, Vec<Vec<f32>>) {
    // Every token visits every expert, so that no rounding changes a choice.
    let spec = ModelSpec {
        vocab: 600,
        width,
        heads: width / 128 * 2,
        head_width: 64,
        context: 150,
        expert_width: 128,
        grid: vec![4, 2],
        top_k: 8 / preset.expert_layers(),
        ..preset.clone()
    };
    spec.validate().expect("it is a valid model");
    let (mut trunk, mut rng) = (Trunk::initial(&spec), rng(1));
    for part in spec.shard_parts() {
        let weights = Vec::from_iter(noise(&mut rng, spec.shard_len(part)).iter().map(|weight| 0.1 * weight));
        trunk.load_shard(part, Quantized::new(&weights, weights.len(), Bits::Eight).into()).expect("it fits");
    }
    let scaled = |(visit, rows): (usize, Vec<f32>)| Some(moved(&rows, 0.1 * visit as f32, &rows));
    let mut pass = place(Pass::begin(&trunk, Batch::new(tokens(&mut rng, &spec, 2 * 151), 150)));
    let visits = pass.dispatch(&Routes::full(&spec));
    pass.combine(visits.into_iter().map(|visit| visit.rows).enumerate().map(scaled).collect());
    let (loss, sent) = (pass.loss(), pass.output_gradients());
    pass.backward(sent.into_iter().flatten().enumerate().map(scaled).collect());
    (loss, pass.take_gradients().map(|(_, gradient)| gradient).collect())
}

#[test]
fn a_pass_that_learns_is_near_one_at_full_precision_and_the_same_on_any_number_of_threads() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    // The wider has matrices that are multiplied in 8 bits.
    for (width, loss_error_max, error_max) in [(320, 1e-3, 0.01), (512, 0.02, 0.15)] {
        for preset in ModelSpec::forms_of_preset("tiny").unwrap() {
            let rounded = learn(&preset, width, |pass| pass);
            let full = learn(&preset, width, |pass| pass.on(Cpu::default()));
            assert!((rounded.0 - full.0).abs() < loss_error_max, "{} against {}", rounded.0, full.0);
            for (shard, (rounded, full)) in rounded.1.iter().zip(&full.1).enumerate() {
                let error = moved(rounded, -1.0, full);
                let share = (dot(&error, &error) / dot(full, full)).sqrt();
                assert!(share < error_max, "shard {shard} is off by {share}");
            }
            assert!(pool.install(|| learn(&preset, width, |pass| pass)) == rounded);
        }
    }
}
