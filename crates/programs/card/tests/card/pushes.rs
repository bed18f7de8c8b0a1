//! Compression on the card, against the processor's.

use hivemesh_card::Gpu;
use hivemesh_ids::{PartId, Version};
use hivemesh_model::device::{Device, EqualShards, WeightGradient};
use hivemesh_model::{ErrorFeedback, ShardGradient};

use crate::open;

/// The matrix has three shards, and the last two are pushed.
const ROWS: usize = 48;
const COLUMNS: usize = 130;
const BYTES: usize = 300;

/// It has a rank of 6, where a push has 2.
fn gradient(gpu: &Gpu, size: f32) -> impl WeightGradient {
    let noise =
        |len: usize, size: f32| Vec::from_iter((0..6 * len).map(|at| size * (at as f32).powi(2).sin()));
    gpu.weight_gradient(
        &gpu.upload(&noise(COLUMNS, size), COLUMNS),
        &gpu.upload(&noise(3 * ROWS, 1.0), 3 * ROWS),
    )
}

fn version(step: u64) -> Version {
    Version { step, ..Version::default() }
}

fn shards(steps: [Option<u64>; 2]) -> EqualShards {
    let wanted = steps.map(|step| Some((version(step?), 16))).to_vec();
    EqualShards { first: PartId(1), rows: ROWS..2 * ROWS, wanted }
}

fn push(gradient: &impl WeightGradient, steps: [Option<u64>; 2]) -> Vec<Option<ShardGradient>> {
    gradient.compress(&shards(steps), 6, BYTES).unwrap()
}

/// How far the pushes' mean is from the gradient, as a share of its size.
fn error(pushes: &[ShardGradient], gradient: &[f32]) -> f32 {
    let mut missing = gradient.to_vec();
    for push in pushes {
        let sent = push.decompress(gradient.len()).unwrap();
        missing.iter_mut().zip(sent).for_each(|(missing, sent)| *missing -= sent / pushes.len() as f32);
    }
    let norm = |values: &[f32]| values.iter().map(|value| value * value).sum::<f32>().sqrt();
    norm(&missing) / norm(gradient)
}

#[test]
fn error_feedback_delivers_what_one_push_cannot_as_well_as_the_processors_does() {
    let gradient = gradient(&open(u64::MAX), 1.0);
    let of_card = Vec::from_iter((0..16).map(|step| push(&gradient, [Some(step); 2])));
    for shard in 0..2 {
        let (values, mut feedback) =
            (gradient.rows((shard + 1) * ROWS..(shard + 2) * ROWS), ErrorFeedback::new(COLUMNS));
        let of_card = Vec::from_iter(of_card.iter().map(|pushes| pushes[shard].clone().unwrap()));
        let of_processor = Vec::from_iter(
            (0..16).map(|step| feedback.compress(values.clone(), version(step), 6, BYTES).unwrap()),
        );
        for (found, expected) in of_card.iter().zip(&of_processor) {
            let facts = |push: &ShardGradient| (push.wire_bytes(), push.residual_age, push.tokens);
            assert_eq!(facts(found), facts(expected));
        }
        let errors = [&of_card[..1], &of_card, &of_processor].map(|pushes| error(pushes, &values));
        assert!(errors[0] > 0.5 && errors[1] < 0.2 && errors[1] < 1.2 * errors[2], "{errors:?}");
    }
}

#[test]
fn a_shard_without_a_ticket_keeps_its_residual_and_an_old_or_spoilt_one_is_cleared() {
    let gpu = open(u64::MAX);
    // A push of no gradient shows the residual.
    let residuals = |step: u64| {
        let pushes = push(&gradient(&gpu, 0.0), [Some(step); 2]).into_iter().map(Option::unwrap);
        let is_left =
            |push: &ShardGradient| push.decompress(ROWS * COLUMNS).unwrap().iter().any(|&value| value != 0.0);
        Vec::from_iter(pushes.map(|push| (is_left(&push), push.residual_age)))
    };
    for (step, spoilt) in [(0, f32::NAN), (100, 1e7)] {
        push(&gradient(&gpu, 1.0), [Some(step); 2]);
        assert_eq!(push(&gradient(&gpu, spoilt), [Some(step + 1), None]), [None, None]);
        assert_eq!(residuals(step + 2), [(false, 0), (true, 2)]);
        assert_eq!(residuals(step + 17), [(false, 15), (false, 0)]);
    }
}

#[test]
fn a_held_gradient_waits_for_nothing_and_goes_with_the_next_push_however_large_that_may_be() {
    let gpu = open(u64::MAX);
    let (held, nothing) = (gradient(&gpu, 1.0), gradient(&gpu, 0.0));
    assert_eq!(nothing.compress(&shards([Some(0); 2]), 6, usize::MAX), None, "the processor sends it whole");
    assert!(held.hold(&shards([Some(0); 2])));
    assert_eq!(gpu.take_traffic().round_trips, 0);
    let pushes = nothing.compress(&shards([Some(3); 2]), 12, usize::MAX).unwrap();
    let push = pushes[0].clone().unwrap();
    assert_eq!(push.residual_age, 3);
    assert!(error(&[push], &held.rows(ROWS..2 * ROWS)) < 0.25);
}
