//! A member can make any number of keys for its pure clients, so no quota may go by those.

use futures::future::join_all;
use hivemesh_ids::{PartId, Version};
use hivemesh_net::{Certificate, Identity, Net, NetConfig};
use hivemesh_testbed::{Links, Machine, run};

use super::claims::{forgery, offer};
use super::swarm::{Swarm, seconds};
use crate::limits::MEMBERS_MAX;
use crate::wire::{Audit, Enrol, Enrolment, FindLeader, StoreCopies, Survey};

/// A new pure client of `member`, which knows every node.
fn pure_client(swarm: &Swarm, member: usize) -> (Machine, Net) {
    let (machine, [issuer, guest]) =
        (swarm.bed.machine(), [(); 2].map(|()| Identity::generate(&mut swarm.bed.rng())));
    let member = swarm.life(member).net.identity();
    let certificate =
        Some(Certificate::issue(&swarm.organiser, &issuer, member.id()).for_guest(member, guest.id()));
    let config = NetConfig { certificate, listens: false, ..NetConfig::new(guest, [7; 32]) };
    let (world, socket) = machine.boot();
    let net = Net::start(world, socket, config).unwrap();
    swarm.up().into_iter().for_each(|node| assert!(net.learn(swarm.life(node).net.contact())));
    (machine, net)
}

#[test]
fn a_members_pure_clients_can_fill_no_disk() {
    run(71, async |bed| {
        let mut swarm = Swarm::new(bed.clone(), 12);
        // Over twice what the saves, a snapshot and one sender's copies take.
        swarm.config.disk_bytes_max = Some(500_000);
        let swarm = swarm.trained_by(6).await;
        let (villain, issuer) = (swarm.life(5).net.identity(), Identity::generate(&mut bed.rng()));
        let certificate = Certificate::issue(&swarm.organiser, &issuer, villain.id());
        for _ in 0..24 {
            let (machine, guest) = (bed.machine(), Identity::generate(&mut bed.rng()));
            let certificate = Some(certificate.for_guest(villain, guest.id()));
            let config = NetConfig { certificate, listens: false, ..NetConfig::new(guest, [7; 32]) };
            let (world, socket) = machine.boot();
            let net = Net::start(world.clone(), socket, config).unwrap();
            // They are of the present epoch and far ahead, so that no audit finds them forged or outdated.
            let far_ahead = |part| forgery(part, Version { step: 1 << 40, ..swarm.saved(part).unwrap() });
            let mut stores = Vec::new();
            for part in swarm.parts() {
                stores.push(StoreCopies {
                    offers: vec![offer(&swarm, far_ahead(part)).await],
                    ..StoreCopies::default()
                });
            }
            let fill = async |holder| {
                let holder = &swarm.life(holder).net;
                net.learn(holder.contact());
                for store in &stores {
                    net.call(holder.id(), store, world.now() + seconds(15)).await.unwrap();
                }
            };
            machine.run(futures::future::join_all((0..5).map(fill))).await;
            machine.kill();
        }
        swarm.wait(60).await;
        swarm.save_all(120).await;
    });
}

#[test]
fn a_members_pure_clients_take_no_place_on_a_councils_list() {
    run(72, async |bed| {
        let mut swarm = Swarm::invited(bed, 5, 12).await;
        let leader = swarm.life(swarm.voters()[0]).net.contact();
        let liars: Vec<_> = (0..MEMBERS_MAX).map(|_| pure_client(&swarm, 4)).collect();
        let enrol = async |(_, net): &(Machine, Net)| {
            let deadline = net.world().now() + seconds(30);
            net.call(leader.id(), &FindLeader { council: 0, enrol: true, known: None }, deadline)
                .await
                .unwrap();
        };
        for some in liars.chunks(128) {
            join_all(some.iter().map(enrol)).await;
        }
        let asks = async |net: &Net, has_copies| {
            net.learn(leader.clone());
            net.call(leader.id(), &Enrol { council: 0, has_copies }, net.world().now() + seconds(10)).await
        };
        swarm.grow(1).await;
        assert_eq!(asks(&swarm.life(5).net, false).await, Ok(Some(Enrolment::Enrolled)));
        assert_eq!(asks(&pure_client(&swarm, 4).1, true).await, Ok(None));
    });
}

