//! Times matrix products, experts and the trunk on this machine's card, with several sizes of tile. The crate's tests use it as
//! their driver's process.
//!
//! ```sh
//! cargo run --release -p hivemesh-card -- loom --sequences 1,4
//! ```

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::error::Error;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use hivemesh_card::{CardConfig, Experts, Gpu, Tile, Trial};
use hivemesh_ids::{PartId, Version};
use hivemesh_model::device::{Device, EqualShards};
use hivemesh_model::offload::{ExpertCalls, ExpertJob};
use hivemesh_model::{Architecture, ErrorFeedback, LazyGradient, ModelSpec, StepTiming, TrainablePart};
use rand::{Rng, SeedableRng};

/// As in `hivemesh`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TILES: [Tile; 6] = [
    Tile::SMALL,
    Tile::LARGE,
    Tile { threads: [16, 16], blocks: [2, 2], depth: 8 },
    Tile { threads: [16, 8], blocks: [2, 2], depth: 8 },
    Tile { threads: [8, 8], blocks: [2, 2], depth: 8 },
    Tile { threads: [16, 16], blocks: [1, 1], depth: 32 },
];

#[derive(Parser)]
struct Options {
    /// `tiny` or `loom`
    #[arg(default_value = "loom")]
    preset: String,
    /// Sizes of a step
    #[arg(long, value_delimiter = ',', default_value = "1")]
    sequences: Vec<usize>,
    /// Steps that run side by side, each on a thread
    #[arg(long, value_delimiter = ',', default_value = "1,4")]
    in_flight: Vec<usize>,
    /// Also times products and steps with each size of tile
    #[arg(long)]
    tiles: bool,
    /// Of the card's memory
    #[arg(long, default_value = "4000")]
    memory_mb: u64,
    /// Also times experts
    #[arg(long)]
    experts: bool,
    /// Narrows the trunk, so that a software driver is quick. A step's rows, dispatches and round trips stay the same.
    #[arg(long)]
    thin: bool,
    /// Also compares a step with the processor's
    #[arg(long)]
    compare: bool,
    /// Accepts a software driver
    #[arg(long)]
    software: bool,
    #[arg(long, hide = true)]
    driver: bool,
}

fn thin(mut spec: ModelSpec) -> ModelSpec {
    if let Architecture::NemotronH(description) = &mut spec.architecture {
        description.mamba.heads = 1;
    }
    ModelSpec { vocab: 256, width: 64, heads: 1, head_width: 8, ..spec }
}

/// What a step costs beside the card's arithmetic, in the quickest of three.
fn report_one_step(gpu: &Gpu, trial: &Trial, tokens: usize) {
    let measure = |_| {
        let (_, thread, process) = (gpu.take_traffic(), ThreadTime::now(), ProcessTime::now());
        trial.step_as_a_node(gpu);
        (thread.elapsed() / tokens as u32, process.elapsed() / tokens as u32, gpu.take_traffic())
    };
    if let Some((thread, process, traffic)) = (0..3).map(measure).min_by_key(|measured| measured.0) {
        println!(
            "  a token takes {thread:.1?} of the step's thread, and {process:.1?} with the pipes' threads"
        );
        println!("  a step has {traffic:?}");
    }
}

/// Of a weight's gradient over so many tokens.
fn teraflops(gpu: &Gpu, [tokens, inputs, outputs]: [usize; 3]) -> f64 {
    let rows =
        |width| gpu.upload(&Vec::from_iter((0..tokens * width).map(|at| (at % 1013) as f32 / 1013.0)), width);
    let (x, d_y) = (rows(inputs), rows(outputs));
    let time = |repeats: usize| {
        let began = Instant::now();
        (0..repeats).for_each(|_| drop(gpu.weight_gradient(&x, &d_y)));
        gpu.download(gpu.upload(&[0.0], 1));
        began.elapsed().as_secs_f64() / repeats as f64
    };
    let _compiling = time(1);
    let seconds = time((0.2 / time(1)).ceil() as usize);
    2e-12 * (tokens * inputs * outputs) as f64 / seconds
}

/// The time that a step's pushes take, at the rank of 2 that a node on a home link has.
fn time_pushes(gpu: &Gpu, spec: &ModelSpec, trial: &Trial) -> Duration {
    const BYTES: usize = 1400;
    let mut feedback = Vec::from_iter(spec.shard_columns().into_iter().map(ErrorFeedback::new));
    let [_warming, spent] = [(); 2].map(|()| {
        let mut spent = Duration::ZERO;
        trial.step(trial.begin().on(gpu.clone()), |gradients| {
            let began = Instant::now();
            for equal in EqualShards::runs(&gradients) {
                let (first, LazyGradient { of_matrix, rows }) = &equal[0];
                let wanted = vec![Some((Version::default(), 16)); equal.len()];
                let shards = EqualShards { first: *first, rows: rows.clone(), wanted };
                if of_matrix.compress(&shards, 1, BYTES).is_none() {
                    for (part, gradient) in equal {
                        let feedback = &mut feedback[(part.0 - spec.experts()) as usize];
                        feedback.compress(gradient.values(), Version::default(), 1, BYTES);
                    }
                }
            }
            spent += began.elapsed();
        });
        spent
    });
    spent
}

