//! More voters forget than the quorum rule allows for. The checker fails a story if a part begins from anything but its
//! last save, or if an epoch is begun twice.

use std::collections::BTreeSet;

use hivemesh_custody::read_checkpoint;
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{DiskSnapshot, Testbed, run};

use crate::swarm::Swarm;

pub type OldDisks = Vec<(usize, DiskSnapshot)>;

pub fn copy_disks(swarm: &Swarm, nodes: &[usize]) -> OldDisks {
    nodes.iter().map(|&node| (node, swarm.machine(node).disk().snapshot())).collect()
}

pub async fn go_back(swarm: &mut Swarm, disks: &OldDisks) {
    for (node, disk) in disks {
        swarm.kill(&[*node]);
        swarm.machine(*node).disk().restore(disk);
    }
    for (node, _) in disks {
        swarm.restart(*node).await;
    }
}

pub fn last_saves(swarm: &Swarm) -> Vec<Option<Version>> {
    swarm.parts().map(|part| swarm.saved(part)).collect()
}

/// Tells the checker that no running node can know of anything after these.
pub fn forget_all_since(swarm: &Swarm, saves: &[Option<Version>]) {
    swarm.histories.lock().values_mut().zip(saves).for_each(|(history, &saved)| history.saved = saved);
}

async fn disks_with(swarm: &Swarm, part: PartId, version: Version) -> BTreeSet<usize> {
    let mut holders = BTreeSet::new();
    for node in swarm.up() {
        holders.extend(read_checkpoint(swarm.machine(node).disk(), part, version).await.map(|_| node));
    }
    holders
}

/// New owners and new saves, of which older disks know nothing.
async fn move_on(swarm: &mut Swarm, node: usize) {
    swarm.kill(&[node]);
    swarm.restart(node).await;
    swarm.settle(60).await;
    swarm.save_all(40).await;
}

#[test]
fn parts_go_on_from_the_last_saves_although_every_voter_has_gone_back_and_readers_see_nothing_older() {
    for seed in 200..203 {
        run(seed, async |bed| {
            let mut swarm = Swarm::training(bed, 24, 26).await;
            swarm.wait(60).await;
            let voters = swarm.voters();
            let reader = swarm.up().into_iter().find(|node| !voters.contains(node)).unwrap();
            let disks = copy_disks(&swarm, &voters);
            move_on(&mut swarm, reader).await;
            // A save that was on the voters' disks alone is gone.
            let survives = |part| swarm.holders(part).iter().any(|holder| !voters.contains(holder));
            let saved: Vec<_> =
                swarm.parts().map(|part| swarm.saved(part).filter(|_| survives(part))).collect();
            forget_all_since(&swarm, &saved);
            go_back(&mut swarm, &disks).await;

            let (machine, archive) = (swarm.machine(reader), &swarm.life(reader).archive);
            let read = async |(part, last)| {
                let both = futures::future::try_join(archive.saved(part), archive.fetch(part, 2000));
                if let Ok((saved, fetched)) = both.await {
                    assert!(saved.map(|one| one.version) >= last && fetched.map(|one| one.version) >= last);
                }
            };
            machine.run(futures::future::join_all(swarm.parts().zip(saved.clone()).map(read))).await;
            swarm.settle(120).await;
            swarm.save_all(40).await;
            assert!(
                swarm
                    .parts()
                    .zip(saved)
                    .all(|(part, last)| last.is_none() || swarm.history(part).lost.is_empty())
            );
        });
    }
}

