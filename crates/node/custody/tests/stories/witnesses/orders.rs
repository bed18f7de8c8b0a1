//! The organiser's orders follow the rules of any other restart.

use futures::future::join;
use hivemesh_custody::RecoverError;
use hivemesh_ids::Version;
use hivemesh_testbed::{Testbed, run};
use hivemesh_trust::FoundingKey;

use crate::lone_founder::saves_at;
use crate::stale::{copy_disks, forget_all_since, go_back, last_saves};
use crate::swarm::Swarm;

/// Four of nine miss some saves. After a blackout three of the others have old disks, and two are 45 s late.
#[test]
fn an_order_to_recover_waits_for_latecomers_as_any_restart_does() {
    run(668, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let voters = swarm.voters();
        let disks = copy_disks(&swarm, &voters[2..]);
        swarm.kill(&voters[5..]);
        swarm.wait(35).await;
        swarm.kill(&voters[..5]);
        let is_held = |&(part, _): &_| swarm.holders(part).iter().any(|holder| voters[..2].contains(holder));
        let saves = Vec::from_iter(swarm.parts().zip(last_saves(&swarm)).filter(is_held));
        go_back(&mut swarm, &disks).await;

        let (machine, custody) = (swarm.machine(voters[2]).clone(), swarm.life(voters[2]).custody.clone());
        let order = machine.run(custody.recover(FoundingKey::recovery(&swarm.organiser, 0, 1)));
        let come_late = async {
            swarm.wait(45).await;
            assert!(swarm.leaders().is_empty(), "it has not waited");
            swarm.restart(voters[0]).await;
            swarm.restart(voters[1]).await;
        };
        assert_eq!(join(order, come_late).await.0, Some(Ok(())));
        swarm.save_all(120).await;
        assert!(!saves.is_empty());
        for (part, save) in saves {
            assert!(swarm.history(part).descends(swarm.saved(part), save.unwrap()), "{part:?}");
        }
    });
}

#[test]
fn a_node_that_never_met_a_stopped_councils_leader_does_not_use_its_generation_again() {
    run(669, async |bed| {
        let mut swarm = Swarm::training(bed, 6, 12).await;
        swarm.recover(0, &swarm.organiser, 1).await.unwrap();
        swarm.settle(90).await;
        swarm.kill(&[0, 1, 2]);
        swarm.wait(60).await;
        swarm.grow(1).await;
        assert_eq!(swarm.recover(6, &swarm.organiser, 1).await, Err(RecoverError::GenerationUsed(1)));
        assert_eq!(swarm.life(6).custody.generation(0), 1);
    });
}

#[test]
fn the_census_of_a_council_of_4096_parts_ends() {
    run(670, async |bed| {
        let mut swarm = Swarm::new(bed, 4096);
        swarm.config.checkpoint_bytes = (200, 200);
        swarm.grow(4).await;
        swarm.settle(120).await;
        swarm.train(true);
        swarm.wait(1).await;
        swarm.train(false);
        let are_saved = |swarm: &Swarm| swarm.parts().all(|part| swarm.saved(part).is_some());
        swarm.until("all are saved", 120, are_saved).await;
        swarm.give_up_council(1, 1).await.unwrap();
        let go_on =
            |swarm: &Swarm| swarm.served().values().filter(|one| one.0.generation == 1).count() == 4096;
        swarm.until("all go on", 120, go_on).await;
    });
}

/// Seven of nine go back, and the two that know better return when the parts have gone on.
#[test]
fn the_organiser_goes_back_to_saves_that_turn_up_and_can_undo_that() {
    run(205, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let (voters, older) = (swarm.voters(), last_saves(&swarm));
        let (fresh, disks) = (&voters[..2], copy_disks(&swarm, &voters[2..]));
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.rest().await;
        let is_held = |&part: &_| swarm.holders(part).iter().any(|holder| fresh.contains(holder));
        let (held, forgotten) = (Vec::from_iter(swarm.parts().filter(is_held)), last_saves(&swarm));
        swarm.kill(&voters);
        forget_all_since(&swarm, &older);
        go_back(&mut swarm, &disks).await;
        swarm.train(true);
        swarm.wait(200).await;
        for &node in fresh {
            swarm.restart(node).await;
        }
        swarm.settle(180).await;
        swarm.rest().await;

        let all = Vec::from_iter(swarm.parts());
        let reclaim =
            async |key| swarm.machine(0).run(swarm.life(0).archive.reclaim(key, &all)).await.unwrap();
        let stranger = hivemesh_net::Identity::from_seed([9; 32]);
        assert!(!held.is_empty() && reclaim(&stranger).await.is_err());
        swarm.wait(60).await;
        for wanted in [forgotten, last_saves(&swarm)] {
            let reclaimed = reclaim(&swarm.organiser).await.unwrap();
            swarm.wait(120).await;
            for &part in &held {
                let (now, wanted) = (swarm.saved(part), wanted[part.0 as usize].unwrap());
                assert!(reclaimed.contains(&part) && swarm.history(part).descends(now, wanted), "{part:?}");
                assert_eq!(now.unwrap().step, wanted.step);
            }
        }
    });
}

