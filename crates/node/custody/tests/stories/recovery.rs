//! When every copy, or most of a council, is gone.

use std::collections::BTreeSet;

use hivemesh_custody::{ArchiveError, PartSurvey, RecoverError, WaitingPart, read_checkpoint};
use hivemesh_ids::{PartId, Version};
use hivemesh_net::Identity;
use hivemesh_testbed::{Testbed, run};

use crate::stale::last_saves;
use crate::swarm::Swarm;
use crate::witnesses::replicas;

/// An expert at rest whose holders the council can do without, and those holders.
async fn resting_part(swarm: &Swarm) -> (PartId, Vec<usize>) {
    swarm.rest().await;
    let voters = swarm.voters();
    let replicas =
        |part: &PartId| swarm.holders(*part).iter().filter(|holder| voters.contains(holder)).count();
    let part = (0..swarm.config.shards_from).map(PartId).min_by_key(replicas).unwrap();
    (part, swarm.holders(part))
}

#[test]
fn a_part_waits_while_all_its_holders_are_away_and_goes_on_when_one_returns() {
    run(50, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (part, holders) = resting_part(&swarm).await;
        let saved = swarm.saved(part);
        swarm.kill(&holders);
        swarm.train(true);
        swarm.wait(1500).await;
        assert!(!swarm.served().contains_key(&part));
        assert!(swarm.has_trouble(swarm.voters()[0], "wait for a peer"));

        swarm.restart(holders[1]).await;
        swarm.until("it is served", 20, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!((swarm.history(part).restored(), swarm.history(part).lost.len()), (saved, 0));
    });
}

#[test]
fn a_part_that_is_given_up_goes_on_and_a_copy_that_turns_up_is_kept_and_reported() {
    run(51, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (part, holders) = resting_part(&swarm).await;
        let saved = swarm.saved(part).unwrap();
        let ids: BTreeSet<_> = holders.iter().map(|&holder| swarm.life(holder).net.id()).collect();
        swarm.kill(&holders);
        swarm.wait(60).await;
        for node in swarm.up() {
            let waiting = swarm.life(node).custody.status().waiting;
            let listed = waiting.into_iter().find(|waiting| waiting.part == part).unwrap();
            assert_eq!((listed.saved, listed.holders.into_iter().collect()), (Some(saved), ids.clone()));
        }

        let (node, running) = (swarm.up()[0], *swarm.served().keys().next().unwrap());
        assert_eq!(
            give_up(&swarm, node, &Identity::from_seed([9; 32]), &[part]).await,
            Err(ArchiveError::NotOrganiser)
        );
        assert_eq!(give_up(&swarm, node, &swarm.organiser, &[part, running]).await, Ok(vec![part]));
        swarm.until("it is served", 30, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!((swarm.history(part).lost, swarm.losses()), ([(saved, None)].into(), 1));
        swarm.until("every member warns of it", 5, |swarm| all_warn_of(swarm, &[part])).await;

        swarm.train(true);
        for &holder in &holders {
            swarm.restart(holder).await;
        }
        swarm.wait(120).await;
        assert!(swarm.saved(part) > Some(saved));
        assert_eq!(disks_with(&swarm, part, saved).await, holders.iter().copied().collect());
        for node in swarm.up() {
            let abandoned = swarm.life(node).custody.status().abandoned;
            assert!(abandoned.iter().all(|copy| (copy.part, copy.version) == (part, saved)));
            assert_eq!(abandoned.iter().map(|copy| copy.holder).collect::<BTreeSet<_>>(), ids);
        }
    });
}

/// A resting expert has gone on from its initial weights. Its old holders are still away.
async fn after_a_give_up(bed: Testbed) -> (Swarm, PartId, Version, Vec<usize>) {
    let swarm = Swarm::training(bed, 16, 18).await;
    let (part, holders) = resting_part(&swarm).await;
    let saved = swarm.saved(part).unwrap();
    swarm.kill(&holders);
    swarm.wait(40).await;
    assert_eq!(give_up(&swarm, swarm.up()[0], &swarm.organiser, &[part]).await, Ok(vec![part]));
    swarm.until("the loss is reported", 30, |swarm| swarm.losses() == 1).await;
    (swarm, part, saved, holders)
}

