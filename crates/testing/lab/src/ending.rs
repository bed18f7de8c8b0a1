//! What follows training. A run can take hours and its report is its result, so the report is written before
//! anything bulky, and whatever else fails is only a warning.

use std::fs;
use std::path::Path;

use hivemesh_dataset::{TOKENIZER_FILE, Tokenizer};
use hivemesh_history::Report;
use hivemesh_model::Model;
use hivemesh_model::files::{self, PartVersions, Storage};

use crate::error::LabError;
use crate::folder::{self, FolderLock, RunFolder};

/// A run of which no process is left, and whose record is whole.
#[must_use]
pub struct EndedRun {
    pub folder: RunFolder,
    pub _lock: FolderLock,
    pub keep_disks: bool,
    pub was_interrupted: bool,
    /// The last model that was scored, if the lab is to write it.
    pub model: Option<(Model, PartVersions)>,
}

impl EndedRun {
    /// Writes the report, and then the model with its tokenizer.
    pub fn conclude(&self, tokenizer: Option<&Path>) -> Result<Report, LabError> {
        let report = self.tidy_and(|| hivemesh_history::conclude(&[self.folder.root().into()]))?;
        if let Err(error) = self.write_model(tokenizer) {
            eprintln!("warning: the model is missing or incomplete: {error}");
        }
        Ok(report?)
    }

    /// For a slice whose record the first machine judges.
    pub fn close(&self) -> Result<(), LabError> {
        self.tidy_and(|| ())
    }

    /// Tidying comes first because it makes room.
    fn tidy_and<T>(&self, then: impl FnOnce() -> T) -> Result<T, LabError> {
        let (tidied, outcome) = (self.folder.tidy(self.keep_disks), then());
        if let Err(error) = tidied {
            eprintln!("warning: can't tidy {}: {error}", self.folder.root().display());
        }
        if self.was_interrupted { Err(LabError::Interrupted) } else { Ok(outcome) }
    }

    fn write_model(&self, tokenizer: Option<&Path>) -> Result<(), LabError> {
        let Some((model, versions)) = &self.model else { return Ok(()) };
        let dir = self.folder.model();
        // Half a model is of no use, and would leave the disk full.
        files::save(&dir, model, versions, storage(model)).inspect_err(|_| _ = folder::remove(&dir))?;
        let Some(tokenizer) = tokenizer else { return Ok(()) };
        let copied = fs::copy(Tokenizer::file(tokenizer), dir.join(TOKENIZER_FILE));
        copied.map(drop).map_err(LabError::system("copy the tokenizer"))
    }
}

/// The lab's export is exact, so that its score can be checked, unless that would take more than one file.
fn storage(model: &Model) -> Storage {
    let is_one_file = 4 * model.spec().params() as u64 <= Storage::EXACT.file_bytes_max;
    if is_one_file { Storage::EXACT } else { Storage::COMPACT }
}
