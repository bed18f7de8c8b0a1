//! How often each source of a corpus is trained on. The organiser can change that without a new manifest.

use serde::{Deserialize, Serialize};

use crate::Manifest;
use crate::manifest::SOURCES_MAX;

/// A factor for each source's weight in the manifest. Sources keep their places, so it suits any of a run's manifests.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mix([f32; SOURCES_MAX]);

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
