//! Reading what a swarm had saved from its stopped nodes' disks. Nothing here writes.
//!
//! The copy with the highest version is not always the last save. It may be one that a rollback has just
//! undone, or that a deposed council made, or that no council accepted. So the voters' logs decide.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use hivemesh_ids::{Councils, PartId, PeerId, Version};
use hivemesh_trust::Chain;
use hivemesh_world::Disk;

use crate::checkpoint::{Checkpoint, Label};
use crate::checkpoint_store::{Bundle, is_checkpoint_file};
use crate::config::council_of;
use crate::consensus::{AppliedState, LogId, PersistentState};
use crate::membership::{peek_fence, peek_record, peek_refused};
use crate::snapshot_store::{is_snapshot_file, read_snapshot_file};
use crate::state_machine::{CouncilState, PartRecord};
use crate::witness::list::{majority, restart_quorum};
use crate::witness::{Place, WitnessRecord};
use crate::{PartState, replica};

/// What the disks have of one part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FoundOnDisk {
    Saved(Version),
    /// It is still at its initial weights.
    NeverSaved,
    /// The last save is on none of these disks, though an older one may be.
    Missing {
        older: Option<Version>,
    },
}

pub struct OfflineArchive {
    disks: Vec<Arc<dyn Disk>>,
    councils: Councils,
    /// For each intact copy, a disk and the file on it.
    copies: BTreeMap<PartId, BTreeMap<Label, (usize, Arc<str>)>>,
    /// The newest copy of each part that is there as a save, and not only in a snapshot.
    newest_saves: BTreeMap<PartId, Label>,
    logs: BTreeMap<u16, ReplayedLog>,
    /// The last save of each part, by the latest generation whose log has one.
    newest_recorded: BTreeMap<PartId, Version>,
    split_off: BTreeSet<usize>,
}

struct FoundCopy {
    part: PartId,
    label: Label,
    /// The save that its council had confirmed when it was made, if that is known.
    last_save: Option<Version>,
    disk: usize,
    file: Arc<str>,
}

/// What the disks have of one council, apart from copies.
struct CouncilFiles {
    logs: Vec<PersistentState<CouncilState>>,
    /// What each of their nodes has last signed as a witness.
    signed: Vec<WitnessRecord>,
    /// The disks whose nodes followed another history than most did.
    split_off: BTreeSet<usize>,
}

impl CouncilFiles {
    async fn read(disks: &[Arc<dyn Disk>], keys: &[Option<PeerId>], council: u16) -> io::Result<Self> {
        let (mut signed, mut of_known) = (Vec::new(), BTreeMap::<PeerId, WitnessRecord>::new());
        let (mut logs, mut followed) = (Vec::new(), Vec::<(usize, Chain)>::new());
        let mut refused = BTreeMap::new();
        for (number, disk) in disks.iter().enumerate() {
            refused.extend(peek_refused(&**disk, council).await?.map(|generation| (number, generation)));
            let fence = peek_fence(&**disk, council).await?;
            let log = replica::peek(&**disk, council).await?;
            let state = log.as_ref().and_then(|log| log.replay(log.end()));
            let in_log = log
                .as_ref()
                .zip(state.as_ref())
                .and_then(|(log, state)| state.configuration.peer(log.replica));
            // Of several folders of one node, only the latest speaks for it.
            match (peek_record(&**disk, council).await?, keys.get(number).copied().flatten().or(in_log)) {
                (Some(record), Some(node)) => {
                    let records = of_known.remove(&node).into_iter().chain([record]);
                    of_known.extend(
                        records.max_by_key(|one| (one.promised, one.place())).map(|latest| (node, latest)),
                    );
                }
                (record, _) => signed.extend(record),
            }
            let logged = state.map(|state| state.machine.authority.chain);
            // A node that has gone over to another history may still have the log of the one that it left.
            let is_left = fence.as_ref().zip(logged.as_ref()).is_some_and(|(now, own)| own.is_rival_of(now));
            logs.extend(log.filter(|_| !is_left));
            followed
                .extend(fence.into_iter().chain(logged.filter(|_| !is_left)).map(|chain| (number, chain)));
        }
        signed.extend(of_known.into_values());
        // A recovery ends a split, unless the half that was given up has refused it.
        let generation = followed.iter().map(|(_, chain)| chain.scope.generation).max();
        let is_newest = |(_, chain): &(usize, Chain)| Some(chain.scope.generation) == generation;
        let (followed, earlier): (Vec<_>, Vec<_>) = followed.into_iter().partition(is_newest);
        let newer = BTreeSet::from_iter(followed.iter().map(|&(number, _)| number));
        let older = &BTreeSet::from_iter(earlier.iter().map(|&(number, _)| number)) - &newer;
        if older.iter().any(|number| refused.get(number).copied() >= generation) {
            let split_off = if older.len() < newer.len() { older } else { newer };
            return Ok(Self { signed, logs, split_off });
        }
        let rivals_of = |own: &Chain| -> BTreeSet<usize> {
            followed.iter().filter(|(_, other)| own.is_rival_of(other)).map(|&(number, _)| number).collect()
        };
        let rivals = followed.iter().map(|(_, own)| rivals_of(own)).filter(|rivals| !rivals.is_empty());
        Ok(Self { signed, logs, split_off: rivals.min_by_key(BTreeSet::len).unwrap_or_default() })
    }
}

