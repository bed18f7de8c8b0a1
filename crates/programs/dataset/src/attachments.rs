//! A corpus without text, for a run that starts from an export and whose trainers bring their own.

use std::path::Path;

use hivemesh_corpus::{Attachment, Digest, Manifest};

use crate::staging::Staging;
use crate::{ChatTemplate, DatasetError, Tokenizer};

/// Stages what that run's exports will need of the earlier one, and returns the manifest's name.
pub fn build_attachments(
    tokenizer: &Tokenizer,
    chat_template: Option<&ChatTemplate>,
    end_of_text: Option<u32>,
    earlier_contributors: &[u8],
    staging: &Path,
) -> Result<Digest, DatasetError> {
    let (staging, mut manifest) = (Staging::open(staging)?, Manifest::new(1));
    staging.clear()?;
    staging.store(&manifest.attach(Attachment::Tokenizer, tokenizer.json()))?;
    staging.store(&manifest.attach(Attachment::EarlierContributors, earlier_contributors))?;
    let template = chat_template.map_or("", ChatTemplate::source);
    staging.store(&manifest.attach(Attachment::ChatTemplate, template.as_bytes()))?;
    manifest.end_of_text = end_of_text;
    let piece = manifest.encode()?;
    let digest = piece.digest;
    staging.store(&[piece])?;
    Ok(digest)
}
