//! Groups of experts, in all of `loom`'s ten councils at once.

use hivemesh_ids::Councils;
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};

use super::capacity::{after_a_test, capacity};
use super::*;
use crate::wire::LinkTest;

const SIZE: u32 = 16;
const MINUTE: Duration = Duration::from_secs(60);

fn layout(groups: u32, shards: u32, count: u16) -> Layout {
    Layout {
        parts: groups * SIZE + shards,
        councils: Councils { count, group_size: SIZE },
        shards_from: groups * SIZE,
        expert_bytes: 3_000_000,
        memory_bytes: (100, 10),
        is_imported: false,
    }
}

impl Harness {
    /// One council that has placed its groups.
    fn with_groups(members: u8, groups: u32, edit: impl Fn(&mut MemberReport)) -> Self {
        let mut harness = Self::laid_out(layout(groups, 0, 1), 0, Self::of(members, 1, 0).reports);
        harness.reports.values_mut().for_each(edit);
        harness.run(2 * A_WHILE);
        harness
    }

    /// Whether each group has one owner.
    fn are_groups_whole(&self) -> bool {
        let (records, layout) = (&self.council_state.records, self.scheduler.layout);
        records
            .iter()
            .all(|(&part, one)| one.owner.is_some() && one.owner == records[&layout.group_of(part)].owner)
    }

    fn assign(&mut self, parts: std::ops::Range<u32>, to: PeerId) {
        let parts =
            parts.map(|part| (PartId(part), self.council_state.records[&PartId(part)].epoch)).collect();
        let command = Command::Assign { by: peer(1), to: Owner { peer: to, life: 0 }, parts };
        self.council_state.execute(command, &mut Vec::new());
    }

    fn owner_of(&self, part: u32) -> PeerId {
        self.council_state.records[&PartId(part)].owner.unwrap().peer
    }
}

/// Members with like processors, on links of 10 to 50 Mbps. Each serves four councils.
struct Loom {
    councils: Vec<Harness>,
    members: BTreeMap<PeerId, MemberReport>,
}

impl Loom {
    fn of(members: u16, seed: u64) -> Self {
        let (mut rng, layout) = (StdRng::seed_from_u64(seed), layout(256, 1124, 10));
        let member = |site| {
            let link = capacity(rng.random_range(10.0..50.0), rng.random_range(10.0..50.0), 7.2);
            let capacity = Capacity { training_bytes_per_s: 480_000, dropped: Some(8), ..after_a_test(link) };
            let report = MemberReport { writable: true, has_room: true, open: true, ..Default::default() };
            (PeerId(rng.random()), MemberReport { site, capacity, councils_served: 4, ..report })
        };
        let councils = (0..10).map(|council| Harness::laid_out(layout, council, BTreeMap::new())).collect();
        let mut loom = Self { councils, members: (0..members).map(member).collect() };
        loom.run(2 * A_WHILE);
        loom
    }

    /// Members tell of their other councils once in a poll, so councils decide without each other in between.
    fn run(&mut self, time: Duration) {
        for _ in 0..time.as_secs() / 2 {
            let (layout, experts) = (self.councils[0].scheduler.layout, self.parts(false));
            for (council, harness) in (0..).zip(&mut self.councils) {
                let report = |(&peer, report): (&PeerId, &MemberReport)| {
                    let (place, mut report) = (layout.preference(peer, council), report.clone());
                    for other in (0..10).filter(|&other| other != council) {
                        report.experts_elsewhere[usize::from(layout.preference(peer, other) > place)] +=
                            experts[&peer][usize::from(other)];
                    }
                    (place < 4).then_some((peer, report))
                };
                harness.reports = self.members.iter().filter_map(report).collect();
                harness.run(Duration::from_secs(2));
            }
        }
    }

    /// Each member's experts or shards in each council.
    fn parts(&self, is_shard: bool) -> BTreeMap<PeerId, [u16; 10]> {
        let mut counts = BTreeMap::from_iter(self.members.keys().map(|&peer| (peer, [0; 10])));
        for (council, harness) in self.councils.iter().enumerate() {
            let records = harness.council_state.records.iter();
            for (_, record) in
                records.filter(|&(&part, _)| harness.scheduler.layout.is_shard(part) == is_shard)
            {
                if let Some(all) = record.owner.and_then(|owner| counts.get_mut(&owner.peer)) {
                    all[council] += 1;
                }
            }
        }
        counts
    }

