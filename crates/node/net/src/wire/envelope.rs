//! What a UDP packet is, by its first byte.
//!
//! Nearly all are bare QUIC. Handshakes carry a MAC made with the run's secret. It covers each
//! side's fresh key share, so it proves membership with no extra round trip, and a replay is useless
//! to anyone but the holder of that share. Strangers are turned away before any costly cryptography.
//! The MAC also covers the sender's founding and its version.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU64;

use hivemesh_ids::{FoundingId, PeerId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::halves::Half;
use crate::contact::RelayPath;

// `HANDSHAKE` and `REFUSAL` must keep their layout in every version, so that any two builds can tell why they differ.
// That layout has the version twice.
const HANDSHAKE: u8 = 1;
const REFUSAL: u8 = 2;
const PARITY: u8 = 3;
const FORWARD: u8 = 4;
const FORWARDED: u8 = 5;
const DIAL_BACK: u8 = 6;
const KEEP_ALIVE: u8 = 7;
const INTRODUCE: u8 = 8;
const PROBE: u8 = 9;
const PROBE_ANSWER: u8 = 10;
const CHALLENGE: u8 = 11;
const HALF: u8 = 12;
const REFERRAL: u8 = 13;

pub type HandshakeMac = [u8; 16];
/// The first bytes of a peer's id, which take as much room in a packet as an IPv4 address does.
pub type IdPrefix = [u8; 7];

pub fn id_prefix(id: PeerId) -> IdPrefix {
    std::array::from_fn(|index| id.0[index])
}

/// An address whose port always takes two bytes.
#[derive(Serialize, Deserialize)]
struct WireAddress(IpAddr, [u8; 2]);

impl From<SocketAddr> for WireAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address.ip(), address.port().to_le_bytes())
    }
}

impl From<WireAddress> for SocketAddr {
    fn from(WireAddress(ip, port): WireAddress) -> Self {
        Self::new(ip, u16::from_le_bytes(port))
    }
}

/// What the envelope of a handshake packet says of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub version: u8,
    pub founding: Option<FoundingId>,
    /// A call is waiting for this handshake. The MAC does not cover this.
    pub urgent: bool,
    /// Any member will do for the sender. Nor does the MAC cover this.
    pub is_referable: bool,
}

/// Why two nodes can't connect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mismatch {
    Run,
    Founding,
    /// This is the other's version.
    Version(u8),
}

impl Mismatch {
    fn to_byte(self) -> u8 {
        match self {
            Self::Run => 0,
            Self::Founding => u8::MAX,
            Self::Version(version) => version,
        }
    }

    fn from_byte(byte: u8) -> Self {
        match byte {
            0 => Self::Run,
            u8::MAX => Self::Founding,
            version => Self::Version(version),
        }
    }
}

impl Preamble {
    fn founding_bytes(self) -> [u8; 8] {
        self.founding.map_or(0, |founding| founding.0.get()).to_le_bytes()
    }
}

/// Where a peer's packets come from and go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    Direct(SocketAddr),
    Relayed(RelayPath),
}

impl Route {
    pub fn next_hop(self) -> SocketAddr {
        match self {
            Self::Direct(address) => address,
            Self::Relayed(path) => path.relay,
        }
    }

