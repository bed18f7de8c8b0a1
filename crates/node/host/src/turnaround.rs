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
    members: BTreeMap<PeerId, Member>,
    /// Half of the median member's. Otherwise one member's flood of quick gradients could make the part step so
    /// often that everybody else's were stale.
    least: Duration,
    /// The median member's.
    gap: Duration,
}

struct Member {
    /// Its last delay, and when that ended.
    took: Duration,
    at: Instant,
    /// An EMA of the time between its gradients.
    gap: Duration,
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

    /// The usual time between one member's gradients.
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
            let averaged = |last: &Member| (last.gap + now.saturating_duration_since(last.at)) / 2;
            let gap = self.members.get(&member).map_or(took, averaged);
            self.members.insert(member, Member { took, at: now, gap });
        }
    }

    pub fn note_step(&mut self, now: Instant) {
        self.members.retain(|_, member| now < member.at + REMEMBERED_FOR + 2 * member.took);
        (self.least, self.gap) = (self.median(|member| member.took) / 2, self.median(|member| member.gap));
    }

    /// Zero while there are too few members.
    fn median(&self, of: impl Fn(&Member) -> Duration) -> Duration {
        let mut values = Vec::from_iter(self.members.values().map(of));
        match values.len() {
            ..MEMBERS_MIN => Duration::ZERO,
            count => *values.select_nth_unstable((count - 1) / 2).1,
        }
    }
}
