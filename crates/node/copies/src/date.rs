//! The date by this machine's calendar.

use std::time::UNIX_EPOCH;

use hivemesh_world::World;

/// In Unix seconds. It may be wrong by any amount.
pub fn own_date_s(world: &World) -> u64 {
    world.wall().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
