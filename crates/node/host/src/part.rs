//! One part, for one epoch.

mod cadence;
mod expert;
mod shard;
mod step_apart;
mod taken_pushes;

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_custody::PartState;
use hivemesh_ids::{CallId, Fingerprint, PartId, PeerId, Version};
use hivemesh_model::{SizeMark, StepTiming, TrainablePart};
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::calls::{Accepted, Refusal};
use hivemesh_trust::OwnershipCertificate;
use hivemesh_world::history::Event;
use hivemesh_world::{Reservation, World};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedMutexGuard};

use self::cadence::Cadence;
pub use self::expert::{BackwardVisit, ForwardResult, ForwardVisit, QueuedBackward, QueuedForward, Taken};
use self::shard::Latest;
pub use self::shard::PushOrigin;
use self::taken_pushes::TakenPushes;
use crate::admission::USAGE_HALF_LIFE;
use crate::batcher::Batcher;
use crate::delta_log::DeltaLog;
use crate::earlier_weights::EarlierWeights;
use crate::programs::ProposedStart;
use crate::staleness::RecentStaleness;
use crate::turnaround::Turnaround;
use crate::waypoints::Waypoints;

/// Gradients beyond this many in one step are refused: two from each of the callers that we plan for.
const PENDING_GRADIENTS_MAX: usize = 8192;
const STEP_INTERVAL_MIN: Duration = Duration::from_millis(50);
/// An expert that nobody chooses steps this often all the same, so that its bias can rise.
const IDLE_STEP_INTERVAL: Duration = Duration::from_secs(3);
/// A count of fewer rows is made up to this with rows at an even load. The bias follows the load's logarithm, and if most
/// counts are zero that is negative on average at any load, so that all of a layer's biases would rise to their limit.
const FAIR_ROWS_MIN: f32 = 4.0;

pub struct Part {
    pub id: PartId,
    /// How many weights it has.
    pub len: usize,
    /// Held across arithmetic, perhaps on another thread. The version moves only under it.
    state: Arc<tokio::sync::Mutex<TrainingState>>,
    /// Held through an optimizer step, which may let go of `state` while it computes.
    pub stepping: tokio::sync::Mutex<()>,
    /// Never held for long, so the network's thread may read it.
    pub summary: Mutex<PartSummary>,
    /// Raised when there is something for the next step to do.
    pub work: Notify,
    pub forwards: Batcher<QueuedForward, ForwardResult>,
    pub backwards: Batcher<QueuedBackward, Accepted>,
    pub waypoints: Mutex<Waypoints>,
    /// For a shard that is too large to send whole at every pull. Saves read it without waiting for `state`.
    pub log: Option<Arc<Mutex<DeltaLog>>>,
    /// What a shard's followers are sent, and what wakes those that are waiting.
    latest: Arc<Mutex<Latest>>,
    pub published: Notify,
    _memory: Reservation,
}

pub struct PartSummary {
    pub version: Version,
    pub bias: f32,
    pub rows_learned: f64,
    /// The last rollback that it has been through.
    pub rollback: u64,
    pub certificate: Option<OwnershipCertificate>,
    pub lease: Option<Instant>,
    /// It has been handed over, and answers forward calls without a lease until its heir does.
    pub draining: bool,
    /// Frozen or evicted, so it learns no more. Nothing reopens a part: a new epoch is a new `Part`.
    pub closed: bool,
    /// It takes no gradients until its earlier owners have been told of it.
    pub is_succeeding: bool,
    /// Its heir has shown a certificate.
    pub silent_until: Option<Instant>,
    pub answered: bool,
    /// Trainers' rows since the last step, and what an even gate would have sent.
    pub rows: f32,
    pub fair_rows: f32,
    /// When the first of those fair rows were counted.
    pub counting_since: Instant,
    /// Bytes of answers, decaying with [`USAGE_HALF_LIFE`].
    pub recent_bytes: f64,
}

pub struct TrainingState {
    trainable: TrainablePart,
    pub version: Version,
    pub weights: Fingerprint,
    log: Option<Arc<Mutex<DeltaLog>>>,
    latest: Arc<Mutex<Latest>>,
    pub taken_pushes: TakenPushes,
    /// What a shard's deltas may take, in bytes a second.
    delta_rate: Option<f64>,
    /// The gradients that the next version will list.
    pending: Vec<(CallId, Version)>,
    /// For each of those that the optimizer has yet to apply, how many of its steps late it came.
    unapplied: Vec<u64>,
    pending_visits: u64,
    /// A step is under way, and a gradient that comes now is for the version after its.
    is_stepping: bool,
    turnaround: Turnaround,
    recent_staleness: RecentStaleness,
    cadence: Cadence,
    size_mark: Option<SizeMark>,
    earlier_weights: EarlierWeights,
    pub proposed_start: Option<ProposedStart>,
}

