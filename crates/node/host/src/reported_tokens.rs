//! The swarm's count of tokens for a node that follows no experts itself: the median of its callers' counts.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_protocol::calls::TokenCount;

/// If a fifth of the callers lie, they are a majority of this many once in 240 times.
const CALLERS_MAX: usize = 15;
/// Even a trainer at rest sends each host a keepalive about three times in this long.
const LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct ReportedTokens {
    /// Each recent caller's last count, newest first.
    counts: VecDeque<(PeerId, TokenCount, Instant)>,
    /// Those from before this rollback are void.
    pub rollback: u64,
}

impl ReportedTokens {
    pub fn note(&mut self, caller: PeerId, count: TokenCount, now: Instant) {
        self.counts.retain(|&(other, ..)| other != caller);
        self.counts.truncate(CALLERS_MAX - 1);
        self.counts.push_front((caller, count, now));
    }

    /// After a sleep they may only seem recent.
    pub fn forget_before(&mut self, since: Instant) {
        self.counts.retain(|&(.., at)| at >= since);
    }

    pub fn median(&self, now: Instant) -> Option<u64> {
        let fresh = self
            .counts
            .iter()
            .filter(|&&(_, count, at)| now < at + LIFETIME && count.rollback >= self.rollback);
        let mut counts: Vec<u64> = fresh.map(|&(_, count, _)| count.tokens as u64).collect();
        counts.sort_unstable();
        counts.get(counts.len().checked_sub(1)? / 2).copied()
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn a_caller_has_one_vote_however_often_it_calls() {
    let (mut reported, now) = (ReportedTokens::default(), Instant::now());
    let count = |tokens| TokenCount { rollback: 0, tokens };
    reported.note(PeerId([1; 32]), count(100.0), now);
    reported.note(PeerId([2; 32]), count(101.0), now);
    for (lie, median) in [(f32::INFINITY, 101), (f32::NAN, 100)] {
        (0..99).for_each(|_| reported.note(PeerId([3; 32]), count(lie), now));
        assert_eq!(reported.median(now), Some(median));
    }
    assert_eq!(reported.median(now + LIFETIME), None);
}
