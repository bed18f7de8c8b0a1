//! Gives parts to owners: at once if they have none (failover), and by a handover if that evens the load
//! (rebalancing). A part that nobody has room for waits on disk. A group of experts goes to one host, unless none has room
//! for all of it.

mod handovers;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_world::Meter;
use parking_lot::Mutex;

use super::directness::Directness;
use super::lot::{Lot, Part};
use super::members::MemberTable;
use super::past_owners::PastOwners;
use super::placement::{HostLoad, HostTable, Rank, SHARE_LEAST, ShardWeights, expert_mb};
use super::stagnation::Stagnation;
use crate::config::Layout;
use crate::limits::COPIES_MIN;
use crate::state_machine::{Command, CouncilState, Owner, PartRecord};
use crate::wire::{LinkTest, Role, SHARE_MAX};

/// Parts are rebalanced once no newcomer has arrived for this long...
const ARRIVALS_QUIET: Duration = Duration::from_secs(2);
/// ...and this much longer for each MB of an expert, since even an untrained one takes a while to make...
const QUIET_PER_MB: Duration = Duration::from_secs(2);
/// ...or, while they keep coming, after this many times as long.
const SPREAD_AFTER_QUIETS: u32 = 6;
/// Where experts are large, one in this many members isn't waited for. The last of a crowd take twice as long as the rest.
const STRAGGLERS_ONE_IN: usize = 10;
/// New parts that a node is given at a time, so that a founder isn't handed them all just before others come.
const INTAKE_MAX: usize = 32;
/// A part is taken from an owner that has started no part in this time. A full-size fetch takes 5 to 25 s.
const OWNER_PATIENCE: Duration = Duration::from_secs(45);
/// A handover is planned afresh if none of its group has moved in this time.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(120);
/// The experts that a host is to fetch at once, from all its councils. It is what transfers get of a busy link of 10
/// Mbps within `OWNER_PATIENCE`.
const FETCHING_MB_MAX: f32 = 14.0;
/// The share of shards for a host behind a router. It is over a half, so that one shard there is preferred to a
/// second on an open host.
const SHARD_SHARE_BEHIND_NAT: f32 = 0.6;
/// The share of shards for a host that answers no pulls. It is so small that it gets one only if nobody else has room.
const SHARD_SHARE_SHUNNED: f32 = 1e-6;
/// The same for any part, and an owner that has stopped saving.
const SHARE_AVOIDED: f32 = 1e-9;
/// The same, for a host that has too little processor to answer calls.
const SHARE_STARVED: f32 = 1e-6;
/// A host whose share is above this is at worst slow, whatever multiple of the usual capacity it has.
const SHARE_SOUND: f32 = SHARE_STARVED * SHARE_MAX;

pub struct OwnerPlanner {
    layout: Layout,
    pub me: PeerId,
    pub shard_weights: ShardWeights,
    /// The handovers that are under way, with their heirs. A part that its owner has no room for may have no heir.
    handovers: BTreeMap<PartId, Wait<Option<PeerId>>>,
    /// Parts whose owners have not yet said that they run.
    starting: BTreeMap<PartId, Wait<()>>,
    /// How much of the time for which their overload is borne has passed, for hosts of large experts.
    overloads: BTreeMap<PeerId, f32>,
    past: PastOwners,
    stagnation: Stagnation,
    last_spread: Duration,
    next_move_for_speed: Duration,
    /// Whether the last plan found nothing to move.
    even: bool,
    /// How many parts the last plan found no room for.
    unplaced: u32,
    /// The moves that the meter has yet to count, with their reasons.
    moves: Mutex<Vec<(PartId, &'static str)>>,
}

struct Wait<T> {
    epoch: u32,
    since: Duration,
    on: T,
}

/// Why a part is to have a new owner, without the help of its present one.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    NoOwner,
    Ended(PeerId),
    Withheld(PeerId),
    Stagnant(PeerId),
    HeldUp(PeerId),
    NeverStarted(PeerId),
    /// Two councils have each given a group to an heir that has memory for one.
    Crowded(PeerId),
}

