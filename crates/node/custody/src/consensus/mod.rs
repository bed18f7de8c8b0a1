//! Raft (Ongaro and Ousterhout, 2014) for voters whose disks may go back in time. Nothing here does I/O.
//!
//! `raft-rs` does the consensus, with PreVote, CheckQuorum, learners, joint consensus and leadership transfer.
//! [`RaftNode`] wraps its `RawNode`, and decides which messages it sees. `docs/internals/custody.md` has the argument for
//! safety.
//!
//! # Where this departs from Raft
//!
//! Raft assumes stable storage. A volunteer's disk may be stale, empty or corrupt after a restart, and the node can't
//! tell. So Raft relies on no disk here, and any number of voters may forget.
//!
//! - **Only sure voters count** (`quorum.rs`): those that have caught up since they started. Without a majority of them
//!   there is no leader, and `crate::witness` restarts the council in a new era, as a new Raft group.
//! - **Votes are held back** (`election.rs`) until they make such a quorum. A vote names the life of the candidate
//!   that asked, and nobody grants the same vote twice.
//! - **Probation** (`probation.rs`). The leader counts a restarted voter's acknowledgements only once it and a quorum
//!   have an entry that was appended after the restart.
//! - **Only a replica's last life counts** (`admissions.rs`), even if an earlier one still runs on another computer.
//! - **A log begins at its last confirmed state** (`log.rs`), and that is the only Raft snapshot that is ever sent.
//!
//! Round trips take up to a second, and the simulator must be able to replay a run.
//!
//! - **Election timeouts are staggered,** not random (`election.rs`).
//! - **A leader steps down** if it commits nothing for 30 s, even while a majority answers its heartbeats. So does one
//!   whose disk is far slower than theirs (`disk_lag.rs`).
//!
//! A voter may lie. `crate::replica` checks its signatures, and this module sees to it that no message can crash a
//! node.
//!
//! - **Messages and configurations are our own types** (`message.rs`, `configuration.rs`), validated before the
//!   library sees them.
//! - **One message raises the term by a bounded amount,** and the state machine may veto a change of configuration.

mod admissions;
#[cfg(any(test, feature = "hostile"))]
mod attack;
mod configuration;
mod disk_lag;
mod election;
mod log;
mod log_file;
mod message;
mod probation;
mod quorum;
mod raft_node;
#[cfg(test)]
#[path = "../../tests/unit/consensus/mod.rs"]
mod tests;

use hivemesh_ids::PeerId;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use admissions::Admissions;
pub use configuration::{ConfChange, Configuration, ReplicaId, Role, era_of, era_start};
pub use log_file::{AppliedState, Base, DiskWrite, LogTail, PersistentState, frame, take_frame};
pub use message::{LogId, RaftMessage, StateDigest};
pub use quorum::{LogTrust, is_met_after};
pub use raft_node::{Output, RaftNode};

/// The replicated state machine.
pub trait StateMachine: Clone + Serialize + DeserializeOwned {
    type Command: Serialize + DeserializeOwned;
    type Effect;

    /// Why a replica believes the state with which its log begins. It is kept and sent with that.
    type Basis: Clone + std::fmt::Debug + Default + Serialize + DeserializeOwned;

    /// Whether a state with this basis may be shown to others.
    fn is_confirmed(basis: &Self::Basis) -> bool;

    /// It must give the same result on every replica, whatever the command.
    fn apply(&mut self, command: Self::Command, effects: &mut Vec<Self::Effect>);

    /// Whether a change of configuration may leave these as the voters. If not, the change is ignored.
    fn admits(&self, _voters: &[PeerId]) -> bool {
        true
    }

    /// Reads the first frame of a log that a release without witnesses wrote.
    fn read_unmarked(_frame: &[u8]) -> Option<PersistentState<Self>> {
        None
    }
}
