//! Every voter goes back to before a snapshot was taken, or a rollback made.

use std::collections::BTreeMap;

use hivemesh_custody::{ArchiveError, PartState, Rollback, SnapshotId, SnapshotList, Tier};
use hivemesh_ids::PartId;
use hivemesh_testbed::run;
use hivemesh_world::Disk as _;

use crate::stale::{copy_disks, forget_all_since, go_back, last_saves};
use crate::swarm::Swarm;

/// Tells the checker to forget the saves that are on the voters' disks alone.
fn forget_the_voters_saves(swarm: &Swarm, voters: &[usize]) {
    let survives = |part| swarm.holders(part).iter().any(|holder| !voters.contains(holder));
    let saves: Vec<_> = swarm.parts().map(|part| swarm.saved(part).filter(|_| survives(part))).collect();
    forget_all_since(swarm, &saves);
}

/// The parts of which some disk has a copy.
fn surviving_parts(swarm: &Swarm, id: SnapshotId) -> Vec<PartId> {
    swarm.parts().filter(|&part| !swarm.snapshot_holders(id, part).is_empty()).collect()
}

/// Within 150 s each surviving part is on five peers, with the weights that it had. The others stay out.
async fn assert_gives_the_same(
    swarm: &Swarm,
    (id, before): (SnapshotId, &BTreeMap<PartId, PartState>),
    surviving: &[PartId],
) {
    let (began, lost) = (swarm.bed.now(), (before.len() - surviving.len()) as u32);
    while !swarm.snapshots().await.get(id).is_some_and(|one| one.missing <= lost && one.copies >= 5) {
        assert!((swarm.bed.now() - began).as_secs() < 150, "{:?}", swarm.snapshots().await.get(id));
        swarm.wait(1).await;
    }
    let node = *swarm.up().last().unwrap();
    let (machine, archive) = (swarm.machine(node), &swarm.life(node).archive);
    let reader = machine.run(archive.open_snapshot(id)).await.unwrap().unwrap();
    for (&part, state) in before {
        let fetched = machine.run(reader.fetch(part, 2000)).await.unwrap().ok();
        assert!(
            fetched == surviving.contains(&part).then(|| Some(state.clone())),
            "the id gives other weights"
        );
    }
}

