//! `hivemesh eval` and `hivemesh generate`, on a folder that `export` wrote.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use hivemesh_corpus::{Text, read_text};
use hivemesh_dataset::Tokenizer;
use hivemesh_model::files::Export;
use hivemesh_world::Rng;
use rand::SeedableRng;

#[derive(clap::Args)]
pub struct EvalArgs {
    /// A folder that `export` wrote
    #[arg(default_value = "model")]
    model: PathBuf,
    /// The run's corpus, of which the last 2% is scored
    #[arg(long, required_unless_present = "held_out")]
    data: Option<PathBuf>,
    /// Other text, all of which is scored
    #[arg(long)]
    held_out: Option<PathBuf>,
    /// Score only the first so many bytes
    #[arg(long)]
    bytes: Option<usize>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct GenerateArgs {
    /// A folder that `export` wrote
    #[arg(default_value = "model")]
    model: PathBuf,
    #[arg(long, default_value = "\n", hide_default_value = true)]
    prompt: String,
    /// How many tokens to add
    #[arg(long, default_value_t = 300)]
    tokens: usize,
    /// 0 always takes the likeliest token
    #[arg(long, default_value_t = 0.8)]
    temperature: f32,
    /// The same seed gives the same text
    #[arg(long)]
    seed: Option<u64>,
}

fn load(dir: &Path) -> Result<(Export, Tokenizer)> {
    let (model, tokenizer) = (Export::open(dir)?, Tokenizer::beside(dir)?);
    ensure!(
        tokenizer.vocab() <= model.spec().vocab,
        "{} has the wrong tokenizer; export it again",
        dir.display()
    );
    Ok((model, tokenizer))
}

pub fn eval(args: EvalArgs) -> Result<()> {
    let (model, tokenizer) = load(&args.model)?;
    let mut text = match (&args.held_out, &args.data) {
        (Some(held_out), _) => read_text(held_out)?,
        (None, data) => Text::load(data.as_deref().unwrap_or(Path::new("")), None)?.held_out,
    };
    text.truncate(args.bytes.unwrap_or(usize::MAX));
    let tokens = tokenizer.encode(&text)?;
    ensure!(tokens.len() > 1, "there is too little text to score; give at least two tokens");

    let bits_per_token = model.bits_per_token_on(&tokens, std::thread::available_parallelism()?.get())?;
    let bits_per_byte = bits_per_token * tokens.len() as f64 / text.len() as f64;
    if args.json {
        let (tokens, bytes) = (tokens.len(), text.len());
        let score = serde_json::json!({
            "bits_per_byte": bits_per_byte, "bits_per_token": bits_per_token, "tokens": tokens, "bytes": bytes
        });
        println!("{score}");
    } else {
        println!("{bits_per_byte:.4} bits per byte, on {} bytes of held-out text", text.len());
    }
    Ok(())
}

pub fn generate(args: GenerateArgs) -> Result<()> {
    ensure!(args.temperature >= 0.0, "the temperature must be 0 or more");
    let (model, tokenizer) = load(&args.model)?;
    let mut rng = args.seed.map_or_else(Rng::from_os_rng, Rng::seed_from_u64);
    let mut tokens = tokenizer.encode(args.prompt.as_bytes())?;
    let threads = std::thread::available_parallelism()?.get();
    tokens.extend(model.generate_on(&tokens, args.tokens, args.temperature, &mut rng, threads)?);
    // An untrained model says anything, including what steers a terminal.
    let printable = |&c: &char| !c.is_control() || c == '\n' || c == '\t';
    println!(
        "{}",
        tokenizer.decode(&tokens)?.chars().filter(printable).collect::<String>().trim_start_matches('\n')
    );
    Ok(())
}
