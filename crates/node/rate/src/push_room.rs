//! How much of its downlink a shard's owner gives to pushes (`journal/pushes-among-thousands.md`).
//!
//! A byte of rows teaches more than one of pushes, so pushes get what all else leaves. Among hundreds that is more than they want.

use std::time::Duration;

use crate::{LINK_AIMS, LOAD_TIME, average_in};

/// Pushes fill the downlink up to this. It is under the link's aim, so that a host still allows more rows, which then displace them.
const FILLED_TO: f64 = 0.6;
const _: () = assert!(FILLED_TO < LINK_AIMS[1]);
/// However full the link is. It is a little more than whole pushes take among 200.
const SHARE_MIN: f64 = 0.15;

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
    pub fn review(&mut self, downlink_bytes_per_s: f64, used: f64, members: usize, elapsed: Duration) {
        let pushed = std::mem::take(&mut self.pushed_bytes) as f64 / elapsed.as_secs_f64();
        average_in(&mut self.rest, used - pushed / downlink_bytes_per_s, elapsed, LOAD_TIME);
        let share = (FILLED_TO - self.rest).clamp(SHARE_MIN, FILLED_TO);
        self.bytes_per_s_each = share * downlink_bytes_per_s / members.max(1) as f64;
    }

    /// What one trainer may send, for all of the owner's shards together.
    pub fn bytes_per_s_each(&self) -> f64 {
        self.bytes_per_s_each
    }
}

#[test]
fn pushes_that_want_everything_get_what_the_rest_leaves_and_never_nothing() {
    let mut room = PushRoom::default();
    let each_beside = |rest: f64| {
        for _ in 0..60 {
            let pushed = 1000.0 * room.bytes_per_s_each();
            room.note_pushed(pushed as usize);
            room.review(1e6, rest + pushed / 1e6, 1000, Duration::from_secs(1));
        }
        (room.bytes_per_s_each() / 10.0).round() * 10.0
    };
    assert_eq!([0.0, 0.25, 0.8, 0.1].map(each_beside), [600.0, 350.0, 150.0, 500.0]);
}
