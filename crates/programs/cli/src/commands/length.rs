//! The two orders that move the run's end.

use anyhow::{Context, Result, bail, ensure};
use hivemesh_node::Guest;
use hivemesh_run::Order;

use super::add_data::manifest_of;
use super::data::repeats;
use super::missed_text::MANIFEST_AWAITED;
use super::order::send_order;
use super::standing;
use crate::organiser_folder::OrganiserFolder;
use crate::words;

pub async fn extend(guest: &Guest, folder: &OrganiserFolder, tokens: u64) -> Result<()> {
    standing::learn(guest, folder).await?;
    let length = guest.schedule().tokens.context("this run has no planned end, so it needs no extending")?;
    let extended = length.saturating_add(tokens);
    let [was, is] = [length, extended].map(|tokens| words::count(tokens as f64));
    send_order(guest, folder, Order::ExtendBy(tokens)).await.with_context(|| {
        format!("extensions add up, so repeat this one only if `hivemesh status` still ends the run at {was} tokens")
    })?;
    println!("The run now ends at {is} tokens, where it was {was}.");
    if let Some(digest) = guest.manifest()
        && let Ok(Some(manifest)) =
            tokio::time::timeout(MANIFEST_AWAITED, manifest_of(guest, folder, digest)).await
    {
        repeats::warn_after_order(guest, &manifest, guest.mix()).await;
    }
    Ok(())
}

pub async fn finish(guest: &Guest, folder: &OrganiserFolder, more: u64) -> Result<()> {
    ensure!(
        guest.run.validation().is_some(),
        "a run without [validation] can't end by itself; use `order rate`, `order pause` and `order snapshot`"
    );
    standing::learn(guest, folder).await?;
    let done = guest
        .swarm_tokens()
        .await
        .context("no member has counted any tokens yet; try again once the run trains")?;
    let (schedule, count) = (guest.schedule(), |tokens: u64| words::count(tokens as f64));
    ensure!(!schedule.has_ended(done), "the run has already ended");
    let finish = schedule.finish(done, more);
    if let Some(planned) = schedule.tokens.filter(|&planned| planned <= finish.tokens) {
        bail!(
            "only {} tokens are left as it is; --tokens is how many more to train on, and `order extend` adds to them",
            count(planned - done)
        );
    }
    send_order(guest, folder, Order::Finish(finish)).await?;
    println!(
        "The run is at {} tokens. Its rate now decays, and it ends at {}.",
        count(done),
        count(finish.tokens)
    );
    Ok(())
}
