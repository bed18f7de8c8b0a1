//! `hivemesh order mix`, and what `add-data` and `rollback` do to the mix.

use std::str::FromStr;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use hivemesh_corpus::{Manifest, Mix, MixChange, Source};
use hivemesh_dataset::Input;
use hivemesh_node::Guest;
use hivemesh_run::OrderSet;

use super::add_data::{current_manifest, manifest_of};
use super::data::repeats;
use super::manifests::{StoredManifest, manifests_in};
use super::order::send_order;
use super::{missed_text, standing};
use crate::organiser_folder::{CORPUS, OrganiserFolder};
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
    standing::learn(guest, folder).await?;
    let (_, manifest) = missed_text::take_back(guest, folder, current_manifest(guest, folder).await?).await?;
    let change = reweighted(guest, &manifest, &args.weights)?;
    date_earlier_additions(guest, folder).await?;
    let before = guest.mix();
    send_order(guest, folder, guest.mix_order(folder.organiser()?, change, None).await).await?;
    explain(&manifest, guest.mix());
    repeats::warn_after_order(guest, &manifest, before).await;
    Ok(())
}

/// Orders the mix with which the sources from `first_added` on are to come. The order that names them must follow.
pub async fn prepare_addition(
    guest: &Guest,
    folder: &OrganiserFolder,
    change: MixChange,
    first_added: usize,
) -> Result<()> {
    date_earlier_additions(guest, folder).await?;
    let order = guest.mix_order(folder.organiser()?, change, Some(first_added)).await;
    let is_taken = guest.give(folder.organiser()?, order).await > 0;
    ensure!(is_taken, "too few members confirmed the new mix, so the text is not added yet; run this again");
    Ok(())
}

/// Earlier releases added text with no note of the mix. The orders tell when the last of it came, and the dates of the
/// organiser's files when the rest did.
pub async fn date_earlier_additions(guest: &Guest, folder: &OrganiserFolder) -> Result<()> {
    let (history, last_s, earlier) = guest.orders(|orders| {
        (orders.mixes(), orders.added_data_unix_s(), orders.earlier_manifests().first().copied())
    });
    let (true, Some(last_s), Some(data)) = (history.is_empty(), last_s, &guest.run.data) else {
        return Ok(());
    };
    let Ok((_, now)) = current_manifest(guest, folder).await else { return Ok(()) };
    let sources_of = async |digest| Some(manifest_of(guest, folder, digest).await?.sources.len());
    let mut stored = manifests_in(&folder.dir.join(CORPUS));
    stored.retain(|one| one.sources < now.sources.len());
    let before_last = match earlier {
        Some(earlier) => sources_of(earlier).await,
        None => stored.last().map(|one| one.sources),
    };
    let before_last = before_last.unwrap_or(now.sources.len().saturating_sub(1).max(1));
    let mut additions = additions_until(&stored, last_s);
    additions.push((last_s, before_last));
    if sources_of(data.manifest).await != Some(additions[0].1) {
        eprintln!(
            "Warning: this folder doesn't show when an earlier release added all of its text, so a rollback may keep \
             some of it; `status` shows the mix, and `order mix` sets it."
        );
    }
    for (added_s, first_added) in additions {
        guest.note_addition(folder.organiser()?, added_s, first_added);
    }
    Ok(())
}

/// When each came, and the place of its first source. Files that were copied since have later dates, and tell nothing.
fn additions_until(stored: &[StoredManifest], last_s: u64) -> Vec<(u64, usize)> {
    let addition = |pair: &[StoredManifest]| {
        let added_s = pair[1].written.duration_since(UNIX_EPOCH).ok()?.as_secs();
        (added_s <= last_s && pair[0].sources < pair[1].sources).then_some((added_s, pair[0].sources))
    };
    stored.windows(2).filter_map(addition).collect()
}

/// Says what a rollback did to the mix, which was `before`.
pub async fn explain_rollback(guest: &Guest, folder: &OrganiserFolder, before: Mix) {
    if guest.mix() != before
        && let Ok((_, manifest)) = current_manifest(guest, folder).await
    {
        explain(&manifest, guest.mix());
    }
}

fn explain(manifest: &Manifest, mix: Mix) {
    println!("The mix is now: {}.", words::mix(&mix.describe(manifest)));
}

/// The change by which `inputs` become the manifest's last sources. What is trained on already weighs 1 together.
pub fn with_added(guest: &Guest, manifest: &Manifest, inputs: &[Input]) -> MixChange {
    let (old, new) = manifest.sources.split_at(manifest.sources.len() - inputs.len());
    let in_use = old.iter().zip(guest.mix().shares(manifest)).filter(|&(_, share)| share > 0.0);
    let tokens_in_use = in_use.map(|(source, _)| source.tokens()).sum::<u64>().max(1);
    let weight = |(source, input): (&Source, &Input)| {
        Some(input.weight.unwrap_or(source.tokens() as f64 / tokens_in_use as f64))
    };
    let named = Vec::from_iter(old.iter().map(|_| None).chain(new.iter().zip(inputs).map(weight)));
    MixChange::new(manifest, &named, &guest.orders(OrderSet::mix_changes))
}

fn reweighted(guest: &Guest, manifest: &Manifest, wanted: &[Weight]) -> Result<MixChange> {
    let mut named = vec![None; manifest.sources.len()];
    for Weight { source, weight } in wanted {
        let place = place_of(source, manifest, guest.mix())?;
        ensure!(named[place].replace(*weight).is_none(), "{source} is given twice; give it one weight");
    }
    let change = MixChange::new(manifest, &named, &guest.orders(OrderSet::mix_changes));
    ensure!(
        guest.mix().changed(&[change]).shares(manifest).iter().any(|&share| share > 0.0),
        "that leaves nothing to train on; give some source a weight, or use `order pause`"
    );
    Ok(change)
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

#[test]
fn each_earlier_addition_has_the_date_of_its_manifest_unless_that_was_copied_since() {
    let stored = [(2, 100), (3, 200), (5, 300)].map(|(sources, unix_s)| StoredManifest {
        sources,
        written: UNIX_EPOCH + std::time::Duration::from_secs(unix_s),
        digest: hivemesh_corpus::Digest::of(&[]),
    });
    assert_eq!(additions_until(&stored, 400), [(200, 2), (300, 3)]);
    assert_eq!(additions_until(&stored, 50), []);
}
