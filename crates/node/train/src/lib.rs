//! A trainer: runs batches through the trunk here and the experts elsewhere, with no barrier between trainers. It
//! runs no optimizer: every gradient goes to the owner of its part.
//!
//! - `step.rs` is one step, forward and backward.
//! - `pacing.rs` starts steps, at the size and the rate that `hivemesh-rate` gives.
//! - `trunk/` keeps this trainer's copy of the trunk, and pushes its gradients.

mod accelerator;
#[cfg(feature = "hostile")]
mod attack;
mod calls;
mod fault_hook;
mod gradients;
mod instalments;
mod memory;
mod near_hosts;
mod pacing;
mod rollbacks;
mod round;
mod saved_experts;
mod slots;
mod step;
mod trunk;

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hivemesh_client::Client;
use hivemesh_corpus::Batches;
use hivemesh_ids::{PartId, Version};
use hivemesh_model::device::Accelerator;
use hivemesh_model::{Batch, OutputFilter, Pass, Quantized};
use hivemesh_rate::TrainerRate;
use hivemesh_world::Task;
use parking_lot::Mutex;

use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use fault_hook::FaultHook;
pub use instalments::Instalments;
use memory::TrainerMemory;
use pacing::EXPERTS_WANTED_SHARE;
use saved_experts::{Patience, SavedExperts};
use slots::Slots;
use trunk::{TrunkExchange, catch_up};

/// Keeps a limit of zero from dividing.
const CORES_MIN: f32 = 0.001;

#[derive(Clone, Debug, Default)]
pub struct TrainConfig {
    /// Replaces the usual ceiling on a step's tokens, though a step is always at least one sequence. Only tests and
    /// the simulator set it.
    pub step_tokens_max: Option<usize>,
}

/// Fetches a part's last save, which its council vouches for as no lender or owner can.
#[derive(Clone)]
pub struct SavedParts(pub Arc<dyn Fn(PartId) -> SavedPart + Send + Sync>);
pub type SavedPart = Pin<Box<dyn Future<Output = Option<(Version, Quantized)>> + Send>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    #[default]
    Paused,
    FetchingTrunk {
        shards: usize,
        of: usize,
    },
    WaitingForExperts {
        found: usize,
        of: usize,
    },
    WaitingForText,
    /// The node's work is waiting too long for a core, as when other programs have taken the processor.
    WaitingForProcessor,
    Training,
}

/// The node's status carries this, and `status.rs` in the `cli` crate puts it in words.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrainStatus {
    pub activity: Activity,
    pub steps: u64,
    pub tokens: u64,
    /// An EMA over the last few steps.
    pub bits_per_token: Option<f32>,
    /// The time since it last began a step, or was paused or resumed.
    pub idle_s: u64,
    /// Steps that have begun go on after a pause, and their gradients still count.
    pub steps_in_flight: u32,
    /// What kept its last step from beginning sooner: a label of the counter `steps_limited_by`.
    #[serde(default)]
    pub limited_by: Option<String>,
    /// It is paused, since it has too little to spare for training to be worth the trunk's traffic.
    #[serde(default)]
    pub only_hosts: bool,
}

/// Starts paused. Cheap to clone.
#[derive(Clone)]
pub struct Trainer {
    shared: Arc<Shared>,
    _training: Arc<Task>,
}

/// All of a trainer's state, which its handle, its loop (`pacing.rs`) and its steps share.
struct Shared {
    client: Client,
    batches: Arc<dyn Batches>,
    saves: Option<SavedParts>,
    accelerator: Mutex<Option<Arc<dyn Accelerator>>>,
    rate: Mutex<TrainerRate>,
    /// While the trainer is enabled, once the trunk has been built.
    exchange: Mutex<Weak<TrunkExchange>>,
    slots: Slots,
    instalments: Arc<Instalments>,
    /// The node's cap.
    cores: Mutex<f32>,
    enabled: watch::Sender<bool>,
    /// Its training isn't worth the trunk's cost, so it keeps no trunk.
    only_hosts: watch::Sender<bool>,
    running: AtomicBool,
    /// It has given up waiting for the usual share of the experts.
    makes_do: AtomicBool,
    idle_since: Mutex<Instant>,
    resumed: Notify,
    output_filter: Mutex<OutputFilter>,
    saved_experts: SavedExperts,
    fault_hook: Arc<dyn FaultHook>,
    status: Mutex<TrainStatus>,
}

