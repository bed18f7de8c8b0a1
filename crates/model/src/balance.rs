//! The bias with which an expert asks the gate for fewer tokens, or more.

use std::time::Duration;

use crate::experiment::knob;
use crate::limits::BIAS_MAX;

/// The bias after `elapsed` at `load` times the mean load of the expert's layer.
pub(crate) fn rebalanced(bias: f32, load: f32, elapsed: Duration) -> f32 {
    if !load.is_finite() {
        return bias;
    }
    let excess = ((load.max(0.0) + 0.25) / 1.25).ln().min(3.0);
    (bias - knob("bias_gain", 0.04) * excess * elapsed.as_secs_f32().min(20.0)).clamp(-BIAS_MAX, BIAS_MAX)
}
