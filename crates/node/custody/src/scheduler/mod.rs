//! What a council's leader decides, from the council's state and its members' reports. Nothing here does I/O.
//!
//! - `members.rs` is the failure detector.
//! - `cut_off.rs` says which silent owners keep their parts, and `deposed.rs` which get them back.
//! - `half_deaf.rs` has a leader step aside if it alone misses several owners.
//! - `owners.rs` gives parts to owners and rebalances them, a `lot.rs` at a time, by the rule in `placement.rs`.
//! - `shares.rs` says how much of the work each member should have.
//! - `directness.rs` lowers that for members that need relays.
//! - `partners.rs` chooses the holders of each owner's copies.
//! - `spares.rs` has more copies made of a save that its owner is not repairing.
//! - `complaints.rs` takes shards from an owner that answers no pulls.
//! - `stagnation.rs` moves parts away from an owner that no longer saves them.
//! - `voter_planner.rs` chooses voters and learners, and `witness_planner.rs` witnesses.
//!
//! Nothing here is replicated, and no promise depends on these decisions being good. They become commands, which the
//! state machine checks.

mod complaints;
mod cut_off;
mod deposed;
mod directness;
mod half_deaf;
mod lot;
mod members;
mod owners;
mod partners;
mod past_owners;
mod placement;

mod salvage;
mod shares;
mod spares;
mod stagnation;
#[cfg(test)]
#[path = "../../tests/unit/scheduler/mod.rs"]
mod tests;
mod voter_planner;
mod voter_rank;
mod witness_planner;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId, Version};

pub use complaints::do_many_complain;
pub use members::SILENCES_MAX;
pub use placement::ShardWeights;
pub use salvage::SearchResults;
pub use spares::DueSpare;
pub use voter_planner::VoterPlan;

use crate::checkpoint::Copies;
use crate::config::Layout;
use crate::consensus::{Configuration, ReplicaId};
use crate::limits::{
    COPIES_MIN, MEMBER_AWAITED, MEMBER_DOUBTED, MEMBER_LATE, SEARCH_EVERY, TICK, VOTERS_MIN,
};
use crate::snapshot_planner::MemberStatus;
use crate::state_machine::{Command, CouncilState, Owner, PartRecord};
use crate::wire::{Assignment, MemberReport, Notices, PartTask, TaskKind};
use crate::{AbandonedCopy, Gathering, WaitingPart};
use cut_off::CutOff;
use deposed::Deposed;
use half_deaf::HalfDeaf;
pub use half_deaf::VOUCHED_WITHIN;
use members::MemberTable;
use owners::{OwnerPlanner, must_be_saved_again};
use partners::Ring;
use voter_planner::VoterPlanner;

/// Each node serves as many councils as it takes to give each council this many members. Chance then varies their
/// sizes by only 12%.
const MEMBERS_WANTED: f32 = 64.0;
/// Of the parts that wait, and of the copies that were abandoned, an assignment lists this many: 3 KB at most.
const NOTICES_MAX: usize = 12;
/// A new leader waits this long for holders to find it, before it asks what they have.
const CENSUS_WAIT: Duration = Duration::from_secs(25);
/// Members that the record doesn't name must find the leader, and each looks for one at least every 6 s.
const STRANGERS_AWAITED: Duration = Duration::from_secs(12);

pub struct Scheduler {
    layout: Layout,
    council: u16,
    members: MemberTable,
    cut_off: CutOff,
    half_deaf: HalfDeaf,
    deposed: Deposed,
    owners: OwnerPlanner,
    voter_planner: VoterPlanner,
    voters_settled: bool,
    /// The leader has no part, and has used up its quota, so it can host again only if another leads.
    is_barred_from_hosting: bool,
    /// The same quota keeps parts waiting for which it has room.
    is_needed_as_host: bool,
    /// The council has stopped gathering. The next leader learns that from the council's state.
    started: bool,
    councils_each: Option<u16>,
    revisions: u64,
    /// Members that want to leave, and that no snapshot needs.
    dispensable: BTreeSet<PeerId>,
    /// Those on the list of witnesses, by the applied state or the confirmed one.
    witnesses: BTreeSet<PeerId>,
    /// That list is confirmed, and is the best that there can be.
    witnesses_settled: bool,
    /// Since when the witnesses have been counted, for a change that drops one that still signs.
    roll_call: Option<Duration>,
    /// For [`PartTask::unsaved_s`].
    unsaved_s: BTreeMap<PartId, u32>,
    /// The signers of the generation before, if this leader has just founded its own and knew them.
    predecessors: Option<Vec<PeerId>>,
    /// When a census was last [too small](Self::lacks_company). Its wait begins again from then.
    census_from: Duration,
}

