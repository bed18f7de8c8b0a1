//! Attempts to make two histories, to lose a confirmed save, or to give one version to two sets of weights.

use std::time::Duration;

use futures::future::join_all;
use hivemesh_custody::{FoundOnDisk, read_checkpoint};
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::run;
use hivemesh_world::Disk;

use crate::offline::open;
use crate::stale::{copy_disks, forget_all_since, go_back, last_saves};
use crate::swarm::Swarm;

/// Four of nine miss some saves. After a blackout, three of the other five have no trace of their council, and two are late.
fn three_forget_everything(forget: fn(&Swarm, usize)) {
    run(640, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let voters = swarm.voters();
        swarm.kill(&voters[5..]);
        swarm.wait(35).await;
        swarm.kill(&voters[..5]);
        for &node in &voters[2..5] {
            forget(&swarm, node);
        }
        for &node in &voters[2..] {
            swarm.restart(node).await;
        }
        swarm.wait(300).await;
        assert!(swarm.leaders().is_empty());
        for &node in &voters[..2] {
            swarm.restart(node).await;
        }
        swarm.until("there is a leader", 120, |swarm| !swarm.leaders().is_empty()).await;
        swarm.wait(120).await;
    });
}

#[test]
fn three_witnesses_with_empty_disks_do_not_promise_for_the_saves_that_they_have_forgotten() {
    three_forget_everything(|swarm, node| swarm.machine(node).disk().wipe());
}

#[test]
fn three_witnesses_that_have_lost_only_their_records_and_logs_do_not_either() {
    three_forget_everything(|swarm, node| {
        swarm.machine(node).disk().remove_where(|name| ["witness-0", "council-0"].contains(&name));
    });
}

#[test]
fn a_founders_early_disk_and_two_empty_ones_start_no_second_history() {
    return_with_the_first_two_members(true);
}

#[test]
fn a_founders_disk_from_before_the_first_save_and_two_empty_ones_start_no_second_history() {
    return_with_the_first_two_members(false);
}

/// The founder's disk is from when the swarm had three members.
fn return_with_the_first_two_members(had_saved: bool) {
    run(641, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(3).await;
        swarm.settle(60).await;
        if had_saved {
            swarm.train(true);
            swarm.save_all(30).await;
        }
        let early_disk = copy_disks(&swarm, &[0]);
        let mut swarm = swarm.trained_by(9).await;
        swarm.kill(&[0, 1, 2]);
        swarm.wait(60).await;
        let rest = swarm.up();
        rest.iter().for_each(|&node| swarm.machine(node).pause(false));
        swarm.isolate(&rest);
        go_back(&mut swarm, &early_disk).await;
        for node in [1, 2] {
            swarm.machine(node).disk().wipe();
            swarm.restart(node).await;
        }
        rest.iter().for_each(|&node| swarm.machine(node).resume());
        swarm.wait(180).await;
        assert!(swarm.leaders().iter().all(|(leader, _)| rest.contains(leader)), "it has a second council");
    });
}

/// The disk is copied at each moment of the swarm's first seconds, in which it names its witnesses.
#[test]
fn a_founders_disk_of_any_early_moment_and_two_empty_ones_restart_no_council() {
    let restarts = |&after_ms: &u64| {
        run(641, async |bed| {
            let mut swarm = Swarm::new(bed, 16);
            swarm.grow(3).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            let early_disk = copy_disks(&swarm, &[0]);
            swarm.settle(60).await;
            swarm.kill(&[0, 1, 2]);
            go_back(&mut swarm, &early_disk).await;
            for node in [1, 2] {
                swarm.machine(node).disk().wipe();
                swarm.restart(node).await;
            }
            swarm.wait(120).await;
            !swarm.leaders().is_empty()
        })
    };
    assert_eq!(Vec::from_iter((0..8000).step_by(40).filter(restarts)), [0; 0]);
}

