//! One batch's way through the model and back, in stages that end wherever experts are needed.
//!
//! Each stage is an autodiff graph of its own, with its own leaves, so none is shared between threads
//! or outlives a wait that it doesn't need to. Going back, a stage is given the gradients of its
//! outputs as `sum(output * gradient).backward()`.

use std::collections::BTreeMap;
use std::sync::Arc;

use burn::tensor::Tensor;
use burn::tensor::activation::log_softmax;
use hivemesh_ids::PartId;

use crate::layout::Weight;
use crate::mixture::Mixture;
use crate::processor::download;
use crate::transformer::Transformer;
use crate::{Batch, Packed, Routes, Trunk, UnpackError, Visit};

/// A training step in progress. Call, in this order:
///
/// 1. `dispatch` and `combine`, once for each round;
/// 2. `loss`;
/// 3. `output_gradients` and `absorb`, once for each round, last round first.
///
/// Any other order panics. Each `dispatch`, and `loss`, begins a stage, and only then reads that stage's
/// shards. `loss`, and each `absorb`, ends one, whose gradients can then be taken. All gradients are sums
/// over the batch's tokens.
pub struct Pass {
    trunk: Trunk,
    batch: Batch,
    learning: bool,
    /// The rounds that have gone forward and not yet come back.
    rounds: Vec<Round>,
    /// The last of them's mixed outputs on the way forward, and their gradients on the way back.
    mixed: Vec<Vec<f32>>,
    /// The gradient of the residual stream at the end of the last of them.
    d_residual: Option<Tensor<2>>,
    gradients: BTreeMap<Weight, Vec<f32>>,
}

/// Where a stage's graph begins.
struct Leaves {
    matrices: BTreeMap<Weight, Tensor<2>>,
    /// The residual stream and the mixed outputs of the round before, if there was one.
    residual: Option<Tensor<2>>,
    mixed: Vec<Tensor<2>>,
}

struct Round {
    leaves: Leaves,
    residual: Tensor<2>,
    layers: Vec<Layer>,
}

struct Layer {
    x: Tensor<2>,
    scores: Tensor<2>,
    mixture: Mixture,
}

impl Pass {
    /// Costs nothing yet. Shards that the trunk loads later don't reach this pass.
    pub fn begin(trunk: &Trunk, batch: Batch) -> Self {
        Self { learning: true, ..Self::forward_only(trunk, batch) }
    }

    pub(crate) fn forward_only(trunk: &Trunk, batch: Batch) -> Self {
        let (rounds, mixed, gradients) = Default::default();
        Self { trunk: trunk.clone(), batch, learning: false, rounds, mixed, d_residual: None, gradients }
    }

    /// Takes in newer weights for a stage that has not begun.
    pub fn load_shard(&mut self, part: PartId, weights: Arc<Packed>) -> Result<(), UnpackError> {
        self.trunk.load_shard(part, weights)
    }

    /// Runs the next round's layers, and returns what to ask of the experts: one visit for each, in order.
    pub fn dispatch(&mut self, routes: &Routes) -> Vec<Visit> {
        let (leaves, mut residual) = self.resume();
        let (spec, transformer) = (&self.trunk.spec, self.transformer(&leaves));
        let (mut layers, mut visits) = (Vec::new(), Vec::new());
        for layer in spec.layers_in(self.rounds.len()) {
            residual = residual.clone() + transformer.attend(layer, residual);
            let (x, scores) = transformer.ask(layer, residual.clone());
            let (mixture, asked) =
                Mixture::route(spec, routes, layer, &download(x.clone()), download(scores.clone()));
            layers.push(Layer { x, scores, mixture });
            visits.extend(asked);
        }
        self.rounds.push(Round { leaves, residual, layers });
        visits
    }

    /// Takes the experts' outputs, in the order of the visits. An expert whose output is `None` is
    /// left out, and its tokens' other experts share its weight.
    pub fn combine(&mut self, outputs: Vec<Option<Vec<f32>>>) {
        let mut outputs = outputs.into_iter();
        let round = self.rounds.last_mut().expect("combine follows dispatch");
        self.mixed = round.layers.iter_mut().map(|layer| layer.mixture.mix(&mut outputs)).collect();
        if !self.learning {
            round.layers.clear();
        }
    }

    /// The mean loss, in nats a token.
    pub fn loss(&mut self) -> f32 {
        let (leaves, logits) = self.logits();
        let targets = self.trunk.processor.upload_tokens(self.batch.targets(), self.trunk.spec.vocab, 1);
        let nats = -log_softmax(logits, 1).gather(1, targets).sum();
        let mean = nats.clone().into_scalar::<f32>() / self.batch.tokens() as f32;
        if self.learning {
            self.go_back(leaves, nats);
        }
        mean
    }

