//! A table whose rows are whatever its columns have figures for.

use std::collections::BTreeMap;
use std::fmt;

use indexmap::IndexMap;
use serde::{Serialize, Serializer};

use crate::report::spread::ratio;
use crate::report::summary::number;

/// A label with less of its counter than this in every column gets no row. JSON has it all the same.
const SHARE_SHOWN_MIN: f64 = 0.004;

/// Figures by name, each with whether it deserves a row. Names that are alike up to a colon belong together.
#[derive(Clone, Debug, Default)]
pub struct Column(IndexMap<String, (f64, bool)>);

impl Column {
    /// The quotient, if there is anything to divide by.
    pub fn put(&mut self, name: &str, above: f64, below: f64) {
        self.0.extend(ratio(above, below).map(|value| (name.into(), (value, true))));
    }

    /// The same for each label, the largest first.
    pub fn put_each(&mut self, heading: &str, counts: BTreeMap<String, u64>, below: f64) {
        let least = SHARE_SHOWN_MIN * counts.values().sum::<u64>() as f64;
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        for (label, count) in counts {
            let figure = ratio(count as f64, below).map(|value| (value, count as f64 > least));
            self.0.extend(figure.map(|figure| (format!("{heading}: {label}"), figure)));
        }
    }
}

impl Serialize for Column {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, (value, _))| (name, value)))
    }
}

#[derive(Clone, Debug)]
pub struct Table {
    pub title: String,
    pub columns: Vec<(String, Column)>,
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.columns.iter().map(|(head, column)| (head, column)))
    }
}

impl Table {
    pub fn heads(&self) -> Vec<&str> {
        [self.title.as_str()].into_iter().chain(self.columns.iter().map(|(head, _)| head.as_str())).collect()
    }

    /// Each begins with its name.
    pub fn rows(&self, show: impl Fn(Option<f64>) -> String) -> Vec<Vec<String>> {
        let mut groups = IndexMap::<_, Vec<&String>>::new();
        // Later columns are the fuller, so they set the order.
        for (name, _) in
            self.columns.iter().rev().flat_map(|(_, column)| &column.0).filter(|(_, (_, shown))| *shown)
        {
            let group = groups.entry(name.split(':').next()).or_default();
            group.extend((!group.contains(&name)).then_some(name));
        }
        let row = |name: &String| {
            let cells =
                self.columns.iter().map(|(_, column)| show(column.0.get(name).map(|figure| figure.0)));
            [name.clone()].into_iter().chain(cells).collect()
        };
        groups.into_values().flatten().map(row).collect()
    }

    /// One figure a line: the table's title, the column, the row and the value.
    pub fn csv(&self) -> String {
        let lines = self.columns.iter().flat_map(|(head, column)| {
            let line = move |(name, (value, _)): (&String, &(f64, bool))| {
                format!("\"{}\",\"{head}\",\"{name}\",{value}\n", self.title)
            };
            column.0.iter().map(line)
        });
        lines.collect()
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads = Vec::from_iter(self.heads().into_iter().map(String::from));
        let lines = [vec![heads], self.rows(number)].concat();
        let width = |at: usize| lines.iter().map(|line| line[at].chars().count()).max().unwrap_or(0);
        let widths = Vec::from_iter((0..lines[0].len()).map(width));
        for line in &lines {
            write!(f, "  {:<1$}", line[0], widths[0])?;
            line.iter().zip(&widths).skip(1).try_for_each(|(cell, width)| write!(f, "  {cell:>width$}"))?;
            writeln!(f)?;
        }
        Ok(())
    }
}
