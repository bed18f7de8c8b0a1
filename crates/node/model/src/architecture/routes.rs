//! Top-k routing among the experts that are reachable, by a search over the grid's prefixes.
//!
//! The `hivemesh` architecture takes what a beam search finds (Ryabinin and Gusev, 2020). Stock programs score every expert
//! of a `nemotron_h`, so its search must be exact, and is by branch and bound.

use std::sync::Arc;

use hivemesh_ids::PartId;

use crate::architecture::balance::{BIAS_MAX, bounded_bias};
use crate::kernels::simd::sigmoid;
use crate::{Groups, ModelSpec};

/// Prefixes that the gate's search keeps at each axis, for each expert that it is to choose.
const BEAM_PER_CHOICE: usize = 4;

/// `nemotron_h` adds an expert's bias to the sigmoid of its score. This factor on the bias is about the sigmoid's slope at
/// the scores that get chosen, so that a bias moves the load alike in both architectures. It makes the largest bias 1.
pub const SIGMOID_BIAS_SCALE: f32 = 0.125;

const ABSENT: f32 = f32::NEG_INFINITY;

/// Stands for the second best expert of a group in which only one is present. No biased sigmoid is lower.
const MISSING_SECOND: f32 = -BIAS_MAX * SIGMOID_BIAS_SCALE;

/// The experts that can be called, as a tree of their prefixes. Making one calibrates the skew, so
/// keep it and `set` what changes; a clone is cheap.
#[derive(Clone, Debug)]
pub struct Routes {
    layers: Vec<LayerTree>,
    skew: Arc<[f32]>,
    top_k: usize,
    ranks_by_sigmoid: bool,
    groups: Option<Groups>,
}

#[derive(Clone, Debug)]
struct LayerTree {
    first_expert: u32,
    levels: Vec<Level>,
}

/// All the prefixes of one length.
#[derive(Clone, Debug)]
struct Level {
    side: usize,
    /// The highest bias under each prefix, or `ABSENT` if no expert is there. It lets the search find an expert with
    /// a high bias under a prefix that scores low.
    best_bias: Vec<f32>,
}

#[derive(Clone, Copy)]
struct Candidate {
    prefix: usize,
    score: f32,
    /// The score with the best bias under the prefix.
    biased_score: f32,
}

impl Routes {
    /// No expert is present.
    pub fn empty(spec: &ModelSpec) -> Self {
        let tree = |layer| {
            let mut prefixes = 1;
            let level = |side| {
                prefixes *= side;
                Level { side, best_bias: vec![ABSENT; prefixes] }
            };
            LayerTree {
                first_expert: spec.experts_in(layer).start,
                levels: spec.sides(layer).map(level).collect(),
            }
        };
        Self {
            layers: (0..spec.expert_layers()).map(tree).collect(),
            skew: spec.skew_biases().into(),
            top_k: spec.top_k,
            ranks_by_sigmoid: spec.nemotron_h().is_some(),
            groups: spec.groups(),
        }
    }

    /// Every expert is present, with no bias of its own.
    pub fn full(spec: &ModelSpec) -> Self {
        let mut routes = Self::empty(spec);
        (0..spec.experts()).for_each(|expert| routes.set(PartId(expert), Some(0.0)));
        routes
    }

    /// Makes an expert present with the bias that its host published, or absent. The skew is added here. The bias is
    /// clamped, and a part that isn't an expert is ignored.
    pub fn set(&mut self, expert: PartId, bias: Option<f32>) {
        let Some(skew) = self.skew.get(expert.0 as usize) else { return };
        let mut best = bias.map_or(ABSENT, |bias| bounded_bias(bias) + skew);
        let layer = self.layers.partition_point(|tree| tree.first_expert <= expert.0) - 1;
        let tree = &mut self.layers[layer];
        let mut prefix = (expert.0 - tree.first_expert) as usize;
        for level in tree.levels.iter_mut().rev() {
            level.best_bias[prefix] = best;
            prefix /= level.side;
            best =
                level.best_bias[prefix * level.side..][..level.side].iter().copied().fold(ABSENT, f32::max);
        }
    }

    pub fn has(&self, layer: usize, expert: PartId) -> bool {
        let tree = &self.layers[layer];
        let bias = expert
            .0
            .checked_sub(tree.first_expert)
            .and_then(|leaf| tree.levels.last()?.best_bias.get(leaf as usize));
        bias.is_some_and(|&bias| bias != ABSENT)
    }

    /// One token's `top_k` experts, best first, or all that are present in its groups if there are fewer.
    /// `scores` has the layer's [`gate_width`](ModelSpec::gate_width).
    pub fn top_k(&self, layer: usize, scores: &[f32]) -> Vec<PartId> {
        match self.ranks_by_sigmoid {
            true => self.layers[layer].exact_search(scores, self.top_k, self.groups),
            false => self.beam_search(layer, scores, self.top_k, BEAM_PER_CHOICE * self.top_k),
        }
    }

    /// The best `count` experts, found by keeping `beam_width` prefixes at each axis.
    pub fn beam_search(
        &self,
        layer: usize,
        mut scores: &[f32],
        count: usize,
        beam_width: usize,
    ) -> Vec<PartId> {
        let tree = &self.layers[layer];
        let mut beam = vec![Candidate { prefix: 0, score: 0.0, biased_score: 0.0 }];
        for level in &tree.levels {
            let axis_scores;
            (axis_scores, scores) = scores.split_at(level.side);
            let keep = if scores.is_empty() { count } else { beam_width.max(count) };
            beam = level.extend(&beam, axis_scores, keep);
        }
        beam.iter().map(|found| PartId(tree.first_expert + found.prefix as u32)).collect()
    }
}

