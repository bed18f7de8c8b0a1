//! Training text: cut into chunks that peers share.

mod availability;
mod batches;
mod cache;
mod excerpt;
pub mod limits;
mod losses;
mod manifest;
mod merging;
mod mix;
mod originals;
mod piece;
mod seeding;
mod sequence;
mod store;
mod streaming;
mod text;
mod tokens;
mod transfer;
mod working_set;

pub use availability::Machine;
pub use batches::{Batches, FileBatches};
pub use manifest::{Attachment, Manifest, SOURCES_MAX, Source, TooLarge, VolumeStorage};
pub use mix::{Mix, MixChange, SourceShare};
pub use piece::{Digest, Piece, is_other_than_named, is_piece};
pub use store::{CorpusStatus, CorpusStore, CorpusStoreConfig, Replication};
pub use streaming::{Sample, Stream, StreamFiles, Streamer};
pub use text::Text;
pub use tokens::{Token, Tokens};
pub use transfer::{Mirror, fetch_piece, is_lacked_by_all};
