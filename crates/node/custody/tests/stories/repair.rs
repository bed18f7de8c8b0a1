//! Saves stay on enough disks while their parts have no owner that could repair them.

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

#[test]
fn a_file_whose_writing_a_power_loss_cut_off_leaves_no_warning() {
    run(607, async |bed| {
        let mut swarm = Swarm::training(bed, 6, 12).await;
        let node = swarm.voters()[1];
        swarm.rest().await;
        swarm.kill(&[node]);
        let disk = swarm.machine(node).disk();
        let name = disk.names("copies-").remove(0);
        let (file, (_, rest)) = (disk.read(&name).await.unwrap().unwrap(), name.split_once('_').unwrap());
        for length in [0, 10, file.len() / 2, file.len() - 1] {
            disk.replace(&format!("copies-{length:016x}_{rest}"), file.slice(..length)).await.unwrap();
        }
        // Nothing says that this one was ever to be longer.
        disk.replace("copies-0123456789abcdef-0", file.slice(..100)).await.unwrap();
        swarm.restart(node).await;
        assert_eq!(swarm.life(node).custody.status().unreadable, [("copies-0123456789abcdef-0".into(), 100)]);
    });
}
