//! One of the system's UDP sockets, which has one address family.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::task::unconstrained;
use tokio::time::Instant;

use crate::Socket;

/// A trainer's hosts all answer within a second; the system's default of 200 KB would drop some.
const BUFFER_BYTES: usize = 4 << 20;
/// The system may join one sender's packets into a datagram of this size (generic receive offload).
const DATAGRAM_BYTES_MAX: usize = 1 << 16;
/// A caller is remembered for between this and twice this. One behind a router writes every 12 s.
const CALLER_MEMORY: Duration = Duration::from_secs(30);
/// The network's driver renews a doubt every second.
const DOUBT_LASTS: Duration = Duration::from_secs(2);
/// Twice the planned swarm. With more callers than this, each is forgotten sooner.
const CALLERS_MAX: usize = 8192;

pub struct SingleUdp {
    socket: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
    unread: Mutex<Datagram>,
    called_at: Mutex<CalledAt>,
}

/// One or more packets from one sender, of which `read` bytes have been handed over.
struct Datagram {
    bytes: Vec<u8>,
    meta: RecvMeta,
    read: usize,
}

/// Which of this machine's addresses each peer has lately written to. A peer's router lets an answer in only from that
/// one, which the system would not choose by itself. But packets may still arrive at an address from which none can
/// leave, as when a VPN has taken the route, so a peer that doesn't hear us is sent each packet both ways.
struct CalledAt {
    /// This period's, and the last one's.
    periods: [BTreeMap<SocketAddr, IpAddr>; 2],
    since: Instant,
    /// A machine has several global IPv6 addresses, and new ones daily. It keeps to the last at which it was called, so
    /// that all peers see the same.
    global_ipv6: Option<(IpAddr, Instant)>,
    /// Those peers, each with the time until which that goes on.
    doubted: BTreeMap<SocketAddr, Instant>,
}

/// Global unicast is 2000::/3.
fn is_global_ipv6(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.segments()[0] >> 13 == 1)
}

impl CalledAt {
    fn note(&mut self, caller: SocketAddr, own: IpAddr) {
        self.expire();
        self.periods[0].insert(caller, own);
        if is_global_ipv6(own) {
            self.global_ipv6 = Some((own, Instant::now()));
        }
    }

    fn get(&mut self, caller: SocketAddr) -> Option<IpAddr> {
        self.expire();
        let usual = self.global_ipv6.filter(|_| is_global_ipv6(caller.ip())).map(|(own, _)| own);
        self.periods.iter().find_map(|period| period.get(&caller).copied()).or(usual)
    }

    fn is_doubted(&self, caller: SocketAddr) -> bool {
        self.doubted.get(&caller).is_some_and(|until| Instant::now() < *until)
    }

    fn expire(&mut self) {
        // The system may keep an address for hours after the provider has stopped routing it.
        self.global_ipv6.take_if(|(_, called)| called.elapsed() >= CALLER_MEMORY);
        if self.periods[0].len() >= CALLERS_MAX || self.since.elapsed() >= CALLER_MEMORY {
            self.periods[1] = std::mem::take(&mut self.periods[0]);
            self.since = Instant::now();
            self.doubted.retain(|_, until| self.since < *until);
        }
    }
}

