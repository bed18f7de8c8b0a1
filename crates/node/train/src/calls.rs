//! A round's calls to experts while they are on their way, and the counts of how they ended.

use std::time::{Duration, Instant};

use hivemesh_client::{CallError, Replies};
use hivemesh_ids::PeerId;
use hivemesh_world::World;

pub struct Calls<T> {
    pub replies: Replies<T>,
    pub rows: Vec<usize>,
    pub hosts: Vec<Option<PeerId>>,
    pub began: Instant,
    pub least_wait: Duration,
    /// The share of their rows with which the round can end at once.
    pub enough: f32,
}

/// For each call. It is `None` if the round didn't wait for it.
pub type Results<T> = [Option<Result<T, CallError>>];

impl<T: Send + 'static> Calls<T> {
    pub fn count_answers(&self, world: &World, results: &Results<T>) {
        for (result, &rows) in results.iter().zip(&self.rows) {
            world.meter().count("forward_rows", result.as_ref().map_or("cut_off", outcome), rows as u64);
            world.meter().observe("rows_per_call", rows as f64);
        }
    }

    /// A gradient counts whether or not its round waited for it. So those that have no result yet are counted as they end.
    pub fn count_gradients(mut self, world: &World, results: &Results<T>) {
        let counter = world.clone();
        let count = move |position: usize, result: &Result<T, CallError>| {
            let rows = self.rows[position] as u64;
            counter.meter().count("backward_rows", outcome(result), rows);
        };
        for (position, result) in results.iter().enumerate() {
            result.iter().for_each(|result| count(position, result));
        }
        world.spawn(async move {
            while let Some(arrival) = self.replies.next().await {
                arrival.iter().for_each(|(position, result)| count(*position, result));
            }
        });
    }
}

fn outcome<T>(result: &Result<T, CallError>) -> &'static str {
    result.as_ref().map_or_else(CallError::name, |_| "ok")
}
