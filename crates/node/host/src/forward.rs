//! Answering forward calls to experts, and pulls of shards. Each answer comes with a ticket for one gradient.

use hivemesh_ids::{CallId, PeerId};
use hivemesh_model::Bits;
use hivemesh_protocol::calls::{Forward, ForwardItem, ForwardOutput, ForwardReply, Refusal};
use hivemesh_world::history::Op;
use tokio::sync::OwnedMutexGuard;

use crate::Host;
use crate::earlier_weights::ProgramsHold;
use crate::part::{ForwardResult, Part, QueuedForward, TrainingState};
use crate::serve::{CallCost, answer_all};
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

        let calls = (0..).zip(message.items.into_iter().zip(costs.clone())).map(|(offset, (item, cost))| {
            let call = CallId { client: message.client, number: message.first_number.wrapping_add(offset) };
            self.forward_one(caller, call, item, message.reply_bits, is_program, cost)
        });
        let results = answer_all(admitted, calls).await;
        self.count_answers(&results, &costs);
        ForwardReply { results, notice: self.notice(&message.certificates_wanted, message.bookmarks.clone()) }
    }

    async fn forward_one(
        &self,
        caller: PeerId,
        call: CallId,
        ForwardItem { part: id, input }: ForwardItem,
        reply_bits: Bits,
        is_program: bool,
        cost: CallCost,
    ) -> Result<ForwardOutput, Refusal> {
        let part = self.part(id).ok_or(Refusal::Moved)?;
        if input.rows().is_some() != self.spec.is_expert(id) {
            return Err(Refusal::Invalid);
        }
        self.fault_hook.before_forward(id)?;
        let (gap, rows) = self.batching(&part, Op::Forward, cost);
        let run = |state, calls| self.forward_batch(&part, state, calls);
        let ForwardResult { version, weights, body, input, for_program } = part
            .forwards
            .serve(&self.world, &part, gap, (QueuedForward { input, reply_bits, is_program }, rows), run)
            .await?;

        let (body, weights) = self.fault_hook.output(caller, &input, (body, weights));

        let member = self.net.member_behind(caller);
        // A run without the built-in trunk has no callers but programs.
        let for_program = for_program.or(self.spec.dense_params.map(|_| ProgramsHold::default()));
        let record = TicketRecord {
            caller,
            member,
            call,
            part: id,
            version,
            input,
            for_program,
            issued: self.world.now(),
        };
        let crowding = self.admission.lock().is_crowding(member);
        let ticket = self.tickets_for(id).lock().issue(record, crowding);
        self.note_answer(&part, cost);
        Ok(ForwardOutput { version, weights, ticket, body })
    }

    async fn forward_batch(
        &self,
        part: &Part,
        state: OwnedMutexGuard<TrainingState>,
        calls: Vec<QueuedForward>,
    ) -> Vec<Result<ForwardResult, Refusal>> {
        let (now, width) = (self.world.now(), self.spec.expert_width);
        if !part.is_leased(now) {
            return calls.iter().map(|_| Err(Refusal::Moved)).collect();
        }
        let rows = calls.iter().filter_map(|call| Some(call.input.rows()?.rows(width))).sum();
        let flops = self.flops(part, Op::Forward, rows);
        let job = self.job(part.id, state, move |mut state| state.forward(calls, width, now));
        self.cpu.run(self.lane_of_calls(part.id), flops, job).await
    }
}
