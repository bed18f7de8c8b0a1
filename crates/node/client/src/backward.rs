//! Backward calls: gradients to experts, and pushes to shards.

use futures::future::{OptionFuture, join};
use hivemesh_ids::CallId;
use hivemesh_model::OutputDots;
use hivemesh_protocol::calls::{
    Accepted, Backward, BackwardItem, InputGradient, Push, Refusal, Skipped, WereTaken,
};
use hivemesh_world::Work;
use hivemesh_world::history::{Event, Op};

use crate::message::{Destination, Message, Timing, ended};
use crate::{Arrival, CallError, Client, Gradient, GradientAck, Replies, Ticket, Visited};

/// What a client knows of a gradient's earlier sendings.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Earlier {
    NotTaken,
    Unanswered,
    Taken,
}

impl Earlier {
    /// Only a gradient that is known not to have been taken may be made again from a new forward call.
    fn error_for(self, refusal: Refusal) -> CallError {
        match (self, refusal) {
            (Self::Taken, _) => CallError::Duplicate,
            (Self::Unanswered, Refusal::Forgotten) => CallError::InDoubt,
            _ => refusal.into(),
        }
    }
}

impl Client {
    /// Each call has two bits: whether its gradient may have been taken, and whether it surely was.
    fn earlier(&self, id: CallId) -> Earlier {
        let sent = self.shared.gradients_sent.lock();
        match [0, 1].map(|bit| sent.contains(2 * id.number + bit)) {
            [_, true] => Earlier::Taken,
            [true, false] => Earlier::Unanswered,
            [false, false] => Earlier::NotTaken,
        }
    }

