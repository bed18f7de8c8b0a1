//! This node's reflexive address: where peers see its packets come from.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use hivemesh_ids::PeerId;

/// Enough to outvote a liar, and few enough to follow a change at once.
pub const OBSERVATIONS_KEPT: usize = 4;

pub struct ReflexiveAddress {
    /// It is the socket's own address until a peer has reported another.
    current: Option<SocketAddr>,
    /// At most one from each peer, the newest first.
    observations: VecDeque<(PeerId, SocketAddr)>,
}

/// A peer has reported an address other than the current one.
pub struct AddressChange {
    /// No peer had reported anything before.
    pub is_first: bool,
    pub is_new_ip: bool,
    /// A second peer agrees, or no other has reported at all.
    pub is_credible: bool,
}

impl ReflexiveAddress {
    pub fn new(local: Option<SocketAddr>) -> Self {
        Self { current: local, observations: VecDeque::new() }
    }

    pub fn current(&self) -> Option<SocketAddr> {
        self.current
    }

    pub fn adopt(&mut self, address: SocketAddr) {
        self.current = Some(address);
    }

    pub fn is_observed(&self) -> bool {
        !self.observations.is_empty()
    }

    pub fn observers(&self) -> usize {
        self.observations.len()
    }

    /// Whether the last two peers saw different ports, which means that the NAT's mapping depends on the destination.
    pub fn is_symmetric(&self) -> bool {
        let mut seen = self.observations.iter().map(|(_, address)| address);
        seen.next()
            .zip(seen.next())
            .is_some_and(|(one, other)| one.ip() == other.ip() && one.port() != other.port())
    }

    pub fn observe(&mut self, observer: PeerId, address: SocketAddr) -> Option<AddressChange> {
        let is_first = !self.is_observed();
        // A peer on our own network sees an address that is no use to anyone else.
        if !is_first && is_local(address.ip()) && self.current.is_some_and(|current| !is_local(current.ip()))
        {
            return None;
        }
        self.observations.retain(|(peer, _)| *peer != observer);
        let is_new_ip = self.current.is_none_or(|current| current.ip() != address.ip());
        let agrees = |seen: SocketAddr| seen == address || is_new_ip && seen.ip() == address.ip();
        let is_credible =
            self.observations.is_empty() || self.observations.iter().any(|&(_, seen)| agrees(seen));
        self.observations.push_front((observer, address));
        self.observations.truncate(OBSERVATIONS_KEPT);
        (self.current != Some(address)).then_some(AddressChange { is_first, is_new_ip, is_credible })
    }
}

fn is_local(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local(),
    }
}
