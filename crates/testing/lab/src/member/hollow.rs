//! The processor of a hollow node, on which arithmetic takes its time by sleeping (`docs/internals/hollow.md`).
//!
//! What the node really computes, such as its packets' encryption, counts too. On a slowed clock that would be over too
//! soon, so it is followed by a sleep that makes up the difference. Each thread keeps its own account.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cpu_time::ThreadTime;
use hivemesh_model::Bench;

/// A thread may get this far ahead before it sleeps, and reads its clock no more often, since both are system calls.
const AHEAD_MAX: Duration = Duration::from_micros(500);

thread_local! {
    /// When the thread will have paid for its work so far, in real time.
    static FREE_AT: Cell<Instant> = Cell::new(Instant::now());
    /// When its clock was last read, and what that showed.
    static READING: Cell<(Instant, Duration)> = Cell::new((Instant::now(), ThreadTime::now().as_duration()));
    static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The threads that its present job may spread over.
    static THREADS: Cell<u32> = const { Cell::new(1) };
}

pub struct HollowCores {
    /// The share of a stage that more cores don't shorten.
    serial_share: f64,
    charged_ns: AtomicU64,
    /// The threads that are sleeping for their work.
    working: AtomicU32,
}

impl HollowCores {
    pub fn new() -> Self {
        let serial_share = Bench::recorded().costs.serial_share.unwrap_or(1.0);
        Self { serial_share, charged_ns: 0.into(), working: 0.into() }
    }

    /// To all threads together.
    pub fn charged(&self) -> Duration {
        Duration::from_nanos(self.charged_ns.load(Relaxed))
    }

    pub fn charged_to_thread(&self) -> Duration {
        CHARGED.get()
    }

    /// The calling thread has been idle, and can't have worked meanwhile.
    pub fn wake(&self) {
        FREE_AT.set(FREE_AT.get().max(Instant::now()));
    }

    /// Adds `cost` to what the thread has really spent, and holds it up until all that has taken `stretch` times as long.
    /// Returns how long it slept.
    pub fn work(&self, cost: Duration, stretch: f64) -> Duration {
        let (now, (read, earlier)) = (Instant::now(), READING.get());
        let mut spent = Duration::ZERO;
        if now >= read + AHEAD_MAX.div_f64(stretch) {
            let reading = ThreadTime::now().as_duration();
            READING.set((now, reading));
            spent = reading.saturating_sub(earlier);
        }
        CHARGED.set(CHARGED.get() + cost);
        let threads = THREADS.get().saturating_sub(self.working.load(Relaxed)).max(1);
        let shortened = cost.mul_f64(self.serial_share + (1.0 - self.serial_share) / f64::from(threads));
        FREE_AT.set(FREE_AT.get() + (spent + shortened).mul_f64(stretch));

        let nap = Some(FREE_AT.get().saturating_duration_since(now)).filter(|&ahead| ahead >= AHEAD_MAX);
        if let Some(nap) = nap {
            self.working.fetch_add(1, Relaxed);
            std::thread::sleep(nap);
            self.working.fetch_sub(1, Relaxed);
        }
        self.charged_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
        nap.unwrap_or_default()
    }

    /// Runs a job whose kernels get those of so many `threads` that the rest of the process leaves.
    pub fn spread(&self, threads: usize, job: impl FnOnce()) {
        THREADS.set(threads as u32);
        job();
        THREADS.set(1);
    }
}

#[test]
fn charges_and_real_work_both_take_their_time_on_the_slowed_clock() {
    let (cores, each) = (HollowCores::new(), Duration::from_micros(100));
    cores.work(Duration::ZERO, 3.0);
    let began = Instant::now();
    cores.wake();
    (0..100).for_each(|_| _ = cores.work(each, 3.0));
    let spinning = ThreadTime::now();
    while spinning.elapsed() < 100 * each {}
    cores.work(Duration::ZERO, 3.0);
    assert!(began.elapsed() >= 600 * each - AHEAD_MAX);
    assert_eq!([cores.charged(), cores.charged_to_thread()], [100 * each; 2]);
}
