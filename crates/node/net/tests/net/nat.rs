use futures::future::{join, join_all};
use hivemesh_links::Nat;
use hivemesh_net::Reachability;
use hivemesh_testbed::{Links, Testbed, run};

use crate::support::*;

const KINDS: [Nat; 3] = [Nat::Open, Nat::PortRestricted, Nat::Symmetric];

/// Three reachable nodes, and two more that have met only those, and have each other's contact.
async fn two_behind(bed: &Testbed, one: Nat, other: Nat) -> (Vec<Node>, Node, Node) {
    let open = nodes(bed, 3);
    open[0].meet(&open[1..]).await;
    let (a, b) = join(join_through(bed, one, &open), join_through(bed, other, &open)).await;
    bed.sleep(s(10.0)).await;
    a.learn(&b);
    b.learn(&a);
    (open, a, b)
}

/// How long until calls succeed both ways.
async fn time_to_heal(bed: &Testbed, a: &Node, b: &Node) -> std::time::Duration {
    let began = bed.now();
    while !matches!(join(a.call(b), b.call(a)).await, (Ok(_), Ok(_))) && bed.now() < began + s(60.0) {}
    bed.now() - began
}

#[test]
fn a_node_learns_its_public_address_and_its_kind_of_router() {
    run(1, |bed| async move {
        let (_open, restricted, symmetric) = two_behind(&bed, Nat::PortRestricted, Nat::Symmetric).await;
        assert_eq!(restricted.net.reachability(), Reachability::BehindNat { symmetric: false, relays: 2 });
        assert_eq!(symmetric.net.reachability(), Reachability::BehindNat { symmetric: true, relays: 2 });
        for node in [restricted, symmetric] {
            assert_eq!(node.net.contact().address().unwrap().ip(), node.machine.address().ip());
            assert!(!node.net.contact().is_open());
        }
    });
}

#[test]
fn any_two_routers_connect_and_stay_connected_directly_where_they_can() {
    for (one, other) in KINDS.into_iter().flat_map(|one| KINDS.map(|other| (one, other))) {
        run(2, |bed| async move {
            let (_open, a, b) = two_behind(&bed, one, other).await;
            a.net.warm(b.net.id());
            // Long enough for every idle mapping to expire.
            bed.sleep(s(100.0)).await;
            b.echo::<CALL>(&a, 20_000, 20_000, DEADLINE).await.unwrap();
            let unpunchable = [one, other].contains(&Nat::Symmetric) && ![one, other].contains(&Nat::Open);
            let relayed = (a.net.is_relayed(b.net.id()), b.net.is_relayed(a.net.id()));
            assert_eq!(relayed, (unpunchable, unpunchable), "{one:?} to {other:?}");
        });
    }
}

#[test]
fn a_new_client_behind_a_router_reaches_a_host_behind_another_in_one_relayed_handshake() {
    run(3, |bed| async move {
        bed.set_links(Links::steady(1000.0));
        let (_open, host, _) = two_behind(&bed, Nat::PortRestricted, Nat::Open).await;
        let machine = bed.machine();
        machine.set_nat(Nat::PortRestricted);
        let client = Node::boot(&bed, machine, |config| config.listens = false);
        client.learn(&host);
        assert!(client.call(&host).await.unwrap() < s(2.6), "three legs to connect, two to call");
    });
}

#[test]
fn a_change_of_address_heals_by_itself() {
    for (one, other) in KINDS.into_iter().flat_map(|one| KINDS.map(|other| (one, other))) {
        run(4, |bed| async move {
            bed.set_links(Links { rtt_ms: 100.0..=600.0, ..Links::HOME });
            let (open, a, b) = two_behind(&bed, one, other).await;
            a.meet(std::slice::from_ref(&b)).await;
            a.machine.change_address();
            let took = time_to_heal(&bed, &a, &b).await;
            assert!(took < s(12.0), "{one:?} moved away from {other:?}: {took:?}");

            bed.sleep(s(10.0)).await;
            assert_eq!(a.net.contact().address().unwrap().ip(), a.machine.address().ip());
            let newcomer = join_through(&bed, Nat::Open, &open[..1]).await;
            newcomer.meet(&[a]).await;
        });
    }
}

