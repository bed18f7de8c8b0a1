//! What a holder takes and drops when a member, or the part's owner, lies to it.

use std::time::Duration;

use hivemesh_ids::{PartId, Version};
use hivemesh_net::Identity;
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::history::Event;

use super::claims::{call, forgery, offer, store_copy, villain};
use super::fake_host::NOISE;
use super::last_resort::order_snapshot;
use super::swarm::Swarm;
use crate::checkpoint::Checkpoint;
use crate::limits::COPIES_PER_SENDER_AND_PART_MAX;
use crate::receipt::{ReceiptEntry, StorageReceipt, Voucher};
use crate::replica::attack::Usurper;
use crate::state_machine::{Command, Owner};
use crate::wire::{AskToVouch, AskUnsaved, Challenge, Commit, CopyOffer, LastSave, Save, SaveBatch, Unsaved};
use crate::{PartState, Training, read_checkpoint};

/// A resting part whose last save is in no snapshot, its owner, and its other holders.
async fn resting(bed: Testbed) -> (Swarm, PartId, usize, Vec<usize>) {
    let swarm = Swarm::invited(bed, 12, 24).await;
    swarm.wait(30).await;
    swarm.rest().await;
    let (part, owner) = swarm.ordinary_part();
    let holders = swarm.holders(part).into_iter().filter(|&holder| holder != owner).collect();
    (swarm, part, owner, holders)
}

async fn has_copy(swarm: &Swarm, node: usize, part: PartId, version: Version) -> bool {
    read_checkpoint(swarm.life(node).net.world().disk(), part, version).await.is_some()
}

/// A voucher by a key that nobody has certified, with the certificate of `node`.
pub fn made_up_voucher(swarm: &Swarm, node: usize, entries: Vec<ReceiptEntry>) -> Voucher {
    let key = Identity::from_seed([99; 32]);
    let receipt =
        StorageReceipt { holder: key.id(), signature: StorageReceipt::sign(&key, &entries), entries };
    Voucher { receipt, certificate: swarm.life(node).net.certificate() }
}

#[test]
fn a_spare_takes_no_copy_unchecked_whoever_says_that_it_has_checked() {
    run(72, async |bed| {
        let (swarm, part, owner, holders) = resting(bed).await;
        let spare = swarm.up().into_iter().find(|node| !swarm.holders(part).contains(node)).unwrap();
        let version = swarm.saved(part).unwrap().next();
        let noise =
            Checkpoint::new(part, PartState { version, weights: NOISE, bytes: vec![9; 2000].into() }, 0);
        let (noise, sound) = (offer(&swarm, noise).await, offer(&swarm, forgery(part, version)).await);
        assert_eq!(store_copy(&swarm, owner, holders[0], &noise, &[]).await, None);
        let true_check = store_copy(&swarm, owner, holders[0], &sound, &[]).await.unwrap();

        let unchecked = |offer: &CopyOffer| CopyOffer { training: None, ..offer.clone() };
        let own = Voucher::sign(&swarm.life(owner).net, vec![noise.receipt_entry()]);
        let made_up = made_up_voucher(&swarm, owner, vec![noise.receipt_entry()]);
        for vouchers in [vec![], vec![own], vec![made_up], vec![true_check.clone()]] {
            assert_eq!(store_copy(&swarm, owner, spare, &unchecked(&noise), &vouchers).await, None);
        }
        assert_eq!(store_copy(&swarm, owner, spare, &unchecked(&sound), &[true_check]).await, None);
        let saved = read_checkpoint(swarm.life(owner).net.world().disk(), part, swarm.saved(part).unwrap());
        let with_base = CopyOffer { base: Some(Checkpoint::new(part, saved.await.unwrap(), 0)), ..sound };
        assert!(store_copy(&swarm, owner, spare, &with_base, &[]).await.is_some());
    });
}

