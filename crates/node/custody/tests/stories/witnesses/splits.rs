//! What the organiser's orders must leave of the saves and the work that they don't go on from.

use hivemesh_custody::{AbandonedCopy, FoundOnDisk};
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{Testbed, run};

use super::orders::given_up_while_it_works;
use super::replicas;
use crate::lone_founder::saves_at;
use crate::offline::open;
use crate::rollback::Snapshot;
use crate::stale::last_saves;
use crate::swarm::{Swarm, seconds};

/// Each member lists all of its own, but only the first few of the others'.
fn listed(swarm: &Swarm) -> Vec<AbandonedCopy> {
    swarm.up().into_iter().flat_map(|node| swarm.life(node).custody.status().abandoned).collect()
}

async fn reclaim(swarm: &Swarm, node: usize, parts: &[PartId]) -> Vec<PartId> {
    let order = swarm.life(node).archive.reclaim(&swarm.organiser, parts);
    swarm.machine(node).run(order).await.unwrap().unwrap()
}

#[test]
fn keeping_the_older_half_keeps_and_reports_the_newer_halfs_saves() {
    run(671, async |bed| {
        let (swarm, _) = given_up_while_it_works(bed).await;
        let saves = swarm.parts().zip(last_saves(&swarm).into_iter().flatten());
        let newer = Vec::from_iter(saves.filter(|(_, save)| save.generation == 1));
        swarm.recover(3, &swarm.organiser, 2).await.unwrap();
        let is_saved = |swarm: &Swarm| {
            swarm.parts().all(|part| swarm.saved(part).is_some_and(|save| save.generation == 2))
        };
        swarm.until("idle parts have a later version than the newer half's", 180, is_saved).await;
        swarm.train(true);
        swarm.wait(120).await;
        swarm.rest().await;
        let listed = listed(&swarm);
        for &(part, save) in &newer {
            assert!(
                listed.iter().any(|copy| (copy.part, copy.version) == (part, save)),
                "{part:?} {save} is not kept"
            );
        }
        let parts = Vec::from_iter(newer.iter().map(|&(part, _)| part));
        assert_eq!(reclaim(&swarm, 3, &parts).await, parts);
        swarm.wait(60).await;
        assert!(newer.iter().all(|&(part, save)| swarm.saved(part).unwrap().step == save.step));
    });
}

/// Nodes 0 to 2 are cut off and found generation 1. Returns a snapshot from before that, and each half's last saves, the older first.
async fn split_after_a_snapshot(bed: Testbed) -> (Swarm, Snapshot, [Vec<Version>; 2]) {
    let mut swarm = Swarm::training(bed, 8, 16).await;
    let snapshot = swarm.take_snapshot().await;
    swarm.isolate(&[0, 1, 2]);
    swarm.wait(70).await;
    swarm.give_up_council(0, 1).await.unwrap();
    swarm.wait(90).await;
    swarm.train(false);
    swarm.wait(30).await;
    let saves = [saves_at(&swarm, 3).await, Vec::from_iter(last_saves(&swarm).into_iter().flatten())];
    swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
    (swarm, snapshot, saves)
}

/// The older half hears of the order as soon as its leader has reached the organiser's node, or else before that. Then it is kept.
async fn roll_back_the_newer_half(
    bed: Testbed,
    has_met: bool,
    generation: Option<u32>,
) -> (Swarm, Vec<Version>) {
    let (mut swarm, snapshot, [saves, _]) = split_after_a_snapshot(bed).await;
    swarm.sign_rollback_for(&snapshot, false, generation);
    swarm.bed.heal();
    if has_met {
        let leader = swarm.leaders().into_iter().find(|one| one.1.generation == 0).unwrap().0;
        let (net, organiser) = (&swarm.life(leader).net, &swarm.life(0).net);
        net.learn(organiser.contact());
        net.warm(organiser.id());
        swarm
            .until("they meet", 60, |_| net.is_connected(organiser.id()) && !net.is_silent(organiser.id()))
            .await;
    }
    swarm.spread_orders();
    swarm.wait(200).await;
    swarm.recover(3, &swarm.organiser, 2).await.unwrap();
    swarm.wait(180).await;
    (swarm, saves)
}

