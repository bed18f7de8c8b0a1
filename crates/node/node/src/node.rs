//! A full member: it hosts parts, keeps saves, shares the corpus and trains.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_client::Client;
use hivemesh_corpus::{Batches, CorpusStatus, CorpusStore, CorpusStoreConfig, Machine};
use hivemesh_custody::{
    Archive, Custody, CustodyConfig, CustodyStatus, LeftBehind, PartHost, SeenSaves, SnapshotId,
};
use hivemesh_dht::{Dht, DhtConfig};
use hivemesh_host::{Host, HostConfig, HostStatus};
use hivemesh_ids::{FoundingId, PartId, PeerId};
use hivemesh_model::Footprint;
use hivemesh_net::{Compatibility, DialError, Duplicate, Flows, Identity, Net, NetConfig, Reachability};
use hivemesh_run::{Invite, OrderSet, RunFile, Schedule};
use hivemesh_train::{TrainStatus, Trainer};
use hivemesh_trust::FoundingKey;
use hivemesh_world::{Socket, World};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::order_gossip::OrderGossip;
use crate::profile::AskProfile;
use crate::progress::{Evaluator, LastCount, Progress, ScoreGossip, count};
use crate::run_source::LoadedRun;
use crate::spot_check::SpotCheck;
use crate::suspects::Suspects;
use crate::{Allowance, Capacity, JoinError, NodeConfig, Profile, Service, Suspect, address_book, import};

/// A run overshoots its length by about this much training, and its steps in flight.
const SCHEDULE_READ_EVERY: Duration = Duration::from_secs(2);
/// Between a run's end and its last snapshot, for the steps in flight to be applied. A council
/// then waits until they are saved.
pub(crate) const LAST_SAVES_S: u64 = 120;
/// Between looks at whether the run has started. It takes no I/O.
const GATHERING_CHECKED_EVERY: Duration = Duration::from_secs(1);
const STANDSTILL_CHECKED_EVERY: Duration = Duration::from_secs(2);

/// Cheap to clone. It runs until its world ends.
#[derive(Clone)]
pub struct Node(Arc<Inner>);

struct Inner {
    run: RunFile,
    invite: Invite,
    net: Net,
    dht: Dht,
    orders: Arc<OrderGossip>,
    /// `None` in a run without validation.
    curve: Option<Arc<ScoreGossip>>,
    last_count: LastCount,
    suspects: Arc<Suspects>,
    host: Arc<Host>,
    custody: Custody,
    client: Client,
    seen: SeenSaves,
    corpus: Option<Arc<CorpusStore>>,
    trainer: Option<Trainer>,
    wants_to_train: Mutex<bool>,
    /// What custody last said.
    is_at_standstill: Mutex<bool>,
    room: Mutex<Capacity>,
    profile: Mutex<Profile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The other members that this node knows to be alive.
    pub peers: usize,
    /// Equal on all nodes of one swarm, and different in any other that the same key has founded.
    pub founding: String,
    pub compatibility: Compatibility,
    pub reachability: Reachability,
    /// The first of `addresses`.
    pub address: Option<SocketAddr>,
    pub addresses: Vec<hivemesh_net::PublicAddress>,
    pub uplink_bytes_per_s: u64,
    pub downlink_bytes_per_s: u64,
    pub flows: Flows,
    pub run_paused: bool,
    pub rate_scale: f32,
    pub banned: bool,
    pub progress: Progress,
    /// Of a run that has ended, from when it is due.
    pub last_snapshot: Option<SnapshotId>,
    /// The node would train, if its memory limit were higher.
    pub short_of_memory: bool,
    /// Every member that is accused and not yet banned.
    pub suspects: Vec<Suspect>,
    pub invite_only: bool,
    /// Another node that has lately run with this one's key.
    pub duplicate: Option<Duplicate>,
    pub host: HostStatus,
    pub custody: CustodyStatus,
    /// `None` on a node that only hosts.
    pub train: Option<TrainStatus>,
    pub corpus: Option<CorpusStatus>,
}

impl Node {
    /// A newcomer waits here, for as long as it takes, until some member has given it the run file.
    /// A node that has been in the run starts at once, and looks for its peers meanwhile.
    pub async fn start(world: World, socket: Arc<dyn Socket>, config: NodeConfig) -> Result<Self, JoinError> {
        let loaded = LoadedRun::local(&world, &config).await?;
        let founding = loaded.as_ref().map(LoadedRun::founding).or(config.invite.founding());
        let net = Net::start(world, socket, net_config(&config, founding))?;
        Self::start_on(net.clone(), config, loaded).await.inspect_err(|_| net.close())
    }

