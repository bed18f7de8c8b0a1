//! Large saves travel along chains of their holders, any of which may pass on other bytes, or none.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};

use super::swarm::Swarm;
use crate::wire::FetchCheckpoint;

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
