//! The language model and how it learns. Nothing here touches a socket or a clock, and only
//! [`files`] touches a disk.
//!
//! - [`ModelSpec`] fixes the sizes, and divides everything that learns into parts.
//! - The owner of a part keeps a [`TrainablePart`]: its weights and its optimizer.
//! - A trainer keeps a [`Trunk`], and takes each [`Batch`] through a [`Pass`], which stops wherever
//!   it needs experts. [`Routes`] says which of them the gate may choose.
//! - Numbers are sent [`Quantized`], changes to weights as a [`Delta`], and a shard's gradient as a [`ShardGradient`].
//! - A [`Model`] is all the parts in one process, for scoring, sampling and export.
//!
//! Researchers should start with `transformer.rs`, which is the whole forward computation. Then:
//!
//! | for | read |
//! | --- | --- |
//! | top-k routing and load balancing | `routes.rs`, `moe.rs`, `balance.rs` |
//! | the optimizer | `optimizer.rs`, `hyperparameters.rs`, `muon.rs`, `preconditioner.rs` |
//! | quantization | `quantized.rs` at 8 bits, `eden.rs` at 1 to 4 |
//! | gradient compression with error feedback | `power_sgd.rs` |
//! | sparse updates of the served weights | `delta.rs` |
//! | robustness to bad gradients and outputs | `outliers.rs`, `influence.rs`, `clipping.rs`, `plausibility.rs` |

#[cfg(feature = "hostile")]
mod attack;
mod attention;
mod balance;
mod batch;
mod bench;
mod checkpoint;
mod clipping;
mod delta;
mod device;
mod eden;
mod expert;
pub mod files;
mod footprint;
mod golomb;
#[cfg(feature = "gpu")]
mod gpu;
mod grid;
mod huffman;
mod hyperparameters;
mod inference;
mod influence;
mod kernel;
mod layout;
mod matrix;
mod model;
mod moe;
mod muon;
mod optimizer;
mod outliers;
mod pass;
mod plausibility;
mod power_sgd;
mod precision;
mod preconditioner;
mod quantized;
mod routes;
mod simd;
mod skew;
pub mod solo;
mod spec;
pub mod stand_in;
mod trainable;
mod transformer;
mod trunk;

pub use balance::bounded_bias;
pub use batch::Batch;
pub use bench::Bench;
pub use checkpoint::CheckpointError;
pub use clipping::OutputFilter;
pub use delta::Delta;
pub use device::Device;
pub use footprint::Footprint;
pub use kernel::{Costs, Kernel};
pub use layout::{SHARD_PARAMS_MAX, SHARD_PARAMS_MIN};
pub use model::Model;
pub use moe::ExpertRows;
pub use optimizer::StepTiming;
pub use pass::Pass;
pub use plausibility::{Served, SizeMark};
pub use power_sgd::{ErrorFeedback, ShardGradient};
pub use precision::RowPrecision;
pub use quantized::{Bits, DequantizeError, MAGNITUDE_MAX, Quantized};
pub use routes::Routes;
pub use skew::{Skew, SkewLayout};
pub use spec::{ModelSpec, SpecError};
pub use trainable::{RowGradients, TrainablePart};
pub use trunk::Trunk;

/// Written into exported folders. Raise it whenever the same weights come to mean another model.
pub const FORMAT: u8 = 1;
