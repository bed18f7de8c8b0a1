//! How many of this host's answers training goes without. No clock and no I/O.
//!
//! A step drops an answer that is refused or late, and an export drops none. So a host whose answers are dropped must
//! lose its rows in the saved model too. It first asks for fewer, which lowers its experts' saved biases. If that is
//! not enough, its councils take experts from it (`docs/internals/placement.md`).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_protocol::calls::RowOutcomes;

use crate::admission::CALLERS_MAX;

/// Of each member's counts. It is a few steps of `tiny`, and a round or two of `loom`.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// A member that reports nothing for this long has stopped training.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// Nobody's rows count for more than this many times the median member's, so one liar can't hide the rest.
const WEIGHT_MAX: f32 = 1.5;
/// Among many trainers each reports only a call or two, so leaving out more would hide true losses.
const LEFT_OUT_MAX: usize = 2;
/// With no report for this long, the counts say nothing of the present.
const FRESH_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct DroppedRows {
    members: BTreeMap<PeerId, Counts>,
    dropped_share: f32,
    heard: Option<Instant>,
}

struct Counts {
    sent: f32,
    dropped: f32,
    heard: Instant,
}

impl DroppedRows {
    pub fn note(&mut self, member: PeerId, outcomes: RowOutcomes, now: Instant) {
        if outcomes.sent() > 0 && (self.members.len() < CALLERS_MAX || self.members.contains_key(&member)) {
            let counts = self.members.entry(member).or_insert(Counts { sent: 0.0, dropped: 0.0, heard: now });
            counts.sent += outcomes.sent() as f32;
            counts.dropped += outcomes.dropped as f32;
            (counts.heard, self.heard) = (now, Some(now));
        }
    }

    /// Rows whose gradients the host has refused taught nothing either, though their answers were used.
    pub fn note_refused_gradients(&mut self, member: PeerId, rows: usize) {
        self.members.entry(member).and_modify(|counts| counts.dropped += rows as f32);
    }

    /// Call it about once a second, with the time since the last call.
    pub fn review(&mut self, now: Instant, elapsed: Duration) {
        let kept = 0.5f32.powf(elapsed.div_duration_f32(HALF_LIFE));
        self.members.retain(|_, counts| {
            (counts.sent, counts.dropped) = (kept * counts.sent, kept * counts.dropped);
            now < counts.heard + REMEMBERED_FOR
        });
        self.dropped_share = self.pooled_share();
    }

    /// The members that have dropped the most are left out, up to half of all. They may be lying, or have bad links themselves.
    fn pooled_share(&self) -> f32 {
        let mut sent = Vec::from_iter(self.members.values().map(|counts| counts.sent));
        sent.sort_by(f32::total_cmp);
        let Some(median) = sent.get(sent.len().saturating_sub(1) / 2) else { return 0.0 };
        let bounded = |counts: &Counts| {
            let sent = counts.sent.min(WEIGHT_MAX * median);
            (sent, sent * (counts.dropped / counts.sent).min(1.0))
        };
        let mut members = Vec::from_iter(self.members.values().map(bounded));
        members.sort_by(|(_, dropped), (_, other)| dropped.total_cmp(other));
        members.truncate(members.len() - LEFT_OUT_MAX.min(members.len() / 2));
        let (sent, dropped) = members.iter().fold((0.0, 0.0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        dropped / sent
    }

    /// The share of its rows that steps have lately gone without.
    pub fn dropped_share(&self) -> f32 {
        self.dropped_share
    }

    /// The same, unless trainers have stopped reporting.
    pub fn recent_share(&self, now: Instant) -> Option<f32> {
        self.heard.filter(|&heard| now < heard + FRESH_FOR).map(|_| self.dropped_share)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    struct Bench(DroppedRows, Instant);

    impl Bench {
        fn new() -> Self {
            Self(DroppedRows::default(), Instant::now())
        }

        /// Each second, each member reports so many rows used and dropped. Returns the share dropped at the end.
        fn run(&mut self, seconds: u32, members: &[(u32, u32)]) -> Option<f32> {
            for _ in 0..seconds {
                self.1 += SECOND;
                for (member, &(used, dropped)) in (0..).zip(members) {
                    self.0.note(PeerId([member; 32]), RowOutcomes { used, dropped }, self.1);
                }
                self.0.review(self.1, SECOND);
            }
            self.0.recent_share(self.1)
        }
    }

    #[test]
    fn the_share_follows_the_last_seconds_and_is_unknown_once_training_stops() {
        let mut bench = Bench::new();
        assert!((bench.run(20, &[(25, 75); 3]).unwrap() - 0.75).abs() < 0.001);
        assert!((bench.run(10, &[(100, 0); 3]).unwrap() - 0.18).abs() < 0.01);
        assert_eq!(bench.run(10, &[]), None);
    }

    #[test]
    fn two_trainers_of_four_whose_own_links_are_bad_cost_a_host_nothing() {
        assert_eq!(Bench::new().run(20, &[(100, 0), (100, 0), (50, 50), (40, 60)]), Some(0.0));
    }

    #[test]
    fn refused_gradients_count_as_dropped_rows() {
        let Bench(mut rows, now) = Bench::new();
        rows.note(PeerId([0; 32]), RowOutcomes { used: 85, dropped: 15 }, now);
        rows.note_refused_gradients(PeerId([0; 32]), 15);
        rows.review(now, SECOND);
        assert!((rows.dropped_share() - 0.3).abs() < 1e-6);
    }

    #[test]
    fn one_member_can_neither_take_a_hosts_rows_nor_hide_what_the_others_drop() {
        let mut bench = Bench::new();
        assert_eq!(bench.run(60, &[(100, 0), (0, u32::MAX)]), Some(0.0));
        assert_eq!(bench.0.dropped_share(), 0.0);
        assert!(Bench::new().run(60, &[(0, 100), (0, 100), (0, 100), (u32::MAX, 0)]) > Some(0.39));
    }

    /// Two are left out, however many report. See `journal/bugs/unproven-claims.md`.
    #[test]
    #[should_panic(expected = "three false reports count")]
    fn known_bug_three_trainers_of_seven_cannot_take_a_hosts_rows() {
        let share = |liars| Bench::new().run(60, &[vec![(100, 0); 4], vec![(0, 1000); liars]].concat());
        assert_eq!(share(2), Some(0.0));
        assert_eq!(share(3), Some(0.0), "three false reports count");
    }
}
