//! Large saves travel along chains of their holders, any of which may pass on other bytes, or none.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::join_all;
use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::{Testbed, run};

use super::claims::{call, forgery, offer};
use super::swarm::{Swarm, seconds};
use crate::wire::{AskSaveStatus, FetchCheckpoint, Relay, StoreCopies, StoreReply};

const EXPERTS: u32 = 32;
const EXPERT_BYTES: usize = 1_100_000;
const DELTA_BYTES: usize = 300_000;
const OWNER: usize = 5;

fn experts() -> impl Iterator<Item = PartId> {
    (0..EXPERTS).map(PartId)
}

/// Six members, of which one has all the parts. They have just begun to train.
async fn with_one_host(bed: Testbed) -> Swarm {
    let mut swarm = Swarm::new(bed, EXPERTS + 2);
    (swarm.config.checkpoint_bytes, swarm.config.retention.tiers) = ((EXPERT_BYTES, 2000), Vec::new());
    swarm.config.parts_max = Some(0);
    swarm.grow(OWNER).await;
    swarm.config.parts_max = None;
    swarm.grow(1).await;
    for node in swarm.up() {
        swarm.machine(node).set_mbps(10.0, 10.0);
        swarm.life(node).host.makes_deltas.store(true, Relaxed);
        swarm.life(node).host.delta_padding.store(DELTA_BYTES, Relaxed);
    }
    swarm.serve_all(90).await;
    // The links' tests and first ratings are over by then, and with them the changes of partners.
    swarm.wait(80).await;
    swarm.train(true);
    swarm
}

/// The same once every expert is saved, with the three other holders.
async fn saved_once(bed: Testbed) -> (Swarm, Vec<usize>) {
    let swarm = with_one_host(bed).await;
    swarm.save_all(85).await;
    let mut holders = swarm.holders(PartId(0));
    holders.retain(|&holder| holder != OWNER);
    assert_all_are_on(&swarm, &holders);
    assert_eq!(holders.len(), 3);
    (swarm, holders)
}

fn assert_all_are_on(swarm: &Swarm, holders: &[usize]) {
    for (part, has) in experts().map(|part| (part, swarm.holders(part))) {
        assert!(holders.iter().all(|holder| has.contains(holder)), "{part:?} is on {has:?}, not {holders:?}");
    }
}

fn saves(swarm: &Swarm) -> usize {
    experts().map(|part| swarm.history(part).saves.len()).sum()
}

/// What each member sends for each save, in deltas, until every expert has been saved again.
async fn deltas_sent(swarm: &Swarm, limit_s: u64) -> Vec<f64> {
    let sent = || swarm.nodes.iter().map(|node| node.machine.sent_bytes());
    let (before, saves_before) = (Vec::from_iter(sent()), saves(swarm));
    swarm.save_all(limit_s).await;
    let delta_bytes = ((saves(swarm) - saves_before) * DELTA_BYTES) as f64;
    sent().zip(before).map(|(now, before)| (now - before) as f64 / delta_bytes).collect()
}

#[test]
fn a_hosts_large_parts_are_saved_one_after_another_from_the_start() {
    run(5, async |bed| {
        let (swarm, mut before) = (with_one_host(bed).await, 0);
        for period in 0..7 {
            swarm.wait(20).await;
            let new = saves(&swarm) - std::mem::replace(&mut before, saves(&swarm));
            assert!((3..=16).contains(&new), "{new} experts were saved in period {period}");
            assert!(swarm.life(OWNER).custody.status().unsaved_age_s < 85.0);
        }
    });
}

#[test]
fn an_owner_uploads_each_delta_once_and_its_holders_share_the_rest() {
    run(1, async |bed| {
        let (swarm, holders) = saved_once(bed).await;
        let sent = deltas_sent(&swarm, 85).await;
        assert_all_are_on(&swarm, &holders);
        assert!(sent[OWNER] < 1.4, "{sent:?}");
        assert!(holders.iter().all(|&holder| (0.4..1.0).contains(&sent[holder])), "{sent:?}");
    });
}

