mod capacity;
mod groups;
mod heirs;
mod roles;
mod thousands;

use hivemesh_net::Identity;
use hivemesh_trust::FoundingKey;

use super::*;
use crate::limits::MEMBER_DEAD;
use crate::wire::{Capacity, Room};

fn peer(number: u8) -> PeerId {
    PeerId([number; 32])
}

/// A scheduler whose members all answer at once and run whatever they are given.
struct Harness {
    scheduler: Scheduler,
    council_state: CouncilState,
    reports: BTreeMap<PeerId, MemberReport>,
    /// Parts that their owners never manage to start.
    stuck: Vec<PartId>,
}

impl Harness {
    fn of(members: u8, experts: u32, shards: u32) -> Self {
        let councils = (experts / 512).max(1) as u16;
        let layout = Layout {
            parts: experts + shards,
            councils: councils.into(),
            shards_from: experts,
            expert_bytes: 2000,
            memory_bytes: (100, 10),
            is_imported: false,
        };
        let report = |number: u8| MemberReport {
            writable: true,
            has_room: true,
            open: true,
            site: number.into(),
            ..MemberReport::default()
        };
        Self::laid_out(layout, 0, (1..=members).map(|number| (peer(number), report(number))).collect())
    }

    fn laid_out(layout: Layout, council: u16, reports: BTreeMap<PeerId, MemberReport>) -> Self {
        Self {
            scheduler: Scheduler::new(layout, council, peer(1), 0),
            council_state: CouncilState::new(
                FoundingKey::founding(&Identity::from_seed([9; 32])).found(council, layout.councils, peer(1)),
                0,
                layout.parts_of(council),
            ),
            stuck: Vec::new(),
            reports,
        }
    }

    fn owned(&self, by: PeerId) -> Vec<(PartId, u32)> {
        let records = self
            .council_state
            .records
            .iter()
            .filter(|(_, record)| record.owner.is_some_and(|owner| owner.peer == by));
        records.map(|(&part, record)| (part, record.epoch)).collect()
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / TICK.as_millis() {
            self.scheduler.tick(1);
            for (&peer, report) in &self.reports {
                self.scheduler.enrol(peer);
                let mut running = self.owned(peer);
                running.retain(|(part, _)| !self.stuck.contains(part));
                self.scheduler.on_report(peer, MemberReport { running, ..report.clone() });
            }
            self.scheduler.observe(&Configuration::of_founder(peer(1)), &self.council_state);
            let mut commands = self.scheduler.plan_owners(&self.council_state);
            for &peer in self.reports.keys() {
                let mut released = self.owned(peer);
                released.retain(|&(part, _)| self.scheduler.owners.is_moving(part));
                commands.extend(self.scheduler.pass_on(
                    &self.council_state,
                    Owner { peer, life: 0 },
                    &released,
                ));
            }
            commands.into_iter().for_each(|command| self.council_state.execute(command, &mut Vec::new()));
        }
    }

    fn partners_of_first(&self) -> Vec<PeerId> {
        let members = &self.scheduler.members;
        Ring::of(members, self.scheduler.layout, 0).partners(
            peer(1),
            &self.reports[&peer(1)],
            members.all[&peer(1)].began_ms,
        )
    }

    /// Each member's experts, or its shards.
    fn counts(&self, is_shard: bool) -> Vec<usize> {
        let count = |&peer| {
            self.owned(peer)
                .iter()
                .filter(|&&(part, _)| self.scheduler.layout.is_shard(part) == is_shard)
                .count()
        };
        self.reports.keys().map(count).collect()
    }
}

const A_WHILE: Duration = Duration::from_secs(10);

#[test]
fn as_many_experts_as_hosts_is_one_each_whatever_the_shards() {
    let mut harness = Harness::of(16, 16, 40);
    harness.run(A_WHILE);
    assert_eq!(harness.counts(false), [1; 16]);
    assert!(harness.counts(true).iter().all(|count| (2..=3).contains(count)));
}

