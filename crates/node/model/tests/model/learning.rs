use std::sync::Arc;

use hivemesh_ids::PartId;
use hivemesh_model::solo::Solo;
use hivemesh_model::{Batch, Model, ModelSpec, TrainablePart};
use rand::Rng;

use crate::{TIMING, rng, small, tokens};

#[test]
fn the_model_learns_a_text_and_its_experts_hold_much_of_it() {
    learns_a_text(ModelSpec::tiny());
}

#[test]
fn nemotron_h_learns_a_text_and_its_experts_hold_much_of_it() {
    learns_a_text(ModelSpec::tiny_nemotron_h());
}

fn learns_a_text(preset: ModelSpec) {
    let spec = ModelSpec { grid: vec![4, 2, 2], context: 32, ..preset };
    let text: Vec<u32> = include_str!("../../../../../LICENSE").bytes().map(u32::from).collect();
    let (mut solo, mut rng) = (Solo::new(&spec), rng(1));
    for _ in 0..80 {
        let starts = (0..16).map(|_| rng.random_range(0..text.len() - 33));
        solo.learn(Batch::new(starts.flat_map(|start| &text[start..start + 33]).copied().collect(), 32));
        solo.step(TIMING.elapsed, Some(80 * TIMING.elapsed));
    }
    let mut model = solo.model();
    let trained = model.bits_per_token(&text);
    assert!(trained < 1.5, "{trained} bits a byte");
    assert_eq!(model.bits_per_token_on(&text, 3), trained);

    let prompt: Vec<u32> = "WITHOUT WARR".bytes().map(u32::from).collect();
    assert!(model.generate(&prompt, 3, 0.0, &mut rng).into_iter().eq("ANT".bytes().map(u32::from)));

    model.reset_experts();
    assert!(model.bits_per_token(&text) > trained + 0.5);
}

#[test]
fn owners_and_trainers_start_from_the_same_weights_and_the_seed_decides_them() {
    let spec = small();
    let (mut model, text) = (Model::initial(&spec), tokens(&mut rng(2), &spec, 100));
    let initial = model.bits_per_token(&text);
    for part in (0..spec.parts()).map(PartId) {
        let trainable = TrainablePart::initial(&spec, part);
        model.load(part, &trainable.checkpoint()).unwrap();
        assert_eq!(trainable.quantized().dequantize_row(spec.shard_len(part)).unwrap(), trainable.weights());
    }
    assert_eq!(model.bits_per_token(&text), initial);
    let other = Arc::new(ModelSpec { seed: 1, ..ModelSpec::clone(&spec) });
    assert_ne!(Model::initial(&other).bits_per_token(&text), initial);
}
