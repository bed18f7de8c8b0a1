//! A leader does the most lasting harm that it can before it is banned. The organiser must still be able to roll back,
//! and the run must then go on saving.

use hivemesh_ids::PartId;
use hivemesh_net::Identity;
use hivemesh_testbed::run;
use hivemesh_trust::Signers;

use super::claims::call;
use super::last_resort::{
    States, council_state, export, list, not_back, reader, remove, sign_rollback, spread_orders, usurp,
    with_snapshot,
};
use super::swarm::Swarm;
use crate::SnapshotId;
use crate::checkpoint::Copies;
use crate::directory::calendar::own_date_s;
use crate::snapshots::{Change, Target};
use crate::state_machine::{Command, PartRecord};
use crate::wire::{
    AskHeld, Assignment, Certify, List, Listed, PartTask, Poll, RaftCall, RaftCallReply, StoreCopies,
    StoreReply, TaskKind,
};

/// With no other order.
pub async fn roll_back(swarm: &mut Swarm, id: SnapshotId, states: &States) {
    sign_rollback(swarm, id, states);
    spread_orders(swarm);
    swarm.wait(120).await;
    assert_eq!(not_back(swarm), [], "a rollback doesn't bring these parts back");
    swarm.train(true);
    swarm.save_all(60).await;
}

fn assert_nobody_else_is_accused(swarm: &Swarm, liar: usize) {
    let accused = swarm.up().into_iter().flat_map(|node| swarm.life(node).net.world().take_suspicions());
    let honest = accused.filter(|one| swarm.index(one.suspect) != liar);
    assert_eq!(Vec::from_iter(honest.map(|one| one.evidence)), [""; 0]);
}

/// An owner vouches for its own checkpoint, so with the leader's voucher that makes the two that a search wants.
#[test]
fn a_leader_cannot_have_an_honest_owner_vouch_for_a_rollback_that_was_never_ordered() {
    run(420, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        let (liar, _usurper) = usurp(&swarm).await;
        swarm.wait(15).await;
        let has_no_replica = |node: usize| swarm.life(node).custody.status().replicas.is_empty();
        let part = swarm.parts().find(|&part| has_no_replica(swarm.owner(part))).unwrap();
        let (owner, epoch) = (swarm.owner(part), council_state(&swarm).records[&part].epoch);
        let (net, (offers, offered)) = (&swarm.life(liar).net, std::sync::mpsc::channel());
        net.serve(move |_, store: StoreCopies| {
            offers.send(store).unwrap();
            std::future::ready(StoreReply::Refused)
        });
        let tasks = vec![PartTask { part, epoch, rollback: u64::MAX, kind: TaskKind::Run, unsaved_s: 0 }];
        let others = swarm.voters().into_iter().take(4).map(|voter| swarm.life(voter).net.id());
        let (life, partners) = (swarm.life(owner).custody.life(), others.collect());
        let assignment = Some((u64::MAX, Assignment { life, tasks, partners, ..Assignment::default() }));
        let rank = swarm.life(liar).custody.member().context.directory.rank(0).unwrap();
        let poll = Poll {
            council: 0,
            rank,
            leader_certificate: None,
            echo: None,
            is_stalled: false,
            confirmed: None,
            assignment,
            contacts: Vec::new(),
        };
        call(&swarm, liar, owner, &poll).await;
        swarm.wait(25).await;

        let label_in = |store: &StoreCopies| {
            let mut checkpoints = store.offers.iter().map(|offer| &offer.copy.checkpoint);
            checkpoints.find(|one| one.part == part).map(|one| one.label)
        };
        let offers = offered.try_iter().filter_map(|store| Some((label_in(&store)?, store)));
        let (label, _) = offers.max_by_key(|(label, _)| (label.rollback, label.version)).unwrap();
        assert_eq!(label.rollback, 0);
        remove(&swarm, liar).await;

        roll_back(&mut swarm, id, &states).await;
        assert_nobody_else_is_accused(&swarm, liar);
    });
}

