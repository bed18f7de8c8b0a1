//! A founder's disk goes back to when it was the only voter. The checker excuses nothing here.

use hivemesh_ids::PartId;
use hivemesh_testbed::{SimDisk, Testbed, run};

use crate::stale::{OldDisks, copy_disks, go_back};
use crate::swarm::Swarm;

/// A founder that is still alone, and its disk.
async fn founded(bed: Testbed, councils: u16, has_folder: bool) -> (Swarm, OldDisks) {
    let mut swarm = Swarm::new(bed, 16);
    swarm.config.councils = councils;
    swarm.councils_may_overlap = councils > 1;
    swarm.organiser_folder = has_folder.then(SimDisk::apart);
    swarm.grow(1).await;
    swarm.serve_all(10).await;
    let first_disk = copy_disks(&swarm, &[0]);
    (swarm, first_disk)
}

/// It returns to three newcomers, and the old swarm can't reach them for three minutes.
async fn return_apart(swarm: Swarm, first_disk: &OldDisks) {
    return_apart_with(swarm, first_disk, |_| ()).await;
}

async fn return_apart_with(swarm: Swarm, first_disk: &OldDisks, change_folder: fn(&SimDisk)) {
    let mut swarm = swarm.trained_by(7).await;
    swarm.kill(&[0]);
    swarm.organiser_folder.iter().for_each(change_folder);
    swarm.settle(120).await;
    (1..8).for_each(|node| swarm.machine(node).pause(false));
    swarm.isolate(&[0]);
    go_back(&mut swarm, first_disk).await;
    swarm.grow(3).await;
    swarm.isolate(&[0, 8, 9, 10]);
    (1..8).for_each(|node| swarm.machine(node).resume());
    swarm.wait(140).await;
    let saved = swarm.machine(10).run(swarm.life(10).archive.saved(PartId(0))).await.unwrap();
    assert!(saved.is_err(), "{saved:?}");
    assert!(swarm.has_trouble(0, "has gone back to before") && !swarm.has_trouble(10, "electing"));

    swarm.bed.heal();
    swarm.settle(180).await;
    swarm.save_all(40).await;
    assert!(swarm.losses() == 0 && !swarm.has_trouble(0, "has gone back to before"));
}

#[test]
fn a_founder_whose_note_says_that_its_council_has_grown_starts_no_second_one() {
    for (councils, restarts_first) in [(1, false), (1, true), (2, false)] {
        run(220, async |bed| {
            let (mut swarm, first_disk) = founded(bed, councils, true).await;
            if restarts_first {
                go_back(&mut swarm, &first_disk).await;
                swarm.serve_all(25).await;
            }
            return_apart(swarm, &first_disk).await;
        });
    }
}

#[test]
fn a_founder_without_the_organisers_folder_starts_no_second_council() {
    run(220, async |bed| {
        let (swarm, first_disk) = founded(bed, 1, false).await;
        return_apart(swarm, &first_disk).await;
    });
}

#[test]
fn a_lone_founder_without_the_organisers_folder_says_why_it_waits_and_goes_on_once_it_has_it() {
    run(223, async |bed| {
        let (mut swarm, first_disk) = founded(bed, 1, false).await;
        go_back(&mut swarm, &first_disk).await;
        swarm.wait(90).await;
        assert!(swarm.leaders().is_empty() && swarm.has_trouble(0, "hivemesh join --key"));
        swarm.organiser_folder = Some(SimDisk::apart());
        swarm.kill(&[0]);
        swarm.restart(0).await;
        swarm.serve_all(25).await;
    });
}

/// Nothing that it has or hears differs from what a founder would that had been alone all along.
#[test]
#[should_panic(expected = "began from None, but")]
fn known_bug_a_founder_whose_organisers_folder_has_gone_back_too_starts_no_second_council() {
    run(220, async |bed| {
        let (swarm, first_disk) = founded(bed, 1, true).await;
        return_apart_with(swarm, &first_disk, SimDisk::wipe).await;
    });
}

#[test]
fn the_note_stops_no_founder_that_restarts_with_its_own_disk_while_its_council_grows() {
    for after_s in 0..8 {
        run(221, async |bed| {
            let (mut swarm, _) = founded(bed, 1, true).await;
            swarm.grow(3).await;
            swarm.wait(after_s).await;
            swarm.kill(&[0]);
            swarm.restart(0).await;
            swarm.settle(120).await;
        });
    }
}

#[test]
fn a_founder_that_waits_for_a_swarm_that_is_gone_can_be_recovered() {
    run(222, async |bed| {
        let (swarm, first_disk) = founded(bed, 1, true).await;
        let mut swarm = swarm.trained_by(3).await;
        swarm.kill(&swarm.up());
        go_back(&mut swarm, &first_disk).await;
        swarm.wait(120).await;
        assert!(swarm.leaders().is_empty() && swarm.has_trouble(0, "hivemesh order recover 0"));
        swarm.recover(0, &swarm.organiser, 1).await.unwrap();
        swarm.wait(5).await;
        swarm.kill(&[0]);
        swarm.restart(0).await;
        swarm.until("it leads again", 150, |swarm| !swarm.leaders().is_empty()).await;
    });
}
