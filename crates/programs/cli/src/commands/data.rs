//! Turning an organiser's text into a corpus, for `init` and `order add-data`.

pub mod repeats;
pub mod stream;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use hivemesh_corpus::Mix;
use hivemesh_dataset::{BuildJob, BuildProgress, Built, ChatTemplate, END_OF_TEXT, TEXT_COLUMN, Tokenizer};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};

use crate::words::{self, count, plural};

const PREVIEW_CHARS: usize = 200;

#[derive(clap::Args)]
pub struct Flags {
    /// The column of parquet, Arrow, JSON or CSV that holds the text, or chats. A source may name its own: PATH#COLUMN[:WEIGHT]
    #[arg(long, default_value = TEXT_COLUMN)]
    pub column: String,
    /// How chats become text: a Jinja file, or the folder of a model that chats [default: the tokenizer's own]
    #[arg(long, value_name = "PATH")]
    pub chat_template: Option<PathBuf>,
    /// If the run has a mirror: how many megabytes of tokens the swarm also keeps copies of
    #[arg(long, value_name = "N", default_value_t = 1000)]
    replicate_mb: u32,
}

impl Flags {
    /// Without a mirror the swarm keeps everything.
    pub fn replicated_bytes(&self, urls: &[String]) -> Option<u64> {
        (!urls.is_empty()).then_some(u64::from(self.replicate_mb) * 1_000_000)
    }
}

/// The one that was `given`, or else the one `beside` the tokenizer. Text needs none, so if that can't be used it is only lost.
pub fn chat_template(
    given: Option<&Path>,
    beside: Option<&Path>,
    tokenizer: &Tokenizer,
) -> Result<Option<Arc<ChatTemplate>>> {
    if let Some(path) = given {
        return Ok(Some(ChatTemplate::read(path, tokenizer)?.into()));
    }
    let own =
        |path| ChatTemplate::beside(path, tokenizer).inspect_err(|why| eprintln!("Warning: {why}")).ok()?;
    Ok(beside.and_then(own).map(Arc::new))
}

pub fn build(job: &BuildJob) -> Result<Built> {
    let style = ProgressStyle::with_template(
        "{msg}{wide_bar} {decimal_bytes} of {decimal_total_bytes}, {eta} to go",
    )?;
    let bar = ProgressBar::no_length().with_style(style);
    let built = hivemesh_dataset::build(job, &|BuildProgress { done, total, is_first_pass }| {
        let message = if is_first_pass { "Finding the text to hold out " } else { "" };
        let is_first = bar.length().is_none() || bar.message() != message;
        bar.set_message(message);
        bar.set_length(total);
        bar.set_position(done);
        // What an earlier attempt did says nothing of the pace.
        if is_first {
            bar.reset_eta();
        }
    });
    bar.finish_and_clear();
    if built.is_err() {
        tell_of_kept_work(job.staging);
    }
    Ok(built?)
}

fn tell_of_kept_work(staging: &Path) {
    if let Some(tokens) = hivemesh_dataset::resumable_tokens(staging) {
        eprintln!(
            "{} tokens are kept in {}, and the same command goes on from them.",
            count(tokens as f64),
            staging.display()
        );
    }
}

pub fn summary(built: &Built) -> Value {
    json!({
        "manifest": built.digest, "tokens": built.manifest.tokens(), "sources": Mix::default().describe(&built.manifest),
        "resumed_tokens": built.resumed_tokens, "read": built.reports,
    })
}

pub fn warn_of_repeats(built: &Built, run_tokens: u64) {
    for source in Mix::default().describe(&built.manifest) {
        repeats::warn(&source, run_tokens as f64 * source.share, "add text, or lower --tokens");
    }
}

pub fn explain(built: &Built, mix: Mix, corpus: &Path, urls: &[String]) {
    let Built { manifest, reports, .. } = built;
    if built.resumed_tokens > 0 {
        println!(
            "Went on from an earlier attempt, which had done {} tokens.",
            count(built.resumed_tokens as f64)
        );
    }
    println!("The corpus has {} tokens.", count(manifest.tokens() as f64));
    for (index, source) in mix.describe(manifest).iter().enumerate() {
        let (tokens, percent) = (count(source.tokens as f64), 100.0 * source.share);
        println!("  {}: {tokens} tokens, {percent:.1}% of training", source.name);
        let Some(report) = (index + reports.len()).checked_sub(manifest.sources.len()).map(|at| &reports[at])
        else {
            continue;
        };
        let (documents, files) =
            (plural(report.documents as usize, "document"), plural(report.files, "file"));
        match manifest.sources[index].is_streamed() {
            true => {
                println!("    which members fetch from {files}; that count is an estimate, from {documents}")
            }
            false => println!("    from {documents} in {files}, {} of text", words::bytes(report.text_bytes)),
        }
        if manifest.sources[index].is_of_chats {
            println!("    they are chats, of which only the assistant's turns are learned");
        }
        if !report.left_out.is_empty() {
            println!("    left out: {}", words::list(&report.left_out));
        }
        if report.skipped.rows > 0 {
            report.skipped.to_string().lines().for_each(|line| println!("    {line}"));
        }
        let preview = report.preview.replace(char::from(END_OF_TEXT), "<end of text>");
        println!("    it begins {:?}", String::from_iter(preview.chars().take(PREVIEW_CHARS)));
    }
    if built.held_out_bytes > 0 {
        println!("{} bytes of text are held out for scoring.", built.held_out_bytes);
    }
    if let Some(url) = urls.first() {
        println!("Copy all that is in {} to {url}", corpus.display());
    }
}
