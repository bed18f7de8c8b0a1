//! The leaders that a replica has followed, and whom the last was missing. If each new leader waited for its members
//! afresh, and one after another died before that wait was over, no dead member's parts would be run or repaired.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use crate::consensus::Configuration;
use crate::limits::MEMBER_AWAITED;
use crate::scheduler::SILENCES_MAX;

const KEPT_MAX: usize = 32;
/// So many leaders in this time show that they don't last.
const SHORT_TERMS_MIN: usize = 2;
const SHORT_TERMS_WITHIN: Duration = Duration::from_secs(30);
const REMEMBERED: Duration = Duration::from_secs(600);
/// After this long, a member that was silent may well be back.
const SILENCES_BELIEVED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct FormerLeaders {
    /// Each with when this replica heard of its successor, the latest first.
    leaders: VecDeque<(PeerId, Instant)>,
    /// From the last assignment, and when that came.
    silences: Option<(Vec<(PeerId, Duration)>, Instant)>,
}

impl FormerLeaders {
    pub fn note(&mut self, leader: PeerId, now: Instant) {
        self.leaders.truncate(KEPT_MAX - 1);
        self.leaders.push_front((leader, now));
    }

    pub fn note_silences(&mut self, silences: &[(PeerId, Duration)], now: Instant) {
        let bounded =
            silences.iter().take(SILENCES_MAX).map(|&(peer, time)| (peer, time.min(MEMBER_AWAITED)));
        self.silences = Some((bounded.collect(), now));
    }

    /// How long members have already been awaited. The `last` leader has been, since it was last heard from. While leaders don't last, so have those whose successors have taken
    /// their replicas away.
    pub fn missed(
        &self,
        configuration: &Configuration,
        last: Option<(PeerId, Instant)>,
        now: Instant,
    ) -> BTreeMap<PeerId, Duration> {
        let within =
            |time| self.leaders.iter().filter(move |&&(_, until)| now < until + time).map(|&(peer, _)| peer);
        let is_hurried = within(SHORT_TERMS_WITHIN).count() >= SHORT_TERMS_MIN;
        let removed = within(REMEMBERED)
            .filter(|&peer| is_hurried && configuration.replicas().all(|(_, one, _)| one != peer));
        let told = self.silences.iter().filter(|&&(_, when)| now < when + SILENCES_BELIEVED_FOR);
        // After a longer silence than an election takes, a partition may just have healed.
        let last =
            last.map(|(peer, heard)| (peer, now - heard)).filter(|&(_, silence)| silence < MEMBER_AWAITED);
        told.flat_map(|(silences, _)| silences.iter().copied())
            .chain(last)
            .chain(removed.map(|peer| (peer, MEMBER_AWAITED)))
            .collect()
    }
}
