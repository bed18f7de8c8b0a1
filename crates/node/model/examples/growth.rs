//! How a model's loss fares when its grid grows, in one process. `journal/growing-a-run.md` has the results.
//!
//! It trains the smaller model into FOLDER, unless that exists, and then trains on from it with each `--option`.
#![allow(clippy::disallowed_methods)]

use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use hivemesh_ids::PartId;
use hivemesh_model::files::{self, Export, FirstSaves, PartVersions, Storage};
use hivemesh_model::solo::Solo;
use hivemesh_model::{Batch, ModelSpec};
use rand::{Rng, SeedableRng};

const SEQUENCES: usize = 32;
const HELD_OUT_BYTES: usize = 16_384;

#[derive(Parser)]
struct Args {
    text: PathBuf,
    folder: PathBuf,
    #[arg(long)]
    nemotron_h: bool,
    #[arg(long, value_delimiter = ',', default_value = "4,4,4")]
    from: Vec<u16>,
    #[arg(long, value_delimiter = ',', default_value = "8,8,8")]
    to: Vec<u16>,
    #[arg(long, default_value_t = 1500)]
    first_steps: usize,
    #[arg(long, default_value_t = 400)]
    steps: usize,
    /// Go on at a twentieth of the learning rate, so that the loss shows what routing costs
    #[arg(long)]
    gently: bool,
    /// SPREAD,ROW_SPREAD,BIAS_GAP
    #[arg(long)]
    option: Vec<String>,
}

fn train(
    solo: &mut Solo,
    text: &[u32],
    context: usize,
    steps: usize,
    timing: (Duration, Option<Duration>),
    rng: &mut impl Rng,
) {
    for _ in 0..steps {
        let starts = (0..SEQUENCES).map(|_| rng.random_range(0..text.len() - context));
        solo.learn(Batch::new(
            starts.flat_map(|start| &text[start..=start + context]).copied().collect(),
            context,
        ));
        solo.step(timing.0, timing.1);
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let text = Vec::from_iter(std::fs::read(&args.text)?.into_iter().map(u32::from));
    let (text, held_out) = text.split_at(text.len() - HELD_OUT_BYTES);
    let preset = if args.nemotron_h { ModelSpec::tiny_nemotron_h() } else { ModelSpec::tiny() };
    let spec = ModelSpec { grid: args.from, ..preset };
    if !args.folder.exists() {
        let mut solo = Solo::new(&spec);
        train(
            &mut solo,
            text,
            spec.context,
            args.first_steps,
            (Duration::from_secs(1), None),
            &mut rand_chacha::ChaCha8Rng::seed_from_u64(1),
        );
        files::save(&args.folder, &solo.model(), &PartVersions::new(), Storage::EXACT)?;
    }
    println!("export: {:.3}", Export::open(&args.folder)?.bits_per_token_on(held_out, 1)?);
    for option in args.option {
        let numbers = option.split(',').map(str::parse).collect::<Result<Vec<f32>, _>>()?;
        let mut saves = FirstSaves::of(Export::open(&args.folder)?)?;
        if let Some(growth) = saves.grow(args.to.clone())? {
            [growth.spread, growth.row_spread, growth.bias_gap] = numbers[..].try_into()?;
        }
        let grown = saves.spec().clone();
        let checkpoints = (0..grown.parts()).map(|part| Ok(saves.checkpoint(PartId(part))?.1));
        let mut solo = Solo::restore(&grown, &checkpoints.collect::<Result<Vec<_>, files::FileError>>()?)?;
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        print!("{option:>10}: {:.3}", solo.model().bits_per_token(held_out));
        for _ in 0..10 {
            train(
                &mut solo,
                text,
                spec.context,
                args.steps / 10,
                (Duration::from_secs(3), args.gently.then_some(Duration::from_millis(1))),
                &mut rng,
            );
            print!(" {:.3}", solo.model().bits_per_token(held_out));
        }
        let mut rows = Vec::from_iter((0..grown.experts()).map(|expert| solo.rows_learned(PartId(expert))));
        rows.sort_by(f64::total_cmp);
        let mean = rows.iter().sum::<f64>() / rows.len() as f64;
        println!(
            "; rows of the least used {:.2} of the mean, of the median {:.2}",
            rows[0] / mean,
            rows[rows.len() / 2] / mean
        );
    }
    Ok(())
}
