//! What a replica does while it leads. On each tick it polls the members, asks the scheduler for decisions, and
//! proposes the commands that have gathered as one entry.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use futures::future::join_all;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{HANDLERS_MAX, Identity};
use hivemesh_trust::LeaderCertificate;
use hivemesh_world::history::Event;

use super::marking::Marking;
use super::polling::Polling;
use super::receipt_check::ReceiptCheck;
use super::snapshots::Snapshots;
use super::{Replica, ReplicaState};
use crate::Gathering;
use crate::checkpoint::{Copies, Label};
use crate::codec::encode;
use crate::consensus::{Configuration, RaftNode};
use crate::limits::{COPIES_MIN, MEMBERS_MAX, POLL_EVERY, SEARCH_EVERY, SLOW_CALL_TIME, TICK};
use crate::receipt::Voucher;
use crate::scheduler::{Scheduler, SearchResults};
use crate::snapshots::{Change, Rollback};
use crate::state_machine::{Command, CouncilState, Effect, PartRecord, SignedCommand};
use crate::wire::{FirstCouncil, Search};

/// Commands gather for this long, so that a voter syncs its disk at most twice a second.
const ENTRY_TICKS: u64 = 2;
/// A search resumes at most this many parts in one entry.
const RESUMED_AT_ONCE_MAX: usize = 640;
/// Room for those, twice over. More commands are refused, and their senders ask again.
const ENTRY_BYTES_MAX: usize = 512 << 10;
/// The calls that may wait for one council to commit. It is more than the net lets in, or readers could keep out saves.
const WAITERS_MAX: usize = HANDLERS_MAX + 2 * MEMBERS_MAX;
/// How often a leader looks in the DHT for a generation that has replaced its own.
const RIVAL_SOUGHT_EVERY: Duration = Duration::from_secs(15);

pub struct LeaderState {
    pub scheduler: Scheduler,
    pub snapshots: Snapshots,
    pub receipts: ReceiptCheck,
    pub leader_certificate: LeaderCertificate,
    /// What was last published in the DHT about the council's gathering.
    announced: Option<Gathering>,
    /// A signers' certificate is being signed, or is on its way through the log.
    pub certifying: bool,
    pub(super) marking: Marking,
    /// The same as `planned`, for a change of witnesses.
    witnesses_planned: Option<oneshot::Receiver<()>>,
    /// Since when the voters have been counted, for a change of configuration that would give up a vote.
    pub roll_call: Option<Instant>,
    /// Its council refuses a later generation.
    holds_out: bool,
    identity: Identity,
    pub(super) polling: Polling,
    ticks: u64,
    /// The commands of the next entry. `entry_waiters` are told when it has been confirmed.
    next_entry: Vec<SignedCommand>,
    entry_bytes: usize,
    entry_waiters: Vec<oneshot::Sender<()>>,
    /// Those who wait for entries that have been proposed, in order of index. If the lead is lost their senders are
    /// dropped, which tells them that the outcome is unknown.
    waiters: VecDeque<(u64, oneshot::Sender<()>)>,
    /// Resolves when the scheduler's last commands have been confirmed. It plans no more until they have been applied.
    pub(super) planned: Option<oneshot::Receiver<()>>,
    /// The index of their entry.
    planned_at: Option<u64>,
    /// When members may next be asked what they hold, in time as leader. `None` while a search is under way.
    next_search: Option<Duration>,
}

impl LeaderState {
    /// Adds the leader's own commands to the next entry. The result resolves once that is confirmed, and with it
    /// everything that was committed before this call. It is cancelled if the entry is full or the lead is lost.
    pub fn submit(&mut self, commands: Vec<Command>) -> oneshot::Receiver<()> {
        self.submit_with(None, commands)
    }

