//! Who a council's witnesses are, and how many of them it takes to confirm a mark or to restart.

use std::collections::BTreeSet;

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

/// If a third of a large swarm vanishes at once, a majority of 63 is left 997 times in 1,000. Each witness
/// costs the leader a call for each mark.
pub const WITNESSES_MAX: usize = 63;
/// One disk alone is never a quorum.
pub const WITNESSES_MIN: usize = 2;
/// We assume that at most this many witnesses lie about the same mark, or have forgotten it.
pub const UNRELIABLE_MAX: usize = 2;

/// The part of a council's state that names its witnesses. It changes by joint consensus.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessList {
    /// Sorted. Empty until the council has three members, and nothing is saved until then.
    present: Vec<PeerId>,
    /// Empty unless a change is under way, during which every quorum must be one of both lists.
    next: Vec<PeerId>,
    /// Beginning a change and ending it count once each.
    revision: u64,
    /// The most that there have been.
    most: usize,
}

/// The sets of which a decision needs a quorum each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Electorate(Vec<Vec<PeerId>>);

impl WitnessList {
    pub fn is_empty(&self) -> bool {
        self.present.is_empty()
    }

    pub fn present(&self) -> &[PeerId] {
        &self.present
    }

    pub fn next(&self) -> Option<&[PeerId]> {
        (!self.next.is_empty()).then_some(&self.next)
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn most(&self) -> usize {
        self.most
    }

    pub fn electorate(&self) -> Electorate {
        Electorate::default().and(self.present.clone()).and(self.next.clone())
    }

    /// Takes one step toward the list `to`: it begins the change, or ends it. A leader proposes a step only once `revision` has
    /// been confirmed, so any two states of which neither is behind a confirmed one share a list.
    pub fn change(&mut self, revision: u64, to: Vec<PeerId>) {
        let is_sound = (WITNESSES_MIN..=WITNESSES_MAX).contains(&to.len()) && to.is_sorted_by(|a, b| a < b);
        if revision != self.revision || !is_sound || self.next().is_some_and(|next| next != to) {
            return;
        }
        (self.revision, self.most) = (revision.saturating_add(1), self.most.max(to.len()));
        if self.is_empty() || self.next().is_some() {
            (self.present, self.next) = (to, Vec::new());
        } else {
            self.next = to;
        }
    }
}

impl Electorate {
    /// The same, but a quorum of `set` is needed too, unless that is empty.
    pub fn and(mut self, set: Vec<PeerId>) -> Self {
        self.0.extend((!set.is_empty()).then_some(set));
        self
    }

    /// Sorted.
    pub fn members(&self) -> Vec<PeerId> {
        self.0.iter().flatten().copied().collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn into_lists(self) -> Vec<Vec<PeerId>> {
        self.0
    }

    /// Whether one member alone makes up one of the sets.
    pub fn rests_on_one(&self) -> bool {
        self.0.iter().any(|set| set.len() < WITNESSES_MIN)
    }

    /// How many more must sign, at least, to confirm a mark.
    pub fn lack_to_confirm(&self, has_signed: impl Fn(PeerId) -> bool) -> usize {
        self.lack(majority, has_signed)
    }

    /// How many more must promise, at least, to restart the council.
    pub fn lack_to_restart(&self, has_promised: impl Fn(PeerId) -> bool) -> usize {
        self.lack(restart_quorum, has_promised)
    }

    fn lack(&self, quorum: fn(usize) -> usize, agrees: impl Fn(PeerId) -> bool) -> usize {
        let agreeing = |set: &[PeerId]| set.iter().filter(|&&peer| agrees(peer)).count();
        self.0.iter().map(|set| quorum(set.len()).saturating_sub(agreeing(set))).max().unwrap_or(0)
    }
}

pub fn majority(witnesses: usize) -> usize {
    witnesses / 2 + 1
}

/// Enough to share a reliable witness with every majority. A list too short for that must be unanimous.
pub fn restart_quorum(witnesses: usize) -> usize {
    witnesses.min(witnesses + UNRELIABLE_MAX + 1 - majority(witnesses))
}
