//! How numbers are sent and saved.

pub mod checkpoint;
pub mod delta;
pub mod eden;
pub mod golomb;
pub mod huffman;
pub mod outer_products;
pub mod power_sgd;
pub mod precision;
pub mod quantized;
pub mod resolution;
pub mod shard_delta;