    /// The same, with a command that a member has signed in front of the leader's own.
    pub fn submit_with(
        &mut self,
        relayed: Option<SignedCommand>,
        own: Vec<Command>,
    ) -> oneshot::Receiver<()> {
        // What an order undoes is kept, unless it is known to have been given to this generation.
        let scope = self.leader_certificate.chain.scope;
        let may_be_for_another = (self.snapshots.orders.rollback)
            .is_none_or(|order| order.generations.is_none() || order.given_to_another(scope).is_some());
        let keep_undone = |command: &Command| match command {
            Command::Snapshots(Change::RollBack { part, .. }) if self.holds_out || may_be_for_another => {
                Some(Command::KeepUndone { part: *part })
            }
            _ => None,
        };
        let kept = Vec::from_iter(own.iter().filter_map(keep_undone));
        let own = own
            .into_iter()
            .chain(kept)
            .map(|command| command.signed(self.leader_certificate.chain.scope, &self.identity));
        let commands: Vec<SignedCommand> = relayed.into_iter().chain(own).collect();
        let (sender, receiver) = oneshot::channel();
        let entry_bytes = self.entry_bytes + encode(&commands).len();
        if self.waiters.len() + self.entry_waiters.len() < WAITERS_MAX && entry_bytes <= ENTRY_BYTES_MAX {
            self.entry_bytes = entry_bytes;
            self.next_entry.extend(commands);
            self.entry_waiters.push(sender);
        }
        receiver
    }

    fn is_due(&self, every: Duration) -> bool {
        self.ticks % (every.as_millis() / TICK.as_millis()) as u64 == 1
    }
}

impl Replica {
    /// Creates or drops the leader state as Raft's role changes.
    pub(super) fn track_leadership(self: &Arc<Self>, state: &mut ReplicaState) {
        let last_leader = state.leader.map(|(_, peer)| peer).zip(state.last_led);
        let ReplicaState { raft, leader_state, candidacy, last_saves, former_leaders, predecessors, .. } =
            state;
        let term = raft.established_term();
        if let Some(closed) =
            leader_state.take_if(|leader_state| Some(leader_state.leader_certificate.term) != term)
        {
            if closed.announced.is_some() {
                self.directory.announce_gathering(self.council, None);
            }
            self.directory.announce(self.council, None);
        }
        if let (Some(leader_state), Some(renewed)) = (&mut *leader_state, &candidacy.leader_certificate)
            && renewed.precedence() > leader_state.leader_certificate.precedence()
        {
            self.directory.learn(renewed.clone());
            self.directory.announce(self.council, Some(renewed));
            leader_state.leader_certificate = renewed.clone();
            leader_state.polling.note_new_certificate();
        }
        if let (None, Some(term), Some((configuration, council_state)), Some(leader_certificate)) =
            (&leader_state, term, raft.state(), &candidacy.leader_certificate)
        {
            let (me, leader_certificate) = (self.directory.net.id(), leader_certificate.clone());
            tracing::info!(council = self.council, generation = self.generation, term, "leading a council");
            self.directory.learn(leader_certificate.clone());
            self.directory.announce(self.council, Some(&leader_certificate));
            let (now, parts) = (self.world().now(), council_state.records.keys());
            let unsaved: BTreeMap<_, _> =
                parts.map(|&part| (part, last_saves.unsaved_for(council_state, part, now))).collect();
            *leader_state = Some(LeaderState {
                scheduler: Scheduler::new(self.layout, self.council, me, council_state.salt)
                    .weighing(self.shard_weights.clone())
                    .having_seen(&unsaved)
                    .having_missed(former_leaders.missed(configuration, last_leader, now))
                    .succeeding(predecessors.clone()),
                leader_certificate,
                certifying: false,
                marking: self.begin_marking(),
                witnesses_planned: None,
                roll_call: None,
                holds_out: false,
                identity: self.directory.net.identity().clone(),
                polling: Polling::default(),
                snapshots: Snapshots::default(),
                announced: None,
                receipts: ReceiptCheck::new(now, unsaved),
                ticks: 0,
                next_entry: Vec::new(),
                entry_bytes: 0,
                entry_waiters: Vec::new(),
                waiters: VecDeque::new(),
                planned: None,
                planned_at: None,
                next_search: Some(Duration::ZERO),
            });
            // The first tick comes at once, so that dead voters are replaced before another failure can cost the
            // majority.
            let replica = self.clone();
            self.world().spawn(async move { _ = replica.with(|state| replica.tick_leader(state)) });
        }
    }

