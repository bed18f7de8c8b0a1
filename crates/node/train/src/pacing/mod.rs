//! How a step is sized, and when it starts. Steps overlap, and take what the rest of the node leaves of the link, the
//! processor and the memory.
//!
//! [`Shared::keep_starting_steps`] is the loop. For each step it plans a size, waits until the step may begin, starts
//! it as a task of its own (`step.rs`), and sleeps for the spacing.
//!
//! **Size** ([`StepPlanner::size`]). A step has as many tokens as the link sends in 200 ms a round, up to 150 ms of
//! arithmetic and 3,072 tokens. It has more if its messages would be too small to be worth their cost. A slow processor
//! shrinks it, and under a cap it starts small. The result is kept between 512 and 8,192 tokens, and rounded down to
//! whole sequences. It is always at least one sequence, even where that is more than all this allows.
//!
//! **Waits.** Before it begins, a step waits for a free slot (one for each step that may be in flight), for the trunk
//! and enough experts, for processor time (`cpu_budget.rs`, a token bucket), for memory
//! (`memory.rs`), which may shrink it, and for text.
//!
//! **Spacing** ([`StepPlanner::plan`]). The time from one step's start to the next is at least the longest of these. It
//! is worked out again each second of the sleep, and has random jitter if messages set it.
//!
//! | limit | spacing | controller |
//! | --- | --- | --- |
//! | link | its rows' bytes, at training's share of the link | `controller.rs`: what the rest leaves, less while sound hosts miss rows (`overload.rs`) |
//! | processor | its arithmetic's time by the clock, so that steps seldom queue for the cores | EMAs of the time per token |
//! | messages | its messages, at the allowed rate | `controller.rs`: MIMD on the wait for a core |
//! | overlap | half the time of a step's rounds; all of it in slow start; none if one sequence is large | an EMA of a round's time |
//!
//! The spacing is stretched while experts discard this trainer's rows (`restraint.rs`), and its clock stands still while a
//! step waits for a slow host (`neglect.rs`).
//!
//! A wait can outlast the spacing. In particular it is the token bucket, which counts all of the node's work, and not
//! the table's second row, that keeps a node within its cap.
//!
//! A finished step gives the controller its [`StepStats`]. How long a step waits for experts is in `round.rs`, and
//! `instalments.rs` holds a round back until the link has room for it, and serves the oldest step first.

mod controller;
mod cpu_budget;
mod overload;
mod plan;
mod restraint;
mod slots;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hivemesh_model::Batch;
pub use hivemesh_world::OldestFirst;
use rand::Rng as _;

use self::cpu_budget::CpuBudget;
pub use self::overload::{HostRows, Resource};
use self::plan::{Limit, Resources, StepPlan};
pub use self::plan::{StepPlanner, StepStats};
pub use self::slots::{Slot, Slots};
use crate::trunk::TrunkExchange;
use crate::{Activity, Shared, TrainStatus, instalments, step};

/// No step begins while tasks wait this long for the processor: its calls would have to be given up early.
const LAG_MAX: Duration = Duration::from_millis(300);
/// The link's use and the lag are measured this often, so the spacing is worked out again as often.
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A trainer waits for this share of the experts, since its gate would learn to avoid the rest.
pub const EXPERTS_WANTED_SHARE: f32 = 0.6;
/// It waits no longer than this, since they may be gone for a while.
const EXPERTS_WAIT_MAX: Duration = Duration::from_secs(20);
const IDLE_POLL: Duration = Duration::from_millis(200);
/// Trainers spread their starts over one step, so that owners get a steady stream and not bursts. The least is a
/// step of one round each way, where a round takes a little over the worst planned round trip of 1 s.
const STAGGER_MIN: Duration = Duration::from_millis(2200);
const STAGGER_MAX: Duration = Duration::from_secs(30);
const _: () = assert!(STAGGER_MIN.as_millis() <= STAGGER_MAX.as_millis());
/// A random factor on a spacing that the rate of messages has set.
const SPACING_JITTER: std::ops::Range<f32> = 0.5..1.5;

