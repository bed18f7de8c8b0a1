//! `hivemesh order mix`, and what `add-data` and `rollback` do to the mix.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use hivemesh_corpus::{Manifest, Mix, Source};
use hivemesh_dataset::Input;
use hivemesh_node::Guest;
use hivemesh_run::Order;

use super::add_data::{current_manifest, manifest_of};
use super::order::send_order;
use crate::organiser_folder::OrganiserFolder;
use crate::words;

#[derive(clap::Args)]
pub struct Args {
    /// A source's name or number, as `status` shows them. The sources that are left unnamed weigh 1 together
    #[arg(required = true, value_name = "SOURCE:WEIGHT")]
    weights: Vec<Weight>,
}

#[derive(Clone)]
struct Weight {
    source: String,
    weight: f64,
}

impl FromStr for Weight {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (source, weight) = text.rsplit_once(':').ok_or("give a weight too, as in books:0.5")?;
        let weight = weight.parse().ok().filter(|weight| *weight == 0.0 || (1e-9..=1e9).contains(weight));
        Ok(Self { source: source.into(), weight: weight.ok_or("a weight must be 0 or a positive number")? })
    }
}

pub async fn main(guest: &Guest, folder: &OrganiserFolder, args: &Args) -> Result<()> {
    guest.catch_up().await?;
    let (_, manifest) = current_manifest(guest, folder).await?;
    let mix = reweighted(&manifest, guest.mix(), &args.weights)?;
    date_last_addition(guest, folder).await?;
    send_order(guest, folder, guest.mix_order(mix, None).await).await?;
    explain(&manifest, mix);
    Ok(())
}

/// Orders the mix with which the sources from `first_added` on are to come. The order that names them must follow.
pub async fn prepare_addition(
    guest: &Guest,
    folder: &OrganiserFolder,
    mix: Mix,
    first_added: usize,
) -> Result<()> {
    date_last_addition(guest, folder).await?;
    let order = guest.mix_order(mix, Some(first_added as u8)).await;
    let is_taken = guest.give(folder.organiser()?, order).await > 0;
    ensure!(is_taken, "too few members confirmed the new mix, so the text is not added yet; run this again");
    Ok(())
}

/// Earlier releases added text without a change of the mix. The orders still tell when the last of it came.
pub async fn date_last_addition(guest: &Guest, folder: &OrganiserFolder) -> Result<()> {
    let (history, added_s, earlier) =
        guest.orders(|orders| (orders.mixes(), orders.added_data_unix_s(), orders.earlier_manifest()));
    let (true, Some(added_s), Some(data)) = (history.is_empty(), added_s, &guest.run.data) else {
        return Ok(());
    };
    let first_added = match manifest_of(guest, folder, earlier.unwrap_or(data.manifest)).await {
        Some(before) => before.sources.len(),
        None => match current_manifest(guest, folder).await {
            Ok((_, now)) => now.sources.len().saturating_sub(1).max(1),
            Err(_) => return Ok(()),
        },
    };
    let change = history.next(Mix::default(), added_s, Some(first_added as u8));
    guest.give(folder.organiser()?, Order::Mix(change)).await;
    Ok(())
}

/// Says what a rollback to the snapshot of that time did to the mix, which was `before`.
pub async fn explain_rollback(guest: &Guest, folder: &OrganiserFolder, snapshot_s: u64, before: Mix) {
    if guest.orders(|orders| orders.mixes().at(snapshot_s)).is_none() {
        eprintln!("Warning: the mix of that time is no longer known, so it stays; set it with `order mix`.");
    } else if guest.mix() != before
        && let Ok((_, manifest)) = current_manifest(guest, folder).await
    {
        explain(&manifest, guest.mix());
    }
}

fn explain(manifest: &Manifest, mix: Mix) {
    println!("The mix is now: {}.", words::mix(&mix.describe(manifest)));
}

/// The mix once `inputs` have become the manifest's last sources. What is trained on already weighs 1 together.
pub fn with_added(manifest: &Manifest, mix: Mix, inputs: &[Input]) -> Mix {
    let (old, new) = manifest.sources.split_at(manifest.sources.len() - inputs.len());
    let mut weights = mix.of_first(old.len()).shares(manifest);
    weights.truncate(old.len());
    let in_use = old.iter().zip(&weights).filter(|&(_, &share)| share > 0.0);
    let tokens_in_use = in_use.map(|(source, _)| source.tokens()).sum::<u64>().max(1);
    let weight = |(source, input): (&Source, &Input)| {
        input.weight.unwrap_or(source.tokens() as f64 / tokens_in_use as f64)
    };
    weights.extend(new.iter().zip(inputs).map(weight));
    Mix::with_weights(manifest, &weights)
}

fn reweighted(manifest: &Manifest, mix: Mix, wanted: &[Weight]) -> Result<Mix> {
    let mut named = vec![None; manifest.sources.len()];
    for Weight { source, weight } in wanted {
        let place = place_of(source, manifest, mix)?;
        ensure!(named[place].replace(*weight).is_none(), "{source} is given twice; give it one weight");
    }
    let shares = named.into_iter().zip(mix.shares(manifest));
    let rest: f64 = shares.clone().filter(|(named, _)| named.is_none()).map(|(_, share)| share).sum();
    let weights =
        Vec::from_iter(shares.map(|(named, share)| named.unwrap_or(share / rest.max(f64::MIN_POSITIVE))));
    ensure!(
        weights.iter().any(|&weight| weight > 0.0),
        "that leaves nothing to train on; give some source a weight, or use `order pause`"
    );
    Ok(Mix::with_weights(manifest, &weights))
}

/// A source is named after its file, so the path that it was added by will do too.
fn place_of(source: &str, manifest: &Manifest, mix: Mix) -> Result<usize> {
    let name = Input::name_of(source.as_ref());
    let mut places = (0..manifest.sources.len()).filter(|&place| manifest.sources[place].name == name);
    let known = || words::mix(&mix.describe(manifest));
    let number = source.strip_prefix('#').unwrap_or(source).parse::<usize>().ok();
    match (places.next(), places.next()) {
        (Some(place), None) => Ok(place),
        (Some(_), Some(_)) => bail!("several sources are named {name}; give one's number, of: {}", known()),
        (None, _) => number
            .and_then(|number| number.checked_sub(1))
            .filter(|&place| place < manifest.sources.len())
            .with_context(|| format!("the run has no source {source}; it has: {}", known())),
    }
}
