//! What a node says when it leaves. It may say that it has handed over only if its folder can be deleted.

use futures::future::join_all;
use hivemesh_custody::{LeftBehind, read_checkpoint};
use hivemesh_ids::PartId;
use hivemesh_testbed::run;

use crate::swarm::{Swarm, seconds};

/// The folder is deleted unless the node says that it is needed.
async fn leave(swarm: &Swarm, node: usize) -> LeftBehind {
    let left_behind = swarm.machine(node).run(swarm.life(node).custody.hand_over()).await.unwrap();
    swarm.kill(&[node]);
    if !left_behind.needs_folder {
        swarm.machine(node).disk().wipe();
    }
    left_behind
}

/// The fewest disks among those of `nodes` that any part's last save is on.
async fn fewest_copies(swarm: &Swarm, nodes: &[usize]) -> usize {
    let mut fewest = usize::MAX;
    for part in swarm.parts() {
        let read =
            |&node: &usize| read_checkpoint(swarm.machine(node).disk(), part, swarm.saved(part).unwrap());
        fewest = fewest.min(join_all(nodes.iter().map(read)).await.iter().flatten().count());
    }
    fewest
}

#[test]
fn as_a_swarm_winds_down_the_last_three_are_soon_told_to_keep_their_folders() {
    run(150, async |bed| {
        let swarm = Swarm::training(bed, 6, 12).await;
        for node in 0..6 {
            let began = swarm.bed.now();
            assert_eq!(leave(&swarm, node).await.needs_folder, node >= 3, "node {node}");
            let took = swarm.bed.now() - began;
            assert!(took < seconds(30), "node {node} took {took:?}");
            swarm.wait(20).await;
        }
        assert!(fewest_copies(&swarm, &[3, 4, 5]).await >= 3);
    });
}

#[test]
fn members_that_all_leave_at_once_do_not_count_on_each_other() {
    run(151, async |bed| {
        let swarm = Swarm::training(bed, 12, 14).await;
        swarm.rest().await;
        let everyone = swarm.up();
        join_all(everyone.iter().map(|&node| leave(&swarm, node))).await;
        assert!(fewest_copies(&swarm, &everyone).await >= 3);
    });
}

#[test]
fn all_of_a_parts_holders_can_leave_at_once_while_it_is_trained() {
    run(152, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 22).await;
        swarm.take_snapshot().await;
        let said = join_all(swarm.holders(PartId(0)).into_iter().map(|node| leave(&swarm, node))).await;
        assert!(said.iter().all(|&one| one == LeftBehind::default()), "{said:?}");
        assert_eq!(swarm.parts().map(|part| swarm.history(part).steps_dropped()).sum::<usize>(), 0);
    });
}

#[test]
fn a_node_does_not_count_on_holders_whose_deaths_its_leader_has_yet_to_notice() {
    run(153, async |bed| {
        let swarm = Swarm::training(bed, 24, 26).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let is_plain = |node: usize| swarm.life(node).custody.status().replicas.is_empty();
        let found = swarm.parts().take(24).find_map(|part| {
            let holders = swarm.holders(part);
            let last = holders.iter().copied().find(|&one| is_plain(one) && one != swarm.owner(part))?;
            (!holders.contains(&voters[0])).then_some((part, last))
        });
        let (part, last) = found.unwrap();
        swarm.life(last).custody.set_parts_max(Some(0));
        swarm.wait(20).await;
        swarm.kill(&Vec::from_iter(swarm.holders(part).into_iter().filter(|&holder| holder != last)));
        let needs_folder = leave(&swarm, last).await.needs_folder;
        assert!(needs_folder || swarm.live_copies(part) >= 3);
    });
}

#[test]
fn a_holder_of_a_save_that_its_part_went_on_without_is_told_to_keep_its_folder() {
    run(154, async |bed| {
        let mut swarm = Swarm::training(bed, 20, 22).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let seats = |part: &PartId| swarm.holders(*part).iter().filter(|one| voters.contains(one)).count();
        let part = (0..20).map(PartId).min_by_key(seats).unwrap();
        let holders = swarm.holders(part);
        swarm.kill(&holders);
        swarm.wait(60).await;
        let (node, parts) = (swarm.up()[0], [part]);
        let give_up = swarm.life(node).archive.give_up(&swarm.organiser, &parts);
        assert_eq!(swarm.machine(node).run(give_up).await, Some(Ok(vec![part])));
        swarm.train(true);
        swarm.save_all(90).await;
        swarm.restart(holders[0]).await;
        swarm.wait(40).await;
        assert!(leave(&swarm, holders[0]).await.needs_folder);
    });
}

#[test]
fn an_owner_says_so_when_it_leaves_steps_that_could_not_be_saved() {
    run(155, async |bed| {
        let swarm = Swarm::training(bed, 16, 18).await;
        let (part, owner) = swarm.ordinary_part();
        *swarm.life(owner).host.flipping.lock() = Some(part);
        swarm.wait(10).await;
        assert_eq!(leave(&swarm, owner).await.unsaved_parts, 1);
    });
}
