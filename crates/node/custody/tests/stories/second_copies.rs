//! A second council's copies have higher versions than the first one's saves, and may have more steps. No review and no
//! census may take them for later saves.

use std::time::Duration;

use hivemesh_custody::FoundOnDisk;
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{Testbed, run};

use crate::offline::open;
use crate::stale::split_with;
use crate::swarm::Swarm;

/// The second council has trained for longer than the first, and both are at rest. Also returns the first one's saves.
async fn overtaken(bed: Testbed) -> (Swarm, Vec<Version>) {
    let (swarm, half) = split_with(bed, 0, [7, 3], [0.0; 2]).await;
    (1..8).for_each(|node| swarm.machine(node).pause(false));
    swarm.wait(300).await;
    swarm.train(false);
    (1..8).for_each(|node| swarm.machine(node).resume());
    swarm.wait(90).await;
    let mut true_saves = Vec::new();
    for part in swarm.parts() {
        let ask = async |node| {
            let saved = swarm.machine(node).run(swarm.life(node).archive.saved(part)).await.unwrap();
            saved.unwrap().unwrap().version
        };
        let (first, second) = (ask(1).await, ask(half[1]).await);
        assert!(first.step < second.step);
        true_saves.push(first);
    }
    (swarm, true_saves)
}

async fn assert_goes_on_from(swarm: &Swarm, saves: Vec<Version>) {
    swarm.wait(120).await;
    swarm.settle(180).await;
    swarm.train(true);
    swarm.save_all(40).await;
    for (part, save) in swarm.parts().zip(saves) {
        let goes_on = swarm.history(part).descends(Some(swarm.served()[&part].0), save);
        assert!(goes_on, "{part:?} has gone on from the second council's copy");
    }
}

/// It comes before the halves can meet, or this long after the second has lost its leader.
#[test]
fn a_blackout_while_two_councils_merge_adopts_nothing_of_the_second() {
    for after_ms in [None, Some(0), Some(1500)] {
        println!("{after_ms:?} ms");
        run(270, async |bed| {
            let (mut swarm, true_saves) = overtaken(bed).await;
            swarm.bed.heal();
            if let Some(after_ms) = after_ms {
                swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
                swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            }
            swarm.kill(&swarm.up());
            // One of the first council's voters is slow to start, so its review lasts until the others have joined it.
            for node in (0..11).filter(|&node| node != 7).chain([7]) {
                swarm.wait(if node == 7 { 30 } else { 0 }).await;
                swarm.restart(node).await;
            }
            assert_goes_on_from(&swarm, true_saves).await;
        });
    }
}

/// Nothing has been saved since the merge, and every node has restarted.
#[test]
fn a_census_after_a_merge_takes_nothing_of_the_second_council() {
    run(271, async |bed| {
        let (mut swarm, true_saves) = overtaken(bed).await;
        swarm.bed.heal();
        swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
        swarm.settle(180).await;
        swarm.kill(&swarm.up());
        for node in 0..11 {
            swarm.restart(node).await;
        }
        swarm.recover(1, &swarm.organiser, 1).await.unwrap();
        assert_goes_on_from(&swarm, true_saves).await;
    });
}

/// The halves merge while these members of the second are switched off. Then every node stops.
async fn merged_without(bed: Testbed, sleepers: &[usize]) -> (Swarm, Vec<Version>) {
    let (swarm, true_saves) = overtaken(bed).await;
    swarm.kill(sleepers);
    swarm.bed.heal();
    swarm.wait(150).await;
    swarm.settle(180).await;
    swarm.kill(&swarm.up());
    (swarm, true_saves)
}

async fn recover_with(bed: Testbed, sleepers: &[usize]) {
    let (mut swarm, true_saves) = merged_without(bed, sleepers).await;
    for node in (0..11).filter(|node| !sleepers.contains(node)) {
        swarm.restart(node).await;
    }
    swarm.recover(1, &swarm.organiser, 1).await.unwrap();
    for &node in sleepers {
        swarm.restart(node).await;
    }
    assert_goes_on_from(&swarm, true_saves).await;
}

#[test]
fn a_census_takes_nothing_from_a_member_of_the_second_council_that_slept_through_the_merge() {
    run(282, async |bed| recover_with(bed, &[10]).await);
}

/// They bear each other out, but followed another chain than those who disown their copies.
#[test]
fn a_census_takes_nothing_from_half_a_second_council_that_slept_through_the_merge() {
    run(290, async |bed| recover_with(bed, &[9, 10]).await);
}

/// One member's word against a save is what a liar would give, so the leader must compare the chains.
#[test]
fn a_census_takes_nothing_from_a_second_council_that_mostly_slept_through_the_merge() {
    run(283, async |bed| recover_with(bed, &[8, 9, 10]).await);
}

/// The order comes before any member has given way.
async fn recover_during_a_split(bed: Testbed, lost: &[usize]) {
    let (mut swarm, true_saves) = overtaken(bed).await;
    swarm.kill(&swarm.up());
    swarm.bed.heal();
    swarm.restart(1).await;
    swarm.recover(1, &swarm.organiser, 1).await.unwrap();
    for node in (0..11).filter(|node| *node != 1 && !lost.contains(node)) {
        swarm.restart(node).await;
    }
    assert_goes_on_from(&swarm, true_saves).await;
}

