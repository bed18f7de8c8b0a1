//! Restarts with little to go on: a checkpoint that was never confirmed, and a save that only one log still has.

use hivemesh_custody::{ArchiveError, SnapshotId, read_checkpoint};
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{Nat, Testbed, run};

use crate::stale::{copy_disks, forget_all_since, go_back, last_saves};
use crate::swarm::Swarm;

/// An owner's last checkpoint reaches its holders but not its leader. Its heir serves the save before, and the power fails.
#[test]
fn no_download_is_of_an_unconfirmed_checkpoint_from_before_an_epoch_that_has_served() {
    for is_census in [false, true] {
        run(240, async |bed| {
            let mut swarm = Swarm::training(bed, 12, 24).await;
            let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
            // An owner that is cut off while it waits for a commit's answer begins no other save.
            swarm.rest().await;
            swarm.shun(&[leader], &[owner]);
            swarm.train(true);
            // Then no voter may hear it, or it would not be deposed.
            let cut_off = async {
                let has_copy =
                    |swarm: &Swarm| swarm.history(part).has_unsaved_copy(swarm.life(owner).net.id());
                crate::lone_founder::the_moment_that(&swarm, has_copy).await;
                swarm.shun(&Vec::from_iter(swarm.voters().into_iter().filter(|&one| one != owner)), &[owner]);
            };
            futures::future::join(swarm.wait(6), cut_off).await;
            swarm.train(false);
            let has_heir = |swarm: &Swarm| swarm.served().get(&part).is_some_and(|&(_, node)| node != owner);
            swarm.until("an heir serves it", 60, has_heir).await;
            assert!(swarm.history(part).has_unsaved_copy(swarm.life(owner).net.id()));
            let saved = swarm.saved(part).unwrap();
            let (served, mut returning) = (swarm.served()[&part].0, swarm.up());
            if is_census {
                let dead = swarm.voters()[..5].to_vec();
                returning.retain(|node| !dead.contains(node));
            }
            swarm.kill(&swarm.up());
            // Nobody has room for it yet, so it is not saved again at once.
            swarm.config.parts_max = Some(0);
            for &node in &returning {
                swarm.restart(node).await;
            }
            if is_census {
                swarm.give_up_council(returning[0], 1).await.unwrap();
            }
            swarm.wait(40).await;

            let (machine, archive) = (swarm.machine(returning[0]), &swarm.life(returning[0]).archive);
            let early = machine.run(archive.fetch(part, 2000)).await.unwrap();
            let early = early.map(|state| state.unwrap().version);
            if !is_census {
                // A restart looks at no disk, so the part stays at the save that its heir began from.
                assert!(
                    early == Ok(saved) && saved.step == served.step,
                    "{early:?}, but {served} has served"
                );
                return;
            }
            assert_eq!(early, Err(ArchiveError::NotYetSaved(part)), "{served} has served");
            let exported = machine.run(archive.fetch_restored(part, 2000)).await.unwrap().unwrap().unwrap();
            assert!(exported.version > served && exported.version.step > served.step);

            returning.iter().for_each(|&node| swarm.life(node).custody.set_parts_max(None));
            let downloaded = machine.run(archive.fetch(part, 2000)).await.unwrap().unwrap().unwrap();
            assert!(downloaded.version >= exported.version && downloaded.bytes == exported.bytes);
        });
    }
}

/// Every replica but one goes back. That one remembers a part's last save, whose other holders are away. Returns the part,
/// the save and those holders.
async fn remembered_by_one(bed: Testbed, is_late_voter: bool) -> (Swarm, PartId, Version, Vec<usize>) {
    remembered_by_one_where(bed, is_late_voter, |_, _| true).await
}

