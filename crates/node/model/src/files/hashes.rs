//! The hashes of an export's files of weights, which tell them from another export's and from a user's own.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use serde_json::Value;

use super::config::CONFIG;
use super::safetensors::{INDEX, ONLY_FILE, can_be_loaded, is_weights_file};
use super::tensors::FileLayout;
use super::{FileError, locate, names, read, unreadable};

/// Their key in the index's metadata.
pub const HASHES: &str = "blake3";
pub const DIGITS_IN_NAME: usize = 12;

/// By the names of the files.
pub type Hashes = BTreeMap<String, String>;

/// Hashes the finished `drafts`, and names each of several after its hash. `transformers` opens one file at a time, so
/// an index must never lead it to another export's.
pub fn seal(drafts: &Path, layout: &mut FileLayout) -> io::Result<Hashes> {
    let files = Vec::from_iter(layout.files.iter_mut().filter(|file| is_weights_file(&file.name)));
    // Drafts that have been renamed can't be resumed, so the slow part comes first.
    let hashes =
        files.iter().map(|file| hash_of(&drafts.join(&file.name))).collect::<io::Result<Vec<_>>>()?;
    let mut named = Hashes::new();
    for (file, hash) in files.into_iter().zip(hashes) {
        if file.name != ONLY_FILE {
            let name = file.name.replacen('-', &format!("-{}-", &hash[..DIGITS_IN_NAME]), 1);
            fs::rename(drafts.join(&file.name), drafts.join(&name))?;
            file.name = name;
        }
        named.insert(file.name.clone(), hash);
    }
    Ok(named)
}

/// Fails if the folder has weights that no export wrote, such as those of a model that was fine-tuned in place.
pub fn check_unchanged(dir: &Path) -> Result<(), FileError> {
    let json =
        |name| read(dir, name, |bytes| Ok(serde_json::from_slice::<Value>(bytes)?)).unwrap_or_default();
    let hashes = json(INDEX)["metadata"][HASHES].clone();
    // An earlier release's export has no hashes, and `save_pretrained` may have replaced the index.
    let was_saved_again = json(CONFIG).get("transformers_version").is_some();
    for name in names(dir).into_iter().filter(|name| is_weights_file(name)) {
        let path = locate(dir, &name);
        let hash = match hash_of(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            hash => hash.map_err(unreadable(&path))?,
        };
        let is_changed = if hashes.is_object() { hashes[&name] != hash } else { was_saved_again };
        // One of ours that no program can load is damaged, and nobody's work.
        let is_broken = || Ok(hashes[&name].is_string() && !was_saved_again && !can_be_loaded(&path)?);
        if is_changed && !is_broken().map_err(unreadable(&path))? {
            return Err(FileError::Changed { path: dir.into() });
        }
    }
    Ok(())
}

fn hash_of(path: &Path) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_string())
}