#[test]
fn a_census_during_a_split_takes_nothing_of_the_second_council() {
    run(288, async |bed| recover_during_a_split(bed, &[]).await);
}

/// The second council's members have heard of the order, and restart before they are asked. Or the order is given again.
#[test]
fn a_census_during_a_split_outlasts_restarts_and_a_second_order() {
    for is_given_twice in [false, true] {
        run(312, async |bed| {
            let (mut swarm, true_saves) = overtaken(bed).await;
            swarm.kill(&swarm.up());
            swarm.bed.heal();
            swarm.restart(1).await;
            swarm.recover(1, &swarm.organiser, 1).await.unwrap();
            for node in (0..11).filter(|&node| node != 1) {
                swarm.restart(node).await;
            }
            let have_heard = |swarm: &Swarm| (0..11).all(|node| swarm.life(node).custody.generation(0) == 1);
            swarm.until("all have heard of it", 20, have_heard).await;
            swarm.wait(2).await;
            if is_given_twice {
                swarm.recover(2, &swarm.organiser, 2).await.unwrap();
            } else {
                for node in [0, 8, 9, 10] {
                    swarm.kill(&[node]);
                    swarm.restart(node).await;
                }
            }
            assert_goes_on_from(&swarm, true_saves).await;
        });
    }
}

/// So few would not have made it give way either. They might be all that is left of a forgotten trial.
#[test]
#[should_panic(expected = "has gone on from the second council's copy")]
fn known_bug_a_census_that_hears_few_of_the_first_council_takes_nothing_of_the_second() {
    run(288, async |bed| recover_during_a_split(bed, &[3, 4, 5, 6, 7]).await);
}

/// The first council's chain bears the later date, so only its members' own dates keep its saves from being disowned.
#[test]
fn a_census_disowns_nothing_of_the_first_council_although_its_founders_clock_was_a_day_ahead() {
    let story = |seed| {
        run(seed, async |bed| {
            let (mut swarm, half) = split_with(bed, 1, [7, 7], [86_400.0, 0.0]).await;
            swarm.train(false);
            swarm.wait(90).await;
            let mut true_saves = Vec::new();
            for part in swarm.parts() {
                let (first, second) =
                    (saved_at(&swarm, 1, part).await, saved_at(&swarm, half[1], part).await);
                // Both have leapt. In a split that stays, the order takes the highest versions.
                if first < second {
                    return false;
                }
                true_saves.push(first);
            }
            swarm.kill(&swarm.up());
            swarm.bed.heal();
            swarm.restart(1).await;
            swarm.recover(1, &swarm.organiser, 1).await.unwrap();
            for node in (0..15).filter(|&node| node != 1) {
                swarm.restart(node).await;
            }
            assert_goes_on_from(&swarm, true_saves).await;
            true
        })
    };
    assert!((291..311).any(story));
}

async fn saved_at(swarm: &Swarm, node: usize, part: PartId) -> Version {
    let saved = swarm.machine(node).run(swarm.life(node).archive.saved(part)).await.unwrap();
    saved.unwrap().unwrap().version
}

/// The swarm stops for good after the merge, or in the middle of a census, when no log says which saves were the last.
#[test]
fn the_folders_of_a_swarm_that_has_merged_give_nothing_of_the_second_council() {
    for is_in_census in [false, true] {
        run(284, async |bed| {
            let (mut swarm, true_saves) = merged_without(bed, &[]).await;
            if is_in_census {
                swarm.restart(1).await;
                swarm.recover(1, &swarm.organiser, 1).await.unwrap();
                swarm.kill(&[1]);
            }
            for nodes in [Vec::from_iter(0..11), vec![0, 1, 8, 9, 10], vec![0, 8, 9, 10], vec![10]] {
                let archive = open(&swarm, nodes.clone()).await;
                assert!(archive.split_off().is_empty());
                for (part, &save) in swarm.parts().zip(&true_saves) {
                    let found = archive.fetch(part).await.map(|state| state.version);
                    assert!(found <= Some(save), "{nodes:?} give the second council's {part:?}");
                    assert!(nodes.len() < 11 || archive.find(part) == FoundOnDisk::Saved(save));
                }
            }
        });
    }
}

/// The swarm stops before the halves meet, or this long after the second has lost its leader.
#[test]
fn the_folders_of_a_second_council_are_told_from_the_first_ones() {
    for after_ms in [None, Some(0), Some(1500)] {
        run(285, async |bed| {
            let (swarm, true_saves) = overtaken(bed).await;
            if let Some(after_ms) = after_ms {
                swarm.bed.heal();
                swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
                swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            }
            swarm.kill(&swarm.up());
            let second = open(&swarm, 0..11).await.split_off();
            assert!(after_ms.is_some() || second == [0, 8, 9, 10]);
            let archive = open(&swarm, (0..11).filter(|node| !second.contains(node))).await;
            for (part, save) in swarm.parts().zip(true_saves) {
                assert_eq!(archive.find(part), FoundOnDisk::Saved(save), "after {after_ms:?} ms");
            }
        });
    }
}
