//! How fast does the asynchronous swarm learn? This runs the real `Pass`, `TrainablePart`, `ErrorFeedback` and
//! `Quantized` in one thread, on the swarm's timing but with no network, and prints the held-out loss.
//!
//! ```sh
//! cargo run --release -p hivemesh-model --example study -- --data /usr/share/dictd/gcide.dict.dz
//! ```

mod owner;
mod swarm;

use std::path::PathBuf;

use clap::Parser;
use hivemesh_corpus::Token;
use hivemesh_dataset::Tokenizer;
use hivemesh_model::{ModelSpec, RowPrecision, Skew, SkewLayout};

use swarm::Swarm;

/// The defaults are those of the `home` scenario.
#[derive(Parser)]
struct Args {
    #[arg(long)]
    data: PathBuf,
    /// A Hugging Face tokenizer.json, in place of one token a byte.
    #[arg(long)]
    tokenizer: Option<PathBuf>,
    #[arg(long, default_value = "tiny")]
    preset: String,
    #[arg(long, value_delimiter = ',', default_value = "8,8,8")]
    grid: Vec<u16>,
    #[arg(long)]
    layers: Option<usize>,
    #[arg(long)]
    rounds: Option<usize>,
    /// Of the residual stream, attention and the experts together.
    #[arg(long)]
    width: Option<usize>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The share of calls that 5% of the experts would draw unbalanced; 0 for no skew.
    #[arg(long, default_value_t = 0.4)]
    skew: f64,
    #[arg(long)]
    same_prefix: bool,
    #[command(flatten)]
    timing: Timing,
    /// Stop after this long, whatever was planned.
    #[arg(long)]
    stop_s: Option<f64>,
    #[arg(long, default_value_t = 2.75)]
    target_bpb: f64,
    #[arg(long, default_value_t = 10.0)]
    sample_s: f64,
    #[arg(long, default_value_t = 256)]
    held_out_windows: usize,
}

#[derive(Clone, clap::Args)]
struct Timing {
    #[arg(long, default_value_t = 64)]
    trainers: usize,
    /// In each trainer's step.
    #[arg(long, default_value_t = 512)]
    tokens: usize,
    /// Of each training sequence, if less than the context.
    #[arg(long)]
    length: Option<usize>,
    /// The mean time of one round, in one direction.
    #[arg(long, default_value_t = 1.3)]
    round_s: f64,
    /// The mean age of a pulled shard when a step starts with it.
    #[arg(long, default_value_t = 0.8)]
    pull_s: f64,
    /// How many of the trunk's weights may move each second; all of them unless given.
    #[arg(long)]
    updates_per_s: Option<f64>,
    /// How many bytes of the trunk's gradient a step pushes; all of it, at 4 bits, unless given.
    #[arg(long)]
    pushed_bytes: Option<f64>,
    /// The share of calls that fail.
    #[arg(long, default_value_t = 0.03)]
    lost: f64,
    /// Of an expert's input, its output, the output's gradient and the input's.
    #[arg(long, default_value = "8,8,8,8", value_parser = parse_bits)]
    bits: RowPrecision,
    /// The time between a part's saves; 0 scores the live model.
    #[arg(long, default_value_t = 0.0)]
    save_s: f64,
    #[arg(long, default_value_t = 540.0)]
    planned_s: f64,
}

fn parse_bits(text: &str) -> Result<RowPrecision, &'static str> {
    let bits: Option<Vec<u8>> = text.split(',').map(|bits| bits.parse().ok()).collect();
    bits.and_then(|bits| RowPrecision::new(bits.try_into().ok()?))
        .ok_or("give four numbers of bits, such as 3,3,2,1")
}

impl Args {
    fn spec(&self, vocab: usize) -> Result<ModelSpec, Box<dyn std::error::Error>> {
        let preset = ModelSpec::preset(&self.preset).ok_or("the presets are tiny and loom")?;
        let mut spec = preset.clone().with_layers(self.layers.unwrap_or(preset.layers));
        if let Some(width) = self.width {
            (spec.width, spec.expert_width, spec.expert_hidden) = (width, width, width);
            spec.heads = width / spec.head_width;
        }
        let layout = if self.same_prefix { SkewLayout::SamePrefix } else { SkewLayout::Scattered };
        spec.skew = (self.skew > 0.0).then_some(Skew { expert_share: 0.05, call_share: self.skew, layout });
        spec.rounds = self.rounds.unwrap_or(spec.rounds);
        (spec.vocab, spec.grid, spec.seed) = (vocab, self.grid.clone(), self.seed);
        spec.validate()?;
        Ok(spec)
    }
}

/// Windows from all over the held-out text, scored each on its own.
fn held_out_bpb(model: &hivemesh_model::Model, text: &[Token], windows: usize) -> f64 {
    let span = 4 * 64 + 1;
    let starts = (0..windows / 4).map(|index| index * (text.len() - span) / (windows / 4));
    let tokens: Vec<Token> = starts.flat_map(|start| &text[start..start + span - 1]).copied().collect();
    model.bits_per_token(&Vec::from_iter(tokens.iter().map(|token| token.id)))
        / Token::mean_bytes(&tokens[1..])
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Args::parse();
    let tokenizer = Tokenizer::read(args.tokenizer.as_deref())?;
    let text =
        tokenizer.tokenize(&hivemesh_dataset::load_text(&args.data, None, hivemesh_dataset::TEXT_COLUMN)?)?;
    let mut swarm = Swarm::new(args.spec(tokenizer.vocab())?, args.timing.clone(), &text.train);
    let score = |model: &_| held_out_bpb(model, &text.held_out, args.held_out_windows);

    let (mut now_s, mut bpb, mut reached_s) = (0.0, 8.0, f64::NAN);
    while now_s < args.stop_s.unwrap_or(args.timing.planned_s) {
        now_s += args.sample_s;
        swarm.run_until(now_s);
        let before = std::mem::replace(&mut bpb, score(&swarm.model()));
        println!("{now_s:4.0} s  {bpb:.3} bits a byte");
        if bpb > args.target_bpb {
            reached_s = f64::NAN;
        } else if before > args.target_bpb {
            reached_s = now_s - args.sample_s * (args.target_bpb - bpb) / (before - bpb);
        }
    }
    let mut model = swarm.model();
    model.reset_experts();
    let (reset, top) = (score(&model), swarm.top5_call_share());
    println!("target at {reached_s:.0} s; end {bpb:.3}; experts reset {reset:.3}; top 5% share {top:.3}");
    Ok(())
}
