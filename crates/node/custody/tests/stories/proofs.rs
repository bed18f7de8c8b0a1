//! Only fresh proof ends a duty to keep a copy, and only fresh proof makes a holder count.

use std::time::Duration;

use bytes::Bytes;
use hivemesh_custody::read_checkpoint;
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::Disk;

use crate::stale::{copy_disks, forget_all_since, go_back, last_saves};
use crate::swarm::Swarm;

/// A swarm at rest, and the expert whose holders its council can best do without.
async fn resting(bed: Testbed) -> (Swarm, PartId, Vec<usize>) {
    let swarm = Swarm::training(bed, 16, 18).await;
    swarm.rest().await;
    swarm.wait(70).await;
    let voters = swarm.voters();
    let seats = |&part: &PartId| {
        let holders = swarm.holders(part);
        (holders.contains(&voters[0]), holders.iter().filter(|holder| voters.contains(holder)).count())
    };
    let part = (0..swarm.config.shards_from).map(PartId).min_by_key(seats).unwrap();
    let holders = swarm.holders(part);
    (swarm, part, holders)
}

async fn disks_with(swarm: &Swarm, part: PartId, version: Version) -> Vec<usize> {
    let mut nodes = Vec::new();
    for node in swarm.up() {
        nodes.extend(read_checkpoint(swarm.machine(node).disk(), part, version).await.map(|_| node));
    }
    nodes
}

async fn files(swarm: &Swarm, node: usize, prefix: &str) -> Vec<(String, Bytes)> {
    let (disk, mut files) = (swarm.machine(node).disk(), Vec::new());
    for name in disk.names(prefix) {
        files.extend(disk.read(&name).await.unwrap().map(|file| (name, file)));
    }
    files
}

async fn give_up(swarm: &Swarm, part: PartId) -> Vec<PartId> {
    let node = swarm.up()[0];
    let parts = [part];
    let order = swarm.life(node).archive.give_up(&swarm.organiser, &parts);
    swarm.machine(node).run(order).await.unwrap().unwrap()
}

fn is_said_to_wait(swarm: &Swarm, part: PartId) -> bool {
    let waiting = swarm.up().into_iter().flat_map(|node| swarm.life(node).custody.status().waiting);
    waiting.into_iter().any(|one| one.part == part)
}

async fn restart_all(swarm: &mut Swarm, nodes: &[usize]) {
    swarm.kill(nodes);
    for &node in nodes {
        swarm.restart(node).await;
    }
}

async fn assert_goes_on_from(swarm: &Swarm, part: PartId, saved: Option<Version>) {
    swarm.until("it is served", 100, |swarm| swarm.served().contains_key(&part)).await;
    let history = swarm.history(part);
    assert!(history.descends(history.restored(), saved.unwrap()) && history.lost.is_empty());
}

#[test]
fn a_part_goes_on_from_a_copy_whose_file_was_away_for_a_while() {
    run(900, async |bed| {
        let (swarm, part, holders) = resting(bed).await;
        let last = *holders.iter().find(|&&holder| holder != swarm.owner(part)).unwrap();
        let (saved, disk) = (swarm.saved(part), swarm.machine(last).disk());
        let away = files(&swarm, last, "copies-").await;
        disk.remove_where(|name| name.starts_with("copies-"));
        swarm.kill(&Vec::from_iter(holders.into_iter().filter(|&holder| holder != last)));
        swarm.wait(20).await;
        for (name, file) in away {
            disk.replace(&name, file).await.unwrap();
        }
        swarm.train(true);
        assert_goes_on_from(&swarm, part, saved).await;
    });
}

