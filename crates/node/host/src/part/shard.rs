//! What only a shard does: it is pulled, takes pushes, and publishes deltas.

use std::time::{Duration, Instant};

use hivemesh_ids::{CallId, Fingerprint, PeerId, Version};
use hivemesh_model::{ShardDelta, ShardGradient};
use hivemesh_net::Signature;
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::calls::{OutputBody, Refusal};
use hivemesh_protocol::feed::{Change, News, VERSIONS_SKIPPED_MAX};
use hivemesh_protocol::programs::StartMark;
use hivemesh_world::World;

use super::{Part, TrainingState};

/// For each version.
const RECIPIENTS_EMA_RATE: f32 = 0.25;

/// The most that one delta gets, in the usual intervals between versions.
const INTERVALS_PAID_MAX: u32 = 4;
/// A small shard travels whole, so followers skip its versions until this has passed, or [`VERSIONS_SKIPPED_MAX`] have.
const WHOLE_SENT_EVERY: Duration = Duration::from_secs(2);

/// A shard's latest change in this epoch.
#[derive(Default)]
pub(super) struct Latest {
    change: Option<Change>,
    /// The time that the versions since have covered.
    skipped: Duration,
    /// It is signed when it is first asked for.
    signature: Option<Signature>,
    /// By pulls and to followers, since the last version.
    deltas_sent: usize,
    /// An EMA of that, which is how many callers get each delta from this owner itself.
    recipients: f32,
}

impl Latest {
    fn skips(&mut self, version: Version, interval: Duration) -> bool {
        self.skipped += interval;
        let is_near = |sent: &Change| version.step - sent.version.step <= VERSIONS_SKIPPED_MAX;
        self.skipped < WHOLE_SENT_EVERY && self.change.as_ref().is_some_and(is_near)
    }
}

/// Who computed a push, and from what.
pub struct PushOrigin {
    pub member: PeerId,
    pub id: CallId,
    pub version: Version,
    /// When that was last known to be the newest.
    pub as_of: Instant,
}

impl Part {
    /// For a follower that has `held`.
    pub fn news_since(&self, held: Version, sign: impl FnOnce(&Change) -> Signature) -> News {
        let Latest { change, signature, deltas_sent, .. } = &mut *self.latest.lock();
        let current = change.as_ref().map_or_else(|| self.summary.lock().version, |change| change.version);
        News::since(held, current, change.as_ref(), |sent| {
            *deltas_sent += sent.deltas();
            *signature.get_or_insert_with(|| sign(sent))
        })
    }

    /// The size of the deltas since `held`, if there are any.
    pub fn delta_bytes(&self, held: Fingerprint) -> Option<usize> {
        Some(self.log.as_ref()?.lock().since(held)?.map(ShardDelta::wire_bytes).sum())
    }
}

impl TrainingState {
    /// Sets the rate of a shard's deltas, from the number of members that it sends them to, and has them lead.
    pub fn limit_deltas(&mut self, rate_for: impl FnOnce(usize) -> Option<f64>) {
        let recipients = self.turnaround.members().min(self.latest.lock().recipients as usize);
        self.delta_rate = rate_for(recipients);
        self.trainable.aim_ahead();
    }

    /// A delta has bytes for the time since the last, but not for a time in which nobody trained. Otherwise all shards
    /// would send a run's whole wait for its members at once, just as its first steps need the links.
    pub(super) fn budget_delta(&mut self, now: Instant) {
        let since = now.saturating_duration_since(self.cadence.published_at);
        let share = (self.version_interval() * INTERVALS_PAID_MAX).div_duration_f64(since).min(1.0);
        self.delta_rate.into_iter().for_each(|rate| self.trainable.limit_deltas(share * rate));
    }

    /// Keeps what leads to the version that has just been published, `interval` after the last.
    pub(super) fn note_published(&mut self, interval: Duration, world: &World) {
        self.taken_pushes.forget_stale(self.version);
        let body = match &self.log {
            None if self.latest.lock().skips(self.version, interval) => return,
            None => OutputBody::Whole(self.trainable.quantized().clone()),
            Some(log) => {
                world.meter().observe("shard_version_s", interval.as_secs_f64());
                let delta = self.trainable.take_delta();
                world.meter().count("delta_bytes", "steps_of_shards", delta.wire_bytes() as u64);
                log.lock().push(delta.clone(), self.weights);
                world.meter().observe("trunk_lag_percent", 100.0 * f64::from(self.trainable.lag()));
                OutputBody::Deltas(vec![delta])
            }
        };
        let Latest { change, skipped, signature, deltas_sent, recipients } = &mut *self.latest.lock();
        *change = Some(Change { version: self.version, weights: self.weights, body }.after(change.take()));
        (*skipped, *signature) = (Duration::ZERO, None);
        *recipients += RECIPIENTS_EMA_RATE * (std::mem::take(deltas_sent) as f32 - *recipients);
    }

    /// What a caller that has `held` lacks of the weights.
    pub fn pull(&mut self, held: Option<Fingerprint>, now: Instant) -> Result<OutputBody, Refusal> {
        if let (Some(held), Some(log)) = (held, &self.log) {
            let mut log = log.lock();
            if let Some(deltas) = log.since(held) {
                let deltas = Vec::from_iter(deltas.cloned());
                self.latest.lock().deltas_sent += deltas.len();
                return Ok(OutputBody::Deltas(deltas));
            }
            if !log.take_whole(held, now) {
                return Err(Refusal::Rationed);
            }
        }
        Ok(OutputBody::Whole(self.trainable.quantized().clone()))
    }

    /// Adds a push to the gradient of the next step.
    pub fn add_push(
        &mut self,
        &PushOrigin { member, id, version, as_of }: &PushOrigin,
        push: &ShardGradient,
        staleness: u64,
        now: Instant,
    ) -> Result<(), Refusal> {
        let values = push.decompress(self.trainable.quantized().width()).map_err(|_| Refusal::Invalid)?;
        self.trainable.add_gradient_from(member, &values, push.tokens);
        let steps_late = self.cadence.steps_since(as_of, staleness);
        if push.tokens > 0 {
            self.turnaround.note_gradient(member, now.saturating_duration_since(as_of), now);
            self.recent_staleness.note(member, steps_late);
        }
        self.pending.push((id, version));
        self.unapplied.push(steps_late);
        Ok(())
    }

    /// A push that is stale took at least this long. If most members' are, the part must step more slowly.
    pub fn note_stale_push(&mut self, member: PeerId, now: Instant) {
        self.turnaround.note_delay(member, self.version_interval() * STALENESS_MAX as u32, now);
    }

    pub fn settled_start(&self) -> Option<StartMark> {
        Some(StartMark(self.trainable.bias())).filter(|mark| mark.is_valid())
    }
}
