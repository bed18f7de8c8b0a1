//! What this node tells its councils of its link.

use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scale;

use crate::limits::RATING_MAX;

/// A link under this, 2.4 Mbps, is rated 0: the trunk's exchange alone takes half of it.
pub const SLOW_BYTES_PER_S: u64 = LINK_RESERVED_BYTES_PER_S / 2;
/// An estimate may dip for a few seconds, as when the processor stalls. A guess.
const SLOW_FOR: Duration = Duration::from_secs(8);
/// How often a link is rated. Its estimate starts at a guess, and has found its level after some tens of seconds of work.
const RATING_EVERY: Duration = Duration::from_secs(60);
/// What a full-size node needs each way however slow it is: the trunk, its own saves and a few steps.
const LINK_RESERVED_BYTES_PER_S: u64 = 600_000;
/// A rating changes only by this factor or more, since estimates of a steady link wander by about 15% (journal/pacer.md).
const RATING_CHANGE_MIN: f32 = 1.3;

/// How many shards the link could carry in a second, beyond the traffic that every node has. Copies change holders with
/// the rating, so it follows only large changes, and seldom.
pub struct LinkRating {
    shards_per_s: u8,
    reviewed: Option<Instant>,
    slow_since: Option<Instant>,
}

impl LinkRating {
    pub fn new() -> Self {
        Self { shards_per_s: 1, reviewed: None, slow_since: None }
    }

    pub fn is_slow(&self) -> bool {
        self.shards_per_s == 0
    }

    pub fn review(&mut self, now: Instant, link_bytes_per_s: u64, shard_bytes: usize) -> u8 {
        let (link_bytes_per_s, shard_bytes) =
            (link_bytes_per_s * u64::from(scale()), shard_bytes * scale() as usize);
        self.slow_since = self.slow_since.or(Some(now)).filter(|_| link_bytes_per_s < SLOW_BYTES_PER_S);
        // An estimate starts above that, so one that is slow from the first is no dip, but a volunteer's limit.
        if self.slow_since.is_some_and(|since| now >= since + SLOW_FOR || self.reviewed.is_none()) {
            // Every trainer waits for such a node's shards, so this doesn't wait for the next review.
            (self.shards_per_s, self.reviewed) = (0, Some(now));
        } else if self.reviewed.is_none_or(|reviewed| now >= reviewed + RATING_EVERY) {
            let spare = link_bytes_per_s.saturating_sub(LINK_RESERVED_BYTES_PER_S).max(link_bytes_per_s / 3);
            let found = (spare / shard_bytes.max(1) as u64).clamp(1, RATING_MAX.into()) as u8;
            let ratio = f32::from(found) / f32::from(self.shards_per_s);
            if ratio.max(ratio.recip()) >= RATING_CHANGE_MIN {
                self.shards_per_s = found;
            }
            self.reviewed = Some(now);
        }
        self.shards_per_s
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    #[test]
    fn it_follows_large_changes_now_and_then() {
        let (mut rating, began) = (LinkRating::new(), Instant::now());
        let at = |(turn, bytes_per_s)| rating.review(began + RATING_EVERY * turn / 2, bytes_per_s, 100_000);
        let links = [(0, 1_000_000), (1, 4_000_000), (2, 4_000_000), (4, 4_400_000), (6, 2_000_000)];
        assert_eq!(links.map(at), [4, 4, 34, 34, 14]);
    }

    #[test]
    fn a_link_that_stays_slow_is_rated_zero_at_once_and_a_dip_is_not() {
        let (mut rating, began) = (LinkRating::new(), Instant::now());
        let at = |(s, bytes_per_s)| rating.review(began + Duration::from_secs(s), bytes_per_s, 100_000);
        let (fast, slow) = (1_000_000, 125_000);
        let links = [(0, fast), (2, slow), (6, fast), (12, slow), (20, slow), (22, fast), (80, fast)];
        assert_eq!(links.map(at), [4, 4, 4, 4, 0, 0, 4]);
    }

    #[test]
    fn small_shards_make_all_home_links_alike() {
        let rate = |bytes_per_s| LinkRating::new().review(Instant::now(), bytes_per_s, 4300);
        assert_eq!(rate(1_000_000), rate(6_000_000));
    }
}
