use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_client::Client;
use hivemesh_custody::{PartHost, PartState};
use hivemesh_dht::{Dht, DhtConfig};
use hivemesh_host::{Host, HostConfig};
use hivemesh_ids::{CallId, PartId, Version};
use hivemesh_model::ModelSpec;
use hivemesh_net::{Identity, Net, NetConfig};
use hivemesh_testbed::{Machine, Testbed};
use hivemesh_trust::FoundingKey;
use hivemesh_world::history::{Event, Op, Recorder};
use parking_lot::Mutex;

pub const EXPERT: PartId = PartId(0);

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn epoch(epoch: u32, step: u64) -> Version {
    Version { generation: 0, epoch, step }
}

pub fn organiser() -> Identity {
    Identity::from_seed([9; 32])
}

pub fn small_spec() -> ModelSpec {
    let spec = ModelSpec::tiny().with_layers(2);
    ModelSpec {
        width: 32,
        expert_width: 32,
        expert_hidden: 32,
        heads: 2,
        context: 16,
        grid: vec![2, 3, 3],
        ..spec
    }
}

/// Some rows that are neither zero nor alike.
pub fn rows(count: usize) -> Vec<f32> {
    (0..count * small_spec().expert_width).map(|index| (index as f32 * 0.7).sin()).collect()
}

/// The ids of all gradients that went into any step.
#[derive(Default)]
pub struct Applied(pub Mutex<Vec<CallId>>);

impl Recorder for Applied {
    fn record(&self, event: Event<'_>) {
        if let Event::Step { gradients, .. } = event {
            self.0.lock().extend(gradients.iter().map(|(id, _)| *id));
        }
    }
}

/// Times calls as a history would, from each `Ask` to its `Call`.
struct Stopwatch {
    bed: Testbed,
    applied: Arc<Applied>,
    asked: Mutex<BTreeMap<(CallId, Op), Duration>>,
    slowest: Mutex<Duration>,
}

impl Recorder for Stopwatch {
    fn record(&self, event: Event<'_>) {
        match event {
            Event::Ask { id, op, ago, .. } => _ = self.asked.lock().insert((id, op), self.bed.now() - ago),
            Event::Call { id, op, .. } => {
                let took = self.asked.lock().remove(&(id, op)).map(|asked| self.bed.now() - asked);
                let mut slowest = self.slowest.lock();
                *slowest = slowest.max(took.unwrap_or_default());
            }
            event => self.applied.record(event),
        }
    }
}

pub struct Member {
    pub machine: Machine,
    pub host: Arc<Host>,
    pub client: Client,
}

impl Member {
    pub async fn own(&self, part: PartId, version: Version, from: Option<PartState>) {
        self.own_signed_by(&organiser(), part, version, from).await;
    }

    pub async fn own_signed_by(
        &self,
        signer: &Identity,
        part: PartId,
        version: Version,
        from: Option<PartState>,
    ) {
        self.machine.run(self.host.install(part, version, from)).await.unwrap().unwrap();
        self.host.entitle(
            part,
            FoundingKey::founding(signer).ownership_certificate(self.client.net().id(), part, version.epoch),
        );
        self.host.lease(part, self.client.world().now() + seconds(10_000));
    }

    pub async fn state(&self, part: PartId) -> PartState {
        self.machine.run(self.host.checkpoint(part)).await.unwrap().unwrap()
    }

    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        self.machine.run(work).await.unwrap()
    }
}

pub struct Swarm {
    pub members: Vec<Member>,
    pub applied: Arc<Applied>,
    stopwatch: Arc<Stopwatch>,
}

impl Swarm {
    /// The first `hosts` members own the parts in turn, so the first owns [`EXPERT`].
    pub async fn start(bed: &Testbed, spec: ModelSpec, hosts: usize, others: usize) -> Self {
        let swarm = Self::without_owners(bed, spec, hosts + others).await;
        swarm.deal_parts(hosts).await;
        bed.sleep(seconds(20)).await;
        swarm.members[hosts..].iter().for_each(|member| member.client.watch_all());
        bed.sleep(seconds(15)).await;
        swarm
    }

    pub async fn deal_parts(&self, hosts: usize) {
        for part in 0..self.members[0].client.spec().parts() {
            self.members[part as usize % hosts].own(PartId(part), epoch(1, 0), None).await;
        }
    }

    pub async fn without_owners(bed: &Testbed, spec: ModelSpec, count: usize) -> Self {
        Self::joining(bed, spec, count, count).await
    }

    /// Members join one after another, until there are `in_turn`. The rest come to those in a crowd.
    pub async fn joining(bed: &Testbed, spec: ModelSpec, count: usize, in_turn: usize) -> Self {
        let (spec, applied) = (Arc::new(spec), Arc::<Applied>::default());
        let (asked, slowest) = Default::default();
        let stopwatch = Arc::new(Stopwatch { bed: bed.clone(), applied: applied.clone(), asked, slowest });
        let mut members: Vec<Member> = Vec::new();
        for _ in 0..count {
            let machine = bed.machine();
            let (world, socket) = machine.boot_with(stopwatch.clone());
            let config = NetConfig::new(Identity::generate(&mut world.rng()), [7; 32]);
            let net = Net::start(world.clone(), socket, config).unwrap();
            let dht = Dht::start(net.clone(), DhtConfig { keeps_records: true });
            if members.len() >= in_turn {
                let (dht, address) = (dht.clone(), members[members.len() % in_turn].machine.address());
                let deadline = world.now() + seconds(20);
                world.spawn(async move { _ = dht.join(&[address], deadline).await.unwrap() });
                bed.sleep(seconds(1) / 100).await;
            } else if let Some(first) = members.first() {
                let joined =
                    machine.run(dht.join(&[first.machine.address()], world.now() + seconds(10))).await;
                joined.unwrap().unwrap();
            }
            let host = Host::start(net.clone(), dht.clone(), spec.clone(), HostConfig::default());
            host.heed_heirs(organiser().id());
            members.push(Member {
                machine,
                host,
                client: Client::start(net, dht, spec.clone(), organiser().id()),
            });
        }
        Self { members, applied, stopwatch }
    }

    pub fn slowest_recorded_call(&self) -> Duration {
        *self.stopwatch.slowest.lock()
    }

    pub fn times_applied(&self, id: CallId) -> usize {
        self.applied.0.lock().iter().filter(|&&applied| applied == id).count()
    }
}
