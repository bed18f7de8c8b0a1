//! One mixture-of-experts layer: top-k routing, and the combination of the experts' outputs.
//!
//! A token's output is the sum of its experts' outputs, weighted by their gate scores. Biases affect which experts are
//! chosen but not their weights, and the weights are normalized over those that answered. Experts answer a
//! [`Visit`] with a sum, so each row carries their shares of it, and the layer keeps the weight of the whole.

use std::collections::BTreeMap;

use hivemesh_ids::{PartId, PeerId};

use crate::defences::clipping::{MEAN_RATIO_MAX, clip, penalty_share, usual_output};
use crate::kernels::matrix::{add_scaled, dot, root_mean_square};
use crate::kernels::simd::{sigmoid, softplus};
use crate::{Mix, ModelSpec, Routes, Visit};

/// The rows that one expert is asked to compute.
#[derive(Clone, Debug, PartialEq)]
pub struct ExpertRows {
    pub part: PartId,
    /// Whole rows of `expert_width`.
    pub rows: Vec<f32>,
}

/// How rows are gathered into visits. An expert is in only one of a round's, since its host takes each call for separate
/// evidence of which way its trainer pushes.
#[derive(Clone, Copy)]
pub struct Gathering<'a> {
    /// Neighbours share visits if this gives them the same number, as for their host. One that has none is called alone.
    pub host_of: &'a dyn Fn(PartId) -> Option<u32>,
}

impl Gathering<'_> {
    /// One visit for each expert.
    pub const ALONE: Self = Self { host_of: &|_| None };
}

/// How a token's experts are weighted.
#[derive(Clone, Copy)]
enum Weighting {
    Softmax,
    /// By the sigmoids of their scores, scaled to this sum.
    Sigmoid {
        sum: f32,
    },
}

impl Weighting {
    fn sum(self) -> f32 {
        match self {
            Self::Softmax => 1.0,
            Self::Sigmoid { sum } => sum,
        }
    }

    /// The logarithm of a weight before it is normalized, and its derivative by the score.
    fn log_weight(self, score: f32) -> (f32, f32) {
        match self {
            Self::Softmax => (score, 1.0),
            Self::Sigmoid { .. } => (-softplus(-score), sigmoid(-score)),
        }
    }
}

pub(crate) struct MoeLayer {
    weighting: Weighting,
    width: usize,
    gate_width: usize,
    /// For each expert that was chosen, the gate's scores that add up to its own.
    columns: BTreeMap<PartId, Vec<usize>>,
    visits: Vec<LayerVisit>,
    /// `[tokens, width]`
    mixed: Vec<f32>,
}

struct LayerVisit {
    /// Row by row.
    chosen: Vec<Chosen>,
    experts: usize,
    host: Option<PeerId>,
    reply: Option<Vec<f32>>,
    /// What the host answered, if that was too large to use. Any `reply` was then computed from the save.
    left_out: Option<Vec<f32>>,
    /// The size of the gradient that was sent for the reply, and whether a penalty was in it.
    sent_norm: f32,
    is_penalized: bool,
    /// What the host said of each of `chosen`, going backward.
    dots: Option<Vec<f32>>,
}

/// One of a token's experts.
#[derive(Clone, Copy)]
struct Chosen {
    token: usize,
    part: PartId,
    log_weight: f32,
    slope: f32,
    /// Of its visit's sum.
    share: f32,
    /// In the token's output. It is zero without a reply.
    weight: f32,
}

fn by_row(chosen: &[Chosen]) -> impl Iterator<Item = &[Chosen]> + Clone {
    chosen.chunk_by(|one, next| one.token == next.token)
}

/// The weight of a row's sum in its token's output.
fn sum_weight(row: &[Chosen]) -> f32 {
    row.iter().map(|chosen| chosen.weight * chosen.share).sum()
}

impl LayerVisit {
    fn new(mut chosen: Vec<Chosen>, x: &[f32], width: usize) -> (Self, Visit) {
        let part = chosen.iter().map(|chosen| chosen.part).min().expect("a visit has a row");
        let mix = Mix::new(by_row(&chosen).map(|row| {
            let largest = row.iter().map(|chosen| chosen.log_weight).fold(f32::NEG_INFINITY, f32::max);
            row.iter().map(move |chosen| (chosen.part.0 - part.0, (chosen.log_weight - largest).exp()))
        }));
        let rows = Vec::from_iter(by_row(&chosen).map(|row| &x[row[0].token * width..][..width]));
        chosen.iter_mut().zip(mix.choices(rows.len())).for_each(|(own, choice)| own.share = choice.share);
        let own = Self {
            chosen,
            experts: mix.experts(part).count(),
            host: None,
            reply: None,
            left_out: None,
            sent_norm: 0.0,
            is_penalized: false,
            dots: None,
        };
        (own, Visit { part, mix, rows: rows.concat() })
    }

    fn fits(&self, rows: &[f32], width: usize) -> bool {
        rows.len() == by_row(&self.chosen).count() * width
    }