#[test]
fn a_snapshot_that_every_voter_has_forgotten_is_listed_and_gives_the_same_weights() {
    // The old disks have no snapshot, or an earlier one, or the beginning of this one.
    for (has_earlier, begun_for_s) in [(false, None), (true, None), (false, Some(2))] {
        println!("{has_earlier} {begun_for_s:?}");
        run(230, async |bed| {
            let mut swarm = Swarm::training(bed, 26, 26).await;
            swarm.wait(60).await;
            if has_earlier {
                swarm.take_snapshot().await;
                swarm.wait(70).await;
            }
            let voters = swarm.voters();
            let mut disks = copy_disks(&swarm, &voters);
            let id = swarm.order_snapshot().await;
            if let Some(seconds) = begun_for_s {
                swarm.wait(seconds).await;
                disks = copy_disks(&swarm, &voters);
            }
            swarm.fill_snapshot(id, 40).await;
            let before = swarm.read_snapshot(id).await;
            swarm.save_all(40).await;
            forget_the_voters_saves(&swarm, &voters);
            go_back(&mut swarm, &disks).await;
            let surviving = surviving_parts(&swarm, id);

            swarm.until("there is a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
            assert!(swarm.snapshots().await.get(id).is_some(), "it is not listed");
            assert!(surviving.len() > 20);
            assert_gives_the_same(&swarm, (id, &before), &surviving).await;
        });
    }
}

/// The old disks have the snapshot's beginning and none of its parts, so it still counts as being taken. One member
/// still has a certain part.
fn half_forget_a_snapshot(is_holder_away: bool) {
    run(233, async |bed| {
        let mut swarm = Swarm::training(bed, 26, 26).await;
        swarm.wait(60).await;
        let limit_disks = |swarm: &Swarm, limit| {
            swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(limit));
        };
        limit_disks(&swarm, Some(0));
        let id = swarm.order_snapshot().await;
        swarm.wait(5).await;
        assert_eq!(swarm.snapshots().await.get(id).unwrap().missing, 26);
        let voters = swarm.voters();
        let disks = copy_disks(&swarm, &voters);
        limit_disks(&swarm, None);
        swarm.fill_snapshot(id, 90).await;
        let before = swarm.read_snapshot(id).await;
        swarm.save_all(40).await;

        let has_replica = |&node: &usize| !swarm.life(node).custody.status().replicas.is_empty();
        let outside = |part| {
            Vec::from_iter(swarm.snapshot_holders(id, part).into_iter().filter(|node| !voters.contains(node)))
        };
        let fits = |&part: &PartId| !outside(part).iter().all(has_replica);
        let part = swarm.parts().filter(fits).min_by_key(|&part| outside(part).len()).unwrap();
        let mut others = outside(part);
        let holder = others.remove(others.iter().position(|node| !has_replica(node)).unwrap());
        forget_the_voters_saves(&swarm, &voters);
        swarm.kill(&others);
        let prefix = format!("snapshot-{id}-{}-", part.0);
        for node in others {
            swarm.machine(node).disk().remove_where(|name| name.starts_with(&prefix));
            swarm.restart(node).await;
        }
        if is_holder_away {
            swarm.kill(&[holder]);
        }
        go_back(&mut swarm, &disks).await;
        let surviving = surviving_parts(&swarm, id);
        assert!(surviving.len() > 20 && surviving.contains(&part));
        if is_holder_away {
            swarm.wait(150).await;
            swarm.restart(holder).await;
        }
        swarm.until("there is a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
        assert_gives_the_same(&swarm, (id, &before), &surviving).await;
    });
}

#[test]
fn a_half_forgotten_snapshot_keeps_the_weights_of_a_part_that_only_one_member_still_has() {
    half_forget_a_snapshot(false);
}

/// No member that runs can tell that the part was ever taken.
#[test]
fn a_half_forgotten_snapshot_keeps_the_weights_of_a_part_whose_only_holder_is_away() {
    half_forget_a_snapshot(true);
}

#[test]
fn a_name_that_every_disk_has_forgotten_gives_no_other_weights() {
    run(234, async |bed| {
        let mut swarm = Swarm::training(bed, 7, 8).await;
        swarm.rest().await;
        let disks = copy_disks(&swarm, &swarm.up());
        let (id, before) = swarm.take_snapshot().await;
        let name = swarm.name_of(id).await;
        go_back(&mut swarm, &disks).await;
        swarm.train(true);
        swarm.wait(150).await;
        let after = swarm.try_reading(name).await;
        assert!(after == Err(ArchiveError::NoSuchSnapshot(name)) || after == Ok(before), "other weights");
        swarm.take_snapshot().await;
    });
}

/// The snapshot's only holders come back after the review, as its leader dies.
#[test]
fn a_leader_that_takes_over_just_after_a_review_lists_a_forgotten_snapshot_with_the_same_weights() {
    run(235, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 14).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let disks = copy_disks(&swarm, &voters);
        let (id, before) = swarm.take_snapshot().await;
        let name = swarm.name_of(id).await;
        let others = Vec::from_iter(swarm.up().into_iter().filter(|node| !voters.contains(node)));
        let is_outside = |part| swarm.snapshot_holders(id, part).iter().any(|node| others.contains(node));
        let surviving = Vec::from_iter(swarm.parts().filter(|&part| is_outside(part)));
        swarm.kill(&others);
        go_back(&mut swarm, &disks).await;
        swarm.train(true);
        swarm.save_all(120).await;
        swarm.kill(&swarm.voters()[..1]);
        for node in others {
            swarm.restart(node).await;
        }
        swarm.until("another leads", 60, |swarm| !swarm.leaders().is_empty()).await;
        assert!(swarm.snapshots().await.get(name).is_some(), "it is not listed");
        swarm.wait(90).await;
        let reader =
            swarm.machine(11).run(swarm.life(11).archive.open_snapshot(name)).await.unwrap().unwrap();
        for part in swarm.parts() {
            let fetched = swarm.machine(11).run(reader.fetch(part, 2000)).await.unwrap().ok().flatten();
            // The council takes the date again, and if it takes the same saves, the name is the same and has them all.
            let is_lost = fetched.is_none() && !surviving.contains(&part);
            assert!(is_lost || fetched.as_ref() == Some(&before[&part]), "the name gives other weights");
        }
    });
}

