//! Which parts each member has owned lately.
//!
//! An owner is believed about its parts. A member that kept giving its parts back, and was given others each time,
//! could spoil the whole model. So once it has had about twice what it owns, rebalancing gives it only the same again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use super::placement::HostTable;
use crate::config::Layout;

/// After this a part counts as new to a member again, so one whose old parts can't be moved is not left idle for long.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);
/// A member may have had this many shards, experts or groups beyond twice what it owns. That spares those who own one or two.
const SPARE_PARTS: u32 = 4;

/// When each member last owned each part, in the leader's time. The next leader begins afresh.
#[derive(Default)]
pub struct PastOwners(BTreeMap<(PeerId, PartId), Duration>);

impl PastOwners {
    pub fn note(&mut self, owned: impl Iterator<Item = (PeerId, PartId)>, now: Duration) {
        self.0.extend(owned.map(|ownership| (ownership, now)));
        self.0.retain(|_, last| now - *last < REMEMBERED_FOR);
    }

    pub fn has_owned(&self, peer: PeerId, part: PartId) -> bool {
        self.0.contains_key(&(peer, part))
    }

    /// The members that may be given no new experts (`false`), or no new shards (`true`).
    pub fn over_quota(&self, layout: Layout, hosts: &HostTable) -> BTreeSet<(PeerId, bool)> {
        let mut had = BTreeMap::<(PeerId, bool), u32>::new();
        for &(peer, part) in self.0.keys() {
            *had.entry((peer, layout.is_shard(part))).or_default() += 1;
        }
        had.retain(|&(peer, is_shard), had| {
            let spare = SPARE_PARTS * if is_shard { 1 } else { layout.councils.group_size };
            *had >= 2 * hosts.owned(peer, is_shard) + spare
        });
        had.into_keys().collect()
    }
}
