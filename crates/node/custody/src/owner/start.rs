//! Taking up the parts that a leader assigns, and letting go of the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join;
use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, Version};

use super::part::{OwnedPart, PartPhase, SavedCheckpoint, version_in};
use super::wasted_work::Reign;
use super::{CouncilParts, PartOwner};
use crate::limits::{FETCH_BYTES_AT_ONCE, RESTORE_RETRY, RESTORES_AT_ONCE};
use crate::wire::{CheckSaves, PartTask, TaskKind};

/// The highest epochs of a part that this life has begun. A lower one may follow, if those were of a history that it has left.
#[derive(Default)]
pub struct BegunEpochs(BTreeSet<Version>);

impl BegunEpochs {
    const KEPT: usize = 16;

    fn may_have(&self, epoch: Version) -> bool {
        self.0.contains(&epoch) || (self.0.len() == Self::KEPT && self.0.first() > Some(&epoch))
    }

    fn insert(&mut self, epoch: Version) {
        self.0.insert(epoch);
        if self.0.len() > Self::KEPT {
            self.0.pop_first();
        }
    }
}

impl PartOwner {
    /// The `tasks` list every part that this node should own, so any other is evicted.
    pub fn take_tasks(self: &Arc<Self>, council: u16, generation: u32, tasks: Vec<PartTask>) {
        let mut old = std::mem::take(&mut self.council(council).parts);
        let (mut parts, mut has_carried_over) = (BTreeMap::new(), false);
        for PartTask { part, epoch, rollback, kind: task, unsaved_s } in tasks {
            let (epoch, is_start) =
                (Version { generation, epoch, step: 0 }, matches!(task, TaskKind::Start(_)));
            self.context.host.note_rollback(part, epoch, rollback);
            let goes_on = |_: &PartId, owned: &mut OwnedPart| {
                // An heir that one leader has sent to the wrong save starts again for the next leader.
                let loads_wrong_save = is_start && !owned.has_loaded() && owned.proof.origin != task.origin();
                owned.epoch_start == epoch && !loads_wrong_save
            };
            if let Some((_, owned)) = old.extract_if(part..=part, goes_on).next() {
                parts.insert(part, OwnedPart { rollback, task, unsaved_s, ..owned });
            } else if is_start && self.context.layout.council_of(part) == council {
                // To begin an epoch twice would give its versions other weights, so the part is given back.
                let was_begun =
                    self.council(council).begun.get(&part).is_some_and(|begun| begun.may_have(epoch));
                let phase = match was_begun {
                    true => PartPhase::Released(self.world().now()),
                    false => PartPhase::Loading {
                        _task: self.world().spawn_owned(self.clone().start(part, epoch).map(drop)),
                    },
                };
                let mut next = OwnedPart { unsaved_s, ..OwnedPart::new(epoch, rollback, task, phase) };
                let is_kept = |_: &PartId, owned: &mut OwnedPart| self.may_carry_over(part, owned, &next);
                if let Some((_, owned)) = { old.extract_if(part..=part, is_kept).next() } {
                    (next.is_carried_over, next.saved_taken, next.unsaved_since) =
                        (true, owned.saved_taken, owned.unsaved_since);
                    has_carried_over = true;
                }
                parts.insert(part, next);
            }
        }
        // The commit of a handover's last save also ends the epoch, and this news may come before its answer.
        let loses_steps = |&(&part, owned): &(&PartId, &OwnedPart)| {
            self.would_lose_steps(part, owned) && !self.has_submitted_all_steps(part, owned)
        };
        // A leader that keeps ending epochs lets nothing be saved, even if the steps are carried over.
        if has_carried_over
            || old.iter().filter(loses_steps).any(|(_, owned)| matches!(owned.phase, PartPhase::Running))
        {
            let reign = self.reign(council);
            self.council(council).wasted_work.note_loss(self.world().now(), reign);
        }
        self.note_taken_away(council, &old);
        for (part, ended) in old {
            match parts.get(&part).is_some_and(|next| next.rollback > ended.rollback) {
                true => self.context.host.evict_for_rollback(part),
                false => self.context.host.evict(part),
            }
        }
        let state = &mut *self.council(council);
        state.first_given = state.first_given.or((!parts.is_empty()).then(|| self.world().now()));
        state.parts = parts;
    }

    /// Whether the `next` epoch can begin with the unsaved steps of the one that has ended.
    fn may_carry_over(&self, part: PartId, ended: &OwnedPart, next: &OwnedPart) -> bool {
        let given_back =
            self.council(self.context.layout.council_of(part)).given_back_unsaved.get(&part).copied();
        let is_recorded = matches!(&next.task, TaskKind::Start(Some(copies))
            if Some(copies.label.version) == self.context.host.version(part));
        self.would_lose_steps(part, ended)
            && !is_recorded
            && given_back < ended.saved_taken
            && !next.has_loaded()
            && ended.epoch_start < next.epoch_start
            && ended.rollback == next.rollback
            // Another generation may have passed over the saves that this epoch has made. Its last may be recorded unbeknown to it.
            && (ended.epoch_start.generation == next.epoch_start.generation
                || ended.saved.as_ref().map(|saved| saved.checkpoint.label.digest) == next.task.origin()
                || ended.submitted.is_some_and(|last| Some(last.label.digest) == next.task.origin()))
            && ended.descends_from(&next.task)
    }

