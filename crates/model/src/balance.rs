//! The bias with which an expert asks the gate for fewer tokens, or more.

use std::time::Duration;

use crate::limits::BIAS_MAX;

/// How fast the bias moves when the load is off by a factor of e. It evens a skewed gate out in about
/// 20 s, and is slow enough not to swing while news of it reaches the trainers.
const GAIN_PER_S: f32 = 0.04;

/// Added to the load, so that a moment without calls is not an infinite shortfall.
const LOAD_FLOOR: f32 = 0.25;

/// One report moves the bias no further than this, however long it covers.
const MOVE_MAX: f32 = 1.0;

/// The bias after `elapsed` at `load` times the mean load of the expert's layer.
pub(crate) fn rebalanced(bias: f32, load: f32, elapsed: Duration) -> f32 {
    if !load.is_finite() {
        return bias;
    }
    let excess = ((load.max(0.0) + LOAD_FLOOR) / (1.0 + LOAD_FLOOR)).ln();
    (bias - (GAIN_PER_S * excess * elapsed.as_secs_f32()).clamp(-MOVE_MAX, MOVE_MAX))
        .clamp(-BIAS_MAX, BIAS_MAX)
}
