//! The defences were measured on the other architecture. They must spare an honest `nemotron_h`, and stop its liars.

use hivemesh_ids::PartId;
use hivemesh_run::Order;
use hivemesh_world::{Attack, Offence};

use crate::harness::{Harness, PART, race_in};

/// Its blocks are `ME*E`, with projections around the experts.
const SWARM: [&str; 9] = [
    "swarm.nodes=8",
    "swarm.train_share=0.75",
    "model.architecture.mamba.heads=2",
    "model.architecture.mamba.state=4",
    "model.width=16",
    "model.layers=2",
    "model.rounds=2",
    "model.top_k=4",
    "model.grid=[4,8]",
];

/// The same, with rows that are answered by sums.
pub fn with_groups() -> Vec<&'static str> {
    [&SWARM[..], &["model.architecture.groups={size=4,per_token=2}"]].concat()
}

/// Each member that any node but the `liar` names, and for what.
fn named(swarm: &Harness, liar: Option<hivemesh_links::Host>) -> Vec<(String, Offence)> {
    let judges = swarm.nodes().into_iter().filter(|&host| Some(host) != liar);
    let suspects = judges.flat_map(|host| swarm.node(host).unwrap().status().suspects);
    suspects.filter(|one| one.named).map(|one| (one.id, one.offence)).collect()
}

#[test]
fn an_honest_swarm_learns_and_keeps_its_owners_even_at_the_highest_rate() {
    learns_and_keeps_its_owners(&SWARM);
}

#[test]
fn so_does_one_with_groups() {
    learns_and_keeps_its_owners(&with_groups());
}

fn learns_and_keeps_its_owners(settings: &[&str]) {
    race_in(settings, async |swarm| {
        let parts = 0..swarm.record().setup().spec.parts();
        let owners = || Vec::from_iter(parts.clone().map(|part| swarm.owner(PartId(part))));
        let (before, bits) = (owners(), swarm.saved_bits_per_byte().await);
        for rate in [1.0, 10.0, 1.0] {
            swarm.give(Order::ScaleRate(rate)).await;
            swarm.wait(120).await;
        }
        swarm.recovers().await;
        assert_eq!((owners(), named(swarm, None)), (before, Vec::new()));
        assert!(swarm.saved_bits_per_byte().await < bits - 0.1);
    });
}

#[test]
fn a_host_that_answers_with_noise_is_named_by_all_the_others() {
    names_a_noisy_host(&SWARM);
}

#[test]
fn so_is_one_whose_sums_are_noise() {
    names_a_noisy_host(&with_groups());
}

fn names_a_noisy_host(settings: &[&str]) {
    race_in(settings, async |swarm| {
        let liar = swarm.owner(PART).unwrap();
        swarm.turn(liar, Attack::Garbage);
        let by_all = vec![(swarm.id(liar).to_string(), Offence::FalseAnswers); 7];
        swarm.until("the liar is named, and nobody else", 120, || named(swarm, Some(liar)) == by_all).await;
        swarm.recovers().await;
    });
}

/// Its sums are of the usual size, so only a spot check can find it. The limit is that for reversed input gradients.
#[test]
fn a_host_that_reverses_only_its_sums_is_named() {
    race_in(&with_groups(), async |swarm| {
        let liar = swarm.owner(PART).unwrap();
        swarm.turn(liar, Attack::FlipSums);
        let is_named = || named(swarm, Some(liar)).len() >= 7;
        swarm.until("the liar is named", 1500, is_named).await;
        assert!(named(swarm, Some(liar)).iter().all(|(id, _)| *id == swarm.id(liar).to_string()));
        swarm.recovers().await;
    });
}