#[test]
fn a_copy_whose_file_has_vanished_is_not_written_off() {
    run(900, async |bed| {
        let (mut swarm, part, holders) = resting(bed).await;
        let last = *holders.iter().find(|&&holder| holder != swarm.owner(part)).unwrap();
        let (saved, away) = (swarm.saved(part), files(&swarm, last, "copies-").await);
        holders
            .iter()
            .for_each(|&node| swarm.machine(node).disk().remove_where(|name| name.starts_with("copies-")));
        restart_all(&mut swarm, &Vec::from_iter(holders.into_iter().filter(|&node| node != last))).await;
        swarm.wait(90).await;
        for (name, file) in away {
            swarm.machine(last).disk().replace(&name, file).await.unwrap();
        }
        assert_goes_on_from(&swarm, part, saved).await;
    });
}

/// One holder's disk fails to read, and the others restart without their copies.
async fn with_only_an_unreadable_copy(bed: Testbed) -> (Swarm, PartId, usize) {
    let (mut swarm, part, holders) = resting(bed).await;
    let last = *holders.iter().find(|&&holder| holder != swarm.owner(part)).unwrap();
    let others = Vec::from_iter(holders.into_iter().filter(|&holder| holder != last));
    swarm.machine(last).disk().set_failing_reads(true);
    swarm.kill(&others);
    others
        .iter()
        .for_each(|&node| swarm.machine(node).disk().remove_where(|name| name.starts_with("copies-")));
    restart_all(&mut swarm, &others).await;
    swarm.wait(800).await;
    assert_eq!(swarm.losses(), 0);
    assert!(is_said_to_wait(&swarm, part));
    (swarm, part, last)
}

#[test]
fn a_copy_that_fails_to_be_read_is_never_written_off() {
    run(901, async |bed| {
        let (swarm, part, last) = with_only_an_unreadable_copy(bed).await;
        swarm.machine(last).disk().set_failing_reads(false);
        assert_goes_on_from(&swarm, part, swarm.saved(part)).await;
    });
}

#[test]
fn the_organiser_can_give_up_a_copy_that_fails_to_be_read() {
    run(901, async |bed| {
        let (swarm, part, _) = with_only_an_unreadable_copy(bed).await;
        assert_eq!(give_up(&swarm, part).await, [part]);
        swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
    });
}

/// No member has room for any part, so each waits on disk.
async fn with_no_owners(bed: Testbed, nodes: usize) -> Swarm {
    let swarm = Swarm::training(bed, nodes, 40).await;
    swarm.rest().await;
    swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(Some(0)));
    swarm.until("nothing is served", 120, |swarm| swarm.served().is_empty()).await;
    swarm.wait(70).await;
    swarm
}

#[test]
fn a_census_believes_the_spare_that_a_leader_kept_itself() {
    run(902, async |bed| {
        let swarm = with_no_owners(bed, 9).await;
        let leader = swarm.voters()[0];
        let elsewhere = Vec::from_iter(swarm.parts().filter(|&part| !swarm.holders(part).contains(&leader)));
        let held =
            |node: &usize| elsewhere.iter().filter(|&&part| swarm.holders(part).contains(node)).count();
        swarm.kill(&[swarm.up().into_iter().max_by_key(held).unwrap()]);
        swarm.wait(90).await;
        let mut spared = None;
        for part in elsewhere {
            let disks = disks_with(&swarm, part, swarm.saved(part).unwrap()).await;
            spared = spared.or(disks.contains(&leader).then_some((part, disks)));
        }
        let (part, disks) = spared.unwrap();
        let saved = swarm.saved(part);
        swarm.kill(&Vec::from_iter(disks.into_iter().filter(|&node| node != leader)));
        swarm.give_up_council(leader, 1).await.unwrap();
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(None));
        assert_goes_on_from(&swarm, part, saved).await;
    });
}

#[test]
fn a_part_with_spares_on_running_members_is_not_said_to_wait_for_its_dead_holders() {
    run(903, async |bed| {
        let swarm = with_no_owners(bed, 16).await;
        let part = swarm.parts().find(|&part| !swarm.holders(part).contains(&swarm.voters()[0])).unwrap();
        for holder in swarm.holders(part) {
            swarm.kill(&[holder]);
            swarm.wait(30).await;
        }
        assert!(disks_with(&swarm, part, swarm.saved(part).unwrap()).await.len() >= 3);
        assert_eq!(give_up(&swarm, part).await, []);
        swarm.kill(&swarm.voters()[..1]);
        for _ in 0..60 {
            assert!(!is_said_to_wait(&swarm, part));
            swarm.wait(1).await;
        }
    });
}

