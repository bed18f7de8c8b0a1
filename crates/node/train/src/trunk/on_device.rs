//! Has gradients compressed by the device that they are on, so that only the pushes leave it.

use std::collections::BTreeMap;

use hivemesh_ids::PartId;
use hivemesh_model::device::EqualShards;
use hivemesh_model::{LazyGradient, ShardGradient};

use super::TrunkExchange;
use super::push_size::PushSize;
use super::pushes::Basis;

impl TrunkExchange {
    /// Shards that the device leaves to the processor are not in the result, and those that it holds have no push.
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
            let wanted = |(part, _): &(PartId, _)| {
                let version = bases.get(part)?.version;
                Some((version, self.shards[part].residual_life.lock().age_max(version)))
            };
            let shards =
                EqualShards { first: *first, rows: rows.clone(), wanted: equal.iter().map(wanted).collect() };
            let compressed = match self.push_size(*first, size) {
                Some((tokens, bytes)) => of_matrix.compress(&shards, tokens as u32, bytes),
                None => of_matrix.hold(&shards).then(|| vec![None; equal.len()]),
            };
            pushes.extend(equal.iter().map(|(part, _)| *part).zip(compressed.unwrap_or_default()));
        }
        pushes
    }
}
