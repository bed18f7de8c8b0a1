//! From an applied gradient to a committed save. `docs/internals/custody.md` draws this file as a sequence diagram.
//!
//! The host applies gradients and steps its parts without telling custody (`gradient.rs` in the `host` crate), so a
//! call waits for a save only while its part's checkpoint is taken. [`Member`](crate::member::Member) calls
//! [`PartOwner::tick`] every 0.4 s to look for new versions, and [`PartOwner::save`] does the rest in order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{PartId, Version};

use super::commit::CommitOutcome;
use super::draft::Draft;
use super::due::{Lane, SaveJob, SizeClass};
use super::part::{PartPhase, SavedCheckpoint};
use super::setback::Hindrance;
use super::{CouncilParts, PartOwner};
use crate::checkpoint::Checkpoint;
use crate::limits::{COPIES_PER_SENDER_AND_PART_MAX, POLL_EVERY};

/// A holder keeps every attempt since the last save, because any of them could still be committed. So after this many
/// the owner sends the last one again, instead of filling its holders' quotas with new ones.
const ATTEMPTS_MAX: u32 = 2;
const _: () = assert!((ATTEMPTS_MAX as usize) < COPIES_PER_SENDER_AND_PART_MAX);
/// A part that is frozen for a handover, and is still damaged after this long, is given back unsaved. Any other
/// hindrance may pass, and meanwhile the part answers forward calls.
const FROZEN_MAX: Duration = Duration::from_secs(45);

impl PartOwner {
    pub fn tick(self: &Arc<Self>, council: u16, is_leaving: bool) {
        // 1. Notice which parts the host has stepped since their last saves.
        self.refresh(council);
        self.time_confirmations(council);
        for size in SizeClass::ALL {
            // 2. Wait until a save is worth its cost (`due.rs`, `interval.rs`). Each batch has a lane to itself.
            while let Some((lane, jobs)) = self.begin_batch(council, size, is_leaving) {
                self.world().spawn(self.clone().save(council, lane, jobs, is_leaving));
            }
        }
    }

    async fn save(self: Arc<Self>, council: u16, lane: Lane, jobs: Vec<SaveJob>, is_leaving: bool) {
        // 3. Take a checkpoint of each part, and work out its delta from the last save (`draft.rs`).
        let (mut drafts, mut failed) = (Vec::new(), BTreeMap::new());
        for job in &jobs {
            let (draft, hindrance) = self.draft(job).await;
            drafts.extend(draft);
            failed.extend(hindrance.map(|why| (job.part, why)));
        }

        // 4. Send them to holders (`replicate.rs`). Each checks them, syncs them and signs a receipt (`holder/store.rs`).
        let may_give_way = jobs.iter().all(|job| !job.is_urgent && !job.is_handover);
        let gave_way = self.replicate(council, &mut drafts, may_give_way, &[]).await;
        self.note_sent(council, lane.size);
        for draft in &drafts {
            let is_refused = draft.is_refused && !draft.is_resent && !draft.can_be_committed();
            self.with_part(draft.part(), draft.version(), |owned| owned.was_newest_refused = is_refused);
        }
        let mut still_due = Vec::new();
        for draft in drafts.extract_if(.., |draft| !draft.can_be_committed()) {
            let why = match (draft.is_refused, draft.is_stretched) {
                _ if draft.is_resent && self.is_frozen_and_held_back(&draft) => Hindrance::HeldBack,
                (true, true) => Hindrance::HeldBack,
                (true, false) => Hindrance::Refused,
                (false, _) => Hindrance::Unreached,
            };
            if !gave_way {
                failed.entry(draft.part()).or_insert(why);
            }
            still_due.push(draft.part());
            self.keep_for_next_attempt(draft);
        }
        for job in &jobs {
            if let Some(&why) = failed.get(&job.part) {
                self.with_part(job.part, job.epoch_start, |owned| {
                    owned.note_setback(why, self.world().now())
                });
                still_due.push(job.part);
            }
        }
        still_due.extend(drafts.iter().filter(|draft| draft.is_resent && draft.is_behind).map(Draft::part));

        // 5. Show the receipts to the leader (`commit.rs`), which checks them and puts the save in the Raft log
        //    (`replica/commit.rs`). It counts as saved once that entry is committed and the state machine accepts it.
        let released = self.parts_to_release(&jobs, &drafts, &failed, is_leaving);
        let is_handover = !released.is_empty();
        if !(drafts.is_empty() && released.is_empty())
            && let CommitOutcome::Decided { released } =
                self.commit(council, lane, &jobs, &mut drafts, released).await
        {
            // 6. The next delta starts from this save, and holders drop the one before when they are sent it.
            drafts.iter().for_each(|draft| self.note_saved(draft));
            for (part, epoch) in released {
                self.with_part(part, epoch, |owned| owned.phase = PartPhase::Released(self.world().now()));
            }
        }
        if is_handover {
            self.council(council).ignored_saves.entry(lane).or_default().end_handover();
        }
        let repeated = drafts.iter().filter(|draft| draft.is_behind).map(|draft| draft.taken).min();
        self.end_batch(council, lane, &jobs, &still_due, repeated);
    }

