//! Keeping trainers' copies of a large trunk: deltas, failovers, newcomers and absent owners.

mod pushes;
mod trees;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hivemesh_client::{CachedShard, Gradient, Payload, ShardPull, Ticket};
use hivemesh_custody::{PartHost, PartState};
use hivemesh_ids::{PartId, Version};
use hivemesh_model::{ModelSpec, Quantized, ShardGradient};
use hivemesh_protocol::calls::{ForwardOutput, ForwardReply, OutputBody};
use hivemesh_protocol::provenance::{Served, ShardProof};
use hivemesh_protocol::trunk::{AskProof, Borrow};
use hivemesh_testbed::{Links, Testbed};
use hivemesh_train::{Activity, SavedParts, TrainConfig, Trainer};
use hivemesh_trust::FoundingKey;

use crate::harness::*;
use crate::training::{TEXT, start_trainer};

const HOSTS: usize = 6;

fn wide_spec() -> ModelSpec {
    ModelSpec { width: 512, heads: 4, head_width: 32, ..small_spec() }
}

fn trunk_bytes_sent(members: &[Member]) -> u64 {
    members.iter().map(|member| member.client.world().meter().readings().counter("bytes_sent", "trunk")).sum()
}

fn largest_shard(spec: &ModelSpec) -> PartId {
    spec.shard_parts().max_by_key(|&part| spec.shard_len(part)).unwrap()
}

/// Returns how many seconds that took.
async fn until_training(bed: &Testbed, trainer: &Trainer) -> f64 {
    for tenths in 0..1200 {
        if trainer.status().activity == Activity::Training {
            return f64::from(tenths) / 10.0;
        }
        bed.sleep(seconds(1) / 10).await;
    }
    panic!("after two minutes it is {:?}", trainer.status().activity);
}

/// One trainer teaches every shard something, and then pauses.
async fn train_briefly(bed: &Testbed, member: &Member) -> Trainer {
    let trainer = start_trainer(member);
    bed.sleep(seconds(15)).await;
    trainer.set_running(false);
    bed.sleep(seconds(10)).await;
    trainer
}

#[test]
fn a_large_trunk_is_followed_through_its_deltas() {
    hivemesh_testbed::run(5, |bed| async move {
        let swarm = Swarm::start(&bed, wide_spec(), HOSTS, 1).await;
        let trainer = start_trainer(&swarm.members[HOSTS]);
        bed.sleep(seconds(90)).await;

        let (status, pulled) = (trainer.status(), trunk_bytes_sent(&swarm.members[..HOSTS]));
        let whole = status.steps * wide_spec().trunk_params() as u64;
        assert!(status.bits_per_token.unwrap() < 3.0, "{status:?}");
        assert!(pulled * 2 < whole, "{pulled} bytes were pulled, and whole weights would take {whole}");
        let calls = swarm.members[HOSTS].client.world().meter().readings();
        assert_eq!(
            calls.counter("calls", "invalid"),
            0,
            "some deltas didn't give the weights that were named"
        );
    });
}

#[test]
fn an_untrained_trunk_is_confirmed_hundreds_of_shards_at_a_time() {
    hivemesh_testbed::run(6, |bed| async move {
        let spec = ModelSpec { shard_params: Some(512), ..wide_spec() };
        assert!(spec.shards() > 1000);
        let swarm = Swarm::start(&bed, spec, HOSTS, 1).await;
        let trainer = start_trainer(&swarm.members[HOSTS]);
        let took_s = until_training(&bed, &trainer).await;
        assert!(took_s < 9.0, "it took {took_s} s");
    });
}

#[test]
fn a_large_trunk_that_nobody_has_trained_yet_is_not_sent() {
    hivemesh_testbed::run(6, |bed| async move {
        let spec = ModelSpec { width: 1024, heads: 8, head_width: 64, ..small_spec() };
        let swarm = Swarm::start(&bed, spec.clone(), HOSTS, 1).await;
        until_training(&bed, &start_trainer(&swarm.members[HOSTS])).await;
        bed.sleep(seconds(1)).await;
        let pulled = trunk_bytes_sent(&swarm.members[..HOSTS]);
        assert!(pulled * 4 < spec.trunk_params() as u64, "{pulled} bytes for {}", spec.trunk_params());
    });
}

