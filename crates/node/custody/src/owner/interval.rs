//! How often to save: Young's square-root rule. `docs/internals/custody.md` explains it.

use std::ops::RangeInclusive;
use std::time::Duration;

/// What any batch of saves costs besides its bytes: a sync on each holder's disk, and a commit. A guess.
pub(super) const FIXED_COST: Duration = Duration::from_millis(200);
/// Once saves take less than this share of a node's time, they get no rarer. The share is the one that serving
/// takes, within these bounds: at 1,000 nodes, parts that were seldom called cost more to save than to serve.
const NEGLIGIBLE_SHARE: RangeInclusive<f32> = 0.01..=0.03;
/// The longest that work should go unsaved.
const UNSAVED_AGE_AIM: Duration = Duration::from_secs(85);
/// Saves take no more than this share of a node's time, unless they would then come less often than a round.
const SHARE_USUAL: f32 = 0.1;
/// This leaves the rest of the aim for the save itself. It is the same for a host of one expert and for a host
/// of forty, since each expert has as much to lose (journal/steady-saves.md).
const ROUND: Duration = Duration::from_secs(60);
/// The rest is for serving the parts, without which there would be nothing to save.
const SHARE_MAX: f32 = 0.5;
/// A save takes 2 to 3 s: a round trip to the holders, and two to commit.
const INTERVAL_MIN: Duration = Duration::from_secs(2);

/// How long one save of all of a node's parts of a size keeps links and processors busy, if they are like its own.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    /// For all the copies.
    pub all: Duration,
    /// For the one that the owner sends, if holders pass it on.
    pub own: Duration,
}

/// The time from the start of one save to the start of the next. A save keeps the link and the processor busy for `cost`,
/// the parts have been learning here for `age`, the last save `took` this long to commit, and serving takes `load`.
pub(super) fn save_interval(cost: Duration, age: Duration, took: Duration, load: f32) -> Duration {
    let negligible = cost.div_f32(load.max(*NEGLIGIBLE_SHARE.start()).min(*NEGLIGIBLE_SHARE.end()));
    let aim = UNSAVED_AGE_AIM.saturating_sub(took).max(usual(cost)).max(shortest(cost));
    young(cost, age).min(negligible).min(aim).max(INTERVAL_MIN)
}

/// The time in which each of a node's large parts has its turn. They are saved one after another from the start, so it is
/// never shorter than the node can afford for good.
pub(super) fn round_of_turns(cost: Cost, age: Duration) -> Duration {
    young(cost.all, age).min(ROUND).max(usual(cost.all)).max(shortest(cost.own))
}

fn young(cost: Duration, age: Duration) -> Duration {
    Duration::from_secs_f64(2.0 * (cost.as_secs_f64() * age.as_secs_f64()).sqrt())
}

fn usual(cost: Duration) -> Duration {
    cost.div_f32(SHARE_USUAL).min(ROUND)
}

/// At this interval, saves take their largest share of the time.
pub(super) fn shortest(cost: Duration) -> Duration {
    cost.div_f32(SHARE_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hastened_save_leaves_half_of_the_time_for_serving() {
        assert_eq!(
            [5, 75, 150].map(|cost_s| shortest(Duration::from_secs(cost_s)).as_secs()),
            [10, 150, 300]
        );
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
        assert_eq!(intervals_s(50.0, 200, 0.5), [2, 71, 100, 100]);
    }

    #[test]
    fn saves_take_up_to_half_of_a_link_before_they_come_less_often_than_a_round() {
        assert_eq!([30.0, 150.0, 400.0].map(|cost_s| intervals_s(cost_s, 400, 0.5)[3]), [60, 300, 800]);
    }

    #[test]
    fn large_parts_come_to_be_saved_equally_often_however_many_a_host_has() {
        let rounds_s = |cost_s| {
            let cost = Cost { all: Duration::from_secs(cost_s), own: Duration::from_secs(cost_s) / 3 };
            let round = |age_s| round_of_turns(cost, Duration::from_secs(age_s));
            [0, 100, 3600].map(|age_s| round(age_s).as_secs_f64().round() as u64)
        };
        assert_eq!([1, 20, 150].map(rounds_s), [[10, 20, 60], [60, 60, 60], [100, 100, 100]]);
    }
}
