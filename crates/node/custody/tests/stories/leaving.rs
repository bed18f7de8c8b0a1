//! What a node says when it leaves. It may say that it has handed over only if its folder can be deleted.

use std::time::Duration;

use futures::future::{join, join_all};
use hivemesh_custody::{LeftBehind, PartHost as _, read_checkpoint};
use hivemesh_ids::PartId;
use hivemesh_testbed::{Links, Testbed, run};
use rand::Rng as _;
use rand::seq::SliceRandom;

use crate::swarm::{Swarm, seconds};

/// The folder is deleted unless the node says that it is needed.
async fn leave(swarm: &Swarm, node: usize) -> LeftBehind {
    let left_behind = swarm.machine(node).run(swarm.life(node).custody.hand_over()).await.unwrap();
    swarm.kill(&[node]);
    if !left_behind.needs_folder {
        swarm.machine(node).disk().wipe();
    }
    left_behind
}

/// The fewest disks among those of `nodes` that any part's last save is on.
async fn fewest_copies(swarm: &Swarm, nodes: &[usize]) -> usize {
    let mut fewest = usize::MAX;
    for part in swarm.parts() {
        let read =
            |&node: &usize| read_checkpoint(swarm.machine(node).disk(), part, swarm.saved(part).unwrap());
        fewest = fewest.min(join_all(nodes.iter().map(read)).await.iter().flatten().count());
    }
    fewest
}

#[test]
fn as_a_swarm_winds_down_the_last_three_are_soon_told_to_keep_their_folders() {
    run(150, async |bed| {
        let swarm = Swarm::training(bed, 6, 12).await;
        for node in 0..6 {
            let began = swarm.bed.now();
            assert_eq!(leave(&swarm, node).await.needs_folder, node >= 3, "node {node}");
            let took = swarm.bed.now() - began;
            assert!(took < seconds(30), "node {node} took {took:?}");
            swarm.wait(20).await;
        }
        assert!(fewest_copies(&swarm, &[3, 4, 5]).await >= 3);
    });
}

#[test]
fn the_two_that_remain_of_three_go_on_when_either_restarts() {
    run(159, async |bed| {
        let mut swarm = Swarm::training(bed, 3, 6).await;
        leave(&swarm, 2).await;
        for node in 0..2 {
            swarm.kill(&[node]);
            swarm.wait(10).await;
            swarm.restart(node).await;
            swarm.serve_all(120).await;
        }
    });
}

#[test]
fn members_that_all_leave_at_once_do_not_count_on_each_other() {
    run(151, async |bed| {
        let swarm = Swarm::training(bed, 12, 14).await;
        swarm.rest().await;
        let everyone = swarm.up();
        join_all(everyone.iter().map(|&node| leave(&swarm, node))).await;
        assert!(fewest_copies(&swarm, &everyone).await >= 3);
    });
}

#[test]
fn all_of_a_parts_holders_can_leave_at_once_while_it_is_trained() {
    run(152, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 22).await;
        swarm.take_snapshot().await;
        let said = join_all(swarm.holders(PartId(0)).into_iter().map(|node| leave(&swarm, node))).await;
        assert!(said.iter().all(|&one| one == LeftBehind::default()), "{said:?}");
        assert_eq!(swarm.parts().map(|part| swarm.history(part).steps_dropped()).sum::<usize>(), 0);
    });
}

#[test]
fn a_node_does_not_count_on_holders_whose_deaths_its_leader_has_yet_to_notice() {
    run(153, async |bed| {
        let swarm = Swarm::training(bed, 24, 26).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let is_plain = |node: usize| swarm.life(node).custody.status().replicas.is_empty();
        let found = swarm.parts().take(24).find_map(|part| {
            let holders = swarm.holders(part);
            let last = holders.iter().copied().find(|&one| is_plain(one) && one != swarm.owner(part))?;
            (!holders.contains(&voters[0])).then_some((part, last))
        });
        let (part, last) = found.unwrap();
        swarm.life(last).custody.set_parts_max(Some(0));
        swarm.wait(20).await;
        swarm.kill(&Vec::from_iter(swarm.holders(part).into_iter().filter(|&holder| holder != last)));
        let needs_folder = leave(&swarm, last).await.needs_folder;
        assert!(needs_folder || swarm.live_copies(part) >= 3);
    });
}

