//! One batch's forward and backward pass, in stages that end wherever experts are needed.

use std::ops::Range;
use std::sync::Arc;

use hivemesh_ids::{PartId, PeerId};

use crate::architecture::moe::MoeLayer;
use crate::architecture::stages::{OnDevice, Question, Stages};
use crate::architecture::transformer::Work;
use crate::kernels::device::{Device, WeightGradient};
use crate::stand_in::hollow_stages::HollowStages;
use crate::{
    Batch, Cpu, DequantizeError, ExpertRows, Gathering, Kernel, Quantized, Routes, Trunk, Visit, stand_in,
};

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
    work: Work,
    stages: Box<dyn Stages>,
    requires_grad: bool,
    penalizes: bool,
    /// The tokens of the [`Context`] that it resumed.
    tokens_before: usize,
    /// The layers of experts in each round that has gone forward and not yet come back.
    rounds: Vec<Vec<Layer>>,
}

struct Layer {
    index: usize,
    moe: MoeLayer,
    /// The gradient of the mixture's output, once the backward pass has come that far.
    d_mixed: Vec<f32>,
}

/// What a model keeps of a text that it has read, so that the next token doesn't cost the whole text again.
pub struct Context {
    stages: Box<dyn Stages>,
    tokens: usize,
}

impl Default for Context {
    fn default() -> Self {
        Self::on(Cpu::default())
    }
}

impl Context {
    pub fn on(device: impl Device) -> Self {
        Self { stages: unless_hollow(OnDevice::with_cache(device)), tokens: 0 }
    }

    /// How many it has read.
    pub fn tokens(&self) -> usize {
        self.tokens
    }
}

/// A shard's gradient, which its device may not have formed yet.
pub struct LazyGradient {
    pub of_matrix: Arc<dyn WeightGradient>,
    pub rows: Range<usize>,
}

impl LazyGradient {
    pub fn values(&self) -> Vec<f32> {
        self.of_matrix.rows(self.rows.clone())
    }
}

impl Pass {
    /// Computes nothing yet. Shards that the trunk loads later don't reach this pass.
    pub fn begin(trunk: &Trunk, batch: Batch) -> Self {
        Self::new(trunk, batch, true)
    }

    /// For a pass that ends at `loss` or `next_logits`, and so keeps no activations.
    pub fn forward_only(trunk: &Trunk, batch: Batch) -> Self {
        Self::new(trunk, batch, false)
    }

    /// A forward-only pass over one sequence, which follows the text that `context` has read.
    pub fn resume(trunk: &Trunk, batch: Batch, context: Context) -> Self {
        assert_eq!(batch.sequences(), 1, "a context is of one sequence");
        Self { stages: context.stages, tokens_before: context.tokens, ..Self::forward_only(trunk, batch) }
    }

    /// The context that it resumed, which has now read this batch too. Call it after `next_logits` or `loss`.
    pub fn into_context(self) -> Context {
        Context { stages: self.stages, tokens: self.tokens_before + self.work.batch.tokens() }
    }

    fn new(trunk: &Trunk, batch: Batch, requires_grad: bool) -> Self {
        Self {
            work: Work { trunk: trunk.clone(), batch, gradients: Default::default() },
            stages: unless_hollow(OnDevice::new(Cpu::for_pass(requires_grad), requires_grad)),
            requires_grad,
            penalizes: true,
            tokens_before: 0,
            rounds: Vec::new(),
        }
    }

    /// Moves a pass that has read nothing yet from the processor to another device.
    pub fn on(self, device: impl Device) -> Self {
        assert!(
            self.rounds.is_empty() && self.tokens_before == 0,
            "a pass stays on the device that it began on"
        );
        Self { stages: Box::new(OnDevice::new(device, self.requires_grad)), ..self }
    }

    /// Makes the gradients those of the loss alone, with no penalty on experts' large outputs.
    pub fn without_penalty(self) -> Self {
        Self { penalizes: false, ..self }
    }

    /// Takes in newer weights for a stage that has not begun.
    pub fn load_shard(&mut self, part: PartId, weights: Arc<Quantized>) -> Result<(), DequantizeError> {
        self.work.trunk.load_shard(part, weights)
    }

    /// [`Self::dispatch_visits`], with one visit for each expert, in order.
    pub fn dispatch(&mut self, routes: &Routes) -> Vec<ExpertRows> {
        let visits = self.dispatch_visits(routes, Gathering::ALONE).into_iter();
        visits.map(|Visit { part, rows, .. }| ExpertRows { part, rows }).collect()
    }

    /// Runs the next round's layers, and returns what to ask of the experts.
    pub fn dispatch_visits(&mut self, routes: &Routes, gathering: Gathering) -> Vec<Visit> {
        self.charge(Kernel::TrunkForward);
        let questions = self.stages.forward(&mut self.work, &last_replies(&self.rounds), self.rounds.len());
        if !self.requires_grad {
            self.rounds.iter_mut().for_each(Vec::clear);
        }
        let (mut layers, mut visits) = (Vec::new(), Vec::new());
        for Question { layer, input, scores } in questions {
            let (moe, asked) =
                MoeLayer::route(&self.work.trunk.spec, routes, gathering, layer, &input, &scores);
            layers.push(Layer { index: layer, moe, d_mixed: Vec::new() });
            visits.extend(asked);
        }
        self.rounds.push(layers);
        visits
    }

