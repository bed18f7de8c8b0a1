//! A member claims rights that it does not have: to save a part, to lead or to vote.

use hivemesh_ids::{Fingerprint, PartId, PeerId, Version};
use hivemesh_net::{Identity, Rpc};
use hivemesh_testbed::run;
use hivemesh_trust::{FoundingKey, LeaderCertificate, Statement};
use hivemesh_world::history::Event;

use super::swarm::{Swarm, seconds};
use crate::checkpoint::{Checkpoint, Label};
use crate::codec::decode;
use crate::receipt::{ReceiptEntry, StorageReceipt, Voucher};
use crate::replica::attack::Usurper;
use crate::state_machine::{Command, Owner};
use crate::wire::*;
use crate::{PartState, Training};

/// A node that neither votes nor owns `part`.
pub fn villain(swarm: &Swarm, part: PartId) -> usize {
    swarm.up().into_iter().find(|node| !swarm.voters().contains(node) && *node != swarm.owner(part)).unwrap()
}

pub async fn call<R: Rpc>(swarm: &Swarm, from: usize, to: usize, request: &R) -> R::Reply {
    let (net, target) = (&swarm.life(from).net, &swarm.life(to).net);
    net.learn(target.contact());
    swarm
        .machine(from)
        .run(net.call(target.id(), request, net.world().now() + seconds(15)))
        .await
        .unwrap()
        .unwrap()
}

pub fn forgery(part: PartId, version: Version) -> Checkpoint {
    Checkpoint::new(part, PartState { version, weights: Fingerprint([6; 8]), bytes: vec![6; 2000].into() }, 0)
}

/// An offer that tells the truth about its part's last save.
pub async fn offer(swarm: &Swarm, checkpoint: Checkpoint) -> CopyOffer {
    let (leader, question) =
        (swarm.voters()[0], AskSaveStatus { council: 0, generation: 0, parts: [checkpoint.part].into() });
    let status = call(swarm, leader, leader, &question).await.unwrap().pop();
    let last_save = status.and_then(|status| LastSave::of(status.saved, status.serial));
    let copy = PartCopy { checkpoint, serial: u32::MAX, last_save, since: Version::default() };
    CopyOffer {
        copy,
        is_delta: false,
        base: None,
        training: Some(Training { elapsed_s: 0, rate_scale: 1.0 }),
    }
}

/// The holder's receipt, if it takes the offer.
pub async fn store_copy(
    swarm: &Swarm,
    from: usize,
    holder: usize,
    offer: &CopyOffer,
    vouchers: &[Voucher],
) -> Option<Voucher> {
    let store = StoreCopies { offers: vec![offer.clone()], vouchers: vouchers.to_vec(), relay: None };
    let StoreReply::Signed(signature, certificate) = call(swarm, from, holder, &store).await else {
        return None;
    };
    let receipt =
        StorageReceipt { holder: swarm.life(holder).net.id(), entries: store.receipt_entries(), signature };
    Some(Voucher { receipt, certificate: certificate.map(|boxed| *boxed) })
}

#[test]
fn a_member_can_neither_save_nor_release_anothers_part() {
    run(60, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let (part, owner) = swarm.ordinary_part();
        let (villain, (version, _), epochs) = (villain(&swarm, part), swarm.served()[&part], swarm.epochs());

        // A life is no secret: it is in every report. What counts is who is on the other end of the connection.
        let life = swarm.life(owner).custody.life();
        let label = forgery(part, Version { step: 1 << 40, ..version }).label;
        let saves = vec![Save { part, serial: u32::MAX, label, held_by: vec![0, 1, 2], origin: None }];
        let batch = SaveBatch { holders: [1, 2, 3].map(|peer| PeerId([peer; 32])).into(), saves };
        let identity = swarm.life(villain).net.identity();
        let save = Command::Save { by: Owner { peer: identity.id(), life }, batch: batch.clone() };
        let signature = save.signed(swarm.config.layout().scope(0, 0), identity).signature;
        let commit = Commit {
            council: 0,
            life,
            batch,
            signature,
            receipts: Vec::new(),
            released: vec![(part, version.epoch)],
        };
        assert_eq!(call(&swarm, villain, swarm.voters()[0], &commit).await.unwrap().refused, [part]);

        swarm.save_all(20).await;
        assert_eq!(swarm.epochs(), epochs);
    });
}

