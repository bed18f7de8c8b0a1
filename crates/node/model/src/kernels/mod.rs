//! The arithmetic under the model, and the devices that do it.

pub mod cpu;
pub mod device;
#[cfg(target_arch = "x86_64")]
mod integers;
pub mod matrix;
pub mod offload;
pub mod product;
pub mod simd;
pub mod threads;