#[test]
fn a_holder_of_a_save_that_its_part_went_on_without_is_told_to_keep_its_folder() {
    run(154, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 22).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let seats = |part: &PartId| swarm.holders(*part).iter().filter(|one| voters.contains(one)).count();
        let part = (0..20).map(PartId).min_by_key(seats).unwrap();
        let holders = swarm.holders(part);
        swarm.kill(&holders);
        swarm.wait(60).await;
        let (node, parts) = (swarm.up()[0], [part]);
        let give_up = swarm.life(node).archive.give_up(&swarm.organiser, &parts);
        assert_eq!(swarm.machine(node).run(give_up).await, Some(Ok(vec![part])));
        swarm.train(true);
        swarm.save_all(90).await;
        swarm.restart(holders[0]).await;
        swarm.wait(40).await;
        assert!(leave(&swarm, holders[0]).await.needs_folder);
    });
}

#[test]
fn an_owner_says_so_when_it_leaves_steps_that_could_not_be_saved() {
    run(155, async |bed| {
        let swarm = Swarm::training(bed, 16, 18).await;
        let (part, owner) = swarm.ordinary_part();
        *swarm.life(owner).host.flipping.lock() = Some(part);
        swarm.wait(10).await;
        assert_eq!(leave(&swarm, owner).await.unsaved_parts, 1);
    });
}

#[derive(Clone, Copy, Debug)]
enum Meanwhile {
    Calm,
    ThreeStay,
    Rollback,
    Census,
    LeaderDies,
    Partition,
    LeaversFreeze,
    SnapshotIsTaken,
}

/// Most of a swarm leaves within seconds, and whoever may deletes its folder. No disk is lost in any other way, so
/// every part must still have its last save, and its copy for the snapshot, on three.
async fn many_leave(bed: Testbed, meanwhile: Meanwhile) {
    let mut rng = bed.rng();
    let nodes = rng.random_range(11..16);
    let mut swarm = Swarm::training(bed, nodes, 12).await;
    let snapshot = swarm.take_snapshot().await;
    swarm.save_all(30).await;
    if rng.random() {
        swarm.rest().await;
    }
    let voters = swarm.voters();
    match meanwhile {
        Meanwhile::Calm | Meanwhile::ThreeStay | Meanwhile::LeaversFreeze => {}
        Meanwhile::Rollback => {
            swarm.sign_rollback(&snapshot, false);
            swarm.spread_orders();
        }
        Meanwhile::Census => {
            swarm.kill(&voters[..5]);
            swarm.give_up_council(*swarm.up().last().unwrap(), 1).await.unwrap();
        }
        Meanwhile::LeaderDies => swarm.kill(&voters[..1]),
        Meanwhile::Partition => swarm.isolate(&voters[..4]),
        Meanwhile::SnapshotIsTaken => _ = swarm.order_snapshot().await,
    }
    let mut leavers = swarm.up();
    leavers.shuffle(&mut rng);
    leavers.truncate(rng.random_range(leavers.len() / 2..=leavers.len()));
    if matches!(meanwhile, Meanwhile::ThreeStay) {
        leavers.truncate(nodes - 3);
    }
    let spread_ms = [1, 3000, 20_000, 60_000][rng.random_range(0..4)];
    let swarm = &swarm;
    let go = |&node: &usize| {
        let [begins, freezes] =
            [spread_ms, 4000].map(|most| Duration::from_millis(rng.random_range(0..most)));
        let freeze = async move {
            swarm.bed.sleep(freezes).await;
            if matches!(meanwhile, Meanwhile::LeaversFreeze) && node % 2 == 0 && swarm.machine(node).is_up() {
                swarm.machine(node).pause(node % 4 == 0);
                swarm.wait(40).await;
                swarm.machine(node).resume();
            }
        };
        async move {
            swarm.bed.sleep(begins).await;
            join(leave(swarm, node), freeze).await.0
        }
    };
    let said = join_all(leavers.iter().map(go)).await;
    let gone = said.iter().filter(|left| !left.needs_folder).count();
    println!("{meanwhile:?}: {gone} of {} leavers of {nodes} deleted their folders", said.len());
    if matches!(
        meanwhile,
        Meanwhile::Calm | Meanwhile::ThreeStay | Meanwhile::Rollback | Meanwhile::SnapshotIsTaken
    ) {
        assert!(
            gone > 0 || swarm.up().len() < 3,
            "{meanwhile:?}: all must keep their folders, though three stay"
        );
    }

    for part in swarm.parts() {
        assert!(
            swarm.snapshot_holders(snapshot.0, part).len() >= 3,
            "{meanwhile:?}: the snapshot's {part:?}"
        );
        let saved = swarm.saved(part).unwrap();
        let read = |node| read_checkpoint(swarm.machine(node).disk(), part, saved);
        let copies = join_all((0..nodes).map(read)).await.iter().flatten().count();
        // An owner with few partners left saves on fewer, and those are all kept.
        let wanted = swarm.holders(part).len().min(3);
        assert!(
            copies >= wanted || saved == snapshot.1[&part].version,
            "{meanwhile:?}: {part:?} has {copies}"
        );
        assert!(swarm.history(part).lost.is_empty(), "{meanwhile:?}: a save of {part:?} is lost");
    }
}

