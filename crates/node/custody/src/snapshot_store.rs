//! The parts of snapshots on this node's disk, a file for each, and one for each manifest that lists any of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use hivemesh_ids::PartId;
use hivemesh_world::World;
use hivemesh_world::format::Format;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Checkpoint, Digest, hashing};
use crate::checkpoint_store::CheckpointStore;
use crate::codec::{decode, encode};
use crate::snapshots::{Header, Item, Manifest, ManifestId, Sealed, SnapshotId};
use crate::wire::Holdings;

const PREFIX: &str = "snapshot-";
/// Version 1 has a header and a checkpoint, and may go on with notes that nothing needs any more.
const FORMAT: Format<SnapshotFile> = Format::new("snapshot", 3).reading_older(|_, body| {
    decode(body).map(|(header, checkpoint): (Header, _)| SnapshotFile::Copy(header.id, checkpoint))
});

pub struct SnapshotStore {
    world: World,
    /// It keeps account of the disk's limit, which saves and snapshots share.
    store: Arc<CheckpointStore>,
    /// Each with its size. No file is ever added to.
    files: Mutex<BTreeMap<String, (u64, Content)>>,
    withheld: Mutex<BTreeSet<Item>>,
}

/// While it lasts, no other member is told that it can rely on these copies.
pub struct Withheld<'a>(&'a SnapshotStore, BTreeSet<Item>);

impl Drop for Withheld<'_> {
    fn drop(&mut self) {
        self.0.withheld.lock().retain(|item| !self.1.contains(item));
    }
}

enum Content {
    BeingWritten,
    Copy(Item),
    Manifest(ManifestId, Manifest),
}

#[derive(Serialize, Deserialize)]
enum SnapshotFile {
    Copy(SnapshotId, Checkpoint),
    Manifest(Box<Sealed>),
}

pub fn is_snapshot_file(name: &str) -> bool {
    name.starts_with(PREFIX)
}

/// The checkpoint in a file of this name, if it has one that is intact.
pub fn read_snapshot_file(name: &str, content: &[u8]) -> Option<Checkpoint> {
    SnapshotFile::read(name, content)?.into_checkpoint()
}

impl SnapshotFile {
    fn read(name: &str, content: &[u8]) -> Option<Self> {
        FORMAT.decode(content).ok().filter(|file| match file {
            Self::Copy(id, checkpoint) => {
                name.starts_with(&format!("{PREFIX}{id}-{}-", checkpoint.part.0)) && checkpoint.is_intact()
            }
            Self::Manifest(_) => name == file.name(),
        })
    }

    /// A manifest's ends in a hash, which vouches for it and its seal as the digest does for a checkpoint.
    fn name(&self) -> String {
        let (id, what, hashed) = match self {
            Self::Copy(id, checkpoint) => (*id, checkpoint.part.0.to_string(), encode(&checkpoint.label)),
            Self::Manifest(sealed) => (sealed.manifest.header.id, "manifest".into(), encode(sealed)),
        };
        format!("{PREFIX}{id}-{what}-{}", &blake3::hash(&hashed).to_hex()[..16])
    }

    fn content(&self) -> Content {
        match self {
            &Self::Copy(id, Checkpoint { part, label, .. }) => Content::Copy(Item { id, part, label }),
            Self::Manifest(sealed) => Content::Manifest(sealed.manifest.key(), sealed.manifest.clone()),
        }
    }

    fn into_checkpoint(self) -> Option<Checkpoint> {
        if let Self::Copy(_, checkpoint) = self { Some(checkpoint) } else { None }
    }
}

impl Content {
    fn item(&self) -> Option<Item> {
        if let Self::Copy(item) = self { Some(*item) } else { None }
    }

    fn manifest(&self) -> Option<(ManifestId, &Manifest)> {
        if let Self::Manifest(key, manifest) = self { Some((*key, manifest)) } else { None }
    }

    fn is_copy_of(&self, part: PartId, digest: Digest) -> bool {
        self.item().is_some_and(|item| (item.part, item.label.digest) == (part, digest))
    }
}

impl SnapshotStore {
    /// Reads every file, so that nothing is offered that is not intact.
    pub async fn open(world: World, store: Arc<CheckpointStore>) -> io::Result<Self> {
        let store = Self { world, store, files: Mutex::default(), withheld: Mutex::default() };
        let (world, opened) = (&store.world, &store);
        let read = |name: String| async move { opened.verify(&name).await };
        world.disk().remove_drafts(PREFIX).await;
        store.store.read_failures.read_all(world, PREFIX, read).await?;
        Ok(store)
    }

