//! When a part's optimizer has stepped, and when it publishes a version. No clock and no I/O.
//!
//! Most parts publish a version at every step. A large matrix of the trunk publishes only about once in a turnaround.
//! Trainers push its gradients at a low rank, and keep the rest as a residual for later pushes. That residual counts as
//! stale too, so the fewer versions there are, the more pushes it lasts for (`journal/keeping-the-residual.md`).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_protocol::STALENESS_MAX;

use crate::turnaround::Turnaround;

/// A version waits for a push from the usual trainer, for up to this many turnarounds. The head, which is pulled last
/// and pushed first, has three or four of them in a trainer's step.
const TURNAROUNDS_MAX: u32 = 2;

pub struct Cadence {
    publishes_every_step: bool,
    /// When the latest steps were taken, oldest first.
    steps: VecDeque<Instant>,
    pub stepped_at: Instant,
    pub published_at: Instant,
}

impl Cadence {
    pub fn new(publishes_every_step: bool, now: Instant) -> Self {
        Self { publishes_every_step, steps: VecDeque::new(), stepped_at: now, published_at: now }
    }

    pub fn version_interval(&self, step_interval: Duration, turnaround: &Turnaround) -> Duration {
        if self.publishes_every_step {
            return step_interval;
        }
        turnaround.gap().clamp(turnaround.get(), turnaround.get() * TURNAROUNDS_MAX).max(step_interval)
    }

    /// Whether a step at `now` is the nearest to when a version is due.
    pub fn is_version_due(&self, step_interval: Duration, turnaround: &Turnaround, now: Instant) -> bool {
        let due = self.published_at + self.version_interval(step_interval, turnaround);
        self.publishes_every_step || now + step_interval / 2 >= due
    }

    pub fn note_step(&mut self, now: Instant) {
        if self.steps.len() == STALENESS_MAX as usize {
            self.steps.pop_front();
        }
        self.steps.push_back(now);
        self.stepped_at = now;
    }

    /// How many steps the optimizer has taken since a ticket was `issued`, which was so many `versions` ago.
    pub fn steps_since(&self, issued: Instant, versions: u64) -> u64 {
        let counted = || self.steps.len() - self.steps.partition_point(|&at| at <= issued);
        if self.publishes_every_step { versions } else { counted() as u64 }
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use hivemesh_ids::PeerId;

    use super::*;

    #[test]
    fn a_version_takes_one_turnaround_or_up_to_two_where_trainers_push_less_often() {
        let (began, seconds) = (Instant::now(), Duration::from_secs);
        let interval_s = |gap_s: u64| {
            let mut turnaround = Turnaround::default();
            for push in 0..100 {
                let now = began + seconds(push * gap_s);
                (0..3).for_each(|member| turnaround.note_gradient(PeerId([member; 32]), seconds(4), now));
                // One member's flood changes nothing.
                (0..9).for_each(|_| turnaround.note_gradient(PeerId([9; 32]), seconds(4), now));
                turnaround.note_step(now);
            }
            Cadence::new(false, began).version_interval(seconds(1), &turnaround).as_secs_f32().round()
        };
        assert_eq!([1, 4, 6, 20].map(interval_s), [4.0, 4.0, 6.0, 8.0]);
    }
}
