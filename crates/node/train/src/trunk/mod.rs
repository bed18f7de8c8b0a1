//! The trunk's exchange: this trainer's copy of every shard, and its pushes (`docs/internals/trunk.md`).
//!
//! A large trunk is followed all the time (`follow.rs`), and each stage of a step takes the copies as they are. Otherwise a
//! stage pulls its shards while the one before runs. It pushes their gradients as soon as it has them (`pushes.rs`). So the
//! head, which is used last and finished first, has a turnaround of one round however deep the model is.

pub mod catch_up;
mod congestion;
mod copies;
mod follow;
mod on_device;
mod push_size;
mod pushes;
mod reference;
mod relay;
mod repair;
mod residual;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hivemesh_client::{Answer, CallError, Client, Replies, ShardPull};
use hivemesh_ids::PartId;
use hivemesh_model::{Batch, Bits, ErrorFeedback, Pass, Quantized, Trunk};
use hivemesh_protocol::feed::VERSIONS_SKIPPED_MAX;
use hivemesh_protocol::trunk::{delta_bytes_per_s, is_sent_whole};
use parking_lot::Mutex;
use rand::Rng as _;

use self::congestion::Congestion;
use self::copies::{Published, ShardCopy};
pub use self::pushes::ShardTickets;
use self::pushes::{Basis, PushTimes};
use self::relay::Followers;
use self::residual::ResidualLife;
use crate::fault_hook::FaultHook;
use crate::memory::TrainerMemory;
use crate::rollbacks::RollbackWatch;
use crate::round;
use crate::{Instalments, SavedParts};

/// An owner publishes about once a turnaround, which is seldom longer than this.
const VERSION_TIME_MAX: Duration = Duration::from_secs(20);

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
    is_following: AtomicBool,
    followers: Mutex<Followers>,
    /// An EMA.
    step_time: Mutex<Option<Duration>>,
    /// For each stage.
    push_times: Vec<Mutex<PushTimes>>,
}

struct ShardState {
    pub len: usize,
    /// Of the trunk's bytes.
    share: f64,
    is_low_rank: bool,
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

impl ShardState {
    pub fn whole_bytes(&self) -> usize {
        Quantized::bytes_for(1, self.len, Bits::Eight)
    }

