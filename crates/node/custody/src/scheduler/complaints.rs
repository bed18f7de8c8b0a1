//! Trainers' complaints that a shard's owner answers none of their pulls. Such an owner reports to its leader like any
//! other, while the shard learns nothing and newcomers can't begin.
//!
//! Its link may only be overloaded, so nobody is accused. It is given no shards for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use super::Scheduler;
use super::members::MemberTable;
use crate::limits::MEMBERS_MAX;
use crate::state_machine::CouncilState;

/// Trainers repeat theirs twice in this time. An owner must have had the shard for as long, or they may be of the last.
const COUNTED_FOR: Duration = Duration::from_secs(75);
/// A shard that anybody trains is saved sooner than this.
const UNSAVED_MAX: Duration = Duration::from_secs(120);
/// So that no one member can take anything from another by force.
const COMPLAINERS_MIN: usize = 2;
/// A run may have only one trainer. So once it has complained for this long of a shard that learns nothing, the owner is
/// asked to hand the shard over, which loses no work.
const LONE_HEARD_AFTER: Duration = Duration::from_secs(120);
const SHUNNED_FOR: Duration = Duration::from_secs(3600);
/// An owner that has not handed a shard over in this time loses it as if it had died.
const HANDOVER_AWAITED: Duration = Duration::from_secs(45);
/// At most one in this many members is shunned, so that an overloaded swarm still has hosts for its shards.
const SHUNNED_ONE_IN: usize = 4;

#[derive(Default)]
pub struct Complaints {
    /// For each shard: its epoch, when the first complaint in that epoch came, and each member's last.
    heard: BTreeMap<PartId, (u32, Duration, BTreeMap<PeerId, Duration>)>,
    /// Since when.
    shunned: BTreeMap<PeerId, Duration>,
}

impl MemberTable {
    pub fn is_shunned(&self, peer: PeerId) -> bool {
        self.complaints.shunned.get(&peer).is_some_and(|&since| self.now < since + SHUNNED_FOR)
    }

    /// Whether the shard is to be taken from this owner without its help.
    pub fn withholds(&self, peer: PeerId, part: PartId, epoch: u32) -> bool {
        let is_overdue = |&since: &Duration| self.now >= since + HANDOVER_AWAITED;
        self.is_shunned(peer)
            && self.complaints.shunned.get(&peer).is_some_and(is_overdue)
            && self.complainers(part, epoch) >= COMPLAINERS_MIN
    }

    fn complainers(&self, part: PartId, epoch: u32) -> usize {
        let heard = self.complaints.heard.get(&part).filter(|one| one.0 == epoch);
        heard.map_or(0, |(.., by)| by.values().filter(|&&when| self.now < when + COUNTED_FOR).count())
    }
}

impl Scheduler {
    /// A few trainers on slow links always lack something. So they are believed only of a shard that has stopped learning,
    /// or if half of the council's own members are among them. Returns the owner, if it is now shunned.
    pub fn hear_complaint(
        &mut self,
        council_state: &CouncilState,
        (member, part): (PeerId, PartId),
        unsaved_for: Duration,
    ) -> Option<PeerId> {
        let is_served = self.layout.is_shard(part) && self.owners.is_running(part);
        let record = council_state.records.get(&part).filter(|_| is_served)?;
        let (owner, now) = (record.owner?.peer, self.members.now);
        let members = BTreeSet::from_iter(self.members.available().map(|(peer, _)| peer));
        let Complaints { heard, shunned } = &mut self.members.complaints;
        shunned.retain(|_, since| now < *since + SHUNNED_FOR);
        let is_current = |(epoch, _, by): &(u32, Duration, BTreeMap<PeerId, Duration>)| {
            *epoch == record.epoch && by.values().any(|&when| now < when + COUNTED_FOR)
        };
        let (epoch, first, mut by) =
            heard.remove(&part).filter(is_current).unwrap_or((record.epoch, now, BTreeMap::new()));
        by.retain(|_, when| now < *when + COUNTED_FOR);
        if by.len() < MEMBERS_MAX || members.contains(&member) {
            by.insert(member, now);
        }
        let (complainers, are_many, shunned) = (by.len(), do_many_complain(&by, &members), shunned.len());
        heard.insert(part, (epoch, first, by));
        let is_lone = complainers < COMPLAINERS_MIN;
        let heard_after = if is_lone { LONE_HEARD_AFTER } else { COUNTED_FOR / 2 };
        if now < first + heard_after || self.members.is_shunned(owner) {
            return None;
        }
        let is_believed = unsaved_for >= UNSAVED_MAX || are_many;
        (is_believed && shunned < members.len().div_ceil(SHUNNED_ONE_IN)).then(|| {
            self.members.complaints.shunned.insert(owner, now);
            owner
        })
    }
}

/// Any trainer may complain, but only the council's `members` are counted. They are a fair sample of the swarm, whose
/// slowest few in a hundred may outnumber them.
pub fn do_many_complain<T>(complainers: &BTreeMap<PeerId, T>, members: &BTreeSet<PeerId>) -> bool {
    let counted = members.iter().filter(|member| complainers.contains_key(member)).count();
    counted >= COMPLAINERS_MIN && 2 * counted >= members.len()
}

#[test]
fn the_slowest_fifth_of_a_large_swarm_are_not_taken_for_half_of_a_council() {
    let council = BTreeSet::from_iter((0..25).map(|id| PeerId([id; 32])));
    let one_in = |step| BTreeMap::from_iter((0..250).step_by(step).map(|id| (PeerId([id; 32]), ())));
    assert_eq!([5, 2].map(|step| do_many_complain(&one_in(step), &council)), [false, true]);
}
