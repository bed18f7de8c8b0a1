//! Which run's saves a folder's weights are. Safetensors and a GGUF file may share a folder, and each has its own note.

use std::path::Path;

use hivemesh_ids::{FoundingId, PartId, Version};
use serde::{Deserialize, Serialize};

use super::{FileError, PartVersions, locate, read};

#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub founding: FoundingId,
    /// The number of the last rollback that the swarm had been through, or zero.
    pub rollback: u64,
    /// Whether these were the run's last saves, which its next rollback throws away. A snapshot's are not, and
    /// releases before 1.0.0-rc.5 didn't say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_latest: bool,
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

/// The saves in the export that another would replace.
#[derive(Default)]
pub struct Replaced {
    pub(super) versions: PartVersions,
    /// Any later rollback has thrown them away. `None` unless they are known to have been the run's last saves.
    pub(super) rollback: Option<u64>,
}

impl Replaced {
    /// The parts in which it is ahead of `saves`, which have been through `rollback`. Steps count as well as versions,
    /// since nodes that come back from backups save their old weights in new epochs.
    pub fn ahead_of(&self, saves: &PartVersions, rollback: u64) -> Vec<PartId> {
        let is_undone = self.rollback.is_some_and(|own| own < rollback);
        let is_ahead = |(part, own): &(&PartId, &Version)| {
            let save = saves.get(part);
            save.is_some_and(|save| save < own)
                || (!is_undone && save.is_none_or(|save| save.step < own.step))
        };
        self.versions.iter().filter(is_ahead).map(|(&part, _)| part).collect()
    }
}