    fn groups(&self) -> Vec<u32> {
        self.parts(false).values().map(|all| u32::from(all.iter().sum::<u16>()) / SIZE).collect()
    }

    /// Calls queue at the members that have over two groups, for just over a minute.
    fn overwhelm_hosts_of_three(&mut self) {
        let groups = self.groups();
        self.members
            .values_mut()
            .zip(groups)
            .for_each(|(report, groups)| report.capacity.is_full = groups > 2);
        self.run(MINUTE + Duration::from_secs(4));
        self.members.values_mut().for_each(|report| report.capacity.is_full = false);
    }

    /// How many members have no group, one, two and more.
    fn census(&self) -> [usize; 4] {
        [0, 1, 2, 3].map(|count| self.groups().iter().filter(|&&groups| groups.min(3) == count).count())
    }

    /// The groups that have moved, and those of them that have gone to a member that held no copy.
    fn moves_and_fetches(&self) -> (u32, u32) {
        let experts =
            self.councils.iter().flat_map(|harness| harness.council_state.records.range(..PartId(4096)));
        let (moves, fetches) = experts.fold((0, 0), |(moves, fetches), (_, record)| {
            let is_fetched =
                record.saved.is_some() && !record.holders().contains(&record.owner.unwrap().peer);
            (moves + record.epoch - 1, fetches + u32::from(is_fetched))
        });
        (moves / SIZE, fetches / SIZE)
    }
}

#[test]
fn ten_councils_that_decide_at_once_give_nobody_three_groups_and_shards_go_to_those_with_fewer() {
    for seed in 1..=3 {
        let mut loom = Loom::of(200, seed);
        // With the third seed one council has too few members, and learns only now who has two groups already.
        loom.councils.iter_mut().for_each(Harness::save_all);
        loom.overwhelm_hosts_of_three();
        assert!(loom.councils.iter().all(Harness::are_groups_whole));
        let census = loom.census();
        assert!(census[0] <= 10 && census[3] == 0, "{census:?}");
        assert_eq!(loom.moves_and_fetches().0, u32::from(seed == 3));
        // Shards follow links too, so only wide ones are compared.
        let members = loom.members.values().zip(loom.groups()).zip(loom.parts(true).into_values());
        let wide =
            Vec::from_iter(members.filter(|((report, _), _)| report.capacity.link_bytes_per_s() > 2_500_000));
        let [beside_one, beside_two] = [1, 2].map(|count| {
            let theirs = || wide.iter().filter(|((_, groups), _)| *groups == count);
            f32::from(theirs().flat_map(|(_, all)| all).sum::<u16>()) / theirs().count() as f32
        });
        assert!(
            beside_two + 1.0 < beside_one,
            "{beside_one} shards beside one group, and {beside_two} beside two"
        );
    }
}

#[test]
fn when_a_tenth_crash_groups_go_whole_to_their_holders_and_little_moves_when_they_return() {
    let mut loom = Loom::of(200, 1);
    loom.councils.iter_mut().for_each(Harness::save_all);
    let (all, before) = (loom.members.clone(), loom.moves_and_fetches().0);
    loom.members.retain(|_, report| report.site % 10 != 0);
    let orphans = 256 - loom.groups().iter().sum::<u32>();
    loom.run(Duration::from_secs(8));
    assert!(loom.councils.iter().all(Harness::are_groups_whole));
    let (moves, fetches) = loom.moves_and_fetches();
    assert!(
        moves - before <= orphans + 4 && fetches <= 4,
        "{orphans} orphans, {moves} moves, {fetches} fetches"
    );

    loom.run(2 * MINUTE);
    assert_eq!(
        loom.moves_and_fetches().0 - before,
        orphans,
        "groups moved from hosts that had time to spare"
    );
    loom.overwhelm_hosts_of_three();
    assert_eq!(loom.census()[3], 0, "{:?}", loom.census());
    loom.members = all;
    loom.run(2 * A_WHILE);
    let (moves, _) = loom.moves_and_fetches();
    assert!(moves <= orphans + 8, "{orphans} orphans, {moves} moves");
}

