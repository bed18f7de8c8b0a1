//! More witnesses forget than we assume, and one member knows better.

use hivemesh_custody::{Lack, read_checkpoint};
use hivemesh_testbed::{Testbed, run};

use super::{outage, replicas, witnesses};
use crate::forks::{assert_are_kept_and_reported, black_out, held_by};
use crate::stale::{copy_disks, forget_all_since, go_back, last_saves};
use crate::swarm::Swarm;
use crate::unreadable::proofs::await_attempt;

/// Of 70 members, all go back but one that has never signed a mark, and the leader, which is late.
#[test]
fn a_member_that_is_no_witness_vetoes_a_restart_from_old_disks() {
    run(680, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 22).await;
        swarm.grow(50).await;
        swarm.wait(60).await;
        let (leader, signers) = (swarm.voters()[0], [witnesses(&swarm), replicas(&swarm)].concat());
        let plain = swarm.up().into_iter().rfind(|node| !signers.contains(node)).unwrap();
        let others = Vec::from_iter((0..70).filter(|node| ![leader, plain].contains(node)));
        let disks = copy_disks(&swarm, &others);
        swarm.save_all(60).await;
        swarm.wait(4).await;
        swarm.kill(&swarm.up());
        go_back(&mut swarm, &disks).await;
        swarm.restart(plain).await;
        swarm.wait(90).await;
        assert!(swarm.leaders().is_empty());
        assert_eq!(outage(&swarm).lacks, Lack::Log);
        swarm.restart(leader).await;
        swarm.until("there is a leader", 90, |swarm| !swarm.leaders().is_empty()).await;
    });
}

/// The holder goes off before the save is confirmed. Only the leader remembers that, and it returns when the part has gone on.
#[test]
fn a_save_that_was_taken_for_an_attempt_is_kept_for_good_once_any_member_knows_better() {
    run(681, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let (leader, (part, owner)) = (swarm.voters()[0], swarm.ordinary_part());
        let holder = swarm.holders(part).into_iter().find(|node| ![leader, owner].contains(node)).unwrap();
        await_attempt(&swarm, part, &[holder]).await;
        swarm.kill(&[holder]);
        let others = Vec::from_iter((0..9).filter(|&node| node != leader));
        let (older, disks) = (last_saves(&swarm), copy_disks(&swarm, &others));
        swarm.until("it is confirmed", 30, |swarm| swarm.saved(part) > older[part.0 as usize]).await;
        let forgotten = swarm.saved(part).unwrap();
        swarm.wait(4).await;
        swarm.kill(&swarm.up());
        forget_all_since(&swarm, &older);
        go_back(&mut swarm, &disks).await;
        swarm.train(true);
        swarm.wait(240).await;
        assert_ne!(swarm.life(holder).custody.status().unconfirmed, [""; 0]);

        swarm.restart(leader).await;
        swarm.wait(120).await;
        assert!(read_checkpoint(swarm.machine(holder).disk(), part, forgotten).await.is_some());
        let left = swarm.machine(holder).run(swarm.life(holder).custody.hand_over()).await.unwrap();
        assert!(left.needs_folder);
    });
}

/// The forgotten history has had three restarts, and the present one only one.
#[test]
fn latecomers_from_a_forgotten_higher_era_join_the_council_that_works() {
    run(684, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let (disks, before) = (copy_disks(&swarm, &[2, 3, 4, 5, 6, 7, 8]), swarm.histories.lock().clone());
        swarm.train(true);
        for _ in 0..3 {
            black_out(&mut swarm).await;
            swarm.save_all(120).await;
        }
        swarm.kill(&swarm.up());
        *swarm.histories.lock() = before;
        go_back(&mut swarm, &disks).await;
        swarm.wait(200).await;
        swarm.restart(0).await;
        swarm.restart(1).await;
        swarm.settle(180).await;
        swarm.save_all(60).await;
    });
}

