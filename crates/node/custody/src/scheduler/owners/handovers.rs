//! Moves in which a live owner hands its parts over: to make a group whole, or to even the load.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use super::{OwnerPlanner, Wait, copies, needs_repair};
use crate::limits::MEMBER_DOUBTED;
use crate::scheduler::lot::{Lot, Part};
use crate::scheduler::members::MemberTable;
use crate::scheduler::placement::{HostTable, expert_mb, lottery_number};
use crate::state_machine::{CouncilState, PartRecord};

/// The share of a council's parts that may be out of service for handovers at once. A guess.
const MOVING_SHARE_MAX: f32 = 0.1;
/// A small council may move this many all the same.
const MOVING_MIN: usize = 4;
/// Every trainer fetches a trained shard whole when it moves. With one move in this time, moves to faster links take
/// 1% of the slowest planned downlink.
const MOVE_FOR_SPEED_EVERY: Duration = Duration::from_secs(10);

/// What an overload must last for each MB that would move, so that it has cost about as much as the move. It is 16 minutes for a group
/// of `loom`, in which most members that crashed are back.
const OVERLOAD_BORNE_PER_MB: Duration = Duration::from_secs(20);

impl OwnerPlanner {
    /// Times the hosts that have too many large experts. One with time to spare costs the run next to nothing, since no step waits for
    /// it. One at which calls queue bears a whole group for only as long as one expert.
    pub(super) fn weigh_overloads(
        &mut self,
        council_state: &CouncilState,
        members: &MemberTable,
        hosts: &HostTable,
        elapsed: Duration,
    ) {
        if !self.layout.has_large_experts() {
            return;
        }
        let (before, size) = (std::mem::take(&mut self.overloads), self.layout.councils.group_size);
        // A handover that is planned afresh has waited already.
        let giving = self.handovers.keys().filter_map(|part| council_state.records.get(part)?.owner);
        self.overloads.extend(giving.filter_map(|owner| Some((owner.peer, *before.get(&owner.peer)?))));
        for ((group, owner), parts) in self.movable(council_state, members) {
            if self.layout.is_shard(group) || !hosts.is_overloaded(owner, &Lot::of(self.layout, &parts)) {
                continue;
            }
            let is_full = members.live(owner).is_some_and(|report| report.capacity.is_full);
            let mb = expert_mb(self.layout) * if is_full { 1.0 } else { size as f32 };
            let passed = elapsed.div_duration_f32(OVERLOAD_BORNE_PER_MB.mul_f32(mb));
            self.overloads.insert(owner, before.get(&owner).unwrap_or(&0.0) + passed);
        }
    }

    /// Whether a move of large parts that are in use would gain more than it costs.
    fn is_worth_moving(&self, from: PeerId, lot: &Lot, hosts: &HostTable) -> bool {
        let may_wait = !lot.is_shard && hosts.reason_to_give_up(from, false) == "uneven";
        hosts.is_overloaded(from, lot)
            && (!may_wait || self.overloads.get(&from).is_some_and(|&borne| borne >= 1.0))
    }

    fn moving_in(&self, group: PartId) -> impl Iterator<Item = &Wait<Option<PeerId>>> {
        self.handovers.range(group..PartId(group.0 + self.layout.group_size(group))).map(|(_, wait)| wait)
    }

