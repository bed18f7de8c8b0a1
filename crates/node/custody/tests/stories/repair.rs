//! Saves stay on enough disks while their parts have no owner that could repair them.

use std::time::Duration;

use hivemesh_custody::read_checkpoint;
use hivemesh_ids::PartId;
use hivemesh_testbed::run;
use hivemesh_world::Disk as _;

use crate::swarm::{Swarm, seconds};

impl Swarm {
    /// The running nodes that have the part's last save, whether or not the council lists them.
    async fn disks_with(&self, part: PartId) -> Vec<usize> {
        let mut nodes = Vec::new();
        for node in self.up() {
            let disk = self.life(node).net.world().disk();
            nodes.extend(read_checkpoint(disk, part, self.saved(part).unwrap()).await.map(|_| node));
        }
        nodes
    }

    fn set_install_time(&self, time_s: u64) {
        self.up().into_iter().for_each(|node| *self.life(node).host.install_time.lock() = seconds(time_s));
    }
}

#[test]
fn a_save_outlives_holders_that_die_one_at_a_time_while_no_heir_can_load_it() {
    run(600, async |bed| {
        let swarm = Swarm::training(bed, 16, 18).await;
        swarm.rest().await;
        let (part, owner) = swarm.ordinary_part();
        let (saved, first_holders) = (swarm.saved(part), swarm.holders(part));
        swarm.set_install_time(10_000);
        for gone in [owner].into_iter().chain(first_holders.into_iter().filter(|&holder| holder != owner)) {
            swarm.kill(&[gone]);
            swarm.wait(25).await;
            assert!(swarm.disks_with(part).await.len() >= 3, "nobody has repaired the save");
        }
        // The record names none of the copies that are left, and the next leader must find them all the same.
        swarm.kill(&swarm.voters()[..1]);
        swarm.wait(50).await;
        let reader = swarm.up()[0];
        let fetched = swarm.machine(reader).run(swarm.life(reader).archive.fetch(part, 2000)).await.unwrap();
        assert_eq!(fetched.unwrap().map(|state| state.version), saved);

        swarm.set_install_time(0);
        swarm.serve_all(120).await;
        swarm.until("the record has live holders again", 30, |swarm| swarm.live_copies(part) >= 3).await;
        assert_eq!((swarm.history(part).restored(), swarm.losses()), (saved, 0));
    });
}

#[test]
fn a_part_that_waits_for_room_gets_its_fourth_copy_back() {
    run(601, async |bed| {
        let swarm = Swarm::training(bed, 10, 22).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(Some(150)));
        swarm.wait(120).await;
        let part = swarm.parts().find(|part| !swarm.served().contains_key(part)).unwrap();
        let leader = swarm.voters()[0];
        swarm.kill(&[swarm.holders(part).into_iter().find(|&holder| holder != leader).unwrap()]);
        swarm.wait(90).await;
        assert!(!swarm.served().contains_key(&part));
        assert!(swarm.disks_with(part).await.len() >= 4, "nobody has repaired the save");
    });
}

#[test]
fn every_member_is_told_of_a_save_that_stays_short_of_copies_with_no_owner() {
    run(602, async |bed| {
        let swarm = Swarm::training(bed, 12, 14).await;
        swarm.rest().await;
        let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
        swarm.set_install_time(10_000);
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(Some(0)));
        let other = swarm.holders(part).into_iter().find(|one| ![owner, leader].contains(one)).unwrap();
        swarm.kill(&[owner, other]);
        let are_told = |swarm: &Swarm, is_so| {
            swarm
                .up()
                .into_iter()
                .all(|node| swarm.has_trouble(node, "fewer than three running members") == is_so)
        };
        swarm.until("all are told", 90, |swarm| are_told(swarm, true)).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(None));
        swarm.until("it is over", 60, |swarm| are_told(swarm, false)).await;
    });
}

/// Checkpoints that arrive together share a file, which stays for as long as any of them is needed.
#[test]
fn saving_goes_on_after_a_rollback_on_disks_with_room_for_twice_what_they_must_keep() {
    run(604, async |bed| {
        let mut swarm = Swarm::new(bed, 88);
        swarm.config.retention.tiers.clear();
        let mut swarm = swarm.trained_by(6).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(Some(850)));
        swarm.wait(120).await;
        // A node's share of the saves is 60 checkpoints, and of the snapshot 74.
        let limit = (2 * 60 + 74) * 2400;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(Some(limit)));
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        let are_back = |swarm: &Swarm| swarm.parts().all(|part| swarm.history(part).rollbacks == 1);
        swarm.until("every part has been saved as it was", 900, are_back).await;
    });
}

