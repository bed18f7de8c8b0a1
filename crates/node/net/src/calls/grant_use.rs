//! Whether a sender uses the rate that it is granted.
//!
//! The downlink is divided among the senders of long messages. If those that send next to nothing had their part too,
//! anyone could slow every transfer by beginning a few hundred.

use crate::limits::{GRANT_PERIOD, RATE_MIN};

/// A sender is judged over this many grants: three of the longest round trips.
const GRANTS_JUDGED: u32 = 12;
/// A sender that uses this share of its grant has its part, and so does one that sends at the least rate.
const SHARE_USED_MIN: f64 = 0.25;

#[derive(Default)]
pub struct GrantUse {
    grants: u32,
    bytes: usize,
    is_trickling: bool,
}

impl GrantUse {
    pub fn count(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Call it at each grant, with the last. Returns whether the sender should have a part of the link.
    pub fn deserves_a_part(&mut self, granted_rate: f64) -> bool {
        let least_rate = (granted_rate * SHARE_USED_MIN).min(RATE_MIN);
        let has_sent_enough = self.bytes as f64 >= least_rate * (GRANT_PERIOD * GRANTS_JUDGED).as_secs_f64();
        self.is_trickling &= !has_sent_enough;
        self.grants += 1;
        if self.grants == GRANTS_JUDGED {
            *self = Self { grants: 0, bytes: 0, is_trickling: !has_sent_enough };
        }
        !self.is_trickling
    }
}
