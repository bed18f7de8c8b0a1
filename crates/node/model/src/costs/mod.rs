//! The time and the memory that the model takes.

pub mod bench;
pub mod footprint;
pub mod kernel;
pub mod per_token;
