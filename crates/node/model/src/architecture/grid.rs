//! Where each expert sits in the grid, and what parts are called. A *layer* here is a layer of experts.

use std::ops::Range;

use hivemesh_ids::PartId;

use crate::ModelSpec;

impl ModelSpec {
    pub fn experts(&self) -> u32 {
        self.grid.iter().map(|&side| u32::from(side)).product()
    }

    /// Experts and shards together.
    pub fn parts(&self) -> u32 {
        self.experts() + self.shards()
    }

    pub fn is_expert(&self, part: PartId) -> bool {
        part.0 < self.experts()
    }

    /// The trunk's shards, in order.
    pub fn shard_parts(&self) -> impl Iterator<Item = PartId> + use<> {
        (self.experts()..self.parts()).map(PartId)
    }

    pub fn coordinates(&self, expert: PartId) -> Vec<u16> {
        let along = |axis: usize| expert.0 / self.stride(axis) % u32::from(self.grid[axis]);
        (0..self.grid.len()).map(|axis| along(axis) as u16).collect()
    }

    pub fn expert_at(&self, coordinates: &[u16]) -> Option<PartId> {
        if coordinates.len() != self.grid.len() {
            return None;
        }
        let descend =
            |index, (&at, &side): (&u16, &u16)| (at < side).then(|| index * u32::from(side) + u32::from(at));
        coordinates.iter().zip(&self.grid).try_fold(0, descend).map(PartId)
    }

    pub fn layer_of(&self, expert: PartId) -> usize {
        (expert.0 / self.stride(0)) as usize * self.expert_layers() / usize::from(self.grid[0])
    }

    /// The numbers of a layer's experts.
    pub fn experts_in(&self, layer: usize) -> Range<u32> {
        let indices = self.first_axis(layer);
        indices.start as u32 * self.stride(0)..indices.end as u32 * self.stride(0)
    }

    /// How many scores a layer's gate gives each token: one for each index of the first axis that
    /// belongs to the layer, then one for each index of each other axis.
    pub fn gate_width(&self, layer: usize) -> usize {
        self.sides(layer).sum()
    }

    /// Which of its layer's gate scores add up to an expert's score, one for each axis.
    pub fn score_columns(&self, expert: PartId) -> Vec<usize> {
        let layer = self.layer_of(expert);
        let within_layer = expert.0 - self.experts_in(layer).start;
        let mut start = 0;
        let column = |(axis, side)| {
            start += side;
            start - side + (within_layer / self.stride(axis)) as usize % side
        };
        self.sides(layer).enumerate().map(column).collect()
    }

    /// `"3.0.15"` for an expert, `"trunk.7"` for a shard.
    pub fn part_name(&self, part: PartId) -> String {
        match part.0.checked_sub(self.experts()) {
            Some(shard) => format!("trunk.{shard}"),
            None => self.coordinates(part).iter().map(u16::to_string).collect::<Vec<_>>().join("."),
        }
    }

    pub fn parse_part(&self, name: &str) -> Option<PartId> {
        if let Some(shard) = name.strip_prefix("trunk.") {
            return self.shard_parts().nth(shard.parse().ok()?);
        }
        self.expert_at(&name.split('.').map(|at| at.parse().ok()).collect::<Option<Vec<u16>>>()?)
    }

    /// The shape of the slab of the grid that belongs to a layer.
    pub(crate) fn sides(&self, layer: usize) -> impl Iterator<Item = usize> + '_ {
        std::iter::once(self.first_axis(layer).len()).chain(self.grid[1..].iter().map(|&side| side.into()))
    }

    fn first_axis(&self, layer: usize) -> Range<usize> {
        let start = |layer: usize| (layer * usize::from(self.grid[0])).div_ceil(self.expert_layers());
        start(layer)..start(layer + 1)
    }

    /// Experts under each index of an axis.
    fn stride(&self, axis: usize) -> u32 {
        self.grid[axis + 1..].iter().map(|&side| u32::from(side)).product()
    }
}
