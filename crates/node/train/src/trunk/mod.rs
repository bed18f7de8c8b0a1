//! The trunk's exchange: each stage of a step pulls its shards while the one before runs, and pushes their
//! gradients as soon as it has them.
//!
//! So the trunk travels while the step waits for experts anyway, and the head, which is used last and
//! finished first, has a turnaround of one round however deep the model is.

pub mod catch_up;
mod congestion;
mod copies;
mod on_device;
mod push_size;
mod reference;
mod residual;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{Answer, CallError, Client, Gradient, Payload, Replies, ShardPull, Ticket};
use hivemesh_ids::PartId;
use hivemesh_model::{Batch, Bits, ErrorFeedback, LazyGradient, Pass, Quantized, Trunk};
use hivemesh_protocol::trunk::{delta_bytes_per_s, is_sent_whole};
use parking_lot::Mutex;
use rand::Rng as _;

use self::congestion::Congestion;
use self::copies::ShardCopy;
use self::residual::ResidualLife;
use crate::accelerator::Hardware;
use crate::fault_hook::FaultHook;
use crate::memory::TrainerMemory;
use crate::rollbacks::RollbackWatch;
use crate::round;
use crate::{Instalments, SavedParts};

const REFRESH_AFTER: Duration = Duration::from_secs(12);
/// A multiple of the deltas' own rate. It must gain on them, and twice their rate is half of the narrowest downlink.
const REFRESH_RATE: f64 = 1.3;
/// An owner publishes about once a turnaround, which is seldom longer than this.
const VERSION_TIME_MAX: Duration = Duration::from_secs(20);
const REFRESH_EVERY: Duration = Duration::from_secs(1);

/// A ticket is spent once, so a push is safe to send again.
const PUSH_ATTEMPTS: usize = 3;
const PUSH_RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct TrunkExchange {
    client: Client,
    shards: BTreeMap<PartId, ShardState>,
    /// The memory for all this, and for the passes that use it.
    pub(crate) memory: TrainerMemory,
    congestion: Mutex<Congestion>,
    rollbacks: Mutex<RollbackWatch>,
    stages: Vec<Vec<PartId>>,
    /// A pass starts from this, and is given each stage's present weights as it comes to it.
    template: Mutex<Trunk>,
    instalments: Arc<Instalments>,
    /// Pulls are paced apart from rounds. They need only the downlink, and have it before a round's replies come.
    pulls: Arc<Instalments>,
    fault_hook: Arc<dyn FaultHook>,
    saves: Option<SavedParts>,
    /// The shards whose answers have been doubted, for a spot check.
    jumped: Mutex<BTreeSet<PartId>>,
}

struct ShardState {
    pub len: usize,
    /// Of the trunk's bytes.
    share: f64,
    pub copy: Mutex<ShardCopy>,
    feedback: Mutex<ErrorFeedback>,
    residual_life: Mutex<ResidualLife>,
}

/// One stage's pulls, on their way.
pub struct PendingPulls {
    stage: usize,
    parts: Vec<PartId>,
    replies: Replies<Answer<Quantized>>,
    began: Instant,
}

/// A ticket for each of a stage's shards whose weights came from its owner.
pub type ShardTickets = BTreeMap<PartId, Ticket>;

impl ShardState {
    pub fn whole_bytes(&self) -> usize {
        Quantized::bytes_for(1, self.len, Bits::Eight)
    }
}

impl TrunkExchange {
    pub async fn new(
        client: Client,
        instalments: Arc<Instalments>,
        fault_hook: Arc<dyn FaultHook>,
        memory: TrainerMemory,
        saves: Option<SavedParts>,
    ) -> Self {
        let (spec, now) = (client.spec().clone(), client.world().now());
        let draw = client.world().rng().random::<u32>() as usize;
        let build = move || {
            let trunk = Trunk::initial(&spec);
            let shard = |(part, (share, columns)): (PartId, _)| {
                let copy = ShardCopy::initial(trunk.shard(part).clone(), now, draw);
                let copy = Mutex::new(copy.with_steps_per_version(spec.steps_per_version(part)));
                (
                    part,
                    ShardState {
                        len: spec.shard_len(part),
                        share,
                        copy,
                        feedback: ErrorFeedback::new(columns).into(),
                        residual_life: ResidualLife::new(spec.is_low_rank(part), draw + part.0 as usize)
                            .into(),
                    },
                )
            };
            (
                spec.shard_parts()
                    .zip(spec.shard_shares().into_iter().zip(spec.shard_columns()))
                    .map(shard)
                    .collect(),
                spec.stages(),
                trunk,
            )
        };
        let (shards, stages, trunk) = client.world().compute(build).await;
        let congestion = Congestion::new(now).into();
        Self {
            rollbacks: RollbackWatch::starting(client.rollback().0, now).into(),
            client,
            shards,
            memory,
            congestion,
            stages,
            template: Mutex::new(trunk),
            instalments,
            pulls: Arc::default(),
            fault_hook,
            saves,
            jumped: Mutex::default(),
        }
    }

