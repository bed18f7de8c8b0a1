//! New versions come to trainers down trees, whatever the relays do.

use std::sync::Arc;

use futures::future::join_all;
use hivemesh_custody::PartHost;
use hivemesh_ids::{PartId, Version};
use hivemesh_model::{Bits, ModelSpec, Quantized};
use hivemesh_net::Signature;
use hivemesh_protocol::calls::OutputBody;
use hivemesh_protocol::feed::{Bundle, Change, FollowOwner, FollowRelay, Held, News};
use hivemesh_protocol::provenance::Served;
use hivemesh_protocol::trunk::Borrow;
use hivemesh_testbed::Testbed;
use hivemesh_train::{TrainConfig, Trainer};

use super::{HOSTS, largest_shard, wide_spec};
use crate::harness::*;
use crate::training::start_trainer;

/// Enough for trainers to seek relays.
const MANY_HOSTS: usize = 26;
const RELAYS: usize = 32;

fn counter(member: &Member, name: &str, label: &str) -> u64 {
    member.client.world().meter().readings().counter(name, label)
}

/// The version of a shard that a trainer would lend, and its weights.
async fn copy_of(asker: &Member, trainer: &Member, part: PartId) -> (Version, Arc<Quantized>) {
    let (net, borrow) = (asker.client.net(), Borrow { part, at_least: Version::default() });
    let lent = asker.run(net.call(trainer.client.net().id(), &borrow, net.world().now() + seconds(10))).await;
    lent.unwrap().unwrap()
}

#[test]
fn no_step_pulls_a_large_trunk_and_every_shard_gets_its_gradients() {
    hivemesh_testbed::run(5, |bed| async move {
        let swarm = Swarm::start(&bed, wide_spec(), HOSTS, 1).await;
        let (member, trainer) = (&swarm.members[HOSTS], start_trainer(&swarm.members[HOSTS]));
        let read = async || {
            let states =
                wide_spec().shard_parts().map(|part| swarm.members[part.0 as usize % HOSTS].state(part));
            let versions = Vec::from_iter(join_all(states).await.iter().map(|state| state.version));
            (trainer.status().steps, counter(member, "requests", "Pull"), versions)
        };
        bed.sleep(seconds(15)).await;
        let before = read().await;
        bed.sleep(seconds(20)).await;
        let after = read().await;
        assert!(after.0 > before.0 + 5 && before.2.iter().zip(&after.2).all(|(old, new)| new > old));
        assert_eq!(after.1, before.1, "it has pulled in {} steps", after.0 - before.0);
    });
}

/// One trainer, and relays that have no text. Those follow the trunk, and cost the test no arithmetic.
struct Forest {
    swarm: Swarm,
    _trainers: Vec<Trainer>,
}

impl Forest {
    fn spec() -> ModelSpec {
        ModelSpec { width: 256, shard_params: Some(1 << 14), ..wide_spec() }
    }

    async fn grow(bed: &Testbed) -> Self {
        let swarm = Swarm::start(bed, Self::spec(), MANY_HOSTS, 1 + RELAYS).await;
        let (trainer, relays) = (&swarm.members[MANY_HOSTS], &swarm.members[MANY_HOSTS + 1..]);
        for relay in relays {
            relay.machine.set_mbps(50.0, 50.0);
        }
        join_all(relays.iter().map(|relay| relay.run(show_uplink(relay, &swarm.members[..MANY_HOSTS]))))
            .await;
        let follow = |relay: &Member| {
            let follower =
                Trainer::start(relay.client.clone(), Arc::new(bytes::Bytes::new()), TrainConfig::default());
            follower.set_running(true);
            follower
        };
        let _trainers = relays.iter().map(follow).chain([start_trainer(trainer)]).collect();
        bed.sleep(seconds(25)).await;
        Self { swarm, _trainers }
    }

    fn trainer(&self) -> &Member {
        &self.swarm.members[MANY_HOSTS]
    }

    fn relays(&self) -> &[Member] {
        &self.swarm.members[MANY_HOSTS + 1..]
    }

