//! Serves the parts that custody gives this node: admission control, tickets and optimizer steps.
//!
//! Start with `gradient.rs`, which follows a gradient from its message to a checkpoint. `forward.rs` answers the
//! calls that come before it, and `part_host.rs` takes parts from custody and gives them back.

mod admission;
mod allowance;
#[cfg(feature = "hostile")]
mod attack;
mod batcher;
mod capacity;
mod cpu;
mod delta_log;
mod delta_rate;
mod draining;
mod dropped_rows;
mod earlier_weights;
mod fault_hook;
mod forward;
mod gradient;
mod group;
mod notice;
mod outcome_totals;
mod part;
mod part_host;
mod programs;
mod reported_tokens;
mod serve;
mod shard_calls;
mod staleness;
mod succession;
mod tickets;
mod turnaround;
mod waypoints;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use hivemesh_dht::Dht;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::device::Accelerator;
use hivemesh_model::{Footprint, ModelSpec};
use hivemesh_net::Net;
use hivemesh_protocol::listing;
use hivemesh_rate::{HostRate, PushRoom};
use hivemesh_world::{Lane, Task, World};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use admission::{Admission, USAGE_HALF_LIFE};
use allowance::WorkRefused;
use cpu::CpuScheduler;
use dropped_rows::DroppedRows;
use fault_hook::FaultHook;
use outcome_totals::LastTotals;
use part::{Part, RateSettings};
use reported_tokens::ReportedTokens;
use tickets::{TicketLimits, TicketTable};

