//! The pages of a parquet column. Where they are not packed, no unpacker notices a download's holes, so those are looked for.

use parquet::basic::Encoding;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::Result as ParquetResult;

use super::HOLE;
use super::tables::HOLE_IN_CELLS_BYTES_MIN;
use crate::error::Problem;

/// Pages that have been fetched and unpacked.
pub(super) struct InMemory(pub std::vec::IntoIter<Page>);

impl Iterator for InMemory {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next().map(Ok)
    }
}

impl PageReader for InMemory {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        Ok(self.0.next())
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        Ok(self.0.as_slice().first().map(|page| PageMetadata {
            num_rows: None,
            num_levels: Some(page.num_values() as usize),
            is_dict: page.is_dictionary_page(),
        }))
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.get_next_page().map(drop)
    }
}

pub(super) fn check(pages: Box<dyn PageReader>) -> Result<(), Problem> {
    for page in pages {
        let page = page.map_err(Problem::damaged)?;
        let levels_bytes = match page {
            Page::DataPageV2 { def_levels_byte_len, .. } => def_levels_byte_len as usize,
            // In the first version they follow their length, as a cell does.
            _ => 0,
        };
        let is_sound = match page.is_dictionary_page() || page.encoding() == Encoding::PLAIN {
            true => page.buffer().get(levels_bytes..).is_some_and(|bytes| is_cells(bytes, page.num_values())),
            // Cells of one length have only zeros for their deltas.
            false
                if matches!(
                    page.encoding(),
                    Encoding::DELTA_BYTE_ARRAY | Encoding::DELTA_LENGTH_BYTE_ARRAY
                ) =>
            {
                true
            }
            false => !has_hole(page.buffer()),
        };
        if !is_sound {
            return Err(Problem::damaged(HOLE));
        }
    }
    Ok(())
}

/// Zeros read as empty cells, which a page may truly have. But the cells that it counts then don't fill it.
fn is_cells(mut bytes: &[u8], count: u32) -> bool {
    for _ in 0..=count {
        let Some((length, rest)) = bytes.split_first_chunk() else { break };
        match rest.split_at_checked(u32::from_le_bytes(*length) as usize) {
            Some((_, rest)) => bytes = rest,
            None => return false,
        }
    }
    // `fastparquet` pads each page with eight zeros.
    bytes.len() <= 8
}

pub(super) fn has_hole(bytes: &[u8]) -> bool {
    memchr::memmem::find(bytes, &[0; HOLE_IN_CELLS_BYTES_MIN]).is_some()
}
