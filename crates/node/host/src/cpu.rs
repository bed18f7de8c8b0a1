//! Runs hosting's arithmetic in the world's lanes, and estimates its cost and its queueing delay for admission.

use std::cell::Cell;
use std::time::{Duration, Instant};

use hivemesh_world::{Lane, World};
use parking_lot::Mutex;

use crate::capacity::CoreSpeed;

/// Shorter jobs run in place: a hop to another thread and back costs about a tenth of this.
const INLINE_JOB_MAX: Duration = Duration::from_micros(500);
/// A message may have a thousand such jobs. After this much of them, the thread's other tasks and deadlines have a turn.
const INLINE_TURN: Duration = Duration::from_millis(1);

/// Anything longer was the machine sleeping, not the job.
const JOB_TIME_MAX: Duration = Duration::from_secs(2);
/// A slow core's speed, used only until this machine's own has been measured.
const SECONDS_PER_FLOP_GUESS: f64 = 1e-10;
/// A smaller job isn't worth the two system calls that read the thread's clock.
const TIMED_FLOPS_MIN: f64 = 3e5;

thread_local! {
    static HAS_OWN_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub struct CpuScheduler {
    world: World,
    account: Mutex<CpuAccount>,
}

struct CpuAccount {
    calls: LaneAccount,
    shards: LaneAccount,
    optimizer: LaneAccount,
    core_speed: CoreSpeed,
    /// What calls' jobs have taken by the clock, since it was last read.
    calls_time: Duration,
    /// The time of the jobs that have run in place since one last gave way.
    inline_time: Duration,
    /// The cores that hosting may use.
    cores: f64,
    /// Work is charged at that rate, and this is when the work done so far will have been paid for.
    paid_at: Instant,
}

struct LaneAccount {
    /// In the meter.
    label: &'static str,
    /// Sums over recent jobs, so that large jobs weigh more than small ones.
    recent_seconds: f64,
    recent_flops: f64,
    queued_flops: f64,
    /// When each of the present jobs was handed to its thread, oldest first.
    running_since: Vec<Instant>,
}

impl LaneAccount {
    fn new(label: &'static str) -> Self {
        let (recent_seconds, recent_flops) = (1e8 * SECONDS_PER_FLOP_GUESS, 1e8);
        Self { label, recent_seconds, recent_flops, queued_flops: 0.0, running_since: Vec::new() }
    }

    fn time_for(&self, flops: f64) -> Duration {
        Duration::from_secs_f64((flops * self.recent_seconds / self.recent_flops).min(3600.0))
    }
}

impl CpuAccount {
    fn lane(&mut self, lane: Lane) -> &mut LaneAccount {
        match lane {
            Lane::Calls => &mut self.calls,
            Lane::Shards => &mut self.shards,
            Lane::Optimizer => &mut self.optimizer,
            Lane::Stages => unreachable!("a host runs no stages"),
        }
    }

    /// Counts a job that is to run in place for about `time`, and returns whether it should give way first.
    fn ends_turn(&mut self, time: Duration) -> bool {
        let is_over = self.inline_time + time > INLINE_TURN;
        self.inline_time = if is_over { time } else { self.inline_time + time };
        is_over
    }
}

/// Admitted work that is not yet done. It counts toward others' wait until it is dropped.
pub struct AdmittedWork<'a> {
    cpu: &'a CpuScheduler,
    lane: Lane,
    flops: f64,
}

impl AdmittedWork<'_> {
    pub fn jobs_at_once(&self) -> usize {
        self.lane.width(self.cpu.world.cores())
    }
}

impl Drop for AdmittedWork<'_> {
    fn drop(&mut self) {
        let mut account = self.cpu.account.lock();
        let queued = &mut account.lane(self.lane).queued_flops;
        *queued = (*queued - self.flops).max(0.0);
    }
}

/// A job that has been handed to a thread, until it ends or its caller is dropped.
struct RunningJob<'a> {
    cpu: &'a CpuScheduler,
    lane: Lane,
    since: Instant,
}

impl Drop for RunningJob<'_> {
    fn drop(&mut self) {
        let mut account = self.cpu.account.lock();
        let running = &mut account.lane(self.lane).running_since;
        running.iter().position(|&since| since == self.since).map(|own| running.remove(own));
    }
}

impl CpuScheduler {
    pub fn new(world: World) -> Self {
        let [calls, shards, optimizer] = ["experts", "shards", "optimizer"].map(LaneAccount::new);
        let ((core_speed, calls_time, inline_time), paid_at) = (Default::default(), world.now());
        let account =
            CpuAccount { calls, shards, optimizer, core_speed, calls_time, inline_time, cores: 1.0, paid_at };
        Self { world, account: Mutex::new(account) }
    }

    pub fn set_share(&self, cores: f32) {
        self.account.lock().cores = f64::from(cores).max(0.01);
    }

    /// What calls could have of all the cores that hosting may use.
    pub fn flops_per_s(&self) -> f64 {
        let account = self.account.lock();
        account.cores * account.core_speed.flops_per_s()
    }

