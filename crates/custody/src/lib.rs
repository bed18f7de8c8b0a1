//! Who owns each part, and where its learning is saved.
#![allow(dead_code)]

mod api;
mod codec;
mod config;
mod limits;
mod status;
mod tenant;
mod warrant;

pub use api::*;
pub use config::{CustodyConfig, council_of, councils};
pub use status::{CustodyStatus, PartSurvey, Saved, SeatStatus};
pub use tenant::{InstallError, Snapshot, Tenant};
pub use warrant::Warrant;
