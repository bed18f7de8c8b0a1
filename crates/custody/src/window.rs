//! How many bytes of checkpoints a reader may have on their way.
//!
//! It starts narrow. A new client only guesses its link's rate, and if that is far too high, several long
//! replies at once flood the link for so long that the council can't be heard.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::limits::{FETCH_BYTES_AT_FIRST, FETCH_BYTES_AT_ONCE};

pub struct Window {
    free_bytes: Semaphore,
    bytes: Mutex<usize>,
}

impl Window {
    pub fn new() -> Self {
        Self { free_bytes: Semaphore::new(FETCH_BYTES_AT_FIRST), bytes: Mutex::new(FETCH_BYTES_AT_FIRST) }
    }

    pub fn try_enter(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.free_bytes.try_acquire_many(self.share(bytes)).ok()
    }

    pub async fn enter(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.free_bytes.acquire_many(self.share(bytes)).await.ok()
    }

    pub fn widen(&self, arrived_bytes: usize) {
        let mut bytes = self.bytes.lock();
        let more = arrived_bytes.min(FETCH_BYTES_AT_ONCE - *bytes);
        *bytes += more;
        self.free_bytes.add_permits(more);
    }

    /// What is larger than the window takes all of it.
    fn share(&self, bytes: usize) -> u32 {
        bytes.min(*self.bytes.lock()) as u32
    }
}
