//! The queue of peers to dial, which is drained at a rate that the uplink can bear.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use hivemesh_ids::PeerId;

use super::Transport;
use super::connection::Handshake;
use crate::DialError;
use crate::handles::{CallNumber, ConnectionNumber};
use crate::limits::{QUEUE_PROBING, REDIAL_PERIOD, SIMULTANEOUS_DIAL_WINDOW};
use crate::pace::LeakyBucket;
use crate::wire::envelope::{HandshakeMac, Route};

/// All that the dialling side sends in a handshake, as measured.
const HANDSHAKE_BYTES: usize = 3300;
/// The share of the uplink for dials that a call is waiting for.
const NEEDED_SHARE: f64 = 0.75;
/// The share of the uplink for dials that are made ahead of need.
const WARMING_SHARE: f64 = 0.25;
/// With this many dials queued, sending each twice would delay more than it saves. They take half a second on the
/// slowest link.
const URGENT_DIALS_MAX: usize = 64;
/// With this many queued, which take a second on the slowest link, it is worth finding out whether the link is faster.
const PROBING_DIALS_MIN: usize = 256;
/// It leaves time for the rest of a probe's handshakes, which weigh twice what their first packets did.
const PROBE_PERIOD: Duration = Duration::from_millis(640);
/// The connections that are pinged behind a probe. They are always the oldest, whose round trips are best known.
const PROBE_PINGS: usize = 8;

pub type DialWaiter = oneshot::Sender<Result<PeerId, DialError>>;

pub(super) struct PendingDial {
    pub target: DialTarget,
    /// That of the first packet, which a refusal must quote.
    pub mac: Option<HandshakeMac>,
}

pub enum DialTarget {
    Peer(PeerId),
    /// Whichever member is at an address.
    Address(DialWaiter),
}

pub(super) struct DialQueue {
    needed: BTreeSet<PeerId>,
    warming: BTreeSet<PeerId>,
    /// A dial is charged for its whole handshake at once, because the later packets can't be held back.
    bucket: LeakyBucket,
    next_probe: Instant,
}

pub enum NextDial {
    Now(DueDial),
    NotBefore(Instant),
}

#[derive(Clone, Copy)]
pub struct DueDial {
    pub peer: PeerId,
    pub urgent: bool,
    uplink_share: f64,
}

impl DialQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            needed: BTreeSet::new(),
            warming: BTreeSet::new(),
            bucket: LeakyBucket::new(now),
            next_probe: now,
        }
    }

    fn next(&mut self, now: Instant, is_probing: bool) -> Option<NextDial> {
        if self.needed.is_empty() && self.warming.is_empty() {
            return None;
        }
        let wait = self.bucket.wait(now);
        if !wait.is_zero() && !is_probing {
            return Some(NextDial::NotBefore(now + wait));
        }
        Some(NextDial::Now(match self.needed.pop_first() {
            Some(peer) => {
                DueDial { peer, urgent: self.needed.len() < URGENT_DIALS_MAX, uplink_share: NEEDED_SHARE }
            }
            None => DueDial { peer: self.warming.pop_first()?, urgent: false, uplink_share: WARMING_SHARE },
        }))
    }
}

impl Transport {
    /// Connects ahead of need, or keeps an existing connection open for longer.
    pub fn warm(&mut self, id: PeerId) {
        if self.peers.why_not_callable(id).is_some() {
            return;
        }
        let Some(peer) = self.peers.mark_warm(id) else { return };
        match peer.connection().and_then(|number| self.connections.get_mut(number)) {
            Some(connection) => connection.last_used = self.now,
            None => drop(self.dial_queue.warming.insert(id)),
        }
    }

    /// Has the peer dialled, and keeps `call` until that has succeeded or failed.
    pub fn dial_for(&mut self, id: PeerId, call: CallNumber) {
        self.peers.add_waiting(self.now, id, call);
        let dial = self.peers.get(id).and_then(|peer| peer.dial());
        let Some((number, connection)) = dial.zip(dial.and_then(|dial| self.connections.get_mut(dial)))
        else {
            self.dial_queue.needed.insert(id);
            return;
        };
        connection.handshake.urgent = true;
        // However seldom the dial is being repeated, each call gets a try of its own.
        let soonest = (connection.path.last_sent + REDIAL_PERIOD).max(self.now);
        connection.path.probe_due = connection.path.probe_due.map(|due| due.min(soonest));
        self.connections.update_timer(number);
    }

    /// Paced handshakes never fill the uplink, so they can't show that it is faster than it is taken for. A long queue
    /// therefore sends a burst now and then.
    pub fn next_dial(&mut self) -> Option<NextDial> {
        let is_due =
            self.dial_queue.needed.len() >= PROBING_DIALS_MIN && self.now >= self.dial_queue.next_probe;
        let has_room = self.link.up.delay(self.now, 0) < QUEUE_PROBING
            && self.dial_queue.bucket.queue(self.now) < PROBE_PERIOD
            && !self.link.is_backing_off();
        if is_due && !has_room {
            self.end_probe();
        }
        self.dial_queue.next(self.now, is_due && has_room)
    }

    /// A stranger's answer doesn't tell when the burst had left, since its round trip is unknown.
    fn end_probe(&mut self) {
        self.dial_queue.next_probe = self.now + PROBE_PERIOD.max(self.dial_queue.bucket.queue(self.now));
        self.link.up.mark_backlogged(self.now, self.now);
        let live = self.connections.iter().filter(|(_, connection)| connection.is_live(self.now));
        let oldest =
            Vec::from_iter(live.take(PROBE_PINGS).map(|(number, connection)| (number, connection.route())));
        for (number, route) in oldest {
            self.ping_over(number, &[route]);
        }
    }

    pub fn charge_dial(&mut self, dial: DueDial) {
        let bytes = if dial.urgent { 2 * HANDSHAKE_BYTES } else { HANDSHAKE_BYTES };
        self.dial_queue.bucket.charge(self.now, bytes, self.link.up.rate() * dial.uplink_share);
    }

    /// Sends the first packet of a handshake.
    pub fn connect(&mut self, route: Route, target: DialTarget, urgent: bool) -> Option<ConnectionNumber> {
        let is_bootstrap = matches!(target, DialTarget::Address(_));
        let failed_dials = match target {
            DialTarget::Peer(id) => self.peers.get(id).map_or(0, |peer| peer.failed_dials()),
            DialTarget::Address(_) => 0,
        };
        let dial = Some(Box::new(PendingDial { target, mac: None }));
        let number = self.connections.connect(
            self.now,
            route,
            Handshake { dial, urgent, failed_dials, is_bootstrap, ..Handshake::default() },
        )?;
        self.flush(number);
        Some(number)
    }

    /// The peer that has just been heard from at this address, which therefore needs no dial.
    pub fn live_peer_at(&self, address: SocketAddr) -> Option<PeerId> {
        let is_recent = |received: Instant| self.now - received < SIMULTANEOUS_DIAL_WINDOW;
        (self.connections.values().filter(|connection| connection.route() == Route::Direct(address)))
            .find_map(|connection| {
                connection.peer().filter(|_| connection.path.last_received.is_some_and(is_recent))
            })
    }
}
