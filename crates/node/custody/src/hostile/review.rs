//! One member, or the leader, lies in the review that follows a blackout.

use std::collections::BTreeMap;

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_testbed::{Testbed, run};

use super::claims::{forgery, villain};
use super::holders::made_up_voucher;
use super::swarm::Swarm;
use crate::checkpoint::Label;
use crate::receipt::{ReceiptEntry, Voucher};
use crate::replica::attack::Usurper;
use crate::state_machine::{Command, Copies, EPOCH_LEAP_MAX, LaterSave};
use crate::wire::{AskLaterSaves, FetchCheckpoint, Search, Testimony};

fn entries(part: PartId, label: Label) -> Vec<ReceiptEntry> {
    vec![ReceiptEntry { digest: label.hash(part), serial: 1, base: None, elapsed_s: Some(1) }]
}

/// It shows a later copy of every part. Most have vouchers of its own making, and it serves them. For one it has an
/// honest member's voucher, as it might for an attempt that reached nobody else, and it keeps that copy to itself.
#[test]
fn a_review_goes_on_from_no_copy_that_one_member_invents_or_withholds() {
    run(210, async |bed| {
        let mut swarm = Swarm::invited(bed, 14, 16).await;
        swarm.rest().await;
        let (withheld, liar) = (PartId(0), villain(&swarm, PartId(0)));
        let saved: BTreeMap<_, _> = swarm.parts().map(|part| (part, swarm.saved(part).unwrap())).collect();
        let everyone = swarm.up();
        swarm.kill(&everyone);
        for node in everyone {
            swarm.restart(node).await;
        }
        let (net, honest) = (&swarm.life(liar).net, &swarm.life((liar + 1) % 14).net);
        let far_ahead =
            |(&part, &saved): (&PartId, &Version)| (part, forgery(part, Version { step: 1 << 40, ..saved }));
        let forgeries: BTreeMap<_, _> = saved.iter().map(far_ahead).collect();
        let testimony = |(&part, label): (&PartId, Label)| {
            let second = match part.0 % 2 {
                _ if part == withheld => Voucher::sign(honest, entries(part, label)),
                0 => Voucher::sign(net, entries(part, label)),
                _ => made_up_voucher(&swarm, liar, entries(part, label)),
            };
            let (copies, own) =
                (Copies { label, holders: vec![net.id()] }, Voucher::sign(net, entries(part, label)));
            Testimony { part, copies, since: Version::default(), vouchers: vec![own, second] }
        };
        let lies: Vec<_> = forgeries.iter().map(|(part, one)| testimony((part, one.label))).collect();
        let (asked, was_asked) = std::sync::mpsc::channel();
        net.serve(move |_, _: AskLaterSaves| {
            asked.send(()).unwrap();
            std::future::ready(Some(lies.clone()))
        });
        net.serve(move |_, FetchCheckpoint { part, .. }| {
            std::future::ready((part != withheld).then(|| forgeries[&part].bytes.clone()))
        });

        swarm.serve_all(60).await;
        assert!(was_asked.try_recv().is_ok());
        assert!(swarm.parts().all(|part| swarm.history(part).restored() == Some(saved[&part])));
    });
}

#[test]
fn a_leader_that_declares_a_doubt_can_neither_choose_the_weights_nor_use_up_the_epochs() {
    run(211, async |bed| {
        let swarm = Swarm::invited(bed, 14, 16).await;
        swarm.rest().await;
        let (liar, witness) = (swarm.voters()[0], swarm.voters()[1]);
        let saved: BTreeMap<_, _> = swarm.parts().map(|part| (part, swarm.saved(part).unwrap())).collect();
        let (net, usurper) =
            (&swarm.life(liar).net, Usurper::new(&swarm.life(liar).custody.member()).unwrap());
        let propose = async |commands| swarm.machine(liar).run(usurper.propose(commands)).await.unwrap();
        let state = || {
            swarm.life(witness).custody.member().memberships[0].replica().unwrap().council_state().unwrap()
        };
        let epoch = 1000;
        let adopt = |part, is_made_up| {
            let label = forgery(part, Version { step: 1 << 40, ..saved[&part] }).label;
            let own = Voucher::sign(net, entries(part, label));
            let second =
                if is_made_up { made_up_voucher(&swarm, liar, entries(part, label)) } else { own.clone() };
            let copies = Copies { label, holders: vec![net.id(), second.receipt.holder] };
            let later = LaterSave { copies, since: Version::default(), vouchers: [own, second] };
            let from = Some(later.copies.clone());
            [
                Command::Resume { part, epoch, serial: 0, from },
                Command::Reviewed { part, epoch, later: Some(later.into()) },
            ]
        };
        propose(vec![Command::Doubt { epoch: u32::MAX / 1024 }, Command::Doubt { epoch }]).await;
        propose(adopt(PartId(0), false).into()).await;
        assert!(state().records.values().all(|record| record.is_in_review() && record.epoch == epoch));
        propose(adopt(PartId(1), true).into()).await;
        assert!(state().records.iter().all(|(part, record)| record.saved_version() == Some(saved[part])));

        // It can commit nothing after an entry that its followers refuse, so it is replaced.
        swarm.until("another leads", 60, |swarm| swarm.leaders().iter().any(|&(node, _)| node != liar)).await;
        swarm.serve_all(60).await;
        assert!(swarm.parts().all(|part| swarm.history(part).restored() == Some(saved[&part])));

        let liar = swarm.voters()[0];
        let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
        let leaps = (1..1900).map(|count| Command::Doubt { epoch: count * EPOCH_LEAP_MAX }).collect();
        swarm.machine(liar).run(usurper.propose(leaps)).await.unwrap();
        swarm.until("another leads", 60, |swarm| swarm.leaders().iter().any(|&(node, _)| node != liar)).await;
        swarm.train(true);
        swarm.save_all(90).await;
        assert!(swarm.parts().all(|part| swarm.saved(part).unwrap().epoch < EPOCH_LEAP_MAX));
    });
}

