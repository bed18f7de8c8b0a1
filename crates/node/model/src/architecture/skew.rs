//! A fixed bias that makes some experts popular, to test how a swarm copes with uneven traffic.

use hivemesh_ids::PartId;
use rand::Rng;
use rand::seq::index;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::ModelSpec;

/// Tokens drawn to calibrate the bias, over all layers. They fix the share to about 0.01.
const CALIBRATION_TOKENS: usize = 1024;

/// Favours `expert_share` of each layer's experts, so that they would draw `call_share` of its calls
/// if nothing balanced them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Skew {
    pub expert_share: f64,
    pub call_share: f64,
    #[serde(default)]
    pub layout: SkewLayout,
}

/// Where the favoured experts sit in their layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SkewLayout {
    #[default]
    Scattered,
    /// Next to each other, under as few prefixes as can hold them.
    SamePrefix,
}

impl Skew {
    pub(crate) fn is_valid(&self) -> bool {
        (0.0..=1.0).contains(&self.expert_share) && (0.0..=1.0).contains(&self.call_share)
    }

    /// The favoured experts of a layer, numbered within it.
    fn favoured(&self, spec: &ModelSpec, layer: usize) -> Vec<usize> {
        let experts = spec.experts_in(layer);
        // Rounding the running total keeps the share right over all layers.
        let before = |expert: u32| (f64::from(expert) * self.expert_share).round() as usize;
        let count = (before(experts.end) - before(experts.start)).min(experts.len());
        let mut rng = spec.rng("favoured", layer as u64);
        match self.layout {
            SkewLayout::Scattered => index::sample(&mut rng, experts.len(), count).into_vec(),
            SkewLayout::SamePrefix => {
                let siblings = spec.sides(layer).last().unwrap_or(1);
                let start =
                    rng.random_range(0..=((experts.len() - count) / siblings) as u32) as usize * siblings;
                (start..start + count).collect()
            }
        }
    }
}

impl ModelSpec {
    /// What the skew adds to each expert's score when the gate chooses. Takes about a millisecond.
    pub fn skew_biases(&self) -> Vec<f32> {
        let Some(skew) = self.skew else { return vec![0.0; self.experts() as usize] };
        let mut favoured = vec![false; self.experts() as usize];
        let mut margins = Vec::new();
        for layer in 0..self.expert_layers() {
            let first = self.experts_in(layer).start as usize;
            skew.favoured(self, layer).into_iter().for_each(|expert| favoured[first + expert] = true);
            margins.extend(self.margins(layer, &favoured));
        }
        margins.sort_by(f32::total_cmp);
        let wanted = ((margins.len() - 1) as f64 * skew.call_share) as usize;
        // If too few are favoured to draw that share, they draw all that they can.
        let bias = margins[..=wanted].iter().rfind(|margin| margin.is_finite()).copied().unwrap_or(0.0);
        favoured.into_iter().map(|favoured| if favoured { bias } else { 0.0 }).collect()
    }

    /// For each call of many random tokens, the least bias that would give it to a favoured expert.
    /// Scores are drawn as a fresh gate gives them: an expert's is normal, with variance 1.
    fn margins(&self, layer: usize, favoured: &[bool]) -> Vec<f32> {
        let mut rng = self.rng("calibration", layer as u64);
        let spread = (self.grid.len() as f32).sqrt().recip();
        let experts: Vec<_> =
            self.experts_in(layer).map(|e| (favoured[e as usize], self.score_columns(PartId(e)))).collect();
        let mut margins = Vec::new();
        for _ in 0..CALIBRATION_TOKENS.div_ceil(self.expert_layers()) {
            let scores: Vec<f32> =
                (0..self.gate_width(layer)).map(|_| spread * rng.sample::<f32, _>(StandardNormal)).collect();
            // The best of the plain and of the favoured, each in falling order.
            let mut best = [vec![f32::NEG_INFINITY; self.top_k], vec![f32::NEG_INFINITY; self.top_k]];
            for (favoured, columns) in &experts {
                let (best, score) =
                    (&mut best[usize::from(*favoured)], columns.iter().map(|&at| scores[at]).sum());
                if score > best[self.top_k - 1] {
                    best.pop();
                    best.insert(best.partition_point(|&better| better > score), score);
                }
            }
            // The best favoured expert need only beat the k-th of the others, the second best the (k-1)-th, and so
            // on.
            margins.extend(best[0].iter().rev().zip(&best[1]).map(|(plain, favoured)| plain - favoured));
        }
        margins
    }
}
