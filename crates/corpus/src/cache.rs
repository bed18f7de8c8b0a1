//! The pieces on this machine: those cached in the node's folder, and the organiser's originals.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use hivemesh_world::{Disk, World};
use parking_lot::Mutex;

use crate::Digest;
use crate::manifest::FILE_PREFIX;

/// Every read is checked against its name, and a bad piece is fetched again. A piece counts as held only
/// once it is synced: after the organiser has gone, these may be the only copies there are.
pub(crate) struct Cache {
    world: World,
    originals: Option<Arc<dyn Disk>>,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    cached: BTreeSet<Digest>,
    original: BTreeSet<Digest>,
}

async fn listed(disk: &dyn Disk) -> BTreeSet<Digest> {
    let names = disk.list(FILE_PREFIX).await.unwrap_or_default();
    names.iter().filter_map(|name| Digest::from_file_name(name)).collect()
}

impl Cache {
    pub fn new(world: World, originals: Option<Arc<dyn Disk>>) -> Self {
        Self { world, originals, held: Mutex::default() }
    }

    pub async fn scan(&self) {
        let cached = listed(self.world.disk()).await;
        let original = match &self.originals {
            Some(originals) => listed(&**originals).await,
            None => BTreeSet::new(),
        };
        *self.held.lock() = Held { cached, original };
    }

    pub fn holds(&self, digest: Digest) -> bool {
        let held = self.held.lock();
        held.cached.contains(&digest) || held.original.contains(&digest)
    }

    pub fn has_cached(&self, digest: Digest) -> bool {
        self.held.lock().cached.contains(&digest)
    }

    pub fn cached_pieces(&self) -> usize {
        self.held.lock().cached.len()
    }

    pub async fn read(&self, digest: Digest) -> Option<Bytes> {
        if !self.holds(digest) {
            return None;
        }
        let disk = match &self.originals {
            Some(originals) if !self.has_cached(digest) => &**originals,
            _ => self.world.disk(),
        };
        let piece = disk.read(&digest.file_name()).await.ok()?.filter(|piece| Digest::of(piece) == digest);
        if piece.is_none() {
            self.held.lock().original.remove(&digest);
            self.remove(digest).await;
        }
        piece
    }

    /// Whether the piece is now on disk.
    pub async fn write(&self, digest: Digest, piece: Bytes) -> bool {
        if self.has_cached(digest) {
            return true;
        }
        let (disk, name) = (self.world.disk(), digest.file_name());
        let written = disk.write(&name, piece).await.is_ok() && disk.sync(&name).await.is_ok();
        if written {
            self.held.lock().cached.insert(digest);
        } else {
            self.remove(digest).await;
        }
        written
    }

    pub async fn remove(&self, digest: Digest) {
        self.held.lock().cached.remove(&digest);
        // If it can't be removed, the next scan finds it again.
        let _ = self.world.disk().remove(&digest.file_name()).await;
    }
}
