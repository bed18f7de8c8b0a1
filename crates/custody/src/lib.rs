//! Who owns each part, and where its learning is saved.
#![allow(dead_code)]

mod codec;
mod config;
mod status;
mod tenant;
mod warrant;

pub use config::CustodyConfig;
pub use status::{CustodyStatus, PartSurvey, Saved, SeatStatus};
pub use tenant::{InstallError, Snapshot, Tenant};
pub use warrant::Warrant;