impl Shared {
    pub(crate) async fn keep_starting_steps(
        self: &Arc<Self>,
        exchange: Arc<TrunkExchange>,
        mut rng: hivemesh_world::Rng,
    ) {
        let world = self.client.world();
        let mut budget = CpuBudget::new(world.now(), world.process_time());
        let mut had_experts = None;
        loop {
            // Whatever the step lacks, it either waits for, or starts the loop again.
            let Some(mut slot) = self.slots.take().await else {
                return;
            };
            self.wait_for_parts(&exchange, &mut had_experts).await;
            self.planner.lock().trunk_steps = Some(exchange.steps());
            let plan = self.plan();
            if !self.running.load(Ordering::Relaxed) {
                drop(slot);
                self.resumed.notified().await;
                world.sleep(self.plan().spacing.clamp(STAGGER_MIN, STAGGER_MAX).mul_f32(rng.random())).await;
                continue;
            }

            // Slow start: until a step has ended, nothing shows what the links carry.
            let TrainStatus { steps, steps_in_flight, .. } = *self.status.lock();
            if u64::from(steps_in_flight) > steps {
                world.sleep(IDLE_POLL).await;
                continue;
            }

            let overlaps = || !self.slots.are_free_but_for(&slot);
            self.wait_for_processor(&mut budget, plan.cpu_time, overlaps).await;
            let (spacing_began, held_up) = (world.now(), self.stragglers.held_up());
            if !self.running.load(Ordering::Relaxed) {
                continue;
            }

            let Some(memory) = exchange.memory.for_step(plan.sequences, world.cores()) else {
                world.sleep(IDLE_POLL).await;
                continue;
            };

            let length = self.client.spec().context;
            let Some(tokens) = self.batches.draw(&mut rng, memory.sequences, length + 1) else {
                self.idle(Activity::WaitingForText).await;
                continue;
            };
            self.status.lock().activity = Activity::Training;
            *self.idle_since.lock() = world.now();
            self.status.lock().steps_in_flight += 1;
            world.meter().count("steps_limited_by", plan.limit.name(), 1);
            let (trainer, exchange) = (self.clone(), exchange.clone());
            world.spawn(async move {
                step::run(&trainer, &exchange, Batch::new(tokens, length), &mut slot).await;
                trainer.status.lock().steps_in_flight -= 1;
                drop((slot, memory));
            });

            // Trainers that back off together would otherwise come back in waves.
            let jitter = if plan.limit == Limit::Messages { rng.random_range(SPACING_JITTER) } else { 1.0 };
            // The spacing may be minutes, in which the link's budget can change.
            while let Some(left) = self
                .plan()
                .spacing
                .mul_f32(jitter)
                .saturating_add(self.stragglers.held_up() - held_up)
                .checked_sub(world.since(spacing_began))
                .filter(|left| !left.is_zero())
            {
                world.sleep(left.min(MEASURE_EVERY)).await;
            }
        }
    }

    fn plan(&self) -> StepPlan {
        self.planner.lock().plan(Resources {
            link_bytes_per_s: instalments::link_bytes_per_s(&self.client),
            cores: *self.cores.lock(),
            hosts: self.client.hosts(),
        })
    }

    /// `had_experts` is when there were last enough of them, or when the wait for them began.
    async fn wait_for_parts(&self, exchange: &TrunkExchange, had_experts: &mut Option<Instant>) {
        let spec = self.client.spec();
        let of = spec.shards() as usize;
        while exchange.fetched() < of {
            self.idle(Activity::FetchingTrunk { shards: exchange.fetched(), of }).await;
        }

        let (world, of) = (self.client.world(), spec.experts() as usize);
        loop {
            let found = self.client.available_experts().len();
            if found as f32 >= EXPERTS_WANTED_SHARE * of as f32 {
                *had_experts = Some(world.now());
                return self.makes_do.store(false, Ordering::Relaxed);
            }
            if world.since(*had_experts.get_or_insert(world.now())) > EXPERTS_WAIT_MAX && found > 0 {
                return self.makes_do.store(true, Ordering::Relaxed);
            }
            self.idle(Activity::WaitingForExperts { found, of }).await;
        }
    }

    async fn wait_for_processor(
        &self,
        budget: &mut CpuBudget,
        step_cost: Duration,
        overlaps: impl Fn() -> bool,
    ) {
        let world = self.client.world();
        loop {
            while world.lag() > LAG_MAX {
                self.idle(Activity::WaitingForProcessor).await;
            }
            let cores = f64::from(*self.cores.lock());
            let wait = budget.try_begin(world.now(), world.process_time(), cores, step_cost, overlaps());
            if wait.is_zero() {
                return;
            }
            world.sleep(wait.clamp(IDLE_POLL / 4, IDLE_POLL)).await;
        }
    }

    async fn idle(&self, why: Activity) {
        self.status.lock().activity = why;
        self.client.world().sleep(IDLE_POLL).await;
    }

    /// Tells the controller how full the link is, and how long work waits for the processor.
    pub(crate) async fn keep_measuring(self: Arc<Self>) {
        loop {
            self.client.world().sleep(MEASURE_EVERY).await;
            self.saved_experts.forget_unused();
            let used = self.client.net().link_used();
            let is_training = self.status().activity == Activity::Training;
            let (lag, cores, mut planner) =
                (self.client.world().lag(), *self.cores.lock(), self.planner.lock());
            planner.controller.note_others(used);
            if is_training {
                self.client.world().meter().observe("training_link_share", planner.controller.link_share());
                planner.controller.note_lag(lag, cores);
            }
        }
    }
}
