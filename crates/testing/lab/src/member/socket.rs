//! A real UDP socket behind an emulated link.
//!
//! The sender works out when a packet will arrive, writes that on it and sends it at once. The receiver
//! holds it until then. No packet is due sooner than the shortest path allows, so the receiver needn't
//! wake when one comes in: it empties its socket a few dozen times a second, and otherwise sleeps until
//! the next delivery.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use hivemesh_links::{Access, Endpoint, Envelope, Host, Internet};
use hivemesh_world::Socket;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::time::{Instant, Sleep};

use super::lateness::Lateness;
use super::processor::LabProcessor;
use crate::addresses::AddressTable;
use crate::clock::LabClock;
use crate::ipc::Punctuality;

/// What a process asks for as its socket's buffer. The system may give as little as 200 KB.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// A socket is emptied often enough to hold about this many packets: a third of that smallest buffer.
const DRAIN_PACKETS: u32 = 64;
/// A socket is emptied no more often than tokio's timers can fire.
const DRAIN_GAP_MIN: Duration = Duration::from_millis(1);
/// A socket is emptied at least this often, however long the links, so that a process notices a stall at once.
const DRAIN_GAP_MAX: Duration = Duration::from_millis(50);

/// Goes in front of each packet.
#[derive(Serialize, Deserialize)]
struct PacketHeader {
    token: u32,
    from: SocketAddr,
    to: SocketAddr,
    arrives: Duration,
    bytes: usize,
}

/// A burst to one peer shares datagrams, since a real socket gives the system a whole burst at once too. macOS sends
/// none that is much larger.
const DATAGRAM_BYTES_MAX: usize = 9000;
const HEADER_BYTES_MAX: usize = 72;

pub struct ShapedSocket {
    host: Host,
    udp: UdpSocket,
    addresses: AddressTable,
    clock: LabClock,
    link: Mutex<ShapedLink>,
}

struct ShapedLink {
    internet: Internet,
    endpoint: Endpoint<Box<[u8]>>,
    alarm: Pin<Box<Sleep>>,
    drained: Duration,
    drain_gap: Duration,
    lateness: Lateness,
    /// The one that is being written or read.
    datagram: Vec<u8>,
}

impl ShapedSocket {
    /// Call it inside a tokio runtime.
    pub fn bind(
        host: Host,
        access: Access,
        internet: Internet,
        addresses: AddressTable,
        clock: LabClock,
        processor: Arc<LabProcessor>,
    ) -> io::Result<Self> {
        let udp = UdpSocket::bind(addresses.listen_at(host))?;
        udp.set_nonblocking(true)?;
        let _at_most = SockRef::from(&udp).set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        let _at_most = SockRef::from(&udp).set_send_buffer_size(SOCKET_BUFFER_BYTES);
        let link = ShapedLink {
            internet,
            endpoint: Endpoint::new(host, access, rand::random()),
            alarm: Box::pin(tokio::time::sleep(Duration::ZERO)),
            drained: clock.now(),
            drain_gap: DRAIN_GAP_MIN,
            lateness: Lateness::new(processor),
            datagram: vec![0; DATAGRAM_BYTES_MAX],
        };
        Ok(Self { host, udp, addresses, clock, link: Mutex::new(link) })
    }

    pub fn set_internet(&self, internet: Internet) {
        self.link.lock().internet = internet;
    }

    pub fn set_access(&self, access: Access) {
        self.link.lock().endpoint.set_access(access);
    }

    /// Packets that are due by then may be late, because the process is paused on purpose.
    pub fn excuse_until(&self, time: Duration) {
        self.link.lock().lateness.excused_until = time;
    }

    pub fn take_overflows(&self) -> u64 {
        self.link.lock().endpoint.take_overflows()
    }

    pub fn take_dropped_bytes(&self) -> [(&'static str, u64); 2] {
        self.link.lock().endpoint.take_dropped_bytes()
    }

    pub fn take_punctuality(&self) -> Punctuality {
        std::mem::take(&mut self.link.lock().lateness.tally)
    }

    fn post<'a>(&self, datagram: &mut [u8], packets: impl Iterator<Item = (Envelope, &'a [u8])>) {
        let send = |host, datagram: &[u8]| {
            if let Some(address) = self.addresses.reach(host) {
                let _lost_like_any_packet = self.udp.send_to(datagram, address);
            }
        };
        let (mut receiver, mut filled) = (None, 0);
        for (Envelope { host, from, to, arrives }, packet) in packets {
            let is_full = filled + HEADER_BYTES_MAX + packet.len() > datagram.len();
            if let Some(last) = receiver.replace(host).filter(|&last| last != host || is_full) {
                send(last, &datagram[..std::mem::take(&mut filled)]);
            }
            let header = PacketHeader { token: self.addresses.token, from, to, arrives, bytes: packet.len() };
            filled += postcard::to_slice(&header, &mut datagram[filled..]).expect("a label is short").len();
            datagram[filled..][..packet.len()].copy_from_slice(packet);
            filled += packet.len();
        }
        receiver.into_iter().for_each(|last| send(last, &datagram[..filled]));
    }

    fn drain(&self, link: &mut ShapedLink, now: Duration) {
        let mut count = 0;
        loop {
            let bytes = match self.udp.recv(&mut link.datagram) {
                Ok(bytes) => bytes,
                // Windows reports here that some earlier packet met a closed port.
                Err(error) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                Err(_) => break,
            };
            let mut unread = &link.datagram[..bytes];
            while let Ok((PacketHeader { token, from, to, arrives, bytes }, rest)) =
                postcard::take_from_bytes(unread)
                && token == self.addresses.token
                && let Some((packet, rest)) = rest.split_at_checked(bytes)
            {
                link.endpoint.accept(Envelope { host: self.host, from, to, arrives }, packet.into());
                (unread, count) = (rest, count + 1);
            }
        }
        let elapsed = now.saturating_sub(std::mem::replace(&mut link.drained, now));
        link.lateness.note_interval(elapsed, now);
        // The rest of the shortest delay is left for the real network, and for clocks that disagree.
        let in_time = (link.internet.least_delay() * 3 / 4).min(DRAIN_GAP_MAX);
        let in_room = elapsed * DRAIN_PACKETS / count.max(1);
        link.drain_gap = in_time.min(in_room).min(2 * link.drain_gap).max(DRAIN_GAP_MIN);
    }
}

