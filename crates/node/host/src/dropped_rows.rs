//! How many of this host's answers training goes without, and what the host does about it. No clock and no I/O.
//!
//! A step drops an answer that is refused or late, and an export drops none. So a host whose answers are dropped must
//! lose its rows in the saved model too. It first asks for fewer, which lowers its experts' saved biases. If that is
//! not enough, it asks its councils for fewer experts (`journal/bug-slow-hosts-experts.md`).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_protocol::calls::RowOutcomes;

use crate::admission::CALLERS_MAX;

/// Of each member's counts. It is a few steps of `tiny`, and a round or two of `loom`.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// A member that reports nothing for this long has stopped training.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// Nobody's rows count for more than this many times the median member's, as with gradients.
const WEIGHT_MAX: f32 = 3.0;
/// Experts must learn from three quarters of their rows. This leaves slack for gradients that never arrive, and
/// for the member that is left out of the count.
const DROPPED_SHARE_MAX: f32 = 0.15;
/// A host bears more than that for this long before it gives experts up, so that a pause or a burst moves none.
const BORNE_FOR: Duration = Duration::from_secs(20);
const GOOD_SECONDS_PER_BAD: u32 = 2;
/// With no report for this long, the counts say nothing of the present.
const FRESH_FOR: Duration = Duration::from_secs(10);
/// A host that drops too many no longer doubles its share of experts in this time. Only trying shows what it can serve.
const SHARE_DOUBLES_IN: Duration = Duration::from_secs(300);
/// A trial costs an expert half a minute of learning. So each cut after the first delays the next trial by that time
/// again, up to so many.
const CUTS_MAX: u32 = 7;
/// With smaller cuts, a host that is a little too slow takes many minutes to get in time.
const KEPT_MAX: f32 = 0.5;
const EXPERT_SHARE_MIN: f32 = 1.0 / 256.0;

pub struct DroppedRows {
    members: BTreeMap<PeerId, Counts>,
    dropped_share: f32,
    too_many_for: Duration,
    expert_share: f32,
    /// How often that has been cut since it was last whole, and for how long it may not yet grow.
    cuts: u32,
    held_for: Duration,
}

struct Counts {
    sent: f32,
    dropped: f32,
    heard: Instant,
}

impl Default for DroppedRows {
    fn default() -> Self {
        Self {
            members: BTreeMap::new(),
            dropped_share: 0.0,
            too_many_for: Duration::ZERO,
            expert_share: 1.0,
            cuts: 0,
            held_for: Duration::ZERO,
        }
    }
}

impl DroppedRows {
    pub fn note(&mut self, member: PeerId, outcomes: RowOutcomes, now: Instant) {
        if outcomes.sent() > 0 && (self.members.len() < CALLERS_MAX || self.members.contains_key(&member)) {
            let counts = self.members.entry(member).or_insert(Counts { sent: 0.0, dropped: 0.0, heard: now });
            counts.sent += outcomes.sent() as f32;
            counts.dropped += outcomes.dropped as f32;
            counts.heard = now;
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

        let is_fresh = self.members.values().any(|counts| now < counts.heard + FRESH_FOR);
        if is_fresh && self.dropped_share > DROPPED_SHARE_MAX {
            self.too_many_for += elapsed;
        } else {
            // A host that has asked for fewer rows has good moments, which mustn't wipe out the bad ones.
            self.too_many_for = self.too_many_for.saturating_sub(elapsed / GOOD_SECONDS_PER_BAD);
            self.expert_share *=
                elapsed.saturating_sub(self.held_for).div_duration_f32(SHARE_DOUBLES_IN).exp2();
            self.held_for = self.held_for.saturating_sub(elapsed);
        }
        if self.too_many_for >= BORNE_FOR {
            self.too_many_for = Duration::ZERO;
            self.cuts = if self.expert_share < 1.0 { CUTS_MAX.min(self.cuts + 1) } else { 1 };
            self.held_for = SHARE_DOUBLES_IN * (self.cuts - 1);
            self.expert_share *= (1.0 - self.dropped_share).min(KEPT_MAX);
        }
        self.expert_share = self.expert_share.clamp(EXPERT_SHARE_MIN, 1.0);
    }

    /// The member that has dropped the most is left out unless it is alone. It may be lying, or have a bad link itself.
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
        members.truncate((members.len() - 1).max(1));
        let (sent, dropped) = members.iter().fold((0.0, 0.0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        dropped / sent
    }

    /// The share of its rows that steps have lately gone without.
    pub fn dropped_share(&self) -> f32 {
        self.dropped_share
    }

    /// How much of an even share of the experts this host should have.
    pub fn expert_share(&self) -> f32 {
        self.expert_share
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

        /// Each second, each member reports so many rows used and dropped. Returns the share of experts at the end.
        fn run(&mut self, seconds: u32, members: &[(u32, u32)]) -> f32 {
            for _ in 0..seconds {
                self.1 += SECOND;
                for (member, &(used, dropped)) in (0..).zip(members) {
                    self.0.note(PeerId([member; 32]), RowOutcomes { used, dropped }, self.1);
                }
                self.0.review(self.1, SECOND);
            }
            self.0.expert_share()
        }
    }

    #[test]
    fn a_host_keeps_the_share_of_its_experts_that_it_serves_and_tries_more_later() {
        let mut bench = Bench::new();
        assert_eq!(bench.run(19, &[(25, 75); 3]), 1.0);
        assert!((bench.run(1, &[(25, 75); 3]) - 0.25).abs() < 0.001);
        assert!((bench.run(310, &[(100, 0); 3]) - 0.5).abs() < 0.01);
        assert_eq!(bench.run(310, &[]), 1.0);
    }

    #[test]
    fn neither_usual_stragglers_nor_a_burst_before_a_pause_cost_a_host_any_experts() {
        let mut bench = Bench::new();
        assert_eq!(bench.run(600, &[(90, 10); 3]), 1.0);
        bench.run(5, &[(0, 100); 3]);
        assert_eq!(bench.run(40, &[]), 1.0);
    }

    #[test]
    fn good_moments_dont_save_the_experts_of_a_host_that_mostly_drops_too_many() {
        let mut bench = Bench::new();
        for _ in 0..4 {
            bench.run(12, &[(50, 50); 3]);
            bench.run(8, &[(100, 0); 3]);
        }
        assert!(bench.0.expert_share() < 0.75, "{}", bench.0.expert_share());
    }

    #[test]
    fn a_host_that_needed_two_cuts_waits_five_minutes_before_its_share_grows() {
        let mut bench = Bench::new();
        assert!((bench.run(40, &[(50, 50); 3]) - 0.25).abs() < 0.001);
        assert!((bench.run(300, &[]) - 0.25).abs() < 0.001);
        assert!((bench.run(310, &[]) - 0.5).abs() < 0.01);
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
        assert_eq!(bench.run(60, &[(100, 0), (0, u32::MAX)]), 1.0);
        assert_eq!(bench.0.dropped_share(), 0.0);
        assert!(Bench::new().run(60, &[(0, 100), (0, 100), (0, 100), (u32::MAX, 0)]) < 0.25);
    }
}
