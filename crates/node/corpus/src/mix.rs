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

    /// The least weight that any of the `changes` may have meant for a source of a manifest that was missed. They name only its
    /// place, which other text has had too, and what the organiser may have taken out must not be trained on.
    pub fn least_for(missed: &Manifest, place: usize, changes: &[Self]) -> f64 {
        let may_mean_it =
            |change: &&Self| change.manifest_weights[place] == missed.sources[place].weight as f32;
        let named = changes.iter().filter(may_mean_it).filter_map(|change| change.named[place]);
        named.reduce(f32::min).map_or(0.0, f64::from)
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
