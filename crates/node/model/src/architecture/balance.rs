//! Load balancing without an auxiliary loss (Wang et al., 2024). Each expert has a routing bias, which its owner
//! lowers while it gets more than its share of rows, and raises while it gets less.

use std::time::Duration;

/// The gate's scores have a standard deviation of about 1, so this is enough to empty or to fill any expert.
pub(crate) const BIAS_MAX: f32 = 8.0;

/// The bias that a gate takes for a number that anybody may have chosen.
pub fn bounded_bias(bias: f32) -> f32 {
    if bias.is_nan() { 0.0 } else { bias.clamp(-BIAS_MAX, BIAS_MAX) }
}

/// How fast a new expert's bias moves when its load is off by a factor of e. It evens a skewed gate
/// out in about 20 s.
const FIRST_GAIN_PER_S: f32 = 0.04;

/// Once the gate has settled, there is only drift to follow. A gain this low doesn't oscillate even if trainers take
/// most of a minute to hear of a new bias.
const LAST_GAIN_PER_S: f32 = 0.01;
const GAIN_HALF_LIFE_S: f32 = 90.0;

/// Added to the load, so that a moment without calls is not an infinite shortfall.
const LOAD_FLOOR: f32 = 0.25;

/// One report moves the bias no further than this, however long it covers.
const MOVE_MAX: f32 = 1.0;

/// The bias after `elapsed` at `load` times the mean load of the expert's layer.
pub(crate) fn rebalanced(bias: f32, load: f32, elapsed: Duration, age_s: f32) -> f32 {
    if !load.is_finite() {
        return bias;
    }
    let gain = (FIRST_GAIN_PER_S * (-age_s / GAIN_HALF_LIFE_S).exp2()).max(LAST_GAIN_PER_S);
    let excess = ((load.max(0.0) + LOAD_FLOOR) / (1.0 + LOAD_FLOOR)).ln();
    (bias - (gain * excess * elapsed.as_secs_f32()).clamp(-MOVE_MAX, MOVE_MAX)).clamp(-BIAS_MAX, BIAS_MAX)
}
