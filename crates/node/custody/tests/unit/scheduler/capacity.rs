//! Work follows capacity, and otherwise stays where it is.

use super::*;

const MINUTE: Duration = Duration::from_secs(60);
const ONE_CUT: Duration = Duration::from_secs(25);
const FIBRE: f64 = 500.0;
const UNLIMITED: f64 = 1e6;

/// In Mbps.
pub fn capacity(up: f64, down: f64, processor: f64) -> Capacity {
    let [up_bytes_per_s, down_bytes_per_s, processor_bytes_per_s] =
        [up, down, processor].map(|mbps| (mbps * 125e3) as u64);
    Capacity {
        up_bytes_per_s,
        down_bytes_per_s,
        processor_bytes_per_s,
        training_bytes_per_s: 300_000,
        ..Capacity::default()
    }
}

pub fn after_a_test(capacity: Capacity) -> Capacity {
    Capacity {
        link_test: crate::wire::LinkTest::Done(capacity.up_bytes_per_s, capacity.down_bytes_per_s),
        ..capacity
    }
}

impl Harness {
    /// A swarm that has formed before any link was measured.
    pub(super) fn formed(members: u8, experts: u32, shards: u32, expert_bytes: usize) -> Self {
        let mut harness = Self::of(members, experts, shards);
        harness.scheduler =
            Scheduler::new(Layout { expert_bytes, ..harness.scheduler.layout }, 0, peer(1), 0);
        harness.run(2 * A_WHILE);
        harness
    }

    /// Each member's link and processor, in Mbps. All are busy and in time.
    pub(super) fn measure(&mut self, members: impl IntoIterator<Item = (f64, f64)>) {
        for (report, (link, processor)) in self.reports.values_mut().zip(members) {
            report.capacity = Capacity { is_busy: true, dropped: Some(0), ..capacity(link, link, processor) };
        }
    }

    pub(super) fn drop_percent(&mut self, percents: impl IntoIterator<Item = u32>) {
        for (report, percent) in self.reports.values_mut().zip(percents) {
            report.capacity.dropped = Some((percent * 255 / 100) as u8);
        }
    }

    pub(super) fn moves(&self) -> u32 {
        self.council_state.records.values().map(|record| record.epoch - 1).sum()
    }

    pub(super) fn elect_again(&mut self) {
        self.reports
            .iter_mut()
            .for_each(|(&peer, report)| report.shares = Some(self.scheduler.members.shares(peer)));
        self.scheduler = Scheduler::new(self.scheduler.layout, 0, peer(1), 0);
    }
}

#[test]
fn nothing_moves_among_home_links_that_are_all_overloaded() {
    let mut harness = Harness::formed(8, 160, 40, 3_000_000);
    harness.measure([10.0, 13.0, 16.0, 20.0, 23.0, 28.0, 35.0, 50.0].map(|link| (link, UNLIMITED)));
    for turn in 0..30 {
        harness.drop_percent([15, 20, 25, 30, 35, 40, 50, 70].into_iter().cycle().skip(turn));
        harness.run(MINUTE / 2);
    }
    assert_eq!(harness.moves(), 0);
}

#[test]
fn fibre_draws_shards_but_draws_experts_only_with_a_processor_to_match() {
    let mut harness = Harness::formed(9, 110, 26, 3_000_000);
    harness.measure([(20.0, 20.0); 7].into_iter().chain([(FIBRE, 20.0), (FIBRE, FIBRE)]));
    harness.run(5 * MINUTE);
    assert_eq!(harness.counts(false), [10, 10, 10, 10, 10, 10, 10, 10, 30]);
    assert_eq!(harness.counts(true), [2, 2, 2, 2, 2, 2, 2, 6, 6]);
}

#[test]
fn no_claim_gets_a_member_over_three_times_the_usual_share() {
    let mut harness = Harness::formed(5, 70, 14, 2000);
    harness.measure([(20.0, 20.0); 4].into_iter().chain([(f64::MAX, f64::MAX)]));
    harness.run(5 * MINUTE);
    assert_eq!((harness.counts(false)[4], harness.counts(true)[4]), (30, 6));
}