    /// Within `patience_s`, the trainer has each of the present versions or a later one. It never has false weights.
    async fn assert_it_keeps_up(&self, bed: &Testbed, patience_s: u64) {
        let (spec, mut wanted) = (Self::spec(), Vec::new());
        let owner = |part: PartId| &self.swarm.members[part.0 as usize % MANY_HOSTS];
        for part in spec.shard_parts().filter(|&part| spec.is_low_rank(part)) {
            wanted.push((part, owner(part).state(part).await.version));
        }
        bed.sleep(seconds(patience_s)).await;
        let copies = wanted.iter().map(|&(part, _)| copy_of(self.trainer(), self.trainer(), part));
        for ((part, wanted), (version, weights)) in wanted.iter().zip(join_all(copies).await) {
            assert!(version >= *wanted, "it has {version} of {part:?}, which was at {wanted}");
            assert_ne!(*weights, false_weights(*part));
        }
    }
}

fn false_weights(part: PartId) -> Quantized {
    let len = Forest::spec().shard_len(part);
    Quantized::new(&vec![0.01; len], len, Bits::Eight)
}

/// A node knows its uplink only once it has filled it, which a whole node does as it joins.
async fn show_uplink(member: &Member, peers: &[Member]) {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Filler(bytes::Bytes);
    impl hivemesh_net::Rpc for Filler {
        type Reply = ();
        const METHOD: u8 = 250;
        const CLASS: hivemesh_net::Class = hivemesh_net::Class::Call;
        const PURPOSE: hivemesh_net::Purpose = hivemesh_net::Purpose::Custody;
        const BYTES_MAX: usize = 1 << 20;
        const REPLY_BYTES_MAX: usize = 0;
    }
    let (net, filler) = (member.client.net(), Filler(vec![0; 32 << 10].into()));
    let until = net.world().now() + seconds(20);
    let fill = async |peer: &Member| {
        peer.client.net().serve(|_, _: Filler| std::future::ready(()));
        while net.uplink_bytes_per_s() < 2_500_000 && net.world().now() < until {
            let _only_its_bytes_matter = net.call(peer.client.net().id(), &filler, until).await;
            net.world().sleep(seconds(1) / 100).await;
        }
    };
    join_all(peers.iter().cycle().take(3 * peers.len()).map(fill)).await;
}

#[test]
fn relays_carry_most_versions_and_may_all_die() {
    hivemesh_testbed::run(21, |bed| async move {
        let forest = Forest::grow(&bed).await;
        let followed =
            |source| forest.relays().iter().map(|it| counter(it, "trunk_versions_followed", source)).sum();
        let before: [u64; 2] = ["owner", "relay"].map(followed);
        forest.assert_it_keeps_up(&bed, 4).await;
        let after: [u64; 2] = ["owner", "relay"].map(followed);
        assert!(after[1] - before[1] > 2 * (after[0] - before[0]), "{before:?}, and then {after:?}");

        forest.relays().iter().for_each(|relay| relay.machine.kill());
        bed.sleep(seconds(3)).await;
        forest.assert_it_keeps_up(&bed, 5).await;
        assert!(counter(forest.trainer(), "trunk_relays_left", "silent") > 8);
    });
}

#[test]
fn relays_that_forge_or_hold_back_versions_are_left() {
    hivemesh_testbed::run(22, |bed| async move {
        let forest = Forest::grow(&bed).await;
        for (relay, forges) in forest.relays().iter().zip([true, false].into_iter().cycle()) {
            let net = relay.client.net().clone();
            let news_of = move |&(part, held): &(PartId, Version)| {
                let (lie, version) = (false_weights(part), held.next());
                let signature = Served::sign_one(net.identity(), part, version, lie.fingerprint());
                let change = Change { version, weights: lie.fingerprint(), body: OutputBody::Whole(lie) };
                if forges { News::Changed(Box::new((change, signature))) } else { News::Unchanged }
            };
            relay.client.net().serve(move |_, FollowRelay(held)| {
                std::future::ready(Some(Bundle(held.0.iter().map(&news_of).collect())))
            });
        }
        forest.assert_it_keeps_up(&bed, 12).await;
        let left = ["forged", "late"].map(|fault| counter(forest.trainer(), "trunk_relays_left", fault));
        assert!(left.iter().all(|&count| count > 0), "{left:?}");
    });
}

