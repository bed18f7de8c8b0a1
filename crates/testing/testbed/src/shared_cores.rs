//! The processor of a stand-in's machine, on which all work takes virtual time (`hivemesh_ids::stand_in`).
//!
//! Jobs run side by side, as a real node's threads do, and slow down together when they outnumber the cores. A job's
//! code runs at once, and its result is held back until its cost has been paid.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_world::Timer;
use parking_lot::Mutex;

use crate::clock::Clock;
use crate::processor::SimProcessor;

/// A job's speed is worked out again this often.
const TIME_SLICE: Duration = Duration::from_millis(50);

/// Counts as one of the processor's jobs until it is dropped, as by a kill.
struct RunningJob(Arc<Mutex<SimProcessor>>);

impl Drop for RunningJob {
    fn drop(&mut self) {
        self.0.lock().jobs -= 1;
    }
}

pub async fn run(processor: Arc<Mutex<SimProcessor>>, clock: Arc<Clock>, job: Box<dyn FnOnce() + Send>) {
    processor.lock().jobs += 1;
    let _running = RunningJob(processor.clone());
    job();
    let (mut cost, deliver) = processor.lock().take_job();
    while !cost.is_zero() {
        let slice = cost.min(TIME_SLICE);
        let takes = slice.mul_f64(processor.lock().slowdown());
        let mut timer = clock.timer(clock.now() + takes);
        std::future::poll_fn(|context| timer.poll(context)).await;
        cost -= slice;
    }
    deliver.into_iter().for_each(|deliver| deliver());
}
