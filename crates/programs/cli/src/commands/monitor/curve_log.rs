//! The monitor's files. Their rows outlast the swarm's thinning of its curve.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use hivemesh_custody::Ancestry;
use hivemesh_node::{Figures, Point, take_undone};

use crate::{files, tensorboard};

/// The curve as it stands, and the rows that a rollback took out of it.
const STANDING_FILE: &str = "progress.csv";
const UNDONE_FILE: &str = "undone.csv";
/// For each rollback, by its number, the time of the first row after it.
const SIDES_FILE: &str = "rollbacks.json";
const EVENTS_NAME: (&str, &str) = ("events.out.tfevents.", ".hivemesh");

/// What follows `unix_s` and `tokens`, each with its tag in TensorBoard. Then comes one for each source.
const COLUMNS: [(&str, Option<&str>); 7] = [
    ("held_out_bits_per_token", Some("held_out/bits_per_token")),
    ("held_out_bits_per_byte", Some("held_out/bits_per_byte")),
    ("scorers", None),
    ("tokens_per_s", Some("swarm/tokens_per_s")),
    ("training_bits_per_token", Some("training/bits_per_token")),
    ("rate", Some("training/rate")),
    ("members", Some("swarm/members")),
];
const SPEED_COLUMN: usize = 3;

#[derive(Clone, Debug, PartialEq)]
struct Row {
    unix_s: u64,
    tokens: u64,
    /// By column.
    values: BTreeMap<usize, f32>,
}

impl Row {
    fn new(point: Point, figures: Option<&Figures>, before: Option<&Self>) -> Self {
        let Point { unix_s, tokens, bits_per_token, bits_per_byte, scorers, .. } = point;
        let speed =
            |before: &Self| Some(tokens.checked_sub(before.tokens)? as f32 / (unix_s - before.unix_s) as f32);
        let mut values = vec![bits_per_token, bits_per_byte, Some(scorers as f32), before.and_then(speed)];
        if let Some(Figures { training_bits, rate, members, source_bits, .. }) = figures {
            values.extend([*training_bits, Some(*rate), Some(*members as f32)].iter().chain(source_bits));
        }
        Self {
            unix_s,
            tokens,
            values: values
                .into_iter()
                .enumerate()
                .filter_map(|(column, value)| Some((column, value?)))
                .collect(),
        }
    }

    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split(',');
        let (unix_s, tokens) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let filled = fields.enumerate().filter(|(_, field)| !field.is_empty());
        let values =
            filled.map(|(column, field)| Some((column, field.parse().ok()?))).collect::<Option<_>>()?;
        Some(Self { unix_s, tokens, values })
    }
}

fn header(columns: usize) -> String {
    let sources = (1..).map(|number| format!("source_{number}_bits_per_token"));
    let names = COLUMNS.iter().map(|(name, _)| name.to_string()).chain(sources).take(columns);
    format!("unix_s,tokens,{}", Vec::from_iter(names).join(","))
}

/// Earlier releases wrote fewer columns.
fn read_rows(path: &Path) -> Result<Vec<Row>> {
    let parse = |text: String| {
        let mut lines = text.trim_start_matches('\u{feff}').lines().filter(|line| !line.is_empty());
        lines.next().filter(|&first| first == header(first.split(',').count().saturating_sub(2)))?;
        lines.map(Row::parse).collect()
    };
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        text => text
            .ok()
            .and_then(parse)
            .with_context(|| format!("{} is not a monitor's; choose another folder", path.display())),
    }
}

fn write_rows(path: &Path, rows: &[Row]) -> Result<()> {
    let columns = rows
        .iter()
        .flat_map(|row| row.values.keys())
        .map(|column| column + 1)
        .fold(COLUMNS.len(), usize::max);
    let mut text = header(columns) + "\n";
    for Row { unix_s, tokens, values } in rows {
        let fields = Vec::from_iter(
            (0..columns).map(|column| values.get(&column).map(f32::to_string).unwrap_or_default()),
        );
        text += &format!("{unix_s},{tokens},{}\n", fields.join(","));
    }
    files::replace_public(path, text.as_bytes())
}

