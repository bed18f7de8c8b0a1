//! Every gradient of a step, against the processor's.

use hivemesh_card::{Checked, Failure, Gpu, Tile, Trial};
use hivemesh_model::ModelSpec;

use crate::open;

fn assert_agrees(gpu: &Gpu, resize: impl Fn(ModelSpec) -> ModelSpec) {
    for spec in [ModelSpec::tiny(), ModelSpec::tiny_nemotron_h()].map(resize) {
        spec.validate().unwrap();
        let comparison = Trial::new(&spec, 2).compare(gpu).unwrap();
        // Two devices never round alike, so an error of zero would mean that nothing was compared.
        assert!(comparison.is_complete && (1e-9..1e-4).contains(&comparison.error), "{comparison:?}");
    }
}

#[test]
fn both_architectures_agree_with_the_processor() {
    assert_agrees(&open(u64::MAX), |spec| spec);
}

#[test]
fn sizes_that_fit_no_tile_vector_or_group_agree() {
    assert_agrees(&open(u64::MAX), |spec| ModelSpec {
        vocab: 259,
        width: 75,
        heads: 3,
        head_width: 7,
        context: 131,
        expert_width: 33,
        rounds: 2,
        ..spec
    });
}

#[test]
fn attention_over_several_tiles_agrees_whatever_their_size() {
    let gpu = open(u64::MAX);
    for tile in [Tile::SMALL, Tile::LARGE] {
        let resize = |spec: ModelSpec| ModelSpec { width: 160, context: 300, ..spec.with_layers(2) };
        assert_agrees(&gpu.clone().with_tiles([tile; 2]), resize);
    }
}

#[test]
fn more_rows_than_one_axis_of_a_dispatch_has_agree() {
    let resize = |spec: ModelSpec| ModelSpec { vocab: 40_000, width: 16, context: 4, ..spec.with_layers(2) };
    assert_agrees(&open(u64::MAX), resize);
}

#[test]
fn weights_that_nobody_has_any_more_give_up_their_memory() {
    let gpu = open(u64::MAX);
    let after_new_weights = || {
        Trial::new(&ModelSpec::tiny(), 1).compare(&gpu).unwrap();
        gpu.allocated_bytes()
    };
    assert_eq!([after_new_weights(); 2], [after_new_weights(), after_new_weights()]);
}

#[test]
fn only_changed_shards_are_sent_and_an_older_step_still_gets_its_own_weights() {
    let spec = ModelSpec {
        shard_params: Some(512),
        vocabulary_shard_params: Some(512),
        context: 4,
        ..ModelSpec::tiny()
    };
    let (gpu, mut trial) = (open(u64::MAX), Trial::new(&spec, 1));
    let bytes_sent_for = |trial: &Trial| {
        assert!(trial.compare(&gpu).unwrap().error < 1e-4);
        gpu.take_traffic().bytes_written
    };
    let (all, rows_alone, older) = (bytes_sent_for(&trial), bytes_sent_for(&trial), trial.begin());
    for seed in 1..4 {
        trial.change_shards(8, seed);
        let weights = bytes_sent_for(&trial) - rows_alone;
        assert!(weights > 0 && weights < (all - rows_alone) / 3, "{weights} of {all} - {rows_alone}");
    }
    let checked = Checked::new(gpu.clone());
    trial.step(older.on(checked.clone()), drop);
    assert!(checked.comparison().error < 1e-4 && gpu.failure().is_none());
}

#[test]
fn a_step_that_would_pass_the_memory_limit_gives_no_numbers() {
    let (gpu, trial) = (open(500_000), Trial::new(&ModelSpec::tiny(), 4));
    let loss = trial.step(trial.begin().on(gpu.clone()), |gradients| {
        assert!(gradients.iter().flat_map(|(_, gradient)| gradient.values()).all(f32::is_nan));
    });
    assert!(loss.is_nan());
    assert_eq!(gpu.failure(), Some(Failure::OverLimit));
}

#[test]
fn buffers_of_other_sizes_make_room_under_the_limit() {
    let (unlimited, trial) = (open(u64::MAX), |sequences| Trial::new(&ModelSpec::tiny(), sequences));
    trial(5).compare(&unlimited).unwrap();
    let gpu = open(unlimited.allocated_bytes());
    for sequences in [3, 5, 4] {
        trial(sequences).compare(&gpu).unwrap();
        assert!(gpu.allocated_bytes() <= unlimited.allocated_bytes());
    }
}
