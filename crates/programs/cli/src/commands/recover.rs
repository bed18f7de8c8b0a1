//! `hivemesh order recover` and `order give-up --all`: the two ways to end a council's wait. Both start it on the local node.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hivemesh_custody::{Outage, RecoverError};
use hivemesh_node::Guest;
use hivemesh_trust::FoundingKey;

use crate::control::Control;
use crate::guest::Target;
use crate::organiser_folder::OrganiserFolder;

/// A council that can restart by itself has usually done so by then.
const COUNCILS_AWAITED: Duration = Duration::from_secs(40);

pub fn recover(folder: &OrganiserFolder, target: &Target, council: u16) -> Result<()> {
    match try_to_recover(&local_node(folder, target)?, folder, council)? {
        Some(outage) => bail!("the order has lapsed, since going on could lose saves; {outage}"),
        None => Ok(()),
    }
}

/// Gives the council up again, in sight of the half that has refused the first order.
pub fn keep_newer(folder: &OrganiserFolder, target: &Target, council: u16) -> Result<()> {
    let control = local_node(folder, target)?;
    // On any other node, the recovery that comes first would keep the older half.
    let is_in_newer_half = |trouble: &String| {
        trouble.starts_with(&format!("council {council} has split"))
            && trouble.contains("is in the newer half")
    };
    ensure!(
        control.get::<crate::status::Status>("status")?.troubles.iter().any(is_in_newer_half),
        "give this order beside a node whose `hivemesh status` says that it is in the newer half"
    );
    match try_to_recover(&control, folder, council) {
        Err(error) if format!("{error:#}").contains(&RecoverError::Split.to_string()) => {
            give_up(&control, folder, council)
        }
        Ok(Some(outage)) => bail!("this node knows of no older half, and {outage}"),
        other => other.map(drop),
    }
}

fn give_up(control: &Control, folder: &OrganiserFolder, council: u16) -> Result<()> {
    let key = next_key(control, folder, council)?;
    let () = control.post("give-up-council", &key)?;
    println!(
        "Council {council} is given up, and founded anew in generation {}. Its parts go on from the newest \
         copies that running members have. With under three members it may wait for more.",
        key.generation()
    );
    Ok(())
}

/// Gives up only the councils that no recovery can restart. Returns whether any had stopped.
pub async fn give_up_stopped_councils(
    guest: &Guest,
    folder: &OrganiserFolder,
    target: &Target,
) -> Result<bool> {
    let stopped = guest.archive.stopped_councils(COUNCILS_AWAITED).await;
    for &council in &stopped {
        let control = local_node(folder, target).with_context(|| {
            format!("council {council} has stopped, and is started again on your own node")
        })?;
        if try_to_recover(&control, folder, council)?.is_some() {
            give_up(&control, folder, council)?;
        }
    }
    if !stopped.is_empty() {
        println!(
            "No part has been given up yet. If `hivemesh status` names any that wait, give this order again."
        );
    }
    Ok(!stopped.is_empty())
}

fn local_node(folder: &OrganiserFolder, target: &Target) -> Result<Control> {
    let control = Control::find(&target.home)?;
    folder.check(&control.local_invite()?)?;
    Ok(control)
}

/// Returns what the council lacks, if the order has lapsed.
fn try_to_recover(control: &Control, folder: &OrganiserFolder, council: u16) -> Result<Option<Outage>> {
    let mut key = next_key(control, folder, council)?;
    let outage: Option<Outage> = match control.post("recover", &key) {
        // A node learns a stopped council's generation only by canvassing it, and the folder may be a backup.
        Err(_) if generation(control, council).is_ok_and(|used| used >= key.generation()) => {
            key = next_key(control, folder, council)?;
            control.post("recover", &key)?
        }
        answer => answer?,
    };
    if outage.is_none() {
        println!(
            "Council {council} goes on in generation {}, from the last saves that its witnesses know of.",
            key.generation()
        );
    }
    Ok(outage)
}

/// The node refuses if the council answers.
fn generation(control: &Control, council: u16) -> Result<u32> {
    control.get(&format!("generation/{council}"))
}

fn next_key(control: &Control, folder: &OrganiserFolder, council: u16) -> Result<FoundingKey> {
    let generation = folder.next_generation(generation(control, council)?)?;
    Ok(FoundingKey::recovery(folder.organiser()?.identity(), council, generation))
}
