//! Taking shards' gradients. `gradient.rs` follows them from the optimizer's step on.
//!
//! A node's trainer numbers its pushes itself. A program pulls first, and its push spends that pull's ticket, which also
//! says whether a pause or a rollback has come between.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hivemesh_ids::{CallId, PartId, PeerId, Version};
use hivemesh_model::ShardGradient;
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::calls::{
    Accepted, BackwardItem, BackwardReply, InputGradient, Payload, Push, Refusal,
};
use hivemesh_protocol::push::{Pushes, PushesReply, ShardPush};
use hivemesh_world::history::Op;
use hivemesh_world::{Lane, Work};

use crate::Host;
use crate::part::PushOrigin;
use crate::serve::{CallCost, answer_all};

/// Expanding a push and judging it take as long as this much arithmetic.
const FLOPS_PER_WEIGHT: usize = 48;
/// No claim of a push's age counts for more.
const AGE_MAX: Duration = Duration::from_secs(300);

/// What lets a push count only once.
#[derive(Clone, Copy)]
enum Warrant {
    Ticket(u64),
    Number { id: CallId, age: Duration },
}

impl Host {
    pub(super) fn listen_for_pushes(self: &Arc<Self>) {
        let host = self.clone();
        self.net.serve(move |caller, push| host.clone().take_programs_pushes(caller, push));
        let host = self.clone();
        self.net.serve(move |caller, pushes| host.clone().take_trainers_pushes(caller, pushes));
    }

    async fn take_trainers_pushes(
        self: Arc<Self>,
        caller: PeerId,
        Pushes { client, items }: Pushes,
    ) -> PushesReply {
        self.push_room.lock().note_pushed(items.iter().map(|item| item.gradient.wire_bytes()).sum());
        let costs = Vec::from_iter(items.iter().map(|item| self.push_cost(item.part)));
        let admitted = self.admit(caller, Op::Backward, items.iter().map(|item| item.part), &costs);
        let calls = items.into_iter().map(|ShardPush { part, number, version, age_ms, gradient }| {
            let age = Duration::from_millis(age_ms.into()).min(AGE_MAX);
            self.take_push(
                caller,
                (part, version),
                Warrant::Number { id: CallId { client, number }, age },
                gradient,
            )
        });
        let results = answer_all(admitted, calls).await;
        self.count_answers(&results, &costs);
        PushesReply { results, trunk_bytes_per_s: self.push_rate() as f32 }
    }

    /// Its shards share the room for pushes as they share the trunk's bytes.
    fn push_rate(&self) -> f64 {
        let share_of = |id: &PartId| self.shard_shares.get(id.0.checked_sub(self.spec.experts())? as usize);
        let shares: f64 = self.parts.lock().keys().filter_map(share_of).sum();
        self.push_room.lock().bytes_per_s_each() / shares
    }

    async fn take_programs_pushes(self: Arc<Self>, caller: PeerId, Push(message): Push) -> BackwardReply {
        let costs = Vec::from_iter(message.items.iter().map(|item| self.push_cost(item.part)));
        let admitted = self.admit(caller, Op::Backward, message.items.iter().map(|item| item.part), &costs);
        let tickets = Vec::from_iter(message.items.iter().map(|item| (item.part, item.version, item.ticket)));
        let host = &self;
        let calls = message.items.into_iter().map(
            |BackwardItem { part, version, ticket, gradient, .. }| async move {
                let Payload::Shard(gradient) = gradient else { return Err(Refusal::Invalid) };
                let staleness =
                    host.take_push(caller, (part, version), Warrant::Ticket(ticket), gradient).await?;
                Ok(Accepted { staleness, counted: 0, input_gradient: InputGradient::Push })
            },
        );
        let mut results = answer_all(admitted, calls).await;
        // After any other refusal a caller may run its batch again, which would then be learned twice.
        for (result, (part, version, ticket)) in results.iter_mut().zip(tickets) {
            let Err(refusal) = result else { continue };
            let as_void = self.shard_tickets.lock().refuse_void(ticket, part, version);
            if *refusal == Refusal::Moved || as_void == Refusal::Duplicate {
                *refusal = as_void;
            }
        }
        self.count_answers(&results, &costs);
        BackwardReply { results }
    }

    fn push_cost(&self, id: PartId) -> CallCost {
        let len = self.part(id).map_or(0, |part| part.len);
        CallCost { flops: (FLOPS_PER_WEIGHT * len) as f64, ..CallCost::default() }
    }

    /// Promise 4: a push is taken once, and only while it is fresh enough. That goes for all that it carries of earlier
    /// gradients. The lock is held throughout, so that no step comes between the check and the sum. Returns its staleness.
    async fn take_push(
        &self,
        caller: PeerId,
        (id, version): (PartId, Version),
        warrant: Warrant,
        push: ShardGradient,
    ) -> Result<u8, Refusal> {
        let part = self.part(id).ok_or(Refusal::Moved)?;
        let is_numbered = matches!(warrant, Warrant::Number { .. });
        // A run without the built-in trunk has no callers but programs.
        if self.spec.is_expert(id) || (is_numbered && self.spec.dense_params.is_some()) {
            return Err(Refusal::Invalid);
        }
        let (mut state, now, member) = (part.lock().await, self.world.now(), self.net.member_behind(caller));
        if matches!(warrant, Warrant::Number { id, .. } if state.taken_pushes.has(member, id)) {
            return Err(Refusal::Duplicate);
        }
        if !part.is_serving(now) {
            return Err(Refusal::Moved);
        }
        if state.is_full() {
            self.world.meter().count("refusals", "host_step_full", 1);
            return Err(Refusal::Busy);
        }
        let staleness = state.staleness(version);
        if staleness == Err(Refusal::Stale) && push.tokens > 0 {
            state.note_stale_push(member, now);
        }
        let staleness = staleness?;
        if staleness + u64::from(push.residual_age) > STALENESS_MAX {
            return Err(Refusal::Stale);
        }
        if self.refuses_gradients.load(Ordering::Relaxed) || part.summary.lock().is_succeeding {
            return Err(Refusal::Busy);
        }
        if self.refused_trainers.lock().contains(&member) {
            return Err(Refusal::Invalid);
        }
        let origin = match warrant {
            Warrant::Ticket(number) => {
                let ticket = self.shard_tickets.lock().spend(number, caller, id, version)?;
                PushOrigin { member, id: ticket.call, version, as_of: ticket.issued }
            }
            Warrant::Number { id, age } => {
                state.taken_pushes.check(member, id)?;
                PushOrigin { member, id, version, as_of: now.checked_sub(age).unwrap_or(now) }
            }
        };

        let cost = self.push_cost(id);
        let add = move || {
            state.add_push(&origin, &push, staleness, now)?;
            if is_numbered {
                state.taken_pushes.insert(member, origin.id, version);
            }
            Ok(state.is_reversing(member))
        };
        let added: Result<bool, Refusal> = self.cpu.run(Lane::Shards, cost.flops, add).await;
        if let (Err(_), Warrant::Ticket(number)) = (added, warrant) {
            self.shard_tickets.lock().note_refused(number);
        }
        if added? {
            self.report_reversing(member, id);
        }
        self.world.saw_work(Work::Training, member, 0);
        self.world.meter().observe("staleness", staleness as f64);
        part.work.notify_one();
        self.note_answer(&part, cost);
        Ok(staleness as u8)
    }
}
