//! Separates the delays that the lab's machine causes from those that a node causes itself.
//!
//! A packet is delivered late either because the node's thread was busy, which would happen in a real home too, or
//! because this machine didn't run that thread, which wouldn't. So the lab is blamed for the share of the delay in
//! which the thread was neither working nor being slowed on purpose. A thread that is slowed for most of its time
//! builds a backlog of seconds, of which even a small share would count as late. So a delay is counted only from the
//! last time that the thread was slowed like that.

use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;

use super::processor::LabProcessor;
use crate::ipc::Punctuality;
use crate::limits::LATE;

/// Packets that are later than this, the jitter of the home scenarios, are reported but don't void a run.
const SLIGHTLY_LATE: Duration = Duration::from_millis(10);

pub struct Lateness {
    pub tally: Punctuality,
    pub excused_until: Duration,
    processor: Arc<LabProcessor>,
    occupied: Duration,
    held_up: Duration,
    idle_share: f64,
    slowed_until: Duration,
}

impl Lateness {
    pub fn new(processor: Arc<LabProcessor>) -> Self {
        let (tally, excused_until, occupied, held_up, slowed_until) = Default::default();
        Self { tally, excused_until, processor, occupied, held_up, idle_share: 1.0, slowed_until }
    }

    /// Call it from the node's thread, with the time since the last call.
    pub fn note_interval(&mut self, elapsed: Duration, now: Duration) {
        let held_up = self.processor.held_up();
        if held_up - std::mem::replace(&mut self.held_up, held_up) > elapsed / 2 {
            self.slowed_until = now;
        }
        let occupied = ThreadTime::now().as_duration().div_f64(self.processor.slowdown) + held_up;
        let lately = occupied.saturating_sub(std::mem::replace(&mut self.occupied, occupied));
        self.idle_share = 1.0 - lately.div_duration_f64(elapsed).min(1.0);
    }

    pub fn note_delivery(&mut self, due: Duration, now: Duration) {
        if due > self.excused_until {
            let ours = now.saturating_sub(due.max(self.slowed_until)).mul_f64(self.idle_share);
            self.tally.packets += 1;
            self.tally.slightly_late += u64::from(ours > SLIGHTLY_LATE);
            self.tally.late += u64::from(ours > LATE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lab_is_blamed_for_a_starved_thread_and_not_for_a_busy_one() {
        let (mut lateness, stall) = (Lateness::new(LabProcessor::new(None)), 2 * LATE);
        let mut late_after = |work: Duration| {
            lateness.note_interval(stall, stall);
            let began = ThreadTime::now();
            while began.elapsed() < work {}
            lateness.note_interval(stall, 2 * stall);
            lateness.note_delivery(stall, 2 * stall);
            std::mem::take(&mut lateness.tally).late
        };
        assert_eq!((late_after(Duration::ZERO), late_after(stall)), (1, 0));
    }

    #[test]
    fn the_backlog_of_a_slowed_node_is_its_own_unless_the_machine_stalls_it_further() {
        let processor = LabProcessor::new(None);
        processor.set_factor(0.02);
        let (mut lateness, mut now) = (Lateness::new(processor.clone()), Duration::from_secs(20));
        let mut late_after = |stall: Duration| {
            let (began, held_up) = (ThreadTime::now(), processor.held_up());
            processor.run_task(|| while began.elapsed() < Duration::from_millis(1) {});
            let elapsed = (processor.held_up() - held_up).mul_f64(1.1) + stall;
            now += elapsed;
            lateness.note_interval(elapsed, now);
            lateness.note_delivery(LATE, now);
            std::mem::take(&mut lateness.tally).late
        };
        assert_eq!([Duration::ZERO, Duration::ZERO, 100 * LATE].map(&mut late_after), [0, 0, 1]);
    }
}
