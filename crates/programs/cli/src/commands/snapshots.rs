//! `hivemesh snapshots`, and the two orders about them.

use anyhow::{Context, Result};
use hivemesh_custody::{SnapshotInfo, SnapshotName};
use hivemesh_node::Guest;
use serde_json::json;

use super::mix;
use crate::guest::{self, Target};
use crate::organiser_folder::OrganiserFolder;
use crate::{files, words};

/// In the organiser's folder: the name of each snapshot that it has ordered, one a line. A swarm whose disks have gone back may
/// take an id again, with other weights.
const NAMES_FILE: &str = "snapshot-names";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn list(args: Args) -> Result<()> {
    let invite =
        args.target.invite()?.context("no node has run here; give the run's invite with --invite")?;
    let (list, retention, [agreed, lone]) = guest::block_on(async {
        let guest = guest::connect(&invite).await?;
        let list = guest.archive.checked_snapshots().await;
        let best = if let Ok(list) = &list { guest.best_snapshots(list).await } else { [None; 2] };
        guest.net.close();
        Ok((list?, guest.run.snapshots, best))
    })?;
    if args.json {
        let describe = |snapshot: &SnapshotInfo| {
            json!({
                "id": snapshot.id,
                "name": snapshot.name.map(|name| name.to_string()),
                "complete": snapshot.is_complete(),
                "missing": snapshot.missing,
                "copies": snapshot.copies,
                "rate": snapshot.rate_scale,
                "ordered": retention.is_ordered(snapshot.id),
                "best": agreed == Some(snapshot.id) || lone == Some(snapshot.id),
                "expires": retention.expiry_s(snapshot.id),
            })
        };
        println!("{}", list.snapshots.iter().map(describe).collect::<serde_json::Value>());
    } else if list.snapshots.is_empty() {
        println!("There is no snapshot yet. The organiser can take one with `hivemesh order snapshot`.");
    } else {
        println!("{:<12}{:<10}{:<10}{:<11}{:<6}{:<29}state", "id", "age", "expires", "kind", "rate", "name");
        for snapshot in &list.snapshots {
            let SnapshotInfo { id, name, rate_scale, missing, copies, .. } = *snapshot;
            let age = roughly(list.now_s.saturating_sub(id.0));
            let left = roughly(retention.expiry_s(id).saturating_sub(list.now_s));
            let kind = if retention.is_ordered(id) { "ordered" } else { "automatic" };
            let state = match missing {
                0 => format!("complete, each part on at least {}", words::plural(copies as usize, "peer")),
                _ if name.is_none() => "incomplete: still being taken".into(),
                _ => format!("incomplete: {} out of reach", words::plural(missing as usize, "part")),
            };
            let name = name.map_or("-".into(), |name| name.to_string());
            let mark = match [agreed.or(lone), lone].map(|best| best == Some(id)) {
                [true, true] => "; the best so far, so it stays",
                [true, false] => "; the best that two members have scored, so it stays",
                [false, true] => "; the best if a member that scored alone is believed, so it stays",
                [false, false] => "",
            };
            println!("{id:<12}{age:<10}{left:<10}{kind:<11}{rate_scale:<6}{name:<29}{state}{mark}");
        }
    }
    Ok(())
}

fn names_ordered(folder: &OrganiserFolder) -> String {
    std::fs::read_to_string(folder.dir.join(NAMES_FILE)).unwrap_or_default()
}

pub async fn take(guest: &Guest, folder: &OrganiserFolder) -> Result<()> {
    let SnapshotInfo { id, manifests, copies, .. } = guest.take_snapshot(folder.organiser()?).await?;
    println!("Snapshot {id} is complete, with each part on at least {copies} peers.");
    println!("Its name is {}", manifests.name(id));
    let names = format!("{}{}\n", names_ordered(folder), manifests.name(id));
    // The folder may be one that can't be written.
    if let Err(error) = files::replace(&folder.dir.join(NAMES_FILE), names.as_bytes()) {
        tracing::info!("{error:#}");
    }
    Ok(())
}

pub async fn roll_back(
    guest: &Guest,
    folder: &OrganiserFolder,
    name: SnapshotName,
    partial: bool,
) -> Result<()> {
    let is_meant = |ordered: &SnapshotName| name.hash.is_none() && ordered.id == name.id;
    let name =
        names_ordered(folder).lines().filter_map(|line| line.parse().ok()).rfind(is_meant).unwrap_or(name);
    guest.repeat_orders().await;
    mix::date_earlier_additions(guest, folder).await?;
    let mix_before = guest.mix();
    let SnapshotInfo { id, manifests, rate_scale, missing, .. } =
        guest.roll_back(folder.organiser()?, name, partial).await?;
    println!("The swarm goes on from snapshot {}, at a rate of {rate_scale}.", manifests.name(id));
    if missing > 0 {
        println!("It lacked {}, left unchanged.", words::plural(missing as usize, "part"));
    }
    mix::explain_rollback(guest, folder, mix_before).await;
    Ok(())
}

fn roughly(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} h", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}
