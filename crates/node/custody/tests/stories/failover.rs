//! Owners that die, or only seem to.

use std::time::Duration;

use hivemesh_custody::PartHost;
use hivemesh_testbed::{Links, run};

use crate::swarm::{Swarm, seconds};

#[test]
fn a_killed_owners_part_returns_at_its_saved_weights() {
    run(10, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let (part, owner) = swarm.ordinary_part();
        swarm.kill(&[owner]);
        swarm.serve_all(15).await;
        let history = swarm.history(part);
        assert!(history.restored().is_some_and(|parent| parent.step > 0));
        assert_eq!(history.restored(), history.saved);
    });
}

/// How long it takes until the first of a killed owner's parts is served again, with round trips of 0.7 to 0.9 s.
fn failover_on_far_links_ms(seed: u64) -> u128 {
    run(seed, async |bed| {
        bed.set_links(Links { rtt_ms: 700.0..=900.0, ..Links::HOME });
        let swarm = Swarm::training(bed, 7, 16).await;
        swarm.wait(20).await;
        let (owner, before) = (swarm.ordinary_part().1, swarm.served());
        swarm.kill(&[owner]);
        let has_heir = |swarm: &Swarm| swarm.served().keys().any(|part| before[part].1 == owner);
        swarm.until("an heir serves", 20, has_heir).await.as_millis()
    })
}

/// A death is noticed after 6.5 s on average. Five round trips and the leader's ticks take 4.5 s more.
/// Single runs differ by two seconds, so it takes many to tell one round trip more.
#[test]
fn an_heir_on_far_links_waits_for_no_second_mark() {
    let times_ms = Vec::from_iter((670..734).map(failover_on_far_links_ms));
    assert!(times_ms.iter().sum::<u128>() <= 64 * 11_000, "the mean is over 11 s: {times_ms:?}");
}

/// As on a machine that is busy with other things. Its socket is still emptied, so it has no excuse to wait. It also
/// hands its own parts over.
#[test]
fn a_leader_whose_tasks_are_often_held_up_fails_over_as_soon_as_any() {
    (10..20).for_each(fail_over_under_a_leader_that_is_held_up);
}

fn fail_over_under_a_leader_that_is_held_up(seed: u64) {
    run(seed, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let world = swarm.life(swarm.voters()[0]).net.world().clone();
        world.clone().spawn(async move {
            loop {
                let ready = world.now();
                world.sleep(seconds(1)).await;
                world.note_lag(ready);
            }
        });
        swarm.kill(&[swarm.ordinary_part().1]);
        swarm.serve_all(15).await;
    });
}

#[test]
fn a_paused_owner_wakes_after_its_successor_has_saved() {
    for freeze_clock in [false, true] {
        run(11, async |bed| {
            let swarm = Swarm::training(bed, 12, 24).await;
            let (part, sleeper) = swarm.ordinary_part();
            let (old, _) = swarm.served()[&part];
            swarm.machine(sleeper).pause(freeze_clock);
            swarm.until("the successor saves", 30, |swarm| !swarm.saved(part).unwrap().same_epoch(old)).await;

            // The checker objects if it saves anything.
            swarm.machine(sleeper).resume();
            let serves_old = |swarm: &Swarm| {
                swarm
                    .life(sleeper)
                    .host
                    .served()
                    .iter()
                    .any(|&(id, version)| id == part && version.same_epoch(old))
            };
            swarm.until("the sleeper stops serving", 5, |swarm| !serves_old(swarm)).await;
            swarm.settle(60).await;
            swarm.save_all(20).await;
        });
    }
}

#[test]
fn the_owner_and_one_holder_die_just_after_a_save() {
    run(12, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let (part, owner) = swarm.ordinary_part();
        let before = swarm.saved(part);
        swarm.until("the next save", 20, |swarm| swarm.saved(part) > before).await;
        let saved = swarm.saved(part);
        let holder = swarm.holders(part).into_iter().find(|&holder| holder != owner).unwrap();
        swarm.kill(&[owner, holder]);

        swarm.serve_all(30).await;
        assert_eq!(swarm.history(part).restored(), saved);
        swarm.until("there are four copies again", 30, |swarm| swarm.live_copies(part) == 4).await;
    });
}

#[test]
fn an_owner_that_restarts_at_once_begins_a_new_epoch() {
    run(13, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 24).await;
        let (part, owner) = swarm.ordinary_part();
        let (old, _) = swarm.served()[&part];
        swarm.kill(&[owner]);
        swarm.restart(owner).await;
        swarm.serve_all(15).await;
        let (new, node) = swarm.served()[&part];
        assert_eq!((new.epoch, node), (old.epoch + 1, owner));
    });
}

