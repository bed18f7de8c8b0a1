//! The checkpoints on this node's disk, its own and other owners'.

mod bundle;
mod compaction;
mod index;
mod read_failures;
mod tombstones;
mod unconfirmed;
mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_world::history::Event;
use hivemesh_world::{Rng, World};
use parking_lot::Mutex;
use rand::Rng as _;

pub use bundle::Bundle;
pub use bundle::{is_checkpoint_file, read_checkpoint};

use crate::checkpoint::{Digest, IMPORTED, Label, hashing};
use crate::copy::{PartCopy, SaveStatus};
use crate::limits::{BUNDLE_BYTES_MAX, COPIES_PER_SENDER_AND_PART_MAX, SCRUB_AFTER, SCRUB_BYTES_PER_S};
use crate::receipt::Voucher;
use index::CopyIndex;
pub use index::{ATTEMPT_KEPT_MIN, ObsoleteCopy, StoreMark};
pub use read_failures::{READ_RETRY, ReadFailures};
use unconfirmed::UnconfirmedFiles;

/// A sender's copies of one part, with those of abandoned branches, which only the organiser can have dropped.
const COPIES_OF_ALL_BRANCHES_MAX: usize = 8 * COPIES_PER_SENDER_AND_PART_MAX;
/// A sender's quota is for the parts that it has here, and this many more. It is never under the bytes below.
const SENDER_PARTS_SPARE: usize = 32;
const SENDER_BYTES_MIN: u64 = 128 << 20;
/// The limit on the store when the volunteer has set none.
pub const DISK_BYTES_DEFAULT: u64 = 8 << 30;
/// After a write has failed, a node offers to hold nothing for this long.
const DISK_BACKOFF: Duration = Duration::from_secs(15);
/// However small its files, the scrubber rests this long between two.
const SCRUB_PAUSE_MIN: Duration = Duration::from_millis(250);

pub struct CheckpointStore {
    world: World,
    checkpoint_bytes_max: u64,
    state: Mutex<StoreState>,
    /// Those of the snapshots' files too.
    pub read_failures: ReadFailures,
}

struct StoreState {
    index: CopyIndex,
    unconfirmed: UnconfirmedFiles,
    limit_bytes: u64,
    /// Reserved for writes that are under way.
    promised_bytes: u64,
    /// What the snapshots take of the limit.
    snapshot_bytes: u64,
    /// When a write last failed.
    failed: Option<Instant>,
    /// How often a read has found a copy to be lost, or to be back.
    surprises: u64,
    rng: Rng,
}

impl CheckpointStore {
    /// Reads every file, so that only intact copies are ever served or reported.
    pub async fn open(
        world: World,
        checkpoint_bytes_max: usize,
        limit_bytes: Option<u64>,
    ) -> io::Result<Self> {
        let limit_bytes = limit_bytes.unwrap_or(DISK_BYTES_DEFAULT);
        let (index, rng) = (CopyIndex::default(), world.rng());
        let state = Mutex::new(StoreState {
            index,
            unconfirmed: UnconfirmedFiles::default(),
            limit_bytes,
            promised_bytes: 0,
            snapshot_bytes: 0,
            failed: None,
            surprises: 0,
            rng,
        });
        let (checkpoint_bytes_max, read_failures) = (checkpoint_bytes_max as u64, ReadFailures::default());
        let store = Self { world, checkpoint_bytes_max, state, read_failures };
        let (world, opened) = (&store.world, &store);
        let read = |name: String| async move { opened.verify(&name).await };
        world.disk().remove_drafts(bundle::PREFIX).await;
        store.read_failures.read_all(world, bundle::PREFIX, read).await?;
        Ok(store)
    }

    pub fn set_limit(&self, bytes: Option<u64>) {
        self.state.lock().limit_bytes = bytes.unwrap_or(DISK_BYTES_DEFAULT);
    }

    pub fn note_failure(&self) {
        self.state.lock().failed = Some(self.world.now());
    }

    pub fn is_writable(&self) -> bool {
        self.state.lock().failed.is_none_or(|failed| self.world.since(failed) >= DISK_BACKOFF)
    }

    pub fn has_room(&self) -> bool {
        let state = self.state.lock();
        state.index.bytes(None) + state.snapshot_bytes + self.checkpoint_bytes_max <= state.limit_bytes
    }

    pub fn has_room_for_snapshot(&self, bytes: u64) -> bool {
        let (used_bytes, share_bytes) = self.snapshots_use_and_share();
        self.is_writable() && used_bytes + bytes <= share_bytes
    }