/// What the organiser has set for the whole run.
#[derive(Clone, Copy)]
pub struct RateSettings {
    pub planned: Option<Duration>,
    pub rate_scale: f32,
}

impl Part {
    pub fn new(
        id: PartId,
        trainable: TrainablePart,
        log: Option<DeltaLog>,
        version: Version,
        weights: Fingerprint,
        now: Instant,
        memory: Reservation,
    ) -> Self {
        let len = trainable.full_len();
        let summary = PartSummary {
            version,
            bias: trainable.bias(),
            rows_learned: trainable.rows_learned(),
            rollback: 0,
            certificate: None,
            lease: None,
            draining: false,
            closed: false,
            is_succeeding: false,
            silent_until: None,
            answered: false,
            rows: 0.0,
            fair_rows: 0.0,
            counting_since: now,
            recent_bytes: 0.0,
        };
        let log = log.map(|log| Arc::new(Mutex::new(log)));
        let latest = Arc::<Mutex<Latest>>::default();
        let state = TrainingState {
            size_mark: SizeMark::of(&trainable),
            cadence: Cadence::new(!trainable.is_low_rank(), now),
            trainable,
            version,
            weights,
            log: log.clone(),
            latest: latest.clone(),
            taken_pushes: TakenPushes::default(),
            delta_rate: None,
            pending: Vec::new(),
            unapplied: Vec::new(),
            pending_visits: 0,
            is_stepping: false,
            turnaround: Turnaround::default(),
            recent_staleness: RecentStaleness::default(),
            earlier_weights: EarlierWeights::default(),
            proposed_start: None,
        };
        Self {
            id,
            len,
            state: Arc::new(state.into()),
            stepping: Default::default(),
            summary: Mutex::new(summary),
            work: Notify::new(),
            forwards: Batcher::default(),
            backwards: Batcher::default(),
            waypoints: Mutex::default(),
            log,
            latest,
            published: Notify::new(),
            _memory: memory,
        }
    }

    pub async fn lock(&self) -> OwnedMutexGuard<TrainingState> {
        self.state.clone().lock_owned().await
    }

    pub fn is_serving(&self, now: Instant) -> bool {
        self.is_leased(now) && !self.summary.lock().closed
    }

    /// Whether it may answer forward calls. A frozen part may, since its heir starts from the same weights.
    pub fn is_leased(&self, now: Instant) -> bool {
        let summary = self.summary.lock();
        summary
            .lease
            .is_some_and(|until| summary.draining || (now < until && summary.silent_until < Some(now)))
    }

    /// The recent rate of its answers.
    pub fn bytes_per_s(&self) -> f64 {
        self.summary.lock().recent_bytes * std::f64::consts::LN_2 / USAGE_HALF_LIFE.as_secs_f64()
    }

    /// The optimizer step: updates the routing bias, applies the accumulated gradients, and makes the next version if
    /// one is due. One always is if the part has been closed.
    pub fn step(&self, state: &mut TrainingState, world: &World, rates: RateSettings) {
        let (has_gradients, timing) = (state.has_unapplied(), self.begin_step(state, world, rates));
        if state.trainable.is_expert() {
            state.earlier_weights.leave(state.version, state.trainable.quantized(), world.memory());
        }
        state.trainable.step_master(timing);
        self.end_step(state, world, has_gradients);
    }

    fn begin_step(&self, state: &mut TrainingState, world: &World, rates: RateSettings) -> StepTiming {
        let elapsed = world.since(state.cadence.stepped_at);
        let (rows, fair_rows, counting_since) = {
            let mut summary = self.summary.lock();
            // Steps overlap, so one message may bring the fair rows for the next one's rows too. Those then wait.
            let rows = if summary.fair_rows > 0.0 { std::mem::take(&mut summary.rows) } else { 0.0 };
            (rows, std::mem::take(&mut summary.fair_rows), summary.counting_since)
        };
        if fair_rows > 0.0 {
            // The first message after a pause says nothing of the load during it.
            let covered = elapsed.min(world.since(counting_since) + IDLE_STEP_INTERVAL);
            let padding = (FAIR_ROWS_MIN - fair_rows).max(0.0);
            state.trainable.balance((rows + padding) / (fair_rows + padding), covered);
        }

        let behind = std::mem::take(&mut state.unapplied);
        let staleness = behind.iter().sum::<u64>() as f32 / behind.len().max(1) as f32;
        StepTiming { elapsed, planned: rates.planned, rate_scale: rates.rate_scale, staleness }
    }

