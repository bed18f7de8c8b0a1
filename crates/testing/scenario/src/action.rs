//! What the nemesis asks of whoever runs the machines.

use std::net::SocketAddr;
use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_links::{Access, Host, Internet};
use hivemesh_world::Attacks;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Starts a life of a node or a probe. If its last life is still leaving, that one is killed.
    Start(Host, Start),
    /// Ends a life, paused or not.
    Stop(Host, Ending, DiskLeft),
    Pause {
        host: Host,
        freeze_clock: bool,
    },
    Resume(Host),
    /// Changes a running machine's link, clock, processor or disk.
    Set(Host, Condition),
    /// Keeps a numbered copy of the disk as it is now, running or not, for [`DiskLeft::Stale`].
    CopyDisk(Host, u32),
    /// Damages every file on the disk, at places drawn from the seed given.
    CorruptDisk(Host, u64),
    /// Tells a storm client, started a little earlier, to begin.
    Storm(Host, Storm),
    /// Replaces the paths and partitions, for everyone.
    Internet(Internet),
    /// For the history: a fault of this kind acts on the host, from now for so long. Stops, starts and
    /// pauses are not announced; whoever carries them out knows better when they took effect.
    Announce {
        host: Host,
        kind: &'static str,
        lasts: Duration,
    },
}

impl Action {
    /// `None` for an action that concerns everyone.
    pub fn host(&self) -> Option<Host> {
        match *self {
            Self::Start(host, _)
            | Self::Stop(host, ..)
            | Self::Pause { host, .. }
            | Self::Resume(host)
            | Self::Set(host, _)
            | Self::CopyDisk(host, _)
            | Self::CorruptDisk(host, _)
            | Self::Storm(host, _)
            | Self::Announce { host, .. } => Some(host),
            Self::Internet(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// Counts from 0. Only the first life of host 0 founds the run.
    pub life: u32,
    pub condition: Condition,
    /// The nodes that its invite names, and their addresses.
    pub invited_by: Vec<(Host, SocketAddr)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Kill,
    /// Also drops what was not synced.
    PowerLoss,
    /// The node saves and hands over first.
    Leave,
}

/// The disk that the node will find when it restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskLeft {
    Own,
    Stale(u32),
    Empty,
}

/// The state of one machine, which its node is never told. It outlasts a restart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub access: Access,
    /// Added to the calendar.
    pub clock_offset_s: f64,
    pub clock_drift_ppm: f64,
    /// The processor's speed; 1 is full speed.
    pub cpu_factor: f64,
    /// Added to every sync.
    pub fsync: Duration,
    pub disk_full: bool,
    #[serde(default)]
    pub attacks: Attacks,
}

impl Condition {
    pub fn healthy(access: Access) -> Self {
        Self {
            access,
            clock_offset_s: 0.0,
            clock_drift_ppm: 0.0,
            cpu_factor: 1.0,
            fsync: Duration::ZERO,
            disk_full: false,
            attacks: Attacks::default(),
        }
    }
}

/// One client's share of a storm. It goes on until the client is stopped, or `length` is over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Storm {
    /// Each expert, and the bytes a second that this client's calls to it add up to.
    pub targets: Vec<(PartId, f64)>,
    pub rows: usize,
    pub length: Duration,
}
