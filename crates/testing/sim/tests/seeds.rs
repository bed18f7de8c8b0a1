//! A few of the seeds that `lab sim` runs by the thousand.
//!
//! Any change to the node changes a seed's interleaving, so no seed stands for a bug. Each bug that one has
//! found is a story in `races`, which forces its case and asserts that it occurred.

use hivemesh_sim::{Outcome, Simulation};

fn pass(simulation: &Simulation) -> Outcome {
    let outcome = simulation.run();
    assert!(outcome.passed(), "seed {} failed:\n{outcome}", simulation.scenario.seed);
    for (promise, tally) in outcome.report.verdict.promises.each() {
        assert_ne!(tally.checked, 0, "seed {} never put `{promise}` to the test", simulation.scenario.seed);
    }
    outcome
}

/// The first few seeds that have drawn something. A draw doesn't depend on the node.
fn those(count: usize, has_drawn: impl Fn(&Simulation) -> bool) -> Vec<Simulation> {
    let simulations: Vec<_> = (0..1000).map(Simulation::drawn).filter(has_drawn).take(count).collect();
    assert_eq!(simulations.len(), count);
    simulations
}

fn pass_those(count: usize, has_drawn: impl Fn(&Simulation) -> bool) {
    let simulations = those(count, has_drawn);
    std::thread::scope(|scope| {
        simulations.iter().for_each(|simulation| drop(scope.spawn(|| pass(simulation))))
    });
}

fn idle_s(simulation: &Simulation) -> u64 {
    simulation.drawn.as_ref().map_or(0, |extras| (extras.idle.end - extras.idle.start).as_secs())
}

#[test]
fn a_seed_replays_exactly() {
    let simulations =
        those(2, |simulation| simulation.scenario.swarm.councils == Some(2) && idle_s(simulation) == 0);
    let [first, again, other] = [0, 0, 1].map(|index| pass(&simulations[index]).digest());
    assert_eq!(first, again);
    assert_ne!(first, other);
}

#[test]
fn seeds_with_many_short_faults_pass() {
    pass_those(8, |simulation| simulation.scenario.faults.len() >= 5 && idle_s(simulation) == 0);
}

#[test]
fn seeds_with_three_councils_pass() {
    pass_those(3, |simulation| simulation.scenario.swarm.councils == Some(3) && idle_s(simulation) == 0);
}

#[test]
fn seeds_with_an_absence_of_a_quarter_to_half_an_hour_pass() {
    pass_those(2, |simulation| (900..1800).contains(&idle_s(simulation)));
}

#[test]
fn seeds_with_a_rollback_pass_and_parts_really_go_back() {
    let has_rollback =
        |simulation: &Simulation| simulation.drawn.as_ref().is_some_and(|extras| extras.rollback.is_some());
    let simulations = those(2, |simulation| {
        has_rollback(simulation) && simulation.scenario.faults.len() <= 3 && idle_s(simulation) == 0
    });
    let losses: usize =
        simulations.iter().map(|simulation| pass(simulation).report.verdict.losses.len()).sum();
    assert_ne!(losses, 0);
}

#[test]
fn seeds_that_go_on_to_a_schism_pass() {
    pass_those(2, |simulation| {
        let sequel = simulation.drawn.as_ref().and_then(|extras| extras.sequel.as_ref());
        matches!(sequel, Some(hivemesh_sim::Sequel::Schism { .. })) && idle_s(simulation) == 0
    });
}
