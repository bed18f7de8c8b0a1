//! `hivemesh._native`: the Rust client, as Python sees it.
//!
//! It holds no protocol. It moves arrays and errors across the boundary, and waits without the GIL.
//! Checking arguments and documenting them is left to the package in `python/hivemesh`.
#![cfg(feature = "extension")]

mod connection;
mod dense;
mod errors;
mod local;
mod misses;
mod moe;
mod rounds;
mod shown;
mod worker;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        connection::{Connection, Ticket},
        dense::DenseParameters,
        local::LocalNode,
        moe::{BackwardCalls, BatchTickets, ForwardCalls},
    };

    #[pymodule_export]
    const MAGNITUDE_MAX: f32 = hivemesh_model::MAGNITUDE_MAX;
}
