//! Whether a peer is really where its packets seem to come from.
//!
//! A connection follows its peer's last authentic packet, whose source address can be forged. So, as in QUIC's path
//! validation, a nonce is sent by the new route alone, and the peer must repeat it inside the connection. Until then
//! that route is sent little more than has come by it.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use rand::Rng as _;

use super::Transport;
use crate::handles::ConnectionNumber;
use crate::limits::QUIC_PACKET_BYTES;
use crate::pace::LeakyBucket;
use crate::wire::envelope::{Packet, Route};
use crate::wire::message::ControlMessage;
use crate::{Purpose, network_of};

/// QUIC's limit on amplification.
const CREDIT_PER_BYTE: f64 = 3.0;
/// So that a newcomer's first answers don't wait. It is earned back at a rate at which no connection stalls for good.
const FREE_BYTES: f64 = 16_000.0;
const FREE_BYTES_PER_S: f64 = 1_000.0;
const CHALLENGE_EVERY: Duration = Duration::from_millis(200);
/// Answers may be this far ahead of that pace.
const ANSWERS_BURST: Duration = Duration::from_millis(600);

/// A nonce has this many random bytes. The rest are a tag that only the connection's two ends can make.
const RANDOM_BYTES: usize = 5;

/// The nonce, with its tag written over its end.
fn tagged(quic: &quinn_proto::Connection, mut nonce: [u8; 8]) -> [u8; 8] {
    let (random, tag) = nonce.split_at_mut(RANDOM_BYTES);
    // Without keys it stays untagged, and is answered from the share that strangers can use up.
    let _untagged = quic.crypto_session().export_keying_material(tag, b"hivemesh challenge", random);
    nonce
}

/// The addresses of a route's next hop and of its end. A NAT may change a port at any time.
type Hops = (IpAddr, IpAddr);

fn hops(route: Route) -> Hops {
    (route.next_hop().ip(), route.remote().ip())
}

/// Who counts as one, where keys can't, since they cost nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// With personal invites: a member and its pure clients.
    Member(PeerId),
    /// In an open run: see [`network_of`].
    Network(IpAddr),
}

pub struct RouteProof {
    /// A handshake proves its route, unless it also went by another.
    proven: Option<Hops>,
    challenge: Option<Challenge>,
    /// The peer can draw many bytes only by asking for them, so nothing is held back until it has.
    is_limited: bool,
    reply_bytes: usize,
    credit_bytes: f64,
    credited_at: Instant,
    /// The peer's challenges that were answered: those without a true tag, and the rest.
    answers: [LeakyBucket; 2],
}

struct Challenge {
    hops: Hops,
    nonce: [u8; 8],
    sent: Instant,
}

impl RouteProof {
    pub fn new(route: Route, now: Instant) -> Self {
        Self {
            proven: Some(hops(route)),
            challenge: None,
            is_limited: false,
            reply_bytes: 0,
            credit_bytes: FREE_BYTES,
            credited_at: now,
            answers: [LeakyBucket::new(now), LeakyBucket::new(now)],
        }
    }

    /// `None` stands for the way through some other member.
    pub fn note_handshake_by(&mut self, route: Option<Route>) {
        self.proven.take_if(|proven| route.map(hops) != Some(*proven));
    }

    /// One packet can ask for a long reply, or for dozens of short ones.
    pub fn note_reply(&mut self, bytes: usize) {
        self.reply_bytes = self.reply_bytes.saturating_add(bytes);
        self.is_limited |= bytes > QUIC_PACKET_BYTES || self.reply_bytes > FREE_BYTES as usize;
    }

    fn covers(&self, route: Route) -> bool {
        self.proven == Some(hops(route))
    }

    pub fn received(&mut self, route: Route, bytes: usize) {
        self.credit_bytes += if self.covers(route) { 0.0 } else { CREDIT_PER_BYTE * bytes as f64 };
    }

