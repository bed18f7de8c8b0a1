//! Members that are short of disk or of memory.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join;
use hivemesh_custody::LeftBehind;
use hivemesh_testbed::{Testbed, run};

use crate::stale::last_saves;
use crate::swarm::Swarm;

/// Three members, of which the last has a disk of 1.4 times the model.
async fn with_a_small_disk(bed: Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, 8);
    swarm.config.checkpoint_bytes = (600_000, 600_000);
    let swarm = swarm.trained_by(3).await;
    swarm.rest().await;
    swarm.wait(70).await;
    swarm.life(2).custody.set_disk_limit(Some(6_720_000));
    swarm
}

#[test]
fn a_snapshot_leaves_room_for_the_next_save() {
    run(909, async |bed| {
        let mut swarm = with_a_small_disk(bed).await;
        swarm.order_snapshot().await;
        swarm.wait(60).await;
        assert!(!swarm.machine(0).disk().names("snapshot-").is_empty());
        swarm.train(true);
        swarm.save_all(400).await;
    });
}

#[test]
fn attempts_that_were_never_saved_do_not_fill_a_disk_for_good() {
    run(910, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.checkpoint_bytes = (1_090_000, 1_090_000);
        swarm.grow(1).await;
        swarm.config.parts_max = Some(0);
        swarm.grow(2).await;
        swarm.train(true);
        swarm.save_all(200).await;
        swarm.train(false);
        swarm.wait(150).await;
        swarm.life(2).custody.set_disk_limit(Some(12_000_000));
        swarm.machine(1).disk().set_fsync(Duration::from_secs(600));
        swarm.train(true);
        swarm.wait(60).await;
        swarm.kill(&[1]);
        swarm.wait(120).await;
        swarm.machine(1).disk().set_fsync(None);
        assert!(swarm.life(2).custody.status().disk_bytes > 10_910_000, "no attempts have filled it");
        swarm.restart(1).await;
        swarm.save_all(400).await;
    });
}

/// All but the `large` members have room for three experts.
async fn limit_all_but(swarm: &Swarm, large: &[usize]) {
    let small = Vec::from_iter(swarm.up().into_iter().filter(|node| !large.contains(node)));
    small.iter().for_each(|&node| swarm.life(node).custody.set_room(Some(320)));
    swarm.wait(120).await;
}

#[test]
fn a_leaver_saves_and_releases_the_parts_that_nobody_has_room_for() {
    run(911, async |bed| {
        let swarm = Swarm::training(bed, 6, 40).await;
        let (_, leaver) = swarm.ordinary_part();
        limit_all_but(&swarm, &[leaver]).await;
        let running = swarm.life(leaver).host.served();
        assert!(running.len() >= 23);
        let left = swarm.machine(leaver).run(swarm.life(leaver).custody.hand_over()).await;
        assert_eq!(left, Some(LeftBehind::default()));
        for (part, version) in running {
            assert!(swarm.history(part).descends(swarm.saved(part), version));
        }
    });
}

#[test]
fn parts_for_which_only_the_leader_has_room_are_run() {
    run(912, async |bed| {
        let swarm = Swarm::training(bed, 6, 40).await;
        let large = [swarm.voters()[0], swarm.ordinary_part().1];
        limit_all_but(&swarm, &large).await;
        swarm.kill(&large[1..]);
        swarm.serve_all(150).await;
    });
}

#[test]
fn a_leaver_that_sleeps_through_its_heirs_first_saves_reports_no_loss() {
    run(913, async |bed| {
        let swarm = Swarm::training(bed, 8, 10).await;
        let has_one = |&node: &usize| node != swarm.voters()[0] && swarm.life(node).host.served().len() == 1;
        let leaver = swarm.up().into_iter().find(has_one).unwrap();
        let (part, _) = swarm.life(leaver).host.served()[0];
        swarm.rest().await;
        swarm.train(true);
        swarm.until("it has stepped", 10, |swarm| Some(swarm.served()[&part].0) > swarm.saved(part)).await;
        swarm.life(leaver).host.is_idle.store(true, Relaxed);
        let before = swarm.saved(part);
        let sleep = async {
            while swarm.saved(part) == before {
                swarm.bed.sleep(Duration::from_millis(1)).await;
            }
            swarm.machine(leaver).pause(true);
            swarm.wait(50).await;
            swarm.machine(leaver).resume();
        };
        let (left, ()) = join(swarm.machine(leaver).run(swarm.life(leaver).custody.hand_over()), sleep).await;
        assert_eq!((swarm.history(part).steps_dropped(), left.unwrap().unsaved_parts), (0, 0));
    });
}

#[test]
fn a_snapshot_gives_way_to_saves_when_a_disk_limit_is_lowered() {
    run(915, async |bed| {
        let mut swarm = Swarm::training(bed, 3, 8).await;
        swarm.order_snapshot().await;
        swarm.rest().await;
        swarm.wait(70).await;
        let custody = &swarm.life(2).custody;
        custody.set_disk_limit(Some(custody.status().disk_bytes));
        let before = last_saves(&swarm);
        swarm.train(true);
        swarm.wait(300).await;
        assert!(last_saves(&swarm) != before, "the snapshot keeps the room");
    });
}

#[test]
fn a_snapshot_has_three_copies_that_are_not_with_the_saves_holders() {
    run(916, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        swarm.rest().await;
        let (id, _) = swarm.take_snapshot().await;
        swarm.wait(300).await;
        for part in swarm.parts() {
            let apart = swarm
                .snapshot_holders(id, part)
                .into_iter()
                .filter(|node| !swarm.holders(part).contains(node));
            assert!(apart.count() >= 3, "it shares the save's fate");
        }
    });
}

#[test]
fn two_members_that_can_save_nothing_stop_training() {
    run(917, async |bed| {
        let swarm = Swarm::training(bed, 3, 8).await;
        swarm.kill(&swarm.voters()[2..]);
        swarm.wait(700).await;
        assert!(swarm.life(swarm.up()[0]).custody.is_at_standstill(), "they train on");
    });
}

#[test]
fn a_large_members_room_counts_for_every_council_of_a_large_swarm() {
    run(918, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        (swarm.config.councils, swarm.config.room_bytes) = (2, Some(0));
        swarm.grow(200).await;
        swarm.wait(40).await;
        swarm.config.room_bytes = Some(1 << 20);
        swarm.grow(1).await;
        swarm.wait(60).await;
        assert!(!swarm.served().is_empty());
        assert!(swarm.served().len() == 8, "its room counts for one council");
    });
}

#[test]
fn every_member_says_that_a_council_has_stopped_whichever_it_serves() {
    run(919, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.councils = 2;
        swarm.grow(200).await;
        swarm.wait(120).await;
        let (leader, status) = swarm.leaders().into_iter().find(|(_, status)| status.council == 1).unwrap();
        let is_witness = |&node: &usize| status.witnesses.contains(&swarm.life(node).net.id());
        let warned = || swarm.up().into_iter().filter(|&node| swarm.has_trouble(node, "council 1")).count();
        assert_eq!(warned(), 0);
        swarm.kill(&Vec::from_iter((0..200).filter(|&node| node != leader).filter(is_witness).take(40)));
        swarm.wait(120).await;
        assert_eq!(warned(), 160);
    });
}
