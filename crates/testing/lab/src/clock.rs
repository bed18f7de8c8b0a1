use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::os;

/// Time since the founder was launched. A copy shows the same time in any process of this machine, and
/// no fault touches it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LabClock {
    origin_s: f64,
    /// Real seconds in each of its own.
    pub slowdown: f64,
}

impl LabClock {
    /// A clock that shows `now_s` at this moment.
    pub fn showing(now_s: f64) -> Self {
        Self { origin_s: os::steady_s() - now_s, slowdown: 1.0 }
    }

    /// The clock with the same origin that runs so many times slower than real time.
    pub fn slowed(self, slowdown: f64) -> Self {
        Self { slowdown, ..self }
    }

    /// The real time in which so much passes on this clock.
    pub fn real(self, time: Duration) -> Duration {
        time.mul_f64(self.slowdown)
    }

    /// Negative before the launch.
    pub fn now_s(self) -> f64 {
        (os::steady_s() - self.origin_s) / self.slowdown
    }

    pub fn now(self) -> Duration {
        seconds(self.now_s())
    }

    /// In real time.
    pub fn until(self, time_s: f64) -> Duration {
        self.real(seconds(time_s - self.now_s()))
    }

    pub async fn sleep_until(self, time_s: f64) {
        tokio::time::sleep(self.until(time_s)).await;
    }

    pub fn for_record(self) -> Arc<dyn Fn() -> f64 + Send + Sync> {
        Arc::new(move || self.now_s())
    }
}

/// Zero for anything negative.
pub fn seconds(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or_default()
}

pub fn unix_time_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
