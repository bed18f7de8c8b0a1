//! A leader's work on snapshots of the model (not Raft snapshots). It drives the planner, and makes the calls that it
//! asks for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_trust::{Endorsement, Statement};
use rand::Rng as _;

use super::{Replica, ReplicaState};
use crate::checkpoint::{Copies, hashing};
use crate::directory::calendar::recent_date_s;
use crate::limits::{AUDIT_EVERY, SAVE_RETRY, SLOW_CALL_TIME};
use crate::receipt::Voucher;
use crate::retrieve::{Retriever, transfer_time};
use crate::snapshot_planner::{Planner, Rules, View};
use crate::snapshots::{
    Change, Elsewhere, Item, KeptOrder, ManifestId, SNAPSHOT_COPIES, Seal, SnapshotOrders, statement,
};
use crate::state_machine::{Command, CouncilState};
use crate::wire::{Challenge, Keep, Kept, List, Listed, Proposal, Recorded, Second, Seconded, SignManifest};
use crate::{Archive, CustodyConfig, Retention};

/// The other councils are asked this often while a snapshot's time is up.
pub(super) const ELSEWHERE_ASKED_EVERY: Duration = Duration::from_secs(10);
/// A council that has saved nothing by then may be one that nobody trains.
const FIRST_SAVE_AWAITED: Duration = Duration::from_secs(60);
/// The holders of one checkpoint are challenged this often, or so seldom that fetching it takes 2% of the slowest
/// planned link.
const CHALLENGE_EVERY: Duration = Duration::from_secs(20);
const CHALLENGE_BYTES_PER_S: f64 = 25_000.0;
/// A holder may know no replica but the leader's, so it is told how to reach these.
const REPLICAS_NAMED: usize = 2;

/// Part of the leader state.
#[derive(Default)]
pub struct Snapshots {
    planner: Planner,
    /// As of the last plan.
    pub orders: SnapshotOrders,
    /// The last proposal to roll back, which must be applied before the next is planned.
    proposed: Option<oneshot::Receiver<()>>,
    /// These run while changes are seconded and committed, while manifests are sealed, and while the other councils
    /// are asked.
    changing: Option<oneshot::Receiver<()>>,
    sealing: Option<oneshot::Receiver<()>>,
    asking: Option<oneshot::Receiver<()>>,
    /// This runs while a council that has no save asks whether the others take snapshots.
    looking: Option<oneshot::Receiver<()>>,
    /// This runs during a challenge, and the pause after it.
    challenging: Option<oneshot::Receiver<()>>,
    /// What those last said, and when.
    elsewhere: Option<(Elsewhere, Instant)>,
}

/// Whether the task has ended, or there was none.
fn is_idle(task: &mut Option<oneshot::Receiver<()>>) -> bool {
    task.take_if(|task| task.try_recv() != Ok(None));
    task.is_none()
}

