//! Tensors that no part holds, and that are computed from those that parts do.

use hivemesh_ids::PartId;

use super::tensors::{Saved, Tensor};
use crate::architecture::layout::Weight;
use crate::kernels::matrix::add_scaled;
use crate::{FOLDED_BIAS_GAIN, ModelSpec, SIGMOID_BIAS_SCALE};

/// A number is that of a [`crate::Sublayer`], unless it is called a position, which counts sublayers of all kinds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Derived {
    Skew,
    /// The gains of the norm before the sublayer at this position, or after the last. They are ones.
    Gains(usize),
    /// The same, before a Mamba block's output.
    MambaGains(usize),
    Taps(usize),
    /// llama.cpp must have one. Ours is zero.
    ConvolutionBias(usize),
    DtBias(usize),
    ALog(usize),
    /// `-exp(A_log)`.
    A(usize),
    D(usize),
    /// A row for each expert: the sum of its coordinates' rows.
    DenseGate(usize),
    /// What is added to the sigmoid of each expert's score.
    ChoiceBias(usize),
    /// `nemotron_h` must have an expert that every token visits. Ours is zero.
    SharedExpert(usize, Weight),
    /// With its bias folded in.
    FoldedHead,
}

/// All that the derived tensors of a `nemotron_h` are made of.
pub fn factors(spec: &ModelSpec) -> Vec<Tensor> {
    let is_factor = |weight: &Weight| {
        matches!(weight, Weight::MambaVectors(_) | Weight::Gate(_) | Weight::Head | Weight::HeadBias)
    };
    let saved = spec.trunk_weights().into_iter().filter(is_factor).map(Saved::Trunk).chain([Saved::Biases]);
    saved.map(|saved| Tensor::own(spec, saved)).collect()
}

impl Derived {
    /// Zeros fill it up to `len`.
    pub fn values<E>(
        self,
        spec: &ModelSpec,
        len: usize,
        read: impl Fn(Saved) -> Result<Vec<f32>, E>,
    ) -> Result<Vec<f32>, E> {
        let vector = |block, index: usize| {
            Ok(spec.mamba().split_vectors(&read(Saved::Trunk(Weight::MambaVectors(block)))?)[index].to_vec())
        };
        let mut values = match self {
            Self::Skew => spec.skew_biases(),
            Self::Gains(_) | Self::MambaGains(_) => vec![1.0; len],
            Self::Taps(block) => vector(block, 0)?,
            Self::DtBias(block) => vector(block, 1)?,
            Self::ALog(block) => vector(block, 2)?,
            Self::A(block) => vector(block, 2)?
                .into_iter()
                .chain(std::iter::repeat(0.0))
                .take(len)
                .map(|log: f32| -log.exp())
                .collect(),
            Self::D(_) if spec.mamba().state == 0 => vec![1.0; len],
            Self::D(block) => vector(block, 3)?,
            Self::DenseGate(layer) => dense_gate(spec, layer, &read(Saved::Trunk(Weight::Gate(layer)))?),
            Self::ChoiceBias(layer) => {
                let (biases, skew) = (read(Saved::Biases)?, spec.skew_biases());
                let experts = spec.experts_in(layer).map(|expert| expert as usize);
                experts.map(|expert| (biases[expert] + skew[expert]) * SIGMOID_BIAS_SCALE).collect()
            }
            Self::SharedExpert(..) | Self::ConvolutionBias(_) => Vec::new(),
            Self::FoldedHead => {
                let mut head = read(Saved::Trunk(Weight::Head))?;
                for (row, bias) in head.chunks_mut(spec.width).zip(read(Saved::Trunk(Weight::HeadBias))?) {
                    row.iter_mut().for_each(|weight| *weight += bias * FOLDED_BIAS_GAIN / spec.width as f32);
                }
                head
            }
        };
        values.resize(len, 0.0);
        Ok(values)
    }
}

/// `[gate width, width]` to `[experts, width]`.
pub fn dense_gate(spec: &ModelSpec, layer: usize, gate: &[f32]) -> Vec<f32> {
    let mut dense = vec![0.0; spec.experts_in(layer).len() * spec.width];
    for (row, expert) in dense.chunks_mut(spec.width).zip(spec.experts_in(layer)) {
        for column in spec.score_columns(PartId(expert)) {
            add_scaled(row, 1.0, &gate[column * spec.width..][..spec.width]);
        }
    }
    dense
}
