//! The parts of snapshots on this node's disk, a file for each.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use hivemesh_ids::PartId;
use hivemesh_world::World;
use hivemesh_world::format::Format;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::wire::{Holdings, Standing};
use super::{Header, Item};
use crate::checkpoint::{Checkpoint, Digest, hashing};
use crate::checkpoint_store::CheckpointStore;
use crate::codec::{decode, encode};
use crate::receipt::Voucher;

const PREFIX: &str = "snapshot-";
const FORMAT: Format<SnapshotFile> = Format::new("snapshot", 1);
/// A copy that is made before its council has entered it ends in the first. Once it has, the leader's voucher for that
/// and the second are appended. Any other ending counts as entered, since earlier releases wrote neither.
const UNENTERED: &[u8] = b"entered?";
const ENTERED: &[u8] = b"!";

pub struct SnapshotStore {
    world: World,
    /// It keeps account of the disk's limit, which saves and snapshots share.
    store: Arc<CheckpointStore>,
    files: Mutex<BTreeMap<String, FileEntry>>,
}

struct FileEntry {
    bytes: u64,
    /// `None` while it is being written.
    holds: Option<(Header, Item)>,
    voucher: Option<Voucher>,
    is_unentered: bool,
}

#[derive(Serialize, Deserialize)]
struct SnapshotFile {
    header: Header,
    checkpoint: Checkpoint,
    /// The word of the leader that asked for the copy, or for its mark. It follows the rest, and files of 1.0.0-rc.1 end without it.
    #[serde(skip)]
    voucher: Option<Voucher>,
    #[serde(skip)]
    is_unentered: bool,
}

pub fn is_snapshot_file(name: &str) -> bool {
    name.starts_with(PREFIX)
}

/// The checkpoint in a file of this name, if it is intact.
pub fn read_snapshot_file(name: &str, content: &[u8]) -> Option<Checkpoint> {
    Some(SnapshotFile::read(name, content)?.checkpoint)
}

impl SnapshotFile {
    fn read(name: &str, content: &[u8]) -> Option<Self> {
        let (version, body) = FORMAT.split(content).ok()?;
        let parse = |body: &[u8]| {
            let (file, rest) = postcard::take_from_bytes::<Self>(body).ok()?;
            let (first, marks) = match postcard::take_from_bytes(rest) {
                Ok((voucher, marks)) if !rest.starts_with(UNENTERED) => (Some(voucher), marks),
                _ => (None, rest),
            };
            let voucher = marks.strip_prefix(UNENTERED).and_then(decode).or(first);
            Some(Self { voucher, is_unentered: rest.ends_with(UNENTERED), ..file })
        };
        let file = FORMAT.read_body(version, body, parse).ok();
        file.filter(|file| file.name() == name && file.checkpoint.is_intact())
    }

    fn to_bytes(&self) -> Bytes {
        let mut content = FORMAT.encode(self);
        content.extend(self.voucher.iter().flat_map(encode));
        content.extend(UNENTERED.iter().filter(|_| self.is_unentered));
        content.into()
    }

    fn entry(&self, bytes: u64) -> FileEntry {
        let (voucher, is_unentered) = (self.voucher.clone(), self.is_unentered);
        FileEntry { bytes, holds: Some(self.summary()), voucher, is_unentered }
    }

    /// It ends in a hash, which vouches for the header as the digest does for the checkpoint.
    fn name(&self) -> String {
        let hash = blake3::hash(&encode(&(&self.header, self.checkpoint.label)));
        format!("{PREFIX}{}-{}-{}", self.header.id, self.checkpoint.part.0, &hash.to_hex()[..16])
    }

    fn summary(&self) -> (Header, Item) {
        let Checkpoint { part, label, .. } = self.checkpoint;
        (self.header.clone(), Item { id: self.header.id, part, label })
    }
}

impl SnapshotStore {
    /// Reads every file, so that nothing is offered that is not intact.
    pub async fn open(world: World, store: Arc<CheckpointStore>) -> io::Result<Self> {
        let store = Self { world, store, files: Mutex::default() };
        let (world, opened) = (&store.world, &store);
        let read = |name: String| async move { opened.verify(&name).await };
        store.store.read_failures.read_all(world, PREFIX, read).await?;
        Ok(store)
    }

    pub fn items(&self) -> Vec<Item> {
        self.files.lock().values().filter_map(|entry| Some(entry.holds.as_ref()?.1)).collect()
    }

    pub fn holds_any(&self, is_wanted: impl Fn(PartId) -> bool) -> bool {
        self.files.lock().values().flat_map(|entry| &entry.holds).any(|(_, item)| is_wanted(item.part))
    }

    pub fn holdings(&self, wanted: impl Fn(PartId) -> bool) -> Holdings {
        self.holdings_of(|item| wanted(item.part))
    }

    pub fn holdings_of(&self, wanted: impl Fn(&Item) -> bool) -> Holdings {
        let mut holdings = Holdings::default();
        for FileEntry { holds, is_unentered, .. } in self.files.lock().values() {
            if let Some((header, item)) = holds.as_ref().filter(|(_, item)| wanted(item)) {
                holdings.items.push(*item);
                holdings.unentered.extend(is_unentered.then_some(*item));
                if !holdings.headers.contains(header) {
                    holdings.headers.push(header.clone());
                }
            }
        }
        holdings
    }

    pub fn vouchers(&self, wanted: &[Item]) -> Vec<Voucher> {
        let is_wanted =
            |entry: &&FileEntry| entry.holds.as_ref().is_some_and(|(_, item)| wanted.contains(item));
        self.files.lock().values().filter(is_wanted).filter_map(|entry| entry.voucher.clone()).collect()
    }

