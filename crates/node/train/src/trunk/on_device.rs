//! Has gradients compressed by the device that they are on, so that only the pushes leave it.

use std::collections::BTreeMap;

use hivemesh_ids::PartId;
use hivemesh_model::device::EqualShards;
use hivemesh_model::{LazyGradient, ShardGradient};

use super::TrunkExchange;
use super::push_size::PushSize;
use super::pushes::Basis;

impl TrunkExchange {
    /// Shards that the device leaves to the processor are not in the result.
    pub(super) fn compress_on_device(
        &self,
        gradients: &[(PartId, LazyGradient)],
        bases: &BTreeMap<PartId, Basis>,
        size: PushSize,
    ) -> BTreeMap<PartId, Option<ShardGradient>> {
        let mut pushes = BTreeMap::new();
        let share = |(part, _): &(PartId, LazyGradient)| self.shards[part].share;
        for equal in EqualShards::runs(gradients).flat_map(|run| run.chunk_by(|a, b| share(a) == share(b))) {
            let (first, LazyGradient { of_matrix, rows }) = &equal[0];
            let Some((tokens, bytes)) = self.push_size(*first, size) else { continue };
            let wanted = |(part, _): &(PartId, _)| {
                let version = bases.get(part)?.version;
                Some((version, self.shards[part].residual_life.lock().age_max(version)))
            };
            let compressed = of_matrix.compress(&EqualShards {
                first: *first,
                rows: rows.clone(),
                tokens: tokens as u32,
                bytes,
                wanted: equal.iter().map(wanted).collect(),
            });
            pushes.extend(equal.iter().map(|(part, _)| *part).zip(compressed.unwrap_or_default()));
        }
        pushes
    }
}