impl Replica {
    /// Does nothing unless this replica leads.
    pub fn tend_snapshots(
        self: &Arc<Self>,
        config: &CustodyConfig,
        orders: SnapshotOrders,
        signed_rollback: &Bytes,
    ) {
        let ReplicaState { raft, leader_state: Some(leader_state), .. } = &mut *self.state.lock() else {
            return;
        };
        let Some((configuration, council_state)) = raft.state() else { return };
        let (snapshots, now) = (&mut leader_state.snapshots, self.world().now());
        snapshots.orders = orders;
        if self.directory.calendar.is_due(self.world()) {
            let directory = self.directory.clone();
            self.world().spawn(async move { _ = recent_date_s(&directory).await });
        }
        snapshots.elsewhere.take_if(|(_, said)| now >= *said + AUDIT_EVERY);
        let view = self.view(council_state, leader_state.scheduler.time_as_leader(), config, orders);
        let view =
            view.map(|view| View { elsewhere: snapshots.elsewhere.as_ref().map(|(all, _)| all), ..view });
        let Some(view) = view.filter(|_| leader_state.scheduler.hears_a_majority(configuration)) else {
            return;
        };
        snapshots.planner.observe(&leader_state.scheduler.member_statuses());
        leader_state.scheduler.set_dispensable(snapshots.planner.dispensable(council_state));

        let term = leader_state.leader_certificate.term;
        let manifest_bytes = self.directory.sealed_bytes(self.council, council_state.records.len());
        for call in
            snapshots.planner.plan_calls(&view, |part| config.checkpoint_bytes_of(part), manifest_bytes)
        {
            let items = &call.keep.items;
            let bytes = items.iter().map(|(item, _)| config.checkpoint_bytes_of(item.part)).sum::<usize>()
                + (call.keep.manifests.len() + call.keep.wanted.len()) * manifest_bytes;
            let named = items.iter().chain(&call.keep.surplus).flat_map(|(_, peers)| peers);
            let mut sources: BTreeSet<_> = named.copied().collect();
            if !items.is_empty() {
                sources.extend(
                    self.directory.signers(self.council, &[view.me]).into_iter().take(REPLICAS_NAMED),
                );
            }
            let keep =
                Keep { council: self.council, contacts: self.directory.contacts(sources), ..call.keep };
            let (replica, term) = (self.clone(), raft.established_term());
            self.world().spawn(async move {
                let mut reply =
                    replica.directory.call(call.peer, &keep, transfer_time(bytes)).await.ok().flatten();
                if let Some(Kept { manifests, .. }) = &mut reply {
                    manifests.truncate(keep.wanted.len());
                    manifests
                        .retain(|one| replica.directory.is_sealed(keep.council, &one.manifest, &one.seal));
                }
                let ReplicaState { raft, leader_state, .. } = &mut *replica.state.lock();
                if let Some(leader_state) = leader_state.as_mut().filter(|_| raft.established_term() == term)
                {
                    leader_state.snapshots.planner.on_reply(
                        call.peer,
                        call.life,
                        reply,
                        leader_state.scheduler.time_as_leader(),
                    );
                }
            });
        }
        if is_idle(&mut snapshots.sealing) {
            let keys = snapshots.planner.unsealed(&view, council_state.authority.chain.signers().number);
            snapshots.sealing = (!keys.is_empty()).then(|| self.start(self.clone().seal_all(term, keys)));
        }
        let has_expired = council_state.catalog.snapshots.keys().any(|&id| view.has_expired(id));
        if has_expired && view.councils > 1 && is_idle(&mut snapshots.asking) {
            snapshots.asking = Some(self.start(self.clone().ask_elsewhere(term)));
        }
        if view.councils > 1
            && view.time_as_leader >= FIRST_SAVE_AWAITED
            && !snapshots.planner.has_begun_elsewhere
            && council_state.has_started()
            && council_state.records.values().all(|record| record.saved.is_none())
            && is_idle(&mut snapshots.looking)
        {
            snapshots.looking =
                Some(self.start(self.clone().look_for_snapshots(term, config.retention.clone())));
        }
        if !council_state.catalog.snapshots.is_empty()
            && is_idle(&mut snapshots.challenging)
            && let Some((item, holders)) = snapshots.planner.plan_challenge(&view, &mut self.world().rng())
        {
            let bytes = config.checkpoint_bytes_of(item.part);
            snapshots.challenging =
                Some(self.start(self.clone().challenge(term, item, holders, bytes).map(drop)));
        }
        if is_idle(&mut snapshots.changing) {
            let proposals = snapshots.planner.plan_changes(&view);
            snapshots.changing = (!proposals.is_empty())
                .then(|| self.start(self.clone().change_catalog(term, view.now_s, proposals)));
        }
        if is_idle(&mut snapshots.proposed) {
            let commands: Vec<_> = snapshots
                .planner
                .plan_rollback(&view, signed_rollback)
                .into_iter()
                .map(Command::Snapshots)
                .collect();
            leader_state.snapshots.proposed = (!commands.is_empty()).then(|| leader_state.submit(commands));
        }
    }

    pub fn full_snapshots(&self) -> Vec<(crate::SnapshotId, Option<crate::Stamps>)> {
        let state = self.state.lock();
        let Some((_, CouncilState { catalog, records, .. })) = state.raft.state() else { return Vec::new() };
        let full = catalog.entries().filter(|entry| entry.parts() >= records.len());
        full.map(|entry| (entry.header.id, entry.header.stamps)).collect()
    }

    /// As leader it proposes no change of the catalog, for as long as the result is kept.
    #[cfg(test)]
    pub fn change_no_snapshots(&self) -> oneshot::Sender<()> {
        let (sender, receiver) = oneshot::channel();
        self.state.lock().leader_state.as_mut().expect("it leads").snapshots.changing = Some(receiver);
        sender
    }

