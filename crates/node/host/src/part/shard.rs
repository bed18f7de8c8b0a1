//! What only a shard does: it is pulled, takes pushes, and publishes deltas.

use std::time::{Duration, Instant};

use hivemesh_ids::{Fingerprint, PeerId};
use hivemesh_model::{ShardDelta, ShardGradient};
use hivemesh_protocol::STALENESS_MAX;
use hivemesh_protocol::calls::{OutputBody, Refusal};
use hivemesh_protocol::programs::StartMark;
use hivemesh_world::World;

use super::{Part, TrainingState};
use crate::tickets::TicketRecord;

impl Part {
    /// The size of the deltas since `held`, if there are any.
    pub fn delta_bytes(&self, held: Fingerprint) -> Option<usize> {
        Some(self.log.as_ref()?.lock().since(held)?.map(ShardDelta::wire_bytes).sum())
    }
}

impl TrainingState {
    /// Sets the rate of a shard's deltas, from the number of members who train on it, and has them lead.
    pub fn limit_deltas(&mut self, rate_for: impl FnOnce(usize) -> Option<f64>) {
        rate_for(self.turnaround.members()).into_iter().for_each(|rate| self.trainable.limit_deltas(rate));
        self.trainable.aim_ahead();
    }

    /// Keeps the delta to the version that has just been published, `interval` after the last.
    pub(super) fn log_delta(&mut self, interval: Duration, world: &World) {
        let Some(log) = &self.log else { return };
        world.meter().observe("shard_version_s", interval.as_secs_f64());
        let delta = self.trainable.take_delta();
        world.meter().count("delta_bytes", "steps_of_shards", delta.wire_bytes() as u64);
        log.lock().push(delta, self.weights);
        world.meter().observe("trunk_lag_percent", 100.0 * f64::from(self.trainable.lag()));
    }

    /// What a caller that has `held` lacks of the weights.
    pub fn pull(&mut self, held: Option<Fingerprint>, now: Instant) -> Result<OutputBody, Refusal> {
        if let (Some(held), Some(log)) = (held, &self.log) {
            let mut log = log.lock();
            if let Some(deltas) = log.since(held) {
                return Ok(OutputBody::Deltas(deltas.cloned().collect()));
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
        ticket: &TicketRecord,
        push: &ShardGradient,
        staleness: u64,
        now: Instant,
    ) -> Result<(), Refusal> {
        let values = push.decompress(self.trainable.quantized().width()).map_err(|_| Refusal::Invalid)?;
        self.trainable.add_gradient_from(ticket.member, &values, push.tokens);
        let steps_late = self.cadence.steps_since(ticket.issued, staleness);
        if push.tokens > 0 {
            self.turnaround.note_gradient(ticket.member, now.saturating_duration_since(ticket.issued), now);
            self.recent_staleness.note(ticket.member, steps_late);
        }
        self.pending.push((ticket.call, ticket.version));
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
