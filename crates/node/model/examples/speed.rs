//! What the model's arithmetic costs on this machine's cores.
//!
//! ```sh
//! cargo run --release -p hivemesh-model --example speed -- tiny loom:2 loom
//! ```

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use hivemesh_ids::PartId;
use hivemesh_model::{
    Batch, Bench, Bits, ExpertRows, ModelSpec, Pass, Quantized, Routes, StepTiming, TrainablePart, Trunk,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// As in the program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// Prints what `hivemesh bench --json` would for each model, but in elapsed time, with each kernel on so many cores
    #[arg(long)]
    bench_on: Option<usize>,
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
/// Returns the seconds of its way forward.
fn step(spec: &ModelSpec, trunk: &Trunk, routes: &Routes, batch: &Batch) -> f64 {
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
    pass.loss();
    for parts in visited.into_iter().rev() {
        let sent = parts.into_iter().zip(pass.output_gradients());
        pass.backward(sent.map(|(part, rows)| Some(scaled(part, rows?))).collect());
    }
    pass.take_gradients().for_each(drop);
    forward_s
}

/// Every weight is noise. Some initial ones are zero, which would hide errors in whatever leads to them.
fn noisy_trunk(spec: &ModelSpec) -> Result<Trunk, Box<dyn Error>> {
    let (mut trunk, mut rng) = (Trunk::initial(spec), ChaCha8Rng::seed_from_u64(0));
    let size = (spec.width as f32).sqrt().recip();
    for part in spec.shard_parts() {
        let noise: Vec<f32> = (0..spec.shard_len(part)).map(|_| rng.random_range(-size..size)).collect();
        trunk.load_shard(part, Quantized::new(&noise, noise.len(), Bits::Eight).into())?;
    }
    Ok(trunk)
}

fn time_trunk(spec: &ModelSpec, trunk: &Trunk, batch: &Batch, threads: &[usize]) {
    let routes = Routes::full(spec);
    println!("  {} tokens", batch.tokens());
    for &threads in threads {
        let mut forward_s = 0.0;
        let each = seconds(|| {
            std::thread::scope(|scope| {
                (1..threads).for_each(|_| _ = scope.spawn(|| step(spec, trunk, &routes, batch)));
                forward_s = step(spec, trunk, &routes, batch);
            })
        });
        let rate = (threads * batch.tokens()) as f64 / each;
        println!(
            "    {threads} at once: {rate:.0} tokens/s; {each:.3} s a step, {forward_s:.3} s of it forward"
        );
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
        if let Some(cores) = options.bench_on {
            let (pool, start) = (rayon::ThreadPoolBuilder::new().num_threads(cores).build()?, Instant::now());
            println!("{}", serde_json::to_string(&pool.install(|| Bench::run(&spec, || start.elapsed())))?);
            continue;
        }
        println!(
            "{name}: a trunk {} wide, of {} weights in {} shards",
            spec.width,
            spec.trunk_params(),
            spec.shards()
        );
        let trunk = noisy_trunk(&spec)?;
        for tokens in &options.tokens {
            let text =
                (0..tokens.div_ceil(spec.context) * (spec.context + 1)).map(|at| (at * at % 251) as u32);
            let batch = Batch::new(text.collect(), spec.context);
            time_trunk(&spec, &trunk, &batch, &options.threads);
        }
        time_expert(&Arc::new(spec));
    }
    Ok(())
}