    /// How many shards have weights to train on.
    pub fn fetched(&self) -> usize {
        self.shards.values().filter(|shard| shard.copy.lock().version().is_some()).count()
    }

    /// The last rollback, unless a step that begins now could meet weights from before it.
    pub fn side(&self) -> Option<u64> {
        let pulled = || self.shards.values().map(|shard| shard.copy.lock().updated).min();
        self.rollbacks.lock().side(self.client.rollback(), pulled, self.client.world().now())
    }

    pub fn begin(&self, batch: Batch) -> Pass {
        Pass::begin(&self.template.lock(), batch)
    }

    pub fn begin_forward_only(&self, batch: Batch) -> Pass {
        Pass::forward_only(&self.template.lock(), batch)
    }

    /// Asks for a stage's shards, except those whose owners are not answering or that are being fetched whole.
    pub fn pull(&self, stage: usize) -> PendingPulls {
        let began = self.client.world().now();
        let mut parts = self.stages[stage].clone();
        let is_catching_up = |part| {
            let shard: &ShardState = &self.shards[&part];
            !is_sent_whole(shard.len) && shard.copy.lock().is_behind(self.client.epoch(part))
        };
        parts.retain(|&part| self.client.round_trip(part).is_some() && !is_catching_up(part));
        let pulls = parts.iter().map(|&part| self.pull_of(part, began)).collect();
        let describe = |pull: &ShardPull| (pull.part, pull.expected_bytes);
        let replies = self.pulls.send(&self.client, pulls, describe, Client::pull_streamed);
        PendingPulls { stage, parts, replies, began }
    }

    /// Pulls the copies that have gone longest without, if that is over [`REFRESH_AFTER`]. The deltas are the
    /// same bytes whenever they come, but a slow trainer's would pile up between its steps until no
    /// pull could bring them in time.
    pub async fn keep_fresh(self: Arc<Self>, is_training: impl Fn() -> bool) {
        let world = self.client.world();
        let large: Vec<_> = self.shards.iter().filter(|(_, shard)| !is_sent_whole(shard.len)).collect();
        while !large.is_empty() {
            world.sleep(REFRESH_EVERY).await;
            let (now, mut due) = (world.now(), Vec::new());
            for &(&part, shard) in large.iter().filter(|_| is_training() && !self.is_congested()) {
                let copy = shard.copy.lock();
                if now >= copy.asked + REFRESH_AFTER && !copy.is_behind(self.client.epoch(part)) {
                    due.extend(self.client.round_trip(part).map(|_| (copy.asked, part)));
                }
            }
            due.sort();
            let (mut room, mut pulls) =
                (REFRESH_RATE * delta_bytes_per_s() * REFRESH_EVERY.as_secs_f64(), Vec::new());
            for (_, part) in due {
                if room > 0.0 {
                    let pull = self.pull_of(part, now);
                    room -= pull.expected_bytes as f64;
                    pulls.push(pull);
                }
            }
            let parts = pulls.iter().map(|pull| pull.part).collect();
            let (exchange, replies) = (self.clone(), self.client.pull_streamed(pulls));
            world.spawn(async move {
                exchange.keep_late_answers(parts, replies, |error| exchange.note_pull(error)).await;
            });
        }
    }

    /// Only for pulls that no step waits for.
    pub fn note_pull(&self, error: Option<&CallError>) {
        self.congestion.lock().note_pull(self.client.world().now(), error == Some(&CallError::Timeout));
    }

    pub fn is_congested(&self) -> bool {
        self.congestion.lock().is_congested(self.client.world().now())
    }

