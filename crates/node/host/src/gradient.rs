//! A gradient's path through its part's host, in order.
//!
//! 1. **Admission.** [`Host::backward`] takes the message, or refuses it at once if it couldn't finish in time
//!    (`admission.rs`).
//! 2. **Batching.** Each gradient waits a moment for others to the same group (`batcher.rs`, `group.rs`).
//! 3. **Accumulation.** Its ticket is spent, which can happen only once (`tickets.rs`), and it is added to each of its
//!    experts' gradients (`part/expert.rs`). The caller is answered now, and doesn't wait for the step.
//! 4. **Optimizer step.** [`Host::keep_stepping`] applies all that has accumulated, a few times in each turnaround
//!    ([`Part::step`]). That makes a new version, which forward calls are served from. A large shard makes one of
//!    several steps (`part/cadence.rs`).
//! 5. **Checkpoint.** Custody polls each part's version, and takes [`Host::take_checkpoint`] when a save is due. The
//!    gradient is safe from a crash once that save is committed, which `docs/internals/custody.md` follows from here.
//!
//! A push to a shard comes by `shard_calls.rs`, and joins this path at the optimizer's step.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hivemesh_custody::PartState;
use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::offload::offering;
use hivemesh_protocol::calls::{Accepted, Backward, BackwardItem, BackwardReply, Refusal, Skipped};
use hivemesh_world::history::Op;
use hivemesh_world::{Lane, Offence, Suspicion, Work};
use tokio::sync::OwnedMutexGuard;

use crate::Host;
use crate::cpu::CpuScheduler;
use crate::group::LockedExperts;
use crate::part::{BackwardVisit, Part, QueuedBackward, Taken, TrainingState};
use crate::serve::CallCost;
use crate::tickets::TicketCall;

/// Steps, hashes and checkpoints are bound by memory, and take about as long as this much arithmetic.
const FLOPS_PER_WEIGHT: f64 = 200.0;
/// The share that a node's experts' steps may take: of half of its cores, of one core if that is more, or of a lower cap.
const STEPS_SHARE: f32 = 0.2;
/// Experts in groups answer calls while they step, and learn a quarter faster for stepping twice in a turnaround.
const GROUPS_STEPS_SHARE: f32 = 0.4;
/// Without a cap, a step this short needs no rest: a host would need hundreds of such experts to fill a core.
const CHEAP_STEP_MAX: Duration = Duration::from_millis(20);
/// A founder that still has every part must step them often enough to have something to save.
const REST_MAX: Duration = Duration::from_secs(20);

impl Host {
    /// 1. A message of gradients arrives, and is admitted or refused whole.
    pub(crate) async fn backward(&self, caller: PeerId, message: Backward) -> BackwardReply {
        let (reply_bits, width) = (message.reply_bits, self.spec.expert_width);
        let tickets = Vec::from_iter(message.items.iter().map(|item| (item.part, item.version, item.ticket)));
        let queue = |item: BackwardItem| {
            let rows = item.gradient.rows().map_or(0, |rows| rows.rows(width));
            let alone = || vec![TicketCall { part: item.part, version: item.version, rows }];
            let calls = self.expert_tickets.lock().calls_of(&item, caller, width).unwrap_or_else(alone);
            let size = (calls.len(), calls.iter().map(|call| call.rows).sum());
            let cost = self.cost(
                self.lowest_here(&calls).unwrap_or(item.part),
                Op::Backward,
                item.gradient.rows(),
                size,
                reply_bits,
            );
            (QueuedBackward { caller, item, calls, reply_bits }, cost)
        };
        let (visits, costs): (Vec<_>, Vec<_>) = message.items.into_iter().map(queue).unzip();
        let admitted = self.admit(caller, Op::Backward, tickets.iter().map(|ticket| ticket.0), &costs);
        if admitted.is_none() {
            let rows = visits.iter().flat_map(|visit| &visit.calls).map(|call| call.rows).sum();
            self.dropped_rows.lock().note_refused_gradients(self.net.member_behind(caller), rows);
        }

        let visits = visits.into_iter().zip(costs.clone());
        let visits = visits.map(|(visit, cost)| (visit.item.part, self.backward_one(visit, cost)));
        let mut results = self.answer_visits(admitted, visits).await;
        // After any other refusal a caller may run its batch again, which would then be learned twice.
        for (result, ticket) in results.iter_mut().zip(tickets) {
            let Err(refusal) = result else { continue };
            let as_void = self.refuse_void(ticket);
            if *refusal == Refusal::Moved || matches!(as_void, Refusal::Duplicate | Refusal::PartlyTaken(_)) {
                *refusal = as_void;
            }
        }
        self.count_answers(&results, &costs);
        BackwardReply { results }
    }

