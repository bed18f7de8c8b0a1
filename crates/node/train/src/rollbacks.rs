//! Parts go back some seconds apart, and restored ones must not learn from what the others compute. No clock and no I/O.

use std::time::{Duration, Instant};

/// Training goes on after this long, since a part's copies may be away for days, and a host may lie.
const AWAITED_MAX: Duration = Duration::from_secs(120);

pub struct RollbackWatch {
    number: u64,
    /// While it is under way, when it was first heard of.
    since: Option<Instant>,
    /// When no host had any old part left.
    hosts_done: Option<Instant>,
}

impl RollbackWatch {
    /// The last rollback, if a step that begins now meets only weights from after it. `trunk_pulled` gives the time of the oldest
    /// copy of a shard.
    pub fn side(
        &mut self,
        (number, are_hosts_done): (u64, bool),
        trunk_pulled: impl FnOnce() -> Option<Instant>,
        now: Instant,
    ) -> Option<u64> {
        if number != self.number {
            *self = Self { number, since: Some(now), hosts_done: None };
        }
        self.hosts_done = self.hosts_done.or(Some(now)).filter(|_| are_hosts_done);
        self.since.take_if(|since| {
            now >= *since + AWAITED_MAX || (are_hosts_done && trunk_pulled() >= self.hosts_done)
        });
        self.since.is_none().then_some(number)
    }

    /// For a trainer that has no trunk yet, and so none from before the rollback unless a host still has.
    pub fn starting(number: u64, now: Instant) -> Self {
        Self { number, since: (number > 0).then_some(now), hosts_done: Some(now) }
    }
}
