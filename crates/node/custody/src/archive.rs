//! Reading what a swarm has saved, without joining it.

mod copies;
mod reclaim;
mod restored;
mod seen;
mod snapshots;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::{join, select, try_join_all};
use hivemesh_dht::Dht;
use hivemesh_ids::{Councils, PartId, PeerId};
use hivemesh_net::{Identity, Net, Rpc};
use hivemesh_world::history::Event;

pub use seen::SeenSaves;
pub use snapshots::{SnapshotInfo, SnapshotList, SnapshotReader};
use window::FetchWindow;

use crate::checkpoint::{Copies, Label};
use crate::config::council_of;
use crate::directory::Directory;
use crate::limits::{CALL_TIME, HEDGE_AFTER, SLOW_CALL_TIME, TICK};
use crate::retrieve::{FetchError, Retriever};
use crate::wire::{
    CheckSaves, Complain, Discard, GiveUp, ListWaiting, Opinion, PartLocation, SaveToCheck, Survey,
};
use crate::{PartState, PartSurvey, Saved, SnapshotId, SnapshotName, WaitingPart};

/// A reader waits this long for a council, which outlasts an election.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(40);
/// Attempts to fetch one part. One of them may be spent waiting for room in the window.
const ARCHIVE_ATTEMPTS: usize = 5;
/// More shards than a council has.
const COMPLAINED_OF_MAX: usize = 256;
/// A complaint also goes to these, in case the leader ignores it. It is one more than a council's spare learners.
const FOLLOWERS_TOLD: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error("this run has no part {}", .0.0)]
    NoSuchPart(PartId),
    #[error(
        "council {0} does not answer; try again in a minute, or see whom it waits for in a member's `hivemesh status`"
    )]
    NoCouncil(u16),
    #[error("every peer that holds part {} is away; try again when one has returned", .0.0)]
    NoHolder(PartId),
    #[error("part {} arrives too slowly; try again when the links are less busy, or from a machine with a faster one", .0.0)]
    TooSlow(PartId),
    #[error("part {} was salvaged or has just gone back, and has yet to be saved again; try again when three peers with room are running", .0.0)]
    NotYetSaved(PartId),
    #[error("part {} has been given up, and has yet to go on; try again once it runs", .0.0)]
    NotYetResumed(PartId),
    #[error("no other voter bears out what its council's leader says of part {}; try again, and look for suspects in `hivemesh status`", .0.0)]
    Disputed(PartId),
    #[error(
        "no other voter bears out what council {0}'s leader says of its snapshots; try again, and if that goes on, look for suspects in `hivemesh status`"
    )]
    DisputedSnapshots(u16),
    #[error("that key did not found this run; use the organiser's")]
    NotOrganiser,
    #[error("the swarm keeps no snapshot {0}; `hivemesh snapshots` lists those that it does")]
    NoSuchSnapshot(SnapshotName),
    #[error(
        "the swarm keeps more than one snapshot with the id {0}; give a whole name, as `hivemesh snapshots` lists them"
    )]
    AmbiguousSnapshot(SnapshotId),
    #[error("snapshot {0} is still being taken, which lasts ten minutes at most; try again later")]
    SnapshotBeingTaken(SnapshotId),
    #[error("the snapshot lacks part {}; if it is under ten minutes old, try again when a peer that holds that part's save is running", .0.0)]
    NotInSnapshot(PartId),
    #[error("the save of part {} is older than one that this client has been shown; try again", .0.0)]
    Outdated(PartId),
}

