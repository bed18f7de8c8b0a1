//! Reading a swarm's snapshots.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use hivemesh_ids::PartId;
use parking_lot::Mutex;

use super::ARCHIVE_ATTEMPTS;
use super::{Archive, ArchiveError};
use crate::retrieve::FetchError;
use crate::snapshots::Elsewhere;
use crate::snapshots::calendar::{DATE_SLACK_S, own_date_s, recent_date_s};
use crate::snapshots::wire::{CheckListing, Contents, List, Listed};
use crate::state_machine::Copies;
use crate::{PartState, ReviewDates, SnapshotId, council_of};

/// What all the councils say of their snapshots.
#[derive(Clone, Debug, PartialEq)]
pub struct SnapshotList {
    /// The swarm's date in Unix seconds, from which an ordered snapshot takes its id.
    pub now_s: u64,
    /// When a council last reviewed its record or was recovered, or zero. It takes nothing more for ids up to this.
    pub reviewed_s: u64,
    /// The same for each council, as an order of a snapshot must name them.
    pub reviews: ReviewDates,
    /// Ordered snapshots for which a council takes nothing more, whatever their dates.
    pub closed: BTreeSet<SnapshotId>,
    /// Oldest first.
    pub snapshots: Vec<SnapshotInfo>,
    /// For each rollback's number: the parts whose last rollback it is, and that have been saved since.
    pub rolled_back: BTreeMap<u64, u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SnapshotInfo {
    pub id: SnapshotId,
    /// The factor on the learning rate when it was taken.
    pub rate_scale: f32,
    /// The parts that no running peer holds, or that have yet to be taken.
    pub missing: u32,
    /// The fewest running holders that any other part has.
    pub copies: u32,
}

impl SnapshotInfo {
    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }
}

impl SnapshotList {
    pub fn get(&self, id: SnapshotId) -> Option<SnapshotInfo> {
        self.snapshots.iter().copied().find(|snapshot| snapshot.id == id)
    }
}

/// Fetches the parts of one snapshot.
pub struct SnapshotReader {
    archive: Archive,
    id: SnapshotId,
    located: Mutex<BTreeMap<PartId, Option<Copies>>>,
}

impl Archive {
    pub async fn snapshots(&self) -> Result<SnapshotList, ArchiveError> {
        let (mut snapshots, mut rolled_back, mut now_s) = (BTreeMap::new(), BTreeMap::new(), 0);
        let all = self.list_all(None).await?;
        let dates_s = all.iter().filter(|one| one.reviewed_s < one.now_s).map(|one| one.reviewed_s);
        let reviewed_s = dates_s.max().unwrap_or(0);
        let date_of = |council: usize| all.get(council).map_or(0, |listed| listed.reviewed_s as u32);
        let reviews = ReviewDates(std::array::from_fn(date_of));
        let closed = all.iter().filter_map(|listed| listed.closed).collect();
        for listed in all {
            now_s = listed.now_s.max(now_s);
            for (number, parts) in listed.rolled_back {
                let total: &mut u32 = rolled_back.entry(number).or_default();
                *total = total.saturating_add(parts);
            }
            for share in listed.summaries {
                let (id, rate_scale) = (share.id, share.rate_scale);
                let empty = SnapshotInfo { id, rate_scale, missing: self.parts, copies: share.copies };
                let info = snapshots.entry(id).or_insert(empty);
                info.missing = info.missing.saturating_sub(share.parts);
                info.copies = info.copies.min(share.copies);
            }
        }
        let now_s = self.checked_date_s(now_s).await;
        let snapshots = snapshots.into_values().collect();
        Ok(SnapshotList { now_s, reviewed_s, reviews, closed, snapshots, rolled_back })
    }

    /// The leaders' date, unless this machine's calendar and most of its peers' agree on another. With a false one, a
    /// snapshot that is ordered now would pass for one from before the leader began to lie.
    async fn checked_date_s(&self, leaders_s: u64) -> u64 {
        let is_own = |date_s: &u64| date_s.abs_diff(own_date_s(self.directory.world())) <= DATE_SLACK_S;
        if is_own(&leaders_s) {
            return leaders_s;
        }
        recent_date_s(&self.directory).await.filter(is_own).unwrap_or(leaders_s)
    }

