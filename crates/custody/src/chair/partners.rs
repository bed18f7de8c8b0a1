//! Whose disks a member's copies go to.

use hivemesh_ids::PeerId;

use super::members::Members;
use crate::limits::{PARTNERS, SITES_SOUGHT_WITHIN};

/// The members that can hold copies, in order of id. Each owner's go to those who follow it, so that
/// everybody holds about as much, and an arrival or a death changes only its neighbours' partners.
pub struct Ring(Vec<(PeerId, u16)>);

impl Ring {
    pub fn of(members: &Members) -> Self {
        let live = members.all.keys().filter_map(|&peer| Some((peer, members.live(peer)?)));
        let able = live.filter(|(_, report)| !report.leaving && report.writable && report.has_room);
        Self(able.map(|(peer, report)| (peer, report.site)).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Those at an address of their own come first.
    pub fn partners(&self, owner: PeerId, site: u16) -> Vec<PeerId> {
        let (before, after) = self.0.split_at(self.0.partition_point(|&(peer, _)| peer <= owner));
        let following =
            after.iter().chain(before).filter(|&&(peer, _)| peer != owner).take(SITES_SOUGHT_WITHIN);
        let (mut sites, mut apart, mut together) = (vec![site], Vec::new(), Vec::new());
        for &(peer, site) in following {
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
