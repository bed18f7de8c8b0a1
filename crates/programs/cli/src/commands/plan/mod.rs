//! `hivemesh plan`: recommends a model for a swarm, and forecasts its run.

mod forecast;
mod one_card;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::builder::PossibleValuesParser;
use forecast::{Efficiency, Forecast, Volunteers};
use hivemesh_dataset::Tokenizer;
use hivemesh_model::{Bench, ModelSpec};
use hivemesh_run::RunFile;
use one_card::CARDS;
use serde_json::json;

use super::sizes::{self, Text};
use crate::limits::MEMORY_DEFAULT_BYTES;
use crate::words;

const DAY_S: f64 = 86_400.0;
const MONTH_S: f64 = 30.0 * DAY_S;
/// Chinchilla's rule: with fewer tokens than this for each active weight, a smaller model would learn more.
const TOKENS_PER_WEIGHT_MIN: f64 = 20.0;
/// Nothing is saved by fewer.
pub const VOLUNTEERS: RangeInclusive<i64> = 3..=1_000_000;
const MBPS_DEFAULT: RangeInclusive<f64> = 10.0..=50.0;
/// Half of an ordinary gaming PC's.
const CORES_DEFAULT: f64 = 3.0;
/// Guesses, as in the run of 1,000: a quarter are open, and this share of the rest are behind symmetric NAT.
const OPEN_PERCENT_DEFAULT: f64 = 25.0;
const SYMMETRIC_SHARE_DEFAULT: f64 = 0.2;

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
    /// They are all online in the same --hours, such as one region's evenings [default: spread round the clock]
    #[arg(long, requires = "hours")]
    same_hours: bool,
    /// Each one's cap on traffic in a month, up and down together, as `join` takes it
    #[arg(long, value_name = "N", value_parser = positive)]
    monthly_gb: Option<f64>,
    /// The percentage of them that lend a graphics card [default: 0]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    cards: Option<f64>,
    /// The percentage of them that strangers can reach, which relay for the others [default: 25]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    open: Option<f64>,
    /// The percentage of them behind symmetric NAT, who need relays [default: a fifth of those that are not open]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    symmetric: Option<f64>,
    /// The tokenizer that you will give `init`. A larger one takes more memory [default: one of the preset's size]
    #[arg(long)]
    tokenizer: Option<PathBuf>,
    #[arg(skip)]
    vocab: Option<usize>,
    /// Changes one of the model's settings, as for `init`
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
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

fn percent(text: &str) -> Result<f64, &'static str> {
    let number = text.trim().trim_end_matches('%').parse().ok();
    number.filter(|number| (0.0..=100.0).contains(number)).ok_or("give a percentage, from 0 to 100")
}

struct Plan {
    preset: String,
    run: RunFile,
    forecast: Forecast,
    /// If no link or core of theirs were ever idle.
    limit_tokens_per_s: f64,
    tokens: f64,
}

impl Args {
    fn share_online(&self) -> f64 {
        f64::from(self.hours.unwrap_or(24)) / 24.0
    }

    /// The share of the day in which the run trains.
    fn share_training(&self) -> f64 {
        if self.same_hours { self.share_online() } else { 1.0 }
    }

    fn memory_bytes(&self) -> u64 {
        self.memory_mb.map_or(MEMORY_DEFAULT_BYTES, |megabytes| u64::from(megabytes) * 1_000_000)
    }