/// The most advanced of a council's logs, replayed.
struct ReplayedLog {
    council_state: CouncilState,
    /// Whether it has every entry that was committed: a majority of its voters' logs were read, and no later era can have begun.
    is_complete: bool,
    /// The parts whose saves the witnesses that were not read may have confirmed, or may not.
    unsure: Vec<PartId>,
}

impl OfflineArchive {
    /// Reads every file once, and keeps only where each copy is.
    pub async fn open(disks: Vec<Arc<dyn Disk>>, councils: impl Into<Councils>) -> io::Result<Self> {
        Self::open_with_keys(disks, &[], councils.into()).await
    }

    /// `keys` say whose each disk is. Without its key, a disk shows that only if it has a log.
    pub async fn open_with_keys(
        disks: Vec<Arc<dyn Disk>>,
        keys: &[Option<PeerId>],
        councils: Councils,
    ) -> io::Result<Self> {
        let (copies, newest_saves, logs, newest_recorded, split_off) = Default::default();
        let mut archive = Self { disks, councils, copies, newest_saves, logs, newest_recorded, split_off };
        let mut found = BTreeMap::<u16, Vec<_>>::new();
        for (number, disk) in archive.disks.iter().enumerate() {
            for name in disk
                .list("")
                .await?
                .into_iter()
                .filter(|name| is_checkpoint_file(name) || is_snapshot_file(name))
            {
                let name = Arc::<str>::from(name);
                for (Checkpoint { part, label, .. }, last_save) in read_file(&**disk, &name).await {
                    let copy = FoundCopy { part, label, last_save, disk: number, file: name.clone() };
                    found.entry(council_of(part, councils)).or_default().push(copy);
                }
            }
        }
        for council in councils.all() {
            let files = CouncilFiles::read(&archive.disks, keys, council).await?;
            let mut confirmed = BTreeMap::<PartId, Version>::new();
            for FoundCopy { part, label, last_save, disk, file } in found.remove(&council).unwrap_or_default()
            {
                confirmed.extend(last_save.max(confirmed.get(&part).copied()).map(|save| (part, save)));
                if is_checkpoint_file(&file) {
                    let newest = archive.newest_saves.entry(part).or_insert(label);
                    *newest = label.max(*newest);
                }
                archive.copies.entry(part).or_default().insert(label, (disk, file));
            }
            archive.split_off.extend(files.split_off);
            let mut images = files.logs;
            images.sort_by_key(|image| image.generation);
            while let Some(generation) = images.first().map(|image| image.generation) {
                let of_generation = images.extract_if(.., |image| image.generation == generation).collect();
                let mut log = ReplayedLog::best_of(of_generation, &files.signed);
                log.iter_mut().for_each(|log| log.is_complete &= !log.has_gone_back(&confirmed));
                for (&part, record) in log.iter().flat_map(|log| &log.council_state.records) {
                    archive.newest_recorded.extend(record.saved_version().map(|saved| (part, saved)));
                }
                archive.logs.remove(&council);
                archive.logs.extend(log.map(|log| (council, log)));
            }
        }
        Ok(archive)
    }

