//! The clock by which snapshots age. A swarm that was off and a date that has jumped look alike, so neither counts.

use serde::{Deserialize, Serialize};

/// A leader has the date seconded this often, while its council has a snapshot.
const TICK_EVERY_S: u64 = 30;
/// The most that the time between two dates counts for. It leaves room for an election.
const GAP_MAX_S: u64 = 2 * TICK_EVERY_S;
/// An earlier date is ignored unless it is this far back. Replicas second any that is near their own, and a leader could
/// otherwise go to and fro to wind the clock on.
const SET_BACK_MIN_S: u64 = 600;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningTime {
    counted_s: u64,
    /// The date up to which it has been counted.
    date_s: u64,
}

impl RunningTime {
    pub fn at(&self, now_s: u64) -> u64 {
        self.counted_s.saturating_add(now_s.saturating_sub(self.date_s).min(GAP_MAX_S))
    }

    pub fn is_tick_due(&self, now_s: u64) -> bool {
        now_s.saturating_sub(self.date_s) >= TICK_EVERY_S || self.is_set_back(now_s)
    }

    pub fn advance(&mut self, now_s: u64) {
        if now_s > self.date_s || self.is_set_back(now_s) {
            *self = Self { counted_s: self.at(now_s), date_s: now_s };
        }
    }

    fn is_set_back(&self, now_s: u64) -> bool {
        self.date_s.saturating_sub(now_s) >= SET_BACK_MIN_S
    }
}

#[test]
fn neither_a_jump_nor_going_to_and_fro_winds_the_clock_on() {
    let counted = |dates_s: &[u64]| {
        let mut clock = RunningTime { counted_s: 0, date_s: 1000 };
        dates_s.iter().for_each(|&date_s| clock.advance(date_s));
        clock.counted_s
    };
    assert_eq!(counted(&[1030, 1060, 1090]), 90);
    assert_eq!(counted(&[1030, 90_000, 90_030, 1060, 1090]), 30 + GAP_MAX_S + 30 + 30);
    assert_eq!(counted(&[1050, 950, 1050, 950, 1050]), 50);
}
