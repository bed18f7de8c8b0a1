//! A model of home links, their routers and the paths between them. It does no I/O and reads no clock.
//!
//! ```text
//! sender: NAT -> uplink queue -> partition, loss, delay | receiver: NAT -> downlink queue
//! ```
//!
//! Each machine has an [`Endpoint`], and all share one description of the [`Internet`]. The only thing
//! that passes between two endpoints is an [`Envelope`], so they may live in one process on virtual
//! time, or in different processes on different machines. Times are durations since any shared origin.

mod address;
mod cpu_cap;
mod endpoint;
mod internet;
mod limits;
mod nat;
mod path;
mod queue;

pub use address::{Families, Host};
pub use cpu_cap::{CPU_BURST, CpuCap};
pub use endpoint::{Access, Delivery, Direction, Endpoint, Envelope};
pub use internet::{Cut, Internet, PathOverride};
pub use limits::{HEADER_BYTES, MAPPING_LIFE, PACKET_BYTES_MAX, wire_bytes};
pub use nat::Nat;
pub use path::{Distances, Path};