#[test]
fn a_part_that_is_given_up_never_seems_unsaved_even_while_nobody_trains() {
    run(59, async |bed| {
        let (swarm, part, lost, _) = after_a_give_up(bed).await;
        let (machine, archive) = (swarm.machine(swarm.up()[0]), &swarm.life(swarm.up()[0]).archive);
        let reads = futures::future::try_join(archive.saved(part), archive.fetch(part, 2000));
        let (saved, downloaded) = machine.run(reads).await.unwrap().unwrap();
        assert!(saved.unwrap().version > lost && downloaded.unwrap().version > lost);
    });
}

fn all_warn_of(swarm: &Swarm, parts: &[PartId]) -> bool {
    swarm.up().into_iter().all(|node| swarm.life(node).custody.status().lost == parts)
}

#[test]
fn a_lost_save_is_warned_of_and_kept_through_a_blackout_until_the_organiser_discards_it() {
    run(60, async |bed| {
        let (mut swarm, part, lost, holders) = after_a_give_up(bed).await;
        swarm.wait(20).await;
        swarm.kill(&swarm.up());
        for node in 0..swarm.nodes.len() {
            swarm.restart(node).await;
        }
        let stranger = Identity::from_seed([9; 32]);
        let discard = async |key| swarm.machine(0).run(swarm.life(0).archive.discard(key, &[part])).await;
        assert_eq!(discard(&stranger).await, Some(Err(ArchiveError::NotOrganiser)));
        swarm.wait(120).await;
        assert!(all_warn_of(&swarm, &[part]));
        assert_eq!(disks_with(&swarm, part, lost).await, holders.into_iter().collect());

        assert_eq!(discard(&swarm.organiser).await, Some(Ok(())));
        let is_free = |swarm: &Swarm, node| swarm.life(node).custody.status().abandoned.is_empty();
        swarm
            .until("all are free", 60, |swarm| swarm.up().into_iter().all(|node| is_free(swarm, node)))
            .await;
        assert!(all_warn_of(&swarm, &[]) && disks_with(&swarm, part, lost).await.is_empty());
        assert!(disks_with(&swarm, part, swarm.saved(part).unwrap()).await.len() >= 3);
    });
}

#[test]
fn a_council_that_is_founded_anew_goes_on_warning_of_earlier_losses() {
    run(216, async |bed| {
        let (swarm, part, ..) = after_a_give_up(bed).await;
        swarm.wait(30).await;
        swarm.kill(&swarm.voters()[..5]);
        swarm.give_up_council(swarm.up()[0], 1).await.unwrap();
        swarm.wait(90).await;
        assert!(swarm.served()[&part].0.generation == 1 && all_warn_of(&swarm, &[part]));
    });
}

/// One holder comes back with an older copy, while the others are away. Then every replica is lost.
async fn recovery_with_an_older_copy(bed: Testbed, holder_hears_the_council: bool) {
    let mut swarm = Swarm::training(bed, 30, 32).await;
    swarm.wait(60).await;
    let (part, holders) = resting_part(&swarm).await;
    let stale = holders.into_iter().find(|holder| !replicas(&swarm).contains(holder)).unwrap();
    let old_disk = swarm.machine(stale).disk().snapshot();
    swarm.train(true);
    swarm.save_all(40).await;
    swarm.rest().await;
    let (saved, holders) = (swarm.saved(part), swarm.holders(part));
    swarm.kill(&holders);
    swarm.kill(&[stale]);
    swarm.machine(stale).disk().restore(&old_disk);
    if holder_hears_the_council {
        swarm.restart(stale).await;
        swarm.wait(40).await;
    }
    let mut logs = replicas(&swarm);
    swarm.kill(&logs);
    logs.retain(|&node| node != stale);
    if !swarm.machine(stale).is_up() {
        swarm.machine(stale).disk().restore(&old_disk);
        swarm.restart(stale).await;
    }
    assert!(matches!(swarm.recover(swarm.up()[0], &swarm.organiser, 1).await, Err(RecoverError::Waiting(_))));
    swarm.wait(120).await;
    assert!(!swarm.served().contains_key(&part), "the part has gone on from an older copy");
    for node in logs {
        swarm.restart(node).await;
    }
    swarm.wait(120).await;
    assert!(!swarm.leaders().is_empty() && !swarm.served().contains_key(&part));
    swarm.restart(holders.into_iter().find(|&holder| holder != stale).unwrap()).await;
    swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
    assert_eq!(swarm.history(part).restored(), saved);
}

