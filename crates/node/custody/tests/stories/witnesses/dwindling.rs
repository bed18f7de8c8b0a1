//! Members go for good, one at a time. Those who are left must be able to save, and to restart.

use hivemesh_testbed::run;

use super::{save_those_with_holders, witnesses};
use crate::forks::black_out;
use crate::swarm::Swarm;

#[test]
fn the_third_of_three_members_may_come_back_with_a_new_key_again_and_again() {
    for apart_s in [25, 55] {
        run(660, async |bed| {
            let mut swarm = Swarm::training(bed, 3, 8).await;
            for third in 2..6 {
                swarm.kill(&[third]);
                swarm.grow(1).await;
                swarm.wait(apart_s).await;
            }
            swarm.save_all(60).await;
            assert_eq!((witnesses(&swarm).len(), swarm.losses()), (3, 0));
        });
    }
}

#[test]
fn saving_goes_on_when_most_members_go_for_good_one_at_a_time() {
    for (members, left, apart_s) in [(10, 5, 25), (24, 5, 60)] {
        run(661, async |bed| {
            let swarm = Swarm::training(bed, members, 26).await;
            for node in left..members {
                swarm.kill(&[node]);
                swarm.wait(apart_s).await;
            }
            swarm.save_all(60).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

#[test]
fn ten_members_that_are_left_of_24_restart_after_a_blackout() {
    run(662, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        for node in 10..24 {
            swarm.kill(&[node]);
            swarm.wait(20).await;
        }
        swarm.wait(47).await;
        black_out(&mut swarm).await;
        swarm.save_all(150).await;
    });
}

async fn go_one_by_one(swarm: &Swarm, count: usize, apart_s: u64) {
    for node in swarm.up().into_iter().rev().take(count) {
        swarm.kill(&[node]);
        swarm.wait(apart_s).await;
    }
}

#[test]
fn twelve_members_wake_without_the_last_two_however_slowly_they_went_to_bed() {
    for apart_s in [25, 60, 300] {
        run(674, async |bed| {
            let mut swarm = Swarm::training(bed, 12, 14).await;
            go_one_by_one(&swarm, 12, apart_s).await;
            for node in 2..12 {
                swarm.restart(node).await;
            }
            swarm.save_all(150).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

/// They can't tell that from an evening, so for six hours their list has eight.
#[test]
#[should_panic(expected = "until every part is saved again")]
fn known_bug_four_members_that_are_left_of_twelve_go_on_saving() {
    run(674, async |bed| {
        let swarm = Swarm::training(bed, 12, 14).await;
        go_one_by_one(&swarm, 8, 60).await;
        swarm.save_all(120).await;
    });
}

/// A disk is tried again 15 s after it has failed, so the blackouts fall all over that time.
#[test]
fn a_member_with_a_full_disk_blocks_no_restart() {
    for after_s in (70..90).step_by(2) {
        run(663, async |bed| {
            let mut swarm = Swarm::training(bed, 5, 12).await;
            swarm.machine(4).disk().set_full(true);
            swarm.wait(after_s).await;
            black_out(&mut swarm).await;
            swarm.save_all(120).await;
        });
    }
}

#[test]
fn a_swarm_of_132_outlives_its_first_33_members() {
    run(664, async |bed| {
        let mut swarm = Swarm::training(bed, 33, 35).await;
        swarm.grow(99).await;
        swarm.wait(90).await;
        let early = witnesses(&swarm).into_iter().filter(|&node| node < 33).count();
        assert!(early <= 24, "{early} of the 63 witnesses are of the first quarter");
        swarm.kill(&Vec::from_iter(0..33));
        save_those_with_holders(&swarm, 90).await;
    });
}