/// A poll that is due.
pub struct DuePoll {
    pub peer: PeerId,
    /// The life and the clock in the member's last report, if it has made one. Its lease is counted from then.
    pub echo: Option<(u64, u64)>,
    /// Whether it has had an assignment from this leader, and so knows its leader certificate.
    pub acquainted: bool,
    pub assignment: Option<(u64, Assignment)>,
}

impl Scheduler {
    pub fn new(layout: Layout, council: u16, me: PeerId, salt: u32) -> Self {
        Self {
            layout,
            council,
            members: MemberTable::default(),
            cut_off: CutOff::default(),
            half_deaf: HalfDeaf::default(),
            deposed: Deposed::default(),
            owners: OwnerPlanner::new(layout, me),
            voter_planner: VoterPlanner::new(salt, layout.voters_wanted(), me),
            voters_settled: false,
            is_barred_from_hosting: false,
            is_needed_as_host: false,
            started: false,
            councils_each: None,
            revisions: 0,
            dispensable: BTreeSet::new(),
            witnesses: BTreeSet::new(),
            witnesses_settled: false,
            roll_call: None,
            unsaved_s: BTreeMap::new(),
            predecessors: None,
            census_from: Duration::ZERO,
        }
    }

    /// The same, for a leader that has seen its parts go unsaved for this long as a follower.
    pub fn having_seen(self, unsaved: &BTreeMap<PartId, Duration>) -> Self {
        let in_seconds =
            |(&part, time): (&PartId, &Duration)| (part, time.as_secs().try_into().unwrap_or(u32::MAX));
        Self { unsaved_s: unsaved.iter().map(in_seconds).collect(), ..self }
    }

    /// The same, for one that has reason to think these members gone.
    pub fn having_missed(mut self, missed: BTreeMap<PeerId, Duration>) -> Self {
        self.members.missed = missed;
        self
    }

    pub fn weighing(mut self, shard_weights: ShardWeights) -> Self {
        self.owners.shard_weights = shard_weights;
        self
    }

    pub fn succeeding(self, predecessors: Option<Vec<PeerId>>) -> Self {
        Self { predecessors, ..self }
    }

    /// Time is counted in ticks and not by the clock, so a leader that was paused or starved doesn't find everybody
    /// dead.
    pub fn tick(&mut self, slowdown: u32) {
        self.members.now += TICK;
        self.voter_planner.tenure += TICK * slowdown;
        let behind_for = &mut self.voter_planner.behind_for;
        *behind_for = if slowdown > 1 { *behind_for + TICK * slowdown } else { Duration::ZERO };
    }

    pub fn time_as_leader(&self) -> Duration {
        self.members.now
    }

    pub fn enrol(&mut self, peer: PeerId) {
        self.members.enrol(peer);
    }

    pub fn enrol_if_room(&mut self, peer: PeerId, has_copies: bool) -> bool {
        self.members.enrol_if_room(peer, has_copies)
    }

    /// These peers have lied to this replica, so they are removed from the configuration.
    pub fn exclude_liars(&mut self, liars: &BTreeSet<PeerId>) {
        self.voter_planner.liars.clone_from(liars);
    }

    /// The voters would not elect these, so the lead is not passed to them.
    pub fn pass_over(&mut self, unseated: BTreeSet<PeerId>) {
        self.voter_planner.unseated = unseated;
    }

    pub fn on_report(&mut self, peer: PeerId, report: MemberReport) {
        self.members.on_report(peer, report);
    }

