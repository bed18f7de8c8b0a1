//! Scenario files load, and each mistake in one gets a line that names it.

use hivemesh_scenario::file::{FaultKind, Span};
use hivemesh_scenario::{Overrides, Scenario};

const HOME: &str = include_str!("../../../../scenarios/home.toml");

fn home_with(sets: &[&str]) -> Result<Scenario, String> {
    let overrides = Overrides { sets: sets.iter().map(|&set| set.into()).collect(), ..Overrides::default() };
    Scenario::parse(HOME, &overrides).map_err(|error| error.to_string())
}

#[test]
fn every_scenario_of_the_project_loads_and_survives_being_written_out() {
    let files: Vec<_> =
        std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios")).unwrap().collect();
    assert!(files.len() >= 6);
    for file in files {
        let scenario = Scenario::load(&file.unwrap().path(), &Overrides::default()).unwrap();
        let again = Scenario::parse(&scenario.to_toml(), &Overrides::default());
        assert_eq!(again.unwrap(), scenario);
    }
}

#[test]
fn the_command_line_overrides_keys_the_seed_and_the_faults() {
    let sets = ["swarm.nodes=50", "links.rtt_ms=[1, 2]", "faults.0.kind=power_loss", "swarm.disk_mb=9"];
    let scenario = home_with(&sets).unwrap();
    assert_eq!((scenario.swarm.nodes, scenario.swarm.disk_mb), (50, Some(9.0)));
    assert_eq!(scenario.links.rtt_ms, Some(Span([1.0, 2.0])));
    assert!(matches!(scenario.faults[0].kind, FaultKind::PowerLoss(_)));

    let calm = Scenario::parse(HOME, &Overrides { seed: Some(9), calm: true, sets: Vec::new() }).unwrap();
    assert_eq!((calm.seed, calm.churn, calm.faults.len()), (9, None, 0));
}

#[test]
fn each_mistake_gets_one_line_that_names_it() {
    for (set, expected) in [
        ("colour=red", "unknown key `colour`"),
        ("swarm.node=5", "unknown key `node`, expected one of `nodes`"),
        ("faults.0.factor=2", "faults[0]: unknown key `factor`"),
        ("faults.0.select.cuont=2", "unknown key `cuont`"),
        ("faults.0.kind=flood", "unknown value `flood`"),
        ("faults.0={at_s=1, kind='bad_gradients', rows=1}", "unknown key `rows`"),
        ("faults.0.select.class=fibre", "\"fibre\" is not in links.classes"),
        ("faults.0.select.count=2", "by count or by share"),
        ("faults.3.at_s=1", "not a place in a list of 1"),
        ("swarm.nodes=many", "swarm.nodes: invalid type"),
        ("swarm.nodes=2", "at least 3"),
        ("swarm.nodes=70000", "too many"),
        ("links.loss=1.5", "links.loss is 1.5; it must be from 0 to 1"),
        ("links.loss=nan", "links.loss is"),
        ("links.rtt_ms=[9, 1]", "the smaller first"),
        ("links.rtt_ms=slow", "a number or a range"),
        ("churn.disk.own=0.1", "churn.disk add up to 0.700"),
        ("model.round=2", "model: unknown key `round`"),
        ("model.rounds=9", "rounds is 9"),
        ("model.preset=huge", "one of tiny, small, medium, loom"),
        ("model.hollow=true", "only `loom` has been timed"),
        ("model.hollow=1", "true or false"),
        ("swarm.slowdown=2", "needs model.hollow"),
        ("train_s", "KEY=VALUE"),
    ] {
        let problem = home_with(&[set]).unwrap_err();
        assert!(problem.contains(expected) && !problem.contains('\n'), "{set}: {problem}");
    }
    let problem = Scenario::parse("name = 'x'\nseed = = 1", &Overrides::default()).unwrap_err().to_string();
    assert!(problem.starts_with("line 2: "), "{problem}");
}

#[test]
fn the_model_is_its_preset_on_bytes_with_any_size_overridden() {
    let sets = ["model.preset=loom", "model.layers=2", "model.rounds=2", "model.expert_params=102400"];
    let spec = home_with(&sets).unwrap().model_spec();
    assert_eq!((spec.vocab, spec.width, spec.layers, spec.rounds), (256, 1024, 2, 2));
    assert_eq!((spec.expert_params(), spec.seed, spec.skew.unwrap().call_share), (102_400, 1, 0.4));
}
