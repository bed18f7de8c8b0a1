//! Starting, restarting and stopping this node's Raft replica of a council, as its leader and its disk direct.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_trust::{Chain, FoundingKey, LeaderCertificate, Signers};
use hivemesh_world::format::Format;
use hivemesh_world::{Disk, Task};
use tokio::sync::OwnedMutexGuard;

use super::CouncilMembership;
use crate::checkpoint::Label;
use crate::consensus::{Admissions, PersistentState, ReplicaId, era_of};
use crate::directory::holdout::Refusal;
use crate::limits::SEEK_EVERY_MIN;
use crate::replica::{self, Replica, RunningReplica};
use crate::snapshots::Change;
use crate::state_machine::CouncilState;
use crate::wire::{CheckReplica, FirstCouncil, RaftCall, RaftCallReply};
use crate::witness::Ballot;

/// A leader's certificate on disk. It fences off older generations, and a founder that signs alone, after a restart too.
const FENCE: Format<LeaderCertificate> = Format::new("mandate", 1);
const REFUSAL: Format<Option<Refusal>> = Format::new("refusal", 4);
/// A voter that has been removed stays this long, in case the others have not yet heard.
const REPLICA_LINGER: Duration = Duration::from_secs(30);
/// The pause before a replica whose disk has failed is started again.
const REPLICA_RETRY: Duration = Duration::from_secs(5);

/// A generation, and a replica's id in it. Each of a node's replicas of one council has a higher one than the last.
type GenerationAndId = (u32, ReplicaId);

/// What the fence must be written again for: the generation and the signers. A witness's mark vetoes a restart only
/// if its signers can be shown.
type FenceSummary = (u32, u64);

/// What a leader says of this node's replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReplicaNews {
    pub generation: u32,
    pub replica: Option<ReplicaId>,
    /// The highest id that the council has given out. Any other replica up to this one is no longer this node's.
    pub last_replica_id: ReplicaId,
}

#[derive(Default)]
pub struct ReplicaSlot {
    /// The last replica that this node has had or been offered. Its file stays even when the replica is
    /// removed, since a node that has no trace of a replica counts as one that lost its disk.
    id: Option<GenerationAndId>,
    running: Option<RunningReplica>,
    /// The log of a replica that stopped because it could not write, and its admissions if it was sure. The next goes on from
    /// this and not from the disk, so a full disk doesn't count as a restart.
    unwritten: Option<(PersistentState<CouncilState>, Option<Admissions>)>,
    /// The last era of which this life was one of the first voters, and since when.
    pub(super) joined: Option<(Ballot, Instant)>,
    /// When this node first heard that the council had removed that replica.
    removed: Option<Instant>,
    /// The replica is not started again before this.
    next_attempt: Option<Instant>,
    /// News that would cost this node its log, and the task that checks it.
    unconfirmed: Option<(ReplicaNews, Task)>,
    fence: Option<FenceSummary>,
    /// What the disk has, or is being given.
    refusal: Option<Refusal>,
    /// The log on disk is false, or of another history, and must not be loaded again.
    is_discarded: bool,
    first_council: FirstCouncil,
    /// The confirmed saves in the logs of its replicas that have stopped. A census may have passed over them.
    remembered: BTreeMap<PartId, Version>,
}

impl ReplicaNews {
    fn removes(self, held: ReplicaId) -> bool {
        self.replica.map_or(held <= self.last_replica_id, |replica| held < replica)
    }
}

impl ReplicaSlot {
    fn stop(&mut self) {
        let unwritten = self.unwritten.take().map(|(log, _)| log);
        let log = self.running.take().map(|running| running.replica.log()).or(unwritten);
        let records = log.and_then(|log| log.base).into_iter().flat_map(|base| base.state.machine.records);
        let confirmed = records.filter(|(_, record)| !record.salvaged);
        self.remembered.extend(confirmed.filter_map(|(part, record)| Some((part, record.saved_version()?))));
    }
}

fn ballot_of((generation, replica): GenerationAndId) -> Ballot {
    Ballot { generation, era: era_of(replica) }
}

impl CouncilMembership {
    pub fn replica(&self) -> Option<Arc<Replica>> {
        self.slot.lock().running.as_ref().map(|running| running.replica.clone())
    }

