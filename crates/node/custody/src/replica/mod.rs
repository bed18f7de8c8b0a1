//! This node's replica of one council: a [`RaftNode`], with the clock, disk and network that drive it.
//!
//! - `leader.rs` is the leader's loop, and `polling.rs`, `reconfiguration.rs` and `snapshots.rs` are its other work.
//! - `commit.rs` is how a save is committed, and `requests.rs` has the leader's other answers.
//! - `marking.rs` has the witnesses confirm what Raft has committed. Nothing is answered from any other state.
//! - `validation.rs` checks what other replicas send, and `cross_checks.rs` answers for a
//!   follower.
//!
//! # Where this departs from Raft
//!
//! Raft assumes that no server lies. We assume that at most one replica of a council does. That needs no Byzantine
//! consensus, because a liar is allowed to waste time; it must only be unable to forge or erase a decision.
//!
//! - **Votes are signed.** A follower accepts AppendEntries only from a leader that shows two of them, its leader
//!   certificate.
//! - **Commands are signed** by the member whom they concern, and followers verify them before they append.
//! - **Snapshots of the model change** only with a second replica's signature (`seconding.rs`).
//! - **InstallSnapshot is checked** against its mark.
//! - **Clients ask a second replica** before they act on what a leader says.
//! - **A leader that is caught, or named as a suspect, is ignored,** so the election timeout replaces it.
//! - **A follower stands against a leader that neglects a part** (`neglect.rs`).
//!
//! Reads go through the log, as entries with no command, and not through ReadIndex or a lease. So no answer depends on
//! a clock.

#[cfg(any(test, feature = "hostile"))]
pub mod attack;
mod barred_suspects;
mod chain_growth;
mod commit;
mod coup;
mod deference;

mod cross_checks;
mod former_leaders;
mod last_saves;
mod leader;

mod marking;
mod neglect;
mod polling;
mod receipt_check;
mod reclaim;
mod reconfiguration;
mod requests;

mod seconding;

mod snapshots;
mod spares;
mod unrepaired;
mod untaken;
mod validation;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_trust::{Endorsement, Scope, Statement};
use hivemesh_world::{Disk, Task, World};
use parking_lot::Mutex;
use rand::Rng as _;
use tokio::sync::Notify;

use crate::ReplicaStatus;
use crate::config::Layout;
use crate::consensus::{
    Admissions, Configuration, DiskWrite, LogTrust, Output, PersistentState, RaftMessage, RaftNode,
    ReplicaId, era_of,
};
use crate::directory::Directory;
use crate::limits::{CALL_TIME, SLOW_CALL_TIME, TICK};
use crate::snapshots::Elsewhere;
use crate::state_machine::{CouncilState, Effect};
use crate::wire::{CreateReplica, RaftCall};
use barred_suspects::BarredSuspects;
use chain_growth::ChainGrowth;
use deference::Deference;
use former_leaders::FormerLeaders;
use last_saves::LastSaves;
use leader::LeaderState;
pub use neglect::LEADER_WATCHED_EVERY;
use neglect::Neglect;

pub use unrepaired::COPIES_COUNTED_EVERY;
use validation::Candidacy;

pub struct Replica {
    pub council: u16,
    pub generation: u32,
    pub id: ReplicaId,
    scope: Scope,
    layout: Layout,
    shard_weights: crate::scheduler::ShardWeights,
    directory: Directory,
    state: Mutex<ReplicaState>,
    has_writes: Notify,
    /// Wakes the leader's task that makes marks.
    has_unmarked: Notify,
    /// What the other councils last said of their snapshots, and when. Held while they are asked.
    elsewhere: Arc<tokio::sync::Mutex<Option<(Elsewhere, Instant)>>>,
    /// Set when a write fails or the replica is removed. To the rest of the council, that looks like a crash.
    stopped: AtomicBool,
    /// Its log has turned out to be false.
    discarded: AtomicBool,
}

/// When each replica of the configuration last sent a message, and how far it then trusted its log.
type Heard = BTreeMap<ReplicaId, (Instant, LogTrust)>;

