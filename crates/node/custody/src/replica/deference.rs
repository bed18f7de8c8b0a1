//! A replica that is behind with its messages lets the others stand for election first. It would lead slowly, and pass
//! the lead on only after seconds more. The leader's silence may also be just its own unread packets.

use std::time::{Duration, Instant};

/// Each of nine voters has had its turn to stand by then. If none has won, this replica may be the only one that can.
const DEFERRED_FOR: Duration = Duration::from_secs(8);

/// Since when it has wanted to stand.
#[derive(Default)]
pub(super) struct Deference(Option<Instant>);

impl Deference {
    /// Whether to withhold a request for a vote. `last_led` is when a leader was last heard.
    pub fn defers(&mut self, now: Instant, last_led: Option<Instant>) -> bool {
        self.0 = self.0.filter(|&since| last_led < Some(since)).or(Some(now));
        self.0.is_some_and(|since| now < since + DEFERRED_FOR)
    }
}
