//! `hivemesh init --from`: turns an export into the first saves of a new run.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use hivemesh_corpus::Digest;
use hivemesh_ids::PartId;
use hivemesh_model::files::Export;
use hivemesh_node::ImportList;
use indicatif::{ProgressBar, ProgressIterator};

use crate::files;

/// Rounding to 8 bits moves a gate by about this share of its size anyway.
const GATE_ERROR_MAX: f32 = 0.005;

/// The model to start from. Of the `settings` of `--set`, only one of the context is allowed, which gave `context`.
pub fn open(dir: &Path, settings: &[String], context: usize) -> Result<Export> {
    let mut export = Export::open(dir)?;
    for setting in settings {
        ensure!(
            setting.trim_start_matches("model.").starts_with("context"),
            "--from takes its sizes from the export, so only context can be set; leave out --set {setting}"
        );
        export.set_context(context);
    }
    let error = export.gate_error()?;
    if error > GATE_ERROR_MAX {
        eprintln!(
            "Warning: fine-tuning changed this model's gates in a way that a swarm's grid can't hold. The run starts from \
             the nearest that it can, which are up to {:.1}% away, so some tokens will go to other experts. To avoid that, \
             freeze each `gate.weight` when you fine-tune.",
            100.0 * error
        );
    }
    Ok(export)
}

/// Makes the folder `weights`, with one part in memory at a time. Returns what the run file is to say of it.
pub fn write(export: &Export, weights: &Path) -> Result<Digest> {
    fs::create_dir_all(weights).map_err(|error| files::unwritable(weights, error))?;
    let (mut list, parts) = (ImportList::new(export.spec().clone()), export.spec().parts());
    for part in (0..parts).map(PartId).progress_with(ProgressBar::new(parts.into())) {
        let (fingerprint, checkpoint) = export.checkpoint(part)?;
        files::create(&weights.join(list.push(fingerprint, &checkpoint)), &checkpoint)?;
    }
    let (list, digest) = list.encode();
    files::create(&weights.join(ImportList::FILE), &list)?;
    Ok(digest)
}
