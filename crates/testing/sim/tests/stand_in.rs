//! The stand-in, for a model that is small enough to try in seconds, with made-up measurements.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_history::Figures;
use hivemesh_ids::PartId;
use hivemesh_model::{Costs, Kernel, ModelSpec, TrainablePart, stand_in};
use hivemesh_scenario::{Overrides, Scenario};
use hivemesh_sim::{Outcome, StandIn};

const LOOM: &str = include_str!("../../../../scenarios/loom-stand-in.toml");
const SMALLER: [&str; 10] = [
    "train_s=45",
    "swarm.nodes=32",
    "model.layers=2",
    "model.grid=[2, 8, 8]",
    "model.vocab=4096",
    "model.context=256",
    "model.expert_hidden=512",
    "traffic.probes.calls_per_s=2",
    "traffic.join_probe_every_s=20",
    "record.expert_share=1",
];

fn scenario(sets: &[&str]) -> Result<Scenario, String> {
    let overrides = Overrides { sets: sets.iter().map(|&set| set.into()).collect(), ..Overrides::default() };
    Scenario::parse(LOOM, &overrides).map_err(|error| error.to_string())
}

/// Each row of a call takes `row_s` each way, and anything else a millisecond.
fn costs(model: ModelSpec, row_s: f64) -> Costs {
    use Kernel::*;
    let calls = [ExpertForward, ExpertBackward].map(|kernel| (kernel, vec![(1, row_s)]));
    let owning = [ExpertStep, ShardStep, ShardAccumulate, SaveDiff, SavePatch, SaveMovement];
    let training = [TrunkForward, TrunkLoss, TrunkBackward, ShardPull, ShardCompress];
    let others = owning.into_iter().chain(training).map(|kernel| (kernel, vec![(1, 1e-3)]));
    Costs {
        model,
        shard_len: 1 << 17,
        kernels: others.chain(calls).collect(),
        serial_share: None,
        card_speedup: None,
    }
}

fn run(row_s: f64) -> Outcome {
    let scenario = scenario(&SMALLER).unwrap();
    let outcome = StandIn::new(&scenario, &costs(scenario.model_spec(), row_s)).unwrap().run();
    assert!(outcome.passed(), "{outcome}");
    outcome
}

fn figures(outcome: &Outcome) -> &Figures {
    outcome.report.figures.as_ref().unwrap()
}

#[test]
fn it_replays_exactly_with_every_promise_judged_and_every_byte_accounted_for() {
    let (first, again) = (run(1e-4), run(1e-4));
    assert_eq!(first.digest(), again.digest());
    for (promise, tally) in first.report.verdict.promises.each() {
        assert_ne!(tally.checked, 0, "`{promise}` was never put to the test");
    }
    let figures = figures(&first);
    assert_eq!((figures.nodes, figures.stands_for_nodes), (4, Some(32)));
    assert_eq!(figures.bytes_by_kind.values().sum::<u64>(), figures.bytes.values().sum::<u64>());
    // A row of 512 numbers at 3 bits takes 192 bytes, and the rest of its message a little more.
    // A quarter of the rows go to the trainer's own experts.
    let rows = figures.forward_rows.values().sum::<u64>() as f64 * 0.75;
    let row_bytes = figures.messages["Forward"].request_bytes as f64 / rows;
    assert!((180.0..230.0).contains(&row_bytes), "{row_bytes}");
}

#[test]
fn slow_experts_limit_the_full_size_rate_and_the_refusals_say_so() {
    // A token has four visits, so it takes a host 8 ms, and 32 hosts of two cores can take 8,000 a second.
    let outcome = run(0.001);
    let Figures { useful_tokens_per_s: rate, refusals, .. } = figures(&outcome);
    assert!((2000.0..8000.0).contains(rate), "{rate}");
    assert!(figures(&run(1e-5)).useful_tokens_per_s > 8000.0);
    let for_arithmetic = refusals["host_processor"] + refusals.get("host_message_too_large").unwrap_or(&0);
    assert!(2 * for_arithmetic > refusals.values().sum(), "{refusals:?}");
}

