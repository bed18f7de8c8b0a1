//! The mix of sources that each snapshot was taken under, which a rollback restores.
//!
//! A snapshot has the stamp of its mix, and before a mix changes, the orders note it under that stamp. Earlier releases'
//! snapshots have no stamp, so it is also noted for every snapshot that has no note yet.

use std::collections::BTreeMap;

use hivemesh_corpus::Mix;
use hivemesh_custody::SnapshotId;
use serde::{Deserialize, Serialize};

use crate::Order;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MixNote {
    /// It takes the place of an earlier note in the same slot. There are five times as many as a swarm has snapshots.
    pub(crate) slot: u8,
    of: Taken,
    mix: Mix,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Taken {
    Snapshot(SnapshotId),
    /// Any with an earlier id that nobody could list.
    Before(u64),
    /// Any that has this stamp of a mix.
    Under(u64),
}

/// The snapshots that exist as the mix changes.
pub struct KnownSnapshots {
    pub listed: Vec<SnapshotId>,
    /// The list may lack some from before this Unix time: a council's founding, or now if a council didn't answer.
    pub whole_since_s: u64,
    /// The stamps of their mixes. `None` for a change that an earlier release made.
    pub stamps: Option<Vec<u64>>,
}

#[derive(Clone)]
pub struct MixHistory {
    current: Mix,
    stamp: u64,
    notes: BTreeMap<u8, MixNote>,
}

impl MixHistory {
    pub(crate) fn new(current: Mix, stamp: u64, notes: impl Iterator<Item = MixNote>) -> Self {
        Self { current, stamp, notes: notes.map(|note| (note.slot, note)).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.notes.is_empty()
    }

    /// It has nothing of the sources that were added since.
    pub fn of(&self, id: SnapshotId) -> Mix {
        let by_date = || self.first_dated_after(id.0);
        self.note_of(id).or_else(by_date).map_or(self.current, |note| note.mix)
    }

    /// The mix that had this stamp.
    pub fn under(&self, stamp: u64) -> Option<Mix> {
        let noted = || Some(self.notes.values().find(|note| note.of == Taken::Under(stamp))?.mix);
        (stamp == self.stamp).then_some(self.current).or_else(noted)
    }

    /// The notes to order with a change. `first_added` is the place of the first source that comes with it.
    pub fn notes_for_change(&self, known: &KnownSnapshots, first_added: Option<usize>) -> Vec<MixNote> {
        let mut next = self.clone();
        for &id in known.listed.iter().filter(|&&id| self.note_of(id).is_none()) {
            next.add(Taken::Snapshot(id), self.of(id), known);
        }
        if known.whole_since_s.checked_sub(1).is_some_and(|last_s| self.first_dated_after(last_s).is_none()) {
            next.add(Taken::Before(known.whole_since_s), self.current, known);
        }
        let is_noted = self.notes.values().any(|note| note.of == Taken::Under(self.stamp));
        if known.stamps.is_some() && !is_noted {
            next.add(Taken::Under(self.stamp), self.current, known);
        }
        // That place may have been given before, to text that never went out.
        if let Some(first) = first_added {
            next.notes.values_mut().for_each(|note| note.mix = note.mix.of_first(first));
        }
        next.notes.into_values().filter(|note| self.notes.get(&note.slot) != Some(note)).collect()
    }

    /// The order as it stands once only the first `sources` are left. A mix that has none of them gives way to the last
    /// on record that has, or else to their first weights.
    pub(crate) fn within(&self, sources: usize, order: Order) -> Order {
        let date = |note: &&MixNote| match note.of {
            Taken::Snapshot(SnapshotId(unix_s)) | Taken::Before(unix_s) => (false, unix_s),
            Taken::Under(stamp) => (true, stamp),
        };
        let has_text = |mix: Mix| mix.left_out().filter(|&source| source < sources).count() < sources;
        let last = self.notes.values().filter(|note| has_text(note.mix)).max_by_key(date);
        let narrowed = |mix| if has_text(mix) { mix } else { last.map(|note| note.mix).unwrap_or_default() };
        match order {
            Order::Mix(mix) => Order::Mix(narrowed(mix).of_first(sources)),
            Order::NoteMix(note) => {
                Order::NoteMix(MixNote { mix: narrowed(note.mix).of_first(sources), ..note })
            }
            other => other,
        }
    }

    fn note_of(&self, id: SnapshotId) -> Option<&MixNote> {
        self.notes.values().find(|note| note.of == Taken::Snapshot(id))
    }

    fn first_dated_after(&self, unix_s: u64) -> Option<&MixNote> {
        let dated = self.notes.values().filter_map(|note| match note.of {
            Taken::Before(end_s) if unix_s < end_s => Some((end_s, note)),
            _ => None,
        });
        dated.min_by_key(|&(end_s, _)| end_s).map(|(_, note)| note)
    }

    /// It takes the slot that is needed least: that of a snapshot that has expired, and then a free one.
    fn add(&mut self, of: Taken, mix: Mix, known: &KnownSnapshots) {
        let need = |slot: &u8| match self.notes.get(slot).map(|note| note.of) {
            Some(Taken::Snapshot(id)) if known.listed.contains(&id) => (4, id.0),
            Some(Taken::Snapshot(id)) if id.0 >= known.whole_since_s => (0, id.0),
            Some(Taken::Under(stamp)) if known.stamps.iter().any(|all| all.contains(&stamp)) => (4, stamp),
            None => (1, 0),
            Some(Taken::Under(stamp)) => (1, stamp.saturating_add(1)),
            Some(Taken::Before(end_s)) => (2, end_s),
            Some(Taken::Snapshot(id)) => (3, id.0),
        };
        let slot = (0..=u8::MAX).min_by_key(need).unwrap_or_default();
        self.notes.insert(slot, MixNote { slot, of, mix });
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_corpus::{Manifest, Source};

    use super::*;
    use crate::{OrderSet, Organiser};

    fn manifest() -> Manifest {
        let mut manifest = Manifest::new(1);
        manifest.sources = [1.0, 3.0, 36.0].map(|weight| Source::new(String::new(), weight)).into();
        manifest
    }

    fn orders() -> OrderSet {
        OrderSet::new(Organiser::from_seed([1; 32]).id())
    }

    fn listed(ids: &[u64]) -> KnownSnapshots {
        KnownSnapshots {
            listed: ids.iter().copied().map(SnapshotId).collect(),
            whole_since_s: 1,
            stamps: None,
        }
    }

    fn unlisted(now_s: u64) -> KnownSnapshots {
        KnownSnapshots { listed: Vec::new(), whole_since_s: now_s, stamps: None }
    }

    fn change(set: &mut OrderSet, weights: &[f64], known: KnownSnapshots, first_added: Option<usize>) {
        let notes = set.mixes().notes_for_change(&known, first_added).into_iter().map(Order::NoteMix);
        for order in notes.chain([Order::Mix(Mix::with_weights(&manifest(), weights))]) {
            set.merge([Organiser::from_seed([1; 32]).order(order, set.next_stamp(0))]);
        }
    }

    fn percents(set: &OrderSet, id: u64) -> [u32; 3] {
        let shares = set.mixes().of(SnapshotId(id)).shares(&manifest());
        std::array::from_fn(|source| (100.0 * shares[source]).round() as u32)
    }

    #[test]
    fn each_snapshot_has_its_mix_and_none_of_what_was_added_later_whether_or_not_councils_answer() {
        let ids = [99, 100, 200, 300, 400];
        let expected = [[25, 75, 0], [50, 50, 0], [50, 50, 0], [25, 25, 50], [0, 50, 50]];
        for answering in 0..16 {
            let known = |change: usize| match answering >> change & 1 {
                1 => listed(&ids[..=change]),
                _ => unlisted(ids[change + 1]),
            };
            let mut set = orders();
            change(&mut set, &[1.0, 1.0], known(0), None);
            change(&mut set, &[1.0, 1.0, 18.0], known(1), Some(2));
            // That text was lost, and other text takes its place.
            change(&mut set, &[1.0, 1.0, 2.0], known(2), Some(2));
            change(&mut set, &[0.0, 1.0, 1.0], known(3), None);
            assert_eq!(ids.map(|id| percents(&set, id)), expected, "{answering:04b}");
        }
    }

    #[test]
    fn a_snapshot_whose_council_had_not_heard_of_a_change_keeps_the_mix_before_it() {
        let mut set = orders();
        change(
            &mut set,
            &[1.0, 3.0, 36.0],
            KnownSnapshots { stamps: Some(Vec::new()), ..unlisted(100) },
            Some(2),
        );
        for weight in 1..600 {
            let known = KnownSnapshots { stamps: Some(vec![0]), ..listed(&[130]) };
            change(&mut set, &[weight.into(), 1.0, 1.0], known, None);
        }
        assert_eq!(set.mixes().under(0).unwrap().shares(&manifest()), [0.25, 0.75, 0.0]);
    }

    #[test]
    fn a_date_that_goes_back_changes_nothing() {
        let mut set = orders();
        change(&mut set, &[1.0, 1.0, 18.0], listed(&[9000]), Some(2));
        change(&mut set, &[1.0, 0.0, 1.0], listed(&[500, 9000]), None);
        assert_eq!([9000, 500, 100].map(|id| percents(&set, id)), [[25, 75, 0], [5, 5, 90], [50, 0, 50]]);
    }

    #[test]
    fn a_snapshot_keeps_its_mix_through_any_number_of_changes() {
        let mut set = orders();
        // Two are kept for long, and the others for three changes.
        for now in 10..600 {
            let mut ids = Vec::from_iter((now - 2..=now).filter(|&id| id >= 10));
            ids.extend([10, 101].into_iter().filter(|&id| id < now - 2));
            change(&mut set, &[now as f64, 300.0], listed(&ids), None);
        }
        assert_eq!([10, 101].map(|id| percents(&set, id)), [[3, 8, 90], [25, 75, 0]]);
        assert_eq!(set.mixes().of(SnapshotId(600)), set.mix());
        assert_eq!(set.signed().len(), 7, "five snapshots, the founding and the mix");
    }
}