pub struct CurveLog {
    dir: PathBuf,
    events: PathBuf,
    standing: Vec<Row>,
    undone: Vec<Row>,
    /// What the event files have. They are ahead of `standing` if that couldn't be written.
    plotted: Vec<Row>,
    sides: BTreeMap<u64, u64>,
}

/// The monitor's event files in `dir`, by the times in their names.
fn event_files(dir: &Path) -> BTreeMap<u64, PathBuf> {
    let dated = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        Some((name.strip_prefix(EVENTS_NAME.0)?.strip_suffix(EVENTS_NAME.1)?.parse().ok()?, entry.path()))
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(dated).collect()
}

/// TensorBoard reads files in the order of their names.
fn next_event_file(dir: &Path) -> PathBuf {
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let unix_s = event_files(dir).into_keys().map(|unix_s| unix_s.saturating_add(1)).fold(now_s, u64::max);
    dir.join(format!("{}{unix_s}{}", EVENTS_NAME.0, EVENTS_NAME.1))
}

/// TensorBoard reads nothing after half a record.
fn append_whole(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let mut file = OpenOptions::new().create(true).write(true).truncate(false).open(path)?;
    let end = file.seek(SeekFrom::End(0))?;
    file.write_all(bytes).or_else(|error| file.set_len(end).and(Err(error)))
}

