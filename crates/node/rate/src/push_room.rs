//! How much of its downlink a shard's owner gives to pushes (`journal/pushes-among-thousands.md`).
//!
//! A byte of rows teaches more than one of pushes, so pushes get what all else leaves.

use std::time::Duration;

use hivemesh_ids::stand_in::scaled;

use crate::{LINK_AIMS, LOAD_TIME, average_in};

/// Pushes fill the downlink up to this. It is under the link's aim, so that a host still allows more rows, which then displace them.
const FILLED_TO: f64 = 0.6;
const _: () = assert!(FILLED_TO < LINK_AIMS[1]);
/// For each shard, however full the link is. That is whole pushes from 600 trainers, so among fewer this rule holds none back.
const SHARD_BYTES_PER_S_MIN: f64 = 500_000.0;

#[derive(Default)]
pub struct PushRoom {
    /// Since the last review.
    pushed_bytes: usize,
    /// A moving average of the share that all else takes, but for the node's own training.
    rest: f64,
    bytes_per_s_each: f64,
}

impl PushRoom {
    pub fn note_pushed(&mut self, bytes: usize) {
        self.pushed_bytes += bytes;
    }

    /// Call it about once a second. `used` is the share of the downlink that was in use over the `elapsed` time, pushes included.
    ///
    /// All the `members` that are connected count as trainers. Those that have pushed are known only a turnaround later, and the
    /// first of a crowd would flood the link meanwhile.
    pub fn review(
        &mut self,
        downlink_bytes_per_s: f64,
        used: f64,
        members: usize,
        shards: usize,
        elapsed: Duration,
    ) {
        let pushed = std::mem::take(&mut self.pushed_bytes) as f64 / elapsed.as_secs_f64();
        average_in(&mut self.rest, used - pushed / downlink_bytes_per_s, elapsed, LOAD_TIME);
        let left = (FILLED_TO - self.rest.max(0.0)) * downlink_bytes_per_s;
        self.bytes_per_s_each =
            left.max(shards as f64 * scaled(SHARD_BYTES_PER_S_MIN)) / members.max(1) as f64;
    }

    /// What one trainer may send, for all of the owner's shards together.
    pub fn bytes_per_s_each(&self) -> f64 {
        self.bytes_per_s_each
    }
}

#[test]
fn pushes_that_want_everything_get_what_the_rest_leaves_and_never_little() {
    let mut room = PushRoom::default();
    let each_beside = |rest: f64| {
        for _ in 0..60 {
            let pushed = 1000.0 * room.bytes_per_s_each().min(3000.0);
            room.note_pushed(pushed as usize);
            room.review(5e6, rest + pushed / 5e6, 1000, 1, Duration::from_secs(1));
        }
        (room.bytes_per_s_each() / 50.0).round() * 50.0
    };
    assert_eq!([0.0, 0.25, 0.1, 0.8].map(each_beside), [3000.0, 1750.0, 2500.0, 500.0]);
}

/// A fifth of 50 Mbps is the most that a home's trainer pushes.
#[test]
fn among_two_hundred_even_a_full_link_takes_all_that_trainers_push() {
    let mut room = PushRoom::default();
    room.review(2e6, 1.0, 200, 6, Duration::from_secs(60));
    assert!(room.bytes_per_s_each() * 1124.0 / 6.0 > 1_250_000.0);
}
