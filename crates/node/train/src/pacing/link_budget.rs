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
/// The share of their rows that sound hosts may miss. Rounds cut off about 3% however idle the hosts are.
const MISSED_SHARE_AIM: f64 = 0.05;
/// Over a step, the factor's logarithm moves by this many times the distance from that aim.
const GAIN: f64 = 4.0;
/// The factor also grows with time, or a trainer that had made its steps rare would take as long to recover.
const RECOVERY_PER_S: f64 = 1.005;
const FACTOR_MIN: f64 = 0.1;
/// In a swarm of equals, a node hosts about as much as it sends.
const OTHERS_AT_FIRST: f64 = 0.6 * LINK_USED_MAX;

/// What sets the time from one step to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    Link,
    MissedRows,
    Processor,
    Messages,
    Overlap,
}

impl Limit {
    pub fn name(self) -> &'static str {
        match self {
            Self::Link => "link",
            Self::MissedRows => "missed_rows",
            Self::Processor => "processor",
            Self::Messages => "messages",
            Self::Overlap => "overlap",
        }
    }
}

pub struct LinkBudget {
    /// An EMA of the share of the link that everything else takes.
    others: f64,
    /// How much of what they leave the trainer takes, up to 1.
    factor: f64,
}

impl Default for LinkBudget {
    fn default() -> Self {
        Self { others: OTHERS_AT_FIRST, factor: 1.0 }
    }
}

impl LinkBudget {
    /// Call it once a second.
    pub fn note_others(&mut self, used: f64) {
        self.others += OTHERS_EMA_RATE * (used - self.others);
        self.scale(RECOVERY_PER_S);
    }

    /// Sound hosts have missed this share of their rows, over so many steps. A round is a fraction of one.
    pub fn note_missed(&mut self, share: f32, steps: f64) {
        self.scale((GAIN * steps * (MISSED_SHARE_AIM - f64::from(share))).exp());
    }

    fn scale(&mut self, by: f64) {
        self.factor = (self.factor * by).clamp(FACTOR_MIN, 1.0);
    }

    pub fn limit(&self) -> Limit {
        if self.factor < 0.8 { Limit::MissedRows } else { Limit::Link }
    }

    pub fn share(&self) -> f64 {
        ((LINK_USED_MAX - self.others) * self.factor).clamp(SHARE_RANGE.0, SHARE_RANGE.1)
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
        (0..50).for_each(|_| budget.note_missed(0.5, 1.0));
        assert!(budget.share() < 0.3 * before && budget.share() > 0.0);
        (0..16).for_each(|_| budget.note_missed(0.0, 1.0));
        assert_eq!(budget.share(), before);
    }
}