/// `suits` chooses the part. It gets the members that would be away, and the remaining holders of each part that would
/// then wait.
async fn remembered_by_one_where(
    bed: Testbed,
    is_late_voter: bool,
    suits: fn(&[usize], &[Vec<usize>]) -> bool,
) -> (Swarm, PartId, Version, Vec<usize>) {
    let mut swarm = Swarm::training(bed, 24, 26).await;
    swarm.wait(60).await;
    let (voters, mut stale) = (swarm.voters(), swarm.up());
    stale.retain(|&node| !swarm.life(node).custody.status().replicas.is_empty());
    let witness = *stale.iter().find(|node| voters.contains(node) == is_late_voter).unwrap();
    stale.retain(|&node| node != witness);
    let disks = copy_disks(&swarm, &stale);
    swarm.save_all(40).await;
    swarm.save_all(40).await;
    swarm.rest().await;

    let outside = |part| Vec::from_iter(swarm.holders(part).into_iter().filter(|node| !stale.contains(node)));
    let fits = |&part: &PartId| {
        let away = outside(part);
        let waiting = swarm.parts().map(outside).filter(|left| left.iter().all(|node| away.contains(node)));
        (1..swarm.holders(part).len()).contains(&away.len())
            && !away.contains(&witness)
            && suits(&away, &Vec::from_iter(waiting))
    };
    let part = swarm.parts().find(fits).unwrap();
    let (saved, away) = (swarm.saved(part).unwrap(), outside(part));
    let surviving = swarm.parts().map(|part| swarm.saved(part).filter(|_| !outside(part).is_empty()));
    forget_all_since(&swarm, &Vec::from_iter(surviving));
    swarm.kill(&away);
    if is_late_voter {
        swarm.kill(&[witness]);
    }
    go_back(&mut swarm, &disks).await;
    if is_late_voter {
        swarm.wait(60).await;
        assert!(swarm.leaders().is_empty());
        swarm.restart(witness).await;
    }
    swarm.wait(240).await;
    assert!(!swarm.served().contains_key(&part));
    for node in swarm.up() {
        let waiting = swarm.life(node).custody.status().waiting;
        let listed = waiting.iter().find(|waiting| waiting.part == part).unwrap();
        assert!(listed.holders.iter().all(|&holder| away.contains(&swarm.index(holder))), "{listed:?}");
    }
    let surveyed = swarm.machine(witness).run(swarm.life(witness).archive.survey()).await.unwrap().unwrap();
    assert!(surveyed.iter().all(|one| one.part != part || one.saved.iter().all(|one| one.version == saved)));
    (swarm, part, saved, away)
}

#[test]
fn a_part_waits_for_a_save_that_only_a_learner_or_a_late_voter_remembers() {
    for is_late_voter in [false, true] {
        run(241, async |bed| {
            let (mut swarm, part, saved, away) = remembered_by_one(bed, is_late_voter).await;
            swarm.restart(away[0]).await;
            swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
            assert_eq!(swarm.history(part).restored(), Some(saved));
        });
    }
}

fn first_holds_all(away: &[usize], waiting: &[Vec<usize>]) -> bool {
    waiting.iter().all(|holders| holders.contains(&away[0]))
}

/// The run's last snapshot is left for longer than a manifest stays open.
async fn order_snapshot_and_wait(swarm: &mut Swarm, is_last: bool) -> SnapshotId {
    let list = swarm.snapshots().await;
    let id = swarm.config.retention.ordered_id(list.now_s);
    *if is_last { &mut swarm.orders.last } else { &mut swarm.orders.snapshot } = Some(id);
    swarm.spread_orders();
    swarm.wait(if is_last { 630 } else { 60 }).await;
    id
}

#[test]
fn no_snapshot_takes_the_recorded_save_of_a_part_that_waits_for_a_later_one() {
    for is_last in [false, true] {
        run(241, async |bed| {
            let (mut swarm, part, saved, away) = remembered_by_one(bed, false).await;
            let id = order_snapshot_and_wait(&mut swarm, is_last).await;
            for holder in away {
                swarm.restart(holder).await;
            }
            swarm.fill_snapshot(id, 120).await;
            assert!(swarm.read_snapshot(id).await[&part].version >= saved, "it has an older save");
        });
    }
}

