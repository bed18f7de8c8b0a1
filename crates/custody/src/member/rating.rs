//! What this node tells its councils of its link.

use std::time::Instant;

use crate::limits::*;

/// The shards that the link could carry in a second, beside what every node must. Parts move when it changes, so it seldom does.
pub(super) struct Rating {
    shards_per_s: u8,
    reviewed: Option<Instant>,
}

impl Rating {
    pub fn new() -> Self {
        Self { shards_per_s: 1, reviewed: None }
    }

    pub fn review(&mut self, now: Instant, link_bytes_per_s: u64, shard_bytes: usize) -> u8 {
        if self.reviewed.is_none_or(|reviewed| now >= reviewed + RATING_EVERY) {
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
        let (mut rating, began) = (Rating::new(), Instant::now());
        let at = |(turn, bytes_per_s)| rating.review(began + RATING_EVERY * turn / 2, bytes_per_s, 100_000);
        let links = [(0, 1_000_000), (1, 4_000_000), (2, 4_000_000), (4, 4_400_000), (6, 2_000_000)];
        assert_eq!(links.map(at), [4, 4, 34, 34, 14]);
    }

    #[test]
    fn small_shards_make_all_home_links_alike() {
        let rate = |bytes_per_s| Rating::new().review(Instant::now(), bytes_per_s, 4300);
        assert_eq!(rate(1_000_000), rate(6_000_000));
    }
}
