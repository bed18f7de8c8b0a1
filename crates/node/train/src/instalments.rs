//! A trainer asks for no more at once than its link carries well within a call's deadline.
//!
//! Steps are sized so that a round usually fits. But a step is at least one sequence, and several overlap. So the
//! trainer keeps its calls until the network layer's queue is short, and asks for a large round in instalments.
//! What a step is waiting for goes first, and the rest fills the time in which steps wait for replies.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{Client, Replies};
use hivemesh_ids::PartId;
use hivemesh_net::Class;
use hivemesh_world::OldestFirst;
use parking_lot::Mutex;

/// An instalment of a round takes this long of the link. The network layer orders it so that both directions are busy,
/// which it does best if it has the whole round. The last message still has time for a round trip and a host's queue.
const ROUND_INSTALMENT: Duration = Duration::from_millis(700);
/// Calls that no step waits for go in instalments this short, since a round may have to wait behind one. The next of
/// either kind is asked for once the queue is this short.
const SHORT_QUEUE: Duration = Duration::from_millis(100);
/// A reply this long fills much of a router's queue, so two that meet there are both cut, and each needs a round trip more.
/// Such a call is an instalment by itself, and does all its waiting before its deadline begins to run.
const LONG_CALL_BYTES: usize = 128 << 10;
/// The share of the link that long calls keep to.
const LONG_CALLS_SHARE: f64 = 0.6;
/// The least share that other calls get, however long hosting keeps the queue.
const LINK_SHARE_MIN: f64 = 0.3;

/// Gives a call's part, and its size in bytes.
pub type Describe<T> = fn(&T) -> (PartId, usize);
pub type Ask<T, R> = fn(&Client, Vec<T>) -> Replies<R>;

#[derive(Default)]
pub struct Instalments {
    link: OldestFirst,
    /// When the last instalment was asked for, and how long of the link it takes.
    last: Mutex<Option<(Instant, Duration)>>,
}

impl Instalments {
    /// Has `ask` make calls that no step is waiting for.
    pub fn send<T: Send + 'static, R: Send + 'static>(
        self: &Arc<Self>,
        client: &Client,
        calls: Vec<T>,
        describe: Describe<T>,
        ask: Ask<T, R>,
    ) -> Replies<R> {
        self.send_for_step(None, client, calls, describe, ask)
    }

    /// If they are for a step that began at the given time, they go ahead of younger steps' calls, and of what has been
    /// sent since then.
    pub fn send_for_step<T: Send + 'static, R: Send + 'static>(
        self: &Arc<Self>,
        step_began: Option<Instant>,
        client: &Client,
        calls: Vec<T>,
        describe: Describe<T>,
        ask: Ask<T, R>,
    ) -> Replies<R> {
        let ((relay, replies), this, client) =
            (Replies::relayed(calls.len()), self.clone(), client.in_rounds());
        let place = step_began.unwrap_or(client.world().now());
        let length = step_began.map_or(SHORT_QUEUE, |_| ROUND_INSTALMENT);
        client.world().clone().spawn(async move {
            let world = client.world();
            let mut messages = by_host(&client, calls, describe).into_iter().peekable();
            let mut last_long: Option<Duration> = None;
            while let Some(first) = messages.next() {
                let trip = first.round_trip.filter(|_| first.bytes >= LONG_CALL_BYTES);
                // A nearer host's long reply would catch up with the last one.
                let gap = std::mem::replace(&mut last_long, trip).zip(trip).map(|(last, trip)| last - trip);
                let _turn = this.link.turn(place).await;
                this.wait_for_room(&client, gap).await;

                let rate = link_bytes_per_s(&client);
                let most = if trip.is_some() { 0 } else { (rate * length.as_secs_f64()) as usize };
                let HostCalls { mut bytes, mut calls, .. } = first;
                while let Some(next) = messages.next_if(|_| bytes < most) {
                    bytes += next.bytes;
                    calls.extend(next.calls);
                }
                *this.last.lock() = Some((world.now(), Duration::from_secs_f64(bytes as f64 / rate)));
                let (positions, instalment) = calls.into_iter().unzip();
                world.spawn(relay.pass_on(positions, ask(&client, instalment)));
            }
        });
        replies
    }

    /// A long call that follows another has a `gap`, which it waits in addition.
    async fn wait_for_room(&self, client: &Client, gap: Option<Duration>) {
        let (world, Some((asked, length))) = (client.world(), *self.last.lock()) else { return };
        if let Some(gap) = gap {
            return world.sleep_until(asked + length.div_f64(LONG_CALLS_SHARE) + gap).await;
        }
        let latest = asked + length.div_f64(LINK_SHARE_MIN);
        // Its messages are queued by tasks of their own, so they don't show at once.
        world.sleep_until(asked + length / 4).await;
        while world.now() < latest
            && let Some(excess) = client.net().backlog(Class::Call).checked_sub(SHORT_QUEUE)
        {
            world.sleep_until(latest.min(world.now() + excess + SHORT_QUEUE / 10)).await;
        }
    }
}

/// Calls that will share a message.
struct HostCalls<T> {
    round_trip: Option<Duration>,
    bytes: usize,
    /// Each with its position.
    calls: Vec<(usize, T)>,
}

/// The farthest hosts come first. One host's calls stay together, up to the size of a long call.
fn by_host<T>(client: &Client, calls: Vec<T>, describe: Describe<T>) -> Vec<HostCalls<T>> {
    let mut calls =
        Vec::from_iter(calls.into_iter().enumerate().map(|call| (client.owner(describe(&call.1).0), call)));
    calls.sort_by_key(|&(host, _)| host);
    let (mut messages, mut last_host) = (Vec::<HostCalls<T>>::new(), None);
    for (host, call) in calls {
        let ((part, bytes), is_same_host) =
            (describe(&call.1), std::mem::replace(&mut last_host, host) == host);
        match messages.last_mut().filter(|last| is_same_host && last.bytes + bytes < LONG_CALL_BYTES) {
            Some(last) => {
                last.bytes += bytes;
                last.calls.push(call);
            }
            None => {
                messages.push(HostCalls { round_trip: client.round_trip(part), bytes, calls: vec![call] })
            }
        }
    }
    messages.sort_by_key(|message| Reverse(message.round_trip));
    messages
}

/// A message's reply is about as large as it is, so the narrower direction counts.
fn link_bytes_per_s(client: &Client) -> f64 {
    client.net().uplink_bytes_per_s().min(client.net().downlink_bytes_per_s()) as f64
}