    pub async fn open_snapshot(&self, id: SnapshotId) -> Result<SnapshotReader, ArchiveError> {
        let listed = self.list_all(Some(id)).await?;
        if !listed.iter().flat_map(|listed| &listed.summaries).any(|summary| summary.id == id) {
            return Err(ArchiveError::NoSuchSnapshot(id));
        }
        let located = Mutex::new(listed.into_iter().flat_map(|listed| listed.located).collect());
        Ok(SnapshotReader { archive: self.clone(), id, located })
    }

    pub(super) async fn list_all(&self, locate: Option<SnapshotId>) -> Result<Vec<Listed>, ArchiveError> {
        try_join_all((0..self.councils).map(|council| self.list(council, locate))).await
    }

    async fn list(&self, council: u16, locate: Option<SnapshotId>) -> Result<Listed, ArchiveError> {
        // An honest leader is doubted when its catalog has changed since it answered.
        for _ in 0..ARCHIVE_ATTEMPTS {
            let mut listed = self.ask_leader(council, &List { council, locate }).await?;
            listed.contacts.drain(..).for_each(|contact| _ = self.directory.net.learn(contact));
            let label =
                |(part, copies): &(PartId, Option<Copies>)| (*part, copies.as_ref().map(|one| one.label));
            let question = CheckListing {
                council,
                generation: self.directory.generation(council),
                reviewed_s: listed.reviewed_s,
                summaries: listed.summaries.clone(),
                locate,
                located: listed.located.iter().map(label).collect(),
                rolled_back: listed.rolled_back.clone(),
            };
            if self.bears_out(council, &question).await {
                return Ok(listed);
            }
        }
        Err(ArchiveError::DisputedSnapshots(council))
    }

    /// What all councils but this one have of each snapshot.
    pub(crate) async fn snapshots_beyond(&self, own: u16) -> Result<Elsewhere, ArchiveError> {
        let share = async |council| {
            let parts =
                (0..self.parts).filter(|&part| council_of(PartId(part), self.councils) == council).count();
            let summaries = self.list(council, None).await?.summaries;
            // One that understated what it has would have the others drop their shares of the last complete snapshot.
            let answers = self.directory.ask_contents(council).await;
            let answers = answers.ok_or(ArchiveError::DisputedSnapshots(council))?;
            let is_full = |one: &Contents, id: &SnapshotId| one.is_full.get(id) == Some(&true);
            let named = || answers.iter().flat_map(|one| one.is_full.keys().copied());
            // A second replica has confirmed the counts of parts.
            let whole = || summaries.iter().filter(|one| one.parts as usize >= parts);
            let agreed = named().filter(|id| answers.iter().all(|one| is_full(one, id)));
            Ok(Elsewhere {
                maybe_full: named().filter(|id| answers.iter().any(|one| is_full(one, id))).collect(),
                full: agreed.chain(whole().map(|one| one.id)).collect(),
                complete: whole().filter(|one| one.copies >= 2).map(|one| one.id).collect(),
            })
        };
        let shares = try_join_all((0..self.councils).filter(|&council| council != own).map(share)).await?;
        let both = |one: Elsewhere, other: Elsewhere| Elsewhere {
            maybe_full: &one.maybe_full & &other.maybe_full,
            full: &one.full & &other.full,
            complete: &one.complete & &other.complete,
        };
        Ok(shares.into_iter().reduce(both).unwrap_or_default())
    }
}

impl SnapshotReader {
    /// The part's checkpoint, verified. `None` if it was at its initial weights.
    pub async fn fetch(&self, part: PartId, bytes_max: usize) -> Result<Option<PartState>, ArchiveError> {
        let Self { archive, id, located } = self;
        let (_turn, mut miss) = (archive.window.enter(bytes_max).await, FetchError::Away);
        for attempt in 0..ARCHIVE_ATTEMPTS {
            if attempt > 0 {
                // Its holders may have gone, and repair may have made other copies.
                let listed = archive.list(council_of(part, archive.councils), Some(*id)).await?;
                located.lock().extend(listed.located);
            }
            let found = located.lock().get(&part).cloned().ok_or(ArchiveError::NotInSnapshot(part))?;
            let Some(copies) = found else { return Ok(None) };
            match archive.retriever.retrieve(part, &copies, bytes_max).await {
                Ok(checkpoint) => {
                    archive
                        .window
                        .widen(checkpoint.bytes.len(), archive.directory.net.downlink_bytes_per_s());
                    return Ok(Some(checkpoint.into_state()));
                }
                Err(why) => miss = miss.max(why),
            }
        }
        Err(ArchiveError::missed(part, miss))
    }
}
