//! What a founder can still do after its ban, and a thief after the key has been replaced.

use hivemesh_ids::PartId;
use hivemesh_net::OrganiserKeys;
use hivemesh_run::Order;
use hivemesh_testbed::run;
use hivemesh_trust::{Chain, FoundingKey, LeaderCertificate, Statement, TrustStore};

use super::*;

fn recovery() -> Organiser {
    Organiser::from_seed([7; 32])
}

/// What a newcomer has that knows the orders, and has yet to meet the councils.
fn newcomer(swarm: &Swarm) -> TrustStore {
    TrustStore::new(OrganiserKeys::new(swarm.invite.organiser(), swarm.members[1].node.net()))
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

/// The stolen key has recovered the only council so many times, and is then replaced. Returns the last chain of each generation.
async fn recover_and_replace(bed: &Testbed, times: u32) -> (Swarm, Organiser, Vec<Chain>) {
    let edit = |run| RunFile { recovery_key: Some(recovery().id().to_string()), ..run };
    let mut swarm = Swarm::of_run(bed, 6, edit, TrainConfig::default()).await;
    let ((machine, guest), mut chains) = (swarm.guest().await, Vec::new());
    machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap();
    for generation in 1..=times {
        let Member { machine: own, node, .. } = &swarm.members[1];
        let key = FoundingKey::recovery(swarm.organiser.identity(), 0, generation);
        own.run(node.custody().give_up_council(key)).await.unwrap().unwrap();
        bed.sleep(seconds(120)).await;
        chains.push(machine.run(guest.archive.agreed_chain(0)).await.unwrap().unwrap());
    }
    let stolen = std::mem::replace(&mut swarm.organiser, Organiser::from_seed([8; 32]));
    let signed = guest.sign_replacement(&recovery(), &swarm.organiser, (1, times), &[]);
    machine.run(guest.replace_key(&signed, &[])).await.unwrap().unwrap();
    bed.sleep(seconds(30)).await;
    (swarm, stolen, chains)
}

async fn anchor(swarm: &Swarm) {
    let (machine, guest) = swarm.guest().await;
    assert!(machine.run(guest.anchor_councils(&swarm.organiser, None)).await.unwrap().is_empty());
    swarm.bed.sleep(seconds(30)).await;
}

fn follows_a_thief(swarm: &Swarm, stolen: &Organiser) -> bool {
    let thief = Identity::from_seed([9; 32]);
    follows(
        &mut newcomer(swarm),
        &FoundingKey::recovery(stolen.identity(), 0, 1).found(0, 1, thief.id()),
        &thief,
    )
}

/// Nothing tells its chain from the true one. See `journal/bugs/rival-councils.md`.
#[test]
#[should_panic(expected = "the newcomer follows the thief")]
fn known_bug_a_replaced_key_cannot_pose_as_a_council_that_has_no_anchor() {
    run(1, |bed| async move {
        let (swarm, stolen, _) = recover_and_replace(&bed, 1).await;
        assert!(!follows_a_thief(&swarm, &stolen), "the newcomer follows the thief");
    });
}

#[test]
fn a_council_that_a_replaced_key_had_recovered_goes_on_without_an_anchor() {
    run(1, |bed| async move { assert_the_run_goes_on(&mut recover_and_replace(&bed, 1).await.0).await });
}

#[test]
#[should_panic(expected = "the newcomer follows the thief")]
fn known_bug_a_replaced_key_cannot_pose_as_a_generation_that_has_ended() {
    run(1, |bed| async move {
        let (swarm, stolen, _) = recover_and_replace(&bed, 2).await;
        anchor(&swarm).await;
        assert!(!follows_a_thief(&swarm, &stolen), "the newcomer follows the thief");
    });
}

/// It may be the older half of a split, whose saves the organiser can still choose.
#[test]
fn an_anchor_leaves_the_true_chain_of_an_earlier_generation_good() {
    run(1, |bed| async move {
        let (swarm, _, chains) = recover_and_replace(&bed, 2).await;
        anchor(&swarm).await;
        let mut trust = newcomer(&swarm);
        for chain in &chains {
            trust.learn(chain);
            assert_eq!(trust.newest(0), Some(chain), "a true chain is refused");
        }
    });
}

/// If all have gone back, none can know of it.
#[test]
fn one_member_that_remembers_a_replacement_voids_the_old_key_on_all_that_were_restored() {
    run(1, |bed| async move {
        let edit = |run| RunFile { recovery_key: Some(recovery().id().to_string()), ..run };
        let mut swarm = Swarm::of_run(&bed, 5, edit, TrainConfig::default()).await;
        let backups = Vec::from_iter(swarm.members.iter().map(|member| member.machine.disk().snapshot()));
        let ((machine, guest), new) = (swarm.guest().await, Organiser::from_seed([8; 32]));
        let signed = guest.sign_replacement(&recovery(), &new, (1, 0), &[]);
        machine.run(guest.replace_key(&signed, &[])).await.unwrap().unwrap();
        bed.sleep(seconds(30)).await;
        machine.kill();
        swarm.members.iter().for_each(|member| member.machine.kill());
        for (member, backup) in swarm.members[..4].iter_mut().zip(&backups) {
            member.machine.disk().restore(backup);
            member.restart().await;
        }
        swarm.order(&swarm.organiser, Order::ScaleRate(0.5)).await;
        assert_eq!(swarm.members[0].node.orders(|set| set.key().1), swarm.organiser.id());

        swarm.members[4].restart().await;
        bed.sleep(seconds(60)).await;
        for Member { node, .. } in &swarm.members {
            assert_eq!((node.orders(|set| set.key().1), node.status().rate_scale), (new.id(), 1.0));
        }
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
