//! What relays can spare. A node whose traffic crosses relays weighs that with their distance, so that slow links are
//! left for their own experts' rows (journal/bugs/slow-relays.md). Any other node goes by distance alone, and asks nobody.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scaled;

use crate::handles::ConnectionNumber;
use crate::limits::{INITIAL_RATE, TICK};

/// No offer counts for more than this many bytes a second, which is what a busy member of `loom` sends through relays.
const AMPLE_OFFER: f64 = 1_000_000.0;
/// A relay counts as this much farther for each halving of its offer below that.
const HANDICAP_PER_HALVING: Duration = Duration::from_millis(250);
/// That of a relay that has offered nothing.
const HALVINGS_MAX: f64 = 8.0;
/// A node relies on relays once this many bytes a second cross them. Handshakes and upkeep take far less.
const RELIANT_RATE: f64 = INITIAL_RATE / 50.0;
/// The moving average covers about 8 s, so that a burst of dials doesn't count.
const EWMA_WEIGHT: f64 = 0.125;
/// It outlasts a lull, since each change of relay costs a new contact. A guess.
const RELIANT_FOR: Duration = Duration::from_secs(600);
/// The nearest peer without an offer is asked at each refresh, so only about a dozen are ever asked.
const OFFER_LIFETIME: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct Offers {
    relayed_bytes_per_s: f64,
    reliant_until: Option<Instant>,
    asked: BTreeMap<ConnectionNumber, Offer>,
}

struct Offer {
    asked: Instant,
    bytes_per_s: u32,
}

impl Offers {
    /// Call it once a tick, with the bytes of this node's own connections that have crossed relays since the last.
    pub fn tick(&mut self, now: Instant, relayed_bytes: usize) {
        let newest = relayed_bytes as f64 / TICK.as_secs_f64();
        self.relayed_bytes_per_s += EWMA_WEIGHT * (newest - self.relayed_bytes_per_s);
        if self.relayed_bytes_per_s > scaled(RELIANT_RATE) {
            self.reliant_until = Some(now + RELIANT_FOR);
        }
        self.reliant_until.take_if(|until| *until <= now);
        self.asked.retain(|_, offer| now - offer.asked < OFFER_LIFETIME);
    }

    pub fn are_wanted(&self) -> bool {
        self.reliant_until.is_some()
    }

    pub fn has_asked(&self, relay: ConnectionNumber) -> bool {
        self.asked.contains_key(&relay)
    }

    pub fn note_query(&mut self, now: Instant, relay: ConnectionNumber) {
        self.asked.entry(relay).or_insert(Offer { asked: now, bytes_per_s: 0 }).asked = now;
    }

    /// An offer that nobody asked for is ignored, or one liar could draw the whole swarm's traffic.
    pub fn on_offer(&mut self, relay: ConnectionNumber, bytes_per_s: u32) {
        self.asked.entry(relay).and_modify(|offer| offer.bytes_per_s = bytes_per_s);
    }

    pub fn handicap(&self, relay: ConnectionNumber) -> Duration {
        let offered = self.asked.get(&relay).map_or(0, |offer| offer.bytes_per_s);
        let halvings = (scaled(AMPLE_OFFER) / f64::from(offered)).log2();
        HANDICAP_PER_HALVING.mul_f64(halvings.clamp(0.0, HALVINGS_MAX))
    }
}

#[test]
fn an_offer_counts_only_if_it_was_lately_asked_for() {
    let (mut offers, relay) = (Offers::default(), ConnectionNumber(1));
    let now = hivemesh_testbed::run(1, |bed| async move { bed.machine().boot().0.now() });
    let unknown = offers.handicap(relay);
    offers.on_offer(relay, u32::MAX);
    assert_eq!(offers.handicap(relay), unknown);
    offers.note_query(now, relay);
    offers.on_offer(relay, AMPLE_OFFER as u32 / 2);
    assert_eq!(offers.handicap(relay), HANDICAP_PER_HALVING);
    offers.tick(now + OFFER_LIFETIME, 0);
    assert_eq!(offers.handicap(relay), unknown);
}