impl CurveLog {
    pub fn open(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir).map_err(|error| files::unwritable(dir, error))?;
        let (events, sides) = (next_event_file(dir), dir.join(SIDES_FILE));
        let sides = match fs::read(&sides) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            text => serde_json::from_slice(&text?)
                .with_context(|| format!("{} is not a monitor's; choose another folder", sides.display()))?,
        };
        let (standing, undone) = (read_rows(&dir.join(STANDING_FILE))?, read_rows(&dir.join(UNDONE_FILE))?);
        write_rows(&dir.join(STANDING_FILE), &standing)?;
        Ok(Self { dir: dir.into(), events, plotted: standing.clone(), standing, undone, sides })
    }

    /// A point is written as soon as it is seen, and again if late scores change it. `sources` are their names.
    pub fn update(
        &mut self,
        history: &[(Point, Option<Figures>)],
        ancestry: Ancestry,
        sources: &[String],
    ) -> Result<()> {
        let mut rows = BTreeMap::from_iter(
            self.standing.iter().chain(&self.undone).map(|row| (row.unix_s, row.clone())),
        );
        let mut sides = self.sides.clone();
        for (point, figures) in history {
            if let Some(side @ 1..) = point.rollback {
                let first_s = sides.entry(side).or_insert(point.unix_s);
                *first_s = point.unix_s.min(*first_s);
            }
            // The swarm forgets a break as it thins its curve, but the row that followed it stays without a speed.
            let follows_a_break = figures.as_ref().is_some_and(|figures| figures.follows_a_break)
                || rows.get(&point.unix_s).is_some_and(|row| !row.values.contains_key(&SPEED_COLUMN));
            let before =
                rows.range(..point.unix_s).next_back().map(|(_, row)| row).filter(|_| !follows_a_break);
            rows.insert(point.unix_s, Row::new(*point, figures.as_ref(), before));
        }
        if sides != self.sides {
            files::replace_public(&self.dir.join(SIDES_FILE), &serde_json::to_vec(&sides)?)?;
            self.sides = sides;
        }
        let named = BTreeMap::from_iter(history.iter().map(|(point, _)| (point.unix_s, point.rollback)));
        let stands = |row: &Row| {
            let begun = self.sides.iter().filter(|&(_, &first_s)| first_s <= row.unix_s);
            let recorded = begun.max_by_key(|&(_, &first_s)| first_s).map(|(&side, _)| side);
            ancestry.includes(named.get(&row.unix_s).copied().unwrap_or(recorded), row.unix_s)
        };
        let (mut standing, mut undone): (Vec<_>, Vec<_>) = rows.into_values().partition(stands);
        undone.extend(take_undone(&mut standing, |row| row.tokens));
        undone.sort_by_key(|row| row.unix_s);
        // In this order, a monitor that is killed meanwhile loses no row.
        let revived = Vec::from_iter(
            self.undone
                .iter()
                .filter(|&row| standing.binary_search_by_key(&row.unix_s, |one| one.unix_s).is_ok())
                .cloned(),
        );
        if undone != self.undone {
            write_rows(&self.dir.join(UNDONE_FILE), &[&undone[..], &revived].concat())?;
        }
        self.append_events(&standing, sources)?;
        if standing != self.standing {
            write_rows(&self.dir.join(STANDING_FILE), &standing)?;
        }
        if !revived.is_empty() {
            write_rows(&self.dir.join(UNDONE_FILE), &undone)?;
        }
        (self.standing, self.undone) = (standing, undone);
        Ok(())
    }

    fn append_events(&mut self, standing: &[Row], sources: &[String]) -> Result<()> {
        let mut same = standing.iter().zip(&self.plotted).take_while(|(new, old)| new == old).count();
        let Some(first) =
            standing.get(same).into_iter().chain(self.plotted.get(same)).min_by_key(|row| row.tokens)
        else {
            return Ok(());
        };
        // TensorBoard's fast loader forgets a point only for another at or below its step, so the curve is written anew.
        let is_gone = |row: &Row| standing.binary_search_by_key(&row.unix_s, |one| one.unix_s).is_err();
        let outdated =
            if self.plotted[same..].iter().any(is_gone) { event_files(&self.dir) } else { BTreeMap::new() };
        if !outdated.is_empty() {
            self.events = next_event_file(&self.dir);
        }
        let mut events = if self.events.metadata().is_ok_and(|file| file.len() > 0) {
            Vec::new()
        } else {
            tensorboard::header(first.unix_s)
        };
        if same < self.plotted.len() {
            // Its Python loader takes the first restart that it reads for the start.
            events.extend(tensorboard::restart(first.unix_s, first.tokens).repeat(2));
        }
        if !outdated.is_empty() {
            events.extend(tensorboard::restart(first.unix_s, 0));
            same = 0;
        }
        let tag = |column: usize| match column.checked_sub(COLUMNS.len()) {
            None => COLUMNS[column].1.map(String::from),
            Some(source) => Some(format!(
                "held_out_by_source/{} {}",
                source + 1,
                sources.get(source).map_or("", String::as_str)
            )),
        };
        for Row { unix_s, tokens, values } in &standing[same..] {
            let scalars = values.iter().filter_map(|(&column, &value)| Some((tag(column)?, value)));
            events.extend(tensorboard::scalars(*unix_s, *tokens, scalars));
        }
        append_whole(&self.events, &events).map_err(|error| files::unwritable(&self.events, error))?;
        self.plotted = standing.into();
        outdated
            .values()
            .try_for_each(|path| fs::remove_file(path).map_err(|error| files::unwritable(path, error)))
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_custody::{Origin, SnapshotId};

    use super::*;

    const OLD_HEADER: &str =
        "unix_s,tokens,held_out_bits_per_token,held_out_bits_per_byte,scorers,tokens_per_s";

    fn point(unix_s: u64, tokens: u64, bits: Option<f32>) -> (Point, Option<Figures>) {
        (
            Point { unix_s, tokens, bits_per_token: bits, bits_per_byte: bits, scorers: 3, rollback: None },
            None,
        )
    }

    fn lines(dir: &Path, name: &str) -> Vec<String> {
        fs::read_to_string(dir.join(name)).unwrap().lines().map(String::from).collect()
    }

    #[test]
    fn a_monitor_carries_on_an_earlier_releases_file_with_more_columns() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(STANDING_FILE), format!("{OLD_HEADER}\n10,50,2.5,2.5,3,\n20,100,,,3,5\n"))
            .unwrap();
        let figures = Figures {
            training_bits: Some(1.5),
            rate: 0.5,
            members: 9,
            source_bits: vec![None, Some(4.0)],
            ..Figures::default()
        };
        let history = [point(20, 100, None), (point(30, 150, Some(2.0)).0, Some(figures))];
        for _ in 0..2 {
            CurveLog::open(dir.path()).unwrap().update(&history, Ancestry::default(), &[]).unwrap();
        }
        let header = format!(
            "{OLD_HEADER},training_bits_per_token,rate,members,source_1_bits_per_token,source_2_bits_per_token"
        );
        assert_eq!(
            lines(dir.path(), STANDING_FILE),
            [&header, "10,50,2.5,2.5,3,,,,,,", "20,100,,,3,5,,,,,", "30,150,2,2,3,5,1.5,0.5,9,,4"]
        );
    }

    #[test]
    fn the_row_after_a_pause_has_no_speed_even_once_the_swarm_has_forgotten_the_pause() {
        let dir = tempfile::tempdir().unwrap();
        for is_known in [true, false] {
            let resumed = Figures { follows_a_break: is_known, ..Figures::default() };
            let history =
                [point(10, 100, None), (point(900, 200, None).0, Some(resumed)), point(910, 300, None)];
            CurveLog::open(dir.path()).unwrap().update(&history, Ancestry::default(), &[]).unwrap();
            let rows = read_rows(&dir.path().join(STANDING_FILE)).unwrap();
            let speeds = Vec::from_iter(rows.iter().map(|row| row.values.get(&SPEED_COLUMN).copied()));
            assert_eq!(speeds, [None, None, Some(10.0)]);
        }
    }

    #[test]
    fn a_rollback_moves_the_undone_rows_aside_and_restarts_tensorboards_curve() {
        let dir = tempfile::tempdir().unwrap();
        let mut log = CurveLog::open(dir.path()).unwrap();
        log.update(
            &[point(10, 100, Some(3.0)), point(20, 200, Some(8.0)), point(30, 300, Some(9.0))],
            Ancestry::default(),
            &[],
        )
        .unwrap();
        log.update(&[point(40, 150, Some(2.0))], Ancestry::default(), &[]).unwrap();
        assert_eq!(lines(dir.path(), STANDING_FILE)[1..], ["10,100,3,3,3,,,,", "40,150,2,2,3,,,,"]);
        assert_eq!(lines(dir.path(), UNDONE_FILE)[1..], ["20,200,8,8,3,10,,,", "30,300,9,9,3,10,,,"]);
        let restart = tensorboard::restart(40, 150);
        assert!(fs::read(&log.events).unwrap().windows(restart.len()).any(|bytes| bytes == restart));
    }

    #[test]
    fn rows_follow_the_models_ancestry_whatever_their_counts() {
        let dir = tempfile::tempdir().unwrap();
        // Rollback 1 goes to a snapshot from 15 s, and rollback 2 to one from 25 s.
        let origin =
            |side| (side > 0).then_some(Origin { snapshot: SnapshotId(5 + 10 * side), side: Some(0) });
        let times_after = |side, unix_s, tokens| {
            let point = Point { rollback: Some(side), ..point(unix_s, tokens, None).0 };
            CurveLog::open(dir.path())
                .unwrap()
                .update(&[(point, None)], Ancestry::of(side, origin), &[])
                .unwrap();
            Vec::from_iter(read_rows(&dir.path().join(STANDING_FILE)).unwrap().iter().map(|row| row.unix_s))
        };
        let is_in_events = |unix_s: f64| {
            let events =
                Vec::from_iter(event_files(dir.path()).values().flat_map(|path| fs::read(path).unwrap()));
            events.windows(8).filter(|&bytes| bytes == unix_s.to_le_bytes()).count() > 0
        };
        times_after(0, 10, 100);
        times_after(0, 20, 200);
        assert!(times_after(0, 22, 220) == [10, 20, 22] && is_in_events(22.0));
        assert!(times_after(1, 30, 250) == [10, 30] && !is_in_events(22.0));
        assert!(times_after(2, 40, 230) == [10, 20, 22, 40] && is_in_events(22.0));
    }

    #[test]
    fn a_file_that_somebody_has_added_to_is_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        for text in [format!("{OLD_HEADER},mine\n"), format!("{OLD_HEADER}\n10,50,a note\n"), "a,b\n".into()]
        {
            fs::write(dir.path().join(STANDING_FILE), &text).unwrap();
            assert!(CurveLog::open(dir.path()).is_err());
            assert_eq!(fs::read_to_string(dir.path().join(STANDING_FILE)).unwrap(), text);
        }
    }
}
