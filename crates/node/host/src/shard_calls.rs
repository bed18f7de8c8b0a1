//! Pulls of shards, and pushes of their gradients. `gradient.rs` follows a push from the optimizer's step on.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{CallId, PartId, PeerId};
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::calls::{
    Accepted, BackwardItem, BackwardReply, ForwardInput, ForwardItem, ForwardOutput, ForwardReply,
    InputGradient, Payload, Push, Refusal,
};
use hivemesh_protocol::provenance::{Pull, Served};
use hivemesh_world::history::Op;
use hivemesh_world::{Lane, Work};

use crate::Host;
use crate::earlier_weights::ProgramsHold;
use crate::serve::{CallCost, answer_all};
use crate::tickets::TicketRecord;

/// Expanding a push and judging it take as long as this much arithmetic.
const PUSH_FLOPS_PER_WEIGHT: usize = 48;

impl Host {
    pub(crate) fn listen_for_shards(self: &Arc<Self>) {
        let host = self.clone();
        self.net.serve(move |caller, pull: Pull| {
            let host = host.clone();
            async move {
                let parts = pull.parts();
                let reply = host.pull(caller, pull).await;
                let signature = Served::sign(host.net.identity(), &parts, &reply);
                (reply, signature)
            }
        });
        let host = self.clone();
        self.net.serve(move |caller, push: Push| {
            let host = host.clone();
            async move { host.push(caller, push).await }
        });
    }

    async fn pull(&self, caller: PeerId, Pull(message): Pull) -> ForwardReply {
        self.note_pace(caller, &message);
        if let Some(tokens) = message.swarm_tokens {
            let member = self.net.member_behind(caller);
            self.reported_tokens.lock().note(member, tokens, self.world.now());
        }
        let costs = Vec::from_iter(message.items.iter().map(|item| self.pull_cost(item)));
        let admitted = self.admit(caller, Op::Forward, message.items.iter().map(|item| item.part), &costs);
        let calls = (0..).zip(message.items.into_iter().zip(costs.clone())).map(|(offset, (item, cost))| {
            let call = CallId { client: message.client, number: message.first_number.wrapping_add(offset) };
            self.pull_one(caller, call, item, cost)
        });
        let results = answer_all(admitted, calls).await;
        self.count_answers(&results, &costs);
        ForwardReply { results, notice: self.notice(&message.certificates_wanted, message.bookmarks) }
    }

    fn pull_cost(&self, item: &ForwardItem) -> CallCost {
        let Some(part) = self.part(item.part) else { return CallCost::default() };
        let whole = CallCost { flops: part.len as f64, reply_bytes: scaled(part.len), rows: 0 };
        let ForwardInput::Pull { held: Some(held) } = item.input else { return whole };
        part.delta_bytes(held).map_or(whole, |reply_bytes| CallCost {
            flops: reply_bytes as f64,
            reply_bytes,
            rows: 0,
        })
    }

    async fn pull_one(
        &self,
        caller: PeerId,
        call: CallId,
        ForwardItem { part: id, input }: ForwardItem,
        cost: CallCost,
    ) -> Result<ForwardOutput, Refusal> {
        let part = self.part(id).ok_or(Refusal::Moved)?;
        let (&ForwardInput::Pull { held }, false) = (&input, self.spec.is_expert(id)) else {
            return Err(Refusal::Invalid);
        };
        self.fault_hook.before_forward(id)?;
        let (mut state, now) = (part.lock().await, self.world.now());
        if !part.is_leased(now) {
            return Err(Refusal::Moved);
        }
        let (version, weights) = (state.version, state.weights);
        let body = self.cpu.run(Lane::Shards, part.len as f64, move || state.pull(held, now)).await?;
        let (body, weights) = self.fault_hook.output(caller, &input, (body, weights));

        let member = self.net.member_behind(caller);
        // A run without the built-in trunk has no callers but programs.
        let for_program = self.spec.dense_params.map(|_| ProgramsHold::default());
        let record = TicketRecord {
            caller,
            member,
            call,
            part: id,
            version,
            others: Vec::new(),
            input,
            for_program,
            issued: self.world.now(),
        };
        let crowding = self.admission.lock().is_crowding(member);
        let ticket = self.shard_tickets.lock().issue(record, crowding);
        self.note_answer(&part, cost);
        Ok(ForwardOutput { version, weights, ticket, body })
    }

    async fn push(&self, caller: PeerId, Push(message): Push) -> BackwardReply {
        let costs = Vec::from_iter(message.items.iter().map(|item| self.push_cost(item.part)));
        let admitted = self.admit(caller, Op::Backward, message.items.iter().map(|item| item.part), &costs);
        let tickets = Vec::from_iter(message.items.iter().map(|item| (item.part, item.version, item.ticket)));
        let calls = message.items.into_iter().map(|item| self.push_one(caller, item));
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
        CallCost { flops: (PUSH_FLOPS_PER_WEIGHT * len) as f64, reply_bytes: 0, rows: 0 }
    }

    /// Promise 4: a ticket can be spent once, and only while its gradient is fresh enough. That goes for all that a push
    /// carries of earlier ones. The lock is held throughout, so that no step comes between the check and the sum.
    async fn push_one(&self, caller: PeerId, item: BackwardItem) -> Result<Accepted, Refusal> {
        let BackwardItem { part: id, version, ticket: number, gradient } = item;
        let part = self.part(id).ok_or(Refusal::Moved)?;
        let (Payload::Shard(push), false) = (gradient, self.spec.is_expert(id)) else {
            return Err(Refusal::Invalid);
        };
        let (mut state, now) = (part.lock().await, self.world.now());
        if !part.is_serving(now) {
            return Err(Refusal::Moved);
        }
        if state.is_full() {
            self.world.meter().count("refusals", "host_step_full", 1);
            return Err(Refusal::Busy);
        }
        let (member, staleness) = (self.net.member_behind(caller), state.staleness(version));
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
        let ticket = self.shard_tickets.lock().spend(number, caller, id, version)?;

        let cost = self.push_cost(id);
        let add = move || state.add_push(&ticket, &push, staleness, now).map(|()| state.is_reversing(member));
        let added = self.cpu.run(Lane::Shards, cost.flops, add).await;
        if added.inspect_err(|_| self.shard_tickets.lock().note_refused(number))? {
            self.report_reversing(member, id);
        }
        self.world.saw_work(Work::Training, member, 0);
        self.world.meter().observe("staleness", staleness as f64);
        part.work.notify_one();
        self.note_answer(&part, cost);
        Ok(Accepted { staleness: staleness as u8, counted: 0, input_gradient: InputGradient::Push })
    }
}
