//! Each shard has a number of parts that follows from its size, and each document is in exactly one. So whoever picks
//! parts evenly picks documents evenly, though parts differ in size and some are empty.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use bytes::{Buf, Bytes};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::{ChunkReader, Length};
use parquet::schema::types::ColumnPath;

use super::pages::Column;
use super::{Shard, ShardList, Web};
use crate::DatasetError;
use crate::error::Problem;
use crate::files::{DataFile, TableFormat};
use crate::read::{self, Chunk, Contents, ROW_BYTES_MAX, Skipped};

/// Lines are fetched in parts of this size. Less would take more requests than the Hub allows a fast trainer.
pub(super) const PART_BYTES_MIN: u64 = 256 << 10;
/// The most that is fetched in order to read any of it. At 1.6 Mbps, this takes five minutes.
pub(super) const FETCH_BYTES_MAX: u64 = 64 << 20;
/// What is packed may unpack to any size.
const TEXT_BYTES_MAX: usize = 256 << 20;
/// A part's last line is looked for this far beyond it at first.
const OVERHANG_BYTES: u64 = 8 << 10;
/// A parquet file ends with the length of its footer, and `PAR1`.
const TAIL_BYTES: u64 = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Layout {
    /// A part is some of its row groups, or some pages of a large one, of which only the one column is fetched.
    Parquet,
    /// A part is the lines that begin in a range of bytes.
    Lines,
    /// It is packed, or its rows can't be told apart from the middle.
    Whole,
}

#[derive(Default)]
pub(super) struct Documents {
    /// Each ends with an end of text.
    pub text: Vec<u8>,
    pub skipped: Skipped,
}

impl Shard {
    /// A URL's query says nothing of its kind.
    pub(super) fn as_file(&self, column: &str) -> DataFile {
        let path = if self.name.contains("://") { self.name.split(['?', '#']).next() } else { None };
        DataFile::new(path.unwrap_or(&self.name).into(), self.bytes, UNIX_EPOCH, column)
    }

    pub(super) fn fetch(&self, web: &dyn Web, range: Range<u64>) -> Result<Vec<u8>, DatasetError> {
        web.fetch(self, range).map_err(DatasetError::fetching(self))
    }

    fn damaged(&self, why: impl ToString) -> DatasetError {
        DatasetError::Shard(self.name.clone(), Problem::damaged(why))
    }

    /// Its footer, and what that says.
    pub(super) fn footer(&self, web: &dyn Web) -> Result<(Bytes, ParquetMetaData), DatasetError> {
        let tail_start = self.bytes.checked_sub(TAIL_BYTES).ok_or_else(|| self.damaged("it is too short"))?;
        let tail = self.fetch(web, tail_start..self.bytes)?;
        let length =
            tail.strip_suffix(b"PAR1").and_then(|length| length.try_into().ok()).map(u32::from_le_bytes);
        let length = length.map(u64::from).filter(|&length| length <= tail_start.min(FETCH_BYTES_MAX));
        let length = length.ok_or_else(|| self.damaged("it doesn't end as parquet does"))?;
        let footer = self.fetch(web, tail_start - length..tail_start)?;
        let metadata =
            read::as_damage(|| ParquetMetaDataReader::decode_metadata(&footer).map_err(Problem::damaged));
        let metadata = metadata.map_err(|problem| DatasetError::Shard(self.name.clone(), problem))?;
        Ok(([footer, tail].concat().into(), metadata))
    }
}

impl ShardList {
    pub(super) fn layout(&self, shard: &Shard) -> Layout {
        let file = shard.as_file("");
        match file.table() {
            _ if file.is_named_as_packed() => Layout::Whole,
            Some(TableFormat::Parquet) => Layout::Parquet,
            Some(TableFormat::Json) if !self.has_arrays => Layout::Lines,
            None => Layout::Lines,
            Some(_) => Layout::Whole,
        }
    }

    pub(super) fn parts_of(&self, shard: &Shard) -> u64 {
        if self.layout(shard) == Layout::Whole { 1 } else { shard.bytes.div_ceil(self.part_bytes.max(1)) }
    }

    pub(super) fn read(&self, web: &dyn Web, shard: &Shard, part: u64) -> Result<Documents, DatasetError> {
        let file = DataFile { chat_template: self.chat_template.clone(), ..shard.as_file(&self.column) };
        let mut documents = Documents::default();
        let take = &mut |chunk: Chunk| {
            documents.text.extend(chunk.text);
            documents.skipped.add(chunk.skipped);
            documents.text.len() <= TEXT_BYTES_MAX
        };
        match self.layout(shard) {
            Layout::Parquet => self.read_parquet(web, shard, part, &file, take)?,
            Layout::Lines => {
                let lines = lines_in(web, shard, self.share(shard, part, shard.bytes))?;
                read::contents(&file, Contents::from(lines), take)?
            }
            Layout::Whole if shard.bytes > FETCH_BYTES_MAX => return Err(too_large(shard)),
            Layout::Whole => {
                read::contents(&file, Bytes::from(shard.fetch(web, 0..shard.bytes)?).into(), take)?
            }
        }
        if documents.text.len() > TEXT_BYTES_MAX { Err(too_large(shard)) } else { Ok(documents) }
    }

    /// The part's share of so many things that the shard has.
    fn share(&self, shard: &Shard, part: u64, all: u64) -> Range<u64> {
        let edge = |part: u64| (u128::from(all) * u128::from(part) / u128::from(self.parts_of(shard))) as u64;
        edge(part)..edge(part + 1)
    }

