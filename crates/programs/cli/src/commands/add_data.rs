//! `hivemesh order add-data`: more sources for a running swarm.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use hivemesh_corpus::{
    Attachment, Digest, Manifest, MixChange, SOURCES_MAX, Source, TooLarge, is_lacked_by_all,
};
use hivemesh_dataset::{BuildJob, ChatTemplate, Input, Tokenizer};
use hivemesh_node::{Guest, OrderError};
use hivemesh_run::{Order, RunFile};

use super::order::{send_order, visit};
use super::{data, missed_text, mix, standing};
use crate::files;
use crate::guest::{self, Target};
use crate::organiser_folder::{CORPUS, OrganiserFolder, STAGING};

const NO_CORPUS: &str = "this run has no corpus; its trainers bring their own";
const LACKING: &str = "no member in touch has the run's corpus; start your node with `hivemesh join --key`";
pub(super) const KEEP_RUNNING: &str =
    "Keep `hivemesh join --key` running until `hivemesh status` says that it is safe for you to leave.";

#[derive(clap::Args)]
pub struct Args {
    /// As for `init --data`. With a weight of 0.25, it is drawn a quarter as often as all earlier text
    #[arg(required = true, value_name = "PATH[#COLUMN][:WEIGHT]")]
    data: Vec<Input>,
    #[command(flatten)]
    flags: data::Flags,
}

/// What the swarm trains on now. The organiser's folder may be an old copy, so only the members' orders can name it.
struct Current {
    run: RunFile,
    /// The last manifest that was ordered, and the one that is added to. They differ if that order's text never went out.
    ordered: Digest,
    digest: Digest,
    manifest: Manifest,
    tokenizer: Tokenizer,
    chat_template: Option<ChatTemplate>,
    held_out: Vec<u8>,
}

pub fn main(folder: &OrganiserFolder, target: &Target, args: &Args) -> Result<()> {
    // Another would clear this one's pieces away, between the build and the order.
    let _lock = files::try_lock(&folder.dir.join("adding.lock"))?
        .context("another `add-data` is using this folder; wait for it, or stop it")?;
    let mut current = visit(folder, target, async |guest| Current::fetch(guest, folder).await)?;
    let given = args
        .flags
        .chat_template
        .as_ref()
        .map(|path| ChatTemplate::read(path, &current.tokenizer))
        .transpose()?;
    ensure!(
        current
            .chat_template
            .as_ref()
            .zip(given.as_ref())
            .is_none_or(|(own, given)| own.source() == given.source()),
        "the run has another chat template, and a model can follow only one; leave out --chat-template"
    );
    let chat_template = current.chat_template.take().or(given).map(Arc::new);
    let urls = current.run.data.as_ref().map_or(&[][..], |data| &data.urls);
    let (staging, corpus) = (folder.dir.join(STAGING), folder.dir.join(CORPUS));
    // With no room for more sources, this can still be a repeat that puts lost pieces back.
    let mut base = current.manifest.clone();
    base.sources.truncate(SOURCES_MAX.saturating_sub(args.data.len()));
    let built = data::build(&BuildJob {
        inputs: &args.data,
        column: &args.flags.column,
        tokenizer: &current.tokenizer,
        chat_template: chat_template.as_ref(),
        context: current.run.model.context,
        held_out: None,
        base: Some(&base),
        base_held_out: &current.held_out,
        earlier_contributors: &[],
        replicated_bytes: args.flags.replicated_bytes(urls),
        staging: &staging,
    })?;
    let (old, new) = (&current.manifest.sources, &built.manifest.sources[base.sources.len()..]);
    let is_repeat = |new: &&Source| {
        old.iter().any(|old| old.name == new.name && built.manifest.has_same_tokens(old, new))
    };
    if let Some(repeat) = new.iter().find(is_repeat) {
        // The run may have lost that text's pieces. The same text makes the same ones, so no order is needed.
        let is_known = |new| old.iter().any(|old| built.manifest.is_same_text(old, new));
        std::fs::remove_file(staging.join(built.digest.file_name()))?;
        if new.iter().all(is_known) && hivemesh_dataset::has_news(&staging, &corpus) {
            hivemesh_dataset::publish(&staging, &corpus)?;
            println!(
                "The run has this text already, but {} lacked pieces of it, which are now back.",
                corpus.display()
            );
            if let Some(url) = urls.first() {
                println!("Copy all that is in it to {url}");
            }
            println!("{KEEP_RUNNING}");
            return Ok(());
        }
        hivemesh_dataset::discard(&staging);
        return Err(anyhow!("the run already trains on {}, or did; `order mix` sets how often", repeat.name));
    }
    if old.len() + new.len() > SOURCES_MAX {
        hivemesh_dataset::discard(&staging);
        bail!(TooLarge::ForAnyRun);
    }
    // That may have taken hours. If the swarm can't be reached now, the work waits for the next attempt.
    visit(folder, target, async |guest| {
        standing::learn_additions(guest, folder).await?;
        ensure!(guest.manifest() == Some(current.ordered), "other text was added meanwhile; run this again");
        hivemesh_dataset::publish(&staging, &corpus)?;
        // A backup may lack the manifest that it adds to, and a new key keeps only those that are on record.
        let base = corpus.join(current.digest.file_name());
        if !base.exists() {
            files::replace(&base, &piece(guest, folder, current.digest).await.context(LACKING)?)?;
        }
        let change = mix::with_added(guest, &built.manifest, &args.data);
        data::explain(&built, guest.mix().changed(&[change]), &corpus, urls);
        let before = guest.mix().of_first(old.len());
        order_addition(guest, folder, change, old.len(), [current.digest, built.digest]).await?;
        data::repeats::warn_after_order(guest, &built.manifest, before).await;
        Ok(())
    })?;
    println!("{KEEP_RUNNING}");
    Ok(())
}

