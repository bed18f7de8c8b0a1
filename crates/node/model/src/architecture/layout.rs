//! The weight matrices, and how the trunk's are cut into shards.
//!
//! Every matrix is `[outputs, inputs]` in row order, as PyTorch keeps it. A shard is a range of whole rows of one
//! matrix, so that its owner can precondition it as a matrix.

use std::collections::BTreeMap;
use std::ops::Range;

use hivemesh_ids::PartId;

use crate::{ModelSpec, Sublayer};

/// The first tokens of a vocabulary are its bytes, in no order of frequency.
const FREQUENT_TOKENS: usize = 256;
/// Of the bytes that it shares with the embedding. Every token moves all of its rows, and one of the embedding's
/// (journal/few-late-steps.md).
const HEAD_SHARE: f64 = 0.75;

/// A shard of this size is 0.1 s of a 10 Mbps uplink, so it never holds up a call for long.
pub const SHARD_PARAMS_MAX: usize = 1 << 17;
/// Under this, a message's headers would be a large share of a shard.
pub const SHARD_PARAMS_MIN: usize = 1 << 10;
/// The embedding and the head are each cut into at least this many shards (journal/slow-links.md).
const VOCABULARY_SHARDS: usize = 8;
/// Their shards are not made smaller than this, since one of this size is sent whole at every step anyway.
const VOCABULARY_SHARD_PARAMS_MIN: usize = 1 << 12;
/// A vector has no low rank, so it is pushed whole, and one owner couldn't take in all of a large one.
const VECTOR_SHARD_PARAMS_MAX: usize = 2 * SHARD_PARAMS_MIN;
const _: () =
    assert!(SHARD_PARAMS_MIN <= VOCABULARY_SHARD_PARAMS_MIN && SHARD_PARAMS_MIN <= SHARD_PARAMS_MAX);

/// Names a matrix. The number is its [`Sublayer`]'s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Weight {
    Embedding,
    Query(usize),
    Key(usize),
    Value(usize),
    Output(usize),
    MambaInput(usize),
    /// One column; see [`crate::Mamba::split_vectors`].
    MambaVectors(usize),
    MambaOutput(usize),
    Gate(usize),
    Down(usize),
    Up(usize),
    Head,
    HeadBias,
    /// A researcher's own parameters, as one column.
    Dense,
    ExpertInput,
    ExpertOutput,
}

impl Weight {
    /// Its name in an exported file.
    pub fn name(self) -> String {
        match self {
            Self::Embedding => "embedding".into(),
            Self::Query(layer) => format!("layers.{layer}.query"),
            Self::Key(layer) => format!("layers.{layer}.key"),
            Self::Value(layer) => format!("layers.{layer}.value"),
            Self::Output(layer) => format!("layers.{layer}.output"),
            Self::MambaInput(layer) => format!("layers.{layer}.mamba_input"),
            Self::MambaVectors(layer) => format!("layers.{layer}.mamba_vectors"),
            Self::MambaOutput(layer) => format!("layers.{layer}.mamba_output"),
            Self::Gate(layer) => format!("layers.{layer}.gate"),
            Self::Down(layer) => format!("layers.{layer}.down"),
            Self::Up(layer) => format!("layers.{layer}.up"),
            Self::Head => "head".into(),
            Self::HeadBias => "head_bias".into(),
            Self::Dense => "dense".into(),
            Self::ExpertInput => "input".into(),
            Self::ExpertOutput => "output".into(),
        }
    }

    pub fn shape(self, spec: &ModelSpec) -> [usize; 2] {
        let attention_width = spec.heads * spec.head_width;
        match self {
            Self::Embedding | Self::Head => [spec.vocab, spec.width],
            Self::Query(_) | Self::Key(_) | Self::Value(_) => [attention_width, spec.width],
            Self::Output(_) => [spec.width, attention_width],
            Self::MambaInput(_) => [spec.mamba().projected_width(), spec.width],
            Self::MambaVectors(_) => [spec.mamba().vectors_len(), 1],
            Self::MambaOutput(_) => [spec.width, spec.mamba().inner_width()],
            Self::Gate(layer) => [spec.gate_width(layer), spec.width],
            Self::Down(_) => [spec.expert_width, spec.width],
            Self::Up(_) => [spec.width, spec.expert_width],
            Self::HeadBias => [spec.vocab, 1],
            Self::Dense => [spec.dense_params.unwrap_or(0), 1],
            Self::ExpertInput => [spec.expert_hidden, spec.expert_width],
            Self::ExpertOutput => [spec.expert_width, spec.expert_hidden],
        }
    }
}