    /// Their share shrinks when the limit is lowered, or more saves come.
    pub fn excess_snapshot_bytes(&self) -> u64 {
        let (used_bytes, share_bytes) = self.snapshots_use_and_share();
        used_bytes.saturating_sub(share_bytes)
    }

    /// Whether there is no room for a save, and would be without the snapshots.
    pub fn do_snapshots_block_saves(&self) -> bool {
        let has_room = self.has_room();
        let state = self.state.lock();
        !has_room && state.index.bytes(None) + self.checkpoint_bytes_max <= state.limit_bytes
    }

    /// Snapshots get half of the limit at most, and leave room for the next save of every part that is here.
    fn snapshots_use_and_share(&self) -> (u64, u64) {
        let StoreState { index, limit_bytes, promised_bytes, snapshot_bytes, .. } = &*self.state.lock();
        let busiest_bytes = (index.bytes(None) + promised_bytes).max(2 * index.bytes_of_one_copy_each());
        let saves_bytes = (busiest_bytes + self.checkpoint_bytes_max).max(limit_bytes.div_ceil(2));
        (*snapshot_bytes, limit_bytes.saturating_sub(saves_bytes))
    }

    pub fn set_snapshot_bytes(&self, bytes: u64) {
        self.state.lock().snapshot_bytes = bytes;
    }

    /// How many copies there are, and their size together with that of the snapshots and the unconfirmed files.
    pub fn usage(&self) -> (usize, u64) {
        let StoreState { index, unconfirmed, snapshot_bytes, .. } = &*self.state.lock();
        (index.len(), index.bytes(None) + snapshot_bytes + unconfirmed.bytes())
    }

    /// By the index, which is as old as the last read.
    pub fn has(&self, part: PartId, digest: Digest) -> bool {
        self.state.lock().index.file_of(part, digest).is_some()
    }

    pub fn has_copies_from(&self, sender: PeerId) -> bool {
        self.state.lock().index.bytes(Some(sender)) > 0
    }

    pub fn surprises(&self) -> u64 {
        self.state.lock().surprises
    }

    pub fn labels(&self) -> Vec<(PartId, Label)> {
        self.state.lock().index.labels().collect()
    }

    /// Without those whose files failed when they were last read.
    pub fn readable_labels(&self) -> Vec<(PartId, Label)> {
        let failing = self.read_failures.names(bundle::PREFIX);
        self.state.lock().index.labels_outside(&failing).collect()
    }

    /// Whether a file that fails to read, or has vanished, may have a copy of the part of which this node knows nothing.
    pub fn may_hide(&self, part: PartId) -> bool {
        self.read_failures.to_retry("").iter().any(|name| bundle::is_file_of(part, name))
    }

    /// The last saves that are here, though the council doesn't list this node as their holder.
    pub fn unlisted(&self, statuses: &[SaveStatus]) -> Vec<(PartId, Digest)> {
        let index = &self.state.lock().index;
        let saves =
            statuses.iter().filter(|one| !one.listed).filter_map(|one| Some((one.part, one.saved?.digest)));
        saves.filter(|&(part, digest)| index.file_of(part, digest).is_some()).collect()
    }

    /// The copies from this sender that came with no attempt to save.
    pub fn unnumbered(&self, sender: PeerId) -> Vec<(PartId, Digest)> {
        self.state.lock().index.unnumbered(sender).collect()
    }

    pub fn holds_any(&self, is_wanted: impl Fn(PartId) -> bool) -> bool {
        self.state.lock().index.labels().any(|(part, _)| is_wanted(part))
    }

    pub fn mark(&self) -> StoreMark {
        self.state.lock().index.mark()
    }

    /// Returns true once all the copies, which must be intact, are synced.
    pub async fn put(&self, bundle: Bundle) -> bool {
        let (bytes, encoded) =
            (bundle.copies.iter().map(|copy| copy.checkpoint.bytes.len()).sum(), bundle.clone());
        let file = hashing(&self.world, bytes, move || encoded.to_file()).await;
        let bytes = file.len() as u64;
        let name = self.admit(&bundle, bytes);
        self.remove_empty_files().await;
        let Some(name) = name else { return false };
        self.evict_unconfirmed(0).await;

        let disk = self.world.disk();
        let written = disk.create(&name, file).await;
        self.state.lock().promised_bytes -= bytes;
        if let Err(error) = written {
            tracing::info!(%error, "can't write a checkpoint");
            self.note_failure();
            disk.remove_drafts(&name).await;
            disk.remove(&name).await.unwrap_or_default();
            if error.kind() == io::ErrorKind::StorageFull {
                self.evict_unconfirmed(bytes).await;
            }
            return false;
        }
        self.state.lock().index.add(&name, &bundle, bytes, self.world.now());
        for PartCopy { checkpoint, .. } in &bundle.copies {
            let Label { version, weights, .. } = checkpoint.label;
            self.world.record(Event::Stored { part: checkpoint.part, version, weights });
        }
        true
    }

