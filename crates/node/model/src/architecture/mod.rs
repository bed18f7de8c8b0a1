//! What the model computes: its sizes, its weights, the gate and the passes through it.

pub mod balance;
pub mod batch;
pub mod description;
pub mod expert;
pub mod grid;
mod induction;
pub mod initial;
pub mod layout;
pub mod moe;
pub mod pass;
pub mod presets;
pub mod routes;
pub mod skew;
pub mod spec;
pub mod stages;
pub mod transformer;
pub mod trunk;
pub mod visit;
