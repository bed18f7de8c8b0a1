//! `hivemesh lab ...`

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use hivemesh_corpus::Tokens;
use hivemesh_dataset::{TEXT_COLUMN, Tokenized, Tokenizer, load_text};
use hivemesh_history::Report;
use hivemesh_model::ModelSpec;
use hivemesh_model::stand_in::hollow;
use hivemesh_scenario::{Overrides, Plan, Scenario};

use crate::conductor::{self, Experiment};
use crate::ending::EndedRun;
use crate::error::LabError;
use crate::limits::HOLLOW_NODE_CORES;
use crate::member::{ExportArgs, ExportFn};
use crate::progress::ProgressDisplay;
use crate::slices::{Part, SliceArgs};
use crate::{member, solo};

#[derive(clap::Args)]
#[command(after_help = "Exits with 0 if every promise held, 1 if one broke, 2 on bad input, \
                        and 3 if the run is void because the lab itself fell behind.")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a scenario with one process for each node, and judge it
    Run(RunArgs),
    /// The control: train the same model synchronously in one process, with no network
    Solo(SoloArgs),
    /// Merge the slices of a run, judge the promises, and write the report into the first folder
    Check {
        #[arg(required = true, value_name = "DIR")]
        dirs: Vec<PathBuf>,
    },
    /// Run the same node code in one process on virtual time, under faults drawn from seeds
    #[cfg(feature = "sim")]
    Sim(hivemesh_sim::Args),
    /// One process of a run, as `lab run` starts it
    #[command(hide = true)]
    Member,
}

#[derive(clap::Args)]
struct Inputs {
    /// A scenario file; see docs/reference/lab.md
    scenario: PathBuf,
    /// A file or a folder, as for `init --data`
    #[arg(long, value_name = "PATH")]
    data: PathBuf,
    /// Text to score the model on [default: the last 2% of the data]
    #[arg(long, value_name = "PATH")]
    held_out: Option<PathBuf>,
    /// The column of a table that holds the text
    #[arg(long, default_value = TEXT_COLUMN)]
    column: String,
    /// A Hugging Face tokenizer.json, which also sets model.vocab [default: one token a byte]
    #[arg(long, value_name = "FILE")]
    tokenizer: Option<PathBuf>,
    /// Where the report and the history go: a folder that is new, empty or an earlier run's
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Replaces the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replaces one of the scenario's keys, such as swarm.nodes=50
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Leaves out churn and faults
    #[arg(long)]
    calm: bool,
}

#[derive(clap::Args)]
struct RunArgs {
    #[command(flatten)]
    inputs: Inputs,
    /// The longest wait for the swarm to form after the last launch [default: 120, or always 60 in slices]
    #[arg(long, value_name = "SECONDS")]
    form_s: Option<u32>,
    #[command(flatten)]
    export: ExportArgs,
    /// Leaves the nodes' folders in DIR/nodes
    #[arg(long)]
    keep_disks: bool,
    #[command(flatten)]
    slice: SliceArgs,
}

#[derive(clap::Args)]
struct SoloArgs {
    #[command(flatten)]
    inputs: Inputs,
    /// Tokens in each optimizer step
    #[arg(long, value_name = "N", default_value_t = solo::STEP_TOKENS)]
    step_tokens: usize,
}

/// The lab can't reach these by itself: the `export` command, and what lets the allocator spend memory on speed
/// within a limit of so many bytes.
pub fn main(args: Args, export: ExportFn, favour_speed: fn(Option<u64>)) -> ExitCode {
    exit(match args.command {
        Command::Run(args) => run(args),
        Command::Solo(SoloArgs { inputs, step_tokens }) => inputs.load().and_then(|(scenario, text)| {
            if scenario.is_hollow() {
                return Err(LabError::Usage("a hollow model learns nothing; remove model.hollow".into()));
            }
            inputs.conclude(&solo::train(&scenario, &text, &inputs.out, step_tokens)?)
        }),
        Command::Check { dirs } => judge(&dirs),
        #[cfg(feature = "sim")]
        Command::Sim(args) => {
            // It goes from node to node through gigabytes of heap, and so keeps missing the TLB.
            favour_speed(None);
            Ok(hivemesh_sim::main(args))
        }
        Command::Member => Ok(member::main(export, favour_speed)),
    })
}

