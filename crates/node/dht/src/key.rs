//! Kademlia's id space, which keys and peers share.

use std::fmt;
use std::ops::RangeInclusive;

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

/// A point in Kademlia's space. The servers closest to a key store its records.
///
/// Eight bytes are enough: a key only says where to look, and what is found there is signed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(with = "postcard::fixint::le")] pub(crate) u64);

impl Key {
    pub fn of(name: &[u8]) -> Self {
        Self(leading_bits(blake3::hash(name).as_bytes()))
    }

    /// A peer's position. A public key's leading bytes are as uniform as a hash's.
    pub(crate) fn at(peer: PeerId) -> Self {
        Self(leading_bits(&peer.0))
    }

    /// Kademlia's XOR metric.
    pub fn distance(self, peer: PeerId) -> u64 {
        self.0 ^ Self::at(peer).0
    }

    /// The k-bucket that `peer` has in the table of a node at this point, which is how many leading bits they share.
    pub(crate) fn bucket(self, peer: PeerId) -> u32 {
        self.distance(peer).leading_zeros()
    }

    /// The ids whose first `bits` bits are this point's.
    pub(crate) fn sharing_bits(self, bits: u32) -> RangeInclusive<PeerId> {
        let free = u64::MAX.checked_shr(bits).unwrap_or(0);
        let id = |point: u64, rest: u8| {
            let mut bytes = [rest; 32];
            bytes[..8].copy_from_slice(&point.to_be_bytes());
            PeerId(bytes)
        };
        id(self.0 & !free, 0)..=id(self.0 | free, u8::MAX)
    }

    /// A point in one of this point's buckets, picked by `random`.
    pub(crate) fn random_in_bucket(self, bucket: u32, random: u64) -> Self {
        Self(self.0 ^ (random | 1 << 63).checked_shr(bucket).unwrap_or(0))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

pub(crate) fn leading_bits(bytes: &[u8; 32]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| bytes[index]))
}

/// A peer that lies at `point`.
#[cfg(test)]
pub(crate) fn peer_at(point: u64) -> PeerId {
    let bytes = point.to_be_bytes();
    PeerId(std::array::from_fn(|index| bytes[index % 8]))
}