#[test]
fn a_recovery_waits_for_a_save_of_which_the_holder_of_an_older_copy_has_heard() {
    run(217, async |bed| recovery_with_an_older_copy(bed, true).await);
}

#[test]
fn a_recovery_waits_for_a_save_that_only_one_voter_remembers() {
    run(218, async |bed| {
        let mut swarm = Swarm::training(bed, 36, 38).await;
        swarm.wait(60).await;
        let has_replica = |swarm: &Swarm, node| !swarm.life(node).custody.status().replicas.is_empty();
        let (part, holders) = resting_part(&swarm).await;
        let stale = holders.into_iter().find(|&holder| !has_replica(&swarm, holder)).unwrap();
        let old_disk = swarm.machine(stale).disk().snapshot();
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.rest().await;
        let (saved, holders) = (swarm.saved(part), swarm.holders(part));
        let witness = swarm.voters().into_iter().rfind(|voter| !holders.contains(voter)).unwrap();
        let goes = |&node: &usize| {
            node != witness && (node == stale || holders.contains(&node) || has_replica(&swarm, node))
        };
        swarm.kill(&Vec::from_iter(swarm.up().into_iter().filter(goes)));
        swarm.machine(stale).disk().restore(&old_disk);
        swarm.restart(stale).await;
        swarm.recover(witness, &swarm.organiser, 1).await.unwrap();
        swarm.wait(120).await;
        assert!(!swarm.served().contains_key(&part), "the part has gone on from an older copy");

        swarm.restart(holders.into_iter().find(|&holder| holder != stale).unwrap()).await;
        swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.history(part).restored(), saved);
    });
}

/// A replica that can't write is stopped for most of the time, and has its log only in memory.
#[test]
fn a_recovery_waits_for_a_save_that_only_a_voter_with_a_full_disk_remembers() {
    let story = async |bed| {
        let mut swarm = Swarm::training(bed, 30, 32).await;
        swarm.wait(60).await;
        let has_replica = |swarm: &Swarm, node| !swarm.life(node).custody.status().replicas.is_empty();
        let (part, holders) = resting_part(&swarm).await;
        let stale = holders.into_iter().find(|&holder| !has_replica(&swarm, holder)).unwrap();
        let old_disk = swarm.machine(stale).disk().snapshot();
        swarm.train(true);
        swarm.save_all(40).await;
        swarm.rest().await;
        let holders = swarm.holders(part);
        let witness = swarm.voters()[1..].iter().copied().find(|voter| !holders.contains(voter)).unwrap();
        swarm.machine(witness).disk().set_full(true);
        swarm.until("its replica has stopped", 40, |swarm| !has_replica(swarm, witness)).await;
        swarm.kill(&Vec::from_iter(swarm.up().into_iter().filter(|&node| has_replica(&swarm, node))));
        swarm.kill(&[holders, vec![stale]].concat());
        swarm.machine(stale).disk().restore(&old_disk);
        swarm.restart(stale).await;
        let outcome = swarm.recover(stale, &swarm.organiser, 1).await;
        assert!(matches!(outcome, Ok(()) | Err(RecoverError::Waiting(_))));
        swarm.wait(120).await;
        assert!(!swarm.served().contains_key(&part), "the part has gone on from an older copy");
    };
    (218..221).for_each(|seed| run(seed, story));
}

