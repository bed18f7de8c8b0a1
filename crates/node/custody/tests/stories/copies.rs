//! Holders whose disks fail, and parts that have stopped learning.

use std::sync::atomic::Ordering::Relaxed;

use hivemesh_custody::read_checkpoint;
use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};

use crate::swarm::Swarm;

/// Intact copies of the saved version that are really on running nodes' disks.
async fn copies_on_disk(swarm: &Swarm, part: PartId) -> usize {
    let mut copies = 0;
    for node in swarm.up() {
        let found =
            read_checkpoint(swarm.life(node).net.world().disk(), part, swarm.saved(part).unwrap()).await;
        copies += usize::from(found.is_some());
    }
    copies
}

#[test]
fn an_expert_has_four_copies_and_a_shard_six_and_a_client_can_read_them() {
    run(30, async |bed| {
        let swarm = Swarm::training(bed, 10, 20).await;
        swarm.rest().await;
        swarm.wait(20).await;
        assert_eq!(
            (copies_on_disk(&swarm, PartId(0)).await, copies_on_disk(&swarm, PartId(19)).await),
            (4, 6)
        );

        let archive = &swarm.life(5).archive;
        let fetched = swarm.machine(5).run(archive.fetch(PartId(3), 2000)).await.unwrap().unwrap();
        assert_eq!(fetched.map(|state| state.version), swarm.saved(PartId(3)));
        let survey = swarm.machine(5).run(archive.survey()).await.unwrap().unwrap();
        let versions: Vec<_> = survey.into_iter().map(|line| line.saved.map(|saved| saved.version)).collect();
        assert_eq!(versions, swarm.parts().map(|part| swarm.saved(part)).collect::<Vec<_>>());
    });
}

#[test]
fn holders_that_return_at_once_with_stale_and_empty_disks_are_noticed_though_nothing_steps() {
    run(31, async |bed| {
        let mut swarm = Swarm::training(bed, 10, 20).await;
        let (part, owner) = swarm.ordinary_part();
        let holders: Vec<_> = swarm.holders(part).into_iter().filter(|&holder| holder != owner).collect();
        let old_disk = swarm.machine(holders[0]).disk().snapshot();
        swarm.wait(30).await;
        swarm.rest().await;
        swarm.kill(&holders[..2]);
        swarm.machine(holders[0]).disk().restore(&old_disk);
        swarm.machine(holders[1]).disk().wipe();
        swarm.restart(holders[0]).await;
        swarm.restart(holders[1]).await;
        assert!(copies_on_disk(&swarm, part).await < 3);

        swarm.wait(40).await;
        for part in swarm.parts() {
            assert!(copies_on_disk(&swarm, part).await >= 4);
        }
    });
}

#[test]
fn a_corrupt_checkpoint_is_found_and_repaired() {
    run(32, async |bed| {
        let swarm = Swarm::training(bed, 10, 20).await;
        swarm.rest().await;
        swarm.wait(40).await;
        let count = async || {
            let mut total = 0;
            for part in swarm.parts() {
                total += copies_on_disk(&swarm, part).await.min(4);
            }
            total
        };
        (1..3).for_each(|node| swarm.machine(node).disk().corrupt());
        assert!(count().await < 20 * 4);
        swarm.wait(60).await;
        assert_eq!(count().await, 20 * 4);
    });
}

#[test]
fn a_new_owner_passes_over_corrupt_copies_to_the_one_that_is_good() {
    run(33, async |bed| {
        // One part a node, so that each file holds one checkpoint and each flipped bit spoils it.
        let mut swarm = Swarm::new(bed, 12);
        swarm.config.shards_from = 12;
        let swarm = swarm.trained_by(12).await;
        swarm.rest().await;
        let (part, owner) = swarm.ordinary_part();
        let saved = swarm.saved(part);
        for holder in swarm.holders(part).into_iter().filter(|&holder| holder != owner).skip(1) {
            swarm.machine(holder).disk().corrupt_where(|name| name.starts_with("copies-"));
        }
        swarm.kill(&[owner]);
        assert_eq!(copies_on_disk(&swarm, part).await, 1);

        // The fake host panics if it is given a corrupt copy.
        swarm.serve_all(25).await;
        assert_eq!(swarm.history(part).restored(), saved);
    });
}

#[test]
fn a_peer_with_a_full_disk_never_counts_as_a_holder() {
    run(34, async |bed| {
        let swarm = Swarm::training(bed, 10, 20).await;
        let full = [swarm.voters()[0], swarm.voters()[1]];
        full.iter().for_each(|&node| swarm.machine(node).disk().set_full(true));
        swarm.save_all(40).await;
        for _ in 0..3 {
            swarm.save_all(30).await;
            assert!(
                swarm.parts().all(|part| swarm.holders(part).iter().all(|holder| !full.contains(holder)))
            );
        }
        full.iter().for_each(|&node| swarm.machine(node).disk().set_full(false));
        let holds = |swarm: &Swarm, node| swarm.parts().any(|part| swarm.holders(part).contains(node));
        swarm.until("both hold copies again", 100, |swarm| full.iter().all(|node| holds(swarm, node))).await;
    });
}

