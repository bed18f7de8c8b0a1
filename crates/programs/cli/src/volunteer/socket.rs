//! The node's UDP port, and the bytes that pass through it, which a monthly cap counts.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use anyhow::{Result, anyhow};
use hivemesh_world::Socket;
use hivemesh_world::real::Udp;
use parking_lot::RwLock;
use tokio::time::sleep;

use crate::limits::TICK;

/// A socket that can be closed while parts of the old node still point at it.
pub struct ClosableSocket {
    udp: RwLock<Option<Udp>>,
    address: SocketAddr,
    packets_sent_out: AtomicU64,
    /// Sent and received, since they were last taken.
    bytes: AtomicU64,
    bytes_allowed: AtomicU64,
}

impl ClosableSocket {
    pub fn bind(address: SocketAddr, any_port_will_do: bool) -> Result<Self> {
        let another =
            |error| if any_port_will_do { Udp::bind(SocketAddr::new(address.ip(), 0)) } else { Err(error) };
        let udp = Udp::bind(address).or_else(another).map_err(|error| match error.kind() {
            io::ErrorKind::AddrInUse => {
                anyhow!(
                    "UDP port {} is taken; stop what uses it, or choose another with --port",
                    address.port()
                )
            }
            _ => anyhow!("can't listen at {address}: {error}; check --bind and --port"),
        })?;
        Ok(Self {
            address: udp.local_addr(),
            udp: RwLock::new(Some(udp)),
            packets_sent_out: AtomicU64::new(0),
            bytes: AtomicU64::new(0),
            bytes_allowed: AtomicU64::new(u64::MAX),
        })
    }

    /// The packets sent, other than over loopback.
    pub fn packets_sent_out(&self) -> u64 {
        self.packets_sent_out.load(Ordering::Relaxed)
    }

    pub fn take_bytes(&self) -> u64 {
        self.bytes.swap(0, Ordering::Relaxed)
    }

    /// Nothing is sent while this many bytes wait to be taken. So a cap holds however late the supervisor is.
    pub fn allow(&self, bytes: Option<u64>) {
        self.bytes_allowed.store(bytes.unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    pub fn close(&self) {
        self.udp.write().take();
    }

    fn send_by<'a>(
        &self,
        to: SocketAddr,
        packets: impl IntoIterator<Item = &'a [u8]>,
        send: impl FnMut(&Udp),
    ) {
        if self.bytes.load(Ordering::Relaxed) >= self.bytes_allowed.load(Ordering::Relaxed) {
            return;
        }
        self.udp.read().iter().for_each(send);
        for packet in packets {
            self.bytes.fetch_add(wire_bytes(to, packet.len()), Ordering::Relaxed);
            self.packets_sent_out
                .fetch_add((!to.ip().to_canonical().is_loopback()).into(), Ordering::Relaxed);
        }
    }
}

impl Socket for ClosableSocket {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        self.send_by(to, [packet], |udp| udp.send(to, packet));
    }

    fn send_batch(&self, to: SocketAddr, packets: &[u8], packet_bytes: usize) {
        self.send_by(to, packets.chunks(packet_bytes), |udp| udp.send_batch(to, packets, packet_bytes));
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.send_by(to, [packet], |udp| udp.send_aside(to, packet));
    }

    fn doubt_source(&self, peer: SocketAddr) {
        self.udp.read().iter().for_each(|udp| udp.doubt_source(peer));
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let received = self.udp.read().as_ref().map_or(Poll::Pending, |udp| udp.poll_recv(context, buffer));
        if let Poll::Ready(Ok((bytes, from))) = received {
            self.bytes.fetch_add(wire_bytes(from, bytes), Ordering::Relaxed);
        }
        received
    }

    fn local_addr(&self) -> SocketAddr {
        self.address
    }

    fn routed_addrs(&self) -> [Option<SocketAddr>; 2] {
        self.udp.read().as_ref().map_or([None; 2], Udp::routed_addrs)
    }
}

/// With its headers of IP and UDP.
fn wire_bytes(peer: SocketAddr, packet_bytes: usize) -> u64 {
    packet_bytes as u64 + if peer.ip().to_canonical().is_ipv4() { 28 } else { 48 }
}

/// The port of a node that rests. What others send there is on the volunteer's bill too. It is never answered.
#[derive(Default)]
pub struct IdlePort(Option<ClosableSocket>);

impl IdlePort {
    /// Without an `address` it only waits.
    pub async fn count_for_a_tick(&mut self, address: Option<SocketAddr>) {
        self.0 =
            address.and_then(|address| self.0.take().or_else(|| ClosableSocket::bind(address, false).ok()));
        let read = async {
            let mut buffer = vec![0; u16::MAX.into()];
            while let Some(socket) = &self.0
                && std::future::poll_fn(|context| socket.poll_recv(context, &mut buffer)).await.is_ok()
            {
                tokio::task::coop::consume_budget().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = sleep(TICK) => {}
            never = read => never,
        }
    }

    pub fn take_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, ClosableSocket::take_bytes)
    }

    pub fn close(&mut self) {
        self.0 = None;
    }
}