async fn black_out(swarm: &mut Swarm, for_s: u64) {
    let everyone = swarm.up();
    swarm.kill(&everyone);
    swarm.wait(for_s).await;
    for node in everyone {
        swarm.restart(node).await;
    }
}

#[test]
fn a_snapshot_is_kept_for_as_long_as_one_that_fell_due_in_a_blackout_would_have_been() {
    run(236, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.retention.tiers =
            vec![Tier { every_s: 30, keep_s: 60 }, Tier { every_s: 600, keep_s: 600 }];
        let mut swarm = swarm.trained_by(7).await;
        swarm.rest().await;
        let now_s = swarm.snapshots().await.now_s;
        let due_s = (now_s + 20).next_multiple_of(600);
        swarm.wait(due_s - now_s - 20).await;
        black_out(&mut swarm, 40).await;
        let has_one = |list: SnapshotList| {
            list.snapshots.iter().any(|one| (due_s..due_s + 150).contains(&one.id.0) && one.is_complete())
        };
        swarm.wait(540).await;
        assert!(has_one(swarm.snapshots().await));
        swarm.wait(400).await;
        assert!(!has_one(swarm.snapshots().await));
    });
}

#[test]
fn the_last_snapshot_is_taken_although_it_fell_due_in_a_blackout() {
    run(237, async |bed| {
        let mut swarm = Swarm::training(bed, 7, 8).await;
        swarm.rest().await;
        let id = swarm.config.retention.ordered_id(swarm.snapshots().await.now_s + 10);
        swarm.orders.last = Some(id);
        black_out(&mut swarm, 40).await;
        swarm.serve_all(120).await;
        swarm.fill_snapshot(id, 90).await;
    });
}

#[test]
fn a_rollback_that_every_voter_has_forgotten_is_neither_undone_nor_made_again() {
    run(231, async |bed| {
        let mut swarm = Swarm::training(bed, 26, 26).await;
        swarm.wait(60).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.save_all(30).await;
        let voters = swarm.voters();
        let (disks, thrown_away) = (copy_disks(&swarm, &voters), last_saves(&swarm));
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        let has_gone_back = |swarm: &Swarm| swarm.parts().all(|part| swarm.history(part).rollbacks == 1);
        swarm.until("every part has gone back", 40, has_gone_back).await;
        swarm.save_all(40).await;
        forget_the_voters_saves(&swarm, &voters);
        // A part of which no disk shows the rollback is back at its recorded save, and is rolled back again.
        swarm.histories.lock().values_mut().for_each(|history| history.is_split = history.saved.is_none());
        go_back(&mut swarm, &disks).await;
        swarm.settle(150).await;
        swarm.save_all(40).await;
        assert_eq!(swarm.snapshots().await.rolled_back, [(1, 26)].into());
        for (part, thrown_away) in swarm.parts().zip(thrown_away) {
            let descends = |from| swarm.history(part).descends(swarm.saved(part), from);
            assert!(descends(snapshot.1[&part].version) && !descends(thrown_away.unwrap()), "{part:?}");
        }
    });
}

/// Restarts the owner of any of the parts whose last save is on the voters alone, until there is none.
async fn save_beyond(swarm: &mut Swarm, parts: &[PartId], voters: &[usize]) {
    for _ in 0..10 {
        let is_enclosed = |&&part: &&PartId| swarm.holders(part).iter().all(|holder| voters.contains(holder));
        let Some(owner) = parts.iter().find(is_enclosed).map(|&part| swarm.owner(part)) else { return };
        swarm.kill(&[owner]);
        swarm.wait(15).await;
        swarm.restart(owner).await;
        swarm.serve_all(60).await;
        swarm.save_all(40).await;
    }
}