#[test]
fn full_size_checkpoints_are_saved_in_time_with_a_modest_share_of_a_slow_uplink() {
    run(35, async |bed| {
        let mut swarm = Swarm::new(bed, 5);
        (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (5, (3_000_000, 0));
        swarm.grow(5).await;
        swarm.nodes.iter().for_each(|node| node.machine.set_mbps(10.0, 10.0));
        swarm.settle(60).await;
        // Until now they have been testing their links.
        let before = Vec::from_iter(swarm.nodes.iter().map(|node| node.machine.sent_bytes()));
        assert!(before.iter().all(|&bytes| bytes < 10 * 1_250_000), "the start took {before:?}");
        swarm.train(true);
        for _ in 0..200 {
            swarm.wait(1).await;
            assert!(
                swarm.up().into_iter().all(|node| swarm.life(node).custody.status().unsaved_age_s < 100.0)
            );
        }
        let uplink_bytes = 200 * 1_250_000;
        assert!(
            swarm
                .nodes
                .iter()
                .zip(before)
                .all(|(node, before)| node.machine.sent_bytes() - before < uplink_bytes * 15 / 100)
        );
    });
}

/// Eight nodes on 10 Mbps, each with a full-size expert and a shard, that have just begun to train.
async fn full_size(bed: Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, 16);
    (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (8, (3_000_000, 136_000));
    swarm.grow(8).await;
    swarm.nodes.iter().for_each(|node| node.machine.set_mbps(10.0, 10.0));
    swarm.settle(60).await;
    swarm.train(true);
    swarm
}

#[test]
fn saves_travel_as_deltas_and_a_holder_that_lacks_the_base_is_sent_it() {
    run(45, async |bed| {
        let swarm = full_size(bed).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).host.makes_deltas.store(true, Relaxed));
        swarm.save_all(60).await;
        let (part, owner) = swarm.ordinary_part();
        let sent_bytes = swarm.machine(owner).sent_bytes();
        for _ in 0..3 {
            swarm.save_all(30).await;
        }
        assert!(swarm.machine(owner).sent_bytes() - sent_bytes < 3_000_000, "a whole copy was sent");

        // One holder's base is corrupt, and a newcomer to the part takes the place of another.
        let holders: Vec<_> = swarm.holders(part).into_iter().filter(|&holder| holder != owner).collect();
        let leader = swarm.voters()[0];
        let [spoilt, dead] =
            if holders[0] == leader { [holders[0], holders[1]] } else { [holders[1], holders[0]] };
        swarm.machine(spoilt).disk().corrupt_where(|name| name.starts_with("copies-"));
        swarm.kill(&[dead]);
        let is_repaired =
            |swarm: &Swarm| swarm.live_copies(part) == 4 && swarm.holders(part).contains(&spoilt);
        swarm.until("it has four holders again", 60, is_repaired).await;
        assert!(copies_on_disk(&swarm, part).await >= 4);
    });
}

#[test]
fn shards_are_saved_without_waiting_for_full_size_experts() {
    run(37, async |bed| {
        let swarm = full_size(bed).await;
        let is_saved = |swarm: &Swarm, part| swarm.saved(PartId(part)).is_some();
        swarm.until("every shard is saved", 15, |swarm| (8..16).all(|part| is_saved(swarm, part))).await;
        assert!(!(0..8).any(|part| is_saved(&swarm, part)));
    });
}

#[test]
fn a_long_save_turns_to_a_spare_when_two_of_its_holders_die() {
    run(38, async |bed| {
        let swarm = full_size(bed).await;
        swarm.save_all(60).await;
        let leader = swarm.voters()[0];
        let part = swarm.parts().find(|&part| !swarm.holders(part).contains(&leader)).unwrap();
        let (owner, saved) = (swarm.owner(part), swarm.saved(part));
        let checkpointed = || swarm.life(owner).host.checkpointed.lock().remove(&part);
        checkpointed();
        swarm.until("its next save begins", 100, |_| checkpointed()).await;
        swarm.wait(2).await;
        let others: Vec<_> = swarm.holders(part).into_iter().filter(|&holder| holder != owner).collect();
        swarm.kill(&others[..2]);
        assert_eq!(swarm.saved(part), saved);
        // The transport takes 20 s to give up on a peer.
        swarm.until("it is saved", 20, |swarm| swarm.saved(part) > saved).await;
    });
}