impl ArchiveError {
    fn missed(part: PartId, miss: FetchError) -> Self {
        match miss {
            FetchError::Away => Self::NoHolder(part),
            FetchError::TooSlow => Self::TooSlow(part),
        }
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Archive {
    directory: Directory,
    parts: u32,
    councils: Councils,
    retriever: Arc<Retriever>,
    window: Arc<FetchWindow>,
    seen: SeenSaves,
}

type Lines = BTreeMap<PartId, PartLocation>;

impl Archive {
    pub fn new(net: Net, dht: Dht, parts: u32, councils: impl Into<Councils>, organiser: PeerId) -> Self {
        Self::through(Directory::new(net, dht, organiser), parts, councils.into())
    }

    pub(crate) fn through(directory: Directory, parts: u32, councils: Councils) -> Self {
        Self {
            retriever: Arc::new(Retriever::new(directory.clone())),
            window: Arc::new(FetchWindow::new()),
            seen: SeenSaves::new(|_, _| ()),
            directory,
            parts,
            councils,
        }
    }

    /// The same reader, as one of several ways in which a client is shown versions.
    pub fn sharing(self, seen: SeenSaves) -> Self {
        Self { seen, ..self }
    }

    /// No older than the last save that was confirmed before this call, nor than any that this reader has returned.
    /// `None` if the part was never saved.
    pub async fn saved(&self, part: PartId) -> Result<Option<Saved>, ArchiveError> {
        // The wait for a leader ends first, and says so. Whatever is left of the time is for a second replica.
        let answer = self.directory.world().within(ARCHIVE_PATIENCE + TICK, self.seconded_save(part)).await;
        answer.unwrap_or(Err(ArchiveError::Disputed(part)))
    }

    async fn seconded_save(&self, part: PartId) -> Result<Option<Saved>, ArchiveError> {
        let mut error = ArchiveError::Disputed(part);
        for _ in 0..ARCHIVE_ATTEMPTS {
            let copies = self.find(part, |found| found.salvaged).await?.copies;
            let label = copies.as_ref().map(|copies| copies.label);
            if self.is_seconded(part, label).await {
                if self.seen.show(part, label.map(|label| label.version)) {
                    return Ok(copies.map(Saved::from));
                }
                error = ArchiveError::Outdated(part);
            }
        }
        Err(error)
    }

    /// The council's chain as most members show it, however this reader has been misled.
    pub async fn agreed_chain(&self, council: u16) -> Option<hivemesh_trust::Chain> {
        self.directory.agreed_chain(council).await
    }

    /// Tells the councils that these shards' owners have long answered none of this trainer's pulls.
    pub async fn complain(&self, shards: Vec<PartId>) {
        let tell = async |council| {
            let theirs = shards.iter().copied().filter(|&part| council_of(part, self.councils) == council);
            let complaint = Complain { council, shards: theirs.take(COMPLAINED_OF_MAX).collect() };
            if complaint.shards.is_empty() {
                return;
            }
            for _ in 0..2 {
                if let Some(leader) = self.directory.leader(council)
                    && self.directory.call(leader, &complaint, SLOW_CALL_TIME).await == Ok(true)
                {
                    break;
                }
                self.directory.search(council, &[], true).await;
            }
            let followers = self.directory.signers(council, self.directory.leader(council).as_slice());
            let tell = |follower| self.directory.call(follower, &complaint, CALL_TIME);
            futures::future::join_all(followers.into_iter().take(FOLLOWERS_TOLD).map(tell)).await;
        };
        futures::future::join_all(self.councils.all().map(tell)).await;
    }

    /// The saved checkpoint, verified. `None` if the part is still at its initial weights.
    ///
    /// After a rollback, a loss or a recovery, it waits for the part's next
    /// save, so that its version never falls. [`Self::fetch_restored`] serves a swarm that can't save.
    /// Any number may be asked for at once: they take turns by their `bytes_max`.
    pub async fn fetch(&self, part: PartId, bytes_max: usize) -> Result<Option<PartState>, ArchiveError> {
        self.fetch_avoiding(part, bytes_max, None).await
    }

    /// The same, for someone who is waiting. It fails once it has spent 40 s on the council, however often that restarts.
    pub async fn download(&self, part: PartId, bytes_max: usize) -> Result<Option<PartState>, ArchiveError> {
        let is_transferring = AtomicBool::new(false);
        let lose_patience = async {
            let mut waited = Duration::ZERO;
            // Any single wait ends first, and says what it was for.
            while waited <= ARCHIVE_PATIENCE {
                self.directory.world().sleep(TICK).await;
                waited += TICK * u32::from(!is_transferring.load(Ordering::Relaxed));
            }
            Err(self.blame_link(part, ArchiveError::NoCouncil(council_of(part, self.councils))))
        };
        let fetch = self.fetch_noting(part, bytes_max, None, &is_transferring);
        select(pin!(fetch), pin!(lose_patience)).await.factor_first().0
    }

    /// As [`Self::fetch`], without asking one of the holders.
    pub async fn fetch_avoiding(
        &self,
        part: PartId,
        bytes_max: usize,
        avoided: Option<PeerId>,
    ) -> Result<Option<PartState>, ArchiveError> {
        self.fetch_noting(part, bytes_max, avoided, &AtomicBool::new(false)).await
    }

    /// `is_transferring` is set while it waits for the link or for a holder.
    async fn fetch_noting(
        &self,
        part: PartId,
        bytes_max: usize,
        avoided: Option<PeerId>,
        is_transferring: &AtomicBool,
    ) -> Result<Option<PartState>, ArchiveError> {
        let (mut turn, mut miss, mut disputed) = (None, FetchError::Away, 0);
        let mut was_overtaken = false;
        // Holders drop a checkpoint soon after the next is saved, so a miss is worth asking again.
        for _ in 0..ARCHIVE_ATTEMPTS {
            let found = self.find(part, |found| found.rewound).await;
            let Some(mut copies) = found.map_err(|error| self.blame_link(part, error))?.copies else {
                if !self.is_seconded(part, None).await {
                    disputed += 1;
                } else if self.seen.show(part, None) {
                    return Ok(None);
                }
                continue;
            };
            copies.holders.retain(|&holder| Some(holder) != avoided);
            // It takes room in the window only now, so that a council that doesn't answer keeps no other fetch waiting.
            turn = turn.or_else(|| self.window.try_enter(bytes_max));
            if turn.is_none() {
                // The holders may have dropped this save during the wait, so the council is asked again.
                turn = flagged(is_transferring, self.window.enter(bytes_max)).await;
                continue;
            }
            let is_seconded = self.is_seconded(part, Some(copies.label));
            match join(
                flagged(is_transferring, self.retriever.retrieve(part, &copies, bytes_max)),
                is_seconded,
            )
            .await
            {
                (Ok(checkpoint), true) => {
                    self.window.widen(checkpoint.bytes.len(), self.directory.net.downlink_bytes_per_s());
                    if self.seen.show(part, Some(copies.label.version)) {
                        return Ok(Some(checkpoint.into_state()));
                    }
                    was_overtaken = true;
                }
                (Ok(_), false) => disputed += 1,
                (Err(why), _) => {
                    if why == FetchError::TooSlow {
                        *self.window.too_slow_at.lock() = Some(self.directory.world().now());
                    }
                    miss = miss.max(why);
                }
            }
        }
        Err(if 2 * disputed > ARCHIVE_ATTEMPTS {
            ArchiveError::Disputed(part)
        } else if was_overtaken {
            ArchiveError::Outdated(part)
        } else {
            ArchiveError::missed(part, miss)
        })
    }

    /// What is still on its way of a fetch that was too slow can fill the link, and the council is then not heard either.
    fn blame_link(&self, part: PartId, error: ArchiveError) -> ArchiveError {
        let is_recent = |then| self.directory.world().since(then) < 2 * ARCHIVE_PATIENCE;
        match error {
            ArchiveError::NoCouncil(_) if self.window.too_slow_at.lock().is_some_and(is_recent) => {
                ArchiveError::TooSlow(part)
            }
            error => error,
        }
    }

    /// Whether another replica agrees with its leader on what is saved.
    async fn is_seconded(&self, part: PartId, label: Option<Label>) -> bool {
        let council = council_of(part, self.councils);
        let (digest, version) = label.map(|label| (label.digest, label.version)).unzip();
        // Even a leader that signs alone can't begin a generation, so the organiser can always undo what it says.
        if version.is_some_and(|version| version.generation > self.directory.generation(council)) {
            // Or the council has been recovered on the node that led it before.
            self.doubt_leader(council).await;
            return false;
        }
        let question = CheckSaves {
            council,
            generation: self.directory.generation(council),
            saves: vec![SaveToCheck { part, digest, reached: (0, 0), version }],
        };
        self.bears_out(council, &question).await
    }

    /// Whether a replica other than the present leader agrees, whoever may lead by the time that one answers.
    async fn bears_out(&self, council: u16, question: &impl Rpc<Reply = Opinion>) -> bool {
        let (directory, world) = (&self.directory, self.directory.world());
        let Some(leader) = directory.leader(council) else { return false };
        let generation = directory.generation(council);
        // The replicas may have to be looked up first, or their answers may be held up behind checkpoints.
        let ask = async || loop {
            if let Some(is_seconded) = directory.is_seconded(council, leader, question).await {
                return is_seconded;
            }
            world.sleep(TICK * 4).await;
        };
        let ask_newest = async {
            // No replica has an opinion on a generation that has ended, whose leader may lead the next one too.
            while directory.generation(council) == generation {
                tokio::select! {
                    biased;
                    is_seconded = ask() => return is_seconded,
                    () = self.until_council_changes(council, leader) => {}
                }
            }
            false
        };
        let is_seconded = world.within(ARCHIVE_PATIENCE, ask_newest).await == Some(true);
        if !is_seconded {
            self.doubt_leader(council).await;
        }
        is_seconded
    }

    /// Ends once other signers or another leader are known, and soon begins to look for them. One leader can outlast
    /// all the signers that a pure client knows.
    async fn until_council_changes(&self, council: u16, leader: PeerId) {
        let (directory, world) = (&self.directory, self.directory.world());
        let known = directory.precedence(council);
        let news = async {
            while directory.precedence(council) == known {
                world.sleep(TICK).await;
            }
        };
        let look = async {
            loop {
                world.sleep(HEDGE_AFTER).await;
                join(directory.ask_for_leader(leader, council, false), self.doubt_leader(council)).await;
            }
        };
        select(pin!(news), pin!(look)).await;
    }

    /// Looks for a newer leader. One that was deposed for lying goes on answering, and nobody tells a pure client.
    async fn doubt_leader(&self, council: u16) {
        let leader = Vec::from_iter(self.directory.leader(council));
        self.directory.search(council, &self.directory.signers(council, &leader), true).await;
    }

    /// On its leader's word alone.
    pub async fn owner(&self, part: PartId) -> Option<PeerId> {
        self.location_of(part).await.ok()?.owner
    }

    /// Every part, in order. It is the leaders' word alone, so its versions don't count as seen.
    pub async fn survey(&self) -> Result<Vec<PartSurvey>, ArchiveError> {
        let world = self.directory.world();
        let deadline = world.now() + ARCHIVE_PATIENCE;
        let mut doubted = BTreeSet::new();
        let records = loop {
            let surveys = try_join_all(self.councils.all().map(|council| self.ask(council, None))).await?;
            let records: Lines = surveys.into_iter().flatten().collect();
            match (0..self.parts).map(PartId).find(|part| !records.contains_key(part)) {
                None => break records,
                Some(part) if world.now() >= deadline => return Err(ArchiveError::NotYetSaved(part)),
                // A census may still be looking for it, or a deposed liar has left it out.
                Some(part) if doubted.insert(council_of(part, self.councils)) => {
                    self.doubt_leader(council_of(part, self.councils)).await;
                }
                Some(_) => world.sleep(TICK * 4).await,
            }
        };
        let survey = |(part, PartLocation { owner, copies, salvaged, .. })| PartSurvey {
            part,
            owner,
            saved: copies.filter(|_| !salvaged).map(Saved::from),
        };
        Ok(records.into_iter().map(survey).collect())
    }

    /// The number of the last rollback that each of a council's parts has been through, or zero. It leaves out those
    /// for which a census still looks.
    pub async fn rollbacks(&self, council: u16) -> Result<BTreeMap<PartId, u64>, ArchiveError> {
        Ok(self.ask(council, None).await?.into_iter().map(|(part, found)| (part, found.rollback)).collect())
    }

    /// Ends once some council's leader has answered through its log, which takes a majority of its voters.
    pub async fn until_a_council_answers(&self) {
        // This question is answered during a census too.
        let ask = |council| Box::pin(async move { self.ask_leader(council, &ListWaiting { council }).await });
        while futures::future::select_ok(self.councils.all().map(ask)).await.is_err() {}
    }

    /// The councils that confirm nothing in this time, which should be no more than 40 s.
    pub async fn stopped_councils(&self, patience: Duration) -> Vec<u16> {
        let if_stopped = async |council| {
            let question = ListWaiting { council };
            let answer = self.directory.world().within(patience, self.ask_leader(council, &question)).await;
            answer.is_none_or(|answer| answer.is_err()).then_some(council)
        };
        futures::future::join_all(self.councils.all().map(if_stopped)).await.into_iter().flatten().collect()
    }

    /// The date in Unix seconds, as most of this node's peers have it. `None` if too few of them answer.
    pub async fn date_s(&self) -> Option<u64> {
        crate::directory::calendar::recent_date_s(&self.directory).await
    }

    /// The highest generation of any council that this reader has heard from.
    pub fn generation(&self) -> u32 {
        self.councils.all().map(|council| self.directory.generation(council)).max().unwrap_or(0)
    }

    /// Every part that waits for a holder, in order.
    pub async fn waiting(&self) -> Result<Vec<WaitingPart>, ArchiveError> {
        let ask = async |council| self.ask_leader(council, &ListWaiting { council }).await;
        let lists = try_join_all(self.councils.all().map(ask)).await?;
        let mut waiting: Vec<_> = lists.into_iter().flat_map(|(_, waiting)| waiting).collect();
        waiting.sort_by_key(|waiting| waiting.part);
        Ok(waiting)
    }

    /// Has those of `parts` that wait go on from the newest copy that a running member has, or from their initial
    /// weights, and returns them. The others are left alone.
    pub async fn give_up(&self, organiser: &Identity, parts: &[PartId]) -> Result<Vec<PartId>, ArchiveError> {
        if organiser.id() != self.directory.organiser.current() {
            return Err(ArchiveError::NotOrganiser);
        }
        let give_up = async |council| {
            let (generation, mut waiting) = self.ask_leader(council, &ListWaiting { council }).await?;
            waiting.retain(|waiting| parts.contains(&waiting.part));
            for &WaitingPart { part, .. } in &waiting {
                self.directory.world().record(Event::Order { kind: "give_up", part: Some(part) });
            }
            let saves = waiting.into_iter().map(|waiting| (waiting.part, waiting.saved)).collect();
            self.ask_leader(council, &GiveUp::sign(organiser, council, generation, saves)).await
        };
        let councils: BTreeSet<u16> = parts.iter().map(|&part| council_of(part, self.councils)).collect();
        Ok(try_join_all(councils.into_iter().map(give_up)).await?.concat())
    }

    /// Lets holders drop every copy of `parts` that is older than the last save, abandoned ones included, and ends the
    /// warning that a save was lost. Snapshots are not touched.
    pub async fn discard(&self, organiser: &Identity, parts: &[PartId]) -> Result<(), ArchiveError> {
        if organiser.id() != self.directory.organiser.current() {
            return Err(ArchiveError::NotOrganiser);
        }
        let discard = async |council| {
            // The order names each part's branch, and one that has just been given up is about to begin another.
            let world = self.directory.world();
            let deadline = world.now() + ARCHIVE_PATIENCE;
            let records = loop {
                let records = self.ask(council, None).await?;
                match parts.iter().find(|part| records.get(part).is_some_and(|record| record.is_given_up)) {
                    None => break records,
                    Some(&part) if world.now() >= deadline => return Err(ArchiveError::NotYetResumed(part)),
                    Some(_) => world.sleep(TICK * 4).await,
                }
            };
            let branches = parts.iter().filter_map(|&part| Some((part, records.get(&part)?.since))).collect();
            self.ask_leader(council, &Discard::sign(organiser, council, branches)).await
        };
        let councils: BTreeSet<u16> = parts.iter().map(|&part| council_of(part, self.councils)).collect();
        try_join_all(councils.into_iter().map(discard)).await.map(drop)
    }

    /// Asks again for as long as the part `must_be_saved` before it is shown, or its save is below one that has been.
    async fn find(
        &self,
        part: PartId,
        must_be_saved: fn(&PartLocation) -> bool,
    ) -> Result<PartLocation, ArchiveError> {
        let world = self.directory.world();
        let deadline = world.now() + ARCHIVE_PATIENCE;
        let mut found = self.location_of(part).await?;
        let is_outdated = |found: &PartLocation| {
            self.seen.is_outdated(part, found.copies.as_ref().map(|copies| copies.label.version))
        };
        while must_be_saved(&found) || is_outdated(&found) {
            let error = if must_be_saved(&found) {
                ArchiveError::NotYetSaved(part)
            } else {
                ArchiveError::Outdated(part)
            };
            let again = async {
                join(world.sleep(TICK * 4), self.doubt_leader(council_of(part, self.councils))).await;
                self.location_of(part).await
            };
            found = world.before(deadline, again).await.ok_or(error)??;
        }
        Ok(found)
    }

    /// On its leader's word alone. No honest leader answers without the part that it was asked for.
    async fn location_of(&self, part: PartId) -> Result<PartLocation, ArchiveError> {
        if part.0 >= self.parts {
            return Err(ArchiveError::NoSuchPart(part));
        }
        let council = council_of(part, self.councils);
        let look = async || Ok(self.ask(council, Some(part)).await?.remove(&part));
        if let Some(found) = look().await? {
            return Ok(found);
        }
        self.doubt_leader(council).await;
        look().await?.ok_or(ArchiveError::Disputed(part))
    }

    async fn ask(&self, council: u16, part: Option<PartId>) -> Result<Lines, ArchiveError> {
        let surveyed = self.ask_leader(council, &Survey { council, part }).await?;
        surveyed.contacts.into_iter().for_each(|contact| _ = self.directory.net.learn(contact));
        Ok(surveyed.records.into_iter().collect())
    }

    async fn ask_leader<R: Rpc<Reply = Option<T>>, T>(
        &self,
        council: u16,
        request: &R,
    ) -> Result<T, ArchiveError> {
        let (directory, world) = (&self.directory, self.directory.world());
        let deadline: Instant = world.now() + ARCHIVE_PATIENCE;
        let first = OnceLock::new();
        let ask = async {
            loop {
                if let Some(leader) = directory.leader(council)
                    && let Ok(Some(reply)) = directory.call(leader, request, SLOW_CALL_TIME).await
                {
                    return reply;
                }
                let pause = world.sleep(TICK * 4);
                let known = directory.rank(council);
                directory.search(council, &[], true).await;
                // What was known before this search may be from long ago.
                directory.rank(council).inspect(|&rank| _ = first.set(rank));
                if directory.rank(council) == known {
                    pause.await;
                }
            }
        };
        let mut ask = pin!(ask);
        let reply = match world.before(deadline, &mut ask).await {
            // A restart takes much of the time, and its leader answers some questions only once it has heard from its members.
            None if first.get().is_some_and(|&first| directory.rank(council) > Some(first)) => {
                world.within(ARCHIVE_PATIENCE, ask).await
            }
            reply => reply,
        };
        reply.ok_or(ArchiveError::NoCouncil(council))
    }
}

async fn flagged<T>(flag: &AtomicBool, task: impl Future<Output = T>) -> T {
    flag.store(true, Ordering::Relaxed);
    let outcome = task.await;
    flag.store(false, Ordering::Relaxed);
    outcome
}

impl From<Copies> for Saved {
    fn from(Copies { label, holders }: Copies) -> Self {
        Self { version: label.version, weights: label.weights, holders }
    }
}