    fn pull_of(&self, part: PartId, now: Instant) -> ShardPull {
        let (shard, mut copy) = (&self.shards[&part], self.shards[&part].copy.lock());
        copy.asked = now;
        // A delta is for all the time since the last, however many pulls have found nothing new meanwhile.
        let since = |time| now.saturating_duration_since(time);
        let time = since(copy.changed).min(since(copy.updated) + VERSION_TIME_MAX);
        let deltas = delta_bytes_per_s() * shard.share * time.as_secs_f64();
        let expected_bytes =
            shard.whole_bytes().min(if is_sent_whole(shard.len) { usize::MAX } else { deltas as usize });
        ShardPull { part, held: Some(copy.held.clone()), expected_bytes }
    }

    /// Waits for most of the pulls, and gives `pass` the stage's weights. Where a pull has not
    /// returned, those are the last that we had.
    pub async fn load(
        self: &Arc<Self>,
        pulls: PendingPulls,
        pass: &mut Pass,
        usual_round: Option<Duration>,
    ) -> ShardTickets {
        let (PendingPulls { stage, parts, mut replies, began }, world) = (pulls, self.client.world());
        // A later stage's stragglers have had a whole round already.
        let enough = if stage == 0 || usual_round.is_none() { 1.0 } else { round::ROUND_QUORUM };
        let results = round::gather(
            world,
            &mut replies,
            &vec![1; parts.len()],
            began,
            usual_round,
            Duration::ZERO,
            enough,
        )
        .await
        .results;
        let mut results: BTreeMap<_, _> = parts.iter().copied().zip(results).collect();

        let mut tickets = ShardTickets::new();
        for (place, &part) in self.stages[stage].iter().enumerate() {
            let mut copy = self.shards[&part].copy.lock();
            let mut result = results.remove(&part).flatten();
            result.take_if(|result| result.as_ref().is_ok_and(|answer| self.doubts(part, &mut copy, answer)));
            let (weights, ticket) = match result {
                Some(Ok(answer)) => {
                    if place == answer.ticket.number as usize % self.stages[stage].len() {
                        let drift = answer.output.distance_from(&copy.held.weights);
                        world.meter().observe("trunk_drift_percent", 100.0 * f64::from(drift));
                    }
                    let (weights, ticket) = copy.take_answer(answer, world.now());
                    (weights, Some(ticket))
                }
                failure => {
                    copy.needs_whole |= matches!(failure, Some(Err(CallError::Rationed)));
                    copy.note_missed(world.now());
                    copy.fall_back()
                }
            };
            // Every copy was checked as it came, so neither of these can fail.
            if pass
                .load_shard(part, weights.clone())
                .and(self.template.lock().load_shard(part, weights))
                .is_ok()
            {
                tickets.extend(ticket.map(|ticket| (part, ticket)));
            }
        }
        let exchange = self.clone();
        world.spawn(async move { exchange.keep_late_answers(parts, replies, |_| ()).await });
        tickets
    }

    /// Whether the answer is too unlike our copy, or what others have, to be trained on. An owner that sends some trainers false weights makes
    /// their gradients false, and has them accused. If it is not, the owner's signature is kept for the copy.
    fn doubts(&self, part: PartId, copy: &mut ShardCopy, answer: &Answer<Quantized>) -> bool {
        let is_doubted = self.is_unlike_the_rest(part, copy, answer);
        if !is_doubted && copy.confirmed() <= Some(answer.version) {
            copy.served = self.client.served(part, answer.version, answer.weights);
        }
        is_doubted
    }

    fn is_unlike_the_rest(&self, part: PartId, copy: &mut ShardCopy, answer: &Answer<Quantized>) -> bool {
        if self.saves.is_none() {
            return false;
        }
        if copy.lacks_reference(answer) {
            return true;
        }
        let is_doubted = copy.doubts(answer, self.draw(), self.client.world().now());
        if is_doubted {
            self.client.world().meter().count("shard_answers_doubted", "", 1);
            self.jumped.lock().insert(part);
        }
        is_doubted
    }

    fn draw(&self) -> usize {
        self.client.world().rng().random::<u32>() as usize
    }

    pub fn take_jumped(&self) -> Option<PartId> {
        self.jumped.lock().pop_first()
    }

