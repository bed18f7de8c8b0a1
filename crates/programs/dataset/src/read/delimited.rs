//! One column of CSV or TSV, as spreadsheets save them: with any usual separator, and perhaps a title on top.

use std::io::BufRead;

use super::cells::{Row, Rows, filled, line_breaks_before};
use super::columns::{Columns, is_number};
use super::habits::Habits;
use super::unpack::START_BYTES;
use super::{Chunker, Contents};
use crate::error::Problem;

/// Where the decimal sign is a comma, spreadsheets part cells with semicolons.
const SEPARATORS: [u8; 4] = *b",\t;|";
/// For a table of one column, whose commas are text even without quotes. UTF-8 never has this byte.
const NO_SEPARATOR: u8 = 0xff;
/// The header is among the first so many rows.
const TOP_ROWS: usize = 30;
/// A table without a header has whole documents in its first row, and an error shows only their starts.
const NAME_CHARS_MAX: usize = 40;
/// More short rows at a table's end are data.
const FOOTER_ROWS_MAX: usize = 5;

struct Header {
    separator: u8,
    /// How many rows are above it.
    place: usize,
    names: Row,
    /// A row of data has had the column's name in a cell.
    is_named_in_data: bool,
}

pub(super) fn read(
    file: &Contents,
    start: &[u8],
    reader: impl BufRead,
    column: &str,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    if start.trim_ascii().is_empty() {
        return Ok(());
    }
    let mut header = Header::find(start, column).ok_or_else(|| no_column(start, column))?;
    let mut index = header.index_of(column)?;
    let mut rows = Rows::new(reader, header.separator);
    let (mut habits, mut columns) = header.learn_below(start, column, index);
    let (mut short_rows, ends_rows_with_lf) =
        (ShortRows::default(), ends_rows_with_lf(start, header.separator));
    let mut was_short = false;
    while let Some(row) = rows.next()? {
        chunker.note_position(file)?;
        let width = header.names.len();
        if chunker.rows <= header.place as u64 {
            chunker.row(None)?;
        } else if filled(&row) == 0 {
            short_rows.blank(chunker)?;
        } else if header.is_like(&row, column)
            || header.gives_way_to(&row, &mut rows, &columns, column, index)
        {
            short_rows.end_table(width, chunker)?;
            if row != header.names {
                (habits, columns) = (Habits::new(header.separator, row.len()), Columns::new(row.len()));
            }
            was_short = false;
            header.names = row;
            index = header.index_of(column)?;
            chunker.row(None)?;
        } else {
            habits.note(&row, rows.last.has_escaped_quote);
            habits.check_swallowed_none(&rows.last.bytes)?;
            header.is_named_in_data |= row.iter().any(|cell| is_named(cell, column));
            let follows_short_row = std::mem::replace(&mut was_short, row.len() < width);
            if row.len() < width {
                if rows.last.follows_bare_cr && ends_rows_with_lf
                    || follows_short_row && habits.is_out_of_step(&row, index)
                    || (follows_short_row || row.len() == 1 && index == 0) && columns.ends_a_row(&row)
                {
                    // Its first half is no footer.
                    take(std::mem::take(&mut short_rows.held), index, width, &habits, chunker)?;
                    chunker.skip(Problem::BrokenRow)?;
                    continue;
                }
                let is_data = habits.has_a_rows_number(&row);
                if is_data
                    && row.len() == index + 1
                    && !is_number(&row[index])
                    && rows.may_be_cut_off()
                    && short_rows.is_first()
                {
                    return Err(Problem::damaged("it ends in the middle of a row"));
                }
                short_rows.are_data |= is_data;
            }
            columns.note(&row);
            take(short_rows.release_with(row, width), index, width, &habits, chunker)?;
        }
    }
    short_rows.end_table(header.names.len(), chunker)
}

/// Gives the chunker the cell at `index` of each.
fn take(
    rows: Vec<Row>,
    index: usize,
    width: usize,
    habits: &Habits,
    chunker: &mut Chunker,
) -> Result<(), Problem> {
    rows.into_iter().try_for_each(|row| {
        if filled(&row) == 0 {
            chunker.row(None)
        } else if row.len() <= index || habits.may_have_spilt(&row, index) {
            chunker.skip(Problem::Ragged { expected: width, found: row.len() })
        } else {
            chunker.row_unless_bad(str::from_utf8(&row[index]).map(Some).map_err(|_| Problem::NotUtf8))
        }
    })
}

/// Or with CR and LF. Then a CR alone is more likely to be in a text, where Python's writer leaves it unquoted.
fn ends_rows_with_lf(start: &[u8], separator: u8) -> bool {
    let mut rows = Rows::new(start, separator);
    let _first_two = (rows.next(), rows.next());
    !rows.last.follows_bare_cr
}

