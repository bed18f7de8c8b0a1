//! Which copies this node has, in which files, and which it may drop. Nothing here does I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId, Version};

use super::bundle::Bundle;
use super::tombstones::Tombstones;
use crate::checkpoint::{Checkpoint, Digest, Label};
use crate::copy::{PartCopy, SaveStatus};
use crate::receipt::Voucher;

/// A receipt promises its copy for at least this long, even if the disk is full and the save is not recorded.
pub const ATTEMPT_KEPT_MIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct CopyIndex {
    copies: BTreeMap<PartId, Vec<IndexedCopy>>,
    files: BTreeMap<Arc<str>, BundleFile>,
    /// The files that could not be read in full, with their sizes. None of them is ever removed.
    unreadable: BTreeMap<Arc<str>, u64>,
    tombstones: Tombstones,
    /// How many bundles have been added.
    added: u64,
}

/// A moment in the store's history. A council's answer says nothing about copies that came after it was asked for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoreMark(u64);

/// A copy that the council has no use for, because a later one is saved or it was never recorded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObsoleteCopy {
    pub part: PartId,
    pub label: Label,
    /// The last save is known to descend from it. Any other is [kept apart](super::unconfirmed).
    is_ancestor: bool,
}

struct IndexedCopy {
    label: Label,
    bytes: u64,
    serial: u32,
    /// What its council had as saved when it was made.
    last_save: Option<Version>,
    sender: PeerId,
    file: Arc<str>,
    added: StoreMark,
    added_at: Instant,
}

impl IndexedCopy {
    /// Whether restarts of the council explain why it is outside the lineage: it is an attempt that one of them cut short, or is
    /// older than those that the lineage remembers. They don't if the part has lost a save, or if one passed over a mark that
    /// this node knows of.
    fn is_left_by_restarts(&self, status: &SaveStatus) -> bool {
        let (version, lineage) = (self.label.version, &status.lineage);
        let was_cut_short = self.serial > 0
            && (lineage.goes_on_from(version.generation) || status.recovered.contains(&version.generation))
            && self.last_save.is_none_or(|last| lineage.includes(last) || lineage.has_forgotten(last));
        !status.has_lost
            && status.doubtful_restart.is_none_or(|restart| self.last_save >= Some(restart))
            && (was_cut_short || lineage.has_forgotten(version))
    }
}

pub struct BundleFile {
    sender: PeerId,
    pub bytes: u64,
    /// A copy in it has been dropped that is no ancestor of the last save.
    pub has_unconfirmed: bool,
    /// Including those that have been dropped.
    copies: usize,
    verified: Instant,
    vouchers: Vec<Voucher>,
}

impl CopyIndex {
    pub fn add(&mut self, name: &str, bundle: &Bundle, bytes: u64, now: Instant) {
        let (file, sender) = (Arc::<str>::from(name), bundle.sender);
        self.added += 1;
        for PartCopy { checkpoint, serial, last_save, .. } in &bundle.copies {
            let held = IndexedCopy {
                label: checkpoint.label,
                bytes: checkpoint.bytes.len() as u64,
                serial: *serial,
                last_save: last_save.map(|save| save.version),
                sender,
                file: file.clone(),
                added: self.mark(),
                added_at: now,
            };
            let copies = self.copies.entry(checkpoint.part).or_default();
            // A repair or a second attempt sends the same checkpoint again.
            copies.retain(|old| (old.sender, old.label) != (sender, held.label) || old.serial > held.serial);
            copies.push(held);
        }
        self.files.insert(
            file,
            BundleFile {
                sender,
                bytes,
                has_unconfirmed: false,
                copies: bundle.copies.len(),
                verified: now,
                vouchers: bundle.vouchers.clone(),
            },
        );
    }

