//! What goes on the wire, around QUIC and inside it. No state, no I/O.

pub mod envelope;
pub mod halves;
pub mod message;
pub mod parity;

/// A release that changes any message raises this. Members connect only if theirs are equal.
pub const WIRE_VERSION: u8 = 8;
