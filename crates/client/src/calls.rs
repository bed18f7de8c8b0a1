//! Sending calls, one message a host, and accounting for every one of them.

use std::collections::BTreeMap;
use std::time::Instant;

use hivemesh_ids::{CallId, Fingerprint, PartId, PeerId, Version};
use hivemesh_model::Packed;
use hivemesh_protocol::calls::*;
use hivemesh_world::history::{Event, Op};

use crate::directory::Claim;
use crate::limits::*;
use crate::replies::Arrival;
use crate::{CallError, Client, Replies};

/// The right to one backward call. Using a copy of it is a resend, which is never applied twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub part: PartId,
    pub id: CallId,
    pub version: Version,
    pub host: PeerId,
    pub number: u64,
    /// How many numbers the gradient must have.
    pub len: usize,
}

/// What a forward call returns: an expert's output rows, or a shard's weights.
#[derive(Clone, Debug)]
pub struct Answer<Rows = Vec<f32>> {
    pub output: Rows,
    pub version: Version,
    pub weights: Fingerprint,
    pub ticket: Ticket,
}

/// What a backward call returns. The gradient goes into the owner's next step.
#[derive(Clone, Debug)]
pub struct Receipt<Rows = Vec<f32>> {
    pub input_gradient: Rows,
    /// How many versions the part had moved since the forward call.
    pub staleness: u8,
}

/// A backward call, as it is sent.
#[derive(Clone, Debug)]
pub struct Gradient {
    pub ticket: Ticket,
    pub rows: Packed,
    /// How many tokens a shard's gradient sums over.
    pub tokens: u32,
}

/// The calls of one message: all to experts or all to shards, each with its position as asked.
struct Message<T> {
    calls: Vec<(usize, T)>,
    bytes: usize,
}

