//! The files that travel with a run's corpus, and go into its export.

use std::fs;
use std::path::Path;

use anyhow::Result;
use hivemesh_corpus::{Attachment, Manifest};
use hivemesh_dataset::{TOKENIZER_FILE, Tokenizer};

use super::source::Source;
use crate::files;

pub const HELD_OUT_FILE: &str = "held-out.txt";

/// Each is empty if the run has none, or if it can't be had.
#[derive(Default)]
pub struct Attachments {
    tokenizer: Vec<u8>,
    held_out: Vec<u8>,
    /// A model of words is of no use without its tokenizer. Any model is of use without its held-out text.
    pub lacks_tokenizer: bool,
}

impl Attachments {
    pub async fn fetch(source: &impl Source) -> Self {
        let Some(data) = &source.run().data else { return Self::default() };
        let manifest = source.piece(data.manifest).await.and_then(|file| Manifest::decode(&file).ok());
        let gather =
            async |attachment| manifest.as_ref()?.attachment(attachment, |digest| source.piece(digest)).await;
        let tokenizer = gather(Attachment::Tokenizer).await.unwrap_or_default();
        Self {
            lacks_tokenizer: tokenizer.is_empty() && data.vocab != Tokenizer::Bytes.vocab(),
            tokenizer,
            held_out: gather(Attachment::HeldOutText).await.unwrap_or_default(),
        }
    }

    pub fn save(&self, out: &Path) -> Result<()> {
        for (name, file) in [(TOKENIZER_FILE, &self.tokenizer), (HELD_OUT_FILE, &self.held_out)] {
            let path = out.join(name);
            match file[..] {
                // One from an earlier export would be taken for this model's.
                [] if path.exists() => fs::remove_file(&path),
                [] => Ok(()),
                _ => fs::write(&path, file),
            }
            .map_err(|error| files::unwritable(&path, error))?;
        }
        Ok(())
    }
}
