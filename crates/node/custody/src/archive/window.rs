//! How many bytes of checkpoints a reader may have on their way.
//!
//! It starts narrow. A new client only guesses its link's rate, and if that is far too high, several long
//! replies at once flood the link for so long that the council can't be heard. It widens as checkpoints arrive,
//! up to what the link carries in a few seconds.

use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::limits::FETCH_BYTES_AT_ONCE;

/// As long as the slowest planned link takes over [`FETCH_BYTES_AT_ONCE`]. One holder's uplink and the round trips
/// make each fetch take seconds, so a fast link is filled only by many at once.
const LINK_SECONDS: u64 = 8;
/// A bound on memory, which fills most of a gigabit link.
const BYTES_MAX: u64 = 256 << 20;
/// The window before any checkpoint has arrived: one expert.
const FETCH_BYTES_AT_FIRST: usize = 3_500_000;

pub struct FetchWindow {
    free_bytes: Semaphore,
    bytes: Mutex<usize>,
    /// When a fetch was last given up because it came too slowly.
    pub too_slow_at: Mutex<Option<Instant>>,
}

impl FetchWindow {
    pub fn new() -> Self {
        Self {
            free_bytes: Semaphore::new(FETCH_BYTES_AT_FIRST),
            bytes: Mutex::new(FETCH_BYTES_AT_FIRST),
            too_slow_at: Mutex::default(),
        }
    }

    pub fn try_enter(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.free_bytes.try_acquire_many(self.share(bytes)).ok()
    }

    pub async fn enter(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.free_bytes.acquire_many(self.share(bytes)).await.ok()
    }

    pub fn widen(&self, arrived_bytes: usize, downlink_bytes_per_s: u64) {
        let widest = downlink_bytes_per_s.saturating_mul(LINK_SECONDS).min(BYTES_MAX) as usize;
        let mut bytes = self.bytes.lock();
        let more = arrived_bytes.min(widest.max(FETCH_BYTES_AT_ONCE).saturating_sub(*bytes));
        *bytes += more;
        self.free_bytes.add_permits(more);
    }

    /// What is larger than the window takes all of it.
    fn share(&self, bytes: usize) -> u32 {
        bytes.min(*self.bytes.lock()) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_link_has_more_checkpoints_on_their_way_than_a_slow_one() {
        const EXPERT_BYTES: usize = 3_000_000;
        let at_once = |mbps: u64| {
            let window = FetchWindow::new();
            (0..200).for_each(|_| window.widen(EXPERT_BYTES, mbps * 125_000));
            std::iter::from_fn(|| window.try_enter(EXPERT_BYTES)).collect::<Vec<_>>().len()
        };
        assert_eq!([2, 10, 50, 10_000].map(at_once), [3, 3, 16, 89]);
    }
}
