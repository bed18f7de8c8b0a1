//! Chooses each member's partners: the members that hold its copies.

use std::time::Duration;

use hivemesh_ids::PeerId;

use super::MemberReport;
use super::members::MemberTable;
use crate::limits::{COPIES, PARTNERS};

/// How far along the ring to look for partners at other addresses.
const SITES_SOUGHT_WITHIN: usize = 2 * PARTNERS;
/// Nodes that began this close together may be one person's, or one room's. A guess.
const CROWD_WITHIN: Duration = Duration::from_secs(30);
/// Copies seek out members outside the crowd only if those are this share of all. Each of them then holds about 40%
/// more than its share.
const OUTSIDERS_SHARE_MIN: f32 = 0.25;

/// The members that can hold copies, in order of id, as in consistent hashing. An owner's copies go to those that
/// follow it, so an arrival or a death mostly changes only its neighbours' partners.
pub struct Ring {
    ring: Vec<RingMember>,
    /// When each member's process began, sorted.
    beginnings_ms: Vec<i64>,
}

struct RingMember {
    peer: PeerId,
    site: u16,
    capacity: f32,
    began_ms: i64,
}

impl Ring {
    pub fn of(members: &MemberTable) -> Self {
        let live = members.all.keys().filter_map(|&peer| Some((peer, members.live(peer)?)));
        let able = live.filter(|(_, report)| !report.leaving && report.writable && report.has_room);
        let member = |(peer, report): (_, &MemberReport)| RingMember {
            peer,
            site: report.site,
            capacity: report.link_rating().into(),
            began_ms: members.all[&peer].began_ms,
        };
        let ring: Vec<RingMember> = able.map(member).collect();
        let mut beginnings_ms: Vec<i64> = ring.iter().map(|member| member.began_ms).collect();
        beginnings_ms.sort_unstable();
        Self { ring, beginnings_ms }
    }

    pub fn len(&self) -> usize {
        self.ring.len()
    }

    /// The owner's partners, best first. Those at an IP address of their own are preferred. A link that is twice as
    /// fast counts as half as far along the ring, so each member holds copies about in proportion to its link.
    pub fn partners(&self, owner: PeerId, site: u16, began_ms: i64) -> Vec<PeerId> {
        let (before, after) = self.ring.split_at(self.ring.partition_point(|member| member.peer <= owner));
        let following = after.iter().chain(before).filter(|member| member.peer != owner);
        let mut following: Vec<(u8, &RingMember)> = (1..).zip(following.take(SITES_SOUGHT_WITHIN)).collect();
        // Positive floats are in the same order as their bits.
        following.sort_by_key(|&(distance, member)| (f32::from(distance) / member.capacity).to_bits());
        let (mut sites, mut apart, mut together) = (vec![site], Vec::new(), Vec::new());
        for (_, member) in following {
            if sites.contains(&member.site) {
                together.push(member);
            } else {
                sites.push(member.site);
                apart.push(member);
            }
        }
        let eligible = if apart.len() < COPIES - 1 { PARTNERS } else { apart.len().min(PARTNERS) };
        let mut partners: Vec<&RingMember> = apart.into_iter().chain(together).take(PARTNERS).collect();
        // The outsider goes second, since in a handover the heir takes the third partner's copy.
        if let Some(place @ 2..) = self.first_outsider(partners.iter().take(eligible).copied(), began_ms) {
            partners[1..=place].rotate_right(1);
        }
        partners.into_iter().map(|member| member.peer).collect()
    }

    /// The first partner that started well apart from the owner. Machines that came together may leave together, so
    /// one copy should be outside the owner's crowd. `None` if few members are outside it, since each of those would
    /// then hold a copy of nearly everything.
    fn first_outsider<'a>(
        &self,
        mut partners: impl Iterator<Item = &'a RingMember>,
        began_ms: i64,
    ) -> Option<usize> {
        let within_ms = CROWD_WITHIN.as_millis() as i64;
        let crowd = began_ms.saturating_sub(within_ms)..began_ms.saturating_add(within_ms);
        let before = |end: i64| self.beginnings_ms.partition_point(|&began_ms| began_ms < end);
        let outsiders = self.len() - (before(crowd.end) - before(crowd.start));
        let are_enough = outsiders as f32 >= self.len() as f32 * OUTSIDERS_SHARE_MIN;
        partners.position(|member| !crowd.contains(&member.began_ms)).filter(|_| are_enough)
    }
}