    fn plan(&self, preset: &str, bench: &Bench) -> Result<Plan> {
        let mut run =
            sizes::draft(preset, preset, &self.set, Text::Words(self.vocab), Some(self.volunteers))?;
        run.councils = Some(hivemesh_run::councils_for(run.model.parts(), self.volunteers));
        let up_mbps = self.up_mbps.clone().unwrap_or(MBPS_DEFAULT);
        let hours = self.hours.filter(|_| !self.same_hours).unwrap_or(24);
        let caps_bytes = f64::from(self.volunteers) * self.monthly_gb.unwrap_or(f64::INFINITY) * 1e9;
        let open = self.open.unwrap_or(OPEN_PERCENT_DEFAULT);
        let symmetric = self.symmetric.unwrap_or((100.0 - open) * SYMMETRIC_SHARE_DEFAULT);
        ensure!(open >= 1.0, "members find each other through open ones, so --open must be at least 1");
        ensure!(open + symmetric <= 100.0, "--open and --symmetric add up to over 100");
        let volunteers = Volunteers {
            open_share: open / 100.0,
            symmetric_share: symmetric / 100.0,
            online: self.volunteers * u32::from(hours) / 24,
            traffic_bytes_per_s: caps_bytes / (MONTH_S * self.share_training()),
            down_mbps: self.down_mbps.clone().unwrap_or(up_mbps.clone()),
            up_mbps,
            cores: self.cores.unwrap_or(CORES_DEFAULT),
            card_share: self.cards.unwrap_or_default() / 100.0,
        };
        let [mut forecast, limit] = [Efficiency::MEASURED, Efficiency::PERFECT]
            .map(|efficiency| Forecast::of(&run.model, &volunteers, bench, efficiency));
        forecast.useful_tokens_per_s *= self.share_training();
        forecast.upload_bytes_per_s *= self.share_training();
        let in_days = self.days.unwrap_or_default() * DAY_S * forecast.useful_tokens_per_s;
        Ok(Plan {
            preset: preset.into(),
            run,
            forecast,
            limit_tokens_per_s: limit.useful_tokens_per_s * self.share_training(),
            tokens: self.tokens.map_or(in_days, |tokens| tokens as f64),
        })
    }

    /// The largest model that the volunteers have room for and that would read enough, or else the smallest.
    fn recommend(&self, bench: &Bench) -> Result<Plan> {
        let [smallest, larger @ ..] = ModelSpec::PRESETS;
        let suits = |plan: &Plan| {
            plan.tokens >= TOKENS_PER_WEIGHT_MIN * plan.run.model.active_params() as f64
                && self.check_room(plan).is_ok()
        };
        // A setting may not fit every preset.
        let found = larger.into_iter().rev().flat_map(|preset| self.plan(preset, bench)).find(suits);
        found.map_or_else(|| self.plan(smallest, bench), Ok)
    }

    /// Returns how many must be online for the run to start, and the least memory with which these would do.
    fn check_room(&self, Plan { preset, run, forecast, .. }: &Plan) -> Result<(u32, u64)> {
        let (memory, room) = (words::bytes(self.memory_bytes()), sizes::room(run, self.memory_bytes(), true));
        let least = sizes::least_memory_bytes(run, forecast.online);
        let needed = room.members_needed(run).filter(|_| room.can_train).with_context(|| {
            let to = least.map(|least| format!(" to {}", least / 1_000_000)).unwrap_or_default();
            format!("{memory} is too little to train `{preset}`; raise --memory-mb{to}")
        })?;
        let to_save = needed.max(*VOLUNTEERS.start() as u32);
        let least = least.filter(|_| to_save <= forecast.online).with_context(|| {
            format!(
                "`{preset}` needs about {to_save} volunteers online at once with {memory} each, and these would be {}{}",
                forecast.online,
                if self.monthly_gb.is_some() { " within their caps" } else { "" }
            )
        })?;
        Ok((needed, least))
    }

    /// The flags that give `init` the model that was planned.
    fn flags_for_init(&self, model: &ModelSpec) -> String {
        let tokenizer = self.tokenizer.as_ref().map(|path| path.display().to_string());
        let tokenizer = tokenizer.or((model.vocab > 256).then(|| "tokenizer.json".into()));
        let flags =
            tokenizer.iter().map(|path| ("tokenizer", path)).chain(self.set.iter().map(|one| ("set", one)));
        let quoted = |text: &str| match text
            .chars()
            .all(|letter| letter.is_alphanumeric() || "=._-/".contains(letter))
        {
            true => text.into(),
            false => format!("'{}'", text.replace('\'', r"'\''")),
        };
        flags.map(|(flag, value)| format!(" --{flag} {}", quoted(value))).collect()
    }
}

