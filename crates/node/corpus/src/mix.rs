//! How often each source of a corpus is trained on. The organiser can change that without a new manifest.

use serde::{Deserialize, Serialize};

use crate::Manifest;
use crate::manifest::SOURCES_MAX;

/// A factor for each source's weight in the manifest. Sources keep their places, so it suits any of a run's manifests.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mix([f32; SOURCES_MAX]);

/// A change to any mix: some sources get new weights, and the others weigh 1 together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MixChange {
    named: [Option<f32>; SOURCES_MAX],
    /// The weights in its author's manifest, and zero for the places that this lacks.
    manifest_weights: [f32; SOURCES_MAX],
}

impl MixChange {
    /// Text that `earlier` changes made a place for, and that this manifest lacks, never went out. It gets no weight.
    pub fn new(manifest: &Manifest, named: &[Option<f64>], earlier: &[Self]) -> Self {
        let is_announced = |place: usize| earlier.iter().any(|change| change.manifest_weights[place] > 0.0);
        Self {
            named: std::array::from_fn(|place| match named.get(place) {
                Some(weight) => weight.map(|weight| weight as f32),
                None => is_announced(place).then_some(0.0),
            }),
            manifest_weights: std::array::from_fn(|place| {
                manifest.sources.get(place).map_or(0.0, |source| source.weight as f32)
            }),
        }
    }

    /// The change that gives a `merged` manifest the mix that the `earlier` changes to `whole` meant. Its sources from
    /// `first_returned` on were added at places that other text has taken, so those changes have named that text in their stead.
    pub fn restoring(merged: &Manifest, first_returned: usize, whole: Mix, earlier: &[Self]) -> Self {
        let meant = Vec::from_iter(earlier.iter().map(|change| change.moved_to(merged)));
        let shares = whole.of_first(first_returned).changed(&meant).shares(merged);
        let is_disturbed = |place: usize| {
            let meant_other_text = |change: &Self| {
                change.named[place].is_some()
                    && change.place_in(merged, place).is_some_and(|now| now != place)
            };
            place >= first_returned || earlier.iter().any(meant_other_text)
        };
        let places = 0..merged.sources.len();
        let others: f64 =
            places.clone().filter(|&place| !is_disturbed(place)).map(|place| shares[place]).sum();
        let weight = |place: usize| if others > 0.0 { shares[place] / others } else { shares[place] };
        Self::new(
            merged,
            &Vec::from_iter(places.map(|place| is_disturbed(place).then(|| weight(place)))),
            earlier,
        )
    }

    /// Where the text that its author had at `place` is now. A merge only ever moves a source to a later place.
    fn place_in(&self, merged: &Manifest, place: usize) -> Option<usize> {
        let is_that_text = |&now: &usize| merged.sources[now].weight as f32 == self.manifest_weights[place];
        (place..merged.sources.len()).find(is_that_text)
    }

