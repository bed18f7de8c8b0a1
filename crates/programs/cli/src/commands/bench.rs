//! `hivemesh bench`.

use std::time::{Duration, Instant};

use anyhow::Result;
use cpu_time::ProcessTime;
use hivemesh_card::{Failure, Gpu, Trial};
use hivemesh_model::device::DeviceSpeed;
use hivemesh_model::{Bench, ModelSpec};

use crate::allocator::{self, Keeping};
use crate::graphics;

/// A node's steps overlap, so the card works on one while the processor routes another.
const STEPS_IN_FLIGHT: usize = 3;
/// A software driver takes minutes over one of `loom`'s stages.
const CARD_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    /// Print every measurement, as JSON
    #[arg(long)]
    json: bool,
}

pub fn main(args: Args) -> Result<()> {
    eprintln!(
        "Timing `loom` on the processor, and on the graphics card. This takes about a minute, and 2 GB of memory."
    );
    allocator::set(Keeping::Lavish);
    let began = Instant::now();
    let mut bench = Bench::run(&ModelSpec::loom_nemotron_h(), || ProcessTime::now().as_duration())
        .with_serial_share(|| began.elapsed());
    let card = time_card(&bench.costs.model);
    card.iter().for_each(|(_, speed)| bench.add_card(speed.clone()));
    let of_card = match card {
        Ok((name, DeviceSpeed { trunk_tokens_per_s: rate, gradient_error, .. })) => format!(
            "{name} takes {rate:.0} tokens a second through the trunk, where one core takes {:.0}.\n\
             Their gradients differ by {gradient_error:.0e} of their size.",
            bench.devices[0].trunk_tokens_per_s
        ),
        Err(failure) => format!("No graphics card was timed: {failure}."),
    };
    if args.json {
        eprintln!("{of_card}");
        println!("{}", serde_json::to_string(&bench)?);
        return Ok(());
    }
    let each = bench.ms_per_token;
    println!("A token takes {:.1} ms of this processor:", bench.cpu_ms_per_token);
    println!("  {:5.1} ms for the trunk", each.trunk);
    println!("  {:5.1} ms for experts, at 8 rows a call", each.experts);
    println!("  {:5.1} ms for optimizers, which step once in a million tokens", each.optimizers);
    println!("  {:5.1} ms for compressing the trunk's gradients", each.pushes);
    if let Some(share) = bench.costs.serial_share {
        println!("More cores shorten {:.0}% of the trunk's time.", 100.0 * (1.0 - share));
    }
    println!("{of_card}");
    Ok(())
}

/// Also returns the card's name.
fn time_card(spec: &ModelSpec) -> Result<(String, DeviceSpeed), Failure> {
    let gpu = Gpu::open((graphics::config().command)(), CARD_TIMEOUT, u64::MAX)?;
    let trial = Trial::new(spec, 1);
    let gradient_error = trial.compare(&gpu)?.error;
    let trunk_tokens_per_s = trial.tokens_per_s(&gpu, STEPS_IN_FLIGHT, Duration::from_secs(5))?;
    Ok((gpu.name().into(), DeviceSpeed { kind: "gpu".into(), trunk_tokens_per_s, gradient_error }))
}
