//! One Raft server, without I/O. Messages and ticks go in; messages, writes and the state machine's effects come out.
//!
//! `receive.rs` filters what `raft-rs` is given, and `ready.rs` handles what it asks for.

mod ready;
mod receive;

use std::collections::VecDeque;
use std::mem;

use hivemesh_ids::PeerId;
use raft::{Config, RawNode, SnapshotStatus, StateRole};

use super::disk_lag::DiskLag;
use super::election::{
    ELECTION_STAGGER_TICKS, ELECTION_TICKS, HEARTBEAT_TICKS, LEADER_SILENT_TICKS, Tally, Turnout,
    election_timeout_ticks,
};
use super::log::Log;
use super::message::MessageBody;
use super::probation::Probation;
use super::quorum::LogTrust;
use super::{
    Admissions, AppliedState, Base, ConfChange, Configuration, DiskWrite, LogId, PersistentState,
    RaftMessage, ReplicaId, StateDigest, StateMachine, era_of,
};
use crate::codec::encode;
use crate::limits::REPLICAS_MAX;

/// Flow control for each follower: this many AppendEntries in flight...
const APPENDS_IN_FLIGHT_MAX: usize = 16;
/// ...of at most this size, unless one entry is larger.
const APPEND_BYTES_MAX: u64 = 64 << 10;
/// A leader refuses proposals while this many entries are not confirmed.
const UNCONFIRMED_ENTRIES_MAX: u64 = 128;
/// A leader whose majority has for this long rested on voters that are on probation steps down: 3 s.
const UNSURE_TICKS_MAX: usize = 12;
/// A leader that commits nothing for this long steps down: 30 s, several times what the worst disks and links take.
const COMMIT_TICKS_MAX: usize = 120;

pub struct RaftNode<M: StateMachine> {
    pub(super) raw_node: RawNode<Log<M>>,
    life: u64,
    /// The life of the last message's sender. `raft-rs` answers a RequestVote before the next message is taken, so
    /// its answer can name that life.
    last_sender_life: u64,
    sure: bool,
    admissions: Admissions,
    /// On the leader: the first entry of its term, or the first since it last changed the admissions.
    admissions_index: u64,
    tally: Tally,
    turnout: Turnout,
    /// The term that this replica leads, if it does.
    leader_term: Option<u64>,
    probation: Probation,
    /// On the leader: its commit index, and for how many ticks later entries have waited without it moving.
    stalled: (u64, usize),
    unsure_ticks: usize,
    disk_lag: DiskLag,
    /// For each write that is under way: the number of its `Ready`, and the messages that may be sent only once it is
    /// durable.
    unpersisted: VecDeque<(u64, Vec<RaftMessage>)>,
    output: Output<M::Effect>,
}

pub struct Output<E> {
    pub messages: Vec<RaftMessage>,
    /// The caller must make them durable in order, and call [`RaftNode::on_persisted`] for each.
    pub writes: Vec<DiskWrite>,
    pub effects: Vec<E>,
}

impl<E> Default for Output<E> {
    fn default() -> Self {
        Self { messages: Vec::new(), writes: Vec::new(), effects: Vec::new() }
    }
}

impl<M: StateMachine> RaftNode<M> {
    /// `life` must be drawn at random.
    pub fn new(persistent_state: PersistentState<M>, life: u64) -> Self {
        let config = Config {
            id: persistent_state.replica,
            applied: persistent_state.base_at.index,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS,
            max_election_tick: ELECTION_TICKS + 2 + REPLICAS_MAX * ELECTION_STAGGER_TICKS,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            ..Config::default()
        };
        let mut log = Log::new(persistent_state);
        // The file is rewritten at once, because what was read may have been only in the page cache, or have had a
        // torn end.
        let rewrite = log.write(&[]);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Self {
            raw_node: RawNode::new(&config, log, &logger)
                .expect("the settings are fixed and the image is sound"),
            life,
            last_sender_life: 0,
            sure: false,
            admissions: Admissions::default(),
            admissions_index: 0,
            tally: Tally::default(),
            turnout: Turnout::default(),
            leader_term: None,
            probation: Probation::default(),
            stalled: (0, 0),
            unsure_ticks: 0,
            disk_lag: DiskLag::default(),
            unpersisted: [(0, Vec::new())].into(),
            output: Output { writes: vec![rewrite], ..Output::default() },
        };
        raft.process_ready();
        raft
    }

