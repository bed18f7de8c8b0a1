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
//! Researchers should start with `architecture/transformer.rs`, which is the whole forward computation. Then:
//!
//! | for | in | read |
//! | --- | --- | --- |
//! | the two architectures | `architecture/` | `description.rs`, `presets.rs`, `layout.rs` |
//! | the arithmetic | `kernels/` | `device.rs`, `cpu/`, `product.rs`, `integers/` |
//! | top-k routing and load balancing | `architecture/` | `routes.rs`, `moe.rs`, `visit.rs`, `balance.rs` |
//! | the optimizer | `optimizer/` | `mod.rs`, `hyperparameters.rs`, `muon.rs`, `preconditioner.rs` |
//! | quantization | `codecs/` | `quantized.rs` at 8 bits, `eden.rs` at 1 to 4 |
//! | gradient compression with error feedback | `codecs/` | `power_sgd.rs` |
//! | sparse updates of the served weights | `codecs/` | `delta.rs` |
//! | robustness to bad gradients and outputs | `defences/` | `outliers.rs`, `influence.rs`, `clipping.rs`, `plausibility.rs` |

mod architecture;
mod codecs;
mod costs;
mod defences;
pub mod files;
mod inference;
mod kernels;
mod model;
mod optimizer;
pub mod solo;
pub mod stand_in;

pub use architecture::balance::bounded_bias;
pub use architecture::batch::Batch;
pub use architecture::description::{
    Architecture, CONVOLUTION_TAPS, FOLDED_BIAS_GAIN, Groups, Mamba, NemotronH, Sublayer,
};
pub use architecture::layout::{SHARD_PARAMS_MAX, SHARD_PARAMS_MIN};
pub use architecture::moe::{ExpertRows, Gathering};
pub use architecture::pass::{Context, LazyGradient, Pass};
pub use architecture::routes::{Routes, SIGMOID_BIAS_SCALE};
pub use architecture::skew::{Skew, SkewLayout};
pub use architecture::spec::{ModelSpec, SpecError};
pub use architecture::trunk::Trunk;
pub use architecture::visit::{Choice, ChosenRows, Mix, OutputDots, Visit};
pub use codecs::checkpoint::CheckpointError;
pub use codecs::delta::Delta;
pub use codecs::power_sgd::{ErrorFeedback, ShardGradient};
pub use codecs::precision::RowPrecision;
pub use codecs::quantized::{Bits, DequantizeError, MAGNITUDE_MAX, Quantized};
pub use codecs::shard_delta::{BYTES_PER_MOVE, ShardDelta, is_sent_whole};
pub use costs::bench::Bench;
pub use costs::footprint::Footprint;
pub use costs::kernel::{Costs, Kernel};
pub use defences::clipping::OutputFilter;
pub use defences::plausibility::{Served, SizeMark, SumShare};
pub use inference::sampling::Sampling;
pub use kernels::cpu::Cpu;
pub use kernels::threads::helped_while;
pub use kernels::{device, offload};
pub use model::Model;
pub use optimizer::StepTiming;
pub use optimizer::hyperparameters::Recipe;
pub use optimizer::trainable::{RowGradients, TrainablePart};

/// Written into exported folders. Raise it whenever the same weights come to mean another model.
pub const FORMAT: u8 = 1;
