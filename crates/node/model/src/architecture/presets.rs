//! The sizes of model, each in both architectures.

use crate::{Architecture, Groups, Mamba, ModelSpec, NemotronH, Recipe};

impl ModelSpec {
    /// The presets' names, from the smallest to the largest.
    pub const PRESETS: [&str; 4] = ["tiny", "small", "medium", "loom"];

    /// The smallest preset, over bytes.
    pub fn tiny() -> Self {
        Self {
            vocab: 256,
            width: 64,
            layers: 4,
            heads: 2,
            head_width: 32,
            context: 64,
            grid: vec![8, 8, 8],
            expert_width: 64,
            expert_hidden: 64,
            top_k: 2,
            rounds: 1,
            seed: 0,
            skew: None,
            dense_params: None,
            shard_params: None,
            vocabulary_shard_params: None,
            row_bits: None,
            lagged_embedding: None,
            architecture: Architecture::Hivemesh,
            induction_heads: false,
            recipe: Recipe::Bold,
        }
    }

    /// The full-size preset. Set `vocab` to 256 to train it on bytes.
    pub fn loom() -> Self {
        Self {
            vocab: 32_768,
            width: 1024,
            layers: 16,
            heads: 12,
            head_width: 64,
            context: 1024,
            grid: vec![16, 16, 16],
            expert_width: 512,
            expert_hidden: 2816,
            rounds: 4,
            ..Self::tiny()
        }
    }

    /// [`Self::tiny`] as `nemotron_h`, with the same experts and as many visits to them.
    pub fn tiny_nemotron_h() -> Self {
        let mamba = Mamba { heads: 6, head_width: 16, state: 0 };
        Self { top_k: 8, architecture: nemotron_h(&["M", "*"], mamba, 4.0), ..Self::tiny() }
    }

    /// [`Self::loom`] as `nemotron_h`. Its experts are as large, but half as wide, which halves the calls' bytes.
    pub fn loom_nemotron_h() -> Self {
        let architecture = nemotron_h(&["M", "*"], Mamba { heads: 26, head_width: 64, state: 0 }, 2.0);
        Self { expert_width: 256, expert_hidden: 5632, top_k: 8, architecture, ..Self::loom() }
    }

    /// `loom` in both forms at a smaller width and depth, with experts of `expert_params` on this grid.
    fn smaller_loom(width: usize, grid: [u16; 3], expert_params: usize) -> [Self; 2] {
        [Self::loom(), Self::loom_nemotron_h()].map(|mut loom| {
            if let Architecture::NemotronH(NemotronH { mamba, .. }) = &mut loom.architecture {
                mamba.heads = mamba.heads * width / loom.width;
            }
            let heads = loom.heads * width / loom.width;
            let narrower = Self { width, heads, grid: grid.into(), expert_width: 256, ..loom };
            narrower.with_layers(grid[0].into()).with_expert_params(expert_params)
        })
    }

    /// The groups for a swarm of so many members, if the sizes allow any that save visits. Larger groups learn better, but a
    /// group has one host, so there should be one for half of the members (journal/groups-of-experts.md).
    pub fn groups_for(&self, members: usize) -> Option<Groups> {
        let choices = [16, 8, 4].map(|size| Groups { size, per_token: 2 }).into_iter();
        let mut choices = choices.filter(|&groups| {
            let grouped = self.clone().with_groups(Some(groups));
            groups.per_token < self.top_k && grouped.groups().is_some() && grouped.validate().is_ok()
        });
        let are_enough = |groups: &Groups| self.experts() as usize / groups.size >= members / 2;
        choices.clone().find(are_enough).or(choices.next_back())
    }

    /// The preset of this name, as `hivemesh` and as `nemotron_h`.
    pub fn forms_of_preset(name: &str) -> Option<[Self; 2]> {
        match name {
            "tiny" => Some([Self::tiny(), Self::tiny_nemotron_h()]),
            "small" => Some(Self::smaller_loom(256, [8, 8, 4], 1 << 18)),
            "medium" => Some(Self::smaller_loom(512, [12, 8, 8], 1 << 20)),
            "loom" => Some([Self::loom(), Self::loom_nemotron_h()]),
            _ => None,
        }
    }
}

fn nemotron_h(mixers: &[&str], mamba: Mamba, routed_scale: f32) -> Architecture {
    let mixers = mixers.iter().map(|&layer| layer.into()).collect();
    Architecture::NemotronH(NemotronH { mixers, mamba, routed_scale, groups: None })
}
