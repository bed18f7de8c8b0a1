//! A young expert that honest steps take further than holders believe of one save.

use hivemesh_ids::Version;
use hivemesh_scenario::DiskLeft;
use rand::Rng as _;

use crate::harness::{Harness, PART, race_in};

const ONE_FAST_NETWORK: &[&str] = &[
    "swarm.nodes=5",
    "swarm.train_share=0.2",
    "links.rtt_ms=[1,2]",
    "links.jitter_ms=0",
    "links.loss=0",
    "traffic.probes.backward_share=0",
    "model.expert_width=32",
    "model.expert_hidden=48",
];

impl Harness {
    /// Steps on features that are not centred, with a target that is a hundred times their spread.
    async fn teach_one_thing_fast(&self, steps: u64) -> Version {
        self.set_working(false);
        self.wait(60).await;
        let (client, last_step) = (self.client(), self.saved().step + steps);
        let mut rng = client.world().rng();
        loop {
            let z = Vec::from_iter((0..64 * 32).map(|_| rng.random_range(-1.7..1.7_f32)));
            let x = Vec::from_iter(z.iter().map(|z| 1.0 + 0.1 * z));
            let answer = client.forward(PART, &x).await.unwrap();
            if answer.version.step >= last_step {
                self.wait(1).await;
                return client.forward(PART, &x).await.unwrap().version;
            }
            let error = Vec::from_iter(answer.output.iter().zip(&z).map(|(y, z)| 1e-4 * (y - 10.0 * z)));
            client.backward(&answer.ticket, &error).await.unwrap();
        }
    }
}

#[test]
fn a_young_expert_that_has_grown_many_times_over_is_saved_within_85_s() {
    race_in(ONE_FAST_NETWORK, async |swarm| {
        let last = swarm.teach_one_thing_fast(80).await;
        swarm.until("its last step is saved", 80, || swarm.saved() >= last).await;
    });
}

#[test]
fn the_owner_of_a_young_expert_that_has_grown_many_times_over_soon_leaves_with_every_step_saved() {
    race_in(ONE_FAST_NETWORK, async |swarm| {
        let last = swarm.teach_one_thing_fast(80).await;
        let (owner, began) = (swarm.owner(PART).unwrap(), swarm.bed().now());
        let custody = swarm.node(owner).unwrap().custody().clone();
        assert_eq!(swarm.machine(owner).run(custody.leave()).await, Some(true));
        let took = swarm.bed().now() - began;
        assert!(took.as_secs() < 80, "it left after {took:?}");
        assert!(swarm.saved().step >= last.step);
    });
}

/// The harness holds each to the promises: no save falls or is lost, and no version names two sets of weights.
#[test]
fn faults_between_a_young_experts_waypoints_lose_no_save() {
    for fault in 0..5 {
        race_in(ONE_FAST_NETWORK, async |swarm| {
            let ((probe, guest), organiser) = (swarm.organiser_probe(), swarm.organiser());
            let snapshot =
                swarm.machine(probe).run(guest.take_snapshot(organiser)).await.unwrap().unwrap().id;
            let last = swarm.teach_one_thing_fast(80).await;
            let (waypoint, owner) = (swarm.next_save().await, swarm.owner(PART).unwrap());
            println!("{fault}: {waypoint:?} of {last:?}");
            match fault {
                0 => swarm.kill(&[owner], DiskLeft::Own),
                1 => {
                    swarm.blackout();
                    swarm.restart(&swarm.nodes());
                }
                2 => {
                    let mut holders = swarm.holders_of(PART);
                    holders.retain(|&holder| holder != owner);
                    swarm.kill(&holders[..2], DiskLeft::Own);
                    swarm.until("its last step is saved", 120, || swarm.saved() >= last).await;
                    swarm.restart(&holders[..2]);
                }
                3 => {
                    swarm.cut_off(&[owner]);
                    swarm.wait(5).await;
                    swarm.bed().heal();
                    swarm.until("its last step is saved", 120, || swarm.saved().step >= last.step).await;
                }
                _ => {
                    swarm
                        .machine(probe)
                        .run(guest.roll_back(organiser, snapshot, false))
                        .await
                        .unwrap()
                        .unwrap();
                }
            }
            swarm.wait(40).await;
            println!("{fault}: then {:?}", swarm.saved());
            assert!(fault == 4 || swarm.saved().step >= waypoint.step);
            if fault == 0 {
                swarm.restart(&[owner]);
            }
            swarm.set_working(true);
            swarm.recovers().await;
        });
    }
}