#[test]
fn a_small_council_goes_on_from_what_its_one_sound_disk_has() {
    for nodes in [3, 4] {
        run(203, async |bed| {
            let mut swarm = Swarm::training(bed, nodes, 8).await;
            let disks = copy_disks(&swarm, &Vec::from_iter(1..nodes));
            move_on(&mut swarm, 1).await;
            swarm.kill(&[0]);
            go_back(&mut swarm, &disks).await;
            swarm.restart(0).await;
            swarm.settle(120).await;
            swarm.save_all(40).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

#[test]
fn no_version_is_made_twice_although_every_disk_goes_back_again_and_again() {
    for nodes in [1, 3, 9] {
        run(204, async |bed| {
            let mut swarm = Swarm::new(bed, 12);
            swarm.grow(nodes).await;
            swarm.settle(60).await;
            swarm.train(true);
            swarm.wait(20).await;
            let disks = copy_disks(&swarm, &swarm.up());
            let (histories, mut begun) = (swarm.histories.lock().clone(), BTreeSet::new());
            for _ in 0..4 {
                go_back(&mut swarm, &disks).await;
                swarm.serve_all(60).await;
                swarm.wait(20).await;
                swarm.kill(&swarm.up());
                // Nothing is left of this history, so the checker forgets it too.
                for (part, history) in std::mem::replace(&mut *swarm.histories.lock(), histories.clone()) {
                    let new =
                        history.epochs.keys().filter(|first| !histories[&part].epochs.contains_key(first));
                    new.for_each(|first| {
                        assert!(begun.insert((part, first.epoch)), "{part:?} began {first} twice")
                    });
                }
            }
            assert!(begun.len() >= 4 * 12);
        });
    }
}

/// Seven voters go back. The other two have the only copies of the later saves, and stay away for five minutes.
#[test]
fn saves_that_turn_up_after_the_parts_have_gone_on_are_kept_and_reported() {
    run(205, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let (voters, older) = (swarm.voters(), last_saves(&swarm));
        let (fresh, disks) = (&voters[..2], copy_disks(&swarm, &voters[2..]));
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.rest().await;
        let mut later = Vec::new();
        for part in swarm.parts() {
            let holders = swarm.holders(part).into_iter().filter(|holder| fresh.contains(holder));
            later.extend(holders.map(|holder| (part, swarm.saved(part).unwrap(), holder)));
        }
        swarm.kill(&voters);
        forget_all_since(&swarm, &older);
        go_back(&mut swarm, &disks).await;
        swarm.wait(50).await;
        assert!(swarm.served().is_empty());
        assert!(
            swarm.up().into_iter().all(|node| swarm.has_trouble(node, "asks its members for later saves"))
        );
        swarm.train(true);
        swarm.wait(240).await;

        for &node in fresh {
            swarm.restart(node).await;
        }
        swarm.settle(180).await;
        swarm.wait(120).await;
        assert!(swarm.has_whole_council() && !later.is_empty());
        for (part, version, holder) in later {
            assert!(disks_with(&swarm, part, version).await.contains(&holder));
            let abandoned = swarm.life(holder).custody.status().abandoned;
            assert!(abandoned.iter().any(|copy| (copy.part, copy.version) == (part, version)));
        }
        assert!(swarm.up().into_iter().all(|node| !swarm.life(node).custody.status().abandoned.is_empty()));
    });
}

/// Their logs have committed entries that the council has forgotten, so they must begin again.
#[test]
fn voters_that_return_with_the_forgotten_entries_catch_up_and_vote() {
    for is_only_paused in [false, true] {
        run(206, async |bed| {
            let mut swarm = Swarm::training(bed, 9, 18).await;
            let voters = swarm.voters();
            let disks = copy_disks(&swarm, &voters[2..]);
            swarm.save_all(40).await;
            swarm.wait(30).await;
            // The first is the leader, which never notices that it was deposed.
            for &node in &voters[..2] {
                if is_only_paused { swarm.machine(node).pause(true) } else { swarm.kill(&[node]) }
            }
            // Only a part that those two hold has a later save left.
            let older: Vec<_> = (swarm.parts().map(|part| {
                swarm
                    .saved(part)
                    .filter(|_| swarm.holders(part).iter().any(|node| voters[..2].contains(node)))
            }))
            .collect();
            swarm.kill(&voters[2..]);
            forget_all_since(&swarm, &older);
            go_back(&mut swarm, &disks).await;
            swarm.until("there is a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
            swarm.wait(20).await;
            for &node in &voters[..2] {
                if is_only_paused { swarm.machine(node).resume() } else { swarm.restart(node).await }
            }
            let votes = |swarm: &Swarm, node: usize| {
                swarm.life(node).custody.status().replicas.iter().any(|replica| replica.votes)
            };
            swarm.settle(90).await;
            assert!(voters.iter().all(|&voter| votes(&swarm, voter)));
            swarm.kill(
                &swarm.voters().into_iter().filter(|node| !voters[..2].contains(node)).collect::<Vec<_>>()
                    [..2],
            );
            swarm.save_all(60).await;
        });
    }
}

#[test]
fn a_part_waits_for_the_holders_of_a_save_that_only_a_running_voter_remembers() {
    run(207, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        swarm.wait(60).await;
        let voters = swarm.voters();
        let disks = copy_disks(&swarm, &voters[1..]);
        swarm.save_all(40).await;
        swarm.save_all(40).await;
        swarm.rest().await;
        let is_outside = |&part: &PartId| {
            !swarm.holders(part).contains(&voters[0])
                && swarm.holders(part).iter().any(|holder| voters.contains(holder))
        };
        let part = swarm
            .parts()
            .filter(is_outside)
            .min_by_key(|&part| swarm.holders(part).iter().filter(|holder| voters.contains(holder)).count())
            .unwrap();
        let (saved, mut away) = (swarm.saved(part), swarm.holders(part));
        away.retain(|holder| !voters.contains(holder));
        swarm.kill(&away);
        swarm.kill(&voters[..1]);
        go_back(&mut swarm, &disks).await;
        swarm.restart(voters[0]).await;
        swarm.wait(240).await;
        let waiting = swarm.life(voters[0]).custody.status().waiting;
        assert!(waiting.iter().any(|waiting| (waiting.part, waiting.saved) == (part, saved)), "{waiting:?}");

        swarm.restart(away[0]).await;
        swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.history(part).restored(), saved);
    });
}

/// Seven voters restart, and the other two stay away, so the review takes its whole minute.
#[test]
fn owners_that_run_go_on_serving_during_a_review_and_a_reader_waits_no_longer_than_it_was_told() {
    run(210, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 32).await;
        let voters = swarm.voters();
        let mut running = swarm.served();
        running.retain(|_, (_, owner)| !voters.contains(owner));
        let reader = running.values().next().unwrap().1;
        swarm.kill(&voters);
        for &voter in &voters[2..] {
            swarm.restart(voter).await;
        }
        swarm.until("it reviews", 60, |swarm| swarm.has_trouble(reader, "asks its members")).await;
        for _ in 0..22 {
            swarm.wait(1).await;
            assert!(running.keys().all(|part| swarm.served().contains_key(part)));
        }
        let began = swarm.bed.now();
        _ = swarm.machine(reader).run(swarm.life(reader).archive.saved(PartId(0))).await;
        assert!((swarm.bed.now() - began).as_secs() <= 40);
        swarm.settle(180).await;
        swarm.save_all(40).await;
        let offers: usize = swarm.up().into_iter().map(|node| swarm.life(node).host.served().len()).sum();
        assert_eq!(offers, 32);
    });
}

