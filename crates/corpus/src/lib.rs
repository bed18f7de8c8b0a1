//! Training text: read from files, or cut into shards that peers share.

mod batches;
pub mod limits;
mod manifest;
mod text;

pub use batches::{Batches, FileBatches};
pub use manifest::{Cut, Digest, Manifest, TooLarge};
pub use text::{Text, TextError, read_text};