#[test]
fn a_relayed_connection_outlives_each_of_its_relays() {
    for survivor in 0..3 {
        run(5, |bed| async move {
            bed.set_links(Links { rtt_ms: 100.0..=600.0, ..Links::HOME });
            let (open, a, b) = two_behind(&bed, Nat::Symmetric, Nat::Symmetric).await;
            a.meet(std::slice::from_ref(&b)).await;
            for victim in [1, 2].map(|step| &open[(survivor + step) % 3]) {
                victim.machine.kill();
                let took = time_to_heal(&bed, &a, &b).await;
                assert!(took < s(8.0), "{took:?}");
                bed.sleep(s(15.0)).await;
            }
            assert_eq!(a.net.reachability(), Reachability::BehindNat { symmetric: true, relays: 1 });
        });
    }
}

#[test]
fn a_relay_keeps_to_its_budget_and_a_transfer_still_gets_through() {
    run(6, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let (open, a, b) = two_behind(&bed, Nat::Symmetric, Nat::Symmetric).await;
        open.iter().for_each(|relay| relay.machine.set_mbps(10.0, 50.0));
        let took = a.echo::<BULK>(&b, 6_000_000, 0, s(30.0)).await.unwrap();
        let relayed = open.iter().map(|relay| relay.machine.sent_bytes()).max().unwrap();
        assert!(relayed as f64 / took.as_secs_f64() < 0.45 * 1_250_000.0);
        assert!(a.machine.sent_bytes() < 9_000_000, "{} sent", a.machine.sent_bytes());
    });
}

/// A slow link that relays has too little left for its own experts' rows (journal/bugs/slow-relays.md).
#[test]
fn slow_links_leave_relaying_to_fast_ones_that_are_about_as_near() {
    let relayed_by_slow = |bed: Testbed| async move {
        bed.set_links(Links { rtt_ms: 200.0..=250.0, ..Links::steady(200.0) });
        let open = nodes(&bed, 4);
        let (slow, fast) = open.split_at(2);
        slow.iter().for_each(|node| node.machine.set_mbps(10.0, 10.0));
        fast.iter().for_each(|node| node.machine.set_mbps(50.0, 50.0));
        for (index, node) in open.iter().enumerate() {
            node.meet(&open[index + 1..]).await;
        }
        // Each learns how fast its link is.
        for pair in [slow, fast] {
            pair[0].echo::<BULK>(&pair[1], 20_000_000, 20_000_000, s(90.0)).await.unwrap();
        }
        let hidden = || join_through(&bed, Nat::Symmetric, &open);
        let (a, b) = join(hidden(), hidden()).await;
        bed.sleep(s(10.0)).await;
        a.learn(&b);

        let sent_by_slow = || slow.iter().map(|node| node.machine.sent_bytes()).sum::<u64>();
        // The first transfer gives them time to change relays.
        a.echo::<BULK>(&b, 10_000_000, 0, s(60.0)).await.unwrap();
        let before = sent_by_slow();
        a.echo::<BULK>(&b, 10_000_000, 0, s(60.0)).await.unwrap();
        sent_by_slow() - before
    };
    let bytes = Vec::from_iter((1..=6).map(|seed| run(seed, relayed_by_slow)));
    // They have a sixth of the capacity.
    assert!(bytes.iter().all(|&bytes| bytes < 2_500_000), "the slow links relayed {bytes:?} bytes of 10 MB");
}

#[test]
fn everyone_in_a_mixed_swarm_can_call_everyone() {
    run(7, |bed| async move {
        let swarm = neighbourhood(&bed, 20).await;
        let meetings = swarm.iter().enumerate().map(async |(index, node)| {
            node.meet(&[&swarm[..index], &swarm[index + 1..]].concat()).await;
        });
        join_all(meetings).await;
        assert!(swarm.iter().all(|node| node.net.peers().len() == 19));
    });
}

#[test]
fn a_routers_promise_to_forward_a_port_is_believed_only_once_it_is_kept() {
    run(8, |bed| async move {
        let (_open, node, _) = two_behind(&bed, Nat::PortRestricted, Nat::Open).await;
        node.net.set_forwarded(Some((node.machine.address().ip(), 9).into()));
        bed.sleep(s(10.0)).await;
        assert!(!node.net.contact().is_open() && node.net.contact().address().unwrap().port() != 9);

        node.machine.set_nat(Nat::Open);
        node.net.set_forwarded(Some(node.machine.address()));
        bed.sleep(s(10.0)).await;
        assert_eq!(node.net.reachability(), Reachability::Open);
        assert_eq!(node.net.contact().address(), Some(node.machine.address()));
    });
}