/// Whoever signs alone can rewrite the catalog, and so have holders drop every snapshot.
#[test]
fn a_leader_that_shrinks_the_council_of_a_large_swarm_does_not_come_to_sign_alone() {
    run(421, async |bed| {
        // Each of the twelve is a signer.
        let swarm = Swarm::invited(bed, 12, 28).await;
        let (liar, usurper) = usurp(&swarm).await;
        let (kept, id) = (swarm.voters(), |node| swarm.life(node).net.id());
        let leaver = swarm.life(kept[1]).custody.member();
        let has_three_voters = || swarm.life(kept[1]).custody.status().replicas[0].voters.len() == 3;
        for _ in 0..100 {
            if has_three_voters() {
                break;
            }
            let keep = async { usurper.keep_only(&[id(liar), id(kept[1]), id(kept[2])]) };
            swarm.machine(liar).run(keep).await;
            swarm.bed.sleep(std::time::Duration::from_millis(100)).await;
        }
        assert!(has_three_voters());
        let present = council_state(&swarm).authority.chain.signers().clone();
        let certify = |sole| {
            let signers = Signers { number: present.number + 1, sole, ..present.clone() };
            Certify { council: 0, generation: 0, signers }
        };
        leaver.preferences.lock().is_leaving = true;
        let asked = [Vec::new(), vec![id(liar)], present.peers.clone()].map(certify);
        let signed =
            futures::future::join_all(asked.iter().map(|one| call(&swarm, liar, kept[1], one))).await;
        assert_eq!(Vec::from_iter(signed.iter().map(Option::is_some)), [true, false, false]);
    });
}

/// Only the leader knows who is leaving, or slow to sign. See `journal/bugs/witnesses-of-a-liars-choice.md`.
#[test]
#[should_panic(expected = "the council has stopped")]
fn known_bug_a_council_outlives_a_leader_that_has_shrunk_its_witnesses() {
    run(421, async |bed| {
        let swarm = Swarm::invited(bed, 12, 28).await;
        let (liar, usurper) = usurp(&swarm).await;
        let mut to = Vec::from_iter(swarm.voters()[..2].iter().map(|&node| swarm.life(node).net.id()));
        to.sort();
        swarm.rest().await;
        // Its own planner would soon undo the change.
        for _ in 0..20 {
            let replica = swarm.life(liar).custody.member().memberships[0].replica();
            let list = replica.and_then(|replica| replica.council_state()).map(|state| state.witnesses);
            let Some(list) = list.filter(|list| list.present() != to) else { break };
            let step = Command::ChangeWitnesses { revision: list.revision(), to: to.clone() };
            swarm.machine(liar).run(usurper.propose(vec![step])).await;
            swarm.wait(1).await;
        }
        swarm.kill(&[liar]);
        swarm.train(true);
        swarm.wait(10).await;
        let saves = || Vec::from_iter(swarm.parts().map(|part| swarm.saved(part)));
        let before = saves();
        swarm.wait(180).await;
        assert!(saves().iter().zip(before).all(|(&now, before)| now > before), "the council has stopped");
    });
}

#[test]
fn a_voter_of_three_can_leave_just_as_newcomers_arrive() {
    for delay_s in 0..4 {
        run(422 + delay_s, async |bed| {
            let mut swarm = Swarm::invited(bed, 3, 12).await;
            let leaver = swarm.voters()[1 + delay_s as usize % 2];
            swarm.grow(4).await;
            swarm.wait(delay_s).await;
            assert_eq!(swarm.machine(leaver).run(swarm.life(leaver).custody.leave()).await, Some(true));
            swarm.kill(&[leaver]);
            swarm.save_all(60).await;
        });
    }
}

#[test]
fn a_leader_cannot_give_an_ordered_snapshot_a_false_date() {
    run(426, async |bed| {
        let swarm = Swarm::invited(bed, 16, 28).await;
        let (liar, _usurper) = usurp(&swarm).await;
        swarm.wait(15).await;
        let truth = call(&swarm, liar, liar, &List { council: 0, locate: None }).await.unwrap();
        for now_s in [truth.now_s - 3000, truth.now_s + 86_400] {
            let (summaries, rolled_back) = (truth.summaries.clone(), truth.rolled_back.clone());
            swarm.life(liar).net.serve(move |_, _: List| {
                let (summaries, rolled_back) = (summaries.clone(), rolled_back.clone());
                let (located, contacts) = Default::default();
                std::future::ready(Some(Listed {
                    since_s: truth.since_s,
                    now_s,
                    summaries,
                    located,
                    contacts,
                    rolled_back,
                }))
            });
            let told_s = list(&swarm).await.now_s;
            assert!(told_s.abs_diff(own_date_s(swarm.life(reader(&swarm)).net.world())) < 60, "{told_s}");
        }
    });
}

