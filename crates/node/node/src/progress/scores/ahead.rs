//! Scores that were dated while most clocks were fast. They would end the curve until their date came.

use super::{INTERVALS_MAX, Scores, SignedScore, median, of_one_side};

/// They go for good once their date is this few intervals away, to leave their places to that time's own scores.
const DROPPED_WITHIN: u64 = 4;

impl Scores {
    /// Sets aside the scores of later intervals that the run has already passed. They come back if the calendar jumps
    /// beyond them, since it is then `this_interval` that was wrong.
    pub fn set_date(&mut self, this_interval: u64) {
        for (interval, scores) in std::mem::take(&mut self.ahead) {
            self.by_interval.entry(interval).or_default().extend(scores);
        }
        let place = |signed: &SignedScore| (signed.score.rollback, signed.score.tokens);
        let reached = self.by_interval.range(..=this_interval).rev().find_map(|(_, scores)| {
            let scores = of_one_side(scores.values());
            let is_sure = scores.len() > 1 || scores.iter().any(|signed| Some(signed.scorer) == self.holder);
            median(scores.into_iter().map(place)).filter(|_| is_sure)
        });
        for (interval, scores) in self.by_interval.split_off(&(this_interval + 1)) {
            if median(scores.values().map(place)) >= reached {
                self.by_interval.insert(interval, scores);
            } else if interval > this_interval + DROPPED_WITHIN && self.ahead.len() < INTERVALS_MAX {
                self.ahead.insert(interval, scores);
            }
        }
    }

    /// With those that are set aside.
    pub fn to_store(&self) -> Vec<SignedScore> {
        self.since(0).chain(self.ahead.values().flat_map(|scores| scores.values())).cloned().collect()
    }
}
