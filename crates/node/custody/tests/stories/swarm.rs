//! Real custody, DHT and net on the testbed's home links, around a fake host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hivemesh_custody::{
    Archive, Custody, CustodyConfig, RecoverError, ReplicaStatus, SnapshotOrders, council_of,
};
use hivemesh_dht::{Dht, DhtConfig};
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::{AccessPolicy, Certificate, Identity, Net, NetConfig};
use hivemesh_testbed::{Machine, Nat, Testbed};
use hivemesh_trust::FoundingKey;
use parking_lot::Mutex;

use super::checker::{EventChecker, Histories, PartHistory};
use super::fake_host::FakeHost;

pub struct Swarm {
    pub bed: Testbed,
    pub nodes: Vec<Node>,
    pub organiser: Identity,
    pub config: CustodyConfig,
    /// What a node is told when it starts.
    pub orders: SnapshotOrders,
    pub histories: Histories,
    /// Whether only keys that the organiser has certified are members.
    pub invite_only: bool,
    /// Councils place their parts independently, so two that have few each may choose the same nodes. If this is set,
    /// `settle` is content when each council's experts are on different nodes.
    pub councils_may_overlap: bool,
    training: Arc<AtomicBool>,
    tenure: Mutex<Tenure>,
}

/// How many owners each part had had when the leaders were last noted, and when that last found other leaders.
#[derive(Default)]
struct Tenure {
    leaders: Vec<usize>,
    last_noted: BTreeMap<PartId, usize>,
    before: BTreeMap<PartId, usize>,
}

pub struct Node {
    pub machine: Machine,
    identity: Identity,
    life: Option<Life>,
}

#[derive(Clone)]
pub struct Life {
    pub custody: Custody,
    pub host: Arc<FakeHost>,
    pub archive: Archive,
    pub net: Net,
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

impl Swarm {
    /// It has no nodes yet. The last two parts are shards.
    pub fn new(bed: Testbed, parts: u32) -> Self {
        let organiser = Identity::generate(&mut bed.rng());
        let config = CustodyConfig {
            parts,
            councils: 1,
            group_size: 1,
            shards_from: parts - 2,
            checkpoint_bytes: (2000, 2000),
            smaller_shards: Arc::default(),
            retention: Default::default(),
            organiser: organiser.id(),
            found: None,
            import: None,
            is_imported: false,
            disk_bytes_max: None,
            parts_max: None,
            memory_bytes: (100, 10),
            room_bytes: None,
        };
        Self {
            bed,
            nodes: Vec::new(),
            organiser,
            config,
            orders: SnapshotOrders::default(),
            histories: Histories::default(),
            invite_only: false,
            councils_may_overlap: false,
            training: Arc::default(),
            tenure: Mutex::default(),
        }
    }

    /// A swarm that has formed, and has trained for long enough to save every part.
    pub async fn training(bed: Testbed, nodes: usize, parts: u32) -> Self {
        Self::new(bed, parts).trained_by(nodes).await
    }

    pub async fn invited(bed: Testbed, nodes: usize, parts: u32) -> Self {
        Self { invite_only: true, ..Self::new(bed, parts) }.trained_by(nodes).await
    }

    pub async fn trained_by(mut self, nodes: usize) -> Self {
        self.grow(nodes).await;
        self.settle(60).await;
        self.train(true);
        self.save_all(30).await;
        self
    }

    pub async fn grow(&mut self, count: usize) {
        for _ in 0..count {
            self.grow_behind(Nat::Open).await;
        }
    }

    pub async fn grow_behind(&mut self, nat: Nat) {
        self.add(nat).await;
        self.bed.sleep(Duration::from_millis(30)).await;
    }

    /// It returns once the node has read its disk, which takes about 20 ms.
    pub async fn add(&mut self, nat: Nat) {
        let (node, identity) = (self.nodes.len(), Identity::generate(&mut self.bed.rng()));
        self.nodes.push(Node { machine: self.bed.machine(), identity, life: None });
        self.machine(node).set_nat(nat);
        self.boot(node, (node == 0).then(|| FoundingKey::founding(&self.organiser))).await;
    }

    pub async fn restart(&mut self, node: usize) {
        self.boot(node, None).await;
    }

