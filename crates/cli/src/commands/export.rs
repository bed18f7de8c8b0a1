//! `hivemesh export`: gathers each part's last save into one folder.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use futures::StreamExt;
use hivemesh_custody::PartState;
use hivemesh_dataset::{TOKENIZER_FILE, Tokenizer};
use hivemesh_ids::PartId;
use hivemesh_model::Model;
use hivemesh_model::files::{self as model_files, Versions};
use hivemesh_node::Guest;
use indicatif::ProgressBar;

use crate::guest::{self, Target};
use crate::limits::{EXPORT_PARTS_AT_ONCE, EXPORT_TRIES, TOKENIZER_TIMEOUT};
use crate::{files, mirror, words};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write: a new or empty one, or an earlier export
    #[arg(default_value = "model")]
    out: PathBuf,
    #[command(flatten)]
    target: Target,
    /// Put initial weights in place of parts that can't be fetched, instead of failing
    #[arg(long)]
    partial: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn main(args: Args) -> Result<()> {
    ensure!(
        model_files::is_free_for_export(&args.out),
        "{} holds something other than an export; name a new or empty folder",
        args.out.display()
    );
    let invite =
        args.target.invite()?.context("no node has run here; give the run's invite with --invite")?;
    guest::block_on(async {
        let guest = guest::connect(&invite).await?;
        let outcome = export(&guest, &args).await;
        guest.net.close();
        outcome
    })
}

async fn export(guest: &Guest, args: &Args) -> Result<()> {
    let spec = &guest.run.model;
    ensure!(
        spec.dense_params.is_none(),
        "this run's trunk is its trainers' own, so save the model from PyTorch"
    );
    std::fs::create_dir_all(&args.out).map_err(|error| files::unwritable(&args.out, error))?;
    let (mut model, mut versions, mut missed) = (Model::initial(spec), Versions::new(), Vec::new());
    let progress = ProgressBar::new(spec.parts().into());
    let mut parts = futures::stream::iter((0..spec.parts()).map(PartId))
        .map(|part| async move { (part, fetch(guest, part).await) })
        .buffer_unordered(EXPORT_PARTS_AT_ONCE);
    while let Some((part, fetched)) = parts.next().await {
        let name = spec.part_name(part);
        match fetched {
            Ok(Some(saved)) => {
                model.load(part, &saved.bytes).with_context(|| format!("the save of {name} is unusable"))?;
                versions.insert(part, saved.version);
            }
            Ok(None) => {}
            Err(_) if args.partial => missed.push(name),
            Err(error) => return Err(anyhow!("can't fetch {name}: {error}; try later, or add --partial")),
        }
        progress.inc(1);
    }
    progress.finish_and_clear();
    model_files::save(&args.out, &model, &versions)?;
    save_tokenizer(guest, &args.out).await?;

    let (saved, parts) = (versions.len(), spec.parts());
    if args.json {
        println!(
            "{}",
            serde_json::json!({ "out": args.out, "parts": parts, "saved": saved, "missed": missed })
        );
    } else {
        println!("Wrote {}: {saved} of {parts} parts from their last saves.", args.out.display());
        let unsaved = parts as usize - saved - missed.len();
        for (count, why) in [(unsaved, "not yet saved"), (missed.len(), "out of reach")] {
            if count > 0 {
                println!("Initial weights stand in for {} {why}.", words::some(count, "part"));
            }
        }
    }
    Ok(())
}

/// `None` for a part that has never been saved.
async fn fetch(guest: &Guest, part: PartId) -> Result<Option<PartState>> {
    for _ in 1..EXPORT_TRIES {
        if let Ok(saved) = guest.fetch(part).await {
            return Ok(saved);
        }
    }
    Ok(guest.fetch(part).await?)
}

async fn save_tokenizer(guest: &Guest, out: &Path) -> Result<()> {
    let path = out.join(TOKENIZER_FILE);
    let Some(data) = &guest.run.data else { return Ok(()) };
    let mirror = mirror::on_the_web(&data.urls);
    let fetch = hivemesh_corpus::fetch_tokenizer(&guest.net, &guest.dht, Some(&*mirror), data.manifest);
    let on_bytes = data.vocab == Tokenizer::Bytes.vocab();
    let fetched = if on_bytes { Ok(None) } else { tokio::time::timeout(TOKENIZER_TIMEOUT, fetch).await };
    match fetched.ok().context("the weights are written, but no member has the run's tokenizer; try later")? {
        Some(json) => std::fs::write(&path, json),
        // One from an earlier export would be taken for this model's.
        None if path.exists() => std::fs::remove_file(&path),
        None => Ok(()),
    }
    .map_err(|error| files::unwritable(&path, error))
}
