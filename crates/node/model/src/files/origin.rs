//! Which run's saves a folder's weights are. Safetensors and a GGUF file may share a folder, and each has its own note.

use std::path::Path;

use hivemesh_ids::FoundingId;
use serde::{Deserialize, Serialize};

use super::{FileError, PartVersions, locate, read};

#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub founding: FoundingId,
    /// The number of the last rollback that the swarm had been through, or zero.
    pub rollback: u64,
    /// Only a GGUF file's, since `versions.json` is that of the safetensors if the folder has any.
    pub versions: Option<PartVersions>,
}

impl Origin {
    pub fn file(is_gguf: bool) -> &'static str {
        if is_gguf { ".gguf-origin.json" } else { ".origin.json" }
    }

    /// An export of disk format 3 or earlier has none.
    pub fn read(dir: &Path, is_gguf: bool) -> Result<Option<Self>, FileError> {
        let name = Self::file(is_gguf);
        let parse = || read(dir, name, |bytes| Ok(serde_json::from_slice(bytes)?));
        locate(dir, name).exists().then(parse).transpose()
    }
}
