//! One member lies to a census about what it holds and what it remembers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hivemesh_ids::{PartId, Version};
use hivemesh_testbed::run;

use super::claims::{forgery, villain};
use super::holders::made_up_voucher;
use super::swarm::Swarm;
use crate::limits::AUDIT_EVERY;
use crate::receipt::{ReceiptEntry, Voucher};
use crate::replica::attack::Usurper;
use crate::state_machine::Copies;
use crate::wire::{DiskInventory, FetchCheckpoint, Search};

#[test]
fn a_census_goes_on_from_no_copy_on_one_members_word() {
    run(73, async |bed| {
        let swarm = Swarm::invited(bed, 20, 24).await;
        swarm.rest().await;
        let (remembered, liar) = (PartId(0), villain(&swarm, PartId(0)));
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
        let memory = Copies { label: forgeries[&remembered].label, holders: vec![net.id()] };
        let inventory = DiskInventory {
            vouchers: vouchers.collect(),
            in_snapshots: held.clone(),
            held,
            remembered: vec![(remembered, memory)],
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
        swarm.recover(organiser, &swarm.organiser, 1).await.unwrap();
        let is_saved_again = |swarm: &Swarm, part| swarm.saved(part).unwrap().generation == 1;
        let all_but_one =
            |swarm: &Swarm| swarm.parts().all(|part| is_saved_again(swarm, part) == (part != remembered));
        swarm.until("the others are saved again", 120, all_but_one).await;
        assert!(has_lied.load(Relaxed));

        // A save that one member remembers can't be ruled out, so that part waits for the organiser.
        let give_up = async { swarm.life(organiser).archive.give_up(&swarm.organiser, &[remembered]).await };
        assert_eq!(swarm.machine(organiser).run(give_up).await, Some(Ok(vec![remembered])));
        swarm.until("it is saved again", 60, |swarm| is_saved_again(swarm, remembered)).await;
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
        swarm.recover(swarm.up()[0], &swarm.organiser, 1).await.unwrap();
        let is_saved_again =
            |swarm: &Swarm, part| swarm.saved(part).is_some_and(|saved| saved.generation == 1);
        swarm
            .until("all are saved again", 90, |swarm| swarm.parts().all(|part| is_saved_again(swarm, part)))
            .await;
    });
}