    async fn start_on(net: Net, config: NodeConfig, own: Option<LoadedRun>) -> Result<Self, JoinError> {
        let world = net.world();
        net.set_upload_limit(config.allowance.paced_bytes_per_s());
        net.set_flow_limit(config.allowance.flows);
        let dht = Dht::start(net.clone(), DhtConfig { keeps_records: true });
        let orders = OrderGossip::new(net.clone(), dht.clone(), config.invite.organiser());
        own.iter().for_each(|loaded| orders.set_run(&loaded.run));
        orders.start().await;
        let remembered = address_book::load(world).await;
        let loaded = LoadedRun::local_or_fetched(own, &net, &dht, &orders, &config, &remembered).await?;
        let (run, founds) = (loaded.run.clone(), loaded.founding_key.is_some());
        // Custody reads every checkpoint as it starts, and a newcomer at this address can't wait for that.
        if !founds {
            loaded.store_and_serve(&net, orders.clone()).await?;
        }

        let spec = Arc::new(run.model.clone());
        let host = Host::start(
            net.clone(),
            dht.clone(),
            spec.clone(),
            HostConfig { planned: run.planned(), peak_rate: Some(run.schedule.rate as f32) },
        );
        host.heed_heirs(config.invite.organiser());
        let corpus = start_corpus_store(&net, &dht, &run, &config);
        let text = corpus.clone().filter(|_| run.data.is_some());
        let batches = config.batches.clone().or_else(|| Some(text? as Arc<dyn Batches>));
        let batches = batches.filter(|_| config.train && spec.dense_params.is_none());
        let room = Capacity::of(&run, &config.allowance, batches.is_some());
        world.memory().set_limit(room.budget_bytes);
        let mut custody = custody_config(&run, &config, room, loaded.founding_key.clone(), corpus.is_some());
        if custody.found.is_some() {
            custody.import = import::open(&run, config.import.as_ref()).await?;
        }
        let custody = Custody::start(net.clone(), dht.clone(), custody, host.clone()).await?;
        orders.set_custody(custody.clone());
        if founds {
            loaded.store_and_serve(&net, orders.clone()).await?;
        }

        let client = Client::start(net.clone(), dht.clone(), spec.clone(), config.invite.organiser());
        let seen = crate::guest::seen_saves(&client);
        let archive =
            Archive::new(net.clone(), dht.clone(), spec.parts(), run.division(), config.invite.organiser())
                .sharing(seen.clone());
        let saves = crate::shards::saved_parts(spec.clone(), archive.clone(), custody.clone());
        let trainer =
            batches.map(|batches| Trainer::start_with(client.clone(), batches, config.steps, Some(saves)));
        let suspects =
            Suspects::start(net.clone(), dht.clone(), custody.clone(), host.clone(), archive.clone());
        if let Some(trainer) = trainer.clone() {
            host.set_accelerator(config.accelerator.clone());
            trainer.set_accelerator(config.accelerator);
            world.spawn(crate::shards::keep_complaining(world.clone(), trainer.clone(), archive.clone()));
            world.spawn(count::find_untrained(client.clone(), archive.clone()));
            world.spawn(
                SpotCheck { client: client.clone(), archive, trainer, suspects: suspects.clone() }.run(),
            );
        }
        world.spawn(address_book::keep_updating(net.clone(), dht.clone(), remembered));
        let node = Self(Arc::new(Inner {
            curve: run.validation().map(|validation| ScoreGossip::new(net.clone(), dht.clone(), validation)),
            last_count: LastCount::default(),
            run,
            invite: config.invite.to_run_file(&loaded.signed).with_personal(None),
            net,
            dht,
            orders,
            suspects,
            host,
            custody,
            client,
            seen,
            corpus,
            trainer,
            is_at_standstill: Mutex::new(false),
            wants_to_train: Mutex::new(!config.start_paused),
            room: Mutex::new(room),
            profile: Mutex::default(),
        }));
        node.set_allowance(config.allowance);
        node.follow_orders();
        node.serve_profile();
        if let Some(curve) = node.0.curve.clone() {
            let Self(inner) = &node;
            inner.net.world().spawn(curve.clone().gossip());
            let (follower, scores) = (node.clone(), curve.clone());
            inner.net.world().spawn(async move { follower.0.last_count.follow(&follower, &scores).await });
            if inner.trainer.is_some() {
                inner.net.world().spawn(count::follow_curve(
                    inner.client.clone(),
                    curve.clone(),
                    inner.orders.clone(),
                ));
            }
            let scorer =
                Evaluator { node: node.clone(), curve, identity: config.identity, held_out: config.held_out };
            inner.net.world().spawn(scorer.run());
        }
        node.0.net.world().spawn(node.clone().keep_trainer_enabled());
        Ok(node)
    }

