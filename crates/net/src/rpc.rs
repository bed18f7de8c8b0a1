//! What the layers above say about each kind of call.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A request, and through it the reply.
///
/// A request is served at most once by each life of the peer: if the peer turns out to have
/// restarted, the request is sent again to its new life.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + Sync + 'static;

    /// Unique in the program: net 0-15, dht 16-31, custody 32-63, protocol 64-79, the node 80-111.
    const METHOD: u8;
    const CLASS: Class;
    const PURPOSE: Purpose;
    /// A larger request is refused before any of it is kept.
    const BYTES_MAX: usize;
    const REPLY_BYTES_MAX: usize;
}

/// Who goes first when the link is full. None is starved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Small messages that keep the swarm together.
    Control,
    /// Work that a trainer is waiting for.
    Call,
    /// Transfers that take what the others leave.
    Bulk,
}

/// The heading under which a call's bytes are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Calls,
    Trunk,
    Saves,
    Dht,
    Custody,
    Relay,
}

impl Purpose {
    pub const ALL: [Self; 6] = [Self::Calls, Self::Trunk, Self::Saves, Self::Dht, Self::Custody, Self::Relay];

    /// Its label in the `bytes_sent` and `bytes_received` counters.
    pub fn name(self) -> &'static str {
        match self {
            Self::Calls => "calls",
            Self::Trunk => "trunk",
            Self::Saves => "saves",
            Self::Dht => "dht",
            Self::Custody => "custody",
            Self::Relay => "relay",
        }
    }
}
