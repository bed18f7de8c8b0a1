//! A snapshot's name gives the same bytes for ever, of about its own time, and the newest complete one stays.

use hivemesh_custody::{Retention, SNAPSHOTS_MAX, Tier, council_of};
use hivemesh_testbed::run;

use crate::swarm::Swarm;

const YEAR_S: f64 = 365.0 * 86_400.0;

impl Swarm {
    fn set_clocks(&self, nodes: impl IntoIterator<Item = usize>, ahead_s: f64) {
        nodes.into_iter().for_each(|node| self.machine(node).set_clock(ahead_s, 0.0));
    }

    /// A swarm that takes a snapshot every 30 s, and keeps the organiser's for this long.
    pub async fn forgetful(bed: hivemesh_testbed::Testbed, keep_ordered_s: u64) -> Self {
        let mut swarm = Self::new(bed, 8);
        swarm.config.retention = Retention { tiers: vec![Tier { every_s: 30, keep_s: 30 }], keep_ordered_s };
        swarm.trained_by(7).await
    }

    /// A catalog remembers the last 256 snapshots that have expired. The swarm rests meanwhile, to save the test's time.
    async fn outlast_the_catalogs_memory(&self) {
        self.save_all(30).await;
        self.rest().await;
        self.wait(260 * 30).await;
        self.train(true);
    }

    fn set_disk_limits(&self, bytes: Option<u64>) {
        self.up().into_iter().for_each(|node| self.life(node).custody.set_disk_limit(bytes));
    }

    /// As each node does when the run has ended.
    async fn order_last_snapshot(&mut self) -> hivemesh_custody::SnapshotId {
        let id = self.config.retention.ordered_id(self.snapshots().await.now_s);
        self.orders.last = Some(id);
        self.spread_orders();
        id
    }
}

/// No disk or clock shows that the swarm wasn't off for that year.
#[test]
fn no_snapshot_is_lost_however_long_every_calendar_is_a_year_ahead() {
    keep_through_a_wrong_date(411, 7);
}

#[test]
fn a_snapshot_that_most_calendars_call_expired_stays_whole() {
    keep_through_a_wrong_date(410, 4);
}

fn keep_through_a_wrong_date(seed: u64, wrong: usize) {
    run(seed, async |bed| {
        let mut swarm = Swarm::forgetful(bed, Retention::default().keep_ordered_s).await;
        let (id, states) = swarm.take_snapshot().await;
        swarm.set_clocks(0..wrong, YEAR_S);
        swarm.outlast_the_catalogs_memory().await;
        for _ in 0..2 {
            swarm.wait(200).await;
            assert!(swarm.snapshots().await.get(id).is_some(), "a wrong date has expired a snapshot");
            assert_eq!(swarm.read_snapshot(id).await, states);
            swarm.set_clocks(0..wrong, 0.0);
        }
        swarm.take_snapshot().await;
    });
}

#[test]
fn an_id_whose_copies_have_all_expired_is_not_taken_again_when_the_date_goes_back() {
    run(411, async |bed| {
        let mut swarm = Swarm::forgetful(bed, 600).await;
        let (id, _) = swarm.take_snapshot().await;
        swarm.wait(750).await;
        assert!(swarm.parts().all(|part| swarm.snapshot_holders(id, part).is_empty()));
        swarm.set_clocks(0..7, -740.0);
        swarm.wait(150).await;
        assert_eq!(swarm.snapshots().await.get(id), None);
        swarm.take_snapshot().await;
    });
}

#[test]
fn every_council_keeps_its_share_of_the_last_complete_snapshot_while_one_has_a_part_that_waits() {
    run(412, async |bed| {
        let mut swarm = Swarm::new(bed, 26);
        swarm.config.councils = 2;
        swarm.config.retention =
            Retention { tiers: vec![Tier { every_s: 120, keep_s: 120 }], ..Default::default() };
        swarm.grow(24).await;
        swarm.serve_all(60).await;
        swarm.train(true);
        swarm.wait(60).await;
        swarm.rest().await;
        swarm.wait(130 - swarm.snapshots().await.now_s % 120).await;
        let id = swarm.snapshots().await.snapshots.last().unwrap().id;
        swarm.fill_snapshot(id, 30).await;
        let states = swarm.read_snapshot(id).await;
        let leaders = swarm.leaders();
        let seats = |&part: &_| {
            let holders: Vec<_> = swarm.holders(part).iter().map(|&one| swarm.life(one).net.id()).collect();
            let seats = leaders
                .iter()
                .map(|(_, one)| holders.iter().filter(|peer| one.voters.contains(peer)).count());
            seats.max()
        };
        let part = swarm.parts().take(24).filter(|&part| council_of(part, 2) == 1).min_by_key(seats).unwrap();
        let away = swarm.holders(part);
        swarm.kill(&away);
        swarm.wait(500).await;
        let kept = swarm.snapshots().await.snapshots;
        assert!(kept.len() <= 4 && kept[0].id == id && !kept[1].is_complete(), "{kept:?}");
        assert_eq!(swarm.read_snapshot(id).await, states);

        swarm.restart(away[0]).await;
        swarm.wait(200).await;
        assert_eq!(swarm.snapshots().await.get(id), None);
        assert!(
            swarm
                .parts()
                .all(|part| swarm.snapshot_holders(id, part).iter().all(|one| away[1..].contains(one)))
        );
    });
}

