use std::io;
use std::path::{Path, PathBuf};

use hivemesh_corpus::{TextError, TooLarge};

use crate::TokenizerError;

const KINDS: &str = "give parquet, JSONL or text files, or a folder of them";

#[derive(Debug, thiserror::Error)]
pub enum DatasetError {
    #[error("can't read {0}: {1}; {KINDS}")]
    Unreadable(PathBuf, io::Error),
    #[error("{path}, row {row}: {problem}")]
    Row { path: PathBuf, row: u64, problem: Problem },
    #[error(
        "{0} holds too little text; a source needs {1} bytes, and more tokens than the model's context beside what repeats the held-out text"
    )]
    TooShort(PathBuf, u64),
    #[error("give a weight for every source, or for none")]
    Weights,
    #[error("{0} is too much to hold out, since nodes fetch it whole; give at most {1} MB")]
    HeldOutTooLong(PathBuf, usize),
    #[error("can't write {0}: {1}; choose a folder with room that you may write to")]
    Unwritable(PathBuf, io::Error),
    #[error("another command is writing {0}; wait for it to end")]
    Busy(PathBuf),
    #[error(transparent)]
    Text(#[from] TextError),
    #[error(transparent)]
    TooLarge(#[from] TooLarge),
    #[error(transparent)]
    Tokenizer(#[from] TokenizerError),
}

/// What is wrong at one place in a file. In JSONL and text, a row is a line.
#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("the file is damaged ({0}); fetch it again")]
    Damaged(String),
    #[error("there is no column {wanted:?}; name one of {found:?} with --column")]
    NoColumn { wanted: String, found: Vec<String> },
    #[error("the column {0:?} doesn't hold text; name another with --column")]
    ColumnNotText(String),
    #[error("this is not text; {KINDS}")]
    NotText,
    #[error("this is not a JSON object ({0}); JSONL has one on each line")]
    NotJson(String),
    #[error("the line is longer than {0} MiB; cut that document into several")]
    LineTooLong(u64),
    #[error("this is only Git LFS's pointer to the file; run `git lfs pull`")]
    LfsPointer,
    /// Whoever was reading has had enough. Never shown.
    #[error("stopped")]
    Stopped,
}

impl Problem {
    pub(crate) fn damaged(error: impl ToString) -> Self {
        Self::Damaged(error.to_string())
    }
}

impl DatasetError {
    pub(crate) fn unreadable(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Unreadable(path.into(), error)
    }

    pub(crate) fn unwritable(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Unwritable(path.into(), error)
    }
}
