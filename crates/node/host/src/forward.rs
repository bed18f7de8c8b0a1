//! Answering visits to experts. Each answer comes with a ticket for one gradient.

use std::sync::Arc;

use hivemesh_ids::{CallId, PartId, PeerId};
use hivemesh_model::Bits;
use hivemesh_protocol::calls::{Forward, ForwardItem, ForwardOutput, ForwardReply, OutputBody, Refusal};
use hivemesh_world::history::Op;
use tokio::sync::OwnedMutexGuard;

use crate::Host;
use crate::earlier_weights::ProgramsHold;
use crate::group::LockedExperts;
use crate::part::{ForwardResult, ForwardVisit, Part, QueuedForward, TrainingState};
use crate::serve::CallCost;
use crate::tickets::TicketRecord;

impl Host {
    pub(crate) async fn forward(&self, caller: PeerId, message: Forward, is_program: bool) -> ForwardReply {
        self.count_outcomes(caller, &message);
        self.count_demand(&message);
        self.note_pace(caller, &message);
        if let Some(tokens) = message.swarm_tokens {
            let member = self.net.member_behind(caller);
            self.reported_tokens.lock().note(member, tokens, self.world.now());
        }
        let costs: Vec<CallCost> =
            message.items.iter().map(|item| self.forward_cost(item, message.reply_bits)).collect();
        let admitted = self.admit(caller, Op::Forward, message.items.iter().map(|item| item.part), &costs);

        let mut number = message.first_number;
        let visits = message.items.into_iter().zip(costs.clone()).map(|(item, cost)| {
            let call = CallId { client: message.client, number };
            number = number.wrapping_add(item.parts().count() as u64);
            (item.part, self.forward_one(caller, call, item, message.reply_bits, is_program, cost))
        });
        let results = self.answer_visits(admitted, visits).await;
        self.count_answers(&results, &costs);
        ForwardReply { results, notice: self.notice(&message.certificates_wanted, message.bookmarks.clone()) }
    }

    fn forward_cost(&self, item: &ForwardItem, reply_bits: Bits) -> CallCost {
        let rows = item.input.rows().map_or(0, |rows| rows.rows(self.spec.expert_width));
        let (experts, choices) = (item.parts().count(), item.input.mix().count(rows));
        self.cost(item.part, Op::Forward, item.input.rows(), (experts, choices), reply_bits)
    }

    async fn forward_one(
        &self,
        caller: PeerId,
        call: CallId,
        item: ForwardItem,
        reply_bits: Bits,
        is_program: bool,
        cost: CallCost,
    ) -> Result<ForwardOutput, Refusal> {
        if item.part.0 >= self.spec.parts() {
            return Err(Refusal::Moved);
        }
        let (rows, mix) =
            (item.input.rows().ok_or(Refusal::Invalid)?.rows(self.spec.expert_width), item.input.mix());
        // A program is given each expert's own output, and an input gradient of the same weights.
        if !mix.fits(&self.spec, item.part, rows) || (is_program && !mix.is_alone()) {
            return Err(Refusal::Invalid);
        }
        let Some(first) = self.queue_for(item.part) else {
            return Err(refusal_for(&item, |expert| self.part(expert).is_some()).unwrap_or(Refusal::Moved));
        };
        let gap = self.batch_gap(&first, Op::Forward, item.parts().count());
        let run = |state, calls| self.forward_batch(&first, state, calls);
        let queued = QueuedForward { item, reply_bits, is_program };
        let ForwardResult { item, versions, sums, for_program } =
            first.forwards.serve(&self.world, &first, gap, (queued, rows), run).await?;
        self.note_answers(item.parts(), cost);

        let (&(version, weights), others) = versions.split_first().ok_or(Refusal::Invalid)?;
        let body =
            if others.is_empty() { OutputBody::Whole(sums) } else { OutputBody::Sums(sums, others.to_vec()) };
        let (body, weights) = self.fault_hook.output(caller, &item.input, (body, weights));

        let member = self.net.member_behind(caller);
        let record = TicketRecord {
            caller,
            member,
            call,
            part: item.part,
            version,
            others: others.iter().map(|&(version, _)| version).collect(),
            input: item.input,
            // A run without the built-in trunk has no callers but programs.
            for_program: for_program.or(self.spec.dense_params.map(|_| ProgramsHold::default())),
            issued: self.world.now(),
        };
        let crowding = self.admission.lock().is_crowding(member);
        let ticket = self.expert_tickets.lock().issue(record, crowding);
        Ok(ForwardOutput { version, weights, ticket, body })
    }

    async fn forward_batch(
        &self,
        first: &Arc<Part>,
        state: OwnedMutexGuard<TrainingState>,
        calls: Vec<QueuedForward>,
    ) -> Vec<Result<ForwardResult, Refusal>> {
        let wanted = Vec::from_iter(calls.iter().flat_map(|call| call.item.parts()));
        let mut experts = self.lock_experts((first, state), wanted).await;
        let now = self.world.now();
        experts.retain(|_, expert| expert.part.is_leased(now));
        let visits = calls.into_iter().map(|call| self.join_forward_batch(&mut experts, call)).collect();
        self.run_batch(experts, visits).await
    }

    fn join_forward_batch(
        &self,
        experts: &mut LockedExperts,
        call: QueuedForward,
    ) -> Result<ForwardVisit, Refusal> {
        let ForwardItem { part: lowest, input } = &call.item;
        refusal_for(&call.item, |expert| experts.contains_key(&expert)).map_or(Ok(()), Err)?;
        let rows = input.rows().map_or(0, |rows| rows.rows(self.spec.expert_width));
        let (mut versions, mut for_program) = (Vec::new(), None);
        for (id, rows) in input.mix().expert_rows(*lowest, rows) {
            let expert = experts.get_mut(&id).ok_or(Refusal::Moved)?;
            expert.rows += rows;
            versions.push((expert.state.version, expert.state.weights));
            for_program = call.is_program.then(|| expert.state.hold_for_program());
        }
        Ok(ForwardVisit::new(call, versions, for_program, &self.spec))
    }
}

/// `None` if all of the visit's experts are here.
fn refusal_for(item: &ForwardItem, is_here: impl Fn(PartId) -> bool) -> Option<Refusal> {
    let gone = item.parts().filter(|&expert| !is_here(expert));
    match gone.fold(0u32, |mask, expert| mask | 1 << (expert.0 - item.part.0)) {
        0 => None,
        mask if mask.count_ones() as usize == item.parts().count() => Some(Refusal::Moved),
        mask => Some(Refusal::PartlyMoved(mask)),
    }
}