#[test]
fn chains_go_on_past_a_dead_holder_and_its_successor_fetches_the_bases_from_the_others() {
    run(2, async |bed| {
        let (swarm, mut holders) = saved_once(bed).await;
        let leader = swarm.voters()[0];
        let dead = holders.remove(usize::from(holders[0] == leader));
        swarm.kill(&[dead]);
        let sent = deltas_sent(&swarm, 120).await;
        assert_all_are_on(&swarm, &holders);
        assert!(experts().filter(|&part| swarm.live_copies(part) == 4).count() >= 20);
        // The owner sends it the deltas, but no base, which is as large as four of them.
        assert!(sent[OWNER] < 3.0, "{sent:?}");
    });
}

/// One holder answers so whenever it is asked for a delta. The same four keep the copies, and nobody is accused.
fn costs_no_copy<F: Future<Output = Option<Bytes>> + Send + 'static>(answer: fn() -> F) {
    run(3, async |bed| {
        let ((swarm, holders), asked) = (saved_once(bed).await, Arc::new(AtomicUsize::new(0)));
        let counted = asked.clone();
        swarm.life(holders[0]).net.serve(move |_, _: FetchCheckpoint| {
            counted.fetch_add(1, Relaxed);
            answer()
        });
        for _ in 0..2 {
            swarm.save_all(180).await;
            assert_all_are_on(&swarm, &holders);
        }
        assert!(asked.load(Relaxed) >= 10, "it was hardly asked");
        let accusations =
            swarm.up().into_iter().flat_map(|node| swarm.life(node).net.world().take_suspicions());
        assert_eq!(Vec::from_iter(accusations.map(|one| one.evidence)), [""; 0]);
    });
}

#[test]
fn a_holder_that_passes_on_forged_deltas_costs_no_copy() {
    costs_no_copy(|| std::future::ready(Some(vec![9; DELTA_BYTES].into())));
}

#[test]
fn a_holder_that_passes_no_delta_on_costs_no_copy() {
    costs_no_copy(std::future::pending);
}

#[test]
fn a_holder_that_passes_on_deltas_of_the_wrong_length_costs_no_copy() {
    costs_no_copy(|| std::future::ready(Some(Bytes::new())));
    costs_no_copy(|| std::future::ready(Some(vec![0; EXPERT_BYTES].into())));
}

/// One holder answers so whenever it is offered a copy, in all of the owner's lanes. The round of saves in which it begins
/// may be as late as in `costs_no_copy`, but not the next. Three other members really have each save.
fn is_replaced_in_every_lane<F: Future<Output = StoreReply> + Send + 'static>(answer: fn() -> F) {
    run(4, async |bed| {
        let (swarm, holders) = saved_once(bed).await;
        let liar = holders.into_iter().find(|&holder| holder != swarm.voters()[0]).unwrap();
        swarm.life(liar).net.serve(move |_, _: StoreCopies| answer());
        swarm.save_all(180).await;
        swarm.save_all(85).await;
        swarm.train(false);
        swarm.wait(120).await;
        for (part, holders) in experts().map(|part| (part, swarm.holders(part))) {
            assert!(!holders.contains(&liar) && holders.len() >= 3, "{part:?} is on {holders:?}");
            let question = AskSaveStatus { council: 0, generation: 0, parts: [part].into() };
            let label = call(&swarm, OWNER, swarm.voters()[0], &question).await.unwrap()[0].saved.unwrap();
            for holder in holders {
                let fetch = FetchCheckpoint { part, digest: label.digest };
                assert!(call(&swarm, holder, holder, &fetch).await.is_some(), "{holder} lacks {part:?}");
            }
        }
    });
}

#[test]
fn a_holder_whose_receipts_are_false_is_replaced_in_every_lane() {
    is_replaced_in_every_lane(|| std::future::ready(StoreReply::Signed(Default::default(), None)));
}