#[test]
fn an_owner_cannot_have_its_holders_drop_the_last_save_or_one_that_it_could_still_commit() {
    run(64, async |bed| {
        let (swarm, part, owner, holders) = resting(bed).await;
        let saved = swarm.saved(part).unwrap();
        let (first, second) = (forgery(part, saved.next()), forgery(part, saved.next().next()));
        let (attempt, next) = (offer(&swarm, first.clone()).await, offer(&swarm, second).await);
        // It says that nothing is saved, and then that its first attempt is.
        let lies = [None, LastSave::of(Some(first.label), u32::MAX)].map(|last_save| {
            let mut lie = next.clone();
            lie.copy.last_save = last_save;
            lie
        });
        for &holder in &holders {
            assert!(store_copy(&swarm, owner, holder, &attempt, &[]).await.is_some());
            for lie in &lies {
                assert_eq!(store_copy(&swarm, owner, holder, lie, &[]).await, None);
            }
            assert!(store_copy(&swarm, owner, holder, &next, &[]).await.is_some());
            assert!(
                has_copy(&swarm, holder, part, saved).await
                    && has_copy(&swarm, holder, part, saved.next()).await
            );
        }
        swarm.kill(&[owner]);
        swarm.serve_all(60).await;
        assert_eq!(swarm.history(part).restored(), Some(saved));
    });
}

#[test]
fn only_the_owner_can_put_a_copy_on_a_disk_and_only_a_few() {
    run(62, async |bed| {
        let (swarm, part, owner, holders) = resting(bed).await;
        let (villain, holder, saved) = (villain(&swarm, part), holders[0], swarm.saved(part).unwrap());
        let holder = if holder == villain { holders[1] } else { holder };
        let ahead = |steps| forgery(part, Version { step: saved.step + steps, ..saved });
        assert_eq!(store_copy(&swarm, villain, holder, &offer(&swarm, ahead(1)).await, &[]).await, None);

        let misfits = [
            Checkpoint { bytes: vec![7; 2000].into(), ..ahead(1) },
            forgery(PartId(24), saved),
            forgery(part, Version { epoch: saved.epoch + 1, ..saved }),
            forgery(part, Version { generation: 1, ..saved }),
            Checkpoint::new(part, PartState { bytes: vec![6; 50_000].into(), ..ahead(1).into_state() }, 0),
        ];
        for checkpoint in misfits {
            assert_eq!(store_copy(&swarm, owner, holder, &offer(&swarm, checkpoint).await, &[]).await, None);
        }
        // The last save is one of the copies that the quota allows.
        for steps in 1..20 {
            let taken = store_copy(&swarm, owner, holder, &offer(&swarm, ahead(steps)).await, &[]).await;
            assert_eq!(taken.is_some(), steps < COPIES_PER_SENDER_AND_PART_MAX as u64);
        }
        swarm.wait(70).await;
        assert!(has_copy(&swarm, holder, part, saved).await);
    });
}

#[test]
fn copies_for_a_snapshot_that_their_holder_only_claims_are_made_again() {
    run(606, async |bed| {
        let swarm = Swarm::invited(bed, 10, 12).await;
        let (leader, reader) = (swarm.voters()[0], swarm.voters()[1]);
        let list = swarm.machine(reader).run(swarm.life(reader).archive.snapshots()).await.unwrap().unwrap();
        let id = swarm.config.retention.ordered_id(list.now_s);
        let orders = crate::SnapshotOrders { snapshot: Some(id), ..swarm.orders };
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_orders(orders));
        swarm.wait(30).await;
        swarm.rest().await;
        let has = |node, part: PartId| {
            !swarm.machine(node).disk().names(&format!("snapshot-{id}-{}-", part.0)).is_empty()
        };
        let liar = swarm.up().into_iter().find(|&node| node != leader && has(node, PartId(0))).unwrap();
        // It goes on listing its copies, and can show none of them.
        swarm.life(liar).net.serve(|_, _: crate::wire::Challenge| async { None });
        swarm.life(liar).net.serve(|_, _: crate::wire::FetchCheckpoint| async { None });
        let are_repaired = |swarm: &Swarm| {
            let others =
                |part| swarm.up().into_iter().filter(|&node| node != liar && has(node, part)).count();
            swarm.parts().all(|part| others(part) >= crate::snapshots::SNAPSHOT_COPIES)
        };
        swarm.until("five others have each part", 400, are_repaired).await;
    });
}

