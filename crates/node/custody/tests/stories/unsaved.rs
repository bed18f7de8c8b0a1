//! Work that can't be saved at once. It is saved in the end, it holds up nothing else, and people are told.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::Offence;

use crate::swarm::{Swarm, seconds};

impl Swarm {
    fn order_rate(&mut self, rate: f32) {
        self.orders.rate_scale = rate;
        self.up().into_iter().for_each(|node| self.life(node).custody.set_orders(self.orders));
    }

    /// The part trains as at this rate for a moment, and then the run is paused. Returns the step that it reached.
    async fn stray(&self, (part, owner): (PartId, usize), rate: f32) -> u64 {
        *self.life(owner).host.hurried.lock() = Some((part, rate));
        self.wait(5).await;
        self.train(false);
        self.wait(2).await;
        self.served()[&part].0.step
    }

    async fn save_step(&self, part: PartId, step: u64, limit_s: u64) {
        self.until("its last step is saved", limit_s, |swarm| swarm.saved(part).unwrap().step >= step).await;
    }

    fn assert_no_leader_is_accused(&self) {
        let charges = self.up().into_iter().flat_map(|node| self.life(node).net.world().take_suspicions());
        let charges = Vec::from_iter(charges.filter(|charge| charge.offence == Offence::SavesIgnored));
        assert!(charges.is_empty(), "an honest leader is accused: {charges:?}");
    }

    fn has_no_trouble(&self) -> bool {
        self.up().into_iter().all(|node| self.life(node).custody.status().troubles.is_empty())
    }
}

#[test]
fn work_done_at_a_rate_that_was_then_lowered_is_saved_at_once() {
    run(240, async |bed| {
        let mut swarm = Swarm::training(bed, 8, 18).await;
        let (part, owner) = swarm.ordinary_part();
        swarm.order_rate(10.0);
        swarm.wait(20).await;
        swarm.order_rate(3.0);
        swarm.order_rate(1.0);
        let step = swarm.stray((part, owner), 10.0).await;
        swarm.save_step(part, step, 30).await;
    });
}

#[test]
fn work_at_a_rate_that_no_holder_heard_of_is_saved_in_the_end_and_named_meanwhile() {
    run(241, async |bed| {
        let mut swarm = Swarm::training(bed, 8, 18).await;
        let (part, owner) = swarm.ordinary_part();
        for rate_scale in [10.0, 1.0] {
            swarm.orders.rate_scale = rate_scale;
            swarm.life(owner).custody.set_orders(swarm.orders);
        }
        let step = swarm.stray((part, owner), 10.0).await;
        swarm.wait(200).await;
        assert!(swarm.saved(part).unwrap().step < step, "a rate was believed on the owner's word alone");
        assert!(swarm.has_trouble(owner, &format!("work on part {} has been unsaved", part.0)));

        // Neither a repair nor an election costs it the time that it has waited.
        let leader = swarm.voters()[0];
        let holder = swarm.holders(part).into_iter().find(|one| ![owner, leader].contains(one)).unwrap();
        swarm.kill(&[leader]);
        swarm.wait(400).await;
        swarm.kill(&[holder]);
        swarm.save_step(part, step, 800).await;
        swarm.wait(30).await;
        assert_eq!(swarm.history(part).steps_dropped(), 0);
        assert!(swarm.has_no_trouble());
    });
}

#[test]
fn a_part_that_holders_refuse_does_not_keep_the_rest_of_its_bundle_unsaved() {
    run(242, async |bed| {
        let swarm = Swarm::training(bed, 8, 50).await;
        let (part, owner) = swarm.ordinary_part();
        for node in swarm.up().into_iter().filter(|&node| node != owner) {
            *swarm.life(node).host.rejecting.lock() = Some(part);
        }
        swarm.wait(60).await;
        for _ in 0..3 {
            let others = swarm.parts().filter(|&other| other != part);
            let before = Vec::from_iter(others.map(|other| (other, swarm.saved(other))));
            let are_saved = |swarm: &Swarm| before.iter().all(|&(other, saved)| swarm.saved(other) > saved);
            swarm.until("every other part is saved again", 45, are_saved).await;
        }
        assert!(swarm.has_trouble(owner, &format!("work on part {} has been unsaved", part.0)));
    });
}

