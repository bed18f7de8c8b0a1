//! Chooses each member's partners: the members that hold its copies.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;

use super::directness::Directness;
use super::members::MemberTable;
use super::placement::lottery_number;
use crate::config::Layout;
use crate::limits::{COPIES, PARTNERS};
use crate::wire::{MemberReport, Role};

/// How far along the ring to look for partners at other addresses.
const SITES_SOUGHT_WITHIN: usize = 2 * PARTNERS;
/// Nodes that began this close together may be one person's, or one room's. A guess.
const CROWD_WITHIN: Duration = Duration::from_secs(30);
/// A link above this, 100 Mbps, is on fibre or in a rack.
const FAST_BYTES_PER_S: usize = 12_500_000;
/// A member that needs relays still holds some copies, so that they aren't all on a few open members.
const RELAYED_WEIGHT_MIN: f32 = 0.1;
/// Under this share of copies, a link is too slow to be sought out.
const SOUGHT_SHARE_MIN: f32 = 0.1;
/// Copies seek out members of another kind than their owner only if those are this share of all. Each of them then holds about 40%
/// more than its share.
const OUTSIDERS_SHARE_MIN: f32 = 0.25;

/// The members that can hold copies, in a fixed order, as in consistent hashing. An owner's copies go to those that
/// follow it, so an arrival or a death mostly changes only its neighbours' partners.
pub struct Ring {
    ring: Vec<RingMember>,
    /// Where holders are the heirs, each council has an order of its own, so that a dead host's parts have many.
    salt: Option<u32>,
    /// When each member's process began, sorted.
    beginnings_ms: Vec<i64>,
    /// How many are of each kind.
    kinds: BTreeMap<Kind, usize>,
}

/// Something that members have in common, and that may make them fail together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Fast(bool),
    Open(bool),
    Block(u16),
}

impl Kind {
    fn all_of(report: &MemberReport) -> [Self; 3] {
        let is_fast = report.capacity.link_bytes_per_s() > scaled(FAST_BYTES_PER_S) as u64;
        [Self::Fast(is_fast), Self::Open(report.open), Self::Block(report.block)]
    }
}

struct RingMember {
    peer: PeerId,
    site: u16,
    capacity: f32,
    began_ms: i64,
    kinds: [Kind; 3],
    is_slow: bool,
    /// It holds large experts that it could not inherit.
    only_holds: bool,
    is_tested: bool,
}

impl Ring {
    pub fn of(members: &MemberTable, layout: Layout, council: u16) -> Self {
        let live = members.all.keys().filter_map(|&peer| Some((peer, members.live(peer)?)));
        let able = live.filter(|(_, report)| !report.leaving && report.writable && report.has_room);
        let directness = Directness::of(members);
        let member = |(peer, report): (_, &MemberReport)| {
            let (shares, directness) = (members.shares(peer), directness.weight(report));
            let hosts = shares.hosts(Role::Experts)
                && ![shares.experts_max, report.parts_max].contains(&Some(0))
                && directness > RELAYED_WEIGHT_MIN;
            RingMember {
                peer,
                site: report.site,
                capacity: shares.get(Role::Copies) * directness.max(RELAYED_WEIGHT_MIN),
                began_ms: members.all[&peer].began_ms,
                kinds: Kind::all_of(report),
                is_slow: shares.get(Role::Copies) < SOUGHT_SHARE_MIN,
                is_tested: shares.are_tested,
                only_holds: layout.has_large_experts() && !hosts,
            }
        };
        let mut ring: Vec<RingMember> = able.map(member).collect();
        let salt = layout.has_large_experts().then_some(council.into());
        ring.sort_by_key(|member| position(member.peer, salt));
        let mut beginnings_ms: Vec<i64> = ring.iter().map(|member| member.began_ms).collect();
        beginnings_ms.sort_unstable();
        let mut kinds = BTreeMap::new();
        ring.iter().flat_map(|member| member.kinds).for_each(|kind| *kinds.entry(kind).or_default() += 1);
        Self { ring, salt, beginnings_ms, kinds }
    }

