//! Writes down what one life of one node does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hivemesh_ids::{CallId, ClientId, Fingerprint, PartId, PeerId, Version};
use hivemesh_world::Readings;
use hivemesh_world::history::{self, Event, Recorder};
use parking_lot::Mutex;

use super::line::{AccusationLine, Join, JoinOutcome, Line, Op, stamp};
use super::note::{Exported, LivePoint, Note, Sample, Usage};
use super::run_record::RunRecord;
use super::writer::RecordWriter;
use crate::contract::{CALL_DEADLINE_S, JOIN_DEADLINE_S};

pub struct NodeRecorder {
    record: RunRecord,
    node: String,
    writer: Arc<Mutex<RecordWriter>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When each call in flight began. A resend may overlap the call that it repeats.
    asked: BTreeMap<(CallId, Op), VecDeque<f64>>,
    /// The same of calls to parts that have no full history. Those are written only if they are late.
    asked_quietly: BTreeMap<(CallId, Op), VecDeque<(PartId, f64)>>,
    /// When each part that is not yet owned was last said to be loaded.
    loaded: BTreeMap<PartId, f64>,
    trunk_pushed: BTreeMap<PartId, f64>,
    trunk_gap_s: f64,
    sampled: (f64, Readings, Usage),
    visits: Vec<u64>,
}

impl NodeRecorder {
    pub(super) fn new(record: RunRecord, node: PeerId, writer: Arc<Mutex<RecordWriter>>) -> Self {
        let state =
            State { sampled: (record.clock(), Readings::default(), Usage::default()), ..State::default() };
        Self { record, node: node.to_string(), writer, state: Mutex::new(state) }
    }

    /// Notes what has changed since the last sample. A killed process loses what came after its last.
    pub fn sample(&self, readings: &Readings, usage: Option<Usage>) {
        self.write_overdue_asks();
        let (state, now) = (&mut *self.state.lock(), self.record.clock());
        let mut writer = self.writer.lock();
        let (then, earlier, used) =
            std::mem::replace(&mut state.sampled, (now, readings.clone(), usage.unwrap_or_default()));
        let oldest_push = state.trunk_pushed.values().copied().fold(now, f64::min);
        let mut meter = readings.since(&earlier);
        // JSON can't hold them.
        meter.gauges.retain(|_, value| value.is_finite());
        let sample = Sample {
            node: self.node.clone(),
            over_s: now - then,
            meter,
            usage: usage.map(|usage| Usage { cpu_s: usage.cpu_s - used.cpu_s, ..usage }),
            trunk_gap_s: state.trunk_gap_s.max(now - oldest_push.max(writer.zero_s().unwrap_or(now))),
        };
        writer.note(now, Note::Sample(sample));
    }

    /// A trainer's visits to each part since it started.
    pub fn visits(&self, by_part: &[u64]) {
        let earlier = std::mem::replace(&mut self.state.lock().visits, by_part.to_vec());
        let earlier = earlier.into_iter().chain(std::iter::repeat(0));
        let change: Vec<u64> =
            by_part.iter().zip(earlier).map(|(now, then)| now.saturating_sub(then)).collect();
        if change.iter().any(|&visits| visits > 0) {
            self.writer.lock().note(self.record.clock(), Note::Visits(change));
        }
    }

    pub fn live_point(&self, point: LivePoint) {
        self.writer.lock().note(self.record.clock(), Note::LiveBpb(point));
    }

    pub fn councils_stopped(&self, count: usize) {
        self.writer.lock().note(self.record.clock(), Note::CouncilsStopped(count));
    }

    pub fn exported(&self, export: Exported) {
        self.writer.lock().note(self.record.clock(), Note::Exported(export));
    }

    /// A join probe whose process started at `t0`, in the run's time, has its answer or has given up.
    ///
    /// Whether a miss is excused depends on every node's record, so it reaches the history when the run is judged.
    pub fn join(&self, part: PartId, t0: f64, bootstrap: PeerId, answered: bool) {
        let (mut writer, t1) = (self.writer.lock(), self.record.clock());
        let t0 = t0 + writer.zero_s().unwrap_or_default();
        let in_time = answered && t1 - t0 <= JOIN_DEADLINE_S;
        let line = Line::Join(Join {
            part: self.record.part_name(part),
            t0,
            t1,
            bootstrap: bootstrap.to_string(),
            outcome: if in_time { JoinOutcome::Ok } else { JoinOutcome::Failed },
            why: None,
            node: Some(self.node.clone()),
        });
        if in_time {
            writer.history(line.clone());
        }
        writer.event(line);
    }

