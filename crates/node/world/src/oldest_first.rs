//! A semaphore that goes to the oldest work that wants it.
//!
//! Two steps that share the processor or the link evenly both finish late. If the older goes first, it finishes as if it
//! were alone, and the younger no later than before.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Instant;

use parking_lot::Mutex;

/// When the work began, and then the order of asking.
type Place = (Instant, u64);

/// By default it gives one turn at a time.
#[derive(Default)]
pub struct OldestFirst(Mutex<Line>);

struct Line {
    at_once: usize,
    holders: BTreeSet<Place>,
    waiting: BTreeMap<Place, Waker>,
    asked: u64,
}

impl Default for Line {
    fn default() -> Self {
        Self { at_once: 1, holders: BTreeSet::new(), waiting: BTreeMap::new(), asked: 0 }
    }
}

/// Dropping it leaves the line, whether or not its turn had come.
pub struct Turn<'a>(&'a OldestFirst, Place);

impl OldestFirst {
    pub fn is_free(&self) -> bool {
        let line = self.0.lock();
        line.holders.len() < line.at_once
    }

    /// When the oldest work that has its turn began.
    pub fn held_since(&self) -> Option<Instant> {
        self.0.lock().holders.first().map(|&(began, _)| began)
    }

    /// Turns that have been given go on.
    pub fn set_at_once(&self, turns: usize) {
        let mut line = self.0.lock();
        line.at_once = turns;
        line.advance();
    }

    pub async fn turn(&self, began: Instant) -> Turn<'_> {
        let turn = Turn(self, self.0.lock().join(began));
        poll_fn(|context| {
            let mut line = self.0.lock();
            let Some(waker) = line.waiting.get_mut(&turn.1) else { return Poll::Ready(()) };
            waker.clone_from(context.waker());
            Poll::Pending
        })
        .await;
        turn
    }
}

impl Line {
    fn join(&mut self, began: Instant) -> Place {
        self.asked += 1;
        self.waiting.insert((began, self.asked), Waker::noop().clone());
        self.advance();
        (began, self.asked)
    }

    fn advance(&mut self) {
        while self.holders.len() < self.at_once
            && let Some((place, waker)) = self.waiting.pop_first()
        {
            self.holders.insert(place);
            waker.wake();
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut line = self.0.0.lock();
        if line.waiting.remove(&self.1).is_none() {
            line.holders.remove(&self.1);
            line.advance();
        }
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn the_oldest_step_that_still_waits_is_next() {
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    let (lock, now, context) =
        (OldestFirst::default(), Instant::now(), &mut Context::from_waker(Waker::noop()));
    let [mut first, mut young, mut old, mut oldest] =
        [3, 2, 1, 0].map(|began_s| Box::pin(lock.turn(now + Duration::from_secs(began_s))));
    let Poll::Ready(held) = first.as_mut().poll(context) else { panic!("the lock was free") };
    assert!(
        [&mut young, &mut old, &mut oldest].iter_mut().all(|turn| turn.as_mut().poll(context).is_pending())
    );
    drop((held, oldest));
    assert!(young.as_mut().poll(context).is_pending());
    assert!(old.as_mut().poll(context).is_ready());
    assert!(young.as_mut().poll(context).is_ready());
    assert!(lock.is_free());
}
