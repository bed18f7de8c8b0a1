//! Councils with few voters to spare. Those that stop must say what mends it.

use hivemesh_testbed::{SimDisk, Testbed, run};

use crate::deaths::kill_voters;
use crate::swarm::Swarm;

async fn assert_one_leads(swarm: &Swarm) {
    swarm.wait(120).await;
    let is_told = |node| swarm.has_trouble(node, "hivemesh order recover 0");
    assert!(!swarm.leaders().is_empty() || swarm.up().into_iter().all(is_told));
    assert!(!swarm.leaders().is_empty(), "the council needs an order");
}

/// Two of the four may have old disks, and have made a save with the fifth.
#[test]
#[should_panic(expected = "the council needs an order")]
fn known_bug_five_voters_can_spare_one_after_a_blackout() {
    run(251, async |bed| {
        let mut swarm = Swarm::training(bed, 5, 12).await;
        swarm.kill(&swarm.up());
        for node in 1..5 {
            swarm.restart(node).await;
        }
        assert_one_leads(&swarm).await;
    });
}

/// The founder dies as the only voter, and more members come.
async fn without_the_only_voter(bed: Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, 16);
    swarm.organiser_folder = Some(SimDisk::apart());
    swarm.grow(2).await;
    swarm.settle(60).await;
    swarm.kill(&[0]);
    swarm.grow(4).await;
    swarm
}

#[test]
fn a_founder_that_loses_its_disk_as_the_only_voter_goes_on_with_no_order() {
    run(252, async |bed| {
        let mut swarm = without_the_only_voter(bed).await;
        swarm.machine(0).disk().wipe();
        swarm.restart(0).await;
        swarm.settle(150).await;
        swarm.train(true);
        swarm.save_all(30).await;
    });
}

/// The swarm grew while one early member was off. The founder returns empty, and meets only that one.
#[test]
fn a_founder_with_an_empty_disk_does_not_begin_again_on_the_word_of_a_member_that_is_out_of_date() {
    run(253, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.organiser_folder = Some(SimDisk::apart());
        swarm.grow(2).await;
        swarm.settle(60).await;
        swarm.kill(&[1]);
        let mut swarm = swarm.trained_by(6).await;
        swarm.kill(&swarm.up());
        swarm.machine(0).disk().wipe();
        swarm.restart(1).await;
        swarm.restart(0).await;
        swarm.wait(240).await;
        assert!(swarm.leaders().is_empty() && swarm.served().is_empty());
    });
}

/// The others can't tell it from one that is cut off, and goes on with newcomers.
#[test]
#[should_panic(expected = "the council needs an order")]
fn known_bug_a_council_goes_on_when_its_only_voter_is_lost() {
    run(254, async |bed| assert_one_leads(&without_the_only_voter(bed).await).await);
}

/// About one council in ten lives through this, so there are several.
#[test]
#[should_panic(expected = "the council needs an order")]
fn known_bug_a_council_outlives_leaders_that_die_five_seconds_apart() {
    for seed in 255..262 {
        run(seed, async |bed| {
            let swarm = Swarm::training(bed, 24, 26).await;
            swarm.wait(30).await;
            kill_voters(&swarm, 12, 5, true, |_| true).await;
            assert_one_leads(&swarm).await;
        });
    }
}
