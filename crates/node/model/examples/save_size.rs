//! The size of experts' saves beside the saved model's loss, in a small model that steps at `loom`'s pace.
//!
//! ```sh
//! cargo run --release -p hivemesh-model --example save_size -- TEXT_FILE
//! ```

#![allow(clippy::disallowed_methods, reason = "it reads a real file")]

use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use hivemesh_ids::PartId;
use hivemesh_model::solo::Solo;
use hivemesh_model::{Batch, ModelSpec};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const HELD_OUT_BYTES: usize = 32 << 10;
/// An expert then gets about as many rows for its size as in a swarm of 200.
const SEQUENCES: usize = 16;

#[derive(Parser)]
struct Options {
    text: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The time that each step stands for
    #[arg(long, default_value_t = 10)]
    turnaround_s: u64,
    #[arg(long, default_value_t = 200)]
    save_every_s: u64,
    #[arg(long, default_value_t = 9)]
    saves: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Options { text, seed, turnaround_s, save_every_s, saves } = Options::parse();
    let text = Vec::from_iter(std::fs::read(text)?.into_iter().map(u32::from));
    let end = text.len().checked_sub(HELD_OUT_BYTES).filter(|&end| end >= HELD_OUT_BYTES);
    let (train, held_out) = text.split_at(end.ok_or("the text is too short")?);
    let spec = ModelSpec {
        width: 128,
        layers: 2,
        grid: vec![2, 2, 4],
        expert_width: 128,
        expert_hidden: 512,
        seed,
        ..ModelSpec::tiny()
    };
    let (mut solo, mut rng) = (Solo::new(&spec), ChaCha8Rng::seed_from_u64(seed));
    let experts = || (0..spec.experts()).map(PartId);
    let mut bases = Vec::from_iter(experts().map(|part| solo.checkpoint(part)));
    println!("seconds, bits a weight, bits a byte");
    for save in 1..=saves {
        for _ in 0..save_every_s / turnaround_s {
            let starts = (0..SEQUENCES).map(|_| rng.random_range(0..train.len() - spec.context));
            let tokens = starts.flat_map(|start| &train[start..=start + spec.context]);
            solo.learn(Batch::new(tokens.copied().collect(), spec.context));
            solo.step(Duration::from_secs(turnaround_s), None);
        }
        let mut bytes = 0;
        for (part, base) in experts().zip(&mut bases) {
            let old = std::mem::replace(base, solo.checkpoint(part));
            bytes += spec.diff(part, Some(&old), base)?.len();
        }
        let bits = 8.0 * bytes as f64 / (bases.len() * spec.expert_params()) as f64;
        println!("{}, {bits:.2}, {:.3}", save * save_every_s, solo.model().bits_per_token(held_out));
    }
    Ok(())
}