    pub fn len(&self) -> usize {
        self.ring.len()
    }

    /// The owner's partners, best first. Those at an IP address of their own are preferred. A member with twice the
    /// share counts as half as far along the ring, so each holds copies about in proportion to its share.
    pub fn partners(&self, owner: PeerId, report: &MemberReport, began_ms: i64) -> Vec<PeerId> {
        let is_before = |member: &RingMember| position(member.peer, self.salt) <= position(owner, self.salt);
        let (before, after) = self.ring.split_at(self.ring.partition_point(is_before));
        let following = after.iter().chain(before).filter(|member| member.peer != owner);
        // A newcomer's test fills its link, and then changes its share. Large copies go to it only after that.
        let has_tested = report.capacity.as_tested().is_some()
            && self.ring.iter().filter(|member| member.is_tested).count() > COPIES;
        let following = following.filter(|member| member.is_tested || !has_tested);
        let mut following: Vec<(u8, &RingMember)> = (1..).zip(following.take(SITES_SOUGHT_WITHIN)).collect();
        // Positive floats are in the same order as their bits.
        following.sort_by_key(|&(distance, member)| (f32::from(distance) / member.capacity).to_bits());
        // Two of an expert's three other holders can inherit it. The third may well be a member of another kind.
        let first = following.iter().find(|(_, member)| member.only_holds).map(|&(distance, _)| distance);
        following.sort_by_key(|&(distance, member)| member.only_holds && Some(distance) != first);
        let (mut sites, mut apart, mut together) = (vec![report.site], Vec::new(), Vec::new());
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
        let eligible = eligible.min(partners.len());
        self.bring_outsiders_forward(&mut partners[..eligible], Kind::all_of(report), began_ms);
        partners.into_iter().map(|member| member.peer).collect()
    }

    /// Orders the partners so that, for each of the owner's kinds and for the crowd that it started with, one copy is
    /// outside it. The crowd has the first claim on the second place, since in a handover
    /// the heir takes the third partner's copy.
    fn bring_outsiders_forward(&self, partners: &mut [&RingMember], kinds: [Kind; 3], began_ms: i64) {
        let within_ms = CROWD_WITHIN.as_millis() as i64;
        let crowd = began_ms.saturating_sub(within_ms)..began_ms.saturating_add(within_ms);
        let before = |end: i64| self.beginnings_ms.partition_point(|&began_ms| began_ms < end);
        // `None` is the crowd.
        let is_outside = |member: &RingMember, group: &Option<Kind>| {
            group.map_or(!crowd.contains(&member.began_ms), |kind| !member.kinds.contains(&kind))
        };
        // Where few are outside a group, each of them would hold a copy of nearly everything.
        let has_outsiders = |group: &Option<Kind>| {
            let inside = match group {
                Some(kind) => self.kinds.get(kind).copied().unwrap_or(0),
                None => before(crowd.end) - before(crowd.start),
            };
            (self.len() - inside) as f32 >= self.len() as f32 * OUTSIDERS_SHARE_MIN
        };
        let mut groups = Vec::from_iter(kinds.map(Some).into_iter().chain([None]).filter(has_outsiders));
        for place in 1..partners.len().min(COPIES - 1) {
            groups.retain(|group| !is_outside(partners[place - 1], group));
            let left =
                |&other: &usize| groups.iter().filter(|group| is_outside(partners[other], group)).count();
            let leaves_crowd = |&other: &usize| groups.contains(&None) && is_outside(partners[other], &None);
            let sought = (place..partners.len()).filter(|&other| other == place || !partners[other].is_slow);
            let best =
                sought.min_by_key(|other| Reverse((leaves_crowd(other), left(other)))).unwrap_or(place);
            partners[place..=best].rotate_right(1);
        }
    }
}

fn position(peer: PeerId, salt: Option<u32>) -> (Option<u64>, PeerId) {
    (salt.map(|salt| lottery_number(peer, salt)), peer)
}
