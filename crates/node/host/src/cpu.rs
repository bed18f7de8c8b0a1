//! Schedules hosting's arithmetic within its share of the processor, and estimates its cost and its queueing delay.

use std::time::{Duration, Instant};

use hivemesh_world::World;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Shorter jobs run in place: a hop to another thread and back costs about a tenth of this.
const INLINE_JOB_MAX: Duration = Duration::from_micros(500);
/// A message may have a thousand such jobs. After this much of them, the thread's other tasks and deadlines have a turn.
const INLINE_TURN: Duration = Duration::from_millis(1);

/// A slow core's speed, used only until this machine's own has been measured.
const SECONDS_PER_FLOP_GUESS: f64 = 1e-10;
/// A smaller job isn't worth the two system calls that read the thread's clock.
const TIMED_FLOPS_MIN: f64 = 3e5;

/// A shard's jobs take a millisecond and every trainer's step waits for them, so they don't queue behind experts'.
#[derive(Clone, Copy)]
pub enum JobQueue {
    Experts,
    Shards,
}

pub struct CpuScheduler {
    world: World,
    /// One job at a time from each queue: a core's worth of experts already fills a home uplink.
    turns: [Semaphore; 2],
    account: Mutex<CpuAccount>,
}

struct CpuAccount {
    /// Sums over recent jobs, so that large jobs weigh more than small ones.
    recent_seconds: f64,
    recent_flops: f64,
    queued_flops: [f64; 2],
    /// When each queue's present job was handed to its thread.
    running_since: [Option<Instant>; 2],
    /// The time of the jobs that have run in place since one last gave way.
    inline_time: Duration,
    /// The share of one core that the volunteer allows.
    share: f64,
    /// Work is charged at that share, and this is when the work done so far will have been paid for.
    paid_at: Instant,
}

impl CpuAccount {
    fn time_for(&self, flops: f64) -> Duration {
        Duration::from_secs_f64((flops * self.recent_seconds / self.recent_flops).min(3600.0))
    }

    /// Counts a job that is to run in place, and returns whether it should give way first.
    fn ends_turn(&mut self, flops: f64) -> bool {
        let time = self.time_for(flops);
        let is_over = self.inline_time + time > INLINE_TURN;
        self.inline_time = if is_over { time } else { self.inline_time + time };
        is_over
    }
}

/// Admitted work that is not yet done. It counts toward others' wait until it is dropped.
pub struct AdmittedWork<'a> {
    cpu: &'a CpuScheduler,
    queue: JobQueue,
    flops: f64,
}

impl Drop for AdmittedWork<'_> {
    fn drop(&mut self) {
        let queued = &mut self.cpu.account.lock().queued_flops[self.queue as usize];
        *queued = (*queued - self.flops).max(0.0);
    }
}

/// A job that has been handed to a thread, until it ends or its caller is dropped.
struct RunningJob<'a>(&'a CpuScheduler, JobQueue);

impl Drop for RunningJob<'_> {
    fn drop(&mut self) {
        self.0.account.lock().running_since[self.1 as usize] = None;
    }
}

impl CpuScheduler {
    pub fn new(world: World) -> Self {
        let account = CpuAccount {
            recent_seconds: 1e8 * SECONDS_PER_FLOP_GUESS,
            recent_flops: 1e8,
            queued_flops: [0.0; 2],
            running_since: [None; 2],
            inline_time: Duration::ZERO,
            share: 1.0,
            paid_at: world.now(),
        };
        Self { world, turns: [1, 1].map(Semaphore::new), account: Mutex::new(account) }
    }

    pub fn set_share(&self, share: f32) {
        self.account.lock().share = f64::from(share).clamp(0.01, 1.0);
    }

    pub fn time_for(&self, flops: f64) -> Duration {
        self.account.lock().time_for(flops)
    }

    pub fn wait(&self, queue: JobQueue) -> Duration {
        let account = self.account.lock();
        // A job that is kept from the processor has already taken longer than any estimate says.
        let running = account.running_since[queue as usize].map(|since| self.world.since(since));
        account.time_for(account.queued_flops[queue as usize]).max(running.unwrap_or_default())
            + account.paid_at.saturating_duration_since(self.world.now())
    }

    pub fn enqueue(&self, queue: JobQueue, flops: f64) -> AdmittedWork<'_> {
        self.account.lock().queued_flops[queue as usize] += flops;
        AdmittedWork { cpu: self, queue, flops }
    }

    /// Decays the measured speed toward the guess. Otherwise a speed measured during a stall could refuse all work
    /// for good, and so never be corrected.
    pub fn decay(&self) {
        let mut account = self.account.lock();
        account.recent_seconds = 0.8 * account.recent_seconds + 1e7 * SECONDS_PER_FLOP_GUESS;
        account.recent_flops = 0.8 * account.recent_flops + 1e7;
    }

    pub async fn run<T: Send + 'static>(
        &self,
        queue: JobQueue,
        flops: f64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run_timed(queue, flops, job).await.0
    }

    /// Also says how much processor time the job took.
    pub async fn run_timed<T: Send + 'static>(
        &self,
        queue: JobQueue,
        flops: f64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> (T, Duration) {
        // A job's elapsed time updates the estimate of speed. Only its processor time counts against the share.
        let is_short = self.time_for(flops) <= INLINE_JOB_MAX;
        if is_short && self.account.lock().ends_turn(flops) {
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
            if is_short {
                timed()
            } else {
                let _turn = self.turns[queue as usize].acquire().await;
                self.account.lock().running_since[queue as usize] = Some(self.world.now());
                let _running = RunningJob(self, queue);
                self.world.compute(timed).await
            }
        };

        let label = ["experts", "shards"][queue as usize];
        self.world.meter().count("jobs", label, 1);
        self.world.meter().count("job_cpu_us", label, spent.as_micros() as u64);
        self.world.meter().count("job_elapsed_us", label, took.as_micros() as u64);

        // Anything longer was the machine sleeping, not the job.
        let took = took.min(Duration::from_secs(2));
        let mut account = self.account.lock();
        account.recent_seconds += took.as_secs_f64();
        account.recent_flops += flops;
        account.paid_at = account.paid_at.max(self.world.now()) + spent.mul_f64(1.0 / account.share - 1.0);
        (result, spent)
    }
}