/// Rows with too few cells are a footer if they end a table that has only whole rows above them.
#[derive(Default)]
struct ShortRows {
    /// Those that may yet be one, and the blank rows among them.
    held: Vec<Row>,
    has_whole_rows: bool,
    /// The writer leaves out a row's empty last cells.
    are_data: bool,
}

impl ShortRows {
    /// Whether a short row would be the first, below whole ones.
    fn is_first(&self) -> bool {
        self.has_whole_rows && !self.are_data && self.held.is_empty()
    }

    /// The rows that are known to be no footer, now that this one has come.
    fn release_with(&mut self, row: Row, width: usize) -> Vec<Row> {
        let is_short = row.len() < width;
        self.are_data |= if is_short {
            !self.has_whole_rows || self.held.len() >= FOOTER_ROWS_MAX
        } else {
            !self.held.is_empty()
        };
        self.has_whole_rows |= !is_short;
        self.held.push(row);
        if is_short && !self.are_data { Vec::new() } else { std::mem::take(&mut self.held) }
    }

    fn blank(&mut self, chunker: &mut Chunker) -> Result<(), Problem> {
        if !(1..FOOTER_ROWS_MAX).contains(&self.held.len()) {
            return chunker.row(None);
        }
        self.held.push(Row::new());
        Ok(())
    }

    /// A footer counts as bad rows, so that it is shown.
    fn end_table(&mut self, width: usize, chunker: &mut Chunker) -> Result<(), Problem> {
        self.held.drain(..).try_for_each(|row| match row.len() {
            0 => chunker.row(None),
            found => chunker.skip(Problem::Footer { expected: width, found }),
        })
    }
}

/// Spreadsheets also save tables as `.txt`. Prose doesn't have this name in a list, and then mostly lists as long.
pub(super) fn begins_as_table(start: &[u8], column: &str) -> bool {
    Header::find(start, column).is_some_and(|Header { separator, place, names, .. }| {
        let mut top = top_rows(start, separator);
        let below = top.split_off(place + 1);
        // A spreadsheet pads a title to its table's width, and draws no rule under the header as Markdown does.
        let is_rule =
            |row: &Row| row.concat().contains(&b'-') && row.concat().iter().all(|byte| b"-: ".contains(byte));
        // Prose has commas, so only a table of tabs may have a narrow title, or leave out its rows' empty last cells.
        let has_tabs = separator == b'\t';
        let has_heading = top.iter().any(|row| row.len() != names.len())
            && !(has_tabs && follows_gap(start, separator, place));
        if has_heading || below.first().is_some_and(is_rule) {
            return false;
        }
        let widths = if has_tabs { 2 } else { names.len() }..=names.len();
        let fitting = below.iter().filter(|row| widths.contains(&row.len())).count();
        let is_a_sentence = names.iter().any(|name| name.starts_with(b" "));
        let has_long_row = below.len() <= 1 && start.len() as u64 >= START_BYTES;
        // The last row may be cut off.
        names.len() > 1
            && !is_a_sentence
            && (has_long_row || fitting > 0 && 4 * fitting >= 3 * (below.len() - 1))
    })
}

impl Header {
    /// The separator is the one with which the column's name is first a cell of its own. A later sentence may list that word.
    fn find(start: &[u8], column: &str) -> Option<Self> {
        let find_with = |separator| {
            let mut rows = top_rows(start, separator);
            let place = rows.iter().position(|row| row.iter().any(|name| is_named(name, column)))?;
            // A title is narrower than its table, or set apart. Otherwise this is a row of data that holds that word.
            let is_widest = rows[..place].iter().all(|above| filled(above) < filled(&rows[place]));
            let is_header = (is_widest || follows_gap(start, separator, place))
                && (rows[place].len() > 1 || separator == NO_SEPARATOR);
            is_header.then(|| Self {
                separator,
                place,
                names: rows.swap_remove(place),
                is_named_in_data: false,
            })
        };
        SEPARATORS
            .into_iter()
            .filter_map(find_with)
            .min_by_key(|header| header.place)
            .or_else(|| find_with(NO_SEPARATOR))
    }

    /// What the file's `start` shows, so that its first rows too are read in the light of others.
    fn learn_below(&self, start: &[u8], column: &str, index: usize) -> (Habits, Columns) {
        let whole_lines = &start[..memchr::memrchr2(b'\r', b'\n', start).unwrap_or(0)];
        let (mut rows, mut place) = (Rows::new(whole_lines, self.separator), 0);
        let (mut habits, mut columns) =
            (Habits::new(self.separator, self.names.len()), Columns::new(self.names.len()));
        while let Ok(Some(row)) = rows.next() {
            if place > self.place && row != self.names && filled(&row) > 0 {
                if self.is_like(&row, column) || self.gives_way_to(&row, &mut rows, &columns, column, index) {
                    break;
                }
                habits.note(&row, rows.last.has_escaped_quote);
                columns.note_unless_in_doubt(&row);
            }
            place += 1;
        }
        (habits, columns)
    }

