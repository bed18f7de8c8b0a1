//! A run that is founded while its first members' clocks are fast.

use hivemesh_run::Validation;
use hivemesh_testbed::run;

use super::*;

#[test]
fn the_curve_follows_the_run_once_the_clocks_are_right_and_when_their_date_comes() {
    run(4, |bed| async move {
        let validation = Some(Validation { every_s: 10, ..Validation::default() });
        let run = RunFile { validation, ..RunFile::new("test", Swarm::small_model()) };
        let steps = TrainConfig { step_tokens_max: Some(128) };
        let mut swarm = Swarm::found(&bed, run, Allowance::default(), steps).await;
        swarm.add().await;
        swarm.add().await;
        for member in &swarm.members {
            member.machine.set_clock(400.0, 0.0);
            member.node.set_training(true);
        }
        bed.sleep(seconds(100)).await;
        swarm.members.iter().for_each(|member| member.machine.set_clock(0.0, 0.0));
        swarm.add().await;
        bed.sleep(seconds(120)).await;
        for _ in 0..20 {
            let before = swarm.members[0].node.progress().tokens;
            bed.sleep(seconds(25)).await;
            for member in &swarm.members {
                let curve = member.node.progress().curve;
                assert!(
                    curve.len() > 5 && curve.last().map(|last| last.tokens) > before,
                    "it is frozen: {curve:?}"
                );
            }
        }
    });
}
