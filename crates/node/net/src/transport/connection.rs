//! One QUIC connection, and the state that is kept beside it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use quinn_proto::{ConnectionHandle, Dir, ReadError, StreamId};

use super::dial::PendingDial;
use super::route_proof::RouteProof;
use super::tail_loss::UnackedTails;
use crate::Purpose;
use crate::calls::PerConnection;
use crate::contact::RelayPath;
use crate::limits::{ACK_DELAY, QUEUE_PROBING, REDIAL_PERIOD};
use crate::pace::{Rtt, TransferPacer};
use crate::wire::envelope::Route;

/// Twice the largest control message, which is a `Hello` with IPv6 relays.
const CONTROL_MESSAGE_BYTES_MAX: usize = 512;
/// The least time between two probes of all of a silent peer's routes.
const PATH_PROBE_PERIOD_MIN: Duration = Duration::from_millis(700);
/// After this many failed dials the wait is longer than a dial lasts, so each sends its packets only once.
const REDIAL_DOUBLINGS_MAX: u8 = 4;

pub struct Connection {
    pub quic: quinn_proto::Connection,
    /// The layer above keeps this here. Its fields are private to that layer.
    pub calls: PerConnection,
    pub transfers: TransferPacer,
    /// When it last carried a call, or was asked to stay open.
    pub last_used: Instant,
    /// That of its latest message, under which its packets are counted.
    pub purpose: Purpose,

    pub(super) handle: ConnectionHandle,
    pub(super) opened: Instant,
    pub(super) handshake: Handshake,
    pub(super) path: PathState,
    pub(super) sending: Sending,
    /// The part of each control message that has arrived so far, and when its stream was opened.
    control_streams: Vec<(StreamId, Vec<u8>, Instant)>,
}

#[derive(Default)]
pub(super) struct Handshake {
    /// Known once the handshake is complete.
    pub peer: Option<PeerId>,
    /// Present from when we dial until the handshake is complete.
    pub dial: Option<Box<PendingDial>>,
    /// Our first packets, kept for retransmission until the handshake is complete.
    pub first_flight: Vec<Vec<u8>>,
    /// A call is waiting, so each handshake packet is sent twice.
    pub urgent: bool,
    /// How many dials to this peer have failed in a row. Each makes this one cheaper.
    pub failed_dials: u8,
    /// It was dialled by its address alone, as the node that a newcomer joins through is.
    pub is_bootstrap: bool,
    /// The peer's `Hello` has arrived. No request is served before that.
    pub greeted: bool,
    /// It is a stranger's dial that came by this path, although this node counts as open.
    pub missed_via: Option<RelayPath>,
}

/// Which way packets go, and whether that way works.
pub(super) struct PathState {
    pub route: Route,
    pub proof: RouteProof,
    pub rtt: Rtt,
    pub last_received: Option<Instant>,
    pub last_sent: Instant,
    /// When we sent the first ack-eliciting packet since we last received one.
    pub unanswered_since: Option<Instant>,
    /// The same, since any of our packets was last acknowledged.
    pub unacked_since: Option<Instant>,
    /// When to probe all routes, if nothing arrives by then.
    pub probe_due: Option<Instant>,
    pub hole_punch: Option<HolePunch>,
    /// The address that we last reported to the peer as its own.
    pub reported_address: Option<SocketAddr>,
    /// The stream of the newest `ObservedAddress` from the peer.
    pub newest_observation: Option<StreamId>,
    pub last_dial_back: Option<Instant>,
}

/// The next attempt to replace a relayed route with a direct one.
#[derive(Clone, Copy)]
pub(super) struct HolePunch {
    pub due: Instant,
    pub attempts: usize,
}

#[derive(Default)]
pub(super) struct Sending {
    /// Ack-eliciting packets received since we last sent.
    pub unacknowledged: u8,
    /// When to send what QUIC has ready.
    pub flush_due: Option<Instant>,
    /// The next burst is followed by parity.
    pub with_parity: bool,
    /// Whether all that has been written for the next burst can wait for QUIC to repair it. `None` if nothing has.
    pub is_patient: Option<bool>,
    pub tails: UnackedTails,
    /// Whether the table lists this connection as having packets to send, and when its timer is set for.
    pub dirty: bool,
    pub timer: Option<Instant>,
}

/// The peer has broken the protocol.
pub struct Misbehaviour;

impl Connection {
    pub(super) fn new(
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        handshake: Handshake,
        route: Route,
        now: Instant,
    ) -> Self {
        Self {
            quic,
            calls: PerConnection::default(),
            transfers: TransferPacer::new(now),
            last_used: now,
            purpose: Purpose::Dht,
            handle,
            opened: now,
            handshake,
            path: PathState {
                route,
                proof: RouteProof::new(route, now),
                rtt: Rtt::new(now),
                last_received: None,
                last_sent: now,
                unanswered_since: None,
                unacked_since: None,
                probe_due: None,
                hole_punch: None,
                reported_address: None,
                newest_observation: None,
                last_dial_back: None,
            },
            sending: Sending::default(),
            control_streams: Vec::new(),
        }
    }

    /// Known once the handshake is complete.
    pub fn peer(&self) -> Option<PeerId> {
        self.handshake.peer
    }

    pub fn is_greeted(&self) -> bool {
        self.handshake.greeted
    }

    pub fn route(&self) -> Route {
        self.path.route
    }

