//! Where an export's parts come from.

use anyhow::{Context, Result};
use hivemesh_corpus::fetch_tokenizer;
use hivemesh_custody::PartState;
use hivemesh_dataset::Tokenizer;
use hivemesh_ids::PartId;
use hivemesh_node::Guest;
use hivemesh_run::{Data, Invite, RunFile};

use crate::limits::{EXPORT_TRIES, TOKENIZER_TIMEOUT};
use crate::mirror;

pub enum Fetched {
    Saved(PartState),
    /// The save that was wanted can't be had, and this came before it.
    Older(PartState),
    NeverSaved,
}

pub trait Source {
    fn run(&self) -> &RunFile;

    /// An export that was cut off is resumed only if it has one, and that is the same.
    fn identity(&self) -> Option<String>;

    async fn fetch(&self, part: PartId) -> Result<Fetched>;

    /// `None` for a run that has none.
    async fn tokenizer(&self) -> Result<Option<Vec<u8>>>;
}

/// The run's corpus, if it came with a tokenizer.
pub fn tokenized(run: &RunFile) -> Option<&Data> {
    run.data.as_ref().filter(|data| data.vocab != Tokenizer::Bytes.vocab())
}

/// The last saves of a running swarm.
pub struct Swarm<'a> {
    pub guest: &'a Guest,
    pub invite: &'a Invite,
}

impl Source for Swarm<'_> {
    fn run(&self) -> &RunFile {
        &self.guest.run
    }

    fn identity(&self) -> Option<String> {
        Some(format!("the swarm of {}", self.invite.organiser()))
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        let mut fetched = self.guest.fetch(part).await;
        for _ in 1..EXPORT_TRIES {
            if fetched.is_err() {
                fetched = self.guest.fetch(part).await;
            }
        }
        Ok(fetched?.map_or(Fetched::NeverSaved, Fetched::Saved))
    }

    async fn tokenizer(&self) -> Result<Option<Vec<u8>>> {
        let Some(data) = tokenized(self.run()) else { return Ok(None) };
        let mirror = mirror::on_the_web(&data.urls);
        let fetch = fetch_tokenizer(&self.guest.net, &self.guest.dht, Some(&*mirror), data.manifest);
        let fetched = tokio::time::timeout(TOKENIZER_TIMEOUT, fetch).await;
        fetched.ok().context("no member has the run's tokenizer; run this again later to go on from here")
    }
}
