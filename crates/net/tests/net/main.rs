//! The network layer from outside, on virtual time.

mod calls;
mod connections;
mod pacing;
mod routers;
mod sleep;
mod strangers;
mod support;
