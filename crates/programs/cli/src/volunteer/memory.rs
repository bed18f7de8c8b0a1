//! Watches the process's real memory. The node plans its work to fit the limit, and this corrects a plan that doesn't.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::allocator::{self, Keeping};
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
/// A large model's node is lavish while this much is left. That leaves it ample room after it has stopped.
const LAVISH_BYTES: f64 = 2.0 * AMPLE_BYTES;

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

/// For the lab, whose nodes have no supervisor: spends memory on speed as a volunteer's node of a large model would.
#[cfg(feature = "demo")]
pub fn favour_speed(limit_bytes: Option<u64>) {
    let Some(limit_bytes) = limit_bytes else { return allocator::set(Keeping::Lavish) };
    let mut guard = MemoryGuard::new(Instant::now(), limit_bytes);
    std::thread::spawn(move || {
        loop {
            guard.check_usage(Instant::now(), used_bytes(), limit_bytes);
            allocator::set(guard.keeping(true));
            std::thread::sleep(crate::limits::TICK);
        }
    });
}

pub struct MemoryGuard {
    /// These three hold until the limit is changed.
    peak_share: f64,
    peak_drivers_bytes: u64,
    pub lacks_room_for_drivers: bool,
    limit_bytes: u64,
    cuts: i32,
    last_cut: Instant,
}

impl MemoryGuard {
    pub fn new(now: Instant, limit_bytes: u64) -> Self {
        Self {
            peak_share: 0.0,
            peak_drivers_bytes: 0,
            lacks_room_for_drivers: false,
            limit_bytes,
            cuts: 0,
            last_cut: now,
        }
    }

    /// What the node should plan for.
    pub fn allowed_bytes(&self) -> u64 {
        (self.limit_bytes as f64 * CUT_FACTOR.powi(self.cuts)) as u64
    }

    pub fn keeping(&self, has_large_buffers: bool) -> Keeping {
        let left = (1.0 - self.peak_share) * self.limit_bytes as f64;
        if has_large_buffers && left - self.peak_drivers_bytes as f64 > LAVISH_BYTES {
            return Keeping::Lavish;
        }
        let applies = |&(share, ms): &(f64, u16)| self.peak_share > share && (ms > 0 || left <= AMPLE_BYTES);
        KEEPING_MS.into_iter().find(applies).map_or(Keeping::Usual, |(_, ms)| Keeping::ForMs(ms))
    }

    pub fn must_rest(&self) -> bool {
        self.cuts > CUTS_MAX
    }

    /// The memory in use. What was kept under a higher limit is given back first, or it would cost a cut and stay in the peak.
    pub fn measure(&self, limit_bytes: u64) -> u64 {
        if limit_bytes < self.limit_bytes {
            allocator::set(Keeping::Usual);
            allocator::give_back();
        }
        used_bytes()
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
        self.peak_drivers_bytes = self.peak_drivers_bytes.max(drivers_bytes);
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
            guard.keeping(false)
        });
        assert_eq!(keeping_ms, [Keeping::Usual, Keeping::ForMs(25), Keeping::ForMs(0), Keeping::ForMs(0)]);

        let is_kept = [Keeping::Usual, guard.keeping(false)].map(|keeping| {
            allocator::set(keeping);
            allocator::give_back();
            let before = used_bytes();
            drop(std::hint::black_box(vec![vec![1u8; 2_000_000]; 50]));
            used_bytes() > before + 50_000_000
        });
        assert_eq!(is_kept, [true, false]);

        // The allocator's settings are the whole process's, so this is not a test of its own.
        let is_counted = [1000, 999].map(|limit| {
            let before = guard.measure(0);
            allocator::set(Keeping::Lavish);
            drop(std::hint::black_box(vec![vec![1u8; 2_000_000]; 50]));
            guard.measure(limit) > before + 50_000_000
        });
        assert_eq!(
            is_counted,
            [true, false],
            "a lowered limit must not count what was kept under the old one"
        );
    }

    #[test]
    fn under_a_large_limit_freed_memory_is_kept_briefly_until_little_is_left() {
        let mut guard = MemoryGuard::new(Instant::now(), 4_000_000_000);
        let keeping_ms = [3_500_000_000, 3_750_000_000].map(|used| {
            guard.check_usage(Instant::now(), used, 4_000_000_000);
            guard.keeping(false)
        });
        assert_eq!(keeping_ms, [Keeping::ForMs(25), Keeping::ForMs(0)]);
    }

    #[test]
    fn a_large_model_has_lavish_memory_until_its_node_first_comes_near_the_limit() {
        let mut guard = MemoryGuard::new(Instant::now(), 4_000_000_000);
        let keeping = [3_300_000_000, 3_500_000_000, 1_000_000_000].map(|used| {
            guard.check_usage(Instant::now(), used, 4_000_000_000);
            guard.keeping(true)
        });
        assert_eq!(keeping, [Keeping::Lavish, Keeping::ForMs(25), Keeping::ForMs(25)]);
        assert_eq!(MemoryGuard::new(Instant::now(), 500_000_000).keeping(true), Keeping::Usual);

        let mut beside_a_card = MemoryGuard::new(Instant::now(), 2_000_000_000);
        beside_a_card.check_drivers(0, 1_500_000_000);
        assert_eq!(beside_a_card.keeping(true), Keeping::Usual);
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
