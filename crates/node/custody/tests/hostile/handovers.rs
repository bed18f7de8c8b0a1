//! A group of large experts is handed over one at a time, and its heir or its old owner lies meanwhile.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use hivemesh_ids::PartId;
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::history::Event;
use hivemesh_world::{Attack, Attacks, Offence};

use super::fake_host::NOISE;
use super::swarm::{Swarm, seconds};
use crate::checkpoint::{Checkpoint, Label};
use crate::receipt::StorageReceipt;
use crate::wire::{FetchCheckpoint, StoreCopies, StoreReply};

const EXPERTS: u32 = 16;
const MEMBERS: usize = 8;

struct Handover {
    swarm: Swarm,
    owner: usize,
    heir: usize,
}

impl Handover {
    /// The first expert has just reached the heir, and any member but the old owner has room for the group.
    async fn begun(bed: Testbed, is_heir_a_holder: bool) -> Self {
        let mut swarm = Swarm::new(bed, EXPERTS);
        (swarm.config.shards_from, swarm.config.checkpoint_bytes) = (EXPERTS, (1_100_000, 0));
        (swarm.config.group_size, swarm.config.retention.tiers) = (EXPERTS, Vec::new());
        swarm.grow(MEMBERS).await;
        for node in 0..MEMBERS {
            swarm.machine(node).set_mbps(10.0, 10.0);
            swarm.life(node).host.makes_deltas.store(true, Relaxed);
            swarm.life(node).host.delta_padding.store(300_000, Relaxed);
        }
        swarm.serve_all(60).await;
        swarm.train(true);
        swarm.save_all(300).await;
        let (owner, holders, leader) = (swarm.owner(PartId(0)), swarm.holders(PartId(0)), swarm.voters()[0]);
        let fits =
            |node: &usize| ![owner, leader].contains(node) && holders.contains(node) == is_heir_a_holder;
        let heir = (0..MEMBERS).find(fits).unwrap();
        let others = || (0..MEMBERS).filter(|node| ![owner, heir].contains(node));
        others().for_each(|node| swarm.life(node).custody.set_parts_max(Some(0)));
        swarm.wait(5).await;
        swarm.life(owner).custody.set_parts_max(Some(0));
        swarm.until("an expert has moved", 120, |swarm| served_by(swarm, heir) > 0).await;
        assert!(served_by(&swarm, owner) >= 12, "most of the group has moved already");
        others().for_each(|node| swarm.life(node).custody.set_parts_max(None));
        Self { swarm, owner, heir }
    }

    /// Waits until the group is whole on another member and saved there. Returns the longest time for which an expert was closed.
    async fn end(&self) -> Duration {
        let (swarm, began, mut closed_s) = (&self.swarm, self.swarm.bed.now(), [0; EXPERTS as usize]);
        while !(0..MEMBERS).any(|node| node != self.owner && served_by(swarm, node) == EXPERTS as usize) {
            let served = swarm.served();
            assert!(swarm.bed.now() - began < seconds(1800), "the group is still moving: {served:?}");
            swarm
                .parts()
                .for_each(|part| closed_s[part.0 as usize] += u64::from(!served.contains_key(&part)));
            swarm.wait(1).await;
        }
        swarm.save_all(85).await;
        assert_eq!(swarm.losses(), 0);
        seconds(closed_s.into_iter().max().unwrap())
    }

    fn steps_dropped(&self) -> usize {
        self.swarm.parts().map(|part| self.swarm.history(part).steps_dropped()).sum()
    }

    fn accused(&self) -> Vec<(usize, Offence)> {
        let swarm = &self.swarm;
        let all = swarm.up().into_iter().flat_map(|node| swarm.life(node).net.world().take_suspicions());
        all.map(|one| (swarm.index(one.suspect), one.offence)).collect()
    }
}

fn served_by(swarm: &Swarm, node: usize) -> usize {
    swarm.served().values().filter(|&&(_, owner)| owner == node).count()
}

/// The group ends whole with every step, and nobody else is accused. Returns the longest time for which an expert was closed.
fn beside_a_false_heir(seed: u64, lie: fn(&Swarm, usize)) -> Duration {
    let closed = [true, false].map(|is_heir_a_holder| {
        run(seed, async |bed| {
            let handover = Handover::begun(bed, is_heir_a_holder).await;
            lie(&handover.swarm, handover.heir);
            let closed = handover.end().await;
            assert_eq!(handover.steps_dropped(), 0);
            assert!(handover.accused().iter().all(|&(suspect, _)| suspect == handover.heir));
            closed
        })
    });
    closed[0].max(closed[1])
}

