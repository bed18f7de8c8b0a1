//! Chooses each member's partners: the members that hold its copies.
//!
//! Large experts' saves go at the pace of their busiest holder, and a new holder must first fetch whole checkpoints. So their
//! holders are chosen by load, and then stay (`journal/holders-that-stay.md`).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;

use super::directness::Directness;
use super::members::{MemberInfo, MemberTable};
use super::placement::lottery_number;
use crate::config::Layout;
use crate::limits::{COPIES, PARTNERS};
use crate::state_machine::CouncilState;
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

/// A holder of large experts stays until it is this many times as loaded as another would be. The change costs about five rounds of deltas.
const KEPT_UNTIL_TIMES_AS_LOADED: f32 = 3.0;
/// Calls and pushes leave transfers about a quarter of a host's downlink, and this many times as much of another member's.
const ROOM_WITHOUT_HOSTING: f32 = 2.5;

/// The members that can hold copies, in a fixed order, as in consistent hashing. An owner's copies go to those that
/// follow it, so an arrival or a death mostly changes only its neighbours' partners.
pub struct Ring {
    ring: Vec<RingMember>,
    /// Where holders are the heirs, each council has an order of its own, so that a dead host's parts have many.
    salt: Option<u32>,
    layout: Layout,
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
    position: (Option<u64>, PeerId),
    site: u16,
    capacity: f32,
    began_ms: i64,
    kinds: [Kind; 3],
    is_slow: bool,
    /// It holds large experts that it could not inherit.
    only_holds: bool,
    is_tested: bool,
}

/// One owner's large experts, and who holds them now.
#[derive(Default)]
struct Holding {
    experts: u32,
    holders: Vec<PeerId>,
}

/// How many large experts each member holds for others, in this council.
type Loads = BTreeMap<PeerId, u32>;

impl Ring {
    pub fn of(members: &MemberTable, layout: Layout, council: u16) -> Self {
        let live = members.all.keys().filter_map(|&peer| Some((peer, members.live(peer)?)));
        let able = live.filter(|(_, report)| !report.leaving && report.writable && report.has_room);
        let directness = Directness::of(members);
        let salt = layout.has_large_experts().then_some(council.into());
        let member = |(peer, report): (_, &MemberReport)| {
            let (shares, directness) = (members.shares(peer), directness.weight(report));
            let hosts = shares.hosts(Role::Experts)
                && ![shares.experts_max, report.parts_max].contains(&Some(0))
                && directness > RELAYED_WEIGHT_MIN;
            let only_holds = layout.has_large_experts() && !hosts;
            let room = if only_holds && layout.has_groups() { ROOM_WITHOUT_HOSTING } else { 1.0 };
            RingMember {
                peer,
                position: position(peer, salt),
                site: report.site,
                capacity: shares.get(Role::Copies) * room * directness.max(RELAYED_WEIGHT_MIN),
                began_ms: members.all[&peer].began_ms,
                kinds: Kind::all_of(report),
                is_slow: shares.get(Role::Copies) < SOUGHT_SHARE_MIN,
                is_tested: shares.are_tested,
                only_holds,
            }
        };
        let mut ring: Vec<RingMember> = able.map(member).collect();
        ring.sort_by_key(|member| member.position);
        let mut beginnings_ms: Vec<i64> = ring.iter().map(|member| member.began_ms).collect();
        beginnings_ms.sort_unstable();
        let mut kinds = BTreeMap::new();
        ring.iter().flat_map(|member| member.kinds).for_each(|kind| *kinds.entry(kind).or_default() += 1);
        Self { ring, salt, layout, beginnings_ms, kinds }
    }

    pub fn len(&self) -> usize {
        self.ring.len()
    }

    /// Each live member's partners, best first.
    pub fn partners(&self, members: &MemberTable, state: &CouncilState) -> BTreeMap<PeerId, Vec<PeerId>> {
        let (mut holdings, mut loads) = (self.holdings(members, state), Loads::new());
        for Holding { experts, holders } in holdings.values() {
            holders.iter().for_each(|&holder| *loads.entry(holder).or_default() += experts);
        }
        let of_member = |(&owner, member): (&PeerId, &MemberInfo)| {
            let (report, holding) = (members.live(owner)?, holdings.remove(&owner).unwrap_or_default());
            holding.holders.iter().for_each(|&holder| *loads.entry(holder).or_default() -= holding.experts);
            let candidates = self.candidates(owner, report, &holding, &loads);
            let partners = self.diversify(candidates, report, member.began_ms);
            let holders = partners.iter().take(COPIES - 1);
            holders.for_each(|&holder| *loads.entry(holder).or_default() += holding.experts);
            Some((owner, partners))
        };
        members.all.iter().filter_map(of_member).collect()
    }