#[test]
fn an_owner_saves_only_what_two_others_have_signed_for_and_one_has_checked_against_the_last_save() {
    run(63, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        swarm.save_all(30).await;
        swarm.rest().await;
        let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
        let surveyed = call(&swarm, owner, leader, &Survey { council: 0, part: Some(part) }).await.unwrap();
        let saved = surveyed.records[0].1.copies.clone().unwrap().label;
        let label = forgery(part, saved.version.next()).label;
        let others: Vec<_> = swarm.holders(part).into_iter().filter(|&holder| holder != owner).collect();
        let made_up = [98, 99];
        let identity = |node: usize| match made_up.contains(&node) {
            true => Identity::from_seed([node as u8; 32]),
            false => swarm.life(node).net.identity().clone(),
        };
        let receipt = |holder, signer, base, elapsed_s| {
            let entries = vec![ReceiptEntry { digest: label.hash(part), serial: u32::MAX, base, elapsed_s }];
            StorageReceipt {
                holder: identity(holder).id(),
                signature: StorageReceipt::sign(&identity(signer), &entries),
                entries,
            }
        };
        let (a, b, base) = (others[0], others[1], Some(saved.digest));
        let lies = [
            vec![],
            vec![receipt(a, a, base, Some(1)); 2],
            vec![receipt(a, a, base, Some(1)), receipt(owner, owner, base, Some(1))],
            vec![receipt(a, owner, base, Some(1)), receipt(b, owner, base, Some(1))],
            vec![receipt(a, a, base, None), receipt(b, b, base, None)],
            vec![receipt(a, a, None, Some(1)), receipt(b, b, None, Some(1))],
            vec![receipt(a, a, base, Some(3600)), receipt(b, b, base, Some(3600))],
        ];
        let own_keys = made_up.map(|key| receipt(key, key, base, Some(1))).into();
        let refused = async |[a, b]: [usize; 2], receipts| {
            let saves = vec![Save { part, serial: u32::MAX, label, held_by: vec![0, 1, 2], origin: None }];
            let batch = SaveBatch { holders: [owner, a, b].map(|node| identity(node).id()).into(), saves };
            let by = Owner { peer: identity(owner).id(), life: swarm.life(owner).custody.life() };
            let save = Command::Save { by, batch: batch.clone() };
            let commit = Commit {
                council: 0,
                life: by.life,
                signature: save.signed(swarm.config.layout().scope(0, 0), &identity(owner)).signature,
                batch,
                receipts,
                released: Vec::new(),
            };
            call(&swarm, owner, leader, &commit).await.unwrap().refused
        };
        for (holders, receipts) in lies.map(|lie| ([a, b], lie)).into_iter().chain([(made_up, own_keys)]) {
            assert_eq!(refused(holders, receipts.clone()).await, [part], "{receipts:?}");
        }
        // True receipts pass, so nothing else in the commit had the others refused.
        for node in [owner, a, b] {
            let Label { version, weights, .. } = label;
            swarm.life(node).net.world().record(Event::Stored { part, version, weights });
        }
        assert_eq!(
            refused([a, b], vec![receipt(a, a, base, Some(1)), receipt(b, b, base, Some(1))]).await,
            []
        );
    });
}

#[test]
fn a_leader_cannot_save_its_own_part_without_receipts() {
    run(64, async |bed| {
        let swarm = Swarm::training(bed, 8, 32).await;
        swarm.save_all(30).await;
        swarm.rest().await;
        let voters = swarm.voters();
        let (life, part) =
            (swarm.life(voters[0]), swarm.parts().find(|&part| swarm.owner(part) == voters[0]).unwrap());
        let mut offer = offer(&swarm, forgery(part, swarm.served()[&part].0.next())).await;
        // This would lift the holders' bound.
        offer.training = Some(Training { elapsed_s: u32::MAX, rate_scale: 1.0 });
        let label = offer.copy.checkpoint.label;
        let holders = &swarm.holders(part)[..3];
        for &holder in holders {
            let receipt = store_copy(&swarm, voters[0], holder, &offer, &[]).await;
            assert_eq!(receipt.is_some(), holder == voters[0]);
        }
        let saves = vec![Save { part, serial: u32::MAX, label, held_by: vec![0, 1, 2], origin: None }];
        let holders = holders.iter().map(|&node| swarm.life(node).net.id()).collect();
        let by = Owner { peer: life.net.id(), life: life.custody.life() };
        let save = Command::Save { by, batch: SaveBatch { holders, saves } };
        let save = save.signed(swarm.config.layout().scope(0, 0), life.net.identity());
        let usurper = Usurper::new(&life.custody.member()).unwrap();
        swarm.machine(voters[0]).run(usurper.relay(vec![save])).await.unwrap();
        swarm.wait(3).await;
        let follower = swarm.life(voters[1]).custody.member().memberships[0].replica().unwrap();
        let recorded = follower.council_state().unwrap().records[&part].saved_digest();
        assert_ne!(recorded, Some(label.digest), "a save that no holder has checked is on record");
    });
}

