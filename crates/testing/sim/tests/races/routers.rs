//! Swarms in which most pairs of members need a relay.

use hivemesh_links::Nat;

use crate::harness::{Harness, race_in};

const MOSTLY_SYMMETRIC: &str = "links.nat={ open = 0.25, symmetric = 0.75 }";

fn experts_behind_routers(swarm: &Harness) -> usize {
    let owners = swarm.experts().into_iter().map(|part| swarm.owner(part).unwrap());
    owners.filter(|&host| swarm.machine(host).access().nat != Nat::Open).count()
}

#[test]
fn no_expert_is_placed_where_most_callers_would_need_a_relay() {
    race_in(&[MOSTLY_SYMMETRIC], async |swarm| assert_eq!(experts_behind_routers(swarm), 0));
}

#[test]
fn members_that_reach_each_other_by_ipv6_host_their_share() {
    race_in(&[MOSTLY_SYMMETRIC, "links.ipv6={ beside_ipv4 = 1.0 }", "model.grid=[3, 4]"], async |swarm| {
        assert_eq!(experts_behind_routers(swarm), 9);
    });
}