fn assert_goes_on_from(swarm: &Swarm, saves: impl IntoIterator<Item = (PartId, Version)>) {
    for (part, save) in saves {
        let history = swarm.history(part);
        for now in [Some(swarm.served()[&part].0), swarm.saved(part)] {
            assert!(history.descends(now, save), "{part:?} is at {now:?}, without {save}");
        }
    }
}

#[test]
fn a_rollback_in_the_newer_half_leaves_the_older_half_as_it_is() {
    run(671, async |bed| {
        let (swarm, saves) = roll_back_the_newer_half(bed, true, Some(1)).await;
        assert_goes_on_from(&swarm, swarm.parts().zip(saves));
    });
}

#[test]
fn a_rollback_that_outruns_the_news_of_a_split_leaves_the_older_halfs_saves() {
    run(671, async |bed| {
        let (swarm, saves) = roll_back_the_newer_half(bed, false, Some(1)).await;
        assert_goes_on_from(&swarm, swarm.parts().zip(saves));
    });
}

/// An earlier release's order names no generation.
#[test]
fn an_earlier_releases_rollback_that_outruns_the_news_of_a_split_leaves_the_older_halfs_saves() {
    run(671, async |bed| {
        let (swarm, saves) = roll_back_the_newer_half(bed, false, None).await;
        let listed = listed(&swarm);
        for (part, save) in swarm.parts().zip(saves) {
            assert!(
                listed.iter().any(|copy| (copy.part, copy.version) == (part, save)),
                "{part:?} {save} is not kept"
            );
        }
    });
}

#[test]
fn a_rollback_in_the_newer_half_that_is_heard_of_after_the_choice_leaves_the_older_halfs_saves() {
    run(671, async |bed| {
        let (mut swarm, snapshot, [saves, _]) = split_after_a_snapshot(bed).await;
        swarm.bed.heal();
        swarm.wait(200).await;
        swarm.recover(3, &swarm.organiser, 2).await.unwrap();
        swarm.sign_rollback_for(&snapshot, false, Some(1));
        swarm.spread_orders();
        swarm.wait(180).await;
        assert_goes_on_from(&swarm, swarm.parts().zip(saves));
    });
}

#[test]
fn a_rollback_in_the_older_half_leaves_the_newer_halfs_saves() {
    run(671, async |bed| {
        let (mut swarm, snapshot, [_, saves]) = split_after_a_snapshot(bed).await;
        swarm.sign_rollback_for(&snapshot, false, Some(0));
        (3..8).for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));
        swarm.wait(60).await;
        swarm.bed.heal();
        swarm.wait(200).await;
        swarm.spread_orders();
        swarm.give_up_council(0, 2).await.unwrap();
        swarm.wait(180).await;
        let newer = Vec::from_iter(swarm.parts().zip(saves).filter(|(_, save)| save.generation == 1));
        assert!(!newer.is_empty());
        assert_goes_on_from(&swarm, newer);
    });
}

/// An earlier release's order names no generation, so the older half obeys it. The newer half's saves are abandoned too, and later.
#[test]
fn the_older_halfs_saves_can_be_reclaimed_after_a_rollback_in_the_newer_half() {
    run(671, async |bed| {
        let (swarm, saves) = roll_back_the_newer_half(bed, true, None).await;
        let listed = listed(&swarm);
        for (part, save) in swarm.parts().zip(saves.clone()) {
            assert!(
                listed.iter().any(|copy| (copy.part, copy.version) == (part, save)),
                "{part:?} {save} is not kept"
            );
        }
        let (parts, up_to) = (Vec::from_iter(swarm.parts()), saves.iter().copied().max());
        let order = swarm.life(3).archive.reclaim_up_to(&swarm.organiser, &parts, up_to);
        swarm.machine(3).run(order).await.unwrap().unwrap();
        swarm.wait(60).await;
        for (part, save) in swarm.parts().zip(saves) {
            assert_eq!(swarm.history(part).restored(), Some(save), "{part:?} is not reclaimed");
        }
    });
}

async fn give_up_what_waits(swarm: &Swarm, node: usize) {
    let parts = Vec::from_iter(swarm.parts());
    let order = swarm.life(node).archive.give_up(&swarm.organiser, &parts);
    assert_ne!(swarm.machine(node).run(order).await.unwrap().unwrap(), []);
}

