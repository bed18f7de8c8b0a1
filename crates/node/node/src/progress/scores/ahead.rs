//! Scores that were dated while most clocks were fast. They would end the curve until their date came.

use std::ops::Range;

use super::{INTERVALS_MAX, Place, Score, Scores, SignedScore, median, of_one_side};

/// They go for good once their date is this few intervals away, to leave their places to that time's own scores.
const DROPPED_WITHIN: u64 = 4;
/// A count that comes back this many times as fast as the run has gone was not trained back. A guess.
const LEAP_PACES: f64 = 4.0;

impl Scores {
    /// Sets aside the scores of later intervals that the run has already passed. They come back if the calendar jumps
    /// beyond them, since it is then `this_interval` that was wrong.
    pub fn set_date(&mut self, this_interval: u64) {
        for (interval, scores) in std::mem::take(&mut self.ahead) {
            self.by_interval.entry(interval).or_default().extend(scores);
        }
        let past = self.by_interval.range(..=this_interval);
        let sure = Vec::from_iter(past.filter_map(|(&interval, scores)| {
            let scores = of_one_side(scores.values());
            let is_sure = scores.len() > 1 || scores.iter().any(|signed| Some(signed.scorer) == self.holder);
            Some((
                interval,
                median(scores.into_iter().map(|signed| signed.score.place())).filter(|_| is_sure)?,
            ))
        }));
        for (intervals, floor) in leapt_over(&sure) {
            self.by_interval.retain(|interval, scores| {
                scores.retain(|_, signed| !intervals.contains(interval) || signed.score.place() >= floor);
                !scores.is_empty()
            });
        }
        let reached = sure.last().map(|&(_, place)| place);
        for (interval, scores) in self.by_interval.split_off(&(this_interval + 1)) {
            if median(scores.values().map(|signed| signed.score.place())) >= reached {
                self.by_interval.insert(interval, scores);
            } else if interval > this_interval + DROPPED_WITHIN && self.ahead.len() < INTERVALS_MAX {
                self.ahead.insert(interval, scores);
            }
        }
    }

    /// Whether two members had counted more before its date. No other score may be replaced, or a liar could rewrite its past.
    pub(super) fn was_passed(&self, score: &Score) -> bool {
        let mut earlier = self.by_interval.range(..score.interval).map(|(_, scores)| scores);
        earlier.any(|scores| scores.values().filter(|other| other.score.place() > score.place()).count() > 1)
    }

    /// Drops the scores that a member had set aside, and any other of their intervals that is no further on.
    pub fn forget(&mut self, ahead: &[SignedScore]) {
        for SignedScore { score, .. } in ahead {
            let Some(scores) = self.by_interval.get_mut(&score.interval) else { continue };
            scores.retain(|_, other| other.score.place() > score.place());
        }
        self.by_interval.retain(|_, scores| !scores.is_empty());
    }

    pub fn set_aside(&self) -> Vec<SignedScore> {
        self.ahead.values().flat_map(|scores| scores.values()).cloned().collect()
    }

    /// With those that are set aside.
    pub fn to_store(&self) -> Vec<SignedScore> {
        self.since(0).cloned().chain(self.set_aside()).collect()
    }
}

/// The stretches in which the count fell and then leapt back, each with the place that it fell from. Their scores were made
/// earlier, and a member that was off has brought them back. Steps that were lost are made again at the usual pace.
fn leapt_over(points: &[(u64, Place)]) -> Vec<(Range<u64>, Place)> {
    let mut highest = None;
    let is_highest = |&at: &usize| {
        highest = highest.max(Some(points[at].1));
        highest == Some(points[at].1)
    };
    let highs = Vec::from_iter((0..points.len()).filter(is_highest));
    let pace = |from: usize, to: usize| {
        let ((began, (side, before)), (ended, (later_side, after))) = (points[from], points[to]);
        (side == later_side).then(|| after.saturating_sub(before) as f64 / (ended - began) as f64)
    };
    let paces = Vec::from_iter(highs.windows(2).map(|two| pace(two[0], two[1])));
    let usual = median(paces.iter().flatten().copied().filter(|&pace| pace > 0.0));
    let leap = |(number, two): (usize, &[usize])| {
        let lately =
            paces[number.saturating_sub(1)..=number].iter().flatten().copied().fold(usual?, f64::max);
        let ((began, floor), (ended, _)) = (points[two[0]], points[two[1]]);
        (paces[number].and(pace(two[1] - 1, two[1]))? > LEAP_PACES * lately)
            .then_some((began + 1..ended, floor))
    };
    highs.windows(2).enumerate().filter_map(leap).collect()
}
