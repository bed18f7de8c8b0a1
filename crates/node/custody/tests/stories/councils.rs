//! Voters that forget, councils that are split, and power cuts.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use hivemesh_testbed::run;

use crate::deaths;
use crate::swarm::{Swarm, seconds};

fn votes(swarm: &Swarm, node: usize) -> bool {
    swarm.life(node).custody.status().replicas.iter().any(|replica| replica.votes)
}

#[test]
fn voters_return_with_a_stale_and_an_empty_disk_and_catch_up_before_they_vote() {
    run(20, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let (stale, empty) = (swarm.voters()[0], swarm.voters()[1]);
        let old_disk = swarm.machine(stale).disk().snapshot();
        swarm.wait(60).await;
        swarm.kill(&[stale, empty]);
        swarm.machine(stale).disk().restore(&old_disk);
        swarm.machine(empty).disk().wipe();

        swarm.isolate(&[stale, empty]);
        swarm.restart(stale).await;
        swarm.restart(empty).await;
        swarm.wait(6).await;
        for node in [stale, empty] {
            assert!(!votes(&swarm, node) && swarm.life(node).host.served().is_empty());
        }
        swarm.bed.heal();
        swarm.until("both vote again", 60, |swarm| votes(swarm, stale) && votes(swarm, empty)).await;
        swarm.settle(60).await;
        swarm.save_all(20).await;
    });
}

#[test]
fn a_partition_splits_a_council_and_only_the_majority_saves() {
    run(21, async |bed| {
        let swarm = Swarm::training(bed, 14, 28).await;
        let minority = swarm.voters()[..4].to_vec();
        swarm.isolate(&minority);
        let parts_to_search: Vec<_> =
            swarm.served().into_iter().filter(|(_, (_, owner))| minority.contains(owner)).collect();
        swarm.wait(45).await;
        let assert_minority_saved_nothing = || {
            for &(part, (then, _)) in &parts_to_search {
                let saved = swarm.saved(part).unwrap();
                assert!(!saved.same_epoch(then) || saved <= then, "the minority saved");
            }
        };
        assert_minority_saved_nothing();
        assert!(minority.iter().all(|&node| swarm.has_trouble(node, "does not answer")));
        for part in
            swarm.parts().filter(|&part| swarm.holders(part).iter().any(|holder| !minority.contains(holder)))
        {
            assert!(!minority.contains(&swarm.owner(part)));
        }

        // The minority's owners serve whoever is on their side, since for all they know the majority is only off for the night.
        let serves = |swarm: &Swarm, node| !swarm.life(node).host.served().is_empty();
        assert!(minority.iter().all(|&node| serves(&swarm, node)));
        swarm.wait(570).await;
        assert!(minority.iter().all(|&node| serves(&swarm, node)));
        assert_minority_saved_nothing();

        swarm.bed.heal();
        let serves_old_epoch = |swarm: &Swarm, &(part, (then, owner)): &(_, (_, usize))| {
            swarm.life(owner).host.served().iter().any(|&(id, now)| id == part && now.same_epoch(then))
        };
        swarm
            .until("the caretakers stop", 60, |swarm| {
                !parts_to_search.iter().any(|sought| serves_old_epoch(swarm, sought))
            })
            .await;
        // Each part's last save and owner, and when either was last seen to change.
        let state = |part| (swarm.saved(part), swarm.served().get(&part).map(|&(_, owner)| owner));
        let mut saves: Vec<_> = swarm.parts().map(|part| (part, state(part), None)).collect();
        let mut look = || {
            for (part, seen, when) in &mut saves {
                if state(*part) != *seen {
                    (*seen, *when) = (state(*part), Some(swarm.bed.now()));
                }
            }
        };
        let watch = async {
            loop {
                look();
                swarm.bed.sleep(Duration::from_millis(200)).await;
            }
        };
        select(pin!(watch), pin!(swarm.settle(90))).await;
        look();
        // Parts this old are saved every 20.4 s, and a save takes up to 2 s. So a part has 23 s from its last save, or
        // from when a new owner began to serve it. Any other has 20 s from now.
        let due = swarm.bed.now() + seconds(20);
        let is_saved_again = |swarm: &Swarm, &(part, (saved, _), when): &(_, (_, _), Option<Duration>)| {
            let (is_saved, due) = (swarm.saved(part) > saved, when.map_or(due, |when| when + seconds(23)));
            assert!(is_saved || swarm.bed.now() < due, "{part:?} is late");
            is_saved
        };
        let count = |swarm: &Swarm| saves.iter().filter(|save| is_saved_again(swarm, save)).count();
        swarm.until("every part is saved again", 23, |swarm| count(swarm) == saves.len()).await;
        assert_eq!(swarm.losses(), 0);
    });
}

