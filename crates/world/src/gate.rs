//! What every task passes before each of its turns.

use std::task::{Context, Poll, ready};
use std::time::Instant;

use crate::{Timer, World};

pub struct Gate {
    world: World,
    is_urgent: bool,
    /// When the task was spawned, until its first turn.
    spawned: Option<Instant>,
    stepped_back: bool,
    throttled: Option<Box<dyn Timer>>,
}

impl Gate {
    pub fn new(world: World, is_urgent: bool) -> Self {
        Self { spawned: Some(world.now()), world, is_urgent, stepped_back: false, throttled: None }
    }

    /// Ready when the task may take its turn.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let (handles, now) = (&*self.world.0, self.world.now());
        let mut deadlines = handles.deadlines.lock();
        self.spawned.take().into_iter().for_each(|spawned| deadlines.note_lag(spawned, now));
        // Going to the back of the queue once puts this task behind those that are overdue.
        self.stepped_back = deadlines.wake_overdue(now) && !self.is_urgent && !self.stepped_back;
        drop(deadlines);
        if self.stepped_back {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }

        // A task is throttled once for each turn, so that a busy one can't keep the others out for ever.
        let until = handles.quota.lock().exhausted_until(now, || handles.runtime.thread_time());
        if self.throttled.is_none() && !self.is_urgent {
            self.throttled = until.map(|until| self.world.timer(until));
        }
        if let Some(timer) = &mut self.throttled {
            ready!(timer.poll(context));
        }
        self.throttled = None;
        Poll::Ready(())
    }
}