    /// Drops the sender's copies that are not the last save and that the council can no longer accept: those of an
    /// earlier epoch, and those from before the last save. An attempt since then stays, because the owner could still
    /// commit it. What it sent on an earlier branch is left for an audit.
    pub fn drop_superseded(&mut self, sender: PeerId, copy: &PartCopy) {
        let PartCopy { checkpoint, last_save, since, .. } = copy;
        let Some(copies) = self.copies.get_mut(&checkpoint.part) else { return };
        let epoch_start = Version { step: 0, ..checkpoint.label.version };
        let is_superseded = |held: &mut IndexedCopy| {
            let Label { version, digest, .. } = held.label;
            // A repair saves an old version under a new serial, so an earlier attempt may be of a later version.
            let is_before_last_save = last_save.is_some_and(|last| {
                (version, held.serial) < (last.version, last.serial)
                    || (version.same_epoch(last.version) && held.serial < last.serial)
            });
            held.sender == sender
                && version >= *since
                && Some(digest) != copy.base()
                && (version < epoch_start || is_before_last_save)
        };
        copies.extract_if(.., is_superseded).for_each(|held| self.tombstones.add(sender, held.label));
    }

    pub fn mark(&self) -> StoreMark {
        StoreMark(self.added)
    }

    /// The copies from before `mark` that `status` shows to be obsolete.
    pub fn obsolete(&self, status: &SaveStatus, mark: StoreMark) -> impl Iterator<Item = ObsoleteCopy> {
        let copies = self.copies.get(&status.part).into_iter().flatten();
        copies.filter(move |held| held.added <= mark).filter_map(|held @ &IndexedCopy { label, .. }| {
            let version = label.version;
            let is_older = status.saved.is_some_and(|saved| version < saved.version);
            let is_ancestor = status.lineage.includes(version);
            let outdated = status.safe && is_older && (is_ancestor || held.is_left_by_restarts(status));
            outdated.then_some(ObsoleteCopy { part: status.part, label, is_ancestor })
        })
    }

    /// The attempts from before `mark` that followed the last save, and have not been recorded in a long time.
    pub fn spent_attempts(
        &self,
        status: &SaveStatus,
        mark: StoreMark,
        now: Instant,
    ) -> impl Iterator<Item = ObsoleteCopy> {
        let is_spent = move |held: &&IndexedCopy| {
            let (version, saved) = (held.label.version, status.saved.map(|saved| saved.version));
            held.added <= mark
                && now >= held.added_at + ATTEMPT_KEPT_MIN
                && held.serial > 0
                && held.last_save == saved
                && Some(version) > saved
                && (version.generation, version.epoch) <= status.current
                && held.is_left_by_restarts(status)
        };
        let spent = self.copies.get(&status.part).into_iter().flatten().filter(is_spent);
        spent.map(|held| ObsoleteCopy { part: status.part, label: held.label, is_ancestor: false })
    }

    pub fn has_cut_off_by(&self, status: &SaveStatus, restart: Version) -> bool {
        let mut copies = self.copies.get(&status.part).into_iter().flatten();
        copies.any(|held| status.lineage.is_cut_off_by(restart, held.label.version, held.last_save))
    }

    /// The newest copy that the part may have gone on without, or that is of a history which its council has forgotten.
    pub fn abandoned(&self, status: &SaveStatus) -> Option<Version> {
        let is_abandoned = |held: &&IndexedCopy| {
            let version = held.label.version;
            !(status.lineage.includes(version) || held.is_left_by_restarts(status))
                || (version.generation, version.epoch) > status.current
        };
        self.copies.get(&status.part)?.iter().filter(is_abandoned).map(|held| held.label.version).max()
    }

    pub fn remove(&mut self, ObsoleteCopy { part, label, is_ancestor }: ObsoleteCopy, mark: StoreMark) {
        let copies = self.copies.entry(part).or_default();
        for held in copies.extract_if(.., |held| held.added <= mark && held.label == label) {
            if is_ancestor {
                self.tombstones.add(held.sender, label);
            }
            self.files.entry(held.file).and_modify(|file| file.has_unconfirmed |= !is_ancestor);
        }
    }

    /// Whether the copy is neither here nor was dropped on purpose as a save of `generation`.
    pub fn has_lost(&self, part: PartId, digest: Digest, generation: u32) -> bool {
        self.file_of(part, digest).is_none() && !self.tombstones.has(digest, generation)
    }