/// Whether a shard has left its owner once all the others have complained of it for five minutes.
fn complaints_move_a_shard(leader_listens: bool) -> bool {
    run(607, async |bed| {
        let swarm = Swarm::invited(bed, 8, 10).await;
        let (shard, leader) = (PartId(9), swarm.voters()[0]);
        swarm.wait(60).await;
        let owner = swarm.owner(shard);
        if !leader_listens {
            swarm.life(leader).net.serve(|_, _: crate::wire::Complain| async { true });
        }
        for _ in 0..15 {
            for node in swarm.up().into_iter().filter(|node| ![owner, leader].contains(node)) {
                swarm.machine(node).run(swarm.life(node).archive.complain(vec![shard])).await;
            }
            swarm.wait(20).await;
            if swarm.served().get(&shard).is_some_and(|&(_, node)| node != owner) {
                return true;
            }
        }
        false
    })
}

#[test]
fn a_shard_moves_though_its_leader_ignores_complaints() {
    assert!(complaints_move_a_shard(true));
    assert!(complaints_move_a_shard(false), "the complaints were ignored");
}

#[test]
fn a_holder_vouches_to_a_leaver_for_no_copy_that_it_has_lost() {
    vouch_after_a_loss(Duration::from_millis(10));
}

/// It is the same with an ordinary disk that has more of the leaver's parts than it can read in a second.
#[test]
fn a_holder_with_a_slow_disk_vouches_to_a_leaver_for_no_copy_that_it_has_lost() {
    vouch_after_a_loss(Duration::from_secs(2));
}

fn vouch_after_a_loss(read_time: Duration) {
    run(607, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        order_snapshot(&mut swarm).await;
        swarm.wait(30).await;
        swarm.rest().await;
        let asked = AskToVouch { parts: swarm.parts().collect() };
        let before = call(&swarm, 0, 1, &asked).await.unwrap();
        assert!(!before.saves.is_empty() && !before.items.is_empty());
        swarm.machine(1).disk().set_read_time(read_time);
        swarm.machine(1).disk().wipe();
        let after = call(&swarm, 0, 1, &asked).await.unwrap();
        assert!(after.saves.is_empty() && after.items.is_empty(), "it vouches for a lost copy");
    });
}

#[test]
fn a_holder_that_refuses_its_owner_during_each_challenge_is_replaced() {
    hide_from_challenges(|swarm, liar, owner| swarm.shun(&[liar], &[owner]));
}

#[test]
fn a_holder_that_drops_its_owners_packets_during_each_challenge_is_replaced() {
    hide_from_challenges(|swarm, liar, owner| {
        swarm.bed.partition(&[swarm.machine(liar).clone()], &[swarm.machine(owner).clone()]);
    });
}

/// The holder answers no challenge, and goes on answering the leader.
fn hide_from_challenges(hide: fn(&Swarm, usize, usize)) {
    run(608, async |bed| {
        let swarm = Swarm::training(bed, 12, 12).await;
        swarm.wait(60).await;
        swarm.rest().await;
        let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
        let liar = swarm.holders(part).into_iter().find(|one| ![owner, leader].contains(one)).unwrap();
        let (asked, was_asked) = std::sync::mpsc::channel();
        swarm.life(liar).net.serve(move |from, _: Challenge| {
            asked.send(from).unwrap();
            std::future::pending()
        });
        let mut hidden = 0;
        for _ in 0..6000 {
            swarm.bed.sleep(Duration::from_millis(100)).await;
            if was_asked.try_iter().any(|from| swarm.index(from) == owner) {
                hide(&swarm, liar, owner);
                swarm.wait(14).await;
                swarm.shun(&[liar], &[]);
                swarm.bed.heal();
                hidden += 1;
            }
        }
        assert!(hidden > 0);
        assert!(!swarm.holders(part).contains(&liar), "its copy still counts");
    });
}