    /// The parts that their owners could hand over now, by group and by owner.
    fn movable<'a>(
        &self,
        council_state: &'a CouncilState,
        members: &MemberTable,
    ) -> BTreeMap<(PartId, PeerId), Vec<Part<'a>>> {
        let mut movable = BTreeMap::<_, Vec<_>>::new();
        for (&part, record) in &council_state.records {
            let owner = record.owner.filter(|owner| members.silence(owner.peer) < MEMBER_DOUBTED);
            if let Some(owner) = owner.filter(|_| self.is_running(part) && !self.is_moving(part)) {
                movable.entry((self.layout.group_of(part), owner.peer)).or_default().push((part, record));
            }
        }
        movable
    }

    fn hand_over(
        &mut self,
        parts: &[Part<'_>],
        (from, heir): (PeerId, Option<PeerId>),
        why: &'static str,
        members: &MemberTable,
        hosts: &mut HostTable,
    ) {
        for &(part, record) in parts {
            self.note_move(hosts, part, Some(from), heir, why);
            hosts.count(from, part, -1);
            heir.into_iter().for_each(|heir| hosts.count(heir, part, 1));
            heir.filter(|heir| !record.holders().contains(heir))
                .inspect(|&heir| hosts.count_fetch(heir, part));
            self.handovers.insert(part, Wait { epoch: record.epoch, since: members.now, on: heir });
        }
    }

    /// Begins the handovers that bring split groups together. Returns true if there are none.
    ///
    /// A part that has yet to start draws no others after it, since it may never start there.
    pub(super) fn reunite(
        &mut self,
        council_state: &CouncilState,
        members: &MemberTable,
        hosts: &mut HostTable,
    ) -> bool {
        if !self.layout.has_groups() {
            return true;
        }
        let (pieces, before) = (Vec::from_iter(self.movable(council_state, members)), self.handovers.len());
        for pieces in pieces.chunk_by(|one, next| one.0.0 == next.0.0) {
            let heir = self.moving_in(pieces[0].0.0).find_map(|wait| wait.on);
            if pieces.len() == 1 && heir.is_none() {
                continue;
            }
            let away_from = |host| pieces.iter().filter(move |((_, owner), _)| Some(*owner) != host);
            let lot_for = |host| {
                let parts = Vec::from_iter(away_from(host).flat_map(|(_, parts)| parts.iter().copied()));
                (!parts.is_empty()).then(|| Lot::of(self.layout, &parts))
            };
            let takes_the_rest =
                |&host: &PeerId| lot_for(Some(host)).is_none_or(|lot| hosts.welcomes(host, &lot));
            let latest = |(_, parts): &&(_, Vec<Part<'_>>)| {
                (parts.iter().map(|(_, record)| record.epoch).max(), parts.len())
            };
            let host = match heir {
                Some(heir) => Some(heir).filter(takes_the_rest),
                None => (pieces.iter().filter(|((_, owner), _)| takes_the_rest(owner)).max_by_key(latest))
                    .map(|&((_, owner), _)| owner)
                    .or_else(|| {
                        lot_for(None)
                            .and_then(|lot| hosts.choose_heir(&lot, |peer| hosts.welcomes(peer, &lot)))
                    }),
            };
            for ((_, from), parts) in away_from(host).filter(|_| host.is_some()) {
                self.hand_over(parts, (*from, host), "split", members, hosts);
            }
        }
        self.handovers.len() == before
    }

    /// Begins the handovers that would even the load, from the most loaded host down. Returns true if there are none.
    pub(super) fn spread(
        &mut self,
        council_state: &CouncilState,
        members: &MemberTable,
        hosts: &mut HostTable,
    ) -> bool {
        let mut movable = BTreeMap::<(PeerId, bool), Vec<Vec<Part<'_>>>>::new();
        for ((group, owner), parts) in self.movable(council_state, members) {
            // Experts that have arrived wait for the rest of their group.
            if self.moving_in(group).all(|wait| wait.on != Some(owner)) {
                movable.entry((owner, self.layout.is_shard(group))).or_default().push(parts);
            }
        }
        // The lot with the lowest epoch is last in each list, and moves first. So no part is taken out of service
        // twice running. Ties go by chance. By number, a newcomer would get whole layers, and biases can steer rows away
        // from a host only to others in the same layer.
        for (&(owner, _), lots) in &mut movable {
            lots.sort_by_key(|parts| (Reverse(parts[0].1.epoch), lottery_number(owner, parts[0].0.0)));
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
            let lots = movable.entry((from, is_shard)).or_default();
            let saved =
                |parts: &[Part<'_>]| parts.iter().filter(|(_, record)| record.saved.is_some()).count();
            // A part that can't stay where it is goes to whoever has room.
            let may_stay = hosts.relative_load(from, is_shard).is_finite();
            let next_for = |peer| {
                let is_limited = may_stay && over_quota.contains(&(peer, is_shard));
                lots.iter().rposition(|parts| !is_limited || self.past.has_owned(peer, parts[0].0))
            };
            let next = lots.last().and_then(|parts| {
                let lot = &Lot::of(self.layout, parts);
                // Trainers fetch a shard as soon as it is placed, and lose a push when it moves. With groups, the last of a crowd
                // begin without any, and would draw some from the others.
                let is_in_use = (is_shard && self.layout.has_groups())
                    || saved(parts) > 0
                    || members.live(from).is_some_and(|report| report.has_unsaved);
                if self.layout.has_large_experts() && is_in_use && !self.is_worth_moving(from, lot, hosts) {
                    return None;
                }
                let heir = hosts.choose_successor(lot, from, |peer| peer != from && next_for(peer).is_some());
                Some((heir.map_or(Some(lots.len() - 1), next_for)?, heir))
            });
            let planned = next.and_then(|(place, heir)| {
                let parts = lots.remove(place);
                let Some(heir) = heir else {
                    let must_release = hosts.is_overfull(from, is_shard)
                        || (is_leaving_the_run(from, members) && !hosts.all.is_empty());
                    return must_release.then_some((parts, None, false));
                };
                let is_rationed = is_shard && saved(&parts) > 0 && hosts.is_for_speed(from, heir);
                let must_wait = is_rationed && members.now < self.next_move_for_speed;
                let is_gain = hosts.is_gain(from, heir, &Lot::of(self.layout, &parts));
                (is_gain && !must_wait).then_some((parts, Some(heir), is_rationed))
            });
            even &= planned.is_none();
            let must_go = !members.stays(from) || hosts.is_overfull(from, is_shard);
            let may_begin = |(parts, heir, _): &(Vec<Part<'_>>, Option<PeerId>, _)| {
                let Lot { first, holders, .. } = Lot::of(self.layout, parts);
                let can_fetch =
                    heir.is_none_or(|heir| holders.contains(&heir) || hosts.can_fetch(heir, first));
                must_go || (can_fetch && (saved(parts) == 0 || out < out_max))
            };
            let Some((mut parts, heir, is_rationed)) = planned.filter(may_begin) else {
                movable.remove(&(from, is_shard));
                continue;
            };
            // A part that is short of copies keeps its owner, since nobody would repair it otherwise. Another part goes
            // in its place.
            parts.retain(|&(part, record)| heir.is_some() || !needs_repair(part, record, members));
            if is_rationed {
                self.next_move_for_speed = members.now + MOVE_FOR_SPEED_EVERY * self.layout.councils().into();
            }
            out += saved(&parts);
            self.hand_over(&parts, (from, heir), hosts.reason_to_give_up(from, is_shard), members, hosts);
        }
        even
    }
}

/// One that leaves only this council can keep its parts until there is room for them.
fn is_leaving_the_run(peer: PeerId, members: &MemberTable) -> bool {
    members.live(peer).is_some_and(|report| report.leaving && report.parts_max == Some(0))
}