#[test]
fn a_node_with_more_parts_than_fit_in_one_round_still_rests_between_saves() {
    run(36, async |bed| {
        let swarm = Swarm::training(bed, 3, 1000).await;
        swarm.wait(100).await;
        let (before, saved) = (swarm.machine(1).sent_bytes(), swarm.saved(PartId(0)));
        swarm.wait(100).await;
        let uplink_bytes = 100 * swarm.life(1).net.uplink_bytes_per_s();
        assert!(swarm.saved(PartId(0)) > saved && swarm.machine(1).sent_bytes() - before < uplink_bytes / 10);
    });
}

#[test]
fn every_save_has_a_copy_outside_the_founders_soon_after_a_crowd_has_come() {
    for seed in 1..=12 {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 9, 48).await;
            swarm.wait(45).await;
            swarm.grow(15).await;
            swarm.wait(40).await;
            for part in swarm.parts() {
                assert!(swarm.holders(part).iter().any(|&holder| holder >= 9), "seed {seed}, {part:?}");
            }
        });
    }
}

#[test]
fn every_large_save_has_a_copy_outside_the_founders_soon_after_a_crowd_has_come() {
    for seed in 1..=3 {
        run(seed, async |bed| {
            let mut swarm = Swarm::new(bed, 18);
            (swarm.config.checkpoint_bytes, swarm.config.retention.tiers) = ((1_100_000, 2000), Vec::new());
            swarm.grow(9).await;
            swarm.settle(60).await;
            swarm.train(true);
            swarm.save_all(120).await;
            swarm.wait(45).await;
            swarm.grow(15).await;
            swarm.wait(40).await;
            for part in swarm.parts() {
                let has_outsider = swarm.holders(part).iter().any(|&holder| holder >= 9);
                assert!(has_outsider, "only founders hold {part:?}, with seed {seed}");
            }
        });
    }
}

#[test]
fn a_checkpoint_that_was_damaged_before_it_was_hashed_never_replaces_the_last_good_one() {
    run(39, async |bed| {
        let swarm = Swarm::training(bed, 10, 20).await;
        let (part, owner) = swarm.ordinary_part();
        *swarm.life(owner).host.flipping.lock() = Some(part);
        swarm.wait(5).await;
        let good = swarm.saved(part).unwrap();
        swarm.wait(40).await;
        assert_eq!(swarm.saved(part), Some(good));
        for other in swarm.parts().filter(|&other| other != part) {
            assert!(swarm.saved(other).unwrap().step > good.step + 10, "one bad part held up {other:?}");
        }

        swarm.kill(&[owner]);
        swarm.until("an heir saves", 60, |swarm| swarm.saved(part) > Some(good)).await;
    });
}

#[test]
fn two_minutes_of_failed_saves_fill_no_holders_quota() {
    run(46, async |bed| {
        let swarm = Swarm::training(bed, 3, 6).await;
        // The two followers can't reach each other, so their checkpoints reach only the leader.
        let [_, one, other] = swarm.voters()[..] else { panic!("three nodes have three replicas") };
        let part = swarm.parts().find(|&part| swarm.owner(part) == one).unwrap();
        swarm.bed.partition(&[swarm.machine(one).clone()], &[swarm.machine(other).clone()]);
        swarm.shun(&[other], &[one]);
        swarm.wait(10).await;
        let saved = swarm.saved(part);
        swarm.wait(120).await;
        assert!(swarm.saved(part) == saved && swarm.has_trouble(one, "did not reach three nodes"));
        swarm.bed.heal();
        swarm.shun(&[other], &[]);
        swarm.save_all(60).await;
        swarm.rest().await;
        assert_eq!(swarm.history(part).steps_dropped(), 0);
    });
}

#[test]
fn a_large_part_whose_save_failed_once_has_its_next_turn_though_the_lanes_are_never_free() {
    run(4, async |bed| {
        let (mut swarm, part, owner) = (Swarm::new(bed, 18), PartId(7), 4);
        (swarm.config.checkpoint_bytes, swarm.config.retention.tiers) = ((1_100_000, 2000), Vec::new());
        swarm.config.parts_max = Some(0);
        swarm.grow(owner).await;
        swarm.config.parts_max = None;
        swarm.grow(1).await;
        swarm.serve_all(90).await;
        // The holders take a minute and a half for each round of whole checkpoints.
        (0..owner).for_each(|node| swarm.machine(node).set_mbps(10.0, 2.0));
        swarm.train(true);
        swarm.save_all(400).await;

        let host = &swarm.life(owner).host;
        *host.straying.lock() = Some(part);
        host.checkpointed.lock().clear();
        swarm.until("its save is held back", 400, |_| host.checkpointed.lock().contains(&part)).await;
        swarm.wait(2).await;
        *host.straying.lock() = None;
        let saves = || (0..16).map(|part| swarm.history(PartId(part)).saves.len()).sum::<usize>();
        let (saved, before) = (swarm.saved(part), saves());
        swarm.until("it is saved", 900, |swarm| swarm.saved(part) > saved).await;
        assert!(saves() - before <= 2 * 16, "{} saves went first", saves() - before);
    });
}
