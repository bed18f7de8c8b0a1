//! One member tells a council that is restarting of later saves and later logs, which never were.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hivemesh_ids::{PartId, Version};
use hivemesh_net::Identity;
use hivemesh_testbed::run;

use super::claims::{forgery, villain};
use super::last_resort::council_state;
use super::swarm::Swarm;
use crate::checkpoint::Copies;
use crate::codec::encode;
use crate::consensus::Configuration;
use crate::replica::attack::Usurper;
use crate::state_machine::{Command, CouncilState};
use crate::wire::{AskStance, FetchCheckpoint, FetchState};
use crate::witness::{Ballot, Mark, OfferedState, Place, SignedMark, Stance};

type Saves = BTreeMap<PartId, Option<Version>>;

fn saves(swarm: &Swarm) -> Saves {
    swarm.parts().map(|part| (part, swarm.saved(part))).collect()
}

/// The liar shows a far later mark, with its own signature and a made-up one. It serves the state for it, in which every part
/// is saved on the liar alone, and those checkpoints too. Returns whether it has been asked.
fn lie(swarm: &Swarm, liar: usize, mut state: CouncilState) -> Arc<AtomicBool> {
    let (net, scope) = (&swarm.life(liar).net, state.authority.chain.scope);
    let mut forgeries = BTreeMap::new();
    for (&part, record) in &mut state.records {
        let forged = forgery(part, Version { step: 1 << 40, ..swarm.saved(part).unwrap_or_default() });
        record.saved = Some(Copies { label: forged.label, holders: vec![net.id()] });
        forgeries.insert(part, forged.bytes);
    }
    let place = Place { generation: 0, term: 1 << 20, index: 1 << 30 };
    let state = encode(&(Configuration::of_founder(net.id()), state));
    let offered = OfferedState { place, state: state.into(), mark: None };
    let mark = Mark { place, digest: offered.digest(), confirmed: place, epoch_floor: 0 };
    let endorsements = [net.identity(), &Identity::from_seed([1; 32])]
        .map(|key| mark.as_replica(|statement| scope.endorse(key, statement)));
    let signed = Some(SignedMark { mark, endorsements: endorsements.into() });
    let stance = Stance {
        heard: signed.clone(),
        is_leaving: false,
        refuses: None,
        remembers: true,
        has_disk_trouble: false,
        line: Default::default(),
        date_s: u64::MAX,
        uptime: Default::default(),
        promised: Ballot { generation: 0, era: u32::MAX },
        mark: signed.clone(),
        log_end: Some(place),
        is_willing: true,
        is_standing: true,
        life: Some(swarm.life(liar).custody.life()),
    };
    let was_asked = Arc::new(AtomicBool::new(false));
    let asked = was_asked.clone();
    net.serve(move |_, _: AskStance| {
        asked.store(true, Relaxed);
        std::future::ready(Some((stance.clone(), None)))
    });
    let offered = OfferedState { mark: signed, ..offered };
    net.serve(move |_, _: FetchState| std::future::ready(Some(offered.clone())));
    net.serve(move |_, FetchCheckpoint { part, .. }| std::future::ready(Some(forgeries[&part].clone())));
    was_asked
}

fn assert_went_on_from(swarm: &Swarm, saves: Saves) {
    for (part, save) in saves {
        assert!(swarm.history(part).descends(Some(swarm.served()[&part].0), save.unwrap()), "{part:?}");
        assert!(swarm.served()[&part].0.step < 1 << 40);
    }
    assert_eq!(swarm.losses(), 0);
    assert!(swarm.up().into_iter().all(|node| swarm.life(node).custody.status().lost_count == 0));
}

async fn blackout(swarm: &mut Swarm, away: &[usize]) {
    let everyone = swarm.up();
    swarm.kill(&everyone);
    for node in everyone.into_iter().filter(|node| !away.contains(node)) {
        swarm.restart(node).await;
    }
}

#[test]
fn a_restart_goes_on_from_no_state_that_one_member_invents() {
    run(210, async |bed| {
        let mut swarm = Swarm::invited(bed, 14, 16).await;
        swarm.rest().await;
        let (liar, saves, state) = (villain(&swarm, PartId(0)), saves(&swarm), council_state(&swarm));
        blackout(&mut swarm, &[]).await;
        let was_asked = lie(&swarm, liar, state);
        swarm.serve_all(60).await;
        assert!(was_asked.load(Relaxed));
        assert!(swarm.parts().all(|part| swarm.history(part).restored() == saves[&part]));
    });
}

