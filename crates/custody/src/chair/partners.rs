//! Whose disks a member's copies go to.

use hivemesh_ids::PeerId;

use super::members::Members;
use crate::limits::{PARTNERS, SITES_SOUGHT_WITHIN};

/// The members that can hold copies, in order of id. Each owner's go to those who follow it, so that
/// an arrival or a death changes only its neighbours' partners.
pub struct Ring(Vec<Keeper>);

struct Keeper {
    peer: PeerId,
    site: u16,
    capacity: f32,
}

impl Ring {
    pub fn of(members: &Members) -> Self {
        let live = members.all.keys().filter_map(|&peer| Some((peer, members.live(peer)?)));
        let able = live.filter(|(_, report)| !report.leaving && report.writable && report.has_room);
        Self(
            able.map(|(peer, report)| Keeper { peer, site: report.site, capacity: report.capacity() })
                .collect(),
        )
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Those at an address of their own come first. A link that is twice as fast counts as half as far
    /// along the ring, so everybody holds about in proportion to its link.
    pub fn partners(&self, owner: PeerId, site: u16) -> Vec<PeerId> {
        let (before, after) = self.0.split_at(self.0.partition_point(|keeper| keeper.peer <= owner));
        let following = after.iter().chain(before).filter(|keeper| keeper.peer != owner);
        let mut following: Vec<(u8, &Keeper)> = (1..).zip(following.take(SITES_SOUGHT_WITHIN)).collect();
        // Positive floats are in the same order as their bits.
        following.sort_by_key(|&(distance, keeper)| (f32::from(distance) / keeper.capacity).to_bits());
        let (mut sites, mut apart, mut together) = (vec![site], Vec::new(), Vec::new());
        for (_, &Keeper { peer, site, .. }) in following {
            if sites.contains(&site) {
                together.push(peer);
            } else {
                sites.push(site);
                apart.push(peer);
            }
        }
        apart.into_iter().chain(together).take(PARTNERS).collect()
    }
}
