//! One trainer's steps, with no host's word.
#![allow(clippy::disallowed_methods, reason = "any instant will do")]

use std::time::{Duration, Instant};

use hivemesh_model::ModelSpec;
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_rate::{Direction, Limit, Resources, StepCost, TrainerRate};

const MBPS: f64 = 125_000.0;

fn trainer(spec: &ModelSpec) -> TrainerRate {
    let mut trainer = TrainerRate::new(spec, None, Instant::now());
    trainer.resume(0.0, Instant::now());
    trainer
}

fn resources(mbps: f64, cores: f32, hosts: usize) -> Resources {
    Resources {
        link: [Direction { bytes_per_s: mbps * MBPS, others: 0.0, own_bytes_per_s: 0.0 }; 2],
        cores,
        hosts,
    }
}

fn cost(tokens: usize, cpu_time: Duration) -> StepCost {
    StepCost { tokens, cpu_time, clock_time: cpu_time }
}

#[test]
fn among_many_hosts_steps_are_larger_and_largest_on_a_fast_link() {
    let spec = ModelSpec { grid: vec![16; 3], ..ModelSpec::tiny() };
    let tokens = |mbps, hosts| trainer(&spec).plan(resources(mbps, 1.0, hosts)).sequences * spec.context;
    assert!(tokens(10.0, 1000) >= 2 * tokens(10.0, 16));
    assert_eq!(tokens(30.0, 1000), 8192);
}

#[test]
fn under_a_cap_steps_start_small_and_grow_to_what_it_allows() {
    let (spec, mut trainer) = (ModelSpec::tiny(), trainer(&ModelSpec::tiny()));
    let sizes = [(); 6].map(|()| {
        let tokens = trainer.plan(resources(30.0, 0.1, 200)).sequences * spec.context;
        trainer.note_finished(&cost(tokens, Duration::from_micros(30) * tokens as u32));
        tokens
    });
    assert_eq!(sizes, [640, 960, 1408, 2112, 2496, 2496]);
}

#[test]
fn under_a_cap_steps_overlap_only_once_they_have_stopped_growing() {
    let (mut trainer, resources) = (trainer(&ModelSpec::tiny()), resources(10.0, 0.1, 16));
    let whole_step = trainer.plan(resources).spacing;
    assert_eq!(whole_step, Duration::from_millis(2200));
    trainer.note_finished(&cost(1024, Duration::from_millis(30)));
    assert!(trainer.plan(resources).spacing < whole_step.mul_f32(0.7));
}

#[test]
fn among_many_hosts_wide_rows_still_cross_the_slowest_link_within_a_calls_deadline() {
    let spec = ModelSpec::loom();
    let tokens = trainer(&spec).plan(resources(10.0, 1.0, 4000)).sequences * spec.context;
    let round_bytes = tokens / spec.rounds * spec.row_bytes_per_token(spec.precision().input);
    assert!(round_bytes as f64 / (10.0 * MBPS) < CALL_DEADLINE.as_secs_f64());
}

#[test]
fn very_quick_arithmetic_on_500_mbps_overlaps_enough_steps_to_take_its_share_of_the_link() {
    let mut trainer = trainer(&ModelSpec::loom());
    (0..30).for_each(|_| trainer.note_finished(&cost(1024, Duration::from_millis(40))));
    let plan = trainer.plan(resources(500.0, 2.0, 200));
    assert_eq!((plan.sequences, plan.limit), (3, Limit::OwnLink));
}

#[test]
fn a_card_keeps_three_steps_of_one_sequence_computing_whatever_the_cores() {
    let mut trainer = trainer(&ModelSpec::loom_nemotron_h());
    trainer.note_hardware(true);
    let queued =
        StepCost { clock_time: Duration::from_millis(1500), ..cost(1024, Duration::from_millis(50)) };
    (0..30).for_each(|_| trainer.note_finished(&queued));
    for cores in [2.0, 16.0] {
        let plan = trainer.plan(resources(500.0, cores, 200));
        assert_eq!((plan.sequences, plan.limit), (1, Limit::OwnProcessor));
        assert!(plan.spacing.as_millis().abs_diff(500) < 5, "{plan:?}");
    }
}

#[test]
fn a_faster_link_gets_a_larger_step_unless_the_processor_is_slow() {
    let mut trainer = trainer(&ModelSpec::tiny());
    let [slow, fast] = [10.0, 50.0].map(|mbps| trainer.plan(resources(mbps, 1.0, 16)));
    assert!(slow.sequences * 2 < fast.sequences);

    trainer.note_finished(&cost(512, Duration::from_secs(1)));
    let plan = trainer.plan(resources(50.0, 0.5, 16));
    assert_eq!(plan.sequences * ModelSpec::tiny().context, 512);
    assert!(plan.spacing >= Duration::from_millis(1990));
}

#[test]
fn full_size_steps_overlap_within_the_links_share() {
    let mut trainer = trainer(&ModelSpec::loom().with_layers(2));
    (0..30).for_each(|_| trainer.note_finished(&cost(1024, Duration::from_millis(40))));
    let plan = trainer.plan(resources(20.0, 1.0, 16));
    assert_eq!((plan.sequences, plan.limit), (1, Limit::OwnLink));
    let bytes_per_s = (1024 * 4 * (192 + 128)) as f64 / plan.spacing.as_secs_f64();
    assert!(plan.link_share <= 0.8501 && bytes_per_s <= plan.link_share * 20.0 * MBPS, "{plan:?}");
}

#[test]
fn each_direction_of_the_link_has_a_budget_of_its_own() {
    let spacing = |others: [f64; 2]| {
        let (mut trainer, mut resources) = (trainer(&ModelSpec::loom()), resources(20.0, 1.0, 200));
        (0..30).for_each(|_| trainer.note_finished(&cost(1024, Duration::from_millis(40))));
        (resources.link[0].others, resources.link[1].others) = others.into();
        trainer.review(resources, Duration::from_secs(600), |_| None);
        trainer.plan(resources).spacing.as_secs_f64()
    };
    // A token sends more than it receives.
    assert_eq!(spacing([0.25, 0.2]), spacing([0.25, 0.0]));
    assert!((spacing([0.55, 0.0]) / spacing([0.25, 0.0]) - 2.0).abs() < 0.01);
    assert!(spacing([0.25, 0.55]) > 2.0 * spacing([0.25, 0.0]));
}

#[test]
fn a_first_step_is_due_within_seconds_however_far_apart_the_steps_will_be() {
    let (mut trainer, now) = (trainer(&ModelSpec::loom()), Instant::now());
    trainer.resume(0.5, now);
    trainer.review(resources(10.0, 3.0, 200), Duration::ZERO, |_| None);
    let plan = trainer.plan(resources(10.0, 3.0, 200));
    assert!(plan.spacing > Duration::from_secs(20), "{:?}", plan.spacing);
    assert_eq!(trainer.time_to_step(&plan, now), Duration::from_secs(2));
    trainer.note_begun(Duration::ZERO, now);
    assert_eq!(trainer.time_to_step(&plan, now), plan.spacing);
}
