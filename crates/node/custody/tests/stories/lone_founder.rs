//! A founder restarts as the only voter, with its own disk or an old one. The checker excuses nothing here, unless the
//! organiser confirms an old disk.

use std::time::Duration;

use hivemesh_custody::FoundOnDisk;
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{Testbed, run};

use crate::offline::open;
use crate::stale::{OldDisks, copy_disks, go_back, last_saves};
use crate::swarm::Swarm;

/// A founder that is still alone, and its disk.
async fn founded(bed: Testbed, councils: u16) -> (Swarm, OldDisks) {
    let mut swarm = Swarm::new(bed, 16);
    swarm.config.councils = councils;
    swarm.councils_may_overlap = councils > 1;
    swarm.grow(1).await;
    swarm.serve_all(10).await;
    let first_disk = copy_disks(&swarm, &[0]);
    (swarm, first_disk)
}

pub async fn the_moment_that(swarm: &Swarm, holds: impl Fn(&Swarm) -> bool) {
    let began = swarm.bed.now();
    while !holds(swarm) {
        assert!((swarm.bed.now() - began).as_secs() < 120);
        swarm.bed.sleep(Duration::from_millis(10)).await;
    }
}

/// A voter dies, and returns with an old disk to `newcomers` and `friends`. The rest can't reach them. Returns that half.
pub async fn return_apart(
    swarm: &mut Swarm,
    old_disk: &OldDisks,
    newcomers: usize,
    friends: &[usize],
) -> Vec<usize> {
    swarm.kill(&[old_disk[0].0]);
    swarm.wait(60).await;
    let rest = swarm.up();
    rest.iter().for_each(|&node| swarm.machine(node).pause(false));
    swarm.isolate(&rest);
    go_back(swarm, old_disk).await;
    for &node in friends {
        swarm.restart(node).await;
    }
    swarm.grow(newcomers).await;
    let half = swarm.up();
    swarm.isolate(&rest);
    rest.iter().for_each(|&node| swarm.machine(node).resume());
    half
}

/// For minutes nobody in that half leads, serves, or is told of a save, and the rest go on saving.
pub async fn assert_it_waits(swarm: &Swarm, half: &[usize]) {
    for _ in 0..180 {
        swarm.wait(1).await;
        assert!(swarm.leaders().iter().all(|(leader, _)| !half.contains(leader)), "it has a second council");
        assert!(half.iter().all(|&node| swarm.life(node).host.served().is_empty()));
    }
    let reader = *half.last().unwrap();
    let saved = swarm.machine(reader).run(swarm.life(reader).archive.saved(PartId(0))).await.unwrap();
    assert!(saved.is_err(), "{saved:?}");
    assert!(!swarm.leaders().is_empty());
    swarm.save_all(40).await;
}

/// Every part goes on from these saves, and nothing is lost or abandoned.
pub async fn assert_goes_on_from(swarm: &Swarm, saves: Vec<Option<Version>>) {
    swarm.settle(180).await;
    swarm.train(true);
    swarm.save_all(40).await;
    for (part, save) in swarm.parts().zip(saves) {
        assert!(swarm.history(part).descends(swarm.saved(part), save.unwrap()), "{part:?}");
    }
    assert_eq!(swarm.losses(), 0);
    for status in swarm.up().into_iter().map(|node| swarm.life(node).custody.status()) {
        assert!(!status.awaits_confirmation && status.abandoned.is_empty(), "{:?}", status.troubles);
    }
}

pub async fn assert_it_waits_and_rejoins(swarm: &Swarm, half: &[usize]) {
    assert_it_waits(swarm, half).await;
    let saves = last_saves(swarm);
    swarm.bed.heal();
    swarm.wait(30).await;
    assert_goes_on_from(swarm, saves).await;
}

/// The founder first restarts alone so often, and later returns with its first disk. Its clock is wrong by `offsets_s`:
/// while it is alone, and when it returns.
async fn with_the_first_disk(
    bed: Testbed,
    restarts: usize,
    [members, newcomers]: [usize; 2],
    offsets_s: [f64; 2],
) -> (Swarm, Vec<usize>) {
    let (mut swarm, first_disk) = founded(bed, 1).await;
    for _ in 0..restarts {
        swarm.kill(&[0]);
        swarm.machine(0).set_clock(offsets_s[0], 0.0);
        swarm.restart(0).await;
        swarm.confirm(0);
        swarm.serve_all(25).await;
    }
    let mut swarm = swarm.trained_by(members).await;
    swarm.kill(&[0]);
    swarm.machine(0).set_clock(offsets_s[1], 0.0);
    let half = return_apart(&mut swarm, &first_disk, newcomers, &[]).await;
    (swarm, half)
}