#[test]
fn a_failover_costs_the_heir_about_the_same_with_ten_times_the_trainers() {
    let whole_shards_sent = |trainers: usize| {
        hivemesh_testbed::run(7, |bed| async move {
            let (spec, part) = (wide_spec(), largest_shard(&wide_spec()));
            let swarm = Swarm::start(&bed, spec.clone(), HOSTS, 2 + trainers).await;
            let (owner, heir) = (&swarm.members[part.0 as usize % HOSTS], &swarm.members[HOSTS..][..1]);
            let _trainer = train_briefly(&bed, &swarm.members[HOSTS + 1]).await;
            let saved = owner.state(part).await;
            let _trainer = train_briefly(&bed, &swarm.members[HOSTS + 1]).await;

            // Paused trainers keep their copies too, and cost this test no arithmetic.
            let followers: Vec<_> = swarm.members[HOSTS + 2..].iter().map(start_trainer).collect();
            followers.iter().for_each(|trainer| trainer.set_running(false));
            bed.sleep(seconds(40)).await;

            owner.host.evict(part);
            heir[0].own(part, epoch(2, saved.version.step), Some(saved)).await;
            bed.sleep(seconds(45)).await;
            let sent = trunk_bytes_sent(heir) as f64 / spec.shard_len(part) as f64;

            let (asker, named) = (&swarm.members[0], heir[0].state(part).await);
            for follower in &swarm.members[HOSTS + 2..] {
                let (net, borrow) = (asker.client.net(), Borrow { part, at_least: named.version });
                let lent = asker
                    .run(net.call(follower.client.net().id(), &borrow, net.world().now() + seconds(10)))
                    .await;
                assert_eq!(lent.unwrap().map(|(_, weights)| weights.fingerprint()), Some(named.weights));
            }
            sent
        })
    };
    let (few, many) = (whole_shards_sent(6), whole_shards_sent(60));
    assert!(many < 2.5 * few && many < 20.0, "{few} with 6 trainers, and {many} with 60");
}

#[test]
fn a_newcomer_trains_on_borrowed_shards_while_their_owner_is_away() {
    hivemesh_testbed::run(8, |bed| async move {
        let swarm = Swarm::start(&bed, wide_spec(), HOSTS, 2).await;
        let _trainer = train_briefly(&bed, &swarm.members[HOSTS]).await;
        swarm.members[2].machine.kill();
        bed.sleep(seconds(40)).await;

        let newcomer = start_trainer(&swarm.members[HOSTS + 1]);
        until_training(&bed, &newcomer).await;
        bed.sleep(seconds(10)).await;
        assert!(newcomer.status().steps > 0);
    });
}

#[test]
fn a_newcomer_soon_finds_the_few_peers_that_have_an_absent_owners_shards() {
    hivemesh_testbed::run(10, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), 18, 3).await;
        let _trainers =
            (train_briefly(&bed, &swarm.members[18]).await, train_briefly(&bed, &swarm.members[19]).await);
        swarm.members[1..5].iter().for_each(|member| member.machine.kill());
        bed.sleep(seconds(40)).await;

        let took_s = until_training(&bed, &start_trainer(&swarm.members[20])).await;
        assert!(took_s < 30.0, "{took_s} s");
    });
}

