//! Calls between members of one run: identity, deadlines, pacing and NAT traversal, over QUIC.
//!
//! [`Net`] is the whole interface. Behind it, one task (`driver`) feeds packets and time to one state
//! machine (`engine`), which owns every connection. So a single pacer (`pace`) sees all of the node's
//! traffic, an idle connection costs no task, and a run on virtual time replays exactly.
//! Begin with `engine/mod.rs`, which draws the layers.

mod bounded;
mod calls;
mod certificate;
mod config;
mod contact;
mod driver;
mod engine;
mod error;
mod handles;
mod identity;
mod limits;
mod link;
mod nat;
mod net;
mod online;
mod organiser_keys;
mod pace;
mod peers;
mod quic;
mod rpc;
mod transport;
mod turns;
mod wire;

pub use bounded::at_most;
pub use calls::HANDLERS_MAX;
pub use certificate::Certificate;
pub use config::NetConfig;
pub use contact::{Contact, PublicAddress, Reachability};
pub use error::{CallError, DialError, TlsSetupError};
pub use identity::{Identity, Signature, verify};
pub use link::Flows;
pub use nat::{Connectivity, NatKind, is_public, network_of};
pub use net::Net;
pub use organiser_keys::OrganiserKeys;
pub use pace::{BackOff, LinkLoad};
pub use peers::{AccessPolicy, Duplicate};
pub use rpc::{Class, Purpose, Rpc};
pub use transport::Compatibility;
pub use turns::Turns;
pub use wire::WIRE_VERSION;
pub use wire::envelope::Mismatch;
pub use wire::message::Goodbye;
