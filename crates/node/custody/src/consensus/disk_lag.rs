//! Tells a leader that its disk is far slower than its followers'.
//!
//! They commit an entry without it, but it applies only what it has synced itself, and every answer waits for that.

/// Its own write may take this many times as long as the commit: it may wait behind another, and a rewrite takes two syncs.
const SLOWER_MAX: usize = 4;
/// And this many ticks longer: 3 s, about what an election costs.
const SLACK_TICKS: usize = 12;

/// Times one entry after another.
#[derive(Default)]
pub struct DiskLag {
    index: u64,
    ticks: usize,
    ticks_to_commit: usize,
}

impl DiskLag {
    /// Takes the log's last index, its commit index and the last that is synced. Returns whether another should lead.
    pub fn tick(&mut self, last: u64, committed: u64, persisted: u64) -> bool {
        if persisted >= self.index {
            *self = Self { index: last, ..Self::default() };
        }
        self.ticks += 1;
        self.ticks_to_commit += usize::from(committed < self.index);
        self.ticks > SLOWER_MAX * self.ticks_to_commit + SLACK_TICKS
    }
}
