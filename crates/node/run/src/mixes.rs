//! The mixes of sources that a run has had. A rollback looks up that of its snapshot's time.

use hivemesh_corpus::Mix;
use serde::{Deserialize, Serialize};

/// The orders keep so many changes, which take 40 kB.
const CHANGES_KEPT: u32 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MixChange {
    /// How many changes came before it.
    number: u32,
    /// By the swarm's date, as snapshots' ids are. A snapshot with an earlier id was taken before it.
    since_s: u64,
    /// The place of the first source that came with this change, if any did.
    first_added: Option<u8>,
    mix: Mix,
}

impl MixChange {
    /// It takes the place of an earlier change in the same slot.
    pub(crate) fn slot(&self) -> u32 {
        self.number % CHANGES_KEPT
    }
}

/// Oldest first.
pub struct MixHistory(pub(crate) Vec<MixChange>);

impl MixHistory {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn current(&self) -> Mix {
        self.0.last().map(|change| change.mix).unwrap_or_default()
    }

    /// It has nothing of the sources that were added since. `None` if the changes of that time are no longer kept.
    pub fn at(&self, unix_s: u64) -> Option<Mix> {
        let made = self.0.iter().rposition(|change| change.since_s <= unix_s).map_or(0, |last| last + 1);
        let (earlier, later) = self.0.split_at(made);
        let mix = match earlier.last() {
            Some(change) => change.mix,
            None => later.first().is_none_or(|change| change.number == 0).then(Mix::default)?,
        };
        Some(
            later
                .iter()
                .filter_map(|change| change.first_added)
                .fold(mix, |mix, first| mix.of_first(first.into())),
        )
    }

    /// The change to order next.
    pub fn next(&self, mix: Mix, since_s: u64, first_added: Option<u8>) -> MixChange {
        let number = self.0.last().map_or(0, |last| last.number.wrapping_add(1));
        MixChange { number, since_s, first_added, mix }
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_corpus::{Manifest, Source};

    use super::*;
    use crate::{Order, OrderSet, Organiser};

    fn manifest() -> Manifest {
        let mut manifest = Manifest::new(1);
        manifest.sources = [1.0, 3.0, 36.0].map(|weight| Source::new(String::new(), weight)).into();
        manifest
    }

    fn change(set: &mut OrderSet, weights: &[f64], since_s: u64, first_added: Option<u8>) {
        let change = set.mixes().next(Mix::with_weights(&manifest(), weights), since_s, first_added);
        set.merge([Organiser::from_seed([1; 32]).order(Order::Mix(change), set.next_stamp(0))]);
    }

    fn percents(set: &OrderSet, unix_s: u64) -> Option<Vec<u32>> {
        let shares = set.mixes().at(unix_s)?.shares(&manifest());
        Some(shares.iter().map(|share| (100.0 * share).round() as u32).collect())
    }

    #[test]
    fn each_time_has_its_mix_and_none_of_what_was_added_later() {
        let mut set = OrderSet::new(Organiser::from_seed([1; 32]).id());
        change(&mut set, &[1.0, 1.0], 100, None);
        change(&mut set, &[1.0, 1.0, 18.0], 200, Some(2));
        // That text was lost, and other text takes its place.
        change(&mut set, &[1.0, 1.0, 2.0], 300, Some(2));
        change(&mut set, &[0.0, 1.0, 1.0], 400, None);
        let expected = [
            (99, [25, 75, 0]),
            (100, [50, 50, 0]),
            (200, [50, 50, 0]),
            (300, [25, 25, 50]),
            (400, [0, 50, 50]),
        ];
        for (unix_s, shares) in expected {
            assert_eq!(percents(&set, unix_s).unwrap(), shares, "at {unix_s}");
        }
    }

    #[test]
    fn the_oldest_changes_are_forgotten_and_no_other_mix_is_given_for_their_time() {
        let mut set = OrderSet::new(Organiser::from_seed([1; 32]).id());
        (1..=300).for_each(|second| change(&mut set, &[second as f64, 300.0], second, None));
        assert_eq!(set.signed().len(), CHANGES_KEPT as usize);
        assert_eq!((percents(&set, 44), percents(&set, 100)), (None, Some(vec![25, 75, 0])));
        assert_eq!(set.mixes().at(300), Some(set.mixes().current()));
    }
}
