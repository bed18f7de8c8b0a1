//! The arithmetic under the model, and the devices that do it.

pub mod attention;
pub mod device;
#[cfg(feature = "gpu")]
pub mod gpu;
pub mod matrix;
pub mod simd;