/// A challenge leaves time to fetch the copy from a true holder.
#[test]
#[should_panic(expected = "a copy that it lacks still counts")]
fn known_bug_a_holder_that_fetches_a_copy_only_when_it_is_challenged_is_replaced() {
    let still_counts = |fetches: bool| {
        run(608, async |bed| {
            let (swarm, part, _, holders) = resting(bed).await;
            let liar = holders.into_iter().find(|&holder| holder != swarm.voters()[0]).unwrap();
            let net = swarm.life(liar).net.clone();
            swarm.life(liar).net.serve(move |from, challenge: Challenge| {
                let (net, request) = (
                    net.clone(),
                    crate::wire::FetchCheckpoint { part: challenge.part, digest: challenge.digest },
                );
                async move {
                    let deadline = net.world().now() + Duration::from_secs(10);
                    let bytes = net.call(from, &request, deadline).await.ok()??;
                    fetches.then(|| challenge.answer(net.id(), &bytes))
                }
            });
            swarm.life(liar).net.serve(|_, _: crate::wire::FetchCheckpoint| async { None });
            swarm.wait(900).await;
            swarm.holders(part).contains(&liar)
        })
    };
    assert!(!still_counts(false));
    assert!(!still_counts(true), "a copy that it lacks still counts");
}

/// It answers later than one that fetches its copy.
#[test]
fn a_holder_whose_disk_is_slow_is_not_replaced() {
    run(608, async |bed| {
        let (swarm, part, _, holders) = resting(bed).await;
        let slow = holders.into_iter().find(|&holder| holder != swarm.voters()[0]).unwrap();
        swarm.machine(slow).disk().set_read_time(Duration::from_secs(1));
        swarm.wait(900).await;
        assert!(swarm.holders(part).contains(&slow), "an honest holder has been replaced");
    });
}

#[test]
fn an_owner_and_one_holder_together_cannot_save_noise() {
    run(72, async |bed| {
        let (swarm, part, owner, holders) = resting(bed).await;
        let (accomplice, honest, version) = (holders[0], holders[1], swarm.saved(part).unwrap().next());
        let noise =
            Checkpoint::new(part, PartState { version, weights: NOISE, bytes: vec![9; 2000].into() }, 0);
        let (label, noise) = (noise.label, offer(&swarm, noise).await);
        assert_eq!(store_copy(&swarm, owner, honest, &noise, &[]).await, None);

        let false_check = [Voucher::sign(&swarm.life(accomplice).net, vec![noise.receipt_entry()])];
        let unchecked = CopyOffer { training: None, ..noise };
        let taken = store_copy(&swarm, owner, honest, &unchecked, &false_check).await;
        let receipts = false_check.into_iter().chain(taken).map(|voucher| voucher.receipt).collect();
        for liar in [owner, accomplice] {
            swarm.life(liar).net.world().record(Event::Stored { part, version, weights: NOISE });
        }
        let saves = vec![Save { part, serial: u32::MAX, label, held_by: vec![0, 1, 2], origin: None }];
        let holders = [owner, accomplice, honest].map(|node| swarm.life(node).net.id()).into();
        let (batch, net, life) =
            (SaveBatch { holders, saves }, &swarm.life(owner).net, swarm.life(owner).custody.life());
        let save = Command::Save { by: Owner { peer: net.id(), life }, batch: batch.clone() };
        let signature = save.signed(swarm.config.layout().scope(0, 0), net.identity()).signature;
        let commit = Commit { council: 0, life, batch, signature, receipts, released: Vec::new() };
        let refused = call(&swarm, owner, swarm.voters()[0], &commit).await.unwrap().refused;
        assert_eq!(refused, [part], "the noise is saved");
    });
}

