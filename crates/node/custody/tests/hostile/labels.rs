//! An owner shows its holders one label and its council another.

use hivemesh_testbed::run;

use super::claims::{call, forgery, offer, store_copy};
use super::swarm::Swarm;
use crate::checkpoint::Label;
use crate::state_machine::{Command, Owner};
use crate::wire::{CheckSaves, Commit, Opinion, Save, SaveBatch, SaveToCheck, Survey};

#[test]
fn an_owner_cannot_record_a_label_that_no_copy_bears() {
    run(70, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        swarm.save_all(30).await;
        swarm.rest().await;
        let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
        let surveyed = call(&swarm, owner, leader, &Survey { council: 0, part: Some(part) }).await.unwrap();
        let saved = surveyed.records[0].1.copies.clone().unwrap().label;

        // The holders are sent a checkpoint that passes every check, and sign for it.
        let offer = offer(&swarm, forgery(part, saved.version.next())).await;
        let (label, holders, mut receipts) = (offer.copy.checkpoint.label, swarm.holders(part), Vec::new());
        for &holder in &holders {
            let receipt = store_copy(&swarm, owner, holder, &offer, &[]).await.unwrap().receipt;
            receipts.extend((holder != owner && receipts.len() < 2).then_some(receipt));
        }

        // The digest covers the whole label, so nobody could load this save.
        let (label, held_by) = (Label { rollback: 1, ..label }, (0..holders.len() as u16).collect());
        let saves = vec![Save { part, serial: u32::MAX, label, held_by, origin: None }];
        let batch =
            SaveBatch { holders: holders.iter().map(|&node| swarm.life(node).net.id()).collect(), saves };
        let (identity, life) = (swarm.life(owner).net.identity(), swarm.life(owner).custody.life());
        let save = Command::Save { by: Owner { peer: identity.id(), life }, batch: batch.clone() };
        let signature = save.signed(swarm.config.layout().scope(0, 0), identity).signature;
        let commit = Commit { council: 0, life, batch, receipts, signature, released: Vec::new() };
        call(&swarm, owner, leader, &commit).await;

        swarm.kill(&[owner]);
        swarm.serve_all(300).await;
        assert_eq!(swarm.history(part).restored(), Some(saved.version));
    });
}

/// An honest repair can be refused too. If its owner took it for recorded, it would name the wrong serial as its last
/// save from then on, and holders would refuse every later checkpoint.
#[test]
fn a_repair_that_is_refused_is_not_called_recorded_though_it_has_the_saved_label() {
    run(74, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        swarm.rest().await;
        let ((part, owner), leader) = (swarm.ordinary_part(), swarm.voters()[0]);
        let surveyed = call(&swarm, owner, leader, &Survey { council: 0, part: Some(part) }).await.unwrap();
        let copies = surveyed.records[0].1.copies.clone().unwrap();

        let held_by = (0..copies.holders.len() as u16).collect();
        let saves = vec![Save { part, serial: u32::MAX, label: copies.label, held_by, origin: None }];
        let batch = SaveBatch { holders: copies.holders, saves };
        let (identity, life) = (swarm.life(owner).net.identity(), swarm.life(owner).custody.life());
        let save = Command::Save { by: Owner { peer: identity.id(), life }, batch: batch.clone() };
        let signature = save.signed(swarm.config.layout().scope(0, 0), identity).signature;
        let commit =
            Commit { council: 0, life, batch, receipts: Vec::new(), signature, released: Vec::new() };
        assert_eq!(call(&swarm, owner, leader, &commit).await.unwrap().refused, [part]);

        // Nor would a follower second a leader that lied about it.
        for (serial, opinion) in [(0, Opinion::Agrees), (u32::MAX, Opinion::Doubts)] {
            let reached = (copies.label.version.epoch, serial);
            let saves = vec![SaveToCheck { part, digest: Some(copies.label.digest), reached, version: None }];
            let question = CheckSaves { council: 0, generation: 0, saves };
            assert_eq!(call(&swarm, owner, swarm.voters()[1], &question).await, opinion);
        }
    });
}