#[test]
fn a_slow_owner_does_not_hold_a_newcomer_up() {
    hivemesh_testbed::run(9, |bed| async move {
        let spec = ModelSpec { width: 1024, heads: 12, head_width: 64, ..small_spec() };
        let swarm = Swarm::start(&bed, spec.clone(), HOSTS, 1).await;
        let others: Vec<_> = swarm.members[..HOSTS].iter().map(start_trainer).collect();
        bed.sleep(seconds(10)).await;
        others.iter().for_each(|trainer| trainer.set_running(false));
        bed.sleep(seconds(10)).await;
        // Every shard gets a new owner's log, so that the newcomer's initial weights are of no use.
        for part in spec.shard_parts() {
            let owner = &swarm.members[part.0 as usize % HOSTS];
            let state = owner.state(part).await;
            owner.own(part, epoch(2, state.version.step), Some(state)).await;
        }
        bed.sleep(seconds(60)).await;
        swarm.members[2].machine.set_mbps(1.0, 1.0);

        let newcomer = &swarm.members[HOSTS];
        newcomer.machine.set_mbps(10.0, 20.0);
        let took_s = until_training(&bed, &start_trainer(newcomer)).await;
        let link_needs_s = 8.0 * spec.trunk_params() as f64 / 20e6;
        assert!(
            link_needs_s < took_s && took_s < 15.0 + 1.5 * link_needs_s,
            "{took_s} s, and its link needs {link_needs_s}"
        );
    });
}

#[test]
fn a_trainer_that_came_before_the_owners_does_not_book_its_link_for_the_whole_trunk() {
    hivemesh_testbed::run(5, |bed| async move {
        let spec = ModelSpec {
            vocab: 32_768,
            shard_params: Some(1 << 15),
            vocabulary_shard_params: Some(1 << 15),
            ..wide_spec()
        };
        let swarm = Swarm::without_owners(&bed, spec, HOSTS + 1).await;
        let trainer = start_trainer(&swarm.members[HOSTS]);
        bed.sleep(seconds(30)).await;
        swarm.deal_parts(HOSTS).await;
        let took_s = until_training(&bed, &trainer).await;
        assert!(took_s < 25.0, "{took_s} s");
    });
}

#[test]
fn a_newcomer_does_not_lend_on_a_shard_that_its_owner_has_not_confirmed() {
    hivemesh_testbed::run(11, |bed| async move {
        let (spec, part) = (small_spec(), largest_shard(&small_spec()));
        let swarm = Swarm::start(&bed, spec, HOSTS, 2).await;
        let _trainer = train_briefly(&bed, &swarm.members[HOSTS]).await;
        swarm.members[part.0 as usize % HOSTS].machine.kill();
        bed.sleep(seconds(40)).await;

        let (asker, newcomer) = (&swarm.members[HOSTS], &swarm.members[HOSTS + 1]);
        let trainer = start_trainer(newcomer);
        until_training(&bed, &trainer).await;
        let (net, borrow) = (asker.client.net(), Borrow { part, at_least: Default::default() });
        let lent = asker.run(net.call(newcomer.client.net().id(), &borrow, net.world().now() + seconds(10)));
        assert!(lent.await.unwrap().is_none());
    });
}

#[test]
fn a_newcomer_trains_on_the_save_of_a_shard_whose_owner_is_away_and_not_on_a_lenders_word() {
    hivemesh_testbed::run(12, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 2).await;
        let _lender = train_briefly(&bed, &swarm.members[HOSTS]).await;
        // It has only its own word for its copies.
        let mut forgeries = BTreeMap::new();
        let lender = &swarm.members[HOSTS].client;
        for part in small_spec().shard_parts() {
            let (net, ask) = (lender.net(), AskProof(part));
            let proof =
                swarm.members[HOSTS].run(net.call(net.id(), &ask, net.world().now() + seconds(3))).await;
            let mut proof = proof.unwrap().unwrap();
            proof.served.host = net.id();
            forgeries.insert(part, proof);
        }
        lender.net().serve(move |_, AskProof(part)| std::future::ready(forgeries.get(&part).cloned()));
        let mut states = BTreeMap::new();
        for part in small_spec().shard_parts() {
            states.insert(part, swarm.members[part.0 as usize % HOSTS].state(part).await);
        }
        swarm.members[largest_shard(&small_spec()).0 as usize % HOSTS].machine.kill();
        bed.sleep(seconds(40)).await;

        let council_answers = Arc::new(AtomicBool::new(false));
        let answers = council_answers.clone();
        let saves = SavedParts(Arc::new(move |part| {
            let weights = small_spec().weights_in(part, Some(&states[&part].bytes)).unwrap();
            Box::pin(std::future::ready(answers.load(Relaxed).then_some((states[&part].version, weights))))
        }));
        let (client, text) = (swarm.members[HOSTS + 1].client.clone(), Arc::new(bytes::Bytes::from(TEXT)));
        let newcomer =
            Trainer::start_with(client, text, TrainConfig { step_tokens_max: Some(128) }, Some(saves));
        newcomer.set_running(true);
        bed.sleep(seconds(90)).await;
        assert_eq!(newcomer.status().steps, 0, "it has trained on a shard that nobody vouches for");
        council_answers.store(true, Relaxed);
        assert!(until_training(&bed, &newcomer).await < 15.0);
    });
}