    pub fn sent(&mut self, now: Instant, route: Route, bytes: usize) {
        if self.is_limited && !self.covers(route) {
            (self.credit_bytes, self.credited_at) = (self.credit(now) - bytes as f64, now);
        }
    }

    /// How long until it is worth trying to send data again.
    pub fn wait(&self, now: Instant, route: Route) -> Duration {
        if self.covers(route) || self.credit(now) > 0.0 { Duration::ZERO } else { CHALLENGE_EVERY }
    }

    fn credit(&self, now: Instant) -> f64 {
        let earned = FREE_BYTES_PER_S * (now - self.credited_at).as_secs_f64();
        (self.credit_bytes + earned).min(FREE_BYTES).max(self.credit_bytes)
    }
}

impl Transport {
    /// Does nothing if the connection's route is proven, or has just been challenged.
    pub fn challenge_route(&mut self, number: ConnectionNumber) {
        let Some(connection) = self.connections.get_mut(number).filter(|known| known.peer().is_some()) else {
            return;
        };
        let (route, proof) = (connection.route(), &mut connection.path.proof);
        let last = proof.challenge.as_ref().filter(|last| last.hops == hops(route));
        if proof.covers(route) || last.is_some_and(|last| self.now - last.sent < CHALLENGE_EVERY) {
            return;
        }
        let nonce = last.map_or_else(|| tagged(&connection.quic, self.rng.random()), |last| last.nonce);
        proof.challenge = Some(Challenge { hops: hops(route), nonce, sent: self.now });
        let from = self.peers.own().id();
        self.link.send(self.now, route, Packet::Challenge { from, nonce }, Purpose::Relay);
    }

    /// The answer goes by this node's own connection, so it proves nothing for someone who has forged our address.
    ///
    /// Any member can write a challenge in `from`'s name, and some from its address. Answers to a flood of those would leave no stream for other
    /// control messages, so they are rationed, and in such a way that the true ones keep their share.
    pub fn on_challenge(&mut self, from: PeerId, nonce: [u8; 8]) {
        let Some(peer) = self.peers.get(from) else { return };
        let Some(number) = peer.connection() else { return };
        let mut connections = peer.all_connections().filter_map(|number| self.connections.get(number));
        let is_true = connections.any(|known| known.peer().is_some() && tagged(&known.quic, nonce) == nonce);
        let Some(path) = self.connections.get_mut(number).map(|known| &mut known.path) else { return };
        let answers = &mut path.proof.answers[usize::from(is_true)];
        if answers.queue(self.now) < ANSWERS_BURST {
            answers.charge(self.now, 1, 1.0 / CHALLENGE_EVERY.as_secs_f64());
            self.connections.send_control(number, &ControlMessage::ChallengeAnswer(nonce));
        }
    }

    /// Returns the connection whose route is now proven. It may be the peer's other one, if both dialled at once.
    pub fn on_challenge_answer(&mut self, peer: PeerId, nonce: [u8; 8]) -> Option<ConnectionNumber> {
        self.peers.get(peer)?.all_connections().find(|&number| {
            let Some(connection) = self.connections.get_mut(number) else { return false };
            let proof = &mut connection.path.proof;
            let Some(challenge) = proof.challenge.take_if(|challenge| challenge.nonce == nonce) else {
                return false;
            };
            // A proof earns nothing, or a peer with two true routes could turn one allowance after another on a third.
            (proof.proven, proof.credit_bytes) = (Some(challenge.hops), proof.credit_bytes.min(FREE_BYTES));
            self.connections.mark_dirty(number);
            true
        })
    }

    /// `None` in an open run for a peer that is reached through a relay, which could name any address.
    pub fn origin_of(&self, peer: PeerId) -> Option<Origin> {
        if self.peers.policy().invite_only {
            return Some(Origin::Member(self.peers.member_behind(peer)));
        }
        let connection = self.connection_to(peer)?;
        let route @ Route::Direct(address) = connection.route() else { return None };
        connection.path.proof.covers(route).then(|| Origin::Network(network_of(address.ip())))
    }
}