    /// Each row group counts for the same number of places, over which its rows are spread. A part has the small groups that
    /// begin in its share of the places, and the pages of large groups that do.
    fn read_parquet(
        &self,
        web: &dyn Web,
        shard: &Shard,
        part: u64,
        file: &DataFile,
        take: &mut dyn FnMut(Chunk) -> bool,
    ) -> Result<(), DatasetError> {
        const PLACES: u64 = 1 << 32;
        let (footer, metadata) = shard.footer(web)?;
        let places = self.share(shard, part, metadata.num_row_groups() as u64 * PLACES);
        let mut whole = Vec::new();
        for number in places.start / PLACES..places.end.div_ceil(PLACES) {
            let (group, first) = (metadata.row_group(number as usize), number * PLACES);
            let is_large = group.compressed_size() as u64 > 2 * self.part_bytes;
            match Column::of(web, shard, group, &self.column).filter(|_| is_large) {
                Some(column) => {
                    let row = |place: u64| {
                        let place = u128::from(place.saturating_sub(first).min(PLACES));
                        (place * u128::from(group.num_rows() as u64) / u128::from(PLACES)) as u64
                    };
                    read::pages(
                        file,
                        column.chunk(),
                        column.pages(row(places.start)..row(places.end))?,
                        take,
                    )?;
                }
                None => whole.extend(places.contains(&first).then_some(number as usize)),
            }
        }
        let mut ranges = column_of(web, shard, &metadata, &whole, &self.column)?;
        ranges.push((shard.bytes - footer.len() as u64, footer));
        read::row_groups(file, Ranges { bytes: shard.bytes, ranges }, &whole, take)
    }
}

pub(super) fn too_large(shard: &Shard) -> DatasetError {
    DatasetError::NotStreamable(shard.name.clone(), FETCH_BYTES_MAX >> 20)
}

/// The column's bytes in each of the row groups, with their places. If there is no such column, the reader says so.
fn column_of(
    web: &dyn Web,
    shard: &Shard,
    metadata: &ParquetMetaData,
    groups: &[usize],
    column: &str,
) -> Result<Vec<(u64, Bytes)>, DatasetError> {
    let chunks = groups.iter().flat_map(|&group| metadata.row_group(group).columns());
    let mut ranges: Vec<Range<u64>> = Vec::new();
    let chats = read::columns_of_chats(metadata.file_metadata().schema(), column).unwrap_or_default();
    let is_wanted = |path: &ColumnPath| {
        path.string() == column
            || chats.iter().any(|one| path.parts().first().is_some_and(|top| top == one.name()))
    };
    for chunk in chunks.filter(|chunk| is_wanted(chunk.column_path())) {
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
        let range = u64::try_from(start).ok().zip(u64::try_from(chunk.compressed_size()).ok());
        let range = range.map(|(start, bytes)| start..start + bytes).filter(|range| range.end <= shard.bytes);
        let range = range.ok_or_else(|| shard.damaged("a row group lies outside it"))?;
        // One request for many small groups costs less than the other columns between them.
        match ranges.last_mut().filter(|last| (last.end..last.end + OVERHANG_BYTES).contains(&range.start)) {
            Some(last) => last.end = range.end,
            None => ranges.push(range),
        }
    }
    if ranges.iter().map(|range| range.end - range.start).sum::<u64>() > FETCH_BYTES_MAX {
        return Err(too_large(shard));
    }
    ranges.into_iter().map(|range| Ok((range.start, shard.fetch(web, range)?.into()))).collect()
}

/// The lines that begin in the range, whole.
fn lines_in(web: &dyn Web, shard: &Shard, range: Range<u64>) -> Result<Bytes, DatasetError> {
    // The byte before tells whether a line begins at the first.
    let from = range.start.saturating_sub(1);
    let mut bytes = shard.fetch(web, from..shard.bytes.min(range.end + OVERHANG_BYTES))?;
    let last = (range.end - 1 - from) as usize;
    let start =
        if range.start == 0 { Some(0) } else { memchr::memchr(b'\n', &bytes[..last]).map(|at| at + 1) };
    let Some(start) = start else { return Ok(Bytes::new()) };
    loop {
        let (end, overhang) = (from + bytes.len() as u64, (bytes.len() - last) as u64);
        match memchr::memchr(b'\n', &bytes[last..]) {
            Some(at) => return Ok(Bytes::from(bytes).slice(start..=last + at)),
            None if end == shard.bytes => return Ok(Bytes::from(bytes).slice(start..)),
            None if overhang > ROW_BYTES_MAX => {
                return Err(DatasetError::Shard(
                    shard.name.clone(),
                    Problem::LineTooLong(ROW_BYTES_MAX >> 20),
                ));
            }
            None => bytes.extend(shard.fetch(web, end..shard.bytes.min(end + overhang))?),
        }
    }
}

/// A parquet file of which only some ranges are here.
struct Ranges {
    bytes: u64,
    ranges: Vec<(u64, Bytes)>,
}

impl Ranges {
    fn from(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        let rest = |(first, bytes): &(u64, Bytes)| {
            let skipped =
                start.checked_sub(*first).filter(|skipped| skipped + length as u64 <= bytes.len() as u64)?;
            Some(bytes.slice(skipped as usize..))
        };
        self.ranges
            .iter()
            .find_map(rest)
            .ok_or_else(|| ParquetError::EOF("a page lies outside its row group".into()))
    }
}

impl Length for Ranges {
    fn len(&self) -> u64 {
        self.bytes
    }
}

impl ChunkReader for Ranges {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        self.from(start, 1).map(Buf::reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        Ok(self.from(start, length)?.slice(..length))
    }
}
