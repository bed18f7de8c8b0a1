//! Runs a scenario on real processes, one for each node, behind emulated home links and without root.
//!
//! The [`conductor`] starts the processes and carries out the scenario's faults. Each process is a
//! [`member`]: an ordinary node, handed a socket, a disk and a clock that the lab can mistreat. The lab
//! never helps a node. It only injects faults and records.
#![allow(clippy::disallowed_methods, reason = "the lab faces the real machine")]

mod addresses;
mod clock;
mod commands;
mod conductor;
pub mod demo;
mod ending;
mod error;
mod folder;
mod ipc;
mod limits;
mod member;
mod os;
mod progress;
mod slices;
mod solo;
mod unsynced;

pub use commands::{Args, main};
pub use member::ExportFn;
