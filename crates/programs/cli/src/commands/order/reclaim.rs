//! `hivemesh order reclaim`: parts go back to the saves that they went on without.

use anyhow::{Result, ensure};
use hivemesh_ids::PartId;
use hivemesh_node::Guest;
use hivemesh_run::Organiser;

use crate::commands::give_up::parse;

pub async fn reclaim(guest: &Guest, organiser: &Organiser, names: &[String], all: bool) -> Result<()> {
    let spec = &guest.run.model;
    let parts = if all { (0..spec.parts()).map(PartId).collect() } else { parse(spec, names)? };
    let reclaimed = guest.archive.reclaim(organiser.identity(), &parts).await?;
    let list = |is_reclaimed| {
        let chosen = parts.iter().filter(|part| reclaimed.contains(part) == is_reclaimed);
        chosen.map(|&part| spec.part_name(part)).collect::<Vec<_>>().join(", ")
    };
    ensure!(!reclaimed.is_empty(), "no running member has a save that those parts went on without");
    println!(
        "Reclaimed: {}. Each goes on from the newest save that it had gone on without. What it has saved since is kept, and \
         the same order goes back to that.",
        list(true)
    );
    ensure!(all || list(false).is_empty(), "no running member has such a save of {}", list(false));
    Ok(())
}