#[test]
fn ordinary_blackouts_leave_no_warning_and_no_copy_behind() {
    run(208, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 24).await;
        for _ in 0..6 {
            let everyone = swarm.up();
            swarm.kill(&everyone);
            for node in everyone {
                swarm.restart(node).await;
            }
            swarm.serve_all(45).await;
            swarm.save_all(30).await;
        }
        swarm.rest().await;
        swarm.wait(90).await;
        let statuses = || swarm.up().into_iter().map(|node| swarm.life(node).custody.status());
        assert!(
            statuses().all(|one| one.abandoned.is_empty() && one.lost_count == 0 && one.troubles.is_empty())
        );
        let listed: usize = swarm.parts().map(|part| swarm.holders(part).len()).sum();
        assert!(statuses().map(|status| status.copies_held).sum::<usize>() <= listed + 24);
    });
}

/// The holder has been up for a while when it first hears that it should have a save which it lacks.
#[test]
fn stale_holders_keep_their_older_copies_while_they_lack_the_last_save() {
    run(209, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 20).await;
        swarm.wait(60).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let voting =
            |&part: &PartId| swarm.holders(part).iter().filter(|holder| voters.contains(holder)).count();
        let part = swarm.parts().take(18).min_by_key(voting).unwrap();
        let (older, holders) = (swarm.saved(part), swarm.holders(part));
        let disks = copy_disks(&swarm, &holders);
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.rest().await;
        assert_eq!(swarm.holders(part), holders);

        swarm.isolate(&holders);
        go_back(&mut swarm, &disks).await;
        swarm.wait(50).await;
        swarm.bed.heal();
        swarm.until("it is served", 120, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.history(part).restored(), older);
    });
}

/// The founder returns with its first disk and an equally old organiser's folder, and some newcomers reach it while the old
/// swarm can't. Returns those.
async fn split_by_the_founder(bed: Testbed, restarts_first: usize, newcomers: usize) -> (Swarm, Vec<usize>) {
    split_with(bed, restarts_first, [7, newcomers], [0.0; 2]).await
}