#[test]
fn the_last_snapshot_waits_for_the_last_steps_to_be_saved() {
    run(413, async |bed| {
        let mut swarm = Swarm::training(bed, 8, 10).await;
        swarm.set_disk_limits(Some(0));
        swarm.wait(20).await;
        swarm.train(false);
        swarm.wait(2).await;
        let (served, id) = (swarm.served(), swarm.order_last_snapshot().await);
        swarm.wait(700).await;
        swarm.set_disk_limits(None);
        swarm.fill_snapshot(id, 90).await;
        for (part, state) in swarm.read_snapshot(id).await {
            assert_eq!(state.version.step, served[&part].0.step);
        }
    });
}

#[test]
fn the_last_snapshot_is_taken_after_sixteen_ordered_ones() {
    run(414, async |bed| {
        let mut swarm = Swarm::training(bed, 6, 6).await;
        swarm.rest().await;
        for _ in 0..SNAPSHOTS_MAX {
            swarm.take_snapshot().await;
        }
        let refused = swarm.order_snapshot().await;
        swarm.wait(20).await;
        let id = swarm.order_last_snapshot().await;
        swarm.fill_snapshot(id, 30).await;
        assert_eq!(swarm.snapshots().await.get(refused), None);
    });
}

#[test]
fn snapshots_are_taken_of_fast_saves_on_slow_links_with_wrong_clocks_and_nobody_is_accused() {
    run(415, async |bed| {
        let mut swarm = Swarm::invited(bed, 14, 16).await;
        swarm.up().into_iter().for_each(|node| swarm.machine(node).set_mbps(1.0, 2.0));
        let voters = swarm.voters();
        swarm.set_clocks(voters[..2].to_vec(), YEAR_S);
        swarm.set_clocks(voters[2..4].to_vec(), -YEAR_S);
        swarm.machine(voters[4]).pause(true);
        swarm.isolate(&voters[5..6]);
        let id = swarm.order_snapshot().await;
        swarm.fill_snapshot(id, 60).await;
        swarm.machine(voters[4]).resume();
        swarm.bed.heal();
        let snapshot = (id, swarm.read_snapshot(id).await);
        swarm.save_all(60).await;
        swarm.sign_rollback(&snapshot, false);
        swarm.spread_orders();
        swarm
            .until("all go back", 60, |swarm| swarm.parts().all(|part| swarm.history(part).rollbacks == 1))
            .await;
        assert!(swarm.up().into_iter().all(|node| swarm.life(node).net.world().take_suspicions().is_empty()));
    });
}

#[test]
fn no_snapshot_is_lost_while_every_calendar_is_a_year_ahead() {
    run(605, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.retention.tiers = vec![Tier { every_s: 120, keep_s: 1200 }];
        let mut swarm = swarm.trained_by(7).await;
        swarm.take_snapshot().await;
        swarm.wait(250).await;
        let mut before = Vec::new();
        for snapshot in swarm.snapshots().await.snapshots {
            swarm.fill_snapshot(snapshot.id, 30).await;
            before.push((snapshot.id, swarm.read_snapshot(snapshot.id).await));
        }
        assert!(before.len() >= 3);
        // No process is left that saw the date jump.
        swarm.kill(&swarm.up());
        swarm.set_clocks(0..7, YEAR_S);
        for node in 0..7 {
            swarm.restart(node).await;
        }
        swarm.wait(400).await;
        swarm.set_clocks(0..7, 0.0);
        swarm.wait(100).await;
        for (id, states) in &before {
            assert!(swarm.snapshots().await.get(*id).is_some(), "a wrong date has expired a snapshot");
            assert_eq!(&swarm.read_snapshot(*id).await, states);
        }
        // An automatic one still goes, once the swarm has run for as long as it was to be kept.
        swarm.wait(1700).await;
        let kept = swarm.snapshots().await;
        assert!(
            before.iter().all(|(id, _)| kept.get(*id).is_some() == swarm.config.retention.is_ordered(*id))
        );
    });
}

