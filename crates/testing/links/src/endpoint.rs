use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::limits::{HEADER_BYTES, IN_FLIGHT_MAX, PACKET_BYTES_MAX, REORDER_HOLD, wire_bytes};
use crate::nat::Router;
use crate::path::milliseconds;
use crate::queue::Queue;
use crate::{Families, Host, Internet, Nat, address};

/// A machine's own line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub up_mbps: f64,
    pub down_mbps: f64,
    /// The depth of each direction's queue.
    pub queue_ms: f64,
    /// Larger packets, headers included, are silently dropped in both directions, as in a tunnel.
    pub mtu: usize,
    pub nat: Nat,
    pub families: Families,
    /// The router, if there is one, lets strangers' IPv6 packets in.
    pub ipv6_pinhole: bool,
    /// How many flows the router can keep, if there is one.
    pub table_size: Option<u32>,
    /// How often the machine's public address has changed.
    pub moves: u8,
}

impl Access {
    pub fn open(up_mbps: f64, down_mbps: f64) -> Self {
        Self {
            up_mbps,
            down_mbps,
            queue_ms: 200.0,
            mtu: PACKET_BYTES_MAX,
            nat: Nat::Open,
            families: Families::Ipv4,
            ipv6_pinhole: false,
            table_size: None,
            moves: 0,
        }
    }

    /// The host's public address in each of its families.
    pub fn addresses(self, host: Host) -> impl Iterator<Item = SocketAddr> {
        let both = [host.address(self.moves).into(), host.ipv6_address(self.moves)];
        both.into_iter().filter(move |&address| self.families.include(address))
    }

    /// Whether a router filters the packets of this address's family.
    pub fn filters(self, address: SocketAddr) -> bool {
        self.nat != Nat::Open && !(address.is_ipv6() && self.ipv6_pinhole)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Up,
    Down,
}

/// Goes with a packet from [`Endpoint::send`] to [`Endpoint::accept`] on `host`, as early as you like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub host: Host,
    pub from: SocketAddr,
    pub to: SocketAddr,
    /// When the packet reaches the receiver's router.
    pub arrives: Duration,
}

#[derive(Debug)]
pub struct Delivery<P> {
    pub from: SocketAddr,
    pub due: Duration,
    pub packet: P,
}

/// One machine's router, uplink and downlink, and the packets on their way to it.
#[derive(Debug)]
pub struct Endpoint<P> {
    host: Host,
    access: Access,
    rng: ChaCha8Rng,
    router: Router,
    overflows: u64,
    /// By the full uplink, and by the full downlink.
    dropped_bytes: [u64; 2],
    uplink: Queue,
    downlink: Queue,
    /// On ordinary paths, and on those under an override.
    lost_last: [bool; 2],
    accepted: u64,
    in_flight: BTreeMap<(Duration, u64), (Envelope, P)>,
    in_downlink: VecDeque<Delivery<P>>,
}

impl<P: AsRef<[u8]>> Endpoint<P> {
    /// `seed` decides which packets are lost and which ports the router picks.
    pub fn new(host: Host, access: Access, seed: u64) -> Self {
        Self {
            host,
            access,
            rng: ChaCha8Rng::seed_from_u64(seed),
            router: Router::default(),
            overflows: 0,
            dropped_bytes: [0; 2],
            uplink: Queue::default(),
            downlink: Queue::default(),
            lost_last: [false; 2],
            accepted: 0,
            in_flight: BTreeMap::new(),
            in_downlink: VecDeque::new(),
        }
    }

    pub fn access(&self) -> Access {
        self.access
    }

    /// A new address or kind of router forgets every mapping.
    pub fn set_access(&mut self, access: Access) {
        if (access.moves, access.nat) != (self.access.moves, self.access.nat) {
            self.router = Router::default();
        }
        self.access = access;
    }

    /// The packets that the router has dropped for want of room in its table, since the last call.
    pub fn take_overflows(&mut self) -> u64 {
        std::mem::take(&mut self.overflows)
    }