    /// Makes room for the bundle and names its file, if it is within every limit.
    fn admit(&self, bundle: &Bundle, bytes: u64) -> Option<String> {
        let StoreState { index, limit_bytes, promised_bytes, snapshot_bytes, rng, .. } =
            &mut *self.state.lock();
        bundle.copies.iter().for_each(|copy| index.drop_superseded(bundle.sender, copy));
        let is_within_quota = |copy: &PartCopy| {
            let copies = |since| index.other_copies(bundle.sender, copy, since);
            copies(copy.since) < COPIES_PER_SENDER_AND_PART_MAX
                && copies(Version::default()) < COPIES_OF_ALL_BRANCHES_MAX
        };
        // A replica has confirmed that each part was the sender's, so its quota grows with what its councils gave it.
        // A file stays while any of its copies does, so one small checkpoint can keep a whole bundle.
        let part_bytes_max = (self.checkpoint_bytes_max * COPIES_PER_SENDER_AND_PART_MAX as u64)
            .max(2 * BUNDLE_BYTES_MAX as u64);
        let parts = (index.parts_from(bundle.sender) + SENDER_PARTS_SPARE) as u64;
        let sender_bytes_max = (parts * part_bytes_max).max(SENDER_BYTES_MIN);
        let is_import = bundle.copies.iter().all(|copy| copy.checkpoint.label.version == IMPORTED);
        let fits = bundle.copies.iter().all(is_within_quota)
            && (is_import || index.bytes(Some(bundle.sender)) + bytes <= sender_bytes_max)
            && index.bytes(None) + *promised_bytes + *snapshot_bytes + bytes <= *limit_bytes;
        fits.then(|| {
            *promised_bytes += bytes;
            bundle.name(rng.random())
        })
    }

    /// The checkpoint's bytes, checked just now.
    pub async fn fetch(&self, part: PartId, digest: Digest) -> Option<Bytes> {
        self.fetch_all(&[(part, digest)]).await.remove(&digest)
    }

    /// Reads the files that have this checkpoint, until one is intact or fails to read.
    pub async fn check(&self, part: PartId, digest: Digest) {
        let (file, mut last) = (|| self.state.lock().index.file_of(part, digest), None);
        while let Some(name) = file().filter(|name| last.as_ref() != Some(name)) {
            self.verify(&name).await;
            last = Some(name);
        }
    }

    /// The bytes of those that are here, and of any others in their files, each of which is read once.
    pub async fn fetch_all(&self, wanted: &[(PartId, Digest)]) -> BTreeMap<Digest, Bytes> {
        let file_of = |&(part, digest): &_| self.state.lock().index.file_of(part, digest);
        let (names, mut found) =
            (wanted.iter().filter_map(file_of).collect::<BTreeSet<_>>(), BTreeMap::new());
        for name in names {
            let copies = self.verify(&name).await.into_iter().flat_map(|bundle| bundle.copies);
            found.extend(
                copies.map(|PartCopy { checkpoint, .. }| (checkpoint.label.digest, checkpoint.bytes)),
            );
        }
        found
    }

    /// The copies from before `mark` that these statuses show to be obsolete.
    ///
    /// A full store is sent no further save, so nothing else would ever rid it of attempts that have failed.
    pub fn obsolete(&self, statuses: &[SaveStatus], mark: StoreMark) -> BTreeSet<ObsoleteCopy> {
        let (is_full, now) = (!self.has_room(), self.world.now());
        let index = &self.state.lock().index;
        let spent =
            statuses.iter().filter(|_| is_full).flat_map(|status| index.spent_attempts(status, mark, now));
        statuses.iter().flat_map(|status| index.obsolete(status, mark)).chain(spent).collect()
    }

    /// The newest copy of each part that the part has gone on without.
    pub fn abandoned(&self, statuses: &[SaveStatus]) -> Vec<(PartId, Version)> {
        let index = &self.state.lock().index;
        statuses.iter().filter_map(|status| Some((status.part, index.abandoned(status)?))).collect()
    }