    async fn boot(&mut self, node: usize, found: Option<FoundingKey>) {
        let others = self.up().into_iter().chain(0..self.nodes.len());
        let others =
            others.filter(|&other| other != node && self.machine(other).access().nat == Nat::Open).take(3);
        let addresses: Vec<_> = others.map(|other| self.nodes[other].machine.address()).collect();
        let Node { machine, identity, .. } = &self.nodes[node];
        let (world, socket) =
            machine.boot_with(Arc::new(EventChecker(self.histories.clone(), identity.id())));
        let (config, training) = (
            CustodyConfig { found, is_imported: self.config.import.is_some(), ..self.config.clone() },
            self.training.clone(),
        );
        let invite_only = self.invite_only;
        let certificate = invite_only
            .then(|| Certificate::issue(&self.organiser, &Identity::from_seed([5; 32]), identity.id()));
        let life = machine.run(async {
            let net_config = NetConfig { certificate, ..NetConfig::new(identity.clone(), [7; 32]) };
            let net = Net::start(world.clone(), socket, net_config).unwrap();
            if invite_only {
                net.set_access_policy(AccessPolicy {
                    invite_only,
                    organiser_keys: vec![config.organiser],
                    ..Default::default()
                });
            }
            let dht = Dht::start(net.clone(), DhtConfig { keeps_records: true });
            let (joining, deadline) = (dht.clone(), world.now() + seconds(10));
            world.spawn(async move { _ = joining.join(&addresses, deadline).await });
            let host = FakeHost::start(world.clone(), config.clone(), training);
            let archive = Archive::new(
                net.clone(),
                dht.clone(),
                config.parts,
                hivemesh_ids::Councils { count: config.councils, group_size: config.group_size },
                config.organiser,
            );
            let custody = Custody::start(net.clone(), dht, config, host.clone()).await.unwrap();
            Life { custody, host, archive, net }
        });
        let life = life.await;
        life.iter().for_each(|life| life.custody.set_orders(self.orders));
        self.nodes[node].life = life;
    }

    pub fn train(&self, on: bool) {
        self.training.store(on, Ordering::Relaxed);
    }

    pub fn machine(&self, node: usize) -> &Machine {
        &self.nodes[node].machine
    }

    pub fn life(&self, node: usize) -> &Life {
        self.nodes[node].life.as_ref().unwrap()
    }

    pub fn kill(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.machine(node).power_loss());
    }

    /// Cuts `side` off from all the others.
    pub fn isolate(&self, side: &[usize]) {
        let machines = |inside| {
            (0..self.nodes.len())
                .filter(move |node| side.contains(node) == inside)
                .map(|node| self.machine(node).clone())
        };
        self.bed.partition(&machines(true).collect::<Vec<_>>(), &machines(false).collect::<Vec<_>>());
    }

    /// Has these running nodes refuse those peers, and no others. No relay gets round that, as it does round a partition
    /// that leaves a node on both sides.
    pub fn shun(&self, nodes: &[usize], peers: &[usize]) {
        let banned = peers.iter().map(|&peer| (self.nodes[peer].identity.id(), Default::default())).collect();
        let policy = AccessPolicy { banned, ..Default::default() };
        nodes.iter().for_each(|&node| self.life(node).net.set_access_policy(policy.clone()));
    }

    /// The nodes that are running and not paused.
    pub fn up(&self) -> Vec<usize> {
        let runs = |node: &Node| node.machine.is_up() && !node.machine.is_paused() && node.life.is_some();
        (0..self.nodes.len()).filter(|&node| runs(&self.nodes[node])).collect()
    }

    pub fn index(&self, peer: PeerId) -> usize {
        self.nodes.iter().position(|node| node.identity.id() == peer).unwrap()
    }

    pub fn parts(&self) -> impl Iterator<Item = PartId> + use<> {
        (0..self.config.parts).map(PartId)
    }

    pub fn history(&self, part: PartId) -> PartHistory {
        self.histories.lock().get(&part).cloned().unwrap_or_default()
    }

    pub fn saved(&self, part: PartId) -> Option<Version> {
        self.histories.lock().get(&part)?.saved
    }

    pub fn holders(&self, part: PartId) -> Vec<usize> {
        self.history(part).holders.into_iter().map(|peer| self.index(peer)).collect()
    }

    pub fn live_copies(&self, part: PartId) -> usize {
        self.holders(part).into_iter().filter(|&holder| self.machine(holder).is_up()).count()
    }

