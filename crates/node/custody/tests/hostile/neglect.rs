//! A leader lets its council's snapshots go untaken, or says that they are in another state than they are.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};

use super::claims::call;
use super::last_acts::roll_back;
use super::last_resort::{States, export, list, order_snapshot, reader, with_snapshot};
use super::swarm::Swarm;
use crate::directory::calendar::own_date_s;
use crate::replica::Replica;
use crate::snapshots::Change;
use crate::state_machine::Command;
use crate::wire::{AskContents, AskHeld, Contents, Held, List, Second};
use crate::{SnapshotId, Tier};

#[test]
fn a_snapshot_is_taken_although_its_leader_neglects_it() {
    [false, true].into_iter().for_each(neglect_a_snapshot);
}

fn neglect_a_snapshot(has_begun: bool) {
    run(451, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let replica = swarm.life(swarm.voters()[0]).custody.member().memberships[0].replica().unwrap();
        let id = order_snapshot(&mut swarm).await;
        while has_begun && replica.contents().unwrap().is_full.is_empty() {
            swarm.bed.sleep(Duration::from_millis(10)).await;
        }
        let _neglect = replica.change_no_snapshots();
        swarm.wait(60).await;
        assert_eq!(list(&swarm).await.get(id).map(|one| one.is_complete()), has_begun.then_some(false));
        swarm.wait(540).await;
        assert!(list(&swarm).await.get(id).is_some_and(|one| one.is_complete()), "the snapshot has holes");
        assert!(swarm.up().into_iter().all(|node| swarm.life(node).net.world().take_suspicions().is_empty()));
    });
}

#[test]
fn an_honest_leader_stays_though_a_snapshot_has_no_room_or_a_parts_holders_are_away() {
    for is_full in [true, false] {
        run(455, async |bed| {
            let mut swarm = Swarm::invited(bed, 18, 18).await;
            swarm.rest().await;
            let voters = swarm.voters();
            if is_full {
                swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(Some(0)));
            } else {
                let seats = |holders: &Vec<usize>| holders.iter().filter(|one| voters.contains(one)).count();
                let all = swarm.parts().take(16).map(|part| swarm.holders(part));
                swarm.kill(&all.filter(|holders| !holders.contains(&voters[0])).min_by_key(seats).unwrap());
            }
            swarm.wait(30).await;
            let (leader, id) = (swarm.voters()[0], order_snapshot(&mut swarm).await);
            for _ in 0..8 {
                swarm.wait(30).await;
                assert_eq!(swarm.voters()[0], leader);
            }
            assert!(!list(&swarm).await.get(id).unwrap().is_complete());
        });
    }
}

#[test]
fn a_leader_cannot_spoil_a_snapshot_by_declaring_a_doubt() {
    run(456, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let (liar, replica) = leader_of(&swarm, 0);
        let id = order_snapshot(&mut swarm).await;
        let neglect = replica.change_no_snapshots();
        swarm.wait(5).await;
        swarm.machine(liar).run(replica.propose(vec![Command::Doubt { epoch: 1000 }])).await;
        drop(neglect);
        swarm.wait(300).await;
        assert!(list(&swarm).await.get(id).is_some_and(|one| one.is_complete()), "the snapshot has holes");
    });
}

/// A run of two councils, whose newest snapshot is complete and expires in 80 s.
async fn two_councils(bed: Testbed) -> (Swarm, SnapshotId, States) {
    let mut swarm = Swarm::new(bed, 12);
    (swarm.invite_only, swarm.config.councils) = (true, 2);
    swarm.config.retention.tiers = vec![Tier { every_s: 120, keep_s: 120 }];
    swarm.grow(16).await;
    swarm.serve_all(60).await;
    swarm.train(true);
    swarm.wait(60).await;
    swarm.rest().await;
    swarm.wait(160 - list(&swarm).await.now_s % 120).await;
    let id = list(&swarm).await.snapshots.last().unwrap().id;
    let states = export(&swarm, id).await.unwrap();
    (swarm, id, states)
}

pub fn leader_of(swarm: &Swarm, council: u16) -> (usize, Arc<Replica>) {
    let (node, _) = swarm.leaders().into_iter().find(|(_, one)| one.council == council).unwrap();
    (node, swarm.life(node).custody.member().memberships[usize::from(council)].replica().unwrap())
}

#[test]
fn a_leader_that_takes_no_snapshots_cannot_have_another_council_drop_the_last_complete_one() {
    run(452, async |bed| {
        let (mut swarm, id, states) = two_councils(bed).await;
        let (liar, replica) = leader_of(&swarm, 1);
        let _neglect = replica.change_no_snapshots();
        let (net, config, orders) = (&swarm.life(liar).net, swarm.config.clone(), swarm.orders);
        let member = swarm.life(liar).custody.member();
        net.serve(move |_, list: List| {
            let (replica, config) = (member.memberships[usize::from(list.council)].replica(), config.clone());
            async move {
                let mut listed = replica?.list_snapshots(&config, orders, list).await?;
                listed.summaries.iter_mut().for_each(|summary| summary.parts = 0);
                Some(listed)
            }
        });
        net.serve(|_, _: AskContents| std::future::ready(Some(Contents::default())));
        swarm.wait(200).await;
        assert_eq!(leader_of(&swarm, 1).0, liar);
        assert!(export(&swarm, id).await == Ok(states.clone()), "no snapshot is complete");
        // As after a ban.
        swarm.kill(&[liar]);
        roll_back(&mut swarm, id, &states).await;
        swarm.wait(120).await;
        let newest = list(&swarm).await.snapshots.into_iter().rfind(|one| one.is_complete());
        assert!(newest.unwrap().id > id);
    });
}

