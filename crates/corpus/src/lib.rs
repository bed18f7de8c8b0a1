//! Training text: read from files, or cut into shards that peers share.

mod batches;
mod cache;
mod census;
mod library;
pub mod limits;
mod losses;
mod manifest;
mod text;
mod tokens;
mod transfer;
mod working_set;

pub use batches::{Batches, FileBatches};
pub use library::{Library, LibraryConfig, LibraryStatus};
pub use manifest::{Cut, Digest, Manifest, TooLarge};
pub use text::{Text, TextError, read_text};
pub use tokens::{Token, Tokens};
pub use transfer::{Mirror, fetch_tokenizer, read_tokenizer};