/// The saves since the order have fewer steps than the recorded one, as those of a founder's second council have.
#[test]
fn a_give_up_that_every_voter_has_forgotten_is_not_undone_when_the_old_holders_return() {
    for has_blackout in [false, true] {
        run(232, async |bed| {
            let mut swarm = Swarm::training(bed, 26, 26).await;
            swarm.wait(300).await;
            swarm.rest().await;
            let voters = swarm.voters();
            let voting =
                |&part: &PartId| swarm.holders(part).iter().filter(|one| voters.contains(one)).count();
            let part = swarm.parts().take(24).min_by_key(voting).unwrap();
            let mut away = swarm.holders(part);
            away.push(swarm.owner(part));
            away.sort_unstable();
            away.dedup();
            swarm.kill(&away);
            swarm.wait(60).await;
            let (voters, before) = (swarm.voters(), last_saves(&swarm));
            let disks = copy_disks(&swarm, &voters);
            let (archive, parts) = (&swarm.life(voters[0]).archive, Vec::from_iter(swarm.parts()));
            let given_up = swarm.machine(voters[0]).run(archive.give_up(&swarm.organiser, &parts));
            let given_up = given_up.await.unwrap().unwrap();
            swarm.serve_all(60).await;
            swarm.train(true);
            swarm.save_all(40).await;
            if has_blackout {
                let all_as_they_are = copy_disks(&swarm, &swarm.up());
                go_back(&mut swarm, &all_as_they_are).await;
                swarm.serve_all(120).await;
            }
            swarm.save_all(40).await;
            save_beyond(&mut swarm, &given_up, &voters).await;
            forget_the_voters_saves(&swarm, &voters);
            let saves = last_saves(&swarm);
            go_back(&mut swarm, &disks).await;
            for &node in &away {
                swarm.restart(node).await;
            }
            swarm.serve_all(150).await;
            swarm.wait(90).await;
            assert!(given_up.contains(&part));
            for part in given_up {
                let (served, place) = (swarm.served()[&part].0, part.0 as usize);
                let saved = saves[place].expect("a save since the order has outlived the voters' disks");
                assert!(swarm.history(part).descends(Some(served), saved), "{served} is not from {saved}");
                let keeps_the_old = |&node: &usize| {
                    let status = swarm.life(node).custody.status();
                    let mut kept = status.abandoned.iter().map(|copy| (copy.part, Some(copy.version)));
                    status.lost.contains(&part) && kept.any(|copy| copy == (part, before[place]))
                };
                assert!(away.iter().any(keeps_the_old), "{part:?}");
            }
        });
    }
}

/// Every member that the record names goes back to before the order, and to before a blackout that followed it.
#[test]
fn no_restart_passes_over_a_save_after_a_give_up_and_a_leap_of_which_only_newcomers_know() {
    run(318, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 16).await;
        swarm.wait(400).await;
        swarm.rest().await;
        let (voters, before) = (swarm.voters(), last_saves(&swarm));
        let disks = copy_disks(&swarm, &swarm.up());
        let voting = |&part: &PartId| swarm.holders(part).iter().filter(|one| voters.contains(one)).count();
        let part = swarm.parts().take(14).min_by_key(voting).unwrap();
        swarm.kill(&swarm.holders(part));
        swarm.wait(60).await;
        let (node, old_step) = (swarm.voters()[0], before[part.0 as usize].unwrap().step);
        let given_up =
            swarm.machine(node).run(swarm.life(node).archive.give_up(&swarm.organiser, &[part])).await;
        assert_eq!(given_up, Some(Ok(vec![part])));
        swarm.serve_all(60).await;
        let all_as_they_are = copy_disks(&swarm, &swarm.up());
        go_back(&mut swarm, &all_as_they_are).await;
        swarm.serve_all(150).await;
        swarm.grow(8).await;
        swarm.wait(30).await;
        swarm.train(true);
        swarm.save_all(60).await;
        // Its old holders make way, one at a time, until two are newcomers.
        let on_newcomers = |swarm: &Swarm| swarm.holders(part).iter().filter(|&&node| node >= 16).count();
        while on_newcomers(&swarm) < 2 {
            let old = swarm.holders(part).into_iter().find(|&node| node < 16).unwrap();
            swarm.machine(old).run(swarm.life(old).custody.leave()).await;
            swarm.kill(&[old]);
            swarm.save_all(60).await;
        }
        swarm.rest().await;
        let saved = swarm.saved(part).unwrap();
        assert!(saved.step < old_step && on_newcomers(&swarm) >= 2);
        swarm.kill(&swarm.up());
        // A newcomer that had a replica's log would be elected.
        (16..24)
            .for_each(|node| swarm.machine(node).disk().remove_where(|name| name.starts_with("council-")));
        let newcomers = copy_disks(&swarm, &Vec::from_iter(16..24));
        swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
        go_back(&mut swarm, &disks).await;
        go_back(&mut swarm, &newcomers).await;
        swarm.wait(240).await;
        assert!(swarm.served().is_empty(), "the newcomers' marks are no veto");
        swarm.give_up_council(0, 1).await.unwrap();
        swarm.until("it is served", 240, |swarm| swarm.served().contains_key(&part)).await;
        let served = swarm.served()[&part].0;
        assert!(swarm.history(part).descends(Some(served), saved), "the later save is passed over");
    });
}