    /// All that its file would hold if every write had succeeded.
    pub fn log(&self) -> PersistentState<M> {
        self.raw_node.store().persistent_state()
    }

    /// For a replica that has forgotten no vote and no entry: its log is new. It
    /// promises nothing more until that has been written.
    pub fn note_remembered(&mut self) {
        self.sure = true;
    }

    /// What a replica that is sure remembers besides its log.
    pub fn admissions(&self) -> Option<Admissions> {
        self.sure.then(|| self.admissions.clone())
    }

    /// For one that goes on from the [`Self::log`] and the [`Self::admissions`] of another.
    pub fn inherit(&mut self, admissions: Admissions) {
        (self.sure, self.admissions) = (true, admissions);
    }

    pub fn id(&self) -> ReplicaId {
        self.raw_node.raft.id
    }

    /// The configuration and the state machine, as far as entries have been applied. `None` for a blank replica.
    ///
    /// A restart may undo what is not yet [confirmed](Self::confirmed), so this is only for planning.
    pub fn state(&self) -> Option<(&Configuration, &M)> {
        self.raw_node.store().state.as_ref().map(|state| (&state.configuration, &state.machine))
    }

    /// The same, as of the last confirmed mark. Whatever a replica tells others comes from here.
    pub fn confirmed(&self) -> Option<(&Configuration, &M)> {
        self.raw_node.store().confirmed().map(|base| (&base.state.configuration, &base.state.machine))
    }

    /// The last confirmed state with its basis, or else the first of the era.
    pub fn base(&self) -> Option<(LogId, &Base<M>)> {
        let log = self.raw_node.store();
        Some((log.base_at, log.base.as_ref()?))
    }

    /// The last entry that has been applied, and the state then.
    pub fn applied(&self) -> Option<(LogId, &AppliedState<M>)> {
        let log = self.raw_node.store();
        Some((log.applied, log.state.as_ref()?))
    }

    /// The state as of an entry, and what has happened since the base. `None` unless the log has the entry.
    pub fn replay(&self, to: LogId) -> Option<(AppliedState<M>, Vec<M::Effect>)> {
        self.raw_node.store().replay(to)
    }

    /// The entries since the base that are from before `term`, each with the state to which it leads.
    pub fn steps_before(&self, term: u64) -> Vec<(LogId, StateDigest)> {
        self.raw_node.store().steps_before(term)
    }

    /// Moves the base on to a state from [`Self::replay`] that has been confirmed.
    pub fn confirm(&mut self, at: LogId, base: Base<M>) {
        let log = self.raw_node.mut_store();
        if log.confirmed().is_none() {
            log.rewrite_file_next();
        }
        (log.base_at, log.base) = (at, Some(base));
    }

    /// On the leader: sends heartbeats now, so that the followers learn the commit index.
    pub fn publish_commit(&mut self) {
        self.raw_node.ping();
        self.process_ready();
    }

    pub fn applied_index(&self) -> u64 {
        self.raw_node.store().applied.index
    }

    pub fn last_index(&self) -> u64 {
        self.raw_node.raft.raft_log.last_index()
    }

    pub fn has_written(&self) -> bool {
        self.unpersisted.front().is_none_or(|&(number, _)| number > 0)
    }

    pub fn is_sure(&self) -> bool {
        self.sure
    }

    pub fn term(&self) -> u64 {
        self.raw_node.raft.term
    }

    pub fn term_elected(&self) -> Option<u64> {
        self.leader_term
    }

    /// The term, if this replica leads it and has applied its no-op, and so everything that earlier leaders
    /// committed.
    pub fn established_term(&self) -> Option<u64> {
        self.leader_term.filter(|&term| self.raw_node.store().applied.term == term)
    }