struct ReplicaState {
    raft: RaftNode<CouncilState>,
    writes: VecDeque<DiskWrite>,
    /// Present only while this replica leads.
    leader_state: Option<LeaderState>,
    /// The last sender that isn't in this replica's configuration yet, so that it can be answered.
    unknown_sender: Option<(ReplicaId, PeerId)>,
    heard: Heard,
    /// The newest term for which a leader certificate has been shown, and that leader.
    leader: Option<(u64, PeerId)>,
    /// When it last sent what only a leader sends. One that has stepped down still asks for votes.
    last_led: Option<Instant>,
    former_leaders: FormerLeaders,
    candidacy: Candidacy,
    deference: Deference,
    /// The number of the newest signers' certificate that has been passed on to the directory.
    chain_shared: u64,
    chain_growth: ChainGrowth,
    /// The peers that have lied to this replica. It takes no more messages from them.
    liars: BTreeSet<PeerId>,
    suspects: BarredSuspects,
    last_saves: LastSaves,
    neglect: Neglect,
    /// The signers of the generation before, if this node has founded this one in this life and knew them.
    predecessors: Option<Vec<PeerId>>,
}

impl ReplicaState {
    fn receive(&mut self, message: RaftMessage, now: Instant) {
        if message.is_from_leader() && self.leader.is_some_and(|(term, _)| term == message.term()) {
            self.last_led = Some(now);
        }
        self.heard.insert(message.from, (now, message.log_trust));
        self.heard.retain(|&replica, _| self.raft.peer(replica).is_some());
        self.raft.receive(message);
    }
}

/// The replica stops when this is dropped.
pub struct RunningReplica {
    pub replica: Arc<Replica>,
    _ticks: Task,
}

impl Drop for RunningReplica {
    fn drop(&mut self) {
        self.replica.stop();
    }
}

fn file_name(council: u16) -> String {
    format!("council-{council}")
}

/// Loads the persistent state of this node's last replica of `council`. A file that can't be read is set aside.
pub async fn read(disk: &dyn Disk, council: u16) -> io::Result<Option<PersistentState<CouncilState>>> {
    disk.load_with(&file_name(council), PersistentState::read).await
}

/// The same, but a file that can't be read is left where it is.
pub async fn peek(disk: &dyn Disk, council: u16) -> io::Result<Option<PersistentState<CouncilState>>> {
    Ok(disk.read(&file_name(council)).await?.and_then(|file| PersistentState::read(&file)))
}

impl Replica {
    /// Starts a replica. `file_lock` is held for as long as it may write, so that two never share the council's file.
    pub fn take(
        directory: Directory,
        (layout, host): (Layout, &dyn crate::PartHost),
        council: u16,
        persistent_state: PersistentState<CouncilState>,
        file_lock: tokio::sync::OwnedMutexGuard<()>,
    ) -> RunningReplica {
        let world = directory.world().clone();
        let (generation, id) = (persistent_state.generation, persistent_state.replica);
        let raft = RaftNode::new(persistent_state, world.rng().random());
        let state = Mutex::new(ReplicaState {
            raft,
            writes: VecDeque::new(),
            leader_state: None,
            unknown_sender: None,
            heard: BTreeMap::new(),
            leader: None,
            last_led: None,
            former_leaders: FormerLeaders::default(),
            candidacy: Candidacy::default(),
            deference: Deference::default(),
            chain_shared: 0,
            chain_growth: ChainGrowth::new(world.now()),
            liars: BTreeSet::new(),
            suspects: BarredSuspects::new(world.now()),
            last_saves: LastSaves::default(),
            neglect: Neglect::default(),
            predecessors: None,
        });
        let (has_writes, has_unmarked, stopped, discarded) = Default::default();
        let scope = layout.scope(council, generation);
        let shards = layout.parts_of(council).filter(|&part| layout.is_shard(part));
        let replica = Arc::new(Self {
            council,
            generation,
            id,
            scope,
            layout,
            shard_weights: Arc::new(shards.map(|shard| (shard, host.weight(shard))).collect()),
            directory,
            state,
            has_writes,
            has_unmarked,
            elsewhere: Arc::default(),
            stopped,
            discarded,
        });
        replica.with(|_| ());
        let writer = replica.clone();
        world.spawn(async move {
            if let Err(error) = writer.keep_writing().await {
                tracing::info!(council, %error, "can't write the council's log");
                writer.stop();
            }
            drop(file_lock);
        });
        RunningReplica { _ticks: world.spawn_owned(replica.clone().keep_ticking()), replica }
    }

    /// Call it every second or so.
    pub fn watch_saves(&self) {
        let ReplicaState { raft, last_saves, .. } = &mut *self.state.lock();
        if let Some((_, council_state)) = raft.state() {
            last_saves.observe(council_state, self.world().now());
        }
    }

    pub fn note_silences(&self, silences: &[(PeerId, Duration)]) {
        self.state.lock().former_leaders.note_silences(silences, self.world().now());
    }

    /// All that its file would hold if every write had succeeded.
    pub fn log(&self) -> PersistentState<CouncilState> {
        self.state.lock().raft.log()
    }

