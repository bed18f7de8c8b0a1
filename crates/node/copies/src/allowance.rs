//! How much training an owner may claim for a save. Holders judge its movement by that claim (`docs/internals/suspects.md`).
//!
//! The time is the leader's to check, and the rate the holders'. Both allow more the longer a part has gone unsaved, and
//! without end, so no history of rates can keep honest work from being saved. Nothing here does I/O.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::receipt::CREDIT_MAX;

/// Holders believe a rate for this long after the organiser has lowered it. Owners claim it for half as long, since
/// nodes hear of an order at different times.
const RATE_REMEMBERED: Duration = Duration::from_secs(600);
/// A holder that has joined since knows nothing of that rate. So from this time unsaved, the rate that it believes
/// grows with the cube of the time: to ten times in 11 minutes. It is more than a new leader believes at once.
const PATIENT_AFTER_S: f32 = 300.0;
const RATES_MAX: usize = 32;

/// What an owner says of the time between two of a part's saves. Holders check the rate, and the leader the time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Training {
    pub elapsed_s: u32,
    /// The organiser's factor on the learning rate, or as much more as [`PastRates`] lets an owner claim.
    pub rate_scale: f32,
}

/// The rates that the organiser has lately replaced, each with when that was. Each is higher than all after it.
#[derive(Clone, Default)]
pub struct PastRates(Vec<(Instant, f32)>);

impl PastRates {
    pub fn note_replaced(&mut self, rate: f32, now: Instant) {
        self.0.retain(|&(ended, other)| other > rate && now < ended + RATE_REMEMBERED);
        self.0.truncate(RATES_MAX - 1);
        self.0.push((now, rate));
    }

    /// Whether a holder whose orders have the rate `present` believes the rate in this claim.
    pub fn believes(&self, present: f32, claim: Training, now: Instant) -> bool {
        claim.rate_scale <= self.highest(present, now, RATE_REMEMBERED) * patience(claim.elapsed_s)
    }

    /// What an owner may claim for a checkpoint, least first. It makes the first claim that is enough, so that a leader
    /// who is elected meanwhile is seldom asked to believe much. The present one has `watched` the part for so long.
    pub fn claims(&self, present: f32, unsaved: Duration, watched: Duration, now: Instant) -> Vec<Training> {
        let most_s = u32::try_from(unsaved.min(CREDIT_MAX + watched).as_secs()).unwrap_or(u32::MAX);
        let least_s = most_s.min(CREDIT_MAX.as_secs() as u32);
        let longer = |&elapsed_s: &u32| (elapsed_s < most_s).then(|| most_s.min(elapsed_s.saturating_mul(2)));
        let highest = self.highest(present, now, RATE_REMEMBERED / 2);
        let stretched = std::iter::successors(Some(least_s), longer)
            .map(|elapsed_s| Training { elapsed_s, rate_scale: highest * patience(elapsed_s) });
        let mut claims = vec![Training { elapsed_s: least_s, rate_scale: present.max(1.0) }];
        claims.extend(stretched);
        claims.dedup();
        claims
    }

    fn highest(&self, present: f32, now: Instant, within: Duration) -> f32 {
        let recent = self.0.iter().filter(|&&(ended, _)| now < ended + within);
        recent.map(|&(_, rate)| rate).fold(present.max(1.0), f32::max)
    }
}

/// It has only a division and products, which every machine rounds alike.
fn patience(elapsed_s: u32) -> f32 {
    let times = (elapsed_s as f32 / PATIENT_AFTER_S).max(1.0);
    times * times * times
}
