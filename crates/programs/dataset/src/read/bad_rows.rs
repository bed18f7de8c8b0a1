//! Scraped data has the odd bad row, which is skipped. Many mean a wrong column, encoding or format.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::DatasetError;
use crate::error::Problem;

/// A file may have one bad row in so many. This and the next two are guesses.
const ROWS_PER_BAD_ROW: u64 = 100;
/// A short file may have this many, if they are at most a tenth of it.
const FEW: u64 = 10;
/// The allowance is the whole file's, but one that is so far over it is not read to its end.
const AHEAD_MAX: u64 = 1000;
const EXAMPLES_MAX: usize = 5;

/// The bad rows that were left out.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Skipped {
    pub rows: u64,
    /// The first few, each with its file, its row and what is wrong.
    pub examples: Vec<String>,
}

impl Skipped {
    pub(crate) fn add(&mut self, later: Self) {
        self.rows += later.rows;
        self.examples.extend(later.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }
}

impl fmt::Display for Skipped {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let plural = if self.rows == 1 { "" } else { "s" };
        let among = if self.rows > self.examples.len() as u64 { ", among them" } else { "" };
        write!(out, "skipped {} bad row{plural}{among}:", self.rows)?;
        self.examples.iter().try_for_each(|example| write!(out, "\n  {example}"))
    }
}

/// Those of one file.
#[derive(Default)]
pub(super) struct BadRows {
    count: u64,
    first: Option<(u64, Problem)>,
}

impl BadRows {
    pub fn note(&mut self, path: &Path, row: u64, problem: Problem, count: u64) -> Skipped {
        self.count += count;
        self.first.get_or_insert_with(|| (row, problem.clone()));
        Skipped {
            rows: count,
            examples: vec![DatasetError::Row { path: path.into(), row, problem }.to_string()],
        }
    }

    pub fn are_far_too_many(&self, rows: u64) -> bool {
        self.count > allowed(rows) + AHEAD_MAX
    }

    /// Fails if they are too many for a file of so many rows.
    pub fn check(self, path: &Path, rows: u64) -> Result<(), DatasetError> {
        match self.first {
            Some((row, problem)) if self.count > allowed(rows) => Err(DatasetError::BadRows {
                path: path.into(),
                row,
                problem,
                bad: self.count,
                rows: rows.max(self.count),
            }),
            _ => Ok(()),
        }
    }
}

fn allowed(rows: u64) -> u64 {
    (rows / ROWS_PER_BAD_ROW).max(FEW.min(rows / 10))
}
