//! The node's one pacer: how fast its link is, and whose bytes go next. No I/O.

mod downlink;
mod estimate;
mod queue;
mod round_trip;
mod shaper;
mod uplink;

pub use downlink::Downlink;
pub use queue::Queue;
pub use round_trip::RoundTrip;
pub use shaper::Shaper;
pub use uplink::Uplink;

use std::time::Duration;

pub fn time_for(bytes: usize, bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s)
}