    /// The shards whose owners have long answered none of our pulls. If all have timed out, it is our own link.
    pub fn unanswered(&self) -> Vec<PartId> {
        let now = self.client.world().now();
        let shards = self.shards.iter().filter(|(_, shard)| shard.copy.lock().is_unanswered(now));
        let parts: Vec<PartId> = shards.map(|(&part, _)| part).collect();
        let has_own_trouble = self.is_congested() && parts.len() == self.shards.len();
        // While a run gathers its members, no shard has an owner.
        let has_begun = self.fetched() > 0 || parts.iter().any(|&part| self.client.epoch(part).is_some());
        if has_own_trouble || !has_begun { Vec::new() } else { parts }
    }

    async fn keep_late_answers(
        &self,
        parts: Vec<PartId>,
        mut replies: Replies<Answer<Quantized>>,
        note: impl Fn(Option<&CallError>),
    ) {
        while let Some(arrival) = replies.next().await {
            for (position, result) in arrival {
                note(result.as_ref().err());
                let mut copy = self.shards[&parts[position]].copy.lock();
                match result {
                    Ok(answer) if self.doubts(parts[position], &mut copy, &answer) => {}
                    Ok(answer) => copy.take_late_answer(answer, self.client.world().now()),
                    Err(error) => copy.needs_whole |= error == CallError::Rationed,
                }
            }
        }
    }

    /// Sends a stage's gradients, which sum over `tokens`. The step doesn't wait for it.
    pub fn push(
        self: &Arc<Self>,
        hardware: Hardware,
        gradients: Vec<(PartId, LazyGradient)>,
        tickets: ShardTickets,
        tokens: usize,
    ) {
        let (exchange, compressor) = (self.clone(), self.clone());
        let compress = move || compressor.compress(gradients, tickets, tokens);
        self.client.world().spawn(async move {
            let push =
                async { exchange.deliver(hardware.compute(exchange.client.world(), compress).await).await };
            hardware.until_failure(push).await;
        });
    }

    fn compress(
        &self,
        gradients: Vec<(PartId, LazyGradient)>,
        mut tickets: ShardTickets,
        tokens: usize,
    ) -> Vec<Gradient> {
        let mut compressed = self.compress_on_device(&gradients, &tickets, tokens);
        let compress = |(part, gradient): (PartId, LazyGradient)| {
            let (ticket, shard) = (tickets.remove(&part)?, &self.shards[&part]);
            let on_processor = || {
                let (gradient, bytes) = (gradient.values(), self.push_bytes(part, tokens));
                let (gradient, tokens) = self.fault_hook.shard_gradient(gradient, tokens);
                let mut feedback = shard.feedback.lock();
                feedback.keep_for(shard.residual_life.lock().age_max(ticket.version));
                feedback.compress(gradient, ticket.version, tokens as u32, bytes)
            };
            let payload = Payload::Shard(compressed.remove(&part).unwrap_or_else(on_processor)?);
            Some(Gradient { ticket, payload: self.fault_hook.payload(payload, shard.len, shard.len) })
        };
        gradients.into_iter().filter_map(compress).collect()
    }

    async fn deliver(&self, mut pushes: Vec<Gradient>) {
        pushes.iter().filter_map(residual::event).for_each(|event| self.client.world().record(event));
        for _ in 0..PUSH_ATTEMPTS {
            let mut results = self
                .instalments
                .send(&self.client, pushes.clone(), round::describe_gradient, Client::backward_quantized)
                .all()
                .await
                .into_iter();
            pushes.retain(|push| {
                let result = results.next();
                let staleness = match &result {
                    Some(Ok(ack)) => Some(ack.staleness),
                    Some(Err(CallError::Stale)) => Some(u8::MAX),
                    _ => None,
                };
                if let Some(staleness) = staleness {
                    self.shards[&push.ticket.part].residual_life.lock().note_push(staleness);
                }
                matches!(
                    result,
                    Some(Err(CallError::Busy
                        | CallError::Congested
                        | CallError::Starved
                        | CallError::Timeout))
                ) && self.client.round_trip(push.ticket.part).is_some()
            });
            if pushes.is_empty() {
                return;
            }
            self.client.world().sleep(PUSH_RETRY_PAUSE).await;
        }
    }
}