    pub fn is_listed(&self, peer: PeerId) -> bool {
        self.members.all.contains_key(&peer)
    }

    pub fn has_heard_from(&self, peer: PeerId) -> bool {
        self.members.all.get(&peer).is_some_and(|member| member.report.is_some())
    }

    pub fn stays(&self, peer: PeerId) -> bool {
        self.members.stays(peer)
    }

    pub fn distrust(&mut self, suspects: &[PeerId]) {
        self.members.distrust(suspects);
    }

    /// The member has restarted, and is to be polled again at once, with the leader certificate.
    pub fn reintroduce(&mut self, peer: PeerId) {
        if let Some(member) = self.members.all.get_mut(&peer) {
            member.polled = None;
            member.report.iter_mut().for_each(|report| report.revision = 0);
        }
    }

    pub fn live_members(&self) -> Vec<PeerId> {
        self.members.all.keys().copied().filter(|&peer| self.members.live(peer).is_some()).collect()
    }

    pub fn member_statuses(&self) -> BTreeMap<PeerId, MemberStatus> {
        let status = |peer| {
            let &MemberReport { life, leaving, site, has_unsaved, has_room, .. } = self.members.live(peer)?;
            Some((peer, MemberStatus { life, leaving, site, has_unsaved, has_room_for_saves: has_room }))
        };
        self.members.all.keys().copied().filter_map(status).collect()
    }

    pub fn note_contact(&mut self, is_in_touch: impl Fn(PeerId) -> bool) {
        self.members.note_contact(is_in_touch);
    }

    pub fn set_dispensable(&mut self, members: BTreeSet<PeerId>) {
        self.dispensable = members;
    }

    pub fn start(&mut self) {
        self.started = true;
    }

    /// How near the council is to starting. `None` once it has started, and until a member has reported.
    pub fn gathering(&self) -> Option<Gathering> {
        let is_gathering = !self.started && self.members.available().next().is_some();
        is_gathering.then(|| self.members.gathering(self.layout, self.council, self.councils_each))?
    }

    pub fn is_settled(&self) -> bool {
        self.voters_settled
            && self.witnesses_settled
            && self.owners.is_settled()
            && (self.layout.councils() == 1 || self.councils_each.is_some())
    }

    /// Takes in what has changed since the last call. Call it before planning.
    pub fn observe(&mut self, configuration: &Configuration, council_state: &CouncilState) {
        let holders = council_state
            .records
            .values()
            .flat_map(|record| record.saved.iter().flat_map(|saved| &saved.holders));
        let owners = council_state.records.values().filter_map(|record| Some(record.owner?.peer));
        let voters = Vec::from_iter(configuration.voters().map(|(_, peer)| peer));
        self.half_deaf.observe(&owners.clone().collect(), &voters, &self.members);
        let mut needed = BTreeSet::new();
        needed
            .extend(holders.copied().chain(owners).chain(configuration.replicas().map(|(_, peer, _)| peer)));
        needed.extend(council_state.witnesses.electorate().members());
        self.members.keep(&needed);
        self.members.review_shares(self.layout, council_state);
        self.cut_off.observe(council_state, &mut self.members, self.deposed.silent());
        self.owners.observe(council_state, &self.members);
        self.deposed.observe(council_state, &self.members, &self.owners);
        self.is_barred_from_hosting =
            self.owners.is_settled() && self.owners.has_nothing_for_itself(council_state);
        self.is_needed_as_host = self.time_as_leader() >= STRANGERS_AWAITED
            && self.owners.has_room_beyond_its_quota(council_state, &self.members);
        self.size_up_swarm(council_state);
        if self.lacks_company(council_state) {
            self.census_from = self.time_as_leader();
        }
        self.started = self.started
            || council_state.has_started()
            || self.members.gathering(self.layout, self.council, self.councils_each).is_none();
    }

    /// A leader that has stopped receiving finds everybody dead a moment before CheckQuorum deposes it. It must not
    /// act on that: its proposals still get out, and its successor would commit them.
    pub fn hears_a_majority(&self, configuration: &Configuration) -> bool {
        let heard = configuration.voters().filter(|&(_, peer)| self.members.silence(peer) < MEMBER_DOUBTED);
        2 * heard.count() > configuration.voters().count()
    }

