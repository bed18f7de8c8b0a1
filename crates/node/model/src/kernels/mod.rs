//! The arithmetic under the model, and the devices that do it.

pub mod cpu;
pub mod device;
pub mod matrix;
pub mod simd;
