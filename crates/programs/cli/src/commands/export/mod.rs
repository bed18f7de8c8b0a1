//! `hivemesh export`: gathers each part's last save into one folder.

mod attachments;
mod card;
pub mod contributors;
mod folders;
#[cfg(feature = "demo")]
pub mod for_lab;
mod source;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use hivemesh_custody::SnapshotName;
use hivemesh_ids::PartId;
use hivemesh_model::files::{
    ExportWriter, FileError, FloatType, GGUF_FILE, Gguf, Storage, is_free_for_export,
};
use hivemesh_node::Guest;
use hivemesh_run::Invite;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use serde::Serialize;

use crate::guest::{self, Target};
use crate::words;
use attachments::Attachments;
pub use attachments::{HELD_OUT_FILE, tokenizer_file};
use card::{CARD_FILE, Card, IGNORE_FILE};
use contributors::CONTRIBUTORS_FILE;
use folders::FolderSource;
use source::{ExportSource, Fetched, SnapshotSource, SwarmSource};

/// Parts are fetched concurrently, so that the round trips of small ones overlap. Large ones wait their turn in the archive.
const EXPORT_PARTS_AT_ONCE: usize = 128;
const SNAPSHOT_FILE: &str = "snapshot.json";
/// How often an export begins, if rollbacks keep coming.
const BEGINNINGS_MAX: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("the swarm was rolled back during the export, so nothing was replaced; run this again")]
struct RolledBack;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write: a new or empty one, or an earlier export. One that was cut off is resumed
    #[arg(default_value = "model")]
    out: PathBuf,
    #[command(flatten)]
    target: Target,
    /// Read the folders of stopped nodes, and ask no swarm. They are left as they are
    #[arg(long, value_name = "DIR", num_args = 1..)]
    from_folders: Vec<PathBuf>,
    /// Export this snapshot, and not the last saves. `hivemesh snapshots` lists their names and ids
    #[arg(long, value_name = "NAME", conflicts_with = "from_folders")]
    snapshot: Option<SnapshotName>,
    /// Put older saves or initial weights in place of parts that can't be had, instead of failing
    #[arg(long)]
    partial: bool,
    /// Replace an export that has later saves than the run now has. They may be the last copies
    #[arg(long)]
    force: bool,
    /// gguf writes OUT/model.gguf, for llama.cpp and Ollama
    #[arg(long, default_value = "safetensors", value_parser = ["safetensors", "gguf"])]
    format: String,
    /// f32 holds the saved weights exactly, in twice the room of bf16 [default: bf16, and for gguf the saves' own 8 bits]
    #[arg(long, value_parser = ["bf16", "f32"])]
    dtype: Option<String>,
    /// The most in one safetensors file
    #[arg(long, default_value_t = Storage::COMPACT.file_bytes_max as f64 / 1e6)]
    file_mb: f64,
    /// Download at this rate, on a link that is known to carry it [default: find a rate, which suits home links]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    download_mbps: Option<u32>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Outcome {
    out: PathBuf,
    /// The whole name, if it is a snapshot.
    snapshot: Option<String>,
    parts: usize,
    /// How many are last saves, and how many of those were there from an attempt that was cut off.
    saved: usize,
    resumed: usize,
    /// Parts for which an older save stands in, and those for which initial weights do.
    older: Vec<String>,
    missed: Vec<String>,
    contributors: usize,
}

pub fn main(args: Args) -> Result<()> {
    args.check_out()?;
    let outcome = if args.from_folders.is_empty() {
        let invite =
            args.target.invite()?.context("no node has run here; give the run's invite with --invite")?;
        guest::block_on(async {
            let guest = guest::connect(&invite).await?;
            let outcome = export_from_swarm(&guest, &invite, &args).await;
            guest.net.close();
            outcome
        })
    } else {
        guest::block_on(async {
            export(&FolderSource::open(&args.from_folders, args.partial).await?, &args).await
        })
    }?;
    match args.json {
        true => println!("{}", serde_json::to_string(&outcome)?),
        false => outcome.explain(&if args.is_gguf() { args.out.join(GGUF_FILE) } else { args.out }),
    }
    Ok(())
}