    /// Whether the heir may begin, which it is then taken to do.
    pub fn admit_heir(&mut self, part: PartId, heir: PeerId) -> bool {
        self.deposed.admit(part, heir, self.cut_off.is_healing())
    }

    pub fn plan_owners(&mut self, council_state: &CouncilState) -> Vec<Command> {
        if self.gathering().is_some() {
            self.owners.await_arrivals(&self.members);
        }
        if self.started && self.half_deaf.successors(self.members.now).is_empty() {
            let given_back = self.deposed.give_back(council_state, &self.members, self.owners.me);
            [given_back, self.owners.plan(council_state, &self.members, self.cut_off.awaited())].concat()
        } else {
            Vec::new()
        }
    }

    /// Counts the moves that it has decided on since the last call, by their reasons.
    pub fn count_moves(&self, meter: &hivemesh_world::Meter) {
        self.owners.count_moves(meter);
    }

    pub fn pass_on(
        &self,
        council_state: &CouncilState,
        from: Owner,
        released: &[(PartId, u32)],
    ) -> Vec<Command> {
        if released.is_empty() {
            Vec::new()
        } else {
            self.owners.pass_on(council_state, &self.members, from, released)
        }
    }

    pub fn plan_voters(
        &mut self,
        configuration: &Configuration,
        is_caught_up: impl Fn(ReplicaId) -> bool,
        is_missing: impl Fn(ReplicaId) -> bool,
    ) -> Option<VoterPlan> {
        let mut successors = self.half_deaf.successors(self.members.now).iter();
        let able = |&peer: &PeerId| {
            let is_fit = self.members.live(peer).is_some_and(|report| report.writable && !report.leaving);
            configuration.replica_of(peer).filter(|&replica| is_fit && is_caught_up(replica))
        };
        if let Some(successor) = successors.find_map(able) {
            self.voters_settled = false;
            return Some(VoterPlan::TransferLeadership(successor));
        }
        let next = self.voter_planner.plan(configuration, &self.members, &is_caught_up, is_missing);
        let next = next.or_else(|| {
            let may_lead = |&(replica, peer): &(ReplicaId, PeerId)| {
                let is_fit = |report: &MemberReport| {
                    let is_as_good = report.open && report.councils_led == 0 && report.running.len() > 1;
                    report.writable && !report.leaving && (is_as_good || self.is_needed_as_host)
                };
                (self.is_barred_from_hosting || self.is_needed_as_host)
                    && peer != self.owners.me
                    && !self.voter_planner.unseated.contains(&peer)
                    && is_caught_up(replica)
                    && self.members.live(peer).is_some_and(is_fit)
            };
            configuration.voters().find(may_lead).map(|(replica, _)| VoterPlan::TransferLeadership(replica))
        });
        let is_in_place = |replica| is_caught_up(replica) || Some(replica) == self.unpaired_voter();
        self.voters_settled =
            next.is_none() && configuration.replicas().all(|(replica, ..)| is_in_place(replica));
        next
    }

    /// The next step toward the list that the council should have. There is none until the last step is `confirmed`.
    pub fn plan_witnesses(
        &mut self,
        (configuration, council_state): (&Configuration, &CouncilState),
        confirmed: Option<&CouncilState>,
    ) -> Option<Command> {
        confirmed.inspect(|state| self.deposed.note_confirmed(state));
        let (list, confirmed) = (&council_state.witnesses, confirmed.map(|state| &state.witnesses));
        self.witnesses =
            confirmed.into_iter().chain([list]).flat_map(|one| one.electorate().members()).collect();
        let next =
            witness_planner::plan(list, &self.members, &configuration.next_voters(), council_state.salt);
        self.witnesses_settled = confirmed == Some(list) && next.is_none();
        let roll_call = self.roll_call.take();
        let to = next.filter(|_| confirmed == Some(list) && !self.cut_off.lacks_witnesses())?;
        if list.next().is_none() {
            let began = roll_call.unwrap_or(self.members.now);
            if !witness_planner::is_safe_to_begin(list, &to, &self.members, began) {
                self.roll_call = Some(began);
                return None;
            }
        }
        Some(Command::ChangeWitnesses { revision: list.revision(), to })
    }