    fn moved_to(&self, merged: &Manifest) -> Self {
        let mut moved = Self { named: [None; SOURCES_MAX], manifest_weights: [0.0; SOURCES_MAX] };
        for place in 0..SOURCES_MAX {
            if let Some(now) = self.place_in(merged, place) {
                (moved.named[now], moved.manifest_weights[now]) =
                    (self.named[place], self.manifest_weights[place]);
            }
        }
        moved
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceShare {
    pub name: String,
    pub tokens: u64,
    /// Of the training sequences.
    pub share: f64,
}

impl Default for Mix {
    fn default() -> Self {
        Self([1.0; SOURCES_MAX])
    }
}

impl Mix {
    /// The one that gives the manifest's sources these weights.
    pub fn with_weights(manifest: &Manifest, weights: &[f64]) -> Self {
        let mut factors = [0.0; SOURCES_MAX];
        for ((factor, source), weight) in factors.iter_mut().zip(&manifest.sources).zip(weights) {
            *factor = (weight / source.weight) as f32;
        }
        Self(factors)
    }

    /// Applies them in turn. One whose author hadn't heard of a source leaves that among the others.
    pub fn changed(mut self, changes: &[MixChange]) -> Self {
        let mut weights = [0.0; SOURCES_MAX];
        for MixChange { named, manifest_weights } in changes {
            for (weight, &known) in
                weights.iter_mut().zip(manifest_weights).filter(|(_, known)| **known > 0.0)
            {
                *weight = f64::from(known);
            }
            let others = (0..SOURCES_MAX).filter(|&place| named[place].is_none() && weights[place] > 0.0);
            let rest: f64 = others.map(|place| weights[place] * f64::from(self.0[place])).sum();
            self.0 = std::array::from_fn(|place| match named[place] {
                Some(weight) if weights[place] > 0.0 => (f64::from(weight) / weights[place]) as f32,
                None if rest > 0.0 => (f64::from(self.0[place]) / rest) as f32,
                _ => 0.0,
            });
        }
        self
    }

    /// The same, but with nothing from the sources after the first `count`.
    pub fn of_first(mut self, count: usize) -> Self {
        self.0.iter_mut().skip(count).for_each(|factor| *factor = 0.0);
        self
    }

    /// The places of the sources that get no weight. Places that no source has yet may be among them.
    pub fn left_out(self) -> impl Iterator<Item = usize> {
        (0..SOURCES_MAX).filter(move |&source| self.0[source] <= 0.0)
    }

    /// Each source's share of the training sequences. All are zero if the mix has only sources that this manifest lacks.
    pub fn shares(&self, manifest: &Manifest) -> Vec<f64> {
        let weights =
            manifest.sources.iter().zip(self.0).map(|(source, factor)| source.weight * f64::from(factor));
        let weights = weights.map(|weight| if weight.is_finite() { weight.max(0.0) } else { 0.0 });
        let total = weights.clone().sum::<f64>().max(f64::MIN_POSITIVE);
        weights.map(|weight| weight / total).collect()
    }

    pub fn describe(&self, manifest: &Manifest) -> Vec<SourceShare> {
        let shares = manifest.sources.iter().zip(self.shares(manifest));
        shares
            .map(|(source, share)| SourceShare { name: source.name.clone(), tokens: source.tokens(), share })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Source, VolumeStorage};

    /// The first text is the run's own, and the others are added with one weight, as by this release or an earlier one.
    fn manifest_of(texts: &[u8], is_marked: bool) -> Manifest {
        let mut manifest = Manifest::new(1);
        for (place, &text) in texts.iter().enumerate() {
            manifest.sources.push(Source::new(text.to_string(), 1.0));
            manifest.add_volume(place, &[text; 100], VolumeStorage::Replicated);
            if place > 0 && is_marked {
                manifest.mark_weight(place);
            }
        }
        manifest
    }

    /// Each change gives the second source of a manifest a weight: text 2 in the missed one, and 3 in the other.
    fn percents_after_merge(changes: &[(u8, f64)], whole: Mix, is_marked: bool) -> Vec<u32> {
        let change = |&(text, weight): &(u8, f64)| {
            MixChange::new(&manifest_of(&[1, text], is_marked), &[None, Some(weight)], &[])
        };
        let (mut changes, mut merged) =
            (Vec::from_iter(changes.iter().map(change)), manifest_of(&[1, 3], is_marked));
        merged.merge(&manifest_of(&[1, 2], is_marked));
        changes.push(MixChange::restoring(&merged, 2, whole, &changes));
        whole
            .changed(&changes)
            .shares(&merged)
            .into_iter()
            .map(|share| (100.0 * share).round() as u32)
            .collect()
    }

    #[test]
    fn text_that_is_taken_back_has_the_weight_that_was_last_meant_for_it() {
        let percents = |changes| percents_after_merge(changes, Mix::default(), true);
        assert_eq!(percents(&[(2, 1.0), (3, 1.0)]), [25, 50, 25]);
        assert_eq!(percents(&[(2, 1.0), (2, 4.0), (3, 1.0)]), [10, 50, 40]);
        assert_eq!(percents(&[(2, 1.0), (2, 0.0), (3, 1.0)]), [50, 50, 0]);
        assert_eq!(percents(&[(2, 1.0), (3, 3.0), (2, 0.0)]), [14, 86, 0]);
    }

    #[test]
    fn it_has_none_after_a_rollback_or_if_it_cannot_be_told_from_the_other_text() {
        assert_eq!(percents_after_merge(&[(3, 1.0)], Mix::default().of_first(1), true), [50, 50, 0]);
        assert_eq!(percents_after_merge(&[(2, 4.0), (3, 1.0)], Mix::default(), false), [50, 50, 0]);
    }
}
