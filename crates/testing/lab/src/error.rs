use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use hivemesh_dataset::{DatasetError, TokenizerError};
use hivemesh_history::RecordError;
use hivemesh_model::files::FileError;
use hivemesh_scenario::ScenarioError;

#[derive(Debug, thiserror::Error)]
pub enum LabError {
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error(transparent)]
    Text(#[from] DatasetError),
    #[error(transparent)]
    Tokenizer(#[from] TokenizerError),
    #[error(transparent)]
    RunRecord(#[from] RecordError),
    #[error(transparent)]
    Export(#[from] FileError),
    #[error("{} holds files that the lab didn't write; give --out a new or empty folder", .0.display())]
    ForeignFolder(PathBuf),
    #[error("another lab is running in {}; give --out another folder", .0.display())]
    FolderInUse(PathBuf),
    #[error("can't use {}: {}; give --out a folder with room that you may write to", .0.display(), .1)]
    Folder(PathBuf, io::Error),
    #[error("{0}")]
    Usage(String),
    #[error("the lab can't {0}: {1}")]
    System(&'static str, io::Error),
    #[error("interrupted; every process of the run has been stopped")]
    Interrupted,
}

impl LabError {
    pub fn folder(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |error| Self::Folder(path.into(), error)
    }

    pub fn system(action: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::System(action, error)
    }

    pub fn exit_code(&self) -> ExitCode {
        ExitCode::from(match self {
            Self::Interrupted => 130,
            Self::System(..) => 3,
            _ => 2,
        })
    }
}
