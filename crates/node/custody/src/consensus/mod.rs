//! Raft (Ongaro and Ousterhout, 2014) for voters whose disks may go back in time. Nothing here does I/O.
//!
//! `raft-rs` does the consensus, with PreVote, CheckQuorum, learners, joint consensus and leadership transfer.
//! [`RaftNode`] wraps its `RawNode`, and decides which messages it sees. `docs/custody.md` has the argument for
//! safety.
//!
//! # Where this departs from Raft
//!
//! Raft assumes stable storage. A volunteer's disk may be stale, empty or corrupt after a restart, and the node can't
//! tell. We assume that at most two voters of a council have forgotten something at one time.
//!
//! - **A larger quorum after restarts** (`quorum.rs`). Up to two voters that have not caught up since they started
//!   count for nothing.
//! - **Votes are held back** (`election.rs`) until they make such a quorum. A vote names the life of the candidate
//!   that asked, and nobody grants the same vote twice.
//! - **Probation** (`probation.rs`). The leader counts a restarted voter's acknowledgements only once it and a quorum
//!   have an entry that was appended after the restart.
//! - **A restarted voter of a configuration with under four voters** campaigns only after its caller has asked the
//!   swarm for a newer configuration. If it is the only voter, it also waits for the organiser's confirmation.
//! - **Beyond that bound** (`raft_node/doubt.rs`) a log can go back. A leader that can't rule that out says so in its
//!   first entry, and the state machine makes up for it.
//!
//! Round trips take up to a second, and the simulator must be able to replay a run.
//!
//! - **Election timeouts are staggered,** not random (`election.rs`).
//! - **A leader steps down** if it commits nothing for 30 s, even while a majority answers its heartbeats.
//!
//! A voter may lie. `crate::replica` checks its signatures, and this module sees to it that no message can crash a
//! node.
//!
//! - **Messages and configurations are our own types** (`message.rs`, `configuration.rs`), validated before the
//!   library sees them.
//! - **One message raises the term by a bounded amount,** and the state machine may veto a change of configuration.

#[cfg(any(test, feature = "hostile"))]
mod attack;
mod configuration;
mod election;
mod log;
mod log_file;
mod message;
mod probation;
mod quorum;
mod raft_node;
#[cfg(test)]
mod tests;

use hivemesh_ids::PeerId;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use configuration::{ConfChange, Configuration, ReplicaId, Role};
pub use election::ELECTION_TICKS;
pub use log::Comparison;
pub use log_file::{DiskWrite, PersistentState};
pub use message::{LogId, RaftMessage, StateDigest};
pub use quorum::{FORGETFUL_MAX, LogTrust, VOTERS_SAFE_MIN, is_met_after, shortfall as quorum_shortfall};
pub use raft_node::{Output, RaftNode};

/// The replicated state machine.
pub trait StateMachine: Clone + Serialize + DeserializeOwned {
    type Command: Serialize + DeserializeOwned;
    type Effect;

    /// Whether it has a command for [`Self::doubt`]. If not, the bound on forgetful voters is simply trusted.
    const DOUBTS: bool = false;

    /// It must give the same result on every replica, whatever the command.
    fn apply(&mut self, command: Self::Command, effects: &mut Vec<Self::Effect>);

    /// Whether a change of configuration may leave these as the voters. If not, the change is ignored.
    fn admits(&self, _voters: &[PeerId]) -> bool {
        true
    }

    /// The first command of a leader whose log may lack committed entries. `draw` is a random number.
    fn doubt(&self, _draw: u64) -> Option<Self::Command> {
        None
    }

    /// Whether this is such a command.
    fn is_doubt(_command: &Self::Command) -> bool {
        false
    }
}