/// The organiser is cut off with two of eight, and gives the council up. Both halves save, and then they meet. Returns the last
/// saves of the five.
pub async fn given_up_while_it_works(bed: Testbed) -> (Swarm, Vec<Version>) {
    let (swarm, saves) = given_up_until_they_meet(bed).await;
    swarm.wait(200).await;
    (swarm, saves)
}

async fn given_up_until_they_meet(bed: Testbed) -> (Swarm, Vec<Version>) {
    let swarm = Swarm::training(bed, 8, 16).await;
    swarm.isolate(&[0, 1, 2]);
    swarm.wait(70).await;
    swarm.give_up_council(0, 1).await.unwrap();
    swarm.wait(90).await;
    swarm.train(false);
    swarm.wait(30).await;
    assert!(last_saves(&swarm).iter().flatten().any(|save| save.generation == 1));
    // Each of these two readers then follows its own half.
    let saves = saves_at(&swarm, 3).await;
    swarm.machine(0).run(swarm.life(0).archive.waiting()).await.unwrap().unwrap();
    swarm.bed.heal();
    (swarm, saves)
}

#[test]
fn a_council_that_still_works_outlasts_the_order_to_give_it_up_and_goes_on_with_every_save() {
    for seed in 671..674 {
        run(seed, async |bed| {
            let (swarm, saves) = given_up_while_it_works(bed).await;
            let half = |node| if node < 3 { "is in the newer half" } else { "is in the older half" };
            swarm
                .until("all say so", 1, |swarm| (0..8).all(|node| swarm.has_trouble(node, half(node))))
                .await;
            assert_eq!(saves_at(&swarm, 3).await, saves);
            let read = swarm.life(0).archive.saved(hivemesh_ids::PartId(15));
            assert!(swarm.machine(0).run(read).await.unwrap().is_err());
            assert_eq!(swarm.recover(0, &swarm.organiser, 2).await, Err(RecoverError::Split));

            swarm.recover(3, &swarm.organiser, 2).await.unwrap();
            swarm.settle(180).await;
            swarm.train(true);
            swarm.save_all(60).await;
            for (part, save) in swarm.parts().zip(saves) {
                assert!(swarm.history(part).descends(swarm.saved(part), save), "{part:?}");
            }
            assert!((0..8).all(|node| !swarm.has_trouble(node, "split")));
        });
    }
}

#[test]
fn the_organiser_keeps_the_older_half_through_a_new_node() {
    run(671, async |bed| {
        let (mut swarm, saves) = given_up_while_it_works(bed).await;
        swarm.kill(&[0, 1, 2]);
        swarm.grow(1).await;
        swarm.wait(30).await;
        assert_eq!(swarm.machine(8).run(swarm.life(8).custody.finds_split(0)).await, Some(true));
        assert_eq!(swarm.life(8).custody.generation(0), 1);
        swarm.recover(8, &swarm.organiser, 2).await.unwrap();
        for node in 0..3 {
            swarm.restart(node).await;
        }
        swarm.settle(180).await;
        swarm.train(true);
        swarm.save_all(60).await;
        for (part, save) in swarm.parts().zip(saves) {
            assert!(swarm.history(part).descends(swarm.saved(part), save), "{part:?}");
        }
    });
}

#[test]
fn a_council_that_outlasts_the_order_to_give_it_up_also_outlasts_a_blackout() {
    run(671, async |bed| {
        let (mut swarm, _) = given_up_while_it_works(bed).await;
        crate::forks::black_out(&mut swarm).await;
        swarm.wait(300).await;
        let goes_on = swarm.leaders().iter().any(|(_, replica)| replica.generation == 0);
        assert!(goes_on, "the older half has given way with no order");
    });
}

