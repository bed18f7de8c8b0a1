//! The trunk's computation: a causal transformer whose feed-forward layers are elsewhere.
//!
//! ```text
//! h = embed(tokens)
//! for each round:
//!     for each sublayer of the round, as description.rs lists them:
//!         attention:  h += output(attention(query, key and value of norm(h)))
//!         Mamba:      h += output(norm(mixer(input(norm(h)))))
//!         experts:    down(norm(h)) is sent to the top-k experts of gate(norm(h))
//!     for each of its layers of experts:    ... once their replies are in
//!         h += up(mix(replies))             see moe.rs
//! logits = head(norm(h))
//! ```
//!
//! Each operation is followed by its own backward pass, which is written out by hand, so that a step keeps
//! only what it needs while it waits for experts (journal/trunk-arithmetic.md). `d_x` is the gradient of `x`.
//!
//! In the shapes, `N` is the batch's tokens, `W` the width and `E` the experts' width.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::architecture::layout::Weight;
use crate::kernels::device::{
    Attention, Device, Head, HeadLoss, Lookup, Mixer, NOT_LEARNED, Normed, StoredMatrix, WeightGradient,
};
use crate::{Batch, Trunk};

/// Where the channels of the current token, and of each token before it, begin and end, in sixteenths of the width.
const LAG_EDGES: [usize; 5] = [0, 6, 11, 14, 16];

/// Of the matrices that the backward pass has been through.
pub(crate) type Gradients = BTreeMap<Weight, Arc<dyn WeightGradient>>;

/// What a pass reads and writes, whatever its device.
pub(crate) struct Work {
    pub trunk: Trunk,
    pub batch: Batch,
    pub gradients: Gradients,
}

/// What the earlier tokens of one sequence have left for its next ones.
pub(crate) struct Cache<D: Device> {
    pub tokens: Vec<u32>,
    keys_and_values: BTreeMap<usize, [D::Tensor; 2]>,
    mamba_states: BTreeMap<usize, D::MambaState>,
}

impl<D: Device> Default for Cache<D> {
    fn default() -> Self {
        Self { tokens: Vec::new(), keys_and_values: BTreeMap::new(), mamba_states: BTreeMap::new() }
    }
}

pub(crate) struct Transformer<'a, D: Device> {
    pub device: &'a D,
    pub work: &'a mut Work,
    pub cache: Option<&'a mut Cache<D>>,
}

pub(crate) struct AttentionActivations<D: Device> {
    inputs: [D::Tensor; 3],
    attended: D::Tensor,
    kept: D::Kept,
}

pub(crate) struct MambaActivations<D: Device> {
    projected: D::Tensor,
    mixed: Normed<D::Tensor>,
    kept: D::Kept,
}

