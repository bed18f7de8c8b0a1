//! The check that runs before each poll of a task, and lets tasks whose deadlines have come go first.

use std::task::{Context, Poll};

use crate::World;
use crate::deadlines::DeadlineKey;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskPriority {
    Normal,
    /// It is about to take on a deadline, and yields only to those whose time is up.
    AfterOverdue,
    /// It has a promised deadline, and never yields to another.
    Urgent,
}

pub struct TaskGate {
    world: World,
    priority: TaskPriority,
    /// The task has been spawned, and has yet to have a turn.
    is_unstarted: bool,
    /// Until a task that is not `Normal` has its turn.
    undated: Option<DeadlineKey>,
}

impl TaskGate {
    /// For an urgent task that is running, and lets the overdue go first.
    pub fn for_running_task(world: World) -> Self {
        Self::new(world, TaskPriority::AfterOverdue, false)
    }

    /// For one that is being spawned. Its wait for its first turn is the thread's lag.
    pub fn for_new_task(world: World, priority: TaskPriority) -> Self {
        Self::new(world, priority, true)
    }

    fn new(world: World, priority: TaskPriority, is_unstarted: bool) -> Self {
        let (now, mut deadlines) = (world.now(), world.0.deadlines.lock());
        deadlines.unstarted.extend(is_unstarted.then_some(now));
        let undated = (priority != TaskPriority::Normal).then(|| deadlines.add_undated(now));
        drop(deadlines);
        Self { world, priority, is_unstarted, undated }
    }

    /// Ready when the task may take its turn.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let (inner, now) = (&*self.world.0, self.world.now());
        let mut deadlines = inner.deadlines.lock();
        deadlines.throttle_time = inner.throttle.lock().longest_stop(now, || inner.runtime.thread_time());
        deadlines.slowdown.go_on(now, || inner.runtime.thread_time());
        let is_any_overdue = deadlines.wake_overdue(now);
        let must_yield = match self.priority {
            TaskPriority::Normal => is_any_overdue || deadlines.has_undated_waited_long(now),
            TaskPriority::AfterOverdue => is_any_overdue,
            TaskPriority::Urgent => false,
        };
        if let Some(entry) = self.undated.take_if(|_| !must_yield) {
            deadlines.remove_undated(entry);
        }
        if std::mem::take(&mut self.is_unstarted) {
            deadlines.unstarted.pop_front();
        }
        let is_sample_due = deadlines.needs_speed(now)
            && deadlines.slowdown.begin_sample(now, || inner.runtime.thread_time());
        drop(deadlines);
        if is_sample_due {
            self.end_sample_later();
        }
        if must_yield {
            // Going to the back of the queue puts this task behind those that are overdue. More may be by then.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// The thread has work until a task that is spawned now has its turn. That one passes no gate.
    fn end_sample_later(&self) {
        let world = self.world.clone();
        self.world.0.runtime.spawn(Box::pin(async move {
            let (now, thread_time) = (world.now(), world.0.runtime.thread_time());
            world.0.deadlines.lock().slowdown.end_sample(now, thread_time);
        }));
    }
}

impl Drop for TaskGate {
    fn drop(&mut self) {
        if let Some(entry) = self.undated {
            self.world.0.deadlines.lock().remove_undated(entry);
        }
        if self.is_unstarted {
            self.world.0.deadlines.lock().unstarted.pop_front();
        }
    }
}
