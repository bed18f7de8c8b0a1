//! A trainer's pushes. Each goes to the owner of the version that it was computed from, and is safe to send again.

use std::time::Instant;

use hivemesh_ids::PartId;
use hivemesh_protocol::calls::Refusal;
use hivemesh_protocol::push::{Pushes, ShardPush};
use hivemesh_world::history::Op;

use crate::message::{Destination, Message, Timing, ended};
use crate::{Arrival, CallError, Client, Replies};

/// A push, and when its weights were last known to be the newest. Its age is filled in as it leaves.
pub type DatedPush = (ShardPush, Instant);

impl Client {
    /// The result of a push is how many versions its shard had moved on.
    pub fn push(&self, pushes: Vec<DatedPush>) -> Replies<u8> {
        let (count, asked) = (pushes.len(), self.asked());
        let address = |dated: DatedPush| {
            let ShardPush { part, version, ref gradient, .. } = dated.0;
            let owner = self.owner_of_version(part, version);
            (owner.map_or(Destination::Unknown(part), Destination::Shards), gradient.wire_bytes(), dated)
        };
        self.send_all(asked, count, self.messages(pushes.into_iter().map(address)), Self::ask_push)
    }

    /// The bytes a second that the shard's owner has said it can take, as a rate for the whole trunk.
    pub fn push_rate(&self, part: PartId) -> Option<f32> {
        self.shared.owners.lock().push_rate(part)
    }

    fn ask_push(self, message: Message<DatedPush>, timing: Timing) -> impl Future<Output = Arrival<u8>> {
        let ids = message.calls.iter().map(|(_, (push, _))| (push.part, self.call_id(push.number)));
        self.record_asks(Op::Backward, ids, timing);
        async move { self.send_pushes(message, timing).await }
    }

    async fn send_pushes(
        &self,
        Message { to, calls, .. }: Message<DatedPush>,
        timing: Timing,
    ) -> Arrival<u8> {
        let (mut sent, mut items) = (Vec::new(), Vec::new());
        for (position, (push, as_of)) in calls {
            // A deposed owner that hasn't heard yet would take it, and nothing that it learns is ever saved.
            let is_sent =
                self.owner_of_version(push.part, push.version).is_some_and(|it| to.host() == Some(it));
            sent.push((position, push.part, self.call_id(push.number), is_sent));
            let age_ms = self.world().since(as_of).as_millis().try_into().unwrap_or(u32::MAX);
            items.extend(is_sent.then_some(ShardPush { age_ms, ..push }));
        }
        let exchange = async {
            let host = to.host().filter(|_| !items.is_empty()).ok_or(CallError::Moved)?;
            let reply =
                self.net().call(host, &Pushes { client: self.id(), items }, timing.deadline()).await?;
            self.shared.owners.lock().note_push_rate(host, reply.trunk_bytes_per_s);
            Ok(reply.results)
        };
        let mut reply = self.in_time(timing, exchange).await.map(Vec::into_iter);

        let mut ends = Vec::with_capacity(sent.len());
        let finish = |(position, part, id, is_sent)| {
            let result = match (is_sent, &mut reply) {
                (false, _) => Err(CallError::Moved),
                (true, Err(error)) => Err(error.clone()),
                (true, Ok(results)) => {
                    results.next().unwrap_or(Err(Refusal::Invalid)).map_err(CallError::from)
                }
            };
            ends.push(ended(part, Op::Backward, id, result.as_ref().err(), None));
            (position, result)
        };
        let arrival = sent.into_iter().map(finish).collect();
        self.record_ends(&ends, timing);
        arrival
    }
}
