//! `hivemesh plan`: recommends a model for a swarm, and forecasts its run.

mod forecast;
mod one_card;

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use forecast::{Forecast, Volunteers};
use hivemesh_model::ModelSpec;
use hivemesh_node::{Allowance, Capacity};
use hivemesh_run::RunFile;
use one_card::CARDS;
use serde_json::json;

use crate::limits::MEMORY_DEFAULT_BYTES;
use crate::words;

const DAY_S: f64 = 86_400.0;
/// Chinchilla's rule: with fewer tokens than this for each active weight, a smaller model would learn more.
const TOKENS_PER_WEIGHT_MIN: f64 = 20.0;
/// Nothing is saved by fewer.
pub const VOLUNTEERS: RangeInclusive<i64> = 3..=1_000_000;
const MBPS_DEFAULT: RangeInclusive<f64> = 10.0..=50.0;
/// Half of an ordinary gaming PC's.
const CORES_DEFAULT: f64 = 3.0;

#[derive(clap::Args, Default)]
#[command(group = clap::ArgGroup::new("length").args(["tokens", "days"]).required(true))]
pub struct Args {
    /// How many volunteers you expect
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(VOLUNTEERS))]
    volunteers: u32,
    /// The run's length in tokens, such as 20B
    #[arg(long, value_parser = words::parse_count)]
    tokens: Option<u64>,
    /// The run's length in days
    #[arg(long, value_parser = positive)]
    days: Option<f64>,
    /// Their uplinks, as one figure or a range [default: 10-50]
    #[arg(long, value_name = "N[-N]", value_parser = range)]
    up_mbps: Option<RangeInclusive<f64>>,
    /// Their downlinks [default: 10-50, or as --up-mbps if that is given]
    #[arg(long, value_name = "N[-N]", value_parser = range)]
    down_mbps: Option<RangeInclusive<f64>>,
    /// The cores that each lends [default: 3]
    #[arg(long, value_name = "N", value_parser = positive)]
    cores: Option<f64>,
    /// The memory that each lends [default: 4000]
    #[arg(long, value_name = "N")]
    memory_mb: Option<u32>,
    /// How many hours a day each is online [default: 24]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=24))]
    hours: Option<u8>,
    /// Forecast this model, in place of the recommended one
    #[arg(long, value_parser = PossibleValuesParser::new(ModelSpec::PRESETS))]
    preset: Option<String>,
    /// Print the plan as JSON
    #[arg(long)]
    json: bool,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.trim()
        .parse()
        .ok()
        .filter(|number| (0.001..=1e6).contains(number))
        .ok_or("give a number from 0.001 to a million")
}

fn range(text: &str) -> Result<RangeInclusive<f64>, &'static str> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    Some(positive(least)?..=positive(most)?)
        .filter(|range| !range.is_empty())
        .ok_or("give the lower figure first")
}

struct Plan {
    preset: String,
    model: ModelSpec,
    forecast: Forecast,
    tokens: f64,
    /// How many must be online for it to start, if their memory lets them both host and train.
    members_needed: Option<u32>,
}

impl Args {
    fn online(&self) -> f64 {
        f64::from(self.volunteers) * self.share_online()
    }

    fn share_online(&self) -> f64 {
        f64::from(self.hours.unwrap_or(24)) / 24.0
    }

    fn memory_bytes(&self) -> u64 {
        self.memory_mb.map_or(MEMORY_DEFAULT_BYTES, |megabytes| u64::from(megabytes) * 1_000_000)
    }

    fn plan(&self, preset: &str) -> Result<Plan> {
        let mut table = toml::Table::from_iter([("preset".into(), preset.into())]);
        hivemesh_run::choose_architecture(&mut table, true);
        let run = RunFile::new(preset, hivemesh_run::model_from_table(table).map_err(anyhow::Error::msg)?);
        let up_mbps = self.up_mbps.clone().unwrap_or(MBPS_DEFAULT);
        let volunteers = Volunteers {
            online: self.online(),
            down_mbps: self.down_mbps.clone().unwrap_or(up_mbps.clone()),
            up_mbps,
            cores: self.cores.unwrap_or(CORES_DEFAULT),
        };
        let forecast = Forecast::of(&run.model, &volunteers);
        let in_days = self.days.unwrap_or_default() * DAY_S * forecast.useful_tokens_per_s;
        let allowance = Allowance { memory_bytes: Some(self.memory_bytes()), ..Allowance::default() };
        let room = Capacity::of(&run, &allowance, true);
        Ok(Plan {
            preset: preset.into(),
            members_needed: room.members_needed(&run).filter(|_| room.can_train),
            model: run.model,
            forecast,
            tokens: self.tokens.map_or(in_days, |tokens| tokens as f64),
        })
    }