impl Args {
    fn is_gguf(&self) -> bool {
        self.format == "gguf"
    }

    fn float_type(&self) -> FloatType {
        match self.dtype.as_deref() {
            Some("f32") => FloatType::F32,
            None if self.is_gguf() => FloatType::Q8,
            _ => FloatType::Bf16,
        }
    }

    /// A bare id means the snapshot of that date that is in the folder already, since the swarm may have forgotten it and taken another.
    fn snapshot_meant(&self) -> Option<SnapshotName> {
        let asked = self.snapshot?;
        let origin = serde_json::from_slice::<serde_json::Value>(
            &std::fs::read(self.out.join(SNAPSHOT_FILE)).unwrap_or_default(),
        )
        .ok();
        let exported = origin.and_then(|origin| origin["name"].as_str()?.parse::<SnapshotName>().ok());
        Some(exported.filter(|exported| asked.hash.is_none() && exported.id == asked.id).unwrap_or(asked))
    }

    fn check_out(&self) -> Result<()> {
        ensure!(
            is_free_for_export(&self.out),
            "{} holds something other than an export; name a new or empty folder",
            self.out.display()
        );
        Ok(())
    }
}

async fn export_from_swarm(guest: &Guest, invite: &Invite, args: &Args) -> Result<Outcome> {
    args.download_mbps.into_iter().for_each(|mbps| guest.net.assume_downlink(f64::from(mbps) * 1e6 / 8.0));
    if let Some(name) = args.snapshot_meant() {
        return export(&SnapshotSource::open(guest, invite, name).await?, args).await;
    }
    for _ in 0..BEGINNINGS_MAX {
        match export(&SwarmSource::open(guest, invite, args.partial).await?, args).await {
            Err(error) if error.is::<RolledBack>() => {
                eprintln!("The swarm was rolled back, so the export begins anew.")
            }
            outcome => return outcome,
        }
    }
    Err(RolledBack.into())
}

async fn open_writer(source: &impl ExportSource, args: &Args) -> Result<ExportWriter> {
    let (run, identity, float_type) = (source.run(), source.identity(), args.float_type());
    if !args.is_gguf() {
        let storage = Storage { float_type, file_bytes_max: (args.file_mb * 1e6) as u64 };
        return Ok(ExportWriter::open(&args.out, &run.model, storage, identity.as_deref())?);
    }
    let Attachments { tokenizer, chat_template, held_out, vocabulary, .. } =
        &Attachments::fetch(source).await;
    let (name, licence, end_of_text) = (&run.name, run.licence.as_deref(), vocabulary.end_of_text);
    let (chat_template, end_of_turn) = (chat_template.as_deref(), vocabulary.end_of_turn);
    let gguf =
        Gguf { name, licence, tokenizer, held_out, end_of_text, chat_template, end_of_turn, float_type };
    Ok(ExportWriter::open_gguf(&args.out, &run.model, &gguf, identity.as_deref())?)
}

