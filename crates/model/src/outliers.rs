//! Keeps one caller's huge but finite gradient from drowning everybody else's.

use crate::limits::OUTLIER_RATIO_MAX;

/// Follows the usual size of the gradients that reach one part.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outliers {
    usual: Option<f32>,
}

impl Outliers {
    /// How much of a gradient of this size to count, from 0 to 1.
    pub fn trust(&mut self, size: f32) -> f32 {
        if !size.is_normal() {
            return 0.0;
        }
        let usual = self.usual.unwrap_or(size);
        let counted = size.min(usual * OUTLIER_RATIO_MAX);
        self.usual = Some(usual + 0.05 * (counted - usual));
        counted / size
    }
}