    /// Loads the last save, has the council confirm that the epoch is still this node's, and only then serves the part.
    async fn start(self: Arc<Self>, part: PartId, epoch: Version) -> Option<()> {
        let question = self.with_part(part, epoch, |owned| self.ownership_question(part, owned))?;
        let load_and_confirm = async {
            let began = self.world().now();
            let saved = self.load_part(part, epoch).await?;
            if let Some(saved) = &saved {
                let is_own = saved.holders.contains(&self.context.id());
                let name = if is_own { "heir_load_s" } else { "heir_fetch_s" };
                self.world().meter().observe(name, self.world().since(began).as_secs_f64());
            }
            self.with_part(part, epoch, |owned| owned.is_installed = true)?;
            Some((saved, self.confirm_with_leader(&question).await))
        };
        let (loaded, countersigned) = join(load_and_confirm, self.seek_countersignature(&question)).await;
        let (saved, confirmed) = loaded?;
        let (certificate, branch_start) = self
            .complete_certificate(&question, [confirmed].into_iter().chain(countersigned).collect())
            .await;
        self.with_part(part, epoch, |owned| {
            (owned.saved, owned.saved_taken) = (saved, owned.saved_taken.or(Some(self.world().now())));
            (owned.branch_start, owned.phase) = (branch_start, PartPhase::Running);
            owned.proof.note_certificate(&certificate);
        })?;
        let council = self.context.layout.council_of(part);
        self.council(council).begun.entry(part).or_default().insert(epoch);
        self.council(council).ignored_starts = Default::default();
        self.context.host.entitle(part, certificate);
        self.refresh(council);
        Some(())
    }

    fn reign(&self, council: u16) -> Reign {
        (
            self.context.directory.rank(council).unwrap_or_default(),
            self.context.orders.lock().rollback_number(),
        )
    }

    /// A leader that confirms no heir, or ends each epoch at once, is never asked to record a save. So that counts too.
    pub(super) fn time_confirmations(self: &Arc<Self>, council: u16) {
        let leader = self.context.directory.leader(council).filter(|_| self.membership(council).is_working());
        let reign = self.reign(council);
        let complaint = {
            let CouncilParts { parts, ignored_starts, wasted_work, .. } = &mut *self.council(council);
            let unconfirmed = if parts.values().any(|owned| owned.is_installed && !owned.has_loaded()) {
                ignored_starts.note_attempt(self.world().now(), council, leader)
            } else {
                ignored_starts.begin_save();
                None
            };
            unconfirmed.or_else(|| wasted_work.complaint(council, reign, leader?))
        };
        let Some(complaint) = complaint else { return };
        let (this, generation) = (self.clone(), self.context.directory.generation(council));
        let nothing = CheckSaves { council, generation, saves: Vec::new() };
        self.world().spawn(async move { _ = this.complain(complaint, nothing).await });
    }

    /// Waits for a holder for as long as it takes, and installs its copy. Returns the save that it loaded, if the part
    /// has one, or `None` if the host refuses the part.
    async fn load_part(&self, part: PartId, epoch: Version) -> Option<Option<SavedCheckpoint>> {
        let context = &self.context;
        let (is_carried_over, mut set_aside) =
            (self.with_part(part, epoch, |owned| owned.is_carried_over)?, None);
        let (saved, _permit) = loop {
            let most = scaled(FETCH_BYTES_AT_ONCE);
            let bytes = context.config.checkpoint_bytes_of(part).clamp(most / RESTORES_AT_ONCE, most);
            let permit = self.loads.acquire_many(bytes as u32).await;
            // The order to roll back also restores the rate, so the weights wait until this node has that order.
            let obeyed = context.orders.lock().rollback_number();
            let task =
                self.with_part(part, epoch, |owned| (owned.rollback <= obeyed).then(|| owned.task.clone()));
            match task.flatten() {
                Some(TaskKind::Start(None)) => break (None, permit),
                Some(TaskKind::Start(Some(copies))) => {
                    let bytes_max = context.config.checkpoint_bytes_of(part);
                    if let Ok(checkpoint) = context.retriever.retrieve(part, &copies, bytes_max).await {
                        break (Some(SavedCheckpoint { checkpoint, holders: copies.holders }), permit);
                    }
                }
                _ => {}
            }
            drop(permit);
            // The wait may be long, so the old epoch ends now.
            if is_carried_over && set_aside.is_none() {
                set_aside = context.host.checkpoint(part).await;
                context.host.evict(part);
            }
            self.world().sleep(RESTORE_RETRY).await;
        };
        let mut state = saved.as_ref().map(|saved| saved.checkpoint.clone().into_state());
        if is_carried_over {
            state = context.host.freeze(part).await.or(set_aside).or(state);
            context.host.evict(part);
        }
        let version = version_in(epoch, state.as_ref().map(|state| state.version));
        if let Err(error) = context.host.install(part, version, state).await {
            tracing::warn!(part = part.0, %error, "can't run a part; the council will pass it on");
            return None;
        }
        Some(saved)
    }
}
