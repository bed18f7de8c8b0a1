//! An exported model: a folder that other tools can read. `docs/guides/exports.md` lists its files and tensors.
//!
//! A [`ExportWriter`] makes one and an [`Export`] reads one, each a part at a time, so that neither needs the
//! memory for the whole model.

mod config;
mod derived;
mod first_saves;
mod floats;
mod gguf;
mod growth;
mod hashes;
mod nemotron_h;
mod origin;
mod reader;
mod safetensors;
mod swap;
mod tensors;
mod writer;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use hivemesh_ids::{PartId, Version};

pub use self::safetensors::Storage;
pub use config::Vocabulary;
pub use first_saves::FirstSaves;
pub use floats::FloatType;
pub use gguf::{GGUF_FILE, Gguf, byte_tokenizer_json};
pub use growth::GrowthError;
pub use origin::Replaced;
pub use reader::Export;
pub use swap::locate;
pub use writer::{ExportWriter, is_free_for_export};

use crate::{Bits, CheckpointError, Model, Quantized};

/// The version at which each part was exported.
pub type PartVersions = BTreeMap<PartId, Version>;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("can't write {}: {source}; choose a folder with room that you may write to", path.display())]
    Write { path: PathBuf, source: io::Error },
    #[error("another export is writing {}; wait for it, or name another folder", path.display())]
    InUse { path: PathBuf },
    #[error("the weights in {} have been changed since they were exported, and would be lost; name another folder", path.display())]
    Changed { path: PathBuf },
    #[error("{} holds a model with other settings, which its readers could mix with these weights; move that model's files away, or name another folder", path.display())]
    OtherSettings { path: PathBuf },
    #[error("{} holds two models, in model.safetensors and in numbered files, and `transformers` reads the first; move the older one away", path.display())]
    TwoModels { path: PathBuf },
    #[error("{} holds an adapter, such as a LoRA, which `transformers` puts on top of its weights; merge that, or move its files away", path.display())]
    Adapter { path: PathBuf },
    #[error("can't read {}: {source}; give a folder that `hivemesh export` wrote", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("{} can't be used ({why}); export the model again, to another folder", path.display())]
    Damaged { path: PathBuf, why: String },
    #[error("Hivemesh can't run the model in {}: {why}; give an export, or what `save_pretrained` made of one", path.display())]
    Unsupported { path: PathBuf, why: String },
    #[error(
        "llama.cpp couldn't run this model: {0}; leave out --format gguf, and use transformers or `hivemesh generate`"
    )]
    Gguf(String),
    #[error("the save of {part} is unusable: {why}")]
    Checkpoint { part: String, why: CheckpointError },
}

/// Writes a model that is in memory, creating the folder if need be.
pub fn save(dir: &Path, model: &Model, versions: &PartVersions, storage: Storage) -> Result<(), FileError> {
    let mut writer = ExportWriter::open(dir, model.spec(), storage, None)?;
    for part in (0..model.spec().parts()).map(PartId) {
        writer.put_weights(
            part,
            &exact(&model.weights(part)),
            model.bias(part),
            versions.get(&part).map(|&version| (version, 0.0)),
        )?;
    }
    writer.finish(&[]).map(drop)
}

/// Reads a whole model into memory, at four bytes a weight.
pub fn load(dir: &Path) -> Result<(Model, PartVersions), FileError> {
    let export = Export::open(dir)?;
    let mut model = Model::initial(export.spec());
    for part in (0..export.spec().parts()).map(PartId) {
        let quantized = exact(&export.weights(part)?);
        model.set(part, quantized, export.bias(part)?).map_err(|why| damaged(dir, why))?;
    }
    Ok((model, export.versions().clone()))
}

/// A failure whose only use is to be shown, inside a [`FileError`].
type Why = Box<dyn std::error::Error>;

/// With one, the folder's model is not its weights, and the adapter is of use only with those.
fn check_has_no_adapter(dir: &Path) -> Result<(), FileError> {
    match dir.join("adapter_config.json").exists() {
        true => Err(FileError::Adapter { path: dir.into() }),
        false => Ok(()),
    }
}

fn damaged(path: &Path, why: impl ToString) -> FileError {
    FileError::Damaged { path: path.into(), why: why.to_string() }
}

fn unsupported(path: &Path, why: impl ToString) -> FileError {
    FileError::Unsupported { path: path.into(), why: why.to_string() }
}

fn exact(weights: &[f32]) -> Quantized {
    Quantized::new(weights, weights.len(), Bits::Full)
}

fn names(dir: &Path) -> Vec<String> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name().to_string_lossy().into()).collect()
}

fn sync_folder(path: &Path) -> io::Result<()> {
    #[cfg(test)]
    SYNCED.with_borrow_mut(|synced| synced.push(path.into()));
    hivemesh_durable::sync_folder(path)
}

fn open_synced(path: &Path, options: &fs::OpenOptions) -> io::Result<fs::File> {
    #[cfg(test)]
    SYNCED.with_borrow_mut(|synced| synced.push(path.into()));
    let file = options.open(path)?;
    file.sync_all().map(|()| file)
}

// No test can cut the power, so tests see a list of what those two have synced.
#[cfg(test)]
thread_local!(static SYNCED: std::cell::RefCell<Vec<PathBuf>> = const { std::cell::RefCell::new(Vec::new()) });

fn unreadable(path: &Path) -> impl FnOnce(io::Error) -> FileError {
    move |source| FileError::Read { path: path.into(), source }
}

fn read<T>(dir: &Path, name: &str, parse: impl FnOnce(&[u8]) -> Result<T, Why>) -> Result<T, FileError> {
    let path = locate(dir, name);
    parse(&fs::read(&path).map_err(unreadable(&path))?).map_err(|why| damaged(&path, why))
}
