//! Numbers on the wire: deltas down, low-rank gradients up, and rotated rows.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::Version;
use hivemesh_model::{Bits, ErrorFeedback, ModelSpec, Quantized, StepTiming, TrainablePart};

use crate::{TIMING, dot, moved, noise, rng};

#[test]
fn deltas_give_exactly_the_owners_weights_while_they_grow_from_nothing_or_shrink() {
    let (spec, mut rng) = (Arc::new(ModelSpec::tiny()), rng(1));
    for (part, bytes_per_s) in spec.shard_parts().zip([1e9, 40.0, 400.0, 4000.0].into_iter().cycle()) {
        let (mut owner, len) = (TrainablePart::initial(&spec, part), spec.shard_len(part));
        owner.limit_deltas(bytes_per_s);
        let (mut copy, drift) = (owner.quantized().clone(), noise(&mut rng, len));
        for step in 0..40 {
            let gradient =
                if step < 20 { moved(&drift, 1.0, &noise(&mut rng, len)) } else { owner.weights() };
            owner.add_gradient(&gradient, 10_000);
            owner.step(StepTiming { rate_scale: 4.0, ..TIMING });
            owner.take_delta().apply(&mut copy).unwrap();
            assert!(copy == *owner.quantized(), "{part:?} at step {step}");
        }
        assert_ne!(copy.fingerprint(), TrainablePart::initial(&spec, part).fingerprint());
    }
}

#[test]
fn deltas_keep_to_their_bytes_and_the_weights_catch_up_in_the_end() {
    let (spec, mut rng) = (Arc::new(ModelSpec { vocab: 256, ..ModelSpec::loom().with_layers(1) }), rng(2));
    let part = spec.shard_parts().max_by_key(|&part| spec.shard_len(part)).unwrap();
    let (mut owner, len) = (TrainablePart::initial(&spec, part), spec.shard_len(part));
    owner.limit_deltas(0.017 * len as f64);
    let (mut bytes, mut worst_lag) = (0, 0f32);
    for step in 0..150 {
        owner.add_gradient(&noise(&mut rng, len), 10_000);
        owner.step(StepTiming {
            elapsed: Duration::from_secs(1),
            rate_scale: if step < 30 { 1.0 } else { 0.0 },
            ..TIMING
        });
        bytes += owner.take_delta().wire_bytes();
        worst_lag = worst_lag.max(owner.lag());
    }
    assert!((bytes as f64) < 150.0 * 0.017 * len as f64, "{bytes}");
    assert!(owner.lag() < 0.01 && worst_lag > 0.02, "{} at the end, and {worst_lag} at worst", owner.lag());
}

/// How many turnarounds of a steady drift the served weights are ahead of the master weights, after twenty.
fn turnarounds_ahead(bytes_per_turnaround: f64) -> f32 {
    let (spec, mut rng) = (Arc::new(ModelSpec { vocab: 256, ..ModelSpec::loom().with_layers(1) }), rng(7));
    let part = spec.shard_parts().max_by_key(|&part| spec.shard_len(part)).unwrap();
    let [mut limited, mut plain] = [(); 2].map(|()| TrainablePart::initial(&spec, part));
    limited.limit_deltas(bytes_per_turnaround / 4.0);
    limited.aim_ahead();
    let (drift, mut before) = (noise(&mut rng, spec.shard_len(part)), Vec::new());
    for _ in 0..20 {
        before = plain.weights();
        for owner in [&mut limited, &mut plain] {
            for _ in 0..4 {
                owner.add_gradient(&drift, 10_000);
                owner.step_master(StepTiming { staleness: 4.0, ..TIMING });
            }
            owner.publish();
        }
    }
    let (ahead, last_move) =
        (moved(&limited.weights(), -1.0, &plain.weights()), moved(&plain.weights(), -1.0, &before));
    dot(&ahead, &last_move) / dot(&last_move, &last_move)
}

/// Without a lead, the scarce ones are 3.6 turnarounds behind.
#[test]
fn deltas_make_up_for_their_lag_and_do_not_overshoot() {
    let [scarce, ample] = [1000.0, 1e6].map(turnarounds_ahead);
    assert!(scarce.abs() < 0.5 && ample.abs() < 0.5, "{scarce} and {ample}");
}

/// With only the furthest weights moving, on the same allowance, the lag is 3.1%.
#[test]
fn a_shard_that_drifts_steadily_is_followed_closely_on_a_kilobyte_a_step() {
    assert_followed_within(0.02, false);
}

