//! Whether the copies that other members have confirmed make a [leaving](super::leave) node's own needless. Nothing here
//! does I/O.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PartId, PeerId};

use crate::SnapshotId;
use crate::checkpoint::Label;
use crate::limits::COPIES_MIN;
use crate::snapshots::Item;
use crate::wire::{HeldCopies, Recorded};

/// A holder, and the part of which it has the recorded save or a snapshot's copy.
pub type Confirmed = (PeerId, PartId, Option<SnapshotId>);

#[derive(Default)]
pub struct OtherCopies {
    /// What replicas say that the council has on record. One may lie or be behind, so a copy may go only if it may by
    /// the word of each.
    records: Vec<Recorded>,
    saves: BTreeMap<PartId, Vec<(PeerId, Label)>>,
    items: BTreeMap<Item, BTreeSet<PeerId>>,
    /// The holders that have the manifest too. A council that loses its catalog needs one of those.
    with_manifest: BTreeMap<Item, BTreeSet<PeerId>>,
}

impl HeldCopies {
    pub fn parts(&self) -> BTreeSet<PartId> {
        self.saves.iter().map(|&(part, _)| part).chain(self.items.iter().map(|item| item.part)).collect()
    }
}

impl OtherCopies {
    pub fn of(records: Vec<Recorded>) -> Self {
        Self { records, ..Self::default() }
    }

    /// Whom to ask about which parts. That a replica names a holder shows nothing yet.
    pub fn named_holders(&self) -> BTreeMap<PeerId, BTreeSet<PartId>> {
        let mut named = BTreeMap::<_, BTreeSet<_>>::new();
        for (part, holder) in self.records.iter().flat_map(Recorded::holders) {
            named.entry(holder).or_default().insert(part);
        }
        named
    }

    /// Takes the answer of a member that stays.
    pub fn add(&mut self, holder: PeerId, HeldCopies { saves, items, unlisted }: HeldCopies) {
        // After a rollback, the recorded save is one that its holders have as a part of a snapshot.
        for (part, label) in saves.into_iter().chain(items.iter().map(|item| (item.part, item.label))) {
            self.saves.entry(part).or_default().push((holder, label));
        }
        for item in items {
            self.items.entry(item).or_default().insert(holder);
            self.with_manifest.entry(item).or_default().extend((!unlisted.contains(&item)).then_some(holder));
        }
    }

    /// The copies on record that holders have confirmed. A part's next save adds nothing to them.
    pub fn confirmed(&self) -> BTreeSet<Confirmed> {
        let mut confirmed = BTreeSet::new();
        for recorded in &self.records {
            for (&part, (saved, _)) in &recorded.saves {
                let held = self.saves.get(&part).into_iter().flatten();
                let current = held.filter(|(_, label)| label.version >= saved.label.version);
                confirmed.extend(current.map(|&(holder, _)| (holder, part, None)));
            }
            for item in recorded.items.keys() {
                let holders = self.items.get(item).into_iter().flatten();
                confirmed.extend(holders.map(|&holder| (holder, item.part, Some(item.id))));
            }
        }
        confirmed
    }

    /// Whether each of the `own` copies, or what has taken its place, is on three other members.
    pub fn cover(&self, own: &HeldCopies, has_expired: impl Fn(SnapshotId) -> bool) -> bool {
        let all_agree =
            |agrees: &dyn Fn(&Recorded) -> bool| !self.records.is_empty() && self.records.iter().all(agrees);
        let covers_save = |&(part, label): &(PartId, Label)| {
            self.enough_hold(part, |held| held == label)
                || all_agree(&|recorded| self.has_replaced(recorded, part, label))
        };
        let is_kept = |item: &Item| {
            let copies = if own.unlisted.contains(item) { &self.items } else { &self.with_manifest };
            copies.get(item).is_some_and(|holders| holders.len() >= COPIES_MIN)
        };
        // A leader that died while it took a snapshot may have left a copy that no manifest lists.
        let is_needless = |item: &Item, recorded: &Recorded| match recorded
            .items
            .keys()
            .find(|entered| (entered.id, entered.part) == (item.id, item.part))
        {
            Some(entered) => {
                own.unlisted.contains(item) && !recorded.items.contains_key(item) && is_kept(entered)
            }
            None => has_expired(item.id) && recorded.contents.is_done_with(item.id),
        };
        own.saves.iter().all(covers_save)
            && own.items.iter().all(|item| is_kept(item) || all_agree(&|one| is_needless(item, one)))
    }

