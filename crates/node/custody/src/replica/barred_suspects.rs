//! A replica neither follows nor votes for a named suspect, unless the council can't elect anybody else.
//!
//! That happens when it has no voter to spare and the suspect's log is the longest: the others won't vote for the
//! suspect, and it can't vote for them. Leading for a moment lets it even out the logs and hand over.
//!
//! A leader that a follower has [unseated](super::neglect) is refused votes in the same way, but is followed if it wins.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

/// The bar is lifted after this long without a leader, by when every other voter has campaigned.
const LIFTED_AFTER: Duration = Duration::from_secs(20);
/// It falls again once a suspect has led for this long.
const LEAD_MAX: Duration = Duration::from_secs(20);
const UNSEATED_FOR: Duration = Duration::from_secs(3600);
/// In that time, and each by another voter. So a liar's own notices can't use them up, and followers who are wrong cost little.
const UNSEATED_MAX: usize = 2;

pub struct BarredSuspects {
    pub named: BTreeSet<PeerId>,
    /// When the council last had a leader that needed no exception, or a suspect's turn ended.
    led: Instant,
    suspect_leads_since: Option<Instant>,
    /// Each leader, by whom, and when.
    unseated: Vec<(PeerId, PeerId, Instant)>,
}

impl BarredSuspects {
    pub fn new(now: Instant) -> Self {
        Self { named: BTreeSet::new(), led: now, suspect_leads_since: None, unseated: Vec::new() }
    }

    pub fn bars(&self, peer: PeerId, now: Instant) -> bool {
        self.named.contains(&peer) && now < self.led + LIFTED_AFTER
    }

    pub fn unseated(&self, now: Instant) -> impl Iterator<Item = PeerId> {
        self.unseated.iter().filter(move |&&(.., when)| now < when + UNSEATED_FOR).map(|&(leader, ..)| leader)
    }

    pub fn refuses_vote(&self, peer: PeerId, now: Instant) -> bool {
        self.unseated(now).any(|leader| leader == peer) && now < self.led + LIFTED_AFTER
    }

    /// Returns whether that is allowed. A neglect that `is_seen` here, and that no other member could have feigned, always is.
    pub fn unseat(&mut self, leader: PeerId, by: PeerId, is_seen: bool, now: Instant) -> bool {
        self.unseated.retain(|&(.., when)| now < when + UNSEATED_FOR);
        let is_repeat = |&(earlier, earlier_by, when): &(PeerId, PeerId, Instant)| {
            by == earlier_by || (leader == earlier && now < when + LIFTED_AFTER)
        };
        let is_in_quota = self.unseated.len() < UNSEATED_MAX && !self.unseated.iter().any(is_repeat);
        let is_new = self.unseated(now).all(|earlier| earlier != leader);
        let is_allowed = by != leader && (is_in_quota || is_seen && is_new);
        self.unseated.extend(is_allowed.then_some((leader, by, now)));
        is_allowed
    }

    pub fn hear_leader(&mut self, leader: PeerId, now: Instant) {
        if !self.named.contains(&leader) || now >= *self.suspect_leads_since.get_or_insert(now) + LEAD_MAX {
            self.note_led(now);
        }
    }

    pub fn note_led(&mut self, now: Instant) {
        (self.led, self.suspect_leads_since) = (now, None);
    }
}

#[test]
fn a_suspect_leads_only_for_want_of_another_and_not_for_long() {
    let (start, suspect) =
        (hivemesh_testbed::run(0, async |bed| bed.machine().boot().0.now()), PeerId([1; 32]));
    let at = |seconds| start + Duration::from_secs(seconds);
    let mut suspects = BarredSuspects { named: [suspect].into(), ..BarredSuspects::new(start) };
    suspects.hear_leader(PeerId([2; 32]), at(100));
    assert!(suspects.bars(suspect, at(119)) && !suspects.bars(suspect, at(120)));

    (200..220).for_each(|second| suspects.hear_leader(suspect, at(second)));
    assert!(!suspects.bars(suspect, at(220)));
    suspects.hear_leader(suspect, at(220));
    assert!(suspects.bars(suspect, at(221)));
}
