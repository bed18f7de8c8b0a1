//! `hivemesh order give-up` and `order discard`: the only ways in which a part stops waiting for holders that are
//! away, and in which they drop the save that it went on without.

use anyhow::{Context, Result, ensure};
use hivemesh_ids::PartId;
use hivemesh_model::ModelSpec;
use hivemesh_node::Guest;
use hivemesh_run::Organiser;

use crate::waiting::Waiting;

pub async fn give_up(guest: &Guest, organiser: &Organiser, names: &[String], all: bool) -> Result<()> {
    let spec = &guest.run.model;
    let mut parts = parse(spec, names)?;
    if parts.is_empty() {
        let waiting = guest.archive.waiting().await?;
        if waiting.is_empty() {
            println!("No part waits.");
        }
        Waiting::in_words(&Waiting::list(spec, &waiting)).iter().for_each(|sentence| println!("{sentence}"));
        parts.extend(waiting.iter().filter(|_| all).map(|waiting| waiting.part));
    }

    let given_up = guest.archive.give_up(organiser.identity(), &parts).await?;
    let (done, left): (Vec<_>, Vec<_>) = parts.into_iter().partition(|part| given_up.contains(part));
    let list =
        |parts: &[PartId]| parts.iter().map(|&part| spec.part_name(part)).collect::<Vec<_>>().join(", ");
    if !done.is_empty() {
        println!(
            "Given up: {}. Each goes on from the newest copy that a running member has, or else from its initial \
             weights. A copy that turns up later is kept, and `hivemesh status` says so.",
            list(&done)
        );
    }
    ensure!(left.is_empty(), "only a part that waits can be given up, and these don't: {}", list(&left));
    Ok(())
}

pub async fn discard(guest: &Guest, organiser: &Organiser, names: &[String], all: bool) -> Result<()> {
    let spec = &guest.run.model;
    let parts = if all { (0..spec.parts()).map(PartId).collect() } else { parse(spec, names)? };
    guest.archive.discard(organiser.identity(), &parts).await?;
    println!("Holders will drop their older copies within a minute, or when they return. Snapshots stay.");
    Ok(())
}

pub(super) fn parse(spec: &ModelSpec, names: &[String]) -> Result<Vec<PartId>> {
    let parse = |name: &String| {
        spec.parse_part(name)
            .with_context(|| format!("this run has no part {name}; use the names in `hivemesh status`"))
    };
    names.iter().map(parse).collect()
}
