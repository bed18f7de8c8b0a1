//! `hivemesh order give-up`: the only way in which a part stops waiting for holders that are away.

use anyhow::{Context, Result, ensure};
use hivemesh_ids::PartId;
use hivemesh_node::Guest;
use hivemesh_run::Invite;

use crate::guest;
use crate::organiser_folder::OrganiserFolder;
use crate::waiting::Waiting;

pub fn main(folder: &OrganiserFolder, invite: &Invite, names: &[String], all: bool) -> Result<()> {
    guest::block_on(async {
        let guest = guest::connect(invite).await?;
        let result = give_up(&guest, folder, names, all).await;
        guest.net.close();
        result
    })
}

async fn give_up(guest: &Guest, folder: &OrganiserFolder, names: &[String], all: bool) -> Result<()> {
    let spec = &guest.run.model;
    let parse = |name: &String| {
        spec.parse_part(name)
            .with_context(|| format!("this run has no part {name}; `hivemesh status` names those that wait"))
    };
    let mut parts = names.iter().map(parse).collect::<Result<Vec<_>>>()?;
    if parts.is_empty() {
        let waiting = guest.archive.waiting().await?;
        if waiting.is_empty() {
            println!("No part waits.");
        }
        Waiting::in_words(&Waiting::list(spec, &waiting)).iter().for_each(|sentence| println!("{sentence}"));
        parts.extend(waiting.iter().filter(|_| all).map(|waiting| waiting.part));
    }

    let given_up = guest.archive.give_up(folder.organiser.identity(), &parts).await?;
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
