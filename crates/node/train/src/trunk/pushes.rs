//! Sending a step's gradients to the shards' owners.
//!
//! Compressing a large shard's gradient, and expanding it again, cost the same however many tokens it sums over. So a
//! trainer whose steps follow each other closely adds some of them to its residual, and pushes once or twice in a turnaround
//! (`journal/pushes-without-pulls.md`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{CallError, Client, Payload};
use hivemesh_ids::{CallId, PartId, Version};
use hivemesh_model::LazyGradient;
use hivemesh_protocol::push::ShardPush;

use super::push_size::PushSize;
use super::{TrunkExchange, residual};
use crate::accelerator::Hardware;

/// An owner takes each number once, so a push is safe to send again.
const PUSH_ATTEMPTS: usize = 3;
const PUSH_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// For each step, or each push.
const EMA_RATE: f32 = 0.25;

/// What a stage of one step was computed from, which its pushes must name.
pub struct ShardTickets {
    pub(super) stage: usize,
    pub(super) loaded: Instant,
    /// For each shard whose weights its owner has vouched for.
    pub(super) bases: BTreeMap<PartId, Basis>,
}

#[derive(Clone, Copy)]
pub(super) struct Basis {
    /// The forward call that showed the weights.
    pub id: CallId,
    pub version: Version,
    /// When that was last known to be the newest.
    pub as_of: Instant,
}

/// When one stage's large shards are pushed. No clock and no I/O.
#[derive(Default)]
pub(super) struct PushTimes {
    last: Option<Instant>,
    /// An EMA of the time between two pushes.
    interval: Option<Duration>,
    /// Those of the steps since the last.
    held_tokens: usize,
}

impl PushTimes {
    /// The tokens that a push sums over, or `None` if this step's are held since the last push is under `gap` old.
    fn take(&mut self, tokens: usize, gap: Duration, now: Instant) -> Option<usize> {
        self.held_tokens += tokens;
        let since = self.last.map(|last| now.saturating_duration_since(last));
        if since.is_some_and(|since| since < gap) {
            return None;
        }
        (self.last, self.interval) = (Some(now), since.map(|since| averaged(self.interval, since)));
        Some(std::mem::take(&mut self.held_tokens))
    }
}

/// A pause says nothing of the times after it, so no sample counts for more than four times the mean.
fn averaged(mean: Option<Duration>, sample: Duration) -> Duration {
    let add = |mean: Duration| mean.mul_f32(1.0 - EMA_RATE) + sample.min(4 * mean).mul_f32(EMA_RATE);
    mean.filter(|mean| !mean.is_zero()).map_or(sample, add)
}

impl TrunkExchange {
    /// From loading the first stage to pushing it.
    pub(super) fn step_time(&self) -> Option<Duration> {
        *self.step_time.lock()
    }

    /// Sends a stage's gradients, which sum over `tokens`, or holds them for a later push. The step doesn't wait for it.
    pub fn push(
        self: &Arc<Self>,
        hardware: Hardware,
        gradients: Vec<(PartId, LazyGradient)>,
        ShardTickets { stage, loaded, bases }: ShardTickets,
        tokens: usize,
    ) {
        let world = self.client.world();
        if stage == 0 {
            *self.step_time.lock() = Some(averaged(self.step_time(), world.since(loaded)));
        }
        let gap = self.step_time().unwrap_or_default() / 2;
        let times = &mut *self.push_times[stage].lock();
        let size =
            PushSize { tokens, summed: times.take(tokens, gap, world.now()), interval: times.interval };

        let (exchange, compressor) = (self.clone(), self.clone());
        let compress = move || compressor.timed("pushes", || compressor.compress(gradients, &bases, size));
        world.spawn(async move {
            let push =
                async { exchange.deliver(hardware.compute(exchange.client.world(), compress).await).await };
            hardware.until_failure(push).await;
        });
    }

    fn compress(
        &self,
        gradients: Vec<(PartId, LazyGradient)>,
        bases: &BTreeMap<PartId, Basis>,
        size: PushSize,
    ) -> Vec<(ShardPush, Instant)> {
        let mut compressed = self.compress_on_device(&gradients, bases, size);
        let compress = |(part, gradient): (PartId, LazyGradient)| {
            let (&Basis { id, version, as_of }, shard) = (bases.get(&part)?, &self.shards[&part]);
            let on_processor = || {
                let mut feedback = shard.feedback.lock();
                feedback.keep_for(shard.residual_life.lock().age_max(version));
                let Some((tokens, bytes)) = self.push_size(part, size) else {
                    feedback.hold(&gradient, shard.len, version);
                    return None;
                };
                let (gradient, tokens) = self.fault_hook.shard_gradient(gradient.values(), tokens);
                feedback.compress(gradient, version, tokens as u32, bytes)
            };
            let payload = Payload::Shard(compressed.remove(&part).unwrap_or_else(on_processor)?);
            let Payload::Shard(gradient) = self.fault_hook.payload(payload, shard.len, shard.len) else {
                return None;
            };
            Some((ShardPush { part, number: id.number, version, age_ms: 0, gradient }, as_of))
        };
        gradients.into_iter().filter_map(compress).collect()
    }

    async fn deliver(&self, mut pushes: Vec<(ShardPush, Instant)>) {
        let (client, world) = (&self.client, self.client.world());
        let events = pushes.iter().filter_map(|(push, _)| residual::event(client.id(), push));
        events.for_each(|event| world.record(event));
        let describe = |(push, _): &(ShardPush, Instant)| (push.part, push.gradient.wire_bytes());
        for _ in 0..PUSH_ATTEMPTS {
            if pushes.is_empty() {
                return;
            }
            let results = self.instalments.send(client, pushes.clone(), describe, Client::push).all().await;
            let mut results = results.into_iter();
            pushes.retain(|(push, _)| {
                let result = results.next().unwrap_or(Err(CallError::Timeout));
                self.note_result(push, &result);
                use CallError::{Busy, Congested, Starved, Timeout};
                matches!(result, Err(Busy | Congested | Starved | Timeout))
                    && client.round_trip(push.part).is_some()
            });
            world.sleep(PUSH_RETRY_PAUSE).await;
        }
    }

    /// An owner's answer also shows which version it has reached, whatever a relay says.
    fn note_result(&self, ShardPush { part, version, .. }: &ShardPush, result: &Result<u8, CallError>) {
        let staleness = match result {
            Ok(staleness) => *staleness,
            Err(CallError::Stale) => u8::MAX,
            Err(_) => return,
        };
        let shard = &self.shards[part];
        shard.residual_life.lock().note_push(staleness);
        let steps = u64::from(staleness).min(hivemesh_protocol::STALENESS_MAX + 1);
        let reached = Version { step: version.step.saturating_add(steps), ..*version };
        shard.copy.lock().note_owner_reached(reached, shard.lag_allowed(), self.client.world().now());
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn steps_that_follow_closely_share_a_push_and_no_token_is_left_out() {
    let pushes_of_steps_every = |seconds: u64| {
        let (mut times, began) = (PushTimes::default(), Instant::now());
        let step =
            |step| times.take(100, Duration::from_millis(5500), began + Duration::from_secs(step * seconds));
        Vec::from_iter((0..5).map(step))
    };
    assert_eq!(pushes_of_steps_every(4), [Some(100), None, Some(200), None, Some(200)]);
    assert_eq!(pushes_of_steps_every(6), [Some(100); 5]);
}