#[test]
fn a_part_that_is_held_back_is_handed_over_only_with_all_its_steps() {
    run(243, async |bed| {
        let swarm = Swarm::training(bed, 8, 18).await;
        let (part, owner) = swarm.ordinary_part();
        let step = swarm.stray((part, owner), 2.0).await;
        swarm.life(owner).custody.set_parts_max(Some(0));
        let has_moved = |swarm: &Swarm| swarm.served().get(&part).is_some_and(|&(_, node)| node != owner);
        swarm.until("it has a new owner", 600, has_moved).await;
        assert_eq!(swarm.served()[&part].0.step, step);
    });
}

#[test]
fn an_owner_that_leaves_waits_until_work_that_is_held_back_is_saved() {
    run(244, async |bed| {
        let swarm = Swarm::training(bed, 8, 18).await;
        let (part, owner) = swarm.ordinary_part();
        let step = swarm.stray((part, owner), 10.0).await;
        let has_handed_over = swarm.machine(owner).run(swarm.life(owner).custody.leave()).await;
        assert_eq!((has_handed_over, swarm.saved(part).unwrap().step), (Some(true), step));
    });
}

#[test]
fn an_owner_with_work_that_is_held_back_for_good_does_not_say_that_it_has_handed_over() {
    run(244, async |bed| {
        let swarm = Swarm::training(bed, 5, 6).await;
        let (part, owner) = swarm.ordinary_part();
        swarm.stray((part, owner), f32::INFINITY).await;
        assert_eq!(swarm.machine(owner).run(swarm.life(owner).custody.leave()).await, Some(false));
    });
}

#[test]
fn work_that_is_held_back_is_saved_though_no_leader_lasts_for_long() {
    run(603, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 18).await;
        let (part, owner) = swarm.ordinary_part();
        // Holders believe that rate after 515 s.
        let step = swarm.stray((part, owner), 5.0).await;
        for _ in 0..4 {
            swarm.wait(130).await;
            let leader = swarm.voters()[0];
            if leader != owner {
                swarm.kill(&[leader]);
                swarm.wait(20).await;
                swarm.restart(leader).await;
            }
        }
        swarm.save_step(part, step, 100).await;
        swarm.assert_no_leader_is_accused();
    });
}

/// The voters' clocks stand still, and the same leader goes on when they wake. The owner's clock has run all the while.
#[test]
fn work_that_waited_for_a_council_whose_clocks_stood_still_is_saved_in_the_end() {
    run(935, async |bed| {
        let swarm = Swarm::training(bed, 16, 18).await;
        swarm.wait(60).await;
        let voters = swarm.voters();
        let mut owned = swarm.parts().map(|part| (part, swarm.owner(part)));
        let (part, owner) = owned.find(|(_, owner)| !voters.contains(owner)).unwrap();
        // Holders believe that rate after 650 s.
        let step = swarm.stray((part, owner), 10.0).await;
        voters.iter().for_each(|&voter| swarm.machine(voter).pause(true));
        swarm.wait(1000).await;
        voters.iter().for_each(|&voter| swarm.machine(voter).resume());
        swarm.wait(30).await;
        assert_eq!((swarm.voters()[0], swarm.owner(part)), (voters[0], owner));
        let is_over = |swarm: &Swarm| {
            swarm.saved(part).unwrap().step >= step || swarm.history(part).steps_dropped() > 0
        };
        swarm.until("its last step is saved", 900, is_over).await;
        assert_eq!(swarm.history(part).steps_dropped(), 0, "honest work was dropped");
        swarm.assert_no_leader_is_accused();
    });
}

/// The voters' clocks stand still for seconds at a time, so the owner is polled all the while.
#[test]
fn work_that_waited_for_a_council_whose_clocks_keep_stopping_is_saved_in_the_end() {
    for (rounds, stopped_ms, running_ms) in [(200, 4000, 1000), (130, 6000, 600)] {
        run(935, async |bed| {
            let swarm = Swarm::training(bed, 16, 18).await;
            swarm.wait(60).await;
            let voters = swarm.voters();
            let mut owned = swarm.parts().map(|part| (part, swarm.owner(part)));
            let (part, owner) = owned.find(|(_, owner)| !voters.contains(owner)).unwrap();
            let step = swarm.stray((part, owner), 10.0).await;
            for _ in 0..rounds {
                voters.iter().for_each(|&voter| swarm.machine(voter).pause(true));
                swarm.bed.sleep(Duration::from_millis(stopped_ms)).await;
                voters.iter().for_each(|&voter| swarm.machine(voter).resume());
                swarm.bed.sleep(Duration::from_millis(running_ms)).await;
            }
            let is_over = |swarm: &Swarm| {
                swarm.saved(part).unwrap().step >= step || swarm.history(part).steps_dropped() > 0
            };
            swarm.until("its last step is saved", 900, is_over).await;
            assert_eq!(swarm.history(part).steps_dropped(), 0, "honest work was dropped");
            swarm.assert_no_leader_is_accused();
        });
    }
}