/// The same moments, but every disk is sound.
#[test]
fn a_blackout_as_the_first_witnesses_are_named_needs_no_more_than_a_confirmation() {
    for after_ms in (5000..8000).step_by(40) {
        println!("{after_ms} ms after the start");
        run(641, async |bed| {
            let mut swarm = Swarm::new(bed, 16);
            swarm.grow(3).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            black_out(&mut swarm).await;
            swarm.life(0).custody.confirm_alone();
            swarm.train(true);
            swarm.save_all(150).await;
        });
    }
}

/// Newcomers that have yet to sign anything must not be taken for witnesses that have forgotten.
#[test]
fn a_blackout_at_any_moment_of_a_swarms_growth_needs_no_more_than_a_confirmation() {
    for (first, newcomers) in [(2, 1), (3, 9)] {
        for after_ms in (0..4000).step_by(if first == 2 { 40 } else { 200 }) {
            println!("{first} members, {after_ms} ms after the newcomers");
            run(642, async |bed| {
                let mut swarm = Swarm::new(bed, 12);
                swarm.grow(first).await;
                swarm.settle(60).await;
                swarm.train(true);
                swarm.grow(newcomers).await;
                swarm.bed.sleep(Duration::from_millis(after_ms)).await;
                let everyone = swarm.up();
                swarm.kill(&everyone);
                for node in everyone {
                    swarm.restart(node).await;
                }
                swarm.life(0).custody.confirm_alone();
                swarm.save_all(150).await;
            });
        }
    }
}

#[test]
fn the_folders_of_voters_that_their_council_has_restarted_without_are_not_called_complete() {
    run(643, async |bed| {
        let swarm = Swarm::training(bed, 24, 26).await;
        swarm.wait(30).await;
        let dead = swarm.voters()[..5].to_vec();
        swarm.kill(&dead);
        swarm.save_all(120).await;
        let archive = open(&swarm, dead).await;
        let is_stale =
            |part| matches!(archive.find(part), FoundOnDisk::Saved(found) if Some(found) < swarm.saved(part));
        assert!(swarm.parts().any(is_stale));
        assert_eq!(archive.unconfirmed_councils(), [0], "old saves pass for the last");

        swarm.kill(&swarm.up());
        assert_eq!(open(&swarm, 0..24).await.unconfirmed_councils(), [0; 0]);
    });
}

pub type Copies = Vec<(PartId, Version, usize)>;

/// The copies of the last saves that these nodes have.
pub fn held_by(swarm: &Swarm, nodes: &[usize]) -> Copies {
    let copies = |part| {
        let holders = swarm.holders(part).into_iter().filter(|holder| nodes.contains(holder));
        holders.map(move |holder| (part, swarm.saved(part).unwrap(), holder))
    };
    swarm.parts().flat_map(copies).collect()
}

pub async fn assert_are_kept_and_reported(swarm: &Swarm, copies: Copies) {
    assert!(!copies.is_empty());
    for (part, version, holder) in copies {
        let copy = read_checkpoint(swarm.machine(holder).disk(), part, version).await;
        assert!(copy.is_some(), "a save has been deleted: {part:?} {version}");
        let abandoned = swarm.life(holder).custody.status().abandoned;
        assert!(abandoned.iter().any(|copy| copy.part == part && copy.version >= version), "{part:?}");
    }
}

/// Seven of nine go back, and the organiser doesn't wait for them to restart.
#[test]
fn saves_that_turn_up_after_a_recovery_are_kept_and_reported() {
    run(205, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let (voters, older) = (swarm.voters(), last_saves(&swarm));
        let (fresh, disks) = (&voters[..2], copy_disks(&swarm, &voters[2..]));
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.save_all(40).await;
        swarm.rest().await;
        let later = held_by(&swarm, fresh);
        swarm.kill(&voters);
        forget_all_since(&swarm, &older);
        swarm.config.parts_max = Some(0);
        go_back(&mut swarm, &disks).await;
        swarm.wait(120).await;
        swarm.recover(voters[2], &swarm.organiser, 1).await.unwrap();
        swarm.config.parts_max = None;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_parts_max(None));
        swarm.train(true);
        swarm.wait(120).await;
        for &node in fresh {
            swarm.restart(node).await;
        }
        swarm.wait(180).await;
        assert_are_kept_and_reported(&swarm, later).await;
    });
}

