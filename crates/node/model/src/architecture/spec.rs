//! The sizes of a model.

use serde::{Deserialize, Serialize};

use crate::architecture::induction::Wiring;
use crate::architecture::layout::SHARD_PARAMS_MIN;
use crate::architecture::skew::Skew;
use crate::{Architecture, Groups, NemotronH, Recipe};

/// Sixteen times the largest planned grid.
const EXPERTS_MAX: usize = 1 << 16;
/// Messages number a layer in one byte.
const LAYERS_MAX: usize = 256;
/// Each axis is one more level of prefix records in the DHT.
const AXES_MAX: usize = 4;
/// Attention keeps a number for each head and pair of positions: at this length, 256 MB a head.
const CONTEXT_MAX: usize = 8192;
/// Bounds every width and the vocabulary, so that no product of them overflows.
const SIDE_MAX: usize = 1 << 20;
/// Eleven times `loom`'s expert, and half a minute of a slow uplink for each saved copy.
const EXPERT_PARAMS_MAX: usize = 1 << 25;
const _: () = assert!(EXPERT_PARAMS_MAX <= crate::codecs::golomb::LEN_MAX, "a delta must reach every weight");
/// Every trainer holds the whole trunk; this is 4 GB of it.
const TRUNK_PARAMS_MAX: usize = 1 << 30;

/// Everything that two nodes must agree on to train one model. Call [`validate`](Self::validate)
/// on one that came from outside: the rest of this crate assumes that it passed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModelSpec {
    pub vocab: usize,
    /// Of the residual stream.
    pub width: usize,
    pub layers: usize,
    pub heads: usize,
    pub head_width: usize,
    /// The most tokens that attention sees.
    pub context: usize,
    /// The experts' grid. Its first axis is divided among the [`expert_layers`](Self::expert_layers).
    pub grid: Vec<u16>,
    /// Of an expert's input and output. If it isn't `width`, the trunk projects down and back up.
    pub expert_width: usize,
    pub expert_hidden: usize,
    /// Experts that a token visits in each layer that has experts.
    pub top_k: usize,
    /// How often a forward pass waits for experts, from 1 to `layers`. The layers of one round call
    /// their experts together, and the replies join the residual stream after the last of them.
    pub rounds: usize,
    /// Gives the initial weights and the skew.
    pub seed: u64,
    pub skew: Option<Skew>,
    /// Replaces the trunk with this many plain parameters, zero at first, for trainers that bring a
    /// model of their own. Such a run has no `Trunk`, `Pass` or `Model`.
    pub dense_params: Option<usize>,
    /// The most weights in a shard of the trunk, which is cut into ranges of whole rows.
    /// [`pinned`](Self::pinned) fills this and the next in if they are left out.
    pub shard_params: Option<usize>,
    /// The same for the embedding and the head.
    pub vocabulary_shard_params: Option<usize>,
    /// The bits a number of an expert's input, its output, the output's gradient and the input's, as
    /// trainers send and ask for them. See [`Self::precision`].
    #[serde(default)]
    pub row_bits: Option<[u8; 4]>,
    /// Whether a position takes its channels from the embeddings of the last four tokens, and not just its own.
    /// See [`Self::has_lagged_embedding`].
    #[serde(default)]
    pub lagged_embedding: Option<bool>,
    #[serde(default, skip_serializing_if = "Architecture::is_hivemesh")]
    pub architecture: Architecture,
    /// Whether the first weights are wired to copy from the context (`induction.rs`). With it, 50 nodes of `loom` reached
    /// 2.12 bits a byte over twice as soon. It is off because such weights are not random, as those of a run's figures should be.
    /// Turn it on for a model of words when only the result matters (journal/first-weights.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub induction_heads: bool,
    #[serde(default, skip_serializing_if = "Recipe::is_bold")]
    pub recipe: Recipe,
}