    /// Forgets the copies in a file that are not among those just `found` intact. Returns whether there were any.
    pub fn verify(&mut self, name: &str, found: Option<&Bundle>, now: Instant) -> bool {
        let intact =
            |label| found.is_some_and(|bundle| bundle.copies.iter().any(|one| one.checkpoint.label == label));
        self.note_tried(name, now);
        self.lose(|held| &*held.file == name && !intact(held.label))
    }

    /// Returns whether there were any.
    fn lose(&mut self, is_lost: impl Fn(&IndexedCopy) -> bool) -> bool {
        let before = self.len();
        for copies in self.copies.values_mut() {
            copies
                .extract_if(.., |held| is_lost(held))
                .for_each(|held| self.tombstones.remove(held.label.digest));
        }
        self.len() < before
    }

    /// Sends the file to the back of the scrubber's queue.
    pub fn note_tried(&mut self, name: &str, now: Instant) {
        if let Some(file) = self.files.get_mut(name) {
            file.verified = now;
        }
    }

    /// Forgets a file that is to stay on the disk, with its copies. Returns whether it was known.
    pub fn forget_file(&mut self, name: &str) -> bool {
        self.lose(|held| &*held.file == name);
        self.files.remove(name).is_some()
    }

    pub fn note_unreadable(&mut self, name: &str, bytes: u64) {
        self.unreadable.insert(name.into(), bytes);
    }

    /// Forgets the unreadable files that a person has deleted. One that still has copies on the index may only be away.
    pub fn retain_unreadable(&mut self, on_disk: &[String]) {
        self.unreadable.retain(|name, _| {
            self.files.contains_key(name) || on_disk.iter().any(|present| **present == **name)
        });
    }

    pub fn unreadable(&self) -> &BTreeMap<Arc<str>, u64> {
        &self.unreadable
    }

    /// The files that hold nothing any more, which are then forgotten.
    pub fn take_empty_files(&mut self) -> Vec<(Arc<str>, BundleFile)> {
        self.copies.retain(|_, copies| !copies.is_empty());
        let used: BTreeSet<&str> = self.copies.values().flatten().map(|held| &*held.file).collect();
        let empty = self.files.extract_if(.., |name, _| !used.contains(&**name));
        empty.filter(|(name, _)| !self.unreadable.contains_key(name)).collect()
    }

    /// The file of which most is taken up by copies that have been dropped, if any is.
    pub fn most_wasteful(&self) -> Option<Arc<str>> {
        let mut kept = BTreeMap::<&Arc<str>, usize>::new();
        self.copies.values().flatten().for_each(|held| *kept.entry(&held.file).or_default() += 1);
        let waste = |(name, kept): (&Arc<str>, usize)| {
            let file = self
                .files
                .get(name)
                .filter(|file| kept < file.copies && !self.unreadable.contains_key(name))?;
            Some((file.bytes * (file.copies - kept) as u64 / file.copies as u64, name.clone()))
        };
        kept.into_iter().filter_map(waste).max().map(|(_, name)| name)
    }

    pub fn is_in(&self, name: &str, Checkpoint { part, label, .. }: &Checkpoint) -> bool {
        self.copies.get(part).into_iter().flatten().any(|held| &*held.file == name && held.label == *label)
    }

    /// Returns whether the file is still known.
    pub fn note_rewritten(&mut self, name: &str, copies: usize, bytes: u64) -> bool {
        self.files.get_mut(name).map(|file| (file.copies, file.bytes) = (copies, bytes)).is_some()
    }

