//! When every copy, or most of a council, is gone.

use hivemesh_custody::{RecoverError, Warrant};
use hivemesh_ids::PartId;
use hivemesh_net::Identity;
use hivemesh_testbed::run;

use crate::swarm::Swarm;

/// An expert at rest whose holders the council can do without, and those holders.
async fn resting_part(swarm: &Swarm) -> (PartId, Vec<usize>) {
    swarm.rest().await;
    let voters = swarm.voters();
    let seats = |part: &PartId| swarm.holders(*part).iter().filter(|holder| voters.contains(holder)).count();
    let part = (0..swarm.config.vital_from).map(PartId).min_by_key(seats).unwrap();
    (part, swarm.holders(part))
}

#[test]
fn a_part_waits_while_all_its_holders_are_away_and_goes_on_when_one_returns() {
    run(50, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (part, holders) = resting_part(&swarm).await;
        let saved = swarm.saved(part);
        swarm.kill(&holders);
        swarm.train(true);
        swarm.wait(560).await;
        assert!(!swarm.served().contains_key(&part));
        assert!(swarm.has_trouble(swarm.voters()[0], "wait for a peer"));

        swarm.restart(holders[1]).await;
        swarm.until("it is served", 20, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!((swarm.history(part).restored(), swarm.history(part).lost.len()), (saved, 0));
    });
}

#[test]
fn a_part_whose_holders_stay_away_is_reported_lost_after_ten_minutes() {
    run(51, async |bed| {
        let swarm = Swarm::training(bed, 16, 18).await;
        let (part, holders) = resting_part(&swarm).await;
        let saved = swarm.saved(part).unwrap();
        swarm.kill(&holders);
        swarm.wait(600).await;
        assert_eq!(swarm.losses(), 0);

        swarm.serve_all(60).await;
        assert!(swarm.history(part).lost.contains_key(&saved) && swarm.served()[&part].0 > saved);
        assert!(swarm.has_trouble(swarm.voters()[0], "lost every copy"));
    });
}

#[test]
fn a_part_that_lost_every_copy_goes_on_from_the_newest_that_exists() {
    run(52, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        let (part, holders) = resting_part(&swarm).await;
        let (older, old_disk) = (swarm.saved(part), swarm.machine(holders[0]).disk().snapshot());
        swarm.train(true);
        swarm.wait(30).await;
        swarm.rest().await;
        let (saved, holders_now) = (swarm.saved(part).unwrap(), swarm.holders(part));
        assert_eq!(holders, holders_now);

        swarm.kill(&holders);
        holders.iter().for_each(|&holder| swarm.machine(holder).disk().wipe());
        swarm.machine(holders[0]).disk().restore(&old_disk);
        for &holder in &holders {
            swarm.restart(holder).await;
        }
        swarm.serve_all(60).await;
        assert_eq!(swarm.history(part).lost, [(saved, older)].into());
        assert_eq!(swarm.history(part).restored(), older);
        swarm
            .until("it has four copies", 30, |swarm| {
                swarm.saved(part) > Some(saved) && swarm.live_copies(part) == 4
            })
            .await;
    });
}

async fn recover(
    swarm: &Swarm,
    node: usize,
    organiser: &Identity,
    generation: u32,
) -> Result<(), RecoverError> {
    let recovery = swarm.life(node).custody.recover(Warrant::recovery(organiser, 0, generation));
    swarm.machine(node).run(recovery).await.unwrap()
}

#[test]
fn the_organiser_refounds_a_council_whose_majority_is_gone() {
    run(53, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 40).await;
        let dead = swarm.voters()[..5].to_vec();
        swarm.kill(&dead);
        let saved: Vec<_> = swarm.parts().map(|part| swarm.saved(part)).collect();
        swarm.wait(60).await;
        assert!(swarm.parts().zip(&saved).all(|(part, &saved)| swarm.saved(part) == saved));
        assert!(swarm.up().into_iter().all(|node| swarm.has_trouble(node, "the organiser must recover it")));

        swarm.grow(1).await;
        assert_eq!(
            recover(&swarm, 20, &Identity::from_seed([9; 32]), 1).await,
            Err(RecoverError::NotOrganiser)
        );
        assert_eq!(recover(&swarm, 20, &swarm.organiser, 1).await, Ok(()));
        assert_eq!(recover(&swarm, 20, &swarm.organiser, 1).await, Err(RecoverError::GenerationUsed(1)));
        swarm.settle(90).await;
        assert!(swarm.parts().zip(saved).all(|(part, saved)| swarm.history(part).restored() >= saved));
        swarm.save_all(20).await;
        assert!(swarm.parts().all(|part| swarm.saved(part).unwrap().generation == 1));
    });
}

#[test]
fn a_council_that_was_only_cut_off_gives_way_to_its_successor() {
    run(54, async |bed| {
        let swarm = Swarm::training(bed, 20, 40).await;
        let cut_off = swarm.voters()[..5].to_vec();
        let organiser = swarm.up().into_iter().find(|node| !swarm.voters().contains(node)).unwrap();
        swarm.isolate(&cut_off);
        swarm.wait(40).await;
        recover(&swarm, organiser, &swarm.organiser, 1).await.unwrap();
        swarm.wait(60).await;
        assert_eq!(swarm.leaders().len(), 2);

        swarm.bed.heal();
        swarm.settle(120).await;
        swarm.save_all(30).await;
        assert!(swarm.served().values().all(|(version, _)| version.generation == 1));

        // What the old council saved among its own five, where no holder could fence it, is lost, and says so.
        swarm.wait(35).await;
        assert!(
            swarm.losses() > 0 && swarm.parts().all(|part| swarm.history(part).accounts_for_every_save())
        );
    });
}

#[test]
fn a_salvaged_copy_is_not_called_saved_until_three_peers_have_it() {
    run(55, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 40).await;
        let (part, owner) = swarm.ordinary_part();
        let others: Vec<_> = swarm.up().into_iter().filter(|&node| node != owner).collect();
        let dead: Vec<_> = swarm.voters().into_iter().filter(|&voter| voter != owner).take(5).collect();

        // The owner's next checkpoint reaches its own disk alone, and is the newest that the census finds.
        others.iter().for_each(|&node| swarm.machine(node).disk().set_full(true));
        swarm.kill(&dead);
        swarm.wait(30).await;
        swarm.grow(1).await;
        recover(&swarm, 20, &swarm.organiser, 1).await.unwrap();
        swarm.wait(15).await;
        others.iter().for_each(|&node| swarm.machine(node).disk().set_full(false));

        let saved = swarm.machine(20).run(swarm.life(20).archive.saved(part)).await.unwrap();
        let holders = saved.unwrap().unwrap().holders;
        assert!(holders.len() >= 3, "called saved on {holders:?}");
    });
}