#[test]
fn an_order_to_give_up_ends_when_the_holders_return() {
    run(904, async |bed| {
        let (swarm, ..) = resting(bed).await;
        let leader = swarm.voters()[0];
        let part = swarm.parts().find(|&part| swarm.owner(part) == leader).unwrap();
        let holders = swarm.holders(part);
        holders.iter().for_each(|&node| swarm.machine(node).pause(false));
        swarm.until("it waits", 60, |swarm| is_said_to_wait(swarm, part)).await;
        assert_eq!(give_up(&swarm, part).await, [part]);
        holders.iter().for_each(|&node| swarm.machine(node).resume());
        swarm.wait(90).await;
        assert_eq!(swarm.losses(), 0, "the order took effect before the holders were back");

        swarm.kill(&disks_with(&swarm, part, swarm.saved(part).unwrap()).await);
        swarm.wait(90).await;
        assert!(swarm.history(part).lost.is_empty() && is_said_to_wait(&swarm, part));
    });
}

#[test]
fn a_save_that_was_passed_over_is_still_kept_and_reported_after_a_census() {
    run(905, async |bed| {
        let (mut swarm, part, holders) = resting(bed).await;
        let lost = swarm.saved(part).unwrap();
        swarm.kill(&holders);
        swarm.wait(40).await;
        assert_eq!(give_up(&swarm, part).await, [part]);
        swarm.until("the loss is reported", 30, |swarm| swarm.losses() == 1).await;
        restart_all(&mut swarm, &holders).await;
        swarm.train(true);
        swarm.save_all(90).await;

        swarm.give_up_council(swarm.voters()[0], 1).await.unwrap();
        swarm.wait(150).await;
        let custody = &swarm.life(holders[0]).custody;
        assert!(custody.status().abandoned.iter().any(|copy| (copy.part, copy.version) == (part, lost)));

        // Three others have the same copy, and would let it go if it chanced to ask them all.
        swarm.kill(&holders[3..]);
        swarm.wait(30).await;
        swarm.save_all(90).await;
        assert_eq!(disks_with(&swarm, part, lost).await.len(), 3);
        let needs_folder = async |node| {
            swarm.machine(node).run(swarm.life(node).custody.hand_over()).await.unwrap().needs_folder
        };
        let other = swarm.up().into_iter().rfind(|node| !holders.contains(node)).unwrap();
        assert_eq!((needs_folder(other).await, needs_folder(holders[0]).await), (false, true));
    });
}

/// Node 3 returns with plain ancestors of the saves that a census has gone on from.
async fn back_after_a_census_that_lost_nothing(bed: Testbed, has_logs: bool) -> Swarm {
    let mut swarm = Swarm::training(bed, 6, 12).await;
    swarm.kill(&[3]);
    swarm.settle(90).await;
    swarm.save_all(60).await;
    swarm.rest().await;
    let (founder, running) = (swarm.voters()[0], swarm.up());
    if !has_logs {
        swarm.kill(&running);
        running.iter().for_each(|&node| swarm.machine(node).disk().remove_where(|name| name == "council-0"));
        restart_all(&mut swarm, &running).await;
        swarm.wait(30).await;
    }
    swarm.give_up_council(founder, 1).await.unwrap();
    swarm.wait(150).await;
    swarm.train(true);
    swarm.save_all(90).await;
    swarm.restart(3).await;
    swarm.wait(150).await;
    assert_eq!(swarm.losses(), 0);
    swarm
}

