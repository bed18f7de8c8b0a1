//! A node's signed record of the addresses at which it can be reached.

use std::net::SocketAddr;

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use crate::identity::{Identity, Signature, verify};

const DOMAIN: &str = "hivemesh contact";
/// The relays that a contact names. There are two so that one can die.
pub(crate) const RELAYS: usize = 2;

/// Anyone may pass a contact on; only the node itself can make one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    id: PeerId,
    sequence: u64,
    incarnations: Incarnations,
    candidates: Candidates,
    signature: Signature,
}

/// Names one run of the process. It is drawn at random when the node starts.
pub(crate) type Incarnation = [u8; 4];

/// These tell two nodes with one key apart. `peers/own.rs` says how.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnations {
    pub own: Incarnation,
    pub outranked: Option<Incarnation>,
}

/// The ways to reach a node, which ICE calls candidates: its reflexive addresses, and its relayed ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Candidates {
    /// IPv4's, and then IPv6's.
    pub direct: [Option<PublicAddress>; 2],
    pub relays: [Option<RelayPath>; RELAYS],
}

/// Where peers see a node's packets of one address family come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicAddress {
    pub address: SocketAddr,
    /// Strangers can reach it.
    pub open: bool,
}

/// A path to a node through a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RelayPath {
    pub relay: SocketAddr,
    /// The node's address as the relay sees it.
    pub remote: SocketAddr,
}

impl Contact {
    pub(crate) fn new(
        identity: &Identity,
        sequence: u64,
        incarnations: Incarnations,
        candidates: Candidates,
    ) -> Self {
        let signature = identity.sign(DOMAIN, &signed_bytes(sequence, incarnations, &candidates));
        Self { id: identity.id(), sequence, incarnations, candidates, signature }
    }

    pub fn id(&self) -> PeerId {
        self.id
    }

    /// Of one node's contacts, the one with the highest sequence is the newest.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// The node's address in each family, as far as it knows them. IPv4's comes first.
    pub fn public_addresses(&self) -> impl Iterator<Item = PublicAddress> + use<> {
        self.candidates.direct.into_iter().flatten()
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.public_addresses().map(|public| public.address)
    }

    /// The first of its addresses.
    pub fn address(&self) -> Option<SocketAddr> {
        self.addresses().next()
    }

    /// Those at which strangers can reach it.
    pub fn open_addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.public_addresses().filter(|public| public.open).map(|public| public.address)
    }

    pub fn is_open(&self) -> bool {
        self.open_addresses().next().is_some()
    }

    pub(crate) fn is_at(&self, address: SocketAddr) -> bool {
        self.addresses().any(|own| own == address)
    }

    /// Checks the signature, which takes about 50 µs. [`crate::Net::learn`] does so only for a newer contact.
    pub fn is_authentic(&self) -> bool {
        verify(
            self.id,
            DOMAIN,
            &signed_bytes(self.sequence, self.incarnations, &self.candidates),
            &self.signature,
        )
    }

    pub(crate) fn incarnation(&self) -> Incarnation {
        self.incarnations.own
    }

    /// Whether its signer had heard of the incarnation that signed `other`.
    pub(crate) fn outranks(&self, other: &Self) -> bool {
        self.incarnations.outranked == Some(other.incarnation())
    }

    pub(crate) fn candidates(&self) -> &Candidates {
        &self.candidates
    }
}

fn signed_bytes(sequence: u64, incarnations: Incarnations, candidates: &Candidates) -> Vec<u8> {
    postcard::to_stdvec(&(sequence, incarnations, candidates)).expect("numbers and addresses always encode")
}

/// Whether strangers can reach this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reachability {
    /// No peer has helped to test it yet. The test takes a round trip or two after the first connection.
    Unknown,
    Open,
    BehindNat {
        /// The NAT picks a new port for every peer, so hole punching to a peer behind another NAT fails.
        symmetric: bool,
        /// How many volunteers pass strangers' first packets on to this node.
        relays: usize,
    },
}
