//! Owners that die, or only seem to.

use hivemesh_testbed::run;

use crate::swarm::{PART, Swarm};

/// A part whose owner doesn't lead, and that owner.
pub fn ordinary_part(swarm: &Swarm) -> (hivemesh_ids::PartId, usize) {
    let leader = swarm.voters()[0];
    swarm.parts().map(|part| (part, swarm.owner(part))).find(|&(_, owner)| owner != leader).unwrap()
}

#[test]
fn a_killed_owners_part_returns_at_its_saved_weights() {
    run(10, async |bed| {
        let swarm = Swarm::training(bed, 12, 24).await;
        let (part, owner) = ordinary_part(&swarm);
        swarm.kill(&[owner]);
        swarm.serve_all(15).await;
        let history = swarm.history(part);
        let (_, &parent) = history.epochs.last_key_value().unwrap();
        assert!(parent.is_some_and(|parent| parent.step > 0) && parent == history.saved);
        let _ = PART;
    });
}