#[test]
fn no_ancestor_is_said_to_be_passed_over_after_a_census_that_lost_nothing() {
    run(930, async |bed| {
        let swarm = back_after_a_census_that_lost_nothing(bed, false).await;
        assert_ne!(swarm.life(3).custody.status().abandoned, []);
        for node in swarm.up() {
            let status = swarm.life(node).custody.status();
            assert_eq!(status.lost_count, 0);
            assert!(status.abandoned.iter().all(|copy| copy.may_be_ancestor), "{:?}", status.abandoned);
        }
    });
}

#[test]
fn a_member_with_only_ancestors_can_leave_after_a_census_that_lost_nothing() {
    run(930, async |bed| {
        let swarm = back_after_a_census_that_lost_nothing(bed, true).await;
        let left = swarm.machine(3).run(swarm.life(3).custody.hand_over()).await.unwrap();
        assert!(!left.needs_folder, "ancestors keep the folder needed");
    });
}

#[test]
fn the_holder_of_a_save_that_a_census_passed_over_knows_that_it_is_no_ancestor() {
    run(931, async |bed| {
        let (mut swarm, part, holders) = resting(bed).await;
        let lost = swarm.saved(part).unwrap();
        swarm.kill(&holders);
        swarm.give_up_council(swarm.up()[0], 1).await.unwrap();
        swarm.wait(150).await;
        assert_eq!(give_up(&swarm, part).await, [part]);
        swarm.serve_all(90).await;
        restart_all(&mut swarm, &holders).await;
        swarm.wait(150).await;
        let listed = swarm.life(holders[0]).custody.status().abandoned;
        let copy = listed.iter().find(|copy| (copy.part, copy.version) == (part, lost));
        assert_eq!(copy.map(|copy| copy.may_be_ancestor), Some(false));
    });
}

#[test]
fn a_member_that_has_missed_twenty_blackouts_reports_nothing_and_can_leave() {
    run(906, async |bed| {
        let mut swarm = Swarm::training(bed, 4, 8).await;
        assert_eq!(swarm.machine(3).run(swarm.life(3).custody.leave()).await, Some(true));
        swarm.kill(&[3]);
        for _ in 0..20 {
            restart_all(&mut swarm, &[0, 1, 2]).await;
            swarm.serve_all(90).await;
            swarm.save_all(60).await;
        }
        swarm.restart(3).await;
        swarm.wait(90).await;
        assert_eq!(swarm.life(3).custody.status().abandoned, []);
        assert_eq!(swarm.machine(3).run(swarm.life(3).custody.leave()).await, Some(true));
    });
}

/// Trains until `node` has stored a copy of the part that is not yet saved.
pub async fn await_attempt(swarm: &Swarm, part: PartId, nodes: &[usize]) {
    swarm.train(true);
    while !nodes.iter().all(|&node| swarm.history(part).has_unsaved_copy(swarm.life(node).net.id())) {
        swarm.bed.sleep(Duration::from_millis(2)).await;
    }
    swarm.train(false);
}

/// All five disks then look just as they would after a blackout that had cut the save short.
#[test]
fn a_holder_that_never_heard_of_a_saves_confirmation_keeps_it_when_all_the_others_forget() {
    run(907, async |bed| {
        let mut swarm = Swarm::training(bed, 5, 10).await;
        swarm.rest().await;
        let leader = swarm.voters()[0];
        let part = swarm.parts().find(|&part| swarm.owner(part) == leader).unwrap();
        let holder = swarm.holders(part).into_iter().find(|&node| node != leader).unwrap();
        let before = files(&swarm, holder, "copies-").await;
        await_attempt(&swarm, part, &[holder]).await;
        swarm.kill(&[holder]);
        let (older, disks) = (last_saves(&swarm), copy_disks(&swarm, &[0, 1, 2, 3, 4]));
        let mut stored = files(&swarm, holder, "copies-").await;
        stored
            .retain(|file| !before.contains(file) && file.0.split('-').any(|one| one == part.0.to_string()));
        assert_eq!(stored.len(), 1);
        swarm.until("it is confirmed", 30, |swarm| swarm.saved(part) > older[part.0 as usize]).await;

        swarm.kill(&swarm.up());
        forget_all_since(&swarm, &older);
        go_back(&mut swarm, &disks).await;
        swarm.train(true);
        swarm.wait(240).await;
        assert!(swarm.saved(part) > older[part.0 as usize]);
        assert!(files(&swarm, holder, "").await.iter().any(|(_, file)| *file == stored[0].1));
    });
}

