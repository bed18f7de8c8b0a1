//! Reading a swarm's snapshots.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use hivemesh_ids::PartId;
use parking_lot::Mutex;

use super::{ARCHIVE_ATTEMPTS, Archive, ArchiveError};
use crate::checkpoint::Copies;
use crate::directory::calendar::{own_date_s, recent_date_s};
use crate::retrieve::FetchError;
use crate::snapshots::{DATE_SLACK_S, Elsewhere, ManifestId};
use crate::wire::{CheckListing, Contents, List, Listed, Summary};
use crate::{Generations, Manifests, PartState, SnapshotId, SnapshotName, council_of};

/// What all the councils say of their snapshots.
#[derive(Clone, Debug, PartialEq)]
pub struct SnapshotList {
    /// The swarm's date in Unix seconds, from which an ordered snapshot takes its id.
    pub now_s: u64,
    /// When a council was last founded. It takes no snapshot with an earlier id.
    pub since_s: u64,
    /// Oldest first.
    pub snapshots: Vec<SnapshotInfo>,
    /// For each rollback's number: the parts whose last rollback it is, and that have been saved since.
    pub rolled_back: BTreeMap<u64, u32>,
    /// Those that said so.
    pub generations: Generations,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SnapshotInfo {
    pub id: SnapshotId,
    /// `None` while some council is still taking it.
    pub name: Option<SnapshotName>,
    pub manifests: Manifests,
    /// The factor on the learning rate when it was taken.
    pub rate_scale: f32,
    /// The orders under which it was taken. `None` if an earlier release took it.
    pub stamps: Option<crate::Stamps>,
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
    /// The one snapshot that has this name, or this bare id.
    pub fn get(&self, name: impl Into<SnapshotName>) -> Option<SnapshotInfo> {
        self.only(name.into()).ok()
    }

    /// The same, and its whole name. It must have one.
    pub fn resolve(&self, name: SnapshotName) -> Result<(SnapshotName, SnapshotInfo), ArchiveError> {
        let snapshot = self.only(name)?;
        Ok((snapshot.name.ok_or(ArchiveError::SnapshotBeingTaken(name.id))?, snapshot))
    }

    fn only(&self, name: SnapshotName) -> Result<SnapshotInfo, ArchiveError> {
        let is_it =
            |one: &&SnapshotInfo| one.id == name.id && (name.hash.is_none() || one.name == Some(name));
        match self.snapshots.iter().filter(is_it).collect::<Vec<_>>()[..] {
            [] => Err(ArchiveError::NoSuchSnapshot(name)),
            [&only] => Ok(only),
            _ => Err(ArchiveError::AmbiguousSnapshot(name.id)),
        }
    }
}

fn last_rollback(share: &Summary) -> Option<u64> {
    share.stamps.map(|stamps| stamps.rollback)
}

/// Puts together the councils' shares of one date.
///
/// A council has two if it took the date again before it found the earlier manifest, and it lists that one last. So the
/// last of each belong together, and a council with one has that in both.
fn join_shares(id: SnapshotId, all: &[Listed], parts: u32) -> Vec<SnapshotInfo> {
    let councils: Vec<Vec<&Summary>> =
        all.iter().map(|listed| listed.summaries.iter().filter(|share| share.id == id).collect()).collect();
    let join = |place: usize| {
        let shares = councils.iter().map(|shares| shares.get(place).or(shares.last()).copied());
        // A council that began its share only after a rollback has parts of another model.
        let first = shares.clone().flatten().filter_map(last_rollback).min();
        let shares = shares.map(move |share| share.filter(|share| last_rollback(share) <= first));
        let mut manifests = Manifests::default();
        for (hash, share) in manifests.0.iter_mut().zip(shares.clone()) {
            *hash = share.and_then(|share| share.hash).unwrap_or(0);
        }
        let shares = shares.flatten();
        Some(SnapshotInfo {
            id,
            name: shares.clone().all(|share| share.hash.is_some()).then(|| manifests.name(id)),
            manifests,
            rate_scale: shares.clone().next()?.rate_scale,
            stamps: shares.clone().filter_map(|share| share.stamps).min(),
            missing: shares.clone().fold(parts, |missing, share| missing.saturating_sub(share.parts)),
            copies: shares.map(|share| share.copies).min()?,
        })
    };
    (0..councils.iter().map(Vec::len).max().unwrap_or(0)).rev().filter_map(join).collect()
}

/// Fetches the parts of one snapshot.
pub struct SnapshotReader {
    archive: Archive,
    pub name: SnapshotName,
    manifests: Manifests,
    located: Mutex<BTreeMap<PartId, Option<Copies>>>,
}

impl Archive {
    pub async fn snapshots(&self) -> Result<SnapshotList, ArchiveError> {
        let answers = try_join_all(self.councils.all().map(|council| self.list_by(council, None))).await?;
        let (all, listed_by): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        let mut rolled_back = BTreeMap::<u64, u32>::new();
        for &(number, parts) in all.iter().flat_map(|listed| &listed.rolled_back) {
            let total = rolled_back.entry(number).or_default();
            *total = total.saturating_add(parts);
        }
        let ids: BTreeSet<_> =
            all.iter().flat_map(|listed| &listed.summaries).map(|share| share.id).collect();
        Ok(SnapshotList {
            now_s: self.checked_date_s(all.iter().map(|listed| listed.now_s).max().unwrap_or(0)).await,
            since_s: all.iter().map(|listed| listed.since_s).max().unwrap_or(0),
            snapshots: ids.into_iter().flat_map(|id| join_shares(id, &all, self.parts)).collect(),
            rolled_back,
            generations: std::array::from_fn(|council| listed_by.get(council).copied().unwrap_or(0)),
        })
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

    pub async fn open_snapshot(&self, name: impl Into<SnapshotName>) -> Result<SnapshotReader, ArchiveError> {
        let asked = name.into();
        let (name, SnapshotInfo { manifests, .. }) = self.snapshots().await?.resolve(asked)?;
        let located = Mutex::new(self.locate(name.id, manifests).await?.into_iter().collect());
        Ok(SnapshotReader { archive: self.clone(), name, manifests, located })
    }

    pub(super) async fn locate(
        &self,
        id: SnapshotId,
        manifests: Manifests,
    ) -> Result<Vec<(PartId, Option<Copies>)>, ArchiveError> {
        let locate = |council| self.list(council, Some(ManifestId { id, hash: manifests.of(council) }));
        let all = try_join_all(self.councils.all().map(locate)).await?;
        Ok(all.into_iter().flat_map(|listed| listed.located).collect())
    }

    async fn list(&self, council: u16, locate: Option<ManifestId>) -> Result<Listed, ArchiveError> {
        Ok(self.list_by(council, locate).await?.0)
    }

    /// With the generation that has borne it out.
    async fn list_by(&self, council: u16, locate: Option<ManifestId>) -> Result<(Listed, u32), ArchiveError> {
        // An honest leader is doubted when its catalog has changed since it answered.
        for _ in 0..ARCHIVE_ATTEMPTS {
            let mut listed = self.ask_leader(council, &List { council, locate }).await?;
            listed.contacts.drain(..).for_each(|contact| _ = self.directory.net.learn(contact));
            let label =
                |(part, copies): &(PartId, Option<Copies>)| (*part, copies.as_ref().map(|one| one.label));
            let question = CheckListing {
                council,
                generation: self.directory.generation(council),
                since_s: listed.since_s,
                summaries: listed.summaries.clone(),
                locate,
                located: listed.located.iter().map(label).collect(),
                rolled_back: listed.rolled_back.clone(),
            };
            if self.bears_out(council, &question).await {
                return Ok((listed, question.generation));
            }
        }
        Err(ArchiveError::DisputedSnapshots(council))
    }

    /// What all councils but this one have of each snapshot.
    pub(crate) async fn snapshots_beyond(&self, own: u16) -> Result<Elsewhere, ArchiveError> {
        let all = &try_join_all(self.councils.all().map(|council| self.list(council, None))).await?;
        // One whose shares are from both sides of a rollback can take no older one's place.
        let is_of_one_model = |id: &SnapshotId| {
            let shares = all.iter().flat_map(|listed| &listed.summaries).filter(|share| share.id == *id);
            BTreeSet::from_iter(shares.filter_map(last_rollback)).len() <= 1
        };
        let share = async |council: u16| {
            let parts =
                (0..self.parts).filter(|&part| council_of(PartId(part), self.councils) == council).count();
            let summaries = &all[usize::from(council)].summaries;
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
                full: agreed.chain(whole().map(|one| one.id)).filter(is_of_one_model).collect(),
                complete: whole()
                    .filter(|one| one.copies >= 2)
                    .map(|one| one.id)
                    .filter(is_of_one_model)
                    .collect(),
            })
        };
        let shares = try_join_all(self.councils.all().filter(|&council| council != own).map(share)).await?;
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
        let Self { archive, name, manifests, located } = self;
        let (_turn, mut miss) = (archive.window.enter(bytes_max).await, FetchError::Away);
        for attempt in 0..ARCHIVE_ATTEMPTS {
            if attempt > 0 {
                // Its holders may have gone, and repair may have made other copies.
                let council = council_of(part, archive.councils);
                let key = ManifestId { id: name.id, hash: manifests.of(council) };
                let listed = archive.list(council, Some(key)).await?;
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
