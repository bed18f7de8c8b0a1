//! Sockets, joined by the same model of links and routers that the lab puts between real processes.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use hivemesh_links::{Access, Delivery, Direction, Endpoint, Host, Internet};
use hivemesh_world::{Rng, Socket};
use parking_lot::Mutex;
use rand::Rng as _;

use crate::Links;
use crate::executor::{Alarm, AlarmId, Executor, Process};
use crate::limits::{ASIDE_PORT, INBOX_PACKETS_MAX, PACKET};

pub struct Network {
    executor: Arc<Executor>,
    pub state: Mutex<State>,
}

pub struct State {
    pub internet: Internet,
    pub ports: Vec<Port>,
    links: Links,
    rng: Rng,
}

pub struct Port {
    pub endpoint: Endpoint<Vec<u8>>,
    /// `None` while no program listens.
    pub inbox: Option<Inbox>,
    pub sent_bytes: u64,
    next_delivery: Option<AlarmId>,
}

#[derive(Default)]
pub struct Inbox {
    packets: VecDeque<Delivery<Vec<u8>>>,
    reader: Option<Waker>,
}

impl State {
    pub fn add_port(&mut self) -> Host {
        let host = Host(self.ports.len().try_into().expect("a testbed has room for 65,536 machines"));
        let endpoint = Endpoint::new(host, self.links.draw_access(&mut self.rng), self.rng.random());
        self.ports.push(Port { endpoint, inbox: None, sent_bytes: 0, next_delivery: None });
        host
    }

    pub fn set_links(&mut self, links: Links) {
        self.internet.path = links.path();
        for Port { endpoint, .. } in &mut self.ports {
            let Access { up_mbps, down_mbps, queue_ms, .. } = links.draw_access(&mut self.rng);
            endpoint.set_access(Access { up_mbps, down_mbps, queue_ms, ..endpoint.access() });
        }
        self.links = links;
    }
}

impl Network {
    pub fn new(executor: Arc<Executor>, mut rng: Rng) -> Arc<Self> {
        let internet = Internet::new(rng.random(), Links::HOME.path());
        let state = State { internet, ports: Vec::new(), links: Links::HOME, rng };
        Arc::new(Self { executor, state: Mutex::new(state) })
    }

    pub fn cross_traffic(&self, port: usize, direction: Direction, payload_bytes: usize) -> Option<Duration> {
        let now = self.executor.now();
        Some(self.state.lock().ports[port].endpoint.cross_traffic(now, direction, payload_bytes)? - now)
    }

    fn plan_delivery(self: &Arc<Self>, host: Host, port: &mut Port) {
        let Some(due) = port.endpoint.next_due() else { return };
        if port.next_delivery.is_none_or(|(planned, _)| due < planned) {
            port.next_delivery.inspect(|&alarm| self.executor.cancel(alarm));
            let network = self.clone();
            let deliver = Alarm::Call(Box::new(move || network.deliver(host)));
            port.next_delivery = Some(self.executor.set_alarm(due, deliver));
        }
    }

    fn deliver(self: Arc<Self>, host: Host) {
        let port = &mut self.state.lock().ports[host.index()];
        while let Some(delivery) = port.endpoint.deliver(self.executor.now()) {
            if let Some(inbox) = port.inbox.as_mut().filter(|inbox| inbox.packets.len() < INBOX_PACKETS_MAX) {
                inbox.packets.push_back(delivery);
                inbox.reader.take().into_iter().for_each(Waker::wake);
            }
        }
        port.next_delivery = None;
        self.plan_delivery(host, port);
    }
}

pub struct SimSocket {
    pub network: Arc<Network>,
    pub host: Host,
    pub process: Arc<Process>,
}

impl SimSocket {
    fn send_from(&self, other_port: Option<u16>, to: SocketAddr, packet: &[u8]) {
        if self.process.is_dead() || self.process.is_paused() {
            return;
        }
        self.process.processor.lock().spend(PACKET);
        let State { internet, ports, .. } = &mut *self.network.state.lock();
        let own = &mut ports[self.host.index()];
        own.sent_bytes += hivemesh_links::wire_bytes(to, packet.len()) as u64;
        for mut envelope in own.endpoint.send(internet, self.network.executor.now(), to, packet.len()) {
            let Some(port) = ports.get_mut(envelope.host.index()) else { continue };
            envelope.from.set_port(other_port.unwrap_or(envelope.from.port()));
            port.endpoint.accept(envelope, packet.to_vec());
            self.network.plan_delivery(envelope.host, port);
        }
    }
}

impl Socket for SimSocket {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        self.send_from(None, to, packet);
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.send_from(Some(ASIDE_PORT), to, packet);
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let mut state = self.network.state.lock();
        let Some(inbox) = state.ports[self.host.index()].inbox.as_mut().filter(|_| !self.process.is_dead())
        else {
            return Poll::Pending;
        };
        let Some(Delivery { from, packet, .. }) = inbox.packets.pop_front() else {
            inbox.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.process.processor.lock().spend(PACKET);
        let length = packet.len().min(buffer.len());
        buffer[..length].copy_from_slice(&packet[..length]);
        Poll::Ready(Ok((length, from)))
    }

    fn local_addr(&self) -> SocketAddr {
        self.network.state.lock().ports[self.host.index()].endpoint.local_address()
    }

    fn routed_addrs(&self) -> [Option<SocketAddr>; 2] {
        self.network.state.lock().ports[self.host.index()].endpoint.local_addresses()
    }
}
