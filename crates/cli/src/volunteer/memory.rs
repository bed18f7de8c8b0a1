//! Keeps the process under its memory limit by giving up work, the least valuable first.

use std::time::Instant;

use crate::limits::{MEMORY_PATIENCE, MEMORY_RETRY_AFTER};

pub fn used_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem as u64)
}

/// The allocator keeps what was freed for reuse, and a node that has gone quiet never makes it think again.
pub fn give_back() {
    mimalloc::collect(true);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diet {
    Full,
    /// A trainer holds the whole trunk, and nothing is lost when it stops.
    NoTraining,
    /// No training, and at most this many parts.
    Parts(u32),
    Rest,
}

pub struct MemoryGuard {
    diet: Diet,
    since: Instant,
    limit_bytes: Option<u64>,
}

impl MemoryGuard {
    pub fn new(now: Instant) -> Self {
        Self { diet: Diet::Full, since: now, limit_bytes: None }
    }

    pub fn diet(&self) -> Diet {
        self.diet
    }

    pub fn weigh(&mut self, now: Instant, used_bytes: u64, limit_bytes: Option<u64>, parts: u32) {
        if std::mem::replace(&mut self.limit_bytes, limit_bytes) != limit_bytes {
            self.diet = Diet::Full;
        }
        let (Some(limit_bytes), waited) = (limit_bytes, now - self.since) else { return };
        self.diet = match self.diet {
            Diet::Full if used_bytes > limit_bytes => Diet::NoTraining,
            _ if used_bytes < limit_bytes / 4 * 3 && waited >= MEMORY_RETRY_AFTER => Diet::Full,
            _ if used_bytes <= limit_bytes || waited < MEMORY_PATIENCE => return,
            Diet::NoTraining if parts > 0 => Diet::Parts(parts / 2),
            // If parts have gone as they were told to, fewer may yet be enough.
            Diet::Parts(allowed) if (1..=allowed).contains(&parts) => Diet::Parts(parts / 2),
            _ => Diet::Rest,
        };
        self.since = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_given_up_step_by_step_and_taken_back() {
        let mut now = Instant::now();
        let mut guard = MemoryGuard::new(now);
        let mut after = |wait, used, limit, parts| {
            now += wait;
            guard.weigh(now, used, Some(limit), parts);
            guard.diet()
        };
        assert_eq!(after(MEMORY_PATIENCE, 100, 100, 8), Diet::Full);
        assert_eq!(after(MEMORY_PATIENCE / 9, 150, 100, 8), Diet::NoTraining);
        assert_eq!(after(MEMORY_PATIENCE / 9, 150, 100, 8), Diet::NoTraining);
        assert_eq!(after(MEMORY_PATIENCE, 140, 100, 8), Diet::Parts(4));
        assert_eq!(after(MEMORY_PATIENCE, 120, 100, 4), Diet::Parts(2));
        assert_eq!(after(MEMORY_RETRY_AFTER, 90, 100, 2), Diet::Parts(2));
        assert_eq!(after(MEMORY_PATIENCE, 70, 100, 2), Diet::Full);

        assert_eq!(after(MEMORY_PATIENCE, 150, 100, 8), Diet::NoTraining);
        assert_eq!(after(MEMORY_PATIENCE, 150, 100, 8), Diet::Parts(4));
        assert_eq!(after(MEMORY_PATIENCE, 150, 100, 8), Diet::Rest);
        assert_eq!(after(MEMORY_PATIENCE / 9, 150, 200, 0), Diet::Full);
    }
}