    fn follow_orders(&self) {
        self.apply_orders();
        let node = self.clone();
        if self.0.run.invite_only {
            let Inner { net, dht, orders, .. } = &*self.0;
            net.world().spawn(crate::issuers::remember(net.clone(), dht.clone(), orders.clone()));
        }
        self.0.net.world().spawn(async move { node.0.orders.gossip(|| node.apply_orders()).await });
        let Inner { net, custody, orders, .. } = &*self.0;
        net.world().spawn(orders.clone().catch_up());
        if self.0.trainer.is_some() {
            net.world().spawn(self.clone().rest_during_standstills());
        }
        net.world().spawn(crate::rollback::recall_orders(
            net.world().clone(),
            custody.clone(),
            orders.clone(),
        ));
        if self.0.run.schedule != Schedule::default() || self.0.curve.is_some() {
            self.0.net.world().spawn(self.clone().follow_schedule());
        }
    }

    async fn follow_schedule(self) {
        loop {
            self.0.net.world().sleep(SCHEDULE_READ_EVERY).await;
            self.apply_orders();
        }
    }

    async fn rest_during_standstills(self) {
        loop {
            self.0.net.world().sleep(STANDSTILL_CHECKED_EVERY).await;
            let is_at_standstill = self.0.custody.is_at_standstill();
            if std::mem::replace(&mut *self.0.is_at_standstill.lock(), is_at_standstill) != is_at_standstill {
                self.apply_orders();
            }
        }
    }

    fn apply_orders(&self) {
        let (paused, mut snapshot_orders) = self.0.orders.read(|set| (set.paused(), set.snapshot_orders()));
        let is_informed = self.steer(self.0.curve.as_deref(), &mut snapshot_orders);
        let progress = self.progress();
        self.0.host.set_rate_scale(snapshot_orders.rate_scale * progress.rate);
        self.0.host.set_paused(paused || progress.has_stopped());
        snapshot_orders.outcasts_best_until_s =
            self.0.curve.as_ref().and_then(|curve| curve.outcasts_best_until_s());
        snapshot_orders.is_key_replaced = self.0.orders.read(|set| set.key().0 > 0);
        snapshot_orders.last = self.last_snapshot(&progress);
        let signed = self.0.orders.read(|set| postcard::to_stdvec(&set.signed_rollback()));
        self.0.custody.set_signed_rollback(signed.unwrap_or_default().into());
        self.0.custody.set_orders(snapshot_orders);
        if self.0.orders.read(OrderSet::starts) {
            self.0.custody.order_start();
        }
        self.0.corpus.iter().for_each(|corpus| corpus.set_mix(self.0.orders.read(OrderSet::mix)));
        if let (Some(corpus), Some(manifest)) = (&self.0.corpus, self.0.orders.read(OrderSet::manifest)) {
            corpus.set_earlier_manifests(self.0.orders.read(OrderSet::earlier_manifests));
            corpus.set_manifest(manifest);
        }
        if let Some(trainer) = &self.0.trainer {
            let is_useful =
                is_informed && !paused && !progress.has_stopped() && !*self.0.is_at_standstill.lock();
            trainer.set_running(self.wants_to_train() && is_useful);
        }
    }

    /// Every council's leader works out the same id from the curve, so nobody need be awake to order it.
    fn last_snapshot(&self, progress: &Progress) -> Option<SnapshotId> {
        let id = self.0.run.snapshots.ordered_id(progress.last_point()?.unix_s + LAST_SAVES_S);
        (self.0.curve.as_ref()?.unix_time().as_secs() >= id.0).then_some(id)
    }

