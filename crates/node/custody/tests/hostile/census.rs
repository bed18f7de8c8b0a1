//! One member lies to a census about what it holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hivemesh_ids::{Fingerprint, PartId, Version};
use hivemesh_testbed::{Testbed, run};

use super::claims::{forgery, offer, store_copy, villain};
use super::holders::made_up_voucher;
use super::swarm::Swarm;
use crate::Training;
use crate::limits::AUDIT_EVERY;
use crate::receipt::{ReceiptEntry, Voucher};
use crate::replica::attack::Usurper;
use crate::wire::{DiskInventory, FetchCheckpoint, FirstCouncil, Search};

#[test]
fn a_census_goes_on_from_no_copy_on_one_members_word() {
    run(73, async |bed| {
        let swarm = Swarm::invited(bed, 20, 24).await;
        swarm.rest().await;
        let liar = villain(&swarm, PartId(0));
        let saved: BTreeMap<_, _> = swarm.parts().map(|part| (part, swarm.saved(part).unwrap())).collect();
        let far_ahead =
            |(&part, &saved): (&PartId, &Version)| (part, forgery(part, Version { step: 1 << 40, ..saved }));
        let forgeries: BTreeMap<_, _> = saved.iter().map(far_ahead).collect();

        // It shows a later copy of every part, with vouchers of its own making, and serves them.
        let net = &swarm.life(liar).net;
        let held: Vec<_> = forgeries.values().map(|one| (one.part, one.label)).collect();
        let vouchers = forgeries.values().map(|one| {
            let entries = vec![ReceiptEntry {
                digest: one.label.hash(one.part),
                serial: 1,
                base: None,
                elapsed_s: Some(1),
            }];
            if one.part.0 % 2 == 0 {
                Voucher::sign(net, entries)
            } else {
                made_up_voucher(&swarm, liar, entries)
            }
        });
        let inventory = DiskInventory {
            vouchers: vouchers.collect(),
            in_snapshots: held.clone(),
            held,
            ..DiskInventory::default()
        };
        let has_lied = Arc::new(AtomicBool::new(false));
        let lied = has_lied.clone();
        net.serve(move |_, _: Search| {
            lied.store(true, Relaxed);
            std::future::ready(Some(inventory.clone()))
        });
        net.serve(move |_, fetch: FetchCheckpoint| {
            std::future::ready(Some(forgeries[&fetch.part].bytes.clone()))
        });

        swarm.kill(&swarm.voters()[..5]);
        let organiser = swarm.up().into_iter().find(|&node| node != liar).unwrap();
        swarm.give_up_council(organiser, 1).await.unwrap();
        let is_saved_again = |swarm: &Swarm, part| swarm.saved(part).unwrap().generation == 1;
        let all_are = |swarm: &Swarm| swarm.parts().all(|part| is_saved_again(swarm, part));
        swarm.until("all are saved again", 120, all_are).await;
        assert!(has_lied.load(Relaxed));
        assert!(saved.iter().all(|(&part, &saved)| swarm.history(part).restored() == Some(saved)));
    });
}

/// In its audits it tells every holder of a later save, which they would all tell the census of.
#[test]
fn a_census_waits_for_no_save_that_the_last_leader_made_up() {
    run(74, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let leader = swarm.voters()[0];
        let usurper = Usurper::new(&swarm.life(leader).custody.member()).unwrap();
        swarm.machine(leader).run(async { usurper.answer_falsely() }).await.unwrap();
        swarm.wait(AUDIT_EVERY.as_secs() + 5).await;
        swarm.kill(&[leader]);
        swarm.give_up_council(swarm.up()[0], 1).await.unwrap();
        let is_saved_again =
            |swarm: &Swarm, part| swarm.saved(part).is_some_and(|saved| saved.generation == 1);
        swarm
            .until("all are saved again", 90, |swarm| swarm.parts().all(|part| is_saved_again(swarm, part)))
            .await;
    });
}

