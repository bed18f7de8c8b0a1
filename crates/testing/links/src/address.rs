//! Made-up addresses that spell out their host, so that routing needs no table. None reaches a real socket.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use serde::{Deserialize, Serialize};

/// Outside the private ranges, which a node is right to distrust as a public address.
const PUBLIC_NETWORK: u8 = 11;
/// The start of a range that is set aside for documentation. Each host has a /48 of its own in it.
const IPV6_NETWORK: u16 = 0x3fff;
pub(crate) const PORT: u16 = 4000;
pub(crate) const ASIDE_PORT: u16 = 4001;

/// What every machine behind a router believes its address to be.
pub(crate) const PRIVATE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 168, 1, 2), PORT);

/// Which address families a machine has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Families {
    #[default]
    Ipv4,
    Both,
    Ipv6,
}

impl Families {
    pub fn include(self, address: SocketAddr) -> bool {
        self != if address.is_ipv6() { Self::Ipv4 } else { Self::Ipv6 }
    }
}

/// A machine's number. It outlasts restarts and changes of address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Host(pub u16);

impl Host {
    /// The host's public address after it has changed `moves` times. A router changes the port.
    pub fn address(self, moves: u8) -> SocketAddrV4 {
        let [high, low] = self.0.to_be_bytes();
        SocketAddrV4::new(Ipv4Addr::new(PUBLIC_NETWORK, high, low, moves.wrapping_add(1)), PORT)
    }

    /// Routers don't translate this one.
    pub fn ipv6_address(self, moves: u8) -> SocketAddr {
        (Ipv6Addr::new(IPV6_NETWORK, moves.into(), self.0, 0, 0, 0, 0, self.0), PORT).into()
    }

    /// The host that has, had or will have this address.
    pub fn at(address: SocketAddr) -> Option<Self> {
        match address.ip() {
            IpAddr::V4(ip) => {
                let [network, high, low, _] = ip.octets();
                (network == PUBLIC_NETWORK).then_some(Self(u16::from_be_bytes([high, low])))
            }
            IpAddr::V6(ip) => {
                let [network, _, host, ..] = ip.segments();
                (network == IPV6_NETWORK).then_some(Self(host))
            }
        }
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}
