//! Congestion control for the whole node: how fast its link is, and whose bytes go next. It does no I/O.

mod affected;
mod back_off;
mod burst_rate;
mod ceiling;
mod choke;
mod downlink;
mod estimate;
mod leaky_bucket;
mod loss;
mod queue;
mod request_limit;
mod reservations;
mod rtt;
mod transfer;
mod uplink;
mod utilisation;

pub use back_off::{BackOff, StandingQueue};
pub use choke::Witnesses;
pub use downlink::Downlink;
pub use leaky_bucket::LeakyBucket;
pub use queue::{FairQueue, QueuePosition};
pub use request_limit::{Delivery, LONG_REQUEST_BYTES};
pub use rtt::Rtt;
pub use transfer::TransferPacer;
pub use uplink::Uplink;
pub use utilisation::{LinkLoad, Utilisation};

use std::time::Duration;

use hivemesh_ids::stand_in::scaled;

use crate::Class;
use crate::limits::{
    BACKED_OFF_UNSCHEDULED_BYTES, HEADER_BYTES, PARITY_GROUP, PARITY_PACKETS_MIN, QUIC_PACKET_BYTES,
};

/// Indexed by class.
const UNSCHEDULED_BYTES: [usize; 3] = [256 << 10, 256 << 10, 40 << 10];

/// What a message may send before it has to keep to the rate that its receiver grants.
pub fn unscheduled_bytes(class: Class, is_receiver_backing_off: bool) -> usize {
    match class {
        Class::Call | Class::Bulk if is_receiver_backing_off => BACKED_OFF_UNSCHEDULED_BYTES,
        Class::Bulk => scaled(UNSCHEDULED_BYTES[class as usize]),
        _ => UNSCHEDULED_BYTES[class as usize],
    }
}

/// What `bytes` of a long message take on the wire, without parity.
pub fn with_headers(bytes: usize) -> usize {
    bytes + bytes / 20
}

/// The same, with parity.
pub fn with_parity(bytes: usize) -> usize {
    with_headers(bytes) + bytes / PARITY_GROUP
}

/// The same for a whole reply. A reply of only a few packets still pays for a whole packet of parity.
pub fn reply_on_wire(bytes: usize) -> usize {
    let packet_bytes = QUIC_PACKET_BYTES + HEADER_BYTES;
    let has_parity = with_headers(bytes).div_ceil(packet_bytes) >= PARITY_PACKETS_MIN;
    with_parity(bytes).max(with_headers(bytes) + if has_parity { packet_bytes } else { 0 })
}

pub fn time_for(bytes: usize, bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s)
}
