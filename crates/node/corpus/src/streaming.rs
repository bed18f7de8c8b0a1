//! A source that stays where it was published. The manifest pins a list of its shards, and each node fetches and
//! tokenizes parts of them for itself. The web and the readers of files are outside the node's world, so they are handed in.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Attachment, Digest, Manifest, Tokens};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Streamed {
    /// The pieces that make up the list of shards, end to end.
    pub list: Range<usize>,
    /// An estimate, from a sample.
    pub tokens: u64,
}

/// What the swarm keeps of a streamed source, which is all that is needed to read it.
pub struct StreamFiles {
    pub manifest: Manifest,
    pub list: Bytes,
    pub tokenizer: Vec<u8>,
    pub chat_template: Vec<u8>,
    pub held_out: Vec<u8>,
}

impl StreamFiles {
    /// From wherever `fetch` finds their pieces. `None` if one can't be had, or if no source is streamed.
    pub async fn of<F: Future<Output = Option<Bytes>>>(
        manifest: &Manifest,
        fetch: impl Fn(Digest) -> F,
    ) -> Option<Self> {
        Some(Self {
            manifest: manifest.clone(),
            list: manifest.join(manifest.streamed()?.list.clone(), &fetch).await?.into(),
            tokenizer: manifest.attachment(Attachment::Tokenizer, &fetch).await?,
            chat_template: manifest.attachment(Attachment::ChatTemplate, &fetch).await?,
            held_out: manifest.attachment(Attachment::HeldOutText, &fetch).await?,
        })
    }
}

/// Whole documents in a random order, with nothing of the held-out text.
pub struct Sample {
    /// The numbers of the parts of the source that they come from.
    pub parts: Vec<u64>,
    pub tokens: Tokens,
}

pub trait Streamer: Send + Sync + 'static {
    /// A run that `reaches_the_internet` must not be able to name this computer's own networks as its source.
    fn open(&self, files: StreamFiles, reaches_the_internet: bool) -> Arc<dyn Stream>;
}

#[async_trait]
pub trait Stream: Send + Sync + 'static {
    /// Every document is equally likely to be in it, but for those of the `fetched` parts while there are others. `None`
    /// if nothing can be had just now.
    async fn sample(&self, seed: u64, fetched: BTreeSet<u64>) -> Option<Sample>;
    /// How many parts the source has. It is zero until a sample has been asked for.
    fn parts(&self) -> u64;
}
