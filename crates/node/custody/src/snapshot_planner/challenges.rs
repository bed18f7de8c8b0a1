//! Which copies a leader challenges, and whose it stops counting. A holder finds rot by itself, but only a challenge finds
//! one that lists what it doesn't have.
//!
//! All that follows from a failure is that more copies are made, so an honest holder's costs little.

use std::collections::BTreeSet;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_world::Rng;
use rand::seq::IteratorRandom;

use super::{Planner, View};
use crate::snapshots::Item;

/// After this many failures, none of a member's copies counts.
const FAILURES_MAX: usize = 2;
const FORGIVEN_AFTER: Duration = Duration::from_secs(24 * 3600);

pub(super) struct Failures {
    items: BTreeSet<Item>,
    last: Duration,
    /// Its last failure has yet to be followed by a challenge of another of its copies.
    is_fresh: bool,
}

impl Planner {
    /// One checkpoint of a snapshot, and all who say that they have it. Members take turns, however many copies they have.
    pub fn plan_challenge(&mut self, view: &View<'_>, rng: &mut Rng) -> Option<(Item, Vec<PeerId>)> {
        self.failures.retain(|_, failures| view.time_as_leader < failures.last + FORGIVEN_AFTER);
        let fresh = self
            .failures
            .iter_mut()
            .find_map(|(&peer, one)| std::mem::take(&mut one.is_fresh).then_some(peer));
        let holders =
            self.members.iter().filter(|&(&peer, one)| !one.items().is_empty() && self.is_reliable(peer));
        let peer = fresh.or_else(|| holders.map(|(&peer, _)| peer).choose(rng))?;
        let items = self.members.get(&peer)?.items().iter();
        let &item = items.filter(|item| view.catalog().lists(item) && self.counts(peer, item)).choose(rng)?;
        Some((item, self.holders_of(&item).collect()))
    }

    pub fn note_failed_challenge(&mut self, peer: PeerId, item: Item, now: Duration) {
        // It may have dropped the copy meanwhile, and said so.
        if self.holders_of(&item).any(|holder| holder == peer) {
            let none = Failures { items: BTreeSet::new(), last: now, is_fresh: false };
            let failures = self.failures.entry(peer).or_insert(none);
            if failures.items.len() < FAILURES_MAX && failures.items.insert(item) {
                failures.is_fresh = failures.items.len() < FAILURES_MAX;
            }
            failures.last = now;
        }
    }

    /// A copy that its holder no longer lists was lost honestly.
    pub(super) fn forgive_reported(&mut self, peer: PeerId, held: &BTreeSet<&Item>) {
        if let Some(failures) = self.failures.get_mut(&peer).filter(|one| one.items.len() < FAILURES_MAX) {
            failures.items.retain(|item| held.contains(item));
        }
    }

    pub(super) fn is_reliable(&self, peer: PeerId) -> bool {
        self.failures.get(&peer).is_none_or(|failures| failures.items.len() < FAILURES_MAX)
    }

    pub(super) fn counts(&self, peer: PeerId, item: &Item) -> bool {
        self.is_reliable(peer)
            && self.failures.get(&peer).is_none_or(|failures| !failures.items.contains(item))
    }
}