#[test]
fn a_holder_that_always_asks_for_the_base_is_replaced_in_every_lane() {
    is_replaced_in_every_lane(|| std::future::ready(StoreReply::NeedsBase));
}

#[test]
fn a_holder_that_answers_no_offer_is_replaced_in_every_lane() {
    is_replaced_in_every_lane(std::future::pending);
}

/// They don't wait for the repair of all the other parts.
#[test]
fn saves_that_travel_along_chains_turn_to_a_spare_when_two_of_their_holders_die() {
    run(38, async |bed| {
        let (swarm, mut holders) = saved_once(bed).await;
        holders.sort_by_key(|&holder| holder == swarm.voters()[0]);
        let mut batch = Vec::new();
        while batch.len() < 2 {
            swarm.life(OWNER).host.checkpointed.lock().clear();
            swarm.wait(1).await;
            let taken = swarm.life(OWNER).host.checkpointed.lock().clone();
            batch.retain(|&(part, saved)| swarm.saved(part) == saved);
            batch.extend(experts().filter(|part| taken.contains(part)).map(|part| (part, swarm.saved(part))));
        }
        swarm.kill(&holders[..2]);
        let are_saved = |swarm: &Swarm| batch.iter().all(|&(part, saved)| swarm.saved(part) > saved);
        swarm.until("the batch is saved", 20, are_saved).await;
    });
}

/// A resting swarm, an owner and a holder of one part, and a request that the holder would take. It names the part's last save.
async fn with_a_request(bed: Testbed) -> (Swarm, [usize; 2], StoreCopies, Relay) {
    let swarm = Swarm::training(bed, 6, 8).await;
    swarm.rest().await;
    let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
    let holder = swarm.holders(part).into_iter().find(|&holder| holder != owner).unwrap();
    let question = AskSaveStatus { council: 0, generation: 0, parts: [part].into() };
    let label = call(&swarm, leader, leader, &question).await.unwrap()[0].saved.unwrap();
    let offers = vec![offer(&swarm, forgery(part, Version { step: 1000, ..label.version })).await];
    let relay = Relay { label, bytes: 0, source: None, is_passed_on: true, base: None, contacts: Vec::new() };
    (swarm, [owner, holder], StoreCopies { offers, ..StoreCopies::default() }, relay)
}

#[test]
fn an_owner_cannot_have_a_holder_serve_other_bytes_in_place_of_the_last_save() {
    run(6, async |bed| {
        let (swarm, [owner, holder], request, relay) = with_a_request(bed).await;
        let fetch =
            FetchCheckpoint { part: request.offers[0].copy.checkpoint.part, digest: relay.label.digest };
        let saved = call(&swarm, owner, holder, &fetch).await.unwrap();
        let reply = call(&swarm, owner, holder, &StoreCopies { relay: Some(relay), ..request }).await;
        assert!(matches!(reply, StoreReply::Signed(..)));
        assert!(call(&swarm, owner, holder, &fetch).await == Some(saved));
    });
}

#[test]
fn an_owner_that_calls_its_deltas_empty_has_only_a_few_fetched_at_once() {
    run(7, async |bed| {
        let (swarm, [owner, holder], request, relay) = with_a_request(bed).await;
        let (net, asked) = (&swarm.life(owner).net, Arc::new(AtomicUsize::new(0)));
        let counted = asked.clone();
        net.serve(move |_, _: FetchCheckpoint| {
            counted.fetch_add(1, Relaxed);
            std::future::pending()
        });
        let request = StoreCopies { relay: Some(Relay { source: Some(net.id()), ..relay }), ..request };
        let (holder, deadline) = (swarm.life(holder).net.id(), net.world().now() + seconds(10));
        swarm.machine(owner).run(join_all((0..200).map(|_| net.call(holder, &request, deadline)))).await;
        assert!((1..=24).contains(&asked.load(Relaxed)), "{asked:?} were fetched");
    });
}
