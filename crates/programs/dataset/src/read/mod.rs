//! One file, of any kind, as chunks of text in which each document ends with [`END_OF_TEXT`].

mod bad_rows;
mod cells;
mod columns;
mod contents;
mod delimited;
mod habits;
mod json;
mod lines;
mod mixed_encodings;
mod nested;
mod pages;
mod panics;
mod tables;
mod unpack;

use std::fs::File;
use std::io::{BufReader, Read, Seek};

use minijinja::Value;
use parquet::column::page::Page;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::ChunkReader;

use self::bad_rows::BadRows;
pub use self::bad_rows::Skipped;
pub(crate) use self::contents::Contents;
pub(crate) use self::mixed_encodings::MixedEncodings;
pub(crate) use self::panics::as_damage;
pub use self::panics::is_panic_caught;
pub(crate) use self::tables::columns_of_chats;
pub(crate) use self::unpack::decoded;
use crate::chat::{Chat, begins_as_chat, is_column_of_chats};
use crate::error::Problem;
use crate::files::{DataFile, TableFormat};
use crate::{DatasetError, END_OF_TEXT};

/// The column of a table that is read unless another is named.
pub const TEXT_COLUMN: &str = "text";
/// Far longer than any book. It keeps a file without line breaks from filling the memory.
pub(crate) const ROW_BYTES_MAX: u64 = 32 << 20;
/// Large enough that handing it to a thread costs nothing, and small enough to queue two for every core.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
/// Fewer NULs together are strays, and too few to hide a row.
const HOLE_BYTES_MIN: usize = 16;
const HOLE: &str = "it has a stretch of zeros, as an unfinished download does";

#[derive(Default)]
pub(crate) struct Chunk {
    pub text: Vec<u8>,
    /// Those that end in this chunk.
    pub documents: u64,
    /// About how much of the file it took.
    pub file_bytes: u64,
    pub skipped: Skipped,
}

/// Gathers rows into chunks, and counts them so that an error can name its row.
struct Chunker<'a> {
    chunk: Chunk,
    rows: u64,
    bad_rows: BadRows,
    data: &'a DataFile,
    /// How far into the file the reader is, and was when the last chunk went.
    position: u64,
    reported: u64,
    take: &'a mut dyn FnMut(Chunk) -> bool,
}

/// Gives `take` each chunk, until it returns false. The same file always gives the same chunks.
pub(crate) fn read(data: &DataFile, take: &mut dyn FnMut(Chunk) -> bool) -> Result<(), DatasetError> {
    let file = File::open(&data.path).map_err(DatasetError::unreadable(&data.path))?;
    contents(data, Contents::File(file), take)
}

/// The same, wherever its bytes are.
pub(crate) fn contents(
    data: &DataFile,
    file: Contents,
    take: &mut dyn FnMut(Chunk) -> bool,
) -> Result<(), DatasetError> {
    let (mut head, column) = (Vec::new(), &data.column);
    let peeked = (&file).take(32).read_to_end(&mut head).and_then(|_| (&file).rewind());
    peeked.map_err(DatasetError::unreadable(&data.path))?;
    in_chunks(data, take, |chunker| match data.table() {
        _ if head.is_empty() && data.is_named_as_packed() => Err(Problem::damaged("it has no bytes")),
        _ if head.starts_with(b"version https://git-lfs") => Err(Problem::LfsPointer),
        _ if head.starts_with(b"PAR1") => tables::parquet(file, column, chunker),
        _ if head.starts_with(b"ARROW1\0") => tables::arrow_file(&file, column, chunker),
        _ if head.starts_with(b"FEA1\0") => Err(Problem::OtherKind("Feather version 1")),
        Some(TableFormat::Parquet) => tables::parquet(file, column, chunker),
        Some(TableFormat::Arrow) => tables::arrow_stream(&file, column, chunker),
        table => read_textual(&file, &head, table, column, chunker),
    })
}

/// The same for some of a parquet file's row groups.
pub(crate) fn row_groups(
    data: &DataFile,
    file: impl ChunkReader + 'static,
    groups: &[usize],
    take: &mut dyn FnMut(Chunk) -> bool,
) -> Result<(), DatasetError> {
    in_chunks(data, take, |chunker| tables::row_groups(file, Some(groups), &data.column, chunker))
}

/// The same for some pages of its column.
pub(crate) fn pages(
    data: &DataFile,
    chunk: &ColumnChunkMetaData,
    pages: Vec<Page>,
    take: &mut dyn FnMut(Chunk) -> bool,
) -> Result<(), DatasetError> {
    let rows = pages.iter().filter(|page| page.is_data_page()).map(|page| i64::from(page.num_values())).sum();
    let open = || Ok(Box::new(pages::InMemory(pages.clone().into_iter())) as _);
    in_chunks(data, take, |chunker| tables::cells_of_pages(chunk, open, rows, |_| 0, chunker))
}

