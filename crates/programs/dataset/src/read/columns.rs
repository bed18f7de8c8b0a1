//! What kinds of value each column of a table has had, which tells when a cell has slipped into another column.

use super::cells::Row;

/// A short row is the end of a broken one if it is this much likelier so. It is a guess.
const ODDS_MIN: f64 = 100.0;
/// A kind that a column has never had counts as this much of a cell. It is a guess.
const UNSEEN: f64 = 0.01;
/// Only so much of a cell is looked at.
const GLANCE_BYTES: usize = 100;
const WORD_BYTES_MAX: usize = 24;
const PHRASE_WORDS_MAX: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Number,
    MailAddress,
    /// An id, a link or a file's name.
    Code,
    Word,
    Phrase,
    Prose,
}

const KINDS: usize = Kind::Prose as usize + 1;

impl Kind {
    /// `None` for an empty cell, which any column may have.
    fn of(cell: &[u8]) -> Option<Self> {
        let cell = &cell.trim_ascii()[..cell.trim_ascii().len().min(GLANCE_BYTES)];
        let inner = cell.get(1..cell.len().checked_sub(1)?).unwrap_or_default();
        let words = cell.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).count();
        let is_of_codes = |byte: &u8| byte.is_ascii_digit() || b"./:_".contains(byte);
        Some(match words {
            _ if is_number(cell) => Self::Number,
            ..=PHRASE_WORDS_MAX if inner.contains(&b'@') && inner.contains(&b'.') => Self::MailAddress,
            1 if cell.is_ascii()
                && (inner.iter().any(is_of_codes) || cell.iter().any(u8::is_ascii_digit)) =>
            {
                Self::Code
            }
            1 if cell.len() <= WORD_BYTES_MAX => Self::Word,
            // Chinese and Thai have no spaces.
            2..=PHRASE_WORDS_MAX if cell.len() <= PHRASE_WORDS_MAX * WORD_BYTES_MAX => Self::Phrase,
            _ => Self::Prose,
        })
    }

    fn is_language(self) -> bool {
        matches!(self, Self::Word | Self::Phrase | Self::Prose)
    }
}

pub(super) struct Columns {
    counts: Vec<[u64; KINDS]>,
    has_whole_rows: bool,
    /// The cells that the last short rows have together, if they are the pieces of one row and it isn't whole yet.
    pieced_cells: usize,
    was_short: bool,
    /// Short rows that might have ended broken ones, and didn't. The more there are, the likelier that the writer trims rows.
    trimmed_rows: u64,
}

impl Columns {
    pub fn new(width: usize) -> Self {
        Self {
            counts: vec![[0; KINDS]; width],
            has_whole_rows: false,
            pieced_cells: 0,
            was_short: false,
            trimmed_rows: 0,
        }
    }

    /// The row's first cell is in the first column.
    pub fn note(&mut self, row: &Row) {
        for (counts, cell) in self.counts.iter_mut().zip(row) {
            Kind::of(cell).into_iter().for_each(|kind| counts[kind as usize] += 1);
        }
    }

    /// For rows that have not been judged. Until one is whole, all may be broken, and each is then taken to be.
    pub fn note_unless_in_doubt(&mut self, row: &Row) {
        let (width, is_short) = (self.counts.len(), row.len() < self.counts.len());
        let may_go_on = match self.has_whole_rows {
            true => self.was_short || row.len() == 1,
            false => self.pieced_cells > 0,
        };
        if !is_short || !may_go_on {
            self.note(row);
        }
        let cells = self.pieced_cells.saturating_sub(1) + row.len();
        (self.pieced_cells, self.was_short) = (if cells < width { cells } else { 0 }, is_short);
        self.has_whole_rows |= !is_short;
    }

    /// Whether a short row's cells belong in the last columns, as after a line break in a cell, and not in the first.
    pub fn ends_a_row(&mut self, row: &Row) -> bool {
        let shift = self.counts.len() - row.len();
        let odds = |(at, cell): (usize, &Vec<u8>)| {
            let kind = Kind::of(cell)?;
            // The broken cell's second half may be of any kind. A row of one cell has nothing else to show.
            let least = if at == 0 && row.len() > 1 { 1.0 / KINDS as f64 } else { 0.0 };
            Some(self.share(shift + at, kind).max(least) / self.share(at, kind))
        };
        let odds: f64 = row.iter().enumerate().filter_map(odds).product();
        let is_end = odds > ODDS_MIN * (1 + self.trimmed_rows) as f64;
        // If so, the row before was a first half.
        self.trimmed_rows = self.trimmed_rows.saturating_add_signed(if is_end { -1 } else { 1 });
        is_end
    }

    /// A column that has had nothing may be one of addresses or numbers that only broken rows reach.
    fn share(&self, column: usize, kind: Kind) -> f64 {
        let (count, all) = (self.counts[column][kind as usize], self.counts[column].iter().sum::<u64>());
        match all {
            0 if kind.is_language() => self.share_of_nothing(),
            _ => (count as f64 + UNSEEN) / (all as f64 + UNSEEN * KINDS as f64),
        }
    }

    /// As small as that of a kind that the fullest column has never had.
    fn share_of_nothing(&self) -> f64 {
        UNSEEN / (1 + self.counts.iter().map(|counts| counts.iter().sum::<u64>()).max().unwrap_or(0)) as f64
    }

    pub fn has_had(&self, column: usize, cell: &[u8]) -> bool {
        Kind::of(cell).zip(self.counts.get(column)).is_some_and(|(kind, counts)| counts[kind as usize] > 0)
    }

    /// The column has had values, but never one like this.
    fn is_foreign(&self, column: usize, cell: &[u8]) -> bool {
        let has_values = self.counts.get(column).is_some_and(|counts| *counts != [0; KINDS]);
        has_values && Kind::of(cell).is_some() && !self.has_had(column, cell)
    }

    pub fn fit(&self, row: &Row) -> bool {
        !row.iter().enumerate().any(|(at, cell)| self.is_foreign(at, cell))
    }

    /// Whether the cell at `index` is like no text so far, and is no language at all, or another cell is the text.
    pub fn has_lost_text(&self, row: &Row, index: usize) -> bool {
        let is_text_elsewhere = |(at, cell): (usize, &Vec<u8>)| {
            self.has_had(index, cell) && !self.has_had(at, cell) && Kind::of(cell) == Some(Kind::Prose)
        };
        row.get(index).is_some_and(|cell| {
            self.is_foreign(index, cell)
                && (!Kind::of(cell).is_some_and(Kind::is_language)
                    || row.iter().enumerate().any(is_text_elsewhere))
        })
    }
}

/// Or a date, or a time.
pub(super) fn is_number(cell: &[u8]) -> bool {
    cell.iter().all(|byte| b"0123456789+-.,:/ ".contains(byte)) && cell.iter().any(u8::is_ascii_digit)
}