/// A sublayer takes `x = norm(h)`, and its backward pass returns the gradient of `x`.
impl<D: Device> Transformer<'_, D> {
    /// `[N, W]`
    pub fn embed(&mut self) -> D::Tensor {
        let h = self.device.embed(self.work.trunk.matrix(Weight::Embedding), &self.lookups());
        self.cache.iter_mut().for_each(|cache| cache.tokens.extend(self.work.batch.inputs()));
        h
    }

    pub fn embed_backward(&mut self, d_h: &D::Tensor) {
        let gradient = self.device.embed_backward(self.work.trunk.spec.vocab, &self.lookups(), d_h);
        self.work.gradients.insert(Weight::Embedding, Arc::new(gradient));
    }

    /// With a lagged embedding, each position takes its channels from the embeddings of the last four tokens. So the first
    /// gate and experts see a short context from the first step on, long before attention has learned where to look.
    fn lookups(&self) -> Vec<Lookup> {
        let (spec, batch) = (&self.work.trunk.spec, &self.work.batch);
        let earlier = self.cache.as_ref().map_or(&[][..], |cache| &cache.tokens);
        let tokens = self.within_vocabulary(earlier.iter().copied().chain(batch.inputs()));
        let edges: &[usize] = if spec.has_lagged_embedding() { &LAG_EDGES } else { &[0, 16] };
        let lookup = |(lag, edges): (usize, &[usize])| Lookup {
            channels: edges[0] * spec.width / 16..edges[1] * spec.width / 16,
            tokens: (earlier.len()..tokens.len())
                .map(|at| (at % (earlier.len() + batch.length()) >= lag).then(|| tokens[at - lag]))
                .collect(),
        };
        edges.windows(2).enumerate().map(lookup).collect()
    }

    pub fn attend(&mut self, layer: usize, x: &D::Tensor, h: &mut D::Tensor) -> AttentionActivations<D> {
        let query = self.linear(Weight::Query(layer), x);
        let mut remembered = [Weight::Key(layer), Weight::Value(layer)].map(|weight| self.linear(weight, x));
        if let Some(cache) = &mut self.cache {
            let append = |earlier: &mut [D::Tensor; 2]| {
                earlier
                    .iter_mut()
                    .zip(&remembered)
                    .for_each(|(earlier, new)| self.device.append(earlier, new))
            };
            remembered = cache.keys_and_values.entry(layer).and_modify(append).or_insert(remembered).clone();
        }
        let [key, value] = remembered;
        let inputs = [query, key, value];
        let (attended, kept) = self.device.attention(self.attention_shape(), &inputs);
        self.add_linear(h, Weight::Output(layer), &attended);
        AttentionActivations { inputs, attended, kept }
    }

    pub fn attend_backward(
        &mut self,
        layer: usize,
        x: &D::Tensor,
        AttentionActivations { inputs, attended, kept }: AttentionActivations<D>,
        d_h: &D::Tensor,
    ) -> D::Tensor {
        let (device, d_attended) = (self.device, self.linear_backward(Weight::Output(layer), &attended, d_h));
        let [d_query, d_key, d_value] =
            device.attention_backward(self.attention_shape(), &inputs, &attended, kept, &d_attended);
        let mut d_x = self.linear_backward(Weight::Query(layer), x, &d_query);
        device.add(&mut d_x, &self.linear_backward(Weight::Key(layer), x, &d_key));
        device.add(&mut d_x, &self.linear_backward(Weight::Value(layer), x, &d_value));
        d_x
    }

    fn attention_shape(&self) -> Attention {
        let (spec, queries) = (&self.work.trunk.spec, self.work.batch.length());
        Attention {
            heads: spec.heads,
            head_width: spec.head_width,
            queries,
            keys: self.cache.as_ref().map_or(queries, |cache| cache.tokens.len()),
            has_alibi: spec.architecture.is_hivemesh(),
        }
    }

    pub fn mamba(&mut self, layer: usize, x: &D::Tensor, h: &mut D::Tensor) -> MambaActivations<D> {
        let projected = self.linear(Weight::MambaInput(layer), x);
        let state = self.cache.as_mut().map(|cache| cache.mamba_states.entry(layer).or_default());
        let (mixed, kept) = self.device.mamba(self.work.mixer(layer), &projected, state);
        let mixed = self.device.norm(&mixed);
        self.add_linear(h, Weight::MambaOutput(layer), &mixed.rows);
        MambaActivations { projected, mixed, kept }
    }

    pub fn mamba_backward(
        &mut self,
        layer: usize,
        x: &D::Tensor,
        MambaActivations { projected, mixed, kept }: MambaActivations<D>,
        d_h: &D::Tensor,
    ) -> D::Tensor {
        let d_rows = self.linear_backward(Weight::MambaOutput(layer), &mixed.rows, d_h);
        let d_mixed = self.device.norm_backward(&mixed, d_rows);
        let (d_projected, d_vectors) =
            self.device.mamba_backward(self.work.mixer(layer), &projected, kept, &d_mixed);
        self.work.gradients.insert(Weight::MambaVectors(layer), Arc::new(d_vectors));
        self.linear_backward(Weight::MambaInput(layer), x, &d_projected)
    }

    /// The experts' input `[N, E]`, and the gate's scores `[N, gate width]`.
    pub fn ask_experts(&self, layer: usize, x: &D::Tensor) -> [D::Tensor; 2] {
        [Weight::Down(layer), Weight::Gate(layer)].map(|weight| self.linear(weight, x))
    }

    pub fn ask_experts_backward(
        &mut self,
        layer: usize,
        x: &D::Tensor,
        [d_input, d_scores]: [D::Tensor; 2],
    ) -> D::Tensor {
        let mut d_x = self.linear_backward(Weight::Down(layer), x, &d_input);
        self.device.add(&mut d_x, &self.linear_backward(Weight::Gate(layer), x, &d_scores));
        d_x
    }

    /// Adds the experts' mixed output `[N, E]` to `h`.
    pub fn add_experts(&self, layer: usize, mixed: &D::Tensor, h: &mut D::Tensor) {
        self.add_linear(h, Weight::Up(layer), mixed);
    }

    /// Returns the gradient of `mixed`.
    pub fn add_experts_backward(&mut self, layer: usize, mixed: &D::Tensor, d_h: &D::Tensor) -> D::Tensor {
        self.linear_backward(Weight::Up(layer), mixed, d_h)
    }

    /// Logits `[N, vocab]`.
    pub fn head(&self, x: &D::Tensor) -> D::Tensor {
        let (mut logits, bias) = (self.linear(Weight::Head, x), self.work.trunk.matrix(Weight::HeadBias));
        match self.work.trunk.head_bias_gate() {
            Some(gate) => self.device.add_linear(&mut logits, bias, &self.device.linear(gate, x)),
            None => self.device.add_bias(&mut logits, bias),
        }
        logits
    }

    /// The batch's loss in nats, and the gradient of `x`.
    pub fn learn_head(&mut self, x: &D::Tensor) -> (f32, D::Tensor) {
        let [weights, bias] = [Weight::Head, Weight::HeadBias].map(|weight| self.work.trunk.matrix(weight));
        let head = Head { weights, bias, bias_gate: self.work.trunk.head_bias_gate() };
        let targets = self.within_vocabulary(self.work.batch.targets());
        let Some(HeadLoss { nats, d_x, d_weights, d_bias }) = self.device.learn_head(head, x, &targets)
        else {
            let (nats, d_logits) = self.cross_entropy(self.head(x));
            return (nats, self.head_backward(x, &d_logits));
        };
        self.work.gradients.insert(Weight::Head, Arc::new(d_weights));
        self.work.gradients.insert(Weight::HeadBias, Arc::new(d_bias));
        (nats, d_x)
    }

    fn head_backward(&mut self, x: &D::Tensor, d_logits: &D::Tensor) -> D::Tensor {
        let (device, mut d_x) = (self.device, self.linear_backward(Weight::Head, x, d_logits));
        let d_bias = match self.work.trunk.head_bias_gate() {
            Some(gate) => {
                let d_gated = device.input_gradient(self.work.trunk.matrix(Weight::HeadBias), d_logits);
                device.add(&mut d_x, &device.input_gradient(gate, &d_gated));
                device.weight_gradient(&device.linear(gate, x), d_logits)
            }
            None => device.bias_gradient(d_logits),
        };
        self.work.gradients.insert(Weight::HeadBias, Arc::new(d_bias));
        d_x
    }

    /// The batch's loss in nats, and the gradient of the logits.
    pub fn cross_entropy(&self, logits: D::Tensor) -> (f32, D::Tensor) {
        self.device.cross_entropy(logits, &self.within_vocabulary(self.work.batch.targets()))
    }

    /// `x · weightᵀ`. The projections around the experts are absent where they are as wide as the trunk.
    fn linear(&self, weight: Weight, x: &D::Tensor) -> D::Tensor {
        let matrix = self.work.trunk.matrix(weight);
        if matrix.shards.is_empty() { x.clone() } else { self.device.linear(matrix, x) }
    }

    fn add_linear(&self, sum: &mut D::Tensor, weight: Weight, x: &D::Tensor) {
        match self.work.trunk.matrix(weight) {
            StoredMatrix { shards: [], .. } => self.device.add(sum, x),
            matrix => self.device.add_linear(sum, matrix, x),
        }
    }

    /// Keeps the weight's gradient, and returns that of `x`.
    fn linear_backward(&mut self, weight: Weight, x: &D::Tensor, d_y: &D::Tensor) -> D::Tensor {
        let matrix = self.work.trunk.matrix(weight);
        if matrix.shards.is_empty() {
            return d_y.clone();
        }
        self.work.gradients.insert(weight, Arc::new(self.device.weight_gradient(x, d_y)));
        self.device.input_gradient(matrix, d_y)
    }

    /// A token outside the vocabulary is taken for its last, rather than read out of bounds.
    fn within_vocabulary(&self, tokens: impl Iterator<Item = u32>) -> Vec<u32> {
        let last = self.work.trunk.spec.vocab as u32 - 1;
        tokens.map(|token| if token == NOT_LEARNED { token } else { token.min(last) }).collect()
    }
}

impl Work {
    fn mixer(&self, layer: usize) -> Mixer<'_> {
        let vectors = self.trunk.matrix(Weight::MambaVectors(layer));
        Mixer { sizes: self.trunk.spec.mamba(), vectors, length: self.batch.length() }
    }
}
