//! How long steps go without an expert that is outside their filter, when its save is slow to come.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_custody::PartState;
use hivemesh_ids::PartId;
use hivemesh_model::{Batch, Model, ModelSpec};
use hivemesh_testbed::Testbed;
use hivemesh_train::{SavedParts, TrainConfig, Trainer};
use parking_lot::Mutex;

use crate::harness::*;
use crate::training::{TEXT, start_trainer};

const HOSTS: usize = 6;

/// Trains a little, and makes the first `large` experts loud. Returns every part's state.
async fn stop_with_large_experts(bed: &Testbed, swarm: &Swarm, large: u32) -> Vec<PartState> {
    let (member, trainer) = (&swarm.members[HOSTS], start_trainer(&swarm.members[HOSTS]));
    bed.sleep(seconds(20)).await;
    trainer.set_running(false);
    let make_loud = async |part| {
        for _ in 0..600 {
            // Home links lose a few calls in thousands.
            let Ok(answer) = member.client.forward(PartId(part), &varied_rows()).await else { continue };
            let louder = Vec::from_iter(answer.output.iter().map(|y| -1e-3 * y.signum()));
            let _ = member.client.backward(&answer.ticket, &louder).await;
        }
    };
    member.run(join_all((0..large).map(make_loud))).await;
    swarm.members.iter().for_each(|member| member.host.set_rate_scale(0.0));
    bed.sleep(seconds(30)).await;
    let parts = 0..member.client.spec().parts();
    join_all(parts.map(|part| swarm.members[part as usize % HOSTS].state(PartId(part)))).await
}

fn varied_rows() -> Vec<f32> {
    (0..32 * small_spec().expert_width).map(|at| (at as f32).powi(2).sin()).collect()
}

fn tokens() -> Vec<u32> {
    TEXT.bytes().take(30 * (small_spec().context + 1)).map(u32::from).collect()
}

async fn paused_trainer(bed: &Testbed, member: &Member, saves: SavedParts) -> Trainer {
    let text = Arc::new(bytes::Bytes::from(TEXT));
    let trainer = Trainer::start_with(member.client.clone(), text, TrainConfig::default(), Some(saves));
    bed.sleep(seconds(30)).await;
    trainer
}

/// Rehearses steps for so long, and returns the loss of one more.
async fn loss_after(bed: &Testbed, member: &Member, trainer: &Trainer, time: Duration) -> f64 {
    let (batches, until) = ([Batch::new(tokens(), small_spec().context)], bed.now() + time);
    while bed.now() < until {
        member.run(trainer.rehearse(&batches)).await;
    }
    member.run(trainer.rehearse(&batches)).await.unwrap().into()
}

/// The large expert's takes so long to come.
fn slow_saves(states: &[PartState], member: &Member, fetch_s: u64) -> SavedParts {
    let (states, world) = (states.to_vec(), member.client.world().clone());
    SavedParts(Arc::new(move |part| {
        let (state, world) = (states[part.0 as usize].clone(), world.clone());
        Box::pin(async move {
            world.sleep(seconds(if part == EXPERT { fetch_s } else { 0 })).await;
            Some((state.version, small_spec().weights_in(part, Some(&state.bytes)).unwrap()))
        })
    }))
}

fn exported_bits(states: &[PartState]) -> f64 {
    let mut model = Model::initial(&small_spec());
    (0..).zip(states).for_each(|(part, state)| model.load(PartId(part), &state.bytes).unwrap());
    model.bits_per_token_over(&Vec::from_iter(tokens().chunks(small_spec().context + 1)), 1)
}

#[test]
fn no_step_goes_without_a_large_expert_whose_save_takes_minutes() {
    assert_no_step_goes_without_the_expert(|states, member| slow_saves(states, member, 200));
}