#[test]
fn shards_go_to_open_hosts_with_fast_links_and_not_to_the_leader() {
    let mut harness = Harness::of(6, 12, 2);
    for (number, open, up_bytes_per_s) in
        [(1, true, 6_000_000), (2, false, 6_000_000), (3, true, 5_000_000), (4, true, 3_000_000)]
    {
        harness
            .reports
            .entry(peer(number))
            .and_modify(|report| (report.open, report.capacity.up_bytes_per_s) = (open, up_bytes_per_s));
    }
    harness.run(A_WHILE);
    assert_eq!(harness.counts(true), [0, 0, 1, 1, 0, 0]);
}

#[test]
fn only_a_dead_hosts_parts_move_and_then_all_is_still() {
    let mut harness = Harness::of(7, 42, 0);
    harness.run(A_WHILE);
    harness.reports.remove(&peer(4));
    harness.run(MEMBER_DEAD - TICK);
    assert_eq!(harness.owned(peer(4)).len(), 6);

    harness.run(30 * A_WHILE);
    assert_eq!(harness.counts(false), [7; 6]);
    assert_eq!(harness.council_state.records.values().map(|record| record.epoch).sum::<u32>(), 42 + 6);
}

#[test]
fn no_host_gets_more_than_its_limit_even_if_parts_go_without() {
    let mut harness = Harness::of(3, 12, 0);
    harness.reports.values_mut().for_each(|report| report.parts_max = Some(3));
    harness.run(A_WHILE);
    assert_eq!(harness.counts(false), [3; 3]);
    assert!(!harness.scheduler.owners.is_settled());
}

#[test]
fn one_copy_leaves_its_owners_crowd_unless_hardly_anyone_is_outside_it_or_it_would_share_an_address() {
    let partners = |outsiders: &[u8], site_of_sixth| {
        let mut harness = Harness::of(8, 8, 0);
        harness.reports.entry(peer(6)).and_modify(|report| report.site = site_of_sixth);
        for &number in outsiders {
            harness
                .reports
                .entry(peer(number))
                .and_modify(|report| report.clock_ms = u64::MAX >> (8 - number));
        }
        harness.run(A_WHILE);
        harness.partners_of_first()
    };
    assert_eq!(partners(&[6, 8], 6), [2, 6, 3, 4, 5, 7, 8].map(peer));
    assert_eq!(partners(&[6, 8], 1), [2, 8, 3, 4, 5, 7, 6].map(peer));
    assert_eq!(partners(&[3, 8], 6), [2, 3, 4, 5, 6, 7, 8].map(peer));
    assert_eq!(partners(&[6], 6), [2, 3, 4, 5, 6, 7, 8].map(peer));
}

#[test]
fn a_parts_copies_are_not_all_on_fast_links_nor_behind_routers_nor_in_one_block() {
    let mut harness = Harness::of(8, 8, 0);
    for (number, report) in (1..).zip(harness.reports.values_mut()) {
        let mbps = if [5, 6].contains(&number) { 24.0 } else { 480.0 };
        report.capacity = capacity::capacity(mbps, mbps, mbps);
        (report.open, report.block) = (number >= 7, (number >= 7).into());
    }
    harness.run(A_WHILE);
    assert_eq!(harness.partners_of_first(), [2, 7, 5, 3, 4, 6, 8].map(peer));
}

#[test]
fn copies_go_to_other_addresses_first_and_never_to_a_full_disk() {
    let mut harness = Harness::of(7, 7, 0);
    for (number, site) in [(2, 1), (4, 3)] {
        harness.reports.entry(peer(number)).and_modify(|report| report.site = site);
    }
    harness.reports.entry(peer(5)).and_modify(|report| report.writable = false);
    harness.run(A_WHILE);
    assert_eq!(harness.partners_of_first(), [3, 6, 7, 2, 4].map(peer));
}

#[test]
fn nodes_serve_fewer_councils_as_the_swarm_grows_whatever_they_serve_now() {
    // Of two councils, the first is first for the even ids.
    for (members, councils_each) in [(40, 2), (200, 1)] {
        let mut harness = Harness::of(members, 1024, 0);
        harness.reports.retain(|peer, _| peer.0[0] % 2 == 0);
        harness.reports.values_mut().for_each(|report| report.councils_served = 2);
        harness.run(A_WHILE);
        assert_eq!(harness.scheduler.councils_each, Some(councils_each));
    }
}

