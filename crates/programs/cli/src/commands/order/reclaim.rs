//! `hivemesh order reclaim`: parts go back to the saves that they went on without.

use anyhow::{Result, bail, ensure};
use hivemesh_ids::{PartId, Version};
use hivemesh_node::Guest;
use hivemesh_run::Organiser;

use crate::commands::give_up::parse;

pub async fn reclaim(
    guest: &Guest,
    organiser: &Organiser,
    names: &[String],
    all: bool,
    up_to: Option<Version>,
) -> Result<()> {
    let spec = &guest.run.model;
    let parts = if all { (0..spec.parts()).map(PartId).collect() } else { parse(spec, names)? };
    let reclaimed = guest.archive.reclaim_up_to(organiser.identity(), &parts, up_to).await?;
    let list = |is_reclaimed| {
        let chosen = parts.iter().filter(|part| reclaimed.contains(part) == is_reclaimed);
        chosen.map(|&part| spec.part_name(part)).collect::<Vec<_>>().join(", ")
    };
    let bound = up_to.map(|version| format!(", up to {version}")).unwrap_or_default();
    ensure!(!reclaimed.is_empty(), "no running member has a save that those parts went on without{bound}");
    println!(
        "Reclaimed: {}. Each goes on from the newest save that it had gone on without{bound}. What it has saved since is kept, and \
         the same order, with no --up-to, goes back to that.",
        list(true)
    );
    ensure!(all || list(false).is_empty(), "no running member has such a save of {}", list(false));
    Ok(())
}

/// As `status` prints it.
pub fn parse_version(text: &str) -> Result<Version> {
    let parts = Vec::from_iter(text.split('.'));
    let [generation, epoch, step] = parts[..] else { bail!("a version has three numbers, such as 0.2.6") };
    Ok(Version { generation: generation.parse()?, epoch: epoch.parse()?, step: step.parse()? })
}