/// The old council has most of the witnesses, and saves all the while. The organiser keeps the new one, as `status` says.
#[test]
fn the_saves_of_a_council_that_was_given_up_while_it_ran_are_kept_and_reported() {
    run(54, async |bed| {
        let swarm = Swarm::training(bed, 20, 40).await;
        let voters = swarm.voters();
        let side = Vec::from_iter(swarm.up().into_iter().filter(|node| !voters.contains(node)).take(7));
        let rest = Vec::from_iter(swarm.up().into_iter().filter(|node| !side.contains(node)));
        swarm.isolate(&side);
        swarm.wait(40).await;
        swarm.give_up_council(side[0], 1).await.unwrap();
        swarm.wait(90).await;
        swarm.train(false);
        swarm.wait(30).await;
        let mut passed_over = Vec::new();
        for part in swarm.parts().filter(|&part| swarm.saved(part).unwrap().generation == 1) {
            let saved = swarm.machine(rest[0]).run(swarm.life(rest[0]).archive.saved(part)).await;
            let saved = saved.unwrap().unwrap().unwrap();
            passed_over.extend(saved.holders.iter().map(|&peer| (part, saved.version, swarm.index(peer))));
        }
        swarm.bed.heal();
        swarm.wait(120).await;
        assert!(swarm.leaders().len() == 2 && swarm.losses() == 0);
        swarm.give_up_council(side[0], 2).await.unwrap();
        swarm.settle(180).await;
        swarm.train(true);
        swarm.wait(120).await;
        for &(part, version, _) in &passed_over {
            let history = swarm.history(part);
            let resumed = history.epochs.iter().find(|(first, _)| first.generation == 1).unwrap().1;
            assert_eq!(history.lost.get(&version), Some(resumed), "{part:?} lost {version}");
        }
        assert_are_kept_and_reported(&swarm, passed_over).await;
        assert!(swarm.up().into_iter().all(|node| !swarm.life(node).custody.status().abandoned.is_empty()));
    });
}

/// The holders of a part go back by a save, so only the replicas' logs know of the last one.
#[test]
fn a_save_that_a_census_finds_on_no_disk_is_reported_as_lost() {
    run(655, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 18).await;
        swarm.wait(60).await;
        swarm.rest().await;
        let (part, _) = swarm.ordinary_part();
        let (older, holders) = (swarm.saved(part), swarm.holders(part));
        let disks = copy_disks(&swarm, &holders);
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.rest().await;
        let last = swarm.saved(part).unwrap();
        assert_eq!(swarm.holders(part), holders);
        swarm.isolate(&holders);
        go_back(&mut swarm, &disks).await;
        swarm.give_up_council(holders[0], 1).await.unwrap();
        swarm.wait(5).await;
        swarm.bed.heal();
        swarm.train(true);
        swarm.wait(180).await;
        assert_eq!(swarm.history(part).lost, [(last, older)].into());
        assert!(swarm.up().into_iter().any(|node| swarm.life(node).custody.status().lost.contains(&part)));
    });
}