/// Whether a newcomer trains within 90 s, while neither a shard's owner nor any save can be had. Each of `lenders` has
/// that shard's weights times its factor.
fn trains_on_loans(lenders: &'static [f32]) -> bool {
    trains_on_loans_of(small_spec(), lenders, usize::MAX)
}

/// The same, where a factor applies only to the first `count` weights.
fn trains_on_loans_of(spec: ModelSpec, lenders: &'static [f32], count: usize) -> bool {
    hivemesh_testbed::run(12, |bed| async move {
        let part = largest_shard(&spec);
        let swarm = Swarm::start(&bed, spec.clone(), HOSTS, lenders.len() + 1).await;
        let (owner, mut trainers) = (&swarm.members[part.0 as usize % HOSTS], Vec::new());
        let lenders = swarm.members[HOSTS + 1..].iter().zip(lenders);
        // The liars train too, and so have the owner's signature to show.
        trainers.extend(lenders.clone().map(|(one, _)| start_trainer(one)));
        bed.sleep(seconds(15)).await;
        let mut states = Vec::new();
        for part in spec.shard_parts().filter(|other| other.0 as usize % HOSTS == part.0 as usize % HOSTS) {
            states.push((part, owner.state(part).await));
        }
        owner.machine.kill();
        for (liar, factor) in lenders.filter(|&(_, &factor)| factor != 1.0) {
            let lies = BTreeMap::from_iter(states.iter().map(|(part, state)| {
                let weights = spec.weights_in(*part, Some(&state.bytes)).unwrap();
                let mut values = weights.dequantize(weights.width()).unwrap();
                let count = if *part == largest_shard(&spec) { count } else { 0 };
                values.iter_mut().take(count).for_each(|value| *value *= factor);
                (*part, (state.version, Arc::new(Quantized::new(&values, values.len(), weights.bits()))))
            }));
            liar.client.net().serve(move |_, ask: Borrow| std::future::ready(lies.get(&ask.part).cloned()));
        }
        bed.sleep(seconds(5)).await;
        trainers.iter().for_each(|trainer| trainer.set_running(false));
        bed.sleep(seconds(35)).await;

        let no_saves = SavedParts(Arc::new(|_| Box::pin(std::future::ready(None))));
        let (client, text) = (swarm.members[HOSTS].client.clone(), Arc::new(bytes::Bytes::from(TEXT)));
        let newcomer =
            Trainer::start_with(client, text, TrainConfig { step_tokens_max: Some(128) }, Some(no_saves));
        newcomer.set_running(true);
        bed.sleep(seconds(90)).await;
        newcomer.status().steps > 0
    })
}

#[test]
fn while_a_shards_holders_are_away_a_newcomer_trains_on_a_copy_that_its_owner_has_signed() {
    assert!(trains_on_loans(&[1.0, 1.0]));
    assert!(trains_on_loans(&[1.0, -1.0, 1.0]), "one liar keeps it from training");
    assert!(trains_on_loans(&[1.0, -1.0]), "one liar keeps it from training");
    assert!(!trains_on_loans(&[-1.0]), "it trains on false weights");
}