    pub fn items(&self) -> Vec<Item> {
        self.files.lock().values().filter_map(|(_, content)| content.item()).collect()
    }

    pub fn withhold(&self, items: BTreeSet<Item>) -> Withheld<'_> {
        self.withheld.lock().extend(&items);
        Withheld(self, items)
    }

    pub fn is_withheld(&self, item: &Item) -> bool {
        self.withheld.lock().contains(item)
    }

    /// The copies without which the rest would fit their share of the disk. They are the newest, which would stay longest.
    pub fn excess(&self) -> Vec<Item> {
        let mut left_bytes = self.store.excess_snapshot_bytes();
        let files = self.files.lock();
        let copies = files.values().rev().filter_map(|(bytes, content)| Some((*bytes, content.item()?)));
        let take = |(bytes, item)| {
            let is_over = left_bytes > 0;
            left_bytes = left_bytes.saturating_sub(bytes);
            is_over.then_some(item)
        };
        copies.map_while(take).collect()
    }

    pub fn holds_any(&self, is_wanted: impl Fn(PartId) -> bool) -> bool {
        self.files.lock().values().filter_map(|(_, content)| content.item()).any(|item| is_wanted(item.part))
    }

    /// The copies that are wanted, and the manifests that list any of them.
    pub fn holdings(&self, is_wanted: impl Fn(&Item) -> bool) -> Holdings {
        let items: Vec<_> = self.items().into_iter().filter(is_wanted).collect();
        let files = self.files.lock();
        let manifests = files.values().filter_map(|(_, content)| content.manifest());
        let listing = manifests.filter(|(_, manifest)| items.iter().any(|item| manifest.lists(item)));
        Holdings { manifests: listing.map(|(key, _)| key).collect(), items }
    }

    /// The copies that no manifest on this disk lists. Mostly that is because their snapshot is still being taken.
    pub fn unlisted(&self) -> BTreeSet<Item> {
        let files = self.files.lock();
        let manifests: Vec<_> = files.values().filter_map(|(_, content)| content.manifest()).collect();
        let items = files.values().filter_map(|(_, content)| content.item());
        items.filter(|item| !manifests.iter().any(|(_, manifest)| manifest.lists(item))).collect()
    }

    /// Syncs a checkpoint, which must be intact, if that leaves room for `spare_bytes`.
    pub async fn put(&self, id: SnapshotId, checkpoint: Checkpoint, spare_bytes: u64) {
        if !self.items().contains(&Item { id, part: checkpoint.part, label: checkpoint.label }) {
            self.write(SnapshotFile::Copy(id, checkpoint), spare_bytes).await;
        }
    }

    /// Syncs a manifest, whose seal must have been checked, if it lists a copy that is here and there is room for it.
    pub async fn put_manifest(&self, sealed: Sealed) {
        let held = self.holdings(|item| sealed.manifest.lists(item));
        if !held.items.is_empty() && !held.manifests.contains(&sealed.manifest.key()) {
            self.write(SnapshotFile::Manifest(Box::new(sealed)), 0).await;
        }
    }

    async fn write(&self, file: SnapshotFile, spare_bytes: u64) {
        let (name, content) = (file.name(), Bytes::from(FORMAT.encode(&file)));
        let bytes = content.len() as u64;
        {
            // Its room is taken before the write, since several may be under way.
            let files = &mut *self.files.lock();
            if files.contains_key(&name) || !self.store.has_room_for_snapshot(bytes + spare_bytes) {
                return;
            }
            files.insert(name.clone(), (bytes, Content::BeingWritten));
            self.count(files);
        }
        match self.world.disk().replace(&name, content).await {
            Ok(()) => self.enter(name, Some((bytes, file.content()))),
            Err(error) => {
                tracing::info!(%error, "can't write a part of a snapshot");
                self.store.note_failure();
                self.world.disk().remove_drafts(&name).await;
                self.enter(name, None);
            }
        }
    }

    fn names(&self, is_wanted: impl Fn(&Content) -> bool) -> Vec<String> {
        let files = self.files.lock();
        files.iter().filter(|(_, (_, content))| is_wanted(content)).map(|(name, _)| name.clone()).collect()
    }

    pub fn has(&self, part: PartId, digest: Digest) -> bool {
        !self.names(|content| content.is_copy_of(part, digest)).is_empty()
    }

    /// The checkpoint's bytes, checked just now.
    pub async fn fetch(&self, part: PartId, digest: Digest) -> Option<Bytes> {
        let names = self.names(|content| content.is_copy_of(part, digest));
        Some(self.verify(names.first()?).await?.into_checkpoint()?.bytes)
    }

    pub async fn fetch_manifest(&self, wanted: ManifestId) -> Option<Sealed> {
        let names = self.names(|content| content.manifest().is_some_and(|(key, _)| key == wanted));
        if let SnapshotFile::Manifest(sealed) = self.verify(names.first()?).await? {
            Some(*sealed)
        } else {
            None
        }
    }

    /// Checks each file that has this checkpoint, since several snapshots may.
    pub async fn check(&self, part: PartId, digest: Digest) {
        for name in self.names(|content| content.is_copy_of(part, digest)) {
            self.verify(&name).await;
        }
    }

    /// Checks the file that follows `last`, going round for ever. Returns its name and its size.
    pub async fn scrub_after(&self, last: &str) -> Option<(String, u64)> {
        let (name, bytes) = {
            let files = self.files.lock();
            let mut intact =
                files.iter().filter(|(_, (_, content))| !matches!(content, Content::BeingWritten));
            let next = intact.clone().find(|(name, _)| name.as_str() > last).or_else(|| intact.next());
            next.map(|(name, (bytes, _))| (name.clone(), *bytes))?
        };
        self.verify(&name).await;
        Some((name, bytes))
    }

    pub async fn remove(&self, may_go: impl Fn(&Item) -> bool) {
        self.remove_files(|content| content.item().is_some_and(|item| may_go(&item))).await;
        self.remove_idle_manifests().await;
    }

    /// The same, but it leaves any file that it fails to read just now.
    pub async fn remove_readable(&self, may_go: impl Fn(&Item) -> bool) {
        let mut read = BTreeSet::new();
        for name in self.names(|content| content.item().is_some_and(|item| may_go(&item))) {
            read.extend(self.verify(&name).await.and_then(|file| file.content().item()));
        }
        self.remove(|item| read.contains(item)).await;
    }

    /// A manifest goes with the last copy that it lists. A file that fails to read may be one.
    pub async fn remove_idle_manifests(&self) {
        if self.store.read_failures.names(PREFIX).is_empty() {
            let needed = self.holdings(|_| true).manifests;
            self.remove_files(|content| content.manifest().is_some_and(|(key, _)| !needed.contains(&key)))
                .await;
        }
    }

    async fn remove_files(&self, may_go: impl Fn(&Content) -> bool) {
        for name in self.names(may_go) {
            if self.world.disk().remove(&name).await.is_ok() {
                self.enter(name, None);
            }
        }
    }

    fn enter(&self, name: String, entry: Option<(u64, Content)>) {
        let files = &mut *self.files.lock();
        match entry {
            Some(entry) => files.insert(name, entry),
            None => files.remove(&name),
        };
        self.count(files);
    }

    fn count(&self, files: &BTreeMap<String, (u64, Content)>) {
        self.store.set_snapshot_bytes(files.values().map(|(bytes, _)| bytes).sum());
    }

    pub async fn retry_failed_reads(&self) {
        for name in self.store.read_failures.to_retry(PREFIX) {
            self.verify(&name).await;
        }
    }

    /// A file that is corrupt is set aside, and the council has another copy made.
    async fn verify(&self, name: &str) -> Option<SnapshotFile> {
        let (disk, owned_name) = (self.world.disk(), name.to_owned());
        let Ok(content) = disk.read(name).await else {
            if self.store.read_failures.note(name, self.world.now()) {
                self.enter(name.into(), None);
            }
            return None;
        };
        let Some(content) = content else {
            // A file that this node has just removed is no longer known.
            let was_counted =
                self.files.lock().get(name).is_some_and(|(_, held)| !matches!(held, Content::BeingWritten));
            if self.store.read_failures.clear(name) || was_counted {
                self.store.read_failures.note_vanished(name);
            }
            if was_counted {
                self.enter(name.into(), None);
            }
            return None;
        };
        let checked = content.clone();
        let file =
            hashing(&self.world, content.len(), move || SnapshotFile::read(&owned_name, &checked)).await;
        if let (true, Some(file)) = (self.store.read_failures.clear(name), &file) {
            let entry = (content.len() as u64, file.content());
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
