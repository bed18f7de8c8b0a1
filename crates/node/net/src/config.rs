use std::num::NonZeroU64;

use hivemesh_ids::FoundingId;

use crate::{Certificate, Identity, WIRE_VERSION, limits};

#[derive(Clone)]
pub struct NetConfig {
    pub identity: Identity,
    /// From the invite. A peer that can't prove that it knows this gets nothing.
    pub secret: [u8; 32],
    /// From a personal invite. It is shown in every handshake.
    pub certificate: Option<Certificate>,
    /// Peers of any other founding are refused. `None` for a newcomer, which takes that of the first
    /// member that it hears from.
    pub founding: Option<FoundingId>,
    pub version: u8,
    /// False for a pure client, which nobody dials: it needs no relay and is never one.
    pub listens: bool,
    /// Beyond this many, the least recently used connection is closed.
    pub connections_max: usize,
}

impl NetConfig {
    /// For a network whose members all know that they are of one founding.
    pub fn new(identity: Identity, secret: [u8; 32]) -> Self {
        Self {
            identity,
            secret,
            certificate: None,
            founding: Some(FoundingId(NonZeroU64::MIN)),
            version: WIRE_VERSION,
            listens: true,
            connections_max: limits::CONNECTIONS_MAX,
        }
    }
}