    /// The rows that were answered, each with its sum.
    fn sums(&self, width: usize) -> impl Iterator<Item = (&[Chosen], &[f32])> {
        by_row(&self.chosen).zip(self.reply.iter().flat_map(move |reply| reply.chunks(width)))
    }
}

impl MoeLayer {
    /// Chooses the experts for each row of `x`, and gathers the rows into visits.
    pub fn route(
        spec: &ModelSpec,
        routes: &Routes,
        Gathering { host_of }: Gathering,
        layer: usize,
        x: &[f32],
        scores: &[f32],
    ) -> (Self, Vec<Visit>) {
        let (width, gate_width) = (spec.expert_width, spec.gate_width(layer));
        let weighting = spec
            .nemotron_h()
            .map_or(Weighting::Softmax, |description| Weighting::Sigmoid { sum: description.routed_scale });
        let (mut columns, mut gathered) = (BTreeMap::new(), BTreeMap::<_, Vec<Chosen>>::new());
        for (token, scores) in scores.chunks(gate_width).enumerate() {
            let mut parts = routes.top_k(layer, scores);
            parts.sort_unstable();
            for part in parts {
                let columns = columns.entry(part).or_insert_with(|| spec.score_columns(part));
                let (log_weight, slope) = weighting.log_weight(columns.iter().map(|&at| scores[at]).sum());
                let host = host_of(part);
                let first = if host.is_some() { spec.neighbours(part).start } else { part.0 };
                let chosen = Chosen { token, part, log_weight, slope, share: 1.0, weight: 0.0 };
                gathered.entry((first, host)).or_default().push(chosen);
            }
        }
        let (visits, asked) = gathered.into_values().map(|chosen| LayerVisit::new(chosen, x, width)).unzip();
        (Self { weighting, width, gate_width, columns, visits, mixed: vec![0.0; x.len()] }, asked)
    }

    /// Takes one reply for each visit, and makes the layer's output. A reply of the wrong size
    /// counts as missing, and a token that got none has an output of zero.
    pub fn mix(&mut self, replies: &mut impl Iterator<Item = Option<Vec<f32>>>) {
        let width = self.width;
        for visit in &mut self.visits {
            visit.reply = replies.next().flatten().filter(|reply| visit.fits(reply, width));
        }
        self.weigh_answers();
        for (row, sum) in self.visits.iter().flat_map(|visit| visit.sums(width)) {
            add_scaled(&mut self.mixed[row[0].token * width..][..width], sum_weight(row), sum);
        }
    }

    /// Takes, for each visit, the reply that was kept from `mix` for its size, if any.
    pub fn shrink(&mut self, left_out: &mut impl Iterator<Item = Option<Vec<f32>>>) {
        for visit in &mut self.visits {
            visit.left_out = left_out.next().flatten().filter(|reply| visit.fits(reply, self.width));
        }
    }

    /// Takes the host that answered each visit.
    pub fn set_hosts(&mut self, hosts: &mut impl Iterator<Item = Option<PeerId>>) {
        self.visits.iter_mut().for_each(|visit| visit.host = hosts.next().flatten());
    }

    /// `[tokens, width]`
    pub fn mixed(&self) -> &[f32] {
        &self.mixed
    }

    /// Normalizes each token's weights over the experts that answered it.
    fn weigh_answers(&mut self) {
        let mut log_sum_exps = vec![f32::NEG_INFINITY; self.mixed.len() / self.width];
        let answered = self.visits.iter_mut().filter(|visit| visit.reply.is_some());
        let answered = Vec::from_iter(answered.flat_map(|visit| &mut visit.chosen));
        for Chosen { token, log_weight, .. } in &answered {
            let total = &mut log_sum_exps[*token];
            *total = total.max(*log_weight) + (-(*total - *log_weight).abs()).exp().ln_1p();
        }
        for chosen in answered {
            chosen.weight = self.weighting.sum() * (chosen.log_weight - log_sum_exps[chosen.token]).exp();
        }
    }

    /// For each visit that was answered, the gradient of its reply, with the penalty on one that is too large. That
    /// goes by what the host answered, and brings an honest expert back within the filter.
    pub fn reply_gradients(&mut self, d_mixed: &[f32], penalizes: bool) -> Vec<Option<Vec<f32>>> {
        let (width, usual) = (self.width, root_mean_square(d_mixed));
        let size =
            |visit: &LayerVisit| Some(root_mean_square(visit.left_out.as_ref().or(visit.reply.as_ref())?));
        let sizes: Vec<Option<f32>> = self.visits.iter().map(size).collect();
        let by_expert = self.visits.iter().zip(&sizes).flat_map(|(visit, &size)| {
            std::iter::repeat_n(size.map(|size| (size, visit.host)), visit.experts)
        });
        let quartile = usual_output(by_expert.flatten()).filter(|_| penalizes);
        let gradient = |(visit, size): (&mut LayerVisit, Option<f32>)| {
            let (reply, size) = (visit.left_out.as_ref().or(visit.reply.as_ref())?, size?);
            let mut dy = Vec::with_capacity(reply.len());
            for row in by_row(&visit.chosen) {
                let weight = sum_weight(row);
                dy.extend(d_mixed[row[0].token * width..][..width].iter().map(|value| weight * value));
            }
            let share = quartile.map_or(0.0, |quartile| penalty_share(size / quartile));
            if share > 0.0 {
                add_scaled(&mut dy, share * usual / size, reply);
            }
            (visit.sent_norm, visit.is_penalized) = (dot(&dy, &dy).sqrt(), share > 0.0);
            (visit.reply.is_some() || share > 0.0).then_some(dy)
        };
        self.visits.iter_mut().zip(sizes).map(gradient).collect()
    }

