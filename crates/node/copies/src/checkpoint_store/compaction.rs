//! A file stays for as long as any of its copies is needed. Parts that wait for room are not saved again, so their
//! copies would keep whole files for good, until no disk could take the saves that would free them.

use std::time::Duration;

use super::bundle::Bundle;
use super::{CheckpointStore, StoreState};
use crate::checkpoint::hashing;

pub const LOOK_EVERY: Duration = Duration::from_secs(5);
/// Files are rewritten once the store has less than one part in this many of its limit left.
const FREE_ONE_IN: u64 = 8;

impl CheckpointStore {
    /// While the store is nearly full, rewrites files without the copies that have been dropped.
    pub(super) async fn compact(&self) {
        let is_nearly_full = || {
            let has_room = self.has_room();
            let StoreState { index, limit_bytes, snapshot_bytes, .. } = &*self.state.lock();
            !has_room || index.bytes(None) + snapshot_bytes > limit_bytes - limit_bytes / FREE_ONE_IN
        };
        while self.is_writable() && is_nearly_full() && self.compact_one().await.is_some() {}
    }

    /// The file is replaced in one step, so a crash leaves the old or the new.
    async fn compact_one(&self) -> Option<()> {
        let (name, disk) = (self.state.lock().index.most_wasteful()?, self.world.disk());
        let file = disk.read(&name).await.ok()??;
        // One that is damaged is left for the scrubber to find.
        let (Some(mut bundle), true) = hashing(&self.world, file.len(), move || Bundle::read(&file)).await
        else {
            return None;
        };
        let before = bundle.copies.len();
        bundle.copies.retain(|copy| self.state.lock().index.is_in(&name, &copy.checkpoint));
        let content = (1..before).contains(&bundle.copies.len()).then(|| bundle.to_file())?;
        let bytes = content.len() as u64;
        if disk.replace(&name, content).await.is_err() {
            // It would take up room on a disk that is full.
            disk.remove_drafts(&name).await;
            return None;
        }
        // Its last copies may have been dropped meanwhile, and the file with them.
        if !self.state.lock().index.note_rewritten(&name, bundle.copies.len(), bytes) {
            disk.remove(&name).await.unwrap_or_default();
        }
        Some(())
    }
}