/// A host's noise looks the same then. See `journal/bugs/large-experts.md`.
#[test]
#[should_panic(expected = "a step goes without the expert")]
fn known_bug_no_step_goes_without_a_large_expert_whose_save_cannot_be_had() {
    assert_no_step_goes_without_the_expert(|_, _| {
        SavedParts(Arc::new(|_| Box::pin(std::future::ready(None))))
    });
}

fn assert_no_step_goes_without_the_expert(saves: fn(&[PartState], &Member) -> SavedParts) {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 1).await;
        let (states, member) = (stop_with_large_experts(&bed, &swarm, 1).await, &swarm.members[HOSTS]);
        let trainer = paused_trainer(&bed, member, saves(&states, member)).await;
        for _ in 0..4 {
            let seen = member.run(trainer.rehearse(&[Batch::new(tokens(), small_spec().context)])).await;
            let is_as_exported = |seen| (exported_bits(&states) - f64::from(seen)).abs() < 0.03;
            assert!(seen.is_none_or(is_as_exported), "a step goes without the expert");
            bed.sleep(seconds(60)).await;
        }
    });
}

#[test]
fn steps_wait_for_a_large_experts_save_or_are_dropped_and_use_it_however_slowly_it_comes() {
    hivemesh_testbed::run(1, |bed| async move {
        let swarm = Swarm::start(&bed, small_spec(), HOSTS, 1).await;
        let (states, member) = (stop_with_large_experts(&bed, &swarm, 1).await, &swarm.members[HOSTS]);
        let exported = exported_bits(&states);
        let unaided =
            Trainer::start(member.client.clone(), Arc::new(bytes::Bytes::from(TEXT)), TrainConfig::default());
        bed.sleep(seconds(30)).await;
        let without = loss_after(&bed, member, &unaided, Duration::ZERO).await;
        assert!((exported - without).abs() > 0.03, "the expert makes no difference: {exported}, {without}");
        drop(unaided);

        for fetch_s in [25, 45, 200] {
            let trainer = paused_trainer(&bed, member, slow_saves(&states, member, fetch_s)).await;
            let first = member.run(trainer.rehearse(&[Batch::new(tokens(), small_spec().context)])).await;
            let is_as_exported = first.map(|seen| (exported - f64::from(seen)).abs() < 0.03);
            assert_eq!(is_as_exported, (fetch_s < 30).then_some(true), "{first:?}, and not {exported}");
            let seen = loss_after(&bed, member, &trainer, seconds(fetch_s)).await;
            assert_eq!(trainer.large_experts(), [EXPERT]);
            assert!((exported - seen).abs() < 0.03, "after {fetch_s} s steps see {seen}, and not {exported}");
        }
    });
}

/// There are more of them than can be fetched every 20 s, and each save is behind what is served.
#[test]
fn each_of_many_large_experts_has_its_turn_to_be_fetched_again() {
    hivemesh_testbed::run(2, |bed| async move {
        let spec = ModelSpec { grid: vec![2, 7, 7], ..small_spec() };
        let swarm = Swarm::start(&bed, spec.clone(), HOSTS, 1).await;
        let (states, member) = (stop_with_large_experts(&bed, &swarm, 10).await, &swarm.members[HOSTS]);
        let fetches = Arc::new(Mutex::new(BTreeMap::<PartId, u32>::new()));
        let counts = fetches.clone();
        let saves = SavedParts(Arc::new(move |part| {
            *counts.lock().entry(part).or_default() += 1;
            let state = &states[part.0 as usize];
            let version = if spec.is_expert(part) { epoch(1, 1) } else { state.version };
            Box::pin(std::future::ready(Some((version, spec.weights_in(part, Some(&state.bytes)).unwrap()))))
        }));
        let trainer = paused_trainer(&bed, member, saves).await;
        loss_after(&bed, member, &trainer, seconds(140)).await;
        let counts = Vec::from_iter(trainer.large_experts().iter().map(|part| fetches.lock()[part]));
        // One fetch in 3 s is affordable, so each expert has one in 30 s.
        assert_eq!(counts, [5; 10]);
    });
}
