//! What a table's other rows show of its writer, which settles how a row that could be read in two ways was meant.

use super::cells::{Row, filled};
use super::columns::is_number;
use crate::error::Problem;

/// Prose has commas and semicolons, so fewer of its lines may each have a row's number of them by chance.
const PUNCTUATED_ROWS_MIN: usize = 20;

pub(super) struct Habits {
    separator: u8,
    /// For each column, whether it has had only numbers.
    numeric: Vec<bool>,
    /// A quoted cell had a quote that was written twice, so the writer leaves none stray.
    escapes_quotes: bool,
    leaves_last_cell_empty: bool,
    has_rows: bool,
}

impl Habits {
    pub fn new(separator: u8, width: usize) -> Self {
        Self {
            separator,
            numeric: vec![true; width],
            escapes_quotes: false,
            leaves_last_cell_empty: false,
            has_rows: false,
        }
    }

    pub fn note(&mut self, row: &Row, has_escaped_quote: bool) {
        self.escapes_quotes |= has_escaped_quote;
        if row.len() == self.numeric.len() && filled(row) > 0 {
            self.has_rows = true;
            self.numeric
                .iter_mut()
                .zip(row)
                .for_each(|(numeric, cell)| *numeric = *numeric && is_number(cell));
            self.leaves_last_cell_empty |= filled(&row[row.len() - 1..]) == 0;
        }
    }

    /// Whether an unquoted separator may have cut the text at `index` short. Needless ones at a row's end cut nothing.
    pub fn may_have_spilt(&self, row: &Row, index: usize) -> bool {
        let width = self.numeric.len();
        let goes_on_as_prose = || row[index + 1].starts_with(b" ") && !row[index].starts_with(b" ");
        row.len() > width
            && filled(&row[index + 1..]) > 0
            && (filled(&row[width..]) > 0 || self.leaves_last_cell_empty || goes_on_as_prose())
    }

    /// Such as an id, which a footer lacks.
    pub fn has_a_rows_number(&self, row: &Row) -> bool {
        row.iter().zip(&self.numeric).any(|(cell, &numeric)| numeric && is_number(cell))
    }

    /// Whether it has words for an id, or a number for its text, as the second half of a row may.
    pub fn is_out_of_step(&self, row: &Row, index: usize) -> bool {
        let lacks_id = self.numeric[0] && filled(&row[..1]) > 0 && !is_number(&row[0]);
        let lacks_text = !self.numeric[index] && row.get(index).is_some_and(|text| is_number(text));
        self.has_rows && (lacks_id || lacks_text)
    }

    /// In a table without quoting, two stray quotes make one cell of all the rows between them. A few may be ragged.
    pub fn check_swallowed_none(&self, written: &[u8]) -> Result<(), Problem> {
        let lines = || written.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
        let cells = |line| <[u8]>::split(line, |&byte| byte == self.separator);
        // Code is indented with tabs, and verse ends its lines with commas.
        let is_row = |line| {
            cells(line).count() == self.numeric.len()
                && cells(line).filter(|cell| !cell.is_empty()).count() > 1
        };
        let has_numbers = |line| {
            cells(line)
                .zip(&self.numeric)
                .all(|(cell, numeric)| !numeric || cell.is_empty() || is_number(cell))
        };
        let (count, least) = (lines().count(), if self.separator == b'\t' { 2 } else { PUNCTUATED_ROWS_MIN });
        let are_rows = !self.escapes_quotes
            && count >= least
            && 10 * lines().filter(|&line| is_row(line)).count() >= 9 * count
            && 2 * lines().filter(|&line| has_numbers(line)).count() > count;
        if are_rows { Err(Problem::QuotedRows(count - 1)) } else { Ok(()) }
    }
}
