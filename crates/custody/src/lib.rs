//! Who owns each part, and where its learning is saved.
#![allow(dead_code)]

mod config;
mod status;
mod tenant;

pub use config::CustodyConfig;
pub use status::{CustodyStatus, PartSurvey, Saved, SeatStatus};
pub use tenant::{InstallError, Snapshot, Tenant};
