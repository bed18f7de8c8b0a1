//! Text whose `add-data` was missed by a later one, because the organiser's folder and every member in touch had gone back.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use hivemesh_corpus::{Digest, Manifest, MixChange};
use hivemesh_node::Guest;
use hivemesh_run::OrderSet;

use super::add_data::{KEEP_RUNNING, manifest_of, order_addition};
use crate::organiser_folder::{CORPUS, OrganiserFolder};
use crate::{files, words};

/// One that doesn't come in this time is looked for again by the next command.
pub(super) const MANIFEST_AWAITED: Duration = Duration::from_secs(5);

/// Adds such text to the `current` manifest, and returns the one that stands then. It comes as if it were added now, with
/// the weight that was ordered for it. It gets none if a missed mix or rollback may have left it out.
pub async fn take_back(
    guest: &Guest,
    folder: &OrganiserFolder,
    current: (Digest, Manifest),
) -> Result<(Digest, Manifest)> {
    let fetch = async |digest| {
        tokio::time::timeout(MANIFEST_AWAITED, manifest_of(guest, folder, digest)).await.ok()?
    };
    let others = join_all(guest.orders(OrderSet::earlier_manifests).into_iter().rev().map(fetch)).await;
    let (mut merged, known) = (current.1.clone(), current.1.sources.len());
    let (changes, mut named) =
        (guest.orders(OrderSet::all_mix_changes).unwrap_or_default(), vec![None; known]);
    for other in others.iter().flatten() {
        named.extend(
            merged.merge(other).into_iter().map(|place| Some(MixChange::least_for(other, place, &changes))),
        );
    }
    let names = Vec::from_iter(merged.sources[known..].iter().map(|source| source.name.clone()));
    if names.is_empty() || !guest.meets_every_council_quorum().await {
        return Ok(current);
    }
    let names = words::list(&names);
    let Ok(piece) = merged.encode() else {
        eprintln!(
            "Warning: an `add-data` has missed an earlier one, and the run has no room for that text: {names}."
        );
        return Ok(current);
    };
    let corpus = folder.dir.join(CORPUS);
    files::replace(&corpus.join(&piece.path), &piece.bytes)?;
    let change = MixChange::new(&merged, &named, &guest.orders(OrderSet::mix_changes));
    order_addition(guest, folder, change, known, [current.0, piece.digest]).await?;
    println!("An `add-data` had missed an earlier one. That text is back: {names}.");
    println!("With it, the mix is: {}.", words::mix(&guest.mix().describe(&merged)));
    if let Some(url) = guest.run.data.iter().flat_map(|data| &data.urls).next() {
        println!("Copy all that is in {} to {url}", corpus.display());
    }
    println!("{KEEP_RUNNING}");
    Ok((piece.digest, merged))
}