#[test]
fn a_toy_experts_checkpoint_is_a_kth_of_looms_but_only_in_a_stand_in() {
    let loom = scenario(&[]).unwrap();
    let (full, toy) = (loom.model_spec(), Arc::new(loom.stand_in().unwrap().unwrap().model_spec()));
    let bytes = || TrainablePart::initial(&toy, PartId(0)).checkpoint().len();
    let padded = stand_in::with_costs(&toy, &costs(full.clone(), 0.0), 8, bytes);
    assert!(padded.abs_diff(full.checkpoint_bytes(PartId(0)) / 8) < padded / 200, "{padded}");
    assert!(bytes() <= toy.checkpoint_bytes(PartId(0)) && bytes() < padded / 20);
    assert_eq!((toy.experts(), toy.context, toy.trunk_params() / 1_000_000), (512, 128, 2));
}

#[test]
fn a_toy_of_nemotron_h_shrinks_as_much_and_trains() {
    let stock = "model.architecture=nemotron_h";
    for scale in [4, 8, 16] {
        let ballast = format!("model.ballast={scale}");
        let [old, new] = ["model.architecture=hivemesh", stock].map(|architecture| {
            scenario(&[architecture, &ballast]).unwrap().stand_in().unwrap().unwrap().model_spec()
        });
        assert!(new.trunk_params().abs_diff(old.trunk_params()) < old.trunk_params() / 5, "at {scale}");
        assert!(new.shards().abs_diff(old.shards()) < old.shards() / 2, "at {scale}");
    }
    let scenario = scenario(&[&SMALLER[..], &[stock]].concat()).unwrap();
    let outcome = StandIn::new(&scenario, &costs(scenario.model_spec(), 1e-5)).unwrap().run();
    assert!(outcome.passed() && figures(&outcome).useful_tokens_per_s > 4000.0, "{outcome}");
}

#[test]
fn jobs_take_their_measured_time_and_share_the_cores() {
    let (spec, row_s) = (ModelSpec::tiny(), 0.5);
    let seconds_for = |jobs| {
        let simulate = async |bed: hivemesh_testbed::Testbed| {
            let machine = bed.machine();
            machine.set_cpu_cap(Some(2.0));
            let world = machine.boot().0;
            let job = |_| world.compute(|| stand_in::charge(Kernel::ExpertForward, 1.0));
            join_all((0..jobs).map(job)).await;
            bed.now()
        };
        stand_in::with_costs(&spec, &costs(spec.clone(), row_s), 4, || hivemesh_testbed::run(1, simulate))
    };
    for (jobs, seconds) in [(1, 2), (2, 2), (3, 3), (6, 6)] {
        let took = seconds_for(jobs);
        assert!(took.abs_diff(Duration::from_secs(seconds)) < Duration::from_millis(150), "{jobs}: {took:?}");
    }
}

#[test]
fn a_stage_gains_from_the_cores_that_other_jobs_leave_by_its_measured_serial_share() {
    let spec = ModelSpec::tiny();
    for (serial_share, others, ms) in
        [(None, 0, 2000), (Some(0.25), 0, 1000), (Some(0.25), 1, 1250), (Some(0.25), 2, 2000)]
    {
        let simulate = async |bed: hivemesh_testbed::Testbed| {
            let machine = bed.machine();
            machine.set_cpu_cap(Some(3.0));
            let (world, work) = (machine.boot().0, || stand_in::charge(Kernel::ExpertForward, 1.0));
            world.set_cpu_share(3.0);
            let stage = async {
                let spreader = world.clone();
                world.compute(move || spreader.spread(0.0, work)).await;
                bed.now()
            };
            tokio::join!(join_all((0..others).map(|_| world.compute(work))), stage).1
        };
        let costs = Costs { serial_share, ..costs(spec.clone(), 0.5) };
        let took = stand_in::with_costs(&spec, &costs, 4, || hivemesh_testbed::run(1, simulate));
        assert!(took.as_millis().abs_diff(ms) < 60, "{serial_share:?} beside {others}: {took:?}");
    }
}