/// The manifest that is `added` has the sources of the `base`, and others from the place `first_added` on.
pub(super) async fn order_addition(
    guest: &Guest,
    folder: &OrganiserFolder,
    change: MixChange,
    first_added: usize,
    [base, added]: [Digest; 2],
) -> Result<()> {
    // The mix goes first, since a node ignores its weights for sources that it doesn't have yet.
    mix::prepare_addition(guest, folder, change, first_added).await?;
    guest.give(folder.organiser()?, Order::KeepData(base)).await;
    send_order(guest, folder, Order::AddData(added)).await?;
    // This order outlasts an addition that has missed it.
    guest.give(folder.organiser()?, Order::KeepData(added)).await;
    ensure!(guest.meets_every_council_quorum().await, OrderError::Unconfirmed);
    Ok(())
}

impl Current {
    async fn fetch(guest: &Guest, folder: &OrganiserFolder) -> Result<Self> {
        standing::learn_additions(guest, folder).await?;
        let ((digest, manifest), ordered) = (
            missed_text::take_back(guest, folder, current_manifest(guest, folder).await?).await?,
            guest.manifest().context(NO_CORPUS)?,
        );
        let attachment = |attachment| manifest.attachment(attachment, |digest| piece(guest, folder, digest));
        let tokenizer =
            Tokenizer::of_corpus(attachment(Attachment::Tokenizer).await.context(LACKING)?, &manifest)
                .map_err(|error| anyhow!("can't read the run's tokenizer: {error}"))?;
        let mut held_out = attachment(Attachment::HeldOutText).await.context(LACKING)?;
        for source in 0..manifest.sources.len() {
            // Text that is lost is scored no more, and must not keep its source from being put back.
            held_out.extend(attachment(Attachment::AddedHeldOutText(source)).await.unwrap_or_default());
        }
        let template = String::from_utf8(attachment(Attachment::ChatTemplate).await.context(LACKING)?)?;
        let chat_template = (!template.is_empty()).then(|| ChatTemplate::new(template)).transpose();
        let chat_template =
            chat_template.map_err(|why| anyhow!("can't read the run's chat template: {why}"))?;
        Ok(Self { run: guest.run.clone(), ordered, digest, manifest, tokenizer, chat_template, held_out })
    }
}

/// The last manifest that was ordered. One is passed over only if the run's members say that it never reached them.
pub(super) async fn current_manifest(guest: &Guest, folder: &OrganiserFolder) -> Result<(Digest, Manifest)> {
    let (ordered, first) = guest.manifest().zip(guest.run.data.as_ref()).context(NO_CORPUS)?;
    let earlier = guest.orders(|orders| orders.earlier_manifests());
    for digest in [ordered].into_iter().chain(earlier).chain([first.manifest]) {
        if let Some(file) = piece(guest, folder, digest).await {
            if digest != ordered {
                eprintln!(
                    "Warning: the text that was last added has reached no member in touch, and is not in this \
                     folder. This goes on from the text before it, so add that again if you want it."
                );
            }
            return Ok((digest, Manifest::decode(&file).context("can't read the run's manifest")?));
        }
        ensure!(
            guest.reaches_the_run().await && is_lacked_by_all(&guest.net, &guest.dht, digest).await,
            "the run's text can't be had now, though members may have it; check `hivemesh status`, and try again"
        );
        ensure!(digest != first.manifest, LACKING);
    }
    bail!(LACKING)
}

pub(super) async fn manifest_of(guest: &Guest, folder: &OrganiserFolder, digest: Digest) -> Option<Manifest> {
    Manifest::decode(&piece(guest, folder, digest).await?).ok()
}

async fn piece(guest: &Guest, folder: &OrganiserFolder, digest: Digest) -> Option<Bytes> {
    match std::fs::read(folder.dir.join(CORPUS).join(digest.file_name())) {
        Ok(file) if Digest::of(&file) == digest => Some(file.into()),
        _ => guest::piece(guest, digest).await,
    }
}
