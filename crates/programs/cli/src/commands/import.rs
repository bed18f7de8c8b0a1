//! `hivemesh init --from`: turns an export into the first saves of a new run.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};
use hivemesh_corpus::Digest;
use hivemesh_ids::PartId;
use hivemesh_model::files::{Export, FirstSaves};
use hivemesh_node::ImportList;
use indicatif::{ProgressBar, ProgressIterator};

use super::sizes;
use crate::files;

/// Rounding to 8 bits moves a gate by about this share of its size anyway.
const GATE_ERROR_MAX: f32 = 0.005;

/// The model to start from, with the `settings` of `--set`.
pub fn open(dir: &Path, settings: &[String]) -> Result<FirstSaves> {
    let mut saves = FirstSaves::of(Export::open(dir)?)?;
    for (key, value) in sizes::settings(settings)? {
        let malformed = |such_as| format!("--set {key} takes {such_as}, and not {value}");
        match key.as_str() {
            "context" => {
                saves.set_context(
                    value.clone().try_into().ok().with_context(|| malformed("a number of tokens"))?,
                );
            }
            "grid" => {
                let such_as = "a list of sides below 65,536, such as [16,8,8]";
                saves.grow(value.clone().try_into().ok().with_context(|| malformed(such_as))?)?;
            }
            _ => bail!(
                "--from takes its sizes from the export, so only context and grid can be set; leave out --set {key}"
            ),
        }
    }
    let error = saves.export().gate_error()?;
    if error > GATE_ERROR_MAX {
        eprintln!(
            "Warning: fine-tuning changed this model's gates in a way that a swarm's grid can't hold. The run starts from \
             the nearest that it can, which are up to {:.1}% away, so some tokens will go to other experts. To avoid that, \
             freeze each `gate.weight` when you fine-tune.",
            100.0 * error
        );
    }
    Ok(saves)
}

/// Makes the folder `weights`, with one part in memory at a time. Returns what the run file is to say of it.
pub fn write(saves: &mut FirstSaves, weights: &Path) -> Result<Digest> {
    fs::create_dir_all(weights).map_err(|error| files::unwritable(weights, error))?;
    let (mut list, parts) = (ImportList::new(saves.spec().clone()), saves.spec().parts());
    for part in (0..parts).map(PartId).progress_with(ProgressBar::new(parts.into())) {
        let (fingerprint, checkpoint) = saves.checkpoint(part)?;
        files::create(&weights.join(list.push(fingerprint, &checkpoint)), &checkpoint)?;
    }
    let (list, digest) = list.encode();
    files::create(&weights.join(ImportList::FILE), &list)?;
    Ok(digest)
}