    /// The address of the peer itself.
    pub fn remote(self) -> SocketAddr {
        match self {
            Self::Direct(address) => address,
            Self::Relayed(path) => path.remote,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    /// QUIC on an established connection.
    Quic(&'a [u8]),
    /// QUIC's handshake.
    Handshake {
        preamble: Preamble,
        quic: &'a [u8],
    },
    /// Answers the handshake that had this MAC.
    Refusal {
        why: Mismatch,
        mac: HandshakeMac,
    },
    /// Answers it with the address of another member.
    Referral {
        to: SocketAddr,
        mac: HandshakeMac,
    },
    Parity(&'a [u8]),
    /// Asks a relay to pass `inner` on.
    Forward {
        to: SocketAddr,
        inner: &'a [u8],
    },
    Forwarded {
        from: SocketAddr,
        inner: &'a [u8],
    },
    /// Asks any reachable member to pass `inner` on, if it happens to be connected to `peer`.
    Introduce {
        peer: IdPrefix,
        inner: &'a [u8],
    },
    /// Sent from a port that the receiver never wrote to, to see if its NAT lets it in.
    DialBack([u8; 8]),
    KeepAlive,
    /// Asks whether a node of this run is at the end of a route. Any answers, with as many bytes.
    Probe([u8; 8]),
    ProbeAnswer([u8; 8]),
    /// Asks the receiver to repeat the nonce in its connection with `from`.
    Challenge {
        from: PeerId,
        nonce: [u8; 8],
    },
    Half(Half<'a>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnreadablePacket {
    /// A handshake whose MAC was not made with this run's secret.
    Stranger {
        version: u8,
        mac: HandshakeMac,
    },
    Noise,
}

/// Reads and writes one run's packets.
pub struct PacketCodec {
    key: [u8; 32],
}

impl PacketCodec {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self { key: blake3::derive_key("hivemesh envelope", secret) }
    }

    pub fn write(&self, packet: Packet<'_>, out: &mut Vec<u8>) {
        let mut put = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
        match packet {
            Packet::Quic(quic) => put(&[quic]),
            Packet::Handshake { preamble, quic } => {
                put(&[
                    &[HANDSHAKE, preamble.version],
                    &self.handshake_mac(preamble, quic),
                    &[u8::from(preamble.urgent) | u8::from(preamble.is_referable) << 1, preamble.version],
                ]);
                put(&[&preamble.founding_bytes(), quic]);
            }
            Packet::Refusal { why, mac } => put(&[&[REFUSAL, why.to_byte()], &mac]),
            Packet::Referral { to, mac } => {
                self.write_relayed(REFERRAL, (WireAddress::from(to), mac), &[], out)
            }
            Packet::Parity(parity) => put(&[&[PARITY], parity]),
            Packet::Forward { to, inner } => self.write_relayed(FORWARD, WireAddress::from(to), inner, out),
            Packet::Forwarded { from, inner } => {
                self.write_relayed(FORWARDED, WireAddress::from(from), inner, out)
            }
            Packet::Introduce { peer, inner } => self.write_relayed(INTRODUCE, peer, inner, out),
            Packet::DialBack(nonce) => put(&[&[DIAL_BACK], &nonce]),
            Packet::KeepAlive => put(&[&[KEEP_ALIVE]]),
            Packet::Probe(nonce) => self.write_relayed(PROBE, nonce, &[], out),
            Packet::ProbeAnswer(nonce) => self.write_relayed(PROBE_ANSWER, nonce, &[], out),
            Packet::Challenge { from, nonce } => self.write_relayed(CHALLENGE, (from, nonce), &[], out),
            Packet::Half(half) => self.write_relayed(HALF, (half.number, half.is_second), half.bytes, out),
        }
    }

    pub fn read<'a>(&self, bytes: &'a [u8]) -> Result<Packet<'a>, UnreadablePacket> {
        let packet = match bytes {
            [0x40..0x80, ..] => Some(Packet::Quic(bytes)),
            [HANDSHAKE, version, rest @ ..] => return self.read_handshake(*version, rest),
            [REFUSAL, why, mac @ ..] => {
                mac.try_into().ok().map(|mac| Packet::Refusal { why: Mismatch::from_byte(*why), mac })
            }
            [REFERRAL, rest @ ..] => self
                .read_relayed::<(WireAddress, _)>(rest)
                .map(|((to, mac), _)| Packet::Referral { to: to.into(), mac }),
            [PARITY, parity @ ..] => Some(Packet::Parity(parity)),
            [FORWARD, rest @ ..] => self
                .read_relayed::<WireAddress>(rest)
                .map(|(to, inner)| Packet::Forward { to: to.into(), inner }),
            [FORWARDED, rest @ ..] => self
                .read_relayed::<WireAddress>(rest)
                .map(|(from, inner)| Packet::Forwarded { from: from.into(), inner }),
            [INTRODUCE, rest @ ..] => {
                self.read_relayed(rest).map(|(peer, inner)| Packet::Introduce { peer, inner })
            }
            [DIAL_BACK, nonce @ ..] => nonce.try_into().ok().map(Packet::DialBack),
            [PROBE, rest @ ..] => self.read_relayed(rest).map(|(nonce, _)| Packet::Probe(nonce)),
            [PROBE_ANSWER, rest @ ..] => self.read_relayed(rest).map(|(nonce, _)| Packet::ProbeAnswer(nonce)),
            [CHALLENGE, rest @ ..] => {
                self.read_relayed(rest).map(|((from, nonce), _)| Packet::Challenge { from, nonce })
            }
            [HALF, rest @ ..] => self
                .read_relayed(rest)
                .map(|((number, is_second), bytes)| Packet::Half(Half { number, is_second, bytes })),
            [KEEP_ALIVE] => Some(Packet::KeepAlive),
            _ => None,
        };
        packet.ok_or(UnreadablePacket::Noise)
    }

    pub fn handshake_mac(&self, preamble: Preamble, quic: &[u8]) -> HandshakeMac {
        self.mac(&[&[preamble.version; 2][..], &preamble.founding_bytes(), quic].concat())
    }

    fn mac<const BYTES: usize>(&self, bytes: &[u8]) -> [u8; BYTES] {
        let hash = blake3::keyed_hash(&self.key, bytes);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn read_handshake<'a>(&self, version: u8, rest: &'a [u8]) -> Result<Packet<'a>, UnreadablePacket> {
        let Some((&mac, [flags, _version_again, rest @ ..])) = rest.split_first_chunk() else {
            return Err(UnreadablePacket::Noise);
        };
        let (&founding, quic) = rest.split_first_chunk().ok_or(UnreadablePacket::Noise)?;
        let founding = NonZeroU64::new(u64::from_le_bytes(founding)).map(FoundingId);
        let preamble = Preamble { version, founding, urgent: flags & 1 != 0, is_referable: flags & 2 != 0 };
        // Compared as one number, in constant time.
        if u128::from_le_bytes(mac) != u128::from_le_bytes(self.handshake_mac(preamble, quic)) {
            return Err(UnreadablePacket::Stranger { version, mac });
        }
        Ok(Packet::Handshake { preamble, quic })
    }

    fn write_relayed(&self, tag: u8, remote: impl Serialize, inner: &[u8], out: &mut Vec<u8>) {
        out.extend([tag, 0, 0, 0, 0]);
        let start = out.len();
        postcard::to_io(&remote, &mut *out).expect("an address always encodes");
        out.extend_from_slice(inner);
        let mac = self.relay_mac(&out[start..]);
        out[start - 4..start].copy_from_slice(&mac);
    }

    fn read_relayed<'a, Remote: DeserializeOwned>(&self, bytes: &'a [u8]) -> Option<(Remote, &'a [u8])> {
        let (mac, rest) = bytes.split_first_chunk()?;
        (*mac == self.relay_mac(rest)).then(|| postcard::take_from_bytes(rest).ok())?
    }

