//! How a toy model stands in for a full-size one in the simulator (`docs/internals/stand-in.md`).
//!
//! The toy's rows and pushes have the right sizes by its shape. That leaves two things to make up. [`charge`] gives
//! each kernel its measured time, and *ballast*, which is zeros, gives checkpoints and deltas their size. Without the
//! cargo feature `stand-in`, neither does anything.
//!
//! The lab's [`hollow`] model is made up for in the same two ways.

pub mod hollow;
pub(crate) mod hollow_stages;

use hivemesh_ids::PartId;
use hivemesh_ids::stand_in::scale;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Kernel, ModelSpec};

#[cfg(feature = "stand-in")]
pub use simulated::{on_card, with_costs};
#[cfg(feature = "stand-in")]
use simulated::{read_costs, spend};

#[cfg(not(feature = "stand-in"))]
fn read_costs<T>(_read: impl FnOnce(&crate::Costs) -> T) -> Option<T> {
    None
}

#[cfg(not(feature = "stand-in"))]
fn spend(_kernel: Kernel, _count: f64, _shard_len: usize) {}

/// Says that a kernel of an expert or of the trunk runs now. [`Kernel`] says what its `count` is.
pub fn charge(kernel: Kernel, count: f64) {
    charge_shard(kernel, count, 0);
}

/// The same for a kernel that works on one shard, of `len` weights.
pub fn charge_shard(kernel: Kernel, count: f64, len: usize) {
    spend(kernel, count, len);
    hollow::spend(kernel, count, len);
}

fn is_on() -> bool {
    hivemesh_ids::stand_in::is_on() || hollow::is_on()
}

/// So many zeros in a stand-in's message. Outside a stand-in it takes no bytes at all, not even for its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ballast(pub usize);

impl Serialize for Ballast {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if is_on() { serializer.serialize_bytes(&vec![0; self.0]) } else { serializer.serialize_unit() }
    }
}

impl<'de> Deserialize<'de> for Ballast {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match is_on() {
            true => <&[u8]>::deserialize(deserializer).map(|zeros| Self(zeros.len())),
            false => <()>::deserialize(deserializer).map(|()| Self(0)),
        }
    }
}

impl Ballast {
    /// What brings a message of so many `bytes` up to `full_bytes`.
    pub fn up_to(full_bytes: usize, bytes: usize) -> Self {
        Self(if is_on() { full_bytes.saturating_sub(bytes) } else { 0 })
    }
}

impl ModelSpec {
    /// The model that this one stands in for, or else itself.
    pub fn full_size(&self) -> Self {
        read_costs(|costs| costs.model.clone()).unwrap_or_else(|| self.clone())
    }

    /// Charges a kernel of a save, if it is an expert's. All the shards together are a hundredth of the model.
    pub(crate) fn charge_save(&self, kernel: Kernel, part: PartId) {
        if self.is_expert(part) {
            charge(kernel, 1.0);
        }
    }

    /// The weights that a part with `len` of them stands for. Estimates of arithmetic should use this.
    pub fn full_len(&self, part: PartId, len: usize) -> usize {
        let expert = read_costs(|costs| costs.model.expert_params()).filter(|_| self.is_expert(part));
        expert.or(hollow::full_len(part)).unwrap_or(len * scale() as usize)
    }

    /// The size of an expert's checkpoint or delta of so many `bytes`, once it has been padded.
    pub(crate) fn padded_len(&self, part: PartId, bytes: usize) -> usize {
        match read_costs(|costs| costs.model.expert_params()).filter(|_| self.is_expert(part)) {
            Some(full) => bytes.max(bytes * full / (self.expert_params() * scale() as usize)),
            None => hollow::padded_len(part, bytes),
        }
    }

    /// Appends ballast, which decoding ignores. It makes a toy expert's checkpoint, or its delta, as large as
    /// that of an expert with a K-th of the full size.
    pub(crate) fn pad(&self, part: PartId, mut bytes: Vec<u8>) -> Vec<u8> {
        bytes.resize(self.padded_len(part, bytes.len()), 0);
        bytes
    }
}

#[cfg(feature = "stand-in")]
mod simulated {
    use std::cell::{Cell, RefCell};
    use std::time::Duration;

    use hivemesh_ids::stand_in::{self, scale};

    use crate::{Costs, Kernel, ModelSpec};

    struct StandIn {
        costs: Costs,
        /// How many of the shards that were timed one weight of the toy's trunk stands for.
        shards_per_weight: f64,
    }

    thread_local! {
        static STAND_IN: RefCell<Option<StandIn>> = const { RefCell::new(None) };
        /// While a job runs on a card, what it would have cost a core.
        static ON_CARD: Cell<Option<Duration>> = const { Cell::new(None) };
    }

    /// Runs a stand-in on this thread, in which `toy` stands for the model that `costs` were measured on.
    pub fn with_costs<T>(toy: &ModelSpec, costs: &Costs, scale: u32, run: impl FnOnce() -> T) -> T {
        let shards = costs.model.trunk_params() as f64 / costs.shard_len as f64;
        let shards_per_weight = shards / toy.trunk_params() as f64;
        STAND_IN.set(Some(StandIn { costs: costs.clone(), shards_per_weight }));
        stand_in::with_scale(scale, costs.serial_share.unwrap_or(1.0), run)
    }

    /// Runs a job that costs the processor nothing, and says how long the card that was measured would take over it.
    pub fn on_card(job: impl FnOnce()) -> Duration {
        ON_CARD.set(Some(Duration::ZERO));
        job();
        let speedup = read_costs(|costs| costs.card_speedup).flatten().expect("a card has been measured");
        ON_CARD.take().unwrap_or_default().div_f64(speedup)
    }

    fn read<T>(read: impl FnOnce(&StandIn) -> T) -> Option<T> {
        stand_in::is_on().then(|| STAND_IN.with_borrow(|stand_in| stand_in.as_ref().map(read)))?
    }

    pub(super) fn read_costs<T>(read_costs: impl FnOnce(&Costs) -> T) -> Option<T> {
        read(|stand_in| read_costs(&stand_in.costs))
    }

    /// A node spends the same share of its time on each kernel as a full-size one would.
    pub(super) fn spend(kernel: Kernel, count: f64, shard_len: usize) {
        use Kernel::*;
        read(|StandIn { costs, shards_per_weight }| {
            let (scale, shards) = (f64::from(scale()), shard_len as f64 * shards_per_weight);
            // How many runs at full size this one stands for.
            let runs = match kernel {
                // A host has a K-th of the callers.
                ExpertForward | ExpertBackward => scale,
                // It has as many experts, and a toy's sequence stands for a whole one.
                ExpertStep | SaveDiff | SavePatch | SaveMovement | TrunkForward | TrunkLoss
                | TrunkBackward => 1.0,
                // A step goes through the whole trunk.
                ShardPull | ShardCompress | ShardAccumulate => shards,
                // A K-th of the nodes own the whole trunk.
                ShardStep => shards / scale,
            };
            let seconds = costs.seconds(kernel, count).expect("the bench times every kernel");
            let time = Duration::from_secs_f64(runs * seconds);
            match ON_CARD.get() {
                Some(so_far) => ON_CARD.set(Some(so_far + time)),
                None => stand_in::spend(time),
            }
        });
    }
}