impl Need {
    fn label(self, members: &MemberTable) -> &'static str {
        match self {
            Self::NoOwner => "no_owner",
            Self::Ended(owner) if members.is_dead(owner) => "owner_dead",
            Self::Ended(owner) if members.distrusted.contains(&owner) => "owner_distrusted",
            Self::Ended(_) => "owner_restarted",
            Self::Withheld(_) => "shunned",
            Self::Stagnant(_) => "stagnant",
            Self::HeldUp(_) => "starved",
            Self::NeverStarted(_) => "never_started",
            Self::Crowded(_) => "no_room",
        }
    }
}

#[derive(Default)]
struct Grants {
    given: BTreeMap<Owner, Vec<(PartId, u32)>>,
    vacated: Vec<(PartId, u32)>,
}

impl OwnerPlanner {
    pub fn new(layout: Layout, me: PeerId) -> Self {
        Self {
            layout,
            me,
            shard_weights: ShardWeights::default(),
            handovers: BTreeMap::new(),
            starting: BTreeMap::new(),
            overloads: BTreeMap::new(),
            past: PastOwners::default(),
            stagnation: Stagnation::default(),
            last_spread: Duration::ZERO,
            next_move_for_speed: Duration::ZERO,
            even: false,
            unplaced: 0,
            moves: Mutex::default(),
        }
    }

    pub fn heir(&self, part: PartId) -> Option<PeerId> {
        self.handovers.get(&part)?.on
    }

    pub fn is_moving(&self, part: PartId) -> bool {
        self.handovers.contains_key(&part)
    }

    pub fn unplaced(&self) -> u32 {
        self.unplaced
    }

    pub fn is_running(&self, part: PartId) -> bool {
        !self.starting.contains_key(&part)
    }

    pub fn is_settled(&self) -> bool {
        self.even && self.handovers.is_empty() && self.starting.is_empty()
    }

    fn note_move(
        &self,
        hosts: &HostTable,
        part: PartId,
        from: Option<PeerId>,
        to: Option<PeerId>,
        why: &'static str,
    ) {
        tracing::debug!(part = part.0, why, from = ?hosts.describe(from), to = ?hosts.describe(to), "a part moves");
        self.moves.lock().push((part, why));
    }

    pub fn count_moves(&self, meter: &Meter) {
        for (part, why) in self.moves.lock().drain(..) {
            meter.count(if self.layout.is_shard(part) { "shard_moves" } else { "expert_moves" }, why, 1);
        }
    }

    /// Notes which parts run, and forgets handovers that are over or hopeless.
    pub fn observe(&mut self, council_state: &CouncilState, members: &MemberTable) {
        let now = members.now;
        let has_moved = |part: &PartId, wait: &mut Wait<_>| {
            council_state.records.get(part).is_none_or(|record| record.epoch != wait.epoch)
        };
        let moved = self.handovers.extract_if(.., has_moved);
        let under_way = BTreeSet::from_iter(moved.map(|(part, _)| self.layout.group_of(part)));
        self.handovers.retain(|&part, Wait { since, on: heir, .. }| {
            if under_way.contains(&self.layout.group_of(part)) {
                *since = now;
            }
            heir.is_none_or(|heir| members.stays(heir)) && now - *since < HANDOVER_PATIENCE
        });
        let mut progressing = Vec::new();
        for (&part, record) in &council_state.records {
            let report = record
                .owner
                .and_then(|owner| members.live(owner.peer).filter(|report| report.life == owner.life));
            if report.is_some_and(|report| report.running.binary_search(&(part, record.epoch)).is_ok()) {
                progressing.extend(self.starting.remove(&part).and(record.owner));
            } else if self.starting.get(&part).is_none_or(|wait| wait.epoch != record.epoch) {
                self.starting.insert(part, Wait { epoch: record.epoch, since: now, on: () });
            }
        }
        // An owner with many parts to fetch is not stuck while it keeps starting them.
        for (part, wait) in &mut self.starting {
            let owner = council_state.records.get(part).and_then(|record| record.owner);
            if owner.is_some_and(|owner| progressing.contains(&owner)) {
                wait.since = now;
            }
        }
        self.stagnation
            .observe(self.layout, council_state, members, |part| !self.starting.contains_key(&part));
    }