    /// `None` until the date is known. If the peers stop answering, the last reading goes on serving.
    fn view<'a>(
        &self,
        council_state: &'a CouncilState,
        time_as_leader: Duration,
        config: &'a CustodyConfig,
        orders: SnapshotOrders,
    ) -> Option<View<'a>> {
        let now_s = self.directory.calendar.known_s(self.world(), Duration::MAX)?;
        Some(View {
            rules: Rules { council_state, retention: &config.retention, orders, now_s },
            time_as_leader,
            me: self.directory.net.id(),
            councils: self.layout.councils(),
            elsewhere: None,
        })
    }

    fn start(&self, task: impl Future<Output = ()> + Send + 'static) -> oneshot::Receiver<()> {
        let (running, ended) = oneshot::channel();
        self.world().spawn(async move {
            task.await;
            drop(running);
        });
        ended
    }

    /// Fetches the checkpoint from one of the holders, and asks each for a hash of it under a fresh key.
    async fn challenge(
        self: Arc<Self>,
        term: u64,
        item: Item,
        holders: Vec<PeerId>,
        bytes: usize,
    ) -> Option<()> {
        let (directory, world) = (&self.directory, self.world());
        world.sleep(CHALLENGE_EVERY.max(Duration::from_secs_f64(bytes as f64 / CHALLENGE_BYTES_PER_S))).await;
        let copies = Copies { label: item.label, holders };
        let checkpoint = Retriever::new(directory.clone()).retrieve(item.part, &copies, bytes).await.ok()?;
        let challenge = Challenge { part: item.part, digest: item.label.digest, nonce: world.rng().random() };
        let ask = async |&holder: &PeerId| {
            let (answer, bytes) =
                (directory.call(holder, &challenge, SLOW_CALL_TIME).await, checkpoint.bytes.clone());
            let expected = hashing(world, bytes.len(), move || challenge.answer(holder, &bytes)).await;
            let has_failed =
                answer.map_or(!directory.net.is_silent(holder), |answer| answer != Some(expected));
            has_failed.then_some(holder)
        };
        let failed = Vec::from_iter(join_all(copies.holders.iter().map(ask)).await.into_iter().flatten());
        // If most have failed, it is this node's link.
        (2 * failed.len() <= copies.holders.len()).then_some(())?;
        self.with_leader_state(term, |leader_state| {
            let now = leader_state.scheduler.time_as_leader();
            failed
                .into_iter()
                .for_each(|peer| leader_state.snapshots.planner.note_failed_challenge(peer, item, now));
        })
    }

    async fn ask_elsewhere(self: Arc<Self>, term: u64) {
        let archive = Archive::through(self.directory.clone(), self.layout.parts, self.layout.councils);
        if let Ok(elsewhere) = archive.snapshots_beyond(self.council).await {
            let said = Some((elsewhere, self.world().now()));
            self.with_leader_state(term, |leader_state| leader_state.snapshots.elsewhere = said);
        }
        self.world().sleep(ELSEWHERE_ASKED_EVERY).await;
    }

    /// One replica's word will do, since it can only have initial weights kept.
    async fn look_for_snapshots(self: Arc<Self>, term: u64, retention: Retention) {
        for council in (0..self.layout.councils()).filter(|&council| council != self.council) {
            let answers = self.directory.ask_contents(council).await.unwrap_or_default();
            if answers.iter().flat_map(|one| one.is_full.keys()).any(|&id| !retention.is_ordered(id)) {
                self.with_leader_state(term, |leader_state| {
                    leader_state.snapshots.planner.has_begun_elsewhere = true
                });
                return;
            }
            self.world().sleep(ELSEWHERE_ASKED_EVERY).await;
        }
    }

    async fn seal_all(self: Arc<Self>, term: u64, keys: Vec<ManifestId>) {
        join_all(keys.into_iter().map(|key| self.seal(term, key))).await;
    }

    async fn seal(self: &Arc<Self>, term: u64, key: ManifestId) -> Option<()> {
        let (directory, council) = (&self.directory, self.council);
        let (chain, manifest) = {
            let state = self.state.lock();
            let CouncilState { authority, catalog, .. } = state.raft.state()?.1;
            (authority.chain.clone(), catalog.find(key.id, Some(key.hash))?.manifest.clone())
        };
        let own = Voucher::sign(&directory.net, vec![manifest.receipt_entry()]);
        let accept = |_, second: Option<Voucher>| {
            let seal = Seal { chain: chain.clone(), vouchers: [own.clone(), second?] };
            directory.is_sealed(council, &manifest, &seal).then_some(seal)
        };
        let question = SignManifest { council, generation: self.generation, manifest: key };
        let seal = directory
            .ask_any(directory.signers(council, &[directory.net.id()]), 1, &question, accept)
            .await?;
        self.with_leader_state(term, |leader_state| leader_state.snapshots.planner.note_seal(key, seal))
    }

    /// The last rollback, as this replica has it.
    pub fn kept_order(&self) -> Option<KeptOrder> {
        self.state.lock().raft.state()?.1.catalog.order.clone()
    }

    /// Commits those of the proposals that another replica seconds.
    async fn change_catalog(self: Arc<Self>, term: u64, now_s: u64, proposals: Vec<Proposal>) {
        let Some((changes, second)) = self.find_second(now_s, proposals).await else {
            return self.world().sleep(SAVE_RETRY).await;
        };
        let own = self.endorse(Statement::Command(&statement(now_s, &changes)));
        let command =
            Command::Seconded { now_s, changes, endorsements: [own].into_iter().chain(second).collect() };
        if let Some(applied) = self.with_leader_state(term, |leader_state| leader_state.submit(vec![command]))
        {
            applied.await.unwrap_or_default();
        }
    }

    async fn find_second(
        &self,
        now_s: u64,
        proposals: Vec<Proposal>,
    ) -> Option<(Vec<Change>, Option<Endorsement>)> {
        let (directory, council, me) = (&self.directory, self.council, self.directory.net.id());
        if directory.signs_alone(council, me) {
            return Some((proposals.into_iter().map(|proposal| proposal.change).collect(), None));
        }
        let witnesses: BTreeSet<PeerId> = proposals.iter().filter_map(|one| one.witness).collect();
        let contacts = directory.contacts(witnesses);
        let request = Second { council, generation: self.generation, now_s, proposals, contacts };
        let accept = |signer, reply: Option<Seconded>| {
            let Seconded { places, signature } = reply.filter(|reply| !reply.places.is_empty())?;
            let change = |&place: &u16| Some(request.proposals.get(usize::from(place))?.change.clone());
            let changes: Vec<Change> = places.iter().map(change).collect::<Option<_>>()?;
            let second = Endorsement { signer, signature };
            (places.is_sorted_by(|a, b| a < b)
                && self.scope.verify(Statement::Command(&statement(now_s, &changes)), &second))
            .then_some((changes, Some(second)))
        };
        directory.ask_any(directory.signers(council, &[me]), 1, &request, accept).await
    }

    pub async fn list_snapshots(
        self: &Arc<Self>,
        config: &CustodyConfig,
        orders: SnapshotOrders,
        list: List,
    ) -> Option<Listed> {
        self.propose_and_answer(|_, _| Vec::new(), |_, _| ()).await?;
        let state = self.state.lock();
        let (leader_state, (_, council_state)) = (state.leader_state.as_ref()?, state.raft.confirmed()?);
        let view = self.view(council_state, leader_state.scheduler.time_as_leader(), config, orders)?;
        let listed = leader_state.snapshots.planner.list(&view, list.locate)?;
        let copies = listed.located.iter().flat_map(|(_, copies)| copies);
        let mut holders: BTreeSet<_> = copies.flat_map(|copies| &copies.holders).copied().collect();
        holders.extend(self.directory.signers(self.council, &[view.me]).into_iter().take(REPLICAS_NAMED));
        Some(Listed { contacts: self.directory.contacts(holders), ..listed })
    }

    /// The last saves of these parts and their checkpoints in snapshots, as this replica has them.
    pub fn recorded(&self, parts: &BTreeSet<PartId>) -> Option<Recorded> {
        let mut recorded = Recorded { contents: self.contents()?, ..Recorded::default() };
        let state = self.state.lock();
        let (_, council_state) = state.raft.confirmed()?;
        for (&part, record) in council_state.records.iter().filter(|(part, _)| parts.contains(part)) {
            let with_spares = |saved: &Copies| match &state.leader_state {
                Some(leader_state) => leader_state.scheduler.with_spares(part, saved),
                None => saved.clone(),
            };
            recorded.saves.extend(
                record.saved.as_ref().map(|saved| (part, (with_spares(saved), record.lineage.clone()))),
            );
            for item in council_state.catalog.entries().filter_map(|manifest| manifest.item(part)) {
                let holders = state.leader_state.iter().flat_map(|led| led.snapshots.planner.stayers(&item));
                recorded.items.insert(item, holders.take(SNAPSHOT_COPIES).collect());
            }
        }
        let holders: BTreeSet<_> = recorded.holders().map(|(_, holder)| holder).collect();
        Some(Recorded { contacts: self.directory.contacts(holders), ..recorded })
    }
}