    /// The bytes that the link's queues have dropped since the last call, with a label for each direction.
    pub fn take_dropped_bytes(&mut self) -> [(&'static str, u64); 2] {
        let [up, down] = std::mem::take(&mut self.dropped_bytes);
        [("uplink", up), ("downlink", down)]
    }

    /// The address that the machine itself sees, which behind a router is of no use to anyone else.
    pub fn local_address(&self) -> SocketAddr {
        match self.access.nat {
            _ if self.access.families == Families::Ipv6 => self.host.ipv6_address(self.access.moves),
            Nat::Open => self.host.address(self.access.moves).into(),
            Nat::PortRestricted | Nat::Symmetric => address::PRIVATE.into(),
        }
    }

    /// What the machine sees in IPv4 and in IPv6.
    pub fn local_addresses(&self) -> [Option<SocketAddr>; 2] {
        [
            Some(self.local_address()).filter(SocketAddr::is_ipv4),
            self.access.addresses(self.host).find(SocketAddr::is_ipv6),
        ]
    }

    /// An envelope for each copy of the packet that gets across: none, one or two.
    pub fn send(
        &mut self,
        internet: &Internet,
        now: Duration,
        to: SocketAddr,
        payload_bytes: usize,
    ) -> impl Iterator<Item = Envelope> + use<P> {
        copies(self.cross(internet, now, to, payload_bytes, false))
    }

    /// As [`Endpoint::send`], but from another port, where nothing listens.
    pub fn send_aside(
        &mut self,
        internet: &Internet,
        now: Duration,
        to: SocketAddr,
        payload_bytes: usize,
    ) -> impl Iterator<Item = Envelope> + use<P> {
        copies(self.cross(internet, now, to, payload_bytes, true))
    }

    fn cross(
        &mut self,
        internet: &Internet,
        now: Duration,
        to: SocketAddr,
        payload_bytes: usize,
        aside: bool,
    ) -> Option<(Envelope, usize)> {
        let (host, bytes) = (Host::at(to), wire_bytes(to, payload_bytes));
        if bytes > self.access.mtu {
            return None;
        }
        let Access { up_mbps, queue_ms, nat, table_size, .. } = self.access;
        let mut from = self.access.addresses(self.host).find(|own| own.is_ipv6() == to.is_ipv6())?;
        if aside {
            from.set_port(address::ASIDE_PORT);
        } else if self.access.filters(to) {
            let port = self.router.map(nat, table_size, now, to, &mut self.rng);
            self.overflows += u64::from(port.is_none());
            from.set_port(port?);
        }
        let Some(departs) = self.uplink.offer(now, bytes, up_mbps, milliseconds(queue_ms)) else {
            self.dropped_bytes[0] += bytes as u64;
            return None;
        };
        let host = host.filter(|&host| !internet.blocks(self.host, host))?;

        let path_override = internet.spell_between(self.host, host);
        let path = path_override.unwrap_or(&internet.path);
        let lost = &mut self.lost_last[usize::from(path_override.is_some())];
        *lost = path.loses(*lost, &mut self.rng);
        if *lost {
            return None;
        }
        let mut arrives = departs
            + path.round_trip(internet.seed, self.host, host) / 2
            + path.jitter(internet.seed, self.host, host, departs);
        if self.rng.random::<f64>() < path.reorder {
            arrives += REORDER_HOLD + milliseconds(path.jitter_ms);
        }
        let copies = 1 + usize::from(self.rng.random::<f64>() < path.duplicate);
        Some((Envelope { host, from, to, arrives }, copies))
    }

    pub fn accept(&mut self, envelope: Envelope, packet: P) {
        if self.in_flight.len() < IN_FLIGHT_MAX {
            self.accepted += 1;
            self.in_flight.insert((envelope.arrives, self.accepted), (envelope, packet));
        }
    }

    /// When to call [`Endpoint::deliver`] next, unless something else is accepted first.
    pub fn next_due(&self) -> Option<Duration> {
        self.in_downlink.front().map(|delivery| delivery.due).or_else(|| {
            let (envelope, packet) = self.in_flight.values().next()?;
            Some(self.downlink.finish(
                envelope.arrives,
                wire_bytes(envelope.from, packet.as_ref().len()),
                self.access.down_mbps,
            ))
        })
    }

    /// The next packet that is through the downlink by `now`.
    pub fn deliver(&mut self, now: Duration) -> Option<Delivery<P>> {
        self.queue_arrivals(now);
        self.in_downlink.pop_front_if(|delivery| delivery.due <= now)
    }

    /// Puts a packet of somebody else in the household into one of the link's queues. Returns when it will be
    /// through, unless it is dropped.
    pub fn cross_traffic(
        &mut self,
        now: Duration,
        direction: Direction,
        payload_bytes: usize,
    ) -> Option<Duration> {
        self.queue_arrivals(now);
        let (queue, mbps) = match direction {
            Direction::Up => (&mut self.uplink, self.access.up_mbps),
            Direction::Down => (&mut self.downlink, self.access.down_mbps),
        };
        queue.offer(now, payload_bytes + HEADER_BYTES, mbps, milliseconds(self.access.queue_ms))
    }

    fn queue_arrivals(&mut self, now: Duration) {
        let Access { down_mbps, queue_ms, .. } = self.access;
        while let Some(first) = self.in_flight.first_entry().filter(|first| first.key().0 <= now) {
            let (envelope, packet) = first.remove();
            let bytes = wire_bytes(envelope.from, packet.as_ref().len());
            if !self.admits(&envelope) || bytes > self.access.mtu {
                continue;
            }
            let due = self.downlink.offer(envelope.arrives, bytes, down_mbps, milliseconds(queue_ms));
            if due.is_none() {
                self.dropped_bytes[1] += bytes as u64;
            }
            self.in_downlink.extend(due.map(|due| Delivery { from: envelope.from, due, packet }));
        }
    }

    fn admits(&self, envelope: &Envelope) -> bool {
        let mut own = self.access.addresses(self.host);
        if self.access.filters(envelope.to) {
            own.any(|own| own.ip() == envelope.to.ip())
                && self.router.admits(envelope.arrives, envelope.from, envelope.to.port())
        } else {
            own.any(|own| own == envelope.to)
        }
    }
}

fn copies(crossed: Option<(Envelope, usize)>) -> impl Iterator<Item = Envelope> {
    crossed.into_iter().flat_map(|(envelope, copies)| std::iter::repeat_n(envelope, copies))
}
