//! What lies between the machines' sockets.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use hivemesh_world::{PACKET_BYTES_MAX, Rng, Socket};
use parking_lot::Mutex;
use rand::Rng as _;

use crate::limits::INBOX_PACKETS_MAX;
use crate::scheduler::{Alarm, Process, Scheduler};

/// Ranges are drawn uniformly: the round trip for each pair, the rates for each machine.
#[derive(Clone, Debug)]
pub struct Links {
    pub rtt_ms: RangeInclusive<f64>,
    pub jitter_ms: f64,
    pub loss: f64,
    pub duplicate: f64,
    pub up_mbps: RangeInclusive<f64>,
    pub down_mbps: RangeInclusive<f64>,
    pub queue_ms: f64,
}

impl Links {
    /// The default: the links that the project is designed for.
    pub const HOME: Self = Self {
        rtt_ms: 100.0..=1000.0,
        jitter_ms: 10.0,
        loss: 0.005,
        duplicate: 0.0,
        up_mbps: 10.0..=50.0,
        down_mbps: 10.0..=50.0,
        queue_ms: 200.0,
    };

    /// The same round trip between all, 50 Mbps, and no jitter or loss.
    pub const fn steady(rtt_ms: f64) -> Self {
        let mbps = 50.0;
        Self {
            rtt_ms: rtt_ms..=rtt_ms,
            jitter_ms: 0.0,
            loss: 0.0,
            up_mbps: mbps..=mbps,
            down_mbps: mbps..=mbps,
            ..Self::HOME
        }
    }
}

pub struct Network {
    scheduler: Arc<Scheduler>,
    pub state: Mutex<State>,
}

pub struct State {
    pub links: Links,
    pub ports: Vec<Port>,
    pub blocked: BTreeSet<(usize, usize)>,
    by_address: BTreeMap<SocketAddr, usize>,
    addresses_given: u32,
    rng: Rng,
}

pub struct Port {
    pub address: SocketAddr,
    pub inbox: Option<Inbox>,
    pub sent_bytes: u64,
    pub mbps: Option<(f64, f64)>,
    place: f64,
    speed: f64,
    free_at: [Duration; 2],
}

#[derive(Default)]
pub struct Inbox {
    packets: VecDeque<(SocketAddr, Vec<u8>)>,
    reader: Option<Waker>,
}

fn within(range: &RangeInclusive<f64>, share: f64) -> f64 {
    range.start() + share * (range.end() - range.start())
}

impl State {
    fn fresh_address(&mut self, port: usize) -> SocketAddr {
        self.addresses_given += 1;
        let ip = u32::from(Ipv4Addr::new(198, 18, 0, 0)) + self.addresses_given;
        let address = SocketAddr::from((Ipv4Addr::from(ip), 4000));
        self.by_address.insert(address, port);
        address
    }

    pub fn add_port(&mut self) -> usize {
        let index = self.ports.len();
        let address = self.fresh_address(index);
        let (place, speed) = self.rng.random();
        let free_at = Default::default();
        self.ports.push(Port { address, inbox: None, sent_bytes: 0, mbps: None, place, speed, free_at });
        index
    }

    pub fn change_address(&mut self, port: usize) {
        self.by_address.remove(&self.ports[port].address);
        self.ports[port].address = self.fresh_address(port);
    }

    pub fn round_trip(&self, a: usize, b: usize) -> Duration {
        let share = (self.ports[a].place + self.ports[b].place).fract();
        Duration::from_secs_f64(within(&self.links.rtt_ms, share) / 1e3)
    }

    fn queue(&mut self, port: usize, down: bool, bytes: usize, now: Duration) -> Option<Duration> {
        let (links, port) = (&self.links, &mut self.ports[port]);
        let drawn = (within(&links.up_mbps, port.speed), within(&links.down_mbps, port.speed));
        let (up_mbps, down_mbps) = port.mbps.unwrap_or(drawn);
        let mbps = if down { down_mbps } else { up_mbps };
        let free_at = &mut port.free_at[usize::from(down)];
        (free_at.saturating_sub(now).as_secs_f64() * 1e3 <= links.queue_ms).then(|| {
            *free_at = now.max(*free_at) + Duration::from_secs_f64((bytes + 28) as f64 * 8e-6 / mbps);
            *free_at
        })
    }
}

impl Network {
    pub fn new(scheduler: Arc<Scheduler>, rng: Rng) -> Arc<Self> {
        let (ports, blocked, by_address) = Default::default();
        let state = State { links: Links::HOME, ports, blocked, by_address, addresses_given: 0, rng };
        Arc::new(Self { scheduler, state: Mutex::new(state) })
    }

    fn send(self: &Arc<Self>, from: usize, to: SocketAddr, packet: &[u8]) {
        let state = &mut *self.state.lock();
        state.ports[from].sent_bytes += packet.len() as u64 + 28;
        let Some(left) = state.queue(from, false, packet.len(), self.scheduler.now()) else { return };
        let Some(&target) = state.by_address.get(&to) else { return };
        if state.blocked.contains(&(from, target)) || state.rng.random_bool(state.links.loss) {
            return;
        }
        for _ in 0..1 + u8::from(state.rng.random_bool(state.links.duplicate)) {
            let jitter = Duration::from_secs_f64(state.rng.random::<f64>() * state.links.jitter_ms / 2e3);
            let (network, packet) = (self.clone(), (state.ports[from].address, packet.to_vec()));
            let arrive = Alarm::Call(Box::new(move || network.arrive(target, packet)));
            self.scheduler.set_alarm(left + state.round_trip(from, target) / 2 + jitter, arrive);
        }
    }

    fn arrive(self: Arc<Self>, port: usize, packet: (SocketAddr, Vec<u8>)) {
        let Some(at) = self.state.lock().queue(port, true, packet.1.len(), self.scheduler.now()) else {
            return;
        };
        let network = self.clone();
        self.scheduler.set_alarm(at, Alarm::Call(Box::new(move || network.deliver(port, packet))));
    }

    fn deliver(&self, port: usize, packet: (SocketAddr, Vec<u8>)) {
        if let Some(inbox) = &mut self.state.lock().ports[port].inbox
            && inbox.packets.len() < INBOX_PACKETS_MAX
        {
            inbox.packets.push_back(packet);
            inbox.reader.take().into_iter().for_each(Waker::wake);
        }
    }
}

pub struct SimSocket {
    pub network: Arc<Network>,
    pub port: usize,
    pub process: Arc<Process>,
}

impl Socket for SimSocket {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        if packet.len() <= PACKET_BYTES_MAX && !self.process.is_dead() && !self.process.is_paused() {
            self.network.send(self.port, to, packet);
        }
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let mut state = self.network.state.lock();
        let Some(inbox) = state.ports[self.port].inbox.as_mut().filter(|_| !self.process.is_dead()) else {
            return Poll::Pending;
        };
        let Some((from, packet)) = inbox.packets.pop_front() else {
            inbox.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        let length = packet.len().min(buffer.len());
        buffer[..length].copy_from_slice(&packet[..length]);
        Poll::Ready(Ok((length, from)))
    }

    fn local_addr(&self) -> SocketAddr {
        self.network.state.lock().ports[self.port].address
    }
}