    pub(crate) fn refuse_void(&self, (part, version, ticket): (PartId, Version, u64)) -> Refusal {
        self.tickets_for(part).lock().refuse_void(ticket, part, version)
    }

    fn lowest_here(&self, calls: &[TicketCall]) -> Option<PartId> {
        calls.iter().map(|call| call.part).find(|&expert| self.part(expert).is_some())
    }

    /// 2. Each gradient joins its group's next batch.
    async fn backward_one(&self, visit: QueuedBackward, cost: CallCost) -> Result<Accepted, Refusal> {
        let first =
            self.lowest_here(&visit.calls).and_then(|lowest| self.queue_for(lowest)).ok_or(Refusal::Moved)?;
        if !self.spec.is_expert(first.id) {
            return Err(Refusal::Invalid);
        }
        let (calls, gap) = (visit.calls.clone(), self.batch_gap(&first, Op::Backward, visit.calls.len()));
        let rows = visit.item.gradient.rows().map_or(0, |rows| rows.rows(self.spec.expert_width));
        let run = |state, visits| self.backward_batch(&first, state, visits);
        let accepted = first.backwards.serve(&self.world, &first, gap, (visit, rows), run).await?;
        self.note_answers(calls.iter().map(|call| call.part), cost);
        Ok(accepted)
    }

    /// 3. The batch's tickets are spent, and its gradients are added to those of the experts' next steps, whose tasks are then
    ///    woken. The locks are held throughout, so that no step comes between the staleness check and that.
    async fn backward_batch(
        &self,
        first: &Arc<Part>,
        state: OwnedMutexGuard<TrainingState>,
        queued: Vec<QueuedBackward>,
    ) -> Vec<Result<Accepted, Refusal>> {
        let wanted = queued.iter().flat_map(|visit| &visit.calls).map(|call| call.part).collect();
        let mut experts = self.lock_experts((first, state), wanted).await;
        let senders = Vec::from_iter(queued.iter().map(|visit| (visit.caller, visit.item.ticket)));
        let visits = Vec::from_iter(queued.into_iter().map(|visit| self.spend_ticket(&mut experts, visit)));
        let were_spent = Vec::from_iter(visits.iter().map(Result::is_ok));
        let taught = experts.values().filter(|expert| expert.rows > 0);
        let taught = Vec::from_iter(taught.map(|expert| expert.part.clone()));
        let results = self.run_batch(experts, visits).await;
        taught.iter().for_each(|part| part.work.notify_one());

        let accept = |((result, (caller, number)), was_spent): ((Result<_, Refusal>, _), bool)| {
            if result.is_err() && was_spent {
                self.expert_tickets.lock().note_refused(number);
            }
            let (input_gradient, Taken { visits, learned, staleness, reversed }) = result?;
            let member = self.net.member_behind(caller);
            self.world.saw_work(Work::Training, member, visits);
            self.rows_taken.fetch_add(visits, Ordering::Relaxed);
            *self.rows_learned.lock() += learned;
            reversed.into_iter().for_each(|expert| self.report_reversing(member, expert));
            let input_gradient = self.fault_hook.input_gradient(input_gradient);
            self.world.meter().observe("staleness", staleness as f64);
            let counted = (255.0 * learned / visits.max(1) as f64).round() as u8;
            Ok(Accepted { staleness: staleness as u8, counted, input_gradient })
        };
        results.into_iter().zip(senders).zip(were_spent).map(accept).collect()
    }

