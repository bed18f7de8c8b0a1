//! The card's driver, in a child process.
//!
//! A driver can crash or hang whatever loads it, so the node never does. The child knows nothing of the model: it keeps
//! buffers and runs the shaders that it is sent.

pub mod child;
pub mod commands;
pub mod process;
