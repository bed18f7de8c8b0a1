//! One batch's forward and backward pass, in stages that end wherever experts are needed.

use std::sync::Arc;

use hivemesh_ids::PartId;

use crate::architecture::moe::MoeLayer;
use crate::architecture::transformer::{Activations, RmsNorm, Transformer};
use crate::{Batch, DequantizeError, ExpertRows, Kernel, Quantized, Routes, Trunk, stand_in};

/// A training step in progress. Call, in this order:
///
/// 1. `dispatch` and `combine`, once for each round;
/// 2. `loss`;
/// 3. `output_gradients` and `backward`, once for each round, last round first.
///
/// Any other order panics. Each `dispatch`, and `loss`, begins a stage, and only then reads that stage's
/// shards. `loss`, and each `backward`, ends one, whose gradients can then be taken. All gradients are sums
/// over the batch's tokens.
pub struct Pass {
    transformer: Transformer,
    requires_grad: bool,
    penalizes: bool,
    /// The layers of each round that has gone forward and not yet come back.
    rounds: Vec<Vec<Layer>>,
    /// The residual stream on the way forward, and its gradient on the way back.
    residual: Vec<f32>,
}

struct Layer {
    index: usize,
    /// `None` in a forward-only pass.
    activations: Option<Activations>,
    moe: MoeLayer,
    /// The gradient of the mixture's output, once the backward pass has come that far.
    d_mixed: Vec<f32>,
}

impl Pass {
    /// Computes nothing yet. Shards that the trunk loads later don't reach this pass.
    pub fn begin(trunk: &Trunk, batch: Batch) -> Self {
        Self { requires_grad: true, ..Self::forward_only(trunk, batch) }
    }

    /// For a pass that ends at `loss`, and so keeps no activations.
    pub fn forward_only(trunk: &Trunk, batch: Batch) -> Self {
        let transformer = Transformer { trunk: trunk.clone(), batch, gradients: Default::default() };
        Self { transformer, requires_grad: false, penalizes: true, rounds: Vec::new(), residual: Vec::new() }
    }

    /// Makes the gradients those of the loss alone, with no penalty on experts' large outputs.
    pub fn without_penalty(self) -> Self {
        Self { penalizes: false, ..self }
    }

    /// Takes in newer weights for a stage that has not begun.
    pub fn load_shard(&mut self, part: PartId, weights: Arc<Quantized>) -> Result<(), DequantizeError> {
        self.transformer.trunk.load_shard(part, weights)
    }

    /// Runs the next round's layers, and returns what to ask of the experts: one visit for each, in order.
    pub fn dispatch(&mut self, routes: &Routes) -> Vec<ExpertRows> {
        self.charge(Kernel::TrunkForward);
        self.begin_stage();
        let (spec, mut layers, mut visits) = (&self.transformer.trunk.spec, Vec::new(), Vec::new());
        for sublayer in spec.sublayers_by_round().swap_remove(self.rounds.len()) {
            let crate::Sublayer::Experts(index) = sublayer else { continue };
            let (x, scores, activations) = self.transformer.layer(index, &mut self.residual);
            let (moe, asked) = MoeLayer::route(spec, routes, index, &x, scores);
            layers.push(Layer {
                index,
                activations: self.requires_grad.then_some(activations),
                moe,
                d_mixed: Vec::new(),
            });
            visits.extend(asked);
        }
        self.rounds.push(layers);
        visits
    }

    /// Takes the experts' outputs, in the order of the visits. An expert whose output is `None` is
    /// left out, and its tokens' other experts share its weight.
    pub fn combine(&mut self, outputs: Vec<Option<Vec<f32>>>) {
        let mut outputs = outputs.into_iter();
        let round = self.rounds.last_mut().expect("combine follows dispatch");
        round.iter_mut().for_each(|layer| layer.moe.mix(&mut outputs));
    }

    /// After `combine`, takes the outputs that were kept from it for their size, in the same order. Their experts get
    /// a gradient that makes them smaller, and the gradients of their inputs are ignored.
    pub fn shrink(&mut self, left_out: Vec<Option<Vec<f32>>>) {
        let mut left_out = left_out.into_iter();
        let round = self.rounds.last_mut().expect("shrink follows combine");
        round.iter_mut().for_each(|layer| layer.moe.shrink(&mut left_out));
    }