/// Why a [`ModelSpec`] can't be trained.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SpecError {
    #[error("the model's {name} is {value}; make it between {least} and {most}")]
    OutOfRange { name: &'static str, value: usize, least: usize, most: usize },
    #[error("the grid's first axis is {axis}, too few to divide among {layers} layers; lengthen it")]
    FirstAxisTooShort { axis: u16, layers: usize },
    #[error("the skew's expert_share and call_share must each be between 0 and 1")]
    Skew,
    #[error(
        "each of row_bits must be 1, 2, 3, 4, 8 or 32, with the second at most the first, and the fourth at most the third"
    )]
    RowBits,
    #[error("induction_heads needs a nemotron_h shaped like loom's, at least four heads wide; leave it out")]
    InductionHeads,
    #[error(
        "the architecture's mixers have {0:?}; use M for Mamba and * for attention, since experts end each round"
    )]
    Mixer(char),
    #[error("the architecture's routed_scale must be between 0.01 and 100")]
    RoutedScale,
    #[error("nemotron_h has no lagged_embedding; leave it out, or set architecture = \"hivemesh\"")]
    LaggedEmbedding,
    #[error(
        "nemotron_h has equally many experts in each round; make the grid's first axis, {axis}, a multiple of {rounds}"
    )]
    UnevenRounds { axis: u16, rounds: usize },
    #[error(
        "a group is neighbours on the grid's last axis; make groups.size a divisor of {side}, and at least 2"
    )]
    GroupSize { side: usize },
    #[error(
        "groups.per_token must be enough groups to hold top_k experts, which is {least}, and fewer than a round's {count}"
    )]
    GroupsPerToken { least: usize, count: usize },
}

impl ModelSpec {
    /// Changes the depth, and keeps about as many layers in each round, and as many visits to experts for each layer.
    pub fn with_layers(self, layers: usize) -> Self {
        let scaled = |count: usize| layers.saturating_mul(count).div_ceil(self.layers.max(1));
        let (rounds, visits) = (scaled(self.rounds), scaled(self.visits_per_token()));
        let resized = Self { layers, rounds, ..self };
        Self { top_k: visits.div_ceil(resized.expert_layers().max(1)), ..resized }
    }

    /// Changes the experts' hidden width, to give each about this many parameters.
    pub fn with_expert_params(self, params: usize) -> Self {
        Self { expert_hidden: (params / (2 * self.expert_width.max(1))).max(1), ..self }
    }

    /// Of the trunk and all the experts.
    pub fn params(&self) -> usize {
        self.trunk_params() + self.experts() as usize * self.expert_params()
    }

    /// `lagged_embedding`, or else what suits the vocabulary: it helps bytes, and not words (journal/word-tokens.md).
    pub fn has_lagged_embedding(&self) -> bool {
        self.lagged_embedding.unwrap_or(self.vocab <= 256 && self.architecture.is_hivemesh())
    }

    pub fn expert_params(&self) -> usize {
        2 * self.expert_width * self.expert_hidden
    }