    /// If the disks are from both halves of a council that had split: the places of those from the smaller half. Each
    /// half has saves of its own, so nothing else that is found can be relied on.
    pub fn split_off(&self) -> Vec<usize> {
        self.split_off.iter().copied().collect()
    }

    /// The councils of which too few voters' or witnesses' disks were given to be sure which saves were the last, and those that
    /// had been founded anew and had yet to find out.
    pub fn unconfirmed_councils(&self) -> Vec<u16> {
        let is_sure = |log: &ReplayedLog| {
            log.is_complete && log.council_state.records.values().all(|record| !record.in_census)
        };
        let is_confirmed = |council: &u16| self.logs.get(council).is_some_and(is_sure);
        self.councils.all().filter(|council| !is_confirmed(council)).collect()
    }

    /// The parts whose last saves were logged, but are not shown by these disks to have been confirmed.
    pub fn unsure_parts(&self) -> Vec<PartId> {
        self.logs.values().filter(|log| log.is_complete).flat_map(|log| log.unsure.clone()).collect()
    }

    /// The parts that a rollback had not yet reached when the nodes stopped, though it had reached others, or was the last
    /// that they knew to be `ordered`.
    pub fn awaiting_rollback(&self, ordered: u64) -> Vec<PartId> {
        let records = || {
            self.logs
                .values()
                .flat_map(|log| &log.council_state.records)
                .filter(|(_, record)| !record.in_census)
        };
        let last = records().map(|(_, record)| record.rollback).fold(ordered, u64::max);
        records().filter(|(_, record)| record.rollback < last).map(|(&part, _)| part).collect()
    }

    pub fn find(&self, part: PartId) -> FoundOnDisk {
        self.choose(part).0
    }

    /// The copy that [`Self::find`] names, checked again.
    pub async fn fetch(&self, part: PartId) -> Option<PartState> {
        let label = self.choose(part).1?;
        let (disk, name) = self.copies.get(&part)?.get(&label)?;
        let mut checkpoints =
            read_file(&*self.disks[*disk], name).await.into_iter().map(|(checkpoint, _)| checkpoint);
        Some(checkpoints.find(|found| (found.part, found.label) == (part, label))?.into_state())
    }

    fn choose(&self, part: PartId) -> (FoundOnDisk, Option<Label>) {
        let held: Vec<Label> = self.copies.get(&part).into_iter().flat_map(BTreeMap::keys).copied().collect();
        let known = self.logs.get(&council_of(part, self.councils)).and_then(|log| {
            let record = log.council_state.records.get(&part).filter(|record| !record.in_census)?;
            Some((record, log.council_state.generation(), log.is_complete))
        });
        match known {
            Some((record, generation, is_complete)) => choose(&held, record, generation, is_complete),
            None => {
                // With no record to say otherwise, a snapshot's copy is only an older one.
                let is_last = |label: &&Label| {
                    held.last() == Some(label) && Some(&label.version) >= self.newest_recorded.get(&part)
                };
                match self.newest_saves.get(&part).filter(is_last) {
                    Some(&label) => (FoundOnDisk::Saved(label.version), Some(label)),
                    None => {
                        let older = held.last().copied();
                        (FoundOnDisk::Missing { older: older.map(|label| label.version) }, older)
                    }
                }
            }
        }
    }
}

