//! A leader abuses its council's chain of certificates.

use hivemesh_testbed::{Links, run};
use hivemesh_trust::{Endorsement, Signers, SignersCertificate, Statement};
use hivemesh_world::Offence;

use super::claims::call;
use super::last_acts::roll_back;
use super::last_resort::{council_state, usurp, with_snapshot};
use super::swarm::Swarm;
use crate::codec::encode;
use crate::replica::attack::Usurper;
use crate::state_machine::Command;
use crate::wire::Certify;

#[test]
fn a_leader_that_shrinks_a_council_of_four_does_not_come_to_sign_alone() {
    run(440, async |bed| {
        let swarm = Swarm::invited(bed, 4, 12).await;
        let (liar, usurper) = usurp(&swarm).await;
        let (kept, id) = (swarm.voters(), |node| swarm.life(node).net.id());
        let has_three_voters = || swarm.life(kept[1]).custody.status().replicas[0].voters.len() == 3;
        for _ in 0..100 {
            if has_three_voters() {
                break;
            }
            let keep = async { usurper.keep_only(&[id(liar), id(kept[1]), id(kept[2])]) };
            swarm.machine(liar).run(keep).await;
            swarm.bed.sleep(std::time::Duration::from_millis(100)).await;
        }
        assert!(has_three_voters());
        let present = council_state(&swarm).authority.chain.signers().clone();
        let certify = |mut sole: Vec<_>| {
            sole.sort();
            let signers = Signers { number: present.number + 1, sole, ..present.clone() };
            Certify { council: 0, generation: 0, signers }
        };
        swarm.life(kept[1]).custody.member().preferences.lock().is_leaving = true;
        let asked = [Vec::new(), vec![id(liar), id(kept[2])], vec![id(liar), id(kept[3])]].map(certify);
        let signed =
            futures::future::join_all(asked.iter().map(|one| call(&swarm, liar, kept[1], one))).await;
        assert_eq!(Vec::from_iter(signed.iter().map(Option::is_some)), [true, false, false]);
    });
}

#[test]
fn the_leader_of_a_swarm_of_three_does_not_come_to_sign_alone_when_a_member_leaves() {
    run(441, async |bed| {
        let swarm = Swarm::invited(bed, 3, 12).await;
        let leaver = swarm.voters()[1];
        swarm.machine(leaver).run(swarm.life(leaver).custody.leave()).await;
        swarm.wait(10).await;
        assert_eq!(swarm.voters().len(), 2);
        let authority = council_state(&swarm).authority;
        assert!(!authority.has_sole_signer(), "the leader signs alone");
        assert!(authority.chain.signers().peers.iter().all(|&only| !authority.admits(&[only])));
    });
}

/// The one that is left couldn't outvote the leader. Raft applies the change, but it never counts.
#[test]
fn a_leader_cannot_remove_all_but_one_of_the_voters_that_run() {
    for by_way_of in [2, 3] {
        run(446, async |bed| {
            let swarm = Swarm::invited(bed, 12, 12).await;
            let (liar, usurper) = usurp(&swarm).await;
            let (kept, ids) = (
                swarm.voters()[1],
                Vec::from_iter(swarm.voters().into_iter().map(|node| swarm.life(node).net.id())),
            );
            let voters = || {
                let base = swarm.life(kept).custody.member().memberships[0].replica()?.log().base?;
                Some(base.state.configuration.next_voters().len())
            };
            assert!(voters() > Some(4));
            for tenths in 0..200 {
                let keep = &ids[..if tenths < 100 { by_way_of } else { 2 }];
                swarm.machine(liar).run(async { usurper.keep_only(keep) }).await;
                swarm.bed.sleep(std::time::Duration::from_millis(100)).await;
                assert!(voters() > Some(2), "only two voters are left");
            }
            swarm.kill(&[liar]);
            swarm.train(true);
            swarm.save_all(120).await;
        });
    }
}

/// A chain that outgrows a call can be shown to nobody.
#[test]
fn a_leader_cannot_lengthen_the_chain_with_certificates_that_could_replace_the_last() {
    run(442, async |bed| {
        let swarm = Swarm::invited(bed, 12, 12).await;
        let (liar, usurper) = usurp(&swarm).await;
        swarm.wait(10).await;
        let honest = swarm.voters()[1];
        let chain = |node: usize| {
            let replica = swarm.life(node).custody.member().memberships[0].replica().unwrap();
            replica.council_state().unwrap().authority.chain
        };
        let before = encode(&chain(honest)).len();
        for round in 0..20 {
            let (scope, present) = (chain(liar).scope, chain(liar).signers().clone());
            let signers = Signers { number: present.number + 1, ..present };
            let asked = Certify { council: 0, generation: 0, signers: signers.clone() };
            let Some(signature) = call(&swarm, liar, honest, &asked).await else {
                assert!(round > 0);
                break;
            };
            let own = scope.endorse(swarm.life(liar).net.identity(), Statement::Signers(&signers));
            let endorsements = vec![own, Endorsement { signer: swarm.life(honest).net.id(), signature }];
            let append = Command::CertifyAppended(SignersCertificate { signers, endorsements });
            swarm.machine(liar).run(usurper.propose(vec![append])).await;
        }
        let after = encode(&chain(honest)).len();
        assert!(after < 2 * before, "it has grown from {before} to {after} bytes");
        swarm.save_all(60).await;
    });
}

/// Takes the chain beyond the length up to which it grows freely, as a month would. Returns a voter that is not in its last
/// certificate but one, and a member that is in that one but not in the last.
async fn lengthen_the_chain(swarm: &Swarm) -> [usize; 2] {
    let members = grow_the_chain(swarm, 40).await;
    assert!(council_state(swarm).authority.chain.length() >= 40);
    members
}