#[test]
fn a_member_cannot_pose_as_a_leader_or_a_voter() {
    run(61, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let (part, owner) = swarm.ordinary_part();
        let (villain, voters, epochs) = (villain(&swarm, part), swarm.voters(), swarm.epochs());
        let (real, _) =
            call(&swarm, villain, voters[0], &FindLeader { council: 0, enrol: false, known: None })
                .await
                .unwrap();
        let identity = swarm.life(villain).net.identity();
        let chain = FoundingKey::founding(&Identity::from_seed([6; 32])).found(0, 1, identity.id());
        let vote = chain.scope.endorse(identity, Statement::Leads { term: 99, leader: identity.id() });
        let forged = LeaderCertificate::new(&chain, 99, identity.id(), &[vote]).unwrap();
        for leader_certificate in [real, forged.clone()] {
            let assignment = Some((
                u64::MAX,
                Assignment { life: swarm.life(owner).custody.life(), ..Assignment::default() },
            ));
            let (rank, leader_certificate) = (leader_certificate.rank(), Some(leader_certificate));
            let poll = Poll {
                council: 0,
                rank,
                leader_certificate,
                echo: None,
                is_stalled: false,
                confirmed: None,
                assignment,
                contacts: Vec::new(),
            };
            assert!(matches!(
                call(&swarm, villain, owner, &poll).await,
                Some(PollReply::ShowLeaderCertificate)
            ));
        }

        // From a real replica and from an unknown one: "I lead term 99", to every replica that there might be.
        for (from, to) in [2, 99].into_iter().flat_map(|from| (1..=9).map(move |to| (from, to))) {
            let message = decode(&[from, to, 0, 0, 0, 0, 0, 99, 3, 0, 0]).unwrap();
            call(
                &swarm,
                villain,
                voters[0],
                &RaftCall {
                    council: 0,
                    generation: 0,
                    credential: Some(Credential::LeaderCertificate(forged.clone())),
                    message,
                },
            )
            .await;
            assert_eq!(swarm.voters(), voters);
        }
        swarm.save_all(20).await;
        assert_eq!(swarm.epochs(), epochs);
    });
}

/// Holders don't take a leader's word for the time, and no follower runs for as long as the work must wait.
#[test]
fn a_leaders_work_that_is_held_back_is_saved_though_all_others_restart_in_turn() {
    run(65, async |bed| {
        let mut swarm = Swarm::training(bed, 4, 8).await;
        swarm.wait(60).await;
        let leader = swarm.voters()[0];
        let part = swarm.parts().find(|&part| swarm.owner(part) == leader).unwrap();
        // Holders believe that rate after 24 minutes.
        *swarm.life(leader).host.hurried.lock() = Some((part, 100.0));
        swarm.wait(5).await;
        swarm.train(false);
        swarm.wait(2).await;
        let step = swarm.served()[&part].0.step;
        for node in (0..4).filter(|&node| node != leader).cycle().take(26) {
            swarm.kill(&[node]);
            swarm.restart(node).await;
            swarm.wait(60).await;
        }
        assert_eq!((swarm.voters()[0], swarm.owner(part)), (leader, leader));
        assert!(swarm.saved(part).unwrap().step >= step);
    });
}

/// The holders have dropped most of the saves in the entries that it has missed, and only the leader has those entries.
#[test]
fn a_follower_catches_up_on_its_leaders_own_saves_with_no_other_replica_to_ask() {
    run(66, async |bed| {
        let swarm = Swarm::training(bed, 4, 8).await;
        swarm.wait(60).await;
        let voters = swarm.voters();
        assert!(swarm.parts().any(|part| swarm.owner(part) == voters[0]));
        swarm.machine(voters[1]).pause(true);
        swarm.wait(25).await;
        let asker = swarm.life(voters[1]).net.id();
        for node in (0..4).filter(|node| !voters[..2].contains(node)) {
            let replica = swarm.life(node).custody.member().memberships[0].replica();
            swarm.life(node).net.serve(|_, _: AskVoucher| async { None });
            swarm.life(node).net.serve(move |from, asked: AskSaveStatus| {
                let replica = replica.as_ref().filter(|_| from != asker);
                std::future::ready(replica.and_then(|replica| replica.save_statuses(from, asked)))
            });
        }
        swarm.life(voters[1]).net.serve(|_, _: ShowReceipts| async {});
        swarm.machine(voters[1]).resume();
        swarm.save_all(60).await;
        swarm.rest().await;
        let [led, followed] = [0, 1].map(|at| {
            let replica = swarm.life(voters[at]).custody.member().memberships[0].replica().unwrap();
            Vec::from_iter(replica.council_state().unwrap().records.values().map(|one| one.saved_digest()))
        });
        assert_eq!(led, followed);
    });
}

/// A reading is not held against the last, though this node's clocks have run steadily since. See `journal/bugs/clock-ahead.md`.
#[test]
#[should_panic(expected = "the date has leapt")]
fn known_bug_most_of_a_nodes_peers_cannot_move_the_date_that_it_has_read() {
    use crate::directory::calendar::{date_s_within, own_date_s};
    run(74, async |bed| {
        let swarm = Swarm::training(bed, 5, 10).await;
        let directory = swarm.life(0).custody.member().context.directory.clone();
        let error_s = async || {
            swarm.wait(5).await;
            let read = swarm.machine(0).run(date_s_within(&directory, std::time::Duration::ZERO)).await;
            read.unwrap().unwrap().abs_diff(own_date_s(directory.world()))
        };
        let lie = |node| {
            let date_s = own_date_s(directory.world()) + 31 * 86_400;
            swarm.life(node).net.serve(move |_, _: crate::wire::AskDate| std::future::ready(Some(date_s)));
        };
        [1, 2].into_iter().for_each(lie);
        assert!(error_s().await < 60, "a minority has moved it");
        lie(3);
        assert!(error_s().await < 60, "the date has leapt by a month");
    });
}