    pub fn unpaired_voter(&self) -> Option<ReplicaId> {
        self.voter_planner.unpaired
    }

    /// Whether a census has too few members to save what it would find, while enough are missing to be saving by themselves.
    /// It may well be this node that is cut off, and whatever it went on from would then be out of date.
    pub fn lacks_company(&self, council_state: &CouncilState) -> bool {
        let is_missing = |&&peer: &&PeerId| self.members.live(peer).is_none();
        self.time_as_leader() >= STRANGERS_AWAITED
            && council_state.records.values().any(|record| record.in_census)
            && self.live_members().len() < COPIES_MIN
            && self
                .predecessors
                .as_ref()
                .is_none_or(|peers| peers.iter().filter(is_missing).count() >= COPIES_MIN)
    }

    /// The parts that can go on only after the members have been asked what they hold.
    pub fn parts_to_search(&self, council_state: &CouncilState) -> Vec<(PartId, PartRecord)> {
        let needs_search = |part, record: &PartRecord| !self.owners.is_running(part) && record.needs_search();
        // A new leader first gives running owners, and members with older copies, time to find it.
        let records =
            council_state.records.iter().filter(|_| self.time_as_leader() >= self.census_from + CENSUS_WAIT);
        records
            .filter(|&(&part, record)| needs_search(part, record))
            .map(|(&part, record)| (part, record.clone()))
            .collect()
    }

    /// Parts that can't go on until a peer returns with a copy, or the organiser gives them up.
    pub fn waiting<'a>(&'a self, council_state: &'a CouncilState) -> impl Iterator<Item = WaitingPart> + 'a {
        let waits = |part, record: &PartRecord| {
            let is_out_of_reach = match &record.saved {
                Some(saved) => self.are_all_away(&self.with_spares(part, saved)),
                None => {
                    record.in_census && self.time_as_leader() >= self.census_from + CENSUS_WAIT + SEARCH_EVERY
                }
            };
            is_out_of_reach
                && !self.owners.is_running(part)
                && !record.may_resume(None, council_state.generation())
        };
        council_state.records.iter().filter(move |&(&part, record)| waits(part, record)).map(
            |(&part, record)| {
                let holders = record.saved.as_ref().map(|saved| saved.holders.clone()).unwrap_or_default();
                WaitingPart { part, saved: record.saved_version(), holders }
            },
        )
    }

    /// Notes the copies that `holder` keeps of versions that their parts went on without.
    pub fn hear_abandoned(&mut self, holder: PeerId, copies: &[(PartId, Version)]) {
        if let Some(member) = self.members.all.get_mut(&holder) {
            member.abandoned = copies.iter().take(NOTICES_MAX).copied().collect();
        }
    }

    fn notices(&self, council_state: &CouncilState) -> Notices {
        let abandoned = self.members.all.iter().flat_map(|(&holder, member)| {
            member.abandoned.iter().map(move |&(part, version)| AbandonedCopy {
                part,
                version,
                holder,
                may_be_ancestor: false,
            })
        });
        let lost =
            || council_state.records.iter().filter(|(_, record)| record.has_lost).map(|(&part, _)| part);
        Notices {
            lost_count: lost().count() as u32,
            lost: lost().take(NOTICES_MAX).collect(),
            waiting_count: self.waiting(council_state).count() as u32,
            waiting: self.waiting(council_state).take(NOTICES_MAX).collect(),
            abandoned: abandoned.take(NOTICES_MAX).collect(),
            gathering: self.gathering(),
            unplaced: self.owners.unplaced(),
            short: self.long_short(),
        }
    }

    pub fn are_all_away(&self, copies: &Copies) -> bool {
        copies.holders.iter().all(|&holder| self.members.is_dead(holder))
    }