/// Each job has a whole group, whose weights are too many for a cache.
fn time_experts(card: &Experts, spec: &ModelSpec) -> Option<()> {
    let (mut rng, width) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), spec.expert_width);
    // Its norm is about 1.
    let mut noise =
        |len: usize| Vec::from_iter((0..len).map(|_| rng.random_range(-1.7..1.7) / (len as f32).sqrt()));
    let report = |name: String, job: ExpertJob| {
        let on_core = |_| {
            let began = Instant::now();
            std::hint::black_box(job.as_usual());
            began.elapsed()
        };
        let on_core = (0..3).map(on_core).min()?;
        let (on_card, error) = [card.measure(job)?, card.measure(job)?].into_iter().min_by_key(|it| it.0)?;
        println!("{name}: {on_card:.2?} on the card, {on_core:.2?} on one core; they differ by {error:.0e}");
        Some(())
    };
    let group = Vec::from_iter(spec.neighbours(PartId(0)).map(|part| {
        let mut expert = TrainablePart::initial(&Arc::new(spec.clone()), PartId(part));
        expert.backward(&noise(64 * width), &noise(64 * width));
        expert.step(StepTiming {
            elapsed: Duration::from_secs(5),
            planned: None,
            rate_scale: 1.0,
            staleness: 0.0,
        });
        expert
    }));
    for rows in [2, 8, 24, 64] {
        let experts = &Vec::from_iter((0..).map(PartId).zip(&group).map(|(part, expert)| ExpertCalls {
            part,
            expert,
            inputs: vec![(spec.precision().output, noise(rows * width))],
        }));
        report(format!("{} experts, {rows} rows each", group.len()), ExpertJob::Forward { spec, experts })?;
    }
    let matrix = &noise(spec.expert_params() / 2);
    report(
        "Muon's iterations, for one of an expert's matrices".into(),
        ExpertJob::NewtonSchulz { matrix, columns: width },
    )
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    if options.driver {
        hivemesh_card::serve(options.software);
    }
    tracing_subscriber::fmt::fmt().init();
    let (program, software) = (std::env::current_exe()?, options.software);
    let mut config = CardConfig::new(move || {
        let mut command = Command::new(&program);
        command.arg("--driver").args(software.then_some("--software"));
        command
    });
    [config.timeout, config.job_wait_max] = [Duration::from_secs(600); 2];
    let open = || Gpu::open((config.command)(), config.timeout, options.memory_mb * 1_000_000);
    let (tiles, began, gpu) = (if options.tiles { &TILES[..] } else { &[] }, Instant::now(), open()?);
    println!("{}, opened in {:.2?}", gpu.name(), began.elapsed());
    for &tile in tiles {
        let shapes = [[1024, 1024, 768], [1024, 1024, 4096], [4096; 3]];
        let rates = shapes.map(|shape| teraflops(&gpu.clone().with_tiles([tile; 2]), shape));
        println!("{tile:?}: {rates:.3?} TFLOP/s at {shapes:?}");
    }
    let [_, spec] = ModelSpec::forms_of_preset(&options.preset).ok_or("give tiny or loom")?;
    let mut spec = spec.clone().with_groups(spec.groups_for(200));
    if options.thin {
        spec = thin(spec);
    }
    if options.experts {
        time_experts(&Experts::open(config.clone())?, &spec).ok_or("the card failed at an expert's job")?;
    }
    for &sequences in &options.sequences {
        println!("{}, {sequences} sequences a step", spec.architecture.kind());
        let (gpu, trial, second) = (open()?, Trial::new(&spec, sequences), Duration::from_secs(1));
        println!("  the first step: {:.0} tokens/s", trial.tokens_per_s(&gpu, 1, Duration::ZERO)?);
        report_one_step(&gpu, &trial, sequences * spec.context);
        for &in_flight in &options.in_flight {
            let _allocating = trial.tokens_per_s(&gpu, in_flight, Duration::ZERO)?;
            let rate = trial.tokens_per_s(&gpu, in_flight, second)?;
            println!("  {in_flight} in flight: {rate:.0} tokens/s, {} MB", gpu.allocated_bytes() / 1_000_000);
        }
        for (&tile, &in_flight) in tiles.iter().zip(options.in_flight.last().into_iter().cycle()) {
            let gpu = gpu.clone().with_tiles([tile; 2]);
            let _compiling = trial.tokens_per_s(&gpu, 1, Duration::ZERO)?;
            println!("  {tile:?}: {:.0} tokens/s", trial.tokens_per_s(&gpu, in_flight, second)?);
        }
        gpu.take_traffic();
        let on_card = time_pushes(&gpu, &spec, &trial);
        let (megabytes, trips) = (gpu.allocated_bytes() / 1_000_000, gpu.take_traffic().round_trips / 2);
        println!(
            "  a step's pushes: {on_card:.2?}; with them it has {trips} round trips, and {megabytes} MB"
        );
        if options.compare && sequences == options.sequences[0] {
            println!("  {:?}", trial.compare(&gpu));
        }
    }
    Ok(())
}
