//! Keeping the trunk fresh: pulling shards from their owners, and pushing gradients back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{Client, Gradient};
use hivemesh_ids::{CallId, PartId, Version};
use hivemesh_model::{Batch, Bits, Feedback, Packed, Pass, Trunk};
use hivemesh_protocol::calls::pulled_bytes;
use parking_lot::Mutex;
use rand::Rng;

use crate::Sabotage;
use crate::limits::*;
use crate::outbox::Outbox;
use crate::shard::{Complete, Shard};

pub struct Exchange {
    client: Client,
    parts: Vec<PartId>,
    /// How many weights each shard has.
    sizes: Vec<usize>,
    books: Mutex<Books>,
    /// Held while shards are loaded, so that steps load them in the order in which they began.
    trunk: Arc<tokio::sync::Mutex<Trunk>>,
    feedback: Mutex<Vec<Feedback>>,
    outbox: Outbox,
    sabotage: Sabotage,
}

struct Books {
    shards: Vec<Shard>,
    /// When the next step is expected to begin; `None` while that is too far off to say.
    next_step: Option<Instant>,
    /// Whether the last shard to arrive still had its initial weights. The rest then needn't be sent.
    is_untrained: bool,
}

/// Which pull of each shard a step computes with.
pub struct Bases(Vec<Option<CallId>>);

impl Exchange {
    pub async fn new(client: Client, sabotage: Sabotage) -> Self {
        let spec = client.spec().clone();
        let parts: Vec<PartId> = spec.shard_parts().collect();
        let sizes = parts.iter().map(|&part| spec.shard_len(part)).collect();
        let trunk = client.world().compute(move || Trunk::initial(&spec)).await;
        let shards = (0..parts.len()).map(Shard::new).collect();
        Self {
            books: Mutex::new(Books { shards, next_step: None, is_untrained: false }),
            trunk: Arc::new(trunk.into()),
            feedback: Mutex::new(parts.iter().map(|_| Feedback::default()).collect()),
            outbox: Outbox::start(client.clone(), parts.len()),
            parts,
            sizes,
            client,
            sabotage,
        }
    }

    /// How many shards have been fetched.
    pub fn fetched(&self) -> usize {
        self.books.lock().shards.iter().filter(|shard| shard.has_weights()).count()
    }

    pub fn expect_step(&self, at: Instant) {
        self.books.lock().next_step = Some(at);
    }

    /// Starts a pass on the newest weights. Every shard must have been fetched.
    pub async fn begin(&self, batch: Batch) -> (Pass, Bases) {
        let mut trunk = self.trunk.clone().lock_owned().await;
        let (bases, fresh): (Vec<_>, Vec<_>) = {
            let mut books = self.books.lock();
            books.next_step = None;
            let now = self.client.world().now();
            books.shards.iter_mut().map(|shard| shard.begin_step(now)).unzip()
        };
        let parts = self.parts.clone();
        let load = move || {
            for (part, weights) in parts.into_iter().zip(fresh) {
                let take_in = |served: Packed| match served.bits() {
                    Bits::Two => trunk.shift_shard(part, &served),
                    _ => trunk.load_shard(part, &served),
                };
                if let Some(Err(error)) = weights.map(take_in) {
                    tracing::warn!(part = part.0, %error, "an owner served a bad shard; keeping the last one");
                }
            }
            Pass::begin(&trunk, batch)
        };
        (self.client.world().compute(load).await, Bases(bases))
    }

    /// Takes a step's gradients, one for each shard. It may take long: call it off the network's thread.
    pub fn end(&self, bases: Bases, gradients: Option<(Vec<Vec<f32>>, u32)>) {
        let (gradients, tokens) = gradients.unwrap_or_default();
        let mut gradients = gradients.into_iter();
        for (index, basis) in bases.0.into_iter().enumerate() {
            let gradient = gradients.next().map(|gradient| (gradient, tokens));
            if let Some(basis) = basis {
                self.books.lock().shards[index].end_step(basis, gradient);
            }
        }
        self.push();
    }

    fn push(&self) {
        let mut complete = Vec::new();
        for (index, shard) in self.books.lock().shards.iter_mut().enumerate() {
            while let Some(gradient) = shard.take_complete(self.is_small(index)) {
                complete.push((index, gradient));
            }
        }
        let mut feedback = self.feedback.lock();
        let pack = |(index, complete): (usize, Complete)| {
            complete.pack(&mut feedback[index], if self.is_small(index) { Bits::Four } else { Bits::Two })
        };
        let mut gradients: Vec<_> = complete.into_iter().filter_map(pack).collect();
        for gradient in &mut gradients {
            self.sabotage.spoil(&mut gradient.rows, gradient.ticket.len, gradient.ticket.len);
        }
        // After a failed push of a small shard, the next step's gradient is worth more than a resend.
        let is_large =
            |gradient: &Gradient| !self.is_small((gradient.ticket.part.0 - self.parts[0].0) as usize);
        let (large, small) = gradients.into_iter().partition(is_large);
        drop(self.client.backward_packed(small));
        self.outbox.post(large);
    }

