//! Starts steps, at the size and the rate that [`hivemesh_rate::TrainerRate`] gives, and tells it what the node has spare.
//!
//! A step that is due still waits for a free slot (`slots.rs`), for the trunk and enough experts, for processor time, for
//! memory (`memory.rs`), which may shrink it, and for text. `docs/internals/rate.md` explains it all.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hivemesh_ids::PartId;
use hivemesh_model::Batch;
use hivemesh_net::LinkLoad;
use hivemesh_rate::{CpuBudget, Direction, Limit, Plan, Resources, Role};
use rand::Rng as _;

use crate::trunk::TrunkExchange;
use crate::{Activity, Shared, step};

/// No step begins while tasks wait this long for the processor: its calls would have to be given up early.
const LAG_MAX: Duration = Duration::from_millis(300);
/// The link's use and hosts' allowances are read this often, so the spacing is worked out again as often.
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A trainer waits for this share of the experts, since its gate would learn to avoid the rest.
pub const EXPERTS_WANTED_SHARE: f32 = 0.6;
/// It waits no longer than this, since they may be gone for a while.
const EXPERTS_WAIT_MAX: Duration = Duration::from_secs(20);
const IDLE_POLL: Duration = Duration::from_millis(200);

impl Shared {
    pub(crate) async fn keep_starting_steps(
        self: &Arc<Self>,
        exchange: Arc<TrunkExchange>,
        mut rng: hivemesh_world::Rng,
    ) {
        let world = self.client.world();
        let mut budget = CpuBudget::new(world.now(), world.process_time());
        let (mut had_experts, mut was_paused) = (None, true);
        // When the next step became due, and what it has last had to wait for.
        let mut due: Option<(Instant, Limit)> = None;
        loop {
            // Whatever the step lacks, it either waits for, or starts the loop again.
            if was_paused {
                self.wait_for_parts(&exchange, &mut had_experts).await;
            }
            if !self.running.load(Ordering::Relaxed) {
                (was_paused, due) = (true, None);
                self.resumed.notified().await;
                continue;
            }
            if std::mem::take(&mut was_paused) {
                let (resources, mut rate) = (self.resources(), self.rate.lock());
                rate.resume(rng.random(), world.now());
                rate.review(resources, Duration::ZERO, |host| self.client.allowance(host));
            }
            let plan = self.plan();
            let left = self.rate.lock().time_to_step(&plan, world.now());
            if !left.is_zero() {
                (due, self.status.lock().activity) = (None, Activity::Training);
                world.sleep(left.min(MEASURE_EVERY)).await;
                continue;
            }

            self.wait_for_parts(&exchange, &mut had_experts).await;
            let (due_at, limit) = due.get_or_insert((world.now(), plan.limit));
            let Some(mut slot) = self.slots.take().await else { return };
            if world.since(*due_at) >= IDLE_POLL {
                *limit = Limit::Memory;
            }
            if self
                .wait_for_processor(&mut budget, plan.cpu_time, || !self.slots.are_free_but_for(&slot))
                .await
            {
                *limit = Limit::OwnProcessor;
            }
            if !self.running.load(Ordering::Relaxed) {
                continue;
            }
            let Some(mut memory) = exchange.memory.for_step(plan.sequences, world.cores()) else {
                world.sleep(IDLE_POLL).await;
                continue;
            };
            let length = self.client.spec().context;
            let Some(tokens) = self.batches.draw(&mut rng, memory.sequences, length + 1) else {
                due = None;
                self.idle(Activity::WaitingForText).await;
                continue;
            };

            self.rate.lock().note_begun(world.since(*due_at), world.now());
            self.note_begun(if memory.sequences < plan.sequences { Limit::Memory } else { *limit });
            due = None;
            let (trainer, exchange) = (self.clone(), exchange.clone());
            world.spawn(async move {
                step::run(&trainer, &exchange, Batch::new(tokens, length), (&mut slot, &mut memory)).await;
                trainer.status.lock().steps_in_flight -= 1;
                drop((slot, memory));
            });
        }
    }

    fn note_begun(&self, limit: Limit) {
        let (world, mut status) = (self.client.world(), self.status.lock());
        (status.activity, status.limited_by) = (Activity::Training, Some(limit.name().into()));
        status.steps_in_flight += 1;
        *self.idle_since.lock() = world.now();
        world.meter().count("steps_limited_by", limit.name(), 1);
    }

    fn resources(&self) -> Resources {
        let describe = |LinkLoad { bytes_per_s, others, own_bytes_per_s }| Direction {
            bytes_per_s,
            others,
            own_bytes_per_s,
        };
        let link = self.client.net().link_loads().map(describe);
        Resources { link, cores: *self.cores.lock(), hosts: self.client.hosts() }
    }

    fn hosts_a_group(&self) -> bool {
        let (spec, me) = (self.client.spec(), self.client.net().id());
        let is_mine = |first| self.client.owner(PartId(first)) == Some(me);
        spec.groups().is_some_and(|groups| (0..spec.experts()).step_by(groups.size).any(is_mine))
    }

    fn plan(&self) -> Plan {
        let resources = self.resources();
        self.rate.lock().plan(resources)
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

    /// Returns whether it had to wait.
    async fn wait_for_processor(
        &self,
        budget: &mut CpuBudget,
        step_cost: Duration,
        overlaps: impl Fn() -> bool,
    ) -> bool {
        let (world, mut has_waited) = (self.client.world(), false);
        loop {
            while world.lag() > LAG_MAX {
                has_waited = true;
                self.idle(Activity::WaitingForProcessor).await;
            }
            let cores = f64::from(*self.cores.lock());
            let wait = budget.try_begin(world.now(), world.process_time(), cores, step_cost, overlaps());
            if wait.is_zero() {
                return has_waited;
            }
            has_waited = true;
            world.sleep(wait.clamp(IDLE_POLL / 4, IDLE_POLL)).await;
        }
    }

    async fn idle(&self, why: Activity) {
        self.status.lock().activity = why;
        self.client.world().sleep(IDLE_POLL).await;
    }

    /// Reads how full the link is and what hosts allow, has the client tell hosts of this trainer's pace, and chooses its role.
    pub(crate) async fn keep_measuring(self: Arc<Self>) {
        let (client, world) = (&self.client, self.client.world());
        let (mut role, mut only_hosts) = (Role::default(), false);
        self.only_hosts.send_replace(false);
        loop {
            world.sleep(MEASURE_EVERY).await;
            self.saved_experts.forget_unused();
            if self.status().activity != Activity::Training && !only_hosts {
                client.set_pace(None);
                continue;
            }
            let (resources, is_host, mut rate) = (self.resources(), self.hosts_a_group(), self.rate.lock());
            rate.note_place(is_host, client.net().connectivity().is_hard_to_reach());
            rate.review(resources, MEASURE_EVERY, |host| client.allowance(host));
            let plan = rate.plan(resources);
            only_hosts = role.review(rate.worth(&plan), MEASURE_EVERY);
            self.only_hosts.send_if_modified(|was| std::mem::replace(was, only_hosts) != only_hosts);
            if only_hosts {
                rate.note_only_hosting();
                continue;
            }
            client.set_pace(Some(rate.pace(&plan, world.now())));
            world.meter().observe("training_link_share", plan.link_share);
            if let Some(allowance) = rate.allowance().filter(|it| it.tokens_per_s.is_finite()) {
                world.meter().set("allowed_tokens_per_s", allowance.tokens_per_s.into());
            }
        }
    }
}
