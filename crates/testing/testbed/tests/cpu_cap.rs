//! What a cap on the processor gives a node whose own thread wants more than all of it.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use hivemesh_testbed::{Machine, Testbed, run};
use hivemesh_world::World;

const CORES: f64 = 0.08;
const FLOPS_PER_MS: f64 = 8e6;

/// For three minutes its thread has wanted 0.11 of a core.
async fn overspent(bed: &Testbed) -> (Machine, World) {
    let machine = bed.machine();
    machine.set_cpu_cap(Some(CORES));
    let world = machine.boot().0;
    let worker = world.clone();
    world.spawn(async move {
        loop {
            worker.count_flops(1.1 * FLOPS_PER_MS);
            worker.sleep(Duration::from_millis(10)).await;
        }
    });
    bed.sleep(Duration::from_secs(180)).await;
    (machine, world)
}

/// See `journal/bugs/the-labs-cap.md`.
#[test]
fn a_simulated_thread_that_wants_more_than_the_cap_gets_just_the_cap() {
    run(1, async |bed| {
        let cores = overspent(&bed).await.0.cpu_time().div_duration_f64(bed.now());
        assert!((cores / CORES - 1.0).abs() < 0.01, "it used {cores} of a core");
    });
}

#[test]
fn simulated_jobs_go_on_beside_a_thread_that_wants_more_than_the_cap() {
    run(1, async |bed| {
        let (machine, world) = overspent(&bed).await;
        for _ in 0..500 {
            let (began, worker) = (bed.now(), world.clone());
            machine.run(world.compute(move || worker.count_flops(10.0 * FLOPS_PER_MS))).await.unwrap();
            assert!(bed.now() - began < Duration::from_secs(1), "a job waited {:?}", bed.now() - began);
        }
        let cores = machine.cpu_time().div_duration_f64(bed.now());
        assert!(cores < 1.01 * CORES, "it used {cores} of a core");
    });
}