    pub fn is_sure(&self) -> bool {
        self.state.lock().raft.is_sure()
    }

    /// Whether its log is on disk, as it was when it started.
    pub fn has_written(&self) -> bool {
        self.state.lock().raft.has_written()
    }

    pub fn note_predecessors(&self, predecessors: Option<Vec<PeerId>>) {
        self.state.lock().predecessors = predecessors;
    }

    /// For the voter that has begun a new era: it stands for election without waiting for its turn.
    pub fn campaign(self: &Arc<Self>) {
        self.with(|state| state.raft.campaign());
    }

    pub fn era(&self) -> u32 {
        era_of(self.id)
    }

    /// Whether anybody has been added to its council, by any entry in its log.
    pub fn has_grown(&self) -> bool {
        self.state
            .lock()
            .raft
            .configuration_at_end()
            .is_none_or(|at_end| at_end.revision() > 0 || self.era() > 0)
    }

    /// Whether its log makes it the only voter, and names no witnesses. Those that it named just before it restarted count
    /// only if it `has_signed` a mark.
    pub fn rests_on_this_disk(&self, has_signed: bool) -> bool {
        let is_unmarked = !has_signed && !self.is_sure();
        let raft = &self.state.lock().raft;
        let is_alone = |configuration: &Configuration, state: &CouncilState| {
            (is_unmarked || state.witnesses.is_empty())
                && configuration.voters().all(|(replica, _)| replica == self.id)
        };
        raft.state().is_some_and(|(configuration, state)| is_alone(configuration, state))
            && raft.state_at_end().is_some_and(|at_end| is_alone(&at_end.configuration, &at_end.machine))
    }

    /// Whether it has stopped because its log is false, and must begin again blank.
    pub fn is_discarded(&self) -> bool {
        self.discarded.load(Ordering::Relaxed)
    }

    fn discard_log(&self) {
        self.discarded.store(true, Ordering::Relaxed);
        self.stop();
    }

    pub fn note_remembered(&self) {
        self.state.lock().raft.note_remembered();
    }

    /// `None` unless it is sure.
    pub fn admissions(&self) -> Option<Admissions> {
        self.state.lock().raft.admissions()
    }

    pub fn inherit(&self, admissions: Admissions) {
        self.state.lock().raft.inherit(admissions);
    }

    pub fn has_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    pub fn is_blank(&self) -> bool {
        self.state.lock().raft.state().is_none()
    }

    pub fn is_on_its_configuration(&self) -> bool {
        self.state.lock().raft.peer(self.id).is_some()
    }

    pub fn leads(&self) -> bool {
        self.state.lock().leader_state.is_some()
    }

    /// The state as it would be if the whole log were committed. A leader that has since died may have known that it
    /// was.
    pub fn council_state(&self) -> Option<CouncilState> {
        Some(self.state.lock().raft.state_at_end()?.machine)
    }

    pub fn predecessors(&self) -> Option<Vec<PeerId>> {
        self.state.lock().predecessors.clone()
    }

    /// Whether it leads a census that waits for more members.
    pub fn lacks_company(&self) -> bool {
        let ReplicaState { raft, leader_state, .. } = &*self.state.lock();
        leader_state
            .as_ref()
            .zip(raft.state())
            .is_some_and(|(led, (_, state))| led.scheduler.lacks_company(state))
    }

    pub fn status(&self) -> ReplicaStatus {
        let ReplicaState { raft, leader_state, .. } = &*self.state.lock();
        let voters: Vec<(ReplicaId, PeerId)> =
            raft.state().iter().flat_map(|(configuration, _)| configuration.established_voters()).collect();
        let electorate = raft.confirmed().map(|(_, state)| state.witnesses.electorate()).unwrap_or_default();
        ReplicaStatus {
            council: self.council,
            generation: self.generation,
            era: self.era(),
            witnesses: electorate.members(),
            witness_lists: electorate.into_lists(),
            leads: leader_state.is_some(),
            votes: raft.is_sure() && voters.iter().any(|&(replica, _)| replica == self.id),
            voters: voters.into_iter().map(|(_, peer)| peer).collect(),
            next_voters: raft.next_voters().unwrap_or_default(),
            unpaired_voter: leader_state
                .as_ref()
                .and_then(|leader_state| raft.peer(leader_state.scheduler.unpaired_voter()?)),
            settled: leader_state
                .as_ref()
                .is_some_and(|leader_state| leader_state.scheduler.is_settled() && !leader_state.certifying)
                && raft.can_reconfigure(),
        }
    }

