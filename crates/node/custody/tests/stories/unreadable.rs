//! Files that a node can't read, whether another release wrote them or a disk corrupted them.

#[path = "proofs.rs"]
pub mod proofs;
#[path = "room.rs"]
mod room;

use std::collections::BTreeSet;

use bytes::Bytes;
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::Disk;

use crate::swarm::Swarm;

async fn contents(disk: &dyn Disk, prefix: &str) -> BTreeSet<Bytes> {
    let mut files = BTreeSet::new();
    for name in disk.list(prefix).await.unwrap() {
        files.extend(disk.read(&name).await.unwrap());
    }
    files
}

#[test]
fn bundles_and_logs_in_an_unknown_format_are_kept_counted_and_reported() {
    run(71, async |bed| {
        let mut swarm = Swarm::training(bed, 8, 16).await;
        let node = swarm.voters()[1];
        swarm.kill(&[node]);
        let disk = swarm.machine(node).disk().clone();
        for name in disk.list("").await.unwrap() {
            let file = [&[0xff; 40], &disk.read(&name).await.unwrap().unwrap()[..]].concat();
            disk.replace(&name, file.into()).await.unwrap();
        }
        let (bundles, logs) = (contents(&disk, "copies-").await, contents(&disk, "council-").await);
        assert!(!bundles.is_empty() && !logs.is_empty());
        let records = &contents(&disk, "mandate-").await | &contents(&disk, "witness-").await;
        let unknown = &(&bundles | &logs) | &records;

        swarm.restart(node).await;
        swarm.settle(90).await;
        swarm.save_all(40).await;
        assert!(contents(&disk, "").await.is_superset(&unknown), "a file was deleted");
        let status = swarm.life(node).custody.status();
        let bytes: u64 = status.unreadable.iter().map(|(_, bytes)| bytes).sum();
        assert_eq!(bytes, unknown.iter().map(|file| file.len() as u64).sum::<u64>());
        assert!(status.disk_bytes >= bytes && swarm.has_trouble(node, "can't be read"));

        for (name, _) in status.unreadable {
            disk.remove(&name).await.unwrap();
        }
        swarm.until("it stops warning", 60, |swarm| !swarm.has_trouble(node, "can't be read")).await;
    });
}

#[test]
fn a_bundle_with_one_flipped_bit_outlasts_the_saves_that_replace_it() {
    run(72, async |bed| {
        let mut swarm = Swarm::training(bed, 8, 16).await;
        let node = swarm.holders(swarm.ordinary_part().0)[0];
        swarm.kill(&[node]);
        let disk = swarm.machine(node).disk().clone();
        for (place, name) in disk.list("copies-").await.unwrap().into_iter().enumerate() {
            let mut file = disk.read(&name).await.unwrap().unwrap().to_vec();
            // In every other file that is a checkpoint, and in the rest a voucher.
            let inside = if place % 2 == 0 { 1000 } else { file.len() - 40 };
            file[inside] ^= 1;
            disk.replace(&name, file.into()).await.unwrap();
        }
        let spoilt = contents(&disk, "copies-").await;
        assert!(spoilt.len() >= 2);

        swarm.restart(node).await;
        swarm.settle(90).await;
        swarm.wait(70).await;
        assert!(contents(&disk, "").await.is_superset(&spoilt), "a file was deleted");
    });
}

#[test]
fn a_bundle_that_a_power_cut_has_left_half_written_is_no_cause_for_a_warning() {
    run(75, async |bed| {
        let mut swarm = Swarm::training(bed.clone(), 5, 16).await;
        let (node, mut torn) = (swarm.voters()[1], 0);
        let disk = swarm.machine(node).disk().clone();
        let bundles = || BTreeSet::from_iter([disk.names("copies-"), disk.names("draft-copies-")].concat());
        while torn < 2 {
            let before = bundles();
            while bundles().is_subset(&before) {
                bed.sleep(std::time::Duration::from_millis(1)).await;
            }
            let name = bundles().difference(&before).next().unwrap().clone();
            let whole = disk.read(&name).await.unwrap().unwrap();
            swarm.machine(node).power_loss();
            torn += usize::from(disk.read(&name).await.unwrap().is_some_and(|left| left != whole));
            swarm.kill(&[node]);
            swarm.restart(node).await;
            assert_eq!(
                (swarm.life(node).custody.status().unreadable, disk.names("draft-copies-")),
                (vec![], vec![])
            );
        }
    });
}

/// A holder of copies and of snapshots that has no replica, in a swarm that is at rest.
async fn with_a_plain_holder(bed: Testbed) -> (Swarm, usize) {
    let mut swarm = Swarm::training(bed, 16, 32).await;
    swarm.take_snapshot().await;
    swarm.rest().await;
    swarm.wait(70).await;
    let is_plain = |&node: &usize| {
        let has = |prefix| !swarm.machine(node).disk().names(prefix).is_empty();
        swarm.life(node).custody.status().replicas.is_empty() && has("copies-") && has("snapshot-")
    };
    let node = swarm.up().into_iter().find(is_plain).unwrap();
    (swarm, node)
}

#[test]
fn files_that_fail_to_be_read_for_a_while_are_not_taken_for_corrupt() {
    run(73, async |bed| {
        let (swarm, node) = with_a_plain_holder(bed).await;
        let disk = swarm.machine(node).disk();
        let snapshots = disk.names("snapshot-");
        disk.set_failing_reads(true);
        swarm.wait(120).await;
        assert_eq!(
            (disk.names("snapshot-"), swarm.life(node).custody.status().unreadable),
            (snapshots, vec![])
        );
        assert!(swarm.has_trouble(node, "fails to read"));
        disk.set_failing_reads(false);
        swarm.until("it stops warning", 20, |swarm| !swarm.has_trouble(node, "read")).await;
    });
}

#[test]
fn files_that_fail_for_long_are_replaced_and_kept_and_count_again_once_they_can_be_read() {
    run(74, async |bed| {
        let (swarm, node) = with_a_plain_holder(bed).await;
        let (disk, status) = (swarm.machine(node).disk(), || swarm.life(node).custody.status());
        let (files, held) = (disk.names("snapshot-"), status().copies_held);
        disk.set_failing_reads(true);
        swarm.until("it gives its copies up", 900, |_| status().copies_held < held).await;
        swarm.wait(120).await;
        assert!(files.iter().all(|name| disk.names("snapshot-").contains(name)));
        let held = status().copies_held;
        disk.set_failing_reads(false);
        swarm.until("it counts them again", 20, |_| status().copies_held > held).await;
    });
}