#[test]
fn everything_loses_power_and_resumes_by_itself_from_what_was_saved() {
    run(22, async |bed| {
        let mut swarm = Swarm::training(bed, 14, 28).await;
        let everyone = swarm.up();
        swarm.kill(&everyone);
        let saved: Vec<_> = swarm.parts().map(|part| swarm.saved(part)).collect();
        for node in everyone {
            swarm.wait(1).await;
            swarm.restart(node).await;
        }
        swarm.serve_all(40).await;
        assert!(swarm.parts().zip(saved).all(|(part, saved)| swarm.history(part).restored() >= saved));
        swarm.save_all(20).await;
    });
}

#[test]
fn after_a_blackout_a_council_waits_for_a_majority_and_two_more() {
    run(23, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let old_disks = [0, 1].map(|node| swarm.machine(node).disk().snapshot());
        swarm.wait(60).await;
        swarm.kill(&swarm.up());
        (0..2).for_each(|node| swarm.machine(node).disk().restore(&old_disks[node]));
        for node in 0..6 {
            swarm.restart(node).await;
        }
        swarm.wait(90).await;
        assert!(swarm.leaders().is_empty() && swarm.served().is_empty());

        swarm.restart(6).await;
        swarm.until("there is a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
        swarm.restart(7).await;
        swarm.restart(8).await;
        swarm.settle(90).await;
        assert_eq!(swarm.losses(), 0);
    });
}

#[test]
fn a_swarm_of_four_survives_a_blackout_with_an_empty_disk() {
    run(24, async |bed| {
        let mut swarm = Swarm::training(bed, 4, 8).await;
        swarm.kill(&swarm.up());
        swarm.machine(0).disk().wipe();
        for node in 0..4 {
            swarm.restart(node).await;
        }
        swarm.settle(60).await;
        swarm.save_all(20).await;
        assert_eq!(swarm.losses(), 0);
    });
}

#[test]
fn a_founder_whose_disk_goes_back_to_when_it_was_alone_does_not_rule_alone() {
    run(25, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(1).await;
        swarm.serve_all(10).await;
        let first_disk = swarm.machine(0).disk().snapshot();
        let mut swarm = swarm.trained_by(7).await;

        // Nobody leads, so only the others' disks can tell it that the council has grown.
        swarm.kill(&swarm.up());
        swarm.machine(0).disk().restore(&first_disk);
        for node in 0..3 {
            swarm.restart(node).await;
        }
        swarm.wait(60).await;
        assert!(swarm.leaders().is_empty());

        for node in 3..8 {
            swarm.restart(node).await;
        }
        swarm.settle(90).await;
        swarm.save_all(20).await;
    });
}

#[test]
fn a_founder_that_really_is_alone_resumes_after_a_restart() {
    run(26, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(1).await;
        swarm.serve_all(10).await;
        swarm.kill(&[0]);
        swarm.restart(0).await;
        swarm.confirm(0);
        swarm.serve_all(25).await;
    });
}

#[test]
fn a_council_outlives_a_voters_death_every_five_seconds() {
    run(27, async |bed| {
        let swarm = Swarm::training(bed, 20, 20).await;
        let first_voters = swarm.voters();
        for &voter in &first_voters {
            swarm.kill(&[voter]);
            swarm.wait(5).await;
        }
        swarm.until("the council is whole", 40, Swarm::has_whole_council).await;
    });
}

#[test]
fn a_council_outlives_founders_that_die_leader_first_soon_after_a_crowd_has_come() {
    for seed in 100..103 {
        run(seed, async |bed| {
            let swarm = deaths::founders_die_leader_first(bed, 3).await;
            swarm.until("the council is whole", 40, Swarm::has_whole_council).await;
        });
    }
}

#[test]
fn a_council_outlives_ten_leaders_that_die_eight_seconds_apart() {
    run(103, async |bed| {
        let swarm = Swarm::training(bed, 24, 24).await;
        deaths::kill_voters(&swarm, 10, 8, true, |_| true).await;
        swarm.until("the council is whole", 40, Swarm::has_whole_council).await;
    });
}

#[test]
fn replicas_pass_to_newcomers_until_the_founders_can_all_die_at_once() {
    run(28, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 9).await;
        swarm.wait(60).await;
        swarm.grow(51).await;
        swarm.wait(90).await;
        let voters = swarm.voters();
        swarm.wait(30).await;
        assert_eq!(swarm.voters(), voters, "the voters should have come to rest");

        swarm.kill(&[0, 1, 2, 3, 4, 5, 6, 7, 8]);
        swarm.until("the council is whole", 40, Swarm::has_whole_council).await;
    });
}

#[test]
fn a_council_does_not_shrink_so_far_that_a_blackout_needs_every_voter() {
    run(29, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let voters = swarm.voters();
        voters[6..].iter().for_each(|&voter| swarm.machine(voter).pause(false));
        swarm.wait(30).await;
        swarm.kill(&voters);
        for &voter in &voters[1..] {
            swarm.restart(voter).await;
        }
        swarm.settle(90).await;
        swarm.save_all(20).await;
    });
}
