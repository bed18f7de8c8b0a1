//! A probe that reads saves beside its calls, so that the checker can hold the two against each other.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{PartId, Version};
use hivemesh_scenario::Role;
use hivemesh_world::Task;
use rand::Rng as _;

use crate::Swarm;
use crate::life::Life;

/// Each of a dozen parts is then read about as often as it is saved.
const READ_EVERY: Duration = Duration::from_secs(2);

/// The last of the steady probes reads whenever it calls, until the task is dropped.
pub fn start(swarm: &Swarm) -> Option<Task> {
    let probe = swarm.lives().filter(|life| life.member.role == Role::Probe).last()?;
    Some(probe.world.clone().spawn_owned(async move {
        loop {
            probe.context.working.until(true).await;
            // Reads overlap, so that an older one may return later.
            probe.world.spawn(read_one(probe.clone()));
            probe.world.sleep(READ_EVERY).await;
        }
    }))
}

async fn read_one(probe: Arc<Life>) {
    let (Some(guest), mut rng) = (probe.mailbox.guest.get(), probe.world.rng()) else { return };
    let part = PartId(rng.random_range(0..guest.run.model.parts()));
    let version: Result<Option<Version>, _> = if rng.random() {
        guest.fetch(part).await.map(|state| Some(state?.version))
    } else {
        guest.archive.saved(part).await.map(|saved| Some(saved?.version))
    };
    if let Ok(version) = version {
        probe.recorder.read(guest.client.id(), part, version.unwrap_or_default());
    }
}
