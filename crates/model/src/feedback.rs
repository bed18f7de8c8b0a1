//! A trainer's gradient for one shard, between pushes.

use crate::limits::MAGNITUDE_MAX;
use crate::matrix::add_scaled;
use crate::packed::largest;
use crate::{Bits, Packed};

/// Sums a shard's gradients until they are pushed. What rounding loses stays behind and
/// goes with the next push, so the errors don't add up.
#[derive(Clone, Debug, Default)]
pub struct Feedback {
    unsent: Vec<f32>,
    tokens: u32,
}

impl Feedback {
    /// Adds a gradient that is a sum over `tokens`. One that no owner would take is dropped, since
    /// it would spoil every later push too.
    pub fn add(&mut self, gradient: &[f32], tokens: u32) {
        if largest(gradient) <= MAGNITUDE_MAX {
            self.unsent.resize(gradient.len(), 0.0);
            add_scaled(&mut self.unsent, 1.0, gradient);
            self.tokens = self.tokens.saturating_add(tokens);
        }
    }

    /// The push, and the tokens that it sums; `None` if nothing was added since the last.
    pub fn take(&mut self, bits: Bits) -> Option<(Packed, u32)> {
        if self.tokens == 0 {
            return None;
        }
        let push = Packed::pack(&self.unsent, self.unsent.len(), bits);
        add_scaled(&mut self.unsent, -1.0, &push.values());
        Some((push, std::mem::take(&mut self.tokens)))
    }
}
