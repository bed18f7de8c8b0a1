//! Which pairs of nodes need a relay, as far as can be told before they have met.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Connectivity {
    /// `None` for a node without IPv4.
    pub ipv4: Option<NatKind>,
    pub has_ipv6: bool,
    /// The most peers that its router can keep direct paths to, if the volunteer has set a limit.
    pub flows_max: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NatKind {
    Open,
    /// It shows all peers one port. A node assumes this until it knows better.
    Ordinary,
    Symmetric,
}

impl Default for Connectivity {
    fn default() -> Self {
        Self { ipv4: Some(NatKind::Ordinary), has_ipv6: false, flows_max: None }
    }
}

impl Connectivity {
    /// Whether it may need relays to a member behind an ordinary router.
    pub fn is_hard_to_reach(self) -> bool {
        self.flows_max.is_some() || self.needs_relay_to(Self::default())
    }

    pub fn needs_relay_to(self, other: Self) -> bool {
        use NatKind::{Open, Ordinary};
        let by_ipv4 = matches!(self.ipv4.zip(other.ipv4), Some((Open, _) | (_, Open) | (Ordinary, Ordinary)));
        !(by_ipv4 || self.has_ipv6 && other.has_ipv6)
    }
}