#[test]
fn a_part_in_bad_memory_moves_on_from_its_last_save_and_its_owner_says_so() {
    run(245, async |bed| {
        let swarm = Swarm::training(bed, 8, 18).await;
        let (part, owner) = swarm.ordinary_part();
        *swarm.life(owner).host.flipping.lock() = Some(part);
        swarm.wait(80).await;
        assert!(swarm.has_trouble(owner, "damaged in this machine's memory"));
        swarm.life(owner).custody.set_parts_max(Some(0));
        let has_moved = |swarm: &Swarm| swarm.served().get(&part).is_some_and(|&(_, node)| node != owner);
        swarm.until("it has a new owner", 90, has_moved).await;
        assert!(swarm.has_trouble(owner, &format!("part {} could not be saved for a handover", part.0)));
    });
}

#[test]
fn a_part_whose_checkpoints_stay_damaged_goes_to_another_owner_unasked() {
    run(247, async |bed| {
        let swarm = Swarm::training(bed, 8, 18).await;
        swarm.wait(60).await;
        let (part, owner) = swarm.ordinary_part();
        // Damage that passes costs nothing, however often it comes.
        for _ in 0..3 {
            *swarm.life(owner).host.flipping.lock() = Some(part);
            swarm.wait(60).await;
            *swarm.life(owner).host.flipping.lock() = None;
            swarm.save_all(40).await;
        }
        assert_eq!((swarm.owner(part), swarm.history(part).steps_dropped()), (owner, 0));

        *swarm.life(owner).host.flipping.lock() = Some(part);
        swarm.wait(5).await;
        let good = swarm.saved(part);
        swarm.until("it is saved again", 175, |swarm| swarm.saved(part) > good).await;
        assert_eq!(swarm.history(part).restored(), good);
        assert!(swarm.has_trouble(owner, &format!("part {} could not be saved for a handover", part.0)));
    });
}

#[test]
fn a_part_that_no_wait_can_bring_within_the_bound_goes_to_another_owner_unasked() {
    run(247, async |bed| {
        let swarm = Swarm::training(bed, 8, 18).await;
        let (part, owner) = swarm.ordinary_part();
        *swarm.life(owner).host.hurried.lock() = Some((part, f32::INFINITY));
        swarm.life(owner).host.is_younger.store(true, Relaxed);
        swarm.wait(5).await;
        let good = swarm.saved(part);
        swarm.until("it is saved again", 175, |swarm| swarm.saved(part) > good).await;
        assert_eq!(swarm.history(part).restored(), good);
    });
}

#[test]
fn an_heir_that_can_save_nothing_new_repairs_the_save_that_it_began_from() {
    run(246, async |bed| {
        let swarm = Swarm::training(bed, 16, 18).await;
        let (part, owner) = swarm.ordinary_part();
        for node in swarm.up() {
            *swarm.life(node).host.flipping.lock() = Some(part);
        }
        swarm.wait(10).await;
        let (step, mut gone) = (swarm.saved(part).unwrap().step, owner);
        for _ in 0..5 {
            swarm.kill(&[gone]);
            swarm.wait(60).await;
            assert!(swarm.live_copies(part) >= 3 && swarm.saved(part).unwrap().step == step);
            gone = swarm.owner(part);
        }
    });
}

/// A round of its saves takes that link two minutes, and one more copy of each part takes 40 s.
#[test]
fn on_a_slow_link_repair_goes_ahead_of_ordinary_saves() {
    run(247, async |bed| {
        let mut swarm = Swarm::new(bed, 82);
        (swarm.config.checkpoint_bytes, swarm.config.retention.tiers) = ((2_000_000, 2000), Vec::new());
        swarm.grow(8).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).host.makes_deltas.store(true, Relaxed));
        swarm.settle(120).await;
        swarm.train(true);
        swarm.save_all(600).await;
        let (part, owner) = swarm.ordinary_part();
        let own = Vec::from_iter(swarm.parts().filter(|&other| other.0 < 80 && swarm.owner(other) == owner));
        swarm.life(owner).host.makes_deltas.store(false, Relaxed);
        swarm.machine(owner).set_mbps(5.0, 50.0);
        // It holds copies for those that will die, and would otherwise inherit their parts and have to repair those too.
        let custody = &swarm.life(owner).custody;
        custody.set_parts_max(Some(custody.status().owned.len() as _));
        let before = swarm.saved(part);
        swarm.until("a slow round has begun", 900, |swarm| swarm.saved(part) > before).await;

        let leader = swarm.voters()[0];
        let mut gone = swarm.holders(part);
        gone.retain(|holder| ![owner, leader].contains(holder));
        swarm.kill(&gone[..2]);
        let short = own.iter().filter(|&&part| swarm.live_copies(part) < 3).count();
        let are_repaired = |swarm: &Swarm| own.iter().all(|&part| swarm.live_copies(part) >= 3);
        let took = swarm.until("they are repaired", 900, are_repaired).await;
        // One copy of each at 5 Mbps, half as much again, and time to find the holders dead.
        let allowed = seconds(short as u64 * 16 / 5 * 3 / 2 + 25);
        assert!(
            short >= 5 && took <= allowed,
            "{short} parts took {took:?}, where the link allows {allowed:?}"
        );
    });
}