#[test]
fn a_crowd_of_readers_keeps_nobody_from_a_leader() {
    run(75, async |bed| {
        bed.set_links(Links::steady(100.0));
        let swarm = Swarm::invited(bed, 5, 12).await;
        let (leader, liars) =
            (swarm.life(swarm.voters()[0]).net.id(), [(); 3].map(|()| pure_client(&swarm, 4)));
        let (_machine, honest) = pure_client(&swarm, 3);
        let survey = move |net: Net, part| async move {
            let survey = Survey { council: 0, part: Some(PartId(part)) };
            matches!(net.call(leader, &survey, net.world().now() + seconds(15)).await, Ok(Some(_)))
        };
        for (_, net) in liars.iter().cycle().take(3000) {
            let liar = net.clone();
            net.world().spawn(async move {
                loop {
                    // There is no such part, so the answer is short.
                    survey(liar.clone(), 999).await;
                }
            });
        }
        swarm.wait(3).await;
        let ask = async |turn| {
            swarm.bed.sleep(seconds(turn) / 10).await;
            survey(honest.clone(), 0).await
        };
        let answered = join_all((0..30).map(ask)).await.into_iter().filter(|&answered| answered).count();
        assert_eq!(answered, 30);
    });
}

#[test]
fn a_pure_client_cannot_have_a_loss_reported_after_a_recovery() {
    no_false_loss_is_reported(true);
}

#[test]
fn a_member_cannot_have_a_loss_reported_after_a_recovery() {
    no_false_loss_is_reported(false);
}

fn no_false_loss_is_reported(by_pure_client: bool) {
    run(76, async |bed| {
        let swarm = Swarm::invited(bed, 8, 12).await;
        swarm.rest().await;
        swarm.give_up_council(0, 1).await.unwrap();
        swarm.train(true);
        let is_saved_again = |swarm: &Swarm, part| swarm.saved(part).unwrap().generation == 1;
        swarm.until("saved again", 120, |swarm| swarm.parts().all(|part| is_saved_again(swarm, part))).await;
        let (losses, (_machine, net)) = (swarm.losses(), pure_client(&swarm, 4));
        let net = if by_pure_client { net } else { swarm.life(4).net.clone() };
        let made_up = Version { generation: 0, epoch: 1000, step: 1 };
        let audit = Audit {
            spares: Vec::new(),
            unreadable: Vec::new(),
            marks: Vec::new(),
            council: 0,
            held: Vec::new(),
            missing: Vec::new(),
            signature: None,
            abandoned: swarm.parts().map(|part| (part, made_up)).collect(),
        };
        for node in swarm.up() {
            net.call(swarm.life(node).net.id(), &audit, net.world().now() + seconds(15)).await.unwrap();
        }
        swarm.save_all(60).await;
        assert_eq!(swarm.losses(), losses, "a false loss is reported");
    });
}

#[test]
fn a_leader_keeps_nothing_of_members_that_came_and_went() {
    run(77, async |bed| {
        bed.set_links(Links::steady(100.0));
        let mut swarm = Swarm::invited(bed, 5, 12).await;
        let leader = swarm.leaders()[0].0;
        let replica = swarm.life(leader).custody.member().memberships[0].replica().unwrap();
        let visitor = swarm.up().len();
        for _ in 0..2 {
            // Keys that join after the council is full change no certificate, which would clear the set.
            swarm.grow(6).await;
            swarm.wait(40).await;
        }
        let idle = |&node: &usize| {
            node >= visitor && swarm.life(node).custody.member().memberships[0].replica().is_none()
        };
        let gone: Vec<_> = swarm.up().into_iter().filter(idle).take(2).collect();
        let ids: Vec<_> = gone.iter().map(|&node| swarm.life(node).net.id()).collect();
        assert!(ids.len() == 2 && ids.iter().all(|&id| replica.has_shown_certificate_to(id)));
        swarm.kill(&gone);
        let is_forgotten = |_: &Swarm| !ids.iter().any(|&id| replica.has_shown_certificate_to(id));
        swarm.until("they are forgotten", 300, is_forgotten).await;
        assert_eq!(swarm.leaders()[0].0, leader);
    });
}

/// No member's word is needed for a loss, since the old council can't have made a save that the new one lacks.
#[test]
fn no_save_is_lost_in_a_recovery_although_only_one_voter_of_the_old_council_returns() {
    run(78, async |bed| {
        let swarm = Swarm::invited(bed, 20, 40).await;
        let cut_off = swarm.voters()[..5].to_vec();
        let organiser = swarm.up().into_iter().find(|node| !swarm.voters().contains(node)).unwrap();
        swarm.isolate(&cut_off);
        swarm.wait(40).await;
        swarm.recover(organiser, &swarm.organiser, 1).await.unwrap();
        swarm.wait(60).await;
        swarm.train(false);
        swarm.wait(20).await;
        let is_accounted_for =
            |swarm: &Swarm| swarm.parts().all(|part| swarm.history(part).accounts_for_every_save());
        assert!(is_accounted_for(&swarm));
        swarm.kill(&cut_off[1..]);
        swarm.bed.heal();
        swarm.train(true);
        swarm.wait(180).await;
        assert!(is_accounted_for(&swarm) && swarm.losses() == 0);
    });
}
