//! The leader's answers to members. Each waits for the voters and the witnesses, even if it only reads, so none comes
//! from a deposed leader or an era that has ended.

use std::collections::BTreeSet;
use std::sync::Arc;

use hivemesh_ids::{PartId, PeerId, Version};

use super::{Replica, ReplicaState};
use crate::WaitingPart;
use crate::consensus::RaftNode;
use crate::limits::{CONFIRMATION_AWAITED, COPIES_MIN, SLOW_CALL_TIME};
use crate::scheduler::Scheduler;
use crate::state_machine::{Command, CouncilState, Owner, PartRecord, SignedCommand};
use crate::wire::{
    Audit, ConfirmOwner, Confirmed, Discard, Enrolment, GiveUp, PartLocation, SaveStatus, Survey, Surveyed,
};

impl Replica {
    pub fn enrol(&self, peer: PeerId) {
        if let Some(leader_state) = &mut self.state.lock().leader_state {
            leader_state.scheduler.enrol(peer);
        }
    }

    /// `None` unless this replica leads.
    pub fn answer_enrol(&self, peer: PeerId, has_copies: bool) -> Option<Enrolment> {
        let is_listed = self.state.lock().leader_state.as_mut()?.scheduler.enrol_if_room(peer, has_copies);
        Some(if is_listed { Enrolment::Enrolled } else { Enrolment::ListIsFull })
    }

    /// Takes the named suspects. At most a quarter of the voters are barred from leading, so that liars who accuse
    /// everybody can't stop elections.
    pub fn distrust(&self, suspects: &[PeerId]) {
        let state = &mut *self.state.lock();
        state.leader_state.iter_mut().for_each(|leader_state| leader_state.scheduler.distrust(suspects));

        let configurations = state.raft.state().into_iter();
        let voters: Vec<_> = configurations
            .flat_map(|(configuration, _)| configuration.voters())
            .map(|(_, peer)| peer)
            .collect();
        state.suspects.named =
            suspects.iter().copied().filter(|peer| voters.contains(peer)).take(voters.len() / 4).collect();
    }

    /// The first signature for an ownership certificate. `None` unless the epoch is still the caller's.
    ///
    /// A part is out of service meanwhile, so the voters and the witnesses are asked side by side. A new entry's commit shows
    /// that this replica still led its era when the question came, and the witnesses show that the era had not ended.
    pub async fn confirm_owner(self: &Arc<Self>, peer: PeerId, asked: ConfirmOwner) -> Option<Confirmed> {
        let (term, log_end, era_checked, entry_confirmed) = self.with(|state| {
            let leader_state = state.leader_state.as_mut()?;
            let (term, era_checked) =
                (state.raft.established_term()?, self.check_era(&mut leader_state.marking));
            Some((term, state.raft.last_index(), era_checked, leader_state.submit(Vec::new())))
        })??;
        let sign = |raft: &RaftNode<CouncilState>| {
            (raft.established_term() == Some(term) && raft.applied_index() > log_end).then_some(())?;
            // A successor may have been named, and not yet confirmed.
            raft.state()?.1.owned(asked.part, Owner { peer, life: asked.life }, asked.epoch)?;
            self.confirmation(raft.confirmed()?.1, peer, &asked)
        };
        let answer = async {
            era_checked.await.ok()?;
            if let Some(confirmed) = self.wait_until(sign).await {
                return Some(confirmed);
            }
            entry_confirmed.await.ok()?;
            sign(&self.state.lock().raft)
        };
        let confirmed = self.world().within(CONFIRMATION_AWAITED, answer).await??;
        self.with_leader_state(term, |leader_state| leader_state.scheduler.admit_heir(asked.part, peer))?
            .then_some(confirmed)
    }

    pub async fn waiting(self: &Arc<Self>) -> Option<(u32, Vec<WaitingPart>)> {
        self.propose_and_answer(
            |_, _| Vec::new(),
            |scheduler, council_state| (self.generation, scheduler.waiting(council_state).collect()),
        )
        .await
    }