/// Which of the `held` copies, which are in order of version, is the part's last save.
fn choose(
    held: &[Label],
    record: &PartRecord,
    generation: u32,
    is_complete: bool,
) -> (FoundOnDisk, Option<Label>) {
    let saved = record.saved.as_ref().map(|copies| copies.label);
    let exact = saved.filter(|saved| held.contains(saved));
    // The record's own epoch began from its save or made it, and later epochs began from a later decision.
    let is_later = |label: &&Label| {
        (label.version.generation, label.version.epoch) >= (generation, record.epoch)
            && saved.is_none_or(|saved| label.version >= saved.version)
    };
    let later = held.last().filter(is_later).copied();
    match if is_complete { exact.or(later.filter(|_| saved.is_some())) } else { later.or(exact) } {
        Some(label) => (FoundOnDisk::Saved(label.version), Some(label)),
        None if is_complete && saved.is_none() => (FoundOnDisk::NeverSaved, None),
        None => {
            let older = held.iter().rfind(|label| saved.is_none_or(|saved| label.version <= saved.version));
            (FoundOnDisk::Missing { older: older.map(|label| label.version) }, older.copied())
        }
    }
}

/// A file that can't be read hides nothing: what it held is found elsewhere, or is reported as missing.
/// Snapshots are read too, since just after a rollback the last save is one of theirs.
/// Each copy comes with the save that its council had confirmed when it was made, if that is known.
async fn read_file(disk: &dyn Disk, name: &str) -> Vec<(Checkpoint, Option<Version>)> {
    let file = disk.read(name).await.ok().flatten().unwrap_or_default();
    if is_snapshot_file(name) {
        return read_snapshot_file(name, &file).into_iter().map(|checkpoint| (checkpoint, None)).collect();
    }
    let copies = Bundle::read(&file).0.into_iter().flat_map(|bundle| bundle.copies);
    copies.map(|one| (one.checkpoint, one.last_save.map(|save| save.version))).collect()
}

impl ReplayedLog {
    /// Whether holders know of a confirmed save that this log lacks, as they do if its voters' disks are old ones.
    fn has_gone_back(&self, confirmed: &BTreeMap<PartId, Version>) -> bool {
        self.council_state.records.iter().any(|(part, record)| {
            confirmed.get(part).is_some_and(|&save| {
                save.generation == self.council_state.generation()
                    && save >= record.lineage.since
                    && Some(save) > record.saved_version()
                    && !record.rewound
            })
        })
    }

    /// The log that would win an election among these, as far as it can have been confirmed.
    fn best_of(images: Vec<PersistentState<CouncilState>>, signed: &[WitnessRecord]) -> Option<Self> {
        let generation = images.iter().map(|persistent_state| persistent_state.generation).max()?;
        let peers = images.into_iter().filter(|persistent_state| persistent_state.generation == generation);
        let logs: Vec<_> = peers.filter(|log| log.base.is_some()).collect();
        let replicas: BTreeSet<_> = logs.iter().map(|log| log.replica).collect();
        let best = logs.iter().max_by_key(|log| Place::new(generation, log.end()))?;
        let AppliedState { configuration, machine: council_state } = best.replay(best.end())?;
        let read = configuration.voters().filter(|(replica, _)| replicas.contains(replica)).count();
        let is_complete = 2 * read > configuration.voters().count()
            && signed.iter().all(|record| record.place() <= Place::new(generation, best.end()))
            && (council_state.witnesses.is_empty() || is_of_the_last_era(best, signed));
        if !is_complete || council_state.witnesses.is_empty() {
            return Some(Self { council_state, is_complete, unsure: Vec::new() });
        }
        let (least, most) = confirmed_between(best, signed)?;
        let (sure, logged) = (best.replay(least)?.machine.records, council_state.records);
        let mut council_state = best.replay(most)?.machine;
        // A rollback is the organiser's order, which a restarted run would obey even if its entry was never confirmed.
        for (record, logged) in council_state.records.values_mut().zip(logged.into_values()) {
            if logged.rollback > record.rollback {
                *record = logged;
            }
        }
        let is_sure = |part, record: &PartRecord| {
            record.is_just_rolled_back()
                || sure.get(part).and_then(PartRecord::saved_digest) == record.saved_digest()
        };
        let unsure = council_state.records.iter().filter(|&(part, record)| !is_sure(part, record));
        Some(Self { unsure: unsure.map(|(&part, _)| part).collect(), council_state, is_complete })
    }
}

