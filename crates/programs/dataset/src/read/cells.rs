//! The rows of CSV or TSV, as cells.

use std::io::BufRead;

use csv_core::{ReadFieldResult, ReaderBuilder};

use super::{ROW_BYTES_MAX, check_no_hole};
use crate::error::Problem;

pub(super) type Row = Vec<Vec<u8>>;

pub(super) fn filled(cells: &[Vec<u8>]) -> usize {
    cells.iter().filter(|cell| !cell.trim_ascii().is_empty()).count()
}

pub(super) fn line_breaks_before(written: &[u8]) -> usize {
    written.iter().take_while(|byte| b"\r\n".contains(byte)).count()
}

/// The parser accepts anything, so that one stray quote would swallow rows. Its cells are checked against their input.
pub(super) struct Rows<R> {
    input: R,
    parser: csv_core::Reader,
    separator: u8,
    pub last: Writing,
    /// The next row, if it has been looked at.
    ahead: Option<(Result<Option<Row>, Problem>, Writing)>,
}

/// How a row was written.
#[derive(Clone, Default)]
pub(super) struct Writing {
    /// As the file has them.
    pub bytes: Vec<u8>,
    /// Whether any quoted cell so far had a quote in it.
    pub has_escaped_quote: bool,
    /// The row before ended with a CR, and no LF.
    pub follows_bare_cr: bool,
}

impl<R: BufRead> Rows<R> {
    pub fn new(input: R, separator: u8) -> Self {
        Self {
            input,
            parser: ReaderBuilder::new().delimiter(separator).build(),
            separator,
            last: Writing::default(),
            ahead: None,
        }
    }

    pub fn may_be_cut_off(&self) -> bool {
        !matches!(self.last.bytes.last(), Some(b'\r' | b'\n' | b'"'))
    }

    /// If it can't be read, [`Self::next`] says why.
    pub fn peek(&mut self) -> Option<&Row> {
        let last = self.last.clone();
        let ahead = (self.next(), std::mem::replace(&mut self.last, last));
        self.ahead.insert(ahead).0.as_ref().ok()?.as_ref()
    }

    pub fn next(&mut self) -> Result<Option<Row>, Problem> {
        if let Some((row, writing)) = self.ahead.take() {
            self.last = writing;
            return row;
        }
        let (mut row, mut cell, mut cell_start) = (Row::new(), Vec::new(), 0);
        let follows_cr = self.last.bytes.ends_with(b"\r");
        self.last.bytes.clear();
        let mut output = [0; 1024];
        loop {
            let input = self.input.fill_buf().map_err(Problem::damaged)?;
            let (result, taken, given) = self.parser.read_field(input, &mut output);
            cell.extend(&output[..given]);
            self.last.bytes.extend(&input[..taken]);
            self.input.consume(taken);
            match result {
                _ if self.last.bytes.len() as u64 > ROW_BYTES_MAX => {
                    return check_no_hole(&cell).and(Err(Problem::LineTooLong(ROW_BYTES_MAX >> 20)));
                }
                ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull => {}
                ReadFieldResult::End => return Ok(None),
                ReadFieldResult::Field { record_end } => {
                    // All but the file's last cell end with a separator or a line break.
                    let written =
                        &self.last.bytes[cell_start..self.last.bytes.len() - usize::from(taken > 0)];
                    check_no_hole(written)?;
                    let written = &written[line_breaks_before(written)..];
                    let cell = self.checked(std::mem::take(&mut cell), written)?;
                    self.last.has_escaped_quote |=
                        written.starts_with(b"\"") && written.len() > cell.len() + 2;
                    row.push(cell);
                    cell_start = self.last.bytes.len();
                    if record_end {
                        let breaks = &self.last.bytes[..line_breaks_before(&self.last.bytes)];
                        self.last.follows_bare_cr = follows_cr && !breaks.contains(&b'\n');
                        return Ok(Some(row));
                    }
                }
            }
        }
    }

    fn checked(&self, cell: Vec<u8>, written: &[u8]) -> Result<Vec<u8>, Problem> {
        let quoted_bytes = || cell.len() + memchr::memchr_iter(b'"', &cell).count() + 2;
        if !written.starts_with(b"\"") || written.len() == quoted_bytes() && written.ends_with(b"\"") {
            return Ok(cell);
        }
        // Much TSV has no quoting at all, and a cell of it may begin with speech.
        let is_unquoted = self.separator == b'\t' && !written.iter().any(|byte| b"\t\r\n".contains(byte));
        if is_unquoted { Ok(written.into()) } else { Err(Problem::OpenQuote) }
    }
}