#[test]
fn one_straggler_does_not_make_members_drop_a_council_whose_parts_they_have() {
    let mut harness = Harness::of(1, 5120, 0);
    let home = MemberReport { councils_served: 5, ..harness.reports[&peer(1)].clone() };
    // The first of the ten councils comes first for an id that begins with two zeros.
    let homes = (0..=u8::MAX).map(|third| PeerId(std::array::from_fn(|at| if at == 2 { third } else { 0 })));
    harness.reports.clear();
    let councils_each = [15, 19, 20, 26].map(|count| {
        harness.reports.extend(homes.clone().take(count).map(|peer| (peer, home.clone())));
        harness.run(2 * A_WHILE);
        harness.scheduler.councils_each.unwrap()
    });
    assert_eq!(councils_each, [5, 5, 5, 3]);
}

impl Harness {
    /// Busy links of so many Mbps.
    fn set_links(&mut self, links: &[f64]) {
        for (report, &mbps) in self.reports.values_mut().zip(links) {
            report.is_slow = mbps < 2.4;
            report.capacity = Capacity { is_busy: true, ..capacity::capacity(mbps, mbps, f64::MAX) };
        }
    }
}

#[test]
fn shards_leave_slow_links_once_links_are_rated_and_stay_for_small_differences() {
    let mut harness = Harness::of(4, 4, 20);
    harness.set_links(&[27.0, 29.0, 31.0, 27.0]);
    harness.run(A_WHILE);
    let before = harness.counts(true);
    harness.set_links(&[31.0, 27.0, 27.0, 31.0]);
    harness.run(A_WHILE);
    assert_eq!(harness.counts(true), before);

    harness.set_links(&[31.0, 9.0, 27.0, 31.0]);
    harness.run(A_WHILE);
    assert_eq!((harness.counts(true)[1], harness.counts(false)), (0, vec![1; 4]));
}

#[test]
fn a_dead_hosts_expert_goes_to_the_fastest_link_though_the_slowest_has_fewer_shards() {
    let mut harness = Harness::of(4, 4, 20);
    harness.set_links(&[27.0, 9.0, 37.0, 27.0]);
    harness.run(A_WHILE);
    harness.reports.remove(&peer(4));
    harness.run(2 * A_WHILE);
    assert_eq!(harness.counts(false), [1, 1, 2]);
}

#[test]
fn copies_pass_over_a_slow_link() {
    let mut harness = Harness::of(6, 6, 0);
    harness.set_links(&[27.0, 5.0, 27.0, 27.0, 27.0, 48.0]);
    harness.reports.values_mut().for_each(|report| report.capacity = capacity::after_a_test(report.capacity));
    harness.run(A_WHILE);
    assert_eq!(harness.partners_of_first(), [3, 6, 4, 5, 2].map(peer));
}

impl Harness {
    fn offer(&mut self, offered_bytes: u64, must_shed: bool, can_displace: bool) {
        let room = Room { expected_bytes: 1000, offered_bytes, must_shed, can_displace };
        self.reports.values_mut().for_each(|report| report.room = Some(room));
        self.run(3 * A_WHILE);
    }

    /// The experts and the shards that have live owners.
    fn totals(&self) -> [usize; 2] {
        [false, true].map(|is_shard| self.counts(is_shard).iter().sum())
    }
}

#[test]
fn a_dead_hosts_shard_displaces_an_expert_but_not_on_a_host_that_has_too_much_already() {
    let mut harness = Harness::of(3, 6, 3);
    harness.offer(1000, false, true);
    harness.reports.remove(&peer(3));
    harness.offer(210, false, false);
    assert_eq!(harness.totals(), [4, 2]);
    harness.offer(210, false, true);
    assert_eq!(harness.totals(), [4, 3]);
    harness.offer(210, true, false);
    assert_eq!((harness.totals(), harness.scheduler.owners.unplaced()), ([3, 3], 3));
}

#[test]
fn shards_find_hosts_though_another_councils_experts_have_filled_them_all() {
    let mut harness = Harness::of(3, 6, 3);
    harness.offer(0, false, true);
    assert_eq!(harness.totals(), [0, 3]);
}