    /// The mean loss, in nats a token.
    pub fn loss(&mut self) -> f32 {
        self.charge(Kernel::TrunkLoss);
        let h = self.final_norm(0);
        let mut logits = self.transformer.lm_head(&h);
        let nats = self.transformer.cross_entropy(&mut logits);
        if self.requires_grad {
            self.residual = self.transformer.lm_head_backward(&h, &logits);
            self.end_stage();
        }
        nats / self.transformer.batch.tokens() as f32
    }

    /// What to send back to each expert of the latest round that is left, in the order of its
    /// visits; `None` for those that gave no output.
    pub fn output_gradients(&mut self) -> Vec<Option<Vec<f32>>> {
        let round = self.rounds.last_mut().expect("a round is left to go back through");
        round.iter_mut().flat_map(|layer| layer.moe.reply_gradients(&layer.d_mixed, self.penalizes)).collect()
    }

    /// Takes the gradients of those experts' inputs, and goes back through the round. One that is
    /// `None` counts as zero.
    pub fn backward(&mut self, input_gradients: Vec<Option<Vec<f32>>>) {
        self.charge(Kernel::TrunkBackward);
        let mut input_gradients = input_gradients.into_iter();
        let round = self.rounds.pop().expect("a round is left to go back through");
        let d_inputs: Vec<_> =
            round.iter().map(|layer| layer.moe.input_gradient(&mut input_gradients)).collect();
        for (layer, d_x) in round.into_iter().zip(d_inputs).rev() {
            let (activations, d_scores) = (
                layer.activations.expect("the pass is for learning"),
                layer.moe.score_gradient(&layer.d_mixed),
            );
            self.transformer.layer_backward(layer.index, activations, &d_x, &d_scores, &mut self.residual);
        }
        self.end_stage();
    }

    /// The gradients of the shards whose stages have ended since this was last called, in order. Each is
    /// copied out only when the iterator comes to it.
    pub fn take_gradients(&mut self) -> impl Iterator<Item = (PartId, Vec<f32>)> + Send + use<> {
        let Transformer { gradients, trunk, .. } = &mut self.transformer;
        let (gradients, blocks, first) =
            (std::mem::take(gradients), trunk.blocks.clone(), trunk.spec.experts());
        (0..blocks.len()).filter_map(move |shard| {
            let block = &blocks[shard];
            let gradient = &gradients.get(&block.weight)?[block.rows.start * block.columns..][..block.len()];
            Some((PartId(first + shard as u32), gradient.to_vec()))
        })
    }

    /// The logits of the token after the batch's last input.
    pub(crate) fn next_logits(&mut self) -> Vec<f32> {
        let h = self.final_norm(self.transformer.batch.tokens() - 1);
        self.transformer.lm_head(&h)
    }

    fn charge(&self, kernel: Kernel) {
        let Transformer { batch, trunk, .. } = &self.transformer;
        stand_in::charge(kernel, batch.tokens() as f64 / trunk.spec.context as f64);
    }

    /// What the head reads, for the positions from `first` on.
    fn final_norm(&mut self, first: usize) -> RmsNorm {
        assert_eq!(self.rounds.len(), self.transformer.trunk.spec.rounds, "the loss follows the last round");
        self.begin_stage();
        let width = self.transformer.trunk.spec.width;
        RmsNorm::of(&self.residual[first * width..], width)
    }

    /// A stage begins with the replies of the round before it, or with the embedding.
    fn begin_stage(&mut self) {
        let Some(round) = self.rounds.last_mut() else { return self.residual = self.transformer.embed() };
        round.iter().for_each(|layer| {
            self.transformer.add_experts(layer.index, layer.moe.mixed(), &mut self.residual)
        });
        if !self.requires_grad {
            round.clear();
        }
    }

    /// Goes back through what `begin_stage` did.
    fn end_stage(&mut self) {
        let Some(round) = self.rounds.last_mut() else {
            return self.transformer.embed_backward(&self.residual);
        };
        for layer in round {
            layer.d_mixed =
                self.transformer.add_experts_backward(layer.index, layer.moe.mixed(), &self.residual);
        }
    }
}
