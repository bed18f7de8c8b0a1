//! Manifests that are on the members' disks and not in the catalog, such as an earlier generation's. One member is enough,
//! since the seal shows that it has not made the manifest up.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::{PeerId, Version};

use super::{Planner, SnapshotHolder, View};
use crate::snapshots::{Change, ManifestId};
use crate::state_machine::PartRecord;
use crate::wire::Proposal;

impl View<'_> {
    /// Only a council that has been founded anew, or has restarted, can have lost a snapshot.
    pub(super) fn may_have_lost_some(&self) -> bool {
        let has_branched =
            |record: &PartRecord| record.in_census || record.lineage.since > Version::default();
        self.council_state.generation() > 0 || self.council_state.records.values().any(has_branched)
    }
}

impl SnapshotHolder {
    /// The manifests that the catalog wants, and that this member says it has and has yet to be asked for.
    fn unshown(&self, view: &View<'_>) -> impl Iterator<Item = ManifestId> {
        self.manifests().filter(move |&key| view.may_inherit(key) && !self.shown.contains(&key))
    }
}

impl Planner {
    /// Whom to ask for which. Each is asked of one member at a time, and alone, since its seal may be large.
    pub(super) fn wanted_manifests(&mut self, view: &View<'_>) -> BTreeMap<PeerId, Vec<ManifestId>> {
        self.found.retain(|&key, _| view.may_inherit(key));
        let awaited = self.members.values().flat_map(|holder| &holder.wanted);
        let mut asked: BTreeSet<_> = awaited.chain(self.found.keys()).copied().collect();
        let of = |(&peer, holder): (&PeerId, &SnapshotHolder)| {
            let unasked = holder.unshown(view).filter(|&key| asked.insert(key));
            (peer, unasked.take(1).collect())
        };
        self.members.iter().filter(|(_, holder)| holder.pending.is_none()).map(of).collect()
    }

    /// The oldest first, since one whose date has passed is not wanted after a later one.
    pub(super) fn inherited(&self, view: &View<'_>) -> Option<Proposal> {
        let (_, sealed) = self.found.iter().find(|&(&key, _)| view.may_inherit(key))?;
        let change = Change::Inherit(sealed.manifest.clone());
        Some(Proposal { change, witness: None, seal: Some(sealed.seal.clone()) })
    }

    /// Whether the catalog has every snapshot that a running member holds. A member that goes on naming false ones is
    /// not waited for.
    pub(super) fn has_found_all(&self, view: &View<'_>) -> bool {
        let has_shown_all =
            |one: &SnapshotHolder| one.holdings.is_some() && one.unshown(view).next().is_none();
        !view.may_have_lost_some()
            || (view.knows_members()
                && !self.found.keys().any(|&key| view.may_inherit(key))
                && self.members.values().all(has_shown_all))
            || view.has_waited_for_survivors()
    }
}
