//! The organiser's folder of pieces, which is only ever read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use hivemesh_world::Disk;
use parking_lot::Mutex;

use crate::Digest;
use crate::cache::listed;
use crate::piece::FILE_PREFIX;

pub(crate) struct Originals {
    disk: Arc<dyn Disk>,
    /// It lists only the replicated pieces, since there may be millions of others.
    listed: Mutex<BTreeSet<Digest>>,
    may_have_any: AtomicBool,
}

impl Originals {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, listed: Mutex::default(), may_have_any: AtomicBool::new(false) }
    }

    /// False while the folder has been empty at every look, as that of a member with only the keys is.
    pub fn may_have_any(&self) -> bool {
        self.may_have_any.load(Ordering::Relaxed)
    }

    pub async fn look_for_any(&self) {
        if !self.may_have_any() && !self.disk.list(FILE_PREFIX).await.is_ok_and(|names| names.is_empty()) {
            self.may_have_any.store(true, Ordering::Relaxed);
        }
    }

    pub async fn scan(&self) {
        let found = listed(&*self.disk, FILE_PREFIX).await;
        *self.listed.lock() = found;
    }

    /// Finds those of the `missing` pieces that have been put back.
    pub async fn look_for(&self, missing: Vec<Digest>) {
        let found = if missing.is_empty() { BTreeSet::new() } else { listed(&*self.disk, FILE_PREFIX).await };
        for digest in missing.into_iter().filter(|digest| found.contains(digest)) {
            if self.read(digest).await.is_some() {
                self.listed.lock().insert(digest);
            }
        }
    }

    pub fn holds(&self, digest: Digest) -> bool {
        self.listed.lock().contains(&digest)
    }

    pub async fn read(&self, digest: Digest) -> Option<Bytes> {
        for name in [digest.file_name(), digest.nested_name()] {
            if let Some(piece) = self.disk.read(&name).await.ok()?.filter(|piece| Digest::of(piece) == digest)
            {
                return Some(piece);
            }
        }
        self.listed.lock().remove(&digest);
        None
    }
}