/// Consecutive rows of one matrix.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    pub weight: Weight,
    pub rows: Range<usize>,
    pub columns: usize,
}

impl Block {
    pub fn len(&self) -> usize {
        self.rows.len() * self.columns
    }
}

impl ModelSpec {
    pub fn trunk_params(&self) -> usize {
        self.trunk_weights().iter().map(|weight| weight.shape(self).iter().product::<usize>()).sum()
    }

    pub fn shards(&self) -> u32 {
        self.rows_per_shard()
            .map(|(weight, rows_each)| weight.shape(self)[0].div_ceil(rows_each) as u32)
            .sum()
    }

    /// The number of weights in a shard, or in an expert; 0 for a part that doesn't exist. A part's
    /// weights, and a shard's gradient, are packed as one row of this width.
    pub fn shard_len(&self, part: PartId) -> usize {
        self.full_blocks(part).iter().map(Block::len).sum()
    }

    /// For each shard, the columns of the matrix that it is cut from.
    pub fn shard_columns(&self) -> Vec<usize> {
        self.shard_blocks().map(|block| block.columns).collect()
    }

    /// For each stage of a pass, the shards that it uses.
    pub fn stages(&self) -> Vec<Vec<PartId>> {
        let (mut stages, stage_of) =
            (vec![Vec::new(); self.rounds + 1], BTreeMap::from_iter(self.staged_weights()));
        self.shard_parts()
            .zip(self.shard_blocks())
            .for_each(|(part, block)| stages[stage_of[&block.weight]].push(part));
        stages
    }

    /// Each shard's share of the bytes that the trunk may take, in either direction. The embedding and the
    /// head have half, since they gain most from being fresh (journal/slow-links.md).
    pub fn shard_shares(&self) -> Vec<f64> {
        // Tokenizers number their tokens roughly by frequency, which falls as 1/rank, and a gradient's size goes by the
        // root of that. It falls by octaves, so that a graphics card can compress many shards alike.
        let need = |block: Block| match block.weight {
            Weight::Embedding | Weight::Head => {
                let octave = (1 + block.rows.start / FREQUENT_TOKENS).ilog2();
                let share = if block.weight == Weight::Head { HEAD_SHARE } else { 1.0 - HEAD_SHARE };
                (1, 2.0 * share / f64::from(1u32 << octave).sqrt())
            }
            Weight::HeadBias => (1, (FREQUENT_TOKENS as f64 / self.vocab as f64).sqrt().min(1.0)),
            _ => (0, 1.0),
        };
        let (needs, mut totals) = (Vec::from_iter(self.shard_blocks().map(need)), [0.0; 2]);
        needs.iter().for_each(|&(half, need)| totals[half] += need);
        needs.iter().map(|&(half, need)| 0.5 * need / totals[half]).collect()
    }

    pub(crate) fn trunk_weights(&self) -> Vec<Weight> {
        self.staged_weights().into_iter().map(|(weight, _)| weight).collect()
    }