#[test]
fn estimates_of_links_that_have_little_to_do_move_nothing() {
    let mut harness = Harness::formed(5, 50, 10, 2000);
    harness.measure([10.0, 100.0, 100.0, 100.0, 1000.0].map(|link| (link, UNLIMITED)));
    harness.reports.values_mut().for_each(|report| report.capacity.is_busy = false);
    harness.run(30 * MINUTE);
    assert_eq!(harness.moves(), 0);
}

#[test]
fn slow_bursts_cost_a_host_its_parts_only_if_its_answers_are_late_too() {
    let mut harness = Harness::formed(4, 24, 12, 2000);
    harness.measure([(20.0, UNLIMITED); 4]);
    harness.reports.get_mut(&peer(4)).unwrap().capacity.burst_bytes_per_s = Some(375_000);
    let mut parts_after = |percents| {
        harness.drop_percent(percents);
        harness.run(MINUTE);
        (harness.counts(false)[3], harness.counts(true)[3])
    };
    assert_eq!(parts_after([0, 0, 0, 3]), (6, 3));
    assert_eq!(parts_after([10, 10, 10, 15]), (6, 3), "all are about as late");
    assert_eq!(parts_after([0, 0, 0, 8]), (0, 0));
    assert_eq!(parts_after([0; 4]), (0, 0), "it is in time only because it has nothing to do");
}

#[test]
fn a_host_that_loses_rows_gets_no_more_experts_though_its_estimates_rise() {
    let mut harness = Harness::formed(4, 31, 8, 2000);
    harness.measure([(20.0, 10.0), (20.0, 10.0), (20.0, 10.0), (20.0, 1.1)]);
    harness.run(MINUTE);
    harness.measure([(20.0, 10.0); 4]);
    let mut experts_after = |percent, time| {
        harness.drop_percent([0, 0, 0, percent]);
        harness.run(time);
        harness.counts(false)[3]
    };
    assert_eq!([experts_after(50, MINUTE / 4), experts_after(0, MINUTE)], [0, 7]);
}

#[test]
fn parts_follow_a_small_difference_in_the_end_and_an_election_moves_nothing_back() {
    let mut harness = Harness::formed(5, 48, 24, 3_000_000);
    harness.measure([20.0, 20.0, 20.0, 20.0, 38.0].map(|link| (link, UNLIMITED)));
    harness.run(25 * MINUTE);
    assert_eq!((harness.counts(false), harness.counts(true)), (vec![8, 8, 8, 8, 16], vec![4, 4, 4, 4, 8]));
    let moves = harness.moves();
    harness.elect_again();
    harness.run(25 * MINUTE);
    assert_eq!(harness.moves(), moves);
}

#[test]
fn a_slow_processor_loses_experts_and_keeps_shards() {
    let mut harness = Harness::formed(4, 30, 8, 2000);
    harness.measure([(20.0, 10.0), (20.0, 10.0), (20.0, 10.0), (20.0, 1.1)]);
    harness.run(MINUTE);
    assert_eq!((harness.counts(false), harness.counts(true)), (vec![10, 10, 10, 0], vec![2; 4]));
}

#[test]
fn a_host_whose_answers_are_dropped_has_fewer_experts_unless_three_quarters_are_like_it() {
    for (percents, expected) in [
        (vec![0, 0, 0, 100], vec![8, 8, 8, 0]),
        (vec![0, 0, 0, 20], vec![7, 7, 7, 3]),
        (vec![0, 0, 0, 8], vec![6; 4]),
        (vec![0, 0, 100, 100, 100, 100, 100, 100], vec![12, 12, 0, 0, 0, 0, 0, 0]),
        (vec![0, 100, 100, 100, 100, 100, 100, 100], vec![3; 8]),
    ] {
        let mut harness = Harness::formed(expected.len() as _, 24, 0, 2000);
        harness.drop_percent(percents);
        harness.run(ONE_CUT);
        assert_eq!(harness.counts(false), expected);
    }
}

