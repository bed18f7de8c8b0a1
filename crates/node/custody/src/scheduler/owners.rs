//! Gives parts to owners: at once if they have none (failover), and by a handover if that evens the load
//! (rebalancing). A part that nobody has room for waits on disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_world::Meter;
use parking_lot::Mutex;

use super::directness::Directness;
use super::members::MemberTable;
use super::past_owners::PastOwners;
use super::placement::{HostLoad, HostTable, Rank, SHARE_LEAST, ShardWeights, expert_mb, lottery_number};
use super::stagnation::Stagnation;
use crate::config::Layout;
use crate::limits::{COPIES_MIN, MEMBER_DOUBTED};
use crate::state_machine::{Command, CouncilState, Owner, PartRecord};
use crate::wire::{LinkTest, Role};

/// Parts are rebalanced once no newcomer has arrived for this long...
const ARRIVALS_QUIET: Duration = Duration::from_secs(2);
/// ...and this much longer for each MB of an expert, since even an untrained one takes a while to make...
const QUIET_PER_MB: Duration = Duration::from_secs(2);
/// ...or, while they keep coming, after this many times as long.
const SPREAD_AFTER_QUIETS: u32 = 6;
/// New parts that a node is given at a time, so that a founder isn't handed them all just before others come.
const INTAKE_MAX: usize = 32;
/// The share of a council's parts that may be out of service for handovers at once. A guess.
const MOVING_SHARE_MAX: f32 = 0.1;
/// A small council may move this many all the same.
const MOVING_MIN: usize = 4;
/// A part is taken from an owner that has started no part in this time. A full-size fetch takes 5 to 25 s.
const OWNER_PATIENCE: Duration = Duration::from_secs(45);
/// A handover that has not ended in this time is planned afresh.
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
/// Every trainer fetches a trained shard whole when it moves. With one move in this time, moves to faster links take
/// 1% of the slowest planned downlink.
const MOVE_FOR_SPEED_EVERY: Duration = Duration::from_secs(10);