#[test]
fn many_can_leave_within_seconds() {
    run(156, async |bed| many_leave(bed, Meanwhile::Calm).await);
}

#[test]
fn many_can_leave_and_delete_their_folders_if_three_stay() {
    run(156, async |bed| many_leave(bed, Meanwhile::ThreeStay).await);
}

#[test]
fn many_can_leave_during_a_rollback() {
    run(157, async |bed| many_leave(bed, Meanwhile::Rollback).await);
}

#[test]
fn many_can_leave_during_a_census() {
    run(158, async |bed| many_leave(bed, Meanwhile::Census).await);
}

#[test]
fn many_can_leave_just_after_their_leader_has_died() {
    run(159, async |bed| many_leave(bed, Meanwhile::LeaderDies).await);
}

#[test]
fn many_can_leave_on_both_sides_of_a_partition() {
    run(160, async |bed| many_leave(bed, Meanwhile::Partition).await);
}

#[test]
fn many_can_leave_though_some_are_frozen_halfway() {
    run(161, async |bed| many_leave(bed, Meanwhile::LeaversFreeze).await);
}

#[test]
fn many_can_leave_while_a_snapshot_is_taken() {
    run(162, async |bed| many_leave(bed, Meanwhile::SnapshotIsTaken).await);
}

/// Each disk takes far longer to read than a holder's first answer waits.
async fn with_slow_disks(bed: Testbed, parts: u32, read_time: Duration) -> (Swarm, usize) {
    let swarm = Swarm::training(bed, 6, parts).await;
    swarm.rest().await;
    swarm.wait(30).await;
    swarm.up().into_iter().for_each(|node| swarm.machine(node).disk().set_read_time(read_time));
    let leaver = swarm.voters()[2];
    (swarm, leaver)
}

#[test]
fn a_leaver_waits_for_holders_that_take_long_to_read_their_copies() {
    for (parts, read_ms) in [(24, 200), (96, 700)] {
        run(161, async |bed| {
            let (swarm, leaver) = with_slow_disks(bed, parts, Duration::from_millis(read_ms)).await;
            let began = swarm.bed.now();
            assert!(!leave(&swarm, leaver).await.needs_folder, "{parts} parts");
            println!("{parts} parts took {:?}", swarm.bed.now() - began);
            assert!(fewest_copies(&swarm, &swarm.up()).await >= 3);
        });
    }
}