fn in_chunks(
    data: &DataFile,
    take: &mut dyn FnMut(Chunk) -> bool,
    read: impl FnOnce(&mut Chunker) -> Result<(), Problem>,
) -> Result<(), DatasetError> {
    let mut chunker = Chunker {
        chunk: Chunk::default(),
        rows: 0,
        bad_rows: BadRows::default(),
        data,
        position: 0,
        reported: 0,
        take,
    };
    let outcome = as_damage(|| read(&mut chunker));
    chunker.position = data.bytes;
    match outcome {
        Ok(()) => {
            std::mem::take(&mut chunker.bad_rows).check(&data.path, chunker.rows)?;
            let _whether_more_is_wanted = chunker.send();
            Ok(())
        }
        Err(Problem::Stopped) if chunker.bad_rows.are_far_too_many(chunker.rows) => {
            chunker.bad_rows.check(&data.path, chunker.rows)
        }
        Err(Problem::Stopped) => Ok(()),
        Err(problem) => Err(DatasetError::Row { path: data.path.clone(), row: chunker.rows + 1, problem }),
    }
}

/// A table needn't be named as one, if it begins as one.
fn read_textual(
    file: &Contents,
    head: &[u8],
    named: Option<TableFormat>,
    column: &str,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    let (start, rest) = unpack::open(file, head)?;
    let reader = BufReader::with_capacity(CHUNK_BYTES, start.as_slice().chain(rest));
    let begun = || match json::begins_as_table(&start) {
        true => Some(TableFormat::Json),
        false => (chunker.data.must_be_table || delimited::begins_as_table(&start, column))
            .then_some(TableFormat::Delimited),
    };
    match named.or_else(begun) {
        Some(TableFormat::Delimited) => delimited::read(file, &start, reader, column, chunker),
        Some(_) => json::read(file, &start, reader, column, chunker),
        None => lines::text(file, reader, chunker),
    }
}

/// A download manager gives a file its full size first, so what it has not fetched is zeros.
fn check_no_hole(bytes: &[u8]) -> Result<(), Problem> {
    memchr::memmem::find(bytes, &[0; HOLE_BYTES_MIN]).map_or(Ok(()), |_| Err(Problem::damaged(HOLE)))
}

impl Chunker<'_> {
    /// A row that is null or empty is no document.
    fn row(&mut self, text: Option<&str>) -> Result<(), Problem> {
        self.row_with_tools(text, &Value::UNDEFINED)
    }

    fn row_with_tools(&mut self, text: Option<&str>, tools: &Value) -> Result<(), Problem> {
        if let Some(text) = text.filter(|text| !text.is_empty()) {
            if text.starts_with('[') && is_column_of_chats(&self.data.column) {
                match serde_json::from_str(text).ok().filter(begins_as_chat) {
                    Some(chat) => return self.chat(&chat, tools),
                    // As pandas writes a list into CSV.
                    None if text.starts_with("[{'") => return self.skip(Problem::PrintedChat),
                    None => {}
                }
            }
            self.append(text.as_bytes());
            self.end_document();
        }
        self.end_row()
    }

    /// For a cell that is a list, a text or null, and its row's cell of [`TOOLS_COLUMN`](crate::chat::TOOLS_COLUMN).
    fn chat(&mut self, cell: &Value, tools: &Value) -> Result<(), Problem> {
        let marked = match &self.data.chat_template {
            _ if cell.is_none() || cell.as_str().is_some() => {
                return self.row_with_tools(cell.as_str(), tools);
            }
            Some(template) => Chat::of(cell, tools).and_then(|chat| template.marked(&chat)),
            None if begins_as_chat(cell) => Err(Problem::NoTemplate(self.data.column.clone())),
            None => Err(Problem::ColumnNotText(self.data.column.clone())),
        };
        match marked {
            Ok(marked) if marked.is_empty() => {}
            Ok(marked) => {
                self.chunk.text.extend(marked.bytes());
                self.end_document();
            }
            // To skip such rows would take a second for each.
            Err(problem @ Problem::RunawayTemplate(_)) => return Err(problem),
            Err(problem) => return self.skip(problem),
        }
        self.end_row()
    }

    fn end_row(&mut self) -> Result<(), Problem> {
        self.rows += 1;
        if self.chunk.text.len() >= CHUNK_BYTES { self.send() } else { Ok(()) }
    }

    fn row_unless_bad(&mut self, text: Result<Option<impl AsRef<str>>, Problem>) -> Result<(), Problem> {
        match text {
            Ok(text) => self.row(text.as_ref().map(AsRef::as_ref)),
            Err(problem) => self.skip(problem),
        }
    }

    /// Only for a row whose end is known, so that no other is lost with it.
    fn skip(&mut self, problem: Problem) -> Result<(), Problem> {
        self.skip_several(problem, 1)
    }

    /// For a line that has `count` rows.
    fn skip_several(&mut self, problem: Problem, count: u64) -> Result<(), Problem> {
        self.rows += 1;
        self.chunk.skipped.add(self.bad_rows.note(&self.data.path, self.rows, problem, count));
        if self.bad_rows.are_far_too_many(self.rows) { Err(Problem::Stopped) } else { Ok(()) }
    }

    /// Asks the system only once for each chunk.
    fn note_position(&mut self, mut file: &Contents) -> Result<(), Problem> {
        if self.chunk.text.is_empty() {
            self.position = file.stream_position().map_err(Problem::damaged)?;
        }
        Ok(())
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