    /// Takes the visits' sums, in their order. The experts of one that is `None` are left out, and their tokens' other
    /// experts share their weight.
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

    /// Takes the host that answered each of the last round's visits, so that none sets the usual size by itself.
    pub fn set_hosts(&mut self, hosts: Vec<Option<PeerId>>) {
        let mut hosts = hosts.into_iter();
        let round = self.rounds.last_mut().expect("hosts follow dispatch");
        round.iter_mut().for_each(|layer| layer.moe.set_hosts(&mut hosts));
    }

    /// The mean loss, in nats a token.
    pub fn loss(&mut self) -> f32 {
        self.charge(Kernel::TrunkLoss);
        assert_eq!(self.rounds.len(), self.work.trunk.spec.rounds, "the loss follows the last round");
        let (nats, d_replies) = self.stages.loss(&mut self.work, &last_replies(&self.rounds));
        self.keep_for_last_round(d_replies);
        nats / self.work.batch.learned().max(1) as f32
    }

    /// What to send back to each expert of the latest round that is left, in the order of its
    /// visits; `None` for those that gave no output.
    pub fn output_gradients(&mut self) -> Vec<Option<Vec<f32>>> {
        let round = self.rounds.last_mut().expect("a round is left to go back through");
        round.iter_mut().flat_map(|layer| layer.moe.reply_gradients(&layer.d_mixed, self.penalizes)).collect()
    }

    /// Before `backward`, takes each visit's [`OutputDots`](crate::OutputDots). A visit to one expert needs none.
    pub fn set_dots(&mut self, dots: Vec<Option<Vec<f32>>>) {
        let mut dots = dots.into_iter();
        let round = self.rounds.last_mut().expect("a round is left to go back through");
        round.iter_mut().for_each(|layer| layer.moe.set_dots(&mut dots));
    }

    /// Takes the gradients of those experts' inputs, and goes back through the round. One that is
    /// `None` counts as zero.
    pub fn backward(&mut self, input_gradients: Vec<Option<Vec<f32>>>) {
        self.charge(Kernel::TrunkBackward);
        let mut input_gradients = input_gradients.into_iter();
        let round = self.rounds.pop().expect("a round is left to go back through");
        let gradient = |Layer { index, moe, d_mixed }| Question {
            layer: index,
            input: moe.input_gradient(&mut input_gradients),
            scores: moe.score_gradient(&d_mixed),
        };
        let d_replies = self.stages.backward(&mut self.work, round.into_iter().map(gradient).collect());
        self.keep_for_last_round(d_replies);
    }

    /// The gradients of the shards whose stages have ended since they were last taken, in order.
    pub fn take_lazy_gradients(&mut self) -> impl Iterator<Item = (PartId, LazyGradient)> + Send + use<> {
        let Work { gradients, trunk, .. } = &mut self.work;
        let (gradients, blocks, first) =
            (std::mem::take(gradients), trunk.blocks.clone(), trunk.spec.experts());
        (0..blocks.len()).filter_map(move |shard| {
            let (of_matrix, rows) =
                (gradients.get(&blocks[shard].weight)?.clone(), blocks[shard].rows.clone());
            Some((PartId(first + shard as u32), LazyGradient { of_matrix, rows }))
        })
    }

    /// The same as plain numbers. Each is copied out only when the iterator comes to it.
    pub fn take_gradients(&mut self) -> impl Iterator<Item = (PartId, Vec<f32>)> + Send + use<> {
        self.take_lazy_gradients().map(|(part, gradient)| (part, gradient.values()))
    }

    /// In place of `loss`: the logits of the token after the batch's last input.
    pub fn next_logits(&mut self) -> Vec<f32> {
        assert_eq!(self.rounds.len(), self.work.trunk.spec.rounds, "the logits follow the last round");
        self.stages.next_logits(&mut self.work, &last_replies(&self.rounds))
    }

    fn charge(&self, kernel: Kernel) {
        let Work { batch, trunk, .. } = &self.work;
        stand_in::charge(kernel, batch.tokens() as f64 / trunk.spec.context as f64);
    }

    fn keep_for_last_round(&mut self, d_replies: Vec<Vec<f32>>) {
        for (layer, d_mixed) in self.rounds.last_mut().into_iter().flatten().zip(d_replies) {
            layer.d_mixed = d_mixed;
        }
    }
}

fn unless_hollow(stages: impl Stages + 'static) -> Box<dyn Stages> {
    if stand_in::hollow::is_on() { Box::new(HollowStages::default()) } else { Box::new(stages) }
}

fn last_replies(rounds: &[Vec<Layer>]) -> Vec<(usize, &[f32])> {
    rounds.last().into_iter().flatten().map(|layer| (layer.index, layer.moe.mixed())).collect()
}
