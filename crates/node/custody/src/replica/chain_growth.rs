//! How fast a signer lets its council's chain grow.
//!
//! A chain grows when a newcomer signs, and one that has outgrown a call can be shown to nobody. An honest council adds
//! about one certificate a day, but a leader that keeps changing the replicas could add one every few seconds.
//! So a long chain grows quickly only while signers really vanish, which no leader can bring about.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;

use super::Replica;
use crate::wire::Ping;

/// A chain of up to this many certificates grows freely. That is a sixteenth of what a call takes, or less.
const FREE_LENGTH: usize = 32;
/// It then gains one in this time, which rises with the square of its length. So a lying leader needs years to spoil it, even with
/// the largest certificates.
const GROWS_EVERY: Duration = Duration::from_secs(1200);
/// It leaves time to answer the leader's call.
const ANSWER_AWAITED: Duration = Duration::from_secs(4);
/// If that makes the answer late, the leader asks again, and the address is then known.
const ADDRESS_SOUGHT: Duration = Duration::from_secs(2);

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
        let pause = GROWS_EVERY.mul_f64((self.length as f64 / FREE_LENGTH as f64).powi(2));
        self.length < FREE_LENGTH || now >= self.since + pause
    }
}

impl Replica {
    /// Whether one of these former signers no longer answers. A newcomer may never have met them.
    pub(super) async fn has_one_gone(&self, dropped: Vec<PeerId>) -> bool {
        let (directory, question) = (&self.directory, &Ping);
        let has_gone = async |peer| {
            if directory.net.is_silent(peer) {
                return true;
            }
            directory.locate(peer, ADDRESS_SOUGHT).await;
            directory.call(peer, question, ANSWER_AWAITED).await.is_err()
        };
        dropped.into_iter().map(has_gone).collect::<FuturesUnordered<_>>().any(std::future::ready).await
    }
}

/// A signer can't tell such a leader from an honest one whose former signers have all been replaced and still run.
#[test]
fn a_leader_cannot_make_the_chain_too_long_to_send_in_two_months() {
    hivemesh_testbed::run(446, async |bed| {
        let began = bed.machine().boot().0.now();
        let (mut growth, mut length) = (ChainGrowth::new(began), 1);
        for now in (0..60 * 24 * 60).map(|minute| began + Duration::from_secs(60 * minute)) {
            length += usize::from(growth.may_grow(now));
            growth.note(length, now);
        }
        // Thirteen signers and two signatures.
        assert!(length * (13 * 32 + 2 * 96) < 1 << 20, "the chain outgrows a call");
    });
}
