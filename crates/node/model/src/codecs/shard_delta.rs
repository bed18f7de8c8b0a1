//! How a large shard's served weights follow its master weights, within the bytes that trainers can pull.
//!
//! The optimizer changes every master weight at every step, which no home link could pass on. So each version changes the
//! served weights by the best [`ShardDelta`] that its bytes allow, and what remains counts toward a later one.
//! Whoever applies the delta has the owner's weights bit for bit. `journal/low-rank-deltas.md` has the comparisons.

use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_ids::stand_in::scaled;
use serde::{Deserialize, Serialize};

use crate::codecs::delta::{Delta, apply_top_k};
use crate::codecs::outer_products::{OuterProducts, RANK_MAX};
use crate::optimizer::hyperparameters::Hyperparameters;
use crate::optimizer::sensitivity::Sensitivity;
use crate::stand_in::Ballast;
use crate::{DequantizeError, ModelSpec, Quantized};

/// What it takes to move one weight, measured with 0.4% of them moving.
pub const BYTES_PER_MOVE: f64 = 2.0;

/// Deltas that lag aim ahead of the master weights, by at most this many turnarounds. Twice this gained no more
/// (`journal/keeping-the-residual.md`).
const LEAD_MAX: f32 = 4.0;
/// For each version.
const LEAD_EMA_RATE: f32 = 0.25;

/// The deltas of a shard this small would save a few packets at most.
const SENT_WHOLE_PARAMS_MAX: usize = 8 << 10;

/// Whether a shard of `len` weights always travels whole.
pub fn is_sent_whole(len: usize) -> bool {
    len <= scaled(SENT_WHOLE_PARAMS_MAX)
}

impl ModelSpec {
    /// Whether a part is one of the trunk's large matrices, whose pushes and deltas are of a low rank. Such a shard
    /// publishes a version only after several of its optimizer's steps.
    pub fn is_low_rank(&self, part: PartId) -> bool {
        !self.is_expert(part) && !is_sent_whole(self.shard_len(part)) && self.blocks(part)[0].columns > 1
    }

    /// About how many those are, for any part.
    pub fn steps_per_version(&self, part: PartId) -> u64 {
        if self.is_low_rank(part) { Hyperparameters::of(self, part).steps_per_turnaround as u64 } else { 1 }
    }
}

/// What turns one version of a shard's weights into the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDelta {
    change: Change,
    ballast: Ballast,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Change {
    #[default]
    Nothing,
    /// The weights that are furthest behind catch up. It is the better when few are behind, or by little.
    Moves(Delta),
    /// All weights move a little, and no bytes go on saying which.
    Products(OuterProducts),
}

impl ShardDelta {
    /// Changes one row of 8-bit weights. Check their hash afterwards: a delta doesn't know its base.
    pub fn apply(&self, weights: &mut Quantized) -> Result<(), DequantizeError> {
        match &self.change {
            Change::Nothing => Ok(()),
            Change::Moves(moves) => moves.apply(weights),
            Change::Products(products) => {
                let values = weights.dequantize_row(weights.eight_bit_row_len()?)?;
                add(products, weights, &values).ok_or(DequantizeError::Misshapen { width: values.len() })
            }
        }
    }

    pub fn wire_bytes(&self) -> usize {
        self.ballast.0 + self.change.wire_bytes()
    }
}

impl Change {
    fn wire_bytes(&self) -> usize {
        1 + match self {
            Self::Nothing => 0,
            Self::Moves(moves) => moves.wire_bytes(),
            Self::Products(products) => products.wire_bytes(),
        }
    }
}

fn add(products: &OuterProducts, weights: &mut Quantized, values: &[f32]) -> Option<()> {
    let mut sum = values.to_vec();
    products.add_to(&mut sum).map(|()| apply_top_k(weights, values, &sum, usize::MAX))
}

/// The owner's side.
pub(crate) struct Follower {
    columns: usize,
    pub bytes_per_s: f64,
    /// A version that can't afford one product leaves its bytes to the next.
    unspent_bytes: f64,
    /// How many turnarounds behind their aim the deltas leave the weights, and so how far ahead to aim.
    pub lead: f32,
    pub last: ShardDelta,
}

impl Follower {
    pub fn new(columns: usize) -> Self {
        Self { columns, bytes_per_s: 0.0, unspent_bytes: 0.0, lead: 0.0, last: ShardDelta::default() }
    }

    /// Brings `weights` nearer to `master`, where that matters most. The last delta was `elapsed` ago, which is so many
    /// `turnarounds`.
    pub fn follow(
        &mut self,
        weights: &mut Quantized,
        master: &[f32],
        sensitivity: &Sensitivity,
        (elapsed, turnarounds): (Duration, f32),
    ) {
        let values = &weights.values();
        self.unspent_bytes += self.bytes_per_s * elapsed.as_secs_f64().max(1e-3);
        let is_vector = self.columns == 1;
        let unit = match is_vector {
            true => BYTES_PER_MOVE,
            false => OuterProducts::bytes_for_each(values.len() / self.columns, self.columns) as f64,
        };
        let units = (self.unspent_bytes / unit).floor();
        self.unspent_bytes -= units * unit;
        if units == 0.0 {
            self.last = ShardDelta::default();
            return;
        }

        let gap = |from: &[f32]| Vec::from_iter(master.iter().zip(from).map(|(master, from)| master - from));
        let error = |weights: &Quantized| sensitivity.cost(&gap(&weights.values()));
        let mut moved = weights.clone();
        apply_top_k(&mut moved, values, master, (units * unit / BYTES_PER_MOVE) as usize);
        let low_rank = (!is_vector).then(|| {
            let products =
                OuterProducts::fit(gap(values), self.columns, RANK_MAX.min(units as usize), sensitivity);
            let mut result = weights.clone();
            add(&products, &mut result, values);
            (error(&result), Change::Products(products), result)
        });
        let moved_error = error(&moved);
        let (left, change, result) = low_rank
            .filter(|(left, ..)| *left < moved_error)
            .unwrap_or_else(|| (moved_error, Change::Moves(Delta::between(weights, &moved)), moved));
        // Deltas that each close a share `s` of the gap follow a steady drift `(1 - s) / s` deltas behind.
        let (left, before) = (left.max(0.0).sqrt(), error(weights).max(0.0).sqrt());
        let behind = turnarounds * left / (before - left).max(f32::MIN_POSITIVE);
        self.lead += LEAD_EMA_RATE * (behind.min(LEAD_MAX) - self.lead);
        *weights = result;
        // A full-size shard always has more to send than it may, and a stand-in's doesn't.
        let ballast = Ballast::up_to((units * unit) as usize, change.wire_bytes());
        self.last = ShardDelta { change, ballast };
    }
}