    fn end_step(&self, state: &mut TrainingState, world: &World, had_gradients: bool) {
        let is_due = state.cadence.is_version_due(state.step_interval(), &state.turnaround, world.now());
        if is_due || self.summary.lock().closed {
            self.publish(state, world);
        } else {
            // It is published in time even if no more gradients come.
            self.work.notify_one();
        }
        // A shard without new gradients has only published.
        if had_gradients || state.trainable.is_expert() {
            state.cadence.note_step(world.now());
        }
        state.turnaround.note_step(world.now());
    }

    /// Makes the next version, of all the steps since the last.
    fn publish(&self, state: &mut TrainingState, world: &World) {
        let (parent, gradients) = (state.version, std::mem::take(&mut state.pending));
        if !state.trainable.is_expert()
            && let Some(start) = state.proposed_start.take()
        {
            state.trainable.set_start_mark(start.mark.0);
        }
        state.budget_delta(world.now());
        state.trainable.publish();
        state.version = parent.next();
        state.weights = state.trainable.fingerprint();
        let interval = world.since(std::mem::replace(&mut state.cadence.published_at, world.now()));

        if state.size_mark.as_mut().is_some_and(|mark| mark.has_doubled(&state.trainable)) {
            let checkpoint = state.checkpoint();
            self.waypoints.lock().keep(checkpoint, world.memory());
        }

        let visits = std::mem::take(&mut state.pending_visits);
        let (part, version, weights) = (self.id, state.version, state.weights);
        world.record(Event::Step { part, parent, version, weights, gradients: &gradients, visits });
        world.meter().count("visits_hosted", "", visits);

        if !state.trainable.is_expert() {
            state.note_published(interval, world);
        }

        let mut summary = self.summary.lock();
        summary.version = version;
        summary.bias = state.trainable.bias();
        summary.rows_learned = state.trainable.rows_learned();
        drop(summary);
        self.published.notify_waiters();
    }
}

impl TrainingState {
    /// How far the part has moved since `forward`, if a gradient from there may still be applied.
    pub fn staleness(&self, forward: Version) -> Result<u64, Refusal> {
        if !self.version.same_epoch(forward) {
            return Err(Refusal::Moved);
        }
        match self.version.step.checked_sub(forward.step) {
            None => Err(Refusal::Invalid),
            Some(staleness) if staleness + u64::from(self.is_stepping) > STALENESS_MAX => Err(Refusal::Stale),
            Some(staleness) => Ok(staleness),
        }
    }

    pub fn is_reversing(&self, member: PeerId) -> bool {
        self.trainable.is_reversing(member) && !self.recent_staleness.is_far_behind(member)
    }

    /// Whether it has taken gradients that no version has yet.
    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Whether the optimizer has yet to apply some of those.
    pub fn has_unapplied(&self) -> bool {
        !self.unapplied.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.unapplied.len() >= PENDING_GRADIENTS_MAX
    }

    /// Steps are paced by the turnaround, since stepping faster would only make everyone's gradients staler.
    fn step_interval(&self) -> Duration {
        self.trainable.step_interval(self.turnaround.get()).max(STEP_INTERVAL_MIN)
    }

    fn version_interval(&self) -> Duration {
        self.cadence.version_interval(self.step_interval(), &self.turnaround)
    }

    pub fn step_due(&self) -> Instant {
        let Cadence { stepped_at, published_at, .. } = self.cadence;
        match (self.has_unapplied(), self.has_pending()) {
            (true, _) => stepped_at + self.step_interval(),
            (false, true) => published_at + self.version_interval(),
            (false, false) => stepped_at + self.step_interval().max(IDLE_STEP_INTERVAL),
        }
    }

    pub fn checkpoint(&self) -> PartState {
        PartState { version: self.version, weights: self.weights, bytes: self.trainable.checkpoint().into() }
    }
}
