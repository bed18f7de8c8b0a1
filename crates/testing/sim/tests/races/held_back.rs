//! A young expert that honest steps take further than holders believe of one save.

use hivemesh_ids::Version;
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
