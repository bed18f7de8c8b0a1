//! What a council decides about snapshots: which checkpoints make each, and which parts have gone back.
//!
//! Nothing is decided twice, so a change that is late or repeated does nothing.

mod stored;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;

use hivemesh_ids::PartId;
use serde::{Deserialize, Serialize};

use super::PartRecord;
use super::running_time::RunningTime;
use crate::snapshots::{
    Change, Item, KeptOrder, Manifest, ManifestId, SNAPSHOT_COPIES, SNAPSHOTS_MAX, SnapshotId, Target,
};

/// The places for each kind of snapshot. Those beyond [`SNAPSHOTS_MAX`] are for the run's last, and for any that is kept
/// past its date or bears a wrong one.
pub const PLACES: usize = SNAPSHOTS_MAX * 3 / 2;
/// Ten days of hourly snapshots.
const ENDED_MAX: usize = 256;
/// [`stored`] implements the traits, so as to read earlier releases' catalogs too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Catalog {
    stage: Stage,
    /// When this generation of the council first knew the date. It begins no snapshot with an earlier id, which the
    /// generation before may have taken.
    since_s: Option<u64>,
    clock: RunningTime,
    pub snapshots: BTreeMap<SnapshotId, Entry>,
    /// Inherited manifests whose dates the council had taken again by then. Each expires with the other of its date.
    twins: Vec<Entry>,
    /// The last to expire. None is begun again, even if the date goes back.
    ended: VecDeque<SnapshotId>,
    /// The last rollback.
    pub order: Option<KeptOrder>,
}

/// The log of an earlier release is applied as it was meant, up to the first [`Change::Tick`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    /// Leaders of 1.0.0-rc.1 changed the catalog on their own word.
    Unseconded,
    #[default]
    Undated,
    Running,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub manifest: Manifest,
    /// `None` while it is open. Once it is closed, the manifest never changes.
    pub hash: Option<u64>,
    /// In running time.
    begun_s: u64,
}

impl Entry {
    /// `None` while it is open.
    pub fn closed(&self) -> Option<ManifestId> {
        Some(ManifestId { id: self.header.id, hash: self.hash? })
    }
}

impl Deref for Entry {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

type Records = BTreeMap<PartId, PartRecord>;

impl Catalog {
    /// `None` until this release has dated the catalog.
    pub fn since_s(&self) -> Option<u64> {
        self.since_s.filter(|_| self.stage == Stage::Running)
    }

    pub fn is_tick_due(&self, now_s: u64) -> bool {
        !self.snapshots.is_empty() && self.clock.is_tick_due(now_s)
    }

    /// For how long the council has run since it began or inherited the snapshot.
    pub fn age_s(&self, id: SnapshotId, now_s: u64) -> u64 {
        self.snapshots.get(&id).map_or(0, |entry| self.clock.at(now_s).saturating_sub(entry.begun_s))
    }

    /// Of two with one date, the first is the one that this council took or found first.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.snapshots.values().chain(&self.twins)
    }

    pub fn entries_of(&self, id: SnapshotId) -> impl Iterator<Item = &Entry> {
        self.snapshots.get(&id).into_iter().chain(self.twins.iter().filter(move |twin| twin.header.id == id))
    }

    /// Without a hash, it is the first of that date.
    pub fn find(&self, id: SnapshotId, hash: Option<u64>) -> Option<&Entry> {
        self.entries_of(id).find(|entry| hash.is_none() || entry.hash == hash)
    }

    pub fn has(&self, ManifestId { id, hash }: ManifestId) -> bool {
        self.find(id, Some(hash)).is_some()
    }

    pub fn lists(&self, item: &Item) -> bool {
        self.entries_of(item.id).any(|entry| entry.lists(item))
    }

    pub fn open(&self) -> impl Iterator<Item = &Entry> {
        self.snapshots.values().filter(|entry| entry.hash.is_none())
    }

    /// Whether some snapshot has yet to take the part.
    pub fn awaits(&self, part: PartId) -> bool {
        self.open().any(|entry| entry.lacks(part))
    }

    pub fn ended(&self) -> impl Iterator<Item = SnapshotId> {
        self.ended.iter().copied()
    }

    pub fn has_ended(&self, id: SnapshotId) -> bool {
        self.ended.contains(&id)
    }

    pub fn is_before_founding(&self, id: SnapshotId) -> bool {
        Some(id.0) < self.since_s
    }

    pub fn may_begin(&self, id: SnapshotId) -> bool {
        self.since_s.is_some_and(|since_s| since_s <= id.0)
            && !self.snapshots.contains_key(&id)
            && !self.has_ended(id)
    }

