//! Data that is read into memory whole: held-out text, and the corpora of the lab and the simulator.
//!
//! `eval` and the lab take text files byte for byte, end to end, so that a score is of exactly those bytes.

use std::path::Path;
use std::sync::Arc;
use std::thread;

use hivemesh_corpus::Text;

use crate::files::{self, DataFile};
use crate::read::{Skipped, read};
use crate::stream::{Cursor, TextStream};
use crate::{ChatTemplate, DatasetError};

/// Its held-out 2% is then a few of `tiny`'s contexts.
pub(crate) const TEXT_BYTES_MIN: u64 = 10_000;

/// The documents of `data`, in the order in which `init` takes them. The last 2% is held out, unless
/// `held_out` names other text for that.
pub fn load_text(data: &Path, held_out: Option<&Path>, column: &str) -> Result<Text, DatasetError> {
    let files = verbatim(files::list_without(data, held_out, column)?.0);
    let mut all = Vec::new();
    thread::scope(|scope| {
        let mut stream = TextStream::start(scope, &files, Cursor::default(), 0);
        while let Some((_, excerpts)) = stream.next()? {
            excerpts.iter().for_each(|excerpt| all.extend(excerpt.text()));
        }
        warn_of(&stream.cursor.skipped);
        Ok::<_, DatasetError>(())
    })?;
    let all = unless_empty(data, all)?;
    if (all.len() as u64) < TEXT_BYTES_MIN {
        return Err(DatasetError::TooShortToSplit(data.into(), all.len()));
    }
    Ok(match held_out {
        Some(path) => Text { train: all.into(), held_out: read_text(path, column)?.into() },
        None => Text::split(all.into()),
    })
}

/// Text to score.
pub fn read_text(path: &Path, column: &str) -> Result<Vec<u8>, DatasetError> {
    read_chats(path, column, None)
}

/// The same, of which any may be chats.
pub fn read_chats(
    path: &Path,
    column: &str,
    template: Option<&Arc<ChatTemplate>>,
) -> Result<Vec<u8>, DatasetError> {
    unless_empty(path, join(path, verbatim(files::list_held_out(path, column)?), template, usize::MAX)?)
}

/// A small text file that somebody has written by hand.
pub fn read_list(path: &Path) -> Result<String, DatasetError> {
    let text = std::fs::File::open(path).and_then(|file| std::io::read_to_string(crate::read::decoded(file)));
    text.map_err(|error| DatasetError::UnreadableList(path.into(), error))
}

/// Text to score for a corpus, in which every document has an end.
pub(crate) fn read_documents(
    path: &Path,
    column: &str,
    template: Option<&Arc<ChatTemplate>>,
    bytes_max: usize,
) -> Result<Vec<u8>, DatasetError> {
    let files = files::list_held_out(path, column)?.into_iter();
    join(path, files.map(|file| DataFile { marks_documents: true, ..file }).collect(), template, bytes_max)
}

fn verbatim(files: Vec<DataFile>) -> Vec<DataFile> {
    files.into_iter().map(|file| DataFile { is_verbatim: true, ..file }).collect()
}

fn unless_empty(path: &Path, text: Vec<u8>) -> Result<Vec<u8>, DatasetError> {
    if text.is_empty() { Err(DatasetError::Empty(path.into())) } else { Ok(text) }
}

fn join(
    path: &Path,
    files: Vec<DataFile>,
    template: Option<&Arc<ChatTemplate>>,
    bytes_max: usize,
) -> Result<Vec<u8>, DatasetError> {
    let (mut text, mut skipped) = (Vec::new(), Skipped::default());
    for file in files {
        read(&DataFile { chat_template: template.cloned(), ..file }, &mut |chunk| {
            skipped.add(chunk.skipped);
            text.extend(chunk.text);
            text.len() <= bytes_max
        })?;
        if text.len() > bytes_max {
            return Err(DatasetError::HeldOutTooLong(path.into(), bytes_max >> 20));
        }
    }
    warn_of(&skipped);
    Ok(text)
}

/// Here, so that no command can skip rows in silence. Not all of them keep a log.
fn warn_of(skipped: &Skipped) {
    if skipped.rows > 0 {
        eprintln!("warning: {skipped}");
    }
}
