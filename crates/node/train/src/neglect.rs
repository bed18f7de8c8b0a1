//! Keeps a trainer from going without any one host's answers for long. No clock and no I/O.
//!
//! A round drops its stragglers, and an export drops none. If the stragglers are always the same, the trunk learns to do
//! without experts that the export uses. So each host has a token bucket of the rounds that may go without it. When that
//! is empty the step waits for the host, and no new step begins. A trainer thus goes no faster than its experts can learn
//! (`journal/bug-neglected-hosts.md`).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

/// Of each host's rounds. Experts must learn from three quarters of their rows, and some gradients are lost too.
const DROPPED_SHARE_MAX: f32 = 0.08;
/// So many rounds in a row may go without a host that has long been in time.
const DROPPED_IN_A_ROW_MAX: f32 = 3.0;
/// A host that was waited for in vain is not waited for again for this long, unless it answers in time.
const GIVEN_UP_FOR: Duration = Duration::from_secs(120);
/// Hosts may be late on purpose. So in the long run they hold a trainer up for at most this share of its time...
const HELD_UP_SHARE_MAX: f32 = 0.5;
/// ...and for this much more at once, which is about as long as a slow host's parts take to move.
const HELD_UP_AHEAD_MAX: Duration = Duration::from_secs(60);
/// Twice as many hosts as a node has connections for.
const HOSTS_MAX: usize = 9216;

pub struct Neglect {
    hosts: BTreeMap<PeerId, Bucket>,
    /// How many steps are waiting for slow hosts.
    waiting: u32,
    /// For how long any has been, in all, and beyond [`HELD_UP_SHARE_MAX`].
    held_up: Duration,
    excess: Duration,
    counted_at: Instant,
}

#[derive(Default)]
struct Bucket {
    rounds: f32,
    given_up: Option<Instant>,
}

impl Neglect {
    pub fn new(now: Instant) -> Self {
        let (hosts, waiting, held_up, excess) = Default::default();
        Self { hosts, waiting, held_up, excess, counted_at: now }
    }

    /// A round has ended without this share of the host's rows. Returns whether the step must wait for them.
    pub fn must_wait(&mut self, host: PeerId, missed_share: f32, now: Instant) -> bool {
        if self.hosts.len() > HOSTS_MAX {
            self.hosts.clear();
        }
        let bucket = self.hosts.entry(host).or_default();
        bucket.rounds = (bucket.rounds + DROPPED_SHARE_MAX).min(DROPPED_IN_A_ROW_MAX);
        bucket.given_up.take_if(|_| missed_share == 0.0);
        if bucket.rounds >= missed_share {
            bucket.rounds -= missed_share;
            return false;
        }
        let given_up = bucket.given_up;
        self.held_up(now);
        self.excess < HELD_UP_AHEAD_MAX && given_up.is_none_or(|then| now >= then + GIVEN_UP_FOR)
    }

    pub fn give_up(&mut self, host: PeerId, now: Instant) {
        self.hosts.entry(host).or_default().given_up = Some(now);
    }

    /// A step has begun to wait, or has ended its wait.
    pub fn note_waiting(&mut self, has_begun: bool, now: Instant) {
        self.held_up(now);
        self.waiting = if has_begun { self.waiting + 1 } else { self.waiting - 1 };
    }

    /// For how long steps have waited so far. That time doesn't count toward the spacing of steps.
    pub fn held_up(&mut self, now: Instant) -> Duration {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.counted_at, now));
        let waited = if self.waiting > 0 { elapsed } else { Duration::ZERO };
        self.excess = (self.excess + waited).saturating_sub(elapsed.mul_f32(HELD_UP_SHARE_MAX));
        self.held_up += waited;
        self.held_up
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    const HOST: PeerId = PeerId([1; 32]);

    #[test]
    fn a_host_that_is_always_late_is_dropped_from_few_rounds_and_one_that_seldom_is_holds_up_none() {
        let waits = |late_one_in: u32| {
            let now = Instant::now();
            let mut neglect = Neglect::new(now);
            (1..=1010)
                .filter(|round| neglect.must_wait(HOST, f32::from(round % late_one_in == 0), now))
                .count()
        };
        assert_eq!([waits(1), waits(20)], [930, 0]);
    }

    #[test]
    fn a_host_that_is_late_on_purpose_holds_a_trainer_up_for_half_of_its_time_at_most() {
        let began = Instant::now();
        let (mut neglect, mut now) = (Neglect::new(began), began);
        while now < began + Duration::from_secs(10_000) {
            now += Duration::from_secs(1);
            if neglect.must_wait(HOST, 1.0, now) {
                neglect.note_waiting(true, now);
                now += Duration::from_secs(15);
                neglect.note_waiting(false, now);
            }
        }
        assert!((5000..5100).contains(&neglect.held_up(now).as_secs()));
    }

    #[test]
    fn a_host_that_never_answers_is_left_alone_for_a_while() {
        let now = Instant::now();
        let mut neglect = Neglect::new(now);
        neglect.give_up(HOST, now);
        assert_eq!([now, now + GIVEN_UP_FOR].map(|at| neglect.must_wait(HOST, 1.0, at)), [false, true]);
    }
}
