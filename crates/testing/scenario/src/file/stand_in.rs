//! From a scenario with `model.ballast = K` to the toy swarm that stands in for it. `docs/internals/stand-in.md` says why each
//! figure is scaled as it is.

use hivemesh_history::StandsFor;
use hivemesh_model::{Architecture, Groups, ModelSpec, NemotronH, SHARD_PARAMS_MIN};
use toml::Table;

use super::{FaultKind, Scenario, ScenarioError, Span};

/// The least that a model may have.
const WIDTH_MIN: usize = 8;
/// Enough that a delta's header is little of it, since the ballast multiplies both.
const EXPERT_HIDDEN: usize = 16;

impl Scenario {
    /// The scale of its stand-in, if it asks for one. The scenario must have passed [`Scenario::check`].
    pub fn ballast(&self) -> Option<u32> {
        self.model.get("ballast")?.as_integer()?.try_into().ok()
    }

    /// Refuses a scenario that only the simulator can run.
    pub fn for_real_nodes(self) -> Result<Self, ScenarioError> {
        match self.ballast() {
            Some(_) => {
                Err(ScenarioError("model.ballast is for `lab sim`; use that, or remove the key".into()))
            }
            None => Ok(self),
        }
    }

    /// The toy swarm, or `None` without `model.ballast`. The error says what to fix.
    pub fn stand_in(&self) -> Result<Option<Self>, String> {
        let Some(scale) = self.model.get("ballast") else { return Ok(None) };
        let scale = (self.ballast().filter(|scale| scale.is_power_of_two()))
            .ok_or_else(|| format!("model.ballast is {scale}; make it a power of two, such as 8"))?;
        let (mut toy, spec) = (self.clone(), toy_model(&self.resolve_model()?, scale as usize)?);
        toy.model = Table::try_from(spec).map_err(|error| error.to_string())?;

        let fewer = |count: &mut usize| *count = count.div_ceil(scale as usize);
        let slower = |Span(mbps): &mut Span| *mbps = mbps.map(|mbps| mbps / f64::from(scale));
        fewer(&mut toy.swarm.nodes);
        toy.swarm.disk_mb = self.swarm.disk_mb.map(|mb| mb / f64::from(scale));
        toy.swarm.memory_mb = None;
        toy.links
            .classes
            .iter_mut()
            .flat_map(|class| [&mut class.up_mbps, &mut class.down_mbps])
            .for_each(slower);
        for fault in &mut toy.faults {
            fault.select.count.iter_mut().for_each(fewer);
            match &mut fault.kind {
                FaultKind::Link(link) => link.up_mbps.iter_mut().chain(&mut link.down_mbps).for_each(slower),
                FaultKind::Crowd { nodes } => fewer(nodes),
                FaultKind::Partition { from: Some(from), .. } => from.count.iter_mut().for_each(fewer),
                _ => {}
            }
        }
        // A node is K times slower, and stands for about K nodes.
        let rate_factor = f64::from(scale) * self.swarm.nodes as f64 / toy.swarm.nodes as f64;
        toy.stands_for = Some(StandsFor { nodes: self.swarm.nodes, rate_factor });
        toy.check().map_err(|problem| format!("with model.ballast = {scale}, {problem}"))?;
        Ok(Some(toy))
    }
}

/// It keeps the layers, the rounds and the experts' rows. It has a K-th of the experts and of the context, and about a
/// K-th of the shards, each a K-th of the size.
fn toy_model(full: &ModelSpec, scale: usize) -> Result<ModelSpec, String> {
    let mut grid = full.grid.clone();
    for _ in 0..scale.ilog2() {
        // Groups stay whole if they can, so that a visit has as many rows and experts as at full size.
        let (last, group) = (grid.len() - 1, full.groups().map_or(1, |groups| groups.size));
        let sides = grid.iter_mut().enumerate().skip(1).filter(|(_, side)| side.is_multiple_of(2));
        let keeps_groups = |axis, side: u16| axis != last || usize::from(side / 2).is_multiple_of(group);
        let longest =
            sides.max_by_key(|(axis, side)| (keeps_groups(*axis, **side), **side)).map(|(_, side)| side);
        *longest.ok_or("model.ballast must divide the experts in a layer; make it smaller")? /= 2;
    }
    // Every matrix of the trunk has the width as one side. If that can't shrink enough, the other sides do.
    let width = (full.width / scale.pow(2)).max(WIDTH_MIN);
    let rest = (scale.pow(2) * width / full.width).max(1);
    let pinned = full.pinned();
    let smaller = |params: Option<usize>| params.map(|params| (params / scale).max(SHARD_PARAMS_MIN));
    let toy = ModelSpec {
        grid,
        width,
        vocab: (full.vocab / rest).max(2),
        heads: full.heads.div_ceil(rest),
        head_width: (full.heads * full.head_width / rest / full.heads.div_ceil(rest)).max(2),
        context: (full.context / scale).max(1),
        expert_hidden: EXPERT_HIDDEN.min(full.expert_hidden / scale).max(1),
        shard_params: smaller(pinned.shard_params),
        vocabulary_shard_params: smaller(pinned.vocabulary_shard_params),
        ..pinned
    };
    Ok(with_groups_that_fit(with_narrower_mamba(toy, rest, scale)))
}

/// A toy with very few experts must have smaller groups, or none.
fn with_groups_that_fit(toy: ModelSpec) -> ModelSpec {
    let Some(groups) = toy.groups().filter(|_| toy.validate().is_err()) else { return toy };
    with_groups_that_fit(
        toy.with_groups((groups.size > 2).then_some(Groups { size: groups.size / 2, ..groups })),
    )
}

/// A Mamba block's matrices need only be `rest` times narrower. But its vectors don't shrink with the trunk's width, and
/// are pushed whole. So the block is made `scale` times narrower still, and attention gets the weights that it loses.
fn with_narrower_mamba(toy: ModelSpec, rest: usize, scale: usize) -> ModelSpec {
    let narrower = |factor: usize| {
        let mut toy = toy.clone();
        if let Architecture::NemotronH(NemotronH { mamba, .. }) = &mut toy.architecture {
            let heads = mamba.heads.div_ceil(factor);
            (mamba.heads, mamba.head_width) = (heads, (mamba.inner_width() / factor / heads).max(1));
        }
        toy
    };
    let (in_proportion, narrow) = (narrower(rest), narrower(rest * scale));
    let each_head =
        ModelSpec { heads: narrow.heads + 1, ..narrow.clone() }.trunk_params() - narrow.trunk_params();
    match in_proportion.trunk_params().saturating_sub(narrow.trunk_params()).checked_div(each_head) {
        Some(more) => ModelSpec { heads: narrow.heads + more, ..narrow },
        None => in_proportion,
    }
}
