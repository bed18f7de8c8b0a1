//! Tells a gradient that a shard has missed from a shard that no longer learns. No clock and no I/O.

use std::time::{Duration, Instant};

use hivemesh_client::CallError;

/// Longer than a shard takes to find a new owner.
const BORNE_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Misses {
    /// For each shard that missed the last gradient, when the first that it has missed in a row was sent.
    since: Vec<Option<Instant>>,
}

impl Misses {
    /// Takes each shard's outcome of the gradient that was `sent` then. Gives the number of those that don't learn, and
    /// why the first doesn't: all, if all have missed two in a row, and otherwise those that have missed them for long.
    pub fn note(&mut self, sent: Instant, outcomes: &[Result<(), CallError>]) -> Option<(usize, CallError)> {
        self.since.resize(outcomes.len(), None);
        let have_all_missed_two =
            self.since.iter().all(Option::is_some) && outcomes.iter().all(Result::is_err);
        let mut stuck = Vec::new();
        for (since, outcome) in self.since.iter_mut().zip(outcomes) {
            *since = outcome.is_err().then(|| since.unwrap_or(sent));
            if have_all_missed_two || since.is_some_and(|since| sent >= since + BORNE_FOR) {
                stuck.extend(outcome.clone().err());
            }
        }
        Some((stuck.len(), stuck.into_iter().next()?))
    }
}