#[test]
fn a_snapshot_is_completed_when_one_absent_holder_returns() {
    for is_last in [false, true] {
        run(241, async |bed| {
            let (mut swarm, part, saved, away) = remembered_by_one_where(bed, false, |away, waiting| {
                away.len() > 1 && first_holds_all(away, waiting)
            })
            .await;
            let id = order_snapshot_and_wait(&mut swarm, is_last).await;
            swarm.restart(away[0]).await;
            swarm.fill_snapshot(id, 120).await;
            assert!(swarm.read_snapshot(id).await[&part].version >= saved, "it has an older save");
        });
    }
}

/// The first holder to return lacks another part's last save, which is then on no running member's disk.
#[test]
fn a_snapshot_waits_for_one_holder_of_each_part_and_takes_no_older_save() {
    for is_last in [false, true] {
        run(241, async |bed| {
            let (mut swarm, part, saved, away) =
                remembered_by_one_where(bed, false, |away, waiting| !first_holds_all(away, waiting)).await;
            let id = order_snapshot_and_wait(&mut swarm, is_last).await;
            swarm.restart(away[0]).await;
            swarm.wait(120).await;
            assert!(swarm.snapshots().await.get(id).is_none_or(|snapshot| snapshot.name.is_none()));

            let waiting = swarm.life(swarm.voters()[0]).custody.status().waiting;
            assert!(!waiting.is_empty() && waiting.iter().all(|other| other.part != part));
            for other in &waiting {
                for node in swarm.up() {
                    let copy = read_checkpoint(swarm.machine(node).disk(), other.part, other.saved.unwrap());
                    assert!(copy.await.is_none(), "it waits for a save that node {node} has");
                }
            }
            for other in &waiting {
                let holders = Vec::from_iter(other.holders.iter().map(|&holder| swarm.index(holder)));
                if !holders.iter().any(|holder| swarm.up().contains(holder)) {
                    swarm.restart(holders[0]).await;
                }
            }
            swarm.fill_snapshot(id, 120).await;
            let taken = swarm.read_snapshot(id).await;
            assert!(taken[&part].version >= saved, "it has an older save");
            assert!(waiting.iter().all(|other| Some(taken[&other.part].version) >= other.saved));
        });
    }
}

/// Every older member but a learner goes back, and the newcomers that hold a part's last save are away. Returns the part,
/// the save and those holders.
async fn remembered_on_newcomers(bed: Testbed) -> (Swarm, PartId, Option<Version>, Vec<usize>) {
    let mut swarm = Swarm::training(bed, 14, 44).await;
    swarm.wait(60).await;
    let old = Vec::from_iter(0..14);
    let mut disks = copy_disks(&swarm, &old);
    let old_voters = swarm.voters();
    let has_replica = |swarm: &Swarm, node| !swarm.life(node).custody.status().replicas.is_empty();
    let mut learners = old.clone();
    learners.retain(|&node| has_replica(&swarm, node) && !old_voters.contains(&node));
    // Members behind routers don't take the replicas' places.
    for _ in 0..8 {
        swarm.grow_behind(Nat::Symmetric).await;
    }
    swarm.wait(120).await;
    swarm.save_all(40).await;
    swarm.rest().await;
    let witness = learners.into_iter().find(|&node| has_replica(&swarm, node)).unwrap();
    disks.retain(|&(node, _)| node != witness);

    let new_holders = |part| Vec::from_iter(swarm.holders(part).into_iter().filter(|&node| node >= 14));
    let fits = |&part: &PartId| !new_holders(part).is_empty() && !swarm.holders(part).contains(&witness);
    let part = swarm.parts().filter(fits).min_by_key(|&part| new_holders(part).len()).unwrap();
    let (saved, away) = (swarm.saved(part), new_holders(part));
    let surviving = swarm.parts().map(|part| swarm.saved(part).filter(|_| !new_holders(part).is_empty()));
    forget_all_since(&swarm, &Vec::from_iter(surviving));
    swarm.kill(&away);
    go_back(&mut swarm, &disks).await;
    swarm.wait(240).await;
    assert!(!swarm.served().contains_key(&part) && swarm.served().len() > 20);
    (swarm, part, saved, away)
}