    /// Returns the parts that were given up. A part is not if one of its holders has come back meanwhile.
    pub async fn give_up(self: &Arc<Self>, order: GiveUp) -> Option<Vec<PartId>> {
        if order.generation != self.generation || !order.is_from(self.directory.organiser.current()) {
            return None;
        }
        let propose = |scheduler: &Scheduler, council_state: &CouncilState| {
            let waiting = scheduler.waiting(council_state).map(|waiting| (waiting.part, waiting.saved));
            let saves = waiting.filter(|save| order.saves.contains(save)).collect();
            vec![Command::GiveUp { order: order.clone(), saves }]
        };
        let answer = |_: &Scheduler, council_state: &CouncilState| {
            // If the order is a repeat, the part may have gone on already.
            let is_given_up = |&&(part, saved): &&(PartId, Option<Version>)| {
                let has_gone_on =
                    |record: &PartRecord| saved.is_some_and(|saved| !record.lineage.includes(saved));
                council_state.records.get(&part).is_some_and(|record| record.given_up || has_gone_on(record))
            };
            order.saves.iter().filter(is_given_up).map(|&(part, _)| part).collect()
        };
        self.propose_and_answer(propose, answer).await
    }

    pub async fn discard(self: &Arc<Self>, order: Discard) -> Option<()> {
        if !order.is_from(self.directory.organiser.current()) {
            return None;
        }
        self.propose_and_answer(|_, _| vec![Command::Discard(order)], |_, _| ()).await
    }

    /// It is only noted, so it needn't wait for the log. `None` unless this replica leads.
    pub fn hear_complaint(&self, from: PeerId, shards: Vec<PartId>) -> Option<()> {
        let ReplicaState { raft, leader_state, last_saves, neglect, .. } = &mut *self.state.lock();
        let (_, council_state) = raft.state()?;
        let (member, now) = (self.directory.net.member_behind(from), self.world().now());
        for part in shards.into_iter().filter(|&part| self.layout.is_shard(part)).collect::<BTreeSet<_>>() {
            let unsaved_for = last_saves.unsaved_for(council_state, part, now);
            if let Some(leader_state) = leader_state {
                if let Some(owner) =
                    leader_state.scheduler.hear_complaint(council_state, (member, part), unsaved_for)
                {
                    tracing::warn!(part = part.0, %owner, "a shard's owner answers no pulls, so its shards go to others");
                }
            } else if let Some(owner) = council_state.records.get(&part).and_then(|record| record.owner) {
                neglect.note_complaint(part, owner.peer, member, now);
            }
        }
        leader_state.as_ref().map(|_| ())
    }

    pub async fn audit(self: &Arc<Self>, holder: PeerId, audit: Audit) -> Option<Vec<SaveStatus>> {
        if let ReplicaState { raft, leader_state: Some(leader_state), .. } = &mut *self.state.lock() {
            leader_state.scheduler.hear_abandoned(holder, &audit.abandoned);
            if self.directory.net.member_behind(holder) == holder {
                leader_state.scheduler.hear_spares(raft.state()?.1, holder, &audit.spares);
                leader_state.scheduler.hear_unreadable(raft.state()?.1, holder, &audit.unreadable);
            }
        }
        let command = Command::ReportLostCopies { holder, copies: audit.missing.clone() };
        let strike = SignedCommand { command, signature: audit.signature };
        let held: BTreeSet<_> = audit.held.into_iter().collect();
        let relay = |council_state: &CouncilState| {
            let is_listed = |&(part, digest): &(PartId, _)| {
                let saved = council_state.records.get(&part).and_then(|record| record.saved.as_ref());
                saved.is_some_and(|saved| saved.label.digest == digest && saved.holders.contains(&holder))
            };
            let is_news =
                audit.missing.len() <= council_state.records.len() && audit.missing.iter().any(is_listed);
            (is_news && strike.is_genuine(self.scope)).then_some(strike)
        };
        let answer = |scheduler: &Scheduler, council_state: &CouncilState| {
            let statuses = council_state.statuses(holder, |saved| scheduler.live_copies(saved) >= COPIES_MIN);
            let passed_over = |&mark| council_state.restart_that_passed_over(mark, self.era());
            let doubtful_restart = audit.marks.iter().filter_map(passed_over).max();
            let wanted = statuses.filter(|status| status.listed || held.contains(&status.part));
            wanted.map(|status| SaveStatus { doubtful_restart, ..status }).collect()
        };
        self.relay_and_answer(relay, |_, _| Vec::new(), answer).await
    }

