use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;

/// A node's clock and its processors.
pub trait Runtime: Send + Sync + 'static {
    fn now(&self) -> Instant;
    fn wall(&self) -> SystemTime;
    /// A timer that fires once [`Runtime::now`] has reached `due`.
    fn timer(&self, due: Instant) -> Box<dyn Timer>;
    fn spawn(&self, work: BoxFuture<'static, ()>);
    /// Runs `job` soon, where it can't delay the tasks given to [`Runtime::spawn`].
    fn compute(&self, job: Box<dyn FnOnce() + Send>);
    /// Within such a job, runs `job` in a pool of so many threads. Returns the processor time of all but its own.
    fn spread(&self, threads: usize, job: Box<dyn FnOnce() + Send + '_>) -> Duration;
    /// A job passes its result on by this, so that a simulated processor can hold it back until the job's time is up.
    fn end_job(&self, deliver: Box<dyn FnOnce() + Send>) {
        deliver();
    }
    /// Processor time that the whole process has used, and that the calling thread has.
    fn process_time(&self) -> Duration;
    fn thread_time(&self) -> Duration;
    /// Tells a simulated processor of arithmetic that has just been done. A real one needs no telling.
    fn count_flops(&self, _flops: f64) {}
}

/// A timer that can be moved without a new allocation, as QUIC does for nearly every packet.
pub trait Timer: Send + Sync + 'static {
    fn reset(&mut self, due: Instant);
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()>;
}
