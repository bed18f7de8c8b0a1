//! The quorum rule. It is Raft's majority, after discounting the voters that may have forgotten something.

use serde::{Deserialize, Serialize};

use super::{ConfChange, Configuration, ReplicaId};

/// We assume that at most this many of a council's voters have stale, corrupt or empty disks at one time.
pub const FORGETFUL_MAX: usize = 2;
/// The smallest council in which every majority outnumbers the forgetful voters.
pub const VOTERS_SAFE_MIN: usize = 2 * FORGETFUL_MAX;

/// How far a voter can trust its own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LogTrust {
    /// It has caught up with a leader since it last started.
    Sure,
    /// It has read a log from disk, but can't tell whether that is the last one that it wrote.
    Unsure,
    /// It has no log, so it is certainly one of those that have forgotten.
    Blank,
}

/// Whether the voters who `agree` are certain to include a majority that has forgotten nothing. In a joint
/// configuration that must hold in both sets of voters.
pub fn is_met(configuration: &Configuration, agree: impl Fn(ReplicaId) -> Option<LogTrust>) -> bool {
    configuration.voter_sets().iter().all(|voters| {
        let count = |log_trust| voters.iter().filter(|&&replica| agree(replica) == Some(log_trust)).count();
        let (sure, unsure, blank) = (count(LogTrust::Sure), count(LogTrust::Unsure), count(LogTrust::Blank));
        let majority = voters.len() / 2 + 1;
        let reliable = sure + unsure.saturating_sub(FORGETFUL_MAX.saturating_sub(blank));
        // A small council can't spare two voters. But if all of them agree, then for each past decision one of them
        // remembers it.
        let unanimous = sure + unsure + blank == voters.len() && blank < majority;
        reliable >= majority || unanimous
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

/// Whether the sure ones among those who `agree` meet every majority. Then one of them has each committed entry,
/// however many others have forgotten.
pub fn is_firm(configuration: &Configuration, agree: impl Fn(ReplicaId) -> Option<LogTrust>) -> bool {
    configuration.voter_sets().iter().all(|voters| {
        2 * voters.iter().filter(|&&replica| agree(replica) == Some(LogTrust::Sure)).count() >= voters.len()
    })
}

/// How many absent voters must come back, with the trust `returning`, to make a quorum. `None` if all of them
/// wouldn't.
pub fn shortfall(
    configuration: &Configuration,
    present: impl Fn(ReplicaId) -> Option<LogTrust>,
    returning: LogTrust,
) -> Option<usize> {
    let mut absent: Vec<ReplicaId> = configuration
        .voters()
        .map(|(replica, _)| replica)
        .filter(|&replica| present(replica).is_none())
        .collect();
    // In a joint configuration, voters that are in both sets help the most.
    absent.sort_by_key(|replica| !configuration.voter_sets().iter().all(|voters| voters.contains(replica)));
    (0..=absent.len()).find(|&count| {
        is_met(configuration, |replica| {
            present(replica).or(absent[..count].contains(&replica).then_some(returning))
        })
    })
}

#[cfg(test)]
mod tests {
    use hivemesh_ids::PeerId;

    use super::*;

    /// One letter a voter: sure, unsure, blank, or not agreeing.
    fn met(voters: &str) -> bool {
        let change = |configuration: Configuration, conf_change| {
            configuration.enter_joint(&conf_change).unwrap().0.leave_joint().unwrap().0
        };
        let add_learners = (2..=voters.len() as u8).map(|replica| PeerId([replica; 32])).collect();
        let configuration = change(
            Configuration::of_founder(PeerId([1; 32])),
            ConfChange { add_learners, ..ConfChange::default() },
        );
        let configuration = change(
            configuration,
            ConfChange { promote: (2..=voters.len() as u64).collect(), ..ConfChange::default() },
        );
        is_met(&configuration, |replica| match voters.as_bytes()[replica as usize - 1] {
            b'S' => Some(LogTrust::Sure),
            b'U' => Some(LogTrust::Unsure),
            b'B' => Some(LogTrust::Blank),
            _ => None,
        })
    }

    #[test]
    fn two_unsure_voters_count_for_nothing() {
        assert!(met("SSSSS----"));
        assert!(!met("SSSSUU---"));
        assert!(met("SSSSUUU--"));
    }

    #[test]
    fn after_a_blackout_it_takes_a_majority_and_two_more() {
        assert!(!met("UUUUUU---"));
        assert!(met("UUUUUUU--"));
        assert!(met("UUUUUBB--"));
        assert!(!met("UUUUBBBBB"));
    }

    #[test]
    fn a_small_council_needs_everyone_after_a_blackout() {
        assert!(!met("UUU-"));
        assert!(met("UUBB"));
        assert!(met("UUU"));
        assert!(!met("UBB"));
    }
}