#[test]
fn a_lone_founder_that_restarts_waits_for_one_confirmation_and_goes_on_in_its_own_generation() {
    for councils in [1, 2] {
        run(223, async |bed| {
            let (mut swarm, first_disk) = founded(bed, councils).await;
            go_back(&mut swarm, &first_disk).await;
            swarm.wait(600).await;
            assert!(swarm.leaders().is_empty() && swarm.served().is_empty());
            let troubles = swarm.life(0).custody.status().troubles;
            assert_eq!(troubles.len(), 1, "{troubles:?}");
            swarm.confirm(0);
            swarm.serve_all(25).await;
            let swarm = swarm.trained_by(3).await;
            assert!(swarm.parts().all(|part| swarm.saved(part).unwrap().generation == 0));
        });
    }
}

#[test]
fn a_founder_with_its_first_disk_starts_no_second_council_however_many_newcomers_it_meets() {
    for (seed, sizes) in [(212, [7, 0]), (212, [7, 1]), (212, [7, 3]), (212, [7, 9]), (213, [4, 9])] {
        run(seed, async |bed| {
            let (swarm, half) = with_the_first_disk(bed, 0, sizes, [0.0; 2]).await;
            assert_it_waits_and_rejoins(&swarm, &half).await;
        });
    }
}

#[test]
fn a_founder_with_its_first_disk_starts_no_second_council_whatever_its_restarts_and_its_clock() {
    for (seed, restarts, newcomers, offsets_s) in [
        (213, 1, 3, [0.0; 2]),
        (216, 2, 7, [0.0; 2]),
        (217, 1, 3, [0.0, -3600.0]),
        (225, 1, 7, [86_400.0, 0.0]),
    ] {
        run(seed, async |bed| {
            let (swarm, half) = with_the_first_disk(bed, restarts, [7, newcomers], offsets_s).await;
            assert_it_waits_and_rejoins(&swarm, &half).await;
        });
    }
}

#[test]
fn a_founder_of_several_councils_with_its_first_disk_starts_no_second_ones() {
    run(220, async |bed| {
        let (swarm, first_disk) = founded(bed, 2).await;
        let mut swarm = swarm.trained_by(7).await;
        let half = return_apart(&mut swarm, &first_disk, 3, &[]).await;
        assert_it_waits_and_rejoins(&swarm, &half).await;
    });
}

#[test]
fn a_founder_that_goes_back_to_just_before_a_promotion_starts_no_second_council() {
    run(275, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(8).await;
        let has_replica = |swarm: &Swarm, node: usize| !swarm.life(node).custody.status().replicas.is_empty();
        the_moment_that(&swarm, |swarm| (1..8).filter(|&node| has_replica(swarm, node)).count() >= 2).await;
        let old_disk = copy_disks(&swarm, &[0]);
        assert_eq!(swarm.voters(), [0]);
        let mut swarm = swarm.trained_by(0).await;
        let half = return_apart(&mut swarm, &old_disk, 3, &[]).await;
        assert_it_waits_and_rejoins(&swarm, &half).await;
    });
}

pub fn has_grown(swarm: &Swarm) -> bool {
    let knows = |node: usize| {
        swarm.life(node).custody.status().replicas.iter().any(|one| one.votes && one.voters.len() >= 4)
    };
    knows(0) && swarm.voters().into_iter().all(knows)
}

/// Eight join the founder and its first member, and it dies as soon as `is_time`. Also returns its first disk.
async fn dying_when(bed: Testbed, is_time: impl Fn(&Swarm) -> bool) -> (Swarm, OldDisks) {
    let (mut swarm, first_disk) = founded(bed, 1).await;
    swarm.grow(1).await;
    swarm.settle(60).await;
    swarm.train(true);
    swarm.wait(2).await;
    swarm.grow(8).await;
    the_moment_that(&swarm, is_time).await;
    swarm.kill(&[0]);
    (swarm, first_disk)
}

