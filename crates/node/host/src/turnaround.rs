//! How long a part's gradients take to come back, which paces its steps. No clock and no I/O.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

/// Until gradients have shown it: the round trip of a far caller.
const GUESS: Duration = Duration::from_millis(1200);
/// For each gradient.
const EMA_RATE: f32 = 0.05;
/// With fewer, a liar may be the median.
const MEMBERS_MIN: usize = 3;
/// Twice the planned swarm.
const MEMBERS_MAX: usize = 8192;
/// A member's delay counts for this long, and twice the delay itself.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

pub struct Turnaround {
    /// An EMA over gradients, whoever sent them.
    mean: Duration,
    /// Each member's last delay, and when it ended.
    members: BTreeMap<PeerId, (Duration, Instant, Duration)>,
    gap: Duration,
    /// Half of the median member's. Otherwise one member's flood of quick gradients could make the part step so
    /// often that everybody else's were stale.
    least: Duration,
}

impl Default for Turnaround {
    fn default() -> Self {
        Self { mean: GUESS, members: BTreeMap::new(), least: Duration::ZERO, gap: Duration::ZERO }
    }
}

impl Turnaround {
    pub fn get(&self) -> Duration {
        self.mean.max(self.least)
    }

    pub fn gap(&self) -> Duration {
        self.gap
    }

    pub fn members(&self) -> usize {
        self.members.len()
    }

    pub fn note_gradient(&mut self, member: PeerId, took: Duration, now: Instant) {
        // Capped, so that one slow caller can't slow the part's steps for everyone.
        let took = took.min(self.get() * 8);
        self.mean = self.mean.mul_f32(1.0 - EMA_RATE) + took.mul_f32(EMA_RATE);
        self.note_delay(member, took, now);
    }

    /// Counts toward the median member's delay alone.
    pub fn note_delay(&mut self, member: PeerId, took: Duration, now: Instant) {
        if self.members.len() < MEMBERS_MAX || self.members.contains_key(&member) {
            let gap = self.members.get(&member).map_or(took, |&(_, at, gap)| gap / 2 + (now - at) / 2);
 self.members.insert(member, (took, now, gap));
        }
    }

    pub fn note_step(&mut self, now: Instant) {
        self.members.retain(|_, &mut (took, at, _)| now < at + REMEMBERED_FOR + 2 * took);
        let mut delays = Vec::from_iter(self.members.values().map(|&(took, ..)| took));
        let mut gaps = Vec::from_iter(self.members.values().map(|&(.., gap)| gap));
        gaps.sort();
        self.gap = gaps.get(gaps.len() / 2).copied().unwrap_or_default();
        self.least = match delays.len() {
            ..MEMBERS_MIN => Duration::ZERO,
            count => *delays.select_nth_unstable((count - 1) / 2).1 / 2,
        };
    }
}
