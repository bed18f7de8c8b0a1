//! One file, of any kind, as chunks of text in which each document ends with [`END_OF_TEXT`].

mod delimited;
mod lines;
mod tables;
mod unpack;

use std::fs::File;
use std::io::{BufReader, Read, Seek};

use crate::error::Problem;
use crate::files::{DataFile, TableFormat};
use crate::{DatasetError, END_OF_TEXT};

/// The column of a table that is read unless another is named.
pub const TEXT_COLUMN: &str = "text";
/// Far longer than any book. It keeps a file without line breaks from filling the memory.
const ROW_BYTES_MAX: u64 = 32 << 20;
/// Large enough that handing it to a thread costs nothing, and small enough to queue two for every core.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Chunk {
    pub text: Vec<u8>,
    /// Those that end in this chunk.
    pub documents: u64,
    /// About how much of the file it took.
    pub file_bytes: u64,
}

/// Gathers rows into chunks, and counts them so that an error can name its row.
struct Chunker<'a> {
    chunk: Chunk,
    rows: u64,
    is_verbatim: bool,
    /// How far into the file the reader is, and was when the last chunk went.
    position: u64,
    reported: u64,
    take: &'a mut dyn FnMut(Chunk) -> bool,
}

/// Gives `take` each chunk, until it returns false. The same file always gives the same chunks.
pub(crate) fn read(
    data: &DataFile,
    column: &str,
    take: &mut dyn FnMut(Chunk) -> bool,
) -> Result<(), DatasetError> {
    let mut head = Vec::new();
    let open = |head: &mut Vec<u8>| {
        let mut file = File::open(&data.path)?;
        (&file).take(32).read_to_end(head)?;
        file.rewind().map(|()| file)
    };
    let file = open(&mut head).map_err(DatasetError::unreadable(&data.path))?;
    let mut chunker = Chunker {
        chunk: Chunk::default(),
        rows: 0,
        is_verbatim: data.is_verbatim,
        position: 0,
        reported: 0,
        take,
    };
    let outcome = match data.table() {
        _ if head.starts_with(b"version https://git-lfs") => Err(Problem::LfsPointer),
        _ if head.starts_with(b"PAR1") => tables::parquet(file, column, &mut chunker),
        Some(TableFormat::Parquet) => tables::parquet(file, column, &mut chunker),
        Some(TableFormat::Arrow) => tables::arrow(file, column, &mut chunker),
        table => read_textual(&file, &head, table, column, &mut chunker),
    };
    chunker.position = data.bytes;
    match outcome.and_then(|()| chunker.send()) {
        Ok(()) | Err(Problem::Stopped) => Ok(()),
        Err(problem) => Err(DatasetError::Row { path: data.path.clone(), row: chunker.rows + 1, problem }),
    }
}

/// A table needn't be named as one, if it begins as one.
fn read_textual(
    file: &File,
    head: &[u8],
    named: Option<TableFormat>,
    column: &str,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    let (start, rest) = unpack::open(file, head)?;
    let reader = BufReader::with_capacity(CHUNK_BYTES, start.as_slice().chain(rest));
    let begun = || match lines::begins_as_jsonl(&start) {
        true => Some(TableFormat::Jsonl),
        false => delimited::begins_as_table(&start, column).then_some(TableFormat::Delimited),
    };
    match named.or_else(begun) {
        Some(TableFormat::Delimited) => delimited::read(file, &start, reader, column, chunker),
        Some(_) => lines::jsonl(file, reader, column, chunker),
        None => lines::text(file, reader, chunker),
    }
}

impl Chunker<'_> {
    /// A row that is null or empty is no document.
    fn row(&mut self, text: Option<&str>) -> Result<(), Problem> {
        if let Some(text) = text.filter(|text| !text.is_empty()) {
            self.append(text.as_bytes());
            self.end_document();
        }
        self.rows += 1;
        if self.chunk.text.len() >= CHUNK_BYTES { self.send() } else { Ok(()) }
    }

    fn append(&mut self, text: &[u8]) {
        self.chunk.text.extend(text.iter().map(|&byte| if byte == END_OF_TEXT { b' ' } else { byte }));
    }

    fn end_document(&mut self) {
        self.chunk.text.push(END_OF_TEXT);
        self.chunk.documents += 1;
    }

    fn send(&mut self) -> Result<(), Problem> {
        let file_bytes = self.position.saturating_sub(self.reported);
        self.reported += file_bytes;
        let chunk = Chunk { file_bytes, ..std::mem::take(&mut self.chunk) };
        if (self.take)(chunk) { Ok(()) } else { Err(Problem::Stopped) }
    }
}
