//! The numbers in the five promises, which the checker, the probes and the simulator share.
//!
//! The node has its own copies, so that a change to one of those is caught and not followed.

/// Promise 1: this many distinct peers must have synced a checkpoint before it counts as saved.
pub const COPIES_MIN: usize = 3;
/// Promise 3: every call returns within this time.
pub const CALL_DEADLINE_S: f64 = 3.0;
/// Promise 4: the most steps between a gradient's forward version and the parent of the step that applies it.
pub const STALENESS_MAX: usize = 32;
/// Promise 5: the time from a new process's start to an owner's answer.
pub const JOIN_DEADLINE_S: f64 = 10.0;
/// Promise 5: no lookup that begins this long after a crash returns the crashed host.
pub const DEAD_RECORD_S: f64 = 30.0;

/// A stale disk is a copy from this long before the crash.
pub const STALE_DISK_AGE_S: f64 = 60.0;

/// A restart's witnesses outnumber what it takes to meet every majority by this, since so many may lie or forget.
pub const UNRELIABLE_WITNESSES_MAX: usize = 2;

/// How many of a council's witnesses it takes to restart.
pub fn restart_quorum(witnesses: usize) -> usize {
    witnesses.min(witnesses.div_ceil(2) + UNRELIABLE_WITNESSES_MAX)
}