async fn export(source: &impl ExportSource, args: &Args) -> Result<Outcome> {
    let spec = &source.run().model;
    ensure!(
        spec.dense_params.is_none(),
        "this run's trunk is its trainers' own, so save the model from PyTorch"
    );
    let writer = open_writer(source, args).await?;
    let mut outcome = Outcome { out: args.out.clone(), parts: spec.parts() as usize, ..Outcome::default() };
    outcome.snapshot = source.snapshot().map(|name| name.to_string());
    let shared = Arc::new(Mutex::new(writer));
    let fetched = fetch_into(&shared, source, args.partial, &mut outcome).await;
    let mut writer = Arc::into_inner(shared).context("a part is still being written")?.into_inner();
    // Sync even after a failure, so that the next attempt needn't fetch these parts again.
    writer.sync()?;
    fetched?;
    ensure!(source.is_unchanged().await?, RolledBack);
    writer.founding = source.founding();
    writer.rollback = outcome.snapshot.is_none().then(|| source.rollback());
    if !args.force {
        outcome.check_loses_no_save(&writer, source, !args.from_folders.is_empty()).await?;
    }
    let attachments = Attachments::fetch(source).await;
    if attachments.lacks_tokenizer {
        ensure!(
            args.partial,
            "the run's tokenizer can't be had; run this again later or with more folders, or add --partial"
        );
        eprintln!("Warning: the run's tokenizer can't be had; copy it in yourself.");
    }
    let mut kept = attachments.to_keep(&args.out, args.partial)?;
    writer.vocabulary = attachments.vocabulary;
    let (credit, training) = futures::future::join(source.credit(), source.training()).await;
    let ranked = credit.ranked();
    // Once the swarm is gone, nothing else may say who they were.
    if ranked.is_empty() && args.out.join(CONTRIBUTORS_FILE).exists() {
        eprintln!(
            "Warning: the folder's list of contributors is an earlier export's; check that it is this run's."
        );
        kept.push(CONTRIBUTORS_FILE);
    } else if ranked.is_empty() && args.snapshot.is_none() && !attachments.earlier_contributors.is_empty() {
        eprintln!(
            "Warning: no member had a count of credit to give, so it lists only the earlier run's contributors."
        );
    }
    if attachments.lacks_earlier_contributors {
        eprintln!("Warning: the contributors to the model that this run started from can't be had now.");
    }
    let has_list = args.snapshot.is_none() && !kept.contains(&CONTRIBUTORS_FILE);
    let all =
        if has_list { contributors::merge(&attachments.earlier_contributors, ranked)? } else { Vec::new() };
    outcome.contributors = all.len();
    let list = contributors::to_json(&all);
    let card = Card {
        run: source.run(),
        is_gguf: args.is_gguf(),
        has_tokenizer: attachments.lacks_tokenizer || !attachments.tokenizer.is_empty(),
        snapshot: outcome.snapshot.as_deref(),
        stand_ins: outcome.older.len() + outcome.missed.len(),
        tokens: writer.tokens(),
        training: &training,
        contributors: &all,
    };
    let (card, ignored) = (card.for_folder(&args.out), card::ignore_list(&args.out));
    let mut files = vec![(CONTRIBUTORS_FILE, list.as_bytes()), (IGNORE_FILE, &ignored)];
    files.extend(card.as_ref().map(|card| (CARD_FILE, card.as_bytes())));
    files.extend(attachments.files().into_iter().filter(|_| !args.is_gguf()));
    files.retain(|(name, _)| !kept.contains(name));
    // It is empty for the last saves, which removes an earlier export's.
    let origin = outcome.snapshot.as_ref().map(|name| serde_json::json!({ "name": name }).to_string());
    files.push((SNAPSHOT_FILE, origin.as_deref().unwrap_or_default().as_bytes()));
    outcome.saved = writer.finish(&files)?.len() - outcome.older.len();
    Ok(outcome)
}

