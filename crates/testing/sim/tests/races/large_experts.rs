//! Honest experts that are outside the trainers' filter.

use hivemesh_links::Host;
use hivemesh_model::Batch;
use hivemesh_scenario::{DiskLeft, Roles};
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

/// Every later fetch of a save then fails.
#[test]
fn no_noise_gets_in_under_cover_of_a_large_expert_whose_council_has_stopped() {
    play(&SETS, async |swarm| {
        let trainers = stop_with_a_large_expert(swarm).await;
        notice(swarm, &trainers).await;
        let liar = swarm.owner(PART).unwrap();
        let host = *trainers.iter().find(|&&host| host != liar).unwrap();
        // The voters that will die first give their parts away, so that every expert still answers.
        let mut doomed = swarm.voters();
        let majority = doomed.len() / 2 + 1;
        doomed.retain(|voter| ![host, liar].contains(voter));
        doomed.truncate(majority);
        doomed.iter().for_each(|&voter| swarm.node(voter).unwrap().custody().set_parts_max(Some(0)));
        let own_nothing = || doomed.iter().all(|&voter| swarm.parts_on(voter).is_empty());
        swarm.until("they own nothing", 120, own_nothing).await;
        let exported = swarm.judge_export(&small_text().held_out, &[host]).await.unwrap();
        // The trainer must have the saves of the liar's other experts too, or it would go without those.
        swarm.turn(liar, Attack::Garbage);
        score(swarm, host, 20).await;
        swarm.kill(&doomed, DiskLeft::Own);
        swarm.stays_leaderless(30).await;
        score(swarm, host, 20).await;
        assert_eq!(swarm.owner(PART), Some(liar));
        let scored = score(swarm, host, 1).await;
        assert!((exported - scored).abs() < 0.03, "the export has {exported} bits, and not {scored}");
    });
}

/// Steps then use a save that is some tens of seconds old, while their gradients go to the expert as it is now.
fn shrinks_within(limit_s: u64, seed: u64) {
    race_in(&[SETS[0], SETS[1], &format!("seed={seed}")], async |swarm| {
        let trainers = stop_with_a_large_expert(swarm).await;
        notice(swarm, &trainers).await;
        swarm.set_working(true);
        let has_shrunk = || trainers.iter().all(|&host| trainer(swarm, host).large_experts().is_empty());
        swarm.until("it is within every trainer's filter", limit_s, has_shrunk).await;
        swarm.judge_export(&small_text().held_out, &trainers).await.unwrap();
    });
}

/// It needs about as long as its limit, so several seeds are tried. See `journal/bugs/large-experts.md`.
#[test]
#[should_panic(expected = "it is within every trainer's filter")]
fn known_bug_a_large_expert_shrinks_while_steps_compute_it_from_an_old_save() {
    (1..=8).for_each(|seed| shrinks_within(900, seed));
}

/// The test above would also pass if the expert never shrank.
#[test]
fn a_large_expert_shrinks_in_the_end_and_is_then_exported_as_trainers_see_it() {
    shrinks_within(2700, 1);
}

/// Only its save tells its answers from noise. See `journal/bugs/large-experts.md`.
#[test]
fn no_step_goes_without_a_large_expert_whose_save_is_slow_to_come() {
    play(&SETS, async |swarm| {
        let host = stop_with_a_large_expert(swarm).await[0];
        let exported = swarm.judge_export(&small_text().held_out, &[]).await.unwrap();
        let set_read_s = |seconds| {
            let time = std::time::Duration::from_secs(seconds);
            swarm.nodes().into_iter().for_each(|host| swarm.machine(host).disk().set_read_time(time));
        };
        set_read_s(20);
        let step = swarm.machine(host).run(trainer(swarm, host).rehearse(&batches(1))).await.unwrap();
        set_read_s(0);
        swarm.judge_export(&small_text().held_out, &[host]).await.unwrap();
        assert_eq!(trainer(swarm, host).large_experts(), [PART]);
        assert!(
            step.is_none_or(|bits| (exported - f64::from(bits)).abs() < 0.03),
            "a step goes without the expert: it sees {step:?} bits, and the export has {exported}"
        );
    });
}
