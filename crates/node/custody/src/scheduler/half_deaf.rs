//! A leader that has stopped hearing owners whom its voters still hear hands over the lead, and deposes nobody
//! (`journal/bugs/a-half-deaf-leader.md`).

use std::collections::BTreeSet;
use std::time::Duration;

use hivemesh_ids::PeerId;

use super::members::MemberTable;
use crate::limits::{MEMBER_CONGESTED, MEMBER_DEAD};

/// A voter vouches for a member that it has heard within this time.
pub const VOUCHED_WITHIN: Duration = Duration::from_secs(3);
/// Only reports that come when the owner has been silent for this long count. Earlier ones may vouch for the dead.
const VOUCHED_FROM: Duration = MEMBER_DEAD.saturating_sub(Duration::from_secs(1));
/// It takes so many voters for an owner, so that no one liar among them can move the lead. So many owners move it at once, and
/// one does when it would otherwise be deposed.
const AGREEING_MIN: usize = 2;
/// A younger leader deposes them, so that the lead doesn't go round for ever where every voter misses somebody.
const TENURE_MIN: Duration = Duration::from_secs(30);
/// How long the owners are awaited while the lead is handed over.
const HANDOVER_AWAITED: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct HalfDeaf {
    /// The owners that only this leader misses.
    missed: BTreeSet<PeerId>,
    /// The voters that hear them, and since when they have been known. This is tried once in a term.
    relief: Option<(Vec<PeerId>, Duration)>,
}

impl HalfDeaf {
    pub fn observe(&mut self, owners: &BTreeSet<PeerId>, voters: &[PeerId], members: &MemberTable) {
        let hears = |voter: PeerId, owner: PeerId| {
            members.silence(voter) + VOUCHED_FROM <= members.silence(owner)
                && members.live(voter).is_some_and(|report| report.still_heard.contains(&owner))
        };
        let is_missed = |&owner: &PeerId| {
            members.silence(owner) < MEMBER_CONGESTED
                && voters.iter().filter(|&&voter| hears(voter, owner)).count() >= AGREEING_MIN
        };
        if self.relief.is_some() || members.now < TENURE_MIN {
            return;
        }
        self.missed.retain(|&owner| members.silence(owner) >= VOUCHED_FROM);
        self.missed.extend(owners.iter().copied().filter(is_missed));
        let is_due = |&owner: &PeerId| members.is_dead(owner) && members.silence(owner) < MEMBER_CONGESTED;
        if self.missed.len() >= AGREEING_MIN || self.missed.iter().any(is_due) {
            let heard_by = |&voter: &PeerId| self.missed.iter().filter(|&&owner| hears(voter, owner)).count();
            let mut able = Vec::from_iter(voters.iter().copied().filter(|voter| heard_by(voter) > 0));
            able.sort_by_key(|voter| std::cmp::Reverse(heard_by(voter)));
            self.relief = Some((able, members.now));
        }
    }

    /// The voters that could take over, the best first. While there are any, no owner is deposed.
    pub fn successors(&self, now: Duration) -> &[PeerId] {
        let relief = self.relief.as_ref().filter(|(_, since)| now < *since + HANDOVER_AWAITED);
        relief.map_or(&[], |(voters, _)| voters)
    }
}
