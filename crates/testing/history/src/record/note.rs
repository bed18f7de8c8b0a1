//! One line of `ledger/*.notes.jsonl`: what the report needs and the promises don't.

use hivemesh_world::Readings;
use serde::{Deserialize, Serialize};

use super::line::VersionTuple;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordedRole {
    /// A volunteer that hosts and trains.
    Trainer,
    /// A volunteer that only hosts.
    Host,
    Probe,
    JoinProbe,
    Storm,
}

impl RecordedRole {
    pub fn is_volunteer(self) -> bool {
        matches!(self, Self::Trainer | Self::Host)
    }
}

/// What the lab knows about a node, and the node doesn't.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordedMember {
    pub role: RecordedRole,
    pub behind_nat: bool,
    pub up_mbps: f64,
    pub down_mbps: Option<f64>,
}

impl RecordedMember {
    pub fn narrower_mbps(&self) -> f64 {
        self.down_mbps.map_or(self.up_mbps, |down| down.min(self.up_mbps))
    }
}

/// A process's memory now and at its peak, and its processor time since it started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub rss_mb: f64,
    #[serde(default)]
    pub peak_rss_mb: f64,
    pub cpu_s: f64,
}

/// An export from the swarm, after the run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Exported {
    /// The others were never saved, and have their initial weights.
    pub parts_saved: usize,
    pub attempts: u32,
    pub took_s: f64,
    pub peak_rss_mb: Option<f64>,
}

/// What one process did in the `over_s` seconds that end at the note's time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub node: String,
    pub over_s: f64,
    pub meter: Readings,
    /// Its `cpu_s` is for these seconds alone.
    pub usage: Option<Usage>,
    /// The longest that any trunk shard has gone without this trainer's gradient.
    pub trunk_gap_s: f64,
}

/// A point of the swarm's own held-out curve, as one node saw it. It may yet gain scorers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LivePoint {
    /// Names the point, which is `age_s` older than the note.
    pub unix_s: u64,
    pub age_s: f64,
    pub tokens: u64,
    pub bits_per_byte: f64,
    pub scorers: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    Member(String, RecordedMember),
    Sample(Sample),
    /// One trainer's visits to each expert since its last such note.
    Visits(Vec<u64>),
    /// An owner's first answer of an epoch.
    Answered(String, VersionTuple),
    /// A council's voters by its leader's word, when they have changed.
    Voters {
        council: u16,
        voters: Vec<String>,
        /// Those of a change that is under way.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        next: Vec<String>,
    },
    SoloTokens(u64),
    SavedBpb(f64),
    LiveBpb(LivePoint),
    ExpertsResetBpb(f64),
    Witnesses {
        council: u16,
        witnesses: Vec<String>,
        /// Those of a change that is under way.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        next: Vec<String>,
    },
    CallableShare(f64),
    /// How many councils confirmed nothing when they were asked, at the end.
    CouncilsStopped(usize),
    Exported(Exported),
    UnplannedExit(String, String),
    Void(String),
    End,
}

/// A note and its time.
pub type TimedNote = (f64, Note);
