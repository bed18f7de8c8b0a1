//! What the model's arithmetic costs on one thread of this machine, and on its graphics card.
//!
//! ```sh
//! cargo run --release -p hivemesh-model --example speed [--features gpu] -- tiny loom:2 loom
//! ```

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::PartId;
use hivemesh_model::{Batch, Learner, ModelSpec, Pace, Pass, Processor, Routes, Trunk};

/// The mean time of a job, after a first run that may compile kernels.
fn seconds(mut job: impl FnMut()) -> f64 {
    job();
    let (start, mut runs) = (Instant::now(), 0);
    while runs < 2 || start.elapsed() < Duration::from_secs(2) {
        job();
        runs += 1;
    }
    start.elapsed().as_secs_f64() / f64::from(runs)
}

/// One step with experts that echo what they are sent. Returns the loss and the gradient's length.
fn step(spec: &ModelSpec, trunk: &Trunk, routes: &Routes, batch: &Batch) -> (f32, f32) {
    let mut pass = Pass::begin(trunk, batch.clone());
    for _ in 0..spec.rounds {
        let visits = pass.dispatch(routes);
        pass.combine(visits.into_iter().map(|visit| Some(visit.rows)).collect());
    }
    let nats = pass.loss();
    for _ in 0..spec.rounds {
        let gradients = pass.output_gradients();
        pass.absorb(gradients);
    }
    (nats, pass.finish().iter().map(|shard| shard[0] * shard[0]).sum::<f32>().sqrt())
}

fn time_trunk(spec: &ModelSpec, processor: Processor) {
    let name = processor.name().to_owned();
    let (trunk, routes) = (Trunk::initial_on(processor, spec), Routes::full(spec));
    let tokens = (0..512usize.div_ceil(spec.context) * (spec.context + 1)).map(|at| (at * at % 251) as u32);
    let (batch, mut check) = (Batch::new(tokens.collect(), spec.context), (0.0, 0.0));
    let rate = batch.tokens() as f64 / seconds(|| check = step(spec, &trunk, &routes, &batch));
    println!("  trunk on {name}: {rate:.0} tokens/s (loss {:.4}, gradient {:.4})", check.0, check.1);
}

fn time_expert(spec: &Arc<ModelSpec>) {
    let mut expert = Learner::initial(spec, PartId(0));
    let rows =
        |count: usize| (0..count * spec.expert_width).map(|at| (at as f32).powi(2).sin()).collect::<Vec<_>>();
    for count in [1, 16, 256] {
        let x = rows(count);
        let each = seconds(|| _ = expert.backward(&x, &expert.forward(&x)));
        println!("  expert there and back, {count} rows: {:.3} ms", each * 1e3);
    }
    let (x, pace) =
        (rows(16), Pace { elapsed: Duration::ZERO, planned: None, rate_scale: 1.0, staleness: 2.0 });
    let each = seconds(|| {
        expert.backward(&x, &x);
        expert.step(pace);
    });
    println!("  expert back with 16 rows, and its step: {:.3} ms", each * 1e3);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for name in std::env::args().skip(1) {
        let (preset, layers) = name.split_once(':').unwrap_or((&name, ""));
        let mut spec = ModelSpec::preset(preset).ok_or("give tiny or loom, and perhaps :LAYERS")?;
        if !layers.is_empty() {
            spec = ModelSpec { vocab: 256, ..spec.with_layers(layers.parse()?) };
        }
        println!("{name}: a trunk of {} weights in {} shards", spec.trunk_params(), spec.shards());
        [Processor::cpu()]
            .into_iter()
            .chain(Processor::gpu())
            .for_each(|processor| time_trunk(&spec, processor));
        time_expert(&Arc::new(spec));
    }
    Ok(())
}
