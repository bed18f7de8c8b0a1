//! Parts that move while their owners live.

use std::sync::atomic::Ordering::Relaxed;

use hivemesh_testbed::{Links, run};

use crate::swarm::{Swarm, seconds};

fn steps_dropped(swarm: &Swarm) -> usize {
    swarm.parts().map(|part| swarm.history(part).steps_dropped()).sum()
}

fn owned(swarm: &Swarm, node: usize) -> usize {
    swarm.life(node).custody.status().owned.len()
}

#[test]
fn parts_move_to_newcomers_and_lose_nothing() {
    run(40, async |bed| {
        let mut swarm = Swarm::training(bed, 4, 26).await;
        swarm.grow(4).await;
        swarm.settle(60).await;
        assert!(swarm.up().into_iter().all(|node| (3..=4).contains(&owned(&swarm, node))));
        assert_eq!(steps_dropped(&swarm), 0);
    });
}

#[test]
fn a_leader_that_leaves_hands_over_its_parts_its_copies_and_its_replica() {
    run(41, async |bed| {
        let swarm = Swarm::training(bed, 6, 18).await;
        let leader = swarm.voters()[0];
        assert_eq!(swarm.machine(leader).run(swarm.life(leader).custody.leave()).await, Some(true));
        swarm.kill(&[leader]);
        assert!(!swarm.voters().contains(&leader));
        assert!(swarm.parts().all(|part| swarm.live_copies(part) >= 3));
        swarm.serve_all(6).await;
        assert_eq!(steps_dropped(&swarm), 0);
    });
}

/// A voter that doesn't lead, and a holder of copies that has no replica.
fn a_voter_and_a_holder(swarm: &Swarm) -> [usize; 2] {
    let mut holders = swarm.parts().flat_map(|part| swarm.holders(part));
    [swarm.voters()[1], holders.find(|&node| swarm.life(node).custody.status().replicas.is_empty()).unwrap()]
}

#[test]
fn a_node_that_leaves_as_soon_as_it_has_restarted_still_hands_over() {
    run(43, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 32).await;
        for node in a_voter_and_a_holder(&swarm) {
            swarm.kill(&[node]);
            swarm.restart(node).await;
            assert_eq!(swarm.machine(node).run(swarm.life(node).custody.leave()).await, Some(true));
            swarm.kill(&[node]);
            assert!(!swarm.voters().contains(&node));
            assert!(swarm.parts().all(|part| swarm.live_copies(part) >= 3));
            swarm.settle(60).await;
        }
    });
}

#[test]
fn a_node_that_restarts_alone_does_not_say_that_it_has_handed_over() {
    run(44, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 32).await;
        for node in a_voter_and_a_holder(&swarm) {
            swarm.kill(&swarm.up());
            swarm.restart(node).await;
            assert_eq!(swarm.machine(node).run(swarm.life(node).custody.leave()).await, Some(false));
        }
    });
}

#[test]
fn a_witness_that_has_just_restarted_has_handed_over_only_if_a_leader_lets_it_go() {
    for is_council_down in [true, false] {
        run(44, async |bed| {
            let mut swarm = Swarm::training(bed, 30, 3).await;
            let has_nothing = |&node: &usize| {
                let status = swarm.life(node).custody.status();
                status.replicas.is_empty() && status.copies_held == 0 && status.owned.is_empty()
            };
            let witness = swarm.up().into_iter().find(has_nothing).unwrap();
            swarm.kill(&if is_council_down { swarm.up() } else { vec![witness] });
            swarm.restart(witness).await;
            let has_handed_over = swarm.machine(witness).run(swarm.life(witness).custody.leave()).await;
            assert_eq!(has_handed_over, Some(!is_council_down));
        });
    }
}

