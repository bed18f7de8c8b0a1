//! One member's troubled disk must not stop its council.

use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};

use crate::swarm::{Swarm, seconds};

#[test]
fn a_leader_whose_disk_hangs_or_is_far_slower_than_the_others_is_replaced() {
    for sync_s in [13, 3600] {
        run(665, async |bed| {
            let swarm = Swarm::training(bed, 7, 12).await;
            let (leader, (part, owner)) = (swarm.voters()[0], swarm.ordinary_part());
            swarm.machine(leader).disk().set_fsync(seconds(sync_s));
            let is_replaced = |swarm: &Swarm| matches!(swarm.leaders()[..], [(one, _)] if one != leader);
            swarm.until("another leads", 25, is_replaced).await;
            let before = swarm.saved(part);
            swarm.until("it is saved again", 60, |swarm| swarm.saved(part) > before).await;
            let read = swarm.machine(owner).run(swarm.life(owner).archive.saved(part)).await.unwrap();
            assert!(read.unwrap().map(|saved| saved.version) > before);
        });
    }
}

#[test]
fn a_leader_whose_disk_is_as_slow_as_the_others_stays() {
    run(666, async |bed| {
        let swarm = Swarm::training(bed, 7, 12).await;
        let (leader, before) = (swarm.voters()[0], swarm.saved(PartId(0)));
        (0..7).for_each(|node| swarm.machine(node).disk().set_fsync(seconds(2)));
        for _ in 0..300 {
            swarm.wait(1).await;
            assert_eq!(swarm.voters()[0], leader);
        }
        assert!(swarm.saved(PartId(0)) > before);
    });
}

/// Three witnesses must all promise, so the council restarts only once that one has read its record.
#[test]
fn a_member_that_cannot_read_its_councils_files_as_it_starts_promises_nothing_until_it_can() {
    run(667, async |bed| {
        let mut swarm = Swarm::training(bed, 3, 8).await;
        swarm.kill(&[0, 1, 2]);
        swarm.machine(2).disk().set_failing_reads(true);
        for node in 0..3 {
            swarm.restart(node).await;
        }
        swarm.wait(90).await;
        assert!(swarm.leaders().is_empty() && swarm.has_trouble(2, "files of council 0"));
        swarm.machine(2).disk().set_failing_reads(false);
        swarm.save_all(120).await;
        assert_eq!(swarm.losses(), 0);
    });
}

/// Five witnesses restart, and must all promise.
async fn blackout_with_full_disks(bed: Testbed, full: &[usize]) -> Swarm {
    let mut swarm = Swarm::training(bed, 5, 12).await;
    swarm.kill(&swarm.up());
    full.iter().for_each(|&node| swarm.machine(node).disk().set_full(true));
    for node in 0..5 {
        swarm.restart(node).await;
    }
    swarm
}

#[test]
fn a_witness_with_a_full_disk_holds_up_no_restart() {
    for full in [&[4][..], &[0], &[1, 2]] {
        run(689, async |bed| {
            let swarm = blackout_with_full_disks(bed, full).await;
            swarm.save_all(85).await;
            let promises = |node| swarm.machine(node).disk().names("promise-").len();
            assert!(full.iter().all(|&node| promises(node) == 1) && swarm.losses() == 0);
            full.iter().for_each(|&node| swarm.machine(node).disk().set_full(false));
            swarm
                .until("the records have the promises", 90, |_| full.iter().all(|&node| promises(node) == 0))
                .await;
        });
    }
}

#[test]
fn most_witnesses_have_full_disks_and_are_not_said_to_be_away() {
    run(689, async |bed| {
        let swarm = blackout_with_full_disks(bed, &[2, 3, 4]).await;
        swarm.wait(90).await;
        let name = format!("{:.8} (which runs, but can't write to its disk)", swarm.life(4).net.id());
        let words = [
            "5 of its 5 witnesses are here, and 3 must get room to write",
            &name,
            "freeing space there is enough",
        ];
        for node in 0..5 {
            let troubles = swarm.life(node).custody.status().troubles;
            let has_words = words.iter().all(|words| swarm.has_trouble(node, words));
            assert!(has_words && !swarm.has_trouble(node, "give-up"), "{troubles:?}");
        }
        (2..5).for_each(|node| swarm.machine(node).disk().set_full(false));
        swarm.save_all(90).await;
    });
}

/// Its disk refuses even an empty file.
#[test]
fn a_witness_with_a_full_disk_is_not_said_to_be_away() {
    run(689, async |bed| {
        let mut swarm = Swarm::training(bed, 5, 12).await;
        swarm.kill(&swarm.up());
        swarm.machine(4).disk().set_full(true);
        swarm.machine(4).disk().set_takes_empty_files(false);
        for node in 0..5 {
            swarm.restart(node).await;
        }
        swarm.wait(90).await;
        let words = format!(
            "5 of its 5 witnesses are here, and 1 must get room to write, out of {:.8} (which runs, but can't write to its disk); \
             freeing space there is enough",
            swarm.life(4).net.id()
        );
        for node in 0..5 {
            let troubles = swarm.life(node).custody.status().troubles;
            assert!(swarm.has_trouble(node, &words) && !swarm.has_trouble(node, "give-up"), "{troubles:?}");
        }
        swarm.machine(4).disk().set_full(false);
        swarm.save_all(90).await;
    });
}

/// A running replica only appends to its log, so it never finds the damage, and its next start loses all that came after.
/// See `journal/seeds-of-rc5.md`.
#[test]
#[should_panic(expected = "it is saved again")]
fn known_bug_logs_that_were_damaged_minutes_before_a_blackout_stop_no_restart() {
    run(666, async |bed| {
        let mut swarm = Swarm::training(bed, 7, 12).await;
        for node in swarm.up() {
            swarm.machine(node).disk().corrupt_where(|name| name.starts_with("council-"));
        }
        swarm.wait(120).await;
        crate::forks::black_out(&mut swarm).await;
        let (part, before) = (PartId(0), swarm.saved(PartId(0)));
        swarm.until("it is saved again", 180, |swarm| swarm.saved(part) > before).await;
    });
}
