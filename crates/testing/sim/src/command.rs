//! `hivemesh lab sim`.

use std::error::Error;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use cpu_time::ProcessTime;
use hivemesh_corpus::Text;
use hivemesh_dataset::{TEXT_COLUMN, load_text};
use hivemesh_model::Bench;
use hivemesh_scenario::{Overrides, Scenario};
use parking_lot::Mutex;

use crate::draw::{Draw, draw};
use crate::{Outcome, Simulation, StandIn};

/// Runs the real node code in one process on virtual time. The same seed gives the same history.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Without one, each seed draws a small swarm and its faults, which then heal.
    scenario: Option<PathBuf>,
    /// From A up to but not including B, or one seed.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// A file or a folder, as for `init --data`. Without it, a little made-up text.
    #[arg(long, value_name = "PATH")]
    data: Option<PathBuf>,
    /// The column of a table that holds the text.
    #[arg(long, default_value = TEXT_COLUMN)]
    column: String,
    /// Overrides a key of the scenario.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// Leaves out churn and faults.
    #[arg(long)]
    calm: bool,
    /// Writes each seed's scenario, history and report into DIR/SEED; of many drawn seeds, only those that fail.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// For a stand-in: what `hivemesh bench --json` printed [default: time the model first, for about a minute].
    #[arg(long, value_name = "FILE")]
    bench: Option<PathBuf>,
    /// Starts training this long after the last launch even if the swarm is still forming [default: fail after 300].
    #[arg(long, value_name = "SECONDS")]
    form_s: Option<u16>,
    /// Seeds to run at once [default: one a core].
    #[arg(long, short)]
    jobs: Option<usize>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| text.parse::<u64>().ok();
    let seeds = match text.split_once("..") {
        Some((first, end)) => number(first).zip(number(end)).map(|(first, end)| first..end),
        None => number(text).map(|seed| seed..seed.saturating_add(1)),
    };
    let usable = |seeds: &Range<u64>| !seeds.is_empty() && i64::try_from(seeds.end).is_ok();
    seeds.filter(usable).ok_or_else(|| "give a range such as 0..100, or one seed".into())
}

/// Exits 0 if every seed passed, 1 if one failed and 2 on bad input.
pub fn main(args: Args) -> ExitCode {
    let inputs = match args.inputs() {
        Ok(inputs) => inputs,
        Err(error) => {
            eprintln!("{error}");
            return ExitCode::from(2);
        }
    };
    let (seeds, passed, failed) = (Mutex::new(args.seeds.clone()), AtomicU64::new(0), AtomicU64::new(0));
    let work = || {
        while let Some(seed) = { seeds.lock().next() } {
            let tally = if args.try_seed(seed, &inputs) { &passed } else { &failed };
            tally.fetch_add(1, Relaxed);
        }
    };
    let jobs = args.jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    thread::scope(|scope| (0..jobs.max(1)).for_each(|_| drop(scope.spawn(work))));
    println!("{} passed, {} failed", passed.load(Relaxed), failed.load(Relaxed));
    ExitCode::from(u8::from(failed.load(Relaxed) > 0))
}

/// What all seeds share.
struct Inputs {
    text: Text,
    /// Only for a stand-in.
    bench: Option<Bench>,
}

impl Args {
    fn inputs(&self) -> Result<Inputs, Box<dyn Error>> {
        let text = self.data.as_deref().map(|path| load_text(path, None, &self.column)).transpose()?;
        let Simulation { scenario, text, .. } =
            self.simulation(self.seeds.start, &text.unwrap_or_else(crate::small_text))?;
        let bench = match (scenario.ballast(), &self.bench) {
            (None, None) => return Ok(Inputs { text, bench: None }),
            (None, Some(_)) => return Err("--bench is for a scenario that has model.ballast".into()),
            (Some(_), Some(path)) => read_bench(path).map_err(|error| {
                format!("can't read {}: {error}; write it with `hivemesh bench --json`", path.display())
            })?,
            (Some(_), None) => measure(&scenario.model_spec()),
        };
        StandIn::new(&scenario, &bench.costs)?;
        println!("a token takes {:.1} ms of processor", bench.cpu_ms_per_token);
        Ok(Inputs { text, bench: Some(bench) })
    }