const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct HostConfig {
    /// How long the run is meant to train, for the learning rate's schedule.
    pub planned: Option<Duration>,
    /// The run file's highest factor on the learning rates, if it has one.
    pub peak_rate: Option<f32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostStatus {
    pub parts: Vec<PartStatus>,
    /// From 0 (idle) to 1 (refusing work).
    pub pressure: f32,
    /// Since the node started: the rows that trainers say their gates gave to its experts, and those that the experts
    /// have learned from.
    #[serde(default)]
    pub rows_sent: u64,
    #[serde(default)]
    pub rows_learned: u64,
    /// Those whose gradients it took, with what the bound on a member's influence then discarded.
    #[serde(default)]
    pub rows_taken: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartStatus {
    pub part: PartId,
    pub version: Version,
    pub serving: bool,
    /// Falls when the expert is chosen more than its share.
    pub bias: f32,
}

pub struct Host {
    this: Weak<Host>,
    world: World,
    net: Net,
    dht: Dht,
    spec: Arc<ModelSpec>,
    footprint: Footprint,
    reading_rows: usize,
    /// Each shard's share of the trunk's bytes.
    shard_shares: Vec<f64>,
    rates: Mutex<RateSettings>,
    peak_rate: f32,
    is_paused: AtomicBool,
    refuses_gradients: AtomicBool,
    refused_trainers: Mutex<BTreeSet<PeerId>>,
    parts: Mutex<BTreeMap<PartId, OwnedPart>>,
    /// Parts that were handed over, and answer forward calls until callers have found their heirs.
    draining: Mutex<BTreeMap<PartId, Arc<Part>>>,
    /// For the certificates of its parts' heirs.
    trust: OnceLock<Mutex<hivemesh_trust::TrustStore>>,
    /// The search for those that is under way, by the first of its parts.
    searches: Mutex<BTreeSet<PartId>>,
    /// Raised when the parts to announce may have changed.
    changed: Notify,
    admission: Mutex<Admission>,
    rate: Mutex<HostRate>,
    /// Since the last review of that.
    refused: Mutex<WorkRefused>,
    push_room: Mutex<PushRoom>,
    cpu: CpuScheduler,
    fault_hook: Box<dyn FaultHook>,
    accelerator: Mutex<Option<Arc<dyn Accelerator>>>,
    /// Held through an expert's step.
    experts_turn: tokio::sync::Mutex<()>,
    expert_tickets: Mutex<TicketTable>,
    shard_tickets: Mutex<TicketTable>,
    notice_turn: Mutex<usize>,
    last_totals: Mutex<LastTotals>,
    reported_tokens: Mutex<ReportedTokens>,
    /// What custody last said of each part: an epoch, and the last rollback that the part has been through in it.
    rollbacks: Mutex<BTreeMap<PartId, (Version, u64)>>,
    dropped_rows: Mutex<DroppedRows>,
    rows_sent: AtomicU64,
    rows_taken: AtomicU64,
    rows_learned: Mutex<f64>,
}

struct OwnedPart {
    part: Arc<Part>,
    /// What to record once the council has confirmed that the part is this node's.
    unconfirmed: Option<hivemesh_world::history::Event<'static>>,
    /// A caller has refused the certificate that it has now.
    is_refused: bool,
    _stepping: Task,
}

impl Host {
    pub fn start(net: Net, dht: Dht, spec: Arc<ModelSpec>, config: HostConfig) -> Arc<Self> {
        let world = net.world().clone();
        let host = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            footprint: Footprint::of(&spec),
            reading_rows: spec.reading_rows(),
            shard_shares: spec.shard_shares(),
            rates: Mutex::new(RateSettings { planned: config.planned, rate_scale: 1.0 }),
            peak_rate: config.peak_rate.unwrap_or(1.0),
            is_paused: AtomicBool::new(false),
            refuses_gradients: AtomicBool::new(false),
            refused_trainers: Mutex::default(),
            parts: Mutex::default(),
            draining: Mutex::default(),
            trust: OnceLock::new(),
            searches: Mutex::default(),
            changed: Notify::new(),
            admission: Mutex::default(),
            rate: Mutex::default(),
            refused: Mutex::default(),
            push_room: Mutex::default(),
            cpu: CpuScheduler::new(world.clone()),
            fault_hook: fault_hook::new(&world, &spec),
            accelerator: Mutex::default(),
            experts_turn: Default::default(),
            expert_tickets: Mutex::new(TicketTable::new(TicketLimits::for_experts(spec.expert_width))),
            shard_tickets: Mutex::new(TicketTable::new(TicketLimits::FOR_SHARDS)),
            notice_turn: Mutex::default(),
            last_totals: Mutex::default(),
            reported_tokens: Mutex::default(),
            rollbacks: Mutex::default(),
            dropped_rows: Mutex::default(),
            rows_sent: AtomicU64::new(0),
            rows_taken: AtomicU64::new(0),
            rows_learned: Mutex::default(),
            world,
            net,
            dht,
            spec,
        });
        host.listen();
        host.world.spawn(host.clone().keep_announcing());
        host.world.spawn(host.clone().keep_decaying());
        host
    }

    /// Multiplies every part's learning rate.
    pub fn set_rate_scale(&self, scale: f32) {
        self.rates.lock().rate_scale = scale;
    }

    /// While the run is paused or over, no message moves a routing bias, whoever sends it. Programs' gradients
    /// are called `Busy`. Those of nodes' trainers still count, since they stop after the steps that they have begun.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Ordering::Relaxed);
        for tickets in [&self.expert_tickets, &self.shard_tickets] {
            tickets.lock().is_paused = is_paused;
        }
    }

    /// Meanwhile every gradient is called `Busy`.
    pub fn refuse_gradients(&self, refuses: bool) {
        self.refuses_gradients.store(refuses, Ordering::Relaxed);
    }

    /// The tokens that the swarm has trained on, as most of the recent callers have it.
    pub fn swarm_tokens(&self) -> Option<u64> {
        let (online_since, mut reported) = (self.net.online_since(), self.reported_tokens.lock());
        online_since.inspect(|&since| reported.forget_before(since));
        reported.median(self.world.now())
    }

    /// Counts of tokens from before this rollback are void.
    pub fn set_rollback(&self, number: u64) {
        self.reported_tokens.lock().rollback = number;
    }

    /// Takes no gradients from these members. One part alone can't tell a liar once gradients are mostly noise.
    pub fn refuse_trainers(&self, members: BTreeSet<PeerId>) {
        *self.refused_trainers.lock() = members;
    }

    /// The cores that hosting may use. Calls beyond it are refused.
    pub fn set_cpu_share(&self, share: f32) {
        self.cpu.set_share(share);
    }

    /// The experts' calls and optimizer steps are offered to it from now on.
    pub fn set_accelerator(&self, accelerator: Option<Arc<dyn Accelerator>>) {
        *self.accelerator.lock() = accelerator;
    }

    pub fn status(&self) -> HostStatus {
        let now = self.world.now();
        let describe = |OwnedPart { part, .. }: &OwnedPart| {
            let serving = part.is_serving(now);
            let summary = part.summary.lock();
            PartStatus { part: part.id, version: summary.version, serving, bias: summary.bias }
        };
        let parts = self.parts.lock().values().map(describe).collect();
        let (rows_sent, rows_learned) =
            (self.rows_sent.load(Ordering::Relaxed), *self.rows_learned.lock() as u64);
        HostStatus {
            parts,
            pressure: self.pressure(),
            rows_sent,
            rows_learned,
            rows_taken: self.rows_taken.load(Ordering::Relaxed),
        }
    }

    /// Whether the council has confirmed the part's epoch. Until then that may never come to count.
    pub fn has_begun(&self, id: PartId) -> bool {
        self.parts.lock().get(&id).is_some_and(|owned| owned.unconfirmed.is_none())
    }

    /// A part that has come back answers as it was handed over, until its council has confirmed the new epoch.
    fn part(&self, id: PartId) -> Option<Arc<Part>> {
        self.draining.lock().get(&id).cloned().or_else(|| self.held(id))
    }

    fn lane_of_steps(&self, part: PartId) -> Lane {
        if self.spec.is_expert(part) { Lane::Optimizer } else { Lane::Shards }
    }

    fn held(&self, id: PartId) -> Option<Arc<Part>> {
        self.parts.lock().get(&id).map(|held| held.part.clone())
    }

    /// A part stays listed through a lapse of its lease, which is usually brief.
    async fn keep_announcing(self: Arc<Self>) {
        loop {
            self.changed.notified().await;
            // Parts come and go several at a time.
            self.world.sleep(Duration::from_millis(50)).await;
            let listed = |part: &Arc<Part>| {
                let summary = part.summary.lock();
                summary.lease.is_some().then_some((part.id, summary.version))
            };
            let mut parts: Vec<_> =
                self.parts.lock().values().filter_map(|held| listed(&held.part)).collect();
            parts.extend(self.draining.lock().values().filter_map(listed));
            parts.sort();
            self.dht.announce(listing::announcement(&self.spec, &parts));
        }
    }

    async fn keep_decaying(self: Arc<Self>) {
        let kept = 0.5f64.powf(UPKEEP_INTERVAL.div_duration_f64(USAGE_HALF_LIFE));
        loop {
            self.world.sleep(UPKEEP_INTERVAL).await;
            self.expert_tickets.lock().expire(self.world.now());
            self.shard_tickets.lock().expire(self.world.now());
            self.admission.lock().decay(UPKEEP_INTERVAL);
            self.review_rate();
            self.cpu.decay();
            self.dropped_rows.lock().review(self.world.now(), UPKEEP_INTERVAL);
            for held in self.parts.lock().values() {
                held.part.summary.lock().recent_bytes *= kept;
            }
        }
    }
}
