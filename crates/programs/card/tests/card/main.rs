//! The real shaders and the real child process. Without a card these need Mesa's software driver, which is
//! `mesa-vulkan-drivers` in Debian.

#![allow(clippy::disallowed_methods, clippy::unwrap_used)]

mod arithmetic;
#[cfg(unix)]
mod experts;
#[cfg(unix)]
mod faults;
mod pushes;
#[cfg(unix)]
mod slips;

use std::process::Command;
use std::time::Duration;

use hivemesh_card::Gpu;

const DRIVER: &str = env!("CARGO_BIN_EXE_card-speed");

fn driver() -> Command {
    let mut command = Command::new(DRIVER);
    command.args(["--driver", "--software"]).env("LP_NUM_THREADS", "4");
    command
}

fn open(memory_limit_bytes: u64) -> Gpu {
    Gpu::open(driver(), Duration::from_secs(300), memory_limit_bytes).expect("install mesa-vulkan-drivers")
}
