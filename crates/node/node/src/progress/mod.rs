//! How far a run has come: its tokens, its held-out loss and its expected end. `docs/internals/progress.md` has the design.

pub(crate) mod count;
mod dating;
mod divergence;
mod evaluator;
mod figures;
mod gossip;
mod held_out;
mod last_count;
mod reach;
mod scores;
mod settling;
mod sides;
mod spikes;
mod steering;

use hivemesh_run::Schedule;
use serde::{Deserialize, Serialize};

pub(crate) use evaluator::Evaluator;
pub use figures::Figures;
pub(crate) use gossip::ScoreGossip;
pub use gossip::stored_curve;
pub use held_out::HeldOutTokens;
pub(crate) use last_count::{LastCount, members_counts};
pub(crate) use scores::median;
pub use sides::ancestry;

/// The speed is the median over this many of the latest intervals, so that a pause doesn't count.
const SPEED_INTERVALS: usize = 15;
/// In the first, trainers are still starting.
const SPEED_INTERVALS_MIN: usize = 3;
/// A run whose count has given no point for this many intervals stands still, and has no speed.
const STILL_INTERVALS: u64 = 3;
/// The loss has turned up once it is this much above its best. Both are medians of three points.
const RISE_SHARE: f32 = 0.03;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub unix_s: u64,
    pub tokens: u64,
    /// The held-out loss, if enough members scored it.
    pub bits_per_token: Option<f32>,
    pub bits_per_byte: Option<f32>,
    pub scorers: usize,
    /// The number of the last rollback before it. `None` if an earlier release scored it.
    #[serde(default)]
    pub rollback: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// What the whole swarm has trained on, less what was rolled back.
    pub tokens: Option<u64>,
    pub planned_tokens: Option<u64>,
    pub has_ended: bool,
    pub tokens_per_s: Option<f64>,
    pub remaining_s: Option<u64>,
    /// The schedule's factor on the learning rates, apart from the organiser's.
    pub rate: f32,
    /// Oldest first, without the points that a rollback has undone.
    pub curve: Vec<Point>,
    pub rise: Option<Rise>,
    /// Set while the loss stays so far above its best that nobody trains.
    pub divergence: Option<Rise>,
}

/// The held-out loss has turned up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rise {
    pub best: Point,
    pub latest: Point,
}

impl Progress {
    /// The `curve` has only the model's ancestry. Without a count of the node's own, the curve's last will do.
    pub(crate) fn new(schedule: Schedule, counted: Option<u64>, mut curve: Vec<Point>) -> Self {
        let tokens = counted.or(curve.last().map(|point| point.tokens));
        take_undone(&mut curve, |point| point.tokens);
        let tokens_per_s = speed(&curve);
        let left = schedule.tokens.zip(tokens).map(|(planned, done)| planned.saturating_sub(done));
        Self {
            tokens,
            planned_tokens: schedule.tokens,
            has_ended: tokens.is_some_and(|done| schedule.has_ended(done)),
            tokens_per_s,
            remaining_s: left.zip(tokens_per_s).map(|(left, speed)| (left as f64 / speed) as u64),
            rate: tokens.map_or(schedule.least_factor(), |done| schedule.factor(done)),
            rise: rise(&curve),
            divergence: None,
            curve,
        }
    }

    /// The speed is that of the curve's last points, which says nothing of a run that is not going on.
    pub fn forget_speed(&mut self) {
        if !self.has_ended {
            (self.tokens_per_s, self.remaining_s) = (None, None);
        }
    }

    /// The newest point that has a loss.
    pub fn latest(&self) -> Option<Point> {
        self.curve.iter().rfind(|point| point.bits_per_token.is_some()).copied()
    }

    /// The first point at or past the run's end. Every member comes to see the same one.
    pub(crate) fn last_point(&self) -> Option<Point> {
        let planned = self.planned_tokens.filter(|_| self.has_ended)?;
        self.curve.iter().find(|point| point.tokens >= planned).copied()
    }

    /// Whether the run has stopped by itself.
    pub fn has_stopped(&self) -> bool {
        self.has_ended || self.divergence.is_some()
    }