#[test]
fn a_recovery_waits_for_a_save_of_which_no_running_member_has_heard() {
    run(217, async |bed| recovery_with_an_older_copy(bed, false).await);
}

#[test]
fn one_order_revives_a_run_whose_founder_was_lost_as_the_only_voter_before_anything_was_saved() {
    run(218, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(2).await;
        swarm.settle(60).await;
        swarm.kill(&[0]);
        swarm.grow(4).await;
        swarm.wait(40).await;
        swarm.give_up_council(3, 1).await.unwrap();
        swarm.settle(90).await;
        swarm.train(true);
        swarm.save_all(30).await;
        assert!(all_warn_of(&swarm, &[]));
    });
}

async fn give_up(
    swarm: &Swarm,
    node: usize,
    key: &Identity,
    parts: &[PartId],
) -> Result<Vec<PartId>, ArchiveError> {
    swarm.machine(node).run(swarm.life(node).archive.give_up(key, parts)).await.unwrap()
}

/// The running nodes whose disks really have that version.
async fn disks_with(swarm: &Swarm, part: PartId, version: Version) -> BTreeSet<usize> {
    let mut holders = BTreeSet::new();
    for node in swarm.up() {
        let found = read_checkpoint(swarm.life(node).net.world().disk(), part, version).await;
        holders.extend(found.map(|_| node));
    }
    holders
}

#[test]
fn an_owner_that_gets_a_given_up_part_back_does_not_withdraw_its_old_save() {
    run(56, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (part, holders) = resting_part(&swarm).await;
        let (saved, owner) = (swarm.saved(part).unwrap(), swarm.owner(part));
        swarm.kill(&holders);
        swarm.wait(40).await;
        give_up(&swarm, swarm.up()[0], &swarm.organiser, &[part]).await.unwrap();
        swarm.until("it is served", 30, |swarm| swarm.served().contains_key(&part)).await;

        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_parts_max(Some(0)));
        swarm.restart(owner).await;
        let is_back = |swarm: &Swarm| swarm.served().get(&part).is_some_and(|&(_, node)| node == owner);
        swarm.until("its old owner runs it", 120, is_back).await;
        swarm.train(true);
        swarm.wait(40).await;
        assert!(swarm.saved(part) > Some(saved) && swarm.holders(part).contains(&owner));
        assert_eq!(disks_with(&swarm, part, saved).await, [owner].into());
    });
}

#[test]
fn a_census_that_finds_no_trace_of_a_part_waits_for_a_holder_or_the_organiser() {
    for holder_returns in [true, false] {
        run(57, async |bed| {
            let mut swarm = Swarm::training(bed, 24, 26).await;
            let (part, holders) = resting_part(&swarm).await;
            let saved = swarm.saved(part);
            let in_configuration = |node: &usize| !swarm.life(*node).custody.status().replicas.is_empty();
            let dead: Vec<_> =
                swarm.up().into_iter().filter(in_configuration).chain(holders.clone()).collect();
            swarm.kill(&dead);
            let node = swarm.up()[0];
            swarm.give_up_council(node, 1).await.unwrap();
            swarm.wait(if holder_returns { 700 } else { 60 }).await;
            let waiting = swarm.machine(node).run(swarm.life(node).archive.waiting()).await.unwrap().unwrap();
            let unknown = WaitingPart { part, saved: None, holders: Vec::new() };
            assert!(waiting.contains(&unknown), "{waiting:?}");

            if holder_returns {
                swarm.restart(holders[0]).await;
            } else {
                assert_eq!(give_up(&swarm, node, &swarm.organiser, &[part]).await, Ok(vec![part]));
            }
            swarm.until("it is served", 60, |swarm| swarm.served().contains_key(&part)).await;
            assert_eq!(swarm.history(part).restored(), saved.filter(|_| holder_returns));
        });
    }
}