#[test]
fn a_group_that_an_election_left_half_handed_over_follows_the_half_that_moved() {
    let mut harness = Harness::with_groups(4, 4, |_| {});
    let heir = harness.owner_of(SIZE);
    harness.assign(0..5, heir);
    harness.elect_again();
    harness.run(A_WHILE);
    assert!(harness.are_groups_whole() && harness.owner_of(15) == heir);
}

#[test]
fn an_expert_that_cannot_be_started_draws_no_group_after_it() {
    let mut harness = Harness::with_groups(4, 4, |_| {});
    harness.stuck.push(PartId(3));
    harness.run(3 * MINUTE);
    assert_eq!(harness.council_state.records.values().filter(|record| record.epoch > 1).count(), 1);
    harness.stuck.clear();
    harness.run(A_WHILE);
    assert!(harness.are_groups_whole());
}

#[test]
fn a_group_that_fits_on_no_host_runs_in_pieces_until_one_has_room() {
    let mut harness = Harness::with_groups(4, 2, |report| report.parts_max = Some(10));
    assert_eq!(harness.totals(), [32, 0]);
    harness.reports.values_mut().for_each(|report| report.parts_max = Some(SIZE));
    harness.run(2 * A_WHILE);
    assert!(harness.are_groups_whole());
}

#[test]
fn a_leaving_hosts_groups_each_go_to_one_holder() {
    let mut harness = Harness::with_groups(8, 16, |_| {});
    harness.save_all();
    harness.reports.entry(peer(5)).and_modify(|report| report.leaving = true);
    harness.run(A_WHILE);
    assert!(harness.are_groups_whole());
    assert_eq!(harness.moves_and_fetches(), (2 * SIZE, 0));
}

impl Loom {
    /// The members that have so many groups.
    fn hosts_of(&self, count: u32) -> Vec<PeerId> {
        self.members
            .keys()
            .zip(self.groups())
            .filter(|&(_, groups)| groups == count)
            .map(|(&peer, _)| peer)
            .collect()
    }
}

#[test]
fn a_host_that_cannot_cope_loses_one_of_its_two_groups_once_though_two_councils_judge_it() {
    let mut loom = Loom::of(200, 1);
    loom.councils.iter_mut().for_each(Harness::save_all);
    let late = loom.hosts_of(2)[0];
    for _ in 0..8 {
        let percent = if loom.hosts_of(2).contains(&late) { 40 } else { 3 };
        loom.members
            .entry(late)
            .and_modify(|report| report.capacity.dropped = Some((percent * 255 / 100) as u8));
        loom.run(A_WHILE);
    }
    assert!(loom.hosts_of(1).contains(&late));
    assert_eq!((loom.moves_and_fetches(), loom.census()[3]), ((1, 0), 0));
}

#[test]
fn a_late_host_is_not_given_a_group_again_for_hours() {
    let mut harness = Harness::with_groups(8, 16, |_| {});
    harness.save_all();
    for (percent, time) in [(40, MINUTE + A_WHILE), (0, 45 * MINUTE)] {
        harness.drop_percent((1..=8).map(|number| if number == 5 { percent } else { 0 }));
        harness.run(time);
        assert_eq!((harness.owned(peer(5)).len() as u32, harness.moves()), (SIZE, SIZE));
    }
}

#[test]
fn no_group_moves_for_distance_or_a_lag_or_losses_that_leave_it_four_fifths_of_its_rows() {
    let mut harness = Harness::with_groups(12, 24, |report| report.round_trip_ms = 90 * report.site);
    harness.save_all();
    harness.reports.entry(peer(2)).and_modify(|report| report.is_starved = true);
    harness.drop_percent([2, 2, 2, 2, 18, 3, 4, 5, 8, 12, 25, 45]);
    harness.run(5 * MINUTE);
    assert_eq!(harness.moves(), 0);

    harness.reports.entry(peer(12)).and_modify(|report| report.capacity.is_full = true);
    harness.run(MINUTE + A_WHILE);
    assert_eq!(harness.moves(), SIZE, "it is not only far");
}

