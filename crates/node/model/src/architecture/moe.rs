//! One mixture-of-experts layer: top-k routing, and the combination of the experts' outputs.
//!
//! A token's output is the sum of its experts' outputs, weighted by their gate scores. Biases affect which experts are
//! chosen but not their weights, and the weights are normalized over those that answered.

use std::collections::BTreeMap;

use hivemesh_ids::PartId;

use crate::defences::clipping::{clip, penalty_share, usual_output};
use crate::kernels::matrix::{add_scaled, dot, root_mean_square};
use crate::kernels::simd::{sigmoid, softplus};
use crate::{ModelSpec, Routes};

/// The rows that one expert is asked to compute.
#[derive(Clone, Debug, PartialEq)]
pub struct ExpertRows {
    pub part: PartId,
    /// Whole rows of `expert_width`.
    pub rows: Vec<f32>,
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
    /// `[tokens, gate_width]`
    scores: Vec<f32>,
    calls: Vec<ExpertCall>,
    /// `[tokens, width]`
    mixed: Vec<f32>,
}

struct ExpertCall {
    /// The scores that add up to this expert's.
    columns: Vec<usize>,
    /// For each row, its token, and the weight of the reply in that token's output.
    rows: Vec<(usize, f32)>,
    reply: Option<Vec<f32>>,
    /// What the host answered, if that was too large to use. Any `reply` was then computed from the save.
    left_out: Option<Vec<f32>>,
    /// The size of the gradient that was sent for the reply.
    sent_norm: f32,
}

/// An expert's score, from its `columns` of the gate's. `scores` begins with a token's.
fn expert_score(columns: &[usize], scores: &[f32]) -> f32 {
    columns.iter().map(|&column| scores[column]).sum()
}

impl MoeLayer {
    /// Chooses the experts for each row of `x`, and gathers each expert's rows.
    pub fn route(
        spec: &ModelSpec,
        routes: &Routes,
        layer: usize,
        x: &[f32],
        scores: Vec<f32>,
    ) -> (Self, Vec<ExpertRows>) {
        let (width, gate_width) = (spec.expert_width, spec.gate_width(layer));
        let mut chosen = BTreeMap::<PartId, Vec<(usize, f32)>>::new();
        for (token, scores) in scores.chunks(gate_width).enumerate() {
            routes
                .top_k(layer, scores)
                .into_iter()
                .for_each(|part| chosen.entry(part).or_default().push((token, 0.0)));
        }
        let call = |(part, rows): (PartId, Vec<(usize, f32)>)| {
            let gathered =
                rows.iter().map(|&(token, _)| &x[token * width..][..width]).collect::<Vec<_>>().concat();
            (
                ExpertCall {
                    columns: spec.score_columns(part),
                    rows,
                    reply: None,
                    left_out: None,
                    sent_norm: 0.0,
                },
                ExpertRows { part, rows: gathered },
            )
        };
        let (calls, visits) = chosen.into_iter().map(call).unzip();
        let weighting = spec
            .nemotron_h()
            .map_or(Weighting::Softmax, |description| Weighting::Sigmoid { sum: description.routed_scale });
        (Self { weighting, width, gate_width, scores, calls, mixed: vec![0.0; x.len()] }, visits)
    }

    /// Takes one reply for each visit, and makes the layer's output. A reply of the wrong size
    /// counts as missing, and a token that got none has an output of zero.
    pub fn mix(&mut self, replies: &mut impl Iterator<Item = Option<Vec<f32>>>) {
        let width = self.width;
        for call in &mut self.calls {
            call.reply = replies.next().flatten().filter(|reply| reply.len() == call.rows.len() * width);
        }
        self.weigh_answers();
        for call in &self.calls {
            for (&(token, weight), reply) in
                call.rows.iter().zip(call.reply.iter().flat_map(|reply| reply.chunks(width)))
            {
                add_scaled(&mut self.mixed[token * width..][..width], weight, reply);
            }
        }
    }

    /// Takes, for each visit, the reply that was kept from `mix` for its size, if any.
    pub fn shrink(&mut self, left_out: &mut impl Iterator<Item = Option<Vec<f32>>>) {
        for call in &mut self.calls {
            call.left_out =
                left_out.next().flatten().filter(|reply| reply.len() == call.rows.len() * self.width);
        }
    }

    /// `[tokens, width]`
    pub fn mixed(&self) -> &[f32] {
        &self.mixed
    }

