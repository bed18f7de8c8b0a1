//! What a founder can still do after its ban, and a thief after the key has been replaced.

use hivemesh_ids::PartId;
use hivemesh_net::OrganiserKeys;
use hivemesh_testbed::run;
use hivemesh_trust::{Chain, FoundingKey, LeaderCertificate, Statement, TrustStore};

use super::*;

fn recovery() -> Organiser {
    Organiser::from_seed([7; 32])
}

/// What a newcomer has that knows the orders, and has yet to meet the councils.
fn newcomer(swarm: &Swarm) -> TrustStore {
    TrustStore::new(OrganiserKeys::new(swarm.organiser.id(), swarm.members[1].node.net()))
}

/// Whether `trust` takes the only signer of `chain` for the leader.
fn follows(trust: &mut TrustStore, chain: &Chain, signer: &Identity) -> bool {
    let vote = chain.scope.endorse(signer, Statement::Leads { term: 9, leader: signer.id() });
    LeaderCertificate::new(chain, 9, signer.id(), &[vote]).unwrap().check(trust).is_some()
}

/// With every member restarted, so that all have to judge the true chains afresh.
async fn assert_the_run_goes_on(swarm: &mut Swarm) {
    for member in &mut swarm.members {
        member.machine.power_loss();
        member.restart().await;
    }
    swarm.bed.sleep(seconds(120)).await;
    let (machine, guest) = swarm.guest().await;
    assert!(machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap().is_complete());
    for part in (0..8).map(PartId) {
        machine.run(guest.client.forward(part, &[0.5; 16])).await.unwrap().unwrap();
    }
}

#[test]
fn a_founder_misleads_no_newcomer_once_its_council_is_anchored() {
    run(1, |bed| async move {
        let mut swarm = Swarm::of(&bed, 6).await;
        let (founder, (machine, guest)) = (swarm.members[0].config.identity.clone(), swarm.guest().await);
        let real = machine.run(guest.archive.agreed_chain(0)).await.unwrap().unwrap();
        let forged = FoundingKey::founding(swarm.organiser.identity()).found(0, 1, founder.id());
        let mut misled = newcomer(&swarm);
        assert!(follows(&mut misled, &forged, &founder), "there is nothing to defend against");

        let left = machine.run(guest.anchor_councils(&swarm.organiser, Some(founder.id()))).await.unwrap();
        bed.sleep(seconds(30)).await;
        assert!(left.is_empty());
        for mut trust in [misled, newcomer(&swarm)] {
            assert!(!follows(&mut trust, &forged, &founder), "the newcomer follows a forged chain");
            assert_eq!(trust.newest(0), None);
            trust.learn(&real);
            assert_eq!(trust.newest(0), Some(&real));
        }
        assert_the_run_goes_on(&mut swarm).await;
    });
}

#[test]
fn a_replaced_key_founds_no_rival_of_a_council_that_it_had_recovered_and_supersedes_no_other() {
    run(1, |bed| async move {
        let edit =
            |run| RunFile { recovery_key: Some(recovery().id().to_string()), councils: Some(2), ..run };
        let mut swarm = Swarm::of_run(&bed, 6, edit, TrainConfig::default()).await;
        let (stolen, new) = (swarm.organiser.clone(), Organiser::from_seed([8; 32]));
        let (machine, guest) = swarm.guest().await;
        machine.run(guest.take_snapshot(&stolen)).await.unwrap().unwrap();
        let Member { machine: own, node, .. } = &swarm.members[1];
        let key = FoundingKey::recovery(stolen.identity(), 0, 1);
        own.run(node.custody().give_up_council(key)).await.unwrap().unwrap();
        bed.sleep(seconds(120)).await;

        let signed = guest.sign_replacement(&recovery(), &new, (1, 1), &[]);
        machine.run(guest.replace_key(&signed, &[])).await.unwrap().unwrap();
        assert!(machine.run(guest.anchor_councils(&new, None)).await.unwrap().is_empty());
        bed.sleep(seconds(30)).await;
        let thief = Identity::from_seed([9; 32]);
        for council in 0..2 {
            let is_followed = |key: &Organiser, generation| {
                let key = FoundingKey::recovery(key.identity(), council, generation);
                follows(&mut newcomer(&swarm), &key.found(council, 2, thief.id()), &thief)
            };
            assert!(!is_followed(&stolen, 1), "the thief has council {council}");
            assert!(is_followed(&new, 2), "the new key can't recover council {council}");
        }
        swarm.organiser = new;
        assert_the_run_goes_on(&mut swarm).await;
    });
}

#[test]
fn a_new_key_takes_snapshots_though_a_thief_has_used_up_the_places() {
    run(1, |bed| async move {
        let edit = |run| RunFile { recovery_key: Some(recovery().id().to_string()), ..run };
        let swarm = Swarm::of_run(&bed, 5, edit, TrainConfig::default()).await;
        let ((machine, guest), new) = (swarm.guest().await, Organiser::from_seed([8; 32]));
        let count_taken = async |key| {
            let mut count = 0;
            while machine.run(guest.take_snapshot(key)).await.unwrap().is_ok() {
                count += 1;
            }
            count
        };
        assert_eq!(count_taken(&swarm.organiser).await, 16);
        let signed = guest.sign_replacement(&recovery(), &new, (1, 0), &[]);
        machine.run(guest.replace_key(&signed, &[])).await.unwrap().unwrap();
        assert_eq!(count_taken(&new).await, 4);
    });
}
