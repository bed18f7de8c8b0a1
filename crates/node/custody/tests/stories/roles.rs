//! Full-size experts go to the links that can carry them, and a failover moves none of their bytes.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};

use crate::swarm::{Swarm, seconds};

const EXPERTS: u32 = 24;
/// Up and down.
const MBPS: [(f64, f64); 8] = [
    (40.0, 40.0),
    (40.0, 40.0),
    (8.0, 40.0),
    (30.0, 50.0),
    (50.0, 30.0),
    (40.0, 8.0),
    (40.0, 40.0),
    (35.0, 35.0),
];

async fn placed(bed: Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, EXPERTS);
    (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (EXPERTS, (3_000_000, 0));
    for (node, (up, down)) in MBPS.into_iter().enumerate() {
        swarm.grow(1).await;
        swarm.machine(node).set_mbps(up, down);
        // Then a member hosts from about 14 Mbps, much as in `loom`.
        *swarm.life(node).host.processor_bytes_per_s.lock() = 2_500_000;
    }
    swarm.serve_all(60).await;
    swarm
}

fn parts_of(swarm: &Swarm, node: usize) -> Vec<PartId> {
    swarm.parts().filter(|&part| swarm.owner(part) == node).collect()
}

#[test]
fn links_are_measured_before_the_first_placement_so_the_narrow_get_nothing_to_give_up() {
    for seed in 1..=3 {
        run(seed, async |bed| {
            let swarm = placed(bed).await;
            swarm.wait(60).await;
            let counts = Vec::from_iter((0..MBPS.len()).map(|node| parts_of(&swarm, node).len()));
            let has_none = Vec::from_iter((0..MBPS.len()).filter(|&node| counts[node] == 0));
            assert_eq!(has_none, [2, 5], "{counts:?}");
            // A leader may give itself only an eighth at once, and gets the rest of its share afterwards.
            let leader = swarm.voters()[0];
            assert_eq!(
                swarm.epochs(),
                EXPERTS as usize + counts[leader].saturating_sub(EXPERTS as usize / 8)
            );
        });
    }
}

#[test]
fn a_dead_hosts_experts_run_on_their_holders_within_15_s() {
    run(1, async |bed| {
        let swarm = placed(bed).await;
        swarm.train(true);
        swarm.wait(5).await;
        swarm.train(false);
        swarm.wait(150).await;
        let victim = [3, 4].into_iter().find(|&node| node != swarm.voters()[0]).unwrap();
        let orphans =
            Vec::from_iter(parts_of(&swarm, victim).into_iter().map(|part| (part, swarm.holders(part))));
        swarm.kill(&[victim]);
        let took = swarm.serve_all(60).await;
        assert!(!orphans.is_empty() && took < seconds(15), "{took:?}");
        assert!(orphans.iter().all(|(part, holders)| holders.contains(&swarm.owner(*part))), "{orphans:?}");
    });
}

#[test]
fn a_newcomer_with_a_small_monthly_cap_spends_none_of_it_on_testing_its_link() {
    run(1, async |bed| {
        let mut swarm = placed(bed).await;
        for (cap, tests) in [(1_000_000_000, false), (500_000_000_000, true)] {
            swarm.grow(1).await;
            let node = swarm.nodes.len() - 1;
            swarm.life(node).custody.set_monthly_bytes(Some(cap));
            swarm.wait(30).await;
            let sent = swarm.machine(node).sent_bytes();
            assert_eq!(sent > 2_000_000, tests, "it sent {sent} bytes");
        }
    });
}

/// The owner of each group, if each is served whole by one.
fn hosts_of_groups(swarm: &Swarm) -> Option<Vec<usize>> {
    let (served, size) = (swarm.served(), swarm.config.group_size as usize);
    let owners = Vec::from_iter(served.range(..PartId(swarm.config.shards_from)).map(|(_, &(_, node))| node));
    let are_whole = owners.chunks(size).all(|group| group.iter().all(|&node| node == group[0]));
    (are_whole && owners.len() == swarm.config.shards_from as usize)
        .then(|| owners.into_iter().step_by(size).collect())
}

