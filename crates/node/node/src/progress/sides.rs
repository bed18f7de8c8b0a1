//! The tree of a run's rollbacks, as the organiser's orders give it.

use hivemesh_custody::{Ancestry, Origin};
use hivemesh_run::{Order, OrderSet};

/// That of the model which the swarm has now.
pub fn ancestry(orders: &OrderSet) -> Ancestry {
    ancestry_of(orders.snapshot_orders().rollback_number(), orders.origins())
}

/// That of a model that was scored at this date. An earlier release named no side, and noted no rollback's origin.
pub(super) fn ancestry_of_score(side: Option<u64>, unix_s: u64, orders: &OrderSet) -> Ancestry {
    let ancestry = side.map(|side| ancestry_of(side, orders.origins())).unwrap_or_default();
    match orders.snapshot_orders().rollback.zip(orders.rolled_back_unix_s()) {
        Some((rollback, ordered_s)) if ordered_s < unix_s && orders.origins().next().is_none() => {
            ancestry.without((rollback.snapshot.0, ordered_s + 1))
        }
        _ => ancestry,
    }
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

#[test]
fn what_an_earlier_release_rolled_back_did_not_lead_to_a_later_model() {
    let organiser = hivemesh_run::Organiser::from_seed([1; 32]);
    let order =
        Order::Rollback { snapshot: hivemesh_custody::SnapshotId(100), rate_scale: 1.0, partial: false };
    let mut orders = OrderSet::new(organiser.id());
    orders.merge([organiser.order(order, orders.next_stamp(300_000))]);
    let led_to = |side, scored_s| {
        [100, 200, 400].map(|at_s| ancestry_of_score(side, scored_s, &orders).includes(None, at_s))
    };
    assert_eq!(led_to(None, 500), [true, false, true]);
    assert_eq!(led_to(Some(orders.snapshot_orders().rollback_number()), 500), [true, false, true]);
    assert_eq!(led_to(None, 250)[..2], [true, true]);
}