/// As for an honest heir, in `stories/roles.rs`.
const CLOSED_MAX: Duration = Duration::from_secs(20);

/// It lies to the history too, whose judge would otherwise stop at its first receipt.
#[test]
fn an_heir_that_signs_for_copies_and_keeps_none_takes_no_save_with_it() {
    for is_heir_a_holder in [true, false] {
        run(1, async |bed| {
            let handover = Handover::begun(bed, is_heir_a_holder).await;
            let Handover { swarm, heir, .. } = &handover;
            let net = swarm.life(*heir).net.clone();
            swarm.life(*heir).net.serve(move |_, request: StoreCopies| {
                for offer in &request.offers {
                    let Checkpoint { part, label: Label { version, weights, .. }, .. } =
                        offer.copy.checkpoint;
                    net.world().record(Event::Stored { part, version, weights });
                }
                let signature = StorageReceipt::sign(net.identity(), &request.receipt_entries());
                std::future::ready(StoreReply::Signed(signature, None))
            });
            assert!(handover.end().await <= CLOSED_MAX);
            assert_eq!((served_by(swarm, *heir), handover.steps_dropped()), (EXPERTS as usize, 0));
            swarm.kill(&[*heir]);
            swarm.serve_all(60).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

fn answer_no_offer(swarm: &Swarm, heir: usize) {
    swarm.life(heir).net.serve(|_, _: StoreCopies| std::future::pending());
}

fn start_no_part(swarm: &Swarm, heir: usize) {
    *swarm.life(heir).host.install_time.lock() = seconds(10_000);
}

#[test]
fn an_heir_that_takes_no_more_copies_or_starts_no_more_experts_costs_no_step() {
    beside_a_false_heir(3, answer_no_offer);
    beside_a_false_heir(4, start_no_part);
}

/// An expert is frozen before its last delta is offered. See `journal/outside-check-of-rc5.md`.
#[test]
#[should_panic(expected = "an expert was closed for")]
fn known_bug_an_heir_that_answers_no_offer_of_a_copy_keeps_no_expert_closed() {
    let closed = beside_a_false_heir(3, answer_no_offer);
    assert!(closed <= CLOSED_MAX, "an expert was closed for {closed:?}");
}

/// It has 45 s to start one. But the rest are handed to it meanwhile, and the one that it runs draws them back afterwards.
#[test]
#[should_panic(expected = "an expert was closed for")]
fn known_bug_an_heir_that_starts_no_more_experts_loses_them_after_45_s() {
    let closed = beside_a_false_heir(4, start_no_part);
    assert!(closed <= seconds(45) + CLOSED_MAX, "an expert was closed for {closed:?}");
}

#[test]
fn an_old_owner_that_sends_false_checkpoints_misleads_no_heir() {
    run(5, async |bed| {
        let handover = Handover::begun(bed, false).await;
        let noise = Bytes::from(NOISE.0.repeat(1_100_000 / 8));
        let net = &handover.swarm.life(handover.owner).net;
        net.serve(move |_, _: FetchCheckpoint| std::future::ready(Some(noise.clone())));
        assert!(handover.end().await <= CLOSED_MAX);
        assert_eq!((handover.steps_dropped(), handover.accused()), (0, Vec::new()));
    });
}

/// The members would then name it, and its parts would fail over. Here it dies instead.
#[test]
fn an_old_owner_cannot_slip_noise_into_the_last_saves_of_a_handover() {
    run(6, async |bed| {
        let handover = Handover::begun(bed, true).await;
        let Handover { swarm, owner, .. } = &handover;
        swarm.life(*owner).net.world().set_attacks(Attacks::default().with(Attack::Wreck));
        swarm.wait(20).await;
        let kept = Vec::from_iter(swarm.life(*owner).custody.status().owned);
        let saves = || Vec::from_iter(kept.iter().map(|&part| swarm.saved(part)));
        let before = saves();
        swarm.wait(40).await;
        assert!(kept.len() >= 8 && saves() == before, "{before:?}, and then {:?}", saves());
        let accused = handover.accused();
        assert!(accused.len() >= 2 && accused.iter().all(|&one| one == (*owner, Offence::FalseSave)));
        swarm.kill(&[*owner]);
        handover.end().await;
    });
}
