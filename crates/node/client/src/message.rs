//! Batches calls into one message for each host, and records the outcome of each call.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::Either;
use hivemesh_ids::{CallId, Fingerprint, PartId, PeerId, Version};
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_protocol::calls::ITEMS_MAX;
use hivemesh_world::history::{Event, Op};

use crate::{Arrival, CallError, Client, Replies};

/// When a call gives up. It leaves room for a lost packet at a 1 s round trip, and the rest of the
/// promised deadline for a busy machine to notice.
pub(crate) const GIVE_UP_AFTER: Duration = Duration::from_millis(2600);
const _: () = assert!(GIVE_UP_AFTER.as_millis() < CALL_DEADLINE.as_millis());
/// More rows for one host go in another message: this much is 0.4 s of the slowest uplink.
const ROWS_MESSAGE_BYTES_MAX: usize = 512 << 10;
/// Less for shards, since a message that misses its deadline leaves all of them further behind.
const SHARDS_MESSAGE_BYTES_MAX: usize = 128 << 10;

/// A near host's message is delayed by this share of the difference in round trips. It is under 1, so that the
/// replies don't all reach the downlink at once, and a near host has time to resend.
const DELAY_SHARE: f32 = 0.75;
/// A host that is further than this will not be waited for anyway.
const DELAY_ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

/// A message is all for experts or all for shards, since their bytes are counted apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Destination {
    Experts(PeerId),
    Shards(PeerId),
    /// The part's owner is yet to be looked up.
    Unknown(PartId),
}

impl Destination {
    pub fn host(self) -> Option<PeerId> {
        match self {
            Self::Experts(host) | Self::Shards(host) => Some(host),
            Self::Unknown(_) => None,
        }
    }
}

pub struct Message<T> {
    pub to: Destination,
    /// Each with its position among the calls that were asked for. Never empty.
    pub calls: Vec<(usize, T)>,
    pub bytes: usize,
    /// The least time to wait before sending it.
    pub delay: Duration,
}

/// When a message's calls were asked for, and when it may leave.
#[derive(Clone, Copy)]
pub struct Timing {
    pub asked: Instant,
    leaves: Instant,
}

impl Timing {
    pub fn deadline(self) -> Instant {
        self.asked + GIVE_UP_AFTER
    }
}

impl Client {
    pub(crate) fn destination(&self, part: PartId, host: PeerId) -> Destination {
        if self.spec().is_expert(part) { Destination::Experts(host) } else { Destination::Shards(host) }
    }

    /// Gathers calls, each with its size, in messages of a bounded size. The farthest hosts come first:
    /// the uplink sends one message at a time, and the near ones can afford to wait their turn.
    pub(crate) fn messages<T>(
        &self,
        calls: impl Iterator<Item = (Destination, usize, T)>,
    ) -> Vec<Message<T>> {
        let mut open = BTreeMap::<Destination, Message<T>>::new();
        let mut messages = Vec::new();
        for (position, (to, bytes, call)) in calls.enumerate() {
            let bytes_max = if matches!(to, Destination::Shards(_)) {
                SHARDS_MESSAGE_BYTES_MAX
            } else {
                ROWS_MESSAGE_BYTES_MAX
            };
            if open
                .get(&to)
                .is_some_and(|last| last.bytes + bytes > bytes_max || last.calls.len() == ITEMS_MAX)
            {
                messages.extend(open.remove(&to));
            }
            let message =
                open.entry(to).or_insert(Message { to, calls: Vec::new(), bytes: 0, delay: Duration::ZERO });
            message.calls.push((position, call));
            message.bytes += bytes;
        }
        messages.extend(open.into_values());
        let round_trip = |message: &Message<T>| self.net().round_trip(message.to.host()?);
        messages.sort_by_cached_key(|message| std::cmp::Reverse(round_trip(message)));
        messages
    }

    /// Delays the messages to near hosts, so that a round's replies arrive at about the same time. The round takes no
    /// longer, and the near hosts' answers are fresher.
    pub(crate) fn delay_near_hosts<T>(&self, messages: &mut [Message<T>]) {
        let round_trip = |message: &Message<T>| self.net().round_trip(message.to.host()?);
        let farthest =
            messages.iter().filter_map(round_trip).max().unwrap_or_default().min(DELAY_ROUND_TRIP_MAX);
        for message in messages {
            message.delay =
                farthest.saturating_sub(round_trip(message).unwrap_or(farthest)).mul_f32(DELAY_SHARE);
        }
    }

    /// Gives each message to `ask`, which records its calls and returns the work of making them. They are `count` in
    /// all, and the deadline of each runs from `asked`, however long it waits.
    pub(crate) fn send_all<T: Send + 'static, R: Send + 'static, F>(
        &self,
        asked: Instant,
        count: usize,
        messages: Vec<Message<T>>,
        ask: fn(Self, Message<T>, Timing) -> F,
    ) -> Replies<R>
    where
        F: Future<Output = Arrival<R>> + Send + 'static,
    {
        let now = self.world().now();
        let send = |message: Message<T>| {
            let timing = Timing { asked, leaves: now + message.delay };
            if !self.is_in_rounds {
                return Either::Left(ask(self.clone(), message, timing));
            }
            // Recording a whole round in one turn would make the calls of other rounds late on a starved thread.
            let client = self.clone();
            Either::Right(async move {
                client.world().after_overdue().await;
                ask(client, message, timing).await
            })
        };
        Replies::spawn(self.world(), count, messages.into_iter().map(send))
    }

    /// Runs a message's `exchange` when its turn has come. That must end by the deadline itself.
    pub(crate) async fn in_time<T>(
        &self,
        timing: Timing,
        exchange: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let world = self.world();
        let work = async {
            if timing.leaves > world.now() {
                world.sleep_until(timing.leaves).await;
                world.after_overdue().await;
            }
            if world.now() >= timing.deadline() { Err(CallError::Starved) } else { exchange.await }
        };
        world.unless_starved(timing.deadline(), work).await.unwrap_or(Err(CallError::Starved))
    }

    pub(crate) fn record_asks(&self, op: Op, calls: impl Iterator<Item = (PartId, CallId)>, timing: Timing) {
        let ago = self.world().since(timing.asked);
        self.world().record_all(&Vec::from_iter(calls.map(|(part, id)| Event::Ask { part, op, id, ago })));
    }

    /// Takes the events of [`ended`], for one message's calls.
    pub(crate) fn record_ends(&self, ends: &[Event<'static>], timing: Timing) {
        self.world().record_all(ends);
        let (meter, took_s) = (self.world().meter(), self.world().since(timing.asked).as_secs_f64());
        for end in ends {
            if let Event::Call { outcome, .. } = *end {
                meter.count("calls", outcome, 1);
                meter.observe("call_s", took_s);
            }
        }
    }
}

pub fn ended(
    part: PartId,
    op: Op,
    id: CallId,
    error: Option<&CallError>,
    shown: Option<(Version, Fingerprint)>,
) -> Event<'static> {
    Event::Call { part, op, id, outcome: error.map_or("ok", CallError::name), shown }
}