#[test]
fn a_narrow_host_keeps_its_group_when_processors_prove_fast_unless_its_link_is_full() {
    let mut harness = Harness::with_groups(8, 8, |_| {});
    harness.save_all();
    harness.measure([(40.0, 20.0); 7].into_iter().chain([(10.0, 20.0)]));
    harness.run(25 * MINUTE);
    assert_eq!(harness.moves(), 0);
    harness.reports.entry(peer(8)).and_modify(|report| report.capacity.is_full = true);
    harness.run(25 * MINUTE);
    assert_eq!((harness.moves(), harness.owned(peer(8)).len()), (SIZE, 0));
}

#[test]
fn no_expert_waits_for_a_fetch_though_no_holder_has_all_of_its_group() {
    let mut harness = Harness::with_groups(8, 8, |_| {});
    harness.save_all();
    let (owner, holders) =
        (harness.owner_of(0), harness.council_state.records[&PartId(0)].holders().to_vec());
    let other = *harness.reports.keys().find(|peer| !holders.contains(peer)).unwrap();
    harness.council_state.records.get_mut(&PartId(3)).unwrap().saved.as_mut().unwrap().holders =
        vec![owner, other];
    harness.reports.remove(&owner);
    while harness.moves() == 0 {
        harness.run(TICK);
    }
    assert_eq!(harness.moves_and_fetches(), (SIZE, 0));
    harness.run(A_WHILE);
    assert!(harness.are_groups_whole() && harness.moves() == SIZE + 1);
}

#[test]
fn a_host_with_time_to_spare_keeps_an_inherited_group_for_a_quarter_of_an_hour() {
    let mut harness = Harness::with_groups(8, 8, |_| {});
    harness.save_all();
    let heir = harness.owner_of(0);
    harness.assign(SIZE..3 * SIZE, heir);
    let before = harness.moves();
    harness.run(15 * MINUTE);
    assert_eq!(harness.moves(), before);
    harness.run(2 * MINUTE);
    assert!(harness.owned(heir).len() as u32 <= 2 * SIZE && harness.are_groups_whole());
}

#[test]
fn a_group_fails_over_to_a_holder_though_all_of_them_are_late_and_then_moves_on() {
    let mut harness = Harness::with_groups(12, 12, |_| {});
    harness.save_all();
    let (owner, holders) =
        (harness.owner_of(0), harness.council_state.records[&PartId(0)].holders().to_vec());
    for holder in &holders {
        let standing = harness.scheduler.members.all.get_mut(holder).unwrap().standing.as_mut().unwrap();
        standing.shares.experts_max = Some(SIZE);
    }
    harness.reports.remove(&owner);
    while harness.moves() == 0 {
        harness.run(TICK);
    }
    assert_eq!(harness.moves_and_fetches(), (SIZE, 0));
    harness.run(A_WHILE);
    assert!(harness.are_groups_whole());
    assert!(holders.iter().all(|&holder| harness.owned(holder).len() as u32 <= SIZE));
}

/// See `journal/bugs/needless-moves.md`.
#[test]
fn no_shard_moves_when_the_last_of_a_crowd_has_tested_its_link() {
    for mbps in [14.0, 50.0] {
        let mut harness = Harness::laid_out(layout(16, 108, 1), 0, Harness::of(20, 1, 0).reports);
        let tested = |mbps| after_a_test(capacity(mbps, mbps, 7.2));
        harness.reports.values_mut().for_each(|report| report.capacity = tested(30.0));
        let testing = Capacity { link_test: LinkTest::UnderWay, ..tested(30.0) };
        harness.reports.entry(peer(7)).and_modify(|report| report.capacity = testing);
        harness.run(2 * A_WHILE);
        assert_eq!(harness.totals(), [256, 108]);
        harness.reports.entry(peer(7)).and_modify(|report| report.capacity = tested(mbps));
        harness.run(MINUTE);
        assert_eq!(harness.moves(), 0, "its link has {mbps} Mbps");
    }
}