#[test]
fn a_part_that_lost_every_copy_goes_on_from_the_newest_that_exists() {
    run(52, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (part, holders) = resting_part(&swarm).await;
        let (older, old_disk) = (swarm.saved(part), swarm.machine(holders[0]).disk().snapshot());
        swarm.train(true);
        swarm.wait(30).await;
        swarm.rest().await;
        let (saved, holders_now) = (swarm.saved(part).unwrap(), swarm.holders(part));
        assert_eq!(holders, holders_now);

        swarm.kill(&holders);
        holders.iter().for_each(|&holder| swarm.machine(holder).disk().wipe());
        swarm.machine(holders[0]).disk().restore(&old_disk);
        for &holder in &holders {
            swarm.restart(holder).await;
        }
        swarm.serve_all(60).await;
        assert_eq!(swarm.history(part).lost, [(saved, older)].into());
        assert_eq!(swarm.history(part).restored(), older);
        swarm
            .until("it has four copies", 30, |swarm| {
                swarm.saved(part) > Some(saved) && swarm.live_copies(part) == 4
            })
            .await;
    });
}

#[test]
fn the_organiser_recovers_a_council_whose_majority_is_gone_without_waiting_for_it_to_restart() {
    run(53, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 40).await;
        let dead = swarm.voters()[..5].to_vec();
        swarm.kill(&dead);
        let saved = last_saves(&swarm);
        swarm.grow(1).await;
        assert_eq!(
            swarm.recover(20, &Identity::from_seed([9; 32]), 1).await,
            Err(RecoverError::NotOrganiser)
        );
        assert_eq!(swarm.recover(20, &swarm.organiser, 1).await, Ok(()));
        assert_eq!(swarm.recover(20, &swarm.organiser, 1).await, Err(RecoverError::GenerationUsed(1)));
        swarm.settle(90).await;
        assert!(swarm.parts().zip(saved).all(|(part, saved)| swarm.history(part).restored() >= saved));
        swarm.save_all(20).await;
        assert!(swarm.parts().all(|part| swarm.saved(part).unwrap().generation == 1));
    });
}

#[test]
fn a_council_that_was_only_cut_off_gives_way_to_its_successor() {
    run(54, async |bed| {
        let swarm = Swarm::training(bed, 20, 40).await;
        let cut_off = swarm.voters()[..5].to_vec();
        let organiser = swarm.up().into_iter().find(|node| !swarm.voters().contains(node)).unwrap();
        swarm.isolate(&cut_off);
        swarm.wait(40).await;
        swarm.recover(organiser, &swarm.organiser, 1).await.unwrap();
        swarm.wait(60).await;
        assert_eq!(swarm.leaders().len(), 2);

        swarm.bed.heal();
        swarm.settle(120).await;
        swarm.save_all(30).await;
        assert!(swarm.served().values().all(|(version, _)| version.generation == 1));

        // The old council had five members of its own, but they were no majority of its witnesses.
        swarm.wait(35).await;
        assert!(
            swarm.losses() == 0 && swarm.parts().all(|part| swarm.history(part).accounts_for_every_save())
        );
    });
}