#[test]
fn a_leaver_keeps_its_folder_and_goes_if_its_holders_would_read_for_many_minutes() {
    run(162, async |bed| {
        let (swarm, leaver) = with_slow_disks(bed, 192, seconds(3)).await;
        let began = swarm.bed.now();
        assert!(leave(&swarm, leaver).await.needs_folder);
        assert!(swarm.bed.now() - began < seconds(170));
    });
}

#[test]
fn holders_read_for_all_of_a_leavers_councils_at_once() {
    run(163, async |bed| {
        let mut swarm = Swarm::new(bed, 384);
        swarm.config.councils = 2;
        let swarm = swarm.trained_by(6).await;
        swarm.rest().await;
        swarm.wait(30).await;
        let read_time = Duration::from_millis(100);
        swarm.up().into_iter().for_each(|node| swarm.machine(node).disk().set_read_time(read_time));
        let began = swarm.bed.now();
        assert!(!leave(&swarm, 3).await.needs_folder);
        let took = swarm.bed.now() - began;
        assert!(took < seconds(37), "it took {took:?}");
    });
}

#[test]
fn a_leaver_that_is_taken_for_dead_before_its_last_save_is_recorded_says_so() {
    run(7, async |bed| {
        let swarm = Swarm::training(bed, 14, 14).await;
        swarm.until("it has nine voters", 300, Swarm::has_whole_council).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let part = swarm.parts().find(|&part| !voters.contains(&swarm.owner(part))).unwrap();
        let (owner, saved) = (swarm.owner(part), swarm.served()[&part].0);
        let (owned, dropped) =
            (swarm.life(owner).custody.status().owned, swarm.history(part).steps_dropped());

        // Its holders take the last step, but no voter hears of that. If two heard it, it would not be deposed.
        swarm.shun(&voters, &[owner]);
        swarm.train(true);
        while swarm.served()[&part].0 == saved {
            swarm.bed.sleep(Duration::from_millis(10)).await;
        }
        swarm.train(false);
        let replace_it = async {
            let has_heir = |swarm: &Swarm| swarm.served().get(&part).is_some_and(|one| one.1 != owner);
            swarm.until("the part has an heir", 30, has_heir).await;
            swarm.shun(&voters, &[]);
            let has_heard = |swarm: &Swarm| swarm.life(owner).custody.status().owned.is_empty();
            swarm.until("the leaver has heard of that", 30, has_heard).await;
        };
        let (left_behind, ()) = join(leave(&swarm, owner), replace_it).await;

        assert_eq!(swarm.history(part).steps_dropped(), dropped + 1);
        assert_eq!(left_behind.unsaved_parts, owned.len());
    });
}

/// All the others are switched off at the moment when it first lets go of a part.
#[test]
fn a_leaver_lets_go_of_no_part_before_its_last_save_is_confirmed() {
    for seed in 695..699 {
        run(seed, async |bed| {
            bed.set_links(Links { rtt_ms: 700.0..=900.0, ..Links::HOME });
            let mut swarm = Swarm::training(bed, 9, 36).await;
            swarm.wait(30).await;
            let (part, leaver) = swarm.ordinary_part();
            let others = Vec::from_iter(swarm.up().into_iter().filter(|&node| node != leaver));
            let switch_off = async {
                let mut last = None;
                while let Some(version) = swarm.life(leaver).host.version(part) {
                    last = Some(version);
                    swarm.bed.sleep(Duration::from_millis(5)).await;
                }
                swarm.kill(&others);
                last.unwrap()
            };
            let (_, last) =
                join(swarm.machine(leaver).run(swarm.life(leaver).custody.hand_over()), switch_off).await;
            for &node in &others {
                swarm.restart(node).await;
            }
            swarm.wait(150).await;
            assert!(swarm.history(part).descends(swarm.saved(part), last), "its last steps are lost");
        });
    }
}