    /// An expert whose owner doesn't lead, and that owner.
    pub fn ordinary_part(&self) -> (PartId, usize) {
        let leader = self.voters()[0];
        self.parts().map(|part| (part, self.owner(part))).find(|&(_, owner)| owner != leader).unwrap()
    }

    pub fn epochs(&self) -> usize {
        self.histories.lock().values().map(|history| history.epochs.len()).sum()
    }

    pub fn losses(&self) -> usize {
        self.histories.lock().values().map(|history| history.lost.len()).sum()
    }

    /// For each part that is served: the newest version on offer, and where.
    pub fn served(&self) -> BTreeMap<PartId, (Version, usize)> {
        let offers = self.up().into_iter().flat_map(|node| {
            self.life(node).host.served().into_iter().map(move |(part, version)| (part, (version, node)))
        });
        let mut offers: Vec<_> = offers.collect();
        offers.sort();
        offers.into_iter().collect()
    }

    pub fn owner(&self, part: PartId) -> usize {
        self.served()[&part].1
    }

    pub fn leaders(&self) -> Vec<(usize, ReplicaStatus)> {
        let replicas = self.up().into_iter().flat_map(|node| {
            self.life(node).custody.status().replicas.into_iter().map(move |replica| (node, replica))
        });
        replicas.filter(|(_, replica)| replica.leads).collect()
    }

    /// The voters of the first council that has a leader, with the leader first.
    pub fn voters(&self) -> Vec<usize> {
        let (leader, replica) = self.leaders().remove(0);
        let mut voters: Vec<usize> = replica.voters.into_iter().map(|peer| self.index(peer)).collect();
        voters.sort_by_key(|&voter| voter != leader);
        voters
    }

    /// Whether it has a leader and nine voters, all running.
    pub fn has_whole_council(&self) -> bool {
        let voters = if self.leaders().is_empty() { Vec::new() } else { self.voters() };
        voters.len() == 9 && voters.iter().all(|voter| self.up().contains(voter))
    }

    /// Founds the first council anew on `node`, without its log.
    pub async fn give_up_council(&self, node: usize, generation: u32) -> Result<(), RecoverError> {
        let order =
            self.life(node).custody.give_up_council(FoundingKey::recovery(&self.organiser, 0, generation));
        self.machine(node).run(order).await.unwrap()
    }

    /// Restarts the first council on `node`, in a new generation.
    pub async fn recover(&self, node: usize, key: &Identity, generation: u32) -> Result<(), RecoverError> {
        let recovery = self.life(node).custody.recover(FoundingKey::recovery(key, 0, generation));
        self.machine(node).run(recovery).await.unwrap()
    }

    /// Does as `status` asks of an organiser whose node has restarted as the only voter.
    pub fn confirm(&self, node: usize) {
        assert!(self.has_trouble(node, "go on with `hivemesh order recover`"));
        self.life(node).custody.confirm_alone();
    }

    pub fn has_trouble(&self, node: usize, words: &str) -> bool {
        self.life(node).custody.status().troubles.iter().any(|trouble| trouble.contains(words))
    }

    pub async fn wait(&self, count: u64) {
        self.bed.sleep(seconds(count)).await;
    }

    /// Fails the test unless `holds` comes true in time. Returns how long it took.
    pub async fn until(&self, what: &str, limit_s: u64, holds: impl Fn(&Self) -> bool) -> Duration {
        let began = self.bed.now();
        while !holds(self) {
            assert!(
                self.bed.now() - began < seconds(limit_s),
                "waited {limit_s} s until {what}\n{}",
                self.describe()
            );
            self.bed.sleep(Duration::from_millis(200)).await;
        }
        self.bed.now() - began
    }

    fn describe(&self) -> String {
        let describe = |node| {
            let status = self.life(node).custody.status();
            let replicas: Vec<_> = status
                .replicas
                .iter()
                .map(|replica| {
                    (replica.council, replica.leads, replica.votes, replica.voters.len(), replica.settled)
                })
                .collect();
            let served = self.life(node).host.served().len();
            format!(
                "{node}: owns {}, serves {served}, replicas {replicas:?} {:?}\n",
                status.owned.len(),
                status.troubles
            )
        };
        self.up().into_iter().map(describe).collect()
    }

    pub async fn serve_all(&self, limit_s: u64) -> Duration {
        let are_served = |swarm: &Self| {
            let served = swarm.served();
            let is_owned = |(part, &(_, node))| swarm.life(node).custody.status().owned.contains(part);
            served.len() == swarm.parts().count() && served.iter().all(is_owned)
        };
        self.until("every part is served", limit_s, are_served).await
    }

