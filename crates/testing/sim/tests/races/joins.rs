//! Newcomers that seeds have kept waiting. Here no fault excuses a miss.

use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_links::{Host, Nat};
use hivemesh_net::Reachability;
use hivemesh_scenario::{Action, DiskLeft};
use hivemesh_sim::{Extras, Simulation, events, small_text};
use hivemesh_world::Disk;

use crate::harness::{Harness, PART, race, race_in, scenario};

/// Three nodes that can relay, and three that need them to.
const HALF_BEHIND_ROUTERS: [&str; 2] = ["swarm.nodes=6", "links.nat={ open = 0.5, symmetric = 0.5 }"];

/// An expert whose owner has two relays, that owner, and the three nodes that might be those relays.
fn a_relayed_expert(swarm: &Harness) -> (PartId, Host, Vec<Host>) {
    let is_relayed = |host| {
        matches!(swarm.node(host).unwrap().net().reachability(), Reachability::BehindNat { relays: 2, .. })
    };
    let part = swarm.experts().into_iter().find(|&part| is_relayed(swarm.owner(part).unwrap())).unwrap();
    let mut open = swarm.nodes();
    open.retain(|&host| swarm.machine(host).access().nat == Nat::Open);
    assert_eq!(open.len(), 3);
    (part, swarm.owner(part).unwrap(), open)
}

#[test]
fn running_owners_answer_while_their_council_has_no_leader() {
    race(async |swarm| {
        swarm.kill_a_majority(&[swarm.owner(PART).unwrap()]);
        // Longer than a lease.
        swarm.stays_leaderless(40).await;
        let mut running = swarm.experts();
        running.retain(|&part| swarm.machine(swarm.owner(part).unwrap()).is_up());
        swarm.a_newcomer_reaches(&running, swarm.bystander(&[])).await;
    });
}

#[test]
fn the_last_node_that_runs_still_answers_for_its_parts() {
    race(async |swarm| {
        let (owner, mut others) = (swarm.owner(PART).unwrap(), swarm.nodes());
        others.retain(|&host| host != owner);
        swarm.kill(&others, DiskLeft::Own);
        swarm.stays_leaderless(60).await;
        swarm.a_newcomer_reaches(&[PART], owner).await;
    });
}

#[test]
fn a_node_that_has_restarted_lets_newcomers_in_while_it_is_still_reading_its_checkpoints() {
    race(async |swarm| {
        let holder = swarm.holders_of(PART)[1];
        swarm.kill(&[holder], DiskLeft::Own);
        swarm.machine(holder).disk().set_read_time(Duration::from_secs(2));
        swarm.restart(&[holder]);
        swarm.wait(7).await;
        swarm.a_newcomer_reaches(&[PART], holder).await;
        assert!(swarm.node(holder).is_none());
    });
}

#[test]
fn newcomers_reach_a_part_that_is_being_handed_over() {
    race(async |swarm| {
        for delay_ms in [0, 1500, 3000] {
            let owner = swarm.owner(PART).unwrap();
            swarm.node(owner).unwrap().custody().set_parts_max(Some(0));
            swarm.bed().sleep(Duration::from_millis(delay_ms)).await;
            assert_eq!(swarm.owner(PART), Some(owner));
            swarm.a_newcomer_reaches(&[PART], swarm.bystander(&[owner])).await;
            assert_ne!(swarm.owner(PART), Some(owner), "the part didn't move during the join");
            swarm.recovers().await;
        }
    });
}

#[test]
fn a_newcomer_gets_past_dead_replicas_of_a_record() {
    race_in(&["swarm.nodes=6"], async |swarm| {
        // A record has three replicas, and only two nodes are left.
        let owner = swarm.owner(PART).unwrap();
        let (bootstrap, mut others) = (swarm.bystander(&[owner]), swarm.nodes());
        others.retain(|host| ![owner, bootstrap].contains(host));
        swarm.kill(&others, DiskLeft::Own);
        swarm.a_newcomer_reaches(&[PART], bootstrap).await;
    });
}