/// Its owner believes in the rate and its holders don't. A leader asks for no repair of a part that is to move.
#[test]
fn a_part_that_is_to_move_is_repaired_while_holders_refuse_its_newest_work() {
    for is_frozen in [false, true] {
        run(248, async |bed| {
            let mut swarm = Swarm::training(bed, 10, 12).await;
            let (part, owner) = swarm.ordinary_part();
            for rate_scale in [3.0, 1.0] {
                swarm.orders.rate_scale = rate_scale;
                swarm.life(owner).custody.set_orders(swarm.orders);
            }
            *swarm.life(owner).host.hurried.lock() = Some((part, 3.0));
            swarm.wait(if is_frozen { 2 } else { 30 }).await;
            swarm.life(owner).custody.set_parts_max(Some(0));
            swarm.wait(20).await;
            swarm.train(false);
            for _ in 0..3 {
                let spared = [owner, swarm.voters()[0]];
                let may_die = |one: &usize| !spared.contains(one) && swarm.up().contains(one);
                swarm.kill(&[swarm.holders(part).into_iter().find(may_die).unwrap()]);
                swarm.until("it is repaired", 60, |swarm| swarm.live_copies(part) >= 3).await;
            }
            let has_moved = |swarm: &Swarm| swarm.served().get(&part).is_some_and(|&(_, node)| node != owner);
            swarm.until("it has a new owner", 600, has_moved).await;
            assert_eq!(swarm.history(part).steps_dropped(), 0);
        });
    }
}

/// A commit then takes longer than the call that asks for it.
async fn with_slow_disks(bed: Testbed) -> Swarm {
    let swarm = Swarm::training(bed, 5, 12).await;
    swarm.up().into_iter().for_each(|node| swarm.machine(node).disk().set_fsync(seconds(8)));
    swarm
}

#[test]
fn saves_go_on_and_nobody_is_accused_when_a_leaders_answers_come_too_late() {
    run(249, async |bed| {
        let swarm = with_slow_disks(bed).await;
        for _ in 0..3 {
            swarm.save_all(400).await;
        }
        swarm.assert_no_leader_is_accused();
    });
}

/// A save takes about six syncs in a row, and may first wait for the one that is under way.
#[test]
fn a_save_whose_answer_came_too_late_waits_for_no_second_commit() {
    for seed in 252..256 {
        run(seed, async |bed| {
            let swarm = with_slow_disks(bed).await;
            for _ in 0..3 {
                swarm.save_all(150).await;
            }
        });
    }
}

#[test]
fn a_leader_whose_council_is_too_slow_to_confirm_an_heir_is_not_accused() {
    run(250, async |bed| {
        let mut swarm = with_slow_disks(bed).await;
        swarm.grow(3).await;
        for _ in 0..40 {
            swarm.wait(30).await;
            swarm.assert_no_leader_is_accused();
        }
        swarm.serve_all(120).await;
    });
}

#[test]
fn owners_and_heirs_that_reach_no_follower_do_not_accuse_the_leader() {
    run(251, async |bed| {
        let swarm = Swarm::training(bed, 15, 30).await;
        swarm.wait(30).await;
        swarm.rest().await;
        let leader = swarm.voters()[0];
        let others = swarm.up().into_iter().filter(|&node| node != leader);
        let (members, followers): (Vec<_>, Vec<_>) =
            others.partition(|&node| swarm.life(node).custody.status().replicas.is_empty());
        swarm.shun(&followers, &members);
        followers.iter().for_each(|&node| swarm.life(node).custody.set_parts_max(Some(0)));
        swarm.train(true);
        swarm.wait(300).await;
        swarm.assert_no_leader_is_accused();
    });
}

