//! Data that is read into memory whole: held-out text, and the corpora of the lab and the simulator.

use std::path::Path;
use std::thread;

use hivemesh_corpus::Text;

use crate::read::read;
use crate::stream::{Cursor, TextStream};
use crate::{DatasetError, END_OF_TEXT, files};

/// Its held-out 2% is then a few of `tiny`'s contexts.
pub(crate) const TEXT_BYTES_MIN: u64 = 10_000;

/// The documents of `data`, in the order in which `init` takes them. The last 2% is held out, unless
/// `held_out` names other text for that.
pub fn load_text(data: &Path, held_out: Option<&Path>, column: &str) -> Result<Text, DatasetError> {
    let (files, _) = files::list_without(data, held_out, column)?;
    let mut all = Vec::new();
    thread::scope(|scope| {
        let mut stream = TextStream::start(scope, &files, column, Cursor::default(), 0);
        while let Some((_, text)) = stream.next()? {
            all.extend(text);
        }
        Ok::<_, DatasetError>(())
    })?;
    let all = finish(data, all)?;
    if (all.len() as u64) < TEXT_BYTES_MIN {
        return Err(DatasetError::TooShortToSplit(data.into(), all.len()));
    }
    Ok(match held_out {
        Some(path) => Text { train: all.into(), held_out: read_text(path, column)?.into() },
        None => Text::split(all.into()),
    })
}

/// Text to score, as `init --held-out` reads it.
pub fn read_text(path: &Path, column: &str) -> Result<Vec<u8>, DatasetError> {
    finish(path, read_documents(path, column, usize::MAX)?)
}

/// A lone document has no other to be parted from, so a text file is scored on exactly its own bytes.
fn finish(path: &Path, mut documents: Vec<u8>) -> Result<Vec<u8>, DatasetError> {
    let first_end =
        memchr::memchr(END_OF_TEXT, &documents).ok_or_else(|| DatasetError::Empty(path.into()))?;
    if first_end + 1 == documents.len() {
        documents.pop();
    }
    Ok(documents)
}

pub(crate) fn read_documents(path: &Path, column: &str, bytes_max: usize) -> Result<Vec<u8>, DatasetError> {
    let mut text = Vec::new();
    for file in files::list(path, column)?.0 {
        read(&file, column, &mut |chunk| {
            text.extend(chunk.text);
            text.len() <= bytes_max
        })?;
        if text.len() > bytes_max {
            return Err(DatasetError::HeldOutTooLong(path.into(), bytes_max >> 20));
        }
    }
    Ok(text)
}
