//! A UDP port in IPv4 and IPv6 at once. Each has a socket of its own, since systems differ in what one socket for both
//! can do.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use super::udp::SingleUdp;
use crate::Socket;

/// A port that the system picks for IPv4 may be taken in IPv6.
const PORT_TRIES: usize = 8;

pub struct Udp {
    /// IPv4's and IPv6's.
    sockets: [Option<SingleUdp>; 2],
    address: SocketAddr,
    /// They are read in turn, so that neither starves the other.
    is_ipv6_next: AtomicBool,
}

impl Udp {
    /// Every address of this machine, in both families, or in IPv4 alone if the system has no IPv6.
    pub const EVERYWHERE: IpAddr = IpAddr::V6(Ipv6Addr::UNSPECIFIED);

    /// Call it inside a tokio runtime.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let tries = if address.port() == 0 { PORT_TRIES } else { 1 };
        (1..tries).fold(Self::bind_once(address), |bound, _| bound.or_else(|_| Self::bind_once(address)))
    }

    fn bind_once(mut address: SocketAddr) -> io::Result<Self> {
        let mut sockets = [None, None];
        if address.ip() == Self::EVERYWHERE {
            let ipv4 = sockets[0].insert(SingleUdp::bind((Ipv4Addr::UNSPECIFIED, address.port()).into())?);
            address.set_port(ipv4.local_addr().port());
        }
        match SingleUdp::bind(address) {
            Ok(socket) => address = sockets[usize::from(address.is_ipv6())].insert(socket).local_addr(),
            Err(error) if sockets[0].is_some() && error.kind() != io::ErrorKind::AddrInUse => {}
            Err(error) => return Err(error),
        }
        Ok(Self { sockets, address, is_ipv6_next: AtomicBool::new(false) })
    }

    fn socket_for(&self, to: SocketAddr) -> Option<&SingleUdp> {
        self.sockets[usize::from(to.is_ipv6())].as_ref()
    }
}

impl Socket for Udp {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        self.socket_for(to).inspect(|socket| socket.send(to, packet));
    }

    fn send_batch(&self, to: SocketAddr, packets: &[u8], packet_bytes: usize) {
        self.socket_for(to).inspect(|socket| socket.send_batch(to, packets, packet_bytes));
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.socket_for(to).inspect(|socket| socket.send_aside(to, packet));
    }

    fn doubt_source(&self, peer: SocketAddr) {
        self.socket_for(peer).inspect(|socket| socket.doubt_source(peer));
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let first = usize::from(self.is_ipv6_next.fetch_not(Ordering::Relaxed));
        let sockets = [first, 1 - first].into_iter().filter_map(|family| self.sockets[family].as_ref());
        sockets.map(|socket| socket.poll_recv(context, buffer)).find(Poll::is_ready).unwrap_or(Poll::Pending)
    }

    fn local_addr(&self) -> SocketAddr {
        self.address
    }

    fn routed_addrs(&self) -> [Option<SocketAddr>; 2] {
        self.sockets.each_ref().map(|socket| socket.as_ref()?.routed_addr())
    }
}

#[cfg(test)]
#[tokio::test]
async fn one_port_answers_in_each_family_that_the_machine_has() {
    let sender_at = async |udp: &Udp| {
        std::future::poll_fn(|context| udp.poll_recv(context, &mut [0; 8])).await.unwrap().1
    };
    let server = Udp::bind((Udp::EVERYWHERE, 0).into()).unwrap();
    let loopbacks = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
    for loopback in loopbacks.into_iter().filter(|&ip| std::net::UdpSocket::bind((ip, 0)).is_ok()) {
        let (caller, called) =
            (Udp::bind((loopback, 0).into()).unwrap(), (loopback, server.address.port()).into());
        caller.send(called, &[1]);
        assert_eq!(sender_at(&server).await, caller.local_addr());
        server.send(caller.local_addr(), &[2]);
        assert_eq!(sender_at(&caller).await, called);
    }
}