    /// Reports the `effects` of entries that have just been confirmed, and wakes those who waited for them.
    pub(super) fn on_confirmed(
        &self,
        state: &mut ReplicaState,
        mut effects: Vec<Effect>,
        is_first_of_term: bool,
    ) {
        let ReplicaState { raft, leader_state, .. } = state;
        let Some((at, base)) = raft.base() else { return };
        // The last leader may have died between confirming a save and reporting it, so every save is reported again.
        if is_first_of_term && leader_state.is_some() {
            effects.retain(|effect| matches!(effect, Effect::Lost { .. }));
            let records =
                base.state.machine.records.iter().filter(|(_, record)| !record.salvaged && !record.in_census);
            effects.extend(
                records.filter_map(|(&part, record)| Some(Effect::Saved(part, record.saved.clone()?))),
            );
        }
        for effect in effects {
            self.report(effect, leader_state.is_some());
        }
        if let Some(LeaderState { waiters, .. }) = leader_state {
            while let Some((_, waiter)) = waiters.pop_front_if(|(index, _)| *index <= at.index) {
                waiter.send(()).unwrap_or_default();
            }
        }
    }

    /// Runs on followers too. Every voter reports a loss, so that no crash can hide one.
    fn report(&self, effect: Effect, leads: bool) {
        match effect {
            Effect::Saved(part, Copies { label, holders }) if leads && holders.len() >= COPIES_MIN => {
                let (version, weights) = (label.version, label.weights);
                self.world().record(Event::Saved { part, version, weights, holders: &holders });
            }
            Effect::Vacated(part, version) if leads => self.world().record(Event::Vacated { part, version }),
            Effect::Saved(..) | Effect::Vacated(..) | Effect::SignaturesDue => {}
            Effect::Lost { part, lost, resumed } => {
                tracing::error!(part = part.0, %lost, ?resumed, "a part goes on without its last save");
                self.world().record(Event::Lost { part, lost, resumed });
            }
        }
    }

    /// `None` unless it leads.
    pub fn live_members(&self) -> Option<Vec<PeerId>> {
        Some(self.state.lock().leader_state.as_ref()?.scheduler.live_members())
    }

    pub fn note_holding_out(&self, holds_out: bool) {
        self.state.lock().leader_state.iter_mut().for_each(|leader_state| leader_state.holds_out = holds_out);
    }

    /// The organiser's order to start without enough room. It does nothing unless this replica leads.
    pub fn order_start(&self) {
        self.state.lock().leader_state.iter_mut().for_each(|leader_state| leader_state.scheduler.start());
    }

    pub(super) fn tick_leader(self: &Arc<Self>, state: &mut ReplicaState) {
        let ReplicaState { raft, leader_state: Some(leader_state), liars, heard, suspects, .. } = state
        else {
            return;
        };
        suspects.note_led(self.world().now());
        // Members follow the highest term that they know, even one that every voter has forgotten.
        if let Some((generation, _, term)) = self.directory.precedence(self.council)
            && generation == self.generation
            && term > raft.term()
        {
            return raft.note_term(term);
        }
        let Some((configuration, council_state)) = raft.state() else { return };
        leader_state.ticks += 1;
        leader_state.scheduler.exclude_liars(liars);
        leader_state.scheduler.pass_over(suspects.unseated(self.world().now()).collect());
        let slowdown = self.directory.slowdown();
        if leader_state.ticks.is_multiple_of(slowdown.into()) {
            leader_state.scheduler.tick(slowdown);
            self.change_witnesses(raft, leader_state);
            self.poll_members(configuration, council_state, self.last_witnessed(raft), leader_state);
        }
        if leader_state.is_due(POLL_EVERY) && self.layout.councils() > 1 {
            let gathering = leader_state.scheduler.gathering();
            if std::mem::replace(&mut leader_state.announced, gathering) != gathering {
                self.directory.announce_gathering(self.council, gathering);
            }
        }
        if leader_state.is_due(RIVAL_SOUGHT_EVERY) {
            let (directory, council) = (self.directory.clone(), self.council);
            self.world().spawn(async move { _ = directory.look_up(council).await });
        }
        if leader_state.ticks.is_multiple_of(ENTRY_TICKS.max(slowdown.into())) {
            self.propose_entry(raft, leader_state);
        }
        // Otherwise the voters would shrink onto the last members of an evening, who alone would have the latest state.
        if !self.is_stalled(&leader_state.marking) {
            self.reconfigure(raft, leader_state, heard);
        }
    }

