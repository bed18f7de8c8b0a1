//! Honest experts that are outside the trainers' filter.

use hivemesh_links::Host;
use hivemesh_model::Batch;
use hivemesh_sim::small_text;
use hivemesh_train::Trainer;
use hivemesh_world::Attack;

use crate::harness::{Harness, PART, play, race_in};

const SETS: [&str; 2] = ["model.grid=[4,4]", "traffic.probes.backward_share=0"];

/// The text by which `judge_export` scores, so many times.
fn batches(count: usize) -> Vec<Batch> {
    vec![Batch::new(small_text().held_out[..504].iter().map(|&byte| byte.into()).collect(), 8); count]
}

fn trainer(swarm: &Harness, host: Host) -> Trainer {
    swarm.node(host).unwrap().trainer().unwrap().clone()
}

async fn score(swarm: &Harness, host: Host, times: usize) -> f64 {
    swarm.machine(host).run(trainer(swarm, host).score(&batches(times))).await.flatten().unwrap().into()
}

/// Returns the trainers, none of which has called it since it grew.
async fn stop_with_a_large_expert(swarm: &Harness) -> Vec<Host> {
    swarm.wait(60).await;
    swarm.set_working(false);
    swarm.wait(10).await;
    let (client, rows) = (swarm.client(), Vec::from_iter((0..64 * 8).map(|at| (at as f32).powi(2).sin())));
    for _ in 0..600 {
        if let Ok(answer) = client.forward(PART, &rows).await {
            let louder = Vec::from_iter(answer.output.iter().map(|y| -1e-3 * y.signum()));
            let _lost = client.backward(&answer.ticket, &louder).await;
        }
    }
    swarm.plan().members.iter().filter(|member| member.trains()).map(|member| member.host).collect()
}

/// A trainer takes a few answers to notice.
async fn notice(swarm: &Harness, trainers: &[Host]) {
    for &host in trainers {
        score(swarm, host, 20).await;
        assert_eq!(trainer(swarm, host).large_experts(), [PART]);
    }
}

#[test]
fn trainers_see_what_is_exported_though_training_stopped_with_an_expert_outside_their_filter() {
    race_in(&SETS, async |swarm| {
        let trainers = stop_with_a_large_expert(swarm).await;
        notice(swarm, &trainers).await;
        swarm.judge_export(&small_text().held_out, &trainers).await.unwrap();
        assert_eq!(swarm.node(trainers[0]).unwrap().status().suspects, []);
    });
}

/// Nothing is waited for or tried again here: neither a check, nor an answer that is loud enough for one.
#[test]
fn an_export_is_what_trainers_see_from_their_first_call_to_a_large_expert() {
    race_in(&SETS, async |swarm| {
        let trainers = stop_with_a_large_expert(swarm).await;
        let exported = swarm.judge_export(&small_text().held_out, &[]).await.unwrap();
        for &host in &trainers {
            for call in 0..20 {
                let scored = score(swarm, host, 1).await;
                assert!(
                    (exported - scored).abs() < 0.03,
                    "call {call}: the export has {exported} bits, and not {scored}"
                );
            }
            assert_eq!(trainer(swarm, host).large_experts(), [PART]);
        }
    });
}

/// Its host may turn to noise at any time, however often it has answered truly.
#[test]
fn no_noise_gets_in_under_cover_of_a_large_expert() {
    play(&SETS, async |swarm| {
        let trainers = stop_with_a_large_expert(swarm).await;
        notice(swarm, &trainers).await;
        let exported = swarm.judge_export(&small_text().held_out, &trainers).await.unwrap();
        let liar = swarm.owner(PART).unwrap();
        let host = *trainers.iter().find(|&&host| host != liar).unwrap();
        swarm.turn(liar, Attack::Garbage);
        // Its other experts' noise is quieter, and takes some answers to notice.
        score(swarm, host, 20).await;
        let scored = score(swarm, host, 1).await;
        assert!((exported - scored).abs() < 0.03, "the export has {exported} bits, and not {scored}");
    });
}
