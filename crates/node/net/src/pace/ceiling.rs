//! The most that the uplink's estimate may be (journal/bugs/estimates-past-the-link.md).
//!
//! A connection that has never met empty queues makes a burst seem to have left early. In a crowd of peers some
//! always do, so the best burst overstates the link. There the median one decides instead.

use std::collections::VecDeque;

use hivemesh_ids::stand_in::scaled;

use crate::limits::INITIAL_RATE;

/// So many seconds are remembered, and over half as many set the ceiling.
const SECONDS: usize = 9;
/// With fewer peers in a second, each has enough round trips to meet empty queues soon.
const CROWD: usize = 12;

/// One second in which the link was offered all that the estimate allows.
#[derive(Clone, Copy)]
pub struct FullSecond {
    pub peers: usize,
    /// Its best bound, which is too low if the routes have grown longer.
    pub by_least: f64,
    /// The same by the present routes, which is often too high.
    pub by_minimum: f64,
}

pub struct Ceiling {
    rate: f64,
    /// Recent seconds with a crowd. Any other cancels the oldest.
    crowded: VecDeque<FullSecond>,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { rate: scaled(INITIAL_RATE), crowded: VecDeque::new() }
    }
}

impl Ceiling {
    pub fn rate(&self) -> f64 {
        self.rate
    }

    fn is_held(&self) -> bool {
        self.crowded.len() > SECONDS / 2
    }

    /// Takes one burst's bound by the least round trips.
    pub fn prove(&mut self, bound: f64) {
        if !self.is_held() {
            self.rate = self.rate.max(bound);
        }
    }

    pub fn note(&mut self, second: FullSecond) {
        if second.peers < CROWD || self.crowded.len() == SECONDS {
            self.crowded.pop_front();
        }
        self.crowded.extend((second.peers >= CROWD).then_some(second));
        if self.is_held() {
            let mut bounds: Vec<_> = self.crowded.iter().map(|second| second.by_least).collect();
            bounds.sort_by(f64::total_cmp);
            let always = self.crowded.iter().map(|second| second.by_minimum).fold(f64::MAX, f64::min);
            self.rate = bounds[bounds.len() / 2].max(always).max(scaled(INITIAL_RATE));
        }
    }
}

#[test]
fn a_record_is_taken_back_in_a_crowd_and_counts_again_among_few() {
    let mut ceiling = Ceiling::default();
    ceiling.prove(9e6);
    for by_least in [2.9e6, 8e6, 3e6, 2.5e6, 3.1e6] {
        assert_eq!(ceiling.rate(), 9e6);
        ceiling.note(FullSecond { peers: 30, by_least, by_minimum: by_least * 1.1 });
    }
    ceiling.prove(9e6);
    assert_eq!(ceiling.rate(), 3e6);
    ceiling.note(FullSecond { peers: 3, by_least: 6e6, by_minimum: 6e6 });
    ceiling.prove(9e6);
    assert_eq!(ceiling.rate(), 9e6);
}