    /// Brings the parts' leases up to date, and notes when each first has something to save.
    pub fn refresh(self: &Arc<Self>, council: u16) {
        self.update_leases(council);
        let (now, rank) = (self.world().now(), self.context.directory.rank(council));
        // A poll vouches only for the time until the next is due. After that the leader's clock may be standing still.
        let membership = self.membership(council);
        let is_vouched_for = membership.is_led() && membership.silence() < POLL_EVERY;
        let counted_max = if is_vouched_for { POLL_EVERY } else { Duration::ZERO };
        let CouncilParts { parts, led, .. } = &mut *self.council(council);
        let so_far =
            led.filter(|&(known, ..)| Some(known) == rank).map_or(Duration::ZERO, |(_, time, last)| {
                time + now.saturating_duration_since(last).min(counted_max)
            });
        *led = rank.map(|rank| (rank, so_far, now));
        for (&part, owned) in parts.iter_mut().filter(|(_, owned)| owned.has_loaded()) {
            let has_stepped =
                || self.context.host.version(part).is_some_and(|version| owned.is_unsaved(version));
            if owned.unsaved_since.is_none() && has_stepped() {
                owned.unsaved_since = Some(now);
            }
            owned.short_since = owned.is_short().then(|| owned.short_since.unwrap_or(now));
            if !owned.needs_save() {
                (owned.setback, owned.repairs_begun) = (None, 0);
            }
        }
    }

    /// A repair that fails must not make such a part look hopeless, or a node that leaves would not wait for it.
    fn is_frozen_and_held_back(&self, draft: &Draft) -> bool {
        self.with_part(draft.part(), draft.version(), |owned| {
            matches!(owned.phase, PartPhase::Frozen(_)) && owned.hindrance() == Some(Hindrance::HeldBack)
        }) == Some(true)
    }

    fn keep_for_next_attempt(&self, draft: Draft) {
        self.with_part(draft.part(), draft.version(), |owned| {
            let is_last_attempt = draft.copy.serial - owned.saved_serial >= ATTEMPTS_MAX;
            if !draft.is_resent {
                owned.cost = Some(draft.cost);
                owned.to_repeat = is_last_attempt.then(|| Box::new(draft));
            }
        });
    }

    /// A part that is being handed over is given back in the same commit that saves its final version.
    fn parts_to_release(
        &self,
        jobs: &[SaveJob],
        drafts: &[Draft],
        failed: &BTreeMap<PartId, Hindrance>,
        is_leaving: bool,
    ) -> Vec<(PartId, Version)> {
        // A damaged part will never be saved, so in the end it goes as it would in a crash: from its last save. A node that
        // leaves keeps trying instead, since it must not say that it has handed over steps that it dropped.
        let is_given_up = |job: &SaveJob, why: Hindrance| {
            let overdue = self.with_part(job.part, job.epoch_start, |owned| {
                let is_long_frozen = matches!(owned.phase, PartPhase::Frozen(since) if self.world().since(since) >= FROZEN_MAX);
                let is_released = matches!(owned.phase, PartPhase::Released(_));
                (is_long_frozen || is_released).then_some(owned.unsaved_since.is_some())
            });
            let Some(drops_steps) = overdue.flatten() else { return false };
            let may_go = !drops_steps || (why == Hindrance::Damaged && !is_leaving);
            if may_go && drops_steps {
                self.note_given_back_unsaved(job.part);
            }
            may_go
        };
        let is_behind =
            |job: &SaveJob| drafts.iter().any(|draft| draft.is_behind && draft.part() == job.part);
        let may_go =
            |job: &SaveJob| failed.get(&job.part).map_or(!is_behind(job), |&why| is_given_up(job, why));
        jobs.iter()
            .filter(|job| job.is_handover && may_go(job))
            .map(|job| (job.part, job.epoch_start))
            .collect()
    }

    fn note_saved(&self, draft: &Draft) {
        let Checkpoint { part, label, .. } = draft.copy.checkpoint;
        let has_stepped = self.context.host.version(part).is_some_and(|version| version > label.version);
        self.context.host.note_saved(part, label.version);
        self.with_part(part, label.version, |owned| {
            if !draft.is_resent {
                if !draft.is_waypoint
                    && let Some(since) =
                        std::mem::replace(&mut owned.unsaved_since, has_stepped.then_some(draft.taken))
                {
                    let (meter, age_s) = (self.world().meter(), self.world().since(since).as_secs_f64());
                    meter.observe("unsaved_age_s", age_s);
                    let is_shard = self.context.layout.is_shard(part);
                    meter.observe(
                        if is_shard { "shard_unsaved_age_s" } else { "expert_unsaved_age_s" },
                        age_s,
                    );
                }
                (owned.saved_taken, owned.cost, owned.repairs_begun) =
                    (Some(draft.taken), Some(draft.cost), 0);
            }
            let (checkpoint, holders) = (draft.copy.checkpoint.clone(), draft.holders.clone());
            (owned.saved, owned.saved_serial) =
                (Some(SavedCheckpoint { checkpoint, holders }), draft.copy.serial);
            // An attempt with a lower serial can no longer be committed.
            owned.to_repeat = None;
            (owned.has_failed_holder, owned.proof.must_show_origin) = (false, false);
        });
    }
}
