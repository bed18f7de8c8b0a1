//! An organiser who takes a snapshot among a seed's faults, and rolls the model back to it.
//!
//! The history checker verifies that a part goes back only on the order, and once. The rest is checked here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hivemesh_custody::{PartState, SnapshotId};
use hivemesh_history::contract::COPIES_MIN;
use hivemesh_ids::PartId;
use hivemesh_links::Host;
use hivemesh_node::{Guest, SnapshotError};
use hivemesh_scenario::{Action, DiskLeft, Role};
use hivemesh_world::Task;
use parking_lot::Mutex;
use serde_json::json;

use crate::Swarm;
use crate::history::{events, time};
use crate::life::Life;
use crate::limits::{HEALING_MAX, POLL_EVERY};

pub struct RollbackDrill {
    pauses: [Duration; 2],
    progress: Mutex<DrillState>,
}

#[derive(Clone, Default)]
struct DrillState {
    snapshot: Option<SnapshotId>,
    /// Each part of the snapshot, as it was first read.
    parts: BTreeMap<PartId, Option<PartState>>,
    /// Machines whose disks have been harmed. Three of them may take a part of a snapshot with them.
    harmed: BTreeSet<Host>,
}

impl RollbackDrill {
    pub fn new(pauses: [Duration; 2]) -> Arc<Self> {
        Arc::new(Self { pauses, progress: Mutex::default() })
    }

    pub fn observe(&self, action: &Action) {
        if let Action::CorruptDisk(host, _) | Action::Stop(host, _, DiskLeft::Stale(_) | DiskLeft::Empty) =
            action
        {
            self.progress.lock().harmed.insert(*host);
        }
    }

    /// It is cut short, at whatever point, when the task is dropped.
    pub fn start(self: &Arc<Self>, swarm: &Swarm) -> Option<Task> {
        let (drill, swarm) = (self.clone(), swarm.clone());
        Some(organiser_probe(&swarm)?.world.spawn_owned(async move { _ = drill.run(&swarm).await }))
    }

    /// An order that is refused is given again, as a person would.
    async fn run(&self, swarm: &Swarm) -> Option<()> {
        swarm.bed().sleep(self.pauses[0]).await;
        let organiser_probe = organiser_probe(swarm)?;
        let guest = organiser_probe.mailbox.guest.get()?;
        let id = loop {
            match guest.take_snapshot(swarm.organiser()).await {
                Ok(snapshot) => break snapshot.id,
                Err(_) => swarm.bed().sleep(POLL_EVERY).await,
            }
        };
        tracing::info!("snapshot {id} is safe");
        self.progress.lock().snapshot = Some(id);
        let roll_back = async {
            swarm.bed().sleep(self.pauses[1]).await;
            let is_refused =
                |error| matches!(error, SnapshotError::Archive(_) | SnapshotError::Incomplete { .. });
            while guest.roll_back(swarm.organiser(), id, false).await.is_err_and(is_refused)
                && guest.last_rollback() == 0
            {
                swarm.bed().sleep(POLL_EVERY).await;
            }
        };
        let remember = async {
            let parts = read(guest, id).await;
            self.progress.lock().parts = parts;
        };
        futures::future::join(remember, roll_back).await;
        Some(())
    }

    /// For a swarm that has healed. The snapshot must be whole and unchanged, and an order must have been obeyed.
    pub async fn judge(&self, swarm: &Swarm) -> Result<(), String> {
        let DrillState { snapshot, parts, mut harmed } = self.progress.lock().clone();
        let (Some(id), Some(organiser_probe)) = (snapshot, organiser_probe(swarm)) else { return Ok(()) };
        let Some(guest) = organiser_probe.mailbox.guest.get() else { return Ok(()) };
        let nodes = swarm.plan().members.iter().filter(|member| member.is_node());
        harmed.extend(nodes.map(|member| member.host).filter(|&host| !swarm.machine(host).is_up()));
        let unfinished = async || {
            guest.repeat_orders().await;
            let list = match guest.archive.snapshots().await {
                Ok(list) => list,
                Err(error) => return Some(format!("no list can be had: {error}")),
            };
            let Some(snapshot) = list.get(id).filter(|snapshot| snapshot.is_complete()) else {
                return (harmed.len() < COPIES_MIN).then(|| format!("it is incomplete: {list:?}"));
            };
            let gone_back = list.rolled_back.get(&guest.last_rollback()).copied().unwrap_or(0);
            (snapshot.copies < COPIES_MIN as u32 || gone_back < guest.run.model.parts())
                .then(|| format!("it lacks copies, or only {gone_back} parts have gone back: {list:?}"))
        };
        swarm
            .wait_until_clear(HEALING_MAX, unfinished)
            .await
            .map_err(|why| format!("snapshot {id}: {why}"))?;
        let now = read(guest, id).await;
        if guest.last_rollback() != 0 && harmed.len() < COPIES_MIN {
            began_from(swarm, &now)?;
        }
        match parts.iter().find(|&(part, first)| now.get(part).is_some_and(|last| last != first)) {
            Some((part, _)) => Err(format!("part {} of snapshot {id} has changed", part.0)),
            None => Ok(()),
        }
    }
}

/// After the order, each part must have had an owner that began from the very version in the snapshot.
fn began_from(swarm: &Swarm, snapshot: &BTreeMap<PartId, Option<PartState>>) -> Result<(), String> {
    let orders = events(swarm.record(), "order");
    let ordered = orders.iter().find(|order| order["kind"] == "rollback").map_or(f64::INFINITY, time);
    let mut owns = events(swarm.record(), "own");
    owns.retain(|own| time(own) >= ordered);
    for (&part, state) in snapshot {
        let name = swarm.record().setup().spec.part_name(part);
        let version = state.as_ref().map(|state| state.version);
        let parent = json!(version.map(|version| (version.generation, version.epoch, version.step)));
        if !owns.iter().any(|own| own["part"] == name.as_str() && own["parent"] == parent) {
            return Err(format!("{name} did not go back to the snapshot's {version:?}"));
        }
    }
    Ok(())
}

/// The organiser works from a probe's machine, which no fault strikes but a partition may cut off.
fn organiser_probe(swarm: &Swarm) -> Option<Arc<Life>> {
    swarm.lives().find(|life| life.member.role == Role::Probe)
}

/// Those parts of the snapshot that can be had just now.
async fn read(guest: &Guest, id: SnapshotId) -> BTreeMap<PartId, Option<PartState>> {
    let Ok(reader) = &guest.archive.open_snapshot(id).await else { return BTreeMap::new() };
    let spec = &guest.run.model;
    let fetch = async |part| Some((part, reader.fetch(part, spec.checkpoint_bytes(part)).await.ok()?));
    futures::future::join_all((0..spec.parts()).map(PartId).map(fetch)).await.into_iter().flatten().collect()
}