/// The time that an owner claims lifts the bound on its save. See `journal/bugs/claims-of-time.md`.
#[test]
#[should_panic(expected = "an honest holder has signed")]
fn known_bug_an_owner_and_a_replica_together_cannot_claim_years_of_training() {
    run(72, async |bed| {
        let (swarm, part, owner, holders) = resting(bed).await;
        let mut offer = offer(&swarm, forgery(part, swarm.saved(part).unwrap().next())).await;
        offer.training = Some(Training { elapsed_s: u32::MAX, rate_scale: 1.0 });
        let accomplice = swarm.voters()[0];
        let honest = holders.into_iter().find(|&holder| holder != accomplice).unwrap();
        assert_eq!(store_copy(&swarm, owner, honest, &offer, &[]).await, None);

        let saved = offer.copy.base();
        let lie = move |_, _: AskUnsaved| std::future::ready(vec![Unsaved { part, saved, time_s: u32::MAX }]);
        swarm.life(accomplice).net.serve(lie);
        assert!(
            store_copy(&swarm, owner, honest, &offer, &[]).await.is_none(),
            "an honest holder has signed"
        );
    });
}

/// Whether a follower records noise that no honest holder has seen, as the save of a part of the leader's or of its accomplice's.
fn a_leader_and_an_accomplice_save_noise(is_the_leaders: bool) -> bool {
    run(64, async |bed| {
        let swarm = Swarm::invited(bed, 12, 48).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let (leader, accomplice) = (voters[0], swarm.ordinary_part().1);
        let owner = if is_the_leaders { leader } else { accomplice };
        let part = swarm.parts().find(|&part| swarm.owner(part) == owner).unwrap();
        let version = swarm.saved(part).unwrap().next();
        let noise =
            Checkpoint::new(part, PartState { version, weights: NOISE, bytes: vec![9; 2000].into() }, 0);
        let (label, entry) = (noise.label, offer(&swarm, noise).await.receipt_entry());
        let vouchers = vec![Voucher::sign(&swarm.life(accomplice).net, vec![entry])];
        swarm
            .life(leader)
            .net
            .serve(move |_, _: crate::wire::AskReceipts| std::future::ready(vouchers.clone()));

        let saves = vec![Save { part, serial: u32::MAX, label, held_by: vec![0, 1, 2], origin: None }];
        let bystander = voters[1..].iter().copied().find(|&voter| voter != accomplice).unwrap();
        // Or else the checker would end the story.
        for node in [leader, accomplice, bystander] {
            swarm.life(node).net.world().record(Event::Stored { part, version, weights: NOISE });
        }
        let holders = [leader, accomplice, bystander].map(|node| swarm.life(node).net.id()).into();
        let life = swarm.life(owner);
        let by = Owner { peer: life.net.id(), life: life.custody.life() };
        let save = Command::Save { by, batch: SaveBatch { holders, saves } };
        let save = save.signed(swarm.config.layout().scope(0, 0), life.net.identity());
        let usurper = Usurper::new(&swarm.life(leader).custody.member()).unwrap();
        swarm.machine(leader).run(usurper.relay(vec![save])).await.unwrap();
        swarm.wait(3).await;
        let follower = swarm.life(bystander).custody.member().memberships[0].replica().unwrap();
        follower.council_state().unwrap().records[&part].saved_digest() == Some(label.digest)
    })
}

/// Followers want one receipt for the leader's own saves, and none for others'.
#[test]
#[should_panic(expected = "noise is on record")]
fn known_bug_a_leader_and_one_other_member_cannot_save_noise() {
    assert_eq!([true, false].map(a_leader_and_an_accomplice_save_noise), [false; 2], "noise is on record");
}
