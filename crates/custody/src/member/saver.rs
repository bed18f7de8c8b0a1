//! When to save, and what.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId, Version};

use super::parts::{Owned, Phase};
use super::{Member, Post};
use crate::chair::Task;
use crate::limits::*;

/// One round at a time for each council, so that an owner always knows which of its checkpoints is saved.
#[derive(Default)]
pub(super) struct Saving {
    pub under_way: bool,
    /// When a part first stepped here that had never been saved.
    pub born: Option<Instant>,
    /// When the last round that took everything began, and how long the last round took.
    pub began: Option<Instant>,
    pub took: Duration,
    pub ended: Option<Instant>,
    pub failing_since: Option<Instant>,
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

/// A part learns fastest at first, so saves begin back to back and then slow down. They keep within
/// their share of the uplink, unless that would leave work unsaved for too long.
fn save_interval(upload_s: f64, age: Duration, last_took: Duration) -> Duration {
    let grown_s = (upload_s / SAVE_UPLINK_SHARE).max(SAVE_EVERY.as_secs_f64());
    let young_s = (upload_s / SAVE_UPLINK_SHARE_YOUNG).max((age / SAVES_PER_AGE).as_secs_f64());
    Duration::from_secs_f64(grown_s.min(young_s))
        .min(UNSAVED_AGE_AIM.saturating_sub(last_took))
        .max(SAVE_EVERY_MIN)
}

impl Member {
    pub(super) fn tend_saves(self: &Arc<Self>, post: &Post) {
        let leaving = self.wishes.lock().leaving;
        let upload_bytes =
            |part| self.config.checkpoint_bytes_of(part) * (self.layout.copies_wanted(part) - 1);
        if post.state.lock().parts.is_empty() {
            return;
        }
        let upload_bytes: usize = self.posts.iter().flat_map(Post::running).map(upload_bytes).sum();
        let state = &mut *post.state.lock();
        let (saving, world) = (&mut state.saving, self.world());
        let pause = if saving.failing_since.is_some() { SAVE_RETRY } else { Duration::ZERO };
        if saving.under_way || saving.ended.is_some_and(|ended| world.since(ended) < pause) {
            return;
        }
        if state.parts.values().any(|owned| owned.saved.is_none() && owned.unsaved_since.is_some()) {
            saving.born.get_or_insert(world.now());
        }
        let upload_s = upload_bytes as f64 / self.directory.net.uplink_bytes_per_s().max(1) as f64;
        let interval =
            save_interval(upload_s, saving.born.map_or(Duration::MAX, |born| world.since(born)), saving.took);
        let is_time = leaving || saving.began.is_none_or(|began| world.since(began) >= interval);
        let can_save = state.brief.partners.len() + usize::from(self.vault.is_writable()) >= COPIES_MIN;
        let is_saving = can_save && saving.failing_since.is_none();

        let job = |(&part, owned): (&PartId, &Owned)| {
            let unsaved = owned.unsaved_since.is_some();
            let (heir, repair) = match owned.task {
                // A part that can't be saved is better left running where it is.
                Task::HandTo(heir) if is_saving || !unsaved || leaving => (Some(heir), None),
                Task::Repair { serial, urgent } if serial == owned.saved_serial => (None, Some(urgent)),
                _ => (None, None),
            };
            let handover = match owned.phase {
                Phase::Starting { .. } => return None,
                Phase::Released(when) if world.since(when) < CALL_TIME => return None,
                Phase::Frozen(_) | Phase::Released(_) => true,
                Phase::Running => heir.is_some(),
            };
            let due = handover
                || (can_save && (repair == Some(true) || (is_time && (unsaved || repair.is_some()))));
            let epoch = Version { generation: owned.generation, epoch: owned.epoch, step: 0 };
            due.then_some((
                !handover,
                owned.unsaved_since,
                Job { part, epoch, handover, heir, repair: repair.is_some() },
            ))
        };
        let mut due: Vec<_> = state.parts.iter().filter_map(job).collect();
        if due.is_empty() {
            return;
        }
        due.sort_by_key(|&(routine, unsaved_since, _)| (routine, unsaved_since));
        let (wanted, mut bytes) = (due.len(), 0);
        let fitting = due.into_iter().map(|(.., job)| job).take(ROUND_PARTS_MAX).take_while(|job| {
            let had_room = bytes < ROUND_BYTES_MAX;
            bytes += self.config.checkpoint_bytes_of(job.part);
            had_room
        });
        let jobs: Vec<Job> = fitting.collect();
        let whole = is_time && jobs.len() == wanted;
        saving.under_way = true;
        world.spawn(self.clone().save(post.council, jobs, whole));
    }

    async fn save(self: Arc<Self>, council: u16, jobs: Vec<Job>, whole: bool) {
        let (post, began) = (&self.posts[usize::from(council)], self.world().now());
        let saved = self.run_round(post, jobs).await;
        let saving = &mut post.state.lock().saving;
        (saving.under_way, saving.ended) = (false, Some(self.world().now()));
        saving.failing_since = if saved { None } else { saving.failing_since.or(Some(began)) };
        if saved && whole {
            (saving.began, saving.took) = (Some(began), self.world().since(began));
        }
    }
}
