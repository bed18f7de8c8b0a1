//! Older states of the whole model, and going back to one. `docs/internals/snapshots.md` has the protocol.
//!
//! A snapshot is one saved checkpoint of each part. Each council lists its own in a `manifest`, which it closes once, and
//! the snapshot's `name` has a hash of those. The replicated `catalog` has the manifests. Where the copies are is not
//! replicated: the leader's `snapshot_planner` asks the members, and has them make missing copies. Each keeps its copies
//! and their manifests in a `snapshot_store` until the run file's `retention` and its council both let them go.
//! No step rests on the leader's word: another replica checks it by the same `rules`.

mod ancestry;
mod change;
mod header;
mod manifest;
mod name;
mod retention;

use std::collections::BTreeSet;
use std::fmt;

use hivemesh_ids::{PartId, Version};
use hivemesh_trust::Scope;
use serde::{Deserialize, Serialize};

pub use ancestry::{Ancestry, Best, Origin};
pub use change::{Change, KeptOrder, Target, statement};
pub use header::{Header, Stamps};
pub use manifest::{Manifest, ManifestId, Seal, Sealed};
pub use name::{Manifests, NameError, SnapshotName};
pub use retention::{Retention, RetentionError, Tier};

use crate::checkpoint::Label;
use crate::limits::COUNCILS_MAX;

/// With only three copies, nearly half of the week-old snapshots of a full-size run would have a hole.
pub const SNAPSHOT_COPIES: usize = 5;
/// A snapshot is thinned this far, and no further, if nothing could be saved otherwise.
pub const COPIES_BESIDE_SAVES_MIN: usize = 2;
/// The most snapshots of each kind, automatic and ordered. Both together then take 700 KB of a council's state.
pub const SNAPSHOTS_MAX: usize = 16;
/// A snapshot takes saves for this much running time after it has begun. It outlasts several elections and the slowest save.
pub const TAKING_S: u64 = 600;
/// Keeps a proposal to a quarter of what one entry of the log may hold. The rest follow in the next.
pub const CHANGES_MAX: usize = 512;
/// Two readings of the date may differ by this much. A guess.
pub const DATE_SLACK_S: u64 = 60;
/// Fewer are sent if their seals have a long chain.
pub const MANIFESTS_PER_CALL: usize = 4;

/// When the snapshot was due, in Unix seconds by the swarm's calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

impl fmt::Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What custody needs of the organiser's standing orders.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SnapshotOrders {
    /// The last snapshot that the organiser asked for.
    pub snapshot: Option<SnapshotId>,
    /// The snapshot that follows the run's end. It waits for the last steps to be saved, and has a place of its own.
    pub last: Option<SnapshotId>,
    /// When the held-out loss was last at its best, in Unix seconds.
    pub best_until_s: Option<u64>,
    /// That of the model which was then scored.
    pub best_ancestry: Ancestry,
    /// The same if members that scored alone are believed. One may be lying, so this only keeps a further snapshot.
    pub lone_best: Option<Best>,
    /// When the loss was at its best by members that have since been shut out. That too only keeps a further snapshot.
    pub outcasts_best_until_s: Option<u64>,
    pub rollback: Option<Rollback>,
    /// The factor on the learning rate, which a snapshot records.
    pub rate_scale: f32,
    /// That of the last order of a mix, which a snapshot records too.
    pub mix_stamp: u64,
    /// A thief may then have taken every place for ordered snapshots.
    pub is_key_replaced: bool,
}

impl Default for SnapshotOrders {
    fn default() -> Self {
        Self {
            snapshot: None,
            last: None,
            is_key_replaced: false,
            best_until_s: None,
            best_ancestry: Ancestry::default(),
            lone_best: None,
            outcasts_best_until_s: None,
            rollback: None,
            rate_scale: 1.0,
            mix_stamp: 0,
        }
    }
}

impl SnapshotOrders {
    /// How many snapshots of one kind may be within their time. A new key gets half of the spare places.
    pub fn places(is_key_replaced: bool) -> usize {
        SNAPSHOTS_MAX + if is_key_replaced { SNAPSHOTS_MAX / 4 } else { 0 }
    }

    /// Zero if there has been none.
    pub fn rollback_number(&self) -> u64 {
        self.rollback.map_or(0, |rollback| rollback.number)
    }

    /// The best model by scores that two members agree on, and by any.
    pub fn bests(&self) -> [Option<Best>; 2] {
        [self.best_until_s.map(|until_s| Best { until_s, ancestry: self.best_ancestry }), self.lone_best]
    }

    /// The last rollback's snapshot outlives its time, since a council may have yet to hear of the order.
    pub(crate) fn needs(&self, id: SnapshotId) -> bool {
        self.rollback.is_some_and(|rollback| rollback.snapshot == id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rollback {
    /// Higher than that of any earlier rollback, and than zero.
    pub number: u64,
    pub snapshot: SnapshotId,
    /// Which snapshot of that date it is. An earlier release's order doesn't say.
    pub manifests: Option<Manifests>,
    /// Whether a part that the snapshot lacks goes on as it is. Otherwise its copies are waited for.
    pub partial: bool,
    /// Those that it was given to. An earlier release's order doesn't say.
    pub generations: Option<Generations>,
}

/// The generation of each council.
pub type Generations = [u32; COUNCILS_MAX as usize];

impl Rollback {
    /// The generation of this council that it was given to, if that is not `own`.
    pub(crate) fn given_to_another(&self, Scope { council, generation: own, .. }: Scope) -> Option<u32> {
        self.generations?.get(usize::from(council)).copied().filter(|&given_to| given_to != own)
    }

    /// Whether this save is of a history that the organiser didn't have in sight: one that began later, or an older half.
    pub(crate) fn spares(&self, scope: Scope, save: Option<Version>) -> bool {
        self.given_to_another(scope).is_some_and(|given_to| {
            scope.generation < given_to || save.is_some_and(|save| save.generation > given_to)
        })
    }

    /// The hash of the manifest that this council is to go back to.
    pub(crate) fn hash_for(&self, council: u16) -> Option<u64> {
        self.manifests.map(|manifests| manifests.of(council))
    }
}

/// One part of one snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    pub id: SnapshotId,
    pub part: PartId,
    pub label: Label,
}

/// What the run's other councils have said of their shares.
#[derive(Clone, Default)]
pub struct Elsewhere {
    /// The snapshots of which each of them has entered every part, by the word of one of two replicas, and of both.
    pub maybe_full: BTreeSet<SnapshotId>,
    pub full: BTreeSet<SnapshotId>,
    /// Those of which two running members hold each of those parts.
    pub complete: BTreeSet<SnapshotId>,
}