#[test]
fn an_expert_that_its_owner_has_no_memory_to_start_is_taken_back() {
    let mut harness = Harness::of(1, 1, 2);
    harness.stuck.push(PartId(0));
    harness.offer(1000, false, true);
    harness.offer(50, true, false);
    assert_eq!((harness.totals(), harness.scheduler.owners.unplaced()), ([0, 2], 1));
}

#[test]
fn a_member_that_keeps_giving_its_parts_back_is_given_the_same_again() {
    let (mut harness, villain) = (Harness::of(16, 96, 0), peer(9));
    let mut visited = BTreeSet::new();
    for _ in 0..20 {
        for parts_max in [Some(0), None] {
            harness.reports.entry(villain).and_modify(|report| report.parts_max = parts_max);
            harness.run(Duration::from_secs(15));
        }
        let owned = harness.owned(villain);
        assert!(owned.len() >= 4, "a volunteer that comes and goes must still get work: {owned:?}");
        visited.extend(owned.into_iter().map(|(part, _)| part));
    }
    println!("it has had {} parts, of a share of 6", visited.len());
    assert!(visited.len() <= 2 * 6 + 4, "{visited:?}");
}

#[test]
fn starved_hosts_hand_their_parts_over_unless_most_are_starved() {
    for (starved, expected) in [(2, [6, 6, 0, 0]), (3, [3; 4])] {
        let mut harness = Harness::of(4, 12, 0);
        harness.run(A_WHILE);
        harness.reports.values_mut().rev().take(starved).for_each(|report| report.is_starved = true);
        harness.run(3 * A_WHILE);
        assert_eq!(harness.counts(false), expected);
    }
}

#[test]
fn a_slow_link_keeps_its_experts_but_is_given_only_those_that_nobody_else_has_room_for() {
    let rate = |harness: &mut Harness| harness.set_links(&[9.0, 9.0, 9.0, 2.0]);
    for (parts_max, expected) in [(None, [4, 4, 4, 0]), (Some(3), [3; 4])] {
        let mut harness = Harness::of(4, 12, 0);
        rate(&mut harness);
        harness.reports.values_mut().for_each(|report| report.parts_max = parts_max);
        harness.run(A_WHILE);
        assert_eq!(harness.counts(false), expected);
    }
    let mut harness = Harness::of(4, 12, 0);
    harness.run(A_WHILE);
    rate(&mut harness);
    harness.run(3 * A_WHILE);
    assert_eq!(harness.counts(false), [3; 4]);
}

#[test]
fn a_latecomer_gets_experts_of_every_layer() {
    let mut harness = Harness::of(4, 256, 0);
    let late = harness.reports.pop_last().unwrap();
    harness.run(A_WHILE);
    harness.reports.extend([late]);
    harness.run(3 * A_WHILE);
    let mut by_layer = [0; 4];
    harness.owned(peer(4)).iter().for_each(|(part, _)| by_layer[part.0 as usize / 64] += 1);
    assert!(by_layer.iter().all(|experts| (8..=24).contains(experts)), "{by_layer:?}");
}

/// It takes 3 s to fetch each, as a full-size expert does at 8 Mbps. See `journal/why-parts-move.md`.
#[test]
fn a_newcomer_is_given_no_more_experts_than_it_can_fetch_in_time() {
    let (mut swarm, newcomer) = (Harness::of(25, 512, 0), peer(26));
    swarm.run(Duration::from_secs(120));
    swarm.reports.insert(newcomer, MemberReport { site: 26, ..swarm.reports[&peer(1)].clone() });
    let (mut given, mut fetched) = (Vec::new(), 0);
    for tick in 1..=Duration::from_secs(180).as_millis() / TICK.as_millis() {
        swarm.run(TICK);
        let owned = Vec::from_iter(swarm.owned(newcomer).into_iter().map(|(part, _)| part));
        let taken = given.iter().find(|part| !owned.contains(part));
        assert!(taken.is_none(), "{taken:?} was taken from the newcomer");
        given.extend(Vec::from_iter(owned.into_iter().filter(|part| !given.contains(part))));
        fetched += usize::from(tick % (3000 / TICK.as_millis()) == 0 && fetched < given.len());
        swarm.stuck = given[fetched..].to_vec();
    }
    assert!(fetched >= 19, "it has only {fetched} experts");
}