impl Socket for ShapedSocket {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        let ShapedLink { internet, endpoint, datagram, .. } = &mut *self.link.lock();
        let copies = endpoint.send(internet, self.clock.now(), to, packet.len());
        self.post(datagram, copies.map(|envelope| (envelope, packet)));
    }

    fn send_batch(&self, to: SocketAddr, packets: &[u8], packet_bytes: usize) {
        let (now, ShapedLink { internet, endpoint, datagram, .. }) =
            (self.clock.now(), &mut *self.link.lock());
        let shape = |packet| {
            endpoint.send(internet, now, to, <[u8]>::len(packet)).map(move |envelope| (envelope, packet))
        };
        self.post(datagram, packets.chunks(packet_bytes).flat_map(shape));
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        let ShapedLink { internet, endpoint, datagram, .. } = &mut *self.link.lock();
        let copies = endpoint.send_aside(internet, self.clock.now(), to, packet.len());
        self.post(datagram, copies.map(|envelope| (envelope, packet)));
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let link = &mut *self.link.lock();
        loop {
            let now = self.clock.now();
            // Drain early if we are awake anyway, to save a wake-up.
            if now >= link.drained + link.drain_gap / 2 {
                self.drain(link, now);
            }
            if let Some(delivery) = link.endpoint.deliver(now) {
                link.lateness.note_delivery(delivery.due, now);
                let bytes = delivery.packet.len().min(buffer.len());
                buffer[..bytes].copy_from_slice(&delivery.packet[..bytes]);
                return Poll::Ready(Ok((bytes, delivery.from)));
            }
            let next_drain = link.drained + link.drain_gap;
            let wake = link.endpoint.next_due().map_or(next_drain, |due| due.min(next_drain));
            link.alarm
                .as_mut()
                .reset(Instant::now() + self.clock.real(wake.saturating_sub(self.clock.now())));
            ready!(link.alarm.as_mut().poll(context));
        }
    }

    fn local_addr(&self) -> SocketAddr {
        self.link.lock().endpoint.local_address()
    }

    fn routed_addrs(&self) -> [Option<SocketAddr>; 2] {
        self.link.lock().endpoint.local_addresses()
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_links::Path;

    use super::*;

    /// A busy machine can only make packets later, so this checks that none is ever early. How close to
    /// their time they come is measured in every run.
    #[tokio::test]
    async fn real_sockets_keep_to_the_links_delay_rate_and_loss() {
        let (table, _reserved) = AddressTable::local(2).unwrap();
        let (clock, internet) =
            (LabClock::showing(0.0), Internet::new(1, Path { loss: 0.2, ..Path::clean([200.0; 2]) }));
        let [sender, receiver] = [0, 1].map(|host| {
            let access = Access { queue_ms: 5000.0, ..Access::open(0.5, 50.0) };
            ShapedSocket::bind(
                Host(host),
                access,
                internet.clone(),
                table.clone(),
                clock,
                LabProcessor::new(None),
            )
            .unwrap()
        });
        let sent = clock.now();
        (0..50).for_each(|number| sender.send(receiver.local_addr(), &[number; 97]));
        sender.send_batch(
            receiver.local_addr(),
            &Vec::from_iter((50..200).flat_map(|number| [number; 97])),
            97,
        );
        sender.set_internet(Internet::new(1, Path::clean([200.0; 2])));
        sender.send(receiver.local_addr(), &[200; 97]);

        let (mut buffer, mut numbers) = ([0; 100], Vec::new());
        while numbers.last() != Some(&200) {
            let got = std::future::poll_fn(|context| receiver.poll_recv(context, &mut buffer)).await.unwrap();
            assert_eq!(got, (97, sender.local_addr()));
            // 125 bytes take 2 ms at 0.5 Mbps.
            assert!(clock.now() - sent >= Duration::from_millis(100 + 2 * (u64::from(buffer[0]) + 1)));
            numbers.push(buffer[0]);
        }
        assert!(numbers.is_sorted() && (125..195).contains(&numbers.len()), "{numbers:?}");
    }
}