/// Gathers calls by destination, in messages of a bounded size.
fn messages<K: Ord + Copy, T>(calls: impl Iterator<Item = (K, usize, T)>) -> Vec<(K, Message<T>)> {
    let mut open = BTreeMap::<K, Message<T>>::new();
    let mut full = Vec::new();
    for (position, (to, bytes, call)) in calls.enumerate() {
        if open.get(&to).is_some_and(|last| last.bytes + bytes > BATCH_BYTES || last.calls.len() == ITEMS_MAX)
        {
            full.extend(open.remove_entry(&to));
        }
        let message = open.entry(to).or_insert(Message { calls: Vec::new(), bytes: 0 });
        message.calls.push((position, call));
        message.bytes += bytes;
    }
    full.extend(open);
    full
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Destination {
    Host { host: PeerId, experts: bool },
    LookUp(PartId),
}

impl Client {
    /// Calls experts with their input rows, and shards with `None`.
    pub fn forward_packed(&self, calls: Vec<(PartId, Option<Packed>)>) -> Replies<Answer<Packed>> {
        let (sender, replies) = Replies::channel(calls.len());
        let asked = self.world().now();
        let knowledge = self.0.knowledge.lock();
        let addressed = calls.into_iter().map(|(part, input)| {
            let claim = knowledge.owner(part, asked);
            let to = claim.map_or(Destination::LookUp(part), |Claim { host, .. }| Destination::Host {
                host,
                experts: self.spec().is_expert(part),
            });
            let bytes = input.as_ref().map_or_else(|| self.spec().shard_len(part), Packed::wire_bytes);
            (to, bytes, (claim, ForwardItem { part, input }))
        });
        let messages = messages(addressed);
        drop(knowledge);

        for (_, message) in self.farthest_first(messages, |to| match to {
            Destination::Host { host, .. } => Some(host),
            Destination::LookUp(_) => None,
        }) {
            let first = self.take_numbers(message.calls.len());
            for (number, (_, (_, item))) in (first..).zip(&message.calls) {
                self.world().record(Event::Ask {
                    part: item.part,
                    op: Op::Forward,
                    id: self.call_id(number),
                });
            }
            let (client, sender) = (self.clone(), sender.clone());
            self.world().spawn(async move {
                let arrival = client.send_forward(message, first, asked).await;
                let _unwanted = sender.try_send(arrival);
            });
        }
        replies
    }

    /// Sends each gradient to the host that issued its ticket.
    pub fn backward_packed(&self, calls: Vec<Gradient>) -> Replies<Receipt<Option<Packed>>> {
        let (sender, replies) = Replies::channel(calls.len());
        let asked = self.world().now();
        let addressed = calls.into_iter().map(|call| {
            let Ticket { part, id, host, .. } = call.ticket;
            self.world().record(Event::Ask { part, op: Op::Backward, id });
            ((host, self.spec().is_expert(part)), call.rows.wire_bytes(), call)
        });
        for ((host, experts), message) in self.farthest_first(messages(addressed), |(host, _)| Some(host)) {
            let (client, sender) = (self.clone(), sender.clone());
            self.world().spawn(async move {
                let arrival = client.send_backward(host, experts, message, asked).await;
                let _unwanted = sender.try_send(arrival);
            });
        }
        replies
    }

    /// The uplink sends one message at a time, and the near hosts can afford to wait their turn.
    fn farthest_first<K: Copy, T>(
        &self,
        mut messages: Vec<(K, T)>,
        host: impl Fn(K) -> Option<PeerId>,
    ) -> Vec<(K, T)> {
        messages.sort_by_cached_key(|(to, _)| {
            std::cmp::Reverse(host(*to).and_then(|host| self.net().round_trip(host)))
        });
        messages
    }

    async fn send_forward(
        &self,
        message: Message<(Option<Claim>, ForwardItem)>,
        first_number: u64,
        asked: Instant,
    ) -> Arrival<Answer<Packed>> {
        let deadline = asked + GIVE_UP_AFTER;
        let mut calls = Vec::new();
        let mut items = Vec::new();
        for (position, (claim, item)) in message.calls {
            let len = item
                .input
                .as_ref()
                .map_or_else(|| self.spec().shard_len(item.part), |rows| self.len_of(rows));
            calls.push((position, item.part, claim, len));
            items.push(item);
        }

        let (_, part, claim, _) = calls[0];
        let exchange = async {
            let claim = match claim {
                Some(claim) => claim,
                None => self.find_owner(part, deadline).await?,
            };
            let reply =
                self.exchange_forward(claim.host, items, first_number, message.bytes, deadline).await?;
            Ok((claim, reply.results.into_iter()))
        };
        let mut reply: Result<_, CallError> = exchange.await;

        // One lock covers checking and recording, so the history's order is the order of the checks.
        let mut knowledge = self.0.knowledge.lock();
        let now = self.world().now();
        let finish =
            |(number, (position, part, known, len)): (u64, (usize, PartId, Option<Claim>, usize))| {
                let id = self.call_id(number);
                let result = reply.as_mut().map_err(|error| error.clone()).and_then(|(claim, results)| {
                    let result = results.next().unwrap_or(Err(Refusal::Invalid));
                    if let Err(Refusal::Moved) = result {
                        knowledge.shun(part, known.unwrap_or(*claim), now);
                    }
                    let Output { version, weights, ticket, rows } = result?;
                    knowledge.show(part, version)?;
                    let ticket = Ticket { part, id, version, host: claim.host, number: ticket, len };
                    Ok(Answer { output: rows, version, weights, ticket })
                });
                let shown = result.as_ref().ok().map(|answer| (answer.version, answer.weights));
                self.returned(part, Op::Forward, id, result.as_ref().err(), shown, asked);
                (position, result)
            };
        (first_number..).zip(calls).map(finish).collect()
    }

    /// One forward message and its reply; with no items, a greeting.
    pub(crate) async fn exchange_forward(
        &self,
        host: PeerId,
        items: Vec<ForwardItem>,
        first_number: u64,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<ForwardReply, CallError> {
        let pull = items.first().is_some_and(|item| item.input.is_none());
        let fair_rows = if pull { 0.0 } else { self.0.knowledge.lock().calling(host, self.world().now()) };
        let request = Forward { client: self.id(), first_number, fair_rows, items };
        let reply = if pull {
            self.net().call_expecting(host, &Pull(request), reply_bytes, deadline).await
        } else {
            self.net().call_expecting(host, &request, reply_bytes, deadline).await
        };
        let reply = reply.map_err(CallError::from);
        match &reply {
            Ok(reply) => self.0.knowledge.lock().heard(host, &reply.notice),
            Err(CallError::Congested) => {}
            Err(_) => self.0.knowledge.lock().not_heard(host),
        }
        reply
    }

    async fn send_backward(
        &self,
        host: PeerId,
        experts: bool,
        message: Message<Gradient>,
        asked: Instant,
    ) -> Arrival<Receipt<Option<Packed>>> {
        let deadline = asked + GIVE_UP_AFTER;
        let mut calls = Vec::new();
        let mut items = Vec::new();
        for (position, Gradient { ticket, rows, tokens }) in message.calls {
            let Ticket { part, id, version, number, .. } = ticket;
            calls.push((position, part, id));
            items.push(BackwardItem { part, version, ticket: number, gradient: rows, tokens });
        }
        let request = Backward { items };
        let reply = if experts {
            self.net().call_expecting(host, &request, message.bytes, deadline).await
        } else {
            self.net().call(host, &Push(request), deadline).await
        };

        let mut reply = reply.map(Vec::into_iter).map_err(CallError::from);
        let finish = |(position, part, id)| {
            let result = reply.as_mut().map_err(|error| error.clone()).and_then(|results| {
                let Accepted { staleness, input_gradient } =
                    results.next().unwrap_or(Err(Refusal::Invalid))?;
                Ok(Receipt { input_gradient, staleness })
            });
            self.returned(part, Op::Backward, id, result.as_ref().err(), None, asked);
            (position, result)
        };
        calls.into_iter().map(finish).collect()
    }

    fn returned(
        &self,
        part: PartId,
        op: Op,
        id: CallId,
        error: Option<&CallError>,
        shown: Option<(Version, Fingerprint)>,
        asked: Instant,
    ) {
        let outcome = error.map_or("ok", CallError::name);
        self.world().record(Event::Call { part, op, id, outcome, shown });
        self.world().meter().count("calls", outcome, 1);
        self.world().meter().observe("call_s", self.world().since(asked).as_secs_f64());
    }

    fn len_of(&self, rows: &Packed) -> usize {
        rows.rows(self.spec().expert_width) * self.spec().expert_width
    }
}