/// It is the organiser's own link that is down, with or without a neighbour's. The old council saves all the while.
#[test]
fn an_organiser_that_is_cut_off_and_recovers_the_council_loses_no_save() {
    for (count, restarts) in [(1, false), (2, false), (1, true)] {
        run(280, async |bed| {
            let mut swarm = Swarm::training(bed, 12, 24).await;
            let side = swarm.up().split_off(12 - count);
            swarm.isolate(&side);
            swarm.wait(40).await;
            swarm.give_up_council(11, 1).await.unwrap();
            if restarts {
                swarm.wait(5).await;
                swarm.kill(&[11]);
                swarm.restart(11).await;
                swarm.confirm(11);
            }
            swarm.wait(150).await;
            let says_why = swarm.has_trouble(11, "has under three members");

            swarm.bed.heal();
            let is_new = |swarm: &Swarm, part| swarm.saved(part).is_some_and(|saved| saved.generation == 1);
            swarm
                .until("all are saved anew", 180, |swarm| swarm.parts().all(|part| is_new(swarm, part)))
                .await;
            swarm.wait(40).await;
            assert_eq!(swarm.losses(), 0);
            assert!(says_why && swarm.parts().all(|part| swarm.history(part).accounts_for_every_save()));
        });
    }
}

/// Nothing seems to come of the first order, so it is given again, on the same node or on its neighbour.
#[test]
fn an_organiser_that_is_cut_off_and_gives_the_order_twice_loses_no_save() {
    for (side, again_on) in [(&[11][..], 11), (&[10, 11], 10)] {
        run(287, async |bed| {
            let swarm = Swarm::training(bed, 12, 24).await;
            swarm.isolate(side);
            for (node, generation) in [(11, 1), (again_on, 2)] {
                swarm.wait(50).await;
                swarm.give_up_council(node, generation).await.unwrap();
            }
            swarm.wait(150).await;
            swarm.bed.heal();
            let is_new = |swarm: &Swarm, part| swarm.saved(part).is_some_and(|saved| saved.generation == 2);
            swarm
                .until("all are saved anew", 180, |swarm| swarm.parts().all(|part| is_new(swarm, part)))
                .await;
            swarm.wait(40).await;
            assert_eq!(swarm.losses(), 0);
            assert!(swarm.parts().all(|part| swarm.history(part).accounts_for_every_save()));
        });
    }
}

#[test]
fn the_last_of_three_members_hosts_again_after_the_order() {
    run(281, async |bed| {
        let swarm = Swarm::training(bed, 3, 8).await;
        swarm.kill(&[0, 1]);
        swarm.give_up_council(2, 1).await.unwrap();
        swarm
            .until("it serves in the new generation", 45, |swarm| {
                swarm.served().values().filter(|(version, _)| version.generation == 1).count() == 8
            })
            .await;
    });
}

/// Five voters and this many other members are cut off from the organiser, who gives the order. Returns what came of that, and
/// whether the old council confirmed a save afterwards.
async fn recover_across_a_cut(bed: Testbed, members_too: usize) -> (Result<(), RecoverError>, bool) {
    let swarm = Swarm::training(bed, 20, 40).await;
    let mut cut_off = swarm.voters()[..5].to_vec();
    let mut others = swarm.up().into_iter().filter(|node| !swarm.voters().contains(node));
    let organiser = others.next().unwrap();
    cut_off.extend(others.take(members_too));
    swarm.isolate(&cut_off);
    swarm.wait(40).await;
    let outcome = swarm.recover(organiser, &swarm.organiser, 1).await;

    let (machine, archive) = (swarm.machine(cut_off[0]), &swarm.life(cut_off[0]).archive);
    let before = machine.run(archive.survey()).await.unwrap().unwrap_or_default();
    swarm.wait(60).await;
    let after = machine.run(archive.survey()).await.unwrap().unwrap_or_default();
    let versions = |one: &PartSurvey| one.saved.as_ref().map(|saved| saved.version);
    let has_risen = before.iter().zip(&after).any(|(before, after)| versions(after) > versions(before));

    swarm.bed.heal();
    swarm.settle(180).await;
    swarm.save_all(60).await;
    assert!(swarm.losses() == 0 && swarm.parts().all(|part| swarm.history(part).accounts_for_every_save()));
    (outcome, has_risen)
}

/// No message can reach it, and it has a majority of its voters and three holders of its own.
#[test]
fn a_council_that_is_cut_off_confirms_no_save_after_it_is_recovered() {
    assert_eq!(run(54, async |bed| recover_across_a_cut(bed, 0).await), (Ok(()), false));
}

