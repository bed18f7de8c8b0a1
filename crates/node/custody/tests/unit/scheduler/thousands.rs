//! One of sixteen councils in a swarm of thousands, where every host costs each trainer a flow.

use hivemesh_ids::Councils;

use super::*;

/// It has 70 shards, and its share of the hosts is 64.
fn council(members: u8, group_size: u32) -> Harness {
    let layout = Layout {
        parts: 4096 + 1120,
        councils: Councils { count: 16, group_size },
        shards_from: 4096,
        expert_bytes: 3_000_000,
        memory_bytes: (100, 10),
        is_imported: false,
    };
    let mut harness = Harness::laid_out(layout, 0, Harness::of(members, 1, 0).reports);
    harness.reports.values_mut().for_each(|report| report.councils_served = 1);
    harness.run(3 * A_WHILE);
    harness
}

fn hosts(harness: &Harness) -> Vec<PeerId> {
    assert!(harness.scheduler.owners.is_settled());
    harness.reports.keys().copied().filter(|&member| !harness.owned(member).is_empty()).collect()
}

#[test]
fn shards_spread_over_as_many_members_as_routers_allow_and_no_more() {
    for (members, group_size, wanted) in [(250, 4, 64), (250, 16, 64), (60, 8, 60)] {
        let harness = council(members, group_size);
        assert_eq!(hosts(&harness).len(), wanted, "among {members} with groups of {group_size}");
        assert!(harness.counts(true).into_iter().max() <= Some(3));
    }
}

#[test]
fn neither_deaths_nor_a_groups_move_add_to_the_hosts() {
    let mut harness = council(250, 4);
    let first = hosts(&harness);
    for host in &first[1..7] {
        harness.reports.remove(host);
    }
    let memory_for_a_shard =
        Room { offered_bytes: 50, expected_bytes: 50, must_shed: true, can_displace: false };
    harness.reports.entry(first[7]).and_modify(|report| report.room = Some(memory_for_a_shard));
    harness.run(MEMBER_DEAD + 6 * A_WHILE);
    assert_eq!((hosts(&harness).len(), harness.owned(first[7]).len()), (64, 0));
}

/// A council whose groups of 16 are saved, the owner of the first, and that group's other holders.
fn saved_council() -> (Harness, PeerId, Vec<PeerId>) {
    let mut harness = council(60, 16);
    harness.save_all();
    let record = &harness.council_state.records[&PartId(0)];
    let (owner, holders) = (record.owner.unwrap().peer, record.holders()[1..].to_vec());
    (harness, owner, holders)
}

/// Has the member offer memory for so many more experts than it has, or fewer.
fn offer(harness: &mut Harness, member: PeerId, experts: i64) {
    let layout = harness.scheduler.layout;
    let used: u64 = harness.owned(member).iter().map(|&(part, _)| layout.memory_bytes_of(part)).sum();
    let offered_bytes = used.saturating_add_signed(100 * experts);
    let room = Room { offered_bytes, expected_bytes: 1 << 20, must_shed: experts < 0, can_displace: false };
    harness.reports.entry(member).and_modify(|report| report.room = Some(room));
}

fn owners_of_first_group(harness: &Harness) -> BTreeSet<PeerId> {
    harness.council_state.records.range(..PartId(16)).map(|(_, record)| record.owner.unwrap().peer).collect()
}

#[test]
fn holders_that_have_room_for_only_some_of_a_dead_hosts_group_share_it_and_nobody_fetches() {
    let (mut harness, owner, holders) = saved_council();
    holders.iter().for_each(|&holder| offer(&mut harness, holder, 7));
    harness.reports.remove(&owner);
    while owners_of_first_group(&harness).contains(&owner) {
        harness.run(TICK);
    }
    assert_eq!(owners_of_first_group(&harness), BTreeSet::from_iter(holders));
}

#[test]
fn a_group_goes_to_another_holder_at_once_if_another_council_has_taken_its_heirs_memory() {
    let (mut harness, owner, holders) = saved_council();
    harness.stuck.extend((0..16).map(PartId));
    harness.reports.remove(&owner);
    harness.run(MEMBER_DEAD + A_WHILE);
    let heir = owners_of_first_group(&harness).pop_first().unwrap();
    assert!(holders.contains(&heir));

    offer(&mut harness, heir, -5);
    harness.run(2 * TICK);
    let next = Vec::from_iter(owners_of_first_group(&harness));
    assert!(matches!(next[..], [next] if next != heir && holders.contains(&next)), "{next:?}");
}
