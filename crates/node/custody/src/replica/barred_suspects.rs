//! A replica neither follows nor votes for a named suspect, unless the council can't elect anybody else.
//!
//! That happens when it has no voter to spare and the suspect's log is the longest: the others won't vote for the
//! suspect, and it can't vote for them. Leading for a moment lets it even out the logs and hand over.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use crate::limits::VOTER_HEARD_WITHIN;

/// The bar is lifted after this long without a leader, by when every other voter has campaigned.
const LIFTED_AFTER: Duration = VOTER_HEARD_WITHIN;
/// It falls again once a suspect has led for this long.
const LEAD_MAX: Duration = Duration::from_secs(20);

pub struct BarredSuspects {
    pub named: BTreeSet<PeerId>,
    /// When the council last had a leader that needed no exception, or a suspect's turn ended.
    led: Instant,
    suspect_leads_since: Option<Instant>,
}

impl BarredSuspects {
    pub fn new(now: Instant) -> Self {
        Self { named: BTreeSet::new(), led: now, suspect_leads_since: None }
    }

    pub fn bars(&self, peer: PeerId, now: Instant) -> bool {
        self.named.contains(&peer) && now < self.led + LIFTED_AFTER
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