impl SingleUdp {
    /// Call it inside a tokio runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(true)?;
        }
        socket.bind(&address.into())?;
        let socket = std::net::UdpSocket::from(socket);
        let state = UdpSocketState::new((&socket).into())?;
        // Systems cap these silently. See `capped_receive_buffer_bytes`.
        let _ = state.set_recv_buffer_size((&socket).into(), BUFFER_BYTES);
        let _ = state.set_send_buffer_size((&socket).into(), BUFFER_BYTES);
        Ok(Self {
            address: socket.local_addr()?,
            socket: UdpSocket::from_std(socket)?,
            state,
            unread: Mutex::new(Datagram {
                bytes: vec![0; DATAGRAM_BYTES_MAX],
                meta: RecvMeta::default(),
                read: 0,
            }),
            called_at: Mutex::new(CalledAt {
                periods: Default::default(),
                since: Instant::now(),
                global_ipv6: None,
                doubted: BTreeMap::new(),
            }),
        })
    }

    /// See [`Socket::routed_addrs`].
    pub fn routed_addr(&self) -> Option<SocketAddr> {
        let any = self.address.ip();
        if !any.is_unspecified() {
            return Some(self.address);
        }
        let usual = self.called_at.lock().global_ipv6.and_then(|(own, _)| routed_ip(own));
        Some(SocketAddr::new(usual.or_else(|| routed_ip(any))?, self.address.port()))
    }

    /// The address to send from, if the system is not to choose, and whether to let it choose for a second copy.
    fn source_for(&self, to: SocketAddr) -> (Option<IpAddr>, bool) {
        let mut called_at = self.called_at.lock();
        (called_at.get(to), called_at.is_doubted(to))
    }

    fn poll_datagram(&self, context: &mut Context<'_>, datagram: &mut Datagram) -> Poll<io::Result<()>> {
        loop {
            // The reader bounds its own turns. Tokio would end each at 128 packets, as if no more had come.
            ready!(
                unconstrained(poll_fn(|context| self.socket.poll_recv_ready(context))).poll_unpin(context)
            )?;
            let (mut buffers, mut metas) = ([IoSliceMut::new(&mut datagram.bytes)], [RecvMeta::default()]);
            let receive = || self.state.recv((&self.socket).into(), &mut buffers, &mut metas);
            match self.socket.try_io(Interest::READABLE, receive) {
                Ok(_) => {
                    ([datagram.meta], datagram.read) = (metas, 0);
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // Windows reports here that some earlier packet met a closed port.
                Err(error) if error.kind() == io::ErrorKind::ConnectionReset => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
    }
}

/// The receive buffer that this system gives a socket, if that is less than a node asks for. Packets are then lost
/// whenever a busy processor keeps the node from reading for long enough to fill it.
pub fn capped_receive_buffer_bytes() -> Option<usize> {
    let socket = socket2::Socket::new(Domain::IPV4, Type::DGRAM, None).ok()?;
    let _refused_or_capped = socket.set_recv_buffer_size(BUFFER_BYTES);
    socket.recv_buffer_size().ok().filter(|&bytes| bytes < BUFFER_BYTES)
}

/// The address from which a socket that is bound to `local` would write to `to`, if it could.
///
/// Connecting a UDP socket sends nothing. It only makes the system choose a route.
fn source_ip(local: IpAddr, to: impl ToSocketAddrs) -> Option<IpAddr> {
    let socket = std::net::UdpSocket::bind((local, 0)).ok()?;
    socket.connect(to).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// The same for the internet, for which a reserved address stands.
pub fn routed_ip(local: IpAddr) -> Option<IpAddr> {
    let own = source_ip(local, (if local.is_ipv6() { "2001:db8::1" } else { "192.0.2.1" }, 9))?;
    (!matches!(own, IpAddr::V6(own) if own.is_unicast_link_local() || own.is_loopback())).then_some(own)
}

impl Socket for SingleUdp {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        // Straight to the system: tokio refuses until its reactor has seen the socket.
        let send_from = |src_ip| {
            let transmit =
                Transmit { destination: to, ecn: None, contents: packet, segment_size: None, src_ip };
            self.state.try_send((&self.socket).into(), &transmit)
        };
        let (own, is_doubted) = self.source_for(to);
        // The machine may no longer have that address.
        let has_failed = send_from(own).is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock);
        if own.is_some() && (has_failed || is_doubted) {
            let _ = send_from(None);
        }
    }

    fn send_batch(&self, to: SocketAddr, packets: &[u8], packet_bytes: usize) {
        let (src_ip, is_doubted) = self.source_for(to);
        let send_together = || {
            let segment_size = Some(packet_bytes);
            let transmit = Transmit { destination: to, ecn: None, contents: packets, segment_size, src_ip };
            self.state.try_send((&self.socket).into(), &transmit)
        };
        let count = packets.len().div_ceil(packet_bytes);
        if is_doubted || !(2..=self.state.max_gso_segments()).contains(&count) || send_together().is_err() {
            packets.chunks(packet_bytes).for_each(|packet| self.send(to, packet));
        }
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        if let Ok(socket) = std::net::UdpSocket::bind((self.address.ip(), 0)) {
            let _ = socket.send_to(packet, to);
        }
    }

    fn doubt_source(&self, peer: SocketAddr) {
        let (own, _) = self.source_for(peer);
        if own.is_some() && own != source_ip(self.address.ip(), peer) {
            self.called_at.lock().doubted.insert(peer, Instant::now() + DOUBT_LASTS);
        }
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let datagram = &mut *self.unread.lock();
        if datagram.read == datagram.meta.len {
            ready!(self.poll_datagram(context, datagram))?;
            if let Some(own) = datagram.meta.dst_ip.filter(|_| self.address.ip().is_unspecified()) {
                self.called_at.lock().note(datagram.meta.addr, own);
            }
        }
        let Datagram { bytes, meta, read } = datagram;
        let packet = &bytes[*read..meta.len.min(*read + meta.stride)];
        *read += packet.len();
        let length = packet.len().min(buffer.len());
        buffer[..length].copy_from_slice(&packet[..length]);
        Poll::Ready(Ok((length, meta.addr)))
    }

    fn local_addr(&self) -> SocketAddr {
        self.address
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_socket_with_a_packet_waiting_gives_it_however_much_the_task_has_done_in_this_turn() {
        let udp = SingleUdp::bind(([127, 0, 0, 1], 0).into()).unwrap();
        udp.send(udp.local_addr(), &[1]);
        udp.socket.peek_sender().await.unwrap();
        while tokio::task::coop::consume_budget().now_or_never().is_some() {}
        assert!(poll_fn(|context| udp.poll_recv(context, &mut [0; 8])).now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_batch_arrives_as_its_packets() {
        let udp = SingleUdp::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let packets = [vec![1; 1200], vec![2; 1200], vec![3; 70]];
        udp.send_batch(udp.local_addr(), &packets.concat(), 1200);
        for packet in packets {
            let mut buffer = [0; 1500];
            let (length, _) = poll_fn(|context| udp.poll_recv(context, &mut buffer)).await.unwrap();
            assert_eq!(buffer[..length], packet);
        }
    }

    /// Only Linux has every address of 127.0.0.0/8.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn an_answer_comes_from_the_address_that_was_called_for_as_long_as_the_machine_has_it() {
        let [server, caller] = [[0; 4], [127, 0, 0, 1]].map(|ip| SingleUdp::bind((ip, 0).into()).unwrap());
        let sender_at =
            async |udp: &SingleUdp| poll_fn(|context| udp.poll_recv(context, &mut [0; 8])).await.unwrap().1;
        let address = |last| SocketAddr::from(([127, 0, 0, last], server.local_addr().port()));
        for called in [address(9), address(7)] {
            caller.send(called, &[1]);
            server.send(sender_at(&server).await, &[2]);
            assert_eq!(sender_at(&caller).await, called);
        }
        server.called_at.lock().note(caller.local_addr(), [192, 0, 2, 1].into());
        server.send(caller.local_addr(), &[3]);
        assert_eq!(sender_at(&caller).await, address(1));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_peer_that_hears_nothing_is_also_answered_from_the_address_that_the_system_chooses() {
        let [server, caller] = [[0; 4], [127, 0, 0, 1]].map(|ip| SingleUdp::bind((ip, 0).into()).unwrap());
        let sender_at =
            async |udp: &SingleUdp| poll_fn(|context| udp.poll_recv(context, &mut [0; 8])).await.unwrap().1;
        let address = |last| SocketAddr::from(([127, 0, 0, last], server.local_addr().port()));
        for (called, senders) in [(1, vec![1, 1]), (9, vec![9, 1, 9, 1])] {
            caller.send(address(called), &[1]);
            server.doubt_source(sender_at(&server).await);
            server.send_batch(caller.local_addr(), &[2, 2], 1);
            for last in senders {
                assert_eq!(sender_at(&caller).await, address(last));
            }
        }
    }
}
