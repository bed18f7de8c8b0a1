//! Honest experts that are outside the trainers' filter.

use hivemesh_sim::small_text;

use crate::harness::{PART, race_in};

#[test]
fn trainers_see_what_is_exported_though_training_stopped_with_an_expert_outside_their_filter() {
    race_in(&["model.grid=[4,4]", "traffic.probes.backward_share=0"], async |swarm| {
        swarm.wait(60).await;
        swarm.set_working(false);
        swarm.wait(10).await;
        let (client, rows) =
            (swarm.client(), Vec::from_iter((0..64 * 8).map(|at| (at as f32).powi(2).sin())));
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
        swarm.judge_export(&small_text().held_out, &trainers).await.unwrap();
        assert_eq!(swarm.node(trainers[0]).unwrap().status().suspects, []);
    });
}