/// So answers a relay whose own downlink is flooded.
#[test]
fn relays_that_have_fallen_behind_are_left_and_nothing_is_pulled() {
    hivemesh_testbed::run(24, |bed| async move {
        let forest = Forest::grow(&bed).await;
        let pulls = counter(forest.trainer(), "requests", "Pull");
        for relay in forest.relays() {
            relay.client.net().serve(|_, FollowRelay(held)| {
                std::future::ready(Some(Bundle(vec![News::Lacking; held.0.len()])))
            });
        }
        forest.assert_it_keeps_up(&bed, 5).await;
        assert_eq!(counter(forest.trainer(), "requests", "Pull"), pulls);
        assert!(counter(forest.trainer(), "trunk_relays_left", "lacking") > 8);
    });
}

/// Every relay gets the true news of one shard from its owner, and answers with what `lie` makes of that. The trainer keeps
/// up. Returns how many relays it has left as forgers.
fn forgers_left(seed: u64, lie: fn(&Held, News) -> Vec<News>) -> u64 {
    hivemesh_testbed::run(seed, |bed| async move {
        let forest = Forest::grow(&bed).await;
        for relay in forest.relays() {
            let client = relay.client.clone();
            relay.client.net().serve(move |_, FollowRelay(held)| {
                let client = client.clone();
                async move {
                    let request = FollowOwner { held: Held(held.0[..1].into()), offer: None };
                    let (owner, deadline) = (client.owner(held.0[0].0)?, client.world().now() + seconds(2));
                    let truth = client.net().call(owner, &request, deadline).await.ok().flatten();
                    Some(Bundle(lie(&held, truth.and_then(|mut it| it.0.pop()).unwrap_or(News::Unchanged))))
                }
            });
        }
        forest.assert_it_keeps_up(&bed, 12).await;
        counter(forest.trainer(), "trunk_relays_left", "forged")
    })
}

#[test]
fn a_relay_that_sends_other_weights_under_the_owners_true_signature_is_left() {
    let forged = forgers_left(25, |held, mut truth| {
        if let News::Changed(signed) = &mut truth {
            signed.0.body = OutputBody::Whole(false_weights(held.0[0].0));
        }
        vec![truth]
    });
    assert!(forged > 8, "it has left {forged}");
}

/// No signature of such a version can be checked, just as if the shard had had an heir.
#[test]
fn a_relay_that_forges_versions_of_an_epoch_to_come_is_left() {
    let forged = forgers_left(26, |held, _| {
        let forge = |&(part, held): &(PartId, Version)| {
            let (lie, version) = (false_weights(part), Version { epoch: held.epoch + 1, ..held });
            let change = Change { version, weights: lie.fingerprint(), body: OutputBody::Whole(lie) };
            News::Changed(Box::new((change, Signature::default())))
        };
        held.0.iter().map(forge).collect()
    });
    assert!(forged > 8, "it has left {forged}");
}

#[test]
fn a_follower_goes_on_with_a_shards_heir() {
    hivemesh_testbed::run(23, |bed| async move {
        let (swarm, part) = (Swarm::start(&bed, wide_spec(), HOSTS, 2).await, largest_shard(&wide_spec()));
        let (owner, heir, member) =
            (&swarm.members[part.0 as usize % HOSTS], &swarm.members[HOSTS], &swarm.members[HOSTS + 1]);
        let _trainer = start_trainer(member);
        bed.sleep(seconds(10)).await;
        let saved = owner.state(part).await;
        bed.sleep(seconds(5)).await;
        owner.host.evict(part);
        heir.own(part, epoch(2, saved.version.step), Some(saved.clone())).await;
        bed.sleep(seconds(25)).await;

        let (pulls, reached) = (counter(member, "requests", "Pull"), heir.state(part).await.version);
        bed.sleep(seconds(8)).await;
        assert!(reached.step > saved.version.step && copy_of(member, member, part).await.0 > reached);
        assert_eq!(counter(member, "requests", "Pull"), pulls);
    });
}