    pub fn validate(&self) -> Result<(), SpecError> {
        within("vocab", self.vocab, 2, SIDE_MAX)?;
        within("width", self.width, 8, SIDE_MAX)?;
        within("layers", self.layers, 1, LAYERS_MAX)?;
        within("heads", self.heads, 1, 256)?;
        within("head_width", self.head_width, 1, 1024)?;
        within("context", self.context, 1, CONTEXT_MAX)?;
        within("expert_width", self.expert_width, 1, SIDE_MAX)?;
        within("expert_hidden", self.expert_hidden, 1, SIDE_MAX)?;
        within("number of parameters in an expert", self.expert_params(), 1, EXPERT_PARAMS_MAX)?;
        within("top_k", self.top_k, 1, 64)?;
        within("rounds", self.rounds, 1, self.layers)?;
        within("number of grid axes", self.grid.len(), 1, AXES_MAX)?;
        let experts = self.grid.iter().fold(1, |product: usize, &side| product.saturating_mul(side.into()));
        within("number of experts", experts, 1, EXPERTS_MAX)?;
        if usize::from(self.grid[0]) < self.expert_layers() {
            return Err(SpecError::FirstAxisTooShort { axis: self.grid[0], layers: self.expert_layers() });
        }
        self.nemotron_h().map_or(Ok(()), |description| self.validate_nemotron_h(description))?;
        within("number of parameters in the trunk", self.trunk_params(), 0, TRUNK_PARAMS_MAX)?;
        let (usual, vocabulary) = self.shard_sizes();
        within("shard_params", usual, SHARD_PARAMS_MIN, EXPERT_PARAMS_MAX)?;
        within("vocabulary_shard_params", vocabulary, SHARD_PARAMS_MIN, EXPERT_PARAMS_MAX)?;
        // The DHT numbers shards in 16 bits.
        within("number of shards", self.shards() as usize, 0, 1 << 16)?;
        if self.row_bits.is_some_and(|bits| crate::RowPrecision::new(bits).is_none()) {
            return Err(SpecError::RowBits);
        }
        if self.induction_heads && Wiring::of(self).is_none() {
            return Err(SpecError::InductionHeads);
        }
        match self.skew {
            Some(skew) if !skew.is_valid() => Err(SpecError::Skew),
            _ => Ok(()),
        }
    }

    fn validate_nemotron_h(
        &self,
        NemotronH { mixers, mamba, routed_scale, groups }: &NemotronH,
    ) -> Result<(), SpecError> {
        within("number of mixers", mixers.len(), 1, LAYERS_MAX)?;
        if let Some(letter) =
            mixers.iter().flat_map(|layer| layer.chars()).find(|&letter| !"M*".contains(letter))
        {
            return Err(SpecError::Mixer(letter));
        }
        let blocks = mixers.iter().cycle().take(self.layers).map(String::len).sum();
        within("number of Mamba and attention blocks", blocks, 1, LAYERS_MAX)?;
        within("mamba.heads", mamba.heads, 1, 256)?;
        within("mamba.head_width", mamba.head_width, 1, 256)?;
        within("mamba.state", mamba.state, 0, 256)?;
        if !(0.01..=100.0).contains(routed_scale) {
            return Err(SpecError::RoutedScale);
        }
        if self.has_lagged_embedding() {
            return Err(SpecError::LaggedEmbedding);
        }
        if !usize::from(self.grid[0]).is_multiple_of(self.rounds) {
            return Err(SpecError::UnevenRounds { axis: self.grid[0], rounds: self.rounds });
        }
        groups.map_or(Ok(()), |groups| self.validate_groups(groups))
    }

    /// Stock programs rank a group by its two best experts, and llama.cpp refuses a model that may use every group.
    fn validate_groups(&self, Groups { size, per_token }: Groups) -> Result<(), SpecError> {
        let side = self.sides(0).last().unwrap_or(1);
        if size < 2 || !side.is_multiple_of(size) {
            return Err(SpecError::GroupSize { side });
        }
        let (least, count) = (self.top_k.div_ceil(size), self.experts_in(0).len() / size);
        match (least..count).contains(&per_token) {
            true => Ok(()),
            false => Err(SpecError::GroupsPerToken { least, count }),
        }
    }

    /// A random generator that depends only on the seed, the purpose and the index.
    pub(crate) fn rng(&self, purpose: &str, index: u64) -> rand_chacha::ChaCha8Rng {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.seed.to_le_bytes()).update(&index.to_le_bytes()).update(purpose.as_bytes());
        rand::SeedableRng::from_seed(hasher.finalize().into())
    }
}

fn within(name: &'static str, value: usize, least: usize, most: usize) -> Result<(), SpecError> {
    match (least..=most).contains(&value) {
        true => Ok(()),
        false => Err(SpecError::OutOfRange { name, value, least, most }),
    }
}
