//! The allocator, and how it trades memory for speed.

use std::sync::LazyLock;

use mimalloc::sys::{
    mi_option_arena_purge_immediate_size as PURGED_AT_ONCE_KIB,
    mi_option_arena_purge_min_size as PURGED_MIN_KIB, mi_option_purge_delay as DELAY_MS,
};

/// glibc's allocator made full-size experts several times slower.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// When four times this has passed, the allocator gives back all that is free, even what the next step will need.
const LAVISH_DELAY_MS: u16 = 60_000;
const HUGE_PAGE_KIB: u16 = 2048;
const PAGE_KIB: u16 = 4;

/// What becomes of freed memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keeping {
    /// Blocks of any size are kept from one step to the next, in huge pages on Linux. That takes about a sixth off a large
    /// model's processor time, for up to a fifth more memory. Huge pages that are given back sooner cost more than they gain
    /// (journal/a-token-in-a-real-node.md).
    Lavish,
    /// It is kept for about a second.
    Usual,
    ForMs(u16),
}

/// Call it first thing, since the allocator begins with huge pages.
pub fn set(keeping: Keeping) {
    static USUAL: LazyLock<[std::ffi::c_long; 2]> =
        LazyLock::new(|| [DELAY_MS, PURGED_AT_ONCE_KIB].map(mimalloc::option_get));
    let [usual_delay, usual_size] = *USUAL;
    let values = match keeping {
        Keeping::Lavish => [LAVISH_DELAY_MS.into(), 1 << 20, HUGE_PAGE_KIB.into()],
        Keeping::Usual => [usual_delay, usual_size, PAGE_KIB.into()],
        Keeping::ForMs(delay) => [delay.into(), usual_size, PAGE_KIB.into()],
    };
    for (option, value) in [DELAY_MS, PURGED_AT_ONCE_KIB, PURGED_MIN_KIB].into_iter().zip(values) {
        mimalloc::option_set(option, value);
    }
    #[cfg(target_os = "linux")]
    let _only_speed_or_size = nix::sys::prctl::set_thp_disable(keeping != Keeping::Lavish);
}

/// Returns freed memory to the system. The allocator does that only while it is in use, and so never for an idle
/// node.
pub fn give_back() {
    mimalloc::collect(true);
}
