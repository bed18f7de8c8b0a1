//! What a researcher's own program is answered while parts go back.

use std::cell::Cell;

use hivemesh_ids::PartId;
use hivemesh_testbed::run;

use super::*;

#[test]
fn a_programs_forward_calls_are_answered_all_through_a_rollback_on_steady_links() {
    for seed in 0..6 {
        assert_eq!(call_through_rollbacks(seed, Some(300.0)), (Vec::new(), 0), "seed {seed}");
    }
}

#[test]
fn few_of_a_programs_forward_calls_fail_in_a_rollback_on_home_links() {
    let harm = |(errors, left_out): (Vec<_>, _)| errors.len() + left_out;
    let harm: usize = (0..10).map(|seed| harm(call_through_rollbacks(seed, None))).sum();
    assert!(harm <= 20, "{harm} calls failed or were left out");
}

/// See `journal/bugs/joins-during-a-rollback.md`.
#[test]
#[should_panic(expected = "a call failed")]
fn known_bug_a_programs_forward_calls_are_answered_all_through_a_rollback() {
    for seed in 0..80 {
        assert_eq!(call_through_rollbacks(seed, None), (Vec::new(), 0), "a call failed with seed {seed}");
    }
}

/// The calls' errors, and how often an expert was not among the available.
fn call_through_rollbacks(seed: u64, round_trip_ms: Option<f64>) -> (Vec<hivemesh_client::CallError>, usize) {
    run(seed, |bed| async move {
        round_trip_ms.into_iter().for_each(|ms| bed.set_links(hivemesh_testbed::Links::steady(ms)));
        let swarm = Swarm::of_run(&bed, 5, |run| run, TrainConfig::default()).await;
        let ((machine, guest), rows) = (swarm.guest().await, [0.5; 16]);
        let program = guest.client.for_program();
        let calls = Vec::from_iter((0..8).map(|expert| (PartId(expert), &rows[..])));
        guest.follow_experts();
        bed.sleep(seconds(10)).await;
        let snapshot = machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap();
        let is_over = Cell::new(false);
        let roll_back = async {
            for _ in 0..3 {
                machine.run(guest.roll_back(&swarm.organiser, snapshot.id, false)).await.unwrap().unwrap();
                bed.sleep(seconds(15)).await;
            }
            is_over.set(true);
        };
        let call = async {
            let (mut errors, mut left_out) = (Vec::new(), 0);
            while !is_over.get() {
                let available = program.available_experts();
                left_out += calls.iter().filter(|call| available.iter().all(|one| one.0 != call.0)).count();
                let answers = machine.run(program.forward_many(&calls)).await.unwrap().unwrap();
                errors.extend(answers.into_iter().filter_map(Result::err));
                bed.sleep(Duration::from_millis(100)).await;
            }
            (errors, left_out)
        };
        futures::future::join(roll_back, call).await.1
    })
}
