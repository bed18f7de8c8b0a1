//! QUIC connections to peers: handshakes, paths, loss recovery and timers. It knows nothing of calls or of NAT types.

mod connection;
mod connections;
mod contacts;
mod dial;
mod handshake;
mod lifecycle;
mod liveness;
mod paths;
mod receive;
mod referrals;
mod route_proof;
mod silent_addresses;
mod tail_loss;
mod transmit;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_world::{Meter, Rng, Socket, World};
use rand::Rng as _;
use rand::seq::IteratorRandom;

pub use connection::Connection;
pub use contacts::LearnOutcome;
pub use dial::{DialTarget, DialWaiter, NextDial};
pub use handshake::Compatibility;
pub use lifecycle::CloseReason;
pub use receive::Received;
pub use route_proof::Origin;

use crate::handles::ConnectionNumber;
use crate::link::Link;
use crate::online::OnlineTracker;
use crate::pace::{LeakyBucket, Witnesses};
use crate::peers::{OwnContact, Peers};
use crate::quic::{self, AckFeed};
use crate::{Contact, Flows, NetConfig, TlsSetupError};
use connections::ConnectionTable;
use dial::DialQueue;
use handshake::Negotiation;
use silent_addresses::SilentAddresses;
use transmit::SentBurst;

/// One is enough, unless its ping is lost.
const WITNESSES_PINGED: usize = 3;

/// The layers above are handed this with each event. They use its public parts through those parts' own methods.
pub struct Transport {
    pub now: Instant,
    pub rng: Rng,
    pub link: Link,
    pub peers: Peers,
    pub connections: ConnectionTable,

    negotiation: Negotiation,
    dial_queue: DialQueue,
    /// The addresses that are being dialled only to reach some member.
    referable: BTreeSet<SocketAddr>,
    silent_addresses: SilentAddresses,
    online: OnlineTracker,
    /// Limits how often we ask others for a silent peer's contact.
    contact_queries: LeakyBucket,
    acks: AckFeed,
    /// Kept only so that it need not be allocated again.
    burst: SentBurst,
}

impl Transport {
    pub fn new(world: &World, socket: Arc<dyn Socket>, config: NetConfig) -> Result<Self, TlsSetupError> {
        let (now, mut rng, acks) = (world.now(), world.rng(), AckFeed::default());
        let (endpoint, client_config) =
            quic::endpoint(&config, &acks, world, &mut rng).map_err(|why| TlsSetupError(why.to_string()))?;
        Ok(Self {
            now,
            peers: Peers::new(OwnContact::new(&config, rng.random(), socket.local_addr(), now, world.wall())),
            link: Link::new(socket, &config.secret, now),
            connections: ConnectionTable::new(endpoint, client_config, config.connections_max),
            negotiation: Negotiation::new(config.version, config.founding),
            dial_queue: DialQueue::new(now),
            referable: BTreeSet::new(),
            silent_addresses: SilentAddresses::default(),
            online: OnlineTracker::new(now, world.wall(), rng.random()),
            contact_queries: LeakyBucket::new(now),
            acks,
            burst: SentBurst::default(),
            rng,
        })
    }

    pub fn tick_link(&mut self, lag: Duration, meter: &Meter) {
        let mut witnesses = Witnesses::default();
        for connection in self.connections.values_mut() {
            connection.transfers.choke.testify(self.now, &mut witnesses);
            witnesses.dialled_were_late |=
                connection.quic.side().is_client() && connection.transfers.choke.was_late(self.now);
            if connection.is_deaf(self.now) {
                self.link.doubt_source(connection.route());
            }
        }
        let sufferers = || self.connections.values().filter(|one| one.transfers.choke.has_suffered(self.now));
        let mut members = sufferers().filter_map(|one| Some(self.peers.member_behind(one.peer()?)));
        witnesses.is_one_caller = members.next().is_some_and(|first| members.all(|other| other == first))
            && sufferers().any(|one| one.transfers.choke.has_had_long_reply);
        drop(members);
        self.seek_witnesses();
        let was_uplink_full = self.link.tick(self.now, lag, witnesses, meter);
        if was_uplink_full {
            // Our own link caused the losses that lowered these ceilings.
            self.connections
                .values_mut()
                .for_each(|connection| connection.transfers.set_ceiling(f64::INFINITY));
        }
    }

    /// While every peer that is heard has had packets queued or lost, pings some that are idle. If the queue isn't in this node's uplink, they
    /// show that before its estimate falls.
    fn seek_witnesses(&mut self) {
        let now = self.now;
        let chokes = || self.connections.values().map(|one| &one.transfers.choke);
        // One peer alone can't take the estimate far down.
        if chokes().filter(|choke| choke.was_late(now)).count() > 1
            && !chokes().any(|choke| choke.was_just_spared(now))
            && self.link.up.has_sent_a_sample(now)
        {
            let is_idle = |one: &Connection| !one.transfers.choke.has_suffered(now) && !one.is_awaiting_ack();
            for number in self.sample_connections(WITNESSES_PINGED, is_idle) {
                self.connections.get_mut(number).into_iter().for_each(|connection| connection.quic.ping());
                self.connections.mark_dirty(number);
            }
        }
    }

    /// The connection that new calls to this peer use.
    pub fn connection_to(&self, id: PeerId) -> Option<&Connection> {
        self.connections.get(self.peers.get(id)?.connection()?)
    }

    pub fn round_trip(&self, id: PeerId) -> Option<Duration> {
        let current = self.connection_to(id).map(|connection| connection.rtt().smoothed());
        current.or_else(|| self.peers.get(id)?.last_rtt())
    }

    /// Draws up to `count` established connections that are answering and satisfy `is_chosen`.
    pub fn sample_connections(
        &mut self,
        count: usize,
        is_chosen: impl Fn(&Connection) -> bool,
    ) -> Vec<ConnectionNumber> {
        let live = self.connections.select(|other| other.is_live(self.now) && is_chosen(other));
        live.into_iter().choose_multiple(&mut self.rng, count)
    }

    pub fn flows(&self) -> Flows {
        let working =
            self.connections.values().filter(|other| other.is_live(self.now) && !other.is_relayed());
        let is_open = |contact: &Contact| contact.open_addresses().any(|open| self.has_family_of(open));
        let open = self.peers.iter().filter(|(_, peer)| peer.contact().is_some_and(is_open));
        Flows { working: working.count(), unanswered: open.filter(|&(id, _)| self.is_silent(id)).count() }
    }
}