/// An owner sleeps while heirs train its parts. Every other disk then goes back to when it was the owner.
#[test]
fn a_rollback_after_a_restart_makes_no_version_of_a_forgotten_history_again() {
    run(644, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.rest().await;
        let (_, sleeper) = swarm.ordinary_part();
        let others = Vec::from_iter(swarm.up().into_iter().filter(|&node| node != sleeper));
        let (disks, saves) = (copy_disks(&swarm, &others), last_saves(&swarm));
        swarm.isolate(&[sleeper]);
        swarm.wait(1).await;
        swarm.machine(sleeper).pause(false);
        swarm.train(true);
        swarm.save_all(60).await;
        swarm.kill(&others);
        swarm.train(false);
        forget_all_since(&swarm, &saves);
        swarm.bed.heal();
        swarm.machine(sleeper).resume();
        go_back(&mut swarm, &disks).await;
        swarm.serve_all(120).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.train(true);
        swarm.wait(60).await;
        assert!(swarm.parts().all(|part| swarm.history(part).rollbacks == 1));
    });
}

/// The list changes whenever a member dies or comes, so these blackouts fall before, in and after a change.
#[test]
fn a_blackout_in_the_middle_of_a_change_of_witnesses_loses_no_save() {
    for after_ms in (0..12_000).step_by(750) {
        println!("{after_ms} ms after the deaths");
        run(645, async |bed| {
            let mut swarm = Swarm::training(bed, 16, 18).await;
            let voters = swarm.voters();
            let dead = Vec::from_iter(swarm.up().into_iter().filter(|node| !voters.contains(node)).take(2));
            swarm.kill(&dead);
            swarm.grow(3).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            let everyone = swarm.up();
            swarm.kill(&everyone);
            for node in everyone {
                swarm.restart(node).await;
            }
            swarm.save_all(150).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

/// Each blackout cuts the restart from the one before at another point.
#[test]
fn a_council_restarts_although_its_restart_is_cut_again_and_again() {
    for members in [3, 9] {
        run(646, async |bed| {
            let mut swarm = Swarm::training(bed, members, 12).await;
            for after_ms in (11_500..18_000).step_by(250) {
                let everyone = swarm.up();
                swarm.kill(&everyone);
                for node in everyone {
                    swarm.restart(node).await;
                }
                swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            }
            swarm.save_all(120).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

/// Seven of nine go back by one save, which the run made as it paused. The other two stay away for five minutes.
#[test]
fn a_single_forgotten_save_that_turns_up_is_kept_and_reported() {
    run(647, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let (voters, older) = (swarm.voters(), last_saves(&swarm));
        let (fresh, disks) = (&voters[..2], copy_disks(&swarm, &voters[2..]));
        swarm.train(true);
        swarm.wait(1).await;
        swarm.rest().await;
        let mut later = held_by(&swarm, fresh);
        later.retain(|&(part, version, _)| Some(version) > older[part.0 as usize]);
        swarm.kill(&voters);
        forget_all_since(&swarm, &older);
        go_back(&mut swarm, &disks).await;
        swarm.train(true);
        swarm.wait(300).await;
        for &node in fresh {
            swarm.restart(node).await;
        }
        swarm.wait(180).await;
        assert_are_kept_and_reported(&swarm, later.clone()).await;
        black_out(&mut swarm).await;
        swarm.wait(180).await;
        assert_are_kept_and_reported(&swarm, later).await;
    });
}

pub async fn black_out(swarm: &mut Swarm) {
    let everyone = swarm.up();
    swarm.kill(&everyone);
    for node in everyone {
        swarm.restart(node).await;
    }
}

/// The seven disks were copied before a blackout, so the forgotten era and the new one have the same number.
#[test]
fn the_only_save_of_a_forgotten_era_is_kept() {
    for seed in 650..654 {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 9, 18).await;
            swarm.rest().await;
            let (voters, older) = (swarm.voters(), last_saves(&swarm));
            let (fresh, disks) = (&voters[..2], copy_disks(&swarm, &voters[2..]));
            let before = swarm.histories.lock().clone();
            black_out(&mut swarm).await;
            swarm.serve_all(120).await;
            swarm.train(true);
            swarm.wait(1).await;
            swarm.rest().await;
            let mut later = held_by(&swarm, fresh);
            later.retain(|&(part, version, _)| Some(version) > older[part.0 as usize]);
            swarm.kill(&voters);
            *swarm.histories.lock() = before;
            go_back(&mut swarm, &disks).await;
            swarm.train(true);
            swarm.wait(300).await;
            println!("{} was forgotten, and the run is at {:?}", later[0].1, swarm.saved(later[0].0));
            for &node in fresh {
                swarm.restart(node).await;
            }
            for _ in 0..4 {
                swarm.wait(180).await;
                assert_are_kept_and_reported(&swarm, later.clone()).await;
                black_out(&mut swarm).await;
            }
        });
    }
}

/// The generation, term and index of the last mark on a node's disk.
async fn last_signed(swarm: &Swarm, node: usize) -> Option<(u32, u64, u64)> {
    /// How a witness's record begins: its promise, the offer's hash, and the mark's place.
    type Start = ((u32, u32), Option<[u8; 32]>, Option<(u32, u64, u64)>);
    const CHECKSUM_BYTES: usize = 8;

    let file = swarm.machine(node).disk().read("witness-0").await.unwrap()?;
    let mut frames = file.splitn(2, |&byte| byte == b'\n').nth(1)?;
    let records = std::iter::from_fn(|| {
        let (length, rest) = frames.split_first_chunk()?;
        let (record, rest) =
            rest.get(CHECKSUM_BYTES..)?.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        frames = rest;
        Some(record)
    });
    postcard::from_bytes::<Start>(records.last()?).unwrap().2
}

/// The nodes whose disks have the latest mark of all.
async fn latest_signers(swarm: &Swarm) -> Vec<usize> {
    let marks =
        join_all((0..swarm.nodes.len()).map(async |node| last_signed(swarm, node).await.unwrap())).await;
    (0..marks.len()).filter(|&node| Some(&marks[node]) == marks.iter().max()).collect()
}

struct Blackout {
    /// One of those who missed the restart had signed a later mark than all the others.
    hid_a_mark: bool,
    left_abandoned_copies: bool,
}

/// The first two `voters` miss the restart, and return with attempts to save that the blackout cut short.
async fn black_out_and_restart_without_two(swarm: &mut Swarm, voters: Vec<usize>) -> Blackout {
    swarm.kill(&voters);
    let hid_a_mark = latest_signers(swarm).await.iter().all(|signer| voters[..2].contains(signer));
    for group in [&voters[2..], &voters[..2]] {
        for &node in group {
            swarm.restart(node).await;
        }
        swarm.wait(100).await;
    }
    assert!(!swarm.leaders().is_empty());
    Blackout {
        hid_a_mark,
        left_abandoned_copies: voters
            .iter()
            .any(|&node| !swarm.life(node).custody.status().abandoned.is_empty()),
    }
}

/// Of sixty moments in a round of saves, those at which a blackout `is_bad`.
fn bad_moments_ms(is_bad: fn(Blackout) -> bool) -> Vec<u64> {
    let is_bad_after = |&after_ms: &u64| {
        run(654, async |bed| {
            let mut swarm = Swarm::training(bed, 9, 18).await;
            swarm.bed.sleep(Duration::from_millis(after_ms)).await;
            let voters = swarm.voters();
            is_bad(black_out_and_restart_without_two(&mut swarm, voters).await)
        })
    };
    (0..6000).step_by(100).filter(is_bad_after).collect()
}

#[test]
fn a_blackout_leaves_no_abandoned_copies_unless_those_who_miss_the_restart_alone_have_signed_a_mark() {
    assert_eq!(bad_moments_ms(|blackout| blackout.left_abandoned_copies && !blackout.hid_a_mark), [0; 0]);
}

/// Waits until only one witness has signed the latest mark, and it holds a copy that is not yet saved.
async fn await_a_lone_signer(swarm: &Swarm) -> usize {
    loop {
        if let [signer] = latest_signers(swarm).await[..]
            && swarm.histories.lock().values().any(|one| one.has_unsaved_copy(swarm.life(signer).net.id()))
        {
            swarm.machine(signer).disk().sync("witness-0").await.unwrap();
            return signer;
        }
        swarm.bed.sleep(Duration::from_millis(1)).await;
    }
}

/// The first blackout is aimed by reading the disks, since the sixty meet such a moment only by chance.
#[test]
fn a_blackout_leaves_no_abandoned_copies_even_on_those_who_miss_the_restart() {
    run(654, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let signer = swarm.bed.within(Duration::from_secs(300), await_a_lone_signer(&swarm)).await.unwrap();
        let mut voters = swarm.voters();
        voters[1..].sort_by_key(|&voter| voter != signer);
        let blackout = black_out_and_restart_without_two(&mut swarm, voters).await;
        assert!(blackout.hid_a_mark);
        assert!(!blackout.left_abandoned_copies, "copies are listed as abandoned");
        // It keeps them all the same, and says so until they are discarded.
        let custody = swarm.life(signer).custody.clone();
        assert!(custody.status().cut_off_saves > 0);
        let (archive, parts) = (&swarm.life(signer).archive, Vec::from_iter(swarm.parts()));
        swarm.machine(signer).run(archive.discard(&swarm.organiser, &parts)).await.unwrap().unwrap();
        swarm.wait(90).await;
        assert_eq!(custody.status().cut_off_saves, 0);
        assert!(!swarm.machine(signer).run(custody.hand_over()).await.unwrap().needs_folder);
    });
    assert_eq!(bad_moments_ms(|blackout| blackout.left_abandoned_copies), [0; 0]);
}

/// The leader and four voters are cut off, and sign a mark that the others restart without.
#[test]
fn a_partition_leaves_no_abandoned_copies() {
    run(656, async |bed| {
        let swarm = Swarm::training(bed, 20, 40).await;
        swarm.isolate(&swarm.voters()[..5]);
        swarm.wait(120).await;
        swarm.bed.heal();
        swarm.wait(120).await;
        assert!(swarm.leaders()[0].1.era > 0);
        assert!(swarm.up().into_iter().all(|node| swarm.life(node).custody.status().abandoned.is_empty()));
    });
}

/// Four of nine are cut off, and miss some saves. The power then fails for the other five alone. Three return with old disks, and
/// two take a minute longer.
#[test]
fn three_old_disks_undo_no_save_although_those_who_lag_have_never_restarted() {
    run(648, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.wait(90).await;
        let voters = swarm.voters();
        let disks = copy_disks(&swarm, &voters[2..5]);
        swarm.isolate(&voters[5..]);
        swarm.wait(35).await;
        swarm.kill(&voters[..5]);
        swarm.bed.heal();
        go_back(&mut swarm, &disks).await;
        swarm.wait(55).await;
        for &node in &voters[..2] {
            swarm.restart(node).await;
        }
        let held = held_by(&swarm, &voters[..2]);
        swarm.save_all(180).await;
        for (part, save, _) in held {
            assert!(swarm.history(part).descends(swarm.saved(part), save), "{part:?}");
        }
    });
}

#[test]
fn three_members_that_keep_restarting_do_not_keep_a_council_waiting_for_a_latecomer() {
    run(649, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 18).await;
        let voters = swarm.voters();
        let restless = Vec::from_iter(swarm.up().into_iter().filter(|node| !voters.contains(node)));
        swarm.kill(&swarm.up());
        for node in (0..12).filter(|&node| node != voters[0]) {
            swarm.restart(node).await;
        }
        for _ in 0..5 {
            swarm.wait(40).await;
            swarm.kill(&restless);
            for &node in &restless {
                swarm.restart(node).await;
            }
        }
        assert!(!swarm.leaders().is_empty(), "eight of twelve have run for 200 s");
    });
}