    /// Whether the recorded save makes this copy needless, and is itself on three other members.
    ///
    /// A copy that is newer than the record, or is not known to be its ancestor, may be a save that nobody else has.
    fn has_replaced(&self, recorded: &Recorded, part: PartId, own: Label) -> bool {
        let Some((copies, lineage)) = recorded.saves.get(&part) else { return false };
        let saved = copies.label;
        if (own.version, own.weights) == (saved.version, saved.weights) {
            return self.enough_hold(part, |held| held == saved);
        }
        // Saves go on while the holders are asked, and each drops a copy when it has a later one.
        own.version < saved.version
            && lineage.includes(own.version)
            && self.enough_hold(part, |held| held == saved || held.version > saved.version)
    }

    fn enough_hold(&self, part: PartId, counts: impl Fn(Label) -> bool) -> bool {
        let copies = self.saves.get(&part).into_iter().flatten().filter(|&&(_, label)| counts(label));
        copies.map(|&(holder, _)| holder).collect::<BTreeSet<_>>().len() >= COPIES_MIN
    }
}

impl Recorded {
    pub fn holders(&self) -> impl Iterator<Item = (PartId, PeerId)> {
        let saves = self.saves.iter().map(|(&part, (copies, _))| (part, &copies.holders));
        let items = self.items.iter().map(|(item, holders)| (item.part, holders));
        saves.chain(items).flat_map(|(part, holders)| holders.iter().map(move |&holder| (part, holder)))
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_ids::Version;

    use super::*;
    use crate::PartState;
    use crate::checkpoint::Checkpoint;
    use crate::checkpoint::Copies;
    use crate::lineage::Lineage;

    const PART: PartId = PartId(0);

    fn label(epoch: u32, step: u64) -> Label {
        let version = Version { generation: 0, epoch, step };
        Checkpoint::new(PART, PartState { version, weights: Default::default(), bytes: "".into() }, 0).label
    }

    fn saved(label: Label, lineage: Lineage) -> Recorded {
        let copies = Copies { label, holders: (1..5).map(|number| PeerId([number; 32])).collect() };
        Recorded { saves: [(PART, (copies, lineage))].into(), ..Recorded::default() }
    }

    /// Each of the `others` is one member's copy.
    fn may_go(own: Label, records: Vec<Recorded>, others: &[Label]) -> bool {
        let held = |label| HeldCopies {
            saves: vec![(PART, label); 3],
            items: Vec::new(),
            unlisted: BTreeSet::new(),
        };
        let mut found = OtherCopies::of(records);
        (1..).zip(others).for_each(|(number, &label)| found.add(PeerId([number; 32]), held(label)));
        found.cover(&held(own), |_| false)
    }

    #[test]
    fn only_the_holders_own_answers_count_and_each_counts_once() {
        let own = label(1, 10);
        let records = || vec![saved(own, Lineage::default())];
        assert!(!may_go(own, records(), &[own, own, label(1, 9)]));
        assert!(may_go(own, records(), &[own; 3]));
    }

    #[test]
    fn a_later_save_takes_a_copys_place_only_if_both_replicas_have_it() {
        let (own, later) = (label(1, 10), label(1, 20));
        let records = |labels: [Label; 2]| labels.map(|label| saved(label, Lineage::default())).into();
        assert!(may_go(own, records([later, later]), &[later; 3]));
        assert!(!may_go(own, records([later, own]), &[later; 3]));
        assert!(!may_go(own, Vec::new(), &[later; 3]));
        assert!(!may_go(later, records([own, own]), &[own; 3]), "the council may be behind");
    }

    #[test]
    fn a_save_that_its_part_went_on_without_is_not_replaced_by_a_later_one() {
        let (parent, later) = (label(1, 10), label(3, 50));
        let lineage = Lineage::default().branch(Some(parent.version), label(3, 0).version);
        assert!(may_go(parent, vec![saved(later, lineage.clone())], &[later; 3]));
        assert!(!may_go(label(1, 20), vec![saved(later, lineage)], &[later; 3]));
    }
}