#[test]
fn a_rollback_that_has_ended_undoes_nothing_that_is_saved_after_a_give_up() {
    run(690, async |bed| {
        let mut swarm = Swarm::training(bed, 15, 48).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.wait(90).await;
        swarm.kill(&Vec::from_iter(3..15));
        swarm.wait(40).await;
        swarm.give_up_council(0, 1).await.unwrap();
        swarm.wait(60).await;
        give_up_what_waits(&swarm, 0).await;
        swarm.wait(90).await;
        swarm.rest().await;
        let (saves, was_left_out) = (last_saves(&swarm), |part| {
            swarm.snapshot_holders(snapshot.0, part).iter().all(|&node| node >= 3)
        });
        assert!(swarm.parts().any(was_left_out));
        for node in 3..15 {
            swarm.restart(node).await;
        }
        swarm.wait(180).await;
        for (part, save) in swarm.parts().zip(saves) {
            assert!(swarm.history(part).descends(Some(swarm.served()[&part].0), save.unwrap()), "{part:?}");
        }
    });
}

#[test]
fn a_census_takes_no_copy_that_is_older_than_a_running_members_snapshot() {
    run(691, async |bed| {
        let mut swarm = Swarm::training(bed, 15, 48).await;
        let (away, old_holders) = ([3, 4, 5], Vec::from_iter(swarm.parts().map(|part| swarm.holders(part))));
        swarm.kill(&away);
        swarm.wait(30).await;
        swarm.save_all(60).await;
        swarm.rest().await;
        let (id, states) = swarm.take_snapshot().await;
        swarm.wait(60).await;
        let keeper = |part| {
            swarm.snapshot_holders(id, part).into_iter().find(|node| !swarm.holders(part).contains(node))
        };
        let has_old_copy =
            |part: &PartId| old_holders[part.0 as usize].iter().any(|node| away.contains(node));
        let (part, keeper) =
            swarm.parts().filter(has_old_copy).find_map(|part| Some((part, keeper(part)?))).unwrap();
        swarm.kill(&Vec::from_iter(swarm.up().into_iter().filter(|&node| node != keeper)));
        for node in away {
            swarm.restart(node).await;
        }
        swarm.wait(40).await;
        swarm.give_up_council(keeper, 1).await.unwrap();
        swarm.wait(60).await;
        give_up_what_waits(&swarm, keeper).await;
        swarm.until("it is served", 90, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.served()[&part].0.step, states[&part].version.step);
    });
}

/// Of 30 members, all signers die but one, which is returned with the dead.
pub async fn without_a_second_signer(bed: Testbed) -> (Swarm, usize, Vec<usize>) {
    let swarm = Swarm::training(bed, 30, 32).await;
    swarm.wait(70).await;
    let mut dead = replicas(&swarm);
    let left = dead.pop().unwrap();
    swarm.kill(&dead);
    swarm.wait(40).await;
    (swarm, left, dead)
}

#[test]
fn owners_that_run_keep_their_unsaved_steps_through_a_recovery() {
    run(692, async |bed| {
        let (swarm, left, _) = without_a_second_signer(bed).await;
        let running = swarm.served();
        assert!(running.iter().any(|(&part, &(version, _))| swarm.saved(part) < Some(version)));
        swarm.train(false);
        swarm.recover(left, &swarm.organiser, 1).await.unwrap();
        swarm.wait(120).await;
        for (part, (version, _)) in running {
            assert!(swarm.history(part).descends(swarm.saved(part), version), "{part:?} has lost steps");
        }
    });
}

#[test]
fn a_download_waits_no_more_than_40_s_during_a_recovery() {
    run(692, async |bed| {
        let (swarm, left, _) = without_a_second_signer(bed).await;
        let reader = swarm.up().into_iter().find(|&node| node != left).unwrap();
        let download = async |after_s| {
            swarm.wait(after_s).await;
            let (began, life) = (swarm.bed.now(), swarm.life(reader));
            let download = life
                .archive
                .download(PartId(0), swarm.config.checkpoint_bytes.0.max(swarm.config.checkpoint_bytes.1));
            (swarm.machine(reader).run(download).await.unwrap().is_ok(), swarm.bed.now() - began)
        };
        let recover = async {
            swarm.wait(45).await;
            swarm.recover(left, &swarm.organiser, 1).await.unwrap();
        };
        let (downloads, ()) =
            futures::future::join(futures::future::join_all((0..150).map(download)), recover).await;
        assert!(!downloads[0].0 && downloads[149].0);
        let longest = downloads.iter().map(|&(_, took)| took).max().unwrap();
        assert!(longest <= seconds(41), "a download waited for {longest:?}");
    });
}

