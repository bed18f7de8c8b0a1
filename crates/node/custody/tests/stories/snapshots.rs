//! Taking, repairing and thinning snapshots.

use std::collections::BTreeMap;

use hivemesh_custody::{
    ArchiveError, PartState, Retention, SnapshotId, SnapshotInfo, SnapshotList, SnapshotName, Tier,
};
use hivemesh_ids::PartId;
use hivemesh_testbed::run;
use hivemesh_world::Disk as _;

use crate::swarm::Swarm;

const YEAR_S: f64 = 365.0 * 86_400.0;

impl Swarm {
    /// Every running node hears of the orders at once, and any other when it starts.
    pub fn spread_orders(&self) {
        self.up().into_iter().for_each(|node| self.life(node).custody.set_orders(self.orders));
    }

    pub async fn snapshots(&self) -> SnapshotList {
        let node = *self.up().last().unwrap();
        self.machine(node).run(self.life(node).archive.snapshots()).await.unwrap().unwrap()
    }

    pub async fn order_snapshot(&mut self) -> SnapshotId {
        let list = self.snapshots().await;
        let id = self.config.retention.ordered_id(list.now_s);
        self.orders.snapshot = Some(id);
        self.spread_orders();
        id
    }

    /// Waits until every part of it is on five running peers.
    pub async fn fill_snapshot(&self, name: impl Into<SnapshotName>, limit_s: u64) -> SnapshotInfo {
        let (began, name) = (self.bed.now(), name.into());
        loop {
            let snapshot = self.snapshots().await.get(name);
            if let Some(snapshot) = snapshot.filter(|one| one.is_complete() && one.copies >= 5) {
                return snapshot;
            }
            assert!((self.bed.now() - began).as_secs() < limit_s, "after {limit_s} s it is {snapshot:?}");
            self.wait(1).await;
        }
    }

    pub async fn name_of(&self, id: SnapshotId) -> SnapshotName {
        self.snapshots().await.resolve(id.into()).unwrap().0
    }

    pub async fn read_snapshot(&self, name: impl Into<SnapshotName>) -> BTreeMap<PartId, PartState> {
        self.try_reading(name.into()).await.unwrap()
    }

    pub async fn try_reading(&self, name: SnapshotName) -> Result<BTreeMap<PartId, PartState>, ArchiveError> {
        let node = *self.up().last().unwrap();
        let read = async {
            let (reader, mut states) = (self.life(node).archive.open_snapshot(name).await?, BTreeMap::new());
            for part in self.parts() {
                states.insert(part, reader.fetch(part, 2000).await?.unwrap());
            }
            Ok(states)
        };
        self.machine(node).run(read).await.unwrap()
    }

    /// A snapshot that is ordered now, once it is full, and what it holds.
    pub async fn take_snapshot(&mut self) -> (SnapshotId, BTreeMap<PartId, PartState>) {
        let id = self.order_snapshot().await;
        self.fill_snapshot(id, 40).await;
        (id, self.read_snapshot(id).await)
    }

    /// The nodes, running or not, that have a file for this part of it.
    pub fn snapshot_holders(&self, id: SnapshotId, part: PartId) -> Vec<usize> {
        let prefix = format!("snapshot-{id}-{}-", part.0);
        (0..self.nodes.len()).filter(|&node| !self.machine(node).disk().names(&prefix).is_empty()).collect()
    }

    fn snapshot_files(&self, id: SnapshotId) -> usize {
        self.parts().map(|part| self.snapshot_holders(id, part).len()).sum()
    }

    /// Takes away the council's majority for good, and founds it anew.
    pub async fn lose_and_give_up_council(&mut self, generation: u32) {
        let voters = self.voters();
        self.kill(&voters[..5]);
        let node = *self.up().last().unwrap();
        self.give_up_council(node, generation).await.unwrap();
        self.wait(10).await;
        for &voter in &voters[..5] {
            self.restart(voter).await;
        }
    }
}

#[test]
fn a_snapshot_of_a_resting_swarm_sends_two_copies_to_members_that_lack_the_save() {
    run(130, async |bed| {
        let mut swarm = Swarm::new(bed, 18);
        swarm.config.checkpoint_bytes = (400_000, 400_000);
        let mut swarm = swarm.trained_by(12).await;
        swarm.rest().await;
        swarm.wait(30).await;
        let sent = |swarm: &Swarm| swarm.nodes.iter().map(|node| node.machine.sent_bytes()).sum::<u64>();
        let before = sent(&swarm);
        let id = swarm.order_snapshot().await;
        swarm.fill_snapshot(id, 20).await;
        assert_eq!(swarm.snapshot_files(id), 18 * 5);
        for part in swarm.parts() {
            let mut others = swarm.snapshot_holders(id, part);
            others.retain(|node| !swarm.holders(part).contains(node));
            assert_eq!(others.len(), 2, "{part:?}");
        }
        assert!(sent(&swarm) - before < (18 * 2 + 8) * 400_000, "{}", sent(&swarm) - before);
    });
}

