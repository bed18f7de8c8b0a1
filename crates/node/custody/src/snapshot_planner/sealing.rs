//! Handing each closed manifest to the members that hold copies of its snapshot.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use super::{Planner, SnapshotHolder, View};
use crate::snapshots::{Item, MANIFESTS_PER_CALL, ManifestId, Seal, Sealed};
use crate::state_machine::catalog::Entry;

/// A plan is made every second, so this is a fifth of the slowest uplink that is planned for.
const PLAN_BYTES_MAX: usize = 256 << 10;

impl SnapshotHolder {
    /// The closed manifests that the member lacks and has not just been offered. A copy that none lists is left from the
    /// taking, and the manifest is the member's proof that it may drop that.
    fn lacking<'a>(&self, view: &View<'a>) -> impl Iterator<Item = (ManifestId, &'a Entry)> {
        let closed = view.catalog().entries().filter_map(|entry| Some((entry.closed()?, entry)));
        closed.filter(move |&(key, entry)| {
            let needs_it =
                |item: &Item| item.id == key.id && (entry.lists(item) || !view.catalog().lists(item));
            !self.keeps(key) && !self.offered.contains(&key) && self.items().iter().any(needs_it)
        })
    }
}

impl Planner {
    /// The manifests that another replica is to be asked to seal, with the signers whose certificate has this number.
    pub fn unsealed(&mut self, view: &View<'_>, signers: u64) -> Vec<ManifestId> {
        self.seals.retain(|&key, seal| view.catalog().has(key) && seal.chain.signers().number >= signers);
        let lacking = self.members.values().flat_map(|holder| holder.lacking(view));
        let mut keys: Vec<_> =
            lacking.map(|(key, _)| key).filter(|key| !self.seals.contains_key(key)).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    pub fn note_seal(&mut self, key: ManifestId, seal: Seal) {
        self.seals.insert(key, seal);
    }

    /// `bytes` is about the size of one. A member is sent all that it lacks of one date together.
    pub(super) fn manifests_to_send(&self, view: &View<'_>, bytes: usize) -> BTreeMap<PeerId, Vec<Sealed>> {
        let (mut calls, mut left) = (BTreeMap::new(), (PLAN_BYTES_MAX / bytes).max(1));
        for (&peer, holder) in self.members.iter().filter(|(_, holder)| holder.pending.is_none()) {
            let mut lacking: Vec<_> = holder.lacking(view).collect();
            lacking.sort_by_key(|&(key, _)| key);
            let mut sent = Vec::new();
            for of_one_date in lacking.chunk_by(|one, other| one.0.id == other.0.id) {
                let seal = |(key, entry): &(ManifestId, &Entry)| {
                    Some(Sealed { seal: self.seals.get(key)?.clone(), manifest: entry.manifest.clone() })
                };
                if left > 0 && sent.len() + of_one_date.len() <= MANIFESTS_PER_CALL {
                    let sealed = of_one_date.iter().map(seal).collect::<Option<Vec<_>>>().unwrap_or_default();
                    left = left.saturating_sub(sealed.len());
                    sent.extend(sealed);
                }
            }
            calls.insert(peer, sent);
        }
        calls
    }
}