#[test]
fn a_burst_of_losses_costs_no_expert_and_a_host_that_is_in_time_again_gets_its_share_back() {
    let mut harness = Harness::formed(4, 24, 0, 2000);
    let mut experts_after = |percent, time| {
        harness.drop_percent([0, 0, 0, percent]);
        harness.run(time);
        harness.counts(false)[3]
    };
    let story =
        [(100, A_WHILE), (0, MINUTE), (70, ONE_CUT), (0, 9 * MINUTE), (0, 2 * MINUTE), (0, 10 * MINUTE)];
    assert_eq!(story.map(|(percent, time)| experts_after(percent, time)), [6, 6, 1, 1, 3, 6]);
}

#[test]
fn usual_stragglers_never_cost_a_host_an_expert() {
    let mut harness = Harness::formed(4, 24, 0, 2000);
    harness.drop_percent([0, 0, 0, 10]);
    harness.run(10 * MINUTE);
    assert_eq!(harness.moves(), 0);
}

#[test]
fn good_moments_dont_save_the_experts_of_a_host_that_mostly_drops_too_many() {
    let mut harness = Harness::formed(4, 24, 0, 2000);
    for (percent, seconds) in [(50, 12), (0, 8)].repeat(4) {
        harness.drop_percent([0, 0, 0, percent]);
        harness.run(Duration::from_secs(seconds));
    }
    assert!(harness.counts(false)[3] <= 3, "{:?}", harness.counts(false));
}

#[test]
fn a_host_that_is_still_near_the_limit_with_fewer_experts_loses_the_rest() {
    let mut harness = Harness::formed(4, 24, 0, 2000);
    for (percent, experts) in [(20, 3), (8, 0)] {
        harness.drop_percent([0, 0, 0, percent]);
        harness.run(ONE_CUT);
        assert_eq!(harness.counts(false)[3], experts);
    }
}

#[test]
fn a_slower_link_that_drops_rows_is_relieved_of_shards_as_well_as_large_experts() {
    let mut harness = Harness::formed(4, 40, 21, 3_000_000);
    harness.measure([20.0, 20.0, 20.0, 11.2].map(|link| (link, UNLIMITED)));
    harness.drop_percent([0, 0, 0, 30]);
    harness.run(2 * MINUTE);
    assert_eq!((harness.counts(false)[3], harness.counts(true)), (5, vec![6, 6, 6, 3]));
}

#[test]
fn the_heaviest_shard_has_the_nearest_open_host_to_itself() {
    let mut harness = Harness::of(5, 5, 13);
    let weights = (5..18).map(|part| (PartId(part), if part == 9 { 80 } else { 16 })).collect();
    harness.scheduler = harness.scheduler.weighing(std::sync::Arc::new(weights));
    let places = [(true, 100), (false, 100), (true, 600), (true, 200), (true, 900)];
    harness
        .reports
        .values_mut()
        .zip(places)
        .for_each(|(report, place)| (report.open, report.round_trip_ms) = place);
    harness.run(A_WHILE);
    assert_eq!(harness.owned(peer(4))[1..], [(PartId(9), 1)]);
    assert_eq!(harness.moves(), 0);
}

#[test]
fn a_newcomer_fetches_four_large_experts_at_a_time() {
    let mut harness = Harness::formed(4, 100, 0, 3_000_000);
    harness.reports.insert(peer(5), harness.reports[&peer(4)].clone());
    for _ in 0..160 {
        harness.run(TICK);
        harness.stuck = harness.owned(peer(5)).into_iter().map(|(part, _)| part).collect();
    }
    assert_eq!(std::mem::take(&mut harness.stuck).len(), 4);
    harness.run(A_WHILE);
    assert_eq!((harness.counts(false), harness.moves()), (vec![20; 5], 20));
}

#[test]
fn one_of_several_councils_places_nothing_until_its_other_members_have_come() {
    let mut harness = Harness::of(16, 1024, 0);
    let others = harness.reports.split_off(&peer(5));
    harness.run(2 * A_WHILE);
    harness.reports.extend(others);
    harness.reports.values_mut().for_each(|report| report.councils_served = 2);
    harness.run(A_WHILE);
    assert_eq!((harness.counts(false), harness.moves()), (vec![32; 16], 0));
}
