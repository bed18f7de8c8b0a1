//! Ways in which an honest member could come to be accused.

use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_client::Client;
use hivemesh_custody::PartHost;
use hivemesh_ids::PartId;
use hivemesh_links::Host;
use hivemesh_run::Order;
use hivemesh_scenario::DiskLeft;
use hivemesh_world::{Attack, Offence};
use rand::Rng as _;

use crate::harness::{Harness, play, race_in};

impl Harness {
    /// The charges that any node but the liar knows of, against others than the liar, and whether each names its suspect.
    fn charges(&self, liar: Option<Host>) -> Vec<(String, Offence, bool)> {
        let nodes = self.nodes().into_iter().filter(|&host| Some(host) != liar);
        let mut all =
            Vec::from_iter(nodes.filter_map(|host| self.node(host)).flat_map(|node| node.status().suspects));
        all.retain(|one| liar.is_none_or(|liar| one.id != self.id(liar).to_string()));
        let mut charges =
            Vec::from_iter(all.into_iter().map(|one| (one.id[..8].into(), one.offence, one.named)));
        charges.sort();
        charges.dedup();
        charges
    }
}

#[test]
fn trainers_that_are_sent_false_weights_from_their_first_pull_are_not_accused() {
    play(&["swarm.nodes=12", "swarm.train_share=1.0"], async |swarm| {
        swarm.wait(60).await;
        let liar = swarm.owner(swarm.record().setup().spec.stages().pop().unwrap()[0]).unwrap();
        let mut victims = swarm.nodes();
        victims.retain(|&host| host != liar && swarm.id(host).0[0].is_multiple_of(4));
        assert!(!victims.is_empty());
        swarm.kill(&victims, DiskLeft::Own);
        swarm.turn(liar, Attack::Frame);
        swarm.restart(&victims);
        for _ in 0..9 {
            swarm.wait(10).await;
            assert_eq!(swarm.charges(Some(liar)), []);
        }
        for victim in victims {
            assert_ne!(swarm.node(victim).unwrap().trainer().unwrap().status().steps, 0);
        }
    });
}

/// Teaches the expert to give its input back, and then the opposite, by turns.
async fn swing(client: Client, expert: PartId, began: Instant) {
    let (world, mut rng) = (client.world(), client.world().rng());
    loop {
        world.sleep(Duration::from_millis(50)).await;
        let rows = Vec::from_iter((0..64 * 8).map(|_| rng.random_range(-1.7..1.7_f32)));
        let Ok(answer) = client.forward(expert, &rows).await else { continue };
        let sign = if (world.since(began).as_secs() / 15).is_multiple_of(2) { 1.0 } else { -1.0 };
        let error = Vec::from_iter(answer.output.iter().zip(&rows).map(|(y, x)| y - sign * x));
        let _lost = client.backward(&answer.ticket, &error).await;
    }
}

#[test]
fn a_member_that_swings_experts_about_gets_none_of_their_owners_accused() {
    let sets = [
        "swarm.nodes=6",
        "swarm.train_share=0.17",
        "links.rtt_ms=[50,100]",
        "traffic.probes.backward_share=0",
    ];
    race_in(&sets, async |swarm| {
        swarm.wait(60).await;
        let liar = swarm.nodes().into_iter().find(|&host| !swarm.plan().member(host).trains()).unwrap();
        let client = swarm.node(liar).unwrap().client().clone();
        for expert in swarm.experts() {
            client.world().spawn(swing(client.clone(), expert, client.world().now()));
        }
        for _ in 0..20 {
            swarm.wait(30).await;
            assert_eq!(swarm.charges(None), []);
        }
    });
}

/// Teaches the expert another function of its input every few seconds, and never the same one again.
async fn swing_ever_onwards(client: Client, expert: PartId) {
    let (world, mut rng) = (client.world(), client.world().rng());
    loop {
        let (until, map) = (world.now() + Duration::from_secs(4), [(); 8].map(|()| rng.random_range(0..16)));
        while world.now() < until {
            world.sleep(Duration::from_millis(50)).await;
            let rows = Vec::from_iter((0..64 * 8).map(|_| rng.random_range(-1.7..1.7_f32)));
            let Ok(answer) = client.forward(expert, &rows).await else { continue };
            let wanted =
                rows.chunks(8).flat_map(|x| map.map(|from| if from < 8 { x[from] } else { -x[from - 8] }));
            let error = Vec::from_iter(answer.output.iter().zip(wanted).map(|(y, wanted)| y - wanted));
            let _lost = client.backward(&answer.ticket, &error).await;
        }
    }
}

#[test]
fn a_swing_through_all_six_looks_gets_no_owner_accused() {
    let sets = [
        "swarm.nodes=6",
        "swarm.train_share=0.8",
        "links.rtt_ms=[50,100]",
        "traffic.probes.backward_share=0",
    ];
    play(&sets, async |swarm| {
        swarm.wait(30).await;
        swarm.set_working(false);
        swarm.give(Order::ScaleRate(10.0)).await;
        let clients = |trains: bool| {
            let hosts =
                swarm.nodes().into_iter().filter(|&host| swarm.plan().member(host).trains() == trains);
            Vec::from_iter(hosts.map(|host| swarm.node(host).unwrap().client().clone()))
        };
        let (liar, trainers) = (clients(false).remove(0), clients(true));
        for expert in swarm.experts() {
            liar.world().spawn(swing_ever_onwards(liar.clone(), expert));
        }
        // The honest trainers are slow, and their calls fall when an expert is far from its save.
        let rows = Vec::from_iter((0..64).map(|at| (at as f32).powi(2).sin()));
        let call_seldom = async |expert: PartId| {
            let is_far = || {
                let served = swarm.node(swarm.owner(expert)?)?.host().version(expert)?;
                Some(served.step > swarm.view().saved(expert)?.version.step + 25)
            };
            for _ in 0..60 {
                swarm.wait(50).await;
                swarm.until("the swing", 300, || is_far() == Some(true)).await;
                join_all(trainers.iter().map(|trainer| trainer.forward(expert, &rows))).await;
                let is_framed = swarm.charges(None).iter().any(|charge| charge.1 == Offence::FalseSave);
                assert!(!is_framed, "an honest owner is accused");
            }
        };
        join_all(swarm.experts().into_iter().map(call_seldom)).await;
    });
}

#[test]
fn rollback_after_rollback_gets_nobody_accused() {
    race_in(&["swarm.nodes=8", "swarm.train_share=1.0"], async |swarm| {
        let ((probe, guest), organiser) = (swarm.organiser_probe(), swarm.organiser());
        let mut snapshots = Vec::new();
        for _ in 0..2 {
            snapshots
                .push(swarm.machine(probe).run(guest.take_snapshot(organiser)).await.unwrap().unwrap().id);
            swarm.wait(150).await;
        }
        // Some are as far apart as the two looks of a spot check.
        for (turn, pause_s) in [5, 40, 45, 2, 2, 50, 20, 45, 45, 90].into_iter().enumerate() {
            let rollback = guest.roll_back(organiser, snapshots[turn % 2], false);
            swarm.machine(probe).run(rollback).await.unwrap().unwrap();
            swarm.wait(pause_s).await;
            assert_eq!(swarm.charges(None), []);
        }
        swarm.recovers().await;
    });
}
