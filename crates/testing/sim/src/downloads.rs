//! A probe that reads saves beside its calls, so that the checker can hold the two against each other.

use hivemesh_ids::PartId;
use hivemesh_scenario::{Role, probe};
use hivemesh_world::Task;

use crate::Swarm;

/// The last of the steady probes reads whenever it calls, until the task is dropped.
pub fn start(swarm: &Swarm) -> Option<Task> {
    let life = swarm.lives().filter(|life| life.member.role == Role::Probe).last()?;
    let guest = life.mailbox.guest.get()?.clone();
    let parts = Vec::from_iter((0..guest.run.model.parts()).map(PartId));
    Some(life.world.clone().spawn_owned(async move {
        loop {
            life.context.working.until(true).await;
            tokio::select! {
                biased;
                () = life.context.working.until(false) => {}
                () = probe::reads(guest.clone(), life.recorder.clone(), parts.clone()) => {}
            }
        }
    }))
}