    /// Waits until every council is full of running voters, and the parts are spread over all running nodes.
    pub async fn settle(&self, limit_s: u64) -> Duration {
        self.settle_with(limit_s, false).await
    }

    /// A story whose voters may idle calls this whenever it has waited.
    pub fn note_leaders(&self) {
        let leaders = Vec::from_iter(self.leaders().into_iter().map(|(node, _)| node));
        let owners = self.histories.lock().iter().map(|(&part, one)| (part, one.owners.len())).collect();
        let tenure = &mut *self.tenure.lock();
        let last_noted = std::mem::replace(&mut tenure.last_noted, owners);
        if std::mem::replace(&mut tenure.leaders, leaders) != tenure.leaders {
            tenure.before = last_noted;
        }
    }

    /// A leader counts only those that a node has had since it took office.
    fn recent_experts(&self, node: usize) -> usize {
        let (id, tenure) = (self.nodes[node].identity.id(), self.tenure.lock());
        let has_had = |(part, history): &(&PartId, &PartHistory)| {
            let earlier = tenure.before.get(part).map_or(0, |owners| owners.saturating_sub(1));
            history.owners[earlier..].contains(&id)
        };
        self.histories.lock().range(..PartId(self.config.shards_from)).filter(has_had).count()
    }

    /// A leader has a quota of parts, and a member that has had four experts lately may be given no new ones. So after
    /// many changes such a node may own none. If `voters_may_idle`, it is enough that it votes.
    pub async fn settle_with(&self, limit_s: u64, voters_may_idle: bool) -> Duration {
        let settled = |swarm: &Self| {
            if voters_may_idle {
                swarm.note_leaders();
            }
            let (up, leaders, served) = (swarm.up(), swarm.leaders(), swarm.served());
            let is_whole = |replica: &ReplicaStatus| {
                let runs = |peer: PeerId| up.contains(&swarm.index(peer));
                // One absent voter stays if six or eight run, and nobody is there to take its place.
                let may_stay = |peer| {
                    replica.unpaired_voter == Some(peer)
                        && replica.voters.len() == up.len() + 1
                        && matches!(up.len(), 6 | 8)
                };
                replica.settled && replica.voters.iter().all(|&peer| runs(peer) || may_stay(peer))
            };
            let mut owners: std::collections::BTreeSet<_> = served.values().map(|&(_, node)| node).collect();
            let may_idle = |&&node: &&usize| {
                let had = swarm.recent_experts(node);
                let replicas = swarm.life(node).custody.status().replicas;
                replicas.iter().any(|replica| replica.leads || (replica.votes && had >= 4))
            };
            let idle = up.iter().filter(|node| voters_may_idle && !owners.contains(node) && may_idle(node));
            owners.extend(Vec::from_iter(idle));
            let experts = served.iter().filter(|(part, _)| part.0 < swarm.config.shards_from);
            let places: std::collections::BTreeSet<_> =
                experts.map(|(&part, &(_, node))| (council_of(part, swarm.config.councils), node)).collect();
            let has_one_each =
                swarm.councils_may_overlap && places.len() == swarm.config.shards_from as usize;
            leaders.len() == usize::from(swarm.config.councils)
                && leaders.iter().all(|(_, replica)| is_whole(replica))
                && served.len() == swarm.parts().count()
                && (has_one_each || owners.len() >= up.len().min(swarm.config.shards_from as usize))
        };
        self.until("the swarm has settled", limit_s, settled).await
    }

    /// Waits until every part has been saved again.
    pub async fn save_all(&self, limit_s: u64) -> Duration {
        let before: Vec<_> = self.parts().map(|part| (part, self.saved(part))).collect();
        self.until("every part is saved again", limit_s, |swarm| {
            before.iter().all(|&(part, old)| swarm.saved(part) > old)
        })
        .await
    }

    /// Stops training, and waits until nothing is unsaved.
    pub async fn rest(&self) {
        self.train(false);
        let is_saved = |swarm: &Self| {
            swarm.served().iter().all(|(&part, (version, _))| {
                swarm.saved(part).is_some_and(|saved| saved.step == version.step)
            })
        };
        self.until("nothing is unsaved", 30, is_saved).await;
        self.wait(2).await;
    }
}
