//! The network layer from outside, on virtual time.

mod calls;
mod support;
