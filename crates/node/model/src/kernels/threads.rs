//! Spreads a kernel over several cores.
//!
//! The caller decides how many, by running the model inside a rayon pool. Outside one, all work stays on the calling
//! thread. Kernels cut their work by its shape alone, so results are the same for any number of threads.
//!
//! A node doesn't use a pool yet, since it charges a job only the time of the job's own thread. It should once that
//! counts the pool's threads too, and when it has idle cores. `journal/processor-arithmetic.md` has the gain.

use rayon::prelude::*;

/// Keeps the items' order.
pub(crate) fn map<T: Send, U: Send>(items: impl Iterator<Item = T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
    match rayon::current_thread_index() {
        Some(_) => Vec::from_iter(items).into_par_iter().with_max_len(1).map(&work).collect(),
        None => items.map(work).collect(),
    }
}

pub(crate) fn for_each<T: Send>(items: impl Iterator<Item = T>, work: impl Fn(T) + Sync) {
    map(items, work);
}