    pub async fn keep_pulling(self: Arc<Self>) {
        let world = self.client.world();
        loop {
            let wanted = self.choose_pulls(world.now());
            if !wanted.is_empty() {
                world.spawn(self.clone().pull(wanted));
            }
            world.sleep(EXCHANGE_TICK).await;
        }
    }

    /// A shard that is pulled for every step is pulled just in time, so that it is as fresh as can be.
    fn choose_pulls(&self, now: Instant) -> Vec<(usize, Option<Version>)> {
        let Books { shards, next_step, is_untrained } = &mut *self.books.lock();
        // Small shards come whole: their bytes are few, and their arriving together shows how fast the link is.
        let held = |index: usize, shard: &Shard| {
            shard.held(*is_untrained, self.client.epoch(self.parts[index])).filter(|_| !self.is_small(index))
        };
        let bytes = |index: usize, shard: &Shard| pulled_bytes(self.sizes[index], held(index, shard));
        let pulling = shards.iter().enumerate().filter(|(_, shard)| shard.pulling);
        let mut in_flight: usize = pulling.map(|(index, shard)| bytes(index, shard)).sum();
        let is_wanted = |&index: &usize| {
            let unused_max = UNUSED_MAX.max(10 * self.period(index));
            shards[index].wants_pull(now, unused_max, self.client.epoch(self.parts[index]))
        };
        let mut wanted: Vec<usize> = (0..shards.len()).filter(is_wanted).collect();
        wanted.sort_by_key(|&index| shards[index].pull_due.filter(|&due| due <= now));
        wanted.retain(|&index| {
            let for_a_step = shards[index].is_in_use() && self.is_small(index);
            let needed = if for_a_step { *next_step } else { Some(now) };
            // A shard whose owner isn't answering is left until the client has found one that does.
            let is_time = needed.filter(|&needed| needed <= now + PULL_LEAD_MAX).is_some_and(|needed| {
                self.client
                    .round_trip(self.parts[index])
                    .is_some_and(|trip| now + trip + PULL_MARGIN >= needed)
            });
            let go = is_time && in_flight < PULL_BYTES_MAX;
            if go {
                in_flight += bytes(index, &shards[index]);
                shards[index].pulling = true;
            }
            go
        });
        wanted.into_iter().map(|index| (index, held(index, &shards[index]))).collect()
    }

    async fn pull(self: Arc<Self>, wanted: Vec<(usize, Option<Version>)>) {
        let world = self.client.world();
        let mut rng = world.rng();
        let began = world.now();
        let mut replies =
            self.client.pull(wanted.iter().map(|&(index, held)| (self.parts[index], held)).collect());
        while let Some(arrival) = replies.next().await {
            let mut completes = false;
            for (position, result) in arrival {
                let mut books = self.books.lock();
                let (index, _) = wanted[position];
                let shard = &mut books.shards[index];
                shard.pulling = false;
                let Ok(answer) = result else {
                    shard.resting_until = Some(world.now() + RETRY_PAUSE);
                    continue;
                };
                // The first pulls all come together; spread the next ones over a period.
                let spread = if shard.has_weights() { 1.0 } else { rng.random_range(0.1..1.0) };
                let is_untrained = answer.version.step == 0;
                shard.receive(answer, world.now(), began + self.period(index).mul_f64(spread));
                completes |= shard.has_complete(false);
                books.is_untrained = is_untrained;
            }
            // A trainer whose steps are far apart would otherwise hold these until its next one had ended.
            if completes {
                let exchange = self.clone();
                world.compute(move || exchange.push()).await;
            }
        }
    }

    pub fn longest_period(&self) -> Duration {
        (0..self.sizes.len())
            .max_by_key(|&index| self.sizes[index])
            .map_or(Duration::ZERO, |index| self.period(index))
    }

    /// Whether it is pulled for every step.
    fn is_small(&self, index: usize) -> bool {
        self.period_if_whole(index) <= EVERY_STEP_PERIOD
    }

    /// The least time between pulls of a shard.
    fn period(&self, index: usize) -> Duration {
        self.period_if_whole(index).mul_f64(if self.is_small(index) { 1.0 } else { PULLED_BYTES_PER_WEIGHT })
    }

    /// Each shard gets the same share of the bytes.
    fn period_if_whole(&self, index: usize) -> Duration {
        let bytes = self.sizes[index] * self.parts.len();
        let link = self.client.net().downlink_bytes_per_s() as f64;
        Duration::from_secs_f64(bytes as f64 / TRUNK_BYTES_PER_S.min(link * TRUNK_LINK_SHARE_MAX))
    }
}