impl Trainer {
    /// For a swarm without councils. It takes a lender's word for a shard whose owner is away, and goes without an
    /// answer that is too large.
    pub fn start(client: Client, batches: Arc<dyn Batches>, config: TrainConfig) -> Self {
        Self::start_with(client, batches, config, None)
    }

    pub fn start_with(
        client: Client,
        batches: Arc<dyn Batches>,
        config: TrainConfig,
        saves: Option<SavedParts>,
    ) -> Self {
        client.watch_all();
        let shared = Arc::new(Shared {
            rate: Mutex::new(TrainerRate::new(client.spec(), config.step_tokens_max, client.world().now())),
            accelerator: Mutex::default(),
            exchange: Mutex::default(),
            slots: Slots::new(client.spec()),
            instalments: Arc::default(),
            cores: Mutex::new(1.0),
            enabled: watch::Sender::new(true),
            only_hosts: watch::Sender::new(false),
            running: AtomicBool::new(false),
            makes_do: AtomicBool::new(false),
            idle_since: Mutex::new(client.world().now()),
            resumed: Notify::new(),
            output_filter: Mutex::default(),
            saved_experts: SavedExperts::new(client.clone(), saves.clone()),
            fault_hook: fault_hook::new(client.world()),
            status: Mutex::default(),
            client,
            batches,
            saves,
        });
        let training = shared.client.world().spawn_owned(shared.clone().train_while_enabled());
        Self { shared, _training: Arc::new(training) }
    }

    /// A trainer that is disabled gives up its copy of the trunk, where one that is paused keeps it.
    pub fn set_enabled(&self, enabled: bool) {
        self.shared.enabled.send_if_modified(|was| std::mem::replace(was, enabled) != enabled);
    }

    /// Pausing lets the steps in flight finish.
    pub fn set_running(&self, run: bool) {
        if self.shared.running.swap(run, Ordering::Relaxed) != run {
            *self.shared.idle_since.lock() = self.shared.client.world().now();
        }
        self.shared.resumed.notify_one();
    }

    /// How many cores' worth of time the whole node may use. Training takes what the rest leaves.
    pub fn set_cpu_share(&self, cores: f32) {
        *self.shared.cores.lock() = cores.max(CORES_MIN);
    }

    /// Each later step is offered to it. Scoring stays on the processor.
    pub fn set_accelerator(&self, accelerator: Option<Arc<dyn Accelerator>>) {
        *self.shared.accelerator.lock() = accelerator;
    }

    /// The mean loss on these batches in bits a token, by the experts as they are served. It takes the place of
    /// a step, and sends no gradient. `None` without the whole trunk, or without enough experts to train. A ruined
    /// model's loss may be NaN.
    pub async fn score(&self, batches: &[Batch]) -> Option<f32> {
        self.mean_loss(batches, Patience::Score).await
    }

    /// The same, as a training step would see it: without the answers that come too late for its rounds. `None` if the step
    /// would be dropped.
    pub async fn rehearse(&self, batches: &[Batch]) -> Option<f32> {
        self.mean_loss(batches, Patience::Step).await
    }

    /// The logits of the token that follows the batch's last input. It runs, and fails, as [`Self::score`] does.
    pub async fn next_logits(&self, batch: Batch) -> Option<Vec<f32>> {
        let (shared, exchange) = (&self.shared, self.whole_trunk()?);
        let _slot_and_memory = (shared.slots.take().await?, exchange.memory.for_scoring().await?);
        if !shared.has_enough_experts() {
            return None;
        }
        Some(step::evaluate(shared, &exchange, batch, Pass::next_logits).await)
    }

    fn whole_trunk(&self) -> Option<Arc<TrunkExchange>> {
        let exchange = self.shared.exchange.lock().upgrade();
        exchange.filter(|exchange| exchange.fetched() == self.shared.client.spec().shards() as usize)
    }

