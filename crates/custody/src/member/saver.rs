//! When to save, and what.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId, Version};

use super::pace::Workload;
use super::parts::{Owned, Phase};
use super::post::State;
use super::{Member, Post};
use crate::chair::Task;
use crate::limits::*;

/// One round at a time for each council, so that an owner always knows which of its checkpoints is saved.
#[derive(Default)]
pub(super) struct Saving {
    under_way: bool,
    /// When a part first stepped here that had never been saved.
    born: Option<Instant>,
    /// When parts were last marked as due, and how long they took to save.
    began: Option<Instant>,
    took: Duration,
    /// When the last round ended, if it failed.
    pub failed: Option<Instant>,
    /// For partners that have failed: how often in a row, and when last.
    pub misses: BTreeMap<PeerId, (u8, Instant)>,
}

/// One part's share of a round.
pub(super) struct Job {
    pub part: PartId,
    pub epoch: Version,
    /// To be stopped and given back to the council; the heir gets a copy.
    pub handover: bool,
    pub heir: Option<PeerId>,
    /// To be saved again even if it has not stepped.
    pub repair: bool,
}

impl Saving {
    /// Parts are marked together so that they share bundles, even if it takes several rounds to save them.
    fn mark_due(
        &mut self,
        parts: &mut BTreeMap<PartId, Owned>,
        now: Instant,
        workload: &Workload,
        leaving: bool,
    ) {
        if parts.values().any(|owned| owned.is_due) || !parts.values().any(Owned::wants_saving) {
            return;
        }
        if parts.values().any(|owned| owned.saved.is_none() && owned.wants_saving()) {
            // A part that has made one step is hardly worth saving, so its first save waits like any other.
            self.born.get_or_insert(now);
            self.began.get_or_insert(now);
        }
        let interval = workload.save_interval(self.born.map_or(Duration::MAX, |born| now - born), self.took);
        if leaving || self.began.is_none_or(|began| now >= began + interval) {
            self.began = Some(now);
            parts.values_mut().for_each(|owned| owned.is_due = owned.wants_saving());
        }
    }
}

impl Owned {
    /// `Some(true)` if its save has fewer than three live copies.
    fn repair(&self) -> Option<bool> {
        match self.task {
            Task::Repair { serial, urgent } if serial == self.saved_serial => Some(urgent),
            _ => None,
        }
    }

    fn wants_saving(&self) -> bool {
        self.is_running() && (self.unsaved_since.is_some() || self.repair().is_some())
    }

    fn job(&self, part: PartId, now: Instant, can_save: bool, may_stop_unsaved: bool) -> Option<Job> {
        let heir = match self.task {
            Task::HandTo(heir) if may_stop_unsaved || self.unsaved_since.is_none() => Some(heir),
            _ => None,
        };
        let handover = match self.phase {
            Phase::Starting { .. } => return None,
            Phase::Released(when) if now < when + CALL_TIME => return None,
            Phase::Frozen(_) | Phase::Released(_) => true,
            Phase::Running => heir.is_some(),
        };
        let is_due = handover || (can_save && (self.is_due || self.repair() == Some(true)));
        let epoch = Version { generation: self.generation, epoch: self.epoch, step: 0 };
        is_due.then_some(Job { part, epoch, handover, heir, repair: self.repair().is_some() })
    }
}

impl Member {
    pub(super) fn tend_saves(self: &Arc<Self>, post: &Post) {
        if post.state.lock().parts.is_empty() {
            return;
        }
        let (now, leaving, workload) = (self.world().now(), self.wishes.lock().leaving, self.workload());
        let State { parts, saving, brief, .. } = &mut *post.state.lock();
        if saving.under_way || saving.failed.is_some_and(|failed| now < failed + SAVE_RETRY) {
            return;
        }
        saving.mark_due(parts, now, &workload, leaving);

        // A part that can't be saved is better left running where it is.
        let can_save = brief.partners.len() + usize::from(self.vault.is_writable()) >= COPIES_MIN;
        let may_stop_unsaved = leaving || (can_save && saving.failed.is_none());
        let mut jobs: Vec<Job> = parts
            .iter()
            .filter_map(|(&part, owned)| owned.job(part, now, can_save, may_stop_unsaved))
            .collect();
        jobs.sort_by_key(|job| (!job.handover, !self.layout.is_vital(job.part)));
        jobs.truncate(ROUND_PARTS_MAX);
        let mut bytes = 0;
        jobs.retain(|job| {
            let had_room = bytes < ROUND_BYTES_MAX;
            bytes += self.config.checkpoint_bytes_of(job.part);
            had_room
        });
        if !jobs.is_empty() {
            saving.under_way = true;
            self.world().spawn(self.clone().save(post.council, jobs));
        }
    }

    pub(super) fn workload(&self) -> Workload {
        let bytes_of = |part| self.config.checkpoint_bytes_of(part) * (self.layout.copies_wanted(part) - 1);
        let parts: Vec<PartId> = self.posts.iter().flat_map(Post::running).collect();
        let bytes: usize = parts.iter().copied().map(bytes_of).sum();
        Workload {
            upload_s: bytes as f64 / self.directory.net.uplink_bytes_per_s().max(1) as f64,
            load: parts.into_iter().map(|part| self.tenant.load(part)).sum(),
        }
    }

    async fn save(self: Arc<Self>, council: u16, jobs: Vec<Job>) {
        let post = &self.posts[usize::from(council)];
        let failed = self.run_round(post, &jobs).await;
        let mut was_due = false;
        for job in jobs.iter().filter(|job| !failed.contains(&job.part)) {
            self.with_owned(job.part, job.epoch, |owned| was_due |= std::mem::take(&mut owned.is_due));
        }
        let saving = &mut post.state.lock().saving;
        (saving.under_way, saving.failed) = (false, (!failed.is_empty()).then(|| self.world().now()));
        if let Some(began) = saving.began.filter(|_| was_due) {
            saving.took = self.world().since(began);
        }
    }
}
