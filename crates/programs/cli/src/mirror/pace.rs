//! Keeps downloads from mirrors to the node's share of the link while it backs off. Its own pacer doesn't see them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Under this, a whole piece would not come before its request timed out.
const BYTES_PER_S_MIN: u64 = 100_000;

/// The rate, and when all that has been read would have come at that rate.
static PACE: Mutex<Option<(u64, Instant)>> = Mutex::new(None);

pub fn set_pace(bytes_per_s: Option<u64>) {
    let pace = &mut *PACE.lock();
    let due = pace.map_or_else(Instant::now, |(_, due)| due);
    *pace = bytes_per_s.map(|rate| (rate.max(BYTES_PER_S_MIN), due));
}

/// A reader that waits has TCP slow the sender down.
pub(super) fn wait_after(bytes: usize) {
    let now = Instant::now();
    let due = PACE.lock().as_mut().map_or(now, |(rate, due)| {
        *due = now.max(*due) + Duration::from_secs_f64(bytes as f64 / *rate as f64);
        *due
    });
    std::thread::sleep(due - now);
}
