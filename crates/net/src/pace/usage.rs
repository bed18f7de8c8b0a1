use crate::limits::{OWED, TICK, USAGE_NEWEST_SHARE};

/// What has lately crossed one direction of the link, long transfers aside: they take only what is left.
#[derive(Default)]
pub struct Usage {
    /// Since the last tick.
    bytes: usize,
    bytes_per_s: f64,
    transfer_bytes: usize,
    transfer_bytes_per_s: f64,
}

impl Usage {
    pub fn count(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Takes back bytes that have turned out to be a long transfer's.
    pub fn discount(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
        self.transfer_bytes += bytes;
    }

    /// Call it once a second.
    pub fn tick(&mut self) {
        let newest = std::mem::take(&mut self.bytes) as f64 / TICK.as_secs_f64();
        self.bytes_per_s += USAGE_NEWEST_SHARE * (newest - self.bytes_per_s);
        let newest = std::mem::take(&mut self.transfer_bytes) as f64 / TICK.as_secs_f64();
        self.transfer_bytes_per_s += USAGE_NEWEST_SHARE * (newest - self.transfer_bytes_per_s);
    }

    pub fn share_of(&self, rate: f64) -> f64 {
        (self.bytes_per_s / rate + (self.transfer_bytes_per_s / rate).min(*OWED)).min(1.0)
    }
}
