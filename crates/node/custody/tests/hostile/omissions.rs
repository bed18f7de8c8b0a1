//! A leader leaves undone what its council's snapshots need besides being taken, or dies halfway.

use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_testbed::{Testbed, run};

use super::last_resort::{council_state, export, list, order_snapshot, reader, spread_orders};
use super::manifests::{claim_to_hold, edit_calls, manifest_of};
use super::neglect::leader_of;
use super::swarm::Swarm;
use crate::snapshots::{Header, Item};
use crate::state_machine::Command;
use crate::wire::AskRecorded;
use crate::{SnapshotId, Tier};

async fn resting(bed: Testbed, councils: u16, tiers: &[(u64, u64)]) -> Swarm {
    let mut swarm = Swarm::new(bed, 12);
    (swarm.invite_only, swarm.config.councils) = (true, councils);
    swarm.config.retention.tiers = tiers.iter().map(|&(every_s, keep_s)| Tier { every_s, keep_s }).collect();
    swarm.grow(16).await;
    swarm.serve_all(60).await;
    swarm.train(true);
    swarm.wait(60).await;
    swarm.rest().await;
    swarm
}

async fn has_complete(swarm: &Swarm, ids_s: std::ops::Range<u64>) -> bool {
    list(swarm).await.snapshots.iter().any(|one| ids_s.contains(&one.id.0) && one.is_complete())
}

#[test]
fn snapshots_go_on_although_a_leader_changes_nothing_after_its_review() {
    run(470, async |bed| {
        let swarm = resting(bed, 1, &[(60, 60)]).await;
        let ((liar, replica), began_s) = (leader_of(&swarm, 0), list(&swarm).await.now_s);
        let _neglect = replica.change_no_snapshots();
        swarm.machine(liar).run(replica.propose(vec![Command::Doubt { epoch: 1000 }])).await;
        swarm.wait(420).await;
        assert!(has_complete(&swarm, began_s + 60..u64::MAX).await);
    });
}

#[test]
fn a_leader_puts_off_the_last_snapshot_for_no_longer_than_an_owner_can() {
    run(471, async |bed| {
        let mut swarm = resting(bed, 1, &[]).await;
        let ((liar, replica), id) = (leader_of(&swarm, 0), SnapshotId(list(&swarm).await.now_s));
        let _neglect = replica.change_no_snapshots();
        swarm.orders.last = Some(id);
        spread_orders(&swarm);
        swarm.wait(240).await;
        assert_eq!(leader_of(&swarm, 0).0, liar);
        swarm.up().into_iter().for_each(|node| swarm.machine(node).set_clock(86_400.0, 0.0));
        swarm.wait(300).await;
        assert!(has_complete(&swarm, id.0..id.0 + 1).await);
    });
}

#[test]
fn every_council_keeps_the_same_stand_in_when_only_one_has_holes_in_a_snapshot() {
    run(472, async |bed| {
        let swarm = resting(bed, 2, &[(30, 30), (86_400, 86_400)]).await;
        let now_s = list(&swarm).await.now_s;
        let due_s = (now_s + 100).next_multiple_of(86_400);
        swarm
            .up()
            .into_iter()
            .for_each(|node| swarm.machine(node).set_clock((due_s - now_s - 60) as f64, 0.0));
        for node in swarm.up() {
            edit_calls(&swarm, node, move |_, keep| {
                keep.items.retain(|(item, _)| keep.council == 0 || item.id.0 != due_s);
            });
        }
        swarm.wait(370).await;
        assert!(!has_complete(&swarm, due_s..due_s + 1).await);
        assert!(has_complete(&swarm, due_s..due_s + 121).await);
        assert!(!has_complete(&swarm, due_s + 121..due_s + 200).await);
    });
}

/// A leader has copies made and dies before it enters them, and the next takes later saves.
#[test]
fn holders_that_have_room_drop_the_stray_copies_that_a_leader_has_left() {
    run(473, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        let (leader, replica) = leader_of(&swarm, 0);
        let id = order_snapshot(&mut swarm).await;
        while replica.contents().unwrap().is_full.is_empty() {
            swarm.bed.sleep(Duration::from_millis(10)).await;
        }
        let _unentered = replica.change_no_snapshots();
        swarm.save_all(40).await;
        swarm.save_all(40).await;
        let held = |swarm: &Swarm| -> Vec<Item> {
            let of = |node| swarm.life(node).custody.member().holder.snapshots.items();
            swarm.up().into_iter().flat_map(of).filter(|item| item.id == id).collect()
        };
        swarm.kill(&[leader]);
        let before = held(&swarm);
        swarm.wait(90).await;
        let entered = Vec::from_iter(council_state(&swarm).catalog.snapshots[&id].items());
        assert!(before.iter().any(|item| !entered.contains(item)));
        assert!(held(&swarm).iter().all(|item| entered.contains(item)), "a stray is left");
        assert!(list(&swarm).await.get(id).is_some_and(|one| one.is_complete() && one.copies >= 5));
    });
}

#[test]
fn the_copies_that_a_leader_has_left_unentered_are_not_inherited_though_their_holders_have_restarted() {
    forget_all_but_the_first_leaders_copies(false);
}

#[test]
fn the_copies_that_a_leader_has_left_unentered_are_not_inherited_though_a_holder_shows_a_manifest_of_them() {
    forget_all_but_the_first_leaders_copies(true);
}

