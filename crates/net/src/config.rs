use crate::{Identity, limits};

#[derive(Clone)]
pub struct NetConfig {
    pub identity: Identity,
    /// From the invite. A peer that can't prove that it knows this gets nothing.
    pub secret: [u8; 32],
    /// False for a pure client, which nobody dials: it needs no relay and is never one.
    pub listens: bool,
    /// Beyond this many, the connection that has been idle longest is closed.
    pub connections_max: usize,
}

impl NetConfig {
    pub fn new(identity: Identity, secret: [u8; 32]) -> Self {
        Self { identity, secret, listens: true, connections_max: limits::CONNECTIONS }
    }
}
