//! What a council decides about snapshots: which checkpoints make each, and which parts have gone back.
//!
//! Nothing is decided twice, so a change that is late or repeated does nothing.

use std::collections::{BTreeMap, VecDeque};

use hivemesh_ids::PartId;
use serde::{Deserialize, Serialize};

use super::{Header, Item, Retention, SNAPSHOT_COPIES, SNAPSHOTS_MAX, SnapshotId, TAKING_S};
use crate::checkpoint::Label;
use crate::codec::encode;
use crate::state_machine::{Copies, PartRecord};

/// The places for each kind of snapshot. Those beyond [`SNAPSHOTS_MAX`] are for the run's last, and for any that is kept
/// past its time or bears a wrong date.
const PLACES: usize = SNAPSHOTS_MAX * 3 / 2;
/// Ten days of hourly snapshots.
const ENDED_MAX: usize = 256;
/// An id that [`Change::Close`] has named. It has not ended, since holders drop the copies of one that has.
const CLOSED: u64 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    dates: Dates,
    pub snapshots: BTreeMap<SnapshotId, Manifest>,
}

/// The first two are what 1.0.0-rc.1 wrote, whose leaders changed the catalog on their own word. A log of that release
/// is applied as it was meant, up to the first change that is seconded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Dates {
    #[default]
    Unopened,
    Opened(u64),
    Seconded(Times),
    /// From the first [`Change::Reopen`] on. Before that a review left the catalog as it was.
    Fenced(Times, Fence),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Times {
    since_s: Option<u64>,
    /// Until when each snapshot that this generation began takes saves, or [`CLOSED`].
    taking: BTreeMap<SnapshotId, u64>,
    /// The last to expire. None is begun again, even if the date goes back.
    ended: VecDeque<SnapshotId>,
}

impl Times {
    fn close(&mut self, id: SnapshotId) {
        let mut closed = self.taking.iter().filter(|&(_, &until_s)| until_s == CLOSED);
        if let Some((&crowded_out, _)) = closed.nth_back(ENDED_MAX) {
            self.end(crowded_out);
        }
        self.taking.insert(id, CLOSED);
    }

    fn end(&mut self, id: SnapshotId) {
        self.taking.remove(&id);
        self.ended.retain(|&other| other != id);
        self.ended.push_back(id);
        self.ended.drain(..self.ended.len().saturating_sub(ENDED_MAX));
    }
}

/// A council that reviews its record may have forgotten any snapshot that was due by then, whole or in part, and the only
/// copies may be away. So nothing more is taken for those ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Fence {
    NeverReviewed,
    /// A review has begun, and two replicas have yet to sign the date.
    Undated,
    At(u64),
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
    Open {
        now_s: u64,
    },
    Begin {
        header: Header,
        ordered: bool,
    },
    Enter(Item),
    Expire(SnapshotId),
    RollBack {
        number: u64,
        snapshot: SnapshotId,
        part: PartId,
        to: Target,
    },
    /// Lists a snapshot that members hold. It takes no new saves.
    Inherit {
        header: Header,
        ordered: bool,
    },
    /// Dates the last review. Snapshots with later ids may be taken.
    Reopen {
        now_s: u64,
    },
    /// Nothing more is begun or taken for an id that was ordered before a review, and is later than that review's date.
    Close(SnapshotId),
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

    /// How many it has, whether or not their holders are running.
    pub fn parts(&self) -> usize {
        self.labels.len() + self.header.unsaved.len()
    }

    pub fn is_unsaved(&self, part: PartId) -> bool {
        self.header.unsaved.binary_search(&part).is_ok()
    }

    pub fn lacks(&self, part: PartId) -> bool {
        !self.labels.contains_key(&part) && !self.is_unsaved(part)
    }
}

impl Change {
    /// The date from which a leader may propose it on its own word. `None` if there is no such date.
    pub fn due_s(&self, retention: &Retention) -> Option<u64> {
        match self {
            Self::Open { now_s } => Some(*now_s),
            Self::Begin { header, ordered } => {
                (*ordered == retention.is_ordered(header.id)).then_some(header.id.0)
            }
            Self::Expire(id) => Some(retention.expiry_s(*id)),
            Self::Enter(_) | Self::RollBack { .. } => Some(0),
            Self::Inherit { .. } | Self::Reopen { .. } | Self::Close(_) => None,
        }
    }
}

/// What two replicas sign to change the catalog. No command begins like it.
pub fn statement(now_s: u64, changes: &[Change]) -> Vec<u8> {
    encode(&(u32::MAX, now_s, changes))
}

impl Catalog {
    /// When this generation of the council first knew the date. It takes no snapshot with an earlier id:
    /// the generation before may have taken that one, and an id must never name other weights.
    pub fn since_s(&self) -> Option<u64> {
        match self.dates {
            Dates::Unopened => None,
            Dates::Opened(since_s) => Some(since_s),
            Dates::Seconded(Times { since_s, .. }) | Dates::Fenced(Times { since_s, .. }, _) => since_s,
        }
    }

    fn times(&self) -> Option<&Times> {
        match &self.dates {
            Dates::Seconded(times) | Dates::Fenced(times, _) => Some(times),
            Dates::Unopened | Dates::Opened(_) => None,
        }
    }

    /// The date of the last review, if there has been one and that is known.
    pub fn reviewed_s(&self) -> Option<u64> {
        if let Dates::Fenced(_, Fence::At(date_s)) = self.dates { Some(date_s) } else { None }
    }

    pub fn awaits_reopening(&self) -> bool {
        !matches!(self.dates, Dates::Fenced(_, Fence::NeverReviewed | Fence::At(_)))
    }