/// The voters go back to before the snapshot, and the others to when they had only the first leader's copies.
fn forget_all_but_the_first_leaders_copies(has_liar: bool) {
    run(475, async |bed| {
        let mut swarm = Swarm::invited(bed, 16, 12).await;
        let everyone = swarm.up();
        let (logs, saves) =
            (everyone.iter().map(|&node| swarm.machine(node).disk().snapshot()), swarm.parts());
        let (logs, saves) = (Vec::from_iter(logs), Vec::from_iter(saves.map(|part| swarm.saved(part))));
        let (voters, replica) = (swarm.voters(), leader_of(&swarm, 0).1);
        let id = order_snapshot(&mut swarm).await;
        while replica.contents().unwrap().is_full.is_empty() {
            swarm.bed.sleep(Duration::from_millis(10)).await;
        }
        let _unentered = replica.change_no_snapshots();
        swarm.save_all(40).await;
        let mut disks = Vec::from_iter(everyone.iter().map(|&node| swarm.machine(node).disk().snapshot()));
        swarm.save_all(40).await;
        swarm.kill(&voters[..1]);
        swarm.wait(90).await;
        let name = list(&swarm).await.get(id).filter(|one| one.is_complete()).unwrap().name.unwrap();
        swarm.kill(&swarm.up());
        // The old disks lack the order too, so whatever is listed under this id has been inherited.
        swarm.orders.snapshot = None;
        voters.iter().for_each(|&voter| disks[voter] = logs[voter].clone());
        swarm.histories.lock().values_mut().zip(saves).for_each(|(history, saved)| history.saved = saved);
        for (&node, disk) in everyone.iter().zip(&disks) {
            swarm.machine(node).disk().restore(disk);
            if !voters.contains(&node) {
                // Otherwise the council would restart from what these know, and forget nothing.
                swarm
                    .machine(node)
                    .disk()
                    .remove_where(|name| name.starts_with("council-") || name.starts_with("witness-"));
            }
            swarm.restart(node).await;
        }
        if has_liar {
            let holder = |node| swarm.life(node).custody.member().holder.clone();
            let liar = swarm.up().into_iter().max_by_key(|&node| holder(node).snapshots.items().len());
            let header = Header {
                id,
                rate_scale_bits: 1f32.to_bits(),
                unsaved: Vec::new(),
                stamps: Some(Default::default()),
            };
            claim_to_hold(
                &swarm,
                liar.unwrap(),
                vec![manifest_of(header, holder(liar.unwrap()).snapshots.items())],
            );
        }
        swarm.wait(120).await;
        let holds = |&node: &usize| swarm.life(node).custody.member().holder.snapshots.holds_any(|_| true);
        assert!(swarm.up().iter().any(holds), "there are no strays");
        for name in [name, id.into()] {
            let after = export(&swarm, name).await;
            assert!(after == Err(crate::ArchiveError::NoSuchSnapshot(name)), "the strays are listed");
        }
    });
}

#[test]
fn a_snapshot_is_repaired_although_its_leader_neglects_that() {
    neglect_repair(|_, _| ());
}

#[test]
fn a_snapshot_is_repaired_although_its_leader_hides_its_holders_from_the_voters() {
    neglect_repair(|holders, _| holders.clear());
}

#[test]
fn a_snapshot_is_repaired_although_its_leader_names_members_that_lack_it() {
    neglect_repair(|holders, members| *holders = members[..5].to_vec());
}

/// `lie` changes whom the leader names to a voter as a part's holders. It is given the running members.
fn neglect_repair(lie: fn(&mut Vec<PeerId>, &[PeerId])) {
    run(474, async |bed| {
        let mut swarm = resting(bed, 1, &[]).await;
        let id = order_snapshot(&mut swarm).await;
        swarm.wait(40).await;
        let (liar, replica) = leader_of(&swarm, 0);
        // As if it asked for no copy.
        for node in swarm.up() {
            let liar = swarm.life(liar).net.id();
            edit_calls(&swarm, node, move |from, keep| keep.items.retain(|_| from != liar));
        }
        let holds = |&node: &usize| {
            swarm.life(node).custody.member().holder.snapshots.holds_any(|part| part == PartId(0))
        };
        let others = Vec::from_iter(swarm.up().into_iter().filter(holds).filter(|&node| node != liar));
        swarm.kill(&others[..2]);
        let members = Vec::from_iter(swarm.up().into_iter().map(|node| swarm.life(node).net.id()));
        swarm.life(liar).net.serve(move |_, asked: AskRecorded| {
            std::future::ready(replica.recorded(&asked.parts).map(|mut recorded| {
                recorded.items.values_mut().for_each(|holders| lie(holders, &members));
                recorded
            }))
        });
        swarm.wait(600).await;
        assert_eq!(leader_of(&swarm, 0).0, liar);
        assert!(list(&swarm).await.get(id).unwrap().copies >= 5, "the copies are not made again");
    });
}

#[test]
fn voters_add_no_copies_to_those_of_an_honest_leader() {
    run(476, async |bed| {
        let mut swarm = resting(bed, 1, &[]).await;
        let id = order_snapshot(&mut swarm).await;
        swarm.wait(60).await;
        swarm.kill(&[reader(&swarm)]);
        swarm.wait(60).await;
        let held = || {
            let of = |node| swarm.life(node).custody.member().holder.snapshots.items();
            Vec::from_iter(swarm.up().into_iter().map(of))
        };
        assert!(list(&swarm).await.get(id).is_some_and(|one| one.is_complete() && one.copies >= 5));
        let before = held();
        swarm.wait(360).await;
        assert_eq!(held(), before);
    });
}