#[test]
fn a_leader_is_not_accused_of_the_work_that_repeated_rollbacks_take() {
    for between_s in [1, 10, 30] {
        run(936, async |bed| {
            let mut swarm = Swarm::training(bed, 8, 12).await;
            let snapshot = swarm.take_snapshot().await;
            swarm.train(true);
            let (began, mut times) = (swarm.bed.now(), 0);
            while swarm.bed.now() < began + seconds(280) {
                swarm.sign_rollback(&snapshot, false);
                swarm.spread_orders();
                times += 1;
                let are_back =
                    |swarm: &Swarm| swarm.parts().all(|part| swarm.history(part).rollbacks == times);
                swarm.until("every part has gone back", 60, are_back).await;
                swarm.wait(between_s).await;
            }
            swarm.assert_no_leader_is_accused();
            assert!(times >= 6);
        });
    }
}

/// It tells no lie that could be shown, and has nothing to save by its own account.
#[test]
fn an_owner_that_alone_saves_nothing_for_an_hour_loses_its_parts_and_a_pause_does_not_count() {
    run(931, async |bed| {
        let swarm = Swarm::training(bed, 4, 8).await;
        let ((part, idler), epochs) = (swarm.ordinary_part(), swarm.epochs());
        swarm.life(idler).host.is_idle.store(true, Relaxed);
        for (trains, time_s) in [(true, 3300), (false, 600), (true, 60)] {
            swarm.train(trains);
            swarm.wait(time_s).await;
        }
        assert_eq!(swarm.epochs(), epochs);
        let (saved, has_none) =
            (swarm.saved(part), |swarm: &Swarm| swarm.life(idler).host.served().is_empty());
        swarm.until("it has lost its parts", 360, has_none).await;
        swarm.save_all(60).await;
        swarm.wait(120).await;
        assert!(swarm.saved(part) > saved && has_none(&swarm));
    });
}

/// Holders refuse one part's saves for 4,000 s, while the other parts are saved.
#[test]
fn honest_work_that_is_held_back_for_over_an_hour_is_saved_in_the_end() {
    run(932, async |bed| {
        let swarm = Swarm::training(bed, 4, 8).await;
        let (part, owner) = swarm.ordinary_part();
        let others = Vec::from_iter(swarm.up().into_iter().filter(|&node| node != owner));
        let reject = |swarm: &Swarm, part| {
            others.iter().for_each(|&node| *swarm.life(node).host.rejecting.lock() = part);
        };
        reject(&swarm, Some(part));
        swarm.wait(3300).await;
        assert!(swarm.has_trouble(owner, &format!("work on part {} has been unsaved", part.0)));
        assert_eq!((swarm.owner(part), swarm.history(part).steps_dropped()), (owner, 0));
        swarm.wait(700).await;
        reject(&swarm, None);
        swarm.save_all(600).await;
        assert_eq!(swarm.history(part).steps_dropped(), 0, "an honest owner's work was dropped");
    });
}

/// All its work is held back, so it saves nothing, as a liar might.
#[test]
fn an_owner_that_can_save_none_of_its_work_for_over_an_hour_keeps_it() {
    run(933, async |bed| {
        let swarm = Swarm::training(bed, 5, 5).await;
        let is_alone = |&(part, owner): &(PartId, usize)| {
            swarm.life(owner).host.served().len() == 1 && part.0 < swarm.config.shards_from
        };
        let (part, owner) = swarm.parts().map(|part| (part, swarm.owner(part))).find(is_alone).unwrap();
        *swarm.life(owner).host.hurried.lock() = Some((part, f32::INFINITY));
        swarm.wait(4000).await;
        *swarm.life(owner).host.hurried.lock() = None;
        swarm.save_all(60).await;
        assert_eq!((swarm.owner(part), swarm.history(part).steps_dropped()), (owner, 0));
    });
}

/// All that others see of it is the same as in the story above.
#[test]
#[should_panic(expected = "the liar has kept its part")]
fn known_bug_an_owner_that_pretends_its_work_is_held_back_loses_its_part() {
    run(934, async |bed| {
        let swarm = Swarm::training(bed, 5, 5).await;
        let (part, liar) = swarm.ordinary_part();
        *swarm.life(liar).host.hurried.lock() = Some((part, f32::INFINITY));
        swarm.wait(4000).await;
        assert_ne!(swarm.owner(part), liar, "the liar has kept its part");
    });
}
