//! The pieces of arithmetic that take a node's processor time, and what each costs at full size.
//!
//! `bench.rs` measures them. Each also tells `stand_in::charge` when it runs, so that a toy in the simulator takes as
//! long. To add one, name it here, time it there, and charge it where it runs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ModelSpec;

/// Each has a *count*, on which its time depends. That is 1 unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kernel {
    /// A batch of calls to an expert, by its rows.
    ExpertForward,
    ExpertBackward,
    /// An optimizer step, and for a shard its delta.
    ExpertStep,
    ShardStep,
    /// An expert's save: the delta from the last, the checkpoint from that delta, and the check on how far it moved.
    SaveDiff,
    SavePatch,
    SaveMovement,
    /// The trunk's share of a pass, by its sequences: a round forward, the loss, and a round back.
    TrunkForward,
    TrunkLoss,
    TrunkBackward,
    /// A trainer takes in a shard, by the number of deltas.
    ShardPull,
    /// A trainer forms one sequence's gradient for a shard and compresses it, and the owner accumulates it.
    ShardCompress,
    ShardAccumulate,
}

/// Processor time, as measured on one machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    pub model: ModelSpec,
    /// The weights in the shard that was timed.
    pub shard_len: usize,
    /// `(count, seconds)`, in order of count.
    pub kernels: BTreeMap<Kernel, Vec<(usize, f64)>>,
    /// The share of the trunk's time that more cores don't shorten. Without it, they are taken to gain nothing.
    pub serial_share: Option<f64>,
    /// How many times as fast as one core the graphics card ran the trunk, if there was one.
    pub card_speedup: Option<f64>,
}

impl Kernel {
    /// How many there are.
    const COUNT: usize = Self::ShardAccumulate as usize + 1;
}

impl Costs {
    /// Checks measurements that come from a file.
    pub fn check(&self) -> Result<(), &'static str> {
        let is_sound = |points: &Vec<(usize, f64)>| {
            points.last().is_some_and(|&(count, _)| count > 0)
                && points.is_sorted_by(|one, next| one.0 < next.0)
                && points.iter().all(|(_, seconds)| (0.0..3600.0).contains(seconds))
        };
        let is_whole = self.kernels.len() == Kernel::COUNT && self.shard_len > 0;
        (is_whole
            && self.serial_share.is_none_or(|share| (0.0..=1.0).contains(&share))
            && self.card_speedup.is_none_or(|speedup| speedup >= 1e-3)
            && self.kernels.values().all(is_sound))
        .then_some(())
        .ok_or("a measurement is missing or absurd")
    }

    /// Whether these hold for `spec`, which may differ only in what changes no kernel.
    pub fn are_of(&self, spec: &ModelSpec) -> bool {
        let ModelSpec { grid, seed, skew, top_k, row_bits, recipe, .. } = self.model.clone();
        ModelSpec { grid, seed, skew, top_k, row_bits, recipe, ..spec.clone() }
            .with_groups(self.model.groups())
            .pinned()
            == self.model.pinned()
    }

    /// On a straight line between the measured counts, and in proportion outside them. `None` if it wasn't measured.
    pub fn seconds(&self, kernel: Kernel, count: f64) -> Option<f64> {
        let points = self.kernels.get(&kernel)?;
        let mut below = (0.0, 0.0);
        for point in points.iter().map(|&(count, seconds)| (count as f64, seconds)) {
            if count == point.0 {
                return Some(point.1);
            } else if count < point.0 {
                return Some(below.1 + (point.1 - below.1) * (count - below.0) / (point.0 - below.0));
            }
            below = point;
        }
        (below.0 > 0.0).then(|| below.1 * count / below.0)
    }
}

#[test]
fn a_time_is_interpolated_between_counts_and_in_proportion_beyond_them() {
    let kernels = [(Kernel::ExpertForward, vec![(2, 4.0), (10, 8.0)])].into();
    let costs =
        Costs { model: ModelSpec::tiny(), shard_len: 1, kernels, serial_share: None, card_speedup: None };
    let seconds = [0.0, 1.0, 2.0, 6.0, 10.0, 20.0].map(|rows| costs.seconds(Kernel::ExpertForward, rows));
    assert_eq!(seconds, [0.0, 2.0, 4.0, 6.0, 8.0, 16.0].map(Some));
    assert_eq!(costs.seconds(Kernel::ExpertStep, 1.0), None);
}