    /// `client` has just downloaded the part's last save, or been told which version that is.
    pub fn read(&self, client: ClientId, part: PartId, version: Version, weights: Option<Fingerprint>) {
        let (client, part, t) = (client.to_string(), self.record.part_name(part), self.record.clock());
        let weights = weights.map(|weights| weights.to_string());
        self.writer.lock().history(Line::Read { client, part, t, version: stamp(version), weights });
    }

    fn note_trunk_exchange(&self, part: PartId, pushed: bool) {
        let Some(zero_s) = self.writer.lock().zero_s() else { return };
        let (state, now) = (&mut *self.state.lock(), self.record.clock());
        let last = state.trunk_pushed.entry(part).or_insert(now);
        if pushed {
            state.trunk_gap_s = state.trunk_gap_s.max(now - last.max(zero_s));
            *last = now;
        }
    }

    /// A call to a part without a full history enters the ledger once it is late, so that every call's deadline is judged.
    fn write_overdue_asks(&self) {
        let (due, mut overdue) = (self.record.clock() - CALL_DEADLINE_S, Vec::new());
        self.state.lock().asked_quietly.retain(|&call, asks| {
            let late = asks.partition_point(|&(_, t)| t < due);
            overdue.extend(asks.drain(..late).map(|ask| (call, ask)));
            !asks.is_empty()
        });
        for ((id, op), (part, t)) in overdue {
            let op = if op == Op::Forward { history::Op::Forward } else { history::Op::Backward };
            let line = self.line(Event::Ask { part, op, id, ago: Default::default() }, t);
            self.writer.lock().event(line);
        }
    }

    /// Whether a call to a part without a full history has ended in time. If not, its `ask` has been written.
    fn ends_quietly(&self, id: CallId, op: Op) -> bool {
        {
            let (state, due) = (&mut *self.state.lock(), self.record.clock() - CALL_DEADLINE_S);
            if state.asked.contains_key(&(id, op)) {
                return false;
            }
            let Some(asks) = state.asked_quietly.get_mut(&(id, op)) else { return true };
            if asks.pop_front_if(|(_, t)| *t >= due).is_some() {
                if asks.is_empty() {
                    state.asked_quietly.remove(&(id, op));
                }
                return true;
            }
        }
        self.write_overdue_asks();
        false
    }

    fn call_began(&self, id: CallId, op: Op) -> Option<f64> {
        let asked = &mut self.state.lock().asked;
        let mut times = asked.remove(&(id, op))?;
        let began = times.pop_front();
        asked.extend((!times.is_empty()).then_some(((id, op), times)));
        began
    }

    fn line(&self, event: Event<'_>, t: f64) -> Line {
        let (node, name) = (self.node.clone(), |part| self.record.part_name(part));
        let names = |peers: &[PeerId]| peers.iter().map(PeerId::to_string).collect();
        match event {
            Event::Ask { part, op, id, ago } => {
                let (op, t) = (written(op), t - ago.as_secs_f64());
                self.state.lock().asked.entry((id, op)).or_default().push_back(t);
                Line::Ask { client: id.client.to_string(), node, part: name(part), op, id: id.to_string(), t }
            }
            Event::Call { part, op, id, outcome, shown } => Line::Call {
                client: id.client.to_string(),
                node,
                part: name(part),
                op: written(op),
                id: id.to_string(),
                t0: self.call_began(id, written(op)).expect("a call returned that was never asked for"),
                t1: t,
                outcome: outcome.into(),
                version: shown.map(|(version, _)| stamp(version)),
                weights: shown.map(|(_, weights)| weights.to_string()),
            },
            Event::Step { part, parent, version, weights, gradients, visits } => {
                let listed =
                    || gradients.iter().map(|(id, version)| (id.to_string(), stamp(*version))).collect();
                let gradients = self.record.is_recorded(part).then(listed);
                let (parent, version, weights) = (stamp(parent), stamp(version), weights.to_string());
                Line::Step { node, part: name(part), t, parent, version, weights, gradients, visits }
            }
            Event::Residual { part, id, oldest } => {
                Line::Residual { part: name(part), t, id: id.to_string(), oldest: stamp(oldest) }
            }
            Event::Own { part, parent, version, weights } => {
                let (parent, version, weights) = (parent.map(stamp), stamp(version), weights.to_string());
                let (t, confirmed) = (self.state.lock().loaded.remove(&part).unwrap_or(t), Some(t));
                Line::Own { node, part: name(part), t, confirmed, parent, version, weights }
            }
            Event::Vacated { part, version } => {
                Line::Vacated { part: name(part), t, version: stamp(version) }
            }
            Event::Deposed { part, version } => {
                Line::Deposed { part: name(part), t, version: stamp(version) }
            }
            Event::Stored { part, version, weights } => Line::Stored {
                node,
                part: name(part),
                t,
                version: stamp(version),
                weights: weights.to_string(),
            },
            Event::Saved { part, version, weights, holders } => {
                let (version, weights) = (stamp(version), weights.to_string());
                Line::Saved { part: name(part), t, version, weights, holders: names(holders) }
            }
            Event::Lost { part, lost, resumed } => {
                Line::Lost { part: name(part), t, lost: stamp(lost), resumed: resumed.map(stamp) }
            }
            Event::Lookup { client, took, hosts } => Line::Lookup {
                client: client.to_string(),
                t0: t - took.as_secs_f64(),
                t1: t,
                hosts: names(hosts),
            },
            Event::Order { kind, part } => Line::Order { t, kind: kind.into(), part: part.map(name) },
            Event::Suspect(suspicion) => Line::Suspect(AccusationLine {
                node,
                t,
                suspect: suspicion.suspect.to_string(),
                offence: suspicion.offence,
                evidence: suspicion.evidence.clone(),
            }),
            Event::Named { suspect, offence } => {
                Line::Named { node, t, suspect: suspect.to_string(), offence }
            }
            Event::Answered { .. } | Event::Loaded { .. } => Line::Unknown,
        }
    }
}

