//! Rows of JSON: one on each line, or all in one array. Only one row is in memory at a time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufRead, BufReader, Read};

use minijinja::Value;
use serde::Deserializer as _;
use serde::de::{Error as _, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::{Chunker, Contents, ROW_BYTES_MAX, check_no_hole};
use crate::chat::{TOOLS_COLUMN, is_column_of_chats};
use crate::error::Problem;

/// Only the wanted field is decoded, so half an emoji in another does no harm.
type Row<'a> = BTreeMap<String, &'a RawValue>;

enum Content {
    Text(Option<String>),
    /// With its tools.
    Chat(Value, Value),
}

fn add(chunker: &mut Chunker, content: Result<Content, Problem>) -> Result<(), Problem> {
    match content {
        Ok(Content::Text(text)) => chunker.row(text.as_deref()),
        Ok(Content::Chat(chat, tools)) => chunker.chat(&chat, &tools),
        Err(problem) => chunker.skip(problem),
    }
}

pub(super) fn begins_as_table(start: &[u8]) -> bool {
    let first_line = start.trim_ascii_start().split(|&byte| byte == b'\n').next().unwrap_or_default();
    start.starts_with(b"{\"")
        || start.iter().filter(|byte| !byte.is_ascii_whitespace()).take(3).eq(b"[{\"")
        || serde_json::from_slice::<Row>(first_line).is_ok_and(|row| !row.is_empty())
}

pub(super) fn read(
    file: &Contents,
    start: &[u8],
    reader: impl BufRead,
    column: &str,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    match start.trim_ascii_start().starts_with(b"[") {
        true => array(file, reader, column, chunker),
        false => lines(file, reader, column, chunker),
    }
}

fn lines(
    file: &Contents,
    mut reader: impl BufRead,
    column: &str,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    let mut line = Vec::new();
    loop {
        line.clear();
        if reader.by_ref().take(ROW_BYTES_MAX).read_until(b'\n', &mut line).map_err(Problem::damaged)? == 0 {
            return Ok(());
        }
        check_no_hole(&line)?;
        if line.len() as u64 == ROW_BYTES_MAX {
            return Err(Problem::LineTooLong(ROW_BYTES_MAX >> 20));
        }
        chunker.note_position(file)?;
        // Files that were joined end to end each have their byte order mark.
        let text = match str::from_utf8(&line).map(|row| row.trim_start_matches('\u{feff}').trim_ascii_end())
        {
            Ok("") => Ok(Content::Text(None)),
            Ok(row) => text_of(row, column),
            Err(_) => Err(Problem::NotUtf8),
        };
        match text {
            Err(problem) if is_cut_off(&line) => return Err(problem),
            Err(problem @ (Problem::NotJson(_) | Problem::NotUtf8)) => {
                chunker.skip_several(problem, rows_in(&line))?;
            }
            text => add(chunker, text)?,
        }
    }
}

/// A line that can't be parsed may be many rows, such as an array, or ones with other line breaks.
fn rows_in(line: &[u8]) -> u64 {
    let values = serde_json::Deserializer::from_slice(line).into_iter::<&RawValue>().map_while(Result::ok);
    let elements = values.flat_map(|value| serde_json::from_str(value.get()).unwrap_or(vec![value]));
    elements.filter(|element| element.get().starts_with(['{', '"'])).count().max(1) as u64
}

/// A file that ends in the middle of a row has lost an unknown number of others.
fn is_cut_off(line: &[u8]) -> bool {
    !line.ends_with(b"\n") && serde_json::from_slice::<Row>(line).is_err_and(|error| error.is_eof())
}

fn text_of(row: &str, column: &str) -> Result<Content, Problem> {
    // The parser's own count of lines is always 1, and would mislead.
    let row: Row = serde_json::from_str(row)
        .map_err(|error| Problem::NotJson(error.to_string().replace("line 1 column", "byte")))?;
    match row.get(column).map(|cell| cell.get()) {
        Some(cell) if cell.starts_with('[') || is_text(cell) && is_column_of_chats(column) => {
            let tools = row.get(TOOLS_COLUMN).map_or("null", |tools| tools.get());
            let value = |cell| serde_json::from_str(cell).map_err(|_| Problem::LoneSurrogate);
            Ok(Content::Chat(value(cell)?, value(tools)?))
        }
        Some(cell) if is_text(cell) => decode(cell),
        Some(_) => Err(Problem::ColumnNotText(column.into())),
        None => Err(Problem::NoColumn { wanted: column.into(), found: row.into_keys().collect() }),
    }
}

fn is_text(value: &str) -> bool {
    value.starts_with('"') || value == "null"
}

/// The parser has checked all else about the string.
fn decode(text: &str) -> Result<Content, Problem> {
    serde_json::from_str(text).map(Content::Text).map_err(|_| Problem::LoneSurrogate)
}

fn array(file: &Contents, reader: impl Read, column: &str, chunker: &mut Chunker) -> Result<(), Problem> {
    let (row_bytes, mut outcome) = (Cell::new(0), Ok(()));
    let mut parser = serde_json::Deserializer::from_reader(BufReader::new(Bounded(reader, &row_bytes)));
    let parsed = parser.deserialize_seq(EachRow(|row: &str| {
        row_bytes.set(0);
        let text = if is_text(row) { decode(row) } else { text_of(row, column) };
        outcome = chunker.note_position(file).and_then(|()| add(chunker, text));
        outcome.is_ok()
    }));
    outcome?;
    match parsed.and_then(|()| parser.end()) {
        _ if row_bytes.get() >= ROW_BYTES_MAX => Err(Problem::LineTooLong(ROW_BYTES_MAX >> 20)),
        Err(error) if error.is_io() || error.is_eof() => Err(Problem::damaged(error)),
        parsed => parsed.map_err(|error| Problem::BrokenArray(error.to_string())),
    }
}

/// Gives each element of an array to a function, until that returns false.
struct EachRow<F>(F);

impl<'de, F: FnMut(&str) -> bool> Visitor<'de> for EachRow<F> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<(), A::Error> {
        while let Some(row) = rows.next_element::<Box<RawValue>>()? {
            if !self.0(row.get()) {
                return Err(A::Error::custom("stopped"));
            }
        }
        Ok(())
    }
}

/// Counts the bytes of the current row, and ends early if they are too many.
struct Bounded<'a, R>(R, &'a Cell<u64>);

impl<R: Read> Read for Bounded<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(reader, row_bytes) = self;
        let bytes = reader.take(ROW_BYTES_MAX - row_bytes.get()).read(buffer)?;
        row_bytes.set(row_bytes.get() + bytes as u64);
        Ok(bytes)
    }
}