/// It sees only that a quarter of its members have gone.
#[test]
fn a_council_that_is_cut_off_with_most_members_goes_on_and_the_order_to_recover_it_lapses() {
    let outcome = run(54, async |bed| recover_across_a_cut(bed, 10).await);
    assert!(matches!(outcome, (Err(RecoverError::Waiting(_)), true)), "{outcome:?}");
}

/// The survivors see just what they would if they were cut off, and the others had restarted the council.
#[test]
fn saving_waits_when_most_members_die_at_once_though_five_voters_do_not() {
    run(54, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 40).await;
        let survivors = swarm.voters()[..5].to_vec();
        let dead = Vec::from_iter(swarm.up().into_iter().filter(|node| !survivors.contains(node)));
        swarm.kill(&dead);
        swarm.wait(3).await;
        let saved = last_saves(&swarm);
        swarm.wait(100).await;
        assert!(last_saves(&swarm) == saved && swarm.has_trouble(survivors[0], "6 more must return"));
        for &node in &dead[..6] {
            swarm.restart(node).await;
        }
        swarm.wait(40).await;
        let before: Vec<_> = swarm.served().into_keys().map(|part| (part, swarm.saved(part))).collect();
        assert!(!before.is_empty());
        let are_saved = |swarm: &Swarm| before.iter().all(|&(part, old)| swarm.saved(part) > old);
        swarm.until("those that run are saved again", 60, are_saved).await;
    });
}

#[test]
fn a_salvaged_copy_is_not_called_saved_until_three_peers_have_it() {
    run(55, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 40).await;
        // Right after a save, the owner may still wait for its commit, or find no holder for its next checkpoint.
        swarm.rest().await;
        swarm.train(true);
        let (part, owner) = swarm.ordinary_part();
        let two = [owner, swarm.holders(part).into_iter().find(|&holder| holder != owner).unwrap()];
        let others: Vec<_> = swarm.up().into_iter().filter(|node| !two.contains(node)).collect();
        let dead: Vec<_> = swarm.voters().into_iter().filter(|voter| !two.contains(voter)).take(5).collect();
        let last_save = swarm.saved(part);

        // The owner's next checkpoint reaches only two disks, and is the newest that the census finds.
        others.iter().for_each(|&node| swarm.machine(node).disk().set_full(true));
        swarm.kill(&dead);
        swarm.wait(30).await;
        swarm.grow(1).await;
        swarm.give_up_council(20, 1).await.unwrap();
        swarm.wait(15).await;
        others.iter().for_each(|&node| swarm.machine(node).disk().set_full(false));

        let saved = swarm.machine(20).run(swarm.life(20).archive.saved(part)).await.unwrap();
        let holders = saved.unwrap().unwrap().holders;
        assert!(holders.len() >= 3, "called saved on {holders:?}");
        assert!(swarm.history(part).restored() > last_save, "it went on from the copy on two disks");
    });
}

#[test]
fn an_uncommitted_copy_that_a_census_finds_on_many_disks_is_saved_again_though_nothing_steps() {
    run(61, async |bed| {
        let swarm = Swarm::training(bed, 20, 40).await;
        swarm.kill(&swarm.voters()[..5]);
        swarm.wait(40).await;
        swarm.train(false);
        let committed: Vec<_> = swarm.parts().map(|part| swarm.saved(part)).collect();
        swarm.give_up_council(swarm.up()[0], 1).await.unwrap();
        swarm.settle(90).await;
        let is_ahead = |(part, committed)| swarm.history(part).restored() > committed;
        assert!(swarm.parts().zip(committed).filter(|&pair| is_ahead(pair)).count() >= 20);
        let is_saved = |swarm: &Swarm, part| swarm.saved(part) > swarm.history(part).restored();
        swarm.until("each is saved again", 20, |swarm| swarm.parts().all(|part| is_saved(swarm, part))).await;
    });
}