    pub fn progress(&self) -> Progress {
        let Inner { run, orders, curve, last_count, client, .. } = &*self.0;
        let counted = self.counted_tokens().or_else(|| last_count.since(client.rollback().0));
        match curve {
            Some(curve) => curve.progress(run, orders, counted),
            None => Progress::new(orders.read(|set| set.schedule(run.schedule)), counted, Vec::new()),
        }
    }

    pub fn orders<T>(&self, reader: impl FnOnce(&OrderSet) -> T) -> T {
        self.0.orders.read(reader)
    }

    /// A trainer adds up the experts' own counts, and any other node takes the median of its callers' counts.
    pub(crate) fn counted_tokens(&self) -> Option<u64> {
        self.0.client.swarm_tokens().or_else(|| self.0.host.swarm_tokens())
    }

    pub(crate) fn wants_to_train(&self) -> bool {
        *self.0.wants_to_train.lock()
    }

    async fn keep_trainer_enabled(self) {
        while self.0.trainer.is_some() {
            self.0.net.world().sleep(GATHERING_CHECKED_EVERY).await;
            self.enable_trainer();
        }
    }

    /// A run may gather for days, in which a trainer would only ask in vain for the trunk.
    fn enable_trainer(&self) {
        let Inner { custody, trainer, room, .. } = &*self.0;
        let enabled = custody.gathering().is_none() && room.lock().can_train;
        trainer.iter().for_each(|trainer| trainer.set_enabled(enabled));
    }

    fn serve_profile(&self) {
        let inner = Arc::downgrade(&self.0);
        self.0.net.serve::<AskProfile, _, _>(move |_, AskProfile { with_curve }| {
            let mut profile = inner.upgrade().map(|inner| Self(inner).profile()).unwrap_or_default();
            if !with_curve {
                profile.curve.clear();
            }
            std::future::ready(profile)
        });
    }

    /// Hosting goes on either way. While the organiser has paused the run, nobody trains.
    pub fn set_training(&self, train: bool) {
        *self.0.wants_to_train.lock() = train;
        self.apply_orders();
    }

    pub fn set_allowance(&self, allowance: Allowance) {
        let Inner { run, net, host, custody, corpus, trainer, .. } = &*self.0;
        let room = Capacity::of(run, &allowance, trainer.is_some());
        *self.0.room.lock() = room;
        let (hosting_cores, cores) = allowance.cores(room.can_train);
        net.set_upload_limit(allowance.paced_bytes_per_s());
        net.set_flow_limit(allowance.flows);
        net.set_back_off(allowance.back_off);
        net.world().set_cpu_share(cores);
        host.set_cpu_share(hosting_cores);
        custody.set_disk_limit(allowance.saves_disk_bytes(corpus.is_some()));
        net.world().memory().set_limit(room.budget_bytes);
        custody.set_monthly_bytes(allowance.monthly_bytes);
        custody.set_room(Some(room.parts_bytes));
        self.enable_trainer();
        if let Some(corpus) = corpus {
            corpus.set_disk_limit(allowance.corpus_disk_bytes());
        }
        if let Some(trainer) = trainer {
            trainer.set_cpu_share(cores);
        }
    }

    /// Saves, hands over this node's parts and replicas, and says goodbye. Returns whether all was handed over.
    pub async fn leave(&self) -> bool {
        self.hand_over().await == LeftBehind::default()
    }

    /// The same, but it says what was not. The text has a handover of its own, which should come first.
    pub async fn hand_over(&self) -> LeftBehind {
        self.set_training(false);
        let left_behind = self.0.custody.hand_over().await;
        self.0.net.close();
        left_behind
    }

    /// Whether a handover must wait for steps that other nodes don't yet believe.
    pub fn is_holding_back(&self) -> bool {
        self.0.custody.is_holding_back()
    }

