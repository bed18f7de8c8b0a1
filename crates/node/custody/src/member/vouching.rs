//! What a replica tells a leader that misses members whom it still hears (`journal/bugs/a-half-deaf-leader.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;

use crate::scheduler::VOUCHED_WITHIN;

/// For so long a voter vouches for a member to only one leader, or any member could keep the lead moving by ignoring each.
const VOUCHED_TO_ONE_FOR: Duration = Duration::from_secs(3600);

/// To which leader of a council a replica has vouched for each member, and when it began to.
#[derive(Default)]
pub struct Vouching(BTreeMap<(u16, PeerId), (Option<PeerId>, Duration)>);

impl Vouching {
    /// Of the members that a council's leader misses, keeps those that it is to be told are still heard.
    pub fn keep_heard(
        &mut self,
        missed: &mut Vec<PeerId>,
        (council, leader): (u16, Option<PeerId>),
        is_heard_within: impl Fn(PeerId, Duration) -> bool,
        now: Duration,
    ) {
        self.0.retain(|_, (_, since)| now < *since + VOUCHED_TO_ONE_FOR);
        missed.retain(|&member| {
            is_heard_within(member, VOUCHED_WITHIN)
                && self.0.entry((council, member)).or_insert((leader, now)).0 == leader
        });
    }
}

#[test]
fn a_member_that_ignores_one_leader_after_another_is_vouched_for_once_an_hour() {
    let (mut vouching, [member, first, second]) = (Vouching::default(), [1, 2, 3].map(|id| PeerId([id; 32])));
    let is_vouched = |(leader, now_s)| {
        let mut missed = vec![member];
        vouching.keep_heard(&mut missed, (0, Some(leader)), |_, _| true, Duration::from_secs(now_s));
        missed == [member]
    };
    assert_eq!(
        [(first, 0), (first, 2), (second, 40), (second, 3600)].map(is_vouched),
        [true, true, false, true]
    );
}
