//! Full-size experts go to the links that can carry them, and a failover moves none of their bytes.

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
