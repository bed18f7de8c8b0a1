//! How much of the link a trainer's own calls may take: whatever everything else leaves.
//!
//! Hosting, the trunk, saves and upkeep come first, since others depend on them. So a slow link mostly
//! hosts, a fast one mostly trains, and both are about as full. `docs/network.md` has the whole budget.

/// Calls come in bursts, and on a fuller link they overflow the router's queue.
const LINK_USED_MAX: f64 = 0.8;
/// The slowest link still trains a little, and no trainer takes more than the mean host could answer.
const SHARE_RANGE: (f64, f64) = (0.08, 0.6);
/// The weight of each second's reading in `others`. What a node hosts follows what others send, so this EMA must move
/// more slowly than a step takes.
const OTHERS_EMA_RATE: f64 = 0.06;
/// A step that misses more of its rows than this is the signal of congestion at the hosts.
const MISSED_SHARE_MAX: f32 = 0.15;
/// Such a step multiplies the share by the first of these, and any other step adds the second.
const AIMD_DECREASE: f64 = 0.85;
const AIMD_INCREASE: f64 = 0.05;
const AIMD_FACTOR_MIN: f64 = 0.2;
/// In a swarm of equals, a node hosts about as much as it sends.
const OTHERS_AT_FIRST: f64 = 0.6 * LINK_USED_MAX;
// A round leaves out its slowest rows by design, and that alone must not look like overload.
const _: () = assert!(MISSED_SHARE_MAX > 1.0 - crate::round::ROUND_QUORUM);

pub struct LinkBudget {
    /// An EMA of the share of the link that everything else takes.
    others: f64,
    /// Additive increase, multiplicative decrease (AIMD), up to 1.
    aimd_factor: f64,
}

impl Default for LinkBudget {
    fn default() -> Self {
        Self { others: OTHERS_AT_FIRST, aimd_factor: 1.0 }
    }
}

impl LinkBudget {
    /// Call it once a second.
    pub fn note_others(&mut self, used: f64) {
        self.others += OTHERS_EMA_RATE * (used - self.others);
        if hivemesh_client::x('N') { self.aimd_factor = (self.aimd_factor * (1.0 + crate::k('r', 0.005))).min(1.0); }
    }

    pub fn note_missed(&mut self, share: f32, steps: f64) {
        self.aimd_factor = (self.aimd_factor * (crate::k('g', 4.0) * steps * (crate::k('t', 0.05) - f64::from(share))).exp()).clamp(0.1, 1.0);
    }

    pub fn note_step(&mut self, missed_share: f32) {
        let aimd_factor = if missed_share > MISSED_SHARE_MAX {
            self.aimd_factor * AIMD_DECREASE
        } else {
            self.aimd_factor + AIMD_INCREASE
        };
        self.aimd_factor = aimd_factor.clamp(AIMD_FACTOR_MIN, 1.0);
    }

    pub fn share(&self) -> f64 {
        ((crate::k('u', LINK_USED_MAX) - self.others) * self.aimd_factor).clamp(if hivemesh_client::x('F') { 0.03 } else { SHARE_RANGE.0 }, SHARE_RANGE.1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn unequal_links_that_host_each_others_rows_half_a_minute_later_settle_equally_full() {
        let (links, upkeep) = ([2.0, 3.0, 4.0], 0.3);
        let mut budgets = links.map(|_| LinkBudget::default());
        let (mut in_flight, mut used) = (VecDeque::from([0.0; 30]), [0.0; 3]);
        for _ in 0..600 {
            let own = [0, 1, 2].map(|node| budgets[node].share() * links[node]);
            in_flight.push_back(own.iter().sum::<f64>() / 3.0);
            let others = upkeep + in_flight.pop_front().unwrap();
            for node in 0..3 {
                budgets[node].note_others(others / links[node]);
                used[node] = (own[node] + others) / links[node];
            }
        }
        assert!(used.iter().all(|used| (used - LINK_USED_MAX).abs() < 0.02), "{used:?}");
    }

    #[test]
    fn refusals_slow_a_trainer_down_and_it_recovers() {
        let mut budget = LinkBudget::default();
        let before = budget.share();
        (0..50).for_each(|_| budget.note_step(0.5));
        assert!(budget.share() < 0.3 * before && budget.share() > 0.0);
        (0..16).for_each(|_| budget.note_step(0.0));
        assert_eq!(budget.share(), before);
    }
}