    /// Promise 4: a ticket can be spent once, and only while its gradient is fresh enough for every one of its experts.
    /// Those that have moved, or are frozen for a move, are skipped, since a group is handed over an expert at a time.
    fn spend_ticket(
        &self,
        experts: &mut LockedExperts,
        visit: QueuedBackward,
    ) -> Result<BackwardVisit, Refusal> {
        let (QueuedBackward { caller, item, calls, .. }, now) = (&visit, self.world.now());
        let (mut is_succeeding, mut skipped) = (false, Skipped::default());
        for (place, call) in calls.iter().enumerate() {
            let expert =
                experts.get(&call.part).filter(|expert| expert.part.is_serving(now) && !item.void.has(place));
            // One that has come back in a later epoch is skipped too.
            let Some(expert) = expert.filter(|expert| expert.state.version.same_epoch(call.version)) else {
                skipped.0 |= 1 << place;
                continue;
            };
            if expert.state.is_full() {
                self.world.meter().count("refusals", "host_step_full", 1);
                return Err(Refusal::Busy);
            }
            expert.state.staleness(call.version)?;
            is_succeeding |= expert.part.summary.lock().is_succeeding;
        }
        if skipped.0.count_ones() as usize == calls.len() {
            return Err(Refusal::Moved);
        }
        if self.refuses_gradients.load(Ordering::Relaxed) || is_succeeding {
            return Err(Refusal::Busy);
        }
        if self.refused_trainers.lock().contains(&self.net.member_behind(*caller)) {
            return Err(Refusal::Invalid);
        }
        let mut tickets = self.expert_tickets.lock();
        let ticket = tickets.spend(item.ticket, *caller, item.part, item.version)?;
        // Its number was guessed before it was issued, so its other experts have not been checked.
        if ticket.others.len() + 1 != calls.len() {
            tickets.note_refused(item.ticket);
            return Err(Refusal::Invalid);
        }
        if skipped != Skipped::default() {
            tickets.note_skipped(item.ticket, skipped);
        }
        for (_, call) in calls.iter().enumerate().filter(|&(place, _)| !skipped.has(place)) {
            experts.entry(call.part).and_modify(|expert| expert.rows += call.rows);
        }
        Ok(BackwardVisit::new(visit, ticket, skipped, &self.spec, now))
    }

    pub(crate) fn report_reversing(&self, suspect: PeerId, part: PartId) {
        let evidence = format!(
            "Its recent gradients for {} pointed against the other trainers', who agreed with one another.",
            self.spec.part_name(part)
        );
        let offence = Offence::FalseGradients;
        self.world.suspect(Suspicion { suspect, offence, part: Some(part), evidence });
    }

    /// 4. Each part has this task, which takes an optimizer step when one is due. A part with no gradients steps too
    ///    if trainers are passing it over, so that its routing bias can rise.
    pub(crate) async fn keep_stepping(self: Arc<Self>, part: Arc<Part>) {
        loop {
            part.work.notified().await;
            loop {
                let state = part.lock().await;
                let (closed, wanted) = {
                    let summary = part.summary.lock();
                    (summary.closed, summary.fair_rows > 0.0 && summary.lease.is_some())
                };
                if closed {
                    return;
                }
                if !wanted && !state.has_pending() {
                    break;
                }
                let (due, idle) = (state.step_due(), !state.has_unapplied());
                if self.world.now() >= due {
                    drop(state);
                    self.step_and_rest(&part).await;
                    break;
                }
                drop(state);
                if idle {
                    // A gradient brings the step forward.
                    self.world.before(due, part.work.notified()).await;
                } else {
                    self.world.sleep_until(due).await;
                }
            }
        }
    }

    /// An expert waits for its turn before it takes its lock, and so answers calls meanwhile.
    async fn step_and_rest(&self, part: &Arc<Part>) {
        let turn = if self.spec.is_expert(part.id) { Some(self.experts_turn.lock().await) } else { None };
        let (stepping, state) = (part.stepping.lock().await, part.lock().await);
        if !part.summary.lock().closed {
            let spent = match self.is_in_group(part.id) && state.has_unapplied() {
                true => self.step_apart(part, state).await,
                false => self.step(part, state).await.1,
            };
            drop((turn, stepping));
            self.world.sleep(self.rest_after_step(part.id, spent)).await;
        }
    }