#[test]
fn a_lender_cannot_hide_a_few_enormous_weights_in_a_true_copy() {
    let spec = || ModelSpec { width: 128, ..small_spec() };
    assert!(trains_on_loans_of(spec(), &[1.0, 1.1], 8));
    assert!(!trains_on_loans_of(spec(), &[1.1, 1000.0], 8), "it trains on false weights");
}

#[test]
fn two_lenders_together_cannot_give_a_newcomer_a_false_shard() {
    assert!(!trains_on_loans(&[-1.0, -1.0]), "it trains on false weights");
}

/// The shard has had an heir since, which is away with all who have pulled from it.
#[test]
fn a_shards_earlier_owner_cannot_lend_a_newcomer_false_weights() {
    hivemesh_testbed::run(12, |bed| async move {
        let (spec, part) = (small_spec(), largest_shard(&small_spec()));
        let swarm = Swarm::start(&bed, spec.clone(), HOSTS, 3).await;
        let (heir, liar) = (&swarm.members[part.0 as usize % HOSTS], swarm.members[HOSTS + 1].client.net());
        let mut loans = BTreeMap::new();
        let trainer = train_briefly(&bed, &swarm.members[HOSTS + 2]).await;
        for part in spec.shard_parts().filter(|other| other.0 as usize % HOSTS == part.0 as usize % HOSTS) {
            let state = heir.state(part).await;
            let true_weights = spec.weights_in(part, Some(&state.bytes)).unwrap();
            heir.own(part, epoch(2, state.version.step), Some(state)).await;
            let (version, width) = (epoch(1, 99), true_weights.width());
            let weights = Quantized::new(&vec![9.0; width], width, true_weights.bits());
            let body = OutputBody::Deltas(Vec::new());
            let output = ForwardOutput { version, weights: weights.fingerprint(), ticket: 0, body };
            let reply = ForwardReply { results: vec![Ok(output)], notice: Default::default() };
            let served =
                Served::new(liar.id(), &[part], &reply, Served::sign(liar.identity(), &[part], &reply));
            let certificate = FoundingKey::founding(&organiser()).ownership_certificate(liar.id(), part, 1);
            loans.insert(part, (ShardProof { served, certificate }, (version, Arc::new(weights))));
        }
        drop(trainer);
        [heir, &swarm.members[HOSTS + 2]].iter().for_each(|member| member.machine.kill());
        let proofs = loans.clone();
        liar.serve(move |_, AskProof(part)| std::future::ready(proofs.get(&part).map(|one| one.0.clone())));
        liar.serve(move |_, ask: Borrow| std::future::ready(loans.get(&ask.part).map(|one| one.1.clone())));
        bed.sleep(seconds(40)).await;

        let no_saves = SavedParts(Arc::new(|_| Box::pin(std::future::ready(None))));
        let (client, text) = (swarm.members[HOSTS].client.clone(), Arc::new(bytes::Bytes::from(TEXT)));
        let newcomer =
            Trainer::start_with(client, text, TrainConfig { step_tokens_max: Some(128) }, Some(no_saves));
        newcomer.set_running(true);
        bed.sleep(seconds(90)).await;
        assert_eq!(newcomer.status().steps, 0, "it trains on false weights");
    });
}

#[test]
fn a_newcomer_trains_though_only_one_trainer_has_an_absent_shard() {
    assert!(trains_on_loans(&[1.0]), "it waits for the holders");
}

/// Its gradients would be false, and honest owners would accuse it.
#[test]
fn a_newcomer_doubts_a_first_answer_that_is_unlike_the_shards_save() {
    a_newcomer_doubts_a_shard_whose_save_has_negated(|_, _| true, 0);
}

