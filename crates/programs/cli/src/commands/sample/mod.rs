//! `hivemesh eval` and `hivemesh generate`, on a folder that `export` wrote.

mod printer;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hivemesh_corpus::Token;
use hivemesh_dataset::{END_OF_TEXT, TEXT_COLUMN, Tokenizer, learned_bytes, load_text, read_chats};
use hivemesh_model::Sampling;
use hivemesh_model::files::{Export, locate};
use hivemesh_world::Rng;
use rand::SeedableRng;

use super::data::chat_template;
use super::export::{HELD_OUT_FILE, tokenizer_file};
use printer::Printer;

#[derive(clap::Args)]
pub struct EvalArgs {
    /// A folder that `export` wrote, or that `save_pretrained` made of one
    #[arg(default_value = "model")]
    model: PathBuf,
    /// Data as for `init`, of which the last 2% is scored [default: the text that the run held out]
    #[arg(long)]
    data: Option<PathBuf>,
    /// Other text, all of which is scored
    #[arg(long)]
    held_out: Option<PathBuf>,
    /// The column of a table that holds the text
    #[arg(long, default_value = TEXT_COLUMN)]
    column: String,
    /// How the chats of --held-out become text: a Jinja file, or the folder of a model that chats [default: the export's own]
    #[arg(long, value_name = "PATH", requires = "held_out")]
    chat_template: Option<PathBuf>,
    /// Score only the first so many bytes
    #[arg(long)]
    bytes: Option<usize>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct GenerateArgs {
    /// A folder that `export` wrote, or that `save_pretrained` made of one
    #[arg(default_value = "model")]
    model: PathBuf,
    #[arg(long, default_value = "\n", hide_default_value = true)]
    prompt: String,
    /// The most tokens to add. It stops sooner at the end of a document
    #[arg(long, default_value_t = 300)]
    tokens: usize,
    /// 0 always takes the likeliest token
    #[arg(long, default_value_t = 0.8)]
    temperature: f32,
    /// Draw only from the likeliest tokens, as few as have this probability together
    #[arg(long, default_value_t = 1.0)]
    top_p: f32,
    /// Go on past the end of a document
    #[arg(long)]
    ignore_eos: bool,
    /// The same seed gives the same text
    #[arg(long)]
    seed: Option<u64>,
    /// Sample nothing, and print the next token's logits as JSON, to compare with another implementation
    #[arg(long)]
    logits: bool,
}

fn load(dir: &Path) -> Result<(Export, Tokenizer)> {
    let model = Export::open(dir)?;
    let tokenizer =
        Tokenizer::read(tokenizer_file(dir, &model)?.as_deref())?.ending_with(model.end_of_text());
    Ok((model, tokenizer))
}

/// Also returns whether the export shows that the model was not trained on this text.
fn text_to_score(args: &EvalArgs, tokenizer: &Tokenizer) -> Result<(Bytes, bool)> {
    let held_out = std::fs::read(locate(&args.model, HELD_OUT_FILE)).ok().map(Bytes::from);
    if let Some(path) = &args.held_out {
        let template = chat_template(args.chat_template.as_deref(), Some(&args.model), tokenizer)?;
        let text = read_chats(path, &args.column, template.as_ref())?;
        let is_held_out = held_out.is_some_and(|held_out| without_ends(&held_out) == without_ends(&text));
        return Ok((text.into(), is_held_out));
    }
    let Some(data) = &args.data else {
        return Ok((held_out.context("this export has no held-out text; give some with --held-out")?, true));
    };
    let end = load_text(data, None, &args.column)?.held_out;
    let Some(held_out) = held_out else { return Ok((end, false)) };
    ensure!(
        without_ends(&end).ends_with(&without_ends(&held_out)),
        "the end of {} is not the text that this run held out, and may have been trained on; leave out --data",
        data.display()
    );
    Ok((held_out, true))
}

fn without_ends(text: &[u8]) -> Vec<u8> {
    text.iter().copied().filter(|&byte| byte != END_OF_TEXT).collect()
}

pub fn eval(args: EvalArgs) -> Result<()> {
    let (model, tokenizer) = load(&args.model)?;
    let (mut text, is_held_out) = text_to_score(&args, &tokenizer)?;
    text.truncate(args.bytes.unwrap_or(usize::MAX));
    let tokens = tokenizer.encode(&text)?;
    // Of a chat, only the assistant's turns count.
    let (learned, bytes) = (tokens.iter().filter(|&&id| Token::is_learned(id)).count(), learned_bytes(&text));
    ensure!(learned > 1, "there is too little text to score; give at least two tokens");

    let bits_per_token = model.bits_per_token_on(&tokens, std::thread::available_parallelism()?.get())?;
    let bits_per_byte = bits_per_token * learned as f64 / bytes as f64;
    if args.json {
        let score = serde_json::json!({
            "bits_per_byte": bits_per_byte, "bits_per_token": bits_per_token, "tokens": learned, "bytes": bytes,
            "held_out": is_held_out
        });
        println!("{score}");
    } else {
        let what =
            if is_held_out { "held-out text" } else { "the text given, which the model may have seen" };
        println!("{bits_per_byte:.4} bits per byte, on {bytes} bytes of {what}");
    }
    Ok(())
}

pub fn generate(args: GenerateArgs) -> Result<()> {
    ensure!(args.temperature >= 0.0, "the temperature must be 0 or more");
    ensure!(args.top_p > 0.0 && args.top_p <= 1.0, "--top-p must be above 0, and at most 1");
    let (model, tokenizer) = load(&args.model)?;
    let mut rng = args.seed.map_or_else(Rng::from_os_rng, Rng::seed_from_u64);
    let prompt = tokenizer.encode(args.prompt.as_bytes())?;
    ensure!(!(args.logits && prompt.is_empty()), "give a --prompt for the logits to follow");
    let mut next_logits = model.predictor(std::thread::available_parallelism()?.get())?;
    if args.logits {
        println!("{}", serde_json::json!(next_logits(&prompt)?));
        return Ok(());
    }
    let sampling = Sampling { temperature: args.temperature, top_p: args.top_p };
    let end = model.end_of_text().or(tokenizer.end_of_text().map(|(id, _)| id));
    let mut printer = Printer::new(&tokenizer, io::stdout());
    let mut write = || -> Result<()> {
        printer.push(&prompt)?;
        // In training, a document follows the end of another.
        let mut unread = if prompt.is_empty() { vec![end.unwrap_or(0)] } else { prompt.clone() };
        for _ in 0..args.tokens {
            let token = sampling.draw(&next_logits(&unread)?, &mut rng);
            if Some(token) == end && !args.ignore_eos {
                break;
            }
            unread = vec![token];
            printer.push(&unread)?;
        }
        printer.finish()
    };
    match write() {
        // Its reader, such as `head`, has had enough.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => Ok(()),
        written => written,
    }
}
