//! What work costs, and how long it holds up a machine that is capped or slowed.
//!
//! A cap is the lab's [`CpuCap`]. A slowed machine stretches every turn and every job. On any other machine work is
//! counted and takes no time.
//!
//! In a stand-in all work takes time, and `shared_cores.rs` runs the jobs.

use std::time::Duration;

use hivemesh_ids::stand_in;
use hivemesh_links::{CPU_BURST, CpuCap};

use crate::limits::FLOPS_PER_S;

type Deliver = Box<dyn FnOnce() + Send>;

pub struct SimProcessor {
    pub cap_cores: Option<f64>,
    pub factor: f64,
    /// All the work that the machine has done.
    pub spent: Duration,
    /// The part of that which jobs that have ended did.
    pub spent_on_jobs: Duration,
    cap: CpuCap,
    /// When the present period of the tasks' thread began, and what its turns have cost since, at the cap.
    period: (Duration, Duration),
    /// When the last turn, and the last job, end at the machine's speed.
    turn_ends: Duration,
    job_ends: Duration,
    /// What the turn or the job that is running has cost so far.
    unpaid: Duration,
    /// In a stand-in: the part of that which was kernels, the jobs that are running, and the latest one's result.
    unpaid_kernels: Duration,
    pub jobs: u32,
    pub deliver: Option<Deliver>,
    /// The threads over which the latest job may spread, and how many of the running jobs have several.
    pub threads: usize,
    pub spreading: u32,
    /// The work that the tasks' thread has done.
    pub spent_on_turns: Duration,
}

impl Default for SimProcessor {
    fn default() -> Self {
        let (spent, spent_on_jobs, cap, period, turn_ends, job_ends, unpaid) = Default::default();
        Self {
            cap_cores: None,
            factor: 1.0,
            spent,
            spent_on_jobs,
            cap,
            period,
            turn_ends,
            job_ends,
            unpaid,
            unpaid_kernels: Duration::ZERO,
            jobs: 0,
            deliver: None,
            threads: 1,
            spreading: 0,
            spent_on_turns: Duration::ZERO,
        }
    }
}

impl SimProcessor {
    pub fn spend(&mut self, cost: Duration) {
        self.add(cost * stand_in::scale());
    }

    /// A stand-in goes by the measured times of kernels instead.
    pub fn spend_flops(&mut self, flops: f64) {
        if !stand_in::is_on() {
            self.add(Duration::from_secs_f64(flops / FLOPS_PER_S));
        }
    }

    fn add(&mut self, cost: Duration) {
        self.spent += cost;
        self.unpaid += cost;
    }

    /// Adds the kernels that have run since the last call. Returns how long those of this turn or job have taken.
    pub fn collect_kernels(&mut self) -> Duration {
        let cost = stand_in::take_spent();
        self.add(cost);
        self.unpaid_kernels += cost;
        self.unpaid_kernels.mul_f64(self.slowdown())
    }

    /// How many times its cost work takes in a stand-in just now.
    pub fn slowdown(&self) -> f64 {
        self.cap_cores.map_or(1.0, |cores| (f64::from(self.jobs.max(1)) / cores).max(1.0)) / self.factor
    }

    /// The cost, the threads and the result of a stand-in's job, whose code has just run.
    pub fn take_job(&mut self) -> (Duration, usize, Option<Deliver>) {
        (self.take_unpaid(), std::mem::replace(&mut self.threads, 1), self.deliver.take())
    }

    fn take_unpaid(&mut self) -> Duration {
        self.collect_kernels();
        self.unpaid_kernels = Duration::ZERO;
        std::mem::take(&mut self.unpaid)
    }

    pub fn end_turn(&mut self, now: Duration) {
        if stand_in::is_on() {
            let cost = self.take_unpaid();
            self.spent_on_turns += cost;
            self.turn_ends = now + cost.mul_f64(self.slowdown());
            return;
        }
        let (at_cap, at_speed) = self.pay(now);
        self.turn_ends = now + at_speed;
        let (began, owed) = &mut self.period;
        *owed += at_cap;
        if self.turn_ends >= *began + CPU_BURST {
            self.cap.charge_thread(*began, *owed);
            self.period = (self.turn_ends, Duration::ZERO);
            self.turn_ends = self.turn_ends.max(self.cap.next_period());
        }
    }

    pub fn end_job(&mut self, now: Duration) {
        self.spent_on_jobs += self.unpaid;
        self.job_ends = now + self.pay(now).1;
    }

    pub fn next_turn(&self) -> Duration {
        self.turn_ends
    }

    pub fn next_job(&self) -> Duration {
        self.job_ends.max(self.cap.next_job())
    }

    /// How long the work just done takes at the cap, and at the machine's speed.
    fn pay(&mut self, now: Duration) -> (Duration, Duration) {
        let cost = std::mem::take(&mut self.unpaid);
        let at_cap = self.cap_cores.map_or(Duration::ZERO, |cores| cost.div_f64(cores));
        self.cap.charge_process(now, at_cap);
        let takes_time = self.factor < 1.0 || self.cap_cores.is_some();
        (at_cap, if takes_time { cost.div_f64(self.factor) } else { Duration::ZERO })
    }
}