    pub fn live_copies(&self, copies: &Copies) -> usize {
        let counts =
            |holder| self.members.live(holder).is_some() && !self.members.distrusted.contains(&holder);
        self.members.able_holders(copies).filter(|&holder| counts(holder)).count()
    }

    pub fn likeliest_first(&self, mut copies: Copies) -> Copies {
        let is_slow = |holder| self.members.live(holder).is_some_and(|report| report.is_slow);
        copies.holders.sort_by_key(|&holder| (self.members.silence(holder) >= MEMBER_LATE, is_slow(holder)));
        copies
    }

    fn on_offer(&self, mut copies: Copies) -> Copies {
        copies.holders.retain(|&holder| !self.members.is_dead(holder));
        self.likeliest_first(copies)
    }

    /// Brings each member's assignment up to date. One that has changed goes with the next poll, which is sent at
    /// once if its tasks or its replica have changed, or if a leader that may not last has news for its successor.
    pub fn update_assignments(&mut self, configuration: &Configuration, council_state: &CouncilState) {
        let ring = Ring::of(&self.members, self.layout, self.council);
        let mut tasks = BTreeMap::<Owner, Vec<PartTask>>::new();
        let mut relied_on = BTreeSet::<PeerId>::new();
        // A new leader has yet to learn which holders are dead, and how many members have room.
        let takers = if self.time_as_leader() >= MEMBER_AWAITED { ring.len() } else { COPIES_MIN };
        let is_searching = council_state.records.values().any(PartRecord::needs_search);
        if !council_state.catalog.snapshots.is_empty() && takers >= COPIES_MIN {
            relied_on.extend(self.members.all.keys().filter(|peer| !self.dispensable.contains(peer)));
        }
        for (&part, record) in &council_state.records {
            let holders = record.saved.as_ref().map_or(&[][..], |saved| &saved.holders);
            let able = || record.saved.iter().flat_map(|saved| self.members.able_holders(saved));
            let copies = able().filter(|&holder| self.members.stays(holder)).count();
            let is_there = |&holder: &PeerId| self.members.live(holder).is_some_and(|one| !one.leaving);
            if able().filter(is_there).count() < COPIES_MIN.min(takers) {
                relied_on.extend(holders);
            }
            let unsaved_s = self.unsaved_s.get(&part).copied().unwrap_or(0);
            let task = |epoch, kind| PartTask { part, epoch, rollback: record.rollback, kind, unsaved_s };
            // A restart may undo the end of an epoch until that is confirmed, and the last save of a handover with it.
            let unconfirmed = || self.deposed.unconfirmed(part, record);
            if let Some((deposed, epoch)) = self.deposed.returned(part).or_else(unconfirmed) {
                tasks.entry(deposed).or_default().push(task(epoch, TaskKind::Run));
            }
            let Some(owner) = record.owner.filter(|_| !record.in_census) else { continue };
            let is_due = must_be_saved_again(record) || record.has_outdated_label();
            let short = (record.saved.is_some() || record.salvaged || council_state.catalog.awaits(part))
                && ring.len() >= COPIES_MIN
                && (is_due || copies < self.layout.copies_wanted(part).min(ring.len()));
            let kind = match self.owners.heir(part) {
                _ if !self.owners.is_running(part) => TaskKind::Start(
                    record.saved.as_ref().map(|saved| self.on_offer(self.with_spares(part, saved))),
                ),
                Some(heir) => TaskKind::HandTo(heir),
                None if self.owners.is_moving(part) => TaskKind::Release,
                None if short => {
                    TaskKind::Repair { serial: record.serial, urgent: is_due || copies < COPIES_MIN }
                }
                None => TaskKind::Run,
            };
            tasks.entry(owner).or_default().push(task(record.epoch, kind));
        }

        let voters: Vec<PeerId> = configuration.voters().map(|(_, peer)| peer).collect();
        let notices = self.notices(council_state);
        // A leader that misses most of its voters or witnesses is more likely deaf or cut off than right.
        let prompt = voters.iter().filter(|&&voter| self.members.silence(voter) < MEMBER_LATE).count();
        let is_in_touch = 2 * prompt > voters.len() && !self.cut_off.lacks_witnesses();
        let silences = if is_in_touch { self.members.silences() } else { Vec::new() };
        let lacks_voters =
            2 * voters.iter().filter(|&&voter| self.members.is_dead(voter)).count() >= voters.len();
        let is_new = self.time_as_leader() < MEMBER_AWAITED;
        // The last two voters stay on the list, unless a newcomer can take the place of one.
        let are_last_voters = voters.len() <= VOTERS_MIN
            && self.members.available().all(|(peer, report)| !report.writable || voters.contains(&peer));
        for peer in self.live_members() {
            let Some(member) = self.members.all.get_mut(&peer) else { continue };
            let Some(report) = &member.report else { continue };
            let tasks = tasks.remove(&Owner { peer, life: report.life }).unwrap_or_default();
            let replica = configuration.replica_of(peer);
            let is_witness = self.witnesses.contains(&peer);
            let stays_listed = are_last_voters && voters.contains(&peer);
            let is_needed =
                !tasks.is_empty() || relied_on.contains(&peer) || (is_searching && report.has_copies);
            let is_done = (replica.is_none() || stays_listed) && (!is_needed || takers < COPIES_MIN - 1);
            let assignment = Assignment {
                life: report.life,
                released: report.leaving
                    && (!is_witness || self.witnesses_settled)
                    && !self.members.distrusted.contains(&peer)
                    && is_done,
                tasks,
                partners: ring.partners(peer, report, member.began_ms),
                voters: voters.clone(),
                lacks_voters,
                replica,
                last_replica_id: configuration.last_replica_id(),
                is_witness,
                councils_each: self.councils_each,
                notices: notices.clone(),
                shares: member.standing.as_ref().map(|standing| standing.shares),
                silences: replica.map(|_| silences.clone()).unwrap_or_default(),
            };
            if member.assignment.as_ref() != Some(&assignment) {
                self.revisions += 1;
                let pressing = member.assignment.as_ref().is_none_or(|old| {
                    (&old.tasks, old.replica) != (&assignment.tasks, replica)
                        || (is_new && old.silences != assignment.silences)
                });
                (member.assignment, member.revision) = (Some(assignment), self.revisions);
                member.polled.take_if(|_| pressing);
            }
        }
    }

