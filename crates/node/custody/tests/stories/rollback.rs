//! Going back to a snapshot. The checker allows each order one return for each part, and no more.

use std::collections::BTreeMap;

use hivemesh_custody::{ArchiveError, PartState, Rollback, SnapshotId};
use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};

use crate::swarm::Swarm;

pub type Snapshot = (SnapshotId, BTreeMap<PartId, PartState>);

/// A swarm that has trained on, and saved, since its snapshot.
async fn ruined(bed: Testbed, nodes: usize) -> (Swarm, Snapshot) {
    let mut swarm = Swarm::training(bed, nodes, nodes as u32 + 2).await;
    let snapshot = swarm.take_snapshot().await;
    swarm.save_all(30).await;
    (swarm, snapshot)
}

impl Swarm {
    /// It is given to the newest generation that has a leader. No node has heard of it yet.
    pub fn sign_rollback(&mut self, snapshot: &Snapshot, partial: bool) {
        let generation = self.leaders().iter().map(|(_, replica)| replica.generation).max();
        self.sign_rollback_for(snapshot, partial, generation);
    }

    /// With no generation, it is an earlier release's order.
    pub fn sign_rollback_for(&mut self, (id, states): &Snapshot, partial: bool, generation: Option<u32>) {
        let generations = generation.map(|generation| [generation; _]);
        let number = self.orders.rollback.map_or(1, |last| last.number + 1);
        self.orders.rollback =
            Some(Rollback { number, snapshot: *id, manifests: None, partial, generations });
        for (part, history) in self.histories.lock().iter_mut() {
            history.ordered_back_to = Some(states[part].version);
        }
    }

    fn rollbacks(&self) -> Vec<usize> {
        self.parts().map(|part| self.history(part).rollbacks).collect()
    }

    pub async fn all_go_back(&self, times: usize, limit_s: u64) {
        self.until("every part has gone back", limit_s, |swarm| {
            swarm.rollbacks().iter().all(|&n| n == times)
        })
        .await;
    }
}

#[test]
fn old_weights_are_saved_under_a_higher_version_even_while_nobody_trains() {
    run(150, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 10).await;
        swarm.rest().await;
        let before = swarm.served();
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.all_go_back(1, 20).await;
        for (&part, old) in &snapshot.1 {
            let fetch = swarm.life(0).archive.fetch(part, 2000);
            let saved = swarm.machine(0).run(fetch).await.unwrap().unwrap().unwrap();
            assert!(saved.version > before[&part].0 && saved.bytes == old.bytes);
        }
        assert_eq!(swarm.snapshots().await.rolled_back, [(1, 12)].into());
        assert_eq!((swarm.read_snapshot(snapshot.0).await, swarm.losses()), (snapshot.1, 0));
    });
}

#[test]
fn a_download_waits_for_the_new_save_and_never_shows_the_snapshots_version() {
    run(167, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 10).await;
        let (part, deaf) = swarm.ordinary_part();
        let (before, reader) = (swarm.saved(part), swarm.voters()[0]);
        swarm.sign_rollback(&snapshot, false);
        // The council goes back, and the owner can't follow until it has the order too.
        let told = swarm.up().into_iter().filter(|&node| node != deaf);
        told.for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));
        swarm.wait(10).await;
        assert!(!swarm.served().contains_key(&part));
        let download = swarm.machine(reader).run(swarm.life(reader).archive.fetch(part, 2000));
        let late_order = async {
            swarm.wait(5).await;
            swarm.spread_orders();
        };
        let downloaded = futures::future::join(download, late_order).await.0.unwrap().unwrap().unwrap();
        assert!(Some(downloaded.version) > before, "{} after {before:?}", downloaded.version);
    });
}

#[test]
fn a_rollback_destroys_no_later_snapshot_and_can_be_undone_by_another() {
    run(151, async |bed| {
        let (mut swarm, earlier) = ruined(bed, 8).await;
        let later = swarm.take_snapshot().await;
        for (times, snapshot) in [(1, &earlier), (2, &later), (3, &later)] {
            swarm.sign_rollback(snapshot, false);
            swarm.spread_orders();
            swarm.all_go_back(times, 20).await;
            swarm.save_all(30).await;
        }
    });
}

