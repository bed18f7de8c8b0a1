//! Makes a node's processor slower, or caps its share of the machine, without any privilege.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use cpu_time::{ProcessTime, ThreadTime};
use parking_lot::Mutex;

/// A capped node may run this far ahead of its share of the processor, as under a system's scheduler.
const CPU_BURST: Duration = Duration::from_millis(100);

/// Sleeps shorter than this would be mostly overhead.
const NAP_MIN: Duration = Duration::from_millis(1);

pub struct LabProcessor {
    cores_max: Option<f64>,
    slowed: AtomicBool,
    account: Mutex<CpuAccount>,
    /// Jobs that are held back wait their turn, or each would spend the same allowance.
    turn: Mutex<()>,
}

struct CpuAccount {
    factor: f64,
    /// What the node's thread and its jobs owe for having run too fast.
    task_debt: Duration,
    jobs_resume: Instant,
    /// When the process's time so far will have been paid for, at its cap.
    paid_at: Instant,
    spent: Duration,
    held_up: Duration,
}

impl LabProcessor {
    pub fn new(cores_max: Option<f64>) -> Arc<Self> {
        let (now, spent) = (Instant::now(), ProcessTime::now().as_duration());
        let (task_debt, held_up) = Default::default();
        let account = CpuAccount { factor: 1.0, task_debt, jobs_resume: now, paid_at: now, spent, held_up };
        Arc::new(Self { cores_max, slowed: false.into(), account: account.into(), turn: Mutex::new(()) })
    }

    pub fn set_factor(&self, factor: f64) {
        self.account.lock().factor = factor;
        self.slowed.store(factor < 1.0, Ordering::Relaxed);
    }

    pub fn is_slowed(&self) -> bool {
        self.slowed.load(Ordering::Relaxed)
    }

    /// How long the node's thread has been made to sleep, in all.
    pub fn held_up(&self) -> Duration {
        self.account.lock().held_up
    }

    /// Runs one turn of a task on the node's thread.
    pub fn run_task<T>(&self, work: impl FnOnce() -> T) -> T {
        if !self.is_slowed() {
            return work();
        }
        let (result, owed) = self.timed(work);
        let mut account = self.account.lock();
        account.task_debt += owed;
        if account.task_debt >= NAP_MIN {
            let nap = std::mem::take(&mut account.task_debt);
            drop(account);
            self.hold_up(nap);
        }
        result
    }

    /// Runs a job on a thread of its own. A job returns its result before it can be delayed, so the next job waits
    /// for what this one cost.
    pub fn run_job(&self, job: impl FnOnce()) {
        if self.cores_max.is_none() && !self.is_slowed() {
            return job();
        }
        let turn = self.turn.lock();
        let resume = self.account.lock().jobs_resume;
        std::thread::sleep(resume.saturating_duration_since(Instant::now()).max(self.overdraft()));
        let _alone_unless_it_has_several_cores =
            self.cores_max.is_none_or(|cores| cores <= 1.0).then_some(turn);
        let ((), owed) = self.timed(job);
        self.account.lock().jobs_resume = Instant::now() + owed;
    }

    /// Holds the node's own thread to the cap. Jobs yield first, as a scheduler would have them do, so this
    /// sleeps only when that thread overspends by itself. It never returns.
    pub async fn enforce_cap(self: Arc<Self>) {
        let Some(cores_max) = self.cores_max.filter(|&cores| cores < 1.0) else { return };
        loop {
            let (began, spent) = (Instant::now(), ThreadTime::now().as_duration());
            tokio::time::sleep(CPU_BURST).await;
            let spent = ThreadTime::now().as_duration().saturating_sub(spent);
            self.hold_up(spent.div_f64(cores_max).saturating_sub(began.elapsed() + CPU_BURST));
        }
    }

    fn hold_up(&self, nap: Duration) {
        std::thread::sleep(nap);
        self.account.lock().held_up += nap;
    }

    /// The result, and how much longer the work would have taken at the present speed.
    fn timed<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        let began = ThreadTime::now();
        let result = work();
        (result, began.elapsed().mul_f64(1.0 / self.account.lock().factor - 1.0))
    }

    /// How long the process must idle to be back within its cap.
    fn overdraft(&self) -> Duration {
        let Some(cores_max) = self.cores_max else { return Duration::ZERO };
        let (account, now, spent) =
            (&mut *self.account.lock(), Instant::now(), ProcessTime::now().as_duration());
        let cost = spent.saturating_sub(std::mem::replace(&mut account.spent, spent)).div_f64(cores_max);
        // Time left unused can't be saved up.
        account.paid_at = (account.paid_at + cost).max(now);
        account.paid_at.saturating_duration_since(now + CPU_BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spin() {
        let began = ThreadTime::now();
        while began.elapsed() < Duration::from_millis(10) {}
    }

    fn time_of(times: usize, work: impl Fn()) -> Duration {
        let began = Instant::now();
        (0..times).for_each(|_| work());
        began.elapsed()
    }

    #[test]
    fn work_takes_at_least_as_long_as_the_factor_and_the_cap_demand() {
        let slow = LabProcessor::new(None);
        slow.set_factor(0.1);
        assert!(time_of(3, || slow.run_task(spin)) >= Duration::from_millis(300));
        assert!(time_of(4, || slow.run_job(spin)) >= Duration::from_millis(300));

        let capped = LabProcessor::new(Some(0.2));
        assert!(time_of(11, || capped.run_job(spin)) >= Duration::from_millis(500) - CPU_BURST);
    }
}