    /// This MAC only keeps strangers from using a relay's bandwidth, so one block of hashing is enough.
    fn relay_mac(&self, bytes: &[u8]) -> [u8; 4] {
        self.mac(&bytes[..bytes.len().min(64)])
    }
}

#[test]
fn golden() {
    let (envelope, inner, remote) = (PacketCodec::new(&[1; 32]), b"inner", ([192, 0, 2, 1], 7423).into());
    let preamble = Preamble {
        version: 5,
        founding: Some(FoundingId(NonZeroU64::MAX)),
        urgent: true,
        is_referable: false,
    };
    let packets = [
        Packet::Handshake { preamble, quic: inner },
        Packet::Refusal { why: Mismatch::Run, mac: [2; 16] },
        Packet::Refusal { why: Mismatch::Founding, mac: [2; 16] },
        Packet::Parity(inner),
        Packet::Forward { to: remote, inner },
        Packet::Forwarded { from: remote, inner },
        Packet::Introduce { peer: [3; 7], inner },
        Packet::DialBack([4; 8]),
        Packet::KeepAlive,
    ];
    let written = packets.map(|packet| {
        let mut bytes = Vec::new();
        envelope.write(packet, &mut bytes);
        bytes
    });
    let version = crate::WIRE_VERSION.into();
    hivemesh_testbed::golden::check("wire/packet", version, written, |bytes, _| envelope.read(bytes).is_ok());
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const PREAMBLE: Preamble = Preamble {
        version: crate::WIRE_VERSION,
        founding: Some(FoundingId(NonZeroU64::MAX)),
        urgent: true,
        is_referable: true,
    };

    fn written(envelope: &PacketCodec, packet: Packet<'_>) -> Vec<u8> {
        let mut bytes = Vec::new();
        envelope.write(packet, &mut bytes);
        bytes
    }

    #[test]
    fn every_envelope_keeps_to_the_room_that_a_packet_has_for_it() {
        use crate::limits::{ENVELOPE_BYTES_MAX, PARITY_GROUP, RELAY_ENVELOPE_BYTES};
        let (address, inner) = (([192, 0, 2, 1], u16::MAX).into(), &[0x40; 100][..]);
        let added = |packet| written(&PacketCodec::new(&[1; 32]), packet).len() - inner.len();
        let mut parity = Vec::new();
        crate::wire::parity::write(&[inner; PARITY_GROUP], &mut parity);
        assert!(added(Packet::Parity(&parity)) <= ENVELOPE_BYTES_MAX);
        assert_eq!(added(Packet::Handshake { preamble: PREAMBLE, quic: inner }), ENVELOPE_BYTES_MAX);
        assert_eq!(added(Packet::Forward { to: address, inner }), RELAY_ENVELOPE_BYTES);
        assert_eq!(added(Packet::Forwarded { from: address, inner }), RELAY_ENVELOPE_BYTES);
        assert_eq!(added(Packet::Introduce { peer: [3; 7], inner }), RELAY_ENVELOPE_BYTES);
    }

    proptest! {
        #[test]
        fn packets_read_back(inner: Vec<u8>, ip: std::net::IpAddr, port: u16, mac: HandshakeMac, nonce: [u8; 8]) {
            let (envelope, address, inner) = (PacketCodec::new(&[1; 32]), (ip, port).into(), &inner[..]);
            for packet in [
                Packet::Handshake { preamble: PREAMBLE, quic: inner },
                Packet::Refusal { why: Mismatch::Version(9), mac },
                Packet::Refusal { why: Mismatch::Founding, mac },
                Packet::Referral { to: address, mac },
                Packet::Parity(inner),
                Packet::Forward { to: address, inner },
                Packet::Forwarded { from: address, inner },
                Packet::Introduce { peer: [3; 7], inner }, Packet::DialBack(nonce), Packet::KeepAlive,
                Packet::Challenge { from: PeerId([3; 32]), nonce },
            ] {
                let bytes = written(&envelope, packet);
                prop_assert_eq!(envelope.read(&bytes), Ok(packet));
            }
        }

        #[test]
        fn nothing_made_without_the_secret_passes_for_a_member(tag in 0..9u8, rest: Vec<u8>) {
            let (ours, theirs) = (PacketCodec::new(&[1; 32]), PacketCodec::new(&[2; 32]));
            let to = ([10, 0, 0, 1], 1).into();
            for bytes in [
                [&[tag, PREAMBLE.version], &rest[..]].concat(),
                written(&theirs, Packet::Handshake { preamble: Preamble { urgent: false, ..PREAMBLE }, quic: &rest }),
                written(&theirs, Packet::Forward { to, inner: &rest }),
            ] {
                let is_authentic = matches!(
                    ours.read(&bytes),
                    Ok(Packet::Handshake { .. } | Packet::Forward { .. } | Packet::Forwarded { .. } | Packet::Introduce { .. })
                );
                prop_assert!(!is_authentic);
            }
        }
    }
}