#[test]
fn a_newcomer_gets_past_a_lease_that_its_owner_has_dropped() {
    race(async |swarm| {
        let owner = swarm.owner(PART).unwrap();
        let calendar_jumps = async {
            swarm.wait(1).await;
            swarm.machine(owner).set_clock(600.0, 0.0);
            swarm.until("the owner takes that for a sleep", 3, || !swarm.serves(owner, PART)).await;
        };
        let reached = swarm.parts_that_a_newcomer_reaches(swarm.bystander(&[owner]), calendar_jumps).await;
        assert!(reached.contains(&PART));
    });
}

#[test]
fn a_newcomer_wastes_no_call_on_an_earlier_owner() {
    race(async |swarm| {
        let dead = swarm.owner(PART).unwrap();
        swarm.kill(&[dead], DiskLeft::Own);
        swarm.until("an heir", 60, || swarm.owner(PART) != Some(dead)).await;
        let is_still_listed = async {
            swarm.wait(3).await;
            assert!(swarm.client().listed(PART).await.unwrap().contains(&swarm.id(dead)));
        };
        assert!(
            swarm.parts_that_a_newcomer_reaches(swarm.bystander(&[]), is_still_listed).await.contains(&PART)
        );
    });
}

#[test]
fn a_newcomer_reaches_an_owner_that_has_just_moved() {
    for moves in [1, 2] {
        race(async |swarm| {
            let owner = swarm.owner(PART).unwrap();
            let (bootstrap, listed) = (swarm.bystander(&[owner]), swarm.machine(owner).address());
            swarm.machine(bootstrap).change_address();
            for _ in 0..moves {
                swarm.machine(owner).change_address();
                swarm.bed().sleep(Duration::from_millis(800)).await;
            }
            assert_ne!(swarm.machine(owner).address(), listed);
            swarm.a_newcomer_reaches(&[PART], bootstrap).await;
        });
    }
}

#[test]
fn a_newcomer_reaches_an_owner_whose_relay_sleeps() {
    race_in(&HALF_BEHIND_ROUTERS, async |swarm| {
        let (part, owner, open) = a_relayed_expert(swarm);
        let newcomer = swarm.next_newcomer();
        let relays_sleep = async {
            let knows_the_owner =
                || swarm.net(newcomer).is_some_and(|net| net.contact_of(swarm.id(owner)).is_some());
            swarm.until("the newcomer knows the way", 8, knows_the_owner).await;
            open[1..].iter().for_each(|&host| swarm.apply(Action::Pause { host, freeze_clock: false }));
            swarm.bed().sleep(Duration::from_millis(2500)).await;
            open[1..].iter().for_each(|&host| swarm.apply(Action::Resume(host)));
        };
        assert!(swarm.parts_that_a_newcomer_reaches(open[0], relays_sleep).await.contains(&part));
    });
}

#[test]
fn a_newcomer_reaches_an_owner_whose_relay_dies_in_their_handshake() {
    // One of the three is the relay that the handshake goes through.
    for victim in 0..3 {
        race_in(&HALF_BEHIND_ROUTERS, async |swarm| {
            let (part, owner, open) = a_relayed_expert(swarm);
            let newcomer = swarm.next_newcomer();
            let a_relay_dies = async {
                swarm.machine(newcomer).set_nat(Nat::Symmetric);
                let has_shaken_hands =
                    || swarm.net(newcomer).is_some_and(|net| net.is_connected(swarm.id(owner)));
                swarm.until("the newcomer's half of the handshake is over", 8, has_shaken_hands).await;
                assert!(swarm.net(newcomer).unwrap().is_relayed(swarm.id(owner)));
                swarm.kill(&[open[victim]], DiskLeft::Own);
            };
            assert!(
                swarm
                    .parts_that_a_newcomer_reaches(open[(victim + 1) % 3], a_relay_dies)
                    .await
                    .contains(&part)
            );
        });
    }
}