#[test]
fn a_founder_that_dies_just_as_its_council_grows_starts_no_second_one_from_its_first_disk() {
    run(276, async |bed| {
        let (mut swarm, first_disk) = dying_when(bed, has_grown).await;
        swarm.settle(180).await;
        swarm.save_all(40).await;
        let half = return_apart(&mut swarm, &first_disk, 3, &[]).await;
        assert_it_waits_and_rejoins(&swarm, &half).await;
    });
}

#[test]
fn a_founder_that_loses_its_disk_just_after_the_first_save_serves_nothing_older() {
    for stays in [2, 5, 9] {
        run(277, async |bed| {
            let has_saved = |swarm: &Swarm| last_saves(swarm).iter().any(Option::is_some);
            let (mut swarm, _) = dying_when(bed, has_saved).await;
            let (away, saves) = (Vec::from_iter((1..10).filter(|&node| node != stays)), last_saves(&swarm));
            swarm.kill(&away);
            swarm.machine(0).disk().wipe();
            swarm.restart(0).await;
            swarm.wait(150).await;
            for (part, save) in swarm.parts().zip(saves).filter_map(|(part, save)| Some((part, save?))) {
                let served = swarm.served().get(&part).map(|&(version, _)| version);
                assert!(served.is_none() || swarm.history(part).descends(served, save), "{part:?}");
            }
        });
    }
}

/// The blackout comes before the two halves can meet, or this long after. One of the true voters is slow to start.
#[test]
fn a_blackout_while_a_founder_waits_with_its_first_disk_loses_no_save() {
    for after_ms in [None, Some(0), Some(1500)] {
        run(270, async |bed| {
            let (mut swarm, half) = with_the_first_disk(bed, 0, [7, 3], [0.0; 2]).await;
            assert_it_waits(&swarm, &half).await;
            swarm.rest().await;
            let saves = last_saves(&swarm);
            swarm.bed.heal();
            if let Some(after_ms) = after_ms {
                swarm
                    .until("it has met them", 120, |swarm| !swarm.life(0).custody.awaits_confirmation())
                    .await;
                swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            }
            swarm.kill(&swarm.up());
            for node in (0..11).filter(|&node| node != 7).chain([7]) {
                swarm.wait(if node == 7 { 30 } else { 0 }).await;
                swarm.restart(node).await;
            }
            swarm.wait(120).await;
            assert_goes_on_from(&swarm, saves).await;
        });
    }
}

#[test]
fn a_recovery_while_a_founder_waits_with_its_first_disk_goes_on_from_the_true_saves() {
    for lost in [&[][..], &[3, 4, 5, 6, 7]] {
        run(288, async |bed| {
            let (mut swarm, half) = with_the_first_disk(bed, 0, [7, 3], [0.0; 2]).await;
            assert_it_waits(&swarm, &half).await;
            swarm.rest().await;
            let is_held = |&part: &PartId| swarm.holders(part).iter().any(|node| !lost.contains(node));
            let saves = Vec::from_iter(swarm.parts().filter(is_held).map(|part| (part, swarm.saved(part))));
            swarm.kill(&swarm.up());
            swarm.bed.heal();
            swarm.restart(1).await;
            for node in (0..11).filter(|node| *node != 1 && !lost.contains(node)) {
                swarm.restart(node).await;
            }
            // Two of seven witnesses can't promise for the rest.
            if swarm.recover(1, &swarm.organiser, 1).await.is_err() {
                assert!(!lost.is_empty());
                swarm.give_up_council(1, 2).await.unwrap();
            }
            swarm.wait(240).await;
            assert!(!saves.is_empty());
            for (part, save) in saves {
                assert!(
                    swarm.history(part).descends(Some(swarm.served()[&part].0), save.unwrap()),
                    "{part:?}"
                );
            }
        });
    }
}

