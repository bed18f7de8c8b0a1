//! Spreads a kernel over several cores.
//!
//! The caller decides how many at most, by running the model inside a rayon pool. Outside one, all work stays on the
//! calling thread. Kernels cut their work by its shape alone, so results are the same for any number of threads.

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

type MayHelp = Arc<dyn Fn() -> bool + Send + Sync>;

thread_local! {
    static MAY_HELP: RefCell<MayHelp> = RefCell::new(Arc::new(|| true));
}

/// Within `job`, the pool's other threads ask `may_help` before each piece of a kernel. The calling thread does
/// whatever they leave, so a core can be taken back at any moment and nothing waits for it.
pub fn helped_while<T>(may_help: MayHelp, job: impl FnOnce() -> T) -> T {
    let outer = MAY_HELP.replace(may_help);
    let result = job();
    MAY_HELP.set(outer);
    result
}

/// Keeps the items' order.
pub(crate) fn map<T: Send, U: Send>(items: impl Iterator<Item = T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
    if rayon::current_thread_index().is_none() {
        return items.map(work).collect();
    }
    let items = Vec::from_iter(items);
    let mut results = Vec::from_iter(items.iter().map(|_| None));
    share(items.into_iter().zip(&mut results), |(item, result)| *result = Some(work(item)));
    results.into_iter().flatten().collect()
}

pub(crate) fn for_each<T: Send>(items: impl Iterator<Item = T>, work: impl Fn(T) + Sync) {
    map(items, work);
}

fn share<T>(pieces: impl ExactSizeIterator<Item = T> + Send, work: impl Fn(T) + Sync) {
    let (pieces, helping) = (Mutex::new(pieces), AtomicUsize::new(0));
    let may_help = MAY_HELP.with_borrow(Arc::clone);
    let take = || pieces.lock().ok().and_then(|mut pieces| Some((pieces.next()?, pieces.len())));
    let help = || {
        while may_help()
            && let Some((piece, _)) = take()
        {
            helped_while(may_help.clone(), || work(piece));
        }
        helping.fetch_sub(1, Ordering::Relaxed);
    };
    rayon::in_place_scope(|scope| {
        while let Some((piece, left)) = take() {
            let wanted = helping.load(Ordering::Relaxed)..left.min(rayon::current_num_threads() - 1);
            for _ in wanted.take_while(|_| may_help()) {
                helping.fetch_add(1, Ordering::Relaxed);
                scope.spawn(|_| help());
            }
            work(piece);
        }
    });
}

#[test]
fn other_threads_take_pieces_only_while_they_may() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    for (may_help, expected) in [(false, 1), (true, 3)] {
        // The first pieces end only once each thread that is expected has one.
        let all_begun = std::sync::Barrier::new(expected);
        let work = |piece| {
            (piece < expected).then(|| all_begun.wait());
            std::thread::sleep(std::time::Duration::from_millis(1));
            (piece, rayon::current_thread_index())
        };
        let done = pool.install(|| helped_while(Arc::new(move || may_help), || map(0..50, work)));
        let (pieces, threads): (Vec<_>, std::collections::BTreeSet<_>) = done.into_iter().unzip();
        assert_eq!((pieces, threads.len()), (Vec::from_iter(0..50), expected));
    }
}