    fn simulation(&self, seed: u64, text: &Text) -> Result<Simulation, Box<dyn Error>> {
        let overrides = Overrides { seed: Some(seed), sets: self.sets.clone(), calm: self.calm };
        let (scenario, drawn) = match &self.scenario {
            Some(path) => (Scenario::load(path, &overrides)?, None),
            None => {
                let Draw { scenario, extras } = draw(seed);
                (Scenario::parse(&scenario, &overrides)?, Some(extras))
            }
        };
        if scenario.is_hollow() {
            return Err("model.hollow is for `lab run`; use that, or remove the key".into());
        }
        Ok(Simulation { scenario, text: text.clone(), drawn })
    }

    /// Among many drawn seeds, only failures are of interest.
    fn is_verbose(&self) -> bool {
        self.scenario.is_some() || self.seeds.end - self.seeds.start == 1
    }

    /// Prints what there is to say about the seed, and returns whether it passed.
    fn try_seed(&self, seed: u64, Inputs { text, bench }: &Inputs) -> bool {
        let attempt = || -> Result<Outcome, Box<dyn Error>> {
            let simulation = self.simulation(seed, text)?;
            let stand_in =
                bench.as_ref().map(|bench| StandIn::new(&simulation.scenario, &bench.costs)).transpose()?;
            let patience = self.form_s.map(|seconds| Duration::from_secs(seconds.into()));
            let run = || match &stand_in {
                Some(stand_in) => stand_in.run_with(patience),
                None => simulation.run_with(patience),
            };
            let outcome = catch_unwind(AssertUnwindSafe(run)).map_err(|panic| {
                let message =
                    panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                format!("panicked: {}", message.unwrap_or_default())
            })?;
            let mut out = self.out.iter().filter(|_| self.is_verbose() || !outcome.passed());
            out.try_for_each(|out| keep(&simulation, bench.as_ref(), &outcome, &out.join(seed.to_string())))?;
            Ok(outcome)
        };
        let outcome = attempt();
        let passed = outcome.as_ref().is_ok_and(Outcome::passed);
        let mut lines = String::new();
        if let Some(outcome) = outcome.as_ref().ok().filter(|_| self.is_verbose()) {
            lines += &format!("{}\nhistory {}\n", outcome.report, outcome.digest());
        }
        if let Some(outcome) =
            outcome.as_ref().ok().filter(|outcome| passed && !outcome.allowances.is_empty())
        {
            lines += &format!("seed {seed} passed, but {}\n", outcome.allowances.join(", and "));
        }
        if !passed {
            let why = outcome.map_or_else(|error| format!("  {error}\n"), |outcome| outcome.to_string());
            lines += &format!("seed {seed} failed:\n{why}");
            lines += &format!(
                "  to replay it: --seeds {seed} --out DIR, with HIVEMESH_LOG=debug for the nodes' logs\n"
            );
        }
        print!("{lines}");
        passed
    }
}

#[allow(clippy::disallowed_methods, reason = "it times this machine, before any simulation")]
fn measure(spec: &hivemesh_model::ModelSpec) -> Bench {
    let began = std::time::Instant::now();
    Bench::run(spec, || ProcessTime::now().as_duration()).with_serial_share(|| began.elapsed())
}

fn read_bench(path: &Path) -> Result<Bench, Box<dyn Error>> {
    let bench: Bench = serde_json::from_slice(&std::fs::read(path)?)?;
    Ok(bench.costs.check().map(|()| bench)?)
}

fn keep(
    simulation: &Simulation,
    bench: Option<&Bench>,
    outcome: &Outcome,
    dir: &Path,
) -> Result<(), Box<dyn Error>> {
    outcome.record.save(dir)?;
    outcome.report.write(dir)?;
    if let Some(bench) = bench {
        std::fs::write(dir.join("bench.json"), serde_json::to_string(bench)?)?;
    }
    std::fs::write(dir.join("hosts.json"), serde_json::to_string_pretty(&outcome.hosts)?)?;
    Ok(std::fs::write(dir.join("scenario.toml"), toml::to_string(&simulation.scenario)?)?)
}
