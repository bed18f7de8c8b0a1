//! What one token costs, for whoever plans a step or counts a run's work.

use crate::{Bits, ModelSpec, Quantized};

impl ModelSpec {
    /// The rows that a token sends to experts, over all layers.
    pub fn visits_per_token(&self) -> usize {
        self.expert_layers() * self.top_k
    }

    /// The trunk, and the experts that one token visits.
    pub fn active_params(&self) -> usize {
        self.trunk_params() + self.visits_per_token() * self.expert_params()
    }

    /// What a token's rows take each time that they cross the network at this precision, which they do four times.
    pub fn row_bytes_per_token(&self, bits: Bits) -> usize {
        Quantized::bytes_for(self.visits_per_token(), self.expert_width, bits)
    }

    /// A trainer's arithmetic for a token, forward and back, at the customary six operations a weight.
    pub fn trunk_flops_per_token(&self) -> f64 {
        6.0 * self.trunk_params() as f64
    }
}