    /// A change that two replicas have signed, at this date.
    pub fn apply_seconded(&mut self, change: Change, now_s: u64, records: &mut Records) {
        if self.stage == Stage::Unseconded {
            self.stage = Stage::Undated;
        }
        if change == Change::Tick && self.stage == Stage::Undated {
            // Whatever an earlier release has entered is closed as it stands, and its age is counted from now.
            self.snapshots.values_mut().for_each(|entry| entry.hash = Some(entry.key().hash));
            self.stage = Stage::Running;
        }
        if self.stage == Stage::Running {
            self.clock.advance(now_s);
        }
        match &change {
            // The first date may have been wrong, and would then stop all snapshots until it came.
            Change::Tick | Change::OpenV2 { .. } => {
                self.since_s = Some(self.since_s.unwrap_or(now_s).min(now_s));
            }
            Change::Begin { header, .. } if !self.may_begin(header.id) => return,
            Change::Expire(id) if self.snapshots.contains_key(id) => {
                self.ended.retain(|other| other != id);
                self.ended.push_back(*id);
                self.ended.drain(..self.ended.len().saturating_sub(ENDED_MAX));
            }
            _ => {}
        }
        if !change.is_of_a_rollback() {
            self.edit(change, self.clock.at(now_s), records, 0);
        }
    }

    /// A change on the leader's word. A part that goes back begins no epoch below `epoch_floor`.
    pub fn apply(&mut self, change: Change, records: &mut Records, epoch_floor: u32) {
        if self.stage == Stage::Unseconded || change.is_of_a_rollback() {
            self.edit(change, 0, records, epoch_floor);
        }
    }

    fn edit(&mut self, change: Change, running_s: u64, records: &mut Records, epoch_floor: u32) {
        let (is_running, has_place) = (self.stage == Stage::Running, self.entries().count() < 2 * PLACES);
        let begun_s = if is_running { running_s } else { 0 };
        match change {
            Change::OpenV2 { now_s } => _ = self.since_s.get_or_insert(now_s),
            Change::Begin { header, .. } | Change::InheritV2 { header, .. } if has_place => {
                let manifest = Manifest { header, labels: BTreeMap::new() };
                self.snapshots.entry(manifest.header.id).or_insert(Entry { manifest, hash: None, begun_s });
            }
            Change::Enter(Item { id, part, label }) if records.contains_key(&part) => {
                let entry = self.snapshots.get_mut(&id).filter(|one| one.hash.is_none() && one.lacks(part));
                entry.map(|entry| entry.manifest.labels.insert(part, label));
            }
            Change::Close(key) => {
                if let Some(entry) = self.snapshots.get_mut(&key.id).filter(|entry| entry.key() == key) {
                    entry.hash = Some(key.hash);
                }
            }
            Change::Inherit(manifest) if has_place && !self.has(manifest.key()) => {
                let (id, hash) = (manifest.header.id, Some(manifest.key().hash));
                match self.snapshots.get(&id).is_some_and(|entry| entry.hash.is_some()) {
                    true => self.twins.push(Entry { manifest, hash, begun_s }),
                    // One that is still open has no name, so nobody relies on it.
                    false => _ = self.snapshots.insert(id, Entry { manifest, hash, begun_s }),
                }
            }
            Change::Expire(id) => {
                self.snapshots.remove(&id);
                self.twins.retain(|twin| twin.header.id != id);
            }
            Change::Order(order) if self.order.as_ref().is_none_or(|kept| kept.number <= order.number) => {
                self.order = Some(order);
            }
            Change::Pass(order) if self.order.as_ref().is_none_or(|kept| kept.number < order.number) => {
                for record in records.values_mut().filter(|record| !record.in_census) {
                    roll_back(record, order.number, Target::Unchanged, epoch_floor);
                }
                self.order = Some(order);
            }
            Change::RollBack { number, snapshot, part, to } => {
                let order =
                    self.order.as_ref().filter(|kept| (kept.number, kept.snapshot) == (number, snapshot));
                let entry = self.find(snapshot, order.and_then(|order| order.hash));
                let is_in_snapshot = match &to {
                    Target::Checkpoint(copies) => {
                        entry.and_then(|one| one.labels.get(&part)) == Some(&copies.label)
                            && (1..=SNAPSHOT_COPIES).contains(&copies.holders.len())
                    }
                    Target::Initial => entry.is_some_and(|entry| entry.is_unsaved(part)),
                    Target::Unchanged => true,
                };
                let is_due = is_in_snapshot && (order.is_some() || !is_running);
                if let Some(record) = records.get_mut(&part).filter(|record| !record.in_census && is_due) {
                    roll_back(record, number, to, epoch_floor);
                }
            }
            _ => {}
        }
    }
}

/// The new epoch fences the old weights' saves, and gives the restored ones a higher version.
/// The lineage stays as it is, so that holders drop the saves that the organiser has thrown away.
fn roll_back(record: &mut PartRecord, number: u64, to: Target, epoch_floor: u32) {
    if record.rollback < number {
        record.rollback = number;
        let restored = match to {
            Target::Checkpoint(copies) => Some(copies),
            Target::Initial => None,
            Target::Unchanged => return,
        };
        record.rewound |= record.saved.is_some() || restored.is_some();
        (record.epoch, record.serial) = (record.epoch.saturating_add(1).max(epoch_floor), 0);
        (record.saved, record.salvaged) = (restored, record.rewound);
        record.given_up = false;
    } else if let Target::Checkpoint(copies) = to
        && let Some(saved) =
            record.saved.as_mut().filter(|saved| record.salvaged && saved.label == copies.label)
    {
        // Its copies have moved before an owner could start from them.
        saved.holders = copies.holders;
    }
}