#[test]
fn a_card_takes_the_trunk_from_the_processor_and_takes_its_own_measured_time() {
    let step_s_at = |card_speed| {
        let scenario = scenario(&[&SMALLER[..], &[card_speed]].concat()).unwrap();
        let mut costs = costs(scenario.model_spec(), 1e-5);
        assert!(StandIn::new(&scenario, &costs).is_err_and(|why| why.contains("card was timed")));
        costs.kernels.insert(Kernel::TrunkLoss, vec![(1, 1000.0)]);
        costs.card_speedup = Some(2000.0);
        let outcome = StandIn::new(&scenario, &costs).unwrap().run();
        assert!(outcome.passed(), "{outcome}");
        figures(&outcome).step_s.p50.unwrap()
    };
    // A step's loss takes the card half a second, or five.
    let [fast, slow] = ["swarm.card_speed=1", "swarm.card_speed=0.1"].map(step_s_at);
    assert!(slow > fast + 3.0, "{fast} s, and {slow} s");
}

#[test]
fn no_call_is_refused_for_another_experts_optimizer_step() {
    let scenario = scenario(&SMALLER).unwrap();
    let mut costs = costs(scenario.model_spec(), 1e-5);
    // Longer than any call may queue.
    costs.kernels.insert(Kernel::ExpertStep, vec![(1, 1.2)]);
    let outcome = StandIn::new(&scenario, &costs).unwrap().run();
    assert!(outcome.passed() && figures(&outcome).useful_tokens_per_s > 0.0, "{outcome}");
    assert_eq!(figures(&outcome).refusals.get("host_processor"), None);
}

#[test]
fn each_mistake_is_named() {
    for (set, expected) in [
        ("model.ballast=6", "a power of two"),
        ("model.ballast=0", "a power of two"),
        ("model.ballast=true", "a power of two"),
        ("model.ballast=512", "must divide the experts"),
        ("swarm.nodes=16", "with model.ballast = 8"),
    ] {
        let problem = scenario(&[set]).unwrap_err();
        assert!(problem.contains(expected), "{set}: {problem}");
    }
    let loom = scenario(&[]).unwrap();
    assert!(
        StandIn::new(&loom, &costs(ModelSpec::tiny(), 0.0)).is_err_and(|why| why.contains("another model"))
    );
    assert!(loom.for_real_nodes().is_err_and(|why| why.to_string().contains("lab sim")));
}

fn run_with_fast_processors(sets: &[&str]) -> Outcome {
    let scenario = scenario(sets).unwrap();
    StandIn::new(&scenario, &costs(scenario.model_spec(), 1e-5)).unwrap().run()
}

/// With the published measurements of `loom`.
fn as_measured(sets: &[&str]) -> StandIn {
    let bench: serde_json::Value =
        serde_json::from_str(include_str!("../../../../docs/results/stand-in-bench.json")).unwrap();
    let costs = serde_json::from_value(bench["costs"].clone()).unwrap();
    StandIn::new(&scenario(sets).unwrap(), &costs).unwrap()
}

fn run_as_measured(sets: &[&str]) -> Outcome {
    as_measured(sets).run()
}

/// Nobody relays here (journal/bugs/slow-relays.md).
fn with_a_narrow_downlink(length: &str) -> [&str; 5] {
    let classes = "links.classes=[{ name = 'wide', share = 0.83, up_mbps = 50, down_mbps = 50 }, \
                   { name = 'narrow', share = 0.17, up_mbps = 25, down_mbps = 11 }]";
    [length, "swarm.nodes=48", "model.grid=[8, 8, 16]", "links.nat={ open = 1.0 }", classes]
}

#[test]
fn experts_on_a_narrow_downlink_learn_from_three_quarters_of_their_rows() {
    let outcome = run_with_fast_processors(&with_a_narrow_downlink("train_s=60"));
    let least = figures(&outcome).least_learned_share.unwrap();
    assert!(least >= 0.75, "experts learned from {least} of their rows on a narrow downlink");
}