/// A later one is full in the leader's own council, and in no other.
#[test]
fn no_replica_seconds_the_end_of_the_last_snapshot_that_every_council_has_filled() {
    run(454, async |bed| {
        let (swarm, id, _) = two_councils(bed).await;
        let neglect = leader_of(&swarm, 1).1.change_no_snapshots();
        swarm.wait(130).await;
        let (liar, replica) = leader_of(&swarm, 0);
        assert!(replica.contents().unwrap().is_full.range(id..).filter(|(_, is_full)| **is_full).count() > 1);
        for peer in replica.status().voters.into_iter().filter(|&peer| swarm.index(peer) != liar) {
            for _ in 0..2 {
                let now_s = own_date_s(swarm.life(liar).net.world());
                let proposals = vec![Change::Expire(id).into()];
                let asked = Second { council: 0, generation: 0, now_s, proposals, contacts: Vec::new() };
                let seconded = call(&swarm, liar, swarm.index(peer), &asked).await.unwrap();
                assert!(seconded.places.is_empty(), "it is seconded");
            }
        }
        drop(neglect);
        swarm.wait(60).await;
        assert_eq!(list(&swarm).await.get(id), None);
    });
}

/// The leader goes on listing copies that their holders no longer have, and a later snapshot is sound.
#[test]
fn a_leader_cannot_overstate_the_copies_of_an_older_snapshot() {
    run(453, async |bed| {
        let (mut swarm, older, _) = with_snapshot(bed).await;
        let newer = order_snapshot(&mut swarm).await;
        swarm.wait(40).await;
        for node in swarm.up() {
            swarm.life(node).net.serve(move |_, mut asked: AskHeld| {
                asked.items.retain(|item| item.id != older);
                let mut held = Held::default();
                held.holdings.items.extend(asked.items);
                std::future::ready(held)
            });
        }
        let node = reader(&swarm);
        let list = swarm.machine(node).run(swarm.life(node).archive.checked_snapshots()).await;
        let is_complete = |id| list.clone().unwrap().unwrap().get(id).unwrap().is_complete();
        assert!(is_complete(newer));
        assert!(!is_complete(older), "the leader is believed");
    });
}

/// It has stepped down for want of a quorum, and keeps asking for votes in the term that it led.
#[test]
fn nobody_gives_notice_to_a_leader_that_has_stopped_leading() {
    run(458, async |bed| {
        let swarm = Swarm::training(bed, 9, 18).await;
        swarm.kill(&swarm.voters()[4..]);
        swarm.wait(600).await;
        assert!(swarm.leaders().is_empty());
        for node in swarm.up() {
            let replica = swarm.life(node).custody.member().memberships[0].replica().unwrap();
            assert_eq!(replica.notices_heeded(), 0);
        }
    });
}

/// The reader asks only five holders, as it asks 256 of a large swarm's. The leader goes on listing one part that none has.
#[test]
fn a_leader_cannot_hide_one_lost_part_of_a_snapshot_in_a_large_swarm() {
    run(459, async |bed| {
        let (swarm, id, _) = with_snapshot(bed).await;
        for node in swarm.up() {
            swarm.life(node).net.serve(move |_, asked: AskHeld| {
                let mut held = Held::default();
                held.holdings.items.extend(asked.items.into_iter().filter(|item| item.part != PartId(0)));
                std::future::ready(held)
            });
        }
        let (node, listed) = (reader(&swarm), list(&swarm).await.get(id).unwrap());
        let is_complete = async |holders_max| {
            let check = swarm.life(node).archive.check_sample(listed, holders_max);
            swarm.machine(node).run(check).await.unwrap().unwrap().is_complete()
        };
        assert!(!is_complete(usize::MAX).await);
        for _ in 0..10 {
            assert!(!is_complete(5).await, "the leader is believed");
        }
    });
}

#[test]
fn a_sound_snapshot_is_complete_however_small_the_sample_and_though_a_holder_is_gone() {
    run(459, async |bed| {
        let (swarm, id, _) = with_snapshot(bed).await;
        let (node, listed) = (reader(&swarm), list(&swarm).await.get(id).unwrap());
        let gone = swarm.up().into_iter().find(|&one| one != node && one != swarm.voters()[0]).unwrap();
        swarm.kill(&[gone]);
        let check = swarm.life(node).archive.check_sample(listed, 0);
        assert_eq!(swarm.machine(node).run(check).await.unwrap().unwrap().missing, 0);
    });
}