    pub fn unnumbered(&self, sender: PeerId) -> impl Iterator<Item = (PartId, Digest)> + '_ {
        let all = self.copies.iter().flat_map(|(&part, copies)| copies.iter().map(move |held| (part, held)));
        all.filter(move |(_, held)| (held.sender, held.serial) == (sender, 0))
            .map(|(part, held)| (part, held.label.digest))
    }

    pub fn file_of(&self, part: PartId, digest: Digest) -> Option<Arc<str>> {
        self.copies.get(&part)?.iter().find(|held| held.label.digest == digest).map(|held| held.file.clone())
    }

    /// The file that has gone unchecked the longest, with its size and when it was checked.
    pub fn least_verified(&self) -> Option<(Arc<str>, u64, Instant)> {
        let oldest = self.files.iter().min_by_key(|(_, file)| file.verified);
        oldest.map(|(name, file)| (name.clone(), file.bytes, file.verified))
    }

    pub fn labels(&self) -> impl Iterator<Item = (PartId, Label)> + '_ {
        self.labels_outside(&[])
    }

    pub fn labels_outside(&self, files: &[String]) -> impl Iterator<Item = (PartId, Label)> {
        let all = self.copies.iter().flat_map(|(&part, copies)| copies.iter().map(move |held| (part, held)));
        all.filter(|(_, held)| files.iter().all(|name| **name != *held.file))
            .map(|(part, held)| (part, held.label))
    }

    pub fn bytes_of_one_copy_each(&self) -> u64 {
        self.copies.values().filter_map(|copies| copies.iter().map(|held| held.bytes).max()).sum()
    }

    pub fn len(&self) -> usize {
        self.copies.values().map(Vec::len).sum()
    }

    /// The sender's copies of the copy's part from `since` on, other than one that the copy repeats.
    pub fn other_copies(&self, sender: PeerId, copy: &PartCopy, since: Version) -> usize {
        let PartCopy { checkpoint, serial, .. } = copy;
        let copies = self.copies.get(&checkpoint.part).into_iter().flatten();
        let others = copies.filter(|held| (held.label, held.serial) != (checkpoint.label, *serial));
        others.filter(|held| held.sender == sender && held.label.version >= since).count()
    }

    /// Of how many parts the sender has a copy here.
    pub fn parts_from(&self, sender: PeerId) -> usize {
        self.copies.values().filter(|copies| copies.iter().any(|held| held.sender == sender)).count()
    }

    /// Those that came with the copies of the `wanted` parts.
    pub fn vouchers(&self, wanted: impl Fn(PartId) -> bool) -> Vec<Voucher> {
        let copies = self.copies.iter().filter(|&(&part, _)| wanted(part)).flat_map(|(_, copies)| copies);
        let names: BTreeSet<&str> = copies.map(|held| &*held.file).collect();
        names
            .into_iter()
            .filter_map(|name| self.files.get(name))
            .flat_map(|file| file.vouchers.clone())
            .collect()
    }

    /// The size of one sender's files, or of all files.
    pub fn bytes(&self, sender: Option<PeerId>) -> u64 {
        let readable = self.files.iter().filter(|(name, _)| !self.unreadable.contains_key(*name));
        let sent = readable.filter(|(_, file)| sender.is_none_or(|sender| sender == file.sender));
        let unreadable = self.unreadable.values().filter(|_| sender.is_none());
        sent.map(|(_, file)| &file.bytes).chain(unreadable).sum()
    }
}

#[test]
fn a_copy_that_was_dropped_and_stored_again_is_reported_when_it_rots() {
    let (part, version) = (PartId(0), Version { generation: 0, epoch: 1, step: 5 });
    let checkpoint = Checkpoint::new(
        part,
        crate::checkpoint::PartState { version, weights: Default::default(), bytes: "".into() },
        0,
    );
    let label = checkpoint.label;
    let copies = vec![PartCopy { checkpoint, serial: 1, last_save: None, since: Version::default() }];
    let bundle = Bundle { sender: PeerId([1; 32]), copies, vouchers: Vec::new() };
    let now = hivemesh_testbed::run(0, async |bed| bed.machine().boot().0.now());

    let mut index = CopyIndex::default();
    index.add("first", &bundle, 1, now);
    index.remove(ObsoleteCopy { part, label, is_ancestor: true }, index.mark());
    assert!(!index.has_lost(part, label.digest, 0));
    index.add("second", &bundle, 1, now);
    index.verify("second", None, now);
    assert!(index.has_lost(part, label.digest, 0));
}
