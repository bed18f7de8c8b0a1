//! Slows a trainer down to what experts will learn from it. No clock and no I/O.
//!
//! An expert counts no member for more than a few times the median one. It discards what a much faster trainer sends
//! beyond that, and says so.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

/// The share of its rows that a trainer may have discarded. Chance alone discards a few.
const DISCARDED_SHARE_AIM: f32 = 0.1;
/// Over a step, the factor's logarithm moves by this many times the distance from that aim. It is small, since an
/// allowance is renewed only as often as the slow members are heard from.
const GAIN: f32 = 0.5;
/// The logarithm may fall this far below zero, so that a short burst of discards slows nobody.
const SLACK: f32 = 1.0;
/// However little counts, a trainer goes on, or it would never learn that more does.
const FACTOR_MAX: f32 = 32.0;

#[derive(Default)]
pub struct Restraint {
    log_factor: f32,
}

impl Restraint {
    /// On the time between steps.
    pub fn factor(&self) -> f32 {
        self.log_factor.exp().max(1.0)
    }

    /// Takes each gradient's host, rows and surplus share, for a round that is this fraction of a step's. It goes by the
    /// median host, so that a few liars slow nobody.
    pub fn note_round(&mut self, gradients: impl Iterator<Item = (PeerId, usize, f32)>, steps: f32) {
        let mut hosts = BTreeMap::<PeerId, (f32, f32)>::new();
        for (host, rows, share) in gradients.filter(|&(_, rows, _)| rows > 0) {
            let (sent, surplus) = hosts.entry(host).or_default();
            (*sent, *surplus) = (*sent + rows as f32, *surplus + share * rows as f32);
        }
        let mut discarded = Vec::from_iter(hosts.values().map(|(sent, surplus)| surplus / sent));
        discarded.sort_by(f32::total_cmp);
        if let Some(median) = discarded.get(discarded.len() / 2) {
            let change = GAIN * steps * (median - DISCARDED_SHARE_AIM);
            self.log_factor = (self.log_factor + change).clamp(-SLACK, FACTOR_MAX.ln());
        }
    }
}

#[test]
fn a_trainer_slows_to_what_most_hosts_count_and_not_for_a_few() {
    // So many hosts of five count a quarter of its full rate.
    let factor = |strict: u8| {
        let mut restraint = Restraint::default();
        for _ in 0..200 {
            let share = (restraint.factor() / 4.0).min(1.0);
            let gradient = |host| (PeerId([host; 32]), 8, if host < strict { 1.0 - share } else { 0.0 });
            restraint.note_round((0..5).map(gradient), 1.0);
        }
        restraint.factor()
    };
    assert_eq!(factor(2), 1.0);
    assert!((factor(3) - 3.6).abs() < 0.01);
}