/// A file gets its name once it is whole, so one that is short was confirmed and has been damaged since.
#[test]
fn a_confirmed_file_that_has_lost_its_end_is_kept_and_reported() {
    run(607, async |bed| {
        let mut swarm = Swarm::training(bed, 6, 12).await;
        let node = swarm.voters()[1];
        swarm.rest().await;
        swarm.kill(&[node]);
        let disk = swarm.machine(node).disk().clone();
        let name = disk.names("copies-").remove(0);
        let file = disk.read(&name).await.unwrap().unwrap();
        disk.replace(&name, file.slice(..file.len() - 1)).await.unwrap();
        swarm.restart(node).await;
        assert_eq!(swarm.life(node).custody.status().unreadable, [(name, file.len() as u64 - 1)]);
    });
}

#[test]
fn a_part_goes_on_after_a_blackout_that_only_its_spare_copies_outlive() {
    run(608, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        swarm.rest().await;
        let (part, owner) = swarm.ordinary_part();
        let (saved, holders) = (swarm.saved(part), swarm.holders(part));
        swarm.set_install_time(10_000);
        for gone in [owner].into_iter().chain(holders.into_iter().filter(|&holder| holder != owner)) {
            swarm.kill(&[gone]);
            swarm.wait(25).await;
        }
        swarm.until("the council is whole", 120, Swarm::has_whole_council).await;
        assert_eq!(swarm.live_copies(part), 0);
        let returning = swarm.up();
        swarm.kill(&returning);
        for node in returning {
            swarm.restart(node).await;
        }
        swarm.serve_all(240).await;
        swarm.until("the record has live holders again", 30, |swarm| swarm.live_copies(part) >= 3).await;
        assert_eq!((swarm.history(part).restored(), swarm.losses()), (saved, 0));
    });
}

#[test]
fn no_save_is_lost_when_the_power_fails_while_a_file_is_rewritten() {
    run(609, async |bed| {
        let mut swarm = Swarm::training(bed, 5, 60).await;
        swarm.config.room_bytes = Some(850);
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(Some(850)));
        swarm.config.disk_bytes_max = Some(100 * 2400);
        let mut cut_off = 0;
        for node in (0..5).cycle().take(15) {
            swarm.life(node).custody.set_disk_limit(Some(0));
            let disk = swarm.machine(node).disk().clone();
            let is_rewriting =
                || disk.names("copies-").iter().any(|one| !disk.names(&format!("draft-{one}")).is_empty());
            let began = swarm.bed.now();
            while !is_rewriting() && swarm.bed.now() < began + seconds(12) {
                swarm.bed.sleep(Duration::from_millis(2)).await;
            }
            cut_off += usize::from(is_rewriting());
            swarm.kill(&[node]);
            swarm.restart(node).await;
            assert_eq!(swarm.life(node).custody.status().unreadable, []);
            swarm.wait(25).await;
        }
        swarm.rest().await;
        for part in swarm.parts() {
            assert!(swarm.disks_with(part).await.len() >= 3);
        }
        assert!(cut_off > 0 && swarm.losses() == 0);
    });
}

#[test]
fn a_rewrite_that_fails_on_a_full_disk_leaves_no_draft() {
    run(612, async |bed| {
        let swarm = Swarm::training(bed, 5, 60).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(Some(850)));
        swarm.wait(90).await;
        swarm.rest().await;
        for node in swarm.up() {
            swarm.machine(node).disk().set_full(true);
            swarm.life(node).custody.set_disk_limit(Some(0));
        }
        swarm.wait(12).await;
        assert!(
            swarm.up().into_iter().all(|node| swarm.machine(node).disk().names("draft-copies-").is_empty())
        );
    });
}

