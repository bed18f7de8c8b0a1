//! quinn's state machines, set up for long, lossy links and thousands of mostly idle connections.

mod acks;
mod tls;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hivemesh_world::{Rng, World};
use parking_lot::Mutex;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, ConnectionId, ConnectionIdGenerator, Endpoint, EndpointConfig, FrameStats, NoneTokenStore,
    ServerConfig, TimeSource, TransportConfig,
};
use rand::{Rng as _, SeedableRng};
use ring::hmac;

pub use acks::{AckFeed, AckReport};
pub use tls::peer_of;

use crate::{NetConfig, limits};

/// The control messages that may be in flight on a connection.
const CONTROL_STREAMS_MAX: u32 = 24;

/// The address that QUIC is told every peer has. It finds connections by their ids, which leaves
/// the engine free to move one between addresses and relays without QUIC starting over.
pub const PLACEHOLDER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1);

pub fn endpoint(
    NetConfig { identity, certificate, .. }: &NetConfig,
    acks: &AckFeed,
    world: &World,
    rng: &mut Rng,
) -> Result<(Endpoint, ClientConfig), Box<dyn std::error::Error>> {
    let (client_tls, server_tls) = tls::configs(identity, certificate.as_ref())?;
    let transport = Arc::new(transport(acks));

    let mut server = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server_tls)?));
    server.transport_config(transport.clone()).migration(false).validation_token.sent(0);
    server.time_source(Arc::new(WallClock(world.clone())));

    let first_ids = Mutex::new(Rng::from_rng(rng));
    let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(client_tls)?));
    client
        .transport_config(transport)
        .token_store(Arc::new(NoneTokenStore))
        .initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&first_ids.lock().random::<[u8; 8]>())));

    // It is the same after every start, so that after a restart we can tell old peers to reconnect at once.
    let reset_key = blake3::derive_key("hivemesh stateless reset", &identity.seed());
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key)));
    let ids = ShortIds(Rng::from_rng(rng));
    config
        .cid_generator(move || Box::new(ids.clone()))
        .grease_quic_bit(false)
        .min_reset_interval(Duration::ZERO);
    Ok((Endpoint::new(Arc::new(config), Some(Arc::new(server)), false, Some(rng.random())), client))
}

/// Dates the tokens of Retry packets.
struct WallClock(World);

impl TimeSource for WallClock {
    fn now(&self) -> SystemTime {
        self.0.wall()
    }
}

fn transport(acks: &AckFeed) -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(acks.controller_factory())
        .initial_rtt(limits::INITIAL_RTT)
        .initial_mtu(limits::QUIC_PACKET_BYTES as u16)
        .min_mtu(limits::QUIC_PACKET_BYTES as u16)
        .mtu_discovery_config(None)
        .max_idle_timeout(None)
        .max_concurrent_bidi_streams(limits::INITIAL_STREAMS.into())
        .max_concurrent_uni_streams(CONTROL_STREAMS_MAX.into())
        .receive_window(limits::INITIAL_WINDOW_BYTES.into())
        .stream_receive_window(limits::WINDOW_BYTES_MAX.into())
        .send_window(limits::WINDOW_BYTES_MAX.into())
        .send_fairness(false)
        .datagram_receive_buffer_size(None)
        .allow_spin(false);
    config
}

/// Whether the packet has a long header.
pub fn is_handshake(quic: &[u8]) -> bool {
    quic.first().is_some_and(|first| first & 0x80 != 0)
}

/// Counts the ack-eliciting frames, of the kinds whose acknowledgement we wait for.
pub fn ack_eliciting(frames: &FrameStats) -> u64 {
    frames.stream
        + frames.crypto
        + frames.ping
        + frames.immediate_ack
        + frames.reset_stream
        + frames.stop_sending
}

/// Connection ids of four bytes, since one is on every packet. They are drawn from the node's seed.
#[derive(Clone)]
struct ShortIds(Rng);

impl ConnectionIdGenerator for ShortIds {
    fn generate_cid(&mut self) -> ConnectionId {
        ConnectionId::new(&self.0.random::<[u8; 4]>())
    }

    fn cid_len(&self) -> usize {
        4
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
