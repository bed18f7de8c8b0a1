use std::net::SocketAddr;
use std::time::Duration;

/// The IPv4 and UDP headers, which count against a link's rate.
pub const HEADER_BYTES: usize = 28;

/// A packet's size on the wire. IPv6's header is 20 bytes longer.
pub fn wire_bytes(peer: SocketAddr, payload_bytes: usize) -> usize {
    payload_bytes + HEADER_BYTES + if peer.is_ipv6() { 20 } else { 0 }
}

/// Ethernet's limit, headers included. Larger packets are dropped.
pub const PACKET_BYTES_MAX: usize = 1500;

/// How long a router remembers a peer that we stopped sending to: Linux's default for unanswered UDP.
pub const MAPPING_LIFE: Duration = Duration::from_secs(30);

/// How long a reordered packet is held back, so that others pass it. As netem is commonly set.
pub(crate) const REORDER_HOLD: Duration = Duration::from_millis(10);

/// Packets on their way to one machine: 20 s of a 50 Mbps link. Only a machine that has stopped
/// reading gets near it.
pub(crate) const IN_FLIGHT_MAX: usize = 80_000;
