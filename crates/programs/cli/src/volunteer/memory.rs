//! Watches the process's real memory. The node plans its work to fit the limit, and this corrects a plan that doesn't.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::limits::MEMORY_DEFAULT_BYTES;

/// How long a cut in planned memory is given to take effect before the next cut.
const MEMORY_CUT_EVERY: Duration = Duration::from_secs(15);
/// How long memory must stay well under its limit before the node takes its work back.
const MEMORY_RETRY_AFTER: Duration = Duration::from_secs(600);

/// Above this share of the limit, the node is told to plan for less...
const HIGH_SHARE: f64 = 0.95;
/// ...by this factor each time, and rests once it has been told so often in vain.
const CUT_FACTOR: f64 = 0.8;
const CUTS_MAX: i32 = 5;
/// The allocator usually keeps freed memory for a second, which is in no plan and can be as much as what is in use.
/// Above each of these shares it does so only for that many milliseconds (journal/bugs/unreserved-memory.md).
const KEEPING_MS: [(f64, u16); 2] = [(0.8, 0), (0.5, 25)];
/// Keeping nothing halves `loom`'s speed, and spares only about 50 MB. So that is not done while this much is left
/// (journal/a-cheaper-token.md).
const AMPLE_BYTES: f64 = 300e6;

pub fn used_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem as u64)
}

/// The limit when the volunteer has set none. It never takes over half of the machine, or of a container or a service.
pub fn default_limit_bytes() -> u64 {
    static LIMIT: LazyLock<u64> = LazyLock::new(|| {
        let mut system = sysinfo::System::new();
        system.refresh_memory();
        let total = system.total_memory().min(super::control_group::memory_limit_bytes());
        if total == 0 { MEMORY_DEFAULT_BYTES } else { MEMORY_DEFAULT_BYTES.min(total / 2) }
    });
    *LIMIT
}

/// Returns freed memory to the system. The allocator does that only while it is in use, and so never for an idle
/// node.
pub fn give_back() {
    mimalloc::collect(true);
}

/// `None` is for as long as usual.
pub fn keep_freed_for(milliseconds: Option<u16>) {
    use mimalloc::sys::mi_option_purge_delay as DELAY;
    static USUAL: LazyLock<std::ffi::c_long> = LazyLock::new(|| mimalloc::option_get(DELAY));
    let usual = *USUAL;
    mimalloc::option_set(DELAY, milliseconds.map_or(usual, Into::into));
}

pub struct MemoryGuard {
    /// These two hold until the limit is changed.
    peak_share: f64,
    pub lacks_room_for_drivers: bool,
    limit_bytes: u64,
    cuts: i32,
    last_cut: Instant,
}

impl MemoryGuard {
    pub fn new(now: Instant, limit_bytes: u64) -> Self {
        Self { peak_share: 0.0, lacks_room_for_drivers: false, limit_bytes, cuts: 0, last_cut: now }
    }

    /// What the node should plan for.
    pub fn allowed_bytes(&self) -> u64 {
        (self.limit_bytes as f64 * CUT_FACTOR.powi(self.cuts)) as u64
    }

    pub fn keeping_ms(&self) -> Option<u16> {
        let is_ample = (1.0 - self.peak_share) * self.limit_bytes as f64 > AMPLE_BYTES;
        let applies = |&(share, ms): &(f64, u16)| self.peak_share > share && (ms > 0 || !is_ample);
        KEEPING_MS.into_iter().find(applies).map(|(_, ms)| ms)
    }

    pub fn must_rest(&self) -> bool {
        self.cuts > CUTS_MAX
    }

    /// Returns whether the process is near its limit, or over it.
    pub fn check_usage(&mut self, now: Instant, used_bytes: u64, limit_bytes: u64) -> bool {
        if limit_bytes != self.limit_bytes {
            *self = Self::new(now, limit_bytes);
        }
        let (share, waited) = (used_bytes as f64 / limit_bytes as f64, now - self.last_cut);
        if share > HIGH_SHARE && (self.cuts == 0 || waited >= MEMORY_CUT_EVERY) && !self.must_rest() {
            (self.cuts, self.last_cut) = (self.cuts + 1, now);
        } else if share < HIGH_SHARE * CUT_FACTOR && self.cuts > 0 && waited >= MEMORY_RETRY_AFTER {
            (self.cuts, self.last_cut) = (self.cuts - 1, now);
        }
        self.peak_share = self.peak_share.max(share);
        share > HIGH_SHARE
    }

    /// The graphics card is the first thing to give up, since the processor can do all of its work.
    pub fn check_drivers(&mut self, own_bytes: u64, drivers_bytes: u64) {
        let is_high = (own_bytes + drivers_bytes) as f64 > HIGH_SHARE * self.limit_bytes as f64;
        self.lacks_room_for_drivers |= drivers_bytes > 0 && is_high;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_memory_goes_back_sooner_as_the_limit_comes_near() {
        let mut guard = MemoryGuard::new(Instant::now(), 1000);
        let keeping_ms = [400, 600, 850, 400].map(|used| {
            guard.check_usage(Instant::now(), used, 1000);
            guard.keeping_ms()
        });
        assert_eq!(keeping_ms, [None, Some(25), Some(0), Some(0)]);

        let is_kept = [None, guard.keeping_ms()].map(|milliseconds| {
            keep_freed_for(milliseconds);
            give_back();
            let before = used_bytes();
            drop(std::hint::black_box(vec![vec![1u8; 2_000_000]; 50]));
            used_bytes() > before + 50_000_000
        });
        assert_eq!(is_kept, [true, false]);
    }

    #[test]
    fn under_a_large_limit_freed_memory_is_kept_briefly_until_little_is_left() {
        let mut guard = MemoryGuard::new(Instant::now(), 4_000_000_000);
        let keeping_ms = [3_500_000_000, 3_750_000_000].map(|used| {
            guard.check_usage(Instant::now(), used, 4_000_000_000);
            guard.keeping_ms()
        });
        assert_eq!(keeping_ms, [Some(25), Some(0)]);
    }

    #[test]
    fn the_allowance_falls_while_memory_is_high_and_comes_back_slowly() {
        let mut now = Instant::now();
        let mut guard = MemoryGuard::new(now, 1000);
        let mut after = |wait, used, limit| {
            now += wait;
            assert_eq!(guard.check_usage(now, used, limit), used > limit / 100 * 95);
            (!guard.must_rest()).then(|| guard.allowed_bytes())
        };
        assert_eq!(after(MEMORY_CUT_EVERY, 950, 1000), Some(1000));
        assert_eq!(after(MEMORY_CUT_EVERY / 9, 960, 1000), Some(800));
        assert_eq!(after(MEMORY_CUT_EVERY / 9, 1500, 1000), Some(800));
        assert_eq!(after(MEMORY_CUT_EVERY, 1200, 1000), Some(640));
        assert_eq!(after(MEMORY_RETRY_AFTER, 900, 1000), Some(640));
        assert_eq!(after(MEMORY_CUT_EVERY, 700, 1000), Some(800));

        let hopeless = [(); CUTS_MAX as usize].map(|()| after(MEMORY_CUT_EVERY, 1500, 1000));
        assert_eq!(hopeless.iter().position(Option::is_none), Some(hopeless.len() - 1));
        assert_eq!(after(MEMORY_CUT_EVERY / 9, 1500, 2000), Some(2000));
    }
}