async fn fetch_into(
    writer: &Arc<Mutex<ExportWriter>>,
    source: &impl ExportSource,
    partial: bool,
    outcome: &mut Outcome,
) -> Result<()> {
    let spec = &source.run().model;
    let had = &writer.lock().versions().clone();
    // Those that it lacks come first, since a `--partial` export can make do with the others if they fail.
    let mut wanted = Vec::from_iter((0..spec.parts()).map(PartId));
    wanted.sort_by_key(|part| had.contains_key(part));
    let progress = ProgressBar::new(spec.parts().into());
    let fetch = |part| async move {
        match had.get(&part) {
            Some(&version) if source.is_still(part, version).await => (part, None),
            _ => (part, Some(source.fetch(part).await)),
        }
    };
    let mut parts = futures::stream::iter(wanted).map(fetch).buffer_unordered(EXPORT_PARTS_AT_ONCE);
    while let Some((part, fetched)) = parts.next().await {
        progress.inc(1);
        let Some(fetched) = fetched else {
            outcome.resumed += 1;
            continue;
        };
        let name = spec.part_name(part);
        let failure = match fetched {
            Ok(Fetched::NeverSaved) => writer.lock().forget(part).map(|()| None)?,
            Ok(Fetched::Saved(ref state) | Fetched::Older(ref state)) => {
                // Write on another thread, or the network would stand still whenever the disk syncs.
                let (writer, version, bytes) = (writer.clone(), state.version, state.bytes.clone());
                match tokio::task::spawn_blocking(move || writer.lock().put(part, version, &bytes)).await? {
                    Err(error @ FileError::Checkpoint { .. }) => Some(error.to_string()),
                    written => {
                        written?;
                        outcome.older.extend(matches!(fetched, Ok(Fetched::Older(_))).then(|| name.clone()));
                        None
                    }
                }
            }
            Err(error) => Some(format!("can't fetch {name}: {error}")),
        };
        if let Some(failure) = failure {
            ensure!(
                partial,
                "{failure}; run this again later, which keeps the parts that have not been saved since, or add --partial"
            );
            if had.contains_key(&part) { &mut outcome.older } else { &mut outcome.missed }.push(name);
        }
    }
    progress.finish_and_clear();
    Ok(())
}

impl Outcome {
    /// The folder's export may have the last copies of the saves that can't be had. Nodes' folders, and a swarm that was
    /// started from them, may be a backup from before it, and can't show that themselves.
    async fn check_loses_no_save(
        &self,
        writer: &ExportWriter,
        source: &impl ExportSource,
        is_from_folders: bool,
    ) -> Result<()> {
        let out = self.out.display();
        let is_another_runs =
            writer.replaces_another_model() || (!is_from_folders && writer.replaces_another_run()?);
        let stand_ins = BTreeSet::from_iter(self.older.iter().chain(&self.missed));
        if is_another_runs && stand_ins.is_empty() {
            return Ok(());
        }
        let replaced = writer.replaced().with_context(|| {
            format!("{out} has an export whose saves can't be compared with these; name another folder, or add --force")
        })?;
        let (spec, mut lost) = (&source.run().model, replaced.ahead_of(writer.versions(), 0));
        if !lost.is_empty() {
            let (saves, rollback) =
                source.latest().await?.unwrap_or((writer.versions().clone(), source.rollback()));
            let last_copies = replaced.ahead_of(&saves, rollback);
            lost.retain(|&part| {
                stand_ins.contains(&spec.part_name(part)) || (!is_another_runs && last_copies.contains(&part))
            });
        }
        ensure!(
            lost.is_empty(),
            "{out} has later saves of {} than can be had now, which may be their last copies; name another folder, or \
             add --force",
            words::list(&Vec::from_iter(lost.iter().map(|&part| spec.part_name(part))))
        );
        Ok(())
    }

    fn explain(&self, out: &Path) {
        let Self { out: _, snapshot, parts, saved, resumed, older, missed, contributors } = self;
        let source = snapshot.as_ref().map_or("their last saves".into(), |name| format!("snapshot {name}"));
        println!("Wrote {}: {saved} of {parts} parts from {source}.", out.display());
        match contributors {
            0 if snapshot.is_some() => println!("Only an export of the last saves lists contributors."),
            0 => println!("No member had a count of credit to give, so it lists no contributors."),
            _ => println!("It lists {}.", words::plural(*contributors, "contributor")),
        }
        if *resumed > 0 {
            println!(
                "An earlier attempt had fetched {resumed} of them, which had not been saved again since."
            );
        }
        let unsaved = parts - saved - older.len() - missed.len();
        if unsaved > 0 {
            println!("Initial weights stand in for {} not yet saved.", words::plural(unsaved, "part"));
        }
        for (names, stand_in) in [(older, "Older saves"), (missed, "Initial weights")] {
            if !names.is_empty() {
                let count = words::plural(names.len(), "part");
                println!("{stand_in} stand in for {count} that can't be had: {}.", words::list(names));
            }
        }
    }
}