    /// The optimizer step, which makes the next version. Also returns the processor time that it took.
    async fn step(
        &self,
        part: &Arc<Part>,
        mut state: OwnedMutexGuard<TrainingState>,
    ) -> (OwnedMutexGuard<TrainingState>, Duration) {
        state.limit_deltas(|trainers| self.delta_rate(part.id, trainers));
        let (part, world, rates) = (part.clone(), self.world.clone(), *self.rates.lock());
        let (lane, flops) = (self.lane_of_steps(part.id), step_flops(&part));
        let job = self.job(part.id, state, move |mut state| {
            part.step(&mut state, &world, rates);
            state
        });
        let (state, spent) = self.cpu.run_timed(lane, flops, job).await;
        let name = if lane == Lane::Shards { "shard_step_cpu_s" } else { "expert_step_cpu_s" };
        self.world.meter().observe(name, spent.as_secs_f64());
        (state, spent)
    }

    /// A batch needs most of a group's experts, which step one after another. So these go on answering while they step.
    async fn step_apart(&self, part: &Arc<Part>, mut state: OwnedMutexGuard<TrainingState>) -> Duration {
        let rates = *self.rates.lock();
        let (mut step, accelerator) =
            (part.split_off_step(&mut state, &self.world, rates), self.accelerator.lock().clone());
        drop(state);
        let job = move || {
            offering(accelerator.filter(|_| CpuScheduler::may_wait()), || step.run());
            step
        };
        let (step, spent) = self.cpu.run_timed(Lane::Optimizer, step_flops(part), job).await;
        self.world.meter().observe("expert_step_cpu_s", spent.as_secs_f64());
        let (mut state, part, world) = (part.lock().await, part.clone(), self.world.clone());
        self.world.compute(move || part.rejoin(&mut state, step, &world)).await;
        spent
    }

    fn is_in_group(&self, id: PartId) -> bool {
        self.spec.is_expert(id) && self.spec.groups().is_some()
    }

    /// A step costs as much however few gradients it applies. So under a cap, or on a host of many large experts,
    /// each expert rests between steps, and takes fewer and larger ones. A shard doesn't share its allowance with the
    /// experts, since every trainer depends on it.
    fn rest_after_step(&self, id: PartId, spent: Duration) -> Duration {
        let (cores, parts) = (self.world.cpu_share(), self.parts.lock());
        let sharing = match (self.spec.is_expert(id), cores < 1.0) {
            (true, true) => parts.len(),
            (true, false) if spent > CHEAP_STEP_MAX => parts.range(..PartId(self.spec.experts())).count(),
            (false, true) => 1,
            _ => 0,
        };
        let share = if self.is_in_group(id) && cores >= 1.0 { GROUPS_STEPS_SHARE } else { STEPS_SHARE };
        spent.mul_f32(sharing as f32 / (share * cores.max(self.world.cores() / 2.0))).min(REST_MAX)
    }

    /// 5. Custody sees that the part's version has moved, and asks for this checkpoint to save.
    pub(crate) async fn take_checkpoint(&self, id: PartId) -> Option<PartState> {
        let part = self.held(id)?;
        let state = part.lock().await;
        let encode = move || state.checkpoint();
        // A whole group would stand still while this waited in the lane for another expert's step.
        let state = match self.is_in_group(id) {
            true => self.world.compute(encode).await,
            false => self.cpu.run(self.lane_of_steps(id), step_flops(&part), encode).await,
        };
        Some(self.fault_hook.checkpoint(id, state))
    }

    /// Before a handover, the part takes no more gradients and applies those that it has, so none is lost.
    pub(crate) async fn last_checkpoint(&self, id: PartId) -> Option<PartState> {
        let part = self.held(id)?;
        part.summary.lock().closed = true;
        let (_stepping, state) = (part.stepping.lock().await, part.lock().await);
        let state = if state.has_pending() { self.step(&part, state).await.0 } else { state };
        Some(self.cpu.run(self.lane_of_steps(id), step_flops(&part), move || state.checkpoint()).await)
    }
}

fn step_flops(part: &Part) -> f64 {
    scaled(FLOPS_PER_WEIGHT * part.len as f64)
}
