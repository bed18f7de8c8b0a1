//! A shard's recent deltas, and a token bucket that limits how often it is sent whole. No clock and no I/O.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_ids::Fingerprint;
use hivemesh_model::ShardDelta;
use hivemesh_protocol::calls::DELTAS_MAX;

/// Trainers whose copy this owner never made, as after a failover, get the whole shard only this often,
/// after a first few. The rest borrow it from those, so a failover costs the same in any size of swarm.
const WHOLE_EVERY: Duration = Duration::from_secs(2);
const WHOLE_BURST: u32 = 4;

pub struct DeltaLog {
    /// Oldest first, each with the hash of the weights that it applies to.
    deltas: VecDeque<(Fingerprint, ShardDelta)>,
    /// The hashes before those, whose deltas have been dropped.
    evicted: VecDeque<Fingerprint>,
    newest: Fingerprint,
    bytes: usize,
    /// The size of the whole shard. Older deltas would be no cheaper than that.
    bytes_max: usize,
    /// When the token bucket will be full again.
    bucket_full_at: Instant,
}

impl DeltaLog {
    pub fn new(weights: Fingerprint, whole_bytes: usize, now: Instant) -> Self {
        Self {
            deltas: VecDeque::new(),
            evicted: VecDeque::new(),
            newest: weights,
            bytes: 0,
            bytes_max: whole_bytes,
            bucket_full_at: now,
        }
    }

    pub fn push(&mut self, delta: ShardDelta, result: Fingerprint) {
        self.bytes += delta.wire_bytes();
        self.deltas.push_back((std::mem::replace(&mut self.newest, result), delta));
        while (self.bytes > self.bytes_max || self.deltas.len() > DELTAS_MAX)
            && let Some((base, oldest)) = self.deltas.pop_front()
        {
            self.bytes -= oldest.wire_bytes();
            self.evicted.push_back(base);
        }
        self.evicted.drain(..self.evicted.len().saturating_sub(DELTAS_MAX));
    }

    /// What leads from `held` to the newest weights, if the log goes back that far.
    pub fn since(&self, held: Fingerprint) -> Option<impl Iterator<Item = &ShardDelta>> {
        self.between(held, self.newest)
    }

    pub fn between(&self, from: Fingerprint, to: Fingerprint) -> Option<impl Iterator<Item = &ShardDelta>> {
        let place = |weights| match weights == self.newest {
            true => Some(self.deltas.len()),
            false => self.deltas.iter().rposition(|(base, _)| *base == weights),
        };
        let (first, end) = (place(from)?, place(to)?);
        (first <= end).then(|| self.deltas.range(first..end).map(|(_, delta)| delta))
    }

    /// Whether a caller that has `held` may be sent the whole shard. One that has merely fallen behind
    /// always may, since its deltas would have been larger. Any other takes a token from the bucket.
    pub fn take_whole(&mut self, held: Fingerprint, now: Instant) -> bool {
        if self.evicted.contains(&held) {
            return true;
        }
        let full = self.bucket_full_at.max(now) + WHOLE_EVERY;
        let has_room = full <= now + WHOLE_EVERY * WHOLE_BURST;
        if has_room {
            self.bucket_full_at = full;
        }
        has_room
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use super::*;

    fn hash(step: u8) -> Fingerprint {
        Fingerprint([step; 8])
    }

    /// Ten steps, of which the last three fit the log.
    fn log(now: Instant) -> DeltaLog {
        let mut log = DeltaLog::new(hash(0), 3 * ShardDelta::default().wire_bytes(), now);
        (1..=10).for_each(|step| log.push(ShardDelta::default(), hash(step)));
        log
    }

    #[test]
    fn a_caller_gets_the_deltas_since_its_weights_unless_they_would_outweigh_the_whole() {
        let log = log(Instant::now());
        let deltas = [10, 9, 7, 6, 99].map(|step| log.since(hash(step)).map(Iterator::count));
        assert_eq!(deltas, [Some(0), Some(1), Some(3), None, None]);
        let between = |(from, to)| log.between(hash(from), hash(to)).map(Iterator::count);
        assert_eq!([(7, 9), (9, 7), (6, 9)].map(between), [Some(2), None, None]);
    }

    #[test]
    fn only_callers_with_weights_that_this_owner_never_made_are_rationed() {
        let now = Instant::now();
        let mut log = log(now);
        let mut served = |held, at| (0..100).filter(|_| log.take_whole(hash(held), at)).count();
        assert_eq!(
            [served(99, now), served(99, now + WHOLE_EVERY), served(2, now + WHOLE_EVERY)],
            [4, 1, 100]
        );
    }
}