#[test]
fn the_folders_of_a_split_are_told_apart_until_the_organiser_has_chosen() {
    run(671, async |bed| {
        let (swarm, saves) = given_up_while_it_works(bed).await;
        swarm.kill(&swarm.up());
        assert_eq!(open(&swarm, 0..8).await.split_off(), [0, 1, 2]);
        let (newer, older) = (open(&swarm, 0..3).await, open(&swarm, 3..8).await);
        assert!(newer.split_off().is_empty() && older.split_off().is_empty());
        assert!(swarm.parts().zip(saves).all(|(part, save)| older.find(part) == FoundOnDisk::Saved(save)));
    });
}

/// Three of nine give their council up and train on. Then the others return, with an order that the three had missed.
async fn hear_of_a_rollback_late(bed: Testbed, generation: Option<u32>) -> (Swarm, Vec<Version>) {
    let mut swarm = Swarm::training(bed, 9, 16).await;
    let snapshot = swarm.take_snapshot().await;
    swarm.kill(&Vec::from_iter(3..9));
    swarm.wait(40).await;
    swarm.give_up_council(0, 1).await.unwrap();
    swarm.wait(60).await;
    give_up_what_waits(&swarm, 0).await;
    swarm.wait(90).await;
    swarm.rest().await;
    let saves = Vec::from_iter(last_saves(&swarm).into_iter().flatten());
    swarm.sign_rollback_for(&snapshot, false, generation);
    for node in 3..9 {
        swarm.restart(node).await;
    }
    swarm.spread_orders();
    swarm.wait(180).await;
    (swarm, saves)
}

#[test]
fn a_new_generation_passes_over_its_predecessors_rollback_and_obeys_its_own() {
    run(690, async |bed| {
        let (mut swarm, saves) = hear_of_a_rollback_late(bed, Some(0)).await;
        assert_goes_on_from(&swarm, swarm.parts().zip(saves));
        let snapshot = swarm.take_snapshot().await;
        swarm.train(true);
        swarm.save_all(60).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.all_go_back(1, 60).await;
    });
}

/// That is an earlier release's order.
#[test]
fn a_rollback_that_a_new_generation_hears_of_late_leaves_its_saves_to_be_reclaimed() {
    run(690, async |bed| {
        let (swarm, saves) = hear_of_a_rollback_late(bed, None).await;
        let parts = Vec::from_iter(swarm.parts());
        assert_eq!(reclaim(&swarm, 0, &parts).await, parts);
        swarm.wait(60).await;
        for (part, save) in swarm.parts().zip(saves) {
            assert_eq!(swarm.history(part).restored(), Some(save), "{part:?} is not reclaimed");
        }
    });
}

#[test]
fn a_census_leaves_no_part_out_of_a_rollback() {
    run(693, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.save_all(30).await;
        swarm.rest().await;
        swarm.wait(60).await;
        let keepers = |part| swarm.snapshot_holders(snapshot.0, part);
        let has_another_copy =
            |&part: &PartId| swarm.holders(part).iter().any(|node| !keepers(part).contains(node));
        let part = swarm.parts().find(has_another_copy).unwrap();
        let away = keepers(part);
        swarm.kill(&swarm.up());
        for node in 0..24 {
            swarm.machine(node).disk().remove_where(|name| name == "council-0");
        }
        swarm.sign_rollback_for(&snapshot, false, Some(0));
        for node in (0..24).filter(|node| !away.contains(node)) {
            swarm.restart(node).await;
        }
        swarm.spread_orders();
        swarm.wait(30).await;
        swarm.give_up_council(swarm.up()[0], 1).await.unwrap();
        swarm.wait(120).await;
        assert!(!swarm.served().contains_key(&part), "weights that were thrown away are served");
        let waiting = swarm.up().into_iter().flat_map(|node| swarm.life(node).custody.status().waiting);
        assert!(Vec::from_iter(waiting.map(|one| one.part)).contains(&part));
        for node in away {
            swarm.restart(node).await;
        }
        swarm.spread_orders();
        swarm.all_go_back(1, 180).await;
    });
}
