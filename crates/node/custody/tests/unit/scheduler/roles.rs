//! Who hosts, who holds and who only trains, in one of `loom`'s councils among 200 members.

use hivemesh_net::{Connectivity, NatKind};
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};

use super::capacity::{after_a_test, capacity};
use super::*;
use crate::wire::{LinkTest, Role};

const MINUTE: Duration = Duration::from_secs(60);

/// A member with three cores that has tested its link.
fn tested(up: f64, down: f64) -> Capacity {
    Capacity { training_bytes_per_s: 970_000, is_busy: true, ..after_a_test(capacity(up, down, 13.4)) }
}

/// Each direction is between these Mbps.
fn links(low: f64, high: f64) -> Vec<(f64, f64)> {
    let mut rng = StdRng::seed_from_u64(1);
    Vec::from_iter((0..80).map(|_| (rng.random_range(low..high), rng.random_range(low..high))))
}

impl Harness {
    fn gathered(links: &[(f64, f64)]) -> Self {
        let mut harness = Self::of(links.len() as u8, 410, 112);
        let layout = Layout { expert_bytes: 3_000_000, ..harness.scheduler.layout };
        harness.scheduler = Scheduler::new(layout, 0, peer(1), 0);
        harness.test_links(links);
        harness
    }

    fn test_links(&mut self, links: &[(f64, f64)]) {
        self.reports
            .values_mut()
            .zip(links)
            .for_each(|(report, &(up, down))| report.capacity = tested(up, down));
    }

    /// The mean of `counts` over the members whose links are `of_kind`.
    fn mean(counts: &[usize], links: &[(f64, f64)], of_kind: impl Fn(f64, f64) -> bool) -> f64 {
        let counts = Vec::from_iter(counts.iter().zip(links).filter(|&(_, &(up, down))| of_kind(up, down)));
        counts.iter().map(|&(&count, _)| count as f64).sum::<f64>() / counts.len() as f64
    }
}

#[test]
fn the_narrowest_only_train_and_no_host_has_more_experts_than_its_cores_can_serve() {
    let links = links(10.0, 50.0);
    let mut harness = Harness::gathered(&links);
    harness.run(2 * A_WHILE);
    let (experts, shards) = (harness.counts(false), harness.counts(true));
    let experts_of =
        |low, high| Harness::mean(&experts, &links, |up, down| (low..high).contains(&up.min(down)));
    let by_link = [experts_of(0.0, 15.0), experts_of(16.0, 19.0), experts_of(22.0, 50.0)];
    assert!(by_link[0] == 0.0 && (4.0..6.0).contains(&by_link[1]) && by_link[2] > 6.0, "{by_link:?}");
    assert!(experts.iter().all(|&count| count <= 8), "the mean is 5.1: {experts:?}");
    assert_eq!(Harness::mean(&shards, &links, |up, down| up < 12.5 || down < 11.0), 0.0);
    assert_eq!((harness.totals(), harness.moves()), ([410, 112], 0));
}

#[test]
fn copies_go_to_spare_downlinks_and_two_holders_of_every_expert_could_inherit_it() {
    let links = links(10.0, 50.0);
    let mut harness = Harness::gathered(&links);
    harness.run(2 * A_WHILE);
    harness.save_all();
    let mut copies = vec![0; links.len()];
    for record in harness.council_state.records.values().take(410) {
        let holders = &record.holders()[1..];
        holders.iter().for_each(|holder| copies[usize::from(holder.0[0]) - 1] += 1);
        assert!(holders.iter().filter(|&&holder| !harness.owned(holder).is_empty()).count() >= 2);
    }
    let [narrow, spare] = [
        Harness::mean(&copies, &links, |_, down| down < 15.0),
        Harness::mean(&copies, &links, |up, down| down > up + 10.0),
    ];
    assert!(narrow < 7.0 && spare > 20.0, "the mean is 15.4, and they hold {narrow} and {spare}");

    let orphans = harness.crash((5..=80).step_by(10));
    harness.run(MEMBER_DEAD);
    assert_eq!(harness.moves_and_fetches(), (orphans, 0));
}

#[test]
fn nothing_is_placed_while_links_are_being_tested_unless_that_never_ends() {
    let mut harness = Harness::gathered(&links(10.0, 50.0));
    harness.reports.values_mut().take(9).for_each(|report| report.capacity.link_test = LinkTest::UnderWay);
    harness.run(2 * A_WHILE);
    assert_eq!(harness.totals(), [0, 0]);
    harness.run(MINUTE);
    assert_eq!(harness.totals(), [410, 112]);
}

#[test]
fn the_last_tenth_of_a_crowd_is_not_waited_for() {
    let mut harness = Harness::gathered(&links(10.0, 50.0));
    for (straggler, mut report) in harness.reports.split_off(&peer(75)) {
        harness.run(Duration::from_millis(1500));
        report.capacity.link_test = LinkTest::UnderWay;
        harness.reports.insert(straggler, report);
    }
    assert_eq!(harness.totals(), [410, 112]);
}

