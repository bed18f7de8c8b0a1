//! More voters forget than the quorum rule allows for. The checker fails a story if a part begins from anything but its
//! last save, or if an epoch is begun twice.

use std::collections::BTreeSet;

use hivemesh_custody::read_checkpoint;
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{DiskSnapshot, Testbed, run};

use crate::small_councils::assert_waits_for;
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
                if nodes == 1 {
                    swarm.confirm(0);
                }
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

/// No running member can know of the later saves. The checker is not told to forget them.
#[test]
#[should_panic(expected = "was saved")]
fn known_bug_seven_old_disks_of_nine_undo_no_save_however_late_the_other_two_are() {
    run(205, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 18).await;
        swarm.rest().await;
        let disks = copy_disks(&swarm, &swarm.voters()[2..]);
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.kill(&swarm.up());
        go_back(&mut swarm, &disks).await;
        swarm.wait(240).await;
    });
}

/// Seven of nine go back, which is more than we assume. Returns the voters, of whom the first two are still away.
async fn go_back_without_two(
    bed: Testbed,
    is_only_paused: bool,
    are_in_time: bool,
    wants_their_saves: bool,
) -> (Swarm, Vec<usize>) {
    let mut swarm = Swarm::training(bed, 9, 18).await;
    let voters = swarm.voters();
    let (disks, on_old_disks) = (copy_disks(&swarm, &voters[2..]), last_saves(&swarm));
    swarm.save_all(40).await;
    swarm.wait(30).await;
    // The first is the leader, which never notices that it was deposed.
    for &node in &voters[..2] {
        if is_only_paused { swarm.machine(node).pause(true) } else { swarm.kill(&[node]) }
    }
    // Only a part that those two hold has a later save left.
    let older: Vec<_> = (swarm.parts().map(|part| {
        swarm.saved(part).filter(|_| swarm.holders(part).iter().any(|node| voters[..2].contains(node)))
    }))
    .collect();
    swarm.kill(&voters[2..]);
    forget_all_since(&swarm, if wants_their_saves { &older } else { &on_old_disks });
    go_back(&mut swarm, &disks).await;
    if are_in_time {
        swarm.wait(55).await;
    } else {
        swarm.wait(60).await;
        swarm.until("there is a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
        swarm.wait(20).await;
    }
    (swarm, voters)
}

/// The saves that the paused leader reports when it wakes, even if it reaches none of the seven. So they had signed for them
/// before they went back.
fn confirmed_before_the_pause() -> Vec<(PartId, Version)> {
    run(206, async |bed| {
        let (swarm, voters) = go_back_without_two(bed, true, false, false).await;
        swarm.isolate(&voters[..2]);
        voters[2..].iter().for_each(|&node| swarm.machine(node).pause(true));
        swarm
            .histories
            .lock()
            .values_mut()
            .for_each(|history| (history.is_split, history.saves) = (true, [].into()));
        voters[..2].iter().for_each(|&node| swarm.machine(node).resume());
        swarm.wait(30).await;
        swarm
            .parts()
            .flat_map(|part| swarm.history(part).saves.into_iter().map(move |save| (part, save)))
            .collect()
    })
}

/// If the two return while vetoes are awaited, every save that they hold is kept. If they return later, their logs have entries
/// that the council has forgotten, so they must begin again.
fn return_with_the_forgotten_entries(is_only_paused: bool, are_in_time: bool, wants_their_saves: bool) {
    let forgotten =
        if is_only_paused && !wants_their_saves { confirmed_before_the_pause() } else { Vec::new() };
    run(206, async |bed| {
        let (mut swarm, voters) =
            go_back_without_two(bed, is_only_paused, are_in_time, wants_their_saves).await;
        for (part, save) in forgotten {
            swarm.histories.lock().entry(part).or_default().lost.insert(save, None);
        }
        for &node in &voters[..2] {
            if is_only_paused { swarm.machine(node).resume() } else { swarm.restart(node).await }
        }
        let votes = |swarm: &Swarm, node: usize| {
            swarm.life(node).custody.status().replicas.iter().any(|replica| replica.votes)
        };
        swarm.settle(90).await;
        assert!(voters.iter().all(|&voter| votes(&swarm, voter)));
        swarm.kill(
            &swarm.voters().into_iter().filter(|node| !voters[..2].contains(node)).collect::<Vec<_>>()[..2],
        );
        swarm.save_all(60).await;
    });
}

#[test]
fn voters_that_return_with_the_forgotten_entries_catch_up_and_vote() {
    for (is_only_paused, are_in_time) in [(false, true), (true, true), (false, false), (true, false)] {
        return_with_the_forgotten_entries(is_only_paused, are_in_time, are_in_time);
    }
}

#[test]
#[should_panic(expected = "began from")]
fn known_bug_voters_that_return_with_the_forgotten_entries_after_an_election_lose_no_save() {
    for is_only_paused in [false, true] {
        return_with_the_forgotten_entries(is_only_paused, false, true);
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

/// Seven voters restart, and the other two stay away.
#[test]
fn owners_that_run_go_on_serving_during_a_restart_and_a_reader_waits_no_longer_than_it_was_told() {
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
        for _ in 0..82 {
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

async fn destroy_four_and_restart_a_fifth(bed: Testbed, members: usize) -> (Swarm, Vec<usize>) {
    let mut swarm = Swarm::training(bed, members, 18).await;
    let voters = swarm.voters();
    swarm.kill(&voters[..5]);
    swarm.restart(voters[4]).await;
    (swarm, voters)
}

#[test]
fn twelve_members_go_on_when_four_voters_are_destroyed_and_a_fifth_restarts() {
    run(219, async |bed| {
        let (swarm, _) = destroy_four_and_restart_a_fifth(bed, 12).await;
        swarm.until("they have a leader", 120, |swarm| !swarm.leaders().is_empty()).await;
    });
}

/// The five can't tell this from a partition in which the one that restarted has an old disk, and in which the other
/// four have gone on with new voters.
#[test]
fn nine_members_wait_when_four_are_away_and_a_fifth_restarts() {
    run(219, async |bed| {
        let (mut swarm, voters) = destroy_four_and_restart_a_fifth(bed, 9).await;
        assert_waits_for(&swarm, "2 more must return").await;
        for &node in &voters[..2] {
            swarm.restart(node).await;
        }
        swarm.save_all(120).await;
        assert_eq!(swarm.losses(), 0);
    });
}