/// See `journal/a-shorter-step.md`.
#[test]
fn each_trainers_gradients_keep_reaching_every_shard_beside_a_narrow_downlink() {
    let gap_s = figures(&run_as_measured(&with_a_narrow_downlink("train_s=130"))).trunk_gap_s.max.unwrap();
    assert!(gap_s < 75.0, "a shard went without a trainer's gradients for {gap_s} s");
}

/// It has no faults. A thousand members fare as badly, and take minutes. See `journal/bugs/needless-moves.md`.
const HUNDREDS: [&str; 4] = ["train_s=50", "swarm.nodes=320", "model.ballast=16", "swarm.disk_mb=1500"];

#[test]
fn every_host_among_hundreds_learns_from_three_quarters_of_its_rows() {
    let (rows, chosen) = as_measured(&HUNDREDS).rows_at_rest();
    let told: u64 = rows.iter().map(|&(sent, _)| sent).sum();
    assert!(100 * told >= 99 * chosen, "hosts were told of only {told} rows, and gates chose {chosen}");
    let least = rows.iter().map(|&(sent, learned)| learned as f64 / sent as f64).fold(1.0, f64::min);
    assert!(least >= 0.75, "the worst host learned from {least} of its rows");
}

#[test]
fn no_part_moves_in_a_calm_run_on_home_links() {
    for seed in ["seed=2", "seed=3", "seed=4"] {
        let outcome = run_as_measured(&[&HUNDREDS[..], &[seed]].concat());
        assert_eq!(figures(&outcome).calls.get("moved").unwrap_or(&0), &0, "parts have moved");
    }
}

/// On this seed a host of two groups is 1.2 s from one trainer. See `journal/a-thousand-hosts.md`.
#[test]
fn a_trainer_learns_of_the_groups_of_a_far_host_behind_a_relay() {
    let outcome = run_as_measured(&[&HUNDREDS[..], &["seed=5"]].concat());
    assert!(outcome.passed(), "{outcome}");
}

/// Each member has 26 of `loom`'s experts, and no fault.
const FULL_SIZE_EXPERTS: [&str; 5] = [
    "train_s=110",
    "swarm.nodes=80",
    "model.ballast=16",
    "model.grid=[8, 16, 16]",
    "links.nat={ open = 1.0 }",
];

/// See `journal/cheap-saves.md`.
#[test]
#[should_panic(expected = "stayed unsaved")]
fn known_bug_full_size_experts_are_saved_within_85_s() {
    let outcome = run_as_measured(&FULL_SIZE_EXPERTS);
    let stalls = &figures(&outcome).stalls;
    assert!(stalls.is_empty(), "{} parts stalled. {}", stalls.len(), stalls[0]);
}

/// Each member has one of `loom`'s experts. See `journal/bugs/unsaved-around-a-crash.md`.
#[test]
fn a_full_size_expert_is_saved_within_85_s_though_two_holders_crash() {
    let sets = [
        "train_s=340",
        "swarm.nodes=128",
        "model.ballast=16",
        "model.grid=[4, 4, 8]",
        "links.nat={ open = 1.0 }",
        "links.classes=[{ name = 'home', share = 1.0, up_mbps = [10, 15], down_mbps = [10, 50] }]",
        "faults=[{ at_s = 240, kind = 'kill', select = { role = 'holders', count = 2 } }]",
    ];
    for seed in ["seed=2", "seed=1", "seed=3"] {
        let outcome = run_as_measured(&[&sets[..], &[seed]].concat());
        let stalls = &figures(&outcome).stalls;
        assert!(stalls.is_empty(), "{} parts stalled. {}", stalls.len(), stalls[0]);
    }
}

#[test]
fn a_stall_fails_a_stand_in() {
    let outcome = run_as_measured(&FULL_SIZE_EXPERTS);
    let is_reported = outcome.failures.iter().any(|failure| failure.contains("stayed unsaved"));
    assert!(is_reported || figures(&outcome).stalls.is_empty(), "it passes with stalled parts");
}
