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
