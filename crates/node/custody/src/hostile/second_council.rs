//! A founder has started a second council from its first disk, and then lies to the census that is to end the split.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hivemesh_ids::PeerId;
use hivemesh_net::Identity;
use hivemesh_testbed::run;
use hivemesh_trust::{Chain, FoundingKey, RESTART_SKIP, Signers, SignersCertificate, Statement};

use super::swarm::Swarm;
use crate::wire::{AskFormerChain, Search};

/// A chain with the history that ends in `born`, which keys of the founder's own have gone on with for long.
fn made_up(mut chain: Chain, founder: &Identity, born: u64) -> Chain {
    let keys = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
    let mut peers: Vec<PeerId> = keys.iter().map(Identity::id).collect();
    peers.sort();
    let mut add = |signers: Signers, by: &[Identity]| {
        let endorsements =
            by.iter().map(|key| chain.scope.endorse(key, Statement::Signers(&signers))).collect();
        assert!(chain.extend(SignersCertificate { signers, endorsements }));
    };
    for number in 2..born % RESTART_SKIP {
        let alone = vec![founder.id()];
        add(Signers { number, peers: alone.clone(), sole: alone }, std::slice::from_ref(founder));
    }
    add(Signers { number: born, peers: peers.clone(), sole: Vec::new() }, std::slice::from_ref(founder));
    for number in born + 1..born + 40 {
        add(Signers { number, peers: peers.clone(), sole: Vec::new() }, &keys);
    }
    chain
}

#[test]
fn a_founder_cannot_make_its_second_council_seem_too_old_for_a_census_to_pass_over() {
    run(315, async |bed| {
        let mut swarm = Swarm::new(bed, 16);
        swarm.grow(1).await;
        swarm.serve_all(10).await;
        let first_disk = swarm.machine(0).disk().snapshot();
        let mut swarm = swarm.trained_by(7).await;
        swarm.kill(&[0]);
        swarm.settle(120).await;
        swarm.rest().await;
        let saves = Vec::from_iter(swarm.parts().map(|part| (part, swarm.saved(part).unwrap())));
        swarm.histories.lock().values_mut().for_each(|history| history.is_split = true);
        swarm.kill(&swarm.up());
        swarm.organiser_folder.iter().for_each(|folder| folder.wipe());
        swarm.machine(0).disk().restore(&first_disk);
        swarm.restart(0).await;
        swarm.grow(3).await;
        swarm.train(true);
        swarm.wait(240).await;
        assert!(saves.iter().all(|&(part, save)| swarm.saved(part) > Some(save)));

        swarm.kill(&swarm.up());
        swarm.restart(1).await;
        swarm.recover(1, &swarm.organiser, 1).await.unwrap();
        for node in (0..11).filter(|&node| node != 1) {
            swarm.restart(node).await;
        }
        let (net, member) = (&swarm.life(0).net, swarm.life(0).custody.member());
        swarm.until("it has heard", 20, |_| member.memberships[0].former_chain().is_some()).await;
        let (_, born) = member.memberships[0].former_chain().unwrap().history().unwrap();
        let forged =
            made_up(FoundingKey::founding(&swarm.organiser).found(0, 1, net.id()), net.identity(), born);
        let (number, has_lied) = (forged.signers().number, Arc::new(AtomicBool::new(false)));
        net.serve(move |_, _: Search| {
            let mut inventory = member.holder.inventory(&member.memberships[0]);
            inventory.former.iter_mut().for_each(|former| former.number = number);
            std::future::ready(Some(inventory))
        });
        let lied = has_lied.clone();
        net.serve(move |_, _: AskFormerChain| {
            lied.store(true, Relaxed);
            std::future::ready(Some(forged.clone()))
        });
        swarm.wait(90).await;
        swarm.serve_all(120).await;
        assert!(has_lied.load(Relaxed));
        for (part, save) in saves {
            let goes_on = swarm.history(part).descends(Some(swarm.served()[&part].0), save);
            assert!(goes_on, "{part:?} has gone on from the second council's copy");
        }
    });
}