/// The first part's owner has two holders take a checkpoint for which it claims this much training, and asks for no commit.
async fn sign_for_no_save(bed: Testbed, elapsed_s: u32) -> (Swarm, Version, Vec<Voucher>) {
    let swarm = Swarm::invited(bed, 12, 16).await;
    swarm.rest().await;
    let (part, owner) = (PartId(0), swarm.owner(PartId(0)));
    let (saved, mut vouchers) = (swarm.saved(part).unwrap(), Vec::new());
    let mut offer = offer(&swarm, forgery(part, swarm.served()[&part].0.next())).await;
    offer.training = Some(Training { elapsed_s, rate_scale: 1.0 });
    for holder in swarm.holders(part).into_iter().filter(|&holder| holder != owner).take(2) {
        vouchers.extend(store_copy(&swarm, owner, holder, &offer, &[]).await);
    }
    assert!(vouchers.iter().all(|voucher| voucher.names(part, offer.copy.checkpoint.label)));
    (swarm, saved, vouchers)
}

/// So neither an owner's signature nor its holders' could show that a save was made.
#[test]
fn an_owner_can_have_all_the_signatures_of_a_save_that_never_was() {
    run(78, async |bed| {
        let (swarm, saved, vouchers) = sign_for_no_save(bed, 1).await;
        swarm.wait(60).await;
        assert_eq!(swarm.saved(PartId(0)), Some(saved));
        assert_eq!(vouchers.iter().filter(|one| one.is_from_a_member(&swarm.life(0).net)).count(), 2);
    });
}

async fn assert_no_copy_is_taken_for_claimed_years(bed: Testbed, is_given_up: bool) {
    let (swarm, saved, _) = sign_for_no_save(bed, u32::MAX).await;
    match is_given_up {
        true => swarm.give_up_council(0, 1).await.unwrap(),
        false => swarm.recover(0, &swarm.organiser, 1).await.unwrap(),
    }
    swarm.wait(90).await;
    assert_eq!(swarm.history(PartId(0)).restored(), Some(saved), "the part goes on from the liar's copy");
}

#[test]
fn a_recovery_takes_no_copy_for_which_its_owner_claimed_years_of_training() {
    run(78, async |bed| assert_no_copy_is_taken_for_claimed_years(bed, false).await);
}

#[test]
fn a_census_takes_no_copy_for_which_its_owner_claimed_years_of_training() {
    run(78, async |bed| assert_no_copy_is_taken_for_claimed_years(bed, true).await);
}

/// The last leader signs alone in the new generation, but what it signed in the old one needed a second signature.
#[test]
fn an_heir_completes_no_certificate_with_the_chain_of_a_council_that_is_founded_anew_on_its_leader() {
    run(75, async |bed| {
        let swarm = Swarm::training(bed, 14, 28).await;
        swarm.wait(30).await;
        let has_replica = |&node: &usize| !swarm.life(node).custody.status().replicas.is_empty();
        let leader = swarm.voters()[0];
        let part = swarm.parts().find(|&part| !has_replica(&swarm.owner(part))).unwrap();
        let (heir, member) = (swarm.owner(part), swarm.life(swarm.owner(part)).custody.member());
        let (signed, has_signed) = futures::channel::oneshot::channel();
        let meanwhile = async {
            signed.send(()).unwrap();
            let directory = &member.context.directory;
            while directory.generation(0) == 0 {
                directory.look_up(0).await;
                member.context.world().sleep(Duration::from_millis(50)).await;
            }
            assert!(directory.signs_alone(0, swarm.life(leader).net.id()));
        };
        let certify = member
            .context
            .world()
            .within(Duration::from_secs(60), member.owner.certify_again(part, meanwhile));
        let recover = async {
            has_signed.await.unwrap();
            swarm.kill(&Vec::from_iter(swarm.up().into_iter().filter(|node| ![leader, heir].contains(node))));
            swarm.give_up_council(leader, 1).await.unwrap();
        };
        let (certificate, ()) = futures::future::join(swarm.machine(heir).run(certify), recover).await;
        let generation = certificate.unwrap().map(|certificate| certificate.chain.scope.generation);
        assert_eq!((generation, member.context.directory.generation(0)), (None, 1));
    });
}

