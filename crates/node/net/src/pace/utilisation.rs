use crate::limits::{TICK, TRANSFER_SHARE};

/// The moving average covers about 4 s, so that one round of calls is not taken for a full link.
const EWMA_WEIGHT: f64 = 0.25;

/// What has lately crossed one direction of the link.
#[derive(Default)]
pub struct Utilisation {
    /// Every packet, with its headers.
    all: Rate,
    /// Of those, long transfers, and the calls of this node's own training.
    transfers: Rate,
    own: Rate,
}

/// One direction of the link, and how it has lately been used.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkLoad {
    /// What it is known to carry.
    pub bytes_per_s: f64,
    /// The share of that which is not available to this node's own training.
    pub others: f64,
    /// What its own training takes.
    pub own_bytes_per_s: f64,
}

#[derive(Default)]
struct Rate {
    /// Since the last tick.
    bytes: usize,
    bytes_per_s: f64,
}

impl Utilisation {
    pub fn count(&mut self, bytes: usize) {
        self.all.bytes += bytes;
    }

    /// Says that some of the bytes are a long transfer's.
    pub fn count_as_transfer(&mut self, bytes: usize) {
        self.transfers.bytes += bytes;
    }

    /// Says that some belong to this node's own training.
    pub fn count_as_own(&mut self, bytes: usize) {
        self.own.bytes += bytes;
    }

    /// Call it once a second.
    pub fn tick(&mut self) {
        for rate in [&mut self.all, &mut self.transfers, &mut self.own] {
            let newest = std::mem::take(&mut rate.bytes) as f64 / TICK.as_secs_f64();
            rate.bytes_per_s += EWMA_WEIGHT * (newest - rate.bytes_per_s);
        }
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.all.bytes_per_s
    }

    pub fn load(&self, rate: f64) -> LinkLoad {
        LinkLoad { bytes_per_s: rate, others: self.share_of(rate), own_bytes_per_s: self.own.bytes_per_s }
    }

    /// The share of `rate` that is not available to this node's own calls. Transfers count only up to their
    /// guaranteed share, since they would give up the rest.
    pub fn share_of(&self, rate: f64) -> f64 {
        let others = (self.all.bytes_per_s - self.transfers.bytes_per_s - self.own.bytes_per_s).max(0.0);
        (others / rate + (self.transfers.bytes_per_s / rate).min(TRANSFER_SHARE)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transfer_that_fills_the_link_counts_only_for_what_it_would_not_give_up() {
        let mut usage = Utilisation::default();
        for _ in 0..60 {
            usage.count(1000);
            usage.count_as_transfer(600);
            usage.tick();
        }
        assert!((usage.share_of(1000.0) - (0.4 + TRANSFER_SHARE)).abs() < 0.001);
    }
}