impl Level {
    /// The `keep` best children of the beam that have an expert under them, best first.
    fn extend(&self, beam: &[Candidate], scores: &[f32], keep: usize) -> Vec<Candidate> {
        let mut best = Best::new(keep);
        for parent in beam {
            let first = parent.prefix * self.side;
            for (index, (score, bias)) in scores.iter().zip(&self.best_bias[first..]).enumerate() {
                let score = parent.score + score;
                best.offer(Candidate { prefix: first + index, score, biased_score: score + bias });
            }
        }
        best.kept
    }
}

impl LayerTree {
    /// The `count` experts with the highest `sigmoid(score) + bias · SIGMOID_BIAS_SCALE`, best first. With `groups`, the search
    /// is for the best of those, and the experts are chosen among theirs.
    fn exact_search(&self, scores: &[f32], count: usize, groups: Option<Groups>) -> Vec<PartId> {
        let mut ranked = Vec::with_capacity(scores.len());
        for level in &self.levels {
            let start = ranked.len();
            ranked.extend(scores[start..][..level.side].iter().copied().zip(0..));
            ranked[start..].sort_unstable_by(|one: &(f32, usize), other| other.0.total_cmp(&one.0));
        }
        let mut best = Best::new(count);
        if let (Some(Groups { size, per_token }), Some(level)) = (groups, self.levels.last()) {
            let axis = GroupedAxis { level, scores: &scores[ranked.len() - level.side..], size };
            let mut best_groups = Best::new(per_token);
            descend(&self.levels, &ranked, (0, 0.0), Some(&axis), &mut best_groups);
            let experts = best_groups.kept.iter().flat_map(|group| axis.experts(group.prefix, group.score));
            experts.for_each(|expert| best.offer(expert));
        } else {
            descend(&self.levels, &ranked, (0, 0.0), None, &mut best);
        }
        best.kept.iter().map(|found| PartId(self.first_expert + found.prefix as u32)).collect()
    }
}

/// Searches under a prefix that has this score so far. `ranked` has the scores and indices of each axis that is left,
/// from the highest down. A child is passed over if it falls short even with the best scores and the best bias under it.
fn descend(
    levels: &[Level],
    ranked: &[(f32, usize)],
    (prefix, score): (usize, f32),
    grouped: Option<&GroupedAxis>,
    best: &mut Best,
) {
    let Some((level, below)) = levels.split_first() else { return };
    if let (Some(axis), []) = (grouped, below) {
        return axis.groups(prefix, score).for_each(|group| best.offer(group));
    }
    let (children, later) = ranked.split_at(level.side);
    let (most_to_come, _) =
        below.iter().fold((0.0, 0), |(sum, start), level| (sum + later[start].0, start + level.side));
    // The last sigmoid bounds all that follow it, which spares computing most of them.
    let mut share = 1.0;
    for &(own, index) in children {
        let (prefix, score) = (prefix * level.side + index, score + own);
        let bias = SIGMOID_BIAS_SCALE * level.best_bias[prefix];
        if share + bias > best.threshold {
            share = sigmoid(score + most_to_come);
            if below.is_empty() {
                best.offer(Candidate { prefix, score, biased_score: share + bias });
            } else if share + bias > best.threshold {
                descend(below, later, (prefix, score), grouped, best);
            }
        }
    }
}

/// The grid's last axis, with one token's scores for it, where it is cut into groups of `size`.
struct GroupedAxis<'a> {
    level: &'a Level,
    scores: &'a [f32],
    size: usize,
}

impl GroupedAxis<'_> {
    /// Those under a prefix that has this score. Stock programs rank a group by the sum of its two best experts. Their mean
    /// ranks alike, and keeps within the search's bound for one expert.
    fn groups(&self, prefix: usize, score: f32) -> impl Iterator<Item = Candidate> {
        let count = self.level.side / self.size;
        (prefix * count..(prefix + 1) * count).map(move |group| {
            let (mut first, mut second) = (ABSENT, ABSENT);
            for Candidate { biased_score, .. } in self.experts(group, score) {
                (first, second) = (first.max(biased_score), second.max(first.min(biased_score)));
            }
            let second = if second == ABSENT { MISSING_SECOND } else { second };
            Candidate { prefix: group, score, biased_score: (first + second) / 2.0 }
        })
    }

    fn experts(&self, group: usize, prefix_score: f32) -> impl Iterator<Item = Candidate> {
        let first = group * self.size;
        (first..first + self.size).zip(&self.scores[first % self.level.side..]).map(move |(prefix, own)| {
            let (score, bias) = (prefix_score + own, SIGMOID_BIAS_SCALE * self.level.best_bias[prefix]);
            Candidate { prefix, score, biased_score: sigmoid(score) + bias }
        })
    }
}

/// The best few candidates so far, best first.
struct Best {
    count: usize,
    kept: Vec<Candidate>,
    /// What another must beat.
    threshold: f32,
}

impl Best {
    fn new(count: usize) -> Self {
        Self { count, kept: Vec::with_capacity(count + 1), threshold: ABSENT }
    }

    #[inline]
    fn offer(&mut self, candidate: Candidate) {
        if candidate.biased_score > self.threshold {
            let place = self.kept.partition_point(|better| better.biased_score >= candidate.biased_score);
            self.kept.insert(place, candidate);
            self.kept.truncate(self.count);
            let last = self.kept.last().filter(|_| self.kept.len() == self.count);
            self.threshold = last.map_or(ABSENT, |last| last.biased_score);
        }
    }
}
