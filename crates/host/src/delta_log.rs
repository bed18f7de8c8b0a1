//! A shard's recent deltas, and the ration on sending it whole. No clock and no I/O.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_ids::Fingerprint;
use hivemesh_model::Delta;
use hivemesh_protocol::calls::DELTAS_MAX;

/// Trainers whose copy is not in the log, as all are after a failover, get the whole shard only this often,
/// after a first few. The rest borrow it from those, so a failover costs the same in any size of swarm.
const WHOLE_EVERY: Duration = Duration::from_secs(2);
const WHOLE_BURST: u32 = 4;

pub struct DeltaLog {
    /// Oldest first, each with the hash of the weights that it applies to.
    deltas: VecDeque<(Fingerprint, Delta)>,
    newest: Fingerprint,
    bytes: usize,
    /// The size of the whole shard. Older deltas would be no cheaper than that.
    bytes_max: usize,
    /// When the ration will be full again.
    ration_full: Instant,
}

impl DeltaLog {
    pub fn new(weights: Fingerprint, whole_bytes: usize, now: Instant) -> Self {
        Self { deltas: VecDeque::new(), newest: weights, bytes: 0, bytes_max: whole_bytes, ration_full: now }
    }

    pub fn push(&mut self, delta: Delta, result: Fingerprint) {
        self.bytes += delta.wire_bytes();
        self.deltas.push_back((std::mem::replace(&mut self.newest, result), delta));
        while (self.bytes > self.bytes_max || self.deltas.len() > DELTAS_MAX)
            && let Some((_, oldest)) = self.deltas.pop_front()
        {
            self.bytes -= oldest.wire_bytes();
        }
    }

    /// What leads from `held` to the newest weights, if the log goes back that far.
    pub fn since(&self, held: Fingerprint) -> Option<impl Iterator<Item = &Delta>> {
        let first = match held == self.newest {
            true => self.deltas.len(),
            false => self.deltas.iter().rposition(|(base, _)| *base == held)?,
        };
        Some(self.deltas.range(first..).map(|(_, delta)| delta))
    }

    /// Whether the ration has room for the whole shard, which this then takes.
    pub fn take_whole(&mut self, now: Instant) -> bool {
        let full = self.ration_full.max(now) + WHOLE_EVERY;
        let has_room = full <= now + WHOLE_EVERY * WHOLE_BURST;
        if has_room {
            self.ration_full = full;
        }
        has_room
    }
}
