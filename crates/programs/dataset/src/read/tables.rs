//! One column of a parquet file, or of Arrow: a stream, as Hugging Face's `save_to_disk` writes, or a file (Feather).

use std::io::{BufRead, BufReader, Read, Seek};

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, RecordBatchReader};
use arrow_ipc::reader::{FileReader as ArrowFileReader, StreamReader};
use parquet::basic::Compression;
use parquet::column::page::PageReader;
use parquet::column::reader::{ColumnReader, get_column_reader};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, FileReader, SerializedFileReader};
use parquet::schema::types::{ColumnDescPtr, Type, TypePtr};

use super::{Chunker, Contents, HOLE, nested, pages};
use crate::chat::{TOOLS_COLUMN, is_column_of_chats};
use crate::error::Problem;

/// Only the pages of these rows are in memory, however large their row group.
const ROWS_AT_ONCE: usize = 32;
/// A disk's sector. Scraped text may have shorter runs of NULs, which Arrow stores as they are.
pub(super) const HOLE_IN_CELLS_BYTES_MIN: usize = 512;
const STREAM_END: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];

fn find(column: &str, names: Vec<String>) -> Result<usize, Problem> {
    names
        .iter()
        .position(|name| name == column)
        .ok_or(Problem::NoColumn { wanted: column.into(), found: names })
}

pub(super) fn parquet(file: Contents, column: &str, chunker: &mut Chunker) -> Result<(), Problem> {
    match file {
        Contents::File(file) => row_groups(file, None, column, chunker),
        Contents::Fetched(bytes) => row_groups(bytes.into_inner().into_inner(), None, column, chunker),
    }
}

/// These row groups of a parquet file, or else all.
pub(super) fn row_groups(
    file: impl ChunkReader + 'static,
    groups: Option<&[usize]>,
    column: &str,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    let bytes = file.len();
    let reader = SerializedFileReader::new(file).map_err(Problem::damaged)?;
    let metadata = reader.metadata().file_metadata();
    let (columns, all) = (metadata.schema_descr().columns(), Vec::from_iter(0..reader.num_row_groups()));
    let groups = groups.unwrap_or(&all);
    if let Some(wanted) = columns_of_chats(metadata.schema(), column) {
        return chats(&reader, wanted, groups, bytes, chunker);
    }
    // A list is named whole, as a column of chats is.
    let name = |leaf: &ColumnDescPtr| match leaf.path().parts() {
        [list, ..] if leaf.max_rep_level() > 0 => list.clone(),
        parts => parts.join("."),
    };
    let index = columns.iter().position(|leaf| leaf.path().string() == column).ok_or_else(|| {
        let mut found = Vec::from_iter(columns.iter().map(name));
        found.dedup();
        Problem::NoColumn { wanted: column.into(), found }
    })?;
    for &group in groups {
        let group = reader.get_row_group(group).map_err(Problem::damaged)?;
        let (chunk, rows) = (group.metadata().column(index), group.metadata().num_rows());
        let position = |row| bytes.min((bytes as f64 * row as f64 / metadata.num_rows() as f64) as u64);
        cells_of_pages(chunk, || group.get_column_page_reader(index), rows, position, chunker)?;
    }
    Ok(())
}

/// Reads so many `rows` from the pages that `open` gives. `position` says how far into its file a row is.
pub(super) fn cells_of_pages(
    chunk: &ColumnChunkMetaData,
    open: impl Fn() -> parquet::errors::Result<Box<dyn PageReader>>,
    rows: i64,
    position: impl Fn(u64) -> u64,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    let (column, open) = (chunk.column_descr_ptr(), || open().map_err(Problem::damaged));
    let mut cells = match get_column_reader(column.clone(), open()?) {
        ColumnReader::ByteArrayColumnReader(cells) if column.max_rep_level() == 0 => cells,
        _ => return Err(Problem::ColumnNotText(column.path().string())),
    };
    let (not_null, is_unpacked) = (column.max_def_level(), chunk.compression() == Compression::UNCOMPRESSED);
    if is_unpacked {
        pages::check(open()?)?;
    }
    let end = chunker.rows.saturating_add_signed(rows);
    while chunker.rows < end {
        let (mut levels, mut values) = (Vec::new(), Vec::new());
        let read = cells.read_records(ROWS_AT_ONCE, Some(&mut levels), None, &mut values);
        let (rows, ..) = read.map_err(Problem::damaged)?;
        if rows == 0 {
            return Err(Problem::damaged("rows are missing"));
        }
        chunker.position = position(chunker.rows);
        let mut values = values.iter();
        for row in 0..rows {
            let value =
                if levels.get(row).is_none_or(|&level| level == not_null) { values.next() } else { None };
            if is_unpacked && value.is_some_and(|value| pages::has_hole(value.data())) {
                return Err(Problem::damaged(HOLE));
            }
            let text = value.map(|value| str::from_utf8(value.data())).transpose();
            chunker.row(text.map_err(|_| Problem::NotText)?)?;
        }
    }
    Ok(())
}

/// The column and then any tools, if it has others within it, or is chats as text that have tools.
pub(crate) fn columns_of_chats(schema: &Type, column: &str) -> Option<Vec<TypePtr>> {
    let named = |name: &str| schema.get_fields().iter().find(|field| field.name() == name).cloned();
    let (chats, tools) = (named(column)?, named(TOOLS_COLUMN).filter(|_| column != TOOLS_COLUMN));
    let are_chats = chats.is_group() || is_column_of_chats(column) && tools.is_some();
    are_chats.then(|| [chats].into_iter().chain(tools).collect())
}

