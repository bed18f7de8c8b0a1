//! Paces a caller's messages within their deadline.
//!
//! Sent together, they would fill the link for a second or more, and the calls that others make to this node meanwhile
//! would time out. A caller with more than fits in one deadline must hold the rest back until there is room.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Client;

/// The bucket drains at this share of the link's rate. The rest is for the calls that the node answers.
const PACED_LINK_SHARE: f64 = 0.75;
/// The bucket's size. A round of `tiny` is sized to take less of the link than this, so it never waits.
const PACED_BURST: Duration = Duration::from_millis(300);
/// A message whose turn is further off is refused, since it would have no time left for a round trip of a second.
const PACED_WAIT_MAX: Duration = Duration::from_millis(1500);

/// A leaky bucket in bytes. Batches that share one take turns.
#[derive(Default)]
pub struct CallPacer {
    /// When the bucket will be empty.
    drained: Mutex<Option<Instant>>,
}

impl CallPacer {
    /// A message's reply is as large as it is, so the narrower direction counts.
    pub fn bytes_per_s(client: &Client) -> f64 {
        client.net().uplink_bytes_per_s().min(client.net().downlink_bytes_per_s()) as f64 * PACED_LINK_SHARE
    }

    /// How long a message that was asked for now would wait.
    pub fn wait(&self, now: Instant) -> Duration {
        Self::wait_behind(*self.drained.lock(), now)
    }

    /// How long until all that it has let through has had its time.
    pub fn until_drained(&self, now: Instant) -> Duration {
        self.drained.lock().map_or(Duration::ZERO, |drained| drained.saturating_duration_since(now))
    }

    fn wait_behind(drained: Option<Instant>, now: Instant) -> Duration {
        drained.map_or(Duration::ZERO, |drained| drained.saturating_duration_since(now + PACED_BURST))
    }

    /// How long a message must wait. `None` if that is too long, and it then takes no turn.
    pub(crate) fn book(&self, now: Instant, bytes: usize, bytes_per_s: f64) -> Option<Duration> {
        let mut drained = self.drained.lock();
        let wait = Some(Self::wait_behind(*drained, now)).filter(|&wait| wait <= PACED_WAIT_MAX)?;
        let begins = drained.map_or(now, |drained| drained.max(now));
        *drained = Some(begins + Duration::from_secs_f64(bytes as f64 / bytes_per_s));
        Some(wait)
    }
}