/// The founder's clock is wrong by `offsets_s`: while it is alone, and when it returns.
pub async fn split_with(
    bed: Testbed,
    restarts_first: usize,
    [members, newcomers]: [usize; 2],
    offsets_s: [f64; 2],
) -> (Swarm, Vec<usize>) {
    let mut swarm = Swarm::new(bed, 16);
    swarm.grow(1).await;
    swarm.serve_all(10).await;
    let first_disk = copy_disks(&swarm, &[0]);
    for _ in 0..restarts_first {
        swarm.kill(&[0]);
        swarm.machine(0).set_clock(offsets_s[0], 0.0);
        swarm.restart(0).await;
        swarm.serve_all(25).await;
    }
    let mut swarm = swarm.trained_by(members).await;
    swarm.kill(&[0]);
    swarm.settle(120).await;
    swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);

    (1..=members).for_each(|node| swarm.machine(node).pause(false));
    swarm.isolate(&[0]);
    swarm.organiser_folder.iter().for_each(|folder| folder.wipe());
    swarm.machine(0).set_clock(offsets_s[1], 0.0);
    go_back(&mut swarm, &first_disk).await;
    swarm.grow(newcomers).await;
    let half: Vec<_> = [0].into_iter().chain(members + 1..=members + newcomers).collect();
    swarm.isolate(&half);
    (1..=members).for_each(|node| swarm.machine(node).resume());
    swarm.until("both halves have leaders", 120, |swarm| swarm.leaders().len() == 2).await;
    swarm.wait(60).await;
    (swarm, half)
}

#[test]
fn a_council_that_the_founder_starts_from_its_first_disk_gives_way_to_the_one_that_it_forgot() {
    for newcomers in [0, 1, 3, 9] {
        println!("{newcomers} newcomers");
        run(212, async |bed| {
            let (swarm, half) = split_by_the_founder(bed, 0, newcomers).await;
            let reader = *half.last().unwrap();
            let ask = async |node, part| {
                let saved = swarm.machine(node).run(swarm.life(node).archive.saved(part)).await.unwrap();
                saved.unwrap().map(|saved| saved.version)
            };
            let (part, shown) = (PartId(0), swarm.served()[&PartId(0)].0);
            let mut true_saves = Vec::new();
            for part in swarm.parts() {
                true_saves.push(ask(1, part).await);
            }
            let true_save = ask(1, part).await.unwrap();
            assert!(newcomers < 2 || ask(reader, part).await > Some(true_save));

            swarm.bed.heal();
            // A newcomer knows nobody of the old swarm, which calls the founder at its old address.
            swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
            swarm.settle(180).await;
            swarm.save_all(40).await;
            let now = ask(reader, part).await;
            assert!(now > Some(shown) && swarm.history(part).descends(now, true_save));
            assert!(swarm.up().into_iter().all(|node| !swarm.has_trouble(node, "split")));
            // From here on nothing is excused, and every part must have gone on from the first council's saves.
            swarm.histories.lock().values_mut().for_each(|history| history.is_split = false);
            swarm.save_all(40).await;
            for (part, save) in swarm.parts().zip(true_saves) {
                assert!(swarm.history(part).descends(swarm.saved(part), save.unwrap()), "{part:?}");
            }
            let abandoned = swarm.life(reader).custody.status().abandoned;
            assert_eq!(abandoned.iter().any(|copy| half.contains(&swarm.index(copy.holder))), newcomers >= 2);
        });
    }
}

/// The two halves meet, and every part must go on from the first one's saves.
pub async fn merge_into_the_first(swarm: Swarm) {
    let mut true_saves = Vec::new();
    for part in swarm.parts() {
        let saved = swarm.machine(1).run(swarm.life(1).archive.saved(part)).await.unwrap();
        true_saves.push(saved.unwrap().unwrap().version);
    }
    swarm.bed.heal();
    swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
    swarm.settle(180).await;
    swarm.save_all(40).await;
    swarm.histories.lock().values_mut().for_each(|history| history.is_split = false);
    swarm.save_all(40).await;
    for (part, save) in swarm.parts().zip(true_saves) {
        assert!(swarm.history(part).descends(swarm.saved(part), save), "{part:?}");
    }
}

#[test]
fn two_councils_that_have_restarted_equally_often_merge() {
    run(213, async |bed| merge_into_the_first(split_by_the_founder(bed, 1, 3).await.0).await);
}

#[test]
fn the_first_council_stays_although_its_founder_had_restarted_more_often() {
    run(216, async |bed| merge_into_the_first(split_by_the_founder(bed, 2, 7).await.0).await);
}

