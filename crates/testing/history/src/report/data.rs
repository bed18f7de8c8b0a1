//! The files of `ledger/`, read into memory. Samples are added up on the way in, since there are a great many.

use std::collections::BTreeMap;

use hivemesh_ids::Version;
use hivemesh_world::{Offence, Readings};

use super::BIN_S;
use super::time::{Sums, class_of, window_s};
use crate::faults::FaultIntervals;
use crate::record::line::{AccusationLine, JoinOutcome, Line, version};
use crate::record::note::{Exported, LivePoint, Note, Sample, TimedNote};
use crate::record::store::{FileKind, RecordStore};
use crate::{RecordError, RecordedMember, RecordedRole, Setup};

pub type VoterSets = [Vec<String>; 2];

/// Samples are taken at round times, but never exactly.
const SAMPLE_SLACK_S: f64 = 0.5;

pub struct StepData {
    pub t: f64,
    pub version: Version,
    pub visits: u64,
}

pub struct OwnData {
    pub node: String,
    pub t: f64,
    pub serving_from: f64,
    pub parent: Option<Version>,
    pub version: Version,
}

pub struct SaveData {
    pub t: f64,
    pub version: Version,
    pub holders: Vec<String>,
}

/// Each list is in order of version, and then of time.
#[derive(Default)]
pub struct PartData {
    pub steps: Vec<StepData>,
    pub owns: Vec<OwnData>,
    pub saves: Vec<SaveData>,
    pub first_answers: Vec<(Version, f64)>,
    /// In no order.
    pub deposed: Vec<(Version, f64)>,
}

/// One sample of one node, with only the figures that the report needs node by node.
pub struct NodeSample {
    pub from: f64,
    pub until: f64,
    pub answered: u64,
    pub rows: u64,
    pub rss_mb: Option<f64>,
    pub peak_rss_mb: Option<f64>,
}

pub struct NodeData {
    pub member: RecordedMember,
    pub since: f64,
    pub samples: Vec<NodeSample>,
    pub cpu_s: f64,
    pub sent_bytes: u64,
    pub applied_visits: u64,
    pub trunk_gap_s: f64,
    /// The end of the first sample in which it finished a step.
    pub first_step_s: Option<f64>,
    /// The rows that gates gave to its experts, and those that the experts learned from.
    pub rows_sent: u64,
    pub rows_learned: u64,
}

impl NodeData {
    pub fn sampled_s(&self) -> f64 {
        self.samples.iter().map(|sample| sample.until - sample.from).sum()
    }
}

#[derive(Default)]
pub struct RunData {
    pub train_s: f64,
    /// By part number: the experts come first.
    pub parts: Vec<PartData>,
    pub experts: usize,
    pub nodes: BTreeMap<String, NodeData>,
    pub faults: FaultIntervals,
    /// By council, in order of time: its voters, and those of a change that is under way.
    pub voters: BTreeMap<u16, Vec<(f64, VoterSets)>>,
    /// The same for its witnesses.
    pub witnesses: BTreeMap<u16, Vec<(f64, VoterSets)>>,
    /// When they were counted, and how many they were.
    pub councils_stopped: Option<(f64, usize)>,
    pub joins_s: Vec<f64>,
    pub accusations: Vec<AccusationLine>,
    /// By suspect and offence: the nodes that have named it, and when.
    pub namings: BTreeMap<(String, Offence), Vec<(String, f64)>>,
    pub meters: BTreeMap<RecordedRole, Readings>,
    /// The meters of everyone but the storm clients, summed over each `BIN_S` of the run.
    pub binned: Vec<Readings>,
    /// The volunteers' samples, by window of time and class of link.
    pub sums: BTreeMap<(usize, usize), Sums>,
    pub visits: Vec<u64>,
    pub solo_tokens: Vec<(f64, u64)>,
    pub saved_bpb: Vec<(f64, f64)>,
    /// Each point's time, and the view of it that had the most scorers.
    pub live_points: BTreeMap<u64, (f64, LivePoint)>,
    pub experts_reset_bpb: Option<f64>,
    pub callable_share: Option<f64>,
    pub export: Option<Exported>,
    pub unplanned_exits: Vec<String>,
    pub void: Option<String>,
    pub slices_ended: usize,
}