/// As when its owner keeps sending this trainer old weights, and saves what the others teach it.
#[test]
fn a_trainer_doubts_a_shard_that_stands_still_while_its_saves_move_away() {
    hivemesh_testbed::run(14, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 1).await;
        swarm.members.iter().for_each(|member| member.host.set_rate_scale(0.0));
        let saves = SavedParts(Arc::new(|part| {
            let served = small_spec().weights_in(part, None).unwrap();
            let far = Quantized::new(&vec![9.0; served.width()], served.width(), served.bits());
            Box::pin(std::future::ready(Some((Version { generation: 0, epoch: 1, step: 500 }, far))))
        }));
        let (client, text) = (swarm.members[HOSTS].client.clone(), Arc::new(bytes::Bytes::from(TEXT)));
        let trainer =
            Trainer::start_with(client, text, TrainConfig { step_tokens_max: Some(128) }, Some(saves));
        trainer.set_running(true);
        until_training(&bed, &trainer).await;
        bed.sleep(seconds(90)).await;
        assert!(trainer.take_jumped_shard().is_some(), "it trains on weights that are unlike the save");
    });
}

fn is_in_a_seventh(part: PartId, at: usize) -> bool {
    part == largest_shard(&small_spec()) && at.is_multiple_of(7)
}

#[test]
fn a_newcomer_doubts_a_shard_of_which_a_seventh_is_false_under_the_version_of_its_save() {
    a_newcomer_doubts_a_shard_whose_save_has_negated(is_in_a_seventh, 0);
}

/// Honest steps between two saves can move a shard as far. See `journal/bugs/shard-owners.md`.
#[test]
#[should_panic(expected = "it trains on weights that are unlike the save")]
fn known_bug_a_newcomer_doubts_a_shard_of_which_a_seventh_is_false() {
    a_newcomer_doubts_a_shard_whose_save_has_negated(is_in_a_seventh, 10);
}

fn a_newcomer_doubts_a_shard_whose_save_has_negated(is_negated: fn(PartId, usize) -> bool, steps_ago: u64) {
    hivemesh_testbed::run(13, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 2).await;
        let _trainer = train_briefly(&bed, &swarm.members[HOSTS]).await;
        let mut saved = BTreeMap::new();
        for part in small_spec().shard_parts() {
            let state = swarm.members[part.0 as usize % HOSTS].state(part).await;
            let served = small_spec().weights_in(part, Some(&state.bytes)).unwrap();
            let values = served.dequantize_row(served.width()).unwrap();
            let opposite = Vec::from_iter(
                values
                    .iter()
                    .enumerate()
                    .map(|(at, &value)| if is_negated(part, at) { -value } else { value }),
            );
            let version = Version { step: state.version.step.saturating_sub(steps_ago), ..state.version };
            saved.insert(part, (version, Quantized::new(&opposite, served.width(), served.bits())));
        }
        let saves = SavedParts(Arc::new(move |part| Box::pin(std::future::ready(saved.get(&part).cloned()))));
        let (client, text) = (swarm.members[HOSTS + 1].client.clone(), Arc::new(bytes::Bytes::from(TEXT)));
        let newcomer =
            Trainer::start_with(client, text, TrainConfig { step_tokens_max: Some(128) }, Some(saves));
        newcomer.set_running(true);
        until_training(&bed, &newcomer).await;
        bed.sleep(seconds(30)).await;
        assert!(newcomer.take_jumped_shard().is_some(), "it trains on weights that are unlike the save");
    });
}

#[test]
fn a_loan_whose_weights_are_all_a_third_too_large_does_not_pass_for_the_true_one() {
    assert!(trains_on_loans(&[1.0, 1.33]) && !trains_on_loans(&[1.33, 1.33]), "it trains on false weights");
}