#[test]
fn it_happens_once_whenever_the_leader_dies() {
    for (seed, tenths) in (152..).zip([0, 8, 16, 24, 32]) {
        run(seed, async move |bed| {
            let (mut swarm, snapshot) = ruined(bed, 11).await;
            swarm.sign_rollback(&snapshot, false);
            swarm.spread_orders();
            swarm.bed.sleep(std::time::Duration::from_millis(100 * tenths)).await;
            swarm.kill(&swarm.voters()[..1]);
            swarm.all_go_back(1, 60).await;
            swarm.kill(&swarm.voters()[..1]);
            swarm.wait(30).await;
            swarm.save_all(40).await;
        });
    }
}

#[test]
fn an_owner_that_has_not_heard_the_order_does_not_run_the_old_weights_at_the_new_rate() {
    run(160, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 10).await;
        let (part, deaf) = swarm.ordinary_part();
        swarm.sign_rollback(&snapshot, false);
        let told = swarm.up().into_iter().filter(|&node| node != deaf);
        told.for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));
        swarm.wait(20).await;
        assert!(swarm.life(deaf).host.served().is_empty() && swarm.rollbacks().contains(&1));
        assert_eq!(swarm.history(part).rollbacks, 0);
        swarm.spread_orders();
        swarm.all_go_back(1, 15).await;
    });
}

#[test]
fn an_owner_that_sleeps_through_it_cannot_save_the_ruined_weights() {
    run(161, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 10).await;
        let (_, sleeper) = swarm.ordinary_part();
        swarm.machine(sleeper).pause(true);
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.all_go_back(1, 40).await;
        swarm.machine(sleeper).resume();
        swarm.spread_orders();
        swarm.wait(30).await;
        swarm.save_all(40).await;
    });
}

#[test]
fn a_council_that_is_founded_anew_does_not_roll_back_again() {
    run(162, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 14).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.all_go_back(1, 20).await;
        swarm.save_all(30).await;
        swarm.lose_and_give_up_council(1).await;
        swarm.serve_all(90).await;
        swarm.fill_snapshot(snapshot.0, 30).await;
        swarm.wait(20).await;
        swarm.save_all(40).await;
        for (&part, old) in &snapshot.1 {
            assert!(
                !swarm
                    .history(part)
                    .epochs
                    .iter()
                    .any(|(first, &parent)| { first.generation == 1 && parent == Some(old.version) })
            );
        }
    });
}

#[test]
fn a_council_that_is_founded_anew_obeys_an_order_that_the_old_one_never_heard() {
    run(163, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 14).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.lose_and_give_up_council(1).await;
        swarm.spread_orders();
        swarm.all_go_back(1, 90).await;
        swarm.save_all(40).await;
    });
}

/// One part's holders in the snapshot are away when the order comes, and return later. The copies have moved
/// away from its save's holders by then, so the part itself trains on.
async fn roll_back_without_a_part(bed: Testbed, partial: bool) -> (Swarm, PartId) {
    let (mut swarm, snapshot) = ruined(bed, 24).await;
    swarm.wait(40).await;
    let (part, holders) = swarm.least_seated_snapshot_holders(snapshot.0);
    swarm.kill(&holders);
    swarm.wait(15).await;
    swarm.sign_rollback(&snapshot, partial);
    swarm.spread_orders();
    swarm.wait(40).await;
    assert!(swarm.history(part).rollbacks == 0 && swarm.rollbacks().contains(&1));
    for holder in holders {
        swarm.restart(holder).await;
    }
    swarm.fill_snapshot(snapshot.0, 40).await;
    swarm.wait(20).await;
    (swarm, part)
}

#[test]
fn a_part_whose_old_copies_are_away_goes_back_when_they_return() {
    run(164, async |bed| roll_back_without_a_part(bed, false).await.0.all_go_back(1, 10).await);
}

#[test]
fn after_a_partial_rollback_that_part_stays_as_it_is() {
    run(165, async |bed| {
        let (swarm, part) = roll_back_without_a_part(bed, true).await;
        assert_eq!(swarm.history(part).rollbacks, 0);
        assert_eq!(swarm.snapshots().await.rolled_back, [(1, 26)].into());
    });
}