    /// What to send back to each expert of the latest round that is left, in the order of its
    /// visits; `None` for those that gave no output.
    pub fn output_gradients(&mut self) -> Vec<Option<Vec<f32>>> {
        let round = self.rounds.last().expect("a round is left to go back through");
        round
            .layers
            .iter()
            .zip(&self.mixed)
            .flat_map(|(layer, d_mixed)| layer.mixture.reply_gradients(d_mixed))
            .collect()
    }

    /// Takes the gradients of those experts' inputs, and goes back through the round. One that is
    /// `None` counts as zero.
    pub fn absorb(&mut self, input_gradients: Vec<Option<Vec<f32>>>) {
        let mut input_gradients = input_gradients.into_iter();
        let round = self.rounds.pop().expect("a round is left to go back through");
        let mut objective = (round.residual * self.d_residual.take().expect("absorb follows loss")).sum();
        for (layer, d_mixed) in round.layers.into_iter().zip(&self.mixed) {
            let dx = self
                .trunk
                .processor
                .upload(layer.mixture.input_gradient(&mut input_gradients), layer.x.dims()[1]);
            let d_scores =
                self.trunk.processor.upload(layer.mixture.score_gradient(d_mixed), layer.scores.dims()[1]);
            objective = objective + (layer.x * dx).sum() + (layer.scores * d_scores).sum();
        }
        self.go_back(round.leaves, objective);
    }

    /// The gradients of the shards whose stages have ended since this was last called, in order. Each is
    /// copied out only when the iterator comes to it.
    pub fn take_gradients(&mut self) -> impl Iterator<Item = (PartId, Vec<f32>)> + Send + use<> {
        let (gradients, blocks) = (std::mem::take(&mut self.gradients), self.trunk.blocks.clone());
        let first = self.trunk.spec.experts();
        (0..blocks.len()).filter_map(move |shard| {
            let block = &blocks[shard];
            let gradient = &gradients.get(&block.weight)?[block.rows.start * block.columns..][..block.len()];
            Some((PartId(first + shard as u32), gradient.to_vec()))
        })
    }

    /// The logits of the token after the batch's last input.
    pub(crate) fn next_logits(&mut self) -> Vec<f32> {
        download(self.logits().1.narrow(0, self.batch.tokens() - 1, 1))
    }

    fn logits(&mut self) -> (Leaves, Tensor<2>) {
        assert_eq!(self.rounds.len(), self.trunk.spec.rounds, "the loss follows the last round");
        let (leaves, residual) = self.resume();
        let logits = self.transformer(&leaves).predict(residual);
        (leaves, logits)
    }

    /// Begins a stage, and returns the residual stream with the last round's replies in it.
    fn resume(&mut self) -> (Leaves, Tensor<2>) {
        let leaf = |tensor: Tensor<2>| match self.learning {
            true => tensor.without_autodiff().autodiff().require_grad(),
            false => tensor,
        };
        let spec = &self.trunk.spec;
        let leaves = Leaves {
            matrices: self
                .trunk
                .matrices(self.rounds.len())
                .into_iter()
                .map(|(weight, matrix)| (weight, leaf(matrix)))
                .collect(),
            residual: self.rounds.last().map(|round| leaf(round.residual.clone())),
            mixed: self
                .mixed
                .drain(..)
                .map(|mixed| leaf(self.trunk.processor.upload(mixed, spec.expert_width)))
                .collect(),
        };
        let transformer = self.transformer(&leaves);
        let residual = match leaves.residual.clone() {
            None => transformer.embed(),
            Some(residual) => {
                let replies = spec.layers_in(self.rounds.len() - 1).zip(&leaves.mixed);
                replies.fold(residual, |sum, (layer, mixed)| sum + transformer.absorb(layer, mixed.clone()))
            }
        };
        (leaves, residual)
    }

    /// Ends a stage: keeps the gradients of its leaves.
    fn go_back(&mut self, leaves: Leaves, objective: Tensor<1>) {
        let mut found = objective.backward();
        let mut gradient = |leaf: &Tensor<2>| leaf.grad_remove(&mut found);
        let used =
            leaves.matrices.iter().filter_map(|(&weight, leaf)| Some((weight, download(gradient(leaf)?))));
        self.gradients.extend(used);
        self.d_residual = leaves.residual.as_ref().and_then(&mut gradient);
        self.mixed = leaves.mixed.iter().filter_map(gradient).map(download).collect();
    }

    fn transformer<'a>(&'a self, leaves: &'a Leaves) -> Transformer<'a> {
        Transformer { trunk: &self.trunk, matrices: &leaves.matrices, batch: &self.batch }
    }
}
