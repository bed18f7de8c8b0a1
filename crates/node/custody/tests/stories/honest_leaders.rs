//! The remedies for bad or short-lived leaders must cost an honest swarm nothing.

use hivemesh_testbed::{Links, Nat, Testbed, run};

use crate::swarm::Swarm;

fn steps_dropped(swarm: &Swarm) -> usize {
    swarm.parts().map(|part| swarm.history(part).steps_dropped()).sum()
}

/// Two in five of its nodes are behind routers, and all have the worst planned link.
async fn far_apart(bed: Testbed, nodes: usize) -> Swarm {
    bed.set_links(Links {
        rtt_ms: 1000.0..=1000.0,
        up_mbps: 10.0..=10.0,
        down_mbps: 10.0..=10.0,
        ..Links::HOME
    });
    let mut swarm = Swarm::new(bed, nodes as u32 + 2);
    for node in 0..nodes {
        swarm
            .grow_behind(if node % 5 < 3 {
                Nat::Open
            } else {
                [Nat::PortRestricted, Nat::Symmetric][node % 2]
            })
            .await;
    }
    swarm.settle(240).await;
    swarm.train(true);
    swarm.save_all(90).await;
    swarm
}

/// How often a leader changed in this time, and for how many seconds a council had none.
async fn watch_leaders(swarm: &Swarm, time_s: u64) -> (usize, usize) {
    let leaders = || Vec::from_iter(swarm.leaders().into_iter().map(|(node, one)| (node, one.council)));
    let (mut last, mut changes, mut leaderless_s) = (leaders(), 0, 0);
    for _ in 0..time_s {
        swarm.wait(1).await;
        let now = leaders();
        leaderless_s += usize::from(now.len() < swarm.config.councils.into());
        changes += now.iter().filter(|one| !last.contains(one)).count();
        last = now;
    }
    (changes, leaderless_s)
}

#[test]
fn a_paused_swarm_on_the_worst_links_keeps_its_leader() {
    run(943, async |bed| {
        let swarm = far_apart(bed, 14).await;
        swarm.wait(200).await;
        swarm.train(false);
        assert_eq!((watch_leaders(&swarm, 600).await, steps_dropped(&swarm)), ((0, 0), 0));
    });
}

#[test]
fn councils_that_share_too_little_room_keep_their_leaders() {
    run(944, async |bed| {
        let mut swarm = Swarm::new(bed, 30);
        swarm.config.councils = 2;
        swarm.grow(8).await;
        swarm.serve_all(120).await;
        swarm.train(true);
        swarm.wait(200).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(Some(210)));
        swarm.wait(60).await;
        assert_eq!((watch_leaders(&swarm, 300).await, steps_dropped(&swarm)), ((0, 0), 0));
        assert!(swarm.served().len() < 30);
    });
}

#[test]
fn a_leader_stays_while_a_part_waits_for_its_owner_and_all_its_holders() {
    run(945, async |bed| {
        let swarm = Swarm::training(bed, 12, 12).await;
        swarm.wait(30).await;
        swarm.rest().await;
        let leader = swarm.voters()[0];
        swarm.kill(
            &swarm.parts().map(|part| swarm.holders(part)).find(|away| !away.contains(&leader)).unwrap(),
        );
        assert_eq!(watch_leaders(&swarm, 400).await, (0, 0));
    });
}
