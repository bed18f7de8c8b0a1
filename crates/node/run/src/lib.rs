//! What a run is: its run file, its invite and its organiser's orders. No I/O.
//!
//! A run's identity is its organiser's first public key. The invite carries that key, so whatever the
//! organiser signed can be taken from any peer.

mod councils;
mod count;
mod file;
mod invite;
mod mixes;
mod model;
mod notice;
mod orders;
mod organiser;
mod schedule;
mod signed_file;

pub use councils::{councils_for, default_councils, divide};
pub use count::{COUNT_UNITS, parse_count};
pub use file::{Data, RUN_FILE_FORMAT, RunFile, RunFileError};
pub use invite::{HostName, Invite, InviteError, MemberKey};
pub use mixes::{KnownSnapshots, MixHistory, MixNote};
pub use model::{choose_architecture, fill_in, model_from_table};
pub use notice::{Notice, plain_text, steers_display};
pub use orders::{Carry, ORDERS_MAX, Order, OrderSet, Replacement, SignedOrder};
pub use organiser::Organiser;
pub use schedule::{RATE_SCALE_MAX, Schedule, Validation};
pub use signed_file::{SIGNED_RUN_FILE_BYTES_MAX, SignedRunFile, SignedRunFileError};
