//! Whether this node is too short of processor to host. Its leader can't tell, since polls wait far longer than calls.

use std::time::{Duration, Instant};

/// A call takes several turns of its host's thread, so with this lag few are answered in time.
const LAG_TOO_LONG: Duration = Duration::from_millis(500);
/// Nobody waits any more for a call whose arithmetic has taken this long. That may run at a lower priority than the thread.
const JOB_TOO_OLD: Duration = Duration::from_secs(3);
/// A call's arithmetic takes milliseconds. Where it takes this long, a checkpoint would take many minutes.
pub const JOB_STOPPED: Duration = Duration::from_secs(45);
/// One pause of any length seems a long lag for up to 4 s, and moves no part.
const BORNE_FOR: Duration = Duration::from_secs(8);
/// Without parts it has less to do, and would soon seem fit for them again.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Starvation {
    lagging_since: Option<Instant>,
    until: Option<Instant>,
}

impl Starvation {
    pub fn note_lag(&mut self, now: Instant, lag: Duration, job_age: Duration) {
        let is_lagging = lag >= LAG_TOO_LONG || job_age >= JOB_TOO_OLD;
        self.lagging_since = is_lagging.then(|| self.lagging_since.unwrap_or(now));
        if self.lagging_since.is_some_and(|since| now >= since + BORNE_FOR) {
            self.until = Some(now + REMEMBERED_FOR);
        }
    }

    pub fn is_starved(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn only_a_lag_that_lasts_counts_and_it_is_remembered() {
    let (mut starvation, start) = (Starvation::default(), Instant::now());
    let mut is_starved = |at_s, lag_ms| {
        let now = start + Duration::from_secs(at_s);
        starvation.note_lag(now, Duration::from_millis(lag_ms), Duration::ZERO);
        starvation.is_starved(now)
    };
    assert!(!is_starved(0, 2000) && !is_starved(4, 500) && !is_starved(5, 350) && !is_starved(9, 2000));
    assert!(is_starved(17, 600) && is_starved(300, 0) && !is_starved(320, 0));
}