/// The versions that a shard publishes in 20 turnarounds of 4 s, with a push every quarter of a second.
fn versions_in_twenty_turnarounds(part: PartId) -> u64 {
    hivemesh_testbed::run(9, |bed| async move {
        bed.set_links(Links::steady(20.0));
        let swarm = Swarm::start(&bed, wide_spec(), HOSTS, 1).await;
        let (owner, caller) = (&swarm.members[part.0 as usize % HOSTS], &swarm.members[HOSTS]);
        let (client, mut held) = (&caller.client, None);
        let (mut tickets, mut pushed, mut states) = (VecDeque::new(), Vec::new(), Vec::new());
        let began = bed.now();
        for tick in 0..480 {
            bed.sleep((began + seconds(tick) / 4).saturating_sub(bed.now())).await;
            let pull = vec![ShardPull { part, held: held.take(), expected_bytes: 0 }];
            let answer =
                caller.run(async { client.pull_streamed(pull).all().await }).await.remove(0).unwrap();
            held = Some(CachedShard::new(answer.output.into()));
            tickets.push_back(answer.ticket);
            if tickets.len() > 16 {
                let ticket = tickets.pop_front().unwrap();
                let columns = wide_spec().shard_columns()[(part.0 - wide_spec().experts()) as usize];
                let factors = [ticket.len / columns, columns].map(|len| vec![0.1; len]);
                let payload = Payload::Shard(ShardGradient::low_rank([&factors[0], &factors[1]], 1, 1000));
                pushed.push(ticket.id);
                let push = vec![Gradient { ticket, payload }];
                caller.run(async { client.backward_quantized(push).all().await }).await.remove(0).unwrap();
            }
            states.push(owner.state(part).await);
        }

        let is_one_state =
            |pair: &[PartState]| pair[0].version != pair[1].version || pair[0].bytes == pair[1].bytes;
        assert!(states.windows(2).all(is_one_state), "a version had two checkpoints");
        bed.sleep(seconds(10)).await;
        assert!(pushed.iter().all(|&id| swarm.times_applied(id) == 1), "the last pushes are in no version");
        states[479].version.step - states[159].version.step
    })
}

#[test]
fn a_large_shard_publishes_once_in_a_turnaround_and_a_small_one_at_every_step() {
    let spec = wide_spec();
    let smallest = spec.shard_parts().min_by_key(|&part| spec.shard_len(part)).unwrap();
    let [large, small] = [largest_shard(&spec), smallest].map(versions_in_twenty_turnarounds);
    assert!((17..=23).contains(&large) && small >= 60, "{large} and {small} versions");
}

#[test]
fn a_handover_publishes_a_large_shard_before_its_version_is_due() {
    hivemesh_testbed::run(10, |bed| async move {
        let (swarm, part) = (Swarm::start(&bed, wide_spec(), HOSTS, 1).await, largest_shard(&wide_spec()));
        let (owner, caller) = (&swarm.members[part.0 as usize % HOSTS], &swarm.members[HOSTS]);
        let client = &caller.client;
        let mut tickets = Vec::new();
        for _ in 0..12 {
            tickets
                .push(caller.run(async { client.pull([part]).all().await }).await.remove(0).unwrap().ticket);
        }
        bed.sleep(seconds(60)).await;
        let push = async |ticket: Ticket| {
            let factors = [vec![0.1; ticket.len / 512], vec![0.1; 512]];
            let payload = Payload::Shard(ShardGradient::low_rank([&factors[0], &factors[1]], 1, 1000));
            let push = vec![Gradient { ticket, payload }];
            caller.run(async { client.backward_quantized(push).all().await }).await.remove(0).unwrap();
        };
        // These show a long turnaround, and the last comes just after a version.
        let last = tickets.pop().unwrap();
        for ticket in tickets {
            push(ticket).await;
        }
        bed.sleep(seconds(60)).await;
        let first = caller.run(async { client.pull([part]).all().await }).await.remove(0).unwrap().ticket;
        push(first).await;
        push(last.clone()).await;
        bed.sleep(seconds(10)).await;

        let before = owner.state(part).await;
        assert_eq!(swarm.times_applied(last.id), 0, "it has been published already");
        let frozen = owner.run(owner.host.freeze(part)).await.unwrap();
        assert_eq!((frozen.version, swarm.times_applied(last.id)), (before.version.next(), 1));
        assert_ne!(frozen.weights, before.weights);
    });
}
