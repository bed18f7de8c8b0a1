//! Honest experts that are outside the trainers' filter.

use hivemesh_links::Host;
use hivemesh_sim::small_text;

use crate::harness::{Harness, PART, ROW, play, race_in};

const SETS: [&str; 2] = ["model.grid=[4,4]", "traffic.probes.backward_share=0"];

/// Returns the trainers, which have all noticed it.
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
    let trainers = swarm.plan().members.iter().filter(|member| member.trains()).map(|member| member.host);
    let trainers = Vec::from_iter(trainers);
    // A trainer takes a few answers to notice.
    let batches = vec![
        hivemesh_model::Batch::new(
            small_text().held_out[..504].iter().map(|&byte| byte.into()).collect(),
            8
        );
        20
    ];
    for &host in &trainers {
        let trainer = swarm.node(host).unwrap().trainer().unwrap().clone();
        swarm.machine(host).run(trainer.score(&batches)).await;
        assert_eq!(trainer.large_experts(), [PART]);
    }
    trainers
}

#[test]
fn trainers_see_what_is_exported_though_training_stopped_with_an_expert_outside_their_filter() {
    race_in(&SETS, async |swarm| {
        let trainers = stop_with_a_large_expert(swarm).await;
        swarm.judge_export(&small_text().held_out, &trainers).await.unwrap();
        assert_eq!(swarm.node(trainers[0]).unwrap().status().suspects, []);
    });
}

/// Its host could turn to noise meanwhile.
#[test]
fn a_large_expert_is_left_out_again_when_it_cannot_be_compared_with_its_save() {
    play(&SETS, async |swarm| {
        let host = stop_with_a_large_expert(swarm).await[0];
        let node = swarm.node(host).unwrap();
        let (trainer, client) = (node.trainer().unwrap(), node.client().clone());
        node.client().world().spawn(async move {
            loop {
                let _lost = client.forward(PART, &ROW).await;
                client.world().sleep(std::time::Duration::from_secs(1)).await;
            }
        });
        swarm.until("its save bears it out", 300, || trainer.is_borne_out(PART)).await;
        swarm.wait(120).await;
        swarm.until("it is still in use", 60, || trainer.is_borne_out(PART)).await;

        swarm.kill_a_majority(&[host, swarm.owner(PART).unwrap()]);
        swarm.until("it is left out", 240, || !trainer.is_borne_out(PART)).await;
        assert_eq!(trainer.large_experts(), [PART]);
    });
}

/// As when its host fails the calls that are sampled, or other parts' checks take all the time.
#[test]
fn a_large_expert_is_left_out_again_when_it_has_long_gone_unchecked() {
    play(&SETS, async |swarm| {
        let node = swarm.node(stop_with_a_large_expert(swarm).await[0]).unwrap();
        let (trainer, client) = (node.trainer().unwrap(), node.client().clone());
        let calling = node.client().world().spawn_owned(async move {
            loop {
                let _lost = client.forward(PART, &ROW).await;
                client.world().sleep(std::time::Duration::from_secs(1)).await;
            }
        });
        swarm.until("its save bears it out", 300, || trainer.is_borne_out(PART)).await;
        drop(calling);
        swarm.wait(900).await;
        assert!(trainer.is_borne_out(PART));
        swarm.until("it is left out", 420, || !trainer.is_borne_out(PART)).await;
    });
}
