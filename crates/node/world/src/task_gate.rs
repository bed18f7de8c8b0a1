//! The check that runs before each poll of a task, and lets tasks whose deadlines have come go first.

use std::task::{Context, Poll};

use crate::World;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TaskPriority {
    Normal,
    /// It has a promised deadline, and never yields to another.
    Urgent,
}

pub struct TaskGate {
    world: World,
    priority: TaskPriority,
    /// The task has been spawned, and has yet to have a turn.
    is_unstarted: bool,
}

impl TaskGate {
    /// For a task that is running.
    pub fn new(world: World, priority: TaskPriority) -> Self {
        Self { world, priority, is_unstarted: false }
    }

    /// For one that is being spawned. Its wait for its first turn is the thread's lag.
    pub fn for_new_task(world: World, priority: TaskPriority) -> Self {
        let now = world.now();
        world.0.deadlines.lock().unstarted.push_back(now);
        Self { world, priority, is_unstarted: true }
    }

    /// Ready when the task may take its turn.
    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let (inner, now) = (&*self.world.0, self.world.now());
        let mut deadlines = inner.deadlines.lock();
        deadlines.throttle_time = inner.throttle.lock().longest_stop(now, || inner.runtime.thread_time());
        let must_yield = deadlines.wake_overdue(now) && self.priority == TaskPriority::Normal;
        if std::mem::take(&mut self.is_unstarted) {
            deadlines.unstarted.pop_front();
        }
        drop(deadlines);
        if must_yield {
            // Going to the back of the queue puts this task behind those that are overdue. More may be by then.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }
}

impl Drop for TaskGate {
    fn drop(&mut self) {
        if self.is_unstarted {
            self.world.0.deadlines.lock().unstarted.pop_front();
        }
    }
}