/// The preset that `plan` recommends for ordinary volunteers. A run with no end is planned as a month.
pub fn recommended_preset(
    volunteers: u32,
    tokens: Option<u64>,
    vocab: Option<usize>,
    settings: &[String],
) -> Result<String> {
    let args = Args { volunteers, tokens, days: Some(30.0), vocab, set: settings.into(), ..Args::default() };
    Ok(args.recommend(&Bench::recorded())?.preset)
}

pub fn main(mut args: Args) -> Result<()> {
    if let Some(path) = &args.tokenizer {
        args.vocab = Some(Tokenizer::read(Some(path))?.with_end_of_text()?.vocab());
    }
    let bench = Bench::recorded();
    let plan =
        args.preset.as_deref().map_or_else(|| args.recommend(&bench), |preset| args.plan(preset, &bench))?;
    let (needed, memory) = args.check_room(&plan)?;
    let Plan { preset, run: RunFile { model, .. }, forecast, limit_tokens_per_s, tokens } = plan;
    sizes::warn_of_cards(&model);
    let seconds = tokens / forecast.useful_tokens_per_s;
    let upload = forecast.upload_bytes_per_s * MONTH_S / f64::from(args.volunteers);
    let limit = if forecast.processor_bound_share > 0.5 { "processors" } else { "links" };
    let group_size = model.groups().map_or(1, |groups| groups.size);
    let sparsity = f64::from(model.experts()) / model.visits_per_token() as f64;
    let flops = one_card::flops_to_match(model.active_params() as f64, sparsity, tokens);
    let is_card_sooner = flops / CARDS[0].flops < seconds;

    if args.json {
        let cards = CARDS.map(|card| json!({ "name": card.name, "days": flops / card.flops / DAY_S }));
        let plan = json!({
            "preset": preset, "parameters": model.params(), "active_parameters": model.active_params(),
            "tokens": tokens as u64, "useful_tokens_per_s": forecast.useful_tokens_per_s, "days": seconds / DAY_S,
            "memory_mb": memory / 1_000_000, "upload_gb_per_month": upload / 1e9, "volunteers_needed": needed,
            "volunteers_online": forecast.online, "vocab": model.vocab, "limited_by": limit, "one_card": cards, "one_card_is_sooner": is_card_sooner,
            "limit_tokens_per_s": limit_tokens_per_s, "group_size": group_size, "hosts": forecast.hosts, "hosts_are_full": forecast.are_hosts_full,
        });
        println!("{plan}");
        return Ok(());
    }
    let (count, time) = (words::count, |seconds: f64| words::duration(seconds.ceil() as u64));
    println!(
        "Model    `{preset}`: {} parameters, of which {} are active. Its vocabulary has {} tokens{}.",
        count(model.params() as f64),
        count(model.active_params() as f64),
        model.vocab,
        if args.tokenizer.is_none() && model.vocab > 256 {
            "; give --tokenizer to plan for yours"
        } else {
            ""
        }
    );
    println!(
        "Members  It starts with about {needed} online who each give {}. These would be {}.",
        words::bytes(args.memory_bytes()),
        forecast.online
    );
    let grouped = if group_size > 1 { format!(", in groups of {group_size}") } else { String::new() };
    println!("Experts  {}{grouped}, on up to {} hosts", model.experts(), forecast.hosts);
    println!(
        "Rate     about {} useful tokens/s, limited by {} {limit}. With none idle, it would be {}.",
        count(forecast.useful_tokens_per_s),
        if forecast.are_hosts_full { "the hosts'" } else { "their" },
        count(limit_tokens_per_s)
    );
    println!("Length   {} tokens in {}", count(tokens), time(seconds));
    println!("Memory   at least {} MB for each volunteer", memory / 1_000_000);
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
    let flags = args.flags_for_init(&model);
    println!(
        "    hivemesh init RUN --data TEXT{flags} --preset {preset} --volunteers {} --tokens {}",
        args.volunteers,
        count(tokens)
    );
    Ok(())
}
