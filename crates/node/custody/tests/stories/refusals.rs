//! Saves that must wait for a new leader. Their owners keep the parts, and the work.

use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::Offence;

use crate::swarm::Swarm;

/// A part whose owner doesn't vote, and the voters.
async fn part_outside_the_council(bed: Testbed) -> (Swarm, PartId, Vec<usize>) {
    let swarm = Swarm::training(bed, 20, 20).await;
    swarm.until("it has nine voters", 300, Swarm::has_whole_council).await;
    swarm.save_all(60).await;
    let voters = swarm.voters();
    let part = swarm.parts().find(|&part| !voters.contains(&swarm.owner(part))).unwrap();
    (swarm, part, voters)
}

/// A leader that didn't see the part wait believes a long claim only when it has no time left over for the next save.
#[test]
fn a_save_after_one_that_used_up_a_new_leaders_belief_waits_and_accuses_nobody() {
    run(2, async |bed| {
        let (mut swarm, part, voters) = part_outside_the_council(bed).await;
        let (owner, before) = (swarm.owner(part), swarm.history(part).steps_dropped());

        // Holders believe that rate after 650 s. By then the leader is dead, and the followers have restarted and are asleep.
        *swarm.life(owner).host.hurried.lock() = Some((part, 10.0));
        swarm.wait(560).await;
        let saved = swarm.saved(part);
        for &follower in &voters[1..] {
            swarm.kill(&[follower]);
            swarm.restart(follower).await;
            swarm.wait(5).await;
        }
        swarm.wait(10).await;
        swarm.kill(&voters[..1]);
        voters[1..].iter().for_each(|&follower| swarm.machine(follower).pause(true));
        swarm.wait(120).await;
        *swarm.life(owner).host.hurried.lock() = Some((part, 2.0));
        voters[1..].iter().for_each(|&follower| swarm.machine(follower).resume());
        swarm.until("the long claim is believed", 600, |swarm| swarm.saved(part) > saved).await;
        assert_eq!(swarm.history(part).steps_dropped(), before, "the long claim was never believed");

        let saved = swarm.saved(part);
        swarm.until("it is saved again", 600, |swarm| swarm.saved(part) > saved).await;
        assert_eq!(swarm.history(part).steps_dropped(), before, "the part was given back");
        let charges = swarm.life(owner).net.world().take_suspicions();
        assert!(charges.iter().all(|charge| charge.offence != Offence::SavesIgnored), "{charges:?}");
    });
}

#[test]
fn an_owner_that_runs_on_keeps_its_work_when_all_the_voters_restart() {
    run(3, async |bed| {
        let (mut swarm, part, voters) = part_outside_the_council(bed).await;
        let before = swarm.history(part).steps_dropped();
        swarm.kill(&voters);
        swarm.wait(120).await;
        let saved = swarm.saved(part);
        for &voter in &voters {
            swarm.restart(voter).await;
        }
        swarm.until("it is saved again", 600, |swarm| swarm.saved(part) > saved).await;
        assert_eq!(swarm.history(part).steps_dropped(), before, "a running owner's steps were dropped");
    });
}

/// It takes all six who are left to restart the council, so two offers at once would both fail.
#[test]
fn candidates_with_and_without_their_logs_do_not_split_the_promises() {
    for seed in 0..8 {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 8, 10).await;
            swarm.rest().await;
            let voters = swarm.voters();
            swarm.kill(&voters[..5]);
            swarm.wait(20).await;
            voters[..2].iter().for_each(|&voter| swarm.machine(voter).disk().wipe());
            for &voter in &voters[..3] {
                swarm.restart(voter).await;
            }
            // Latecomers are awaited for a minute, and a failed offer costs half a minute more.
            swarm.until("it has a leader", 90, |swarm| !swarm.leaders().is_empty()).await;
        });
    }
}