    /// Syncs a checkpoint, which must be intact, if there is room for it.
    pub async fn put(
        &self,
        header: Header,
        checkpoint: Checkpoint,
        voucher: Option<Voucher>,
        standing: Standing,
    ) {
        let file = SnapshotFile { header, checkpoint, voucher, is_unentered: standing != Standing::Entered };
        let (name, content) = (file.name(), file.to_bytes());
        let bytes = content.len() as u64;
        if self.files.lock().contains_key(&name) || !self.store.has_room_for_snapshot(bytes) {
            return;
        }
        // Its room is taken before the write, since several may be under way.
        self.enter(name.clone(), Some(FileEntry { bytes, holds: None, voucher: None, is_unentered: true }));
        match self.world.disk().replace(&name, content).await {
            Ok(()) => self.enter(name, Some(file.entry(bytes))),
            Err(error) => {
                tracing::info!(%error, "can't write a part of a snapshot");
                self.store.note_failure();
                self.enter(name, None);
            }
        }
    }

    /// Notes on the disk that the council has entered this copy.
    pub async fn mark(&self, entered: Item, voucher: Option<&Voucher>) {
        let disk = self.world.disk();
        let mark = Bytes::from_iter(voucher.into_iter().flat_map(encode).chain(ENTERED.iter().copied()));
        for name in self.names(|entry, item| entry.is_unentered && *item == entered) {
            let is_marked = disk.append(&name, mark.clone()).await.is_ok() && disk.sync(&name).await.is_ok();
            if let Some(entry) = self.files.lock().get_mut(&name) {
                if is_marked {
                    entry.is_unentered = false;
                    entry.bytes += mark.len() as u64;
                    entry.voucher = voucher.cloned().or(entry.voucher.take());
                }
                continue;
            }
            // It was dropped meanwhile, so the append may have begun a new file.
            if disk.read(&name).await.is_ok_and(|content| content.as_ref() == Some(&mark)) {
                disk.remove(&name).await.unwrap_or_default();
            }
        }
    }

    fn names(&self, is_wanted: impl Fn(&FileEntry, &Item) -> bool) -> Vec<String> {
        let fits = |entry: &FileEntry| entry.holds.as_ref().is_some_and(|(_, item)| is_wanted(entry, item));
        self.files.lock().iter().filter(|(_, entry)| fits(entry)).map(|(name, _)| name.clone()).collect()
    }

    pub fn has(&self, part: PartId, digest: Digest) -> bool {
        self.name_of(part, digest).is_some()
    }

    /// The checkpoint's bytes, checked just now.
    pub async fn fetch(&self, part: PartId, digest: Digest) -> Option<Bytes> {
        Some(self.verify(&self.name_of(part, digest)?).await?.checkpoint.bytes)
    }

    /// Checks each file that has this checkpoint, since several snapshots may.
    pub async fn check(&self, part: PartId, digest: Digest) {
        for name in self.names(|_, item| (item.part, item.label.digest) == (part, digest)) {
            self.verify(&name).await;
        }
    }

    /// Checks the file that follows `last`, going round for ever. Returns its name and its size.
    pub async fn scrub_after(&self, last: &str) -> Option<(String, u64)> {
        let (name, bytes) = {
            let files = self.files.lock();
            let mut intact = files.iter().filter(|(_, entry)| entry.holds.is_some());
            let next = intact.clone().find(|(name, _)| name.as_str() > last).or_else(|| intact.next());
            next.map(|(name, entry)| (name.clone(), entry.bytes))?
        };
        self.verify(&name).await;
        Some((name, bytes))
    }

    pub async fn remove(&self, may_go: impl Fn(&Item) -> bool) {
        for name in self.names(|_, item| may_go(item)) {
            if self.world.disk().remove(&name).await.is_ok() {
                self.enter(name, None);
            }
        }
    }

    fn enter(&self, name: String, entry: Option<FileEntry>) {
        let files = &mut *self.files.lock();
        match entry {
            Some(entry) => files.insert(name, entry),
            None => files.remove(&name),
        };
        self.store.set_snapshot_bytes(files.values().map(|entry| entry.bytes).sum());
    }

    fn name_of(&self, part: PartId, digest: Digest) -> Option<String> {
        let holds_it = |entry: &FileEntry| {
            entry.holds.as_ref().is_some_and(|(_, item)| (item.part, item.label.digest) == (part, digest))
        };
        self.files.lock().iter().find(|(_, entry)| holds_it(entry)).map(|(name, _)| name.clone())
    }

    pub async fn retry_failed_reads(&self) {
        for name in self.store.read_failures.names(PREFIX) {
            self.verify(&name).await;
        }
    }

    /// A file that is corrupt is set aside, and the council has another copy made.
    async fn verify(&self, name: &str) -> Option<SnapshotFile> {
        let (disk, owned_name) = (self.world.disk(), name.to_owned());
        let Ok(content) = disk.read(name).await.map(Option::unwrap_or_default) else {
            if self.store.read_failures.note(name, self.world.now()) {
                self.enter(name.into(), None);
            }
            return None;
        };
        let checked = content.clone();
        let file =
            hashing(&self.world, content.len(), move || SnapshotFile::read(&owned_name, &checked)).await;
        if let (true, Some(file)) = (self.store.read_failures.clear(name), &file) {
            let entry = file.entry(content.len() as u64);
            self.enter(name.into(), Some(entry));
        } else if file.is_none() {
            self.enter(name.into(), None);
            if disk.set_aside(name, &content).await.is_ok() {
                tracing::warn!(name, "a part of a snapshot on this disk is corrupt, and will be replaced");
                self.store.count_unreadable().await;
            }
        }
        file
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FORMAT);
}