    pub async fn survey(self: &Arc<Self>, survey: Survey) -> Option<Surveyed> {
        let answer = |scheduler: &Scheduler, council_state: &CouncilState| {
            let asked = || {
                council_state
                    .records
                    .iter()
                    .filter(|&(&part, _)| survey.part.is_none_or(|asked| asked == part))
            };
            // "Nothing is saved" would be a wrong answer while a census lasts. But a part that waits
            // for all its holders must not hide the others, and its flags keep readers from taking it.
            let is_known = |(_, record): &(&PartId, &PartRecord)| {
                !record.in_census || record.saved.as_ref().is_some_and(|saved| scheduler.are_all_away(saved))
            };
            let records: Vec<_> = asked()
                .filter(is_known)
                .map(|(&part, record)| {
                    let owner = record.owner.map(|owner| owner.peer);
                    let copies = record
                        .saved
                        .as_ref()
                        .map(|saved| scheduler.likeliest_first(scheduler.with_spares(part, saved)));
                    // What a search has found may never have been confirmed, and a later epoch may have
                    // served without it. So it is not shown under its own version.
                    let is_restored = record.rewound || (record.salvaged && !record.is_imported());
                    let restored_in = (is_restored && !record.in_census).then_some(record.epoch);
                    let (salvaged, rewound) =
                        (record.salvaged || record.in_census, is_restored || record.in_census);
                    let (since, is_given_up, rollback) =
                        (record.lineage.since, record.given_up, record.rollback);
                    (
                        part,
                        PartLocation {
                            owner,
                            copies,
                            restored_in,
                            salvaged,
                            rewound,
                            since,
                            is_given_up,
                            rollback,
                        },
                    )
                })
                .collect();
            (survey.part.is_none() || asked().all(|asked| is_known(&asked))).then_some(records)
        };
        let records = self.propose_and_answer(|_, _| Vec::new(), answer).await??;
        let holders: BTreeSet<_> = records
            .iter()
            .flat_map(|(_, record)| &record.copies)
            .flat_map(|copies| copies.holders.clone())
            .collect();
        // The reader will ask a second replica to confirm the answer, so it gets the address of one. It looks up any
        // others itself.
        let replicas = self.directory.signers(self.council, &[self.directory.net.id()]).into_iter().take(1);
        Some(Surveyed { records, contacts: self.directory.contacts(holders.into_iter().chain(replicas)) })
    }

    /// Proposes commands, waits until they are confirmed, and then answers from the new state. `None` if this replica
    /// doesn't lead, or stops leading first.
    pub(super) async fn propose_and_answer<T>(
        self: &Arc<Self>,
        propose: impl FnOnce(&Scheduler, &CouncilState) -> Vec<Command>,
        answer: impl FnOnce(&Scheduler, &CouncilState) -> T,
    ) -> Option<T> {
        self.relay_and_answer(|_| None, propose, answer).await
    }

    /// The same, but `relay` may put a command that the caller has signed in front.
    pub(super) async fn relay_and_answer<T>(
        self: &Arc<Self>,
        relay: impl FnOnce(&CouncilState) -> Option<SignedCommand>,
        propose: impl FnOnce(&Scheduler, &CouncilState) -> Vec<Command>,
        answer: impl FnOnce(&Scheduler, &CouncilState) -> T,
    ) -> Option<T> {
        let applied = self.with(|state| {
            let (leader_state, (_, council_state)) = (state.leader_state.as_mut()?, state.raft.state()?);
            Some(
                leader_state
                    .submit_with(relay(council_state), propose(&leader_state.scheduler, council_state)),
            )
        });
        self.world().within(SLOW_CALL_TIME, applied??).await?.ok()?;
        let state = self.state.lock();
        Some(answer(&state.leader_state.as_ref()?.scheduler, state.raft.confirmed()?.1))
    }
}