#[test]
fn a_snapshot_outlives_every_node_that_was_there_when_it_was_taken() {
    run(131, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 14).await;
        let (id, states) = swarm.take_snapshot().await;
        for node in 0..12 {
            swarm.grow(1).await;
            swarm.kill(&[node]);
            swarm.wait(25).await;
        }
        swarm.fill_snapshot(id, 30).await;
        assert_eq!(swarm.read_snapshot(id).await, states);
    });
}

#[test]
fn corrupt_and_wiped_copies_are_replaced() {
    run(132, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 14).await;
        let (id, states) = swarm.take_snapshot().await;
        let holders = swarm.snapshot_holders(id, PartId(0));
        for &holder in &holders[..3] {
            swarm.machine(holder).disk().corrupt_where(|name| name.starts_with("snapshot-"));
        }
        swarm.kill(&holders[3..4]);
        swarm.machine(holders[3]).disk().wipe();
        swarm.restart(holders[3]).await;
        swarm.wait(120).await;
        swarm.kill(&holders[4..]);
        swarm.wait(10).await;
        swarm.fill_snapshot(id, 30).await;
        assert_eq!(swarm.read_snapshot(id).await, states);
    });
}

#[test]
fn a_snapshot_is_finished_by_the_next_leader() {
    run(133, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 14).await;
        let id = swarm.order_snapshot().await;
        swarm.until("a first copy is kept", 10, |swarm| swarm.snapshot_files(id) > 0).await;
        swarm.kill(&swarm.voters()[..1]);
        swarm.fill_snapshot(id, 60).await;
    });
}

#[test]
fn a_snapshot_is_incomplete_while_all_holders_of_a_part_are_away() {
    run(134, async |bed| {
        let mut swarm = Swarm::training(bed, 24, 26).await;
        let (id, states) = swarm.take_snapshot().await;
        let (_, holders) = swarm.least_seated_snapshot_holders(id);
        swarm.kill(&holders);
        swarm.wait(60).await;
        assert!(!swarm.snapshots().await.get(id).unwrap().is_complete());
        swarm.restart(holders[0]).await;
        swarm.restart(holders[1]).await;
        swarm.fill_snapshot(id, 40).await;
        assert_eq!(swarm.read_snapshot(id).await, states);
    });
}

impl Swarm {
    /// A part of the snapshot whose holders the council can best do without, and those holders.
    pub fn least_seated_snapshot_holders(&self, id: SnapshotId) -> (PartId, Vec<usize>) {
        let voters = self.voters();
        let all = self.parts().map(|part| (part, self.snapshot_holders(id, part)));
        all.min_by_key(|(_, holders)| holders.iter().filter(|holder| voters.contains(holder)).count())
            .unwrap()
    }
}

#[test]
fn snapshots_are_taken_and_thinned_by_the_rule_alone() {
    run(135, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        let tiers = vec![Tier { every_s: 30, keep_s: 60 }, Tier { every_s: 120, keep_s: 240 }];
        let retention = Retention { tiers, keep_ordered_s: 200 };
        swarm.config.retention = retention.clone();
        let mut swarm = swarm.trained_by(6).await;
        let mut seen = vec![swarm.take_snapshot().await.0];
        for _ in 0..40 {
            swarm.wait(10).await;
            let list = swarm.snapshots().await;
            for &id in &seen {
                let left_s = retention.expiry_s(id) as i64 - list.now_s as i64;
                assert!(
                    left_s < 3 || (list.get(id).unwrap().is_complete() && swarm.snapshot_files(id) >= 40)
                );
                assert!(left_s > -35 || (list.get(id).is_none() && swarm.snapshot_files(id) == 0));
            }
            let full = list.snapshots.iter().filter(|one| one.is_complete() && one.copies >= 5);
            seen.extend(full.map(|one| one.id).filter(|id| !seen.contains(id)).collect::<Vec<_>>());
        }
        assert!(seen.len() >= 14, "{seen:?}");
    });
}

