//! A swarm is switched off while a snapshot is due, or comes back with calendars that are behind.

use hivemesh_custody::{ArchiveError, SnapshotId, SnapshotName, Tier};
use hivemesh_testbed::{Testbed, run};

use crate::stale::{OldDisks, copy_disks, forget_all_since, go_back, last_saves};
use crate::swarm::Swarm;

const HOUR_S: u64 = 3600;
const DAY_S: u64 = 24 * HOUR_S;

async fn resting(bed: Testbed, tiers: &[(u64, u64)]) -> Swarm {
    let mut swarm = Swarm::new(bed, 8);
    swarm.config.retention.tiers = tiers.iter().map(|&(every_s, keep_s)| Tier { every_s, keep_s }).collect();
    let swarm = swarm.trained_by(7).await;
    swarm.rest().await;
    swarm
}

impl Swarm {
    fn date_s(&self) -> u64 {
        self.life(0).net.world().wall().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs()
    }

    fn set_date(&self, date_s: u64) {
        self.machine(0).set_clock(0.0, 0.0);
        let offset_s = date_s as f64 - self.date_s() as f64;
        (0..self.nodes.len()).for_each(|node| self.machine(node).set_clock(offset_s, 0.0));
    }

    async fn come_back(&mut self, disks: &OldDisks, date_s: u64) {
        self.set_date(date_s);
        go_back(self, disks).await;
    }

    async fn switch_off_until(&mut self, date_s: u64) {
        self.come_back(&copy_disks(self, &self.up()), date_s).await;
    }

    async fn has_complete(&self, id_s: u64) -> bool {
        self.snapshots().await.get(SnapshotId(id_s)).is_some_and(|one| one.is_complete())
    }
}

/// It runs for a few minutes around nine and around ten.
#[test]
fn a_swarm_that_is_off_every_night_has_a_snapshot_of_each_day() {
    for tiers in [&[(DAY_S, 2 * DAY_S)][..], &[(HOUR_S, HOUR_S), (DAY_S, 2 * DAY_S)]] {
        run(460, async |bed| {
            let mut swarm = resting(bed, tiers).await;
            let first_s = swarm.date_s().next_multiple_of(DAY_S) + 9 * HOUR_S;
            for nine_s in [first_s, first_s + DAY_S] {
                for hour_s in [nine_s, nine_s + HOUR_S] {
                    swarm.switch_off_until(hour_s - 100).await;
                    swarm.wait(160).await;
                }
                // The day's is taken late, and bears the date of midnight.
                assert!(swarm.has_complete(nine_s - 9 * HOUR_S).await);
                assert!(swarm.has_complete(first_s - 9 * HOUR_S).await);
                assert_eq!(swarm.has_complete(nine_s + HOUR_S).await, tiers.len() == 2);
            }
        });
    }
}

#[test]
fn a_stand_in_is_not_dropped_to_make_room_for_an_ordered_snapshot() {
    run(461, async |bed| {
        let mut swarm = resting(bed, &[(60, 60), (DAY_S, DAY_S)]).await;
        let limit_disks = |swarm: &Swarm, bytes| {
            swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(bytes));
        };
        // The day's snapshot finds no room.
        let midnight_s = swarm.date_s().next_multiple_of(DAY_S);
        limit_disks(&swarm, Some(0));
        swarm.set_date(midnight_s - 30);
        swarm.wait(700).await;
        limit_disks(&swarm, None);
        swarm.wait(300).await;
        let mut kept = swarm.snapshots().await.snapshots.into_iter();
        let stand_in = kept.find(|one| one.id.0 >= midnight_s && one.is_complete());
        assert!(stand_in.is_some_and(|one| (midnight_s + 1..swarm.date_s() - 200).contains(&one.id.0)));
        limit_disks(&swarm, Some(0));
        swarm.order_snapshot().await;
        swarm.wait(400).await;
        assert!(swarm.has_complete(stand_in.unwrap().id.0).await);
    });
}

/// Every disk forgets a snapshot, and the calendars are set back by this much. Returns its name and the true date.
async fn forget_with_calendars_behind(
    swarm: &mut Swarm,
    is_ordered: bool,
    behind_s: u64,
) -> (SnapshotName, u64) {
    let (disks, saves) = (copy_disks(swarm, &swarm.up()), last_saves(swarm));
    swarm.train(true);
    swarm.save_all(30).await;
    let mut id = SnapshotId((swarm.date_s() + 100).next_multiple_of(HOUR_S));
    swarm.set_date(id.0 - 100);
    swarm.wait(120).await;
    if is_ordered {
        id = swarm.order_snapshot().await;
    }
    let name = swarm.fill_snapshot(id, 60).await.name.unwrap();
    swarm.rest().await;
    forget_all_since(swarm, &saves);
    let true_s = swarm.date_s();
    swarm.come_back(&disks, true_s - behind_s).await;
    (name, true_s)
}

/// Its weights are on no disk, so whatever the name gave would be others.
async fn assert_is_refused(swarm: &Swarm, name: SnapshotName) {
    assert_eq!(swarm.try_reading(name).await, Err(ArchiveError::NoSuchSnapshot(name)));
}

#[test]
fn a_forgotten_name_is_not_given_again_when_calendars_that_were_behind_in_the_review_are_put_right() {
    for (is_ordered, later_s) in [(true, 60), (false, 900)] {
        run(462, async |bed| {
            let mut swarm = resting(bed, &[(HOUR_S, HOUR_S)]).await;
            let (name, true_s) = forget_with_calendars_behind(&mut swarm, is_ordered, 600).await;
            swarm.wait(60).await;
            swarm.set_date(true_s + later_s);
            swarm.wait(150).await;
            assert_is_refused(&swarm, name).await;
            swarm.take_snapshot().await;
        });
    }
}

/// No disk, order or calendar shows that the date has come before.
#[test]
fn a_forgotten_name_is_not_given_again_when_its_date_comes_a_second_time() {
    run(463, async |bed| {
        let mut swarm = resting(bed, &[(HOUR_S, HOUR_S)]).await;
        let (name, _) = forget_with_calendars_behind(&mut swarm, false, 200).await;
        swarm.wait(300).await;
        assert!(swarm.has_complete(name.id.0).await, "the date has not come twice");
        assert_is_refused(&swarm, name).await;
    });
}

/// The old disks lack the order too. It is heard of after the restart, when its date is that of one just given.
#[test]
fn a_forgotten_order_that_is_heard_of_just_before_its_date_is_not_given_the_same_name() {
    run(464, async |bed| {
        let mut swarm = resting(bed, &[(HOUR_S, HOUR_S)]).await;
        let (name, _) = forget_with_calendars_behind(&mut swarm, true, 0).await;
        let (disks, orders) = (copy_disks(&swarm, &swarm.up()), std::mem::take(&mut swarm.orders));
        swarm.come_back(&disks, name.id.0 - 55).await;
        swarm.wait(35).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_orders(orders));
        swarm.wait(150).await;
        assert_is_refused(&swarm, name).await;
    });
}