#[test]
fn a_handover_dies_halfway() {
    for (heir_dies, delay_ms) in
        [(false, 0), (false, 900), (false, 1800), (true, 0), (true, 900), (true, 1800)]
    {
        run(42, async |bed| {
            let mut swarm = Swarm::training(bed, 6, 16).await;
            let owners = swarm.served();
            swarm.grow(1).await;
            swarm.until("a part is stopped", 30, |swarm| swarm.served().len() < 16).await;
            let part = swarm.parts().find(|part| !swarm.served().contains_key(part)).unwrap();
            swarm.bed.sleep(std::time::Duration::from_millis(delay_ms)).await;

            swarm.kill(&[if heir_dies { 6 } else { owners[&part].1 }]);
            swarm.settle(60).await;
            swarm.save_all(20).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

#[test]
fn parts_move_off_an_overloaded_host_and_off_one_whose_limit_falls() {
    run(43, async |bed| {
        let swarm = Swarm::training(bed, 6, 50).await;
        (swarm.up().into_iter()).for_each(|node| {
            *swarm.life(node).host.load_per_part.lock() = if node == 1 { 0.2 } else { 0.01 }
        });
        swarm.life(2).custody.set_parts_max(Some(3));
        swarm.until("both have shed parts", 120, |swarm| owned(swarm, 1) <= 4 && owned(swarm, 2) == 3).await;
        swarm.settle(30).await;
        assert_eq!(steps_dropped(&swarm), 0);
    });
}

/// Six nodes, each with an expert and ten full-size shards.
async fn with_many_shards(bed: hivemesh_testbed::Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, 66);
    (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (6, (2000, 136_000));
    // A founder that was alone for a moment would take all, and its link would need over a minute to pass them on.
    for node in 0..6 {
        swarm.grow(1).await;
        swarm.life(node).custody.set_parts_max(Some(11));
        swarm.life(node).host.makes_deltas.store(true, Relaxed);
    }
    swarm.settle(60).await;
    swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_parts_max(None));
    swarm.train(true);
    swarm.save_all(30).await;
    swarm
}

fn shards(swarm: &Swarm, node: usize) -> usize {
    swarm.served().into_iter().filter(|&(part, (_, owner))| part.0 >= 6 && owner == node).count()
}

#[test]
fn a_node_whose_upload_falls_to_one_mbps_is_soon_rid_of_its_shards() {
    run(46, async |bed| {
        let swarm = with_many_shards(bed).await;
        let (_, slow) = swarm.ordinary_part();
        assert!(shards(&swarm, slow) >= 10);
        swarm.life(slow).net.set_upload_limit(Some(125_000));
        let is_rid = |swarm: &Swarm| shards(swarm, slow) == 0 && swarm.served().len() == 66;
        swarm.until("others serve its shards", 40, is_rid).await;
        swarm.wait(130).await;
        assert_eq!((shards(&swarm, slow), steps_dropped(&swarm)), (0, 0));
    });
}

#[test]
fn a_node_whose_link_falls_to_one_mbps_finds_out_and_is_rid_of_its_shards() {
    run(47, async |bed| {
        let swarm = with_many_shards(bed).await;
        let (_, slow) = swarm.ordinary_part();
        swarm.machine(slow).set_mbps(1.0, 1.0);
        // Only traffic shows what a link can carry, and here there is none but saves.
        swarm.life(slow).host.makes_deltas.store(false, Relaxed);
        swarm.until("it has noticed", 40, |swarm| swarm.life(slow).net.uplink_bytes_per_s() < 250_000).await;
        swarm.life(slow).host.makes_deltas.store(true, Relaxed);
        let is_rid = |swarm: &Swarm| shards(swarm, slow) == 0 && swarm.served().len() == 66;
        swarm.until("others serve its shards", 120, is_rid).await;
        swarm.wait(130).await;
        assert_eq!((shards(&swarm, slow), steps_dropped(&swarm)), (0, 0));
    });
}

#[test]
fn trained_shards_move_to_a_faster_link_one_at_a_time() {
    run(48, async |bed| {
        let swarm = with_many_shards(bed).await;
        // A handover that is still under way must not be taken for the first move.
        swarm.settle(30).await;
        let (_, slower) = swarm.ordinary_part();
        let epochs = swarm.epochs();
        swarm.life(slower).net.set_upload_limit(Some(400_000));
        swarm.until("a shard moves", 80, |swarm| swarm.epochs() > epochs).await;
        swarm.wait(30).await;
        assert!((3..=5).contains(&(swarm.epochs() - epochs)), "{} moves", swarm.epochs() - epochs);
    });
}

/// Every holder refuses a part from the moment at which its owner has stopped it for a handover. Returns that owner.
async fn refusing_a_handover(bed: hivemesh_testbed::Testbed) -> (Swarm, usize) {
    let swarm = Swarm::training(bed, 16, 18).await;
    swarm.settle(60).await;
    let (part, owner) = swarm.ordinary_part();
    swarm.life(owner).custody.set_parts_max(Some(0));
    let is_stopped = async {
        while swarm.served().contains_key(&part) {
            swarm.bed.sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    swarm.bed.within(crate::swarm::seconds(60), is_stopped).await.unwrap();
    for node in swarm.up().into_iter().filter(|&node| node != owner) {
        *swarm.life(node).host.rejecting.lock() = Some(part);
    }
    (swarm, owner)
}

#[test]
fn a_handover_that_no_holder_takes_for_minutes_drops_no_steps() {
    run(940, async |bed| {
        let (swarm, owner) = refusing_a_handover(bed).await;
        swarm.wait(300).await;
        let has_said = swarm.has_trouble(owner, "has been unsaved");
        swarm.up().into_iter().for_each(|node| *swarm.life(node).host.rejecting.lock() = None);
        swarm.until("it has handed over", 60, |swarm| owned(swarm, owner) == 0).await;
        swarm.serve_all(30).await;
        swarm.save_all(60).await;
        assert_eq!((steps_dropped(&swarm), has_said), (0, true));
    });
}

#[test]
fn a_node_that_leaves_during_such_a_handover_keeps_its_steps_and_says_so() {
    run(941, async |bed| {
        let (swarm, owner) = refusing_a_handover(bed).await;
        let left = swarm.machine(owner).run(swarm.life(owner).custody.hand_over()).await.unwrap();
        assert_eq!((left.needs_folder, left.unsaved_parts, steps_dropped(&swarm)), (true, 1, 0));
    });
}

/// Six nodes, each with two experts of 2 MB that change all over at every step.
async fn with_large_experts(bed: hivemesh_testbed::Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, 14);
    (swarm.config.checkpoint_bytes, swarm.config.retention.tiers) = ((2_000_000, 2000), Vec::new());
    swarm.grow(6).await;
    swarm.settle(120).await;
    swarm.train(true);
    swarm.save_all(300).await;
    swarm
}

/// The first is the lowest limit that a volunteer may set.
#[test]
fn a_handover_ends_with_every_step_on_a_link_of_half_a_megabit_or_less() {
    for (is_limit, mbps) in [(true, 0.5), (false, 0.3)] {
        run(942, async |bed| {
            let swarm = with_large_experts(bed).await;
            let (_, slow) = swarm.ordinary_part();
            match is_limit {
                true => swarm.life(slow).net.set_upload_limit(Some((mbps * 125_000.0) as u64)),
                false => swarm.machine(slow).set_mbps(mbps, 10.0),
            }
            swarm.life(slow).custody.set_parts_max(Some(0));
            swarm.until("it has handed over", 900, |swarm| owned(swarm, slow) == 0).await;
            swarm.serve_all(60).await;
            assert_eq!(steps_dropped(&swarm), 0);
        });
    }
}

/// Each node has so many experts that their saves travel in batches, along chains, so the slow one is passing deltas on too.
fn hand_over_among_chains(seed: u64, slow_down: fn(&Swarm, usize)) {
    run(seed, async |bed| {
        let mut swarm = Swarm::new(bed, 122);
        (swarm.config.checkpoint_bytes, swarm.config.retention.tiers) = ((1_100_000, 2000), Vec::new());
        swarm.grow(6).await;
        swarm.settle(120).await;
        for node in swarm.up() {
            swarm.life(node).host.makes_deltas.store(true, std::sync::atomic::Ordering::Relaxed);
            swarm.life(node).host.delta_padding.store(300_000, std::sync::atomic::Ordering::Relaxed);
        }
        swarm.train(true);
        swarm.save_all(300).await;
        swarm.wait(2).await;
        let (_, slow) = swarm.ordinary_part();
        slow_down(&swarm, slow);
        swarm.life(slow).custody.set_parts_max(Some(0));
        swarm.until("it has handed over", 900, |swarm| owned(swarm, slow) == 0).await;
        swarm.serve_all(60).await;
        assert_eq!(steps_dropped(&swarm), 0, "steps were dropped");
    });
}

#[test]
fn a_handover_among_chains_ends_with_every_step_at_the_lowest_upload_limit() {
    hand_over_among_chains(942, |swarm, slow| swarm.life(slow).net.set_upload_limit(Some(62_500)));
}

/// It depends on what is under way when the link falls. See `journal/a-chain-of-holders.md`.
#[test]
#[should_panic(expected = "steps were dropped")]
fn known_bug_a_handover_among_chains_ends_with_every_step_on_a_link_that_collapses() {
    for seed in [946, 945, 944, 943, 942] {
        hand_over_among_chains(seed, |swarm, slow| swarm.machine(slow).set_mbps(0.3, 10.0));
    }
}

/// The owner is told at each second of its round of saves, so some of these handovers wait for a save that has just begun.
#[test]
#[should_panic(expected = "handovers took")]
fn known_bug_a_handover_on_far_links_waits_for_no_other_save() {
    let handover = |after_s: u64| {
        run(49, async |bed| {
            bed.set_links(Links { rtt_ms: 700.0..=900.0, ..Links::HOME });
            let swarm = Swarm::training(bed, 7, 16).await;
            swarm.wait(20 + after_s).await;
            let ((_, owner), before) = (swarm.ordinary_part(), swarm.served());
            swarm.life(owner).custody.set_parts_max(Some(0));
            let has_heir = |swarm: &Swarm| {
                swarm.served().iter().any(|(part, &(_, node))| before[part].1 == owner && node != owner)
            };
            swarm.until("an heir serves", 30, has_heir).await
        })
    };
    let times = Vec::from_iter((0..12).map(handover));
    assert!(times.iter().all(|&time| time <= seconds(11)), "handovers took {times:?}");
}

#[test]
fn a_founder_that_began_alone_hands_over_its_untrained_parts_together() {
    run(45, async |bed| {
        let mut swarm = Swarm::new(bed, 202);
        swarm.config.checkpoint_bytes = (200_000, 200_000);
        swarm.grow(1).await;
        swarm.serve_all(60).await;
        swarm.grow(9).await;
        swarm.until("the founder has only its share", 40, |swarm| owned(swarm, 0) <= 21).await;
        swarm.settle(60).await;
    });
}