#[test]
fn no_one_machines_calendar_destroys_a_snapshot_or_stops_the_next() {
    run(136, async |bed| {
        let mut swarm = Swarm::training(bed, 7, 8).await;
        let (id, states) = swarm.take_snapshot().await;
        let (leader, files) = (swarm.voters()[0], swarm.snapshot_files(id));
        for (node, years) in [(leader, 1.0), (leader, -1.0), ((leader + 1) % 7, 1.0)] {
            swarm.machine(node).set_clock(years * YEAR_S, 0.0);
            for _ in 0..70 {
                swarm.wait(1).await;
                assert_eq!(swarm.snapshot_files(id), files);
            }
            let next = swarm.order_snapshot().await;
            assert!((id.0..id.0 + 400).contains(&next.0));
            swarm.fill_snapshot(next, 30).await;
            swarm.machine(node).set_clock(0.0, 0.0);
        }
        assert_eq!(swarm.read_snapshot(id).await, states);
    });
}

#[test]
fn a_holder_keeps_its_copy_though_the_council_and_all_its_peers_say_that_it_has_expired() {
    run(137, async |bed| {
        let mut swarm = Swarm::forgetful(bed, 600).await;
        let (id, _) = swarm.take_snapshot().await;
        let honest = swarm.snapshot_holders(id, PartId(0))[0];
        (0..7).filter(|&node| node != honest).for_each(|node| swarm.machine(node).set_clock(YEAR_S, 0.0));
        // Running time passes for everyone, so it is only by its date that this holder disagrees.
        swarm.machine(honest).set_clock(-YEAR_S, 0.0);
        swarm.wait(600 + 130).await;
        assert_eq!(swarm.snapshots().await.get(id), None);
        assert_eq!(swarm.snapshot_holders(id, PartId(0)), [honest]);
    });
}

#[test]
fn snapshots_leave_half_of_a_small_disk_to_saves() {
    run(138, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.disk_bytes_max = Some(120_000);
        let mut swarm = swarm.trained_by(6).await;
        let (first, states) = swarm.take_snapshot().await;
        for _ in 0..6 {
            swarm.order_snapshot().await;
            swarm.save_all(30).await;
            swarm.wait(10).await;
            assert!(
                swarm.up().into_iter().all(|node| swarm.life(node).custody.status().disk_bytes <= 120_000)
            );
        }
        assert!(!swarm.snapshots().await.snapshots.last().unwrap().is_complete());
        assert_eq!(swarm.read_snapshot(first).await, states);
    });
}

/// Whatever is kept with the copies counts too. The limits differ by less than a copy, so some disk ends just at its own.
#[test]
fn snapshots_never_pass_their_half_of_a_disk_by_a_byte() {
    run(142, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 24).await;
        let limit = |node: usize| 200_001 + 350 * node as u64;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(Some(limit(node))));
        let mut is_full = false;
        for second in 0..240 {
            if second % 20 == 0 {
                swarm.order_snapshot().await;
            }
            swarm.wait(1).await;
            for node in swarm.up() {
                let (disk, mut bytes) = (swarm.machine(node).disk(), 0);
                for name in disk.names("snapshot-") {
                    bytes += disk.read(&name).await.unwrap().unwrap().len() as u64;
                }
                assert!(2 * bytes <= limit(node), "{bytes} of {} after {second} s", limit(node));
                is_full |= 2 * (bytes + 20_000) > limit(node);
            }
        }
        assert!(is_full && !swarm.snapshots().await.snapshots.last().unwrap().is_complete());
    });
}

#[test]
fn members_that_leave_together_first_pass_on_their_snapshots() {
    run(139, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (id, states) = swarm.take_snapshot().await;
        let (_, holders) = swarm.least_seated_snapshot_holders(id);
        // A new leader repairs nothing until it has heard from everyone, so only waiting can save the part.
        let leader = swarm.voters()[0];
        swarm.kill(&[leader]);
        let holders: Vec<_> = holders.into_iter().filter(|&holder| holder != leader).collect();
        let leave = async |&node: &usize| {
            assert_eq!(swarm.machine(node).run(swarm.life(node).custody.leave()).await, Some(true));
            swarm.kill(&[node]);
        };
        futures::future::join_all(holders.iter().map(leave)).await;
        swarm.wait(10).await;
        assert_eq!(swarm.read_snapshot(id).await, states);
    });
}

#[test]
fn a_council_that_is_founded_anew_finds_the_same_snapshots() {
    run(140, async |bed| {
        let mut swarm = Swarm::training(bed, 14, 16).await;
        swarm.orders.rate_scale = 0.5;
        let (id, states) = swarm.take_snapshot().await;
        let name = swarm.name_of(id).await;
        swarm.orders.rate_scale = 2.0;
        swarm.spread_orders();
        swarm.lose_and_give_up_council(1).await;
        swarm.serve_all(90).await;
        assert_eq!(swarm.fill_snapshot(id, 30).await.rate_scale, 0.5);
        assert_eq!(swarm.name_of(id).await, name);
        assert_eq!(swarm.read_snapshot(id).await, states);
    });
}