    async fn mean_loss(&self, batches: &[Batch], patience: Patience) -> Option<f32> {
        let (shared, exchange) = (&self.shared, self.whole_trunk()?);
        let (mut nats, mut tokens) = (0.0, 0.0);
        let _slot_and_memory = (shared.slots.take().await?, exchange.memory.for_scoring().await?);
        for batch in batches {
            if !shared.has_enough_experts() {
                return None;
            }
            let loss = match patience {
                Patience::Score => step::evaluate(shared, &exchange, batch.clone(), Pass::loss).await,
                Patience::Step => step::rehearse(shared, &exchange, batch.clone()).await?,
            };
            nats += loss * batch.learned() as f32;
            tokens += batch.learned() as f32;
        }
        (tokens > 0.0).then_some(nats / tokens / std::f32::consts::LN_2)
    }

    /// The experts whose outputs are steadily too large. This trainer computes their rows from their saves.
    pub fn large_experts(&self) -> Vec<PartId> {
        self.shared.output_filter.lock().too_large()
    }

    /// A shard that has come from its owner quite unlike the time before.
    pub fn take_jumped_shard(&self) -> Option<PartId> {
        self.shared.exchange.lock().upgrade()?.take_jumped()
    }

    /// The shards whose owners have long answered none of this trainer's pulls.
    pub fn unanswered_shards(&self) -> Vec<PartId> {
        let exchange = self.shared.exchange.lock().upgrade();
        exchange.map(|exchange| exchange.unanswered()).unwrap_or_default()
    }

    pub fn status(&self) -> TrainStatus {
        self.shared.status()
    }
}

impl Shared {
    async fn train_while_enabled(self: Arc<Self>) {
        let (mut enabled, mut only_hosts) = (self.enabled.subscribe(), self.only_hosts.subscribe());
        while enabled.wait_for(|&enabled| enabled).await.is_ok() {
            let _measuring = self.client.world().spawn_owned(self.clone().keep_measuring());
            let train_while_worth_it = async {
                while only_hosts.wait_for(|&only_hosts| !only_hosts).await.is_ok() {
                    tokio::select! {
                        biased;
                        _ = only_hosts.wait_for(|&only_hosts| only_hosts) => self.note_stopped(),
                        () = self.clone().train() => return,
                    }
                }
            };
            tokio::select! {
                biased;
                _ = enabled.wait_for(|&enabled| !enabled) => self.note_stopped(),
                () = train_while_worth_it => return,
            }
        }
    }

    fn note_stopped(&self) {
        self.status.lock().activity = Activity::Paused;
        self.client.set_pace(None);
    }

    async fn train(self: Arc<Self>) {
        let world = self.client.world();
        let memory = TrainerMemory::reserve(world.memory(), self.client.spec()).await;
        let rng = world.rng();
        let exchange = Arc::new(
            TrunkExchange::new(
                self.client.clone(),
                self.instalments.clone(),
                self.fault_hook.clone(),
                memory,
                self.saves.clone(),
            )
            .await,
        );
        let _catching_up = world.spawn_owned(catch_up::run(exchange.clone()));
        let trainer = self.clone();
        let _refreshing =
            world.spawn_owned(exchange.clone().keep_fresh(move || trainer.running.load(Ordering::Relaxed)));

        *self.exchange.lock() = Arc::downgrade(&exchange);
        self.keep_starting_steps(exchange, rng).await;
    }

    fn has_enough_experts(&self) -> bool {
        let found = self.client.available_experts().len();
        found as f32 >= EXPERTS_WANTED_SHARE * self.client.spec().experts() as f32
            || (found > 0 && self.makes_do.load(Ordering::Relaxed))
    }

    fn status(&self) -> TrainStatus {
        let idle_s = self.client.world().since(*self.idle_since.lock()).as_secs();
        let status =
            TrainStatus { idle_s, only_hosts: *self.only_hosts.borrow(), ..self.status.lock().clone() };
        let running = self.running.load(Ordering::Relaxed);
        if running { status } else { TrainStatus { activity: Activity::Paused, ..status } }
    }

    fn note_step(&self, tokens: usize, nats: f32, took: Duration) {
        let bits = nats / std::f32::consts::LN_2;
        let mut status = self.status.lock();
        let mean = status.bits_per_token.map_or(bits, |mean| mean + 0.3 * (bits - mean));
        status.bits_per_token = Some(mean);
        status.steps += 1;
        status.tokens += tokens as u64;

        let meter = self.client.world().meter();
        meter.count("tokens", "", tokens as u64);
        meter.observe("step_s", took.as_secs_f64());
        meter.set("train_bits_per_token", mean.into());
    }
}
