//! The processor of a stand-in's machine, on which all work takes virtual time (`hivemesh_ids::stand_in`).
//!
//! Jobs run side by side, as a real node's threads do, and slow down together when they outnumber the cores. A job's
//! code runs at once, and its result is held back until its cost has been paid. A job that spreads also gets the cores
//! that the rest leave, and gains from them by Amdahl's law.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::stand_in::serial_share;
use hivemesh_world::Timer;
use parking_lot::Mutex;

use crate::clock::Clock;
use crate::processor::SimProcessor;

/// A job's speed is worked out again this often.
const TIME_SLICE: Duration = Duration::from_millis(50);

/// Counts as one of the processor's jobs until it is dropped, as by a kill.
struct RunningJob {
    processor: Arc<Mutex<SimProcessor>>,
    threads: usize,
}

impl Drop for RunningJob {
    fn drop(&mut self) {
        let mut processor = self.processor.lock();
        processor.jobs -= 1;
        processor.spreading -= u32::from(self.threads > 1);
    }
}

impl RunningJob {
    /// How many times its cost the job takes, while the tasks' thread uses `turns_share` of a core.
    fn slowdown(&self, turns_share: f64) -> f64 {
        let (processor, threads) = (self.processor.lock(), self.threads as f64);
        let spare = processor.cap_cores.unwrap_or(threads) - f64::from(processor.jobs) - turns_share;
        let cores = (1.0 + spare / f64::from(processor.spreading.max(1))).clamp(1.0, threads);
        processor.slowdown() * (serial_share() + (1.0 - serial_share()) / cores)
    }
}

pub async fn run(processor: Arc<Mutex<SimProcessor>>, clock: Arc<Clock>, job: Box<dyn FnOnce() + Send>) {
    processor.lock().jobs += 1;
    job();
    let (mut cost, threads, deliver) = processor.lock().take_job();
    processor.lock().spreading += u32::from(threads > 1);
    let (running, mut turns_share) = (RunningJob { processor: processor.clone(), threads }, 0.0);
    while !cost.is_zero() {
        let (slice, turns_before) = (cost.min(TIME_SLICE), processor.lock().spent_on_turns);
        let takes = slice.mul_f64(running.slowdown(turns_share));
        let mut timer = clock.timer(clock.now() + takes);
        std::future::poll_fn(|context| timer.poll(context)).await;
        turns_share = (processor.lock().spent_on_turns - turns_before).div_duration_f64(takes).min(1.0);
        cost -= slice;
    }
    deliver.into_iter().for_each(|deliver| deliver());
}
