//! The `nemotron_h` architecture as stock programs store it.

pub mod config;
pub mod replacing;
pub mod unfold;

use hivemesh_ids::PartId;

use super::derived::Derived;
use super::tensors::{Content, EXPERT_WEIGHTS, Locations, Saved, Span, Tensor};
use crate::architecture::layout::Weight;
use crate::{Architecture, CONVOLUTION_TAPS, ModelSpec, Sublayer};

/// The hidden width of the shared expert, which is zero: one block of GGUF's 8-bit format.
pub const SHARED_HIDDEN: usize = 32;

/// Stands for zero in the rows of a padded state, since DoRA divides by the length of each row. It is 2⁻⁵⁰, whose
/// square still fits a float, and which changes no output.
pub const NEARLY_ZERO: f32 = 1.0 / (1_u64 << 50) as f32;

/// Whose names and shapes the tensors have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialect {
    /// Those of the loaded model. `transformers` saves checkpoints under whatever names it loaded, and `Trainer`
    /// resumes only the weights that have these.
    Transformers,
    Gguf,
}

impl Dialect {
    /// Stock programs have no Mamba block without state, so such a block gets a state whose weights are zero.
    pub fn padded(self, spec: &ModelSpec) -> ModelSpec {
        // `transformers`' memory grows with the state. In llama.cpp it is cheap, but must divide the inner width, so it is
        // the power of two that comes nearest to published models' 128.
        let padding = self.pick(16, 1 << spec.mamba().inner_width().trailing_zeros().min(7));
        with_state(spec, if spec.mamba().state == 0 { padding } else { spec.mamba().state })
    }

    fn pick<T>(self, transformers: T, gguf: T) -> T {
        if self == Self::Transformers { transformers } else { gguf }
    }
}

/// The rows that [`Dialect::padded`] adds to each Mamba block's input.
pub fn padded_rows(spec: &ModelSpec, locations: &Locations) -> Vec<Span> {
    let inputs = spec.trunk_weights().into_iter().filter(|weight| matches!(weight, Weight::MambaInput(_)));
    let padding = |weight: Weight| {
        let ((place, len), own) =
            (locations.saved[&Saved::Trunk(weight)], weight.shape(spec).iter().product());
        (place.after(own), len - own)
    };
    inputs.map(padding).collect()
}

pub fn with_state(spec: &ModelSpec, state: usize) -> ModelSpec {
    let mut spec = spec.clone();
    if let Architecture::NemotronH(description) = &mut spec.architecture {
        description.mamba.state = state;
    }
    spec
}

pub fn tensors(spec: &ModelSpec, dialect: Dialect) -> Vec<Tensor> {
    let mut list = List { spec: &dialect.padded(spec), dialect, prefix: String::new(), tensors: Vec::new() };
    let sublayers = spec.sublayers();
    list.saved("model.embeddings", "token_embd", Weight::Embedding);
    list.derived("model.norm_f.weight", "output_norm.weight", Derived::Gains(sublayers.len()), &[spec.width]);
    list.derived("lm_head.weight", "output.weight", Derived::FoldedHead, &[spec.vocab, spec.width]);
    for (position, sublayer) in sublayers.into_iter().enumerate() {
        list.prefix = format!("{}.{position}.", dialect.pick("model.layers", "blk"));
        list.derived("norm.weight", "attn_norm.weight", Derived::Gains(position), &[spec.width]);
        list.prefix += dialect.pick("mixer.", "");
        match sublayer {
            Sublayer::Attention(block) => list.attention(block),
            Sublayer::Mamba(block) => list.mamba(block),
            Sublayer::Experts(layer) => list.experts(layer),
        }
    }
    list.tensors
}

/// Its methods take a tensor's name in `transformers`, and then in GGUF.
struct List<'a> {
    spec: &'a ModelSpec,
    dialect: Dialect,
    prefix: String,
    tensors: Vec<Tensor>,
}

