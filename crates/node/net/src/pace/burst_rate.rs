//! Finds an uplink that is slower than its estimate, though it is never full for long enough to lower that.
//!
//! Calls come in bursts. On such a link each burst queues in the router, and none passes faster than the link.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::handles::ConnectionNumber;

/// A packet has overrun the link if it queued for this much longer than the estimate explains.
pub const OVERRUN_QUEUE: Duration = Duration::from_millis(40);
/// A second is evidence if this share of its bytes did.
pub const OVERRUN_SHARE_MIN: f64 = 0.2;
/// It takes this many such seconds. Any other busy second cancels one.
const EVIDENCE_SECONDS: u32 = 6;
/// A burst's rate is a lower bound, so one that is nearer to the estimate than this says nothing against it.
const FOUND_SHARE_MAX: f64 = 0.8;
/// If more than this share of the bytes that queued were for one peer, the queue may be in that peer's link.
const ONE_PEER_SHARE_MAX: f64 = 0.8;
/// If more than this share of all bytes were relayed, the queue may be in the relays. Packets for the relays themselves
/// are no test, since their acknowledgements wait in that queue too.
const RELAYED_SHARE_MAX: f64 = 0.2;

/// Takes the bytes that queued, each with its connection. Returns their sum, or 0 if the queue may be in another link
/// than ours.
pub fn own_overrun_bytes(
    queued: impl IntoIterator<Item = (ConnectionNumber, usize)>,
    relayed_share: f64,
) -> usize {
    let mut by_peer = BTreeMap::<_, usize>::new();
    queued.into_iter().for_each(|(connection, bytes)| *by_peer.entry(connection).or_default() += bytes);
    let all: usize = by_peer.values().sum();
    let is_one_peers = by_peer.values().any(|&bytes| bytes as f64 > ONE_PEER_SHARE_MAX * all as f64);
    if is_one_peers || relayed_share > RELAYED_SHARE_MAX { 0 } else { all }
}

#[derive(Default)]
pub struct BurstRate {
    found: Option<f64>,
    evidence: u32,
    /// The best rate since there was no evidence.
    best: f64,
}

impl BurstRate {
    /// Takes a busy second: the best rate that it showed, and the share of its bytes that overran the link.
    pub fn note(&mut self, carried: f64, overrun_share: f64, estimate: f64) {
        let is_evidence = overrun_share >= OVERRUN_SHARE_MIN;
        self.best = if self.evidence == 0 { carried } else { self.best.max(carried) };
        self.evidence = if is_evidence { self.evidence + 1 } else { self.evidence.saturating_sub(1) };
        if self.evidence == EVIDENCE_SECONDS {
            (self.found, self.evidence) = (Some(self.best), 0);
        }
        self.found =
            self.found.map(|found| found.max(carried)).filter(|&found| found < FOUND_SHARE_MAX * estimate);
    }

    /// `None` while nothing speaks against the estimate.
    pub fn found(&self) -> Option<f64> {
        self.found
    }
}

#[test]
fn bursts_that_keep_queueing_show_the_rate_and_one_fast_burst_clears_the_link() {
    let mut bursts = BurstRate::default();
    let mut after = |seconds, carried, overrun_share| {
        (0..seconds).for_each(|_| bursts.note(carried, overrun_share, 2e6));
        bursts.found()
    };
    assert_eq!(after(60, 4e5, 0.05), None, "it only had little to send");
    assert_eq!(after(60, 1.8e6, 0.5), None, "the queue was a peer's");
    assert_eq!([after(5, 4e5, 0.5), after(1, 4.2e5, 0.5)], [None, Some(4.2e5)]);
    assert_eq!(after(1, 1.8e6, 0.0), None);
}

#[test]
fn a_queue_is_ours_only_if_several_peers_show_it_and_little_is_relayed() {
    let own = |one, other, relayed_share| {
        own_overrun_bytes([(ConnectionNumber(1), one), (ConnectionNumber(2), other)], relayed_share)
    };
    assert_eq!([own(60, 40, 0.1), own(95, 5, 0.0), own(60, 40, 0.3)], [100, 0, 0]);
}
