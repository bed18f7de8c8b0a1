//! When a part's optimizer has stepped, and when it last published a version. No clock and no I/O.
//!
//! Most parts publish a version at every step. A large matrix of the trunk publishes only about once in a turnaround.
//! Trainers push its gradients at a low rank, and keep the rest as a residual for later pushes. That residual counts as
//! stale too, so the fewer versions there are, the longer it may be kept (`journal/keeping-the-residual.md`).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_model::knob;
use hivemesh_protocol::STALENESS_MAX;

use crate::turnaround::Turnaround;

pub struct Cadence {
    publishes_every_step: bool,
    /// The latest steps, oldest first.
    steps: VecDeque<(Instant, u64)>,
    pub stepped_at: Instant,
    pub published_at: Instant,
}

impl Cadence {
    pub fn new(publishes_every_step: bool, now: Instant) -> Self {
        let publishes_every_step = publishes_every_step || knob!("X_HI", 1.0) == 0.0;
        Self { publishes_every_step, steps: VecDeque::new(), stepped_at: now, published_at: now }
    }

    pub fn version_interval(&self, step_interval: Duration, turnaround: &Turnaround) -> Duration {
        if self.publishes_every_step {
            return step_interval;
        }
        let usual = turnaround.get();
        turnaround.gap().clamp(usual.mul_f32(knob!("X_LO", 1.0)), usual.mul_f32(knob!("X_HI", 1.0))).max(step_interval)
    }

    /// Whether a step at `now` is the nearest to when a version is due.
    pub fn is_version_due(&self, step_interval: Duration, turnaround: &Turnaround, now: Instant) -> bool {
        self.publishes_every_step
            || now + step_interval / 2 >= self.published_at + self.version_interval(step_interval, turnaround)
    }

    pub fn note_step(&mut self, now: Instant, parent: u64) {
        if self.steps.len() == STALENESS_MAX as usize {
            self.steps.pop_front();
        }
        self.steps.push_back((now, parent));
        self.stepped_at = now;
    }

    /// How many steps the optimizer has taken since a ticket was `issued`, which was so many `versions` ago.
    pub fn steps_since(&self, issued: Instant, versions: u64, from: u64) -> f32 {
        if self.publishes_every_step {
            return versions as f32;
        }
        let all = self.steps.iter().filter(|&&(_, parent)| parent >= from).count() as f32;
        (self.steps.iter().filter(|&&(at, _)| at > issued).count() as f32).max(all * knob!("X_DELAY", 0.0))
    }
}