    /// Tables that were joined end to end each have their header. A row of data may hold some of its names by chance.
    fn is_like(&self, row: &Row, column: &str) -> bool {
        let known = self.names_among(row);
        let has_column = || row.iter().any(|cell| is_named(cell, column));
        let has_other_width =
            row.len() != self.names.len() && known > 1 && (has_column() || known == filled(row));
        known == self.names_among(&self.names)
            || has_other_width && may_be_names(row) && !self.is_named_in_data
    }

    /// A header with mostly other names is unlike the rows above it, and the row below it has its text in another place.
    fn gives_way_to(
        &self,
        row: &Row,
        rows: &mut Rows<impl BufRead>,
        columns: &Columns,
        column: &str,
        index: usize,
    ) -> bool {
        if filled(row) < 2 || !may_be_names(row) || columns.fit(row) && row.len() == self.names.len() {
            return false;
        }
        // A value that comes twice in a column is no name.
        let is_below_names = |below: &&Row| {
            below.len() == row.len()
                && below.iter().zip(row).all(|(cell, name)| cell != name || name.is_empty())
        };
        let Some(below) = rows.peek().filter(is_below_names) else { return false };
        let named = row.iter().position(|cell| is_named(cell, column)).filter(|_| !self.is_named_in_data);
        let has_text_as_named = named.is_some_and(|at| columns.has_had(index, &below[at]))
            && (!columns.fit(below) || self.names_among(row) > 1);
        let may_be_halves = named.is_none() && row.len() < self.names.len();
        has_text_as_named || !may_be_halves && columns.has_lost_text(below, index)
    }

    fn names_among(&self, row: &Row) -> usize {
        let names = self.names.iter().filter_map(|name| name_in(name)).filter(|name| !name.is_empty());
        names.filter(|name| row.iter().any(|cell| is_named(cell, name))).count()
    }

    /// Of `Text` and `text`, the one that is spelled as it was asked for.
    fn index_of(&self, column: &str) -> Result<usize, Problem> {
        let mut indices =
            Vec::from_iter((0..self.names.len()).filter(|&at| is_named(&self.names[at], column)));
        if indices.is_empty() {
            return Err(lacks(column, self.names.clone()));
        }
        if indices.len() > 1 {
            indices.retain(|&at| self.names[at].trim_ascii() == column.as_bytes());
        }
        if let [index] = indices[..] { Ok(index) } else { Err(Problem::SameColumns(column.into())) }
    }
}

/// Whether there is a blank line above the row at `place`, and none below. Some writers put one after every row.
fn follows_gap(start: &[u8], separator: u8, place: usize) -> bool {
    let mut rows = Rows::new(start, separator);
    let mut around =
        std::iter::from_fn(|| Some((filled(&rows.next().ok()??), line_breaks_before(&rows.last.bytes))))
            .skip(place - 1);
    let [Some((above, _)), Some((_, breaks)), Some((below, breaks_below))] = [(); 3].map(|()| around.next())
    else {
        return false;
    };
    below > 0 && (above == 0 || breaks > breaks_below)
}

fn may_be_names(row: &Row) -> bool {
    row.iter().all(|cell| cell.len() <= NAME_CHARS_MAX && !is_number(cell) && !cell.contains(&b'@'))
}

fn is_named(name: &[u8], column: &str) -> bool {
    name_in(name).is_some_and(|name| name.eq_ignore_ascii_case(column))
}

/// After a byte order mark, the parser takes quotes for text.
fn name_in(cell: &[u8]) -> Option<&str> {
    let cell = str::from_utf8(cell).ok()?;
    Some(cell.strip_prefix('\u{feff}').map_or(cell, |rest| rest.trim_matches('"')).trim())
}

/// It lists the first row that has several cells, which is the likeliest header.
fn no_column(start: &[u8], column: &str) -> Problem {
    let candidates =
        SEPARATORS.into_iter().flat_map(|separator| top_rows(start, separator).into_iter().enumerate());
    lacks(column, candidates.min_by_key(|(place, row)| (filled(row) < 2, *place)).unwrap_or_default().1)
}

fn lacks(column: &str, names: Row) -> Problem {
    let shorten = |name: Vec<u8>| String::from_utf8_lossy(&name).chars().take(NAME_CHARS_MAX).collect();
    Problem::NoColumn { wanted: column.into(), found: names.into_iter().map(shorten).collect() }
}

fn top_rows(start: &[u8], separator: u8) -> Vec<Row> {
    let mut rows = Rows::new(start, separator);
    std::iter::from_fn(|| rows.next().ok()?).take(TOP_ROWS).collect()
}
