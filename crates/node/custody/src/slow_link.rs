//! Notices that this node's link has collapsed, so that it sheds its parts with as few bytes as it can.

use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scaled;

/// 2.4 Mbps, which the trunk's exchange alone fills.
const SLOW_BYTES_PER_S: f64 = 300_000.0;
/// An estimate may dip for a few seconds, as when the processor stalls. A guess.
const SLOW_FOR: Duration = Duration::from_secs(8);
/// A link that was slow counts as slow for this much longer, in which its parts can leave.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SlowLink {
    is_slow: bool,
    is_known: bool,
    slow_since: Option<Instant>,
    slow_until: Option<Instant>,
}

impl SlowLink {
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn review(&mut self, now: Instant, link_bytes_per_s: u64) -> bool {
        let is_slow_now = (link_bytes_per_s as f64) < scaled(SLOW_BYTES_PER_S);
        self.slow_since = self.slow_since.or(Some(now)).filter(|_| is_slow_now);
        // An estimate starts above that, so one that is slow from the first is no dip, but a volunteer's limit.
        if self.slow_since.is_some_and(|since| now >= since + SLOW_FOR || !self.is_known || self.is_slow) {
            self.slow_until = Some(now + REMEMBERED_FOR);
        }
        (self.is_known, self.is_slow) = (true, self.slow_until.is_some_and(|until| now < until));
        self.is_slow
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn a_link_that_stays_slow_is_found_so_at_once_and_a_dip_is_not() {
    let (mut link, began) = (SlowLink::default(), Instant::now());
    let at = |(s, bytes_per_s)| link.review(began + Duration::from_secs(s), bytes_per_s);
    let (fast, slow) = (1_000_000, 125_000);
    let links = [(0, fast), (2, slow), (6, fast), (12, slow), (20, slow), (22, fast), (80, fast)];
    assert_eq!(links.map(at), [false, false, false, false, true, true, false]);
}
