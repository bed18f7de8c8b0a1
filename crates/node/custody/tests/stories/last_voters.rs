//! A swarm shrinks until one member is left. Its council keeps two voters, so no one disk can start it again.

use std::time::Duration;

use hivemesh_testbed::{Testbed, run};

use crate::lone_founder::{
    assert_goes_on_from, assert_it_waits_and_rejoins, has_grown, return_apart, the_moment_that,
};
use crate::stale::{copy_disks, last_saves};
use crate::swarm::Swarm;

/// Five members leave in this order, all but the last.
const TO_THE_NEWEST: [usize; 5] = [0, 1, 2, 3, 4];
const TO_THE_FOUNDER: [usize; 5] = [1, 2, 3, 4, 0];

async fn shrunk(bed: Testbed, order: [usize; 5]) -> Swarm {
    let swarm = Swarm::training(bed, 5, 12).await;
    for &node in &order[..4] {
        swarm.machine(node).run(swarm.life(node).custody.leave()).await;
        swarm.kill(&[node]);
        swarm.wait(20).await;
    }
    let voters = swarm.life(order[4]).custody.status().replicas.remove(0).voters;
    assert!(voters.len() == 2 && voters.iter().all(|&voter| order[3..].contains(&swarm.index(voter))));
    swarm
}

#[test]
fn the_last_two_voters_leave_within_seconds_and_are_told_to_keep_their_folders() {
    for order in [TO_THE_NEWEST, TO_THE_FOUNDER] {
        run(272, async |bed| {
            let swarm = Swarm::training(bed, 5, 12).await;
            for node in order {
                let began = swarm.bed.now();
                let left = swarm.machine(node).run(swarm.life(node).custody.hand_over()).await.unwrap();
                let took_s = (swarm.bed.now() - began).as_secs();
                assert!(
                    !order[3..].contains(&node) || (left.needs_folder && took_s < 15),
                    "{node}: {took_s} s"
                );
                swarm.kill(&[node]);
                swarm.wait(20).await;
            }
        });
    }
}

#[test]
#[should_panic(expected = "until one leads")]
fn known_bug_the_last_member_that_has_run_all_along_goes_on_with_newcomers() {
    run(273, async |bed| {
        let mut swarm = shrunk(bed, TO_THE_FOUNDER).await;
        swarm.grow(3).await;
        swarm.until("one leads", 120, |swarm| !swarm.leaders().is_empty()).await;
    });
}

#[test]
fn the_last_member_says_whom_it_waits_for_and_goes_on_with_the_other_voter_or_the_order() {
    for is_ordered in [false, true] {
        run(273, async |bed| {
            let mut swarm = shrunk(bed, TO_THE_NEWEST).await;
            let saves = last_saves(&swarm);
            swarm.kill(&[4]);
            swarm.restart(4).await;
            swarm.grow(3).await;
            swarm.life(4).custody.confirm_alone();
            swarm.wait(90).await;
            assert!(swarm.leaders().is_empty() && swarm.has_trouble(4, "1 more must return"));
            assert!(swarm.has_trouble(4, "hivemesh order give-up --all"));
            if is_ordered {
                swarm.give_up_council(4, 1).await.unwrap();
            } else {
                swarm.restart(3).await;
            }
            swarm.until("one leads", 60, |swarm| !swarm.leaders().is_empty()).await;
            // It may lack a part whose last save was made before it had to hold them all.
            let held = swarm.parts().zip(saves).filter(|&(part, _)| swarm.holders(part).contains(&4));
            let held: Vec<_> = held.collect();
            let are_saved = |swarm: &Swarm| held.iter().all(|&(part, save)| swarm.saved(part) > save);
            swarm.until("its parts are saved again", 180, are_saved).await;
            assert!(!held.is_empty() && swarm.losses() == 0);
        });
    }
}

/// Its friend is a member that left before the swarm grew again, and knows no better.
#[test]
fn the_last_member_starts_no_second_council_from_an_old_disk() {
    for (seed, order, has_friend) in
        [(272, TO_THE_NEWEST, false), (274, TO_THE_NEWEST, true), (313, TO_THE_FOUNDER, false)]
    {
        run(seed, async |bed| {
            let mut swarm = shrunk(bed, order).await;
            let old_disk = copy_disks(&swarm, &order[4..]);
            for &node in &order[1..4] {
                swarm.restart(node).await;
            }
            let mut swarm = swarm.trained_by(4).await;
            let half = return_apart(&mut swarm, &old_disk, 3, &order[..usize::from(has_friend)]).await;
            // There is nothing to confirm.
            swarm.life(order[4]).custody.confirm_alone();
            assert_it_waits_and_rejoins(&swarm, &half).await;
        });
    }
}

#[test]
fn a_founder_that_dies_just_as_its_council_grows_again_starts_no_second_one() {
    run(316, async |bed| {
        let mut swarm = shrunk(bed, TO_THE_FOUNDER).await;
        let old_disk = copy_disks(&swarm, &[0]);
        for node in 1..5 {
            swarm.restart(node).await;
        }
        swarm.grow(4).await;
        the_moment_that(&swarm, has_grown).await;
        swarm.kill(&[0]);
        swarm.wait(120).await;
        let half = return_apart(&mut swarm, &old_disk, 3, &[]).await;
        assert_it_waits_and_rejoins(&swarm, &half).await;
    });
}

#[test]
fn a_swarm_grows_again_with_no_order_although_its_last_member_restarts_meanwhile() {
    for after_ms in [500, 1000, 1500, 2000, 3000, 5000] {
        run(314, async |bed| {
            let mut swarm = shrunk(bed, TO_THE_FOUNDER).await;
            let saves = last_saves(&swarm);
            for node in 1..5 {
                swarm.restart(node).await;
            }
            the_moment_that(&swarm, |swarm| !swarm.leaders().is_empty()).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            swarm.kill(&[0]);
            swarm.restart(0).await;
            assert_goes_on_from(&swarm, saves).await;
        });
    }
}
