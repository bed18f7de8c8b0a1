//! The simulator's own judges, each shown a swarm that deserves to fail.

use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_scenario::DiskLeft;
use hivemesh_sim::{Routine, Simulation, small_text};
use hivemesh_world::Attack;

use crate::harness::{PART, play, race, race_in, scenario};

#[test]
fn a_stall_that_no_fault_explains_fails_the_run_though_saving_resumes() {
    let outcome = play(&[], async |swarm| {
        let story = async {
            swarm.wait(5).await;
            // The record is not told, so all that it shows is nodes that are well and don't save.
            swarm.nodes().into_iter().for_each(|host| swarm.machine(host).disk().set_full(true));
            swarm.wait(100).await;
            swarm.nodes().into_iter().for_each(|host| swarm.machine(host).disk().set_full(false));
            swarm.recovers().await;
        };
        tokio::select! {
            biased;
            () = story => {}
            never = swarm.keep_noting_voters() => never,
        }
    });
    assert!(outcome.failures.iter().any(|failure| failure.contains("stayed unsaved")), "{outcome}");
}

#[test]
fn an_export_that_scores_otherwise_than_the_trainers_do_is_noticed() {
    play(&[], async |swarm| {
        let trainer = swarm.plan().members.iter().find(|member| member.trains()).unwrap().host;
        let text = small_text().held_out;
        swarm.wait(30).await;
        swarm.judge_export(&text, &[trainer]).await.unwrap();

        // Every expert answers with noise, and the saves stay true.
        swarm.nodes().into_iter().for_each(|host| swarm.turn(host, Attack::Garbage));
        let why = swarm.judge_export(&text, &[trainer]).await.unwrap_err();
        assert!(why.starts_with("the export scores"), "{why}");
    });
}

#[test]
fn a_last_export_that_scores_over_the_limit_for_a_wreck_is_noticed() {
    play(&[], async |swarm| {
        let simulation = Simulation { scenario: scenario(&[]), text: small_text(), drawn: None };
        let bits = swarm.judge_export(&simulation.text.held_out, &[]).await.unwrap();
        let judge = async |limit| simulation.judge_last_model(swarm, limit, false, &mut Vec::new()).await;
        assert_eq!(judge(bits + 0.25).await, Ok(()));
        assert!(judge(bits - 0.25).await.is_err_and(|why| why.starts_with("the export is wrecked")));
    });
}

#[test]
fn a_part_that_has_begun_again_is_noticed_though_the_checker_excuses_it() {
    race(async |swarm| {
        let before = swarm.saved_versions();
        swarm.kill(&[swarm.owner(PART).unwrap()], DiskLeft::Own);
        swarm.recovers().await;
        assert_eq!(swarm.broken_descent(&before), None);

        let ((probe, guest), organiser) = (swarm.organiser_probe(), swarm.organiser());
        let snapshot = swarm.machine(probe).run(guest.take_snapshot(organiser)).await.unwrap().unwrap().id;
        swarm.recovers().await;
        let before = swarm.saved_versions();
        swarm.machine(probe).run(guest.roll_back(organiser, snapshot, false)).await.unwrap().unwrap();
        swarm.recovers().await;
        assert!(swarm.broken_descent(&before).is_some());
    });
}

#[test]
fn a_squeeze_makes_experts_wait_for_room_and_they_come_back() {
    play(&["swarm.nodes=8", "model.grid=[3,4]"], async |swarm| {
        let squeeze = Routine::Squeeze { during: Duration::ZERO..Duration::from_secs(45), share: 0.6 };
        let waits = |part: &PartId| swarm.nodes().iter().all(|&host| !swarm.parts_on(host).contains(part));
        let count = async {
            swarm.wait(44).await;
            swarm.experts().into_iter().filter(waits).count()
        };
        let (_, waiting) = futures::future::join(squeeze.play(swarm), count).await;
        assert!(waiting >= 2, "only {waiting} experts waited");
        swarm.recovers().await;
    });
}

/// An expert then has a row in one report of several, and none in the rest.
#[test]
fn biases_stay_far_from_their_limit_when_there_are_many_more_experts_than_rows() {
    race_in(&["swarm.nodes=6", "swarm.train_share=0.3", "model.grid=[12,16]"], async |swarm| {
        swarm.wait(240).await;
        let hosted =
            swarm.nodes().into_iter().flat_map(|host| swarm.node(host).unwrap().host().status().parts);
        let mut biases =
            Vec::from_iter(hosted.filter(|it| swarm.experts().contains(&it.part)).map(|it| it.bias));
        biases.sort_by(f32::total_cmp);
        let (median, highest) = (biases[biases.len() / 2], biases[biases.len() - 1]);
        assert!(median.abs() < 1.0 && highest < 6.0, "the median is {median}, and the highest {highest}");
        let trainers = swarm.plan().members.iter().filter(|member| member.trains()).map(|member| member.host);
        swarm.judge_export(&small_text().held_out, &Vec::from_iter(trainers)).await.unwrap();
    });
}
