//! A ban shuts witnesses out at once.

use hivemesh_testbed::{Testbed, run};

use crate::stale::last_saves;
use crate::swarm::Swarm;

const LEFT: [usize; 5] = [0, 1, 2, 3, 4];

async fn half_are_banned(bed: Testbed) -> Swarm {
    let swarm = Swarm::training(bed, 10, 16).await;
    swarm.wait(60).await;
    swarm.shun(&LEFT, &[5, 6, 7, 8, 9]);
    swarm.wait(130).await;
    swarm
}

#[test]
fn status_names_the_ban_that_has_stopped_a_council_and_saving_resumes_without_it() {
    run(700, async |bed| {
        let swarm = half_are_banned(bed).await;
        assert!(LEFT.iter().all(|&node| swarm.has_trouble(node, "`hivemesh order unban`")));
        let saves = last_saves(&swarm);
        swarm.shun(&LEFT, &[]);
        swarm.until("it saves again", 120, |swarm| last_saves(swarm) > saves).await;
        assert_eq!(swarm.losses(), 0);
    });
}

/// See `journal/bugs/a-ban-of-half-the-witnesses.md`.
#[test]
#[should_panic(expected = "the ban has stopped all saving")]
fn known_bug_saving_goes_on_after_a_ban_of_half_the_members() {
    run(700, async |bed| {
        let swarm = half_are_banned(bed).await;
        let saves = last_saves(&swarm);
        swarm.wait(120).await;
        assert!(last_saves(&swarm) > saves, "the ban has stopped all saving");
    });
}
