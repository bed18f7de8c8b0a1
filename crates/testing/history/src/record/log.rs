//! Writes down what the lab does to the swarm, and what it measures from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hivemesh_ids::PeerId;
use parking_lot::Mutex;

use super::line::Line;
use super::note::{Note, RecordedMember};
use super::run_record::RunRecord;
use super::writer::RecordWriter;

/// The faults that the checker and the report know by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultEvent {
    Down,
    Up,
    Paused,
    Resumed,
    DiskLost,
    DiskStale,
    DiskCorrupt,
    /// Written beside `Down`.
    PowerLoss,
    /// The node's machine is gone, and with it any lines that had not yet been streamed.
    RecordLost,
    /// The node lies from now on, so the checker ignores what it reports.
    Hostile,
    /// Written beside `Hostile`, of a node that also throws its copies away.
    NoStore,
}

impl FaultEvent {
    pub fn name(self) -> &'static str {
        match self {
            Self::Down => "down",
            Self::Up => "up",
            Self::Paused => "paused",
            Self::Resumed => "resumed",
            Self::DiskLost => "disk_lost",
            Self::DiskStale => "disk_stale",
            Self::DiskCorrupt => "disk_corrupt",
            Self::PowerLoss => "power_loss",
            Self::RecordLost => "record_lost",
            Self::Hostile => "hostile",
            Self::NoStore => "no_store",
        }
    }
}

pub struct LabLog {
    record: RunRecord,
    writer: Arc<Mutex<RecordWriter>>,
    running: Mutex<BTreeSet<PeerId>>,
    voters: Mutex<BTreeMap<u16, [Vec<PeerId>; 2]>>,
    witnesses: Mutex<BTreeMap<u16, Vec<Vec<PeerId>>>>,
}

impl LabLog {
    pub(super) fn new(record: RunRecord, writer: Arc<Mutex<RecordWriter>>) -> Self {
        Self {
            record,
            writer,
            running: Mutex::default(),
            voters: Mutex::default(),
            witnesses: Mutex::default(),
        }
    }

    /// Once for each node and probe, as it first starts.
    pub fn member(&self, node: PeerId, member: RecordedMember) {
        self.running.lock().insert(node);
        self.note(Note::Member(node.to_string(), member));
    }

    pub fn fault(&self, node: PeerId, fault: FaultEvent) {
        match fault {
            FaultEvent::Up => self.running.lock().insert(node),
            FaultEvent::Down => self.running.lock().remove(&node),
            _ => false,
        };
        self.write_fault(node, fault.name(), self.record.clock(), None);
    }

    /// Any other fault, by its name in the scenario. A storm acts on the host that it hits.
    pub fn fault_for(&self, node: PeerId, kind: &str, for_s: f64) {
        let t = self.record.clock();
        self.write_fault(node, kind, t, Some(t + for_s.min(self.record.setup().train_s)));
    }

    /// The node's machine, whose own log ends at the run's time `t`, has turned out to be gone.
    pub fn lost(&self, node: PeerId, t: f64) {
        let t = t + self.writer.lock().zero_s().unwrap_or_default();
        [FaultEvent::Down, FaultEvent::DiskLost, FaultEvent::RecordLost]
            .iter()
            .for_each(|fault| self.write_fault(node, fault.name(), t, None));
    }

    fn write_fault(&self, node: PeerId, kind: &str, t: f64, until: Option<f64>) {
        let mut writer = self.writer.lock();
        let line = Line::Fault { node: node.to_string(), t, kind: kind.into(), until };
        writer.history(line.clone());
        writer.event(line);
    }

    /// As often as a council's leader says who its voters are. Saving is judged only while enough of them are well.
    pub fn voters(&self, council: u16, voters: &[PeerId]) {
        self.changing_voters(council, voters, &[]);
    }

    /// The same, for a council that needs enough of the `next` too, unless there are none.
    pub fn changing_voters(&self, council: u16, voters: &[PeerId], next: &[PeerId]) {
        let sets = [voters.to_vec(), next.to_vec()];
        if self.voters.lock().insert(council, sets.clone()).is_none_or(|before| before != sets) {
            let [voters, next] = sets.map(|set| set.iter().map(PeerId::to_string).collect());
            self.note(Note::Voters { council, voters, next });
        }
    }

    /// As often as a council's leader says who its witnesses are. Saving needs enough of them too.
    ///
    /// There are two lists while a change is under way, and each needs its quorum.
    pub fn witnesses(&self, council: u16, lists: &[Vec<PeerId>]) {
        if self.witnesses.lock().insert(council, lists.to_vec()).is_none_or(|before| before != lists) {
            let [witnesses, next] =
                [0, 1].map(|at| lists.get(at).into_iter().flatten().map(PeerId::to_string).collect());
            self.note(Note::Witnesses { council, witnesses, next });
        }
    }

    pub fn councils_stopped(&self, count: usize) {
        self.note(Note::CouncilsStopped(count));
    }

    /// The loss of the checkpoints that were gathered by the run's time `t`.
    pub fn score(&self, t: f64, bits_per_byte: f64) {
        self.writer.lock().note_at_run_time(t, Note::SavedBpb(finite(bits_per_byte)));
    }

    /// Tokens that `lab solo` has just trained on. It has no swarm, so no `step` lines count them.
    pub fn solo_tokens(&self, tokens: u64) {
        self.note(Note::SoloTokens(tokens));
    }

    pub fn experts_reset(&self, bits_per_byte: f64) {
        self.note(Note::ExpertsResetBpb(finite(bits_per_byte)));
    }

    /// The share of the experts that answered a call at the end.
    pub fn callable(&self, share: f64) {
        self.note(Note::CallableShare(share));
    }

    pub fn unplanned_exit(&self, node: PeerId, why: &str) {
        self.fault(node, FaultEvent::Down);
        self.note(Note::UnplannedExit(node.to_string(), why.into()));
    }

    pub fn void(&self, why: &str) {
        self.note(Note::Void(why.into()));
    }

    /// Call it just before stopping what still runs, whose calls in flight will never return.
    pub fn end(&self) {
        self.note(Note::End);
        let running = std::mem::take(&mut *self.running.lock());
        running.into_iter().for_each(|node| self.fault(node, FaultEvent::Down));
    }

    fn note(&self, note: Note) {
        self.writer.lock().note(self.record.clock(), note);
    }
}

/// JSON has no NaN, and a wrecked model must still show in the report as the worst of losses.
fn finite(loss: f64) -> f64 {
    loss.min(f32::MAX.into())
}