#[test]
fn a_replicas_false_mark_holds_up_no_restart_whether_or_not_a_voter_stays_away() {
    for away in [0, 1] {
        run(212, async |bed| {
            let mut swarm = Swarm::invited(bed, 14, 16).await;
            swarm.rest().await;
            let (voters, saves, state) = (swarm.voters(), saves(&swarm), council_state(&swarm));
            let is_learner = |node: &usize| {
                !voters.contains(node) && !swarm.life(*node).custody.status().replicas.is_empty()
            };
            let liar = swarm.up().into_iter().find(is_learner).unwrap();
            blackout(&mut swarm, &voters[1..=away]).await;
            let was_asked = lie(&swarm, liar, state);
            swarm.serve_all(120).await;
            assert!(was_asked.load(Relaxed));
            assert_went_on_from(&swarm, saves);
        });
    }
}

#[test]
fn a_members_false_mark_holds_up_no_recovery() {
    run(75, async |bed| {
        let swarm = Swarm::invited(bed, 20, 24).await;
        swarm.rest().await;
        let (voters, holders) = (swarm.voters(), swarm.holders(PartId(0)));
        let liar =
            swarm.up().into_iter().find(|node| !voters.contains(node) && !holders.contains(node)).unwrap();
        let (was_asked, mut saves) = (lie(&swarm, liar, council_state(&swarm)), saves(&swarm));
        swarm.kill(&Vec::from_iter(voters.into_iter().filter(|voter| !holders.contains(voter)).take(5)));
        saves.retain(|&part, _| {
            swarm.holders(part).iter().any(|one| *one != liar && swarm.up().contains(one))
        });
        let organiser = swarm.up().into_iter().find(|&node| node != liar).unwrap();
        swarm.recover(organiser, &swarm.organiser, 1).await.unwrap();
        swarm.wait(240).await;
        assert!(was_asked.load(Relaxed) && saves.contains_key(&PartId(0)));
        assert_went_on_from(&swarm, saves);
    });
}

#[test]
fn a_newcomers_false_mark_does_not_keep_a_small_council_from_restarting() {
    run(74, async |bed| {
        let mut swarm = Swarm::training(bed, 3, 8).await;
        let state = council_state(&swarm);
        blackout(&mut swarm, &[]).await;
        swarm.grow(1).await;
        let was_asked = lie(&swarm, 3, state);
        swarm.until("the council has a leader", 120, |swarm| !swarm.leaders().is_empty()).await;
        swarm.save_all(200).await;
        assert!(was_asked.load(Relaxed));
    });
}

#[test]
fn a_signers_false_mark_does_not_hold_back_a_founder_that_is_confirmed() {
    run(75, async |bed| {
        let mut swarm = Swarm::new(bed, 8);
        swarm.grow(2).await;
        swarm.settle(60).await;
        let was_asked = lie(&swarm, 1, council_state(&swarm));
        swarm.kill(&[0]);
        swarm.restart(0).await;
        swarm.confirm(0);
        swarm.until("the council has a leader", 120, |swarm| !swarm.leaders().is_empty()).await;
        assert!(was_asked.load(Relaxed));
    });
}

/// The commands of earlier releases' reviews, which old logs may still hold.
#[test]
fn a_leader_can_use_no_retired_command_to_choose_the_weights_or_use_up_the_epochs() {
    run(211, async |bed| {
        let swarm = Swarm::invited(bed, 14, 16).await;
        swarm.rest().await;
        let (saves, part, epoch) = (saves(&swarm), PartId(0), 1000);
        let label = forgery(part, Version { step: 1 << 40, ..saves[&part].unwrap() }).label;
        let from = Some(Copies { label, holders: vec![swarm.life(swarm.voters()[0]).net.id()] });
        let adopt = vec![Command::Doubt { epoch }, Command::Resume { part, epoch, serial: 0, from }];
        let leaps = (1..1900).map(|count| Command::Doubt { epoch: count << 21 }).collect();
        for commands in [adopt, leaps] {
            let liar = swarm.voters()[0];
            let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
            swarm.machine(liar).run(usurper.propose(commands)).await.unwrap();
            swarm.until("another leads", 60, |swarm| swarm.leaders().iter().any(|one| one.0 != liar)).await;
            swarm.serve_all(60).await;
        }
        swarm.train(true);
        swarm.save_all(90).await;
        assert!(swarm.parts().all(|part| swarm.saved(part).unwrap().epoch < 1 << 22));
        assert_went_on_from(&swarm, saves);
    });
}