    /// This node's last log, whether or not its replica runs.
    pub(super) async fn own_log(&self) -> Option<PersistentState<CouncilState>> {
        let running = self.replica().map(|replica| replica.log());
        let in_memory = running.or_else(|| Some(self.slot.lock().unwritten.clone()?.0));
        if in_memory.is_some() {
            in_memory
        } else {
            replica::peek(self.world().disk(), self.council).await.ok()?
        }
    }

    /// The last saves that this node knows to have been confirmed before that generation.
    pub fn saves_before(&self, generation: u32) -> Vec<(PartId, Version)> {
        let saves = self.slot.lock().remembered.clone().into_iter();
        saves.filter(|(_, saved)| saved.generation < generation).collect()
    }

    /// Whether the council may count on a replica here, running or not.
    pub fn has_replica(&self) -> bool {
        let slot = self.slot.lock();
        (slot.id.is_some() && slot.removed.is_none()) || !self.has_read_files()
    }

    pub fn first_council(&self) -> FirstCouncil {
        let own = self.context.founding_chain.lock().clone();
        own.map_or_else(
            || self.slot.lock().first_council.clone(),
            |own| FirstCouncil::ImportedByMe(own.into()),
        )
    }

    /// The council's chain, if it is still in its first generation.
    pub fn first_chain(&self) -> Option<Chain> {
        let own = self.replica().and_then(|replica| replica.council_state()).map(|one| one.authority.chain);
        let chain = own.or_else(|| self.context.directory.with_chain(self.council, Chain::clone));
        chain.filter(|chain| chain.scope.generation == 0)
    }

    /// The directory forgets a chain as soon as it has one of a later generation.
    fn note_first_council(&self) {
        let describe = |chain: &Chain| {
            if chain.scope.generation == 0 && self.context.config.is_imported {
                return chain.founder().map(FirstCouncil::ImportedBy);
            }
            let Signers { peers, sole, .. } = chain.signers();
            let others = || peers.iter().copied().filter(|peer| !sole.contains(peer)).collect();
            let is_alone = chain.has_only_its_founder();
            // A founder that knows of nobody else may have an old disk.
            (chain.scope.generation == 0 && *peers != [self.context.id()])
                .then(|| if is_alone { FirstCouncil::FounderAlone(others()) } else { FirstCouncil::Other })
        };
        if let Some(first_council) = self.context.directory.with_chain(self.council, describe).flatten() {
            self.slot.lock().first_council = first_council;
        }
    }

    pub async fn receive(&self, from: PeerId, request: RaftCall) -> RaftCallReply {
        let (addressed, orders) =
            (Some((request.generation, request.message.to)), *self.context.orders.lock());
        match self.replica() {
            Some(replica) if Some((replica.generation, replica.id)) == addressed => {
                replica.receive(from, request, (&self.context.config.retention, orders)).await
            }
            _ => RaftCallReply { blank: addressed > self.slot.lock().id, ..RaftCallReply::default() },
        }
    }

    /// Until then it knows nothing of what it has promised, so it neither votes nor signs, and writes none of those files.
    pub fn has_read_files(&self) -> bool {
        self.has_read_files.load(Ordering::Relaxed)
    }

