//! A trainer's gradient for one shard, as it travels: only its largest entries (top-k sparsification).

use half::bf16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};

use crate::UnpackError;
use crate::limits::MAGNITUDE_MAX;
use crate::matrix::{add_scaled, dot};
use crate::packed::largest;
use crate::sparse::{Entry, Sparse, threshold};

/// The finest rounding, as a share of the entries' usual size. It is about what 4 bits a number give.
const UNIT_MIN: f32 = 0.25;

/// The share of what was left out of one push that is offered to the next.
const FEEDBACK_KEPT: f32 = 0.9;

/// The entries of a gradient that reach `unit`, each rounded to a multiple of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SparseGradient {
    /// How many tokens the gradient sums over.
    pub tokens: u32,
    unit: f32,
    /// Sizes are rounded down, and this is the mean of what that took off, in units.
    remainder: f32,
    counts: Sparse,
}

impl SparseGradient {
    /// About the `entries` largest of a gradient. Bad values are sent as they are, and refused on arrival.
    pub fn of(gradient: &[f32], tokens: u32, entries: usize) -> Self {
        Self::with_entries(gradient, tokens, entries).0
    }

    fn with_entries(gradient: &[f32], tokens: u32, entries: usize) -> (Self, Vec<Entry>) {
        let used = gradient.iter().filter(|&&value| value != 0.0).count();
        let usual = (dot(gradient, gradient) / used.max(1) as f32).sqrt();
        let threshold = threshold(gradient.len(), entries, |at| gradient[at].abs());
        // Written so that a NaN stays.
        let unit = if threshold > UNIT_MIN * usual { threshold } else { UNIT_MIN * usual };

        let (mut counts, mut remainders) = (Vec::<Entry>::with_capacity(entries.min(used)), 0.0);
        for (start, run) in
            (0..).step_by(16).zip(gradient.chunks(16)).filter(|(_, run)| unit > 0.0 && largest(run) >= unit)
        {
            for (place, value) in (start..).zip(run).filter(|(_, value)| value.abs() >= unit) {
                let units = value / unit;
                counts.push((place, units as i32));
                remainders += (units - units as i32 as f32).abs();
            }
        }
        counts.retain(|&(_, count)| count != 0);
        let remainder = remainders / counts.len().max(1) as f32;
        (Self { tokens, unit, remainder, counts: Sparse::encode(&counts) }, counts)
    }

    /// Each entry's place and value, if they fit a shard of `len` weights and are of a sane size.
    pub fn entries(&self, len: usize) -> Result<Vec<(usize, f32)>, UnpackError> {
        if !(self.unit.is_finite() && (0.0..=1.0).contains(&self.remainder)) {
            return Err(UnpackError::NotFinite);
        }
        let counts = self.counts.decode(len).ok_or(UnpackError::Misshapen { width: len })?;
        // Judged as rounded down, so that rounding alone never has a gradient refused.
        if counts.iter().any(|&(_, count)| (count as f32 * self.unit).abs() > MAGNITUDE_MAX) {
            return Err(UnpackError::Enormous);
        }
        Ok(counts.into_iter().map(|(place, count)| (place as usize, self.value(count))).collect())
    }

    pub fn wire_bytes(&self) -> usize {
        self.counts.wire_bytes() + 10
    }

    fn value(&self, count: i32) -> f32 {
        (count as f32 + self.remainder.copysign(count as f32)) * self.unit
    }
}

/// What a trainer's pushes to one shard have left out so far (error feedback).
#[derive(Clone, Debug, Default)]
pub struct Feedback {
    unsent: Vec<bf16>,
}

impl Feedback {
    /// The push for a gradient that sums `tokens`. A gradient that no owner would take gives none,
    /// since it would spoil every later push too.
    pub fn push(&mut self, mut gradient: Vec<f32>, tokens: u32, entries: usize) -> Option<SparseGradient> {
        if largest(&gradient).partial_cmp(&MAGNITUDE_MAX).is_none_or(|order| order.is_gt()) {
            return None;
        }
        self.unsent.resize(gradient.len(), bf16::ZERO);
        add_scaled(&mut gradient, FEEDBACK_KEPT, &self.unsent.to_f32_vec());
        let (push, counts) = SparseGradient::with_entries(&gradient, tokens, entries);
        counts.into_iter().for_each(|(place, count)| gradient[place as usize] -= push.value(count));
        // Cutting off the low bits is quick, and rounds toward zero, so that what decays reaches it.
        let cut = |value: f32| bf16::from_bits((crate::matrix::flush(value).to_bits() >> 16) as u16);
        self.unsent.iter_mut().zip(gradient).for_each(|(unsent, value)| *unsent = cut(value));
        Some(push)
    }
}
