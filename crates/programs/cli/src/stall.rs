//! How long a count has gone without rising.

use std::time::{Duration, Instant};

use hivemesh_run::Validation;

use crate::words;

/// A run is idle after so many of the curve's intervals without a token, which is ten minutes by default.
const IDLE_INTERVALS: u64 = 5;

#[derive(Default)]
pub struct Stall {
    count: u64,
    rose: Option<Instant>,
}

impl Stall {
    /// Returns the time since the count last rose, or last had an excuse not to.
    pub fn note(&mut self, now: Instant, count: u64, is_excused: bool) -> Duration {
        if std::mem::replace(&mut self.count, count) < count || is_excused {
            self.rose = None;
        }
        now - *self.rose.get_or_insert(now)
    }
}

/// The warning for a run whose count of tokens has stalled for this long, if that is too long.
pub fn idle_warning(stalled: Duration, validation: Validation) -> Option<String> {
    (stalled.as_secs() >= IDLE_INTERVALS * validation.every_s).then(|| {
        format!(
            "the run is idle: no member has trained for {}; each one's `hivemesh status` says why it doesn't",
            words::duration(stalled.as_secs())
        )
    })
}