pub(crate) fn exit(outcome: Result<ExitCode, LabError>) -> ExitCode {
    outcome.unwrap_or_else(|error| {
        eprintln!("hivemesh: {error}");
        error.exit_code()
    })
}

fn run(RunArgs { inputs, form_s, export, keep_disks, slice }: RunArgs) -> Result<ExitCode, LabError> {
    let (mut scenario, text) = inputs.load()?;
    if scenario.is_hollow() {
        if !hollow::IS_BUILT || export.dir.is_some() {
            let problem =
                "a hollow model needs the build of `cargo build --release`, and has nothing to --export";
            return Err(LabError::Usage(problem.into()));
        }
        let needed = slowdown_for(&scenario, slice.cores());
        let slowdown = *scenario.swarm.slowdown.get_or_insert(needed);
        eprintln!("The model is hollow, and each of the swarm's seconds takes {slowdown} s.");
    }
    let slice = match slice.resolve(&scenario)? {
        Part::Whole => None,
        Part::Slice(slice) => Some(slice),
        Part::LeftOut => {
            println!("This machine is among the slowest, and is left out.");
            return Ok(ExitCode::SUCCESS);
        }
    };
    let reports = slice.as_ref().is_none_or(|slice| slice.index == 0);
    let mut progress = ProgressDisplay::new(&scenario);
    let experiment = Experiment {
        scenario,
        text,
        out: inputs.out.clone(),
        slice,
        form_s: form_s.map(f64::from),
        export,
        keep_disks,
    };
    let ended = conductor::conduct(experiment, &mut progress)?;
    drop(progress);
    if reports {
        return inputs.conclude(&ended);
    }
    ended.close()?;
    println!("This slice is done. The first machine writes the report.");
    Ok(ExitCode::SUCCESS)
}

fn slowdown_for(scenario: &Scenario, cores: usize) -> f64 {
    let nodes = Plan::new(scenario).members.iter().filter(|member| member.is_node()).count();
    (nodes as f64 * HOLLOW_NODE_CORES / cores as f64).ceil()
}

fn judge(dirs: &[PathBuf]) -> Result<ExitCode, LabError> {
    Ok(announce(&hivemesh_history::conclude(dirs)?, &dirs[0]))
}

fn announce(report: &Report, dir: &Path) -> ExitCode {
    println!("The report is in {}\n\n{}", dir.join("report.html").display(), report.to_string().trim_end());
    report.exit_code().into()
}

impl Inputs {
    fn load(&self) -> Result<(Scenario, Tokenized), LabError> {
        let tokenizer = Tokenizer::read(self.tokenizer.as_deref())?;
        let mut overrides = Overrides { seed: self.seed, sets: self.set.clone(), calm: self.calm };
        // A hollow model reads no text, so it keeps its own vocabulary if the text's tokens are among those.
        let as_given = Scenario::load(&self.scenario, &overrides).ok().filter(Scenario::is_hollow);
        if as_given.is_none_or(|hollow| hollow.model_spec().vocab < tokenizer.vocab()) {
            overrides.sets.push(format!("model.vocab={}", tokenizer.vocab()));
        }
        let scenario = Scenario::load(&self.scenario, &overrides)?.for_real_nodes()?;
        let mut kinds = scenario.faults.iter().map(|fault| fault.kind.name());
        if !hivemesh_node::HAS_ATTACKS
            && let Some(kind) = kinds.find(|&kind| matches!(kind, "hostile" | "bad_gradients"))
        {
            let problem = format!(
                "this build has no attacks; run a `{kind}` fault with that of `cargo build --release`"
            );
            return Err(LabError::Usage(problem));
        }
        let mut text = tokenizer.tokenize(&load_text(&self.data, self.held_out.as_deref(), &self.column)?)?;
        let ModelSpec { context, vocab, .. } = scenario.model_spec();
        if vocab != tokenizer.vocab() {
            let ids = Vec::from_iter(text.train.ids(0..text.train.count()));
            text.train = Tokens::pack(&ids, Tokens::width_for(vocab));
        }
        if text.train.count() <= context || text.held_out.len() < 2 {
            let problem = format!("the text is too short for a model that sees {context} tokens; give more");
            return Err(LabError::Usage(problem));
        }
        Ok((scenario, text))
    }

    fn conclude(&self, ended: &EndedRun) -> Result<ExitCode, LabError> {
        Ok(announce(&ended.conclude(self.tokenizer.as_deref())?, &self.out))
    }
}