    /// Takes each visit's dots. Those of a gradient that had a penalty in it are not the loss's.
    pub fn set_dots(&mut self, dots: &mut impl Iterator<Item = Option<Vec<f32>>>) {
        for visit in &mut self.visits {
            visit.dots =
                dots.next().flatten().filter(|dots| dots.len() == visit.chosen.len() && !visit.is_penalized);
        }
    }

    /// The gradient of the gate's scores.
    pub fn score_gradient(&self, d_mixed: &[f32]) -> Vec<f32> {
        let (width, gate_width) = (self.width, self.gate_width);
        let means = d_mixed.chunks(width).zip(self.mixed.chunks(width));
        let means = Vec::from_iter(means.map(|(d_mixed, mixed)| dot(d_mixed, mixed) / self.weighting.sum()));
        let (mut d_scores, mut gains) = (vec![0.0; means.len() * gate_width], Vec::new());
        for visit in &self.visits {
            let mut dots = visit.dots.as_deref().unwrap_or_default();
            for (row, sum) in visit.sums(width) {
                let token = row[0].token;
                let dots = dots.split_off(..row.len()).unwrap_or_default();
                find_gains(row, &d_mixed[token * width..][..width], sum, dots, &mut gains);
                for (chosen, gain) in row.iter().zip(&gains) {
                    let d_score = chosen.weight * (chosen.slope * (gain - means[token]));
                    self.columns[&chosen.part]
                        .iter()
                        .for_each(|at| d_scores[token * gate_width + at] += d_score);
                }
            }
        }
        d_scores
    }

    /// Takes one input gradient for each visit, and returns the gradient of `x`. A host whose answer was left out is not
    /// believed about this either.
    pub fn input_gradient(&self, returned: &mut impl Iterator<Item = Option<Vec<f32>>>) -> Vec<f32> {
        let fits = |visit: &LayerVisit, rows: &Vec<f32>| {
            visit.left_out.is_none() && visit.reply.as_ref().is_some_and(|reply| rows.len() == reply.len())
        };
        let mut returned: Vec<_> = self
            .visits
            .iter()
            .map(|visit| returned.next().flatten().filter(|rows| fits(visit, rows)))
            .collect();
        // Tokens' gradients differ far more than experts do, so each is measured against what was sent for it.
        clip(self.visits.iter().zip(&mut returned).filter_map(|(visit, rows)| {
            rows.as_mut().map(|rows| {
                let size = dot(rows, rows).sqrt() / visit.sent_norm.max(f32::MIN_POSITIVE.sqrt());
                ((size, visit.host), visit.experts, rows)
            })
        }));

        let mut dx = vec![0.0; self.mixed.len()];
        for (visit, rows) in self.visits.iter().zip(&returned) {
            for (row, own) in by_row(&visit.chosen).zip(rows.iter().flat_map(|rows| rows.chunks(self.width)))
            {
                add_scaled(&mut dx[row[0].token * self.width..][..self.width], 1.0, own);
            }
        }
        dx
    }
}

/// For each of a row's experts, the dot product of its output and the token's gradient. A sum hides those, so they come from
/// the host's `dots`, which are bounded and then shifted to agree with the sum. Without any, all get the same, and the gate
/// learns only which group to choose.
fn find_gains(row: &[Chosen], d_mixed: &[f32], sum: &[f32], dots: &[f32], gains: &mut Vec<f32>) {
    gains.clear();
    let of_sum = dot(d_mixed, sum);
    if row.len() == 1 {
        return gains.push(of_sum);
    }
    let bound = MEAN_RATIO_MAX * (dot(d_mixed, d_mixed) * dot(sum, sum)).sqrt();
    let weight = sum_weight(row).max(f32::MIN_POSITIVE);
    gains.extend(dots.iter().map(|dot| (dot / weight).max(-bound).min(bound)));
    gains.resize(row.len(), 0.0);
    let told: f32 = row.iter().zip(&*gains).map(|(chosen, gain)| chosen.share * gain).sum();
    let shift = (of_sum - told) / row.iter().map(|chosen| chosen.share).sum::<f32>();
    gains.iter_mut().for_each(|gain| *gain += shift);
}
