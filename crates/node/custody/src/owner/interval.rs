//! How often to save: Young's square-root rule. `docs/internals/custody.md` explains it.

use std::ops::RangeInclusive;
use std::time::Duration;

/// What any batch of saves costs besides its bytes: a sync on each holder's disk, and a commit. A guess.
pub(super) const FIXED_COST: Duration = Duration::from_millis(200);
/// Once saves take less than this share of a node's time, they get no rarer. The share is the one that serving
/// takes, within these bounds: at 1,000 nodes, parts that were seldom called cost more to save than to serve.
const NEGLIGIBLE_SHARE: RangeInclusive<f32> = 0.01..=0.03;
/// The longest that work should go unsaved. It leaves slack under the 120 s that full-size parts are allowed.
const UNSAVED_AGE_AIM: Duration = Duration::from_secs(85);
/// That aim gives way where it would take more than this share of a node's time. A host of twenty experts would
/// otherwise do nothing but save, and a crash loses far less than that (journal/the-whole-loom.md).
const SHARE_MAX: f32 = 0.1;
/// Where that would put saves further apart than this, they may take up to the share below. The rest is for serving
/// the parts, without which there would be nothing to save. With the time that a batch takes, it makes five minutes.
const UNSAVED_AGE_LONG: Duration = Duration::from_secs(220);
const SHARE_WHEN_LONG: f32 = 0.5;
/// A save takes 2 to 3 s: a round trip to the holders, and two to commit.
const INTERVAL_MIN: Duration = Duration::from_secs(2);

/// The time from the start of one save to the start of the next. A save keeps the link and the processor busy for `cost`,
/// the parts have been learning here for `age`, the last save `took` this long to commit, and serving takes `load`.
pub(super) fn save_interval(cost: Duration, age: Duration, took: Duration, load: f32) -> Duration {
    let young = Duration::from_secs_f64(2.0 * (cost.as_secs_f64() * age.as_secs_f64()).sqrt());
    let negligible = cost.div_f32(load.max(*NEGLIGIBLE_SHARE.start()).min(*NEGLIGIBLE_SHARE.end()));
    let affordable = cost.div_f32(SHARE_MAX).min(UNSAVED_AGE_LONG.max(cost.div_f32(SHARE_WHEN_LONG)));
    let aim = UNSAVED_AGE_AIM.saturating_sub(took).max(affordable);
    young.min(negligible).min(aim).max(INTERVAL_MIN)
}

/// Half of the interval, unless saves would then take over their largest share of the time.
pub(super) fn hastened(interval: Duration, cost: Duration) -> Duration {
    (interval / 2).max(cost.div_f32(SHARE_WHEN_LONG)).min(interval)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hastened_save_leaves_half_of_the_time_for_serving() {
        let hastened_s = |(interval_s, cost_s)| {
            hastened(Duration::from_secs(interval_s), Duration::from_secs(cost_s)).as_secs()
        };
        assert_eq!([(48, 5), (220, 75), (300, 150)].map(hastened_s), [24, 150, 300]);
    }

    fn intervals_s(cost_s: f64, took_s: u64, load: f32) -> [u64; 4] {
        let (cost, took) = (Duration::from_secs_f64(cost_s), Duration::from_secs(took_s));
        let interval = |age_s| save_interval(cost, Duration::from_secs(age_s), took, load);
        [0, 25, 100, 3_000_000].map(|age_s| interval(age_s).as_secs_f64().round() as u64)
    }

    #[test]
    fn cheap_saves_space_out_until_their_cost_is_negligible_beside_serving() {
        assert_eq!(intervals_s(0.25, 3, 0.5), [2, 5, 8, 8]);
        for load in [0.001, 0.0, f32::NAN] {
            assert_eq!(intervals_s(0.25, 3, load), [2, 5, 10, 25]);
        }
    }

    #[test]
    fn dear_saves_space_out_until_work_would_go_unsaved_too_long() {
        assert_eq!(intervals_s(4.0, 25, 0.5), [2, 20, 40, 60]);
        assert_eq!(intervals_s(4.0, 200, 0.5), [2, 20, 40, 40]);
    }

    #[test]
    fn a_host_of_many_experts_does_not_spend_all_its_time_saving() {
        assert_eq!(intervals_s(50.0, 200, 0.5), [2, 71, 141, 220]);
    }

    #[test]
    fn saves_take_up_to_half_of_a_link_before_work_goes_unsaved_for_five_minutes() {
        assert_eq!([100.0, 150.0, 400.0].map(|cost_s| intervals_s(cost_s, 400, 0.5)[3]), [220, 300, 800]);
    }
}