    pub fn take_due_polls(&mut self) -> Vec<DuePoll> {
        let due = self.members.take_due();
        let to_poll = |peer| {
            let member = self.members.all.get(&peer)?;
            let revision = member.report.as_ref().map_or(0, |report| report.revision);
            let live = self.members.live(peer);
            Some(DuePoll {
                peer,
                echo: live.map(|report| (report.life, report.clock_ms)),
                acquainted: live.is_some() && revision != 0,
                // The assignment of a member that was taken for dead is out of date.
                assignment: (member
                    .assignment
                    .as_ref()
                    .filter(|_| live.is_some() && revision != member.revision))
                .map(|assignment| (member.revision, assignment.clone())),
            })
        };
        due.into_iter().filter_map(to_poll).collect()
    }

    /// Works out how many councils each node should serve. It counts only the members for whom this council comes
    /// first, since their number doesn't depend on the answer.
    fn size_up_swarm(&mut self, council_state: &CouncilState) {
        if self.time_as_leader() < MEMBER_AWAITED {
            return;
        }
        let homes = self
            .members
            .available()
            .filter(|&(peer, _)| self.layout.preference(peer, self.council) == 0)
            .count() as f32;
        let each =
            |slack: f32| ((MEMBERS_WANTED * slack / homes).ceil() as u16).clamp(1, self.layout.councils());
        // A number that was set while a crowd came may be at the edge of this range, and each member that drops a council
        // hands over its parts there. One council too many among several costs less.
        let has_placed = council_state.records.values().any(|record| record.owner.is_some());
        let most = each(1.2) + u16::from(has_placed && each(1.2) >= 3);
        if self.councils_each.is_none_or(|now| !(each(0.6)..=most).contains(&now)) {
            tracing::debug!(self.council, homes, was = self.councils_each, now = each(1.0), "councils each");
            self.councils_each = Some(each(1.0));
        }
    }
}
