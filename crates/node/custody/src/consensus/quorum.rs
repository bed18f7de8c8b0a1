//! The quorum rule. It is Raft's majority, of the voters that can't have forgotten anything.

use serde::{Deserialize, Serialize};

use super::{ConfChange, Configuration, ReplicaId};

/// How far a voter can trust its own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogTrust {
    /// It has caught up with a leader since it last started, or has begun the log itself.
    Sure,
    /// It can't tell whether what it has read from disk, if anything, is the last that it wrote.
    Unsure,
}

/// Whether the sure ones among the voters who `agree` are a majority. In a joint configuration that must hold in both sets
/// of voters.
pub fn is_met(configuration: &Configuration, agree: impl Fn(ReplicaId) -> Option<LogTrust>) -> bool {
    configuration.voter_sets().iter().all(|voters| {
        2 * voters.iter().filter(|&&replica| agree(replica) == Some(LogTrust::Sure)).count() > voters.len()
    })
}

/// Whether the voters who `agree` would be a quorum of the joint configuration that `conf_change` begins.
pub fn is_met_after(
    configuration: &Configuration,
    conf_change: &ConfChange,
    agree: impl Fn(ReplicaId) -> Option<LogTrust>,
) -> bool {
    configuration.enter_joint(conf_change).is_some_and(|(joint, _)| is_met(&joint, agree))
}
