//! A trainer asks for no more at once than its link carries well within a call's deadline.
//!
//! Steps are sized so that a round usually fits. But a step is at least one sequence, and several overlap. So the
//! trainer keeps a round's rows until the link has room, and asks for a large one in instalments.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{CallPacer, Client, Gradient, GradientAck, InputGradient, Replies};
use hivemesh_ids::PartId;
use hivemesh_net::Class;

use crate::pacing::OldestFirst;

/// The last of an instalment's messages waits this long in the pacer, which leaves it time for a resend. A usual round
/// of `tiny` is one instalment.
const INSTALMENT_TIME: Duration = Duration::from_millis(300);
/// A reply this long fills much of a router's queue, so two that meet there are both cut, and each needs a round trip more.
/// Such a call is an instalment by itself, and does all its waiting before its deadline begins to run.
const LONG_CALL_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Instalments {
    pacer: CallPacer,
    link: OldestFirst,
}

impl Instalments {
    /// Has `ask` make the calls, each of which `describe` gives a part and a size in bytes.
    pub fn send<T: Send + 'static, R: Send + 'static>(
        self: &Arc<Self>,
        client: &Client,
        calls: Vec<T>,
        describe: fn(&T) -> (PartId, usize),
        ask: fn(&Client, Option<&CallPacer>, Vec<T>) -> Replies<R>,
    ) -> Replies<R> {
        self.send_for_step(client.world().now(), client, calls, describe, ask)
    }

    /// The same, ahead of younger steps' calls, and of what has been sent since this one began.
    pub fn send_for_step<T: Send + 'static, R: Send + 'static>(
        self: &Arc<Self>,
        step_began: Instant,
        client: &Client,
        calls: Vec<T>,
        describe: fn(&T) -> (PartId, usize),
        ask: fn(&Client, Option<&CallPacer>, Vec<T>) -> Replies<R>,
    ) -> Replies<R> {
        let bytes: usize = calls.iter().map(|call| describe(call).1).sum();
        let has_room = self.link.is_free() && self.pacer.wait(client.world().now()).is_zero();
        if calls.is_empty() || has_room && bytes <= instalment_bytes(client) {
            return ask(client, Some(&self.pacer), calls);
        }
        let ((relay, replies), this, client) = (Replies::relayed(calls.len()), self.clone(), client.clone());
        client.world().clone().spawn(async move {
            let world = client.world();
            // The farthest hosts come first, and each one's calls stay together.
            let mut calls = Vec::from_iter(calls.into_iter().enumerate());
            calls.sort_by_cached_key(|(_, call)| Reverse(client.round_trip(describe(call).0)));
            let mut calls = calls.into_iter().peekable();
            let mut last_long: Option<Duration> = None;
            while let Some((part, bytes)) = calls.peek().map(|(_, call)| describe(call)) {
                let _turn = this.link.turn(step_began).await;
                let trip = client.round_trip(part).filter(|_| bytes >= LONG_CALL_BYTES);
                if let Some((last_trip, trip)) = std::mem::replace(&mut last_long, trip).zip(trip) {
                    // A nearer host's reply would catch up with the last one.
                    world.sleep(this.pacer.until_drained(world.now()) + last_trip.saturating_sub(trip)).await;
                    world.sleep(client.net().backlog(Class::Call).min(INSTALMENT_TIME)).await;
                }
                world.sleep(this.pacer.wait(world.now())).await;
                let (mut taken, most) = (0, if trip.is_some() { 0 } else { instalment_bytes(&client) });
                let mut fits = |(_, call): &(usize, T)| {
                    taken += describe(call).1;
                    taken - describe(call).1 <= most
                };
                let (positions, instalment) = std::iter::from_fn(|| calls.next_if(&mut fits)).unzip();
                world.spawn(relay.pass_on(positions, ask(&client, Some(&this.pacer), instalment)));
            }
        });
        replies
    }

    pub fn send_gradients(
        self: &Arc<Self>,
        client: &Client,
        gradients: Vec<Gradient>,
    ) -> Replies<GradientAck<InputGradient>> {
        let describe = |gradient: &Gradient| (gradient.ticket.part, gradient.payload.wire_bytes());
        self.send(client, gradients, describe, Client::backward_paced)
    }
}

fn instalment_bytes(client: &Client) -> usize {
    (CallPacer::bytes_per_s(client) * INSTALMENT_TIME.as_secs_f64()) as usize
}
