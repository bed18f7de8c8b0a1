//! `hivemesh demo`: a small swarm learns the project's own prose, loses a host, and carries on.

mod chart;
mod display;

use std::path::PathBuf;
use std::process::ExitCode;

use bytes::Bytes;
use console::style;
use hivemesh_corpus::{Token, Tokens};
use hivemesh_dataset::Tokenized;
use hivemesh_history::Report;
use hivemesh_model::Model;
use hivemesh_scenario::{Overrides, Scenario};

use crate::conductor::{self, Experiment};
use crate::error::LabError;
use crate::member::ExportArgs;
use display::DemoDisplay;

const SCENARIO: &str = include_str!("demo.toml");
const PROSE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/prose.txt"));

/// One stretch of this many bytes in every [`HELD_OUT_ONE_IN`] is held out, so that it is of all kinds of text.
const STRETCH_BYTES: usize = 256;
const HELD_OUT_ONE_IN: usize = 50;

const PROMPT: &str = "The ";
const SAMPLE_BYTES: usize = 280;
const TEMPERATURE: f32 = 0.6;
const LINE_WIDTH: usize = 72;

#[derive(clap::Args)]
pub struct Args {
    /// Keeps the model, the report and the history in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn main(args: Args) -> ExitCode {
    crate::commands::exit(run_demo(args))
}

fn run_demo(Args { out: kept }: Args) -> Result<ExitCode, LabError> {
    let scratch = tempfile::tempdir().map_err(LabError::system("make a temporary folder"))?;
    let out = kept.clone().unwrap_or_else(|| scratch.path().into());
    let scenario = scenario()?;
    let mut display = DemoDisplay::new(&scenario, PROSE.len());
    let experiment = Experiment {
        scenario: scenario.clone(),
        text: text(),
        out,
        slice: None,
        form_s: None,
        export: ExportArgs::NONE,
        keep_disks: false,
    };
    let ended = conductor::conduct(experiment, &mut display)?;
    drop(display);

    let report = ended.conclude(None)?;
    if let Some((trained, _)) = &ended.model {
        let before = sample(&Model::initial(trained.spec()), LINE_WIDTH - PROMPT.len() - 2, &scenario);
        println!("\n{}\n{before}", style("With its first weights, the model wrote").bold());
        println!("\n{}\n{}", style("Now it writes").bold(), sample(trained, SAMPLE_BYTES, &scenario));
    }
    println!("\n{}", verdict(&report));
    match kept {
        Some(out) => println!("The model and report.html are in {}.", out.display()),
        None => println!("Run it with --out DIR to keep the model and a report with plots."),
    }
    Ok(report.exit_code().into())
}

/// Fits the swarm to this machine: a node on it can't know that it shares the cores with seven others.
fn scenario() -> Result<Scenario, LabError> {
    let mut scenario = Scenario::parse(SCENARIO, &Overrides::default())?;
    let cores = crate::os::cores() as f64;
    let trainers = scenario.swarm.nodes as f64 * scenario.swarm.train_share;
    scenario.swarm.cores_per_node = Some((cores / trainers).min(4.0));
    Ok(scenario)
}

fn text() -> Tokenized {
    let stretches = |held_out: bool| -> Bytes {
        let chosen =
            PROSE.chunks(STRETCH_BYTES).enumerate().filter(|(at, _)| (at % HELD_OUT_ONE_IN == 0) == held_out);
        chosen.flat_map(|(_, stretch)| stretch).copied().collect()
    };
    Tokenized { train: Tokens::new(stretches(false), 1), held_out: Token::of_bytes(&stretches(true)) }
}

fn sample(model: &Model, length: usize, scenario: &Scenario) -> String {
    let prompt: Vec<_> = PROMPT.bytes().map(u32::from).collect();
    let written = model.generate(&prompt, length, TEMPERATURE, &mut scenario.rng("sample", 0));
    let printable =
        |&token: &u32| char::from_u32(token).filter(|letter| (' '..='~').contains(letter)).unwrap_or('·');
    let text: String = prompt.iter().chain(&written).map(printable).collect();
    let mut lines = vec![String::new()];
    for word in text.split_whitespace() {
        match lines
            .last_mut()
            .filter(|line| line.is_empty() || line.chars().chain(word.chars()).count() < LINE_WIDTH)
        {
            Some(line) => *line += &format!(" {word}"),
            None => lines.push(format!(" {word}")),
        }
    }
    lines
        .iter()
        .map(|line| format!("  {}{}", style("│").dim(), style(line).italic()))
        .collect::<Vec<_>>()
        .join("\n")
}

fn verdict(report: &Report) -> String {
    let Some(figures) = report.figures.as_ref().filter(|_| report.exit_code() == 0) else {
        return report.to_string();
    };
    let [first, last] =
        [figures.saved_bpb.first(), figures.saved_bpb.last()].map(|score| score.map_or(f64::NAN, |s| s.1));
    format!(
        "On text it never saw, the saved model went from {first:.2} to {} bits per byte.\n\
         Without what its experts learned it would score {:.2}.\n\
         {} The history was checked against the five promises, and all held.",
        style(format!("{last:.2}")).bold(),
        figures.experts_reset_bpb.unwrap_or(f64::NAN),
        style("✓").green(),
    )
}
