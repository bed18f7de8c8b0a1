//! The hours of the day in which a node may work, and whether someone is using the computer.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use chrono::Timelike;
use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use super::Volunteer;

const DAY_S: u32 = 86_400;
/// A node stops this long before its hours end, so that its handover is over by then...
const EARLY_S_MIN: u32 = 240;
/// ...and up to this much sooner, so that those who chose the same hours don't all hand over to each other.
const EARLY_S_SPREAD: u32 = 600;
const INPUT_CHECKED_EVERY: Duration = Duration::from_secs(1);

/// Whole hours of local time. They span midnight if `until` is the smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hours {
    pub from: u8,
    pub until: u8,
}

impl Hours {
    pub const ALL_DAY: Self = Self { from: 0, until: 24 };

    pub fn is_sound(self) -> bool {
        self.from <= 24 && self.until <= 24 && self.from % 24 != self.until % 24
    }

    pub fn allow_now(self, id: PeerId) -> bool {
        let early_s = EARLY_S_MIN + u32::from(u16::from_le_bytes([id.0[4], id.0[5]])) % EARLY_S_SPREAD;
        self.allow(chrono::Local::now().num_seconds_from_midnight(), early_s)
    }

    fn allow(self, time_of_day_s: u32, early_s: u32) -> bool {
        let since_start = |time_s: u32| (time_s + DAY_S - u32::from(self.from % 24) * 3600) % DAY_S;
        since_start(time_of_day_s) + early_s < since_start(u32::from(self.until) * 3600)
    }
}

impl FromStr for Hours {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (from, until) = text.split_once('-').ok_or(())?;
        Ok(Self { from: from.parse().or(Err(()))?, until: until.parse().or(Err(()))? })
    }
}

impl fmt::Display for Hours {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.from, self.until)
    }
}

/// Keeps the time since the last key or movement of the mouse up to date, while a limit needs it.
pub async fn watch_input(volunteer: &Volunteer) -> ! {
    loop {
        let is_wanted = volunteer.state.lock().settings.limits.idle_minutes.is_some();
        let idle = match is_wanted {
            true => {
                tokio::task::spawn_blocking(|| system_idle_time::get_idle_time().ok()).await.ok().flatten()
            }
            false => Some(Duration::ZERO),
        };
        volunteer.state.lock().idle = idle;
        tokio::time::sleep(INPUT_CHECKED_EVERY).await;
    }
}

#[test]
fn hours_may_span_midnight_and_end_early_enough_to_hand_over() {
    let allowed = |hours: &str, minute: u32| -> Vec<u32> {
        let hours: Hours = hours.parse().unwrap();
        (0..24).filter(|hour| hours.allow(hour * 3600 + minute * 60, EARLY_S_MIN)).collect()
    };
    assert_eq!(allowed("9-12", 0), [9, 10, 11]);
    assert_eq!(allowed("22-2", 55), [0, 1, 22, 23]);
    assert_eq!(allowed("22-2", 57), [0, 22, 23]);
    assert_eq!([allowed("22-24", 0), allowed("24-2", 0)], [[22, 23], [0, 1]]);
    assert!(["7-7", "0-24", "3-25"].iter().all(|hours| !hours.parse::<Hours>().unwrap().is_sound()));
}