/// Members 0 and 1 are away. The other seven have gone back past some blackouts, and have since saved every part. Their
/// calendars are then off by `offset_s`. Returns the forgotten saves that the two hold.
async fn work_without_latecomers(
    bed: Testbed,
    blackouts: usize,
    offset_s: f64,
) -> (Swarm, crate::forks::Copies) {
    let mut swarm = Swarm::training(bed, 9, 18).await;
    swarm.rest().await;
    let (disks, before) = (copy_disks(&swarm, &[2, 3, 4, 5, 6, 7, 8]), swarm.histories.lock().clone());
    swarm.train(true);
    for _ in 0..blackouts {
        black_out(&mut swarm).await;
        swarm.save_all(120).await;
    }
    swarm.rest().await;
    let forgotten = held_by(&swarm, &[0, 1]);
    swarm.kill(&swarm.up());
    (0..9).for_each(|node| swarm.machine(node).set_clock(offset_s, 0.0));
    *swarm.histories.lock() = before;
    go_back(&mut swarm, &disks).await;
    swarm.train(true);
    swarm.save_all(200).await;
    (swarm, forgotten)
}

/// The checker fails a story if a part goes on from anything but the new history's last save.
#[test]
fn latecomers_from_a_forgotten_higher_era_undo_no_save_and_report_their_own() {
    const DAY_S: f64 = 86_400.0;
    for (seed, blackouts, offset_s) in [(685, 3, 0.0), (686, 1, 0.0), (687, 3, -DAY_S), (688, 1, -DAY_S)] {
        for (wait_s, in_a_blackout) in [(0, false), (100, false), (100, true)] {
            println!(
                "{blackouts} blackouts, calendars off by {offset_s} s, {wait_s} s later, {in_a_blackout}"
            );
            run(seed, async |bed| {
                let (mut swarm, forgotten) = work_without_latecomers(bed, blackouts, offset_s).await;
                swarm.wait(wait_s).await;
                if in_a_blackout {
                    black_out(&mut swarm).await;
                }
                swarm.restart(0).await;
                swarm.restart(1).await;
                for _ in 0..2 {
                    swarm.wait(180).await;
                    swarm.save_all(60).await;
                    assert_are_kept_and_reported(&swarm, forgotten.clone()).await;
                    black_out(&mut swarm).await;
                }
                swarm.settle(180).await;
                assert_eq!(swarm.losses(), 0);
            });
        }
    }
}

/// The first five have gone, and the council has signers whom they never met. Then the five return with their first disks.
/// See `journal/bugs/forgotten-higher-era.md`.
#[test]
#[should_panic(expected = "until it is a witness")]
fn known_bug_a_latecomer_joins_though_its_forgotten_history_shares_no_signer_with_the_present_one() {
    run(695, async |bed| {
        let mut swarm = Swarm::training(bed, 5, 18).await;
        swarm.rest().await;
        let (disks, before) = (copy_disks(&swarm, &[0, 1, 2, 3, 4]), swarm.histories.lock().clone());
        swarm.grow(9).await;
        swarm.wait(60).await;
        for node in 0..5 {
            swarm.machine(node).run(swarm.life(node).custody.leave()).await;
            swarm.kill(&[node]);
        }
        swarm.wait(60).await;
        swarm.kill(&swarm.up());
        *swarm.histories.lock() = before;
        go_back(&mut swarm, &disks).await;
        swarm.train(true);
        swarm.save_all(200).await;
        swarm.restart(13).await;
        swarm
            .until("it is a witness", 180, |swarm| {
                !swarm.leaders().is_empty() && witnesses(swarm).contains(&13)
            })
            .await;
        swarm.save_all(60).await;
    });
}

/// The present era is below the forgotten one. After a blackout, the seventh witness that a restart needs is a latecomer.
async fn restart_needs_a_latecomer(bed: Testbed, joined_s: u64) {
    let (mut swarm, _) = work_without_latecomers(bed, 3, -86_400.0).await;
    swarm.restart(0).await;
    swarm.restart(1).await;
    swarm.wait(joined_s).await;
    swarm.kill(&swarm.up());
    for node in 0..8 {
        swarm.restart(node).await;
    }
    super::save_those_with_holders(&swarm, 180).await;
}

#[test]
fn latecomers_from_a_higher_era_that_have_joined_stop_no_restart_though_the_calendars_were_behind() {
    run(687, async |bed| restart_needs_a_latecomer(bed, 180).await);
}

/// See `journal/bugs/forgotten-higher-era.md`.
#[test]
#[should_panic(expected = "waited 180 s until they are saved again")]
fn known_bug_latecomers_from_a_higher_era_stop_no_restart_though_the_calendars_were_behind() {
    run(687, async |bed| restart_needs_a_latecomer(bed, 0).await);
}