#[test]
fn a_part_waits_for_a_remembered_save_on_members_that_are_newer_than_the_record() {
    run(243, async |bed| {
        let (mut swarm, part, saved, away) = remembered_on_newcomers(bed).await;
        // The other parts have gone on, so the next leader sees no sign that the record went back.
        swarm.kill(&swarm.voters()[..1]);
        swarm.wait(120).await;
        assert!(!swarm.served().contains_key(&part));
        swarm.restart(away[0]).await;
        swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.history(part).restored(), saved);
    });
}

/// Nobody trains, and the older save has all its copies, so nothing else would have the part saved again.
#[test]
fn a_give_up_after_a_restart_lets_no_version_fall() {
    run(243, async |bed| {
        let (swarm, part, saved, _) = remembered_on_newcomers(bed).await;
        swarm.histories.lock().get_mut(&part).unwrap().saved = None;
        let (leader, parts) = (swarm.voters()[0], [part]);
        let (machine, archive) = (swarm.machine(leader), &swarm.life(leader).archive);
        // The leader's search waits for this newcomer, so the part's owner starts first.
        swarm.machine(*swarm.up().last().unwrap()).pause(false);
        assert_eq!(machine.run(archive.give_up(&swarm.organiser, &parts)).await, Some(Ok(vec![part])));
        swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
        swarm.wait(60).await;
        let shown = machine.run(archive.saved(part)).await.unwrap().unwrap().map(|one| one.version);
        assert!(shown > saved, "{shown:?} is shown after {saved:?}");
    });
}

#[test]
fn the_organiser_can_give_up_a_save_that_only_a_learner_remembers_and_it_is_kept_when_it_turns_up() {
    run(241, async |bed| {
        let (mut swarm, part, saved, away) = remembered_by_one(bed, false).await;
        swarm.histories.lock().get_mut(&part).unwrap().saved = None;
        let (node, parts) = (swarm.up()[0], [part]);
        let given_up = swarm.machine(node).run(swarm.life(node).archive.give_up(&swarm.organiser, &parts));
        assert_eq!(given_up.await, Some(Ok(vec![part])));
        swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
        assert!(swarm.history(part).restored().is_some());

        swarm.restart(away[0]).await;
        swarm.wait(90).await;
        let status = swarm.life(away[0]).custody.status();
        assert!(status.lost.contains(&part));
        assert!(status.abandoned.iter().any(|copy| (copy.part, copy.version) == (part, saved)));
    });
}

/// The voters go back to one save, and the members without a replica to a later one. Only the learners know of the last.
#[test]
fn a_part_whose_last_save_is_only_remembered_reports_the_loss_and_goes_on_from_the_newest_that_exists() {
    run(242, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        swarm.wait(60).await;
        let (voters, mut others) = (swarm.voters(), swarm.up());
        others.retain(|&node| swarm.life(node).custody.status().replicas.is_empty());
        let mut disks = copy_disks(&swarm, &voters);
        swarm.save_all(40).await;
        swarm.rest().await;
        let between = last_saves(&swarm);
        disks.extend(copy_disks(&swarm, &others));
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.rest().await;
        let fits = |&part: &PartId| {
            let holders = swarm.holders(part);
            holders.iter().all(|node| voters.contains(node) || others.contains(node))
                && holders.iter().any(|node| others.contains(node))
        };
        let part = swarm.parts().find(fits).unwrap();
        let (last, between) = (swarm.saved(part).unwrap(), between[part.0 as usize]);
        go_back(&mut swarm, &disks).await;
        swarm.serve_all(120).await;
        assert_eq!(swarm.history(part).restored(), between);
        assert_eq!(swarm.history(part).lost, [(last, between)].into());
        assert!(swarm.life(voters[0]).custody.status().lost_count > 0);
    });
}