#[test]
fn a_garbled_address_book_does_not_make_a_node_think_itself_reachable() {
    race_in(&["swarm.nodes=6", "links.nat={ open = 0.5, port_restricted = 0.5 }"], async |swarm| {
        let (_, host, _) = a_relayed_expert(swarm);
        swarm.kill(&[host], DiskLeft::Own);

        // One bit turns port 4000 into 4001, from which peers test whether strangers can reach a node.
        let disk = swarm.machine(host).disk();
        let mut book = disk.read("peers").await.unwrap().unwrap().to_vec();
        let ports: Vec<_> = (1..book.len()).filter(|&at| book[at - 1..=at] == [0xa0, 0x1f]).collect();
        assert!(ports.len() >= 3);
        ports.into_iter().for_each(|at| book[at - 1] ^= 1);
        disk.write("peers", book.into()).await.unwrap();

        swarm.restart(&[host]);
        swarm.recovers().await;
        assert!(matches!(
            swarm.net(host).unwrap().reachability(),
            Reachability::BehindNat { relays: 1.., .. }
        ));
        swarm.a_newcomer_reaches(&swarm.experts(), swarm.bystander(&[])).await;
    });
}

#[test]
fn a_node_with_a_corrupt_disk_and_a_dead_invite_gets_in_through_those_who_call_it() {
    race(async |swarm| {
        let host = swarm.owner(PART).unwrap();
        let inviter = swarm.bystander(&[host]);
        let dead_address = swarm.machine(inviter).address();
        swarm.machine(inviter).change_address();
        swarm.kill(&[host], DiskLeft::Own);
        swarm.apply(Action::CorruptDisk(host, 0));

        swarm.start(host, vec![(inviter, dead_address)]);
        swarm.wait(1).await;
        assert!(swarm.node(host).is_none(), "it should have lost its run file");
        swarm.recovers().await;
    });
}

/// This one is run by the nemesis, which once had two such newcomers invite each other.
#[test]
fn a_crowd_that_comes_during_a_blackout_gets_in() {
    let faults = r#"faults=[
        { at_s = 20, kind = "power_loss", restart_after_s = 40 },
        { at_s = 25, kind = "crowd", nodes = 3, spread_s = 20 },
    ]"#;
    let scenario = scenario(&["swarm.nodes=6", "train_s=80", faults]);
    let outcome = Simulation { scenario, text: small_text(), drawn: Some(Extras::default()) }.run();
    assert!(outcome.passed(), "{outcome}");

    let in_the_blackout = |line: &&serde_json::Value| (21.0..59.0).contains(&line["t"].as_f64().unwrap());
    let faults = events(&outcome.record, "fault");
    assert_eq!(faults.iter().filter(in_the_blackout).filter(|line| line["kind"] == "up").count(), 3);
}

/// See `journal/outside-check-of-witnesses.md`.
#[test]
fn newcomers_reach_every_expert_during_a_rollback() {
    crate::harness::play(&["traffic.join_probe_every_s=30", "links.rtt_ms=[900, 1000]"], async |swarm| {
        let missed_by_newcomers = async || {
            let missed = async |after_s| {
                swarm.wait(after_s).await;
                let reached = swarm.parts_that_a_newcomer_reaches(swarm.bystander(&[]), async {}).await;
                swarm.experts().len() - reached.len()
            };
            futures::future::join_all((0..20).map(missed)).await.into_iter().sum::<usize>()
        };
        let ((probe, guest), organiser) = (swarm.organiser_probe(), swarm.organiser());
        let snapshot = swarm.machine(probe).run(guest.take_snapshot(organiser)).await.unwrap().unwrap().id;
        assert_eq!(missed_by_newcomers().await, 0);
        let mut missed = [0; 3];
        for missed in &mut missed {
            swarm.recovers().await;
            let rollback = swarm.machine(probe).run(guest.roll_back(organiser, snapshot, false));
            let (outcome, count) = futures::future::join(rollback, missed_by_newcomers()).await;
            outcome.unwrap().unwrap();
            *missed = count;
        }
        assert_eq!(missed, [0; 3], "joins are late during a rollback");
    });
}