    /// On the leader: whether `replica` is close to the commit index, and knows that its probation is over. Until it
    /// knows that, its vote would be discounted, so promoting it would weaken the council.
    pub fn is_caught_up(&self, replica: ReplicaId) -> bool {
        let raft = &self.raw_node.raft;
        let is_sure = if replica == self.id() { self.sure } else { self.probation.is_sure(replica) };
        let behind =
            raft.prs().get(replica).map(|replica| raft.raft_log.committed.saturating_sub(replica.matched));
        is_sure && behind.is_some_and(|behind| behind <= APPENDS_IN_FLIGHT_MAX as u64)
    }

    /// On the leader: whether `replica` has sent nothing since the election began, although it has had time to.
    pub fn is_missing(&self, replica: ReplicaId) -> bool {
        self.turnout.is_missing(replica)
    }

    /// The effects that [`Self::take_output`] has yet to return.
    pub fn effects(&self) -> &[M::Effect] {
        &self.output.effects
    }

    pub fn take_output(&mut self) -> Output<M::Effect> {
        mem::take(&mut self.output)
    }

    /// The state with every entry applied, committed or not.
    pub fn state_at_end(&self) -> Option<AppliedState<M>> {
        let log = &self.raw_node.raft.raft_log;
        Some(self.replay(LogId { index: log.last_index(), term: log.last_term() })?.0)
    }

    pub fn configuration_at_end(&self) -> Option<Configuration> {
        Some(self.state_at_end()?.configuration)
    }

    /// Asks for pre-votes at once.
    pub fn campaign(&mut self) {
        if self.sure && self.unpersisted.is_empty() && self.term() == self.raw_node.store().base_at.term {
            self.raw_node.campaign().unwrap_or_default();
            self.process_ready();
        }
    }

    /// Steps down, and goes on to a term of this era that another leader is known to have had.
    pub fn note_term(&mut self, term: u64) {
        if term > self.term() && era_of(term) == era_of(self.id()) {
            self.raw_node.raft.become_follower(term, raft::INVALID_ID);
            self.process_ready();
        }
    }

    /// The voters after a change that is under way, whether or not it has been committed.
    pub fn next_voters(&self) -> Option<Vec<PeerId>> {
        let (applied, _) = self.state()?;
        if applied.is_joint() {
            return Some(applied.next_voters());
        }
        let logged = self.raw_node.raft.has_pending_conf().then(|| self.configuration_at_end())??;
        Some(logged.next_voters()).filter(|next| *next != applied.next_voters())
    }

