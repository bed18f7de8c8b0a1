//! Those who know the run's secret, against a relay. It passes packets on before anyone knows whose they are.

use futures::future::join_all;
use hivemesh_net::Reachability;
use hivemesh_run::Order;

use super::abuse::pose_as_unreachable;
use super::wire::*;
use super::*;

async fn add_hidden_host(swarm: &mut Swarm) {
    let machine = swarm.bed.machine();
    machine.set_nat(Nat::Symmetric);
    swarm.members.push(Member::start(machine, swarm.config(), |_| ()).await);
    swarm.bed.sleep(seconds(60)).await;
}

/// A banned member has each open member pass so many bytes to each of `peers`, so often, for ever.
async fn introduce(swarm: &Swarm, peers: Vec<PeerId>, bytes: usize, every: Duration) -> Machine {
    let (machine, net, tap) = swarm.endpoint(&swarm.personal_invite(), false);
    assert!(swarm.guest().await.1.give(&swarm.organiser, Order::Ban(net.id())).await > 0);
    machine.set_mbps(50.0, 50.0);
    let open = swarm.members.iter().filter(|member| member.node.net().reachability() == Reachability::Open);
    let relays: Vec<_> = open.map(|member| member.machine.address()).collect();
    let (secret, world) = (swarm.invite.net_secret(), net.world().clone());
    net.world().spawn(async move {
        loop {
            for &peer in &peers {
                let packet = wrap(&secret, INTRODUCE, peer, &vec![0; bytes]);
                relays.iter().for_each(|&relay| tap.send(relay, &packet));
            }
            world.sleep(every).await;
        }
    });
    machine
}

#[test]
fn a_banned_key_cannot_take_all_that_a_relay_passes_on() {
    run(seed(), |bed| async move {
        bed.set_links(Links::steady(100.0));
        let mut swarm = Swarm::of(&bed, 2, 16).await;
        add_hidden_host(&mut swarm).await;
        swarm.members.iter().for_each(|member| member.machine.set_mbps(10.0, 50.0));
        swarm.guests_nat = Nat::Symmetric;
        let (host, (_machine, guest)) = (&swarm.members[2], swarm.guest().await);
        let answered = async || {
            let mut count = 0;
            for _ in 0..20 {
                count +=
                    usize::from(guest.client.forward(host.experts()[0], &[0.5; 512 * WIDTH]).await.is_ok());
            }
            count
        };
        assert_eq!(answered().await, 20, "before the attack");
        assert!(guest.net.is_relayed(host.id()));
        let _flooder = introduce(&swarm, vec![host.id(); 20], 200, Duration::from_millis(2)).await;
        bed.sleep(seconds(2)).await;
        let count = answered().await;
        assert!(count >= 19, "{count} of 20 calls through the relay were answered");
    });
}

#[test]
fn neither_a_banned_key_nor_one_members_pure_clients_can_take_all_of_a_relays_places() {
    for they_ask in [false, true] {
        run(seed(), |bed| async move {
            bed.set_links(Links::steady(100.0));
            let mut swarm = Swarm::of(&bed, 2, 16).await;
            let invite = swarm.personal_invite();
            let peers: Vec<_> = (0..70).map(|_| swarm.endpoint(&invite, true)).collect();
            for (_, net, tap) in &peers {
                if they_ask {
                    pose_as_unreachable(tap);
                }
                join_all(swarm.members.iter().map(|member| call(net, member.id(), &AskDate))).await;
                swarm.members.iter().for_each(|member| net.warm(member.id()));
            }
            let named = peers.iter().map(|(_, net, _)| net.id()).filter(|_| !they_ask);
            let _introducer = introduce(&swarm, named.collect(), 1, seconds(1)).await;
            bed.sleep(seconds(10)).await;
            add_hidden_host(&mut swarm).await;
            let reachability = swarm.members[2].node.net().reachability();
            assert!(matches!(reachability, Reachability::BehindNat { relays: 2, .. }), "{reachability:?}");
        });
    }
}

#[test]
fn nearly_all_newcomers_reach_a_host_whose_relay_is_overloaded() {
    let late = late_joins_through_an_overloaded_relay(seed());
    assert!(late <= 3, "{late} of 60 joins were late");
}

/// About one join in 200 is late. See `journal/bugs/joins-through-a-full-relay.md`.
#[test]
#[should_panic(expected = "joins were late")]
fn known_bug_newcomers_reach_a_host_whose_relay_is_overloaded() {
    for seed in seed()..seed() + 20 {
        let late = late_joins_through_an_overloaded_relay(seed);
        assert!(late == 0, "{late} of 60 joins were late");
    }
}

/// Callers offer the only relay several times what it passes on.
fn late_joins_through_an_overloaded_relay(seed: u64) -> usize {
    run(seed, |bed| async move {
        let mut swarm = Swarm::of(&bed, 1, 8).await;
        swarm.members[0].machine.set_mbps(10.0, 10.0);
        for _ in 0..3 {
            add_hidden_host(&mut swarm).await;
        }
        // As if its memory were full.
        swarm.members[0].node.custody().set_parts_max(Some(0));
        bed.sleep(seconds(90)).await;
        swarm.guests_nat = Nat::Symmetric;
        let experts = Vec::from_iter(swarm.members[1..].iter().flat_map(Member::experts));
        assert!(swarm.a_newcomer_reaches(experts[0]).await, "the relay is still idle");

        for &part in experts.iter().cycle().take(60) {
            let client = swarm.guest().await.1.client;
            client.world().clone().spawn(async move {
                loop {
                    let caller = client.clone();
                    client
                        .world()
                        .spawn(async move { drop(caller.forward(part, &vec![0.5; 300 * WIDTH]).await) });
                    client.world().sleep(seconds(1)).await;
                }
            });
        }
        let join = async |(index, &part): (u64, &PartId)| {
            bed.sleep(seconds(10 + index)).await;
            swarm.a_newcomer_reaches(part).await
        };
        let joins = futures::future::join_all((0..60).zip(experts.iter().cycle()).map(join)).await;
        joins.iter().filter(|&&in_time| !in_time).count()
    })
}