    fn may_plan(&self, configuration: &Configuration, leader_state: &LeaderState) -> bool {
        leader_state.scheduler.hears_a_majority(configuration) && !self.is_stalled(&leader_state.marking)
    }

    fn change_witnesses(&self, raft: &RaftNode<CouncilState>, leader_state: &mut LeaderState) -> Option<()> {
        let (applied, confirmed) = (raft.state()?, raft.confirmed().map(|(_, state)| state));
        leader_state.witnesses_planned.take_if(|planned| planned.try_recv() != Ok(None));
        let change = leader_state.scheduler.plan_witnesses(applied, confirmed)?;
        if self.may_plan(applied.0, leader_state) && leader_state.witnesses_planned.is_none() {
            leader_state.witnesses_planned = Some(leader_state.submit(vec![change]));
        }
        Some(())
    }

    fn propose_entry(self: &Arc<Self>, raft: &mut RaftNode<CouncilState>, leader_state: &mut LeaderState) {
        let Some((configuration, council_state)) = raft.state() else { return };
        let is_applied = leader_state.planned_at.take_if(|index| *index <= raft.applied_index()).is_some();
        leader_state.planned.take_if(|planned| is_applied || planned.try_recv() != Ok(None));

        let plans = self.may_plan(configuration, leader_state) && leader_state.planned.is_none();
        if plans {
            let commands = leader_state.scheduler.plan_owners(council_state);
            leader_state.scheduler.count_moves(self.world().meter());
            leader_state.planned = (!commands.is_empty()).then(|| leader_state.submit(commands));
        }
        if leader_state.next_search.is_some_and(|due| due <= leader_state.scheduler.time_as_leader()) {
            let parts_to_search = leader_state.scheduler.parts_to_search(council_state);
            if !parts_to_search.is_empty() {
                leader_state.next_search = None;
                self.world().spawn(self.clone().search(
                    leader_state.leader_certificate.clone(),
                    leader_state.scheduler.live_members(),
                    parts_to_search,
                ));
            }
        }
        leader_state.waiters.retain(|(_, waiter)| !waiter.is_canceled());
        if !leader_state.entry_waiters.is_empty() {
            leader_state.entry_bytes = 0;
            let (index, waiters) = (
                raft.propose(&std::mem::take(&mut leader_state.next_entry)),
                leader_state.entry_waiters.drain(..),
            );
            leader_state.waiters.extend(waiters.filter_map(|waiter| Some((index?, waiter))));
            if plans {
                leader_state.planned_at = index.filter(|_| leader_state.planned.is_some());
            }
        }
    }

    /// Runs `act` if this replica still leads in `term`.
    pub(super) fn with_leader_state<T>(
        &self,
        term: u64,
        act: impl FnOnce(&mut LeaderState) -> T,
    ) -> Option<T> {
        self.state
            .lock()
            .leader_state
            .as_mut()
            .filter(|leader_state| leader_state.leader_certificate.term == term)
            .map(act)
    }