#[test]
fn a_host_whose_relays_have_all_just_died_is_reached_through_any_member_that_knows_it() {
    for nat in [Nat::PortRestricted, Nat::Symmetric] {
        run(9, |bed| async move {
            bed.set_links(Links::steady(400.0));
            let relays = nodes(&bed, 2);
            relays[0].meet(&relays[1..]).await;
            let host = join_through(&bed, nat, &relays).await;
            bed.sleep(s(10.0)).await;
            let trainer = join_through(&bed, Nat::Open, &relays).await;
            trainer.meet(std::slice::from_ref(&host)).await;
            let client = join_through(&bed, Nat::PortRestricted, std::slice::from_ref(&trainer)).await;
            bed.sleep(s(1.0)).await;
            client.learn(&host);
            relays.iter().for_each(|relay| relay.machine.kill());
            client.call(&host).await.unwrap();
        });
    }
}

/// If the dial got through only one relay, both ends know of no other. If through both, they may differ.
#[test]
fn a_handshake_outlives_the_relay_that_it_began_through() {
    for (victim, one_way) in [(0, false), (1, false), (0, true), (1, true)] {
        run(5, |bed| async move {
            bed.set_links(Links::steady(400.0));
            let relays = nodes(&bed, 2);
            relays[0].meet(&relays[1..]).await;
            let host = join_through(&bed, Nat::Symmetric, &relays).await;
            bed.sleep(s(10.0)).await;
            let client = join_through(&bed, Nat::Symmetric, &[]).await;
            if one_way {
                bed.block(&[&client.machine], &[&relays[1 - victim].machine]);
            }
            client.learn(&host);
            client.net.warm(host.net.id());
            bed.sleep(s(0.75)).await;
            bed.heal();
            while !client.net.is_connected(host.net.id()) {
                bed.sleep(s(0.01)).await;
            }
            relays[victim].machine.kill();
            client.echo::<CALL>(&host, 300, 300, s(5.0)).await.unwrap();
        });
    }
}

#[test]
fn two_nodes_that_move_at_once_find_each_other_through_a_client_of_both() {
    run(4, |bed| async move {
        bed.set_links(Links::steady(400.0));
        let (a, b) = pair(&bed);
        a.meet(std::slice::from_ref(&b)).await;
        let client = Node::boot(&bed, bed.machine(), |config| config.listens = false);
        let both = [a.clone(), b.clone()];
        client.meet(&both).await;
        let second_opinion = Node::boot(&bed, bed.machine(), |config| config.listens = false);
        second_opinion.meet(&both).await;
        bed.sleep(s(10.0)).await;

        both.iter().for_each(|node| node.machine.change_address());
        let (..) = join(a.call(&client), b.call(&client)).await;
        let took = time_to_heal(&bed, &a, &b).await;
        assert!(took < s(6.0), "{took:?}");
    });
}

#[test]
fn a_newcomer_with_an_outdated_contact_gets_the_new_one_from_its_first_peer() {
    run(4, |bed| async move {
        bed.set_links(Links::steady(400.0));
        let open = nodes(&bed, 3);
        open[0].meet(&open[1..]).await;
        bed.sleep(s(10.0)).await;
        let outdated = open[0].net.contact();
        open[0].machine.change_address();
        open[0].meet(&open[1..]).await;

        let newcomer = join_through(&bed, Nat::Open, &open[1..2]).await;
        assert!(newcomer.net.learn(outdated));
        newcomer.call(&open[0]).await.unwrap();
    });
}

#[test]
fn a_node_that_moves_twice_within_a_round_trip_ends_up_with_its_last_address() {
    for seed in 0..10 {
        run(seed, |bed| async move {
            bed.set_links(Links::steady(800.0));
            let swarm = nodes(&bed, 5);
            let (mover, others) = (&swarm[0], &swarm[1..]);
            mover.meet(others).await;
            let wander = async {
                for _ in 0..2 {
                    bed.sleep(s(0.1 + 0.05 * seed as f64)).await;
                    mover.machine.change_address();
                }
            };
            let chatter = join_all((0..20).map(async |turn| {
                bed.sleep(s(0.1) * turn).await;
                join_all(others.iter().map(|other| mover.call(other))).await
            }));
            join(wander, chatter).await;
            bed.sleep(s(5.0)).await;
            assert_eq!(mover.net.contact().address(), Some(mover.machine.address()), "seed {seed}");
        });
    }
}
