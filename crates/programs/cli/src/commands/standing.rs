//! The orders that the organiser's folder has seen stand.
//!
//! Some commands build on the standing orders, and would undo any that they don't know. The members in touch may all
//! have been off when those were given.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use hivemesh_ids::{FoundingId, PeerId};
use hivemesh_node::{Guest, OrderError};
use hivemesh_run::{Order, OrderSet, SignedOrder};
use hivemesh_world::format::Format;

use crate::files;
use crate::organiser_folder::OrganiserFolder;

const FILE: &str = "standing-orders";
const FORMAT: Format<(Option<FoundingId>, Vec<SignedOrder>)> = Format::new("standing orders", 1);

fn read(folder: &OrganiserFolder) -> Option<(Option<FoundingId>, Vec<SignedOrder>)> {
    FORMAT.decode(&std::fs::read(folder.dir.join(FILE)).unwrap_or_default()).ok()
}

/// The number of the folder's key, if it has seen that replace another.
pub fn number_of_key(folder: &OrganiserFolder, key: PeerId) -> Option<u8> {
    read(folder)?.1.iter().find_map(|signed| match signed.order() {
        Order::ReplaceKey(replacement) if replacement.key == key => Some(replacement.number),
        _ => None,
    })
}

fn on_record(guest: &Guest, folder: &OrganiserFolder) -> Vec<SignedOrder> {
    read(folder).filter(|(founding, _)| *founding == guest.net.founding()).unwrap_or_default().1
}

/// For when a command has succeeded.
pub fn record(guest: &Guest, folder: &OrganiserFolder) -> Result<()> {
    let _lock = files::lock(&folder.dir.join(format!("{FILE}.lock")))?;
    let mut all = guest.orders(OrderSet::clone);
    all.merge(on_record(guest, folder));
    files::replace(&folder.dir.join(FILE), &FORMAT.encode(&(guest.net.founding(), all.signed())))
}

/// Takes up the orders on record that the members lack, and returns whether that leaves none out. It never repeats a
/// rollback, since the swarm may have been restored from backups to undo that. Nor does it revive what the rollback undid.
pub fn recall(guest: &Guest, folder: &OrganiserFolder) -> bool {
    let recorded = on_record(guest, folder);
    let is_weighty = |order: &Order| {
        order.is_rollback() || matches!(order, Order::NoteOrigin { .. } | Order::ReplaceKey(_))
    };
    let lacking = guest.orders(OrderSet::clone).merge(recorded.clone());
    let is_undone = |signed: &&SignedOrder| is_weighty(&signed.order()) && lacking.contains(&signed.order());
    let last_undone = recorded.iter().filter(is_undone).map(SignedOrder::stamp).max();
    let adds_text = lacking.iter().any(|order| matches!(order, Order::AddData(_)));
    let is_wanted = |signed: &&SignedOrder| match signed.order() {
        // A rollback's mix is given just before it. Text never comes back without it, since it may leave that text out.
        Order::Mix(_) | Order::ChangeMix(_) | Order::NoteMix(_) => {
            adds_text || Some(signed.stamp()) > last_undone
        }
        Order::ScaleRate(_) => Some(signed.stamp()) > last_undone,
        order => !is_weighty(&order),
    };
    let wanted = Vec::from_iter(recorded.iter().filter(is_wanted).cloned());
    let repeated = guest.orders(OrderSet::clone).merge(wanted.clone());
    let commands = Vec::from_iter(BTreeSet::from_iter(repeated.into_iter().filter_map(command_of)));
    if !commands.is_empty() {
        eprintln!(
            "Note: the members lack orders that this folder has given, so these go out again with this one: {}. If you \
             restored the nodes to undo them, override them, or restore this folder too.",
            commands.join(", ")
        );
    }
    guest.recall_orders(wanted);
    !lacking.iter().any(is_weighty)
}

/// `None` for what only goes with another order.
fn command_of(order: Order) -> Option<&'static str> {
    Some(match order {
        Order::Pause(true) => "pause",
        Order::Pause(false) => "resume",
        Order::ScaleRate(_) => "rate",
        Order::Ban(_) => "ban",
        Order::Admit(_) => "unban",
        Order::Snapshot(_) | Order::SnapshotAfter(..) => "snapshot",
        Order::AddData(_) => "add-data",
        Order::Mix(_) | Order::ChangeMix(_) => "mix",
        Order::Extend(_) | Order::ExtendBy(_) => "extend",
        Order::Finish(_) => "finish",
        Order::Message(_) => "message",
        Order::Start => "start",
        _ => return None,
    })
}

/// Learns the standing orders, for a command that builds on them.
pub async fn learn(guest: &Guest, folder: &OrganiserFolder) -> Result<()> {
    guest.catch_up().await?;
    ensure!(guest.reaches_the_run().await, OrderError::OutOfTouch);
    recall(guest, folder);
    Ok(())
}

/// The same for an addition of text, which would take the place of any that it hadn't heard of.
pub async fn learn_additions(guest: &Guest, folder: &OrganiserFolder) -> Result<()> {
    guest.catch_up().await?;
    ensure!(guest.meets_every_council_quorum().await, OrderError::OutOfTouch);
    recall(guest, folder);
    Ok(())
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FORMAT);
}
