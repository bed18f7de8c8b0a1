//! Writes one process's three files, and converts times from its clock to the run's.

use std::sync::{Arc, OnceLock};

use serde::Serialize;

use super::line::Line;
use super::note::Note;
use super::store::{FileKind, RecordStore, Sink};
use crate::RecordError;

/// The time written in `ledger/` for whatever happens before time 0 is known.
const BEFORE_THE_START: f64 = -1.0;

pub struct RecordWriter {
    history: Sink,
    events: Sink,
    notes: Sink,
    zero_s: Arc<OnceLock<f64>>,
    /// History lines wait here until time 0 is known. No fault comes before it, so none is lost.
    held: Vec<Line>,
    buffer: Vec<u8>,
}

impl RecordWriter {
    pub fn new(store: &RecordStore, writer: &str, zero_s: Arc<OnceLock<f64>>) -> Result<Self, RecordError> {
        Ok(Self {
            history: store.create(FileKind::History, writer)?,
            events: store.create(FileKind::Events, writer)?,
            notes: store.create(FileKind::Notes, writer)?,
            zero_s,
            held: Vec::new(),
            buffer: Vec::new(),
        })
    }

    /// Times in `line` are on the writer's clock.
    pub fn history(&mut self, line: Line) {
        self.held.push(line);
        self.release();
    }

    /// The same for several lines, in one write.
    pub fn history_all(&mut self, lines: Vec<Line>) {
        self.held.extend(lines);
        self.release();
    }

    pub fn release(&mut self) {
        let Some(&zero_s) = self.zero_s.get() else { return };
        self.held.iter_mut().for_each(|line| line.retime(|t| run_time(Some(zero_s), t)));
        write(&mut self.history, &mut self.buffer, &self.held);
        self.held.clear();
    }

    pub fn event(&mut self, mut line: Line) {
        line.retime(|t| run_time(self.zero_s.get().copied(), t));
        write(&mut self.events, &mut self.buffer, &[line]);
    }

    pub fn note(&mut self, t: f64, note: Note) {
        self.note_at_run_time(run_time(self.zero_s.get().copied(), t), note);
    }

    pub fn note_at_run_time(&mut self, t: f64, note: Note) {
        write(&mut self.notes, &mut self.buffer, &[(t, note)]);
    }

    pub fn zero_s(&self) -> Option<f64> {
        self.zero_s.get().copied()
    }
}

/// To the microsecond, which keeps lines short.
fn run_time(zero_s: Option<f64>, t: f64) -> f64 {
    zero_s.map_or(BEFORE_THE_START, |zero_s| ((t - zero_s) * 1e6).round() / 1e6)
}

/// A history with holes could hide a broken promise, so a process that can't write its own stops.
fn write(sink: &mut Sink, buffer: &mut Vec<u8>, values: &[impl Serialize]) {
    buffer.clear();
    for value in values {
        serde_json::to_writer(&mut *buffer, value).expect("lines have no maps with odd keys");
        buffer.push(b'\n');
    }
    if let Err(error) = sink.append(buffer) {
        eprintln!("can't write the run's history: {error}");
        std::process::abort();
    }
}