#[test]
fn the_folders_of_a_swarm_give_its_last_saves_beside_a_founders_first_disk() {
    run(284, async |bed| {
        let (swarm, half) = with_the_first_disk(bed, 0, [7, 3], [0.0; 2]).await;
        assert_it_waits(&swarm, &half).await;
        swarm.rest().await;
        swarm.kill(&swarm.up());
        let archive = open(&swarm, 0..11).await;
        assert!(archive.split_off().is_empty());
        assert!(
            swarm.parts().all(|part| archive.find(part) == FoundOnDisk::Saved(swarm.saved(part).unwrap()))
        );
    });
}

/// The organiser confirms the founder's first disk. Also returns the true council's saves.
async fn confirmed_by_mistake(bed: Testbed, sizes: [usize; 2]) -> (Swarm, Vec<usize>, Vec<Version>) {
    let (swarm, half) = with_the_first_disk(bed, 0, sizes, [0.0; 2]).await;
    swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
    swarm.confirm(0);
    swarm.until("both halves have leaders", 120, |swarm| swarm.leaders().len() == 2).await;
    swarm.wait(60).await;
    swarm.train(false);
    swarm.wait(90).await;
    let saves = saves_at(&swarm, 1).await;
    (swarm, half, saves)
}

pub async fn saves_at(swarm: &Swarm, node: usize) -> Vec<Version> {
    let mut saves = Vec::new();
    for part in swarm.parts() {
        let saved = swarm.machine(node).run(swarm.life(node).archive.saved(part)).await.unwrap();
        saves.push(saved.unwrap().unwrap().version);
    }
    saves
}

async fn assert_the_true_council_goes_on_from(swarm: &Swarm, saves: Vec<Version>) {
    swarm.train(true);
    swarm.wait(120).await;
    for ((part, save), now) in swarm.parts().zip(saves).zip(saves_at(swarm, 1).await) {
        assert!(now > save && swarm.history(part).descends(Some(now), save), "{part:?}");
    }
}

#[test]
fn a_founder_that_is_confirmed_by_mistake_and_stays_the_only_voter_rejoins_the_true_council() {
    for newcomers in [0, 1] {
        run(212, async |bed| {
            let (swarm, _, saves) = confirmed_by_mistake(bed, [7, newcomers]).await;
            swarm.bed.heal();
            swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
            swarm.settle(180).await;
            assert_the_true_council_goes_on_from(&swarm, saves).await;
        });
    }
}

#[test]
fn two_histories_after_a_mistaken_confirmation_are_reported_and_never_merged() {
    for sizes in [[7, 3], [4, 9]] {
        run(213, async |bed| {
            let (swarm, half, saves) = confirmed_by_mistake(bed, sizes).await;
            let others = saves_at(&swarm, half[1]).await;
            swarm.bed.heal();
            swarm.wait(120).await;
            let leaders = swarm.leaders();
            assert!(leaders.len() == 2 && leaders.iter().all(|one| swarm.has_trouble(one.0, "split in two")));
            for &(node, _) in &leaders {
                let split = Err(hivemesh_custody::RecoverError::Split);
                assert_eq!(swarm.recover(node, &swarm.organiser, 1).await, split);
                assert_eq!(swarm.give_up_council(node, 1).await, split);
            }
            assert_eq!((saves_at(&swarm, 1).await, saves_at(&swarm, half[1]).await), (saves.clone(), others));

            swarm.kill(&half);
            assert_the_true_council_goes_on_from(&swarm, saves).await;
            assert!(swarm.up().into_iter().all(|node| !swarm.has_trouble(node, "split")));
        });
    }
}

#[test]
#[should_panic(expected = "the run has two histories")]
fn known_bug_a_mistaken_confirmation_starts_no_second_history() {
    run(213, async |bed| {
        let (swarm, half, saves) = confirmed_by_mistake(bed, [7, 3]).await;
        assert_eq!(saves_at(&swarm, half[1]).await, saves, "the run has two histories");
    });
}

#[test]
fn the_folders_of_two_histories_are_told_apart() {
    run(285, async |bed| {
        let (swarm, half, saves) = confirmed_by_mistake(bed, [7, 3]).await;
        swarm.kill(&swarm.up());
        assert_eq!(open(&swarm, 0..11).await.split_off(), half);
        let archive = open(&swarm, 1..8).await;
        assert!(swarm.parts().zip(saves).all(|(part, save)| archive.find(part) == FoundOnDisk::Saved(save)));
    });
}

