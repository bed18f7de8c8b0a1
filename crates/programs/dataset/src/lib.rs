//! Reads the text that people have, and turns it into a corpus of tokens. Nodes need this crate only to stream a dataset.
//!
//! [`build`] is a pipeline with bounded queues: a few threads read files into chunks of text, every
//! core encodes them, and one more thread stores each volume and notes how far it has come.

mod attachments;
mod build;
mod card;
mod chat;
mod cut;
mod error;
mod excerpt;
mod files;
mod held_out;
mod html;
mod leftovers;
mod location;
mod read;
mod remote;
mod shards;
mod staging;
mod stream;
mod tokenizer;
mod whole;

pub use attachments::build_attachments;
pub use build::{BuildJob, BuildProgress, Built, Input, SourceReport, build, put_aside, resumable_tokens};
pub use chat::{ChatTemplate, TemplateError, learned_bytes};
pub use error::DatasetError;
pub use read::{Skipped, TEXT_COLUMN, is_panic_caught};
pub use remote::{FetchError, HubDataset, Listing, Sampler, Shard, ShardList, StreamJob, Web, pin};
pub use staging::{discard, has_news, publish};
pub use tokenizer::{END_OF_TEXT, TOKENIZER_FILE, Tokenized, Tokenizer, TokenizerError};
pub use whole::{load_text, read_chats, read_list, read_text};
