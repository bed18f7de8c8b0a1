//! Shares the node's cores among its kinds of arithmetic (`journal/sharing-the-cores.md`).
//!
//! Each kind has a [`Lane`], in which a few jobs run at once, each on a thread of its own. So a call, which takes a
//! millisecond, never waits behind an optimizer step or a trainer's stage, which take hundreds.
//!
//! A stage also has helper threads. They take its kernels' pieces only while the whole process is within its cores, and
//! a piece takes a few milliseconds. So a stage gets whatever calls, saves and the network leave, moment by moment.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::World;
use crate::oldest_first::{OldestFirst, Turn};

/// Helpers stop once the process is this far ahead of its cores. It is half the period of Linux's bandwidth control,
/// so a cap that the system enforces isn't tripped.
const AHEAD_MAX: Duration = Duration::from_millis(50);
/// Reading the process's clock is a system call that visits every thread.
const READ_EVERY: Duration = Duration::from_millis(1);
/// A sequence's products have no more pieces than this.
const STAGE_THREADS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Calls to this node's experts.
    Calls,
    /// Pulls, pushes and optimizer steps of its shards, for which every trainer's step waits.
    Shards,
    /// Its experts' optimizer steps and checkpoints.
    Optimizer,
    /// The stages of its own training steps.
    Stages,
}

impl Lane {
    const ALL: [Self; 4] = [Self::Calls, Self::Shards, Self::Optimizer, Self::Stages];

    /// How many of its jobs run at once on so many cores.
    pub fn width(self, cores: f32) -> usize {
        let jobs = match self {
            Self::Calls => cores,
            Self::Shards | Self::Optimizer => 1.0,
            // Only part of a stage spreads, so beyond a few cores it is better to run another.
            Self::Stages => cores / 2.0,
        };
        (jobs as usize).max(1)
    }
}

pub(crate) struct Cores {
    lanes: [OldestFirst; Lane::ALL.len()],
    usage: Mutex<Usage>,
}

/// A token bucket over the processor time of the whole process.
struct Usage {
    cores: f32,
    /// The last reading of the process's clock, and when it was taken.
    reading: Option<(Duration, Instant)>,
    /// How long the process would then have had to idle, to be back within its cores.
    ahead: Duration,
}

impl Default for Cores {
    fn default() -> Self {
        let usage = Usage { cores: 1.0, reading: None, ahead: Duration::ZERO };
        Self { lanes: Default::default(), usage: Mutex::new(usage) }
    }
}

impl Usage {
    fn has_spare(&mut self, now: Instant, process_time: impl FnOnce() -> Duration) -> bool {
        if self.reading.is_none_or(|(_, read)| now >= read + READ_EVERY) {
            let spent = process_time();
            let (earlier, read) = self.reading.replace((spent, now)).unwrap_or((spent, now));
            let cost = spent.saturating_sub(earlier).div_f32(self.cores);
            self.ahead = (self.ahead + cost).saturating_sub(now - read).min(2 * AHEAD_MAX);
        }
        self.ahead < AHEAD_MAX
    }
}

impl World {
    /// How many cores' worth of time the whole node may use.
    pub fn cores(&self) -> f32 {
        self.0.cores.usage.lock().cores
    }

    /// The same, up to a whole core. Upkeep that can wait is spaced by it.
    pub fn cpu_share(&self) -> f32 {
        self.0.throttle.lock().cores
    }

    pub fn set_cpu_share(&self, cores: f32) {
        let cores = cores.max(0.001);
        self.0.throttle.lock().cores = cores.min(1.0);
        self.0.cores.usage.lock().cores = cores;
        for lane in Lane::ALL {
            self.0.cores.lanes[lane as usize].set_at_once(lane.width(cores));
        }
    }

    /// Waits for room in the lane, where the work that `began` first goes first. Hold it through [`Self::compute`].
    pub async fn turn(&self, lane: Lane, began: Instant) -> Turn<'_> {
        self.0.cores.lanes[lane as usize].turn(began).await
    }

    /// How long the oldest unfinished job in the lane of calls has taken so far.
    pub fn age_of_calls_job(&self) -> Duration {
        let began = self.0.cores.lanes[Lane::Calls as usize].held_since();
        began.map_or(Duration::ZERO, |began| self.since(began))
    }

    /// [`Self::timed`] for a stage, within [`Self::compute`]. It runs in a rayon pool, and the time is that of all
    /// the pool's threads. Its helpers must ask [`Self::has_spare_core`] before each piece of work.
    pub fn spread<T: Send>(&self, flops: f64, job: impl FnOnce() -> T + Send) -> (T, Duration) {
        let threads = (self.cores().ceil() as usize).min(STAGE_THREADS_MAX);
        if threads == 1 {
            return self.timed(flops, job);
        }
        let mut done = None;
        let helped = self.0.runtime.spread(threads, Box::new(|| done = Some(self.timed(flops, job))));
        let (result, own) = done.expect("the runtime has run the job");
        (result, own + helped)
    }

    pub fn has_spare_core(&self) -> bool {
        let now = self.now();
        self.0.cores.usage.lock().has_spare(now, || self.process_time())
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn helpers_get_what_the_rest_of_the_process_leaves_of_its_cores() {
    let (start, tick) = (Instant::now(), Duration::from_millis(2));
    // The stage's own thread is among the rest, and it has two helpers.
    for (cores, rest, expected) in [(3.0, 1.0, 2.0), (3.0, 1.7, 1.3), (2.5, 1.0, 1.5), (3.0, 3.5, 0.0)] {
        let mut usage = Usage { cores, reading: None, ahead: Duration::ZERO };
        let mut helped = Duration::ZERO;
        for elapsed in (0..5000).map(|ticks| tick * ticks) {
            if usage.has_spare(start + elapsed, || elapsed.mul_f32(rest) + helped) {
                helped += 2 * tick;
            }
        }
        let helping = helped.div_duration_f32(tick * 5000);
        assert!((helping - expected).abs() < 0.03, "{helping} of {cores} cores, beside {rest}");
    }
}