    fn note_sending(&self, id: CallId, known: Earlier) {
        let sent = &mut self.shared.gradients_sent.lock();
        match known {
            Earlier::NotTaken => sent.remove(2 * id.number),
            Earlier::Unanswered => sent.insert(2 * id.number),
            Earlier::Taken => sent.insert(2 * id.number + 1),
        }
    }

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
        let ids = message.calls.iter().flat_map(|(_, call)| call.ticket.calls(self.spec().expert_width));
        self.record_asks(Op::Backward, ids.map(|(id, visited)| (visited.part, id)), timing);
        async move { self.send_backward(message, timing).await }
    }

    async fn send_backward(
        &self,
        Message { to, calls, .. }: Message<Gradient>,
        timing: Timing,
    ) -> Arrival<GradientAck<InputGradient>> {
        let (void, calls): (Vec<_>, Vec<_>) = calls.into_iter().partition(|(_, Gradient { ticket, .. })| {
            self.void_calls(ticket).0.count_ones() as usize == ticket.calls(self.spec().expert_width).count()
        });
        // Boxed because it is rare, and would make every call's task larger.
        let refused =
            OptionFuture::from((!void.is_empty()).then(|| Box::pin(self.refuse_void(void, timing))));
        let (refused, mut arrival) = join(refused, self.send_gradients(to, calls, timing)).await;
        arrival.extend(refused.into_iter().flatten());
        arrival
    }

    /// Those whose epochs are known to have ended. A deposed owner that hasn't heard yet would take them, and nothing that it
    /// learns is ever saved. The rest of a group that is being handed over learns on.
    fn void_calls(&self, ticket: &Ticket) -> Skipped {
        let (owners, calls) = (self.shared.owners.lock(), ticket.calls(self.spec().expert_width).enumerate());
        let void = calls.filter(|(_, (_, one))| owners.is_deposed(one.part, one.version));
        Skipped(void.fold(0, |mask, (place, _)| mask | 1 << place))
    }

    /// A gradient that was sent before may have gone to the heir with its part, which only the old owner can tell.
    async fn refuse_void(
        &self,
        calls: Vec<(usize, Gradient)>,
        timing: Timing,
    ) -> Arrival<GradientAck<InputGradient>> {
        let tickets = Vec::from_iter(calls.iter().map(|(_, call)| &call.ticket));
        let mut refusals = Vec::new();
        if tickets.iter().any(|ticket| self.earlier(ticket.id) == Earlier::Unanswered) {
            let question = WereTaken(tickets.iter().map(|one| (one.part, one.version, one.number)).collect());
            let ask = async { Ok(self.net().call(tickets[0].host, &question, timing.deadline()).await?) };
            refusals = self.in_time(timing, ask).await.unwrap_or_default();
        }
        let mut refusals = refusals.into_iter();
        let refuse = |(position, Gradient { ticket, .. })| {
            let refusal = refusals.next().unwrap_or(Refusal::Forgotten);
            let error = self.earlier(ticket.id).error_for(refusal);
            self.record_ends(&Vec::from_iter(self.ends_of(&ticket, Some(&error), refusal.skipped())), timing);
            (position, Err(error))
        };
        calls.into_iter().map(refuse).collect()
    }

    /// A ticket's calls end alike, except those that its host skipped.
    fn ends_of(
        &self,
        ticket: &Ticket,
        error: Option<&CallError>,
        skipped: Skipped,
    ) -> impl Iterator<Item = Event<'static>> {
        ticket.calls(self.spec().expert_width).enumerate().map(move |(place, (id, visited))| {
            let error = if skipped.has(place) { Some(&CallError::Moved) } else { error };
            ended(visited.part, Op::Backward, id, error, None)
        })
    }

    async fn send_gradients(
        &self,
        to: Destination,
        calls: Vec<(usize, Gradient)>,
        timing: Timing,
    ) -> Arrival<GradientAck<InputGradient>> {
        let Some((_, first)) = calls.first() else { return Arrival::new() };
        let (host, deadline) = (first.ticket.host, timing.deadline());
        let reply_bytes = calls.iter().map(|(_, Gradient { ticket, payload })| {
            let dots = OutputDots::bytes_for(ticket.visited.iter().map(|visited| visited.rows).sum());
            payload.rows().map_or(0, |rows| self.reply_bytes(rows) + dots)
        });
        let reply_bytes = reply_bytes.sum();
        let describe = |(position, Gradient { ticket, payload })| {
            let Ticket { part, id, version, number, .. } = ticket;
            let (earlier, void) = (self.earlier(id), self.void_calls(&ticket));
            self.note_sending(id, Earlier::Unanswered);
            (
                (position, ticket, earlier),
                BackwardItem { part, version, ticket: number, void, gradient: payload },
            )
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
        let finish = |(position, ticket, earlier): (_, Ticket, Earlier)| {
            let mut skipped = Skipped::default();
            let result = reply.as_mut().map_err(|error| error.clone()).and_then(|results| {
                let result = results.next().unwrap_or(Err(Refusal::Invalid));
                skipped =
                    result.as_ref().map_or_else(|why| why.skipped(), |taken| taken.input_gradient.skipped());
                let Accepted { staleness, counted, input_gradient } =
                    result.map_err(|why| earlier.error_for(why))?;
                self.note_taken(&ticket, skipped, f32::from(counted) / 255.0);
                Ok(GradientAck { input_gradient, staleness })
            });
            let known = match result {
                Ok(_) | Err(CallError::Duplicate) => Earlier::Taken,
                Err(CallError::Timeout | CallError::Starved | CallError::Unavailable) => Earlier::Unanswered,
                Err(_) => earlier,
            };
            self.note_sending(ticket.id, known);
            ends.extend(self.ends_of(&ticket, result.as_ref().err(), skipped));
            (position, result)
        };
        let arrival = calls.into_iter().map(finish).collect();
        self.record_ends(&ends, timing);
        arrival
    }

    fn note_taken(&self, ticket: &Ticket, skipped: Skipped, counted_share: f32) {
        if self.spec().is_expert(ticket.part) {
            let width = self.spec().expert_width;
            self.world().saw_work(Work::Hosting, ticket.host, ticket.rows_taught(width, skipped) as u64);
            let mut owners = self.shared.owners.lock();
            for Visited { part, rows, .. } in ticket.taught(width, skipped) {
                owners.note_taught(part, rows as f64 * f64::from(counted_share));
            }
        }
    }
}