pub struct OwnerPlanner {
    layout: Layout,
    pub me: PeerId,
    pub shard_weights: ShardWeights,
    /// The handovers that are under way, with their heirs. A part that its owner has no room for may have no heir.
    handovers: BTreeMap<PartId, Wait<Option<PeerId>>>,
    /// Parts whose owners have not yet said that they run.
    starting: BTreeMap<PartId, Wait<()>>,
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
        self.handovers.retain(|part, Wait { epoch, since, on: heir }| {
            let current = council_state.records.get(part).is_some_and(|record| record.epoch == *epoch);
            current && heir.is_none_or(|heir| members.stays(heir)) && now - *since < HANDOVER_PATIENCE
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
        // A test takes seconds, so a member that goes on saying that it is at one holds nothing up.
        let is_testing =
            members.available().any(|(_, report)| report.capacity.link_test == LinkTest::UnderWay);
        let quiets = if is_testing { SPREAD_AFTER_QUIETS } else { 1 };
        let calm = have_come && members.now - members.last_arrival >= quiet * quiets;
        let spreading = calm || members.now - self.last_spread >= quiet * SPREAD_AFTER_QUIETS;
        let mut intake = INTAKE_MAX.div_ceil(self.layout.councils().into()) * hosts.all.len();
        let mut imports = self.room_for_imports(council_state, members);

        // Shards come first, heaviest first, to get the best hosts. Parts whose holders are all away come last.
        let mut records: Vec<_> = council_state
            .records
            .iter()
            .rev()
            .filter(|(part, record)| !record.in_census && !awaited.contains(part))
            .collect();
        records.sort_by_cached_key(|&(&part, record)| {
            let is_last = !self.layout.is_shard(part) && is_out_of_reach(part, record, members);
            (is_last, Reverse(self.shard_weights.get(&part)))
        });
        let mut unplaced = 0;
        for (&part, record) in records {
            let is_shard = self.layout.is_shard(part);
            let holders = record.holders();
            // A shard may displace an expert, since training needs it. So may a part that is short of copies, since
            // only an owner can repair it.
            let mut place = || {
                let is_urgent =
                    is_shard || (needs_repair(part, record, members) && hosts.all.len() >= COPIES_MIN);
                let host = hosts.choose_heir(part, holders, |_| true);
                let host = host.or_else(|| is_urgent.then(|| hosts.displace(is_shard))?);
                unplaced += u32::from(host.is_none());
                host
            };
            let choice = match record.owner {
                None if record.is_imported() && imports == 0 => None,
                None if spreading && intake > 0 => place().inspect(|_| {
                    intake -= 1;
                    imports -= usize::from(record.is_imported());
                }),
                // An owner that has only restarted gets its part back, since it most likely still has a copy.
                Some(owner)
                    if members.has_ended(owner)
                        && hosts.has_room(owner.peer, is_shard)
                        && !(is_shard && members.is_shunned(owner.peer)) =>
                {
                    Some(owner.peer)
                }
                Some(owner) if members.has_ended(owner) => {
                    self.heir(part).filter(|&heir| hosts.has_room(heir, is_shard)).or_else(place)
                }
                Some(owner) if members.withholds(owner.peer, part, record.epoch) => {
                    hosts.choose_heir(part, holders, |peer| !members.is_shunned(peer))
                }
                Some(owner) if self.stagnation.has(part) && !is_out_of_reach(part, record, members) => {
                    hosts.choose_heir(part, holders, |peer| peer != owner.peer)
                }
                Some(owner) if self.is_held_up(part, record, owner.peer, members) => {
                    hosts.choose_heir(part, holders, |peer| peer != owner.peer)
                }
                Some(owner) if self.is_stuck(part, record, members) => {
                    let other = |peer| peer != owner.peer;
                    let holder = hosts.choose(part, holders, |peer| other(peer) && holders.contains(&peer));
                    let heir = holder.or_else(|| hosts.choose(part, holders, other));
                    // It is waiting for memory that its owner doesn't have.
                    if heir.is_none() && hosts.is_overfull(owner.peer, is_shard) {
                        hosts.count(owner.peer, part, -1);
                        grants.vacated.push((part, record.epoch));
                    }
                    heir
                }
                _ => None,
            };
            if let Some(peer) = choice {
                let why = match record.owner {
                    None => "no_owner",
                    Some(owner) if members.is_dead(owner.peer) => "owner_dead",
                    Some(owner) if members.distrusted.contains(&owner.peer) => "owner_distrusted",
                    Some(owner) if members.has_ended(owner) => "owner_restarted",
                    Some(owner) if members.withholds(owner.peer, part, record.epoch) => "shunned",
                    Some(_) if self.is_stuck(part, record, members) => "never_started",
                    Some(_) if self.stagnation.has(part) => "stagnant",
                    Some(_) => "starved",
                };
                self.note_move(&hosts, part, record.owner.map(|owner| owner.peer), Some(peer), why);
                hosts.count(peer, part, 1);
                grants.add(members, peer, part, record);
            }
        }
        let placed = council_state.records.values().all(|record| record.owner.is_some()) && grants.is_empty();
        self.even = false;
        if spreading {
            self.unplaced = unplaced;
        }
        if spreading && grants.is_empty() {
            self.last_spread = members.now;
            self.even = self.spread(council_state, members, &mut hosts) && placed && calm;
        }
        grants.into_commands(self.me)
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
        for &(part, epoch) in released {
            let Some(record) = council_state.owned(part, from, epoch) else { continue };
            let peer = self.heir(part).or_else(|| {
                let may_stay = !self.is_moving(part);
                hosts.count(from.peer, part, -i32::from(may_stay));
                // An owner that gives a part back unasked may be unable to save it.
                let is_fit = |peer| !may_stay || peer != from.peer;
                let peer =
                    hosts.choose_heir(part, record.holders(), is_fit).or(may_stay.then_some(from.peer))?;
                hosts.count(peer, part, 1);
                Some(peer)
            });
            if !self.is_moving(part) {
                self.note_move(&hosts, part, Some(from.peer), peer, "given_back");
            }
            match peer.filter(|&peer| peer != self.me || self.self_grant_quota(council_state) > 0) {
                Some(peer) => grants.add(members, peer, part, record),
                None => grants.vacated.push((part, epoch)),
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

    /// Begins the handovers that would even the load, from the most loaded host down. Returns true if there are none.
    fn spread(&mut self, council_state: &CouncilState, members: &MemberTable, hosts: &mut HostTable) -> bool {
        let mut movable = BTreeMap::<(PeerId, bool), Vec<(PartId, &PartRecord)>>::new();
        for (&part, record) in
            council_state.records.iter().filter(|&(&part, _)| self.is_running(part) && !self.is_moving(part))
        {
            if let Some(owner) = record.owner.filter(|owner| members.silence(owner.peer) < MEMBER_DOUBTED) {
                movable.entry((owner.peer, self.layout.is_shard(part))).or_default().push((part, record));
            }
        }
        // The part with the lowest epoch is last in each list, and moves first. So no part is taken out of service
        // twice running. Ties go by lot. By number, a newcomer would get whole layers, and biases can steer rows away
        // from a host only to others in the same layer.
        for (&(owner, _), parts) in &mut movable {
            parts.sort_by_key(|(part, record)| (Reverse(record.epoch), lottery_number(owner, part.0)));
        }
        // Only so many parts may be out of service at once, between their release and their start. An unsaved part
        // doesn't count, since moving it costs nothing. Nor does one that waits for its holders or for room, which
        // would hold up the others for as long.
        let is_moving = |part: &&PartId| {
            let is_placed =
                |record: &&PartRecord| record.owner.is_some_and(|owner| !members.has_ended(owner));
            council_state
                .records
                .get(part)
                .filter(is_placed)
                .is_some_and(|record| copies(record, members) > Some(0))
        };
        let mut out = self.handovers.keys().chain(self.starting.keys()).filter(is_moving).count();
        let out_max = ((council_state.records.len() as f32 * MOVING_SHARE_MAX) as usize).max(MOVING_MIN);
        let (mut even, over_quota) = (true, self.past.over_quota(self.layout, hosts));
        while let Some(&(from, is_shard)) =
            movable.keys().max_by_key(|&&(peer, is_shard)| hosts.relative_load(peer, is_shard).to_bits())
        {
            let parts = movable.entry((from, is_shard)).or_default();
            // A part that can't stay where it is goes to whoever has room.
            let may_stay = hosts.relative_load(from, is_shard).is_finite();
            let next_for = |peer| {
                let is_limited = may_stay && over_quota.contains(&(peer, is_shard));
                parts.iter().rposition(|&(part, _)| !is_limited || self.past.has_owned(peer, part))
            };
            let next = parts.last().and_then(|&(part, record)| {
                let has_learned =
                    record.saved.is_some() || members.live(from).is_some_and(|report| report.has_unsaved);
                if self.layout.has_large_experts() && has_learned && !hosts.is_overloaded(from, part) {
                    return None;
                }
                let is_allowed = |peer| peer != from && next_for(peer).is_some();
                let heir = hosts.choose_successor((part, from), record.holders(), is_allowed);
                Some((heir.map_or(Some(parts.len() - 1), next_for)?, heir))
            });
            let planned = next.and_then(|(place, heir)| {
                let (part, record) = parts.remove(place);
                let Some(heir) = heir else {
                    let must_release = hosts.is_overfull(from, is_shard)
                        || (is_leaving_the_run(from, members) && !hosts.all.is_empty());
                    return must_release.then_some((part, record, None, false));
                };
                let is_rationed = is_shard && record.saved.is_some() && hosts.is_for_speed(from, heir);
                let must_wait = is_rationed && members.now < self.next_move_for_speed;
                (hosts.is_gain(from, heir, part) && !must_wait).then_some((
                    part,
                    record,
                    Some(heir),
                    is_rationed,
                ))
            });
            even &= planned.is_none();
            let must_go = !members.stays(from) || hosts.is_overfull(from, is_shard);
            let may_begin = |&(part, record, heir, _): &(_, &PartRecord, Option<PeerId>, _)| {
                let can_fetch =
                    heir.is_none_or(|heir| record.holders().contains(&heir) || hosts.can_fetch(heir, part));
                must_go || (can_fetch && (record.saved.is_none() || out < out_max))
            };
            match planned.filter(may_begin) {
                // A part that is short of copies keeps its owner, since nobody would repair it otherwise. Another
                // part goes in its place.
                Some((part, record, None, _)) if needs_repair(part, record, members) => {}
                Some((part, record, heir, is_rationed)) => {
                    if is_rationed {
                        self.next_move_for_speed =
                            members.now + MOVE_FOR_SPEED_EVERY * self.layout.councils().into();
                    }
                    self.note_move(hosts, part, Some(from), heir, hosts.reason_to_give_up(from, is_shard));
                    out += usize::from(record.saved.is_some());
                    hosts.count(from, part, -1);
                    heir.into_iter().for_each(|heir| hosts.count(heir, part, 1));
                    heir.filter(|&heir| !record.holders().contains(&heir))
                        .inspect(|&heir| hosts.count_fetch(heir, part));
                    self.handovers.insert(part, Wait { epoch: record.epoch, since: members.now, on: heir });
                }
                None => drop(movable.remove(&(from, is_shard))),
            }
        }
        even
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
            let fitness = if self.stagnation.avoids(peer) { SHARE_AVOIDED } else { 1.0 }
                * directness.weight(report)
                * if report.is_starved && spares_starved { SHARE_STARVED } else { 1.0 };
            let for_shards = if report.open { 1.0 } else { SHARD_SHARE_BEHIND_NAT }
                * if members.is_shunned(peer) { SHARD_SHARE_SHUNNED } else { 1.0 };
            let is_home = self.layout.preference(peer, council) == 0;
            let log2 = |bytes_per_s: u64| bytes_per_s.max(1).ilog2() + 1;
            let rank = Rank { is_home, link_log2: log2(capacity.link_bytes_per_s()), ..Rank::default() };
            // The leader's uplink is busy with polls, so it loses ties for shards.
            let link_log2 = if peer == self.me { 0 } else { log2(capacity.up_bytes_per_s) };
            let fetches = FETCHING_MB_MAX * shares.get(Role::Shards) / expert_mb(self.layout) / served;
            HostLoad {
                peer,
                shares: [shares.hosted(Role::Experts), shares.hosted(Role::Shards) * for_shards]
                    .map(|share| share * fitness * usually_served / served),
                // Handing them over would fill its link. That is no gain if nobody calls them, or if it is soon fast again.
                keeps_experts: fitness == 1.0
                    && shares.get(Role::Experts) < 1.0
                    && (capacity.dropped.is_none() || capacity.is_backing_off),
                serves_shards: !report.is_slow && fitness * for_shards >= SHARE_LEAST,
                unfit_for: match () {
                    () if self.stagnation.avoids(peer) => "stagnant",
                    () if report.is_starved && spares_starved => "starved",
                    () if members.is_shunned(peer) => "shunned",
                    () if fitness < 1.0 => "relayed",
                    () => "slow",
                },
                experts_max: shares.experts_max.unwrap_or(u32::MAX),
                parts_max: report.parts_max.unwrap_or(u32::MAX),
                room: report.room,
                part_bytes: self.layout.memory_bytes.into(),
                ranks: [rank, Rank { link_log2, nearness: Reverse(report.round_trip_ms), ..rank }],
                counts: [0; 2],
                weights: [0; 2],
                fetches_left: fetches.max(1.0) as i32,
            }
        };
        let (all, shard_weights) = (members.available().map(host).collect(), self.shard_weights.clone());
        let mut hosts = HostTable { all, layout: self.layout, shard_weights };
        for (&part, record) in &council_state.records {
            let owner = record.owner.filter(|&owner| !members.has_ended(owner));
            let host =
                owner.and_then(|owner| self.handovers.get(&part).map_or(Some(owner.peer), |wait| wait.on));
            let Some(host) = host else { continue };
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
        hosts.has_room(self.me, false)
    }

    pub fn self_grant_quota(&self, council_state: &CouncilState) -> u32 {
        council_state.authority.self_grant_quota(self.me, council_state.records.len())
    }
}

/// One that leaves only this council can keep its parts until there is room for them.
fn is_leaving_the_run(peer: PeerId, members: &MemberTable) -> bool {
    members.live(peer).is_some_and(|report| report.leaving && report.parts_max == Some(0))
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