    /// The largest model that the volunteers have room for and that would read enough, or else the smallest.
    fn recommend(&self) -> Result<Plan> {
        let [smallest, larger @ ..] = ModelSpec::PRESETS;
        for preset in larger.into_iter().rev() {
            let plan = self.plan(preset)?;
            let reads_enough = plan.tokens >= TOKENS_PER_WEIGHT_MIN * plan.model.active_params() as f64;
            if reads_enough && self.check_room(&plan).is_ok() {
                return Ok(plan);
            }
        }
        self.plan(smallest)
    }

    /// Returns how many must be online.
    fn check_room(&self, Plan { preset, members_needed, .. }: &Plan) -> Result<u32> {
        let memory = words::bytes(self.memory_bytes());
        let needed = members_needed
            .with_context(|| format!("{memory} is too little to train `{preset}`; raise --memory-mb"))?
            .max(*VOLUNTEERS.start() as u32);
        ensure!(
            f64::from(needed) <= self.online(),
            "`{preset}` needs about {needed} volunteers online at once with {memory} each, and these would be {}",
            self.online().floor()
        );
        Ok(needed)
    }
}

/// The preset that `plan` recommends for ordinary volunteers. A run with no end is planned as a month.
pub fn recommended_preset(volunteers: u32, tokens: Option<u64>) -> Result<String> {
    Ok(Args { volunteers, tokens, days: Some(30.0), ..Args::default() }.recommend()?.preset)
}

pub fn main(args: Args) -> Result<()> {
    let plan = args.preset.as_deref().map_or_else(|| args.recommend(), |preset| args.plan(preset))?;
    let needed = args.check_room(&plan)?;
    let Plan { preset, model, forecast, tokens, .. } = plan;
    let seconds = tokens / forecast.useful_tokens_per_s;
    let upload = forecast.upload_bytes_per_s * args.share_online() * 30.0 * DAY_S;
    let memory = Capacity::limit_for(&model, forecast.memory_bytes);
    let limit = if forecast.processor_bound_share > 0.5 { "processors" } else { "links" };
    let sparsity = f64::from(model.experts()) / model.visits_per_token() as f64;
    let flops = one_card::flops_to_match(model.active_params() as f64, sparsity, tokens);
    let is_card_sooner = flops / CARDS[0].flops < seconds;

    if args.json {
        let cards = CARDS.map(|card| json!({ "name": card.name, "days": flops / card.flops / DAY_S }));
        let plan = json!({
            "preset": preset, "parameters": model.params(), "active_parameters": model.active_params(),
            "tokens": tokens as u64, "useful_tokens_per_s": forecast.useful_tokens_per_s, "days": seconds / DAY_S,
            "memory_mb": memory / 1_000_000, "upload_gb_per_month": upload / 1e9, "volunteers_needed": needed,
            "limited_by": limit, "one_card": cards, "one_card_is_sooner": is_card_sooner,
        });
        println!("{plan}");
        return Ok(());
    }
    let (count, time) = (words::count, |seconds: f64| words::duration(seconds.ceil() as u64));
    println!(
        "Model    `{preset}`: {} parameters, of which {} are active. It starts with about {needed} volunteers online.",
        count(model.params() as f64),
        count(model.active_params() as f64)
    );
    println!(
        "Rate     about {} useful tokens/s, limited by their {limit}",
        count(forecast.useful_tokens_per_s)
    );
    println!("Length   {} tokens in {}", count(tokens), time(seconds));
    println!("Memory   at least {} for each volunteer", words::bytes(memory));
    println!("Upload   {} a month for each, and as much download\n", words::bytes(upload as u64));
    println!(
        "By a published scaling law, which is a rough guide, one graphics card trains as good a dense model in:"
    );
    for card in CARDS {
        println!("         {} on an {}", time(flops / card.flops), card.name);
    }
    println!(
        "{}\n",
        if is_card_sooner {
            "So one card would do better than this swarm."
        } else {
            "So the swarm is sooner than either."
        }
    );
    let tokenizer = if model.vocab > 256 { " --tokenizer tokenizer.json" } else { "" };
    println!(
        "    hivemesh init RUN --data TEXT{tokenizer} --preset {preset} --volunteers {} --tokens {}",
        args.volunteers,
        count(tokens)
    );
    Ok(())
}
