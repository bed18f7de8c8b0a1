//! The numbers by which the layers refer to connections and calls. Neither is reused while the node runs.

use quinn_proto::StreamId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionNumber(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallNumber(pub u64);

impl CallNumber {
    /// Each round begins at a multiple of this, so both ends can tell from a unit's number which others came with it. A
    /// longer round counts as several.
    const ROUND: u64 = 4096;

    pub fn first_of_round(self) -> Self {
        Self(self.0 - self.0 % Self::ROUND)
    }

    pub fn last_of_round(self) -> Self {
        Self(self.first_of_round().0 + (Self::ROUND - 1))
    }
}

/// Identifies a call that travels as a datagram, by its caller's number.
pub type UnitKey = (ConnectionNumber, CallNumber);

/// Identifies one QUIC stream among all connections.
pub type StreamKey = (ConnectionNumber, StreamId);