impl RunData {
    pub fn read(store: &RecordStore, setup: &Setup) -> Result<Self, RecordError> {
        let mut data = Self {
            train_s: setup.train_s,
            parts: (0..setup.spec.parts()).map(|_| PartData::default()).collect(),
            experts: setup.spec.experts() as usize,
            binned: vec![Readings::default(); (setup.train_s / BIN_S as f64).ceil().max(1.0) as usize],
            visits: vec![0; setup.spec.experts() as usize],
            ..Self::default()
        };
        let mut faults = Vec::new();
        store.read_all(FileKind::Events, |line| match line {
            Line::Fault { node, t, kind, until } => faults.push((node, t, kind, until)),
            line => _ = data.take_line(setup, line),
        })?;
        data.faults = FaultIntervals::new(faults);
        // The lab's logs come first, because they say who is who.
        let mut record_files = store.record_files(FileKind::Notes)?;
        record_files.sort_by_key(|file| !file.name.contains("lab-"));
        for file in record_files {
            file.read(0, |_| true, |note| _ = data.take_note(setup, note))?;
        }
        for part in &mut data.parts {
            part.steps.sort_by_key(|step| step.version);
            part.owns.sort_by_key(|own| own.version);
            part.saves.sort_by(|a, b| a.version.cmp(&b.version).then(a.t.total_cmp(&b.t)));
            part.first_answers.sort_by_key(|(version, _)| *version);
        }
        data.voters.values_mut().for_each(|all| all.sort_by(|a, b| a.0.total_cmp(&b.0)));
        data.witnesses.values_mut().for_each(|all| all.sort_by(|a, b| a.0.total_cmp(&b.0)));
        data.saved_bpb.sort_by(|a, b| a.0.total_cmp(&b.0));
        Ok(data)
    }

    pub fn experts(&self) -> &[PartData] {
        &self.parts[..self.experts]
    }

    pub fn volunteers(&self) -> impl Iterator<Item = (&String, &NodeData)> {
        self.nodes.iter().filter(|(_, node)| node.member.role.is_volunteer())
    }

    pub fn during_run(&self, t: f64) -> bool {
        (0.0..self.train_s).contains(&t)
    }

    fn part(&mut self, setup: &Setup, name: &str) -> Option<&mut PartData> {
        self.parts.get_mut(setup.spec.parse_part(name)?.0 as usize)
    }

    fn take_line(&mut self, setup: &Setup, line: Line) -> Option<()> {
        match line {
            Line::Step { part, t, version: made, visits, .. } => {
                self.part(setup, &part)?.steps.push(StepData { t, version: version(made), visits });
            }
            Line::Own { part, node, t, parent, version: made, confirmed, .. } => {
                let serving_from = confirmed.unwrap_or(t);
                let own =
                    OwnData { node, t, serving_from, parent: parent.map(version), version: version(made) };
                self.part(setup, &part)?.owns.push(own);
            }
            Line::Saved { part, t, version: saved, holders, .. } => {
                self.part(setup, &part)?.saves.push(SaveData { t, version: version(saved), holders });
            }
            Line::Deposed { part, t, version: last } => {
                self.part(setup, &part)?.deposed.push((version(last), t))
            }
            Line::Suspect(accusation) => self.accusations.push(accusation),
            Line::Named { node, t, suspect, offence } => {
                self.namings.entry((suspect, offence)).or_default().push((node, t))
            }
            Line::Join(join) if join.outcome == JoinOutcome::Ok => self.joins_s.push(join.t1 - join.t0),
            _ => {}
        }
        Some(())
    }

