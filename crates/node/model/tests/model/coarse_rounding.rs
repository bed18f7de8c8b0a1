//! What it costs to round a large expert coarsely. Its saves have the served weights, and not the master weights.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_model::{ModelSpec, StepTiming, TrainablePart};

use crate::{TIMING, dot, moved, noise, rng};

const PART: PartId = PartId(0);

/// An expert learns to answer as another does, and changes owner after every `tenure` steps. Returns its squared error
/// at the end, as a share of the answers' squares.
fn error_after_learning(expert_hidden: usize, rate_scale: f32, tenure: usize) -> f32 {
    let (spec, mut rng) = (Arc::new(ModelSpec { expert_hidden, ..ModelSpec::tiny() }), rng(1));
    let [mut expert, teacher] = [PART, PartId(1)].map(|part| TrainablePart::initial(&spec, part));
    for step in 1..=120 {
        let x = noise(&mut rng, 128 * spec.expert_width);
        expert.backward(&x, &moved(&expert.forward(&x), -1.0, &teacher.forward(&x)));
        expert.step(StepTiming { elapsed: Duration::from_secs(10), rate_scale, ..TIMING });
        if step == 120 {
            print!("lag {:.3} ", expert.lag());
        }
        if step % tenure == 0 {
            expert = TrainablePart::restore(&spec, PART, &expert.checkpoint()).unwrap();
        }
    }
    let x = noise(&mut rng, 512 * spec.expert_width);
    let wanted = teacher.forward(&x);
    let error = moved(&expert.forward(&x), -1.0, &wanted);
    dot(&error, &error) / dot(&wanted, &wanted)
}

#[test]
fn probe() {
    println!("width {}", ModelSpec::tiny().expert_width);
    for rate in [0.1, 1.0, 3.0] {
        for hidden in [1020, 1024] {
            for tenure in [1000, 20, 4] {
                println!(
                    "rate {rate} hidden {hidden} tenure {tenure}: {}",
                    error_after_learning(hidden, rate, tenure)
                );
            }
        }
    }
}