/// Two ordered snapshots, of which the older could give way to the newer.
async fn ordered_snapshots_outlast_a_wrong_date(mut swarm: Swarm, disk_bytes: Option<u64>) {
    let (id, states) = swarm.take_snapshot().await;
    swarm.save_all(30).await;
    swarm.take_snapshot().await;
    swarm.rest().await;
    swarm.set_disk_limits(disk_bytes);
    swarm.set_clocks(swarm.up(), YEAR_S);
    swarm.wait(900).await;
    swarm.set_clocks(swarm.up(), 0.0);
    swarm.wait(100).await;
    assert!(swarm.snapshots().await.get(id).is_some(), "a wrong date has expired a snapshot");
    assert_eq!(swarm.read_snapshot(id).await, states);
}

#[test]
fn a_wrong_date_expires_no_snapshot_of_a_run_that_takes_no_automatic_ones() {
    run(610, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.retention.tiers.clear();
        ordered_snapshots_outlast_a_wrong_date(swarm.trained_by(7).await, None).await;
    });
}

#[test]
fn a_wrong_date_expires_no_snapshot_on_full_disks() {
    run(611, async |bed| {
        ordered_snapshots_outlast_a_wrong_date(Swarm::training(bed, 7, 8).await, Some(0)).await
    });
}

#[test]
fn snapshots_whose_date_has_passed_make_room_for_one_that_the_organiser_orders() {
    order_a_snapshot_on_full_disks(619, 700);
}

/// The automatic ones that are due at the new date are still taking saves.
#[test]
fn expired_snapshots_make_room_for_an_ordered_one_amid_automatic_ones() {
    (619..639).for_each(|seed| order_a_snapshot_on_full_disks(seed, 100));
}

fn order_a_snapshot_on_full_disks(seed: u64, after_s: u64) {
    run(seed, async |bed| {
        let mut swarm = Swarm::training(bed, 7, 8).await;
        for _ in 0..3 {
            swarm.take_snapshot().await;
            swarm.save_all(30).await;
        }
        swarm.rest().await;
        for node in swarm.up() {
            let copies = swarm.machine(node).disk().names("snapshot-").len() as u64;
            swarm.life(node).custody.set_disk_limit(Some(2 * 2000 * copies));
        }
        swarm.set_clocks(swarm.up(), YEAR_S);
        swarm.wait(after_s).await;
        let id = swarm.order_snapshot().await;
        swarm.wait(200).await;
        assert!(!swarm.snapshots().await.get(id).unwrap().is_complete(), "the disks had room");
        swarm.wait(400).await;
        assert!(swarm.snapshots().await.get(id).unwrap().is_complete(), "the ordered snapshot got no room");
    });
}

/// Whether automatic snapshots are still completed, long after the best one, on disks with room for so many.
fn snapshots_go_on_beside_an_old_best(room: u64) -> bool {
    run(640, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.retention.tiers = vec![Tier { every_s: 600, keep_s: 600 }];
        let mut swarm = swarm.trained_by(5).await;
        let (best, _) = swarm.take_snapshot().await;
        swarm.orders.best_until_s = Some(best.0);
        swarm.spread_orders();
        swarm.set_disk_limits(Some(2 * 2000 * (8 * room + 4)));
        swarm.wait(4 * 600).await;
        let list = swarm.snapshots().await;
        assert!(list.get(best).unwrap().is_complete());
        list.snapshots.iter().any(|one| one.is_complete() && one.id.0 > list.now_s - 2 * 600)
    })
}

/// The best one stays, and so does the newest complete one until there is a newer.
#[test]
fn snapshots_go_on_beside_an_old_best_on_disks_with_room_for_two() {
    assert!(snapshots_go_on_beside_an_old_best(3));
    assert!(snapshots_go_on_beside_an_old_best(2), "no new snapshot is completed");
}

/// It keeps the copies that it has until they expire, though the others have room for them.
#[test]
fn a_holder_of_snapshots_comes_down_to_a_lowered_disk_limit() {
    run(641, async |bed| {
        let mut swarm = Swarm::training(bed, 9, 8).await;
        for _ in 0..3 {
            swarm.take_snapshot().await;
            swarm.save_all(30).await;
        }
        swarm.rest().await;
        let bytes = |node: usize| 2000 * swarm.machine(node).disk().names("snapshot-").len() as u64;
        let holder = swarm.up().into_iter().max_by_key(|&node| bytes(node)).unwrap();
        let limit = bytes(holder) / 2;
        swarm.life(holder).custody.set_disk_limit(Some(limit));
        swarm.wait(1200).await;
        assert!(bytes(holder) <= limit, "it stays over its limit: {} bytes of {limit}", bytes(holder));
    });
}