/// Reads those columns, from a file of so many `bytes`.
fn chats(
    reader: &impl FileReader,
    columns: Vec<TypePtr>,
    groups: &[usize],
    bytes: u64,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    let metadata = reader.metadata().file_metadata();
    let only = Type::group_type_builder(metadata.schema().name()).with_fields(columns).build();
    let only = only.map_err(Problem::damaged)?;
    for &group in groups {
        let group = reader.get_row_group(group).map_err(Problem::damaged)?;
        for row in group.get_row_iter(Some(only.clone())).map_err(Problem::damaged)? {
            chunker.position =
                bytes.min((bytes as f64 * chunker.rows as f64 / metadata.num_rows() as f64) as u64);
            let row = row.map_err(Problem::damaged)?;
            let mut cells = row
                .get_column_iter()
                .zip(only.get_fields())
                .map(|((_, cell), kind)| nested::of_parquet(cell, kind));
            chunker.chat(&cells.next().unwrap_or_default(), &cells.next().unwrap_or_default())?;
        }
    }
    Ok(())
}

pub(super) fn arrow_stream(file: &Contents, column: &str, chunker: &mut Chunker) -> Result<(), Problem> {
    let mut bytes = BufReader::new(file);
    let is_before_0_15 = !bytes.fill_buf().map_err(Problem::damaged)?.starts_with(&STREAM_END[..4]);
    arrow(file, StreamReader::try_new(&mut bytes, None).map_err(Problem::damaged)?, column, chunker)?;
    // Zeros read as the mark that ends a stream.
    if !bytes.fill_buf().map_err(Problem::damaged)?.is_empty() {
        return Err(Problem::damaged("its rows end before the file does"));
    }
    let mut end = [0; STREAM_END.len()];
    bytes
        .seek_relative(-(end.len() as i64))
        .and_then(|()| bytes.read_exact(&mut end))
        .map_err(Problem::damaged)?;
    // The old mark is four zeros, with which a batch may end too. But every batch ends at a multiple of eight.
    let length = bytes.stream_position().map_err(Problem::damaged)?;
    let is_closed = if is_before_0_15 { length % 8 == 4 && end[4..] == [0; 4] } else { end == STREAM_END };
    if is_closed { Ok(()) } else { Err(Problem::damaged("its writer never closed it")) }
}

pub(super) fn arrow_file(file: &Contents, column: &str, chunker: &mut Chunker) -> Result<(), Problem> {
    arrow(file, ArrowFileReader::try_new_buffered(file, None).map_err(Problem::damaged)?, column, chunker)
}

fn arrow(
    mut file: &Contents,
    reader: impl RecordBatchReader,
    column: &str,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    let index = find(column, reader.schema().fields().iter().map(|field| field.name().clone()).collect())?;
    let mut zeros = 0;
    for rows in reader {
        let rows = rows.map_err(Problem::damaged)?;
        chunker.position = file.stream_position().map_err(Problem::damaged)?;
        let tools = rows.column_by_name(TOOLS_COLUMN);
        if rows.column(index).data_type().is_nested() || is_column_of_chats(column) && tools.is_some() {
            let mut tools = tools.into_iter().flat_map(nested::of_arrow);
            for cell in nested::of_arrow(rows.column(index)) {
                chunker.chat(&cell, &tools.next().unwrap_or_default())?;
            }
            continue;
        }
        for cell in cells(rows.column(index)).ok_or_else(|| Problem::ColumnNotText(column.into()))? {
            for &byte in cell.unwrap_or_default() {
                zeros = if byte == 0 { zeros + 1 } else { 0 };
                if zeros == HOLE_IN_CELLS_BYTES_MIN {
                    return Err(Problem::damaged(HOLE));
                }
            }
            chunker.row(cell.map(str::from_utf8).transpose().map_err(|_| Problem::NotText)?)?;
        }
    }
    Ok(())
}

/// The bytes of each cell that is not null, if the column has any of Arrow's layouts for strings.
pub(super) fn cells(column: &ArrayRef) -> Option<Vec<Option<&[u8]>>> {
    fn bytes<'a, T: AsRef<[u8]> + ?Sized + 'a>(
        cells: impl IntoIterator<Item = Option<&'a T>>,
    ) -> Vec<Option<&'a [u8]>> {
        cells.into_iter().map(|cell| cell.map(T::as_ref)).collect()
    }
    if let Some(dictionary) = column.as_any_dictionary_opt() {
        let values = cells(dictionary.values())?;
        if values.is_empty() {
            return Some(vec![None; column.len()]);
        }
        let keys = dictionary.normalized_keys().into_iter().enumerate();
        return Some(keys.map(|(row, key)| values[key].filter(|_| column.is_valid(row))).collect());
    }
    (column.as_string_opt::<i32>().map(bytes))
        .or_else(|| column.as_string_opt::<i64>().map(bytes))
        .or_else(|| column.as_string_view_opt().map(bytes))
        .or_else(|| column.as_binary_opt::<i32>().map(bytes))
        .or_else(|| column.as_binary_opt::<i64>().map(bytes))
        .or_else(|| column.as_binary_view_opt().map(bytes))
}
