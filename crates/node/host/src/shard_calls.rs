//! Pulls of shards. `feed.rs` sends their new versions unasked, and `push.rs` takes their gradients.

mod feed;
mod push;

use std::sync::Arc;

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{CallId, PeerId};
use hivemesh_protocol::calls::{ForwardInput, ForwardItem, ForwardOutput, ForwardReply, Refusal};
use hivemesh_protocol::provenance::{Pull, Served};
use hivemesh_world::Lane;
use hivemesh_world::history::Op;

use crate::Host;
use crate::earlier_weights::ProgramsHold;
use crate::serve::{CallCost, answer_all};
use crate::tickets::TicketRecord;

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
        self.listen_for_pushes();
        self.listen_for_followers();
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
            self.pull_one(caller, call, item, cost, message.pace.is_some())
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
        is_trainer: bool,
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
        self.note_answer(&part, cost);
        // A node's trainer would leave its tickets unspent. None has this number.
        if is_trainer {
            return Ok(ForwardOutput { version, weights, ticket: 0, body });
        }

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
        Ok(ForwardOutput { version, weights, ticket, body })
    }
}