/// The last entry that is known to be confirmed, and the last that can be.
fn confirmed_between(
    log: &PersistentState<CouncilState>,
    signed: &[WitnessRecord],
) -> Option<(LogId, LogId)> {
    let list_at = |place: &Place| {
        Some(log.replay(place.log_id()).filter(|_| place.generation == log.generation)?.machine.witnesses)
    };
    let named = signed.iter().filter_map(|record| Some(record.mark.as_ref()?.mark.confirmed));
    let known = named
        .filter(|place| list_at(place).is_some())
        .fold(Place::new(log.generation, log.base_at), Place::max);
    // Nothing later is confirmed without a majority of this list. A node that signed last for another counts as unread.
    let list = list_at(&known)?;
    let is_for_it = |place: &Place| list.next().is_none() && list_at(place).as_ref() == Some(&list);
    let mut places = Vec::from_iter(signed.iter().map(WitnessRecord::place).filter(is_for_it));
    places.sort();
    let signed_by = |count: usize| places.iter().nth_back(count.checked_sub(1)?).copied();
    let (needed, unread) =
        (majority(list.present().len()), list.present().len().saturating_sub(places.len()));
    let least = signed_by(needed).map_or(known, |place| place.max(known));
    let most = signed_by(needed.saturating_sub(unread)).unwrap_or(Place::new(log.generation, log.end()));
    Some((least.log_id(), most.max(least).log_id()))
}

/// A council can restart without most of its voters. It has not, if the witnesses that have promised nothing later than this log
/// leave the others short of a quorum. A record doesn't name its node, so those count that have signed for the log's latest list.
fn is_of_the_last_era(log: &PersistentState<CouncilState>, signed: &[WitnessRecord]) -> bool {
    let ballot = Place::new(log.generation, log.end()).ballot();
    let list_of = |record: &WitnessRecord| {
        let is_of_this_era = record.promised == ballot && record.place().ballot() == ballot;
        Some(log.replay(record.place().log_id()).filter(|_| is_of_this_era)?.machine.witnesses)
    };
    let lists: Vec<_> = signed.iter().filter_map(list_of).collect();
    lists.iter().max_by_key(|list| list.revision()).is_some_and(|latest| {
        let listed = latest.electorate().members().len();
        lists.iter().filter(|&list| list == latest).count() + restart_quorum(listed) > listed
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checkpoint::Copies;

    fn label(generation: u32, epoch: u32, step: u64) -> Label {
        let version = Version { generation, epoch, step };
        Checkpoint::new(PartId(0), PartState { version, weights: Default::default(), bytes: "".into() }, 0)
            .label
    }

    fn record(epoch: u32, saved: Label) -> PartRecord {
        PartRecord {
            epoch,
            saved: Some(Copies { label: saved, holders: Vec::new() }),
            ..PartRecord::default()
        }
    }

    #[test]
    fn a_copy_that_was_never_accepted_counts_only_if_the_log_may_be_behind() {
        let held = [label(0, 2, 10), label(0, 2, 20)];
        assert_eq!(choose(&held, &record(2, held[0]), 0, true).1, Some(held[0]));
        assert_eq!(choose(&held, &record(2, held[0]), 0, false).1, Some(held[1]));
    }

    #[test]
    fn what_a_rollback_or_a_recovery_left_behind_is_never_taken() {
        let (kept, undone) = (label(0, 2, 10), label(0, 3, 90));
        for (record, generation) in [(record(4, kept), 0), (record(1, kept), 1)] {
            for is_complete in [true, false] {
                assert_eq!(choose(&[kept, undone], &record, generation, is_complete).1, Some(kept));
                assert_eq!(
                    choose(&[undone], &record, generation, is_complete).0,
                    FoundOnDisk::Missing { older: None }
                );
            }
        }
    }

    #[test]
    fn only_a_complete_log_can_say_that_a_part_was_never_saved() {
        assert_eq!(choose(&[], &PartRecord::default(), 0, true).0, FoundOnDisk::NeverSaved);
        assert_eq!(choose(&[], &PartRecord::default(), 0, false).0, FoundOnDisk::Missing { older: None });
    }
}