#[test]
fn a_council_settles_though_one_members_test_never_ends() {
    let mut harness = Harness::gathered(&links(40.0, 50.0));
    harness.reports.entry(peer(7)).and_modify(|report| report.capacity.link_test = LinkTest::UnderWay);
    harness.run(2 * MINUTE);
    assert!(harness.scheduler.owners.is_settled());
}

#[test]
fn estimates_that_wander_and_an_election_move_nothing() {
    let (links, mut rng) = (links(10.0, 50.0), StdRng::seed_from_u64(2));
    let mut harness = Harness::gathered(&links);
    harness.run(2 * A_WHILE);
    harness.save_all();
    for minute in 0..6 {
        let mut wander = |mbps| mbps * rng.random_range(0.8..1.2);
        harness.test_links(&Vec::from_iter(links.iter().map(|&(up, down)| (wander(up), wander(down)))));
        if minute == 3 {
            harness.elect_again();
        }
        harness.run(MINUTE);
    }
    assert_eq!(harness.moves(), 0);
}

#[test]
fn where_all_are_narrow_all_host() {
    let mut harness = Harness::gathered(&links(8.0, 11.0));
    harness.run(2 * A_WHILE);
    assert!(harness.counts(false).iter().all(|count| (4..=6).contains(count)), "{:?}", harness.counts(false));
}

#[test]
fn the_narrow_host_what_the_others_have_no_memory_for() {
    let mut harness = Harness::gathered(&links(10.0, 50.0));
    let room = Room { expected_bytes: 1000, offered_bytes: 590, must_shed: false, can_displace: false };
    harness.reports.values_mut().for_each(|report| report.room = Some(Room { offered_bytes: 660, ..room }));
    harness.reports.values_mut().step_by(2).for_each(|report| report.room = Some(room));
    harness.run(2 * A_WHILE);
    assert_eq!((harness.totals(), harness.moves()), ([410, 112], 0));
}

#[test]
fn a_false_test_gains_three_times_the_usual_share() {
    let mut harness = Harness::gathered(&[(20.0, 20.0); 79]);
    let boast = after_a_test(capacity(f64::MAX, f64::MAX, f64::MAX));
    harness.reports.entry(peer(7)).and_modify(|report| report.capacity = boast);
    harness.run(2 * A_WHILE);
    assert!(harness.counts(false)[6] <= 3 * 6 && harness.counts(true)[6] <= 3 * 2);
}

#[test]
fn a_tested_link_whose_estimate_dips_or_whose_bursts_seem_slow_keeps_its_share() {
    let mut harness = Harness::gathered(&[(20.0, 20.0); 41]);
    harness.reports.values_mut().for_each(|report| report.capacity.is_busy = false);
    harness.reports.entry(peer(7)).and_modify(|report| report.capacity.up_bytes_per_s /= 4);
    harness.reports.entry(peer(8)).and_modify(|report| report.capacity.burst_bytes_per_s = Some(300_000));
    harness.run(3 * MINUTE);
    assert_eq!((harness.counts(false), harness.moves()), (vec![10; 41], 0));
    assert!(
        [7, 8].iter().all(|&number| harness.scheduler.members.shares(peer(number)).get(Role::Experts) == 1.0)
    );
}

impl Harness {
    /// Ten open members with like links place twenty groups, once the last three have been changed. Returns each one's groups.
    fn groups_placed_with(edit: impl Fn(&mut MemberReport)) -> Vec<usize> {
        let mut harness = Self::of(10, 320, 0);
        let councils = hivemesh_ids::Councils { count: 1, group_size: 16 };
        let layout = Layout { councils, expert_bytes: 3_000_000, ..harness.scheduler.layout };
        harness = Self::laid_out(layout, 0, harness.reports);
        harness.test_links(&[(30.0, 30.0); 10]);
        harness.reports.values_mut().for_each(|report| report.connectivity.ipv4 = Some(NatKind::Open));
        harness.reports.values_mut().skip(7).for_each(edit);
        harness.run(2 * MINUTE);
        assert_eq!(harness.totals(), [320, 0]);
        Vec::from_iter(harness.counts(false).into_iter().map(|experts| experts / 16))
    }
}

#[test]
fn members_behind_symmetric_nat_host_no_group_unless_ipv6_reaches_them() {
    for (has_ipv6, groups) in [(false, [0; 3]), (true, [2; 3])] {
        let symmetric = Connectivity { ipv4: Some(NatKind::Symmetric), has_ipv6, flows_max: None };
        assert_eq!(Harness::groups_placed_with(|report| report.connectivity = symmetric)[7..], groups);
    }
}

#[test]
fn a_member_hosts_only_if_its_router_has_a_flow_for_everybody() {
    for (flows, groups) in [(9, [0; 3]), (1200, [2; 3])] {
        let placed = Harness::groups_placed_with(|report| report.connectivity.flows_max = Some(flows));
        assert_eq!(placed[7..], groups);
    }
}

#[test]
fn a_member_that_is_still_testing_its_link_is_given_no_group() {
    let placed = Harness::groups_placed_with(|report| report.capacity.link_test = LinkTest::UnderWay);
    assert_eq!(placed[7..], [0; 3]);
}