async fn grow_the_chain(swarm: &Swarm, rounds: usize) -> [usize; 2] {
    let (voters, id) = (swarm.voters(), |node| swarm.life(node).net.id());
    let mut chain = council_state(swarm).authority.chain;
    let present = chain.signers().clone();
    let extras = Vec::from_iter(swarm.up().into_iter().filter(|&node| !present.has(id(node))));
    let (mut commands, mut second) = (Vec::new(), voters[2]);
    for round in 0..=rounds {
        let (mut signers, extra) =
            (Signers { number: chain.signers().number + 1, ..present.clone() }, extras[round % 2]);
        if round < rounds {
            signers.peers.retain(|&peer| peer != id(voters[1]));
            signers.peers.push(id(extra));
            signers.peers.sort();
        }
        let endorse =
            |node| chain.scope.endorse(swarm.life(node).net.identity(), Statement::Signers(&signers));
        let endorsements = chain.signers().choose(&[voters[0], second].map(endorse)).unwrap();
        let certificate = SignersCertificate { signers, endorsements };
        assert!(chain.extend(certificate.clone()));
        commands.push(Command::Certify(certificate));
        second = extra;
    }
    let leader = Usurper::new(&swarm.life(voters[0]).custody.member()).unwrap();
    for batch in commands.chunks(300) {
        swarm.machine(voters[0]).run(leader.propose(batch.to_vec())).await;
        swarm.wait(5).await;
    }
    [voters[1], extras[1]]
}

#[test]
fn a_leader_cannot_have_a_newcomer_lengthen_a_long_chain_while_the_former_signers_run() {
    run(443, async |bed| {
        let swarm = Swarm::invited(bed, 14, 4).await;
        let [newcomer, former] = lengthen_the_chain(&swarm).await;
        let present = council_state(&swarm).authority.chain.signers().clone();
        let signers = Signers { number: present.number + 1, ..present };
        let asked = Certify { council: 0, generation: 0, signers };
        let signs = async |node| call(&swarm, swarm.voters()[0], node, &asked).await.is_some();
        assert!(signs(swarm.voters()[2]).await && !signs(newcomer).await);
        swarm.kill(&[former]);
        assert!(signs(newcomer).await);
    });
}

#[test]
fn a_council_with_a_long_chain_replaces_voters_that_die_in_quick_succession() {
    run(444, async |bed| {
        let mut swarm = Swarm::training(bed, 14, 4).await;
        lengthen_the_chain(&swarm).await;
        for deaths in 1..=20 {
            swarm.kill(&swarm.voters()[..1]);
            swarm.grow(1).await;
            swarm
                .until(&format!("the council is whole after {deaths} deaths"), 90, Swarm::has_whole_council)
                .await;
            swarm.wait(5).await;
        }
        swarm.save_all(60).await;
    });
}

/// The certificates are made with the signers' own keys, to save the weeks that a leader would need.
#[test]
fn a_recovery_and_a_rollback_follow_a_leader_that_has_made_the_chain_too_long_to_send() {
    run(445, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        swarm.rest().await;
        let (liar, founder) = (swarm.voters()[0], swarm.voters()[2]);
        grow_the_chain(&swarm, 1900).await;
        let replica = swarm.life(founder).custody.member().memberships[0].replica().unwrap();
        let bytes = encode(&replica.council_state().unwrap().authority.chain).len();
        assert!(bytes > 1 << 20, "{bytes}");
        swarm.kill(&[liar]);
        swarm.wait(20).await;
        swarm.recover(founder, &swarm.organiser, 1).await.unwrap();
        swarm.wait(60).await;
        roll_back(&mut swarm, id, &states).await;
    });
}

#[test]
fn an_heir_that_reaches_no_second_signer_for_its_outdated_certificate_keeps_its_work() {
    run(4, async |bed| {
        bed.set_links(Links { rtt_ms: 100.0..=100.0, ..Links::HOME });
        let swarm = Swarm::training(bed, 18, 72).await;
        swarm.until("it has nine voters", 300, Swarm::has_whole_council).await;
        swarm.rest().await;
        swarm.voters()[1..4].iter().for_each(|&voter| swarm.life(voter).custody.set_parts_max(Some(0)));
        swarm.wait(60).await;
        let leader = swarm.voters()[0];
        let has_replica = |node: usize| !swarm.life(node).custody.status().replicas.is_empty();
        let followers =
            Vec::from_iter(swarm.up().into_iter().filter(|&node| node != leader && has_replica(node)));
        let mut heirs = swarm.served();
        heirs.retain(|&part, (version, node)| swarm.saved(part) < Some(*version) && !has_replica(*node));
        let (part, (version, heir)) = heirs.pop_first().unwrap();
        let (saved, before) = (swarm.saved(part), swarm.history(part).steps_dropped());

        swarm.shun(&followers, &[heir]);
        swarm.life(heir).custody.member().owner.outdate_certificate(part, version);
        swarm.train(true);
        // Any longer, and the followers would take it for dead.
        swarm.wait(90).await;
        assert_eq!(swarm.history(part).steps_dropped(), before, "the part was given back");
        assert_eq!(swarm.saved(part), saved, "its certificate still counts");

        swarm.shun(&followers, &[]);
        swarm.until("it is saved", 60, |swarm| swarm.saved(part) > saved).await;
        assert_eq!(swarm.history(part).steps_dropped(), before);
        let charges = swarm.life(heir).net.world().take_suspicions();
        assert!(charges.iter().all(|charge| charge.offence != Offence::SavesIgnored), "{charges:?}");
    });
}
