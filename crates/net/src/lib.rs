//! Identity, calls with deadlines, pacing and NAT traversal.
#![allow(unused, clippy::todo)]

mod config;
mod contact;
mod error;
mod identity;
mod net;
mod rpc;

pub use config::NetConfig;
pub use contact::{Contact, Reachability};
pub use error::{CallError, DialError, StartError};
pub use identity::{Identity, Signature, verify};
pub use net::Net;
pub use rpc::{Class, Purpose, Rpc};