    pub async fn remove(&self, copies: Vec<ObsoleteCopy>, mark: StoreMark) {
        copies.into_iter().for_each(|copy| self.state.lock().index.remove(copy, mark));
        self.remove_empty_files().await;
    }

    pub fn vouchers(&self, wanted: impl Fn(PartId) -> bool) -> Vec<Voucher> {
        self.state.lock().index.vouchers(wanted)
    }

    /// The saves of which the council lists this node as a holder, and which it has lost.
    pub fn missing(&self, statuses: &[SaveStatus], generation: u32) -> Vec<(PartId, Digest)> {
        let index = &self.state.lock().index;
        let lacked = |status: &SaveStatus| {
            let (part, Label { version, digest, .. }) = (status.part, status.saved?);
            // A save from before the present branch may have been dropped for one that the council has forgotten.
            let is_inherited = version < status.lineage.since && index.file_of(part, digest).is_none();
            (is_inherited || index.has_lost(part, digest, generation)).then_some((part, digest))
        };
        statuses.iter().filter(|status| status.listed).filter_map(lacked).collect()
    }

    pub async fn keep_compacting(self: Arc<Self>) {
        loop {
            self.world.sleep(compaction::LOOK_EVERY).await;
            self.evict_unconfirmed(0).await;
            self.compact().await;
        }
    }

    /// Keeps reading old files again, slowly, to find corruption while other copies are still good.
    pub async fn keep_scrubbing(self: Arc<Self>) {
        loop {
            let oldest = self.state.lock().index.least_verified();
            let pause = match oldest {
                Some((name, bytes, verified)) if self.world.since(verified) >= SCRUB_AFTER => {
                    self.verify(&name).await;
                    Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S).max(SCRUB_PAUSE_MIN)
                }
                _ => SCRUB_AFTER / 6,
            };
            self.world.sleep(pause).await;
            if !(self.unreadable().is_empty() && self.unconfirmed().is_empty()) {
                self.count_unreadable().await;
            }
        }
    }

    pub async fn retry_failed_reads(&self) {
        for name in self.read_failures.to_retry(bundle::PREFIX) {
            self.verify(&name).await;
        }
    }

    /// Reads a file. A copy that is no longer intact is forgotten, and the next audit has it replaced.
    async fn verify(&self, name: &str) -> Option<Bundle> {
        let (read, now) = (self.read(name).await, self.world.now());
        let state = &mut *self.state.lock();
        let bundle = match read {
            // A file that this node has just removed is no longer known.
            Ok(None) => {
                let was_counted = state.index.forget_file(name);
                if self.read_failures.clear(name) || was_counted {
                    self.read_failures.note_vanished(name);
                }
                state.surprises += u64::from(was_counted);
                return None;
            }
            Ok(Some((bundle, bytes))) => {
                if let (true, Some(bundle)) = (self.read_failures.clear(name), &bundle) {
                    state.index.add(name, bundle, bytes, now);
                    state.surprises += 1;
                    return Some(bundle.clone());
                }
                bundle
            }
            Err(_) if self.read_failures.note(name, now) => {
                state.surprises += u64::from(state.index.forget_file(name));
                return None;
            }
            Err(error) => {
                tracing::info!(%error, name, "can't read a checkpoint just now");
                state.index.note_tried(name, now);
                return None;
            }
        };
        if state.index.verify(name, bundle.as_ref(), now) {
            tracing::warn!(name, "a checkpoint on this disk is corrupt, and will be replaced");
            state.surprises += 1;
        }
        bundle
    }

    /// What is intact in a file, and the file's size. A file with anything else in it is kept for good.
    async fn read(&self, name: &str) -> io::Result<Option<(Option<Bundle>, u64)>> {
        let Some(file) = self.world.disk().read(name).await? else { return Ok(None) };
        let bytes = file.len() as u64;
        let (bundle, is_whole) = hashing(&self.world, file.len(), move || Bundle::read(&file)).await;
        if !is_whole {
            self.state.lock().index.note_unreadable(name, bytes);
        }
        Ok(Some((bundle, bytes)))
    }

    /// If a file can't be removed, it is found again at the next start.
    async fn remove_empty_files(&self) {
        let empty = self.state.lock().index.take_empty_files();
        for (name, file) in empty {
            if file.has_unconfirmed {
                self.keep_unconfirmed(&name, file.bytes).await;
            } else {
                self.world.disk().remove(&name).await.unwrap_or_default();
            }
        }
    }
}