#[test]
fn a_rollback_follows_a_leader_that_has_run_up_the_epochs() {
    run(427, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        let (liar, usurper) = usurp(&swarm).await;
        let (part, epoch) = (PartId(0), council_state(&swarm).records[&PartId(0)].epoch);
        let commands =
            vec![Command::Unassign { parts: (epoch..epoch + 10_000).map(|epoch| (part, epoch)).collect() }];
        swarm.machine(liar).run(usurper.propose(commands)).await;
        assert!(council_state(&swarm).highest_epoch() >= epoch + 10_000);
        remove(&swarm, liar).await;
        // The council must restart too, and its epochs leap.
        let restarted = swarm.voters()[..6].to_vec();
        swarm.kill(&restarted);
        for node in restarted {
            swarm.restart(node).await;
        }
        roll_back(&mut swarm, id, &states).await;
        assert_nobody_else_is_accused(&swarm, liar);
    });
}

#[test]
fn a_rollback_ends_although_a_leader_has_named_holders_that_do_not_exist() {
    run(428, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        swarm.rest().await;
        let (liar, usurper) = usurp(&swarm).await;
        sign_rollback(&mut swarm, id, &states);
        let honest = swarm.up().into_iter().filter(|&node| node != liar);
        honest.for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));
        let labels = council_state(&swarm).catalog.snapshots[&id].labels.clone();
        let strand = labels.into_iter().map(|(part, label)| {
            let to = Target::Checkpoint(Copies { label, holders: vec![Identity::from_seed([1; 32]).id()] });
            Command::Snapshots(Change::RollBack { number: 1, snapshot: id, part, to })
        });
        let commands = [super::last_resort::first_order(id)].into_iter().chain(strand).collect();
        swarm.machine(liar).run(usurper.propose(commands)).await;
        remove(&swarm, liar).await;
        swarm.wait(30).await;
        roll_back(&mut swarm, id, &states).await;
    });
}

/// No voter is sure of its log, so only its mark can tell a false Raft snapshot. Returns the liar, which is then gone,
/// and how many have taken it.
async fn falsify_records(swarm: &mut Swarm, falsify: fn(&mut PartRecord)) -> (usize, usize) {
    let (liar, usurper) = usurp(swarm).await;
    let certificate = swarm.life(liar).custody.member().context.directory.leader_certificate(0).unwrap();
    swarm.life(liar).net.serve(async |_, _: RaftCall| RaftCallReply::default());
    let others: Vec<_> = swarm.up().into_iter().filter(|&node| node != liar).collect();
    swarm.kill(&others);
    for &node in &others {
        swarm.restart(node).await;
    }
    for _ in 0..6 {
        swarm.machine(liar).run(usurper.send_false_records(falsify, certificate.clone())).await;
        swarm.wait(1).await;
    }
    let is_misled = |&&node: &&usize| {
        let replica = swarm.life(node).custody.member().memberships[0].replica();
        replica.and_then(|one| one.council_state()).is_some_and(|state| {
            let mut falsified = state.records.clone();
            falsified.values_mut().for_each(falsify);
            falsified == state.records
        })
    };
    let misled = others.iter().filter(is_misled).count();
    swarm.kill(&[liar]);
    (liar, misled)
}

#[test]
fn no_voter_takes_on_trust_a_raft_snapshot_after_which_nothing_could_be_saved() {
    let lies: [fn(&mut PartRecord); 3] = [
        |record| record.epoch = u32::MAX,
        |record| record.rollback = u64::MAX,
        |record| record.saved.iter_mut().for_each(|saved| saved.label.version.generation = u32::MAX),
    ];
    for falsify in lies {
        run(429, async |bed| {
            let mut swarm = Swarm::invited(bed, 12, 12).await;
            let (liar, misled) = falsify_records(&mut swarm, falsify).await;
            assert_eq!(misled, 0);
            swarm.save_all(180).await;
            assert_nobody_else_is_accused(&swarm, liar);
        });
    }
}