    /// Normalizes each token's weights over the experts that answered it.
    fn weigh_answers(&mut self) {
        let mut log_sum_exps = vec![f32::NEG_INFINITY; self.scores.len() / self.gate_width];
        for call in self.calls.iter_mut().filter(|call| call.reply.is_some()) {
            for (token, weight) in &mut call.rows {
                *weight = self
                    .weighting
                    .log_weight(expert_score(&call.columns, &self.scores[*token * self.gate_width..]))
                    .0;
                let total = &mut log_sum_exps[*token];
                *total = total.max(*weight) + (-(*total - *weight).abs()).exp().ln_1p();
            }
        }
        for call in self.calls.iter_mut().filter(|call| call.reply.is_some()) {
            for (token, weight) in &mut call.rows {
                *weight = self.weighting.sum() * (*weight - log_sum_exps[*token]).exp();
            }
        }
    }

    /// For each visit that was answered, the gradient of its reply, with the penalty on one that is too large. That
    /// goes by what the host answered, and brings an honest expert back within the filter.
    pub fn reply_gradients(&mut self, d_mixed: &[f32], penalizes: bool) -> Vec<Option<Vec<f32>>> {
        let (width, usual) = (self.width, root_mean_square(d_mixed));
        let size =
            |call: &ExpertCall| Some(root_mean_square(call.left_out.as_ref().or(call.reply.as_ref())?));
        let sizes: Vec<Option<f32>> = self.calls.iter().map(size).collect();
        let quartile = usual_output(sizes.iter().flatten().copied()).filter(|_| penalizes);
        let gradient = |(call, size): (&mut ExpertCall, Option<f32>)| {
            let (reply, size) = (call.left_out.as_ref().or(call.reply.as_ref())?, size?);
            let mut dy = Vec::with_capacity(reply.len());
            // Without a reply the weights are zero.
            for &(token, weight) in &call.rows {
                dy.extend(d_mixed[token * width..][..width].iter().map(|value| weight * value));
            }
            let share = quartile.map_or(0.0, |quartile| penalty_share(size / quartile));
            if share > 0.0 {
                add_scaled(&mut dy, share * usual / size, reply);
            }
            call.sent_norm = dot(&dy, &dy).sqrt();
            (call.reply.is_some() || share > 0.0).then_some(dy)
        };
        self.calls.iter_mut().zip(sizes).map(gradient).collect()
    }

    /// The gradient of the gate's scores.
    pub fn score_gradient(&self, d_mixed: &[f32]) -> Vec<f32> {
        let mut d_scores = vec![0.0; self.scores.len()];
        for call in &self.calls {
            let replies = call.reply.iter().flat_map(|reply| reply.chunks(self.width));
            for (&(token, weight), reply) in call.rows.iter().zip(replies) {
                let row = token * self.width..(token + 1) * self.width;
                let mean = dot(&d_mixed[row.clone()], &self.mixed[row.clone()]) / self.weighting.sum();
                let (_, slope) = self
                    .weighting
                    .log_weight(expert_score(&call.columns, &self.scores[token * self.gate_width..]));
                let advantage = slope * (dot(&d_mixed[row], reply) - mean);
                call.columns
                    .iter()
                    .for_each(|column| d_scores[token * self.gate_width + column] += weight * advantage);
            }
        }
        d_scores
    }

    /// Takes one input gradient for each visit, and returns the gradient of `x`. A host whose answer was left out is not
    /// believed about this either.
    pub fn input_gradient(&self, returned: &mut impl Iterator<Item = Option<Vec<f32>>>) -> Vec<f32> {
        let fits = |call: &ExpertCall, rows: &Vec<f32>| {
            call.left_out.is_none() && call.reply.as_ref().is_some_and(|reply| rows.len() == reply.len())
        };
        let mut returned: Vec<_> =
            self.calls.iter().map(|call| returned.next().flatten().filter(|rows| fits(call, rows))).collect();
        // Tokens' gradients differ far more than experts do, so each is measured against what was sent for it.
        clip(self.calls.iter().zip(&mut returned).filter_map(|(call, rows)| {
            rows.as_mut()
                .map(|rows| (dot(rows, rows).sqrt() / call.sent_norm.max(f32::MIN_POSITIVE.sqrt()), rows))
        }));

        let mut dx = vec![0.0; self.mixed.len()];
        for (call, rows) in self.calls.iter().zip(&returned) {
            for (&(token, _), row) in
                call.rows.iter().zip(rows.iter().flat_map(|rows| rows.chunks(self.width)))
            {
                add_scaled(&mut dx[token * self.width..][..self.width], 1.0, row);
            }
        }
        dx
    }
}
