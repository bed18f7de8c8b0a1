//! A lock that goes to the oldest step that wants it.
//!
//! Two steps that share the processor or the link evenly both finish late. If the older goes first, it finishes as if it
//! were alone, and the younger no later than before.

use std::collections::BTreeSet;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// When a step began, and then the order of asking.
type Place = (Instant, u64);

#[derive(Default)]
pub struct OldestFirst {
    line: Mutex<Line>,
    moved: Notify,
}

#[derive(Default)]
struct Line {
    /// The holder's is among them.
    places: BTreeSet<Place>,
    holder: Option<Place>,
    asked: u64,
}

/// Dropping it leaves the line, whether or not its turn had come.
pub struct Turn<'a>(&'a OldestFirst, Place);

impl OldestFirst {
    pub fn is_free(&self) -> bool {
        self.line.lock().places.is_empty()
    }

    pub async fn turn(&self, step_began: Instant) -> Turn<'_> {
        let turn = Turn(self, self.line.lock().join(step_began));
        loop {
            let moved = self.moved.notified();
            if self.line.lock().try_take(turn.1) {
                return turn;
            }
            moved.await;
        }
    }
}

impl Line {
    fn join(&mut self, step_began: Instant) -> Place {
        self.asked += 1;
        self.places.insert((step_began, self.asked));
        (step_began, self.asked)
    }

    fn try_take(&mut self, place: Place) -> bool {
        self.holder = self.holder.or(self.places.first().copied());
        self.holder == Some(place)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut line = self.0.line.lock();
        line.places.remove(&self.1);
        line.holder.take_if(|holder| *holder == self.1);
        self.0.moved.notify_waiters();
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