#[test]
fn an_owner_that_hears_but_is_not_heard_is_replaced_and_stops() {
    run(14, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let (part, owner) = swarm.ordinary_part();
        let everyone: Vec<_> = swarm.nodes.iter().map(|node| node.machine.clone()).collect();
        swarm.bed.block(&[swarm.machine(owner).clone()], &everyone);
        swarm
            .until("another serves it", 15, |swarm| {
                swarm.served().get(&part).is_some_and(|&(_, node)| node != owner)
            })
            .await;
        swarm.until("its lease ends", 25, |swarm| swarm.life(owner).host.served().is_empty()).await;
        swarm.bed.heal();
        swarm.settle(60).await;
    });
}

#[test]
fn a_quarter_of_an_hour_on_bad_links_moves_nothing_and_grows_nothing() {
    run(15, async |bed| {
        let swarm = Swarm::training(bed, 12, 48).await;
        swarm.bed.set_links(hivemesh_testbed::Links {
            loss: 0.02,
            jitter_ms: 30.0,
            ..hivemesh_testbed::Links::HOME
        });
        swarm.wait(60).await;
        let epochs = swarm.epochs();
        for _ in 0..28 {
            swarm.wait(30).await;
            for node in swarm.up() {
                assert!(swarm.life(node).custody.status().unsaved_age_s < 25.0);
                assert!(swarm.machine(node).disk().used_bytes() < 400_000);
                assert!(swarm.machine(node).tasks() < 100);
            }
        }
        assert_eq!(swarm.epochs(), epochs);
    });
}

#[test]
fn an_heir_that_slept_takes_up_no_part_that_it_could_not_serve() {
    an_heir_finds_a_holder_and_no_leader(true);
}

#[test]
fn an_heir_that_has_long_had_no_word_from_its_leader_takes_up_no_part() {
    an_heir_finds_a_holder_and_no_leader(false);
}

fn an_heir_finds_a_holder_and_no_leader(sleeps: bool) {
    let story = async |bed| {
        let mut swarm = Swarm::training(bed, 12, 24).await;
        // The heir must be one who can't get a copy. So the leader stays, and has no room for it.
        let leader = swarm.leaders()[0].0;
        swarm.life(leader).custody.set_parts_max(Some(0));
        swarm.until("the leader owns nothing", 60, |swarm| swarm.life(leader).host.served().is_empty()).await;
        swarm.serve_all(30).await;
        swarm.save_all(30).await;
        let part = swarm.parts().find(|&part| !swarm.holders(part).contains(&leader)).unwrap();
        let (holders, epochs) = (swarm.holders(part), swarm.history(part).epochs.len());
        swarm.kill(&holders);
        // Nor has it room for a spare copy, which it could pass on.
        swarm.life(leader).custody.set_disk_limit(Some(0));
        swarm.wait(25).await;

        // The holders return, but only the leader can hear them.
        let others = swarm.up();
        let machines = |nodes: &[usize]| -> Vec<_> {
            nodes.iter().filter(|&&node| node != leader).map(|&node| swarm.machine(node).clone()).collect()
        };
        swarm.bed.partition(&machines(&holders), &machines(&others));
        let followers = Vec::from_iter(others.iter().copied().filter(|&node| node != leader));
        swarm.shun(&followers, &holders);
        for &holder in &holders {
            swarm.restart(holder).await;
            swarm.life(holder).custody.set_parts_max(Some(0));
        }
        swarm.wait(20).await;
        let survey = swarm.machine(leader).run(swarm.life(leader).archive.survey()).await.unwrap().unwrap();
        let heir = survey.iter().find(|line| line.part == part).unwrap().owner.map(|heir| swarm.index(heir));
        assert!(heir.is_some_and(|heir| followers.contains(&heir)), "no heir was left waiting: {heir:?}");
        assert!(swarm.up().into_iter().all(|node| swarm.life(node).host.version(part).is_none()));

        // Whoever is waiting to start the part loses its leader, and then finds a holder.
        others
            .iter()
            .filter(|&&node| sleeps || node == leader)
            .for_each(|&node| swarm.machine(node).pause(false));
        if !sleeps {
            others.chunks(3).for_each(|third| swarm.isolate(third));
        }
        swarm.wait(if sleeps { 6 } else { 8 }).await;
        swarm.bed.heal();
        swarm.shun(&followers, &[]);
        for (&holder, third) in holders.iter().zip(others.chunks(3)) {
            swarm.isolate(&[third, &[holder]].concat());
        }
        others.iter().filter(|&&node| node != leader).for_each(|&node| swarm.machine(node).resume());
        swarm.wait(40).await;
        assert!(swarm.leaders().is_empty());
        assert_eq!(swarm.history(part).epochs.len(), epochs);

        swarm.bed.heal();
        swarm.machine(leader).resume();
        swarm.serve_all(60).await;
    };
    (19..25).for_each(|seed| run(seed, story));
}

