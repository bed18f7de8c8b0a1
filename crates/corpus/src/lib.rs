//! Training text: read from files, or cut into shards that peers share.

mod batches;
mod text;

pub use batches::{Batches, FileBatches};
pub use text::{Text, TextError, read_text};
