//! Councils with few voters to spare. Those that stop must say what mends it.

use std::time::Duration;

use hivemesh_testbed::{Testbed, run};

use crate::deaths::kill_voters;
use crate::stale::last_saves;
use crate::swarm::Swarm;

/// Nobody leads, nothing is saved, and every member says so in these words, and names the order that would end the wait.
pub async fn assert_waits_for(swarm: &Swarm, words: &str) {
    swarm.wait(5).await;
    let saves = last_saves(swarm);
    swarm.wait(115).await;
    assert!(swarm.leaders().is_empty() && last_saves(swarm) == saves);
    for node in swarm.up() {
        let is_told =
            swarm.has_trouble(node, words) && swarm.has_trouble(node, "hivemesh order give-up --all");
        assert!(is_told, "{:?}", swarm.life(node).custody.status().troubles);
    }
}

/// Two of the four may have old disks, and have made a save with the fifth.
async fn four_of_five_after_a_blackout(bed: Testbed) -> Swarm {
    let mut swarm = Swarm::training(bed, 5, 12).await;
    swarm.kill(&swarm.up());
    for node in 1..5 {
        swarm.restart(node).await;
    }
    swarm
}

#[test]
#[should_panic(expected = "until every part is saved again")]
fn known_bug_five_members_can_spare_one_after_a_blackout() {
    run(251, async |bed| _ = four_of_five_after_a_blackout(bed).await.save_all(180).await);
}

#[test]
fn four_of_five_say_whom_they_wait_for_and_lose_nothing() {
    run(251, async |bed| {
        let mut swarm = four_of_five_after_a_blackout(bed).await;
        assert_waits_for(&swarm, "1 more must return").await;
        swarm.restart(0).await;
        swarm.save_all(120).await;
        assert_eq!(swarm.losses(), 0);
    });
}

/// The founder dies as the only voter, and more members come.
async fn without_the_only_voter(bed: Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, 16);
    swarm.grow(2).await;
    swarm.settle(60).await;
    swarm.kill(&[0]);
    swarm.grow(4).await;
    swarm
}

#[test]
fn a_founder_that_loses_its_disk_as_the_only_voter_waits_for_the_order() {
    run(252, async |bed| {
        let mut swarm = without_the_only_voter(bed).await;
        swarm.machine(0).disk().wipe();
        swarm.restart(0).await;
        assert_waits_for(&swarm, "not being saved").await;
        swarm.give_up_council(0, 1).await.unwrap();
        swarm.settle(150).await;
        swarm.train(true);
        swarm.save_all(30).await;
    });
}

/// The swarm grew while one early member was off. The founder returns empty, and meets only that one.
#[test]
fn a_founder_with_an_empty_disk_does_not_begin_again_on_the_word_of_a_member_that_is_out_of_date() {
    run(253, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(2).await;
        swarm.settle(60).await;
        swarm.kill(&[1]);
        let mut swarm = swarm.trained_by(6).await;
        swarm.kill(&swarm.up());
        swarm.machine(0).disk().wipe();
        swarm.restart(1).await;
        swarm.restart(0).await;
        swarm.wait(240).await;
        assert!(swarm.leaders().is_empty() && swarm.served().is_empty());
    });
}

/// The same, while the swarm that it has forgotten runs out of its reach.
#[test]
fn a_founder_with_an_empty_disk_starts_no_second_council() {
    for newcomers in [0, 3] {
        run(253, async |bed| {
            let mut swarm = Swarm::new(bed, 16);
            swarm.grow(2).await;
            swarm.settle(60).await;
            swarm.kill(&[1]);
            let mut swarm = swarm.trained_by(8).await;
            swarm.kill(&[0]);
            swarm.settle(180).await;
            swarm.rest().await;
            let (old, saves) = (swarm.up(), last_saves(&swarm));
            old.iter().for_each(|&node| swarm.machine(node).pause(false));
            swarm.isolate(&old);
            swarm.machine(0).disk().wipe();
            swarm.restart(1).await;
            swarm.restart(0).await;
            swarm.grow(newcomers).await;
            swarm.isolate(&old);
            old.iter().for_each(|&node| swarm.machine(node).resume());
            swarm.train(true);
            swarm.wait(180).await;
            assert!(matches!(swarm.leaders()[..], [(leader, _)] if old.contains(&leader)));

            swarm.bed.heal();
            swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
            swarm.settle(180).await;
            swarm.save_all(40).await;
            swarm.save_all(40).await;
            for (part, save) in swarm.parts().zip(saves) {
                assert!(swarm.history(part).descends(swarm.saved(part), save.unwrap()), "{part:?}");
            }
        });
    }
}

