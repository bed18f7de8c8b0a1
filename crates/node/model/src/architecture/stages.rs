//! The part of a pass that stays on its device: the residual stream, and what the backward pass will need. Only the
//! numbers in [`Stages`]' signatures leave it.

use crate::Sublayer;
use crate::architecture::transformer::{AttentionActivations, Cache, MambaActivations, Transformer, Work};
use crate::kernels::device::{Device, Normed};

/// What one layer has for its experts, or the gradient of that.
pub(crate) struct Question {
    pub layer: usize,
    /// `[tokens, expert width]`
    pub input: Vec<f32>,
    /// `[tokens, gate width]`
    pub scores: Vec<f32>,
}

/// For each layer of experts in the round before a stage, its number and its mixed output. The first stage has none.
pub(crate) type Replies<'a> = &'a [(usize, &'a [f32])];

/// Hides the device's type from the pass. Each method that goes back returns the gradients of its stage's [`Replies`].
pub(crate) trait Stages: Send {
    fn forward(&mut self, work: &mut Work, replies: Replies, round: usize) -> Vec<Question>;
    /// The last stage, forward and back. The loss is the batch's sum, in nats.
    fn loss(&mut self, work: &mut Work, replies: Replies) -> (f32, Vec<Vec<f32>>);
    fn backward(&mut self, work: &mut Work, d_questions: Vec<Question>) -> Vec<Vec<f32>>;
    /// The last stage, for the last position alone.
    fn next_logits(&mut self, work: &mut Work, replies: Replies) -> Vec<f32>;
}

pub(crate) struct OnDevice<D: Device> {
    device: D,
    requires_grad: bool,
    cache: Option<Cache<D>>,
    /// The residual stream on the way forward, and its gradient on the way back.
    residual: Option<D::Tensor>,
    /// Each stage that has gone forward and is yet to come back.
    stages: Vec<Stage<D>>,
}

struct Stage<D: Device> {
    replies: Vec<(usize, D::Tensor)>,
    kept: Kept<D>,
}

enum Kept<D: Device> {
    Activations(Sublayers<D>),
    /// The residual stream before the sublayers.
    Input(D::Tensor),
}

/// Each with its input.
type Sublayers<D> = Vec<(Normed<<D as Device>::Tensor>, Activations<D>)>;
/// For each layer of experts, its number, their input and the gate's scores.
type Asked<D> = Vec<(usize, [<D as Device>::Tensor; 2])>;

enum Activations<D: Device> {
    Attention(usize, AttentionActivations<D>),
    Mamba(usize, MambaActivations<D>),
    Experts,
}

impl<D: Device> OnDevice<D> {
    pub fn new(device: D, requires_grad: bool) -> Self {
        Self { device, requires_grad, cache: None, residual: None, stages: Vec::new() }
    }

    /// For forward passes over the successive pieces of one sequence.
    pub fn with_cache(device: D) -> Self {
        Self { cache: Some(Cache::default()), ..Self::new(device, false) }
    }

    /// A stage begins with the replies of the round before it, or with the embedding. Returns those replies, and the residual stream.
    fn begin_stage(&mut self, work: &mut Work, replies: Replies) -> (Vec<(usize, D::Tensor)>, D::Tensor) {
        let upload = |&(layer, mixed)| (layer, self.device.upload(mixed, work.trunk.spec.expert_width));
        let replies = Vec::from_iter(replies.iter().map(upload));
        let mut model = Transformer { device: &self.device, work, cache: self.cache.as_mut() };
        let mut h = self.residual.take().unwrap_or_else(|| model.embed());
        replies.iter().for_each(|(layer, mixed)| model.add_experts(*layer, mixed, &mut h));
        (replies, h)
    }

    fn run_sublayers(
        &mut self,
        work: &mut Work,
        round: usize,
        h: &mut D::Tensor,
        keeps: bool,
    ) -> (Sublayers<D>, Asked<D>) {
        let (sublayers, mut kept, mut asked) =
            (work.trunk.spec.sublayers_by_round().swap_remove(round), Vec::new(), Vec::new());
        let mut model = Transformer { device: &self.device, work, cache: self.cache.as_mut() };
        for sublayer in sublayers {
            let x = self.device.norm(h);
            let activations = match sublayer {
                Sublayer::Attention(layer) => Activations::Attention(layer, model.attend(layer, &x.rows, h)),
                Sublayer::Mamba(layer) => Activations::Mamba(layer, model.mamba(layer, &x.rows, h)),
                Sublayer::Experts(layer) => {
                    asked.push((layer, model.ask_experts(layer, &x.rows)));
                    Activations::Experts
                }
            };
            kept.extend(keeps.then_some((x, activations)));
        }
        (kept, asked)
    }

    /// Goes back through what `begin_stage` did.
    fn end_stage(
        &mut self,
        work: &mut Work,
        replies: &[(usize, D::Tensor)],
        d_h: D::Tensor,
    ) -> Vec<Vec<f32>> {
        let (mut model, d_h) =
            (Transformer { device: &self.device, work, cache: None }, self.residual.insert(d_h));
        if replies.is_empty() {
            model.embed_backward(d_h);
        }
        let gradients = Vec::from_iter(
            replies.iter().map(|(layer, mixed)| model.add_experts_backward(*layer, mixed, d_h)),
        );
        gradients.into_iter().map(|gradient| self.device.download(gradient)).collect()
    }
}

impl<D: Device> Stages for OnDevice<D> {
    fn forward(&mut self, work: &mut Work, replies: Replies, round: usize) -> Vec<Question> {
        let _room = self.device.wait_for_room();
        let (replies, mut h) = self.begin_stage(work, replies);
        let input = (self.requires_grad && !D::KEEPS_ACTIVATIONS).then(|| Kept::Input(h.clone()));
        let (sublayers, asked) =
            self.run_sublayers(work, round, &mut h, self.requires_grad && input.is_none());
        self.residual = Some(h);
        let kept = input.unwrap_or(Kept::Activations(sublayers));
        self.stages.extend(self.requires_grad.then_some(Stage { replies, kept }));
        // A download waits for the device, so all of the round's work is queued first.
        let download = |(layer, tensors): (usize, [D::Tensor; 2])| {
            let [input, scores] = tensors.map(|tensor| self.device.download(tensor));
            Question { layer, input, scores }
        };
        asked.into_iter().map(download).collect()
    }

    fn loss(&mut self, work: &mut Work, replies: Replies) -> (f32, Vec<Vec<f32>>) {
        let _room = self.device.wait_for_room();
        let (replies, h) = self.begin_stage(work, replies);
        let (mut model, x) = (Transformer { device: &self.device, work, cache: None }, self.device.norm(&h));
        if !self.requires_grad {
            return (model.cross_entropy(model.head(&x.rows)).0, Vec::new());
        }
        let (nats, d_x) = model.learn_head(&x.rows);
        let d_h = self.device.norm_backward(&x, d_x);
        (nats, self.end_stage(work, &replies, d_h))
    }

    fn backward(&mut self, work: &mut Work, mut d_questions: Vec<Question>) -> Vec<Vec<f32>> {
        let (stage, mut d_h) = self.stages.pop().zip(self.residual.take()).expect("the pass is for learning");
        let _room = self.device.wait_for_room();
        let sublayers = match stage.kept {
            Kept::Activations(sublayers) => sublayers,
            Kept::Input(mut h) => self.run_sublayers(work, self.stages.len(), &mut h, true).0,
        };
        let (device, spec) = (&self.device, work.trunk.spec.clone());
        let mut model = Transformer { device, work, cache: None };
        for (x, activations) in sublayers.into_iter().rev() {
            let d_x = match activations {
                Activations::Attention(layer, kept) => model.attend_backward(layer, &x.rows, kept, &d_h),
                Activations::Mamba(layer, kept) => model.mamba_backward(layer, &x.rows, kept, &d_h),
                Activations::Experts => {
                    let Question { layer, input, scores } = d_questions.pop().expect("each layer has one");
                    let uploaded = [
                        device.upload(&input, spec.expert_width),
                        device.upload(&scores, spec.gate_width(layer)),
                    ];
                    model.ask_experts_backward(layer, &x.rows, uploaded)
                }
            };
            device.add(&mut d_h, &device.norm_backward(&x, d_x));
        }
        self.end_stage(work, &stage.replies, d_h)
    }

    fn next_logits(&mut self, work: &mut Work, replies: Replies) -> Vec<f32> {
        let ((_, h), width) = (self.begin_stage(work, replies), work.trunk.spec.width);
        let (device, h) = (&self.device, self.device.download(h));
        let x = device.norm(&device.upload(&h[h.len() - width..], width));
        device.download(Transformer { device, work, cache: None }.head(&x.rows))
    }
}