    /// Each weight of the trunk, with the stage of a pass that uses it: the round whose calls it comes before, or
    /// `rounds` after the last.
    pub(crate) fn staged_weights(&self) -> Vec<(Weight, usize)> {
        use Weight::*;
        if self.dense_params.is_some() {
            return vec![(Dense, self.rounds)];
        }
        let mut weights = vec![(Embedding, 0)];
        let mut add = |stage, more: &[Weight]| weights.extend(more.iter().map(|&weight| (weight, stage)));
        for (round, sublayers) in self.sublayers_by_round().into_iter().enumerate() {
            for sublayer in sublayers {
                match sublayer {
                    Sublayer::Attention(n) => add(round, &[Query(n), Key(n), Value(n), Output(n)]),
                    Sublayer::Mamba(n) => add(round, &[MambaInput(n), MambaVectors(n), MambaOutput(n)]),
                    Sublayer::Experts(n) if self.has_latent_projections() => {
                        add(round, &[Gate(n), Down(n)]);
                        add(round + 1, &[Up(n)]);
                    }
                    Sublayer::Experts(n) => add(round, &[Gate(n)]),
                }
            }
        }
        add(self.rounds, &[Head, HeadBias]);
        weights
    }

    /// Whether the trunk projects down to the experts' width, and back up.
    pub(crate) fn has_latent_projections(&self) -> bool {
        self.expert_width != self.width
    }

    /// The block that each shard holds, in order.
    pub(crate) fn shard_blocks(&self) -> impl Iterator<Item = Block> + '_ {
        self.rows_per_shard().flat_map(|(weight, rows_each)| {
            let [rows, columns] = weight.shape(self);
            let block =
                move |start: usize| Block { weight, rows: start..rows.min(start + rows_each), columns };
            (0..rows).step_by(rows_each).map(block)
        })
    }

    /// What a part's weights consist of, in order.
    pub(crate) fn blocks(&self, part: PartId) -> Vec<Block> {
        self.full_blocks(part).into_iter().map(|block| self.stored_block(block)).collect()
    }

    /// The same, except in a hollow model, which stores less.
    pub(crate) fn full_blocks(&self, part: PartId) -> Vec<Block> {
        let whole = |weight: Weight| {
            let [rows, columns] = weight.shape(self);
            Block { weight, rows: 0..rows, columns }
        };
        match part.0.checked_sub(self.experts()) {
            Some(shard) => self.shard_blocks().nth(shard as usize).into_iter().collect(),
            None => vec![whole(Weight::ExpertInput), whole(Weight::ExpertOutput)],
        }
    }

    /// The spec with its defaults filled in, so that builds with other defaults still agree on the shards and the
    /// computation.
    pub fn pinned(&self) -> Self {
        let (usual, vocabulary) = self.shard_sizes();
        Self {
            shard_params: Some(usual),
            vocabulary_shard_params: Some(vocabulary),
            lagged_embedding: Some(self.has_lagged_embedding()),
            ..self.clone()
        }
    }

    /// The most weights in a shard, and in one of the embedding or the head.
    pub(crate) fn shard_sizes(&self) -> (usize, usize) {
        // Every trainer calls on every shard's owner. A larger grid means a larger swarm, so its
        // trunk is spread over more owners.
        let shards_wanted = (self.experts() as usize / 40).clamp(16, 128);
        let by_grid = || (self.trunk_params() / shards_wanted).clamp(SHARD_PARAMS_MIN, SHARD_PARAMS_MAX);
        let usual = self.shard_params.unwrap_or_else(by_grid);
        // Smaller shards are exchanged and saved more often, and these two matrices gain most by that.
        let smaller = (self.vocab * self.width / VOCABULARY_SHARDS).max(VOCABULARY_SHARD_PARAMS_MIN);
        (usual, self.vocabulary_shard_params.unwrap_or(usual.min(smaller)))
    }

    /// Each matrix of the trunk, with the rows in each of its shards.
    fn rows_per_shard(&self) -> impl Iterator<Item = (Weight, usize)> + '_ {
        let (usual, vocabulary) = self.shard_sizes();
        self.trunk_weights().into_iter().map(move |weight| {
            let [_, columns] = weight.shape(self);
            let params_each = match weight {
                Weight::Embedding | Weight::Head => vocabulary,
                Weight::HeadBias | Weight::MambaVectors(_) => usual.min(VECTOR_SHARD_PARAMS_MAX),
                _ => usual,
            };
            let rows_that_fit = (params_each / columns).max(1);
            (weight, 1 << rows_that_fit.ilog2())
        })
    }
}