    /// Makes the next plan wait a while for a pause in arrivals, so that a crowd's parts needn't move twice.
    pub fn await_arrivals(&mut self, members: &MemberTable) {
        self.last_spread = members.now;
    }

    /// The `awaited` parts stay with their silent owners.
    pub fn plan(
        &mut self,
        council_state: &CouncilState,
        members: &MemberTable,
        awaited: &BTreeSet<PartId>,
    ) -> Vec<Command> {
        let owned =
            council_state.records.iter().filter_map(|(&part, record)| Some((record.owner?.peer, part)));
        self.past.note(owned, members.now);
        let mut hosts = self.hosts(council_state, members);
        let mut grants = Grants::default();
        let quiet = ARRIVALS_QUIET + QUIET_PER_MB * expert_mb(self.layout).round() as u32;
        // Until members know how many councils to serve, each is only at its first, so most have yet to arrive.
        let unsure = members.available().filter(|(_, report)| report.councils_served == 0).count();
        // But a founder whom nobody has joined has nobody to wait for.
        let is_alone = members.available().all(|(peer, _)| peer == self.me);
        let have_come = self.layout.councils() == 1 || is_alone || 2 * unsure <= members.available().count();
        if !have_come {
            self.await_arrivals(members);
        }
        let stragglers =
            if self.layout.has_large_experts() { members.available().count() / STRAGGLERS_ONE_IN } else { 0 };
        let is_settling_in = |link_test, since: Duration| match link_test {
            LinkTest::NotBegun => since < quiet,
            // A test takes seconds, so a member that goes on saying that it is at one holds nothing up.
            LinkTest::UnderWay => since < quiet * SPREAD_AFTER_QUIETS,
            // Others have had as long as its test took, to come with it.
            LinkTest::Done(..) => since < ARRIVALS_QUIET,
        };
        let calm = have_come && members.count_arrivals(is_settling_in) <= stragglers;
        let spreading = calm || members.now - self.last_spread >= quiet * SPREAD_AFTER_QUIETS;
        let mut intake = INTAKE_MAX.div_ceil(self.layout.councils().into()) * hosts.all.len();
        let mut imports = self.room_for_imports(council_state, members);

        let records = council_state.records.iter().rev();
        let open = records.filter(|(part, record)| !record.in_census && !awaited.contains(part));
        let mut needy = Vec::from_iter(
            open.filter_map(|(&part, record)| Some((self.need(part, record, members)?, (part, record)))),
        );
        // Shards come first, heaviest first, to get the best hosts. Parts whose holders are all away come last. But new groups
        // come before all, so that shards can go to the members that have fewest.
        needy.sort_by_cached_key(|&(need, (part, record))| {
            let is_new_group =
                need == Need::NoOwner && record.saved.is_none() && self.layout.group_size(part) > 1;
            let is_last = !self.layout.is_shard(part) && is_out_of_reach(part, record, members);
            (!is_new_group, is_last, Reverse(self.shard_weights.get(&part)))
        });
        let (mut unplaced, group_of) = (0, |(part, _): Part<'_>| self.layout.group_of(part));
        for alike in needy.chunk_by(|one, next| (one.0, group_of(one.1)) == (next.0, group_of(next.1))) {
            let (need, mut parts) = (alike[0].0, Vec::from_iter(alike.iter().map(|&(_, part)| part)));
            if need == Need::NoOwner {
                let is_imported = parts[0].1.is_imported();
                parts.truncate(match () {
                    () if !spreading || intake == 0 => 0,
                    () if is_imported => imports,
                    () => usize::MAX,
                });
            }
            // Where nobody has room for all of them, each host takes as many as it can.
            while let Some((count, peer)) = self.choose_lot(need, &parts, council_state, members, &hosts) {
                // One that a holder of the rest would have to fetch starts sooner on a holder of its own, and follows later.
                let holds = |(_, record): &Part<'_>| record.holders().contains(&peer);
                let is_holder = self.layout.has_large_experts() && parts[..count].iter().any(holds);
                let can_start = |part: &mut Part<'_>| !is_holder || part.1.saved.is_none() || holds(part);
                for (part, record) in Vec::from_iter(parts.extract_if(..count, can_start)) {
                    let from = record.owner.map(|owner| owner.peer);
                    self.note_move(&hosts, part, from, Some(peer), need.label(members));
                    hosts.count(peer, part, 1);
                    grants.add(members, peer, part, record);
                    if need == Need::NoOwner {
                        intake = intake.saturating_sub(1);
                        imports -= usize::from(record.is_imported() && imports > 0);
                    }
                }
            }
            for (part, record) in parts {
                match need {
                    Need::NoOwner | Need::Ended(_) => unplaced += 1,
                    // It is waiting for memory that its owner doesn't have.
                    Need::NeverStarted(owner) if hosts.is_overfull(owner, self.layout.is_shard(part)) => {
                        hosts.count(owner, part, -1);
                        grants.vacated.push((part, record.epoch));
                    }
                    _ => {}
                }
            }
        }
        let placed = council_state.records.values().all(|record| record.owner.is_some()) && grants.is_empty();
        self.even = false;
        if spreading {
            self.unplaced = unplaced;
        }
        if spreading && grants.is_empty() {
            let elapsed = members.now - std::mem::replace(&mut self.last_spread, members.now);
            self.weigh_overloads(council_state, members, &hosts, elapsed);
            let are_whole = self.reunite(council_state, members, &mut hosts);
            self.even = self.spread(council_state, members, &mut hosts) && are_whole && placed && calm;
        }
        grants.into_commands(self.me)
    }

    fn need(&self, part: PartId, record: &PartRecord, members: &MemberTable) -> Option<Need> {
        let Some(owner @ Owner { peer, .. }) = record.owner else { return Some(Need::NoOwner) };
        let must_shed =
            || members.live(peer).and_then(|report| report.room).is_some_and(|room| room.must_shed);
        Some(match () {
            () if members.has_ended(owner) => Need::Ended(peer),
            () if members.withholds(peer, part, record.epoch) => Need::Withheld(peer),
            () if self.stagnation.has(part) && !is_out_of_reach(part, record, members) => {
                Need::Stagnant(peer)
            }
            () if self.is_held_up(part, record, peer, members) => Need::HeldUp(peer),
            () if self.is_stuck(part, record, members) => Need::NeverStarted(peer),
            () if !self.is_running(part) && self.layout.group_size(part) > 1 && must_shed() => {
                Need::Crowded(peer)
            }
            () => return None,
        })
    }

    /// How many of a group's `parts` should go to one host, and to which. A holder with room for only some of a dead owner's large
    /// experts comes before a host that would have to fetch them all.
    fn choose_lot(
        &self,
        need: Need,
        parts: &[Part<'_>],
        council_state: &CouncilState,
        members: &MemberTable,
        hosts: &HostTable,
    ) -> Option<(usize, PeerId)> {
        let mut choices = (1..=parts.len()).rev().filter_map(|count| {
            Some((count, self.choose_owner(need, &parts[..count], council_state, members, hosts)?))
        });
        let largest = choices.next()?;
        let is_holder = |&(count, peer): &(usize, PeerId)| {
            parts[..count].iter().any(|part| part.1.holders().contains(&peer))
        };
        let is_failover = matches!(need, Need::Ended(_)) && self.layout.has_large_experts();
        let mut all = [largest].into_iter().chain(choices).take_while(|_| is_failover);
        all.find(is_holder).or(Some(largest))
    }

    /// The host that should take all these `parts`, which are of one group.
    fn choose_owner(
        &self,
        need: Need,
        parts: &[Part<'_>],
        council_state: &CouncilState,
        members: &MemberTable,
        hosts: &HostTable,
    ) -> Option<PeerId> {
        let (lot, (part, record)) = (&Lot::of(self.layout, parts), parts[0]);
        let has_room = |&peer: &PeerId| hosts.has_room(peer, lot.is_shard, lot.count);
        let with_its_group = |except| self.host_of_group(lot, except, council_state, members, hosts);
        let place = || {
            // A shard may displace an expert, since training needs it. So may a part that is short of copies, since
            // only an owner can repair it.
            let is_urgent =
                lot.is_shard || (needs_repair(part, record, members) && hosts.all.len() >= COPIES_MIN);
            let host = with_its_group(None).or_else(|| hosts.choose_heir(lot, |_| true));
            let host =
                host.filter(|peer| lot.holders.contains(peer)).or_else(|| self.stopgap(lot, hosts)).or(host);
            host.or_else(|| (is_urgent && lot.count == 1).then(|| hosts.displace(lot.is_shard))?)
        };
        match need {
            Need::NoOwner => place(),
            // An owner that has only restarted gets its part back, since it most likely still has a copy.
            Need::Ended(owner) if has_room(&owner) && !(lot.is_shard && members.is_shunned(owner)) => {
                Some(owner)
            }
            Need::Ended(_) => {
                let is_ready = |heir: &PeerId| !self.layout.has_large_experts() || lot.holders.contains(heir);
                self.heir(part).filter(has_room).filter(is_ready).or_else(place)
            }
            Need::Withheld(_) => hosts.choose_heir(lot, |peer| !members.is_shunned(peer)),
            Need::Stagnant(owner) | Need::HeldUp(owner) => {
                with_its_group(Some(owner)).or_else(|| hosts.choose_heir(lot, |peer| peer != owner))
            }
            Need::NeverStarted(owner) => with_its_group(Some(owner))
                .or_else(|| hosts.choose(lot, |peer| peer != owner && lot.holders.contains(&peer)))
                .or_else(|| hosts.choose(lot, |peer| peer != owner)),
            Need::Crowded(owner) => self.stopgap(lot, hosts).filter(|_| hosts.is_overfull(owner, false)),
        }
    }

    /// A holder that can run a group's large experts at once, though it may be too slow to keep them. Anyone else would fetch for minutes,
    /// whereas they learn on while this one hands them over.
    fn stopgap(&self, lot: &Lot, hosts: &HostTable) -> Option<PeerId> {
        let is_sound =
            |peer| hosts.all.iter().any(|host| host.peer == peer && host.shares_to_keep[0] > SHARE_SOUND);
        (self.layout.has_large_experts() && self.layout.group_size(lot.first) > 1).then_some(())?;
        hosts.choose_heir(lot, |peer| lot.holders.contains(&peer) && is_sound(peer))
    }

    /// Where the part is, or is being handed to.
    fn destination(&self, (part, record): Part<'_>, members: &MemberTable) -> Option<PeerId> {
        let owner = record.owner.filter(|&owner| !members.has_ended(owner))?;
        self.handovers.get(&part).map_or(Some(owner.peer), |wait| wait.on)
    }

    /// A host that has others of the lot's group, and would take the lot too. The one that got some last is preferred, since
    /// they had a reason to go there.
    fn host_of_group(
        &self,
        lot: &Lot,
        except: Option<PeerId>,
        council_state: &CouncilState,
        members: &MemberTable,
        hosts: &HostTable,
    ) -> Option<PeerId> {
        let first = self.layout.group_of(lot.first);
        let group = council_state.records.range(first..PartId(first.0 + self.layout.group_size(first)));
        let placed = group.filter(|(part, _)| **part != lot.first).filter_map(|(&part, record)| {
            Some(((self.is_moving(part), record.epoch), self.destination((part, record), members)?))
        });
        placed
            .filter(|&(_, peer)| Some(peer) != except && hosts.welcomes(peer, lot))
            .max()
            .map(|(_, peer)| peer)
    }

    /// Chooses new owners for parts that their old owners have stopped and saved.
    pub fn pass_on(
        &self,
        council_state: &CouncilState,
        members: &MemberTable,
        from: Owner,
        released: &[(PartId, u32)],
    ) -> Vec<Command> {
        let mut hosts = self.hosts(council_state, members);
        let mut grants = Grants::default();
        let owned = |&(part, epoch): &(PartId, u32)| Some((part, council_state.owned(part, from, epoch)?));
        let released = Vec::from_iter(released.iter().filter_map(owned));
        let fate =
            |&(part, _): &Part<'_>| (self.layout.group_of(part), self.is_moving(part), self.heir(part));
        for parts in released.chunk_by(|one, next| fate(one) == fate(next)) {
            let lot = &Lot::of(self.layout, parts);
            let is_unasked = !self.is_moving(lot.first);
            let peer = self.heir(lot.first).or_else(|| {
                parts.iter().for_each(|&(part, _)| hosts.count(from.peer, part, -i32::from(is_unasked)));
                // An owner that gives a part back unasked may be unable to save it.
                let peer = (self.host_of_group(lot, Some(from.peer), council_state, members, &hosts))
                    .or_else(|| hosts.choose_heir(lot, |peer| !is_unasked || peer != from.peer))
                    .or(is_unasked.then_some(from.peer))?;
                parts.iter().for_each(|&(part, _)| hosts.count(peer, part, 1));
                Some(peer)
            });
            for &(part, record) in parts {
                if is_unasked {
                    self.note_move(&hosts, part, Some(from.peer), peer, "given_back");
                }
                match peer.filter(|&peer| peer != self.me || self.self_grant_quota(council_state) > 0) {
                    Some(peer) => grants.add(members, peer, part, record),
                    None => grants.vacated.push((part, record.epoch)),
                }
            }
        }
        grants.into_commands(self.me)
    }

    /// How many more owners may start to fetch an imported part from the founder. If all began at once, they would
    /// share its uplink, and all would exceed `OWNER_PATIENCE`.
    fn room_for_imports(&self, council_state: &CouncilState, members: &MemberTable) -> usize {
        let imported = || council_state.records.iter().filter(|(_, record)| record.is_imported());
        let mut holders = imported().flat_map(|(_, record)| &record.saved).flat_map(|saved| &saved.holders);
        let Some(founder) = holders.find_map(|&holder| members.live(holder)) else { return 0 };
        let bytes = founder.capacity.up_bytes_per_s.saturating_mul(OWNER_PATIENCE.as_secs() / 4);
        let at_once = bytes / u64::from(self.layout.councils()) / self.layout.expert_bytes.max(1) as u64;
        let under_way =
            imported().filter(|&(&part, record)| record.owner.is_some() && !self.is_running(part));
        (at_once.max(1) as usize).saturating_sub(under_way.count())
    }

    /// Whether a starved owner has failed to hand over a part, and would lose no step that it could save. A handover takes
    /// arithmetic, which may get no processor at all. Then the part goes on from its last save, as after a crash.
    fn is_held_up(&self, part: PartId, record: &PartRecord, owner: PeerId, members: &MemberTable) -> bool {
        let is_saved_elsewhere = || {
            let is_other = |&holder: &PeerId| holder != owner && members.live(holder).is_some();
            record.saved.as_ref().is_none_or(|saved| saved.holders.iter().any(is_other))
        };
        self.handovers.get(&part).is_some_and(|wait| members.now - wait.since >= OWNER_PATIENCE)
            && members.live(owner).is_some_and(|report| {
                report.is_starved
                    && (!report.has_unsaved || (report.is_arithmetic_stopped && is_saved_elsewhere()))
            })
    }

    /// Whether the part's owner has had time to start it, and a holder to fetch it from, but has not.
    fn is_stuck(&self, part: PartId, record: &PartRecord, members: &MemberTable) -> bool {
        let on_offer = |holders: &[PeerId]| holders.iter().any(|&holder| members.live(holder).is_some());
        let leaving = record.owner.is_some_and(|owner| !members.stays(owner.peer));
        self.starting.get(&part).is_some_and(|wait| {
            let late = members.now - wait.since >= OWNER_PATIENCE;
            let saved = record.saved.as_ref().map(|saved| members.with_spares(part, saved));
            if saved.is_none_or(|saved| on_offer(&saved.holders)) { late } else { leaving }
        })
    }

    fn hosts(&self, council_state: &CouncilState, members: &MemberTable) -> HostTable {
        // Starved hosts are spared parts only while they are at most half of all. Otherwise the few others would have
        // to take them all.
        let starved = members.available().filter(|(_, report)| report.is_starved).count();
        let spares_starved = 2 * starved <= members.available().count();
        let mut served = Vec::from_iter(members.available().map(|(_, report)| report.councils_served));
        served.sort_unstable();
        let usually_served = f32::from(served.get(served.len() / 2).map_or(1, |&served| served.max(1)));
        let council = council_state.records.keys().next().map_or(0, |&part| self.layout.council_of(part));
        let directness = Directness::of(members);
        let host = |(peer, report): (PeerId, &super::MemberReport)| {
            let (shares, capacity) = (members.shares(peer), report.capacity);
            // One that doesn't know yet will soon serve as many as the others. No honest one serves under half as many.
            let served = match report.councils_served {
                0 => usually_served,
                served => f32::from(served).max(usually_served / 2.0),
            };
            let is_spared = report.is_starved && spares_starved;
            let soundness =
                if self.stagnation.avoids(peer) { SHARE_AVOIDED } else { 1.0 } * directness.weight(report);
            let fitness = soundness * if is_spared { SHARE_STARVED } else { 1.0 };
            // Large parts are too dear to move for a lag. It is by their rows that a host shows it can't serve them.
            let is_borne = self.layout.has_large_experts() && !report.is_arithmetic_stopped;
            let fitness_to_keep = if is_borne { soundness } else { fitness };
            let for_shards = if report.open { 1.0 } else { SHARD_SHARE_BEHIND_NAT }
                * if members.is_shunned(peer) { SHARD_SHARE_SHUNNED } else { 1.0 };
            let place = u32::from(self.layout.preference(peer, council));
            let log2 = |bytes_per_s: u64| bytes_per_s.max(1).ilog2() + 1;
            // A wider link serves a group no better, and its member should keep its cores for training.
            let ample = capacity
                .training_bytes_per_s
                .saturating_add(capacity.processor_bytes_per_s)
                .saturating_mul(2);
            let link = match self.layout.has_groups() {
                true => {
                    (3.0 * capacity.link_bytes_per_s().min(ample) as f32 / ample.max(1) as f32).round() as u32
                }
                false => log2(capacity.link_bytes_per_s()),
            };
            let elsewhere = report.experts_elsewhere.map(u32::from);
            let turn = (elsewhere[0] + elsewhere[1]) / self.layout.councils.group_size % served as u32;
            let rank = Rank { has_turn: place == turn, link, ..Rank::default() };
            // The leader's uplink is busy with polls, so it loses ties for shards.
            let link = if peer == self.me { 0 } else { log2(capacity.up_bytes_per_s) };
            let fetches = FETCHING_MB_MAX * shares.get(Role::Shards) / expert_mb(self.layout) / served;
            let spread = usually_served / served;
            let hosted = [
                shares.hosted(Role::Experts) * if self.layout.has_groups() { 1.0 } else { spread },
                shares.hosted(Role::Shards) * for_shards * spread,
            ];
            let mut shares_to_keep = hosted.map(|share| share * fitness_to_keep);
            // Handing its experts over would fill its link. That is no gain if nobody calls them, or if it is soon fast again.
            if fitness_to_keep == 1.0
                && shares.get(Role::Experts) < 1.0
                && (capacity.dropped.is_none() || capacity.is_backing_off)
            {
                shares_to_keep[0] = shares_to_keep[0].max(1.0);
            }
            HostLoad {
                peer,
                shares: hosted.map(|share| share * fitness),
                shares_to_keep,
                elsewhere,
                place,
                serves_shards: !report.is_slow && fitness * for_shards >= SHARE_LEAST,
                unfit_for: match () {
                    () if self.stagnation.avoids(peer) => "stagnant",
                    () if is_spared => "starved",
                    () if members.is_shunned(peer) => "shunned",
                    () if fitness < 1.0 => "relayed",
                    () => "slow",
                },
                experts_max: shares.experts_max.unwrap_or(u32::MAX),
                parts_max: report.parts_max.unwrap_or(u32::MAX),
                room: report.room,
                part_bytes: self.layout.memory_bytes.into(),
                ranks: [rank, Rank { link, nearness: Reverse(report.round_trip_ms), ..rank }],
                counts: [0; 2],
                weights: [0; 2],
                fetches_left: fetches.max(1.0) as i32,
            }
        };
        let (all, shard_weights) = (members.available().map(host).collect(), self.shard_weights.clone());
        let shard_weight =
            shard_weights.values().sum::<u32>().checked_div(shard_weights.len() as u32).unwrap_or(1);
        let councils_counted = if self.layout.has_groups() { usually_served as u32 } else { 1 };
        let mut hosts = HostTable { all, layout: self.layout, shard_weights, shard_weight, councils_counted };
        for (&part, record) in &council_state.records {
            let Some(host) = self.destination((part, record), members) else { continue };
            hosts.count(host, part, 1);
            let is_on_its_way = self.is_moving(part) || !self.is_running(part);
            if is_on_its_way && !record.holders().contains(&host) && copies(record, members) != Some(0) {
                hosts.count_fetch(host, part);
            }
        }
        if let Some(own) = hosts.all.iter_mut().find(|host| host.peer == self.me) {
            let is_mine = |owner: Owner| owner.peer == self.me && !members.has_ended(owner);
            let kept = council_state
                .records
                .iter()
                .filter(|&(&part, record)| record.owner.is_some_and(is_mine) && !self.is_moving(part));
            own.parts_max =
                own.parts_max.min(self.self_grant_quota(council_state).saturating_add(kept.count() as u32));
        }
        hosts
    }

    pub fn has_nothing_for_itself(&self, council_state: &CouncilState) -> bool {
        let mut owners = council_state.records.values().filter_map(|record| record.owner);
        self.self_grant_quota(council_state) == 0 && owners.all(|owner| owner.peer != self.me)
    }

    /// Whether parts wait that only its quota keeps the leader from running.
    pub fn has_room_beyond_its_quota(&self, council_state: &CouncilState, members: &MemberTable) -> bool {
        if self.unplaced == 0 || self.self_grant_quota(council_state) > 0 {
            return false;
        }
        let mut hosts = self.hosts(council_state, members);
        let parts_max = members.live(self.me).and_then(|report| report.parts_max).unwrap_or(u32::MAX);
        hosts.all.iter_mut().filter(|host| host.peer == self.me).for_each(|own| own.parts_max = parts_max);
        hosts.has_room(self.me, false, 1)
    }

    pub fn self_grant_quota(&self, council_state: &CouncilState) -> u32 {
        council_state.authority.self_grant_quota(self.me, council_state.records.len())
    }
}

/// How many holders of the part's save are not known to be dead, if it has a save.
fn copies(record: &PartRecord, members: &MemberTable) -> Option<usize> {
    Some(members.able_holders(record.saved.as_ref()?).filter(|&holder| !members.is_dead(holder)).count())
}

/// The readers of a part that has gone back wait for its next save. And only a save ends an order to give up a part whose
/// holders have returned, which would otherwise cover their next absence too.
pub fn must_be_saved_again(record: &PartRecord) -> bool {
    record.salvaged || record.given_up
}

/// Whether the part needs a save, which only an owner can make.
fn needs_repair(part: PartId, record: &PartRecord, members: &MemberTable) -> bool {
    !is_out_of_reach(part, record, members)
        && (must_be_saved_again(record) || copies(record, members).is_some_and(|copies| copies < COPIES_MIN))
}

fn is_out_of_reach(part: PartId, record: &PartRecord, members: &MemberTable) -> bool {
    let are_away =
        |saved| members.with_spares(part, saved).holders.iter().all(|&holder| members.is_dead(holder));
    record.saved.as_ref().is_some_and(are_away)
}

impl Grants {
    fn add(&mut self, members: &MemberTable, peer: PeerId, part: PartId, record: &PartRecord) {
        if let Some(report) = members.live(peer) {
            self.given.entry(Owner { peer, life: report.life }).or_default().push((part, record.epoch));
        }
    }

    fn is_empty(&self) -> bool {
        self.given.is_empty() && self.vacated.is_empty()
    }

    fn into_commands(self, by: PeerId) -> Vec<Command> {
        let vacate = (!self.vacated.is_empty()).then_some(Command::Unassign { parts: self.vacated });
        self.given.into_iter().map(|(to, parts)| Command::Assign { by, to, parts }).chain(vacate).collect()
    }
}