#[test]
fn a_part_that_is_given_up_goes_on_from_its_snapshot_but_not_before() {
    run(141, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (id, states) = swarm.take_snapshot().await;
        swarm.save_all(30).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let replicas = |part: &PartId| swarm.holders(*part).iter().filter(|one| voters.contains(one)).count();
        let part = (0..16).map(PartId).min_by_key(replicas).unwrap();
        swarm.kill(&swarm.holders(part));
        swarm.wait(30).await;
        swarm.fill_snapshot(id, 30).await;
        // No voter of the old council is left to remember the last save.
        let up = swarm.up();
        swarm.kill(&up);
        for node in up {
            swarm.machine(node).disk().remove_where(|name| name.starts_with("council-"));
            swarm.restart(node).await;
        }
        let node = *swarm.up().last().unwrap();
        swarm.give_up_council(node, 1).await.unwrap();
        swarm.wait(90).await;
        assert!(!swarm.served().contains_key(&part));

        let parts = [part];
        let give_up = swarm.life(node).archive.give_up(&swarm.organiser, &parts);
        assert_eq!(swarm.machine(node).run(give_up).await, Some(Ok(vec![part])));
        swarm.until("it is served", 30, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.history(part).restored(), Some(states[&part].version));
    });
}

#[test]
fn a_reader_lists_the_snapshots_after_a_recovery_on_the_leader_that_it_knew() {
    run(131, async |bed| {
        let mut swarm = Swarm::training(bed, 12, 18).await;
        let (id, _) = swarm.take_snapshot().await;
        let (voters, reader) = (swarm.voters(), *swarm.up().last().unwrap());
        let lost = Vec::from_iter(voters[1..].iter().copied().filter(|&voter| voter != reader).take(5));
        swarm.kill(&lost);
        swarm.wait(20).await;
        swarm.give_up_council(voters[0], 1).await.unwrap();
        swarm.wait(10).await;
        for voter in lost {
            swarm.restart(voter).await;
        }
        swarm.settle(120).await;
        assert_eq!(swarm.voters()[0], voters[0], "another member leads, so this shows nothing");
        assert!(swarm.snapshots().await.get(id).is_some());
    });
}

#[test]
fn an_early_snapshot_has_what_was_learned_and_not_yet_saved() {
    run(149, async |bed| {
        let mut swarm = Swarm::new(bed, 12);
        swarm.grow(8).await;
        swarm.settle(60).await;
        // Nothing can be saved until the disks have room.
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(Some(0)));
        swarm.wait(5).await;
        swarm.train(true);
        let id = swarm.order_snapshot().await;
        swarm.wait(10).await;
        assert_eq!(swarm.snapshots().await.get(id).unwrap().missing, 12);
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(None));
        swarm.fill_snapshot(id, 60).await;
        assert!(swarm.read_snapshot(id).await.values().all(|state| state.version.step > 0));
    });
}

#[test]
fn a_snapshot_does_not_wait_for_a_part_that_nobody_trains() {
    run(148, async |bed| {
        let mut swarm = Swarm::new(bed, 12);
        swarm.grow(8).await;
        swarm.settle(60).await;
        assert!(swarm.take_snapshot().await.1.values().all(|state| state.version.step == 0));
    });
}

#[test]
fn automatic_snapshots_are_complete_though_a_council_has_no_save() {
    run(131, async |bed| {
        let mut swarm = Swarm::new(bed, 26);
        swarm.config.councils = 2;
        swarm.config.retention.tiers = vec![Tier { every_s: 120, keep_s: 1200 }];
        swarm.grow(16).await;
        swarm.settle(90).await;
        swarm.wait(120).await;
        assert_eq!(swarm.snapshots().await.snapshots, []);
        let is_untrained = |part: PartId| hivemesh_custody::council_of(part, 2) == 1;
        for host in swarm.up().into_iter().map(|node| &swarm.life(node).host) {
            let is_idle = host.served().into_iter().any(|(part, _)| is_untrained(part));
            host.is_idle.store(is_idle, std::sync::atomic::Ordering::Relaxed);
        }
        swarm.train(true);
        swarm.wait(300).await;
        assert!(
            swarm.served().into_iter().all(|(part, (version, _))| version.step == 0 || !is_untrained(part))
        );
        let snapshots = swarm.snapshots().await.snapshots;
        // The last may still be being taken.
        assert!(
            snapshots.len() >= 2 && snapshots.iter().rev().skip(1).all(SnapshotInfo::is_complete),
            "{snapshots:?}"
        );
    });
}
