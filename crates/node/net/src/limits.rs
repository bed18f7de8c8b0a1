//! The constants that several modules share, and the relations between them. Any other is beside its use.

use std::net::SocketAddr;
use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// Packets.

/// No packet is larger, with all its headers. It is the least that IPv6 allows a link, so tunnels keep to it too.
/// Searching each path for a larger size would save under 1% of the bytes (journal/small-packets.md).
pub const PATH_MTU: usize = 1280;
/// The least that QUIC allows.
pub const QUIC_PACKET_BYTES: usize = 1200;
/// What a packet has room for, besides QUIC's headers and its tag.
pub const PACKET_DATA_BYTES: usize = QUIC_PACKET_BYTES - 32;
/// The most that a handshake's envelope or a parity header adds to that.
pub const ENVELOPE_BYTES_MAX: usize = 28;
/// What each relay on the way adds, over IPv4. There are at most two. IPv6's longer addresses may leave no room for
/// them, and the packet then goes in halves.
pub const RELAY_ENVELOPE_BYTES: usize = 12;
/// QUIC pads the first packet of a handshake to this.
pub const INITIAL_PACKET_BYTES: usize = 1200;
/// The IPv4 and UDP headers, which count against a link.
pub const HEADER_BYTES: usize = 28;
const IPV6_HEADER_BYTES: usize = 48;
/// The packets that one parity packet covers. It costs a long message 6%.
pub const PARITY_GROUP: usize = 16;
/// A message of this many packets or more always gets parity (journal/tail-loss.md).
pub const PARITY_PACKETS_MIN: usize = 3;
/// QUIC's default `max_ack_delay`, which the peer allows for.
pub const ACK_DELAY: Duration = ms(25);
/// The most packets read, timers handled and messages written before other tasks may run. That is about a millisecond
/// of work, over which a starved thread can take 50 ms (journal/a-starved-node.md).
pub const PACKETS_PER_TURN: usize = 64;

const _: () =
    assert!(QUIC_PACKET_BYTES + ENVELOPE_BYTES_MAX + 2 * RELAY_ENVELOPE_BYTES + HEADER_BYTES <= PATH_MTU);
const _: () = assert!(INITIAL_PACKET_BYTES <= QUIC_PACKET_BYTES);

pub fn header_bytes(peer: SocketAddr) -> usize {
    if peer.is_ipv6() { IPV6_HEADER_BYTES } else { HEADER_BYTES }
}

// Connections.

/// Twice the planned swarm, about as many as the DHT lists under one key. Each takes about 30 KB while it is open.
pub const CONNECTIONS_MAX: usize = 8000;
/// It is assumed until the first sample. Home links average 550 ms.
pub const INITIAL_RTT: Duration = ms(500);
/// How often an unanswered dial is repeated. It is just over the longest usual round trip.
pub const REDIAL_PERIOD: Duration = ms(1100);
/// Two peers that dial each other within this time have dialled at once, and neither has restarted.
pub const SIMULTANEOUS_DIAL_WINDOW: Duration = ms(5000);
/// A connection whose packets go unanswered for this long has timed out.
pub const SILENCE_MAX: Duration = ms(20_000);
/// The period of all upkeep. The pacer's estimators count on its being a second.
pub const TICK: Duration = ms(1000);

// Calls.

/// The calls that a new connection may have in flight. Each allowed stream costs memory, so the limit grows with
/// demand.
pub const INITIAL_STREAMS: u32 = 56;
/// What a peer may send before we have admitted any of it.
pub const INITIAL_WINDOW_BYTES: u32 = 1 << 20;
/// Two and a half round trips of 1 s at 50 Mbps.
pub const WINDOW_BYTES_MAX: u32 = 16 << 20;
/// No exchange is kept for longer, whatever time its caller claims to have.
pub const CALL_TIME_MAX: Duration = ms(600_000);
/// A backlog must leave this much of a call's time to spare, or the call is refused.
pub const DEADLINE_MARGIN: Duration = ms(200);

const _: () = assert!(INITIAL_WINDOW_BYTES <= WINDOW_BYTES_MAX);

// Pacing (journal/pacer.md). Rates are in bytes a second.

/// The slowest link that we plan for. Estimates start here.
pub const INITIAL_RATE: f64 = 1_250_000.0;
pub const RATE_MIN: f64 = 16_000.0;
/// The share of the estimated rate at which we send, so that a small error drains a queue rather than building one.
pub const PACING_GAIN: f64 = 0.98;
/// The queueing delay that we usually allow in the link.
pub const QUEUE_TARGET: Duration = ms(20);
/// The delay that we allow while probing for bandwidth.
pub const QUEUE_PROBING: Duration = ms(110);
/// Beyond this delay even control messages wait.
pub const QUEUE_MAX: Duration = ms(150);
/// Beyond this delay even retransmissions wait. A router with one queue holds about 200 ms.
pub const QUEUE_FULL: Duration = ms(180);
/// The shares of a full link for control, calls and bulk.
pub const CLASS_WEIGHTS: [f64; 3] = [16.0, 6.0, 2.0];
/// The share of a link that long transfers get however many calls there are.
pub const TRANSFER_SHARE: f64 = CLASS_WEIGHTS[2] / (CLASS_WEIGHTS[1] + CLASS_WEIGHTS[2]);
/// The most that a message sends each time that it reaches the front of the queue. It is one parity group.
pub const QUANTUM_BYTES: usize = (PARITY_GROUP - 1) * PACKET_DATA_BYTES;
/// How often a receiver revises its grants.
pub const GRANT_PERIOD: Duration = ms(250);
/// Messages to a peer that is backing off keep to its grants after this much, since they would otherwise arrive at
/// their sender's full rate.
pub const BACKED_OFF_UNSCHEDULED_BYTES: usize = 4 << 10;
/// The most of its uplink that a relay gives to others (journal/nat.md).
pub const RELAY_SHARE: f64 = 0.4;

const _: () = assert!(
    QUEUE_TARGET.as_millis() < QUEUE_PROBING.as_millis()
        && QUEUE_PROBING.as_millis() < QUEUE_MAX.as_millis()
        && QUEUE_MAX.as_millis() < QUEUE_FULL.as_millis()
);
const _: () = assert!(
    QUANTUM_BYTES as f64 / INITIAL_RATE < QUEUE_FULL.as_secs_f64() - QUEUE_MAX.as_secs_f64(),
    "a quantum that begins at the limit must not hold up retransmissions"
);
