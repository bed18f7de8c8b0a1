//! Tells the lab's lateness from a node's own.
//!
//! A packet is handed over late either because the node's thread was busy, which would happen in a real
//! home too, or because this machine didn't run that thread, which wouldn't. So the lab takes the blame
//! for the share of the delay in which the thread was neither working nor being slowed on purpose.

use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;

use super::processor::Processor;
use crate::limits::{LATE, SLIGHTLY_LATE};
use crate::talk::Punctuality;

pub struct Lateness {
    pub tally: Punctuality,
    pub excused_until: Duration,
    processor: Arc<Processor>,
    occupied: Duration,
    idle_share: f64,
}

impl Lateness {
    pub fn new(processor: Arc<Processor>) -> Self {
        let (tally, excused_until, occupied) = Default::default();
        Self { tally, excused_until, processor, occupied, idle_share: 1.0 }
    }

    /// Call it from the node's thread, with the time since the last call.
    pub fn note_interval(&mut self, elapsed: Duration) {
        let occupied = ThreadTime::now().as_duration() + self.processor.held_up();
        let lately = occupied.saturating_sub(std::mem::replace(&mut self.occupied, occupied));
        self.idle_share = 1.0 - lately.div_duration_f64(elapsed).min(1.0);
    }

    pub fn note_delivery(&mut self, due: Duration, now: Duration) {
        if due > self.excused_until {
            let ours = (now - due).mul_f64(self.idle_share);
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
        let (mut lateness, stall) = (Lateness::new(Processor::new(None)), 2 * LATE);
        let mut late_after = |work: Duration| {
            lateness.note_interval(stall);
            let began = ThreadTime::now();
            while began.elapsed() < work {}
            lateness.note_interval(stall);
            lateness.note_delivery(stall, 2 * stall);
            std::mem::take(&mut lateness.tally).late
        };
        assert_eq!((late_after(Duration::ZERO), late_after(stall)), (1, 0));
    }
}