#[test]
fn no_voter_takes_a_raft_snapshot_in_which_every_save_is_forgotten() {
    run(430, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        let falsify = |record: &mut PartRecord| {
            *record =
                PartRecord { epoch: 1 << 30, serial: u32::MAX, given_up: true, ..PartRecord::default() };
        };
        let (liar, misled) = falsify_records(&mut swarm, falsify).await;
        assert_eq!(misled, 0);
        swarm.wait(90).await;
        roll_back(&mut swarm, id, &states).await;
        swarm.save_all(60).await;
        assert_eq!(export(&swarm, id).await, Ok(states));
        assert_nobody_else_is_accused(&swarm, liar);
    });
}

#[test]
fn a_council_of_three_goes_on_when_a_voter_returns_far_behind_and_another_dies() {
    run(432, async |bed| {
        let mut swarm = Swarm::invited(bed, 3, 12).await;
        let voters = swarm.voters();
        swarm.isolate(&[voters[1]]);
        let id = swarm.config.retention.ordered_id(own_date_s(swarm.life(voters[0]).net.world()));
        swarm.orders.snapshot = Some(id);
        spread_orders(&swarm);
        swarm.wait(1800).await;
        swarm.kill(&[voters[2]]);
        swarm.bed.heal();
        swarm.grow(3).await;
        swarm.save_all(180).await;
    });
}

/// A council that is founded anew reads from the saves whether the standing rollback has been obeyed.
#[test]
fn a_leader_cannot_have_an_honest_owner_label_its_saves_as_from_before_a_rollback() {
    run(433, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        roll_back(&mut swarm, id, &states).await;
        let (liar, _usurper) = usurp(&swarm).await;
        swarm.wait(15).await;
        let has_no_replica = |node: usize| swarm.life(node).custody.status().replicas.is_empty();
        let part = swarm.parts().find(|&part| has_no_replica(swarm.owner(part))).unwrap();
        let (owner, epoch) = (swarm.owner(part), council_state(&swarm).records[&part].epoch);
        let tasks = vec![PartTask { part, epoch, rollback: 0, kind: TaskKind::Run, unsaved_s: 0 }];
        let member = swarm.life(owner).custody.member();
        let (life, partners) = (member.context.life, member.memberships[0].partners());
        let assignment = Some((u64::MAX, Assignment { life, tasks, partners, ..Assignment::default() }));
        let rank = member.context.directory.rank(0).unwrap();
        let poll = Poll {
            council: 0,
            rank,
            leader_certificate: None,
            echo: None,
            is_stalled: false,
            confirmed: None,
            assignment,
            contacts: Vec::new(),
        };
        call(&swarm, liar, owner, &poll).await;
        for _ in 0..2 {
            let before = swarm.saved(part);
            swarm.until("it is saved", 30, |swarm| swarm.saved(part) > before).await;
        }
        let label = council_state(&swarm).records[&part].saved.as_ref().unwrap().label;
        assert_eq!((label.version.epoch, label.rollback), (epoch, 1));
    });
}

/// The leader goes on listing copies that their holders no longer have, as it could after days without repair.
#[test]
fn a_leader_cannot_overstate_the_copies_of_a_snapshot() {
    run(434, async |bed| {
        let (swarm, id, _) = with_snapshot(bed).await;
        let (leader, node) = (swarm.voters()[0], reader(&swarm));
        let listed = async || {
            let list = swarm.machine(node).run(swarm.life(node).archive.checked_snapshots()).await;
            list.unwrap().unwrap().get(id).unwrap()
        };
        assert!(listed().await.is_complete() && listed().await.copies >= 5);
        let locate = council_state(&swarm).catalog.snapshots[&id].closed();
        let located = call(&swarm, node, leader, &List { council: 0, locate }).await.unwrap().located;
        let holders = located[0].1.iter().flat_map(|copies| &copies.holders).map(|&peer| swarm.index(peer));
        let holders: Vec<_> = holders.filter(|&holder| holder != leader).collect();
        let empty = |&holder: &usize| {
            swarm.life(holder).net.serve(|_, _: AskHeld| std::future::ready(Default::default()));
        };
        holders[1..].iter().for_each(empty);
        assert!(listed().await.copies <= 2, "the leader is believed");
        empty(&holders[0]);
        assert!(!listed().await.is_complete(), "the leader is believed");
    });
}
