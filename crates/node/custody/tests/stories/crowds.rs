//! A crowd that arrives while the founder still leads every council.

use hivemesh_testbed::{Nat, run};

use crate::swarm::Swarm;

/// See `journal/the-silent-start.md`.
#[test]
fn a_founder_is_spared_the_tests_of_links_and_soon_leads_only_its_own_council() {
    run(1602, async |bed| {
        let mut swarm = Swarm::new(bed, 64);
        (swarm.config.councils, swarm.config.checkpoint_bytes) = (16, (3_000_000, 140_000));
        swarm.grow(1).await;
        swarm.machine(0).set_mbps(10.0, 10.0);
        for _ in 0..100 {
            swarm.add(Nat::Open).await;
        }
        let led = |swarm: &Swarm| {
            Vec::from_iter(
                swarm.leaders().into_iter().filter(|(node, _)| *node == 0).map(|(_, one)| one.council),
            )
        };
        swarm.until("the founder has passed its councils on", 20, |swarm| led(swarm).len() == 1).await;
        assert_eq!(swarm.machine(0).take_dropped_bytes().map(|(_, bytes)| bytes), [0, 0]);
        assert_eq!(led(&swarm), [swarm.home(0)]);
        let tests = |node| swarm.life(node).net.world().meter().readings().counter("requests", "Filler");
        assert!(swarm.up().into_iter().filter(|&node| tests(node) > 0).count() > 50);
    });
}

#[test]
fn no_leader_gives_way_when_a_crowd_has_members_serve_fewer_councils() {
    run(1601, async |bed| {
        let mut swarm = Swarm::new(bed, 64);
        swarm.config.councils = 10;
        swarm.grow(11).await;
        swarm.wait(40).await;
        let leaders = |swarm: &Swarm| {
            Vec::from_iter(swarm.leaders().into_iter().map(|(node, one)| (node, one.council)))
        };
        let before = leaders(&swarm);
        // Among 200, a member serves about the first four of its row.
        assert!(
            before.iter().any(|&(node, council)| (council + 10 - swarm.home(node)) % 10 >= 6),
            "{before:?}"
        );
        for _ in 0..195 {
            swarm.add(Nat::Open).await;
        }
        swarm.wait(25).await;
        assert_eq!(leaders(&swarm), before);
    });
}
