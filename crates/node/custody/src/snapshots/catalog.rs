//! What a council decides about snapshots: which checkpoints make each, and which parts have gone back.
//!
//! Nothing is decided twice, so a change that is late or repeated does nothing.

use std::collections::BTreeMap;

use hivemesh_ids::PartId;
use serde::{Deserialize, Serialize};

use super::{Header, Item, Retention, SNAPSHOT_COPIES, SNAPSHOTS_MAX, SnapshotId};
use crate::checkpoint::Label;
use crate::state_machine::{Copies, PartRecord};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// When this generation of the council first knew the date. It takes no snapshot with an earlier id:
    /// the generation before may have taken that one, and an id must never name other weights.
    pub since_s: Option<u64>,
    pub snapshots: BTreeMap<SnapshotId, Manifest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub header: Header,
    /// Whether it is the organiser's, and no tier's.
    pub ordered: bool,
    /// A part is entered once a member has synced its copy.
    pub labels: BTreeMap<PartId, Label>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Open { now_s: u64 },
    Begin { header: Header, ordered: bool },
    Enter(Item),
    Expire(SnapshotId),
    RollBack { number: u64, snapshot: SnapshotId, part: PartId, to: Target },
}

/// What a rollback makes of one part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Checkpoint(Copies),
    Initial,
    /// The snapshot lacks it, and the organiser has said to go on without.
    Unchanged,
}

impl Manifest {
    pub fn item(&self, part: PartId) -> Option<Item> {
        Some(Item { id: self.header.id, part, label: *self.labels.get(&part)? })
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.labels.iter().map(|(&part, &label)| Item { id: self.header.id, part, label })
    }

    pub fn is_unsaved(&self, part: PartId) -> bool {
        self.header.unsaved.binary_search(&part).is_ok()
    }

    pub fn lacks(&self, part: PartId) -> bool {
        !self.labels.contains_key(&part) && !self.is_unsaved(part)
    }
}

impl Change {
    /// The date from which a leader may propose it. `None` if there is no such date.
    pub fn due_s(&self, retention: &Retention) -> Option<u64> {
        match self {
            Self::Open { now_s } => Some(*now_s),
            Self::Begin { header, ordered } => {
                (*ordered == retention.is_ordered(header.id)).then_some(header.id.0)
            }
            Self::Expire(id) => Some(retention.expiry_s(*id)),
            Self::Enter(_) | Self::RollBack { .. } => Some(0),
        }
    }
}

impl Catalog {
    /// Each kind has room of its own, so that no number of orders can stop the automatic ones.
    pub fn has_room(&self, ordered: bool) -> bool {
        self.snapshots.values().filter(|manifest| manifest.ordered == ordered).count() < SNAPSHOTS_MAX
    }

    /// Whether some snapshot has yet to take the part.
    pub fn awaits(&self, part: PartId) -> bool {
        self.snapshots.values().any(|manifest| manifest.lacks(part))
    }

    pub fn apply(&mut self, change: Change, records: &mut BTreeMap<PartId, PartRecord>) {
        match change {
            Change::Open { now_s } => _ = self.since_s.get_or_insert(now_s),
            Change::Begin { header, ordered } if self.has_room(ordered) => {
                self.snapshots.entry(header.id).or_insert(Manifest {
                    header,
                    ordered,
                    labels: BTreeMap::new(),
                });
            }
            Change::Begin { .. } => {}
            Change::Enter(Item { id, part, label }) => {
                if let Some(manifest) = self.snapshots.get_mut(&id).filter(|manifest| manifest.lacks(part)) {
                    manifest.labels.insert(part, label);
                }
            }
            Change::Expire(id) => _ = self.snapshots.remove(&id),
            Change::RollBack { number, snapshot, part, to } => {
                let manifest = self.snapshots.get(&snapshot);
                let is_in_snapshot = match &to {
                    Target::Checkpoint(copies) => {
                        manifest.and_then(|one| one.labels.get(&part)) == Some(&copies.label)
                            && (1..=SNAPSHOT_COPIES).contains(&copies.holders.len())
                    }
                    Target::Initial => manifest.is_some_and(|manifest| manifest.is_unsaved(part)),
                    Target::Unchanged => true,
                };
                if let Some(record) =
                    records.get_mut(&part).filter(|record| !record.in_census && is_in_snapshot)
                {
                    roll_back(record, number, to);
                }
            }
        }
    }
}

/// The new epoch fences the old weights' saves, and gives the restored ones a higher version.
/// The lineage stays as it is, so that holders drop the saves that the organiser has thrown away.
fn roll_back(record: &mut PartRecord, number: u64, to: Target) {
    if record.rollback < number {
        record.rollback = number;
        let restored = match to {
            Target::Checkpoint(copies) => Some(copies),
            Target::Initial => None,
            Target::Unchanged => return,
        };
        record.rewound |= record.saved.is_some() || restored.is_some();
        (record.epoch, record.serial) = (record.epoch.saturating_add(1), 0);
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
