//! Holders that die between their receipts and the commit, with the only leader that knew them.

use std::time::Duration;

use futures::future::join;
use hivemesh_testbed::{Testbed, run};

use crate::swarm::Swarm;

const OLD_MEMBERS: usize = 12;

/// A swarm at rest, whose newcomers own nothing and are among its owners' partners. No recorded save names them yet.
async fn with_newcomers(bed: Testbed, newcomers: usize) -> Swarm {
    let mut swarm = Swarm::training(bed, OLD_MEMBERS, 24).await;
    swarm.rest().await;
    swarm.config.parts_max = Some(0);
    swarm.grow(newcomers).await;
    swarm.wait(15).await;
    swarm
}

/// The leader dies as the first newcomer stores a copy. Those that don't vote die once their receipts are out.
async fn kill_leader_and_newcomers(swarm: &Swarm) {
    let (voters, newcomers) = (swarm.voters(), OLD_MEMBERS..swarm.nodes.len());
    // With the leader, they must be under half of the witnesses.
    let mortal = newcomers.clone().filter(|node| !voters.contains(node));
    let mortal = Vec::from_iter(mortal.take((swarm.nodes.len() - 1) / 2 - 1));
    assert!(!mortal.is_empty());
    while newcomers.clone().all(|node| swarm.life(node).custody.status().copies_held == 0) {
        swarm.bed.sleep(Duration::from_millis(10)).await;
    }
    swarm.kill(&voters[..1]);
    swarm.wait(2).await;
    swarm.kill(&mortal);
}

async fn owners_save_on(bed: Testbed, newcomers: usize) {
    let swarm = with_newcomers(bed, newcomers).await;
    let leader = swarm.voters()[0];
    let parts = Vec::from_iter(swarm.parts().filter(|&part| swarm.owner(part) != leader));
    let dropped = || parts.iter().map(|&part| swarm.history(part).steps_dropped()).sum::<usize>();
    let before = dropped();
    swarm.train(true);
    kill_leader_and_newcomers(&swarm).await;

    swarm.save_all(40).await;
    swarm.save_all(40).await;
    swarm.rest().await;
    assert_eq!(dropped(), before);
}

#[test]
fn a_save_is_recorded_without_a_holder_that_died_before_the_new_leader_heard_of_it() {
    run(1, async |bed| owners_save_on(bed, 5).await);
}

#[test]
fn a_save_that_such_deaths_leave_short_of_copies_is_sent_to_other_holders() {
    (2..5).for_each(|seed| run(seed, async |bed| owners_save_on(bed, 16).await));
}

#[test]
fn a_part_is_not_handed_over_without_a_last_save_that_the_new_leader_refuses() {
    run(5, async |bed| {
        let swarm = with_newcomers(bed, 16).await;
        let (part, owner) = swarm.ordinary_part();
        let before = swarm.history(part).steps_dropped();
        swarm.train(true);
        let leave = async {
            let has_stepped = |swarm: &Swarm| Some(swarm.served()[&part].0) > swarm.saved(part);
            swarm.until("the part has stepped", 10, has_stepped).await;
            swarm.machine(owner).run(swarm.life(owner).custody.hand_over()).await.unwrap()
        };
        join(leave, kill_leader_and_newcomers(&swarm)).await;
        swarm.kill(&[owner]);

        swarm.serve_all(60).await;
        assert_eq!(swarm.history(part).steps_dropped(), before);
    });
}
