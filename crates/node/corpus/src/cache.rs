//! Pieces in the node's folder.

use std::collections::BTreeSet;

use bytes::Bytes;
use hivemesh_world::{Disk, World};
use parking_lot::Mutex;

use crate::Digest;

/// Every read is checked against its name, and a bad piece is fetched again. A piece counts as held only
/// once it is synced: after the organiser has gone, these may be the only copies there are.
pub(crate) struct Cache {
    world: World,
    /// What its files' names begin with.
    prefix: &'static str,
    held: Mutex<BTreeSet<Digest>>,
}

pub(crate) async fn listed(disk: &dyn Disk, prefix: &str) -> BTreeSet<Digest> {
    let names = disk.list(prefix).await.unwrap_or_default();
    names.iter().filter_map(|name| Digest::from_name(name, prefix)).collect()
}

impl Cache {
    pub fn new(world: World, prefix: &'static str) -> Self {
        Self { world, prefix, held: Mutex::default() }
    }

    fn name(&self, digest: Digest) -> String {
        format!("{}{digest}", self.prefix)
    }

    /// Peers believe this node about what it holds, and it may have crashed between a write and its
    /// sync. So each file is checked and synced before it counts.
    pub async fn scan(&self) {
        self.world.disk().remove_drafts(self.prefix).await;
        for digest in listed(self.world.disk(), self.prefix).await {
            if self.read_file(digest).await.is_some()
                && self.world.disk().sync(&self.name(digest)).await.is_ok()
            {
                self.held.lock().insert(digest);
            }
        }
    }

    /// The pieces that are on the disk, whether or not they have been checked. `None` if it can't be listed.
    pub async fn on_disk(&self) -> Option<BTreeSet<Digest>> {
        let names = self.world.disk().list(self.prefix).await.ok()?;
        Some(names.iter().filter_map(|name| Digest::from_name(name, self.prefix)).collect())
    }

    pub fn holds(&self, digest: Digest) -> bool {
        self.held.lock().contains(&digest)
    }

    pub fn digests(&self) -> BTreeSet<Digest> {
        self.held.lock().clone()
    }

    pub fn len(&self) -> usize {
        self.held.lock().len()
    }

    pub async fn read(&self, digest: Digest) -> Option<Bytes> {
        if self.holds(digest) { self.read_file(digest).await } else { None }
    }

    async fn read_file(&self, digest: Digest) -> Option<Bytes> {
        let (disk, name) = (self.world.disk(), self.name(digest));
        match disk.read(&name).await.ok()? {
            Some(piece) if Digest::of(&piece) == digest => return Some(piece),
            Some(damaged) => disk.set_aside(&name, &damaged).await.ok()?,
            None => {}
        }
        self.remove(digest).await;
        None
    }

    /// Returns whether the piece is now on disk.
    pub async fn write(&self, digest: Digest, piece: Bytes) -> bool {
        if self.holds(digest) {
            return true;
        }
        let (disk, name) = (self.world.disk(), self.name(digest));
        let written = disk.create(&name, piece).await.is_ok();
        if written {
            self.held.lock().insert(digest);
        } else {
            disk.remove_drafts(&name).await;
        }
        written
    }

    pub async fn remove(&self, digest: Digest) {
        self.held.lock().remove(&digest);
        // If it can't be removed, the next scan finds it again.
        let _ = self.world.disk().remove(&self.name(digest)).await;
    }
}
