//! The numbers by which the layers refer to connections and calls. Neither is reused while the node runs.

use quinn_proto::StreamId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionNumber(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallNumber(pub u64);

/// Identifies one QUIC stream among all connections.
pub type StreamKey = (ConnectionNumber, StreamId);