    /// Whether the run is scored though its count stands still. A diverged one may only have been served badly, and
    /// a loss that is not a number gives no gradient, so the count stops before there are enough readings.
    fn awaits_scores(&self) -> bool {
        if self.has_ended {
            return self.last_point().is_none();
        }
        self.divergence.is_some()
            || self.latest().and_then(|point| point.bits_per_token) >= Some(scores::LOSS_BITS_MAX)
    }
}

/// Removes the points of an ancestry whose steps were lost, and returns them. Those are the ones after which another has fewer tokens.
pub fn take_undone<T>(curve: &mut Vec<T>, tokens: impl Fn(&T) -> u64) -> Vec<T> {
    let mut least = u64::MAX;
    let (standing, undone): (Vec<_>, Vec<_>) = curve.drain(..).rev().partition(|point| {
        least = least.min(tokens(point));
        tokens(point) == least
    });
    curve.extend(standing.into_iter().rev());
    undone.into_iter().rev().collect()
}

fn speed(curve: &[Point]) -> Option<f64> {
    let speed =
        |pair: &[Point]| (pair[1].tokens - pair[0].tokens) as f64 / (pair[1].unix_s - pair[0].unix_s) as f64;
    let speeds =
        Vec::from_iter(curve.windows(2).rev().map(speed).filter(|&speed| speed > 0.0).take(SPEED_INTERVALS));
    median(Some(speeds).filter(|speeds| speeds.len() >= SPEED_INTERVALS_MIN)?)
}

fn rise(curve: &[Point]) -> Option<Rise> {
    let scored: Vec<_> = curve.iter().filter_map(|&point| Some((point.bits_per_token?, point))).collect();
    let smoothed = scored.windows(3).filter_map(|three| {
        let middle = median(three.iter().map(|&(bits, _)| bits))?;
        three.iter().copied().find(|&(bits, _)| bits == middle)
    });
    let (best_bits, best) = smoothed.clone().min_by(|a, b| a.0.total_cmp(&b.0))?;
    let (latest_bits, latest) = smoothed.clone().next_back()?;
    (latest_bits > best_bits * (1.0 + RISE_SHARE)).then_some(Rise { best, latest })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From seconds, tokens and bits.
    fn progress(points: &[(u64, u64, f32)]) -> Progress {
        let point = |&(unix_s, tokens, bits)| Point {
            unix_s,
            tokens,
            bits_per_token: Some(bits),
            bits_per_byte: Some(bits),
            scorers: 7,
            rollback: None,
        };
        let schedule = Schedule { tokens: Some(1000), ..Schedule::default() };
        Progress::new(schedule, None, points.iter().map(point).collect())
    }

    #[test]
    fn a_pause_does_not_move_the_expected_end() {
        let progress = progress(&[(0, 100, 3.0), (10, 200, 3.0), (20, 300, 3.0), (9000, 400, 3.0)]);
        assert_eq!((progress.tokens_per_s, progress.remaining_s), (Some(10.0), Some(60)));
    }

    #[test]
    fn a_slow_start_is_not_taken_for_the_runs_speed() {
        let points = [(0, 0, 3.0), (10, 50, 3.0), (20, 150, 3.0), (30, 250, 3.0)];
        assert_eq!([2, 3, 4].map(|known| progress(&points[..known]).remaining_s), [None, None, Some(75)]);
    }

    #[test]
    fn a_run_whose_loss_is_not_a_number_is_scored_though_its_count_stands_still() {
        assert_eq!([3.0, 999.0].map(|bits| progress(&[(1, 10, bits)]).awaits_scores()), [false, true]);
    }

    #[test]
    fn two_bad_points_are_a_rise_and_a_rollback_takes_it_back() {
        let points = [(1, 10, 2.2), (2, 20, 2.1), (3, 30, 2.0), (4, 40, 5.0), (5, 50, 6.0), (6, 35, 2.0)];
        assert_eq!(progress(&points[..4]).rise, None);
        let Rise { best, latest } = progress(&points[..5]).rise.unwrap();
        assert_eq!((best.tokens, latest.tokens), (20, 40));
        let rolled_back = progress(&points);
        assert_eq!(Vec::from_iter(rolled_back.curve.iter().map(|point| point.tokens)), [10, 20, 30, 35]);
        assert_eq!((rolled_back.rise, rolled_back.tokens), (None, Some(35)));
    }
}
