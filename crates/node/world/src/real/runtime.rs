use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use cpu_time::{ProcessTime, ThreadTime};
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::time::Sleep;

use super::pools::Pools;
use crate::{Runtime, Timer};

/// Usable from any thread, not only the runtime's own.
pub struct TokioRuntime {
    tasks: Handle,
    arithmetic: Handle,
    pools: Pools,
    childrens_time: Box<dyn Fn() -> Duration + Send + Sync>,
}

impl TokioRuntime {
    pub fn current() -> Self {
        Self {
            tasks: Handle::current(),
            arithmetic: Handle::current(),
            pools: Pools::new(|| ()),
            childrens_time: Box::new(|| Duration::ZERO),
        }
    }

    /// Counts the processor time of the processes that work for this one as its own.
    pub fn with_childrens_time(self, time: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { childrens_time: Box::new(time), ..self }
    }

    /// Runs arithmetic on another runtime's blocking threads, apart from the disk's. The threads over which a job
    /// spreads are not that runtime's, and each begins with `on_thread_start`.
    pub fn computing_on(self, pool: &Handle, on_thread_start: impl Fn() + Send + Sync + 'static) -> Self {
        Self { arithmetic: pool.clone(), pools: Pools::new(on_thread_start), ..self }
    }
}

impl Runtime for TokioRuntime {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn wall(&self) -> SystemTime {
        SystemTime::now()
    }

    fn timer(&self, due: Instant) -> Box<dyn Timer> {
        let _inside = self.tasks.enter();
        Box::new(Box::pin(tokio::time::sleep_until(due.into())))
    }

    fn spawn(&self, work: BoxFuture<'static, ()>) {
        self.tasks.spawn(work);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        self.arithmetic.spawn_blocking(job);
    }

    fn spread(&self, threads: usize, job: Box<dyn FnOnce() + Send + '_>) -> Duration {
        self.pools.run(threads, job)
    }

    fn process_time(&self) -> Duration {
        ProcessTime::now().as_duration() + (self.childrens_time)()
    }

    fn thread_time(&self) -> Duration {
        ThreadTime::now().as_duration()
    }
}

impl Timer for Pin<Box<Sleep>> {
    fn reset(&mut self, due: Instant) {
        Sleep::reset(self.as_mut(), due.into());
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        Future::poll(self.as_mut(), context)
    }
}
