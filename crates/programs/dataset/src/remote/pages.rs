//! Some of the pages of a parquet column, fetched without the rest of their row group.
//!
//! A file's index says where its pages are. If it has none, each page's header says where the next begins.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::{Buf, Bytes};
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageReader};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::page_index::index_reader::decode_offset_index;
use parquet::file::reader::{ChunkReader, Length, SerializedPageReader};

use super::parts::{FETCH_BYTES_MAX, too_large};
use super::{Shard, Web};
use crate::DatasetError;
use crate::error::Problem;
use crate::read::as_damage;

/// A header may have its page's least and greatest cells, of up to 4 KiB each.
const HEADER_BYTES: u64 = 9 << 10;
/// Without an index each earlier page costs a request, so a row group that has more pages is better fetched whole.
const UNINDEXED_PAGES_MAX: u64 = 128;

/// One column of one row group.
pub(super) struct Column<'a> {
    chunk: &'a ColumnChunkMetaData,
    rows: u64,
    file: RemoteFile<'a>,
}

impl<'a> Column<'a> {
    /// If it has plain cells. The columns of a chat begin their pages at different rows.
    pub fn of(web: &'a dyn Web, shard: &'a Shard, group: &'a RowGroupMetaData, name: &str) -> Option<Self> {
        let is_plain = crate::read::columns_of_chats(group.schema_descr().root_schema(), name).is_none();
        let chunk = group.columns().iter().find(|chunk| is_plain && chunk.column_path().string() == name)?;
        let file = RemoteFile { web, shard, fetched: Arc::default() };
        Some(Self { chunk, rows: group.num_rows().try_into().ok()?, file })
    }

    pub fn chunk(&self) -> &ColumnChunkMetaData {
        self.chunk
    }

    /// The number of pieces in which it is worth fetching, going by its first pages.
    pub fn pieces(&self) -> Result<u64, DatasetError> {
        self.with_reader(|reader| {
            // The first page ends early if the dictionary is full.
            let mut most_rows = 1;
            for _ in 0..2 {
                most_rows = most_rows.max(next_pages_rows(reader)?.unwrap_or(0));
                reader.peek_next_page()?.map(|_| reader.skip_next_page()).transpose()?;
            }
            let pages = self.rows.div_ceil(most_rows).max(1);
            Ok(if pages <= UNINDEXED_PAGES_MAX || self.chunk.offset_index_offset().is_some() {
                pages
            } else {
                1
            })
        })
    }

    /// Those whose first rows are in the range, after the dictionary if they need it.
    pub fn pages(&self, rows: Range<u64>) -> Result<Vec<Page>, DatasetError> {
        self.with_reader(|reader| {
            let (mut pages, mut row) = (Vec::new(), 0);
            while row < rows.end.min(self.rows) {
                let count = next_pages_rows(reader)?.ok_or(ParquetError::EOF("rows are missing".into()))?;
                match rows.contains(&row) {
                    true => pages.extend(reader.get_next_page()?),
                    false => reader.skip_next_page()?,
                }
                row += count;
            }
            let needs_dictionary = |page: &Page| {
                matches!(page.encoding(), Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY)
            };
            if pages.iter().any(needs_dictionary) {
                pages.splice(..0, reader.take_deferred_dictionary()?);
            }
            Ok(pages)
        })
    }

    fn with_reader<T>(
        &self,
        read: impl FnOnce(&mut dyn PageReader) -> ParquetResult<T>,
    ) -> Result<T, DatasetError> {
        let open_and_read = || {
            let index = self.chunk.offset_index_range().map(|range| {
                let bytes = self.file.get_bytes(range.start, (range.end - range.start) as usize)?;
                decode_offset_index(&bytes).map(|index| index.page_locations().clone())
            });
            let (file, rows) = (Arc::new(self.file.clone()), self.rows as usize);
            read(&mut SerializedPageReader::new(file, self.chunk, rows, index.transpose()?)?)
        };
        as_damage(|| open_and_read().map_err(Problem::damaged)).map_err(|problem| {
            let failure = self.file.fetched().failure.take();
            failure.unwrap_or_else(|| DatasetError::Shard(self.file.shard.name.clone(), problem))
        })
    }
}

/// The rows of the next page that is not the dictionary.
fn next_pages_rows(reader: &mut dyn PageReader) -> ParquetResult<Option<u64>> {
    if reader.peek_next_page()?.is_some_and(|page| page.is_dict) {
        reader.skip_next_page()?;
    }
    Ok(reader.peek_next_page()?.and_then(|page| page.num_rows.or(page.num_levels)).map(|rows| rows as u64))
}

/// A shard whose bytes are fetched when they are read.
#[derive(Clone)]
struct RemoteFile<'a> {
    web: &'a dyn Web,
    shard: &'a Shard,
    fetched: Arc<Mutex<Fetched>>,
}

#[derive(Default)]
struct Fetched {
    bytes: u64,
    /// The parquet reader would make damage of a server's absence.
    failure: Option<DatasetError>,
}

impl RemoteFile<'_> {
    fn fetched(&self) -> std::sync::MutexGuard<'_, Fetched> {
        self.fetched.lock().expect("nothing panics while it is held")
    }
}

impl Length for RemoteFile<'_> {
    fn len(&self) -> u64 {
        self.shard.bytes
    }
}

impl<'a> ChunkReader for RemoteFile<'a> {
    type T = Header<'a>;

    fn get_read(&self, start: u64) -> ParquetResult<Header<'a>> {
        Ok(Header { file: self.clone(), unread: Bytes::new(), next: start })
    }

    fn get_bytes(&self, start: u64, length: usize) -> ParquetResult<Bytes> {
        let end = start.checked_add(length as u64).filter(|&end| end <= self.len());
        let end = end.ok_or_else(|| ParquetError::EOF("a page lies outside the file".into()))?;
        self.fetched().bytes += length as u64;
        let is_too_much = self.fetched().bytes > FETCH_BYTES_MAX;
        let bytes =
            if is_too_much { Err(too_large(self.shard)) } else { self.shard.fetch(self.web, start..end) };
        bytes
            .map(Bytes::from)
            .map_err(|error| ParquetError::General(self.fetched().failure.insert(error).to_string()))
    }
}

struct Header<'a> {
    file: RemoteFile<'a>,
    unread: Bytes,
    next: u64,
}

impl Read for Header<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            let length = HEADER_BYTES.min(self.file.len().saturating_sub(self.next));
            self.unread = self.file.get_bytes(self.next, length as usize)?;
            self.next += length;
        }
        (&mut self.unread).reader().read(buffer)
    }
}