/// After a blackout a learner remembers a later save of every part. It names made-up holders, and if `is_one_away`, a
/// member that has not returned.
async fn review_with_false_memories(bed: Testbed, is_one_away: bool) -> (Swarm, usize) {
    let mut swarm = Swarm::invited(bed, 14, 16).await;
    swarm.rest().await;
    let (voters, everyone) = (swarm.voters(), swarm.up());
    let is_learner =
        |node: &usize| !voters.contains(node) && !swarm.life(*node).custody.status().replicas.is_empty();
    let liar = everyone.iter().copied().find(is_learner).unwrap();
    let mut holders = Vec::from_iter((1..3).map(|number| PeerId([number; 32])));
    holders.push(swarm.life(voters[1]).net.id());
    swarm.kill(&everyone);
    for node in everyone.into_iter().filter(|&node| node != voters[1] || !is_one_away) {
        swarm.restart(node).await;
    }
    let net = &swarm.life(liar).net;
    let testimony = |part| {
        let label = forgery(part, Version { step: 1 << 40, ..swarm.saved(part).unwrap() }).label;
        let (copies, own) =
            (Copies { label, holders: holders.clone() }, Voucher::sign(net, entries(part, label)));
        Testimony { part, copies, since: Version::default(), vouchers: vec![own] }
    };
    let lies: Vec<_> = swarm.parts().map(testimony).collect();
    net.serve(move |_, _: AskLaterSaves| std::future::ready(Some(lies.clone())));
    swarm.wait(120).await;
    (swarm, liar)
}

async fn assert_no_part_waits(bed: Testbed, is_one_away: bool) {
    let (swarm, _) = review_with_false_memories(bed, is_one_away).await;
    assert_eq!(swarm.served().len(), 16, "parts wait for the organiser");
}

#[test]
fn a_replica_whose_false_memory_holds_up_a_review_is_named_and_its_ban_ends_the_wait_with_nothing_given_up() {
    [true, false].into_iter().for_each(ban_a_replica_with_false_memories);
}

fn ban_a_replica_with_false_memories(is_one_away: bool) {
    run(212, async |bed| {
        let (swarm, liar) = review_with_false_memories(bed, is_one_away).await;
        let saved = Vec::from_iter(swarm.parts().map(|part| swarm.saved(part)));
        let honest = Vec::from_iter(swarm.up().into_iter().filter(|&node| node != liar));
        let waiting = swarm.life(honest[0]).custody.status().waiting;
        assert!(!waiting.is_empty());
        assert!(waiting.iter().all(|one| one.remembered_by == Some(swarm.life(liar).net.id())));
        swarm.shun(&honest, &[liar]);
        swarm.serve_all(20).await;
        assert_eq!(Vec::from_iter(swarm.parts().map(|part| swarm.history(part).restored())), saved);
        assert!(swarm.losses() == 0 && swarm.life(honest[0]).custody.status().lost_count == 0);
    });
}

/// The liar also keeps the leader's search waiting, so the owners start first. Nobody trains.
#[test]
fn a_give_up_that_ends_a_review_does_not_cover_holders_that_go_away_later() {
    run(212, async |bed| {
        let (swarm, liar) = review_with_false_memories(bed, true).await;
        swarm.life(liar).net.serve(|_, _: Search| std::future::pending());
        let (voters, parts) = (swarm.voters(), Vec::from_iter(swarm.parts()));
        let given_up = swarm.life(voters[0]).archive.give_up(&swarm.organiser, &parts);
        assert_eq!(swarm.machine(voters[0]).run(given_up).await.unwrap().unwrap().len(), 16);
        swarm.serve_all(60).await;
        swarm.wait(120).await;
        let replica = swarm.life(voters[0]).custody.member().memberships[0].replica().unwrap();
        let state = replica.council_state().unwrap();
        assert!(
            state.records.values().all(|record| !record.may_resume(None, 0)),
            "a save may be passed over"
        );
    });
}

/// Members that are newer than the record look just the same.
#[test]
#[should_panic(expected = "parts wait for the organiser")]
fn known_bug_a_review_waits_for_no_holder_that_a_learner_makes_up() {
    run(212, async |bed| assert_no_part_waits(bed, false).await);
}

/// An honest learner that alone remembers the last saves says just the same.
#[test]
#[should_panic(expected = "parts wait for the organiser")]
fn known_bug_a_replicas_false_memory_of_a_save_on_an_absent_member_holds_up_no_review() {
    run(212, async |bed| assert_no_part_waits(bed, true).await);
}
