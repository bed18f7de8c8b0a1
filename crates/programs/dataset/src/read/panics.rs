//! The libraries that read parquet and Arrow panic on some damaged files. A streamed shard is read by every trainer, so
//! that must be an error like any other damage.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::error::Problem;

thread_local! {
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would become a file's error. A hook that ends the process must let such a one pass.
pub fn is_panic_caught() -> bool {
    IS_READING.get()
}

/// What `read` was changing must not be used after an error.
pub(crate) fn as_damage<T>(read: impl FnOnce() -> Result<T, Problem>) -> Result<T, Problem> {
    let was_reading = IS_READING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(read));
    IS_READING.set(was_reading);
    outcome.unwrap_or_else(|_| Err(Problem::damaged("its contents contradict each other")))
}
