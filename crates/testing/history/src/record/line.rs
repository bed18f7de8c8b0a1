//! One line of `history/*.jsonl`. Outside scripts rely on these names; see `docs/reference/promises.md`.

use hivemesh_ids::Version;
use hivemesh_world::Offence;
use serde::{Deserialize, Serialize};

/// A version as it is written: `[generation, epoch, step]`.
pub type VersionTuple = (u32, u32, u64);

pub fn stamp(version: Version) -> VersionTuple {
    (version.generation, version.epoch, version.step)
}

pub fn version((generation, epoch, step): VersionTuple) -> Version {
    Version { generation, epoch, step }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    Forward,
    Backward,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JoinOutcome {
    Ok,
    Failed,
    Excused,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "ev", rename_all = "snake_case")]
pub enum Line {
    Ask {
        client: String,
        node: String,
        part: String,
        op: Op,
        id: String,
        t: f64,
    },
    Call {
        client: String,
        node: String,
        part: String,
        op: Op,
        id: String,
        t0: f64,
        t1: f64,
        outcome: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        version: Option<VersionTuple>,
        #[serde(skip_serializing_if = "Option::is_none")]
        weights: Option<String>,
    },
    /// A client has downloaded a part's last save, or been told which version that is.
    Read {
        client: String,
        part: String,
        t: f64,
        version: VersionTuple,
        /// Only of a download.
        #[serde(skip_serializing_if = "Option::is_none")]
        weights: Option<String>,
    },
    Step {
        node: String,
        part: String,
        t: f64,
        parent: VersionTuple,
        version: VersionTuple,
        weights: String,
        /// Left out of the ledger.
        #[serde(skip_serializing_if = "Option::is_none")]
        gradients: Option<Vec<(String, VersionTuple)>>,
        #[serde(default)]
        visits: u64,
    },
    /// The push that belongs to the pull `id` carries a residual of gradients from as far back as `oldest`.
    Residual {
        part: String,
        t: f64,
        id: String,
        oldest: VersionTuple,
    },
    Own {
        node: String,
        part: String,
        t: f64,
        /// When its council's answer came, and it began to serve. `t` is when it asked.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        confirmed: Option<f64>,
        parent: Option<VersionTuple>,
        version: VersionTuple,
        weights: String,
    },
    /// The owner of `version` has stopped, because its council has replaced it.
    Deposed {
        part: String,
        t: f64,
        version: VersionTuple,
    },
    /// The part has no owner in the epoch that begins with `version`, because nobody has room for it.
    Vacated {
        part: String,
        t: f64,
        version: VersionTuple,
    },
    Stored {
        node: String,
        part: String,
        t: f64,
        version: VersionTuple,
        weights: String,
    },
    Saved {
        part: String,
        t: f64,
        version: VersionTuple,
        weights: String,
        holders: Vec<String>,
    },
    /// The swarm's own report that every copy of a saved version is gone.
    Lost {
        part: String,
        t: f64,
        lost: VersionTuple,
        resumed: Option<VersionTuple>,
    },
    Order {
        t: f64,
        kind: String,
        /// Absent for all parts.
        #[serde(skip_serializing_if = "Option::is_none")]
        part: Option<String>,
    },
    Lookup {
        client: String,
        t0: f64,
        t1: f64,
        hosts: Vec<String>,
    },
    Join(Join),
    Suspect(AccusationLine),
    Named {
        node: String,
        t: f64,
        suspect: String,
        offence: Offence,
    },
    Fault {
        node: String,
        t: f64,
        kind: String,
        /// When a fault that has no closing line of its own ceases to act.
        #[serde(skip_serializing_if = "Option::is_none")]
        until: Option<f64>,
    },
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub part: String,
    pub t0: f64,
    pub t1: f64,
    pub bootstrap: String,
    pub outcome: JoinOutcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
    /// The probe itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccusationLine {
    /// The accuser.
    pub node: String,
    pub t: f64,
    pub suspect: String,
    pub offence: Offence,
    pub evidence: String,
}

impl Line {
    pub fn retime(&mut self, change: impl Fn(f64) -> f64) {
        match self {
            Self::Call { t0, t1, .. } | Self::Lookup { t0, t1, .. } | Self::Join(Join { t0, t1, .. }) => {
                (*t0, *t1) = (change(*t0), change(*t1));
            }
            Self::Fault { t, until: later, .. } | Self::Own { t, confirmed: later, .. } => {
                (*t, *later) = (change(*t), later.map(&change))
            }
            Self::Ask { t, .. }
            | Self::Read { t, .. }
            | Self::Step { t, .. }
            | Self::Residual { t, .. }
            | Self::Deposed { t, .. }
            | Self::Vacated { t, .. }
            | Self::Stored { t, .. }
            | Self::Saved { t, .. }
            | Self::Order { t, .. }
            | Self::Named { t, .. }
            | Self::Suspect(AccusationLine { t, .. })
            | Self::Lost { t, .. } => *t = change(*t),
            Self::Unknown => {}
        }
    }
}
