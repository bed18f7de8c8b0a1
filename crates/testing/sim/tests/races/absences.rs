//! Faults that outlast every timer.

use hivemesh_scenario::{Action, DiskLeft, Roles};

use crate::harness::{Harness, race_in};

/// Leaves two of six nodes, without the leader, cut off from the rest for 20 minutes.
async fn split_for_long(swarm: &Harness, meanwhile: impl AsyncFn()) {
    let minority = swarm.voters()[4..].to_vec();
    swarm.set_working(false);
    swarm.cut_off(&minority);
    meanwhile().await;
    swarm.wait(1200).await;
    assert!(minority.iter().all(|&host| swarm.node(host).unwrap().status().peers == 1));

    swarm.bed().heal();
    swarm.set_working(true);
    let is_whole = || swarm.nodes().into_iter().all(|host| swarm.node(host).unwrap().status().peers == 5);
    swarm.until("each node knows all the others", 30, is_whole).await;
    swarm.recovers().await;
}

#[test]
fn the_sides_of_a_long_partition_find_each_other() {
    race_in(&["swarm.nodes=6"], async |swarm| split_for_long(swarm, async || {}).await);
}

#[test]
fn they_do_so_even_if_every_node_has_restarted_meanwhile() {
    race_in(&["swarm.nodes=6"], async |swarm| {
        let restart = async || {
            swarm.blackout();
            swarm.restart(&swarm.nodes());
        };
        split_for_long(swarm, restart).await;
    });
}

/// The first leader afterwards is soon replaced, as when newcomers change the council.
#[test]
fn work_that_waited_long_for_a_council_is_saved_though_its_leaders_change() {
    crate::harness::race(async |swarm| {
        let sleepers = swarm.voters()[1..6].to_vec();
        sleepers.iter().for_each(|&host| swarm.apply(Action::Pause { host, freeze_clock: true }));
        swarm.wait(90).await;
        swarm.set_working(false);
        swarm.wait(400).await;
        swarm.set_working(true);
        swarm.wait(10).await;
        sleepers.iter().for_each(|&host| swarm.apply(Action::Resume(host)));
        swarm.until("a leader", 60, || swarm.leader(0).is_some()).await;
        swarm.wait(15).await;
        let leader = swarm.voters()[0];
        swarm.kill(&[leader], DiskLeft::Own);
        swarm.wait(120).await;
        for host in swarm.nodes().into_iter().filter(|host| *host != leader && !sleepers.contains(host)) {
            let troubles = swarm.node(host).unwrap().custody().status().troubles;
            assert!(troubles.is_empty(), "{host:?}: {troubles:?}");
        }
    });
}

#[test]
fn trainers_rest_while_their_council_has_long_been_unable_to_save() {
    race_in(&["swarm.nodes=6"], async |swarm| {
        let steps = |host| Some(swarm.node(host)?.status().train?.steps);
        let trainer = swarm.nodes().into_iter().find(|&host| steps(host) > Some(0)).unwrap();
        let steps_in = async |seconds| {
            let before = steps(trainer).unwrap();
            swarm.wait(seconds).await;
            steps(trainer).unwrap() - before
        };
        let sleepers = Vec::from_iter(swarm.nodes().into_iter().filter(|&host| host != trainer).take(3));
        sleepers.iter().for_each(|&host| swarm.apply(Action::Pause { host, freeze_clock: false }));
        swarm.wait(500).await;
        assert!(steps_in(140).await > 0, "it gave up too soon");
        assert_eq!(steps_in(60).await, 0);

        sleepers.iter().for_each(|&host| swarm.apply(Action::Resume(host)));
        assert!(steps_in(90).await > 0, "it didn't resume");
        swarm.recovers().await;
    });
}

#[test]
fn a_restarted_trainer_soon_finds_two_of_the_few_members_that_have_an_absent_shard() {
    crate::harness::play(&["swarm.nodes=40", "swarm.train_share=0.1"], async |swarm| {
        let mut trainers = swarm.nodes();
        trainers.retain(|&host| swarm.plan().member(host).trains());
        assert_eq!(trainers.len(), 4);
        let mut holders = swarm.record().setup().spec.shard_parts().map(|part| swarm.holders_of(part));
        let away = holders.find(|holders| !holders.iter().any(|host| trainers.contains(host))).unwrap();
        swarm.kill(&away, DiskLeft::Own);
        swarm.wait(60).await;
        let steps = || Some(swarm.node(trainers[0])?.status().train?.steps);
        let mut waits_s = Vec::new();
        for _ in 0..5 {
            swarm.kill(&trainers[..1], DiskLeft::Own);
            swarm.restart(&trainers[..1]);
            let began = swarm.bed().now();
            swarm.until("it trains", 1200, || steps() > Some(0)).await;
            waits_s.push((swarm.bed().now() - began).as_secs());
        }
        assert!(waits_s.iter().all(|&s| s < 60), "it looks for lenders for over a minute: {waits_s:?} s");
    });
}
