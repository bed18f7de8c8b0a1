//! The pools of threads over which jobs spread.
//!
//! Each job has one to itself. In a shared pool, a thread that waits a moment for a helper may take up another whole job.

use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

pub struct Pools {
    idle: Mutex<Vec<Pool>>,
    on_thread_start: Arc<dyn Fn() + Send + Sync>,
}

struct Pool {
    threads: ThreadPool,
    /// Their processor time at the end of the last job.
    spent: Duration,
}

impl Pools {
    pub fn new(on_thread_start: impl Fn() + Send + Sync + 'static) -> Self {
        Self { idle: Mutex::default(), on_thread_start: Arc::new(on_thread_start) }
    }

    /// Returns the processor time of all the threads but the job's own.
    pub fn run(&self, threads: usize, job: impl FnOnce() + Send) -> Duration {
        let Some(Pool { threads, spent: before }) = self.take(threads) else {
            job();
            return Duration::ZERO;
        };
        let own = threads.install(|| {
            let began = ThreadTime::now();
            job();
            began.elapsed()
        });
        let spent: Duration = threads.broadcast(|_| ThreadTime::now().as_duration()).into_iter().sum();
        self.idle.lock().push(Pool { threads, spent });
        spent.saturating_sub(before + own)
    }

    /// `None` if the system has no threads to give.
    fn take(&self, threads: usize) -> Option<Pool> {
        let mut idle = self.idle.lock();
        idle.retain(|pool| pool.threads.current_num_threads() == threads);
        idle.pop().or_else(|| {
            let on_start = self.on_thread_start.clone();
            let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "stage".into());
            Some(Pool {
                threads: builder.start_handler(move |_| on_start()).build().ok()?,
                spent: Duration::ZERO,
            })
        })
    }
}

#[test]
fn a_job_is_charged_its_own_helpers_time_and_no_earlier_jobs() {
    let (pools, each) = (Pools::new(|| ()), Duration::from_millis(50));
    let spin = || {
        let began = ThreadTime::now();
        while began.elapsed() < each {}
    };
    for threads in [3, 3, 2] {
        let helped = pools.run(threads, || drop(rayon::broadcast(|_| spin())));
        assert_eq!(helped.div_duration_f32(each) as usize, threads - 1);
    }
}