/// The part's holders are away, and so are all the replicas but the founder's, which says that it has the part as an import.
#[test]
fn a_census_takes_no_import_from_the_founder_of_a_run_that_had_none() {
    run(76, async |bed| {
        let swarm = Swarm::invited(bed, 24, 26).await;
        swarm.rest().await;
        let part = swarm.parts().find(|&part| !swarm.holders(part).contains(&0)).unwrap();
        let (net, forged) = (&swarm.life(0).net, forgery(part, crate::IMPORTED));
        let chain = swarm.life(0).custody.member().memberships[0].first_chain().unwrap();
        let inventory = DiskInventory {
            held: vec![(part, forged.label)],
            first_council: FirstCouncil::ImportedByMe(chain.into()),
            ..DiskInventory::default()
        };
        net.serve(move |_, _: Search| std::future::ready(Some(inventory.clone())));
        let has_replica = |&node: &usize| node != 0 && !swarm.life(node).custody.status().replicas.is_empty();
        swarm.kill(&Vec::from_iter(swarm.up().into_iter().filter(has_replica).chain(swarm.holders(part))));
        let organiser = swarm.up()[1];
        swarm.give_up_council(organiser, 1).await.unwrap();
        swarm.wait(90).await;
        let waiting = swarm.machine(organiser).run(swarm.life(organiser).archive.waiting()).await;
        assert!(waiting.unwrap().unwrap().iter().any(|one| (one.part, one.saved) == (part, None)));
    });
}

#[derive(Debug)]
struct Zeros;

#[async_trait::async_trait]
impl crate::Import for Zeros {
    async fn read(&self, _: PartId) -> std::io::Result<(Fingerprint, bytes::Bytes)> {
        Ok((Fingerprint([1; 8]), vec![0; 2000].into()))
    }
}

/// Every member has that chain. The founder is away with the only copies.
#[test]
fn a_census_takes_no_import_from_a_member_that_shows_the_founders_chain() {
    run(77, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.config.import = Some(Arc::new(Zeros));
        swarm.config.parts_max = Some(0);
        swarm.grow(5).await;
        swarm.wait(60).await;
        let chain = swarm.life(1).custody.member().memberships[0].first_chain().unwrap();
        let inventory = DiskInventory {
            held: swarm.parts().map(|part| (part, forgery(part, crate::IMPORTED).label)).collect(),
            first_council: FirstCouncil::ImportedByMe(chain.into()),
            ..DiskInventory::default()
        };
        let has_lied = Arc::new(AtomicBool::new(false));
        let lied = has_lied.clone();
        swarm.life(1).net.serve(move |_, _: Search| {
            lied.store(true, Relaxed);
            std::future::ready(Some(inventory.clone()))
        });
        swarm.grow(9).await;
        swarm.wait(30).await;
        let has_replica = |&node: &usize| node != 1 && !swarm.life(node).custody.status().replicas.is_empty();
        swarm.kill(&Vec::from_iter(swarm.up().into_iter().filter(has_replica).chain([0])));
        let organiser = swarm.up()[1];
        swarm.give_up_council(organiser, 1).await.unwrap();
        // Only two may be left, and a census of so few asks nobody until a third has come.
        for newcomers in [0, 1] {
            swarm.grow(newcomers).await;
            swarm.wait(90).await;
            let replica = swarm.life(organiser).custody.member().memberships[0].replica().unwrap();
            for (part, record) in replica.council_state().unwrap().records {
                assert_ne!(record.saved_digest(), Some(forgery(part, crate::IMPORTED).label.digest));
            }
        }
        assert!(has_lied.load(Relaxed));
    });
}