/// Every voter restarts, and one holder of an expert stays away.
/// If `is_forgotten`, the voters go back to before its owner was given it.
fn serve_through_a_restart(is_forgotten: bool) {
    run(243, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        swarm.wait(60).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let find = |part| {
            let owner = Some(swarm.owner(part)).filter(|owner| !voters.contains(owner))?;
            let away = swarm.holders(part).into_iter().find(|one| *one != owner && !voters.contains(one))?;
            Some((part, owner, away))
        };
        let (part, owner, away) = swarm.parts().find_map(find).unwrap();
        let disks = copy_disks(&swarm, &voters);
        if is_forgotten {
            swarm.kill(&[owner]);
            swarm.restart(owner).await;
            swarm.until("it serves again", 30, |swarm| swarm.served().contains_key(&part)).await;
        }
        swarm.kill(&[away]);
        go_back(&mut swarm, &disks).await;
        for _ in 0..105 {
            swarm.wait(1).await;
            assert!(swarm.served().contains_key(&part), "nobody serves the expert");
        }
        swarm.serve_all(90).await;
        swarm.train(true);
        swarm.save_all(60).await;
        swarm.settle_with(120, true).await;
        let offers: usize = swarm.up().into_iter().map(|node| swarm.life(node).host.served().len()).sum();
        assert_eq!(offers, 26);
    });
}

#[test]
fn an_owner_serves_on_through_a_restart_although_a_holder_stays_away() {
    serve_through_a_restart(false);
}

#[test]
fn an_owner_that_the_voters_have_forgotten_serves_on_through_a_restart() {
    serve_through_a_restart(true);
}

/// It sleeps while an heir saves its expert. The voters go back to when it was the owner, and only a learner remembers that save.
#[test]
fn a_deposed_owner_does_not_serve_on_while_its_part_waits_for_its_heirs_save() {
    let story = async |bed| {
        let mut swarm = Swarm::training(bed, 24, 50).await;
        swarm.wait(60).await;
        let (voters, mut stale) = (swarm.voters(), swarm.up());
        stale.retain(|&node| !swarm.life(node).custody.status().replicas.is_empty());
        let witness = *stale.iter().find(|node| !voters.contains(node)).unwrap();
        let sleeper = swarm.parts().map(|part| swarm.owner(part)).find(|node| !stale.contains(node)).unwrap();
        let owned = Vec::from_iter(swarm.parts().take(48).filter(|&part| swarm.owner(part) == sleeper));
        stale.retain(|&node| node != witness);
        let disks = copy_disks(&swarm, &stale);
        swarm.machine(sleeper).pause(false);
        swarm.wait(30).await;
        swarm.save_all(60).await;
        swarm.rest().await;

        let outside =
            |part| Vec::from_iter(swarm.holders(part).into_iter().filter(|node| !stale.contains(node)));
        let fits = |&part: &PartId| !outside(part).is_empty() && !outside(part).contains(&witness);
        let Some(part) = owned.into_iter().find(fits) else { return false };
        let (saved, away) = (swarm.saved(part).unwrap(), outside(part));
        let surviving = swarm.parts().map(|part| swarm.saved(part).filter(|_| !outside(part).is_empty()));
        forget_all_since(&swarm, &Vec::from_iter(surviving));
        swarm.kill(&away);
        go_back(&mut swarm, &disks).await;
        swarm.machine(sleeper).resume();
        swarm.wait(150).await;
        let served = swarm.served().get(&part).map(|&(version, _)| version);
        assert!(served.is_none(), "{served:?} is served, although {saved} was saved");
        swarm.restart(away[0]).await;
        swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.history(part).restored(), Some(saved));
        true
    };
    assert!((319..329).any(|seed| run(seed, story)));
}
