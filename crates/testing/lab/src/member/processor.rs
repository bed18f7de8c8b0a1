//! Makes a node's processor slower, or caps its share of the machine, without any privilege.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use cpu_time::{ProcessTime, ThreadTime};
use hivemesh_links::{CPU_BURST, CpuCap};
use hivemesh_model::ModelSpec;
use hivemesh_model::stand_in::hollow;
use parking_lot::Mutex;

use super::hollow::HollowCores;

/// Sleeps shorter than this would be mostly overhead.
const NAP_MIN: Duration = Duration::from_millis(1);

pub struct LabProcessor {
    /// That of the lab's clock, which only a hollow node's may have. The cap and `held_up` go by that clock.
    pub slowdown: f64,
    pub hollow: Option<HollowCores>,
    cores_max: Option<f64>,
    /// The origin of the cap's times.
    started: Instant,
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
    cap: CpuCap,
    /// The process's time that the cap has been charged, and when that was read.
    charged: (Duration, Duration),
    held_up: Duration,
}

impl LabProcessor {
    pub fn new(cores_max: Option<f64>) -> Arc<Self> {
        Self::of(cores_max, 1.0, None)
    }

    /// Makes the whole process hollow. Call it on the node's thread.
    pub fn hollow(cores_max: Option<f64>, slowdown: f64, spec: &ModelSpec) -> Arc<Self> {
        let processor = Self::of(cores_max, slowdown, Some(HollowCores::new()));
        let (charged, node_thread) = (processor.clone(), std::thread::current().id());
        hollow::begin(spec, move |cost| match std::thread::current().id() == node_thread {
            true => charged.work_in_task(cost),
            false => drop(charged.work(cost)),
        });
        processor
    }

    fn of(cores_max: Option<f64>, slowdown: f64, hollow: Option<HollowCores>) -> Arc<Self> {
        let (started, charged) = (Instant::now(), (ProcessTime::now().as_duration(), Duration::ZERO));
        let (task_debt, held_up, cap) = Default::default();
        let account = CpuAccount { factor: 1.0, task_debt, jobs_resume: started, cap, charged, held_up };
        Arc::new(Self {
            slowdown,
            hollow,
            cores_max,
            started,
            slowed: false.into(),
            account: account.into(),
            turn: Mutex::new(()),
        })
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

    /// With what a hollow node has been charged.
    pub fn process_time(&self) -> Duration {
        ProcessTime::now().as_duration() + self.hollow.as_ref().map_or(Duration::ZERO, HollowCores::charged)
    }

    pub fn thread_time(&self) -> Duration {
        let charged = self.hollow.as_ref().map_or(Duration::ZERO, HollowCores::charged_to_thread);
        ThreadTime::now().as_duration() + charged
    }

    /// On a hollow node, [`HollowCores::work`] at the present speed.
    pub fn work(&self, cost: Duration) -> Duration {
        let factor = if self.is_slowed() { self.account.lock().factor } else { 1.0 };
        self.hollow.as_ref().map_or(Duration::ZERO, |cores| cores.work(cost, self.slowdown / factor))
    }

    fn work_in_task(&self, cost: Duration) {
        let nap = self.work(cost);
        if !nap.is_zero() {
            self.account.lock().held_up += nap.div_f64(self.slowdown);
        }
    }

    /// Runs one turn of a task on the node's thread.
    pub fn run_task<T>(&self, work: impl FnOnce() -> T) -> T {
        if let Some(cores) = &self.hollow {
            cores.wake();
            let result = work();
            self.work_in_task(Duration::ZERO);
            return result;
        }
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
        let job = || {
            self.hollow.iter().for_each(HollowCores::wake);
            job();
        };
        if self.cores_max.is_none() && !self.is_slowed() {
            return job();
        }
        let turn = self.turn.lock();
        let resume = self.account.lock().jobs_resume;
        let over_cap = self.charge_process().mul_f64(self.slowdown);
        std::thread::sleep(resume.saturating_duration_since(Instant::now()).max(over_cap));
        let _alone_unless_it_has_several_cores =
            self.cores_max.is_none_or(|cores| cores <= 1.0).then_some(turn);
        if self.hollow.is_some() {
            return job();
        }
        let ((), owed) = self.timed(job);
        self.account.lock().jobs_resume = Instant::now() + owed;
    }

    /// Holds the node's own thread to the cap. It never returns.
    pub async fn enforce_cap(self: Arc<Self>) {
        let Some(cores_max) = self.cores_max.filter(|&cores| cores < 1.0) else { return };
        let (mut began, mut charged) = (self.now(), self.thread_time());
        loop {
            tokio::time::sleep(CPU_BURST.mul_f64(self.slowdown)).await;
            let (now, spent) = (self.now(), self.thread_time());
            let next_period = {
                let cap = &mut self.account.lock().cap;
                cap.charge_thread(began, spent.saturating_sub(charged).div_f64(cores_max));
                cap.next_period()
            };
            (began, charged) = (now, spent);
            self.charge_process();
            self.hold_up(next_period.saturating_sub(now));
        }
    }

    fn now(&self) -> Duration {
        self.started.elapsed().div_f64(self.slowdown)
    }

    fn hold_up(&self, nap: Duration) {
        std::thread::sleep(nap.mul_f64(self.slowdown));
        self.account.lock().held_up += nap;
    }

    /// The result, and how much longer the work would have taken at the present speed.
    fn timed<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        let began = ThreadTime::now();
        let result = work();
        (result, began.elapsed().mul_f64(1.0 / self.account.lock().factor - 1.0))
    }

    /// Returns how long the process must idle to be back within its cap.
    fn charge_process(&self) -> Duration {
        let Some(cores_max) = self.cores_max else { return Duration::ZERO };
        let (account, now, spent) = (&mut *self.account.lock(), self.now(), self.process_time());
        let (charged, began) = std::mem::replace(&mut account.charged, (spent, now));
        account.cap.charge_process(began, spent.saturating_sub(charged).div_f64(cores_max));
        account.cap.next_job().saturating_sub(now)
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