/// Every member works its id out from the curve, so a council can't move it to another.
/// Returns whether the bare id gives other weights afterwards. The name never does.
fn forget_the_last_snapshot() -> bool {
    run(238, async |bed| {
        let mut swarm = Swarm::training(bed, 7, 8).await;
        swarm.rest().await;
        let (disks, saves) = (copy_disks(&swarm, &swarm.up()), last_saves(&swarm));
        swarm.train(true);
        swarm.save_all(30).await;
        swarm.rest().await;
        let id = swarm.config.retention.ordered_id(swarm.snapshots().await.now_s);
        swarm.orders.last = Some(id);
        swarm.spread_orders();
        swarm.fill_snapshot(id, 60).await;
        let (name, before) = (swarm.name_of(id).await, swarm.read_snapshot(id).await);
        forget_all_since(&swarm, &saves);
        go_back(&mut swarm, &disks).await;
        swarm.wait(150).await;
        assert_eq!(swarm.try_reading(name).await, Err(ArchiveError::NoSuchSnapshot(name)));
        swarm.try_reading(id.into()).await.is_ok_and(|after| after != before)
    })
}

#[test]
fn the_last_snapshots_name_gives_no_other_weights_when_the_last_saves_are_forgotten_with_it() {
    assert!(forget_the_last_snapshot(), "the date has not come twice");
}

/// See `journal/snapshots-by-hash.md`.
#[test]
#[should_panic(expected = "the id gives other weights")]
fn known_bug_a_snapshots_bare_id_never_gives_other_weights() {
    assert!(!forget_the_last_snapshot(), "the id gives other weights");
}

/// The council is founded anew while the calendars are behind and the snapshot's copies are away, and takes its date again.
#[test]
fn two_snapshots_of_one_date_are_both_kept_and_only_their_names_tell_them_apart() {
    run(239, async |bed| {
        let mut swarm = Swarm::training(bed, 14, 16).await;
        let (id, first) = swarm.take_snapshot().await;
        let (first_name, everyone) = (swarm.name_of(id).await, swarm.up());
        swarm.save_all(30).await;
        let mut hidden = Vec::new();
        swarm.kill(&everyone);
        for &node in &everyone {
            let disk = swarm.machine(node).disk();
            for name in disk.names("snapshot-") {
                hidden.push((node, disk.read(&name).await.unwrap().unwrap(), name));
            }
            disk.remove_where(|name| name.starts_with("snapshot-") || name.starts_with("council-"));
            swarm.machine(node).set_clock(-200.0, 0.0);
            swarm.restart(node).await;
        }
        swarm.give_up_council(13, 1).await.unwrap();
        swarm.wait(200).await;
        let second_name = swarm.fill_snapshot(id, 60).await.name.unwrap();
        let second = swarm.read_snapshot(id).await;
        assert!(first != second && first_name != second_name);
        assert_eq!(swarm.try_reading(first_name).await, Err(ArchiveError::NoSuchSnapshot(first_name)));

        for &node in &everyone {
            swarm.kill(&[node]);
            for (_, content, name) in hidden.iter().filter(|file| file.0 == node) {
                swarm.machine(node).disk().replace(name, content.clone()).await.unwrap();
            }
            swarm.restart(node).await;
            swarm.wait(20).await;
        }
        assert_eq!(swarm.try_reading(id.into()).await, Err(ArchiveError::AmbiguousSnapshot(id)));
        for (times, (name, states)) in (1..).zip([(first_name, first), (second_name, second)]) {
            let manifests = Some(swarm.fill_snapshot(name, 60).await.manifests);
            assert_eq!(swarm.read_snapshot(name).await, states);
            // The checker lets each part go back only to these weights.
            swarm.sign_rollback(&(id, states), false);
            swarm.orders.rollback = swarm.orders.rollback.map(|order| Rollback { manifests, ..order });
            swarm.spread_orders();
            let are_back = |swarm: &Swarm| swarm.parts().all(|part| swarm.history(part).rollbacks == times);
            swarm.until("every part has gone back", 40, are_back).await;
            swarm.save_all(40).await;
        }
    });
}
