//! A dataset that stays on the web: its pinned list of shards, and how parts of them become tokens.
//! `journal/streaming-a-dataset.md` has the design.

mod pages;
mod parts;
mod pin;
mod sampler;

use std::ops::Range;
use std::sync::Arc;

use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};

pub use self::pin::{Listing, StreamJob, pin};
pub use self::sampler::Sampler;
use crate::{ChatTemplate, DatasetError};

const LIST: Format<ShardList> = Format::new("shard list", 1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    /// A URL, or a path within the Hub's dataset.
    pub name: String,
    pub bytes: u64,
    /// The start of the hash of what the server calls this version of it, if it says.
    pub version: Option<[u8; 8]>,
}

/// A dataset on Hugging Face's Hub, or on a server like it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HubDataset {
    pub endpoint: String,
    /// `OWNER/NAME`.
    pub repository: String,
    pub commit: String,
}

#[derive(Serialize, Deserialize)]
pub struct ShardList {
    pub hub: Option<HubDataset>,
    pub shards: Vec<Shard>,
    column: String,
    /// A shard that can be read from the middle has one part for so many bytes.
    part_bytes: u64,
    /// Its `.json` files are arrays, which can be read only from their start.
    has_arrays: bool,
    /// If its rows are chats. The corpus has this beside the list.
    #[serde(skip)]
    chat_template: Option<Arc<ChatTemplate>>,
}

/// The way to the shards.
pub trait Web: Send + Sync {
    /// Exactly these bytes, of the version that was pinned.
    fn fetch(&self, shard: &Shard, range: Range<u64>) -> Result<Vec<u8>, FetchError>;
}

#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// It says nothing about the shard, so a later try may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// The shard has gone, or is no longer the one that was pinned.
    #[error("{0}")]
    Changed(String),
}

impl DatasetError {
    fn fetching(shard: &Shard) -> impl Fn(FetchError) -> Self {
        |error| Self::Fetch(shard.name.clone(), error)
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&LIST);
}