    /// How long calls have filled all the cores that hosting may use, since this was last asked. It is less than the sum of
    /// what they were admitted for, because the calls of a batch read their experts' weights only once.
    pub fn take_calls_time(&self) -> Duration {
        let mut account = self.account.lock();
        std::mem::take(&mut account.calls_time).div_f64(account.cores)
    }

    pub fn time_for(&self, lane: Lane, flops: f64) -> Duration {
        self.account.lock().lane(lane).time_for(flops)
    }

    /// Whether the calling job has a thread of its own, and so may wait for a moment.
    pub fn may_wait() -> bool {
        HAS_OWN_THREAD.get()
    }

    pub fn wait(&self, lane: Lane) -> Duration {
        let (now, width) = (self.world.now(), lane.width(self.world.cores()));
        let mut account = self.account.lock();
        let (unpaid, lane) = (account.paid_at.saturating_duration_since(now), account.lane(lane));
        // A job that is kept from the processor has already taken longer than any estimate says.
        let running = lane.running_since.first().map(|&since| now.saturating_duration_since(since));
        lane.time_for(lane.queued_flops / width as f64).max(running.unwrap_or_default()) + unpaid
    }

    pub fn enqueue(&self, lane: Lane, flops: f64) -> AdmittedWork<'_> {
        self.account.lock().lane(lane).queued_flops += flops;
        AdmittedWork { cpu: self, lane, flops }
    }

    /// Decays the measured speeds toward the guess. Otherwise a speed measured during a stall could refuse all work
    /// for good, and so never be corrected.
    pub fn decay(&self) {
        let CpuAccount { calls, shards, core_speed, .. } = &mut *self.account.lock();
        core_speed.decay();
        for lane in [calls, shards] {
            lane.recent_seconds = 0.8 * lane.recent_seconds + 1e7 * SECONDS_PER_FLOP_GUESS;
            lane.recent_flops = 0.8 * lane.recent_flops + 1e7;
        }
    }

    pub async fn run<T: Send + 'static>(
        &self,
        lane: Lane,
        flops: f64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run_timed(lane, flops, job).await.0
    }

    /// Also says how much processor time the job took.
    pub async fn run_timed<T: Send + 'static>(
        &self,
        lane: Lane,
        flops: f64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> (T, Duration) {
        // A job's elapsed time updates the estimate of speed. Only its processor time counts against the share.
        let expected = self.time_for(lane, flops);
        let is_short = expected <= INLINE_JOB_MAX;
        if is_short && self.account.lock().ends_turn(expected) {
            self.world.give_way().await;
        }
        let world = self.world.clone();
        let (result, spent, took) = if is_short && flops < TIMED_FLOPS_MIN {
            let (began, result) = (self.world.now(), job());
            self.world.count_flops(flops);
            let took = self.world.since(began);
            (result, took.min(INLINE_JOB_MAX), took)
        } else {
            let timed = move || {
                let (began, (result, spent)) = (world.now(), world.timed(flops, job));
                (result, spent, world.since(began))
            };
            if is_short { timed() } else { self.in_lane(lane, timed).await }
        };
        self.charge(lane, flops, spent, took);
        (result, spent)
    }

    async fn in_lane<T: Send + 'static>(&self, lane: Lane, job: impl FnOnce() -> T + Send + 'static) -> T {
        let _turn = self.world.turn(lane, self.world.now()).await;
        let since = self.world.now();
        self.account.lock().lane(lane).running_since.push(since);
        let _running = RunningJob { cpu: self, lane, since };
        let on_own_thread = move || {
            HAS_OWN_THREAD.set(true);
            let result = job();
            HAS_OWN_THREAD.set(false);
            result
        };
        self.world.compute(on_own_thread).await
    }

    fn charge(&self, lane: Lane, flops: f64, spent: Duration, took: Duration) {
        let (now, meter, mut account) = (self.world.now(), self.world.meter(), self.account.lock());
        let began = now.checked_sub(spent).unwrap_or(now);
        // A job is charged when it ends, so the share that goes unused while it runs is kept for it.
        let lanes = [&account.calls, &account.shards, &account.optimizer];
        let began = lanes.iter().flat_map(|lane| &lane.running_since).copied().fold(began, Instant::min);
        account.paid_at = account.paid_at.max(began) + spent.div_f64(account.cores);

        if lane == Lane::Calls {
            let took = took.min(JOB_TIME_MAX).max(spent);
            account.core_speed.note(flops, took);
            account.calls_time += took;
        }
        let of_lane = account.lane(lane);
        meter.count("jobs", of_lane.label, 1);
        meter.count("job_cpu_us", of_lane.label, spent.as_micros() as u64);
        meter.count("job_elapsed_us", of_lane.label, took.as_micros() as u64);
        // An expert's step without gradients takes no time, and must not make the next one seem short.
        if lane != Lane::Optimizer {
            of_lane.recent_seconds += took.min(JOB_TIME_MAX).as_secs_f64();
            of_lane.recent_flops += flops;
        }
    }
}
