//! Which sublayers a model has, and in what order. The rest of the crate reads this list, so that one transformer
//! serves both architectures.

use serde::{Deserialize, Serialize};

use crate::ModelSpec;

/// The positions that a Mamba block's convolution spans.
pub const CONVOLUTION_TAPS: usize = 4;

/// `nemotron_h` has no bias in its head, and learns far more slowly for it. So its bias is multiplied by the mean of the
/// head's input and by this, which an export can fold into the head exactly. The product is near 1 at first.
pub const FOLDED_BIAS_GAIN: f32 = 2.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Architecture {
    /// Every layer is attention with ALiBi, and then experts. Only Hivemesh's own code loads it.
    #[default]
    Hivemesh,
    /// What `transformers` and llama.cpp load under this name.
    NemotronH(NemotronH),
}

/// Mamba-2 blocks and attention without positions, with one block of experts at the end of each round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NemotronH {
    /// The blocks of each layer in turn, where `M` is Mamba-2 and `*` is attention. The list repeats.
    pub mixers: Vec<String>,
    pub mamba: Mamba,
    /// What the weights of a token's experts add up to.
    pub routed_scale: f32,
    /// Without it, a token may use any of a block's experts. With it the gate has less choice, but a row crosses the
    /// network once for each group, and not for each expert (journal/groups-of-experts.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups: Option<Groups>,
}

/// Group-limited routing, as in DeepSeek-V3: all of a token's experts in a block are within a few groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Groups {
    /// A group is so many neighbours on the grid's last axis.
    pub size: usize,
    /// The groups that a token may use.
    pub per_token: usize,
}

/// The sizes of a Mamba-2 block (Dao and Gu, 2024), whose heads all share one `B` and one `C`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mamba {
    pub heads: usize,
    pub head_width: usize,
    /// The numbers of state that each channel has. With none, the block is a short gated convolution.
    ///
    /// The presets have none: it gained nothing at contexts up to 512, and a graphics card can't run it yet. Try 8 at a
    /// context of 1,024, where it gained a toy 0.02 to 0.06 bits a byte (journal/stock-architecture.md).
    pub state: usize,
}

/// One addition to the residual stream. The number counts those of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sublayer {
    Mamba(usize),
    Attention(usize),
    Experts(usize),
}

impl Architecture {
    pub fn is_hivemesh(&self) -> bool {
        *self == Self::Hivemesh
    }

    /// As a run file names it.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Hivemesh => "hivemesh",
            Self::NemotronH(_) => "nemotron_h",
        }
    }
}

impl Mamba {
    /// Of `x`, of its gate and of the output.
    pub fn inner_width(&self) -> usize {
        self.heads * self.head_width
    }

    /// Of what is convolved: `x`, `B` and `C`.
    pub fn convolved_width(&self) -> usize {
        self.inner_width() + 2 * self.state
    }

    /// Of the input's projection: the gate, what is convolved, and each head's time step.
    pub fn projected_width(&self) -> usize {
        self.inner_width() + self.convolved_width() + self.heads_with_state()
    }

    /// The length of the block's small vectors together. They are one weight, so that they take few shards.
    pub fn vectors_len(&self) -> usize {
        CONVOLUTION_TAPS * self.convolved_width() + 3 * self.heads_with_state()
    }

    /// The convolution's taps `[convolved width, 4]`, and each head's `dt_bias`, `A_log` and `D`.
    pub fn split_vectors<'a>(&self, vectors: &'a [f32]) -> [&'a [f32]; 4] {
        let (taps, rest) = vectors.split_at(CONVOLUTION_TAPS * self.convolved_width());
        let heads = self.heads_with_state();
        [taps, &rest[..heads], &rest[heads..2 * heads], &rest[2 * heads..]]
    }

    fn heads_with_state(&self) -> usize {
        if self.state == 0 { 0 } else { self.heads }
    }
}

impl ModelSpec {
    pub fn nemotron_h(&self) -> Option<&NemotronH> {
        match &self.architecture {
            Architecture::Hivemesh => None,
            Architecture::NemotronH(description) => Some(description),
        }
    }

    pub fn groups(&self) -> Option<Groups> {
        self.nemotron_h()?.groups
    }

    /// Only a `nemotron_h` can have any.
    pub fn with_groups(mut self, groups: Option<Groups>) -> Self {
        if let Architecture::NemotronH(description) = &mut self.architecture {
            description.groups = groups;
        }
        self
    }

    /// The sizes of its Mamba blocks, which are zero if it can have none.
    pub fn mamba(&self) -> Mamba {
        self.nemotron_h().map_or(Mamba { heads: 0, head_width: 0, state: 0 }, |description| description.mamba)
    }

    /// How many sublayers call experts. The grid and the gate call each of them a *layer*.
    pub fn expert_layers(&self) -> usize {
        if self.architecture.is_hivemesh() { self.layers } else { self.rounds }
    }

    pub fn sublayers(&self) -> Vec<Sublayer> {
        self.sublayers_by_round().concat()
    }

    /// The sublayers as `nemotron_h` writes them, such as `M*M*E`.
    pub fn pattern(&self) -> String {
        let letter = |sublayer| match sublayer {
            Sublayer::Mamba(_) => 'M',
            Sublayer::Attention(_) => '*',
            Sublayer::Experts(_) => 'E',
        };
        self.sublayers().into_iter().map(letter).collect()
    }

    pub(crate) fn sublayers_by_round(&self) -> Vec<Vec<Sublayer>> {
        let (mut mambas, mut attentions) = ((0..).map(Sublayer::Mamba), (0..).map(Sublayer::Attention));
        let of_round = |round: usize| {
            let layers = round * self.layers / self.rounds..(round + 1) * self.layers / self.rounds;
            let Some(NemotronH { mixers, .. }) = self.nemotron_h() else {
                return layers
                    .flat_map(|layer| [Sublayer::Attention(layer), Sublayer::Experts(layer)])
                    .collect();
            };
            (layers.flat_map(|layer| mixers[layer % mixers.len()].chars()))
                .filter_map(|letter| if letter == 'M' { mambas.next() } else { attentions.next() })
                .chain([Sublayer::Experts(round)])
                .collect()
        };
        (0..self.rounds).map(of_round).collect()
    }
}
