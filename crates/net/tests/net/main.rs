//! The network layer from outside, on virtual time but for `flood`.

mod calls;
mod connections;
mod flood;
mod pacing;
mod routers;
mod sleep;
mod strangers;
mod support;