    pub fn begin_review(&mut self) {
        if let Dates::Fenced(_, fence) = &mut self.dates {
            *fence = Fence::Undated;
        }
    }

    /// Whether a history that the council has forgotten may have given this id other weights.
    pub fn may_have_forgotten(&self, id: SnapshotId) -> bool {
        matches!(self.dates, Dates::Fenced(_, Fence::Undated)) || Some(id.0) <= self.reviewed_s()
    }

    fn reopen(&mut self, now_s: u64) {
        self.dates = match std::mem::take(&mut self.dates) {
            Dates::Seconded(times) if times.since_s.is_none() => Dates::Fenced(times, Fence::NeverReviewed),
            Dates::Seconded(times) | Dates::Fenced(times, Fence::Undated) => {
                Dates::Fenced(times, Fence::At(now_s))
            }
            // The date may have been wrong, and would then stop all snapshots until it came.
            Dates::Fenced(times, Fence::At(date_s)) => Dates::Fenced(times, Fence::At(date_s.min(now_s))),
            others => others,
        };
    }

    pub fn needs_seconding(&self) -> bool {
        self.times().is_some()
    }

    pub fn require_seconding(&mut self) {
        if !self.needs_seconding() {
            self.dates = Dates::Seconded(Times { since_s: self.since_s(), ..Times::default() });
        }
    }

    pub fn ended(&self) -> impl Iterator<Item = SnapshotId> {
        self.times().into_iter().flat_map(|times| &times.ended).copied()
    }

    /// Whether it has expired or been closed.
    pub fn is_spent(&self, id: SnapshotId) -> bool {
        self.times().is_some_and(|times| times.ended.contains(&id) || times.taking.get(&id) == Some(&CLOSED))
    }

    /// Whether some that have expired may be missing from those.
    pub fn has_forgotten(&self) -> bool {
        self.ended().count() >= ENDED_MAX
    }

    /// Whether the snapshot still takes saves. Afterwards they would be of another time than its other parts.
    pub fn is_taking(&self, id: SnapshotId, now_s: u64) -> bool {
        self.times().and_then(|times| times.taking.get(&id)).is_some_and(|&until_s| now_s < until_s)
    }

    /// Whether this council began the snapshot and has not been reviewed since, so that it knows which copies are strays.
    pub fn has_witnessed(&self, id: SnapshotId) -> bool {
        self.times().is_some_and(|times| times.taking.contains_key(&id))
            && !self.is_spent(id)
            && !self.may_have_forgotten(id)
    }

    /// Each kind has room of its own, so that no number of orders can stop the automatic ones.
    pub fn has_place(&self, ordered: bool) -> bool {
        let places = if self.needs_seconding() { PLACES } else { SNAPSHOTS_MAX };
        self.snapshots.values().filter(|manifest| manifest.ordered == ordered).count() < places
    }

    pub fn may_begin(&self, id: SnapshotId, ordered: bool) -> bool {
        self.since_s().is_some_and(|since_s| since_s <= id.0)
            && !self.snapshots.contains_key(&id)
            && !self.is_spent(id)
            && self.has_place(ordered)
    }

    /// Whether some snapshot has yet to take the part.
    pub fn awaits(&self, part: PartId) -> bool {
        self.snapshots.values().any(|manifest| manifest.lacks(part))
    }

    /// A change that two replicas have signed, at this date.
    pub fn apply_seconded(&mut self, change: Change, now_s: u64, records: &mut BTreeMap<PartId, PartRecord>) {
        self.require_seconding();
        if matches!(&change, Change::Begin { header, ordered } if !self.may_begin(header.id, *ordered)) {
            return;
        }
        let (Dates::Seconded(times) | Dates::Fenced(times, _)) = &mut self.dates else { return };
        let Times { since_s, taking, .. } = times;
        match &change {
            Change::Reopen { .. } => self.reopen(now_s),
            // The first date may have been wrong, and would then stop all snapshots until it came.
            Change::Open { .. } => *since_s = Some(since_s.unwrap_or(now_s).min(now_s)),
            Change::Begin { header, .. } => _ = taking.insert(header.id, now_s.saturating_add(TAKING_S)),
            Change::Expire(id) if self.snapshots.contains_key(id) => times.end(*id),
            Change::Close(id) => times.close(*id),
            _ => {}
        }
        self.edit(change, records);
    }

    /// A change on the leader's word. Followers have checked a rollback against their own copy of the order.
    pub fn apply(&mut self, change: Change, records: &mut BTreeMap<PartId, PartRecord>) {
        if !self.needs_seconding() || matches!(change, Change::RollBack { .. }) {
            self.edit(change, records);
        }
    }

    fn edit(&mut self, change: Change, records: &mut BTreeMap<PartId, PartRecord>) {
        match change {
            Change::Open { now_s } if self.dates == Dates::Unopened => self.dates = Dates::Opened(now_s),
            Change::Begin { header, ordered } | Change::Inherit { header, ordered }
                if self.has_place(ordered) =>
            {
                self.snapshots.entry(header.id).or_insert(Manifest {
                    header,
                    ordered,
                    labels: BTreeMap::new(),
                });
            }
            Change::Open { .. } | Change::Begin { .. } | Change::Inherit { .. } => {}
            Change::Reopen { .. } | Change::Close(_) => {}
            Change::Enter(Item { id, part, label }) => {
                let is_lacking =
                    |manifest: &&mut Manifest| manifest.lacks(part) && records.contains_key(&part);
                if let Some(manifest) = self.snapshots.get_mut(&id).filter(is_lacking) {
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