#[test]
fn a_save_that_has_waited_for_its_council_is_on_three_disks_although_two_holders_were_wiped() {
    wipe_two_holders_while_a_save_waits(Swarm::isolate, 20, |swarm| swarm.bed.heal());
}

#[test]
fn a_leader_that_wakes_records_no_save_on_the_receipts_that_came_while_it_slept() {
    wipe_two_holders_while_a_save_waits(
        |swarm, holders| {
            swarm
                .up()
                .into_iter()
                .filter(|node| !holders.contains(node))
                .for_each(|node| swarm.machine(node).pause(false))
        },
        4,
        |swarm| {
            swarm.nodes.iter().filter(|node| node.machine.is_paused()).for_each(|node| node.machine.resume())
        },
    );
}

fn wipe_two_holders_while_a_save_waits(stop_all_but: fn(&Swarm, &[usize]), for_s: u64, mend: fn(&Swarm)) {
    run(908, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let part = swarm.parts().find(|&part| !swarm.holders(part).contains(&swarm.voters()[0])).unwrap();
        let (old, mut holders) = (swarm.saved(part), swarm.holders(part));
        holders.sort_by_key(|&holder| holder == swarm.owner(part));
        stop_all_but(&swarm, &holders);
        await_attempt(&swarm, part, &holders).await;
        swarm.wait(3).await;
        swarm.kill(&holders[..2]);
        holders[..2].iter().for_each(|&node| swarm.machine(node).disk().wipe());
        restart_all(&mut swarm, &holders[..2]).await;
        swarm.wait(for_s).await;
        mend(&swarm);
        swarm.until("it is saved", 180, |swarm| swarm.saved(part) > old).await;
        assert!(disks_with(&swarm, part, swarm.saved(part).unwrap()).await.len() >= 3);
    });
}

#[test]
fn a_save_can_be_discarded_just_after_it_is_given_up() {
    run(914, async |bed| {
        let (mut swarm, ..) = resting(bed).await;
        let part = swarm.parts().find(|&part| swarm.owner(part) == swarm.voters()[0]).unwrap();
        let (lost, holders) = (swarm.saved(part).unwrap(), swarm.holders(part));
        swarm.kill(&holders);
        swarm.until("it waits", 60, |swarm| is_said_to_wait(swarm, part)).await;
        let (parts, node) = (give_up(&swarm, part).await, swarm.up()[0]);
        let order = swarm.life(node).archive.discard(&swarm.organiser, &parts);
        assert_eq!(swarm.machine(node).run(order).await, Some(Ok(())));
        swarm.until("it has gone on", 60, |swarm| swarm.losses() == 1).await;
        restart_all(&mut swarm, &holders).await;
        swarm.wait(120).await;
        assert_eq!(swarm.life(node).custody.status().lost, []);
        assert_eq!(disks_with(&swarm, part, lost).await, [0; 0]);
    });
}

#[test]
fn a_holder_whose_files_have_vanished_does_not_say_that_it_has_handed_over() {
    run(919, async |bed| {
        let swarm = Swarm::training(bed, 8, 10).await;
        swarm.rest().await;
        let (_, node) = swarm.ordinary_part();
        swarm.machine(node).disk().remove_where(|name| name.starts_with("copies-"));
        swarm.wait(60).await;
        assert!(swarm.machine(node).run(swarm.life(node).custody.hand_over()).await.unwrap().needs_folder);
    });
}