#[test]
fn a_council_that_hears_of_it_late_goes_back_then_and_the_other_does_not_again() {
    run(166, async |bed| {
        let mut swarm = Swarm::new(bed, 12);
        (swarm.config.councils, swarm.councils_may_overlap) = (2, true);
        let mut swarm = swarm.trained_by(8).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.save_all(30).await;
        let leaders = swarm.leaders();
        let (late, other) = (leaders[0].0, leaders[1].0);
        assert_ne!(late, other);
        swarm.sign_rollback(&snapshot, false);
        let told = swarm.up().into_iter().filter(|&node| node != late);
        told.for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));
        swarm.wait(100).await;
        assert_eq!(swarm.snapshots().await.rolled_back, [(0, 6), (1, 6)].into());
        swarm.spread_orders();
        swarm.all_go_back(1, 20).await;
        swarm.save_all(30).await;
    });
}

#[test]
fn a_snapshot_that_waits_for_a_part_takes_nothing_that_a_rollback_restores() {
    run(169, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 24).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let seats = |part: &PartId| swarm.holders(*part).iter().filter(|one| voters.contains(one)).count();
        let part = swarm.parts().min_by_key(seats).unwrap();
        let holders = swarm.holders(part);
        swarm.kill(&holders);
        swarm.wait(30).await;
        let waiting = swarm.order_snapshot().await;
        swarm.wait(30).await;
        assert_eq!(swarm.snapshots().await.get(waiting).unwrap().name, None);
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.all_go_back(1, 60).await;
        swarm.wait(30).await;
        assert!(!swarm.snapshots().await.get(waiting).unwrap().is_complete());
        assert!(matches!(swarm.try_reading(waiting.into()).await, Err(ArchiveError::NotInSnapshot(_))));
    });
}

#[test]
fn a_snapshot_takes_no_part_that_has_yet_to_go_back() {
    run(164, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 24).await;
        swarm.wait(40).await;
        let (part, holders) = swarm.least_seated_snapshot_holders(snapshot.0);
        swarm.kill(&holders);
        swarm.wait(15).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.wait(40).await;
        let waiting = swarm.order_snapshot().await;
        swarm.wait(40).await;
        assert_eq!(swarm.history(part).rollbacks, 0);
        assert!(!swarm.snapshots().await.get(waiting).unwrap().is_complete());
        for holder in holders {
            swarm.restart(holder).await;
        }
        swarm.fill_snapshot(waiting, 90).await;
    });
}

#[test]
fn a_council_that_begins_its_share_after_a_rollback_does_not_complete_the_snapshot() {
    run(166, async |bed| {
        let mut swarm = Swarm::new(bed, 12);
        (swarm.config.councils, swarm.councils_may_overlap) = (2, true);
        let mut swarm = swarm.trained_by(8).await;
        let snapshot = swarm.take_snapshot().await;
        swarm.save_all(30).await;
        let (late, id) =
            (swarm.leaders()[0].0, swarm.config.retention.ordered_id(swarm.snapshots().await.now_s));
        swarm.orders.snapshot = Some(id);
        let told = swarm.up().into_iter().filter(|&node| node != late);
        told.for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));
        swarm.wait(40).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.all_go_back(1, 20).await;
        swarm.wait(40).await;
        assert_eq!(swarm.snapshots().await.get(id).unwrap().missing, 6);
        assert!(matches!(swarm.try_reading(id.into()).await, Err(ArchiveError::NotInSnapshot(_))));
    });
}

/// Custody never reads an order.
const SIGNED: &str = "the order and its signature";

/// The councils' logs have the rollback, but after a blackout no node has the order.
async fn without_the_order(bed: Testbed) -> Swarm {
    let (mut swarm, snapshot) = ruined(bed, 10).await;
    swarm.sign_rollback(&snapshot, false);
    swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_signed_rollback(SIGNED.into()));
    swarm.spread_orders();
    swarm.all_go_back(1, 20).await;
    let (everyone, orders) = (swarm.up(), std::mem::take(&mut swarm.orders));
    swarm.kill(&everyone);
    for node in everyone {
        swarm.restart(node).await;
    }
    swarm.orders = orders;
    swarm.wait(120).await;
    swarm
}

