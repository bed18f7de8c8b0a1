use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

/// The largest UDP payload in a 1,500-byte IPv4 packet.
pub const PACKET_BYTES_MAX: usize = 1472;

/// A node's one UDP port, in one address family or in both.
pub trait Socket: Send + Sync + 'static {
    /// Never blocks or fails: a packet that can't be sent is lost, as it might be at any later hop.
    fn send(&self, to: SocketAddr, packet: &[u8]);

    /// Sends `packets`, cut into pieces of `packet_bytes`, of which the last may be shorter. A real socket does so in one
    /// call to the system where it can (generic segmentation offload).
    fn send_batch(&self, to: SocketAddr, packets: &[u8], packet_bytes: usize) {
        packets.chunks(packet_bytes).for_each(|packet| self.send(to, packet));
    }

    /// Like `send`, but from another port of this machine, where nothing listens. Only a peer that
    /// strangers can reach receives it, which is how peers test their NATs.
    ///
    /// The default suits networks that have no NAT.
    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.send(to, packet);
    }

    /// Says that what is sent to `peer` doesn't seem to arrive. A socket that answers it from another of the machine's
    /// addresses than the system would choose then tries both for a moment.
    fn doubt_source(&self, _peer: SocketAddr) {}

    /// The next packet's length and sender. Only one task may poll at a time.
    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>>;

    fn local_addr(&self) -> SocketAddr;

    /// The addresses from which packets to the internet would leave now: by IPv4, and by IPv6. A family that has no
    /// route there has none.
    fn routed_addrs(&self) -> [Option<SocketAddr>; 2] {
        [None; 2]
    }
}
