//! What callers and hosts say to each other, directly ([`calls`]) and through the DHT ([`listing`]).

pub mod calls;
pub mod feed;
pub mod listing;
pub mod programs;
pub mod provenance;
pub mod push;
mod recent_numbers;
pub mod trunk;

use std::time::Duration;

pub use recent_numbers::RecentNumbers;

/// Promise 3: every call returns within this time.
pub const CALL_DEADLINE: Duration = Duration::from_secs(3);

/// Promise 4: a gradient from further back than this many versions is rejected.
pub const STALENESS_MAX: u64 = 32;