fn written(op: history::Op) -> Op {
    if op == history::Op::Forward { Op::Forward } else { Op::Backward }
}

impl NodeRecorder {
    /// The line of an `Ask` or a `Call`, if its part has a history.
    fn call_line(&self, event: Event<'_>) -> Option<Line> {
        let (Event::Ask { part, .. } | Event::Call { part, .. }) = event else {
            self.record(event);
            return None;
        };
        if let Event::Call { op, outcome, .. } = event
            && !self.record.setup().spec.is_expert(part)
        {
            // A resend that is refused as a duplicate shows that the first, which timed out, was taken.
            let taken = op == history::Op::Backward && matches!(outcome, "ok" | "duplicate");
            self.note_trunk_exchange(part, taken);
        }
        match event {
            _ if self.record.is_recorded(part) => return Some(self.line(event, self.record.clock())),
            Event::Ask { op, id, ago, .. } => {
                let (asks, t) =
                    (&mut self.state.lock().asked_quietly, self.record.clock() - ago.as_secs_f64());
                asks.entry((id, written(op))).or_default().push_back((part, t));
            }
            Event::Call { op, id, .. } if !self.ends_quietly(id, written(op)) => {
                let line = self.line(event, self.record.clock());
                self.writer.lock().event(line);
            }
            _ => {}
        }
        None
    }
}

impl Recorder for NodeRecorder {
    fn record_all(&self, events: &[Event<'_>]) {
        let lines = events.iter().filter_map(|&event| self.call_line(event)).collect();
        self.writer.lock().history_all(lines);
    }

    fn record(&self, event: Event<'_>) {
        match event {
            Event::Ask { .. } | Event::Call { .. } => self.record_all(&[event]),
            Event::Residual { part, .. } if !self.record.is_recorded(part) => {}
            Event::Residual { .. } | Event::Lookup { .. } => {
                let line = self.line(event, self.record.clock());
                self.writer.lock().history(line);
            }
            Event::Loaded { part } => _ = self.state.lock().loaded.insert(part, self.record.clock()),
            Event::Suspect(_) | Event::Named { .. } => {
                self.writer.lock().event(self.line(event, self.record.clock()))
            }
            Event::Order { .. } => {
                let (line, mut writer) = (self.line(event, self.record.clock()), self.writer.lock());
                writer.history(line.clone());
                writer.event(line);
            }
            Event::Answered { part, version } => {
                let note = Note::Answered(self.record.part_name(part), stamp(version));
                self.writer.lock().note(self.record.clock(), note);
            }
            Event::Step { part, .. }
            | Event::Own { part, .. }
            | Event::Deposed { part, .. }
            | Event::Vacated { part, .. }
            | Event::Stored { part, .. }
            | Event::Saved { part, .. }
            | Event::Lost { part, .. } => {
                let (mut line, mut writer) = (self.line(event, self.record.clock()), self.writer.lock());
                if self.record.is_recorded(part) {
                    writer.history(line.clone());
                }
                if let Line::Step { gradients, .. } = &mut line {
                    *gradients = None;
                }
                writer.event(line);
            }
        }
    }
}