/// As a host has it. Weights that aim ahead are meant to lie a little way from the master weights.
#[test]
fn a_shard_that_drifts_steadily_is_followed_closely_by_deltas_that_lead() {
    assert_followed_within(0.025, true);
}

fn assert_followed_within(lag_max: f32, leads: bool) {
    let (spec, mut rng) = (Arc::new(ModelSpec { vocab: 256, ..ModelSpec::loom().with_layers(1) }), rng(4));
    let part = spec.shard_parts().nth(6).unwrap();
    let (mut owner, drift) = (TrainablePart::initial(&spec, part), noise(&mut rng, spec.shard_len(part)));
    owner.limit_deltas(1000.0);
    if leads {
        owner.aim_ahead();
    }
    let (mut copy, mut bytes) = (owner.quantized().clone(), 0);
    for _ in 0..80 {
        owner.add_gradient(&moved(&drift, 4.0, &noise(&mut rng, spec.shard_len(part))), 10_000);
        owner.step(StepTiming { elapsed: Duration::from_secs(1), staleness: 4.0, ..TIMING });
        let delta = owner.take_delta();
        delta.apply(&mut copy).unwrap();
        bytes += delta.wire_bytes();
    }
    assert!(copy == *owner.quantized());
    assert!(owner.lag() < lag_max && bytes < 82_000, "{} in {bytes} bytes", owner.lag());
}

/// Deltas that go by plain distance leave shares of 0.92 and 0.125.
#[test]
fn scarce_deltas_go_to_the_frequent_tokens_and_the_usual_inputs() {
    let (spec, mut rng) = (Arc::new(ModelSpec { vocab: 256, ..ModelSpec::loom().with_layers(1) }), rng(6));
    let (head, width) = (spec.stages().pop().unwrap().into_iter().nth_back(1).unwrap(), spec.width);
    let [mut limited, mut exact] = [(); 2].map(|()| TrainablePart::initial(&spec, head));
    limited.limit_deltas(1000.0);
    let usual_input = noise(&mut rng, width);
    for _ in 0..40 {
        let mut gradient = Vec::new();
        for (token, along) in noise(&mut rng, 128).into_iter().enumerate() {
            let row = moved(&noise(&mut rng, width), along, &usual_input);
            gradient.extend(row.iter().map(|value| if token < 8 { *value } else { 0.02 * value }));
        }
        for owner in [&mut limited, &mut exact] {
            owner.add_gradient(&gradient, 10_000);
            owner.step(TIMING);
        }
    }
    let error = moved(&limited.weights(), -1.0, &exact.weights());
    let frequent = dot(&error[..8 * width], &error[..8 * width]) / (8 * width) as f32;
    let usual = error.chunks(width).map(|row| dot(row, &usual_input).powi(2)).sum::<f32>()
        / (128.0 * dot(&usual_input, &usual_input));
    let shares_of_mean = [frequent, usual].map(|squares| squares * error.len() as f32 / dot(&error, &error));
    assert!(shares_of_mean[0] < 0.15 && shares_of_mean[1] < 0.05, "{shares_of_mean:?}");
}

#[test]
fn a_push_fits_its_bytes_and_captures_a_low_rank_gradient_at_any_scale() {
    let (rows, columns, mut rng) = (128, 1024, rng(3));
    for size in [1e-12, 1.0, 1e4] {
        let mut gradient = moved(&vec![0.0; rows * columns], 0.1 * size, &noise(&mut rng, rows * columns));
        for _ in 0..3 {
            let (left, right) = (noise(&mut rng, rows), noise(&mut rng, columns));
            gradient = moved(
                &gradient,
                size,
                &left.iter().flat_map(|l| right.iter().map(move |r| l * r)).collect::<Vec<_>>(),
            );
        }
        gradient[100 * columns..].fill(0.0);
        let push =
            ErrorFeedback::new(columns).compress(gradient.clone(), Version::default(), 1, 2600).unwrap();
        let sent = push.decompress(rows * columns).unwrap();
        let miss = moved(&gradient, -1.0, &sent);
        assert!(
            push.wire_bytes() <= 2600 && dot(&miss, &miss) < 0.06 * dot(&gradient, &gradient),
            "at {size}"
        );
        assert!(sent[100 * columns..].iter().all(|&value| value == 0.0));
    }
    let nothing =
        ErrorFeedback::new(columns).compress(vec![0.0; rows * columns], Version::default(), 1, 2600).unwrap();
    assert!(nothing.decompress(rows * columns).unwrap().iter().all(|&value| value == 0.0));
}