    fn endorse(&self, statement: Statement<'_>) -> Endorsement {
        self.scope.endorse(self.directory.net.identity(), statement)
    }

    fn world(&self) -> &World {
        self.directory.world()
    }

    fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
        self.has_writes.notify_one();
        let led = self.state.lock().leader_state.take();
        if led.is_some() {
            self.directory.announce(self.council, None);
        }
    }

    /// Makes a change, and then acts on all that Raft has output: it queues the writes, applies the effects and sends
    /// the messages. `None` if the replica has stopped.
    fn with<T>(self: &Arc<Self>, change: impl FnOnce(&mut ReplicaState) -> T) -> Option<T> {
        let state = &mut *self.state.lock();
        if self.has_stopped() {
            return None;
        }
        let result = change(state);
        if state.leader_state.is_some() && state.raft.effects().contains(&Effect::SignaturesDue) {
            state.raft.publish_commit();
        }
        // What entries have done is reported once they are confirmed.
        let Output { mut messages, writes, effects: _ } = state.raft.take_output();
        if !writes.is_empty() {
            state.writes.extend(writes);
            self.has_writes.notify_one();
        }
        self.renew_leader_certificate(state);
        self.track_leadership(state);
        if state.leader_state.is_some()
            && state.raft.base().map(|(at, _)| at.index) < Some(state.raft.applied_index())
        {
            self.has_unmarked.notify_one();
        }
        messages.retain(|message| {
            !(message.is_request_vote()
                && self.directory.slowdown() > 1
                && state.deference.defers(self.world().now(), state.last_led))
        });
        messages.into_iter().for_each(|message| self.send(state, message));
        Some(result)
    }

    fn send(self: &Arc<Self>, state: &ReplicaState, message: RaftMessage) {
        let unknown_sender =
            state.unknown_sender.filter(|&(replica, _)| replica == message.to).map(|(_, peer)| peer);
        let Some(peer) = state.raft.peer(message.to).or(unknown_sender) else { return };
        let (to, is_snapshot) = (message.to, message.is_snapshot());
        let credential = self.credential(state, &message, peer);
        let request = RaftCall { council: self.council, generation: self.generation, credential, message };
        let replica = self.clone();
        self.world().spawn(async move {
            let limit = if is_snapshot { SLOW_CALL_TIME } else { CALL_TIME };
            let reply = replica.directory.call(peer, &request, limit).await;
            replica.with(|state| {
                state.raft.report_delivery(to, is_snapshot, reply.is_ok());
                reply.iter().for_each(|heard| replica.take_reply(state, peer, &request.message, heard));
            });
            if reply.is_ok_and(|heard| heard.blank) {
                replica.on_blank_reply(peer, to).await;
            }
        });
    }

    /// `peer` has answered that it has no log for `replica`. A leader has it create one.
    async fn on_blank_reply(&self, peer: PeerId, replica: ReplicaId) {
        let leader_certificate = self.state.lock().candidacy.leader_certificate.clone();
        if let Some(leader_certificate) = leader_certificate {
            self.directory
                .call(peer, &CreateReplica { leader_certificate, replica }, CALL_TIME)
                .await
                .unwrap_or_default();
        }
    }

    async fn keep_ticking(self: Arc<Self>) {
        loop {
            self.world().sleep(TICK).await;
            self.with(|state| {
                state.raft.tick();
                self.tick_leader(state);
                self.tell_replicas(state);
            });
        }
    }

    /// Group commit: all the writes that pile up during one sync share the next.
    async fn keep_writing(self: &Arc<Self>) -> io::Result<()> {
        let (disk, name) = (self.world().disk(), file_name(self.council));
        while !self.has_stopped() {
            let writes = std::mem::take(&mut self.state.lock().writes);
            if writes.is_empty() {
                self.has_writes.notified().await;
                continue;
            }
            let last_rewrite = writes.iter().rposition(|write| matches!(write, DiskWrite::Replace(_)));
            let needed = writes.iter().skip(last_rewrite.unwrap_or(0));
            let bytes = needed
                .map(|(DiskWrite::Replace(bytes) | DiskWrite::Append(bytes))| &bytes[..])
                .collect::<Vec<_>>()
                .concat();
            if last_rewrite.is_some() {
                disk.replace(&name, bytes.into()).await?;
            } else {
                disk.append(&name, bytes.into()).await?;
                disk.sync(&name).await?;
            }
            self.with(|state| writes.iter().for_each(|_| state.raft.on_persisted()));
        }
        Ok(())
    }
}
