//! Files with copies that the last save is not known to descend from, though no loss is known either. Nearly all are attempts
//! that a blackout cut short. But a confirmed save looks the same if its witnesses have all gone back to old disks.
//!
//! So they are renamed instead of deleted. They count against no quota, and the oldest go only when their room is needed.
//! Once any member shows that a restart did pass over a confirmed mark, those that it cut off become ordinary copies again.

use std::collections::BTreeSet;
use std::io;

use hivemesh_ids::{PartId, Version};

use super::{Bundle, CheckpointStore, StoreState};
use crate::checkpoint::hashing;
use crate::copy::{PartCopy, SaveStatus};
use crate::date::own_date_s;

const PREFIX: &str = "unconfirmed-";

/// A name has the date and the size, so that no file need be read for those.
#[derive(Default)]
pub struct UnconfirmedFiles(BTreeSet<String>);

fn size_of(name: &str) -> u64 {
    name.split('-').nth(2).and_then(|bytes| bytes.parse::<u32>().ok()).unwrap_or(0).into()
}

fn former_name(name: &str) -> &str {
    name.splitn(4, '-').last().unwrap_or(name)
}

impl UnconfirmedFiles {
    pub fn among(names: &[String]) -> Self {
        Self(names.iter().filter(|name| name.starts_with(PREFIX)).cloned().collect())
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|name| size_of(name)).sum()
    }

    fn take_oldest(&mut self, mut bytes: u64) -> Vec<String> {
        let is_needed = |name: &String| {
            let left = bytes.saturating_sub(size_of(name));
            std::mem::replace(&mut bytes, left) > left
        };
        self.0.extract_if(.., is_needed).collect()
    }
}

impl CheckpointStore {
    pub fn unconfirmed(&self) -> Vec<String> {
        self.state.lock().unconfirmed.0.iter().cloned().collect()
    }

    pub fn unconfirmed_parts(&self) -> Vec<PartId> {
        let names = self.unconfirmed();
        let numbers = names.iter().flat_map(|name| former_name(name).split('-').skip(2));
        numbers.filter_map(|number| number.parse().ok().map(PartId)).collect()
    }

    /// Whether this `restart` went on without a copy of the part that is here.
    pub fn has_cut_off_by(&self, status: &SaveStatus, restart: Version) -> bool {
        self.state.lock().index.has_cut_off_by(status, restart)
    }

    /// Makes ordinary files again of those with a copy that this `restart` went on without.
    pub async fn take_back_unconfirmed(&self, statuses: &[SaveStatus], restart: Version) -> io::Result<()> {
        let is_cut_off = |PartCopy { checkpoint, last_save, .. }: &PartCopy| {
            let (version, last_save) = (checkpoint.label.version, last_save.map(|save| save.version));
            let status = statuses.iter().find(|status| status.part == checkpoint.part);
            status.is_some_and(|status| status.lineage.is_cut_off_by(restart, version, last_save))
        };
        for name in self.unconfirmed() {
            let Some(file) = self.world.disk().read(&name).await? else { continue };
            let bytes = file.len();
            let (bundle, _) = hashing(&self.world, bytes, move || Bundle::read(&file)).await;
            if let Some(bundle) = bundle.filter(|bundle| bundle.copies.iter().any(is_cut_off)) {
                self.world.disk().rename(&name, former_name(&name)).await?;
                let state = &mut *self.state.lock();
                state.unconfirmed.0.remove(&name);
                state.index.add(former_name(&name), &bundle, bytes as u64, self.world.now());
            }
        }
        Ok(())
    }

    /// If it can't be renamed, it is found again at the next start.
    pub(super) async fn keep_unconfirmed(&self, name: &str, bytes: u64) {
        let kept = format!("{PREFIX}{:010}-{bytes}-{name}", own_date_s(&self.world));
        if self.world.disk().rename(name, &kept).await.is_ok() {
            self.state.lock().unconfirmed.0.insert(kept);
        }
    }

    /// Brings the store within its limit, and frees `bytes_min` in any case, as far as these files allow.
    pub(super) async fn evict_unconfirmed(&self, bytes_min: u64) {
        if self.unconfirmed().is_empty() {
            return;
        }
        let names = {
            let StoreState { index, unconfirmed, limit_bytes, promised_bytes, snapshot_bytes, .. } =
                &mut *self.state.lock();
            let used = index.bytes(None) + *promised_bytes + *snapshot_bytes + unconfirmed.bytes();
            unconfirmed.take_oldest(used.saturating_sub(*limit_bytes).max(bytes_min))
        };
        for name in names {
            self.world.disk().remove(&name).await.unwrap_or_default();
        }
    }
}
