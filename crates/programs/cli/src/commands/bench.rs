//! `hivemesh bench`.

use anyhow::Result;
use cpu_time::ProcessTime;
use hivemesh_model::{Bench, ModelSpec};

#[derive(clap::Args)]
pub struct Args {
    /// Print every measurement, as JSON
    #[arg(long)]
    json: bool,
}

pub fn main(args: Args) -> Result<()> {
    eprintln!("Timing `loom` on one core. This takes about a minute, and 2 GB of memory.");
    let bench = Bench::run(&ModelSpec::loom(), || ProcessTime::now().as_duration());
    if args.json {
        println!("{}", serde_json::to_string(&bench)?);
        return Ok(());
    }
    let each = bench.ms_per_token;
    println!("A token takes {:.1} ms of this processor:", bench.cpu_ms_per_token);
    println!("  {:5.1} ms for the trunk", each.trunk);
    println!("  {:5.1} ms for experts, at 8 rows a call", each.experts);
    println!("  {:5.1} ms for optimizers, which step once in a million tokens", each.optimizers);
    println!("Graphics cards are not timed.");
    Ok(())
}