/// No leader lasts for long enough to find a member dead by itself.
#[test]
fn the_parts_of_dead_leaders_get_new_owners_while_one_leader_dies_after_another() {
    run(228, async |bed| {
        let mut swarm = Swarm::training(bed, 14, 14).await;
        let mut dead = Vec::new();
        for _ in 0..9 {
            dead.push(swarm.voters()[0]);
            swarm.kill(&dead[dead.len() - 1..]);
            swarm.grow(1).await;
            swarm.until("the council is whole", 90, Swarm::has_whole_council).await;
            swarm.wait(5).await;
        }
        for part in swarm.parts() {
            let owner = swarm.index(*swarm.history(part).owners.last().unwrap());
            assert!(!dead[..5].contains(&owner), "{part:?} is still with {owner}, of {dead:?}");
        }
    });
}

#[test]
fn a_dead_members_parts_get_new_owners_though_no_leader_lasts_for_ten_seconds() {
    run(229, async |bed| {
        let swarm = Swarm::training(bed, 20, 22).await;
        let has_no_replica = |node| swarm.life(node).custody.status().replicas.is_empty();
        let part = swarm.parts().find(|&part| has_no_replica(swarm.owner(part))).unwrap();
        let owners = swarm.history(part).owners.len();
        swarm.kill(&[swarm.owner(part)]);
        for _ in 0..4 {
            swarm.kill(&swarm.voters()[..1]);
            swarm.until("another leads", 60, |swarm| !swarm.leaders().is_empty()).await;
            swarm.wait(7).await;
        }
        assert!(swarm.history(part).owners.len() > owners, "{part:?} is still with its dead owner");
    });
}

/// The holders that die have no replicas, so only the wait for their reports can show that they have gone.
#[test]
fn a_save_is_repaired_though_no_leader_lasts_for_ten_seconds() {
    run(230, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        swarm.rest().await;
        let has_no_replica = |&node: &usize| swarm.life(node).custody.status().replicas.is_empty();
        let plain_holders = |part| Vec::from_iter(swarm.holders(part).into_iter().filter(has_no_replica));
        let part = swarm.parts().take(24).max_by_key(|&part| plain_holders(part).len()).unwrap();
        swarm.kill(&plain_holders(part)[..2]);
        for _ in 0..6 {
            let leader = swarm.voters()[0];
            swarm.kill(&[leader]);
            swarm.until("another leads", 60, |swarm| !swarm.leaders().is_empty()).await;
            swarm.restart(leader).await;
            swarm.wait(7).await;
        }
        assert!(swarm.live_copies(part) >= 3, "nobody has repaired the save");
    });
}

/// The leader may be the dead owner's heir, whose part is then out of service for 12 s and this long.
#[test]
fn the_election_counts_toward_the_wait_for_a_dead_leader() {
    let failover = |seed| {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 7, 14).await;
            let leader = swarm.voters()[0];
            swarm.kill(&[swarm.ordinary_part().1]);
            swarm.grow(1).await;
            swarm.wait(12).await;
            swarm.kill(&[leader]);
            swarm.grow(1).await;
            swarm.serve_all(25).await
        })
    };
    let mean = (670..678).map(failover).sum::<Duration>() / 8;
    assert!(mean < seconds(18), "{mean:?}");
}

/// Two ordinary failovers take up to 10 s each.
#[test]
#[should_panic(expected = "out of service")]
fn known_bug_a_part_is_soon_served_again_though_the_leader_dies_just_after_inheriting_it() {
    let both_failovers = |seed| {
        run(seed, async |bed| {
            let swarm = Swarm::training(bed, 9, 72).await;
            swarm.wait(30).await;
            let (leader, (_, owner), before) = (swarm.voters()[0], swarm.ordinary_part(), swarm.served());
            swarm.kill(&[owner]);
            let inherited = |swarm: &Swarm| {
                swarm.life(leader).host.served().into_iter().find(|(part, _)| before[part].1 == owner)
            };
            let first =
                swarm.until("the leader inherits a part", 15, |swarm| inherited(swarm).is_some()).await;
            let (part, _) = inherited(&swarm).unwrap();
            swarm.kill(&[leader]);
            first + swarm.until("it has a second heir", 40, |swarm| swarm.served().contains_key(&part)).await
        })
    };
    let times = Vec::from_iter((680..684).map(both_failovers));
    assert!(times.iter().all(|&time| time <= seconds(20)), "it is out of service for {times:?}");
}

/// An ordinary failover takes up to 12 s. See `journal/ordinary-absences.md`.
#[test]
#[should_panic(expected = "the heirs begin after")]
fn known_bug_heirs_begin_as_soon_as_ever_though_the_leader_is_among_a_tenth_that_crash() {
    run(696, async |bed| {
        let swarm = Swarm::training(bed, 40, 80).await;
        swarm.wait(60).await;
        let voters = swarm.voters();
        let plain = swarm.up().into_iter().filter(|node| !voters.contains(node));
        swarm.kill(&Vec::from_iter(plain.take(3).chain([voters[0]])));
        let took = swarm.serve_all(30).await;
        assert!(took <= seconds(12), "the heirs begin after {took:?}");
    });
}