    fn take_note(&mut self, setup: &Setup, (t, note): TimedNote) -> Option<()> {
        match note {
            Note::Member(node, member) => {
                let (samples, cpu_s, sent_bytes, applied_visits, trunk_gap_s) = Default::default();
                let (rows_sent, rows_learned) = (0, 0);
                let new = NodeData {
                    member,
                    since: t,
                    samples,
                    cpu_s,
                    sent_bytes,
                    applied_visits,
                    trunk_gap_s,
                    first_step_s: None,
                    rows_sent,
                    rows_learned,
                };
                self.nodes.entry(node).or_insert(new);
            }
            Note::Sample(sample) => self.take_sample(t, sample)?,
            Note::Visits(visits) => self.visits.iter_mut().zip(visits).for_each(|(sum, more)| *sum += more),
            Note::Answered(part, stamp) => self.part(setup, &part)?.first_answers.push((version(stamp), t)),
            Note::Voters { council, voters, next } => {
                self.voters.entry(council).or_default().push((t, [voters, next]))
            }
            Note::Witnesses { council, witnesses, next } => {
                self.witnesses.entry(council).or_default().push((t, [witnesses, next]))
            }
            Note::CouncilsStopped(count) => self.councils_stopped = Some((t, count)),
            Note::SoloTokens(tokens) => self.solo_tokens.push((t, tokens)),
            Note::SavedBpb(bpb) => self.saved_bpb.push((t, bpb)),
            Note::LiveBpb(point) => {
                let known = self.live_points.entry(point.unix_s).or_insert((t - point.age_s, point));
                if point.scorers > known.1.scorers {
                    known.1 = point;
                }
            }
            Note::ExpertsResetBpb(bpb) => self.experts_reset_bpb = Some(bpb),
            Note::Exported(export) => self.export = Some(export),
            Note::CallableShare(share) => self.callable_share = Some(share),
            Note::UnplannedExit(node, why) => {
                self.unplanned_exits.push(format!("{node:.8} at {t:.1} s: {why}"))
            }
            Note::Void(why) => _ = self.void.get_or_insert(why),
            Note::End => self.slices_ended += 1,
        }
        Some(())
    }

    fn take_sample(&mut self, until: f64, sample: Sample) -> Option<()> {
        let Sample { node, over_s, meter, usage, trunk_gap_s } = sample;
        let from = until - over_s;
        if until < SAMPLE_SLACK_S || from > self.train_s - SAMPLE_SLACK_S {
            return None;
        }
        let node = self.nodes.get_mut(&node)?;
        // The simulator knows a stand-in's processor time, but not its memory.
        let memory = usage.filter(|usage| usage.rss_mb > 0.0);
        let rss_mb = memory.map(|usage| usage.rss_mb);
        node.samples.push(NodeSample {
            from,
            until,
            answered: meter.counter("answers", "ok"),
            rows: meter.total("rows_answered"),
            rss_mb,
            peak_rss_mb: memory.map(|usage| usage.peak_rss_mb),
        });
        node.cpu_s += usage.map_or(0.0, |usage| usage.cpu_s);
        node.sent_bytes += meter.total("bytes_sent");
        node.applied_visits += meter.counter("visits", "applied");
        node.rows_sent += meter.total("rows_sent");
        node.rows_learned += meter.total("visits_hosted");
        node.trunk_gap_s = node.trunk_gap_s.max(trunk_gap_s);
        self.meters.entry(node.member.role).or_default().merge(&meter);
        if node.member.role != RecordedRole::Storm {
            let bin = (((from + until) / 2.0) as usize / BIN_S).min(self.binned.len() - 1);
            self.binned[bin].merge(&meter);
        }
        // A node that has restarted has a file for each life, and those are not read in order of time.
        if meter.total("tokens") > 0 && node.first_step_s.is_none_or(|first| until < first) {
            node.first_step_s = Some(until);
        }
        if node.member.role.is_volunteer() {
            // The first sample may begin before time 0, and the last end after the run.
            let middle = (from.max(0.0) + until.min(self.train_s)) / 2.0;
            let key = ((middle / window_s(self.train_s)) as usize, class_of(&node.member));
            let sums = Sums::of_sample(&node.member, over_s, meter, usage.map_or(0.0, |usage| usage.cpu_s));
            self.sums.entry(key).or_default().add(&sums);
        }
        Some(())
    }
}
