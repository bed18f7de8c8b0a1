//! One member tells a restarted voter that its council has changed since.

use hivemesh_testbed::run;

use super::swarm::Swarm;
use crate::wire::AskConfiguration;

#[test]
fn a_newcomers_made_up_revision_does_not_keep_a_small_council_from_electing() {
    run(74, async |bed| {
        let mut swarm = Swarm::training(bed, 3, 8).await;
        swarm.kill(&[0, 1, 2]);
        for node in 0..3 {
            swarm.restart(node).await;
        }
        swarm.grow(1).await;
        swarm.life(3).net.serve(|_, _: AskConfiguration| std::future::ready((0, 1 << 50)));
        swarm.wait(30).await;
        assert!(swarm.leaders().is_empty(), "it may be right, so it is heeded for a while");

        swarm.until("the council has a leader", 120, |swarm| !swarm.leaders().is_empty()).await;
        swarm.save_all(200).await;
    });
}

#[test]
fn a_signer_that_holds_back_a_restarted_council_does_so_only_until_it_is_banned() {
    run(75, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.grow(2).await;
        swarm.settle(60).await;
        swarm.life(1).net.serve(|_, _: AskConfiguration| std::future::ready((0, 1 << 50)));
        swarm.kill(&[0]);
        swarm.restart(0).await;
        swarm.confirm(0);
        swarm.wait(150).await;
        assert!(swarm.leaders().is_empty(), "it may be right, and its word is all that there is");

        swarm.shun(&[0], &[1]);
        swarm.until("the council has a leader", 120, |swarm| !swarm.leaders().is_empty()).await;
    });
}