#[test]
fn a_census_believes_the_only_surviving_holder_whether_or_not_it_was_the_owner() {
    for owner_survives in [true, false] {
        run(62, async |bed| {
            let mut swarm = Swarm::invited(bed, 24, 26).await;
            swarm.wait(30).await;
            let (part, holders) = resting_part(&swarm).await;
            let (saved, owner) = (swarm.saved(part), swarm.owner(part));
            let in_configuration = |node: &usize| !swarm.life(*node).custody.status().replicas.is_empty();
            let dead: Vec<_> =
                swarm.up().into_iter().filter(in_configuration).chain(holders.clone()).collect();
            swarm.kill(&dead);
            swarm
                .restart(holders.into_iter().find(|&holder| (holder == owner) == owner_survives).unwrap())
                .await;
            assert_eq!(disks_with(&swarm, part, saved.unwrap()).await.len(), 1);
            swarm.give_up_council(swarm.up()[0], 1).await.unwrap();
            swarm.until("it is saved again", 90, |swarm| swarm.saved(part) > saved).await;
            assert_eq!(swarm.history(part).restored(), saved);
        });
    }
}

#[test]
fn after_a_blackout_every_member_says_which_witnesses_are_awaited_and_how_many_must_return() {
    run(58, async |bed| {
        let mut swarm = Swarm::training(bed, 14, 16).await;
        let (everyone, absent) = (swarm.up(), swarm.voters()[..7].to_vec());
        let mut awaited: BTreeSet<_> = absent.iter().map(|&voter| swarm.life(voter).net.id()).collect();
        swarm.kill(&everyone);
        for node in everyone.into_iter().filter(|node| !absent.contains(node)) {
            swarm.restart(node).await;
        }
        // Seven of fourteen witnesses are running, and a restart takes nine.
        for (needed, returning) in [(2, absent[0]), (1, absent[1])] {
            swarm.wait(60).await;
            for node in swarm.up() {
                let outage = swarm.life(node).custody.status().outages.pop().unwrap();
                assert_eq!((outage.witnesses, outage.needed), (14, needed));
                assert_eq!(outage.absent.into_iter().collect::<BTreeSet<_>>(), awaited);
                assert!(swarm.has_trouble(node, &format!("{needed} more must return")));
                assert!(awaited.iter().all(|peer| swarm.has_trouble(node, &format!("{peer:.8}"))));
            }
            swarm.restart(returning).await;
            awaited.remove(&swarm.life(returning).net.id());
        }
        swarm
            .until("nobody is awaited", 60, |swarm| {
                swarm.up().into_iter().all(|node| !swarm.has_trouble(node, "not being saved"))
            })
            .await;
    });
}

#[test]
fn a_part_for_which_a_census_waits_holds_up_no_order_about_another() {
    run(57, async |bed| {
        let swarm = Swarm::training(bed, 24, 26).await;
        let (part, holders) = resting_part(&swarm).await;
        let in_configuration = |node: &usize| !swarm.life(*node).custody.status().replicas.is_empty();
        swarm.kill(&Vec::from_iter(swarm.up().into_iter().filter(in_configuration).chain(holders)));
        let node = swarm.up()[0];
        swarm.give_up_council(node, 1).await.unwrap();
        swarm.wait(60).await;

        let (archive, machine) = (&swarm.life(node).archive, swarm.machine(node));
        let other = [*swarm.served().keys().next().unwrap()];
        assert_eq!(machine.run(archive.reclaim(&swarm.organiser, &other)).await.unwrap(), Ok(Vec::new()));
        assert_eq!(machine.run(archive.discard(&swarm.organiser, &other)).await.unwrap(), Ok(()));
        let known = machine.run(archive.rollbacks(0)).await.unwrap().unwrap();
        assert!(known.contains_key(&other[0]) && !known.contains_key(&part));
        assert!(machine.run(archive.survey()).await.unwrap().is_err());
    });
}
