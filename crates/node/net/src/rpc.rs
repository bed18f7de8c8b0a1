//! What the layers above say about each kind of call.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A request, and through it the reply.
///
/// If the peer turns out to have forgotten the connection, as after a restart, the request is sent
/// once more on a new one. So, rarely, a request is served twice.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + Sync + 'static;

    /// Unique in the program: net 0-15, dht 16-31, custody 32-63, protocol 64-79, the node 80-111.
    const METHOD: u8;
    const CLASS: Class;
    const PURPOSE: Purpose;
    /// Whether its bytes are the caller's own training, which takes what the rest leaves of the link.
    const IS_TRAINING: bool = matches!(Self::PURPOSE, Purpose::Calls);
    /// A larger request is refused before any of it is kept.
    const BYTES_MAX: usize;
    const REPLY_BYTES_MAX: usize;
    /// How many bytes its handler may hold for each byte of the request. A list of small items takes many times its
    /// size on the wire. That matters only if the handler waits for something.
    const EXPANSION: usize = 1;
}

/// A traffic class. When the link is full the classes share it by weight, so none is starved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Small messages that keep the swarm together.
    Control,
    /// Work that a trainer is waiting for.
    Call,
    /// Transfers that take what the others leave.
    Bulk,
}

/// The label under which a call's bytes are counted.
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

    /// Whether nothing is lost if a message takes a round trip longer. Such messages have no parity.
    pub(crate) fn can_be_late(self) -> bool {
        matches!(self, Self::Trunk | Self::Saves)
    }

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

/// An [`Rpc`]'s constants, without its types.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Method {
    pub id: u8,
    /// The request's type, which labels its counters.
    pub name: &'static str,
    pub class: Class,
    pub purpose: Purpose,
    pub bytes_max: usize,
    pub reply_bytes_max: usize,
    pub expansion: usize,
}

impl Method {
    pub fn of<R: Rpc>() -> Self {
        Self {
            id: R::METHOD,
            name: std::any::type_name::<R>().rsplit("::").next().unwrap_or_default(),
            class: R::CLASS,
            purpose: R::PURPOSE,
            bytes_max: R::BYTES_MAX,
            reply_bytes_max: R::REPLY_BYTES_MAX,
            expansion: R::EXPANSION,
        }
    }
}
