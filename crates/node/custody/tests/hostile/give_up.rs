//! A give-up that finds more than was confirmed. Nobody lies, but the checkpoint is put in place by hand.

use hivemesh_ids::PartId;
use hivemesh_testbed::run;

use super::claims::{forgery, offer};
use super::swarm::Swarm;
use crate::checkpoint_store::Bundle;
use crate::read_checkpoint;

#[test]
fn a_give_up_that_finds_a_later_checkpoint_is_warned_of_and_the_save_is_kept_when_it_turns_up() {
    run(450, async |bed| {
        let mut swarm = Swarm::training(bed, 16, 18).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let seats = |&part: &PartId| swarm.holders(part).iter().filter(|one| voters.contains(one)).count();
        let part = swarm.parts().take(16).min_by_key(seats).unwrap();
        let (holders, saved) = (swarm.holders(part), swarm.saved(part).unwrap());
        let copy = offer(&swarm, forgery(part, saved.next())).await.copy;
        let sender = swarm.life(swarm.owner(part)).net.id();
        swarm.kill(&holders);
        swarm.wait(40).await;
        for node in swarm.up().into_iter().take(2) {
            let member = swarm.life(node).custody.member();
            let bundle = Bundle { sender, copies: vec![copy.clone()], vouchers: Vec::new() };
            swarm.machine(node).run(member.context.store.put(bundle)).await;
        }
        let (node, parts) = (swarm.up()[0], [part]);
        let given_up = swarm.machine(node).run(swarm.life(node).archive.give_up(&swarm.organiser, &parts));
        assert_eq!(given_up.await, Some(Ok(vec![part])));
        swarm.until("it is served", 30, |swarm| swarm.served().contains_key(&part)).await;
        assert_eq!(swarm.history(part).restored(), Some(saved.next()));
        let warns = |swarm: &Swarm, node| swarm.life(node).custody.status().lost == parts;
        swarm.until("all warn", 5, |swarm| swarm.up().into_iter().all(|node| warns(swarm, node))).await;

        swarm.train(true);
        for &holder in &holders {
            swarm.restart(holder).await;
        }
        swarm.wait(150).await;
        let reported = swarm.life(node).custody.status().abandoned;
        for &holder in &holders {
            assert!(read_checkpoint(swarm.machine(holder).disk(), part, saved).await.is_some());
            assert!(reported.iter().any(|one| (swarm.index(one.holder), one.version) == (holder, saved)));
        }
        assert!(reported.iter().all(|one| one.version == saved));

        swarm.machine(node).run(swarm.life(node).archive.discard(&swarm.organiser, &parts)).await;
        swarm.wait(90).await;
        assert!(!warns(&swarm, node) && swarm.life(node).custody.status().abandoned.is_empty());
    });
}