    /// Reads the fence and the witness's record, and starts the replica that the disk has, if it has one.
    pub async fn read_files(&self) -> io::Result<()> {
        let (directory, disk) = (&self.context.directory, self.world().disk());
        if let Some(refusal) = disk.load(&refusal_name(self.council), &REFUSAL).await? {
            directory.restore_refusal(self.council, refusal);
            self.slot.lock().refusal = refusal;
            *self.written_refusal.lock().await = refusal;
        }
        if let Some(certificate) = disk.load(&fence_name(self.council), &FENCE).await? {
            directory.learn(certificate);
            self.slot.lock().fence = directory.with_chain(self.council, summary_of);
        }
        self.load_record().await?;
        if self.slot.lock().fence.is_some() {
            directory.note_started(self.council, self.promised().generation);
        }
        if let Some(state) = replica::read(disk, self.council).await? {
            self.start_replica(state).await;
        }
        self.has_read_files.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Begins a generation of the council, with this node as its only voter.
    pub async fn found(&self, key: &FoundingKey, imports: &BTreeMap<PartId, Label>) {
        let (council, layout, me) = (self.council, self.context.layout, self.context.id());
        let marked = if key.generation() > 0 { self.latest_marked().await } else { None };
        self.note_first_council();
        let predecessors = self.predecessors();
        let mut state = CouncilState::new(
            key.found(council, layout.councils, me),
            key.salt(council),
            layout.parts_of(council),
        );
        if let Some(marked) = marked.filter(|marked| marked.offered.place.generation < key.generation()) {
            marked.pass_on_lineages(&mut state);
        }
        // The organiser's own node is believed about the losses that were being reported.
        let old = self.own_log().await.and_then(|log| Some(log.replay(log.end())?.machine));
        let logged = old.iter().flat_map(|old| &old.records);
        for part in
            logged.filter(|(_, record)| record.has_lost).map(|(&part, _)| part).chain(self.notices().lost)
        {
            state.records.entry(part).and_modify(|record| record.has_lost = true);
        }
        // No holder has the manifest of a snapshot that is still open, as all are that an earlier release took.
        let open = old.iter().flat_map(|old| old.catalog.open());
        for entry in open.filter(|entry| entry.parts() >= layout.parts_of(council).count()) {
            state.catalog.apply_seconded(Change::Inherit(entry.manifest.clone()), 0, &mut state.records);
        }
        // A later generation finds the imports in its census, unless they have been saved since.
        if key.generation() == 0 {
            state.name_imports(imports, me);
        }
        let replica = self.start_replica(PersistentState::founding(key.generation(), me, state)).await;
        replica.note_predecessors(predecessors);
        // The caller may now write down that the run is founded, so the log must be on disk first.
        self.await_first_write(&replica).await;
    }

    /// Starts a replica as one of an era's first voters. A life does that once an era, so it has forgotten nothing.
    pub(super) async fn begin_log(&self, ballot: Ballot, state: PersistentState<CouncilState>) -> Option<()> {
        {
            let slot = &mut *self.slot.lock();
            let is_blank = slot.running.as_ref().is_some_and(|running| running.replica.is_blank());
            let is_new = slot.joined.is_none_or(|(last, _)| last < ballot)
                && (is_blank || slot.id.map(ballot_of) < Some(ballot));
            is_new.then(|| slot.joined = Some((ballot, self.world().now())))?;
        }
        let is_first = state.replica == crate::consensus::era_start(ballot.era);
        let replica = self.start_replica(state).await;
        self.await_first_write(&replica).await;
        if is_first {
            replica.campaign();
        }
        (!replica.has_stopped()).then_some(())
    }

    /// For a replica whose log is new.
    async fn await_first_write(&self, replica: &Replica) {
        replica.note_remembered();
        while !replica.has_written() && !replica.has_stopped() {
            self.world().sleep(Duration::from_millis(5)).await;
        }
    }

    /// The signers who may still be saving after a recovery, if this node knows them. An earlier recovery that never grew may
    /// have been cut off too, so its own signers say nothing of that.
    fn predecessors(&self) -> Option<Vec<PeerId>> {
        let of_chain = |chain: &Chain| {
            (chain.scope.generation == 0 || !chain.has_only_its_founder())
                .then(|| chain.signers().peers.clone())
        };
        self.context.directory.with_chain(self.council, of_chain)?.or_else(|| self.replica()?.predecessors())
    }

    async fn start_replica(&self, state: PersistentState<CouncilState>) -> Arc<Replica> {
        {
            let slot = &mut *self.slot.lock();
            slot.stop();
            (slot.id, slot.removed, slot.unconfirmed) = (Some((state.generation, state.replica)), None, None);
            (slot.next_attempt, slot.is_discarded) = (Some(self.world().now() + REPLICA_RETRY), false);
        }
        let file_lock = self.file_lock.clone().lock_owned().await;
        self.slot.lock().running.insert(self.run_replica(state, file_lock)).replica.clone()
    }

    fn run_replica(
        &self,
        state: PersistentState<CouncilState>,
        file_lock: OwnedMutexGuard<()>,
    ) -> RunningReplica {
        let parts = (self.context.layout, &*self.context.host);
        Replica::take(self.context.directory.clone(), parts, self.council, state, file_lock)
    }

    /// News that removes a replica needs the other replicas' word. A leader could otherwise make every voter throw its log away.
    pub fn hear_of_replica(self: &Arc<Self>, news: ReplicaNews) {
        let directory = &self.context.directory;
        let is_removed = |replica: &Arc<Replica>| {
            replica.generation == news.generation
                && replica.era() >= directory.ballot(self.council).era
                && news.removes(replica.id)
                && replica.is_on_its_configuration()
        };
        let signs_alone =
            directory.leader(self.council).is_some_and(|leader| directory.signs_alone(self.council, leader));
        let Some(replica) = self.replica().filter(|replica| !signs_alone && is_removed(replica)) else {
            self.slot.lock().unconfirmed = None;
            return self.apply_news(news);
        };
        let unconfirmed = &mut self.slot.lock().unconfirmed;
        if unconfirmed.as_ref().is_none_or(|(known, _)| known.replica != news.replica) {
            *unconfirmed =
                Some((news, self.world().spawn_owned(self.clone().confirm_removal(replica.id, news))));
        }
    }

    async fn confirm_removal(self: Arc<Self>, held: ReplicaId, news: ReplicaNews) {
        let (directory, council) = (&self.context.directory, self.council);
        let question = CheckReplica { council, generation: news.generation, held, now: news.replica };
        loop {
            let except: Vec<PeerId> =
                directory.leader(council).into_iter().chain([self.context.id()]).collect();
            if directory.ask_all(directory.signers(council, &except), &question).await.is_carried() {
                return self.apply_news(news);
            }
            self.world().sleep(SEEK_EVERY_MIN).await;
        }
    }

    fn apply_news(&self, ReplicaNews { generation, replica, last_replica_id }: ReplicaNews) {
        let slot = &mut *self.slot.lock();
        let Some(offered) = replica else {
            if slot.id <= Some((generation, last_replica_id)) {
                slot.removed.get_or_insert(self.world().now());
            }
            return;
        };
        // A blank replica gives way even to a lower id. A leader may have made it up, to put the real ones out of reach.
        let gives_way = |RunningReplica { replica, .. }: &RunningReplica| {
            replica.generation == generation && replica.id != offered && replica.is_blank()
        };
        if (Some((generation, offered)) > slot.id || slot.running.as_ref().is_some_and(gives_way))
            && offered != 0
        {
            slot.stop();
            (slot.id, slot.removed, slot.next_attempt) = (Some((generation, offered)), None, None);
        }
    }

    /// Stops a replica that is removed or of an era that has ended, and starts one that should be running.
    pub fn update_replica(self: &Arc<Self>) {
        if !self.has_read_files() {
            return;
        }
        let directory = &self.context.directory;
        let (now, ballot) = (self.world().now(), directory.ballot(self.council));
        // It was confirmed by mistake and has led, and has since met the council that it forgot.
        let is_outgrown =
            self.replica().is_some_and(|one| one.era() > 0 && one.is_sure()) && self.is_known_to_have_grown();
        let was_polled = self.last_poll().is_some();
        self.note_first_council();
        let slot = &mut *self.slot.lock();
        let fence =
            directory.with_leader_certificate(self.council, |certificate| summary_of(&certificate.chain));
        // A node that has never served the council has nothing to fence off, unless the council is founded anew.
        if fence != slot.fence && (ballot.generation > 0 || was_polled) {
            slot.fence = fence;
            self.write_fence();
        }
        let refusal = directory.refusal(self.council);
        if std::mem::replace(&mut slot.refusal, refusal) != refusal {
            self.world().spawn(self.clone().write_refusal());
        }
        // The ids of the council that it had forgotten have nothing to do with this one's.
        if is_outgrown {
            slot.stop();
            (slot.id, slot.removed, slot.is_discarded) = (None, None, true);
        }
        let Some(id) = slot.id else { return };
        let has_ended = ballot_of(id) < ballot;
        if has_ended {
            slot.removed.get_or_insert(now);
        }
        if has_ended || slot.removed.is_some_and(|removed| now >= removed + REPLICA_LINGER) {
            return slot.stop();
        }
        if slot.running.as_ref().is_some_and(|running| running.replica.is_discarded()) {
            slot.stop();
            (slot.is_discarded, slot.next_attempt) = (true, None);
        }
        // Otherwise a replica stops by itself only when it can't write its log.
        if let Some(stopped) = slot.running.take_if(|running| running.replica.has_stopped()) {
            slot.unwritten = Some((stopped.replica.log(), stopped.replica.admissions()));
            self.context.store.note_failure();
            slot.next_attempt = Some(now + REPLICA_RETRY);
        }
        if slot.running.is_none()
            && slot.next_attempt.is_none_or(|due| now >= due)
            && let Ok(file_lock) = self.file_lock.clone().try_lock_owned()
        {
            slot.next_attempt = Some(now + REPLICA_RETRY);
            self.world().spawn(self.clone().load_replica(id, file_lock));
        }
    }

    /// It starts blank unless the log on disk is that replica's.
    async fn load_replica(self: Arc<Self>, id: GenerationAndId, file_lock: OwnedMutexGuard<()>) {
        let Ok(on_disk) = replica::read(self.world().disk(), self.council).await else { return };
        let slot = &mut *self.slot.lock();
        if slot.id == Some(id) {
            let is_discarded = std::mem::take(&mut slot.is_discarded);
            let is_its = |(state, _): &(PersistentState<_>, _)| {
                (state.generation, state.replica) == id && !is_discarded
            };
            let known =
                slot.unwritten.take().filter(is_its).or(on_disk.map(|state| (state, None)).filter(is_its));
            let (state, admissions) = known.unwrap_or_else(|| (PersistentState::blank(id.0, id.1), None));
            let running = slot.running.insert(self.run_replica(state, file_lock));
            if let Some(admissions) = admissions {
                running.replica.inherit(admissions);
            }
        }
    }

    async fn write_refusal(self: Arc<Self>) {
        while self.sync_refusal().await.is_err() {
            self.world().sleep(REPLICA_RETRY).await;
        }
    }

    async fn sync_refusal(&self) -> io::Result<()> {
        let mut written = self.written_refusal.lock().await;
        let refusal = self.context.directory.refusal(self.council);
        if *written != refusal {
            self.world().disk().replace(&refusal_name(self.council), REFUSAL.encode(&refusal).into()).await?;
            *written = refusal;
        }
        Ok(())
    }

    /// The generation that this node refuses. The other half reports a split on this word, so the disk has it first if it can.
    pub(super) async fn kept_refusal(&self) -> Option<u32> {
        let refused = self.context.directory.refused(self.council)?;
        self.sync_refusal().await.unwrap_or_else(|_| self.context.store.note_failure());
        Some(refused)
    }

    pub(super) fn write_fence(self: &Arc<Self>) {
        let Some(certificate) = self.context.directory.leader_certificate(self.council) else { return };
        let (membership, council) = (self.clone(), self.council);
        self.world().spawn(async move {
            let write = async {
                let _turn = membership.fence_lock.lock().await;
                let file = FENCE.encode(&certificate).into();
                membership.world().disk().replace(&fence_name(council), file).await
            };
            if let Err(error) = write.await {
                tracing::info!(council, %error, "can't write down a council's leader certificate");
                membership.world().sleep(REPLICA_RETRY).await;
                membership.slot.lock().fence = None;
            }
        });
    }
}

fn refusal_name(council: u16) -> String {
    format!("refusal-{council}")
}

fn fence_name(council: u16) -> String {
    format!("mandate-{council}")
}

/// The chain that the disk's node last wrote down as its council's. Writes nothing.
pub async fn peek_fence(disk: &dyn Disk, council: u16) -> io::Result<Option<Chain>> {
    Ok(disk.read(&fence_name(council)).await?.and_then(|file| Some(FENCE.decode(&file).ok()?.chain)))
}

/// The generation that the disk's node last wrote down as refused. Writes nothing.
pub async fn peek_refused(disk: &dyn Disk, council: u16) -> io::Result<Option<u32>> {
    let file = disk.read(&refusal_name(council)).await?;
    Ok(file.and_then(|file| Some(REFUSAL.decode(&file).ok()??.refused)))
}

fn summary_of(chain: &Chain) -> FenceSummary {
    (chain.scope.generation, chain.signers().number)
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FENCE);
    hivemesh_testbed::golden::file(&REFUSAL);
}