    async fn search(
        self: Arc<Self>,
        leader_certificate: LeaderCertificate,
        members: Vec<PeerId>,
        parts_to_search: Vec<(PartId, PartRecord)>,
    ) {
        let search = Search { leader_certificate: leader_certificate.clone() };
        let ask = async |&member: &PeerId| {
            let first = self.directory.call(member, &search, SLOW_CALL_TIME).await;
            if first.is_ok() { first } else { self.directory.call(member, &search, SLOW_CALL_TIME).await }
        };
        let mut answers = Vec::new();
        for (reply, &member) in join_all(members.iter().map(ask)).await.into_iter().zip(&members) {
            // Pure clients are not heard, or a member could make its own witnesses.
            let is_member = self.directory.net.member_behind(member) == member;
            let Some(mut inventory) = reply.ok().flatten().filter(|_| is_member) else { continue };
            if let FirstCouncil::ImportedByMe(chain) = &inventory.first_council
                && !(self.layout.is_imported
                    && chain.scope.generation == 0
                    && self.directory.founder_of(chain) == Some(member))
            {
                inventory.first_council = FirstCouncil::Unknown;
            }
            answers.push((member, inventory));
        }
        let mut results = SearchResults::default();
        answers.into_iter().for_each(|(member, inventory)| results.add(member, inventory));
        let mut submitted: Option<oneshot::Receiver<()>> = None;
        for parts in parts_to_search.chunks(RESUMED_AT_ONCE_MAX) {
            if let Some(confirmed) = submitted {
                confirmed.await.unwrap_or_default();
            }
            submitted = self.with(|state| self.resume_found(state, &results, parts)).flatten();
        }
        self.with_leader_state(leader_certificate.term, |leader_state| {
            leader_state.next_search = Some(leader_state.scheduler.time_as_leader() + SEARCH_EVERY);
        });
    }

    fn resume_found(
        &self,
        state: &mut ReplicaState,
        results: &SearchResults,
        parts_to_search: &[(PartId, PartRecord)],
    ) -> Option<oneshot::Receiver<()>> {
        let (leader_state, (_, council_state)) = (state.leader_state.as_mut()?, state.raft.state()?);
        // A holder may have come back meanwhile.
        let still = leader_state.scheduler.parts_to_search(council_state);
        let parts_to_search = parts_to_search.iter().filter(|sought| still.contains(sought));
        let is_from_a_member = |voucher: &Voucher| voucher.is_from_a_member(&self.directory.net);
        let orders = leader_state.snapshots.orders;
        let (rollback, ordered) = (orders.rollback, orders.rollback_number());
        let resume = |sought @ (part, record): &(PartId, PartRecord)| {
            let resume = results.resume(sought, council_state, ordered, is_from_a_member)?;
            let Command::Resume { from, .. } = &resume else { return None };
            let label = from.as_ref().map(|copies| copies.label);
            let is_spared = |order: &Rollback| {
                order.spares(council_state.authority.chain.scope, label.map(|one| one.version))
            };
            let passed = rollback
                .filter(|order| is_spared(order) || !results.can_roll_back(*part, *order, council_state));
            // A census goes on from weights that the organiser has thrown away only if the part is given up.
            let is_thrown_away = |order: Rollback| {
                let is_left =
                    |label: Label| record.previous == Some(label.digest) && record.rollback >= order.number;
                !order.partial
                    && !is_spared(&order)
                    && label.is_some_and(|label| label.rollback < order.number && !is_left(label))
            };
            if record.in_census && !record.given_up && passed.is_some_and(is_thrown_away) {
                return None;
            }
            let given_up = record.saved_version().filter(|_| record.given_up);
            let kept = given_up.map(|save| Command::KeepGivenUp { part: *part, save });
            let passed = passed.map(|order| Command::PassRollback { part: *part, number: order.number });
            Some([Some(resume), kept, passed])
        };
        let commands = parts_to_search.filter_map(resume).flatten().flatten();
        let findings = results.findings(council_state, self.directory.net.id());
        Some(leader_state.submit(findings.into_iter().chain(commands).collect()))
    }
}