#[test]
fn owners_that_lack_the_order_of_a_rollback_say_so_and_go_on_when_it_is_given_again() {
    run(168, async |bed| {
        let mut swarm = without_the_order(bed).await;
        let is_told = |swarm: &Swarm, node| swarm.has_trouble(node, "hivemesh order rollback");
        assert!(swarm.up().into_iter().filter(|&node| is_told(&swarm, node)).count() >= 5);
        let id = swarm.orders.rollback.unwrap().snapshot;
        let snapshot = (id, swarm.read_snapshot(id).await);
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.all_go_back(2, 60).await;
        assert!(swarm.up().into_iter().all(|node| !is_told(&swarm, node)));
    });
}

/// Only the order has the rate at which those weights may be trained. A node gossips what its replica has, which the
/// `node` crate tests.
#[test]
fn owners_go_on_when_every_copy_of_a_rollbacks_order_is_lost() {
    run(168, async |bed| {
        let swarm = without_the_order(bed).await;
        for voter in swarm.voters() {
            assert_eq!(swarm.life(voter).custody.unheard_rollbacks(), [SIGNED]);
        }
        swarm.spread_orders();
        swarm.serve_all(30).await;
        swarm.save_all(30).await;
        assert!(swarm.rollbacks().iter().all(|&times| times == 1));
        assert!(swarm.up().into_iter().all(|node| swarm.life(node).custody.unheard_rollbacks().is_empty()));
    });
}

#[test]
fn a_save_from_before_a_rollback_stays_once_it_is_reclaimed() {
    run(682, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 24).await;
        swarm.rest().await;
        let (part, _) = swarm.ordinary_part();
        let (wanted, holders, parts) = (swarm.saved(part).unwrap(), swarm.holders(part), [part]);
        swarm.kill(&holders);
        swarm.wait(90).await;
        let node = swarm.up()[0];
        swarm
            .machine(node)
            .run(swarm.life(node).archive.give_up(&swarm.organiser, &parts))
            .await
            .unwrap()
            .unwrap();
        swarm.wait(60).await;
        for holder in holders {
            swarm.restart(holder).await;
        }
        swarm.wait(60).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm.wait(90).await;
        swarm.histories.lock().get_mut(&part).unwrap().is_split = true;
        let reclaim = swarm.life(node).archive.reclaim(&swarm.organiser, &parts);
        assert_eq!(swarm.machine(node).run(reclaim).await.unwrap().unwrap(), parts);
        swarm.wait(90).await;
        assert_eq!(swarm.history(part).restored().map(|from| from.step), Some(wanted.step));
    });
}

#[test]
fn a_census_keeps_the_rollback_that_left_a_save_unchanged() {
    give_up_after_a_partial_rollback(true);
}

#[test]
fn a_census_keeps_the_rollback_that_left_a_save_unchanged_though_no_log_is_left() {
    give_up_after_a_partial_rollback(false);
}

fn give_up_after_a_partial_rollback(has_logs: bool) {
    run(683, async |bed| {
        let (mut swarm, snapshot) = ruined(bed, 24).await;
        swarm.rest().await;
        swarm.wait(60).await;
        let ((part, _), mut keepers) = (swarm.ordinary_part(), Vec::new());
        for node in swarm.up() {
            let names = hivemesh_world::Disk::list(swarm.machine(node).disk(), "snapshot-").await.unwrap();
            let has_part = |name: &String| name.split('-').skip(2).any(|listed| listed.parse() == Ok(part.0));
            keepers.extend(names.iter().any(has_part).then_some(node));
        }
        let step = swarm.saved(part).unwrap().step;
        swarm.kill(&keepers);
        swarm.wait(90).await;
        swarm.sign_rollback(&snapshot, true);
        swarm.spread_orders();
        swarm.wait(120).await;
        for keeper in keepers {
            swarm.restart(keeper).await;
        }
        swarm.wait(5).await;
        let founder = swarm.voters()[0];
        if !has_logs {
            swarm.wait(30).await;
            swarm.kill(&swarm.up());
            for node in 0..swarm.nodes.len() {
                swarm.machine(node).disk().remove_where(|name| name == "council-0");
                swarm.restart(node).await;
            }
            swarm.wait(30).await;
        }
        swarm.give_up_council(founder, 1).await.unwrap();
        swarm.wait(240).await;
        assert_eq!(swarm.served()[&part].0.step, step);
    });
}
