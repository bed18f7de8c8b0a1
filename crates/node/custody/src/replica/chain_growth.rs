//! How fast a signer lets its council's chain grow.
//!
//! A chain grows when a newcomer signs, and one that has outgrown a call can be shown to nobody. An honest council adds
//! about one certificate a day, but a leader that keeps changing the replicas could add one every few seconds.

use std::time::{Duration, Instant};

/// A chain of up to this many certificates grows freely. That is a sixteenth of what a call takes, or less.
const FREE_LENGTH: usize = 32;
/// A longer one gains one in this time, so a lying leader needs ten days or more to spoil it.
const GROWS_EVERY: Duration = Duration::from_secs(1200);

pub struct ChainGrowth {
    length: usize,
    /// When this replica first saw it at that length. A new replica waits too, or a leader could use one each time.
    since: Instant,
}

impl ChainGrowth {
    pub fn new(now: Instant) -> Self {
        Self { length: 0, since: now }
    }

    pub fn note(&mut self, length: usize, now: Instant) {
        if std::mem::replace(&mut self.length, length) != length {
            self.since = now;
        }
    }

    pub fn may_grow(&self, now: Instant) -> bool {
        self.length < FREE_LENGTH || now >= self.since + GROWS_EVERY
    }
}