    /// An owner's present holders are those that have most of its saves, and then those that it was last told to use.
    fn holdings(&self, members: &MemberTable, state: &CouncilState) -> BTreeMap<PeerId, Holding> {
        let mut owned = BTreeMap::<PeerId, (u32, BTreeMap<PeerId, u32>)>::new();
        let is_large = |part| self.layout.has_large_experts() && !self.layout.is_shard(part);
        for (_, record) in state.records.iter().filter(|&(&part, _)| is_large(part)) {
            let Some(owner) = record.owner else { continue };
            let (experts, held) = owned.entry(owner.peer).or_default();
            *experts += 1;
            let holders = record.saved.iter().flat_map(|saved| members.able_holders(saved));
            holders.for_each(|holder| *held.entry(holder).or_default() += 1);
        }
        let of_owner = |(owner, (experts, held)): (PeerId, (u32, BTreeMap<PeerId, u32>))| {
            let assignment = members.all.get(&owner).and_then(|member| member.assignment.as_ref());
            let last = assignment.filter(|last| last.tasks.iter().any(|task| is_large(task.part)));
            let told = Vec::from_iter(last.iter().flat_map(|last| &last.partners).take(COPIES - 1));
            let untold = held.keys().filter(|holder| !told.contains(holder));
            let mut holders = Vec::from_iter(told.iter().copied().chain(untold).copied());
            holders.retain(|&holder| holder != owner && self.member(holder).is_some());
            let order = holders.clone();
            holders.sort_by_key(|holder| Reverse(held.get(holder)));
            holders.truncate(COPIES - 1);
            // Their order decides which outsiders are sought, so it must not change with each save.
            holders.sort_by_key(|holder| order.iter().position(|other| other == holder));
            (owner, Holding { experts, holders })
        };
        owned.into_iter().map(of_owner).collect()
    }

    fn member(&self, peer: PeerId) -> Option<&RingMember> {
        let place = self.ring.binary_search_by_key(&position(peer, self.salt), |member| member.position);
        place.ok().map(|place| &self.ring[place])
    }

    /// The owner's holders, and those that follow it in the ring, cheapest first. A member with twice the share counts as half
    /// as loaded, or, for small parts, as half as far along the ring. So each holds copies about in proportion to its share.
    fn candidates(
        &self,
        owner: PeerId,
        report: &MemberReport,
        Holding { experts, holders }: &Holding,
        loads: &Loads,
    ) -> Vec<&RingMember> {
        let is_before = |member: &RingMember| member.position <= position(owner, self.salt);
        let (before, after) = self.ring.split_at(self.ring.partition_point(is_before));
        let is_new = |member: &&RingMember| member.peer != owner && !holders.contains(&member.peer);
        // A newcomer's test fills its link, and then changes its share. Large copies go to it only after that.
        let has_tested = report.capacity.as_tested().is_some()
            && self.ring.iter().filter(|member| member.is_tested).count() > COPIES;
        let following = after.iter().chain(before).filter(is_new);
        let following = following.filter(|member| member.is_tested || !has_tested).take(SITES_SOUGHT_WITHIN);
        let all = holders.iter().filter_map(|&holder| self.member(holder)).chain(following);
        let cost = |(distance, member): (u32, _)| {
            let &RingMember { peer, capacity, .. } = member;
            let load = if *experts == 0 { distance } else { loads.get(&peer).unwrap_or(&0) + experts };
            let tolerance = if holders.contains(&peer) { KEPT_UNTIL_TIMES_AS_LOADED } else { 1.0 };
            (load as f32 / capacity / tolerance, member)
        };
        let mut costs = Vec::from_iter((1..).zip(all).map(cost));
        costs.sort_by(|one, other| one.0.total_cmp(&other.0));
        let mut candidates = Vec::from_iter(costs.into_iter().map(|(_, member)| member));
        let (chosen, place) =
            (candidates.len().min(COPIES - 1), |peer| holders.iter().position(|&one| one == peer));
        candidates[..chosen].sort_by_key(|member| place(member.peer).unwrap_or(usize::MAX));
        candidates
    }

    /// Picks partners that are unlikely to fail together. Those at an IP address of their own are preferred.
    fn diversify(
        &self,
        mut candidates: Vec<&RingMember>,
        report: &MemberReport,
        began_ms: i64,
    ) -> Vec<PeerId> {
        // Two of an expert's three other holders can inherit it. The third may well be a member of another kind.
        let first = candidates.iter().find(|member| member.only_holds).map(|member| member.peer);
        candidates.sort_by_key(|member| member.only_holds && Some(member.peer) != first);
        let (mut sites, mut apart, mut together) = (vec![report.site], Vec::new(), Vec::new());
        for member in candidates {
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