    pub fn is_relayed(&self) -> bool {
        matches!(self.path.route, Route::Relayed(_))
    }

    pub fn rtt(&self) -> &Rtt {
        &self.path.rtt
    }

    /// How long an acknowledgement may take before we suspect a loss. It is shorter than QUIC's probe timeout.
    pub fn ack_timeout(&self) -> Duration {
        if self.path.last_received.is_none() || self.handshake.dial.is_some() {
            return REDIAL_PERIOD;
        }
        self.path.rtt.smoothed() * 17 / 16 + ACK_DELAY * 3
    }

    pub(super) fn is_unanswered_dial(&self) -> bool {
        self.handshake.dial.is_some() && self.path.last_received.is_none()
    }

    pub fn is_awaiting_ack(&self) -> bool {
        self.path.unanswered_since.is_some()
    }

    /// Whether a packet and its retransmission have both gone unanswered.
    pub fn is_silent(&self, now: Instant) -> bool {
        self.path.unanswered_since.is_some_and(|since| now - since > self.patience())
    }

    /// Whether they have gone unacknowledged, though the peer may still be sending.
    pub fn is_deaf(&self, now: Instant) -> bool {
        self.path.unacked_since.is_some_and(|since| now - since > self.patience())
    }

    /// Whether its route has had all that it may until the peer has shown that it is there.
    pub fn awaits_route_proof(&self, now: Instant) -> bool {
        !self.path.proof.wait(now, self.route()).is_zero()
    }

    /// QUIC is being given a reply of this size.
    pub fn note_reply(&mut self, bytes: usize) {
        self.path.proof.note_reply(bytes);
    }

    pub fn age(&self, now: Instant) -> Duration {
        now - self.opened
    }

    pub fn missed_via(&self) -> Option<RelayPath> {
        self.handshake.missed_via
    }

    fn patience(&self) -> Duration {
        self.ack_timeout() * 2 + QUEUE_PROBING * 2
    }

    /// Since when QUIC may have been keeping bytes that wait for a `Hello`, or for the start of a control message.
    pub fn unread_since(&self) -> Option<Instant> {
        let control = self.control_streams.first().map(|&(.., opened)| opened);
        if self.peer().is_some() && !self.is_greeted() { Some(self.opened) } else { control }
    }

    /// Whether it is established and not silent.
    pub fn is_live(&self, now: Instant) -> bool {
        self.peer().is_some() && !self.is_silent(now)
    }

    /// Has the next burst followed by parity.
    pub fn request_parity(&mut self) {
        self.sending.with_parity = true;
    }

    /// A burst of nothing but patient messages has no tail kept.
    pub fn note_written(&mut self, is_patient: bool) {
        self.sending.is_patient = Some(is_patient && self.sending.is_patient != Some(false));
    }

    /// Notes an `ObservedAddress`, and returns whether it is the newest. One that was sent to an address which we had
    /// left is retransmitted, and so arrives after its successor.
    pub fn is_newest_observation(&mut self, stream: StreamId) -> bool {
        self.path.newest_observation = self.path.newest_observation.max(Some(stream));
        self.path.newest_observation == Some(stream)
    }

    /// Returns the control messages that are now complete, each with its stream.
    pub fn read_control_streams(&mut self, now: Instant) -> Result<Vec<(StreamId, Vec<u8>)>, Misbehaviour> {
        let (mut complete, mut is_oversized) = (Vec::new(), false);
        if self.peer().is_none() {
            return Ok(complete);
        }
        while let Some(id) = self.quic.streams().accept(Dir::Uni) {
            self.control_streams.push((id, Vec::new(), now));
        }
        self.control_streams.retain_mut(|(id, bytes, _)| {
            let mut stream = self.quic.recv_stream(*id);
            let Ok(mut chunks) = stream.read(true) else { return false };
            while bytes.len() <= CONTROL_MESSAGE_BYTES_MAX {
                match chunks.next(CONTROL_MESSAGE_BYTES_MAX) {
                    Ok(Some(chunk)) => bytes.extend_from_slice(&chunk.bytes),
                    Ok(None) => {
                        complete.push((*id, std::mem::take(bytes)));
                        return false;
                    }
                    Err(error) => return error == ReadError::Blocked,
                }
            }
            is_oversized = true;
            false
        });
        if is_oversized { Err(Misbehaviour) } else { Ok(complete) }
    }

    pub(super) fn expect_ack(&mut self, now: Instant) {
        self.path.unanswered_since.get_or_insert(now);
        self.path.unacked_since.get_or_insert(now);
        // A relay is as likely to have died as the peer is, so a relayed connection probes sooner.
        let timeouts = match self.peer() {
            Some(_) => {
                if self.is_relayed() {
                    1
                } else {
                    2
                }
            }
            None => 1 << self.handshake.failed_dials.min(REDIAL_DOUBLINGS_MAX),
        };
        let due = now + (self.ack_timeout() * timeouts).max(PATH_PROBE_PERIOD_MIN);
        self.path.probe_due.get_or_insert(due);
    }

    pub(super) fn next_timeout(&mut self) -> Option<Instant> {
        let Self { quic, path, sending, .. } = self;
        let hole_punch = path.hole_punch.map(|punch| punch.due);
        [quic.poll_timeout(), sending.flush_due, sending.tails.due(), path.probe_due, hole_punch]
            .into_iter()
            .flatten()
            .min()
    }
}