#[test]
fn groups_stay_whole_in_three_councils_through_a_crash_and_a_departure() {
    run(1, async |bed| {
        let mut swarm = Swarm::new(bed, 12 * 4 + 2);
        (swarm.config.councils, swarm.config.group_size) = (3, 4);
        swarm.grow(8).await;
        let most_on_one = |swarm: &Swarm| {
            let hosts = hosts_of_groups(swarm)?;
            hosts.iter().map(|host| hosts.iter().filter(|&other| other == host).count()).max()
        };
        swarm.until("nobody has three groups", 90, |swarm| most_on_one(swarm) == Some(2)).await;
        swarm.train(true);
        swarm.save_all(30).await;

        swarm.kill(&[swarm.owner(PartId(0))]);
        swarm.serve_all(60).await;
        assert!(hosts_of_groups(&swarm).is_some(), "{:?}", swarm.served());

        let leaver = swarm.owner(PartId(4));
        swarm.life(leaver).custody.set_parts_max(Some(0));
        let has_left = |swarm: &Swarm| hosts_of_groups(swarm).is_some_and(|hosts| !hosts.contains(&leaver));
        swarm.until("its groups are whole elsewhere", 60, has_left).await;
        swarm.save_all(30).await;
        assert_eq!(swarm.losses(), 0);
    });
}

/// See `journal/moves-that-help.md`.
#[test]
fn an_heir_that_takes_over_a_minute_to_fetch_a_group_keeps_it() {
    run(1, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (16, (3_000_000, 0));
        swarm.config.group_size = 16;
        swarm.grow(7).await;
        (0..7).for_each(|node| swarm.machine(node).set_mbps(50.0, 50.0));
        swarm.serve_all(60).await;
        swarm.train(true);
        swarm.wait(2).await;
        swarm.train(false);
        swarm
            .until("all are saved", 300, |swarm| swarm.parts().all(|part| swarm.live_copies(part) == 4))
            .await;
        let (holders, epochs) = (swarm.holders(PartId(0)), swarm.epochs());
        for node in 0..7 {
            match holders.contains(&node) {
                true => swarm.life(node).custody.set_parts_max(Some(if node == swarm.owner(PartId(0)) {
                    16
                } else {
                    0
                })),
                false => swarm.machine(node).set_mbps(50.0, 6.0),
            }
        }
        swarm.kill(&[swarm.owner(PartId(0))]);
        swarm.serve_all(120).await;
        assert_eq!((swarm.epochs() - epochs, hosts_of_groups(&swarm).is_some()), (16, true));
    });
}

/// A group of `loom` leaves a host whose transfers get what they would of a busy home link. Returns the longest time for which an
/// expert took no gradients, and the share of their time on the old host in which the experts did take them.
fn hand_over_a_group(seed: u64, is_heir_a_holder: bool) -> (Duration, f64) {
    run(seed, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (16, (3_000_000, 0));
        (swarm.config.group_size, swarm.config.retention.tiers) = (16, Vec::new());
        swarm.grow(7).await;
        for node in 0..7 {
            swarm.machine(node).set_mbps(8.0, 8.0);
            swarm.life(node).host.makes_deltas.store(true, Relaxed);
            swarm.life(node).host.delta_padding.store(700_000, Relaxed);
        }
        swarm.serve_all(60).await;
        swarm.train(true);
        swarm.save_all(300).await;
        let (owner, holders, leader) = (swarm.owner(PartId(0)), swarm.holders(PartId(0)), swarm.voters()[0]);
        let may_inherit = |&node: &usize| ![owner, leader].contains(&node);
        let heir =
            (0..7).filter(may_inherit).find(|node| holders.contains(node) == is_heir_a_holder).unwrap();
        for node in (0..7).filter(|node| ![owner, heir].contains(node)) {
            swarm.life(node).custody.set_parts_max(Some(0));
        }
        swarm.wait(5).await;
        swarm.life(owner).custody.set_parts_max(Some(0));

        let (began, mut closed_s, mut open_s) = (swarm.bed.now(), [0; 16], 0);
        while hosts_of_groups(&swarm) != Some(vec![heir]) {
            assert!(swarm.bed.now() - began < seconds(400), "the group is still moving");
            let served = swarm.served();
            open_s += served.values().filter(|&&(_, node)| node == owner).count() as u64;
            swarm
                .parts()
                .for_each(|part| closed_s[part.0 as usize] += u64::from(!served.contains_key(&part)));
            swarm.wait(1).await;
        }
        assert!(swarm.parts().all(|part| swarm.history(part).steps_dropped() == 0));
        let all_s = open_s + closed_s.iter().sum::<u64>();
        (seconds(closed_s.into_iter().max().unwrap()), open_s as f64 / all_s as f64)
    })
}

/// See `journal/handovers-that-keep-learning.md`.
#[test]
fn a_group_learns_on_while_it_is_handed_over_and_each_expert_is_closed_for_seconds() {
    let outcomes =
        [(1, true), (2, true), (1, false), (2, false)].map(|(seed, holds)| hand_over_a_group(seed, holds));
    assert!(outcomes.iter().all(|&(closed, open)| closed <= seconds(20) && open >= 0.75), "{outcomes:?}");
}