    pub fn status(&self) -> NodeStatus {
        let Inner { net, dht, orders, host, custody, corpus, trainer, .. } = &*self.0;
        let progress = self.progress();
        let mut hosted = host.status();
        hosted.parts.retain(|held| host.has_begun(held.part));
        let (custody, mut corpus) = (custody.status(), corpus.as_deref().map(CorpusStore::status));
        if let Some(replication) = corpus.as_mut().and_then(|corpus| corpus.replication.as_mut()) {
            replication.safe_to_leave &= custody.imports_held == 0;
        }
        NodeStatus {
            peers: dht.peers().len(),
            founding: net.founding().map(|founding| founding.to_string()).unwrap_or_default(),
            compatibility: net.compatibility(),
            reachability: net.reachability(),
            address: net.contact().address(),
            addresses: net.contact().public_addresses().collect(),
            uplink_bytes_per_s: net.uplink_bytes_per_s(),
            downlink_bytes_per_s: net.downlink_bytes_per_s(),
            flows: net.flows(),
            run_paused: orders.read(OrderSet::paused),
            rate_scale: orders.read(OrderSet::rate_scale),
            last_snapshot: self.last_snapshot(&progress),
            progress,
            short_of_memory: trainer.is_some() && !self.0.room.lock().can_train,
            suspects: self.0.suspects.list(&self.0.run.snapshots),
            banned: net.is_banned_itself(),
            invite_only: self.0.run.invite_only,
            duplicate: net.duplicate(),
            host: hosted,
            custody,
            train: trainer.as_ref().map(Trainer::status),
            corpus,
        }
    }

    /// For a node without peers: whether members do answer, but turn it away. It dials them to find out.
    pub async fn refusal(&self) -> Option<DialError> {
        let mut addresses = address_book::load(self.0.net.world()).await;
        addresses.extend(self.0.invite.addresses());
        address_book::refusal(&self.0.net, &addresses).await
    }

    /// A node that has missed a replacement of the key refuses those whom the new key invited, and so can't hear of it
    /// from them. A guest knows no key as it comes, so this visits as one, from a `socket` of its own.
    pub async fn fetch_orders_as_guest(&self, world: World, socket: Arc<dyn Socket>, invite: &Invite) {
        let mut addresses = self.0.invite.addresses().to_vec();
        addresses.extend(address_book::load(self.0.net.world()).await);
        let deadline = self.0.net.world().now() + crate::ASK_TIMEOUT;
        let dials = join_all(addresses.iter().map(|&address| self.0.net.dial(address, deadline))).await;
        let refused = addresses.into_iter().zip(dials).filter(|(_, dial)| *dial == Err(DialError::Uninvited));
        let invite =
            self.0.invite.or_personal(Some(invite)).with_addresses(refused.map(|(address, _)| address));
        let identity = Identity::generate(&mut world.rng());
        if let Ok(guest) = crate::connect(world, socket, identity, &invite).await {
            self.0.orders.merge(guest.orders(OrderSet::signed));
            guest.net.close();
            // The DHT goes on trying them if they don't answer now.
            _ = self.0.dht.join(invite.addresses(), self.0.net.world().now() + crate::ASK_TIMEOUT).await;
        }
    }

    /// An invite through members that can be reached now, this one first if it can. It is nobody's personal one.
    pub fn fresh_invite(&self) -> Invite {
        let Inner { net, dht, invite, .. } = &*self.0;
        let own = net.contact().open_addresses();
        let fresh = invite.with_addresses(own.chain(address_book::open_addresses(net, dht)));
        if fresh.addresses().is_empty() { invite.clone() } else { fresh }
    }

    /// What this node tells others of itself, but for the loads, which it measures when asked.
    pub fn set_profile(&self, profile: Profile) {
        *self.0.profile.lock() = profile;
    }

    pub fn profile(&self) -> Profile {
        let (host, compatibility) = (&self.0.host, self.0.net.compatibility());
        let loads = host.status().parts.iter().map(|held| (held.part, host.load(held.part))).collect();
        Profile {
            loads,
            uplink_bytes_per_s: self.0.net.uplink_bytes_per_s(),
            swarm_tokens: self.counted_tokens(),
            has_duplicate: self.0.net.duplicate().is_some(),
            protocol: compatibility.version,
            too_old: compatibility.too_old().collect(),
            ..self.0.profile.lock().clone()
        }
        .sanitized()
    }

    /// As it is just now.
    pub fn service(&self) -> Service {
        let Inner { host, net, run, .. } = &*self.0;
        let experts = host.status().parts.into_iter().filter(|held| run.model.is_expert(held.part));
        let loads = Vec::from_iter(experts.map(|held| host.load(held.part)));
        let uplink_bytes_per_s = net.uplink_bytes_per_s() as f32;
        let mean_load = (!loads.is_empty()).then(|| loads.iter().sum::<f32>() / loads.len() as f32);
        Service {
            dropped_share: host.throughput().dropped_share.unwrap_or(0.0),
            uplink_bytes_per_s,
            expert_bytes_per_s: mean_load.map(|load| load * uplink_bytes_per_s),
        }
    }

