//! The real runtime, with a clock that can be wrong and a processor that can be slow.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use hivemesh_world::real::TokioRuntime;
use hivemesh_world::{Runtime, Timer};
use parking_lot::Mutex;

use super::processor::LabProcessor;
use crate::clock::LabClock;

/// A trainer's stages give way to other arithmetic. At home they would delay no other node's calls, and they leave the cores
/// that their own node's need.
const STAGE_NICENESS: i32 = 10;

pub struct LabRuntime {
    real: TokioRuntime,
    clock: Arc<Mutex<SkewedClock>>,
    processor: Arc<LabProcessor>,
}

/// The node's clock showed `shown` at the real time `set_at`, and has run at `rate` since.
#[derive(Clone, Copy)]
struct SkewedClock {
    set_at: Instant,
    shown: Instant,
    rate: f64,
    frozen: bool,
    /// The calendar at the first instant shown, before any offset.
    first: (Instant, SystemTime),
    offset_s: f64,
}

impl SkewedClock {
    fn at(&self, real: Instant) -> Instant {
        let elapsed = if self.frozen { Duration::ZERO } else { real - self.set_at };
        self.shown + if self.rate == 1.0 { elapsed } else { elapsed.mul_f64(self.rate) }
    }

    /// The earliest real time at which the clock may show `due`.
    fn real(&self, due: Instant) -> Instant {
        (if self.frozen { Instant::now() } else { self.set_at }) + (due - self.shown).div_f64(self.rate)
    }

    fn adjust(&mut self, change: impl FnOnce(&mut Self)) {
        let now = Instant::now();
        (self.shown, self.set_at) = (self.at(now), now);
        change(self);
    }
}

impl LabRuntime {
    /// Call it inside a tokio runtime.
    pub fn new(processor: Arc<LabProcessor>, lab_clock: LabClock) -> Self {
        let (now, rate) = (Instant::now(), lab_clock.slowdown.recip());
        // On a slowed clock, all calendars have been falling behind since the launch.
        let first = (now, SystemTime::now() - lab_clock.now().mul_f64(lab_clock.slowdown - 1.0));
        let clock = SkewedClock { set_at: now, shown: now, rate, frozen: false, first, offset_s: 0.0 };
        let give_way = || crate::os::be_nicer(STAGE_NICENESS);
        let real = TokioRuntime::current().computing_on(&tokio::runtime::Handle::current(), give_way);
        Self { real, clock: Arc::new(Mutex::new(clock)), processor }
    }

    pub fn set_clock(&self, offset_s: f64, drift_ppm: f64) {
        let rate = (1.0 + drift_ppm * 1e-6) / self.processor.slowdown;
        self.clock.lock().adjust(|clock| (clock.offset_s, clock.rate) = (offset_s, rate));
    }

    /// Stops the calendar too, as when a virtual machine is suspended.
    pub fn set_frozen(&self, frozen: bool) {
        self.clock.lock().adjust(|clock| clock.frozen = frozen);
    }
}

impl Runtime for LabRuntime {
    fn now(&self) -> Instant {
        self.clock.lock().at(Instant::now())
    }

    fn wall(&self) -> SystemTime {
        let SkewedClock { first: (first_instant, first_wall), offset_s, .. } = *self.clock.lock();
        let (wall, offset) =
            (first_wall + (self.now() - first_instant), Duration::from_secs_f64(offset_s.abs()));
        if offset_s < 0.0 { wall - offset } else { wall + offset }
    }

    fn timer(&self, due: Instant) -> Box<dyn Timer> {
        let real = self.real.timer(self.clock.lock().real(due));
        Box::new(SkewedTimer { clock: self.clock.clone(), due, real })
    }

    fn spawn(&self, mut work: BoxFuture<'static, ()>) {
        let processor = self.processor.clone();
        let turn = move |context: &mut Context<'_>| processor.run_task(|| Pin::new(&mut work).poll(context));
        self.real.spawn(std::future::poll_fn(turn).boxed());
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        let processor = self.processor.clone();
        self.real.compute(Box::new(move || processor.run_job(job)));
    }

    /// A slowed processor knows only the time of a job's own thread, so it gives no others.
    fn spread(&self, threads: usize, job: Box<dyn FnOnce() + Send + '_>) -> Duration {
        if self.processor.is_slowed() {
            job();
            return Duration::ZERO;
        }
        let Some(cores) = &self.processor.hollow else { return self.real.spread(threads, job) };
        cores.spread(threads, job);
        Duration::ZERO
    }

    fn end_job(&self, deliver: Box<dyn FnOnce() + Send>) {
        self.processor.work(Duration::ZERO);
        deliver();
    }

    fn process_time(&self) -> Duration {
        self.processor.process_time()
    }

    fn thread_time(&self) -> Duration {
        self.processor.thread_time()
    }
}

struct SkewedTimer {
    clock: Arc<Mutex<SkewedClock>>,
    due: Instant,
    real: Box<dyn Timer>,
}

impl Timer for SkewedTimer {
    fn reset(&mut self, due: Instant) {
        self.due = due;
        self.real.reset(self.clock.lock().real(due));
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.real.poll(context));
            if self.clock.lock().at(Instant::now()) >= self.due {
                return Poll::Ready(());
            }
            self.reset(self.due);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOMENT: Duration = Duration::from_millis(100);

    #[tokio::test]
    async fn a_frozen_clock_loses_the_time_and_its_timers_wait_for_it() {
        let runtime = LabRuntime::new(LabProcessor::new(None), LabClock::showing(0.0));
        runtime.set_frozen(true);
        let (frozen_at, wall) = (runtime.now(), runtime.wall());
        let mut timer = runtime.timer(frozen_at + MOMENT);
        let mut rings = std::future::poll_fn(move |context| timer.poll(context));
        assert!(tokio::time::timeout(3 * MOMENT, &mut rings).await.is_err());
        assert_eq!((runtime.now(), runtime.wall()), (frozen_at, wall));

        runtime.set_frozen(false);
        rings.await;
        assert!(runtime.now() >= frozen_at + MOMENT && runtime.now() + 3 * MOMENT <= Instant::now());
    }

    #[tokio::test]
    async fn a_slow_clock_makes_timers_late_and_an_offset_moves_only_the_calendar() {
        let runtime = LabRuntime::new(LabProcessor::new(None), LabClock::showing(0.0));
        runtime.set_clock(-900.0, -500_000.0);
        let began = Instant::now();
        let mut timer = runtime.timer(runtime.now() + MOMENT);
        std::future::poll_fn(|context| timer.poll(context)).await;
        assert!(began.elapsed() >= 2 * MOMENT);
        assert!(runtime.wall().elapsed().unwrap() > Duration::from_secs(900));
    }
}
