//! The real machine: the only place below the commands that reads its clock or opens its files.
#![allow(clippy::disallowed_methods)]

mod dual_stack;
mod folder;
mod no_disk;
mod pools;
mod runtime;
mod udp;

use std::sync::Arc;

use rand::SeedableRng;

pub use dual_stack::Udp;
pub use folder::Folder;
pub use no_disk::NoDisk;
pub use runtime::TokioRuntime;
pub use udp::{capped_receive_buffer_bytes, routed_ip};

use crate::history::Unwatched;
use crate::{Disk, Rng, World};

/// The world of an ordinary process. Call it inside a tokio runtime.
pub fn world(disk: Arc<dyn Disk>) -> World {
    world_with(TokioRuntime::current(), disk)
}

pub fn world_with(runtime: TokioRuntime, disk: Arc<dyn Disk>) -> World {
    World::new(Arc::new(runtime), disk, Arc::new(Unwatched), Rng::from_os_rng())
}