/// The first saves are made before the newcomers vote. All but one of those are then away for a while.
#[test]
fn a_founder_with_an_empty_disk_undoes_no_save_that_it_confirmed_as_the_only_voter() {
    for stays in [2, 5, 9] {
        run(263, async |bed| {
            let mut swarm = Swarm::new(bed, 16);
            swarm.grow(2).await;
            swarm.settle(60).await;
            swarm.train(true);
            swarm.wait(2).await;
            swarm.grow(8).await;
            while last_saves(&swarm).iter().all(Option::is_none) {
                swarm.bed.sleep(Duration::from_millis(10)).await;
            }
            let away = Vec::from_iter((1..10).filter(|&node| node != stays));
            let saves = last_saves(&swarm);
            swarm.kill(&away);
            swarm.kill(&[0]);
            swarm.machine(0).disk().wipe();
            swarm.restart(0).await;
            swarm.wait(150).await;
            for node in away {
                swarm.restart(node).await;
            }
            swarm.wait(120).await;
            // Its council had one voter or three, and neither can spare a disk.
            if swarm.leaders().is_empty() {
                assert!(swarm.has_trouble(0, "hivemesh order give-up --all"));
                swarm.give_up_council(0, 1).await.unwrap();
                swarm.wait(60).await;
            }
            for (part, save) in swarm.parts().zip(saves).filter_map(|(part, save)| Some((part, save?))) {
                assert!(swarm.history(part).descends(Some(swarm.served()[&part].0), save), "{part:?}");
            }
            swarm.settle(60).await;
            swarm.save_all(40).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

/// The others can't tell it from one that is cut off, and goes on with newcomers.
#[test]
fn a_council_whose_only_voter_is_lost_waits_for_the_organiser() {
    run(254, async |bed| {
        let swarm = without_the_only_voter(bed).await;
        assert_waits_for(&swarm, "not being saved").await;
        swarm.give_up_council(1, 1).await.unwrap();
        swarm.train(true);
        swarm.save_all(150).await;
    });
}

fn assert_outlives_leaders(deaths: usize) {
    for seed in 255..262 {
        run(seed, async |bed| {
            let swarm = Swarm::training(bed, 24, 26).await;
            swarm.wait(30).await;
            kill_voters(&swarm, deaths, 5, true, |_| true).await;
            swarm.wait(120).await;
            let is_told = |node| swarm.has_trouble(node, "`hivemesh order ");
            assert!(!swarm.leaders().is_empty() || swarm.up().into_iter().all(is_told));
            let troubles = swarm.life(swarm.up()[0]).custody.status().troubles;
            assert!(!swarm.leaders().is_empty(), "the council needs an order: {troubles:?}");
        });
    }
}

/// The fourteen that are left can restart it, even if it has dropped none of the dead from its witnesses.
#[test]
fn a_council_of_24_outlives_ten_leaders_that_die_five_seconds_apart() {
    assert_outlives_leaders(10);
}

#[test]
#[should_panic(expected = "the council needs an order")]
fn known_bug_a_council_outlives_leaders_that_die_five_seconds_apart() {
    assert_outlives_leaders(12);
}

/// After a blackout one of three sleeps. The other two are killed, it wakes, and they start again.
#[test]
fn three_members_save_again_after_two_restarts_in_a_row_of_which_one_sleeps_through_the_second() {
    for seed in 0..24 {
        println!("seed {seed}");
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 3, 8).await;
            crate::forks::black_out(&mut swarm).await;
            swarm.until("there is a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
            swarm.bed.sleep(Duration::from_millis(seed / 2 * 150)).await;
            let sleeper = swarm.voters()[1];
            let others = Vec::from_iter((0..3).filter(|&node| node != sleeper));
            swarm.machine(sleeper).pause(seed % 2 == 0);
            swarm.wait(8).await;
            swarm.kill(&others);
            swarm.machine(sleeper).resume();
            swarm.wait(8).await;
            for node in others {
                swarm.restart(node).await;
            }
            swarm.save_all(85).await;
        });
    }
}