/// The newer half runs all night, and the older half's members return five minutes apart.
#[test]
fn the_older_half_keeps_every_save_however_slowly_it_wakes() {
    run(672, async |bed| {
        let (mut swarm, saves) = given_up_while_it_works(bed).await;
        swarm.kill(&[3, 4, 5, 6, 7]);
        for node in 3..8 {
            swarm.wait(300).await;
            swarm.restart(node).await;
        }
        swarm.wait(150).await;
        swarm.recover(3, &swarm.organiser, 2).await.unwrap();
        swarm.settle(180).await;
        swarm.train(true);
        swarm.save_all(60).await;
        for (part, save) in swarm.parts().zip(saves) {
            assert!(swarm.history(part).descends(swarm.saved(part), save), "{part:?}");
        }
    });
}

async fn assert_the_older_half_can_be_kept(swarm: &Swarm, saves: Vec<Version>) {
    assert!(
        (3..8).all(|node| swarm.has_trouble(node, "is in the older half")),
        "the older half has given way"
    );
    swarm.recover(3, &swarm.organiser, 2).await.unwrap();
    swarm.settle(180).await;
    swarm.train(true);
    swarm.save_all(60).await;
    for (part, save) in swarm.parts().zip(saves) {
        assert!(swarm.history(part).descends(swarm.saved(part), save), "{part:?}");
    }
}

#[test]
fn a_split_outlasts_a_blackout_at_the_moment_that_both_halves_report_it() {
    for seed in 671..677 {
        println!("seed {seed}");
        run(seed, async |bed| {
            let (mut swarm, saves) = given_up_until_they_meet(bed).await;
            let fsync = (seed % 2 == 0).then(|| std::time::Duration::from_secs(1));
            (3..8).for_each(|node| swarm.machine(node).disk().set_fsync(fsync));
            let reports =
                |mut half: std::ops::Range<usize>| half.any(|node| swarm.life(node).custody.is_split(0));
            let both_report = async {
                while !(reports(0..3) && reports(3..8)) {
                    swarm.bed.sleep(std::time::Duration::from_millis(5)).await;
                }
            };
            swarm.bed.within(crate::swarm::seconds(200), both_report).await.unwrap();
            crate::forks::black_out(&mut swarm).await;
            (3..8).for_each(|node| swarm.machine(node).disk().set_fsync(None));
            swarm.wait(200).await;
            assert_the_older_half_can_be_kept(&swarm, saves).await;
        });
    }
}

/// The five are cut off, and have no power while the order is given. They meet the others just after their first saves.
#[test]
fn a_council_that_was_given_up_holds_out_from_its_first_save_on() {
    for seed in 671..674 {
        println!("seed {seed}");
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 8, 16).await;
            swarm.isolate(&[0, 1, 2]);
            swarm.wait(70).await;
            swarm.kill(&[3, 4, 5, 6, 7]);
            swarm.give_up_council(0, 1).await.unwrap();
            swarm.wait(90).await;
            swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
            let old_saves = |swarm: &Swarm| {
                swarm
                    .histories
                    .lock()
                    .values()
                    .flat_map(|one| &one.saves)
                    .filter(|save| save.generation == 0)
                    .count()
            };
            // They must know of one another, and not only of the three.
            swarm.kill(&[0, 1, 2]);
            for node in (3..8).chain(0..3) {
                swarm.restart(node).await;
            }
            swarm
                .until("the five have a leader", 120, |swarm| swarm.leaders().iter().any(|one| one.0 >= 3))
                .await;
            swarm.wait(2).await;
            let before = old_saves(&swarm);
            swarm.until("they save", 20, |swarm| old_saves(swarm) > before).await;
            swarm.wait(3).await;
            swarm.bed.heal();
            swarm.train(false);
            swarm.wait(200).await;
            assert!(swarm.leaders().iter().any(|one| one.1.generation == 0), "the older half has given way");
            let last_old_save =
                |part| swarm.history(part).saves.into_iter().rfind(|save| save.generation == 0);
            let saves = swarm.parts().map(|part| last_old_save(part).unwrap()).collect();
            assert_the_older_half_can_be_kept(&swarm, saves).await;
        });
    }
}

#[test]
fn a_split_outlasts_a_blackout_though_only_two_had_written_it_down() {
    run(671, async |bed| {
        let (mut swarm, saves) = given_up_while_it_works(bed).await;
        swarm.kill(&swarm.up());
        for node in 0..8 {
            swarm.machine(node).disk().remove_where(|name| node > 4 && name == "refusal-0");
            swarm.restart(node).await;
        }
        swarm.wait(200).await;
        assert_the_older_half_can_be_kept(&swarm, saves).await;
    });
}
