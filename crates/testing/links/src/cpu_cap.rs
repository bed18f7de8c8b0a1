//! A cap on a machine's processor, as the lab enforces it (`journal/bugs/the-labs-cap.md`).
//!
//! Heavy jobs wait until the process has paid for all that it has spent. The node's own thread runs freely for a
//! period, and is then frozen until it has paid for its own part.

use std::time::Duration;

/// A capped node may run this far ahead of its share of the processor, as under a system's scheduler.
pub const CPU_BURST: Duration = Duration::from_millis(100);
/// The most of the cap that the thread gets while jobs are held back. With all of it, they would wait ever longer.
const THREAD_SHARE_MAX: f64 = 0.75;

/// A cost is processor time divided by the cap.
#[derive(Default)]
pub struct CpuCap {
    process_paid_at: Duration,
    thread_paid_at: Duration,
}

impl CpuCap {
    /// For all that the process has spent from `began` on, its thread included. Time left unused can't be saved up.
    pub fn charge_process(&mut self, began: Duration, cost: Duration) {
        self.process_paid_at = self.process_paid_at.max(began) + cost;
    }

    /// The same for the thread's part, which is charged first.
    pub fn charge_thread(&mut self, began: Duration, cost: Duration) {
        let paid_at = self.thread_paid_at.max(began);
        let share = if self.next_job() > paid_at { THREAD_SHARE_MAX } else { 1.0 };
        self.thread_paid_at = paid_at + cost.div_f64(share);
    }

    pub fn next_job(&self) -> Duration {
        self.process_paid_at.saturating_sub(CPU_BURST)
    }

    pub fn next_period(&self) -> Duration {
        self.thread_paid_at.saturating_sub(CPU_BURST)
    }
}

#[test]
fn jobs_go_on_beside_a_thread_that_wants_more_than_the_cap_and_together_they_get_just_the_cap() {
    // At 0.08 of a core, the thread wants 0.11, and a job takes 10 ms.
    let [period_cost, job_cost] = [138, 125].map(Duration::from_millis);
    let (mut cap, mut now, mut costs, mut jobs) = (CpuCap::default(), Duration::ZERO, Duration::ZERO, 0);
    // Each job sleeps off the debt that there is when the last one ends.
    let mut job_due = Duration::from_secs(180);
    while now < Duration::from_secs(480) {
        let wait = cap.next_job().saturating_sub(now);
        assert!(wait < Duration::from_secs(1), "a job waits {wait:?}");
        cap.charge_thread(now, period_cost);
        let has_job = u32::from(now >= job_due);
        let cost = period_cost + job_cost * has_job;
        cap.charge_process(now, cost);
        job_due = if has_job > 0 { cap.next_job() } else { job_due };
        (now, costs, jobs) = (cap.next_period().max(now + CPU_BURST), costs + cost, jobs + has_job);
    }
    assert!(jobs > 400, "{jobs} jobs ran in five minutes");
    assert!((costs.div_duration_f64(now) - 1.0).abs() < 0.01, "it spent {costs:?} in {now:?}");
}
