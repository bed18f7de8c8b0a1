//! What one token costs, for whoever plans a step or counts a run's work.

use crate::codecs::quantized::GROUP_SIZE;
use crate::kernels::product::ROUNDED_LEN_MIN;
use crate::{Bits, ModelSpec, Quantized};

impl ModelSpec {
    /// The experts that a token visits, over all layers.
    pub fn visits_per_token(&self) -> usize {
        self.expert_layers() * self.top_k
    }

    /// The rows that it sends for that, while each group is whole on one host.
    pub fn rows_sent_per_token(&self) -> usize {
        self.expert_layers() * self.groups().map_or(self.top_k, |groups| groups.per_token.min(self.top_k))
    }

    /// Reading an expert's weights at all costs about as much as this many rows. Rows are cheaper where they are
    /// multiplied in 8 bits, which takes a large expert whose sides are whole groups of codes.
    pub fn reading_rows(&self) -> usize {
        let full = self.full_size();
        let has_whole_groups =
            [full.expert_width, full.expert_hidden].iter().all(|side| side.is_multiple_of(GROUP_SIZE));
        if has_whole_groups && full.expert_params() >= ROUNDED_LEN_MIN { 16 } else { 8 }
    }

    /// The trunk, and the experts that one token visits.
    pub fn active_params(&self) -> usize {
        self.trunk_params() + self.visits_per_token() * self.expert_params()
    }

    /// What a token's rows take each time that they cross the network at this precision, which they do four times.
    pub fn row_bytes_per_token(&self, bits: Bits) -> usize {
        Quantized::bytes_for(self.rows_sent_per_token(), self.expert_width, bits)
    }

    /// A trainer's arithmetic for a token, forward and back, at the customary six operations a weight.
    pub fn trunk_flops_per_token(&self) -> f64 {
        6.0 * self.trunk_params() as f64
    }
}