    pub async fn profile_of(&self, peer: PeerId, with_curve: bool) -> Option<Profile> {
        Profile::ask(&self.0.net, peer, with_curve).await
    }

    pub fn run(&self) -> &RunFile {
        &self.0.run
    }

    pub fn net(&self) -> &Net {
        &self.0.net
    }

    pub fn dht(&self) -> &Dht {
        &self.0.dht
    }

    pub fn host(&self) -> &Arc<Host> {
        &self.0.host
    }

    pub fn custody(&self) -> &Custody {
        &self.0.custody
    }

    pub fn client(&self) -> &Client {
        &self.0.client
    }

    pub fn corpus(&self) -> Option<&CorpusStore> {
        self.0.corpus.as_deref()
    }

    pub fn trainer(&self) -> Option<&Trainer> {
        self.0.trainer.as_ref()
    }

    pub fn archive(&self) -> Archive {
        let Inner { net, dht, run, invite, .. } = &*self.0;
        Archive::new(net.clone(), dht.clone(), run.model.parts(), run.division(), invite.organiser())
            .sharing(self.0.seen.clone())
    }
}

pub(crate) fn net_config(config: &NodeConfig, founding: Option<FoundingId>) -> NetConfig {
    let certificate = config.invite.personal().map(|key| key.certificate().clone());
    NetConfig { founding, certificate, ..NetConfig::new(config.identity.clone(), config.invite.net_secret()) }
}

fn start_corpus_store(net: &Net, dht: &Dht, run: &RunFile, config: &NodeConfig) -> Option<Arc<CorpusStore>> {
    let data = run.corpus().filter(|_| config.batches.is_none())?;
    let corpus = CorpusStoreConfig {
        manifest: data.manifest,
        originals: config.corpus_originals.clone(),
        mirror: config.mirror.filter(|_| !data.urls.is_empty()).map(|mirror| mirror(&data.urls)),
        disk_bytes_max: config.allowance.corpus_disk_bytes(),
    };
    let store = CorpusStore::start(net.clone(), dht.clone(), corpus);
    config.streamer.iter().for_each(|streamer| store.set_streamer(streamer.clone()));
    let is_trial = is_trial(&config.invite);
    config.machine.into_iter().for_each(|id| store.set_machine(Machine { id, is_trial }));
    Some(Arc::new(store))
}

/// Whether the invite leads only to this computer. Its own name leads here from others too, whatever its list of hosts says.
fn is_trial(invite: &Invite) -> bool {
    let addresses = invite.addresses();
    invite.host_names().iter().all(|host| host.name == "localhost")
        && !addresses.is_empty()
        && addresses.iter().all(|address| address.ip().is_loopback())
}

fn custody_config(
    run: &RunFile,
    config: &NodeConfig,
    room: Capacity,
    found: Option<FoundingKey>,
    caches_corpus: bool,
) -> CustodyConfig {
    let (spec, footprint) = (&run.model, Footprint::of(&run.model));
    let shards: Vec<_> = spec.shard_parts().map(|shard| (shard, spec.checkpoint_bytes(shard))).collect();
    let largest_shard = shards.iter().map(|&(_, bytes)| bytes).max().unwrap_or_default();
    CustodyConfig {
        parts: spec.parts(),
        councils: run.councils(),
        group_size: run.division().group_size,
        shards_from: spec.experts(),
        checkpoint_bytes: (spec.checkpoint_bytes(PartId(0)), largest_shard),
        smaller_shards: Arc::new(shards.into_iter().filter(|&(_, bytes)| bytes < largest_shard).collect()),
        memory_bytes: (footprint.expert, footprint.shard),
        retention: run.snapshots.clone(),
        organiser: config.invite.organiser(),
        found,
        import: None,
        is_imported: run.import.is_some(),
        disk_bytes_max: config.allowance.saves_disk_bytes(caches_corpus),
        parts_max: None,
        room_bytes: Some(room.parts_bytes),
    }
}

#[test]
fn a_host_name_that_this_computer_takes_for_loopback_makes_no_trial() {
    let resolved = hivemesh_run::Organiser::from_seed([1; 32]).invite([([127, 0, 1, 1], 7423).into()]);
    let named =
        |name: &str| resolved.with_host_names([hivemesh_run::HostName { name: name.into(), port: 7423 }]);
    assert_eq!(
        [&resolved, &named("localhost"), &named("loom.example.org")].map(is_trial),
        [true, true, false]
    );
}
