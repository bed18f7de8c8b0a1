//! A large part keeps its last save's holders, which may not be its owner's partners.

use hivemesh_testbed::run;

use crate::swarm::Swarm;

/// Only the choice of partners knows of crowds. See `journal/second-reading-of-the-speed-work.md`.
#[test]
#[should_panic(expected = "only founders hold")]
fn known_bug_every_large_save_has_a_copy_outside_the_founders_soon_after_a_crowd_has_come() {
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
