//! What the model's arithmetic costs on this machine's cores and on its graphics card, and whether they agree.
//!
//! ```sh
//! cargo run --release -p hivemesh-model --example speed [--features gpu] -- tiny loom:2 loom
//! ```

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use hivemesh_ids::PartId;
use hivemesh_model::{
    Batch, Bits, Device, ExpertRows, ModelSpec, Pass, Quantized, Routes, StepTiming, TrainablePart, Trunk,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A gradient travels at 4 bits, which changes it a hundred times more than this.
const DIFFERENCE_MAX: f64 = 1e-3;

#[derive(Parser)]
struct Options {
    /// `tiny` or `loom`; with `:LAYERS`, that many layers over bytes
    models: Vec<String>,
    /// Sizes of a step, rounded up to whole sequences
    #[arg(long, value_delimiter = ',', default_value = "512")]
    tokens: Vec<usize>,
    /// Steps that run side by side, each on a thread
    #[arg(long, value_delimiter = ',', default_value = "1")]
    threads: Vec<usize>,
    /// Replaces the models' width, and scales their heads and their experts' width with it
    #[arg(long)]
    width: Option<usize>,
    /// Takes the presets in this architecture
    #[arg(long)]
    nemotron_h: bool,
    /// Leaves the CPU out, and so the comparison too
    #[arg(long)]
    card_only: bool,
}

struct Step {
    nats: f32,
    gradients: Vec<Vec<f32>>,
    forward_s: f64,
}

/// The mean time of a job.
fn seconds(mut job: impl FnMut()) -> f64 {
    let (start, mut runs) = (Instant::now(), 0);
    while start.elapsed() < Duration::from_secs(2) {
        job();
        runs += 1;
    }
    start.elapsed().as_secs_f64() / f64::from(runs)
}

/// One step, with experts that only scale what they are sent. They differ, so that the gates get a gradient.
fn step(spec: &ModelSpec, trunk: &Trunk, routes: &Routes, batch: &Batch) -> Step {
    let scaled = |part: PartId, mut rows: Vec<f32>| {
        rows.iter_mut().for_each(|value| *value *= 1.0 + 0.002 * (part.0 % 7) as f32);
        rows
    };
    let (start, mut pass, mut visited) = (Instant::now(), Pass::begin(trunk, batch.clone()), Vec::new());
    for _ in 0..spec.rounds {
        let answer = |ExpertRows { part, rows }| (part, Some(scaled(part, rows)));
        let (parts, outputs): (Vec<_>, _) = pass.dispatch(routes).into_iter().map(answer).unzip();
        visited.push(parts);
        pass.combine(outputs);
    }
    let forward_s = start.elapsed().as_secs_f64();
    let nats = pass.loss();
    for parts in visited.into_iter().rev() {
        let sent = parts.into_iter().zip(pass.output_gradients());
        pass.backward(sent.map(|(part, rows)| Some(scaled(part, rows?))).collect());
    }
    Step { nats, gradients: pass.take_gradients().map(|(_, gradient)| gradient).collect(), forward_s }
}

/// Every weight is noise. Some initial ones are zero, which would hide errors in whatever leads to them.
fn noisy_trunk(device: Device, spec: &ModelSpec) -> Result<Trunk, Box<dyn Error>> {
    let (mut trunk, mut rng) = (Trunk::initial_on(device, spec), ChaCha8Rng::seed_from_u64(0));
    let size = (spec.width as f32).sqrt().recip();
    for part in spec.shard_parts() {
        let noise: Vec<f32> = (0..spec.shard_len(part)).map(|_| rng.random_range(-size..size)).collect();
        trunk.load_shard(part, Quantized::new(&noise, noise.len(), Bits::Eight).into())?;
    }
    Ok(trunk)
}

/// Returns the first step, which is timed apart because it may compile kernels.
fn time_trunk(spec: &ModelSpec, trunk: &Trunk, batch: &Batch, threads: &[usize]) -> Step {
    let (routes, name, start) = (Routes::full(spec), trunk.device().name(), Instant::now());
    let first = step(spec, trunk, &routes, batch);
    println!(
        "  {} tokens on {name}: the first step took {:.2} s",
        batch.tokens(),
        start.elapsed().as_secs_f64()
    );
    for &threads in threads {
        let mut forward_s = 0.0;
        let each = seconds(|| {
            std::thread::scope(|scope| {
                (1..threads).for_each(|_| _ = scope.spawn(|| step(spec, trunk, &routes, batch).nats));
                forward_s = step(spec, trunk, &routes, batch).forward_s;
            })
        });
        let rate = (threads * batch.tokens()) as f64 / each;
        println!(
            "    {threads} at once: {rate:.0} tokens/s; {each:.3} s a step, {forward_s:.3} s of it forward"
        );
    }
    first
}

fn compare(cpu: &Step, gpu: &Step) -> Result<(), Box<dyn Error>> {
    let pairs = || cpu.gradients.iter().flatten().zip(gpu.gradients.iter().flatten());
    let apart: f64 = pairs().map(|(cpu, gpu)| f64::from(cpu - gpu).powi(2)).sum();
    let whole: f64 = pairs().map(|(&cpu, _)| f64::from(cpu).powi(2)).sum();
    let (loss, gradient) = (f64::from(gpu.nats / cpu.nats - 1.0).abs(), (apart / whole).sqrt());
    println!("  the card differs by {loss:.1e} of the loss and {gradient:.1e} of the gradient");
    match loss <= DIFFERENCE_MAX && gradient <= DIFFERENCE_MAX {
        true => Ok(()),
        false => Err("the card's results are wrong; build without the gpu feature".into()),
    }
}

fn time_expert(spec: &Arc<ModelSpec>) {
    let mut expert = TrainablePart::initial(spec, PartId(0));
    let rows =
        |count: usize| (0..count * spec.expert_width).map(|at| (at as f32).powi(2).sin()).collect::<Vec<_>>();
    for count in [1, 8, 16, 256] {
        let x = rows(count);
        let each = seconds(|| _ = expert.backward(&x, &expert.forward(&x)));
        println!("  expert there and back, {count} rows: {:.3} ms", each * 1e3);
    }
    let (x, timing) =
        (rows(16), StepTiming { elapsed: Duration::ZERO, planned: None, rate_scale: 1.0, staleness: 2.0 });
    let each = seconds(|| {
        expert.backward(&x, &x);
        expert.step(timing);
    });
    println!("  expert back with 16 rows, and its step: {:.3} ms", each * 1e3);
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    for name in &options.models {
        let (preset, layers) = name.split_once(':').unwrap_or((name, ""));
        let [hivemesh, nemotron_h] =
            ModelSpec::forms_of_preset(preset).ok_or("give tiny or loom, and perhaps :LAYERS")?;
        let mut spec = if options.nemotron_h { nemotron_h } else { hivemesh };
        if !layers.is_empty() {
            spec = ModelSpec { vocab: 256, ..spec.with_layers(layers.parse()?) };
        }
        if let Some(width) = options.width {
            let scaled = |size: usize| (size * width).div_ceil(spec.width);
            spec = ModelSpec {
                width,
                heads: scaled(spec.heads),
                expert_width: scaled(spec.expert_width),
                ..spec
            };
        }
        spec.validate()?;
        println!(
            "{name}: a trunk {} wide, of {} weights in {} shards",
            spec.width,
            spec.trunk_params(),
            spec.shards()
        );
        let devices = (!options.card_only).then(Device::cpu).into_iter().chain(Device::gpu());
        let trunks = devices.map(|device| noisy_trunk(device, &spec)).collect::<Result<Vec<_>, _>>()?;
        for tokens in &options.tokens {
            let text =
                (0..tokens.div_ceil(spec.context) * (spec.context + 1)).map(|at| (at * at % 251) as u32);
            let batch = Batch::new(text.collect(), spec.context);
            let time = |trunk| time_trunk(&spec, trunk, &batch, &options.threads);
            if let [cpu, gpu] = &trunks.iter().map(time).collect::<Vec<_>>()[..] {
                compare(cpu, gpu)?;
            }
        }
        if !options.card_only {
            time_expert(&Arc::new(spec));
        }
    }
    Ok(())
}
