//! How fast each trainer goes. No clock and no I/O. `docs/internals/rate.md` explains it.
//!
//! - `host.rs`: each host works out how many tokens a second any one trainer may make, and says so in its replies.
//! - `push_room.rs`: how much of its downlink a shard's owner gives to pushes.
//! - `trainer.rs`: a trainer goes at the least of that and of what its own node has spare.
//! - `role.rs`: a member whose training isn't worth the trunk's cost only hosts.
//! - `size.rs`: how many tokens a step has.
//! - `cpu_budget.rs`: the token bucket that keeps a node within its cap on the processor.
//!
//! A row that a host refuses, or that is lost or late, sets no rate.

mod cpu_budget;
mod host;
mod push_room;
mod role;
mod size;
mod trainer;

use std::time::Duration;

pub use cpu_budget::CpuBudget;
pub use host::{HostRate, HostUse};
pub use push_room::PushRoom;
pub use role::{Role, Worth};
pub use trainer::{Direction, Limit, Plan, Resources, StepCost, TrainerRate};

/// The shares of the uplink and the downlink that are to be in use. Calls come in bursts. Those that the node sends wait in
/// its own queue, but those that it is sent overflow its router's.
const LINK_AIMS: [f64; 2] = [0.85, 0.7];
/// Loads are averaged over about this long. It is a step of `loom`, which is how long a new rate takes to show in them.
const LOAD_TIME: Duration = Duration::from_secs(10);
/// However full the swarm is, a trainer begins a step this often, or its gradients would stop reaching the model.
const SPACING_MAX: Duration = Duration::from_secs(60);

/// Moves a moving average toward what was measured over the `elapsed` time.
fn average_in(mean: &mut f64, sample: f64, elapsed: Duration, over: Duration) {
    *mean += (sample - *mean) * (1.0 - (-elapsed.div_duration_f64(over)).exp());
}
