//! The node's one pacer: how fast its link is, and whose bytes go next. No I/O.

mod calendar;
mod downlink;
mod estimate;
mod queue;
mod round_trip;
mod shaper;
mod transfer;
mod uplink;

pub use downlink::Downlink;
pub use queue::{Place, Queue};
pub use round_trip::RoundTrip;
pub use shaper::Shaper;
pub use transfer::TransferPace;
pub use uplink::Uplink;

use std::time::Duration;

/// What `bytes` of a long message take on the wire, without parity.
pub fn with_headers(bytes: usize) -> usize {
    bytes + bytes / 20
}

pub fn with_parity(bytes: usize) -> usize {
    with_headers(bytes) + bytes / crate::limits::PARITY_GROUP
}

pub fn time_for(bytes: usize, bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s)
}