    fn hasten_election(&mut self) {
        self.turnout =
            self.state().map(|(configuration, _)| Turnout::new(configuration, self.id())).unwrap_or_default();
        // `raft-rs` uses one timeout both for giving up a leader and for waiting for votes. We want the first
        // shorter, so we move its clock forward.
        let raft = &mut self.raw_node.raft;
        if raft.leader_id != raft::INVALID_ID && raft.election_elapsed >= LEADER_SILENT_TICKS {
            raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICKS);
        }
    }

    /// CheckQuorum lets a leader stay while a majority answers, but some of those may be on probation for ever. It
    /// would then commit nothing, while its polls made the members think that all was well.
    fn step_down_if_stalled(&mut self) {
        let is_unsure =
            self.state().is_some_and(|(configuration, _)| self.probation.rests_on_the_unsure(configuration));
        let raft = &mut self.raw_node.raft;
        let committed = raft.raft_log.committed;
        let is_stalled = self.leader_term.is_some()
            && self.stalled.0 == committed
            && committed < raft.raft_log.last_index();
        self.stalled = (committed, if is_stalled { self.stalled.1 + 1 } else { 0 });
        self.unsure_ticks = if is_unsure { self.unsure_ticks + 1 } else { 0 };
        let lags = self.leader_term.is_some()
            && self.disk_lag.tick(raft.raft_log.last_index(), committed, raft.raft_log.persisted);
        if self.stalled.1 >= COMMIT_TICKS_MAX || self.unsure_ticks >= UNSURE_TICKS_MAX || lags {
            raft.become_follower(raft.term, raft::INVALID_ID);
            self.process_ready();
        }
    }

    pub fn tick(&mut self) {
        self.step_down_if_stalled();

        if self.raw_node.raft.state == StateRole::Follower {
            self.hasten_election();
        } else {
            self.turnout.tick();
        }
        if self.leader_term.is_some() {
            self.raw_node.tick();
        } else if let Some((configuration, _)) = self.state().filter(|_| self.unpersisted.is_empty()) {
            if !self.sure {
                self.raw_node.raft.election_elapsed += 1;
            } else if configuration.voters().all(|(replica, _)| replica == self.id()) {
                self.raw_node.campaign().unwrap_or_default();
            } else {
                // `raft-rs` would draw its timeout from the thread's generator, which the simulator can't replay.
                let ticks = election_timeout_ticks(configuration, self.id(), self.raw_node.raft.term);
                self.raw_node.raft.set_randomized_election_timeout(ticks);
                self.raw_node.tick();
            }
        }
        if self.probation.highest_barrier() > self.raw_node.raft.raft_log.last_index() {
            // A barrier is exempt from the limit on proposals, since nothing may be able to commit without it.
            self.append(&[]);
        }
        self.process_ready();
    }

    /// Appends one entry, and returns its index. If that index is applied while this replica still leads the same
    /// term, the commands were committed.
    pub fn propose(&mut self, commands: &[M::Command]) -> Option<u64> {
        if self.unconfirmed_entries() >= UNCONFIRMED_ENTRIES_MAX {
            return None;
        }
        self.append(commands)
    }

    fn unconfirmed_entries(&self) -> u64 {
        self.raw_node.raft.raft_log.last_index().saturating_sub(self.raw_node.store().base_at.index)
    }

    fn append(&mut self, commands: &[M::Command]) -> Option<u64> {
        self.leader_term?;
        self.raw_node.propose(encode(&commands), Vec::new()).ok()?;
        let index = self.raw_node.raft.raft_log.last_index();
        self.process_ready();
        Some(index)
    }

    pub fn can_reconfigure(&self) -> bool {
        self.established_term().is_some()
            && !self.raw_node.raft.has_pending_conf()
            && self.raw_node.raft.lead_transferee.is_none()
            && self.state().is_some_and(|(configuration, _)| !configuration.is_joint())
    }

    pub fn propose_conf_change(&mut self, conf_change: &ConfChange) {
        if let Some((_, change)) =
            self.state().filter(|_| self.can_reconfigure()).and_then(|(now, _)| now.enter_joint(conf_change))
        {
            self.raw_node.propose_conf_change(encode(conf_change), change).unwrap_or_default();
            self.process_ready();
        }
    }

    pub fn transfer_leadership(&mut self, replica: ReplicaId) {
        if self.can_reconfigure() {
            self.raw_node.transfer_leader(replica);
            self.process_ready();
        }
    }

    /// Campaigns as if the leader had passed the lead on, so that the others vote although they have one. False while a
    /// write is under way.
    pub fn campaign_now(&mut self) -> bool {
        let is_written = self.unpersisted.is_empty();
        if is_written {
            self.step(self.raw_node.raft.leader_id, self.term(), MessageBody::TimeoutNow);
            self.process_ready();
        }
        is_written
    }

    /// Reports whether a message arrived. `raft-rs` waits for that after a Raft snapshot, and goes back to probing a
    /// follower that it can't reach.
    pub fn report_delivery(&mut self, to: ReplicaId, was_snapshot: bool, arrived: bool) {
        if was_snapshot {
            self.raw_node
                .report_snapshot(to, if arrived { SnapshotStatus::Finish } else { SnapshotStatus::Failure });
        } else if !arrived {
            self.raw_node.report_unreachable(to);
        }
    }

    /// Call it when the oldest outstanding write has become durable.
    pub fn on_persisted(&mut self) {
        if let Some((number, messages)) = self.unpersisted.pop_front() {
            self.raw_node.on_persist_ready(number);
            self.output.messages.extend(messages);
            self.process_ready();
        }
    }

    pub fn log_trust(&self) -> LogTrust {
        if self.sure { LogTrust::Sure } else { LogTrust::Unsure }
    }

    /// The peer that runs `replica`, according to the applied configuration.
    pub fn peer(&self, replica: ReplicaId) -> Option<PeerId> {
        self.state()?.0.peer(replica)
    }
}