#[test]
fn error_feedback_delivers_what_one_push_cannot_and_drops_a_bad_gradient() {
    let (len, mut feedback) = (32 * 256, ErrorFeedback::new(256));
    let gradient = noise(&mut rng(5), len);
    assert!(feedback.compress(vec![f32::NAN; len], Version::default(), 1, 600).is_none());
    let mut push =
        || feedback.compress(gradient.clone(), Version::default(), 1, 600).unwrap().decompress(len).unwrap();
    let cosine = |sent: &[f32]| dot(sent, &gradient) / (dot(sent, sent) * dot(&gradient, &gradient)).sqrt();
    let first = push();
    let all = (0..60).fold(first.clone(), |sum, _| moved(&sum, 1.0, &push()));
    assert!(cosine(&first) < 0.5 && cosine(&all) > 0.98, "{} and then {}", cosine(&first), cosine(&all));
}

#[test]
fn a_push_carries_nothing_of_another_epoch_and_says_how_old_the_rest_is() {
    let (len, version) = (32 * 256, |generation, epoch, step| Version { generation, epoch, step });
    // After one real gradient there are only zeros, so whatever is sent is of that one.
    let later_pushes = |age_max: u8, versions: &[Version]| {
        let mut feedback = ErrorFeedback::new(256);
        feedback.keep_for(age_max);
        feedback.compress(noise(&mut rng(5), len), version(0, 1, 100), 1, 600).unwrap();
        let age = |&version| {
            let push = feedback.compress(vec![0.0; len], version, 1, 600).unwrap();
            push.decompress(len).unwrap().iter().any(|&value| value != 0.0).then_some(push.residual_age)
        };
        Vec::from_iter(versions.iter().map(age))
    };
    let steps = [104, 102, 116, 117, 118, 140].map(|step| version(0, 1, step));
    assert_eq!(later_pushes(16, &steps), [Some(4), Some(2), Some(16), None, None, None]);
    assert_eq!(later_pushes(6, &steps[..3]), [Some(4), Some(2), None]);
    for other_epoch in [version(0, 2, 101), version(1, 1, 101)] {
        assert_eq!(later_pushes(32, &[other_epoch, version(0, 1, 102)]), [None, None]);
    }
}

#[test]
fn rotated_rows_are_as_near_as_their_bits_allow_whatever_their_outliers_and_their_errors_cancel() {
    for (bits, error_max) in [(Bits::One, 0.67), (Bits::Two, 0.37), (Bits::Three, 0.20), (Bits::Four, 0.11)] {
        // A row of under 8 numbers is not rotated. Each width has two of the scales, and each scale many widths.
        for (width, turn) in (8..=200).chain([512]).flat_map(|width| [(width, 0), (width, 12)]) {
            let scale = 10f32.powi(((width + turn) % 25) as i32 - 20);
            let mut rows = noise(&mut rng(4), 200 * width);
            rows.iter_mut().skip(7).step_by(width).for_each(|outlier| *outlier += 4.0);
            rows[..width].fill(0.0);
            let scaled = Vec::from_iter(rows.iter().map(|value| value * scale));
            let mut dequantized = Quantized::new(&scaled, width, bits).dequantize(width).unwrap();
            dequantized.iter_mut().for_each(|value| *value /= scale);
            let error = moved(&dequantized, -1.0, &rows);
            let error = (dot(&error, &error) / dot(&rows, &rows)).sqrt();
            assert!(error < error_max, "{error} with {bits:?}, at a width of {width} and a scale of {scale}");
            assert!(dequantized[..width].iter().all(|&value| value == 0.0));

            let row = &rows[width..2 * width];
            let copies = Quantized::new(&row.repeat(400), width, bits).dequantize(width).unwrap();
            let sum = copies.chunks(width).fold(vec![0.0; width], |sum, copy| moved(&sum, 1.0, copy));
            let cosine = dot(&sum, row) / (dot(&sum, &sum) * dot(row, row)).sqrt();
            // A short row has too few rotations for its signs alone to average out.
            let bias_max = if bits == Bits::One && width < 64 { error_max } else { error_max / 3.0 };
            assert!(
                (1.0 - cosine * cosine).max(0.0).sqrt() < bias_max,
                "at {bits:?} and {width}, the errors of equal rows add up: {cosine}"
            );
        }
    }
}
