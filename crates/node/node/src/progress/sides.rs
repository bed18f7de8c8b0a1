//! The tree of a run's rollbacks, as the organiser's orders give it.

use hivemesh_custody::{Ancestry, Origin};
use hivemesh_run::{Order, OrderSet};

/// That of the model which the swarm has now.
pub fn ancestry(orders: &OrderSet) -> Ancestry {
    ancestry_of(orders.snapshot_orders().rollback_number(), orders.origins())
}

/// That of the models which followed this rollback.
pub(super) fn ancestry_of(rollback: u64, orders: impl Iterator<Item = Order>) -> Ancestry {
    let notes = Vec::from_iter(orders.filter_map(|order| match order {
        Order::NoteOrigin { after, snapshot, side } => Some((after, Origin { snapshot, side })),
        _ => None,
    }));
    Ancestry::of(rollback, |side| {
        Some(notes.iter().filter(|note| note.0 < side).max_by_key(|note| note.0)?.1)
    })
}
