use std::io;
use std::path::{Path, PathBuf};

use hivemesh_corpus::TooLarge;

use crate::read::MixedEncodings;
use crate::whole::TEXT_BYTES_MIN;
use crate::{FetchError, TokenizerError};

const KINDS: &str = "give parquet, JSONL, CSV or text files, or a folder of them";

#[derive(Debug, thiserror::Error)]
pub enum DatasetError {
    #[error("can't read {0}: {1}; {KINDS}")]
    Unreadable(PathBuf, io::Error),
    #[error("{path}, row {row}: {problem}")]
    Row { path: PathBuf, row: u64, problem: Problem },
    #[error("{path}, row {row}: {problem}. Too many rows are bad to skip them: {bad} of the {rows} read")]
    BadRows { path: PathBuf, row: u64, problem: Problem, bad: u64, rows: u64 },
    #[error("{0} is no file or folder, and fails as a glob: {1}")]
    Glob(PathBuf, &'static str),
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
    #[error("{0} holds no text; {KINDS}")]
    Empty(PathBuf),
    #[error("{0} holds only {1} bytes of text; give at least {TEXT_BYTES_MIN}")]
    TooShortToSplit(PathBuf, usize),
    #[error("{0} holds a run's tokens, not text; give the text that it was made from")]
    Tokens(PathBuf),
    #[error("{0} is a Delta table, whose files also hold deleted rows; write it out as plain parquet")]
    DeltaTable(PathBuf),
    #[error("{0} has several revisions of a dataset, and none is its main one; name the folder of one")]
    Revisions(PathBuf),
    #[error(
        "{0} and {1} seem to be shards of two copies of one dataset; remove the copy that you don't want, or name the other with a quoted glob"
    )]
    TwoUploads(PathBuf, PathBuf),
    #[error("can't read {0}: {1}")]
    UnreadableList(PathBuf, io::Error),
    #[error("can't fetch {0}: {1}")]
    Fetch(String, FetchError),
    #[error("{0}: {1}")]
    Shard(String, Problem),
    #[error(
        "{0} can't be streamed, since over {1} MiB of it must be fetched to read any; stream parquet with smaller row groups, or JSONL that is not packed, or download it and give it to --data"
    )]
    NotStreamable(String, u64),
    #[error("no shard has text that can be read; stream parquet, JSONL, CSV, Arrow or text files")]
    NoShardLeft,
    #[error(transparent)]
    TooLarge(#[from] TooLarge),
    #[error(transparent)]
    Tokenizer(#[from] TokenizerError),
}

/// What is wrong at one place in a file. In JSONL and text, a row is a line.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Problem {
    #[error("the file is damaged ({0}); fetch it again")]
    Damaged(String),
    #[error("the system failed to read the file ({0}); check its disk or its network, and try again")]
    ReadFailed(String),
    #[error("there is no column {wanted:?}; name one of {found:?} with --column")]
    NoColumn { wanted: String, found: Vec<String> },
    #[error("the column {0:?} doesn't hold text; name another with --column")]
    ColumnNotText(String),
    #[error(
        "the column {0:?} holds chats, which need a template; give --chat-template a Jinja file, or the folder of a model that chats"
    )]
    NoTemplate(String),
    #[error(
        "this is not a chat, which is a list of messages that each have a \"role\" and a \"content\", or a \"from\" and a \"value\""
    )]
    NotChat,
    #[error("a message is from {0:?}, and not from \"human\", \"gpt\", \"system\" or \"tool\"")]
    UnknownSpeaker(String),
    #[error("a message has something other than text, such as an image")]
    NotOnlyText,
    #[error("the column \"tools\" has no list, nor JSON text of one")]
    NotTools,
    #[error("this chat is written as Python prints it, and not as JSON; save the table as JSONL or parquet")]
    PrintedChat,
    #[error("no \"assistant\" answers in this chat, so it has nothing to learn")]
    NoAnswer,
    #[error("the chat template fails on this chat ({0})")]
    Template(String),
    #[error("the chat template can't be used: {0}; give another with --chat-template")]
    RunawayTemplate(String),
    #[error("several columns are named {0:?}; rename all but one")]
    SameColumns(String),
    #[error("this is not text; {KINDS}")]
    NotText,
    #[error(
        "this is not text: it has NUL bytes, as binary files and UTF-16 with no byte order mark do; {KINDS}"
    )]
    Nul,
    #[error("this is a {0} file, not text; unpack or convert it, and {KINDS}")]
    OtherKind(&'static str),
    #[error(
        "this is not UTF-8; save it as UTF-8 (in a spreadsheet, \"CSV UTF-8\"), or convert it, as `iconv -f WINDOWS-1252 -t UTF-8` does from that encoding"
    )]
    NotUtf8,
    #[error("{MixedEncodings}")]
    MixedEncodings,
    #[error(
        "the header has {expected} columns and this row has {found}; put quotes around a cell that holds the separator or a line break"
    )]
    Ragged { expected: usize, found: usize },
    #[error("this seems to be the rest of the row above; put quotes round a cell that has a line break")]
    BrokenRow,
    #[error(
        "the header has {expected} columns and this row has {found}, as a footer does; if it is data, fill it up with separators"
    )]
    Footer { expected: usize, found: usize },
    #[error("a cell begins with a quote and doesn't end with one; inside quotes, a quote is written twice")]
    OpenQuote,
    #[error(
        "a quote here closes {0} lines on, and those lines look like rows of their own; if they are, put quotes around both cells and write the inner ones twice, and if not, save the table as JSONL or parquet"
    )]
    QuotedRows(usize),
    #[error("this is not a JSON object ({0}); JSONL has one on each line")]
    NotJson(String),
    #[error(
        "the JSON array can't be read from here on ({0}); mend it, or save it as JSONL, where a bad row is skipped"
    )]
    BrokenArray(String),
    #[error("the text has half of a character, such as an emoji that was cut in two")]
    LoneSurrogate,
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
        // It comes through several parsers, which keep only its words.
        let words = error.to_string();
        match words {
            _ if words.contains(&MixedEncodings.to_string()) => Self::MixedEncodings,
            _ if words.contains("(os error ") => Self::ReadFailed(words),
            _ => Self::Damaged(words),
        }
    }
}

impl DatasetError {
    /// It says nothing about the data, so the same files may do at the next attempt.
    pub(crate) fn is_the_systems(&self) -> bool {
        matches!(
            self,
            Self::Unreadable(..) | Self::Unwritable(..) | Self::Row { problem: Problem::ReadFailed(_), .. }
        )
    }

    pub(crate) fn unreadable(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Unreadable(path.into(), error)
    }

    pub(crate) fn unwritable(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Unwritable(path.into(), error)
    }
}
