//! Backward calls: gradients to experts, and pushes to shards.

use hivemesh_protocol::calls::{Accepted, Backward, BackwardItem, InputGradient, Push, Refusal};
use hivemesh_world::Work;
use hivemesh_world::history::Op;

use crate::message::{Destination, Message, Timing, ended};
use crate::{Arrival, CallError, Client, Gradient, GradientAck, Replies, Ticket};

impl Client {
    /// Sends each gradient to the host that issued its ticket.
    pub fn backward_quantized(&self, calls: Vec<Gradient>) -> Replies<GradientAck<InputGradient>> {
        let (count, asked) = (calls.len(), self.asked());
        let address = |call: Gradient| {
            (self.destination(call.ticket.part, call.ticket.host), call.payload.wire_bytes(), call)
        };
        self.send_all(asked, count, self.messages(calls.into_iter().map(address)), Self::ask_backward)
    }

    fn ask_backward(
        self,
        message: Message<Gradient>,
        timing: Timing,
    ) -> impl Future<Output = Arrival<GradientAck<InputGradient>>> {
        let ids = message.calls.iter().map(|(_, call)| (call.ticket.part, call.ticket.id));
        self.record_asks(Op::Backward, ids, timing);
        async move { self.send_backward(message, timing).await }
    }

    async fn send_backward(
        &self,
        Message { to, calls, .. }: Message<Gradient>,
        timing: Timing,
    ) -> Arrival<GradientAck<InputGradient>> {
        let (host, deadline) = (calls[0].1.ticket.host, timing.deadline());
        let reply_bytes =
            calls.iter().flat_map(|(_, call)| call.payload.rows()).map(|rows| self.reply_bytes(rows)).sum();
        // A deposed owner that hasn't heard yet would take these, and nothing that it learns is ever saved.
        let (void, calls): (Vec<_>, Vec<_>) = calls.into_iter().partition(|(_, Gradient { ticket, .. })| {
            self.shared.owners.lock().is_deposed(ticket.part, ticket.version)
        });
        let refuse = |(position, Gradient { ticket, .. })| {
            self.record_ends(
                &[ended(ticket.part, Op::Backward, ticket.id, Some(&CallError::Moved), None)],
                timing,
            );
            (position, Err(CallError::Moved))
        };
        let refused: Arrival<_> = void.into_iter().map(refuse).collect();
        if calls.is_empty() {
            return refused;
        }
        let describe = |(position, Gradient { ticket, payload })| {
            let Ticket { part, id, version, number, .. } = ticket;
            let rows = payload.rows().map_or(0, |rows| rows.rows(self.spec().expert_width));
            ((position, part, id, rows), BackwardItem { part, version, ticket: number, gradient: payload })
        };
        let (calls, items): (Vec<_>, Vec<_>) = calls.into_iter().map(describe).unzip();
        let request = Backward { reply_bits: self.bits.replies, items };
        let exchange = || async {
            let reply = match to {
                Destination::Shards(_) => self.net().call(host, &Push(request.clone()), deadline).await?,
                _ => self.net().call_expecting(host, &request, reply_bytes, deadline).await?,
            };
            Ok(reply.results)
        };
        let reply = async {
            let reply = exchange().await;
            if self.pauses_to_retry(host, &reply, deadline).await { exchange().await } else { reply }
        };
        let mut reply = self.in_time(timing, reply).await.map(Vec::into_iter);

        let mut ends = Vec::with_capacity(calls.len());
        let finish = |(position, part, id, rows)| {
            let result = reply.as_mut().map_err(|error| error.clone()).and_then(|results| {
                let Accepted { staleness, input_gradient } =
                    results.next().unwrap_or(Err(Refusal::Invalid))?;
                self.world().saw_work(Work::Hosting, host, rows as u64);
                Ok(GradientAck { input_gradient, staleness })
            });
            ends.push(ended(part, Op::Backward, id, result.as_ref().err(), None));
            (position, result)
        };
        let arrival = calls.into_iter().map(finish).chain(refused).collect();
        self.record_ends(&ends, timing);
        arrival
    }
}
