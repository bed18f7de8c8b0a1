//! Keeping promised deadlines on a thread that is short of processor.
//!
//! Tasks run in the order in which they woke, so a task whose time is up waits behind all the others, and on a
//! starved thread that can take seconds. Two rules prevent it. Other tasks yield to a task whose deadline
//! has come, or that has waited long for the turn in which to name it. And deadlines come sooner by twice the
//! scheduling lag that the thread has lately shown, or by the time for which its cap or one long turn may be about to
//! stop it. To that is added the time that it needs to give them all up, one after another.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;
use std::time::{Duration, Instant};

use crate::slowdown::Slowdown;

/// A lag is remembered for a few seconds, since the work that caused it comes in bursts.
const LAG_HALF_LIFE: Duration = Duration::from_secs(2);
/// A longer lag counts as this. It was probably a sleep, and no call would be made in either case.
const LAG_MAX: Duration = Duration::from_secs(2);
/// No deadline comes sooner by more than this. Calls that failed at once would be repeated at once, and that
/// alone can keep a thread starved.
pub const MARGIN_MAX: Duration = Duration::from_secs(2);
/// Any busy machine shows this much, and whoever sets a deadline allows for it.
const LAG_USUAL: Duration = Duration::from_millis(50);

/// The longest turns that we have timed cost 22 ms (journal/bugs/calls-that-had-not-begun.md).
const TURN_COST_MAX: Duration = Duration::from_millis(25);
/// Whoever sets a deadline allows for a turn that takes this long.
const TURN_TIME_USUAL: Duration = Duration::from_millis(300);

/// Giving up one message's calls. A starved thread, whose caches are cold at every turn, took 0.1 to 0.2 ms.
const GIVE_UP_COST: Duration = Duration::from_micros(200);
/// With so many deadlines, a starved thread needs all of `MARGIN_MAX`, and must know its speed before any is that near.
const MANY: usize = 64;

/// On a healthy thread the work's own timers fire within this time, so it ends with its own result.
const GRACE: Duration = Duration::from_millis(5);

/// A call waits for two turns before it names its deadline, and a caller's thread must have time left to give it up.
const UNDATED_WAIT_MAX: Duration = Duration::from_millis(800);

/// A deadline, and a serial number that tells equal ones apart.
pub type DeadlineKey = (Instant, u64);

pub struct Deadlines {
    waiting: BTreeMap<DeadlineKey, Waker>,
    serial: u64,
    /// Tasks that were woken because their time was up, and have yet to run.
    overdue: usize,
    /// Since when urgent tasks have waited for a turn before they name a deadline, which is running all the same.
    undated: BTreeSet<DeadlineKey>,
    /// When each task that has yet to have a turn was spawned. They have it in that order.
    pub unstarted: VecDeque<Instant>,
    /// The highest recent lag, and when it was seen.
    peak: Option<(Duration, Instant)>,
    /// How long the cap may be about to stop the thread.
    pub throttle_time: Duration,
    pub slowdown: Slowdown,
}

impl Deadlines {
    pub fn new(now: Instant) -> Self {
        let (waiting, serial, overdue, undated, unstarted, peak, throttle_time) = Default::default();
        let slowdown = Slowdown::new(now);
        Self { waiting, serial, overdue, undated, unstarted, peak, throttle_time, slowdown }
    }

    pub fn lag(&self, now: Instant) -> Duration {
        self.peak.map_or(Duration::ZERO, |(lag, seen)| {
            lag.mul_f64((-now.saturating_duration_since(seen).div_duration_f64(LAG_HALF_LIFE)).exp2())
        })
    }

    /// Notes that work which was ready at `ready` has waited until now.
    pub fn note_lag(&mut self, ready: Instant, now: Instant) {
        let lag = now.saturating_duration_since(ready).min(LAG_MAX);
        if lag > LAG_USUAL && lag > self.lag(now) {
            self.peak = Some((lag, now));
        }
    }

    /// Whether the thread's speed may decide what is to be given up now.
    pub fn needs_speed(&self, now: Instant) -> bool {
        self.count() >= MANY
            || self.waiting.first_key_value().is_some_and(|(&(due, _), _)| due <= now + MARGIN_MAX)
    }

    fn count(&self) -> usize {
        self.waiting.len() + self.overdue + self.undated.len()
    }

    /// How much longer than a healthy thread this one would take to give up everything.
    fn time_to_give_up(&self, now: Instant) -> Duration {
        let cost = GIVE_UP_COST * self.count() as u32;
        self.slowdown.time_for(cost, now).saturating_sub(cost)
    }

    /// Whether it is time to give up what must be over by `deadline`.
    pub fn is_time_up(&self, deadline: Instant, now: Instant) -> bool {
        let (long_turn, ending) = (self.slowdown.time_for(TURN_COST_MAX, now), self.time_to_give_up(now));
        let after_stop = self.margin(now) + ending.saturating_sub(TURN_TIME_USUAL);
        let after_turn = (long_turn + ending).saturating_sub(TURN_TIME_USUAL);
        now + after_stop.max(after_turn).min(MARGIN_MAX) >= deadline + GRACE
    }

    /// Whether new work would have so little time that it is not worth beginning.
    pub fn is_hopeless(&self, now: Instant) -> bool {
        self.margin(now).max(self.time_to_give_up(now)) >= MARGIN_MAX
    }

    fn margin(&self, now: Instant) -> Duration {
        (2 * self.lag(now).saturating_sub(LAG_USUAL)).max(self.throttle_time).min(MARGIN_MAX)
    }

    pub fn add(&mut self, deadline: Instant, waker: Waker) -> DeadlineKey {
        self.serial += 1;
        self.waiting.insert((deadline, self.serial), waker);
        (deadline, self.serial)
    }

    /// Returns false if the entry's time is up.
    pub fn renew(&mut self, entry: DeadlineKey, waker: &Waker) -> bool {
        self.waiting.get_mut(&entry).map(|kept| kept.clone_from(waker)).is_some()
    }

    pub fn remove(&mut self, entry: DeadlineKey) {
        if self.waiting.remove(&entry).is_none() {
            self.overdue -= 1;
        }
    }

    pub fn add_undated(&mut self, now: Instant) -> DeadlineKey {
        self.serial += 1;
        self.undated.insert((now, self.serial));
        (now, self.serial)
    }

    pub fn remove_undated(&mut self, entry: DeadlineKey) {
        self.undated.remove(&entry);
    }

    pub fn has_undated_waited_long(&self, now: Instant) -> bool {
        self.undated.first().is_some_and(|&(since, _)| now >= since + UNDATED_WAIT_MAX)
    }

    /// Wakes the tasks whose time is up, and returns whether any such task has yet to run.
    pub fn wake_overdue(&mut self, now: Instant) -> bool {
        // A lag counts while it lasts. When the processor is suddenly taken, the first one can last for seconds.
        if let Some(&spawned) = self.unstarted.front() {
            self.note_lag(spawned, now);
        }
        while self.waiting.first_key_value().is_some_and(|(&(due, _), _)| self.is_time_up(due, now)) {
            self.waiting.pop_first().into_iter().for_each(|(_, waker)| waker.wake());
            self.overdue += 1;
        }
        self.overdue > 0
    }
}
