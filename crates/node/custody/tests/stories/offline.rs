//! Reading the last saves from the disks of a swarm that has stopped.

use std::sync::Arc;

use hivemesh_custody::{FoundOnDisk, OfflineArchive};
use hivemesh_ids::Version;
use hivemesh_testbed::run;

use hivemesh_world::Disk;

use crate::swarm::Swarm;

pub async fn open(swarm: &Swarm, nodes: impl IntoIterator<Item = usize>) -> OfflineArchive {
    let disk = |node| Arc::new(swarm.machine(node).disk().clone()) as Arc<dyn Disk>;
    OfflineArchive::open(nodes.into_iter().map(disk).collect(), swarm.config.councils).await.unwrap()
}

#[test]
fn a_blackout_in_the_middle_of_training_leaves_every_confirmed_save() {
    run(72, async |bed| {
        let swarm = Swarm::training(bed, 12, 18).await;
        swarm.wait(17).await;
        swarm.kill(&swarm.up());
        let archive = open(&swarm, 0..12).await;
        assert!(archive.unconfirmed_councils().is_empty());
        for part in swarm.parts() {
            let state = archive.fetch(part).await.unwrap();
            assert!(
                archive.find(part) == FoundOnDisk::Saved(state.version)
                    && Some(state.version) >= swarm.saved(part)
            );
        }

        let part = swarm.parts().next().unwrap();
        let others = (0..12).filter(|node| !swarm.holders(part).contains(node));
        assert!(matches!(open(&swarm, others).await.find(part), FoundOnDisk::Missing { .. }));
    });
}

#[test]
fn logs_that_have_gone_back_do_not_hide_the_later_saves_on_other_disks() {
    run(220, async |bed| {
        let swarm = Swarm::training(bed, 24, 26).await;
        swarm.wait(60).await;
        let has_log = |node: &usize| !swarm.life(*node).custody.status().replicas.is_empty();
        let (replicas, others): (Vec<_>, Vec<_>) = swarm.up().into_iter().partition(has_log);
        let disks: Vec<_> = replicas.iter().map(|&node| swarm.machine(node).disk().snapshot()).collect();
        for _ in 0..3 {
            swarm.save_all(40).await;
        }
        swarm.kill(&swarm.up());
        replicas.iter().zip(&disks).for_each(|(&node, old)| swarm.machine(node).disk().restore(old));

        let archive = open(&swarm, 0..24).await;
        assert_eq!(archive.unconfirmed_councils(), [0]);
        for part in swarm.parts().filter(|&part| swarm.holders(part).iter().any(|one| others.contains(one))) {
            assert!(Some(archive.fetch(part).await.unwrap().version) >= swarm.saved(part));
        }
    });
}

#[test]
fn after_a_recovery_the_saves_of_the_council_that_was_cut_off_are_passed_over() {
    run(73, async |bed| {
        let swarm = Swarm::training(bed, 16, 18).await;
        let old = swarm.voters();
        let new: Vec<_> = (0..16).filter(|node| !old.contains(node)).collect();
        swarm.isolate(&old);
        // With nobody to run a part, the new generation saves nothing of its own.
        new.iter().for_each(|&node| swarm.life(node).custody.set_parts_max(Some(0)));
        swarm.give_up_council(new[0], 1).await.unwrap();
        swarm.wait(90).await;
        swarm.kill(&swarm.up());

        let (all, theirs, ours) =
            (open(&swarm, 0..16).await, open(&swarm, old).await, open(&swarm, new).await);
        let version = |archive: &OfflineArchive, part| match archive.find(part) {
            FoundOnDisk::Saved(version) => Some(version),
            _ => None::<Version>,
        };
        let recovered: Vec<_> = swarm.parts().filter(|&part| version(&ours, part).is_some()).collect();
        assert!(recovered.iter().any(|&part| version(&theirs, part) > version(&ours, part)));
        assert!(recovered.iter().all(|&part| all.find(part) == ours.find(part)));
    });
}

#[test]
fn after_a_rollback_the_snapshots_weights_are_taken_though_higher_versions_are_on_the_disks() {
    run(75, async |bed| {
        let mut swarm = Swarm::training(bed, 10, 12).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.save_all(30).await;
        swarm.rest().await;
        // Only the leader hears the order, so no other owner saves the old weights under a new version.
        swarm.sign_rollback(&snapshot, false);
        swarm.life(swarm.voters()[0]).custody.set_orders(swarm.orders);
        swarm.wait(20).await;
        swarm.kill(&swarm.up());

        let (archive, mut below_the_last_save) = (open(&swarm, 0..10).await, 0);
        for (part, state) in snapshot.1 {
            let taken = archive.fetch(part).await.unwrap();
            assert_eq!(taken.bytes, state.bytes);
            below_the_last_save += usize::from(Some(taken.version) < swarm.saved(part));
        }
        assert!(below_the_last_save > 0 && archive.awaiting_rollback(0).is_empty());
    });
}

#[test]
fn a_rollback_that_has_reached_only_one_council_is_noticed() {
    run(76, async |bed| {
        let mut swarm = Swarm::new(bed, 24);
        swarm.config.councils = 2;
        let mut swarm = swarm.trained_by(10).await;
        let snapshot = swarm.take_snapshot().await;
        let leaders = swarm.leaders();
        assert_ne!(leaders[0].0, leaders[1].0);
        swarm.sign_rollback(&snapshot, false);
        swarm.life(leaders[0].0).custody.set_orders(swarm.orders);
        swarm.wait(20).await;
        swarm.kill(&swarm.up());
        assert_eq!(open(&swarm, 0..10).await.awaiting_rollback(0).len(), 12);
    });
}

#[test]
fn a_save_that_was_logged_and_never_confirmed_is_not_taken() {
    run(77, async |bed| {
        let swarm = Swarm::training(bed, 24, 26).await;
        swarm.rest().await;
        swarm.kill(&Vec::from_iter((0..24).filter(|node| !swarm.voters().contains(node))));
        swarm.train(true);
        swarm.wait(60).await;
        swarm.kill(&swarm.up());
        let archive = open(&swarm, 0..24).await;
        assert!(archive.unconfirmed_councils().is_empty());
        for part in swarm.parts() {
            assert_eq!(archive.find(part), FoundOnDisk::Saved(swarm.saved(part).unwrap()));
        }
    });
}

#[test]
fn two_folders_of_one_node_count_as_one_witness() {
    run(78, async |bed| {
        let swarm = Swarm::training(bed, 14, 18).await;
        swarm.rest().await;
        let dead = swarm.voters()[..5].to_vec();
        swarm.kill(&dead);
        assert_eq!(open(&swarm, dead.clone()).await.unconfirmed_councils(), [0]);
        assert_eq!(open(&swarm, [&dead[..], &dead[..]].concat()).await.unconfirmed_councils(), [0]);
    });
}