#[test]
fn a_second_council_gives_way_although_the_founders_clock_has_gone_back_with_its_disk() {
    run(217, async |bed| merge_into_the_first(split_with(bed, 1, [7, 3], [0.0, -3600.0]).await.0).await);
}

/// Its chain bears a later date than the second one's.
#[test]
fn the_first_council_stays_although_its_founders_clock_was_a_day_ahead() {
    run(225, async |bed| {
        let (swarm, _) = split_with(bed, 1, [7, 7], [86_400.0, 0.0]).await;
        swarm.bed.heal();
        swarm.wait(120).await;
        let is_first =
            |&(leader, _): &(usize, _)| (1..8).contains(&leader) && swarm.has_trouble(leader, "split");
        assert!(swarm.leaders().iter().any(is_first), "the first council has given way");
    });
}

/// Only dates tell which half came first, and the same ones would be heard if the first half's had been the wrong ones.
#[test]
#[should_panic(expected = "until one leads")]
fn known_bug_two_councils_merge_although_the_founders_clock_was_a_day_ahead() {
    run(225, async |bed| merge_into_the_first(split_with(bed, 1, [7, 7], [86_400.0, 0.0]).await.0).await);
}

#[test]
fn a_second_council_gives_way_although_the_first_ones_members_have_all_restarted() {
    run(218, async |bed| {
        let (mut swarm, _) = split_by_the_founder(bed, 1, 3).await;
        for node in 1..8 {
            swarm.kill(&[node]);
            swarm.restart(node).await;
            swarm.wait(20).await;
        }
        swarm.wait(60).await;
        merge_into_the_first(swarm).await;
    });
}

#[test]
fn a_member_that_slept_through_the_merge_leaves_the_second_council_after_the_first_ones_members_have_gone() {
    run(224, async |bed| {
        let (mut swarm, _) = split_by_the_founder(bed, 0, 3).await;
        swarm.kill(&[10]);
        swarm.bed.heal();
        swarm.until("one leads", 120, |swarm| swarm.leaders().len() == 1).await;
        swarm.settle(180).await;
        swarm.grow(4).await;
        for old in 1..8 {
            swarm.wait(40).await;
            swarm.machine(old).run(swarm.life(old).custody.leave()).await;
            swarm.kill(&[old]);
        }
        swarm.restart(10).await;
        swarm.until("it hosts", 120, |swarm| !swarm.life(10).custody.status().owned.is_empty()).await;
    });
}

/// A few members that come back from a forgotten trial must not undo a larger run, so the organiser is left to choose.
#[test]
#[should_panic(expected = "until one leads")]
fn known_bug_a_second_council_that_has_grown_to_twice_the_first_merges_with_it() {
    run(213, async |bed| merge_into_the_first(split_with(bed, 0, [4, 9], [0.0; 2]).await.0).await);
}

#[test]
fn a_council_that_stays_split_says_so_and_the_organiser_can_join_its_halves() {
    run(213, async |bed| {
        let (swarm, _) = split_with(bed, 0, [4, 9], [0.0; 2]).await;
        swarm.bed.heal();
        swarm.wait(120).await;
        assert!(swarm.leaders().iter().all(|&(leader, _)| swarm.has_trouble(leader, "has split in two")));
        swarm.recover(1, &swarm.organiser, 1).await.unwrap();
        swarm.settle(180).await;
        swarm.save_all(40).await;
        // From here on nothing is excused.
        swarm.histories.lock().values_mut().for_each(|history| history.is_split = false);
        swarm.save_all(40).await;
    });
}

#[test]
fn a_founder_that_goes_back_while_it_is_the_only_voter_goes_on_with_its_learners() {
    run(214, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.grow(1).await;
        swarm.serve_all(10).await;
        let first_disk = copy_disks(&swarm, &[0]);
        swarm.grow(1).await;
        swarm.settle(60).await;
        go_back(&mut swarm, &first_disk).await;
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
        swarm.serve_all(150).await;
    });
}

/// The five can't tell this from a partition in which the one that restarted has an old disk, and in which the other
/// four have gone on with new voters.
#[test]
#[should_panic(expected = "until the five have a leader")]
fn known_bug_saving_goes_on_when_four_voters_are_destroyed_and_a_fifth_restarts() {
    run(219, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        let voters = swarm.voters();
        swarm.kill(&voters[..5]);
        swarm.restart(voters[4]).await;
        swarm.until("the five have a leader", 120, |swarm| !swarm.leaders().is_empty()).await;
    });
}