/// A slow leader gets more packets than it can read, and two holders of a save die. Returns how long the repair took, and
/// whether the leader's `status` said why. On some draws it is voted out first, so there are three. So many
/// `other_voters` are in the leader's plight too.
fn repairs_under_a_backlog(round: u64, other_voters: usize) -> [(Duration, bool); 3] {
    [(616, 0.03, 2), (618, 0.05, 4), (620, 0.1, 10)].map(|(seed, speed, packets_per_ms)| {
        run(seed + 10 * round, async |bed| {
            let swarm = Swarm::training(bed, 16, 18).await;
            swarm.rest().await;
            let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
            let other = swarm.holders(part).into_iter().find(|one| ![owner, leader].contains(one)).unwrap();
            let others = swarm.voters().into_iter().filter(|one| ![leader, owner, other].contains(one));
            for slow in others.take(other_voters).chain([leader]) {
                swarm.machine(slow).set_cpu(speed);
                let (flooder, address) = (swarm.bed.machine(), swarm.machine(slow).address());
                let (world, socket) = flooder.boot();
                world.clone().spawn(async move {
                    loop {
                        (0..packets_per_ms).for_each(|_| socket.send(address, &[0; 20]));
                        world.sleep(Duration::from_millis(1)).await;
                    }
                });
            }
            swarm.wait(8).await;
            swarm.kill(&[owner, other]);
            let (began, mut has_said) = (swarm.bed.now(), false);
            while swarm.disks_with(part).await.len() < 3 {
                assert!(swarm.bed.now() < began + seconds(240), "nobody has repaired the save");
                has_said |= swarm.has_trouble(leader, "behind with its messages");
                swarm.wait(1).await;
            }
            (swarm.bed.now() - began, has_said)
        })
    })
}

#[test]
fn a_leader_with_a_backlog_says_so_and_has_saves_repaired_in_the_end() {
    assert!(repairs_under_a_backlog(0, 0).iter().any(|&(_, has_said)| has_said));
}

/// Spare copies wait for the leader's verdict too, so it must pass the lead on.
#[test]
fn a_leader_with_a_backlog_has_saves_repaired_within_half_a_minute() {
    let repairs = repairs_under_a_backlog(0, 0);
    assert!(repairs.iter().all(|&(took, _)| took < seconds(30)), "the repair was late: {repairs:?}");
}

#[test]
fn saves_are_repaired_within_45_s_though_four_voters_have_a_backlog() {
    for repairs in (0..4).map(|round| repairs_under_a_backlog(round, 3)) {
        assert!(repairs.iter().all(|&(took, _)| took < seconds(45)), "the repair was late: {repairs:?}");
    }
}

/// See `journal/bugs/repair-without-an-owner.md`.
#[test]
#[should_panic(expected = "the repair was late")]
fn known_bug_saves_are_repaired_within_half_a_minute_though_four_voters_have_a_backlog() {
    // Nearly all draws are in time.
    for repairs in (0..40).map(|round| repairs_under_a_backlog(round, 3)) {
        assert!(repairs.iter().all(|&(took, _)| took < seconds(30)), "the repair was late: {repairs:?}");
    }
}

/// See `journal/bugs/full-of-dropped-copies.md`.
#[test]
fn saving_waits_and_no_save_is_dropped_while_the_needed_copies_fill_every_disk() {
    run(622, async |bed| {
        let swarm = Swarm::training(bed, 8, 10).await;
        swarm.rest().await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(Some(1000)));
        swarm.wait(10).await;
        let saves = || Vec::from_iter(swarm.parts().map(|part| swarm.saved(part)));
        let before = saves();
        swarm.train(true);
        swarm.wait(120).await;
        for part in swarm.parts() {
            assert!(swarm.disks_with(part).await.len() >= 3, "a save has been given up");
        }
        assert_eq!(saves(), before);
        assert!(swarm.up().into_iter().all(|node| swarm.has_trouble(node, "room on their disks")));
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(None));
        swarm.save_all(120).await;
    });
}

/// Holders keep few attempts, so the owner repeats its second until one is taken. By then saves are 20 s apart.
#[test]
fn work_that_an_outage_has_held_up_is_saved_just_after_the_attempt_that_was_repeated() {
    let wait_after_a_repeat = |seed| {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 5, 10).await;
            swarm.wait(600).await;
            let (part, owner) = swarm.ordinary_part();
            let others = Vec::from_iter(swarm.voters()[1..].iter().copied().filter(|&node| node != owner));
            let before = swarm.saved(part);
            swarm.until("it has just been saved", 60, |swarm| swarm.saved(part) > before).await;
            swarm.wait(14).await;
            swarm.kill(&others);
            swarm.wait(70).await;
            let (before, newest) = (swarm.saved(part), Some(swarm.served()[&part].0));
            for node in others {
                swarm.restart(node).await;
            }
            swarm.until("it is saved again", 90, |swarm| swarm.saved(part) > before).await;
            let is_repeat = swarm.saved(part) < newest;
            let took = swarm.until("its newest work is saved", 60, |swarm| swarm.saved(part) >= newest).await;
            is_repeat.then_some(took.as_secs())
        })
    };
    let waits_s = Vec::from_iter((694..698).filter_map(wait_after_a_repeat));
    assert!(!waits_s.is_empty() && waits_s.iter().all(|&wait_s| wait_s < 10), "{waits_s:?}");
}