    /// How many versions a followed copy may stay behind.
    fn lag_allowed(&self) -> u64 {
        if is_sent_whole(self.len) { VERSIONS_SKIPPED_MAX } else { 0 }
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
                        is_low_rank: spec.is_low_rank(part),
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
        let (shards, stages, trunk): (_, Vec<_>, _) = client.world().compute(build).await;
        let congestion = Congestion::new(now).into();
        Self {
            rollbacks: RollbackWatch::starting(client.rollback().0, now).into(),
            client,
            shards,
            memory,
            congestion,
            push_times: Vec::from_iter(stages.iter().map(|_| Mutex::default())),
            stages,
            template: Mutex::new(trunk),
            instalments,
            pulls: Arc::default(),
            fault_hook,
            saves,
            jumped: Mutex::default(),
            is_following: false.into(),
            followers: Mutex::default(),
            step_time: Mutex::default(),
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

    fn is_following(&self) -> bool {
        self.is_following.load(Ordering::Relaxed)
    }

    /// A few copies that are behind are left to their repair. During a rollback only an owner's own answer shows which
    /// side a copy is from.
    fn is_followed(&self, stage: usize, now: Instant) -> bool {
        let parts = &self.stages[stage];
        let is_kept_up = |part: &&PartId| self.shards[part].copy.lock().reason_to_pull(now).is_none();
        self.is_following()
            && 2 * parts.iter().filter(is_kept_up).count() > parts.len()
            && self.side().is_some()
    }

    /// Asks for a stage's shards unless they are followed, except those whose owners are not answering or that are being
    /// fetched whole.
    pub fn pull(&self, stage: usize) -> PendingPulls {
        let began = self.client.world().now();
        let mut parts = if self.is_followed(stage, began) { Vec::new() } else { self.stages[stage].clone() };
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

    /// Only for pulls and followers' requests that no step waits for.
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
        let time = since(copy.changed).min(since(copy.heard) + VERSION_TIME_MAX);
        let deltas = delta_bytes_per_s() * shard.share * time.as_secs_f64();
        let expected_bytes =
            shard.whole_bytes().min(if is_sent_whole(shard.len) { usize::MAX } else { deltas as usize });
        ShardPull { part, held: Some(copy.held.clone()), expected_bytes }
    }

    /// Waits for most of the pulls, and gives `pass` the stage's weights. Where no pull has
    /// returned, those are the copies that we have.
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

        let (now, mut bases) = (world.now(), BTreeMap::new());
        let (mut unread, mut times) = (Vec::new(), Vec::new());
        for (place, &part) in self.stages[stage].iter().enumerate() {
            let mut copy = self.shards[&part].copy.lock();
            let (was_pulled, result) = (results.contains_key(&part), results.remove(&part).flatten());
            copy.needs_whole |= matches!(result, Some(Err(CallError::Rationed)));
            let answer =
                result.and_then(Result::ok).map(|answer| (answer.ticket.id, Published::from(answer)));
            let weights = match answer.filter(|(_, answer)| !self.doubts(part, &mut copy, answer)) {
                Some((id, answer)) => {
                    if place == id.number as usize % self.stages[stage].len() {
                        let drift = answer.output.distance_from(&copy.held.weights);
                        world.meter().observe("trunk_drift_percent", 100.0 * f64::from(drift));
                    }
                    bases.insert(part, Basis { id, version: answer.version, as_of: began });
                    let weights = answer.output.clone();
                    copy.take_answer(answer, began, now);
                    weights
                }
                None => {
                    let is_followed = self.is_following() && copy.is_current(now);
                    if was_pulled || !is_followed {
                        copy.note_missed(now);
                    }
                    let has_owner = self.client.round_trip(part).is_some();
                    if let Some(version) = copy.confirmed().filter(|_| has_owner && !copy.is_in_doubt) {
                        unread.push((part, version, copy.held.clone()));
                        let followed = now.checked_sub(self.follow_pause()).filter(|_| is_followed);
                        times.push(followed.unwrap_or(copy.heard));
                    }
                    copy.held.weights.clone()
                }
            };
            // Every copy was checked as it came, so neither of these can fail.
            if pass
                .load_shard(part, weights)
                .and(self.template.lock().load_shard(part, copy.held.weights.clone()))
                .is_err()
            {
                bases.remove(&part);
            }
        }
        for ((id, as_of), (part, version, _)) in
            self.client.read_copies(&unread).into_iter().zip(times).zip(unread)
        {
            bases.extend(id.map(|id| (part, Basis { id, version, as_of })));
        }
        let exchange = self.clone();
        world.spawn(async move { exchange.keep_late_answers(parts, replies, began, |_| ()).await });
        ShardTickets { stage, loaded: now, bases }
    }

    /// Whether the answer is too unlike our copy, or what others have, to be trained on. An owner that sends some trainers false weights makes
    /// their gradients false, and has them accused. If it is not, the owner's signature is kept for the copy.
    fn doubts(&self, part: PartId, copy: &mut ShardCopy, answer: &Published) -> bool {
        let is_doubted = self.is_unlike_the_rest(part, copy, answer);
        if !is_doubted && copy.confirmed() <= Some(answer.version) {
            copy.served = self.client.served(part, answer.version, answer.weights);
        }
        is_doubted
    }

    fn is_unlike_the_rest(&self, part: PartId, copy: &mut ShardCopy, answer: &Published) -> bool {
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

    /// Counts a job's processor time for the report.
    fn timed<T>(&self, label: &'static str, job: impl FnOnce() -> T) -> T {
        let (result, spent) = self.client.world().timed(0.0, job);
        self.client.world().meter().count("job_cpu_us", label, spent.as_micros() as u64);
        result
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
        asked: Instant,
        note: impl Fn(Option<&CallError>),
    ) {
        while let Some(arrival) = replies.next().await {
            for (position, result) in arrival {
                note(result.as_ref().err());
                let mut copy = self.shards[&parts[position]].copy.lock();
                match result.map(Published::from) {
                    Ok(answer) if self.doubts(parts[position], &mut copy, &answer) => {}
                    Ok(answer) => copy.take_answer(answer, asked, self.client.world().now()),
                    Err(error) => copy.needs_whole |= error == CallError::Rationed,
                }
            }
        }
    }
}
