//! How often to save.

use std::time::Duration;

use crate::limits::*;

/// Checkpoints of each size are saved apart, so that smaller ones don't wait for larger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Size {
    Small,
    Medium,
    Large,
}

impl Size {
    pub const ALL: [Self; 3] = [Self::Small, Self::Medium, Self::Large];

    pub fn of(checkpoint_bytes: usize) -> Self {
        match checkpoint_bytes {
            bytes if bytes <= SMALL_CHECKPOINT_BYTES_MAX => Self::Small,
            bytes if bytes <= BUNDLE_BYTES_MAX => Self::Medium,
            _ => Self::Large,
        }
    }
}

/// A newborn part learns so fast that its save is soon out of date, and a spare copy is not worth a long wait.
#[derive(Clone, Copy)]
pub(super) enum Haste {
    Little,
    Much,
}

impl Haste {
    /// How long a save whose three copies `took` this long waits for the rest.
    pub fn straggler_wait(self, took: Duration) -> Duration {
        match self {
            Self::Little => STRAGGLER_WAIT + took / 2,
            Self::Much => STRAGGLER_WAIT,
        }
    }
}

/// Of the parts that this node saves together.
pub(super) struct Workload {
    /// How long its uplink would take to save them all once.
    pub upload_s: f64,
    /// The same for every part that it runs, which share one budget after their first saves.
    pub all_upload_s: f64,
    pub size: Size,
    /// The share of its capacity that serving all its parts takes.
    pub load: f32,
}

impl Workload {
    /// A part learns fastest at first, so saves begin back to back and slow down with its `age`.
    pub fn save_interval(&self, age: Duration, last_took: Duration) -> Duration {
        let age_s = age.as_secs_f64();
        let grown_s = (self.all_upload_s / SAVE_UPLINK_SHARE).max(SAVE_EVERY.as_secs_f64());
        let young_s = (self.all_upload_s / SAVE_UPLINK_SHARE_YOUNG).max(age_s * SAVE_AGE_SHARE);
        let (upload_s, age_share) = match self.size {
            Size::Small => (self.upload_s, SAVE_AGE_SHARE_NEWBORN_SMALL),
            Size::Medium => (self.all_upload_s, SAVE_AGE_SHARE_NEWBORN),
            Size::Large => (self.upload_s, SAVE_AGE_SHARE_NEWBORN),
        };
        let newborn_s = (upload_s / SAVE_UPLINK_SHARE_NEWBORN).max(age_s * age_share);
        // Parts that are seldom called learn little, and shouldn't cost more to save than to serve.
        let worthwhile_s = self.upload_s / (f64::from(self.load) * SAVE_LOAD_SHARE);
        let quiet_s = worthwhile_s.min(age_s * SAVE_AGE_SHARE_QUIET).min(SAVE_EVERY_QUIET.as_secs_f64());
        let longest_s = UNSAVED_AGE_AIM.saturating_sub(last_took).as_secs_f64();
        Duration::from_secs_f64(grown_s.min(young_s).min(newborn_s).max(quiet_s).min(longest_s))
            .max(SAVE_EVERY_MIN)
    }
}

/// Lengthens an interval by what an earlier save `borrowed`, unless work would then go unsaved too long.
pub(super) fn with_debt(interval: Duration, borrowed: Duration, last_took: Duration) -> Duration {
    (interval + borrowed).min(UNSAVED_AGE_AIM.saturating_sub(last_took)).max(interval)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn interval_s(upload_s: f64, load: f32, age_s: u64, took_s: u64) -> u64 {
        let interval = Workload {
            upload_s,
            all_upload_s: upload_s,
            size: if upload_s > 1.0 { Size::Large } else { Size::Small },
            load,
        }
        .save_interval(Duration::from_secs(age_s), Duration::from_secs(took_s));
        interval.as_secs_f64().round() as u64
    }

    #[test]
    fn busy_parts_are_saved_back_to_back_at_first_and_quiet_ones_less_often() {
        let ages_s = [0, 15, 60, 600];
        assert_eq!(ages_s.map(|age_s| interval_s(0.05, 0.1, age_s, 3)), [2, 2, 6, 10]);
        for load in [0.001, 0.0, f32::NAN] {
            assert_eq!(ages_s.map(|age_s| interval_s(0.05, load, age_s, 3)), [2, 5, 20, 20]);
        }
    }

    #[test]
    fn large_parts_keep_to_their_share_of_the_uplink_unless_work_would_go_unsaved_too_long() {
        assert_eq!(interval_s(1.5, 0.5, 600, 5), 50);
        assert_eq!(interval_s(8.0, 0.5, 600, 25), 60);
    }

    #[test]
    fn an_early_save_is_paid_for_only_while_no_work_goes_unsaved_too_long() {
        let wait_s = |figures: [u64; 3]| {
            let [interval, borrowed, took] = figures.map(Duration::from_secs);
            with_debt(interval, borrowed, took).as_secs()
        };
        assert_eq!([[20, 10, 8], [55, 40, 30], [2, 0, 200]].map(wait_s), [30, 55, 2]);
    }

    #[test]
    fn a_large_parts_first_saves_come_early() {
        assert_eq!([0, 30, 60, 200].map(|age_s| interval_s(4.0, 0.5, age_s, 8)), [13, 18, 36, 50]);
    }
}
