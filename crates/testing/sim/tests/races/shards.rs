//! Trainers doubt a shard that jumps, and complain of an owner that doesn't answer. Neither may harm an honest swarm.

use hivemesh_ids::PartId;
use hivemesh_links::Host;
use hivemesh_run::Order;
use hivemesh_scenario::{DiskLeft, Role, Roles};
use hivemesh_world::Attack;

use crate::harness::{Harness, race_in};

impl Harness {
    fn shards(&self) -> Vec<PartId> {
        self.record().setup().spec.shard_parts().collect()
    }

    pub async fn give(&self, order: Order) {
        let probe = self.plan().members.iter().find(|member| member.role == Role::Probe).unwrap().host;
        let guest = self.guest(probe).unwrap();
        assert!(self.machine(probe).run(guest.give(self.organiser(), order)).await.unwrap() > 0);
    }

    /// At the highest rate, shards soon leave their last saves far behind.
    async fn keeps_training_its_shards(&self, minutes: usize) {
        let served = || {
            let nodes = self.nodes().into_iter().filter_map(|host| self.node(host));
            let mut parts = Vec::from_iter(nodes.flat_map(|node| node.host().status().parts));
            parts.retain(|one| one.serving && self.shards().contains(&one.part));
            Vec::from_iter(parts.into_iter().map(|one| (one.part, one.version)))
        };
        self.wait(60).await;
        for _ in 1..minutes {
            let before = served();
            self.wait(60).await;
            assert!(!before.is_empty());
            for (part, then) in before {
                let now = served().into_iter().find(|one| one.0 == part).unwrap().1;
                assert!(now.same_epoch(then) && now.step > then.step, "{part:?} went from {then} to {now}");
            }
        }
    }

    async fn relieves(&self, mute: Host) {
        self.turn(mute, Attack::NoPulls);
        let has_none =
            || self.shards().into_iter().all(|part| self.owner(part).is_some_and(|one| one != mute));
        self.until("the owner that answers no pulls has no shards", 400, has_none).await;
        self.recovers().await;
    }
}

#[test]
fn an_honest_swarm_keeps_its_shards_owners_through_the_highest_rate_and_a_pause() {
    race_in(&["swarm.nodes=8", "swarm.train_share=0.75"], async |swarm| {
        let owners = || Vec::from_iter(swarm.shards().into_iter().map(|part| swarm.owner(part)));
        let (before, bits) = (owners(), swarm.saved_bits_per_byte().await);
        for (order, lasts_s) in [
            (Order::ScaleRate(10.0), 240),
            (Order::Pause(true), 90),
            (Order::Pause(false), 90),
            (Order::ScaleRate(1.0), 120),
        ] {
            swarm.give(order).await;
            swarm.wait(lasts_s).await;
        }
        swarm.recovers().await;
        assert_eq!(owners(), before);
        assert!(swarm.saved_bits_per_byte().await < bits - 0.1);
    });
}

#[test]
fn honest_shards_are_trained_while_the_members_are_too_few_to_save() {
    race_in(&["swarm.nodes=3", "swarm.train_share=1.0"], async |swarm| {
        swarm.wait(60).await;
        swarm.give(Order::ScaleRate(10.0)).await;
        swarm.kill(&swarm.voters()[2..], DiskLeft::Own);
        swarm.keeps_training_its_shards(5).await;
    });
}

#[test]
fn honest_shards_are_trained_while_their_council_has_no_majority() {
    race_in(&["swarm.nodes=9", "swarm.train_share=1.0"], async |swarm| {
        swarm.wait(60).await;
        swarm.give(Order::ScaleRate(10.0)).await;
        // Trainers go on only with enough experts.
        let mut hosts = swarm.nodes();
        hosts.sort_by_key(|&host| swarm.experts().iter().all(|&expert| swarm.owner(expert) != Some(host)));
        swarm.kill_a_majority(&hosts[..4]);
        swarm.keeps_training_its_shards(9).await;
    });
}

#[test]
fn a_leader_that_answers_no_pulls_is_relieved_of_its_shards() {
    race_in(&["swarm.nodes=4", "swarm.train_share=1.0"], async |swarm| {
        let leader = swarm.voters()[0];
        assert!(swarm.shards().into_iter().any(|part| swarm.owner(part) == Some(leader)));
        swarm.relieves(leader).await;
    });
}

#[test]
fn the_only_trainer_can_have_a_shard_moved_from_an_owner_that_answers_no_pulls() {
    race_in(&["swarm.nodes=8", "swarm.train_share=0.125"], async |swarm| {
        let trains = |&host: &Host| swarm.plan().member(host).trains();
        assert_eq!(swarm.nodes().into_iter().filter(trains).count(), 1);
        let mut owners = swarm.shards().into_iter().filter_map(|part| swarm.owner(part));
        swarm.relieves(owners.find(|owner| !trains(owner)).unwrap()).await;
    });
}