impl List<'_> {
    fn attention(&mut self, block: usize) {
        self.saved("q_proj", "attn_q", Weight::Query(block));
        self.saved("k_proj", "attn_k", Weight::Key(block));
        self.saved("v_proj", "attn_v", Weight::Value(block));
        self.saved("o_proj", "attn_output", Weight::Output(block));
    }

    fn mamba(&mut self, block: usize) {
        let (dialect, sizes) = (self.dialect, self.spec.mamba());
        let (channels, inner) = (sizes.convolved_width(), sizes.inner_width());
        let taps = dialect.pick(vec![channels, 1, CONVOLUTION_TAPS], vec![channels, CONVOLUTION_TAPS]);
        let heads = dialect.pick(vec![sizes.heads], vec![sizes.heads, 1]);
        let gains = dialect.pick(vec![inner], vec![1, inner]);
        self.saved("in_proj", "ssm_in", Weight::MambaInput(block));
        self.derived("conv1d.weight", "ssm_conv1d.weight", Derived::Taps(block), &taps);
        self.derived("dt_bias", "ssm_dt.bias", Derived::DtBias(block), &[sizes.heads]);
        self.derived("A_log", "ssm_a", dialect.pick(Derived::ALog(block), Derived::A(block)), &heads);
        self.derived("D", "ssm_d", Derived::D(block), &heads);
        self.derived("norm.weight", "ssm_norm.weight", Derived::MambaGains(block), &gains);
        self.saved("out_proj", "ssm_out", Weight::MambaOutput(block));
        if dialect == Dialect::Gguf {
            self.derived("conv1d.bias", "ssm_conv1d.bias", Derived::ConvolutionBias(block), &[channels]);
        }
    }

    fn experts(&mut self, layer: usize) {
        let (experts, width) = (self.spec.experts_in(layer), self.spec.width);
        let count = experts.len();
        self.derived("gate.weight", "ffn_gate_inp.weight", Derived::DenseGate(layer), &[count, width]);
        self.derived(
            "gate.e_score_correction_bias",
            "exp_probs_b.bias",
            Derived::ChoiceBias(layer),
            &[count],
        );
        let [input, output] = EXPERT_WEIGHTS.map(|weight| Derived::SharedExpert(layer, weight));
        self.derived("shared_experts.up_proj.weight", "ffn_up_shexp.weight", input, &[SHARED_HIDDEN, width]);
        self.derived(
            "shared_experts.down_proj.weight",
            "ffn_down_shexp.weight",
            output,
            &[width, SHARED_HIDDEN],
        );
        if self.spec.has_latent_projections() {
            self.saved("fc1_latent_proj", "ffn_latent_down", Weight::Down(layer));
            self.saved("fc2_latent_proj", "ffn_latent_up", Weight::Up(layer));
        }
        for (weight, name) in EXPERT_WEIGHTS.into_iter().zip(["up", "down"]) {
            let [rows, columns] = weight.shape(self.spec);
            let all = experts.clone().map(|expert| Saved::Expert(PartId(expert), weight));
            let name = self.dialect.pick(format!("experts.{name}_proj"), format!("ffn_{name}_exps.weight"));
            self.stacked(&name, all.collect(), &[count, rows, columns]);
        }
    }

    fn saved(&mut self, transformers: &str, gguf: &str, weight: Weight) {
        let name = format!("{}.weight", self.dialect.pick(transformers, gguf));
        self.stacked(&name, vec![Saved::Trunk(weight)], &weight.shape(self.spec));
    }

    fn stacked(&mut self, name: &str, all: Vec<Saved>, shape: &[usize]) {
        let name = format!("{}{name}", self.prefix);
        self.tensors.push(Tensor {
            name,
            shape: shape.into(),
            content: Content::Saved(all),
            is_exact: false,
        });
    }

    fn derived(&mut self, transformers: &str, gguf: &str, derived: Derived, shape: &[usize]) {
        let name = format!("{}{}", self.prefix, self.dialect.pick(transformers, gguf));
        let is_exact = derived != Derived::FoldedHead;
        self.tensors.push(Tensor { name, shape: shape.into(), content: Content::Derived(derived), is_exact });
    }
}
