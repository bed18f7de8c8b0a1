//! IPv6, alone and beside IPv4. Every link here carries only 1,280 bytes.

use futures::future::{join, join_all};
use hivemesh_links::Families::{Both, Ipv4, Ipv6};
use hivemesh_links::Nat::{Open, PortRestricted, Symmetric};
use hivemesh_links::{Access, Families, Nat};
use hivemesh_net::Reachability;
use hivemesh_testbed::{Links, Machine, Testbed, run};

use crate::support::*;

type Home = (Families, Nat);

fn machine(bed: &Testbed, (families, nat): Home) -> Machine {
    let machine = bed.machine();
    machine.set_access(Access { families, nat, mtu: 1280, ..machine.access() });
    machine
}

/// Dials each member at the last of its addresses that this node can write to.
async fn dial(node: &Node, members: &[Node]) {
    for member in members {
        let theirs = member.machine.access().addresses(member.machine.host());
        let address = theirs
            .filter(|&address| node.machine.access().families.include(address))
            .last()
            .expect("they share a family");
        assert_eq!(node.net.dial(address, node.net.world().now() + s(10.0)).await, Ok(member.net.id()));
    }
}

async fn enter(bed: &Testbed, home: Home, members: &[Node]) -> Node {
    let node = Node::boot(bed, machine(bed, home), |_| {});
    dial(&node, members).await;
    node
}

/// Two open nodes with both families, and two more that have met only those, and have each other's contact.
async fn two_homes(bed: &Testbed, one: Home, other: Home) -> (Vec<Node>, Node, Node) {
    let mut open = vec![enter(bed, (Both, Open), &[]).await];
    open.push(enter(bed, (Both, Open), &open).await);
    let (a, b) = join(enter(bed, one, &open), enter(bed, other, &open)).await;
    bed.sleep(s(15.0)).await;
    a.learn(&b);
    b.learn(&a);
    (open, a, b)
}

fn open_families(node: &Node) -> Vec<Families> {
    node.net.contact().open_addresses().map(|address| if address.is_ipv6() { Ipv6 } else { Ipv4 }).collect()
}

#[test]
fn any_two_homes_connect_and_do_so_directly_where_they_can() {
    let homes = [Ipv4, Both, Ipv6]
        .map(|families| [Open, PortRestricted, Symmetric].map(|nat| (families, nat)))
        .concat();
    for (&one, &other) in homes.iter().flat_map(|one| homes.iter().map(move |other| (one, other))) {
        run(1, |bed| async move {
            bed.set_links(Links::steady(200.0));
            let (_open, a, b) = two_homes(&bed, one, other).await;
            let foreseen = a.net.connectivity().needs_relay_to(b.net.connectivity());
            assert!(a.call(&b).await.is_ok(), "{one:?} to {other:?}");
            a.net.warm(b.net.id());
            // Long enough for every idle mapping to expire.
            bed.sleep(s(100.0)).await;
            let took = b.echo::<CALL>(&a, 20_000, 20_000, DEADLINE).await;
            assert!(took.is_ok_and(|took| took < s(0.7)), "{other:?} to {one:?}: {took:?}");

            let (families, nats) = ([one.0, other.0], [one.1, other.1]);
            let by_ipv4 = !families.contains(&Ipv6) && (nats.contains(&Open) || !nats.contains(&Symmetric));
            let needs_relay = !by_ipv4 && families.contains(&Ipv4);
            let relayed = [foreseen, a.net.is_relayed(b.net.id()), b.net.is_relayed(a.net.id())];
            assert_eq!(relayed, [needs_relay; 3], "{one:?} to {other:?}");
        });
    }
}

#[test]
fn a_new_client_with_one_family_calls_hosts_with_the_other_within_the_deadline() {
    for (own, theirs) in [(Ipv6, Ipv4), (Ipv4, Ipv6)] {
        run(2, |bed| async move {
            bed.set_links(Links::steady(200.0));
            let (open, a, b) = two_homes(&bed, (theirs, Open), (theirs, Symmetric)).await;
            let client =
                Node::boot(&bed, machine(&bed, (own, PortRestricted)), |config| config.listens = false);
            dial(&client, &open[..1]).await;
            [&a, &b].into_iter().for_each(|host| client.learn(host));
            let calls = join_all([&a, &b].map(|host| client.call(host))).await;
            assert!(calls.iter().all(Result::is_ok), "{own:?}: {calls:?}");
        });
    }
}

#[test]
fn a_swarm_with_no_ipv4_punches_its_firewalls() {
    run(3, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let founder = [enter(&bed, (Ipv6, Open), &[]).await];
        let [a, b] = [(); 2].map(|()| enter(&bed, (Ipv6, PortRestricted), &founder));
        let (a, b) = join(a, b).await;
        bed.sleep(s(10.0)).await;
        assert_eq!(founder[0].net.reachability(), Reachability::Open);
        assert_eq!(a.net.reachability(), Reachability::BehindNat { symmetric: false, relays: 1 });
        a.meet(std::slice::from_ref(&b)).await;
        assert!(!a.net.is_relayed(b.net.id()));
    });
}

#[test]
fn a_home_behind_a_carriers_nat_is_open_to_ipv6_and_keeps_relays_for_the_rest() {
    run(4, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let (open, old, _) = two_homes(&bed, (Ipv4, PortRestricted), (Ipv4, Open)).await;
        assert_eq!(open_families(&open[1]), [Ipv4, Ipv6], "it joined by IPv6, and has tested IPv4 too");
        let home = enter(&bed, (Both, Symmetric), &[]).await;
        home.machine.set_access(Access { ipv6_pinhole: true, ..home.machine.access() });
        dial(&home, &open).await;
        bed.sleep(s(15.0)).await;
        assert_eq!((home.net.reachability(), open_families(&home)), (Reachability::Open, vec![Ipv6]));
        old.learn(&home);
        assert!(old.call(&home).await.unwrap() < s(1.0));
        assert!(old.net.is_relayed(home.net.id()));
    });
}

#[test]
fn a_laptop_keeps_its_peers_on_every_kind_of_network_that_it_moves_to() {
    for theirs in [Ipv4, Both, Ipv6] {
        run(5, |bed| async move {
            bed.set_links(Links::steady(200.0));
            let (_open, laptop, peer) = two_homes(&bed, (Both, PortRestricted), (theirs, Symmetric)).await;
            for families in [Both, Ipv6, Ipv6, Ipv4, Ipv6, Both, Ipv4, Both] {
                laptop.machine.set_access(Access { families, ..laptop.machine.access() });
                laptop.machine.change_address();
                let moved = bed.now();
                while !matches!(join(laptop.call(&peer), peer.call(&laptop)).await, (Ok(_), Ok(_))) {
                    assert!(bed.now() < moved + s(12.0), "moved to {families:?}, with a peer on {theirs:?}");
                    bed.sleep(s(0.1)).await;
                }
                bed.sleep(s(40.0)).await;
            }
        });
    }
}