#[test]
fn a_confirmation_does_nothing_while_the_founder_can_reach_the_council_that_it_forgot() {
    run(220, async |bed| {
        let (swarm, first_disk) = founded(bed, 1).await;
        let mut swarm = swarm.trained_by(7).await;
        let saves = last_saves(&swarm);
        go_back(&mut swarm, &first_disk).await;
        swarm.confirm(0);
        swarm.wait(60).await;
        assert_goes_on_from(&swarm, saves).await;
    });
}

/// It needs the confirmation only if its disk had no other voter yet.
pub async fn restart_the_founder(swarm: &mut Swarm) {
    swarm.kill(&[0]);
    swarm.restart(0).await;
    swarm.life(0).custody.confirm_alone();
}

#[test]
fn a_founder_that_restarts_with_its_own_disk_while_its_council_grows_goes_on() {
    for after_s in 0..8 {
        run(221, async |bed| {
            let (mut swarm, _) = founded(bed, 1).await;
            swarm.grow(3).await;
            swarm.wait(after_s).await;
            restart_the_founder(&mut swarm).await;
            swarm.settle(120).await;
        });
    }
}

#[test]
fn a_founder_whose_slow_disk_loses_power_just_after_a_recovery_goes_on() {
    for after_ms in [0, 700, 1500, 3000, 6000] {
        run(319, async |bed| {
            let mut swarm = Swarm::training(bed, 5, 12).await;
            swarm.recover(0, &swarm.organiser, 1).await.unwrap();
            swarm.machine(0).disk().set_fsync(Duration::from_secs(1));
            let has_learner = |swarm: &Swarm| {
                let replicas = |node| swarm.life(node).custody.status().replicas;
                (1..5).flat_map(replicas).any(|one| one.generation == 1)
            };
            the_moment_that(&swarm, has_learner).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            swarm.kill(&[0]);
            swarm.machine(0).disk().set_fsync(None);
            restart_the_founder(&mut swarm).await;
            swarm.settle(180).await;
            swarm.save_all(40).await;
        });
    }
}

#[test]
fn a_founder_that_waits_for_a_swarm_that_is_gone_can_give_it_up() {
    run(222, async |bed| {
        let (swarm, first_disk) = founded(bed, 1).await;
        let mut swarm = swarm.trained_by(3).await;
        swarm.kill(&swarm.up());
        go_back(&mut swarm, &first_disk).await;
        swarm.wait(120).await;
        assert!(swarm.leaders().is_empty() && swarm.has_trouble(0, "hivemesh order recover"));
        assert!(swarm.recover(0, &swarm.organiser, 1).await.is_err());
        swarm.give_up_council(0, 2).await.unwrap();
        swarm.wait(5).await;
        restart_the_founder(&mut swarm).await;
        swarm.until("it leads again", 150, |swarm| !swarm.leaders().is_empty()).await;
    });
}

#[test]
fn a_founder_that_goes_back_while_it_is_the_only_voter_goes_on_with_its_learners() {
    run(214, async |bed| {
        let (mut swarm, first_disk) = founded(bed, 1).await;
        swarm.grow(1).await;
        swarm.settle(60).await;
        go_back(&mut swarm, &first_disk).await;
        swarm.confirm(0);
        swarm.trained_by(3).await;
    });
}

#[test]
fn a_founder_whose_members_have_all_gone_resumes_though_it_has_addresses_to_try() {
    run(215, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.grow(2).await;
        swarm.settle(60).await;
        swarm.kill(&[0, 1]);
        swarm.restart(0).await;
        swarm.confirm(0);
        swarm.serve_all(150).await;
    });
}

#[test]
fn a_founder_whose_visitors_never_made_its_council_grow_resumes_alone() {
    for seed in 279..283 {
        run(seed, async |bed| {
            let mut swarm = Swarm::new(bed, 8);
            swarm.grow(2).await;
            swarm.settle(60).await;
            swarm.kill(&[1]);
            swarm.grow(1).await;
            swarm.wait(30).await;
            swarm.kill(&[2]);
            swarm.wait(60).await;
            assert_eq!(swarm.voters(), [0]);
            swarm.kill(&[0]);
            swarm.restart(0).await;
            swarm.confirm(0);
            swarm.serve_all(150).await;
        });
    }
}
