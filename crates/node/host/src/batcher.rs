//! Dynamic batching across callers.
//!
//! Among thousands of experts a call has only a few rows, and reading the expert's weights costs as much as they do.
//! So a group's visits wait in the queue of its lowest expert, and whichever of them gets that one's lock runs all that are
//! waiting, as one product for each expert (`group.rs`).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_protocol::calls::Refusal;
use hivemesh_world::World;
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, oneshot};

use crate::part::{Part, TrainingState};

/// A batch takes no more calls than make this many rows. Reading the weights is then 3% of its cost.
pub const BATCH_ROWS_MAX: usize = 256;
/// A shorter wait is below the resolution of the timers.
const WAIT_MIN: Duration = Duration::from_millis(1);

/// One part's waiting calls of one kind. Admission bounds how many there are.
pub struct Batcher<Call, Answer> {
    queue: Mutex<CallQueue<Call, Answer>>,
}

struct CallQueue<Call, Answer> {
    waiting: VecDeque<Waiting<Call, Answer>>,
    last_began: Option<Instant>,
}

struct Waiting<Call, Answer> {
    call: Call,
    rows: usize,
    answer: oneshot::Sender<Result<Answer, Refusal>>,
}

impl<Call, Answer> Default for Batcher<Call, Answer> {
    fn default() -> Self {
        Self { queue: Mutex::new(CallQueue { waiting: VecDeque::new(), last_began: None }) }
    }
}

impl<Call, Answer> Batcher<Call, Answer> {
    /// Answers `call`, in a batch that this task or another passes to `run`, which returns one result for each call.
    ///
    /// A batch begins at least `gap` after the last, so a busy part's calls gather and an idle part's don't wait.
    pub async fn serve<F: Future<Output = Vec<Result<Answer, Refusal>>>>(
        &self,
        world: &World,
        part: &Part,
        gap: Duration,
        (call, rows): (Call, usize),
        run: impl Fn(OwnedMutexGuard<TrainingState>, Vec<Call>) -> F,
    ) -> Result<Answer, Refusal> {
        let (answer, mut answered) = oneshot::channel();
        self.queue.lock().waiting.push_back(Waiting { call, rows, answer });
        loop {
            let turn = async {
                let due = self.queue.lock().last_began.map(|began| began + gap);
                if let Some(due) = due.filter(|&due| due > world.now() + WAIT_MIN) {
                    world.sleep_until(due).await;
                }
                part.lock().await
            };
            let state = tokio::select! {
                biased;
                // The task that took the call drops it only when the node is going down.
                result = &mut answered => return result.unwrap_or(Err(Refusal::Moved)),
                state = turn => state,
            };
            let (calls, answers) = self.queue.lock().take(world.now());
            if calls.is_empty() {
                // Another task has run this call and let go of the lock, but has yet to pass on the result.
                drop(state);
                return answered.await.unwrap_or(Err(Refusal::Moved));
            }
            if calls.len() > 1 {
                world.meter().count("calls_batched", "", calls.len() as u64);
            }
            for (answer, result) in answers.into_iter().zip(run(state, calls).await) {
                let _caller_may_be_gone = answer.send(result);
            }
        }
    }
}

impl<Call, Answer> CallQueue<Call, Answer> {
    /// The oldest calls that fit in a batch, and at least one if any is waiting.
    fn take(&mut self, now: Instant) -> (Vec<Call>, Vec<oneshot::Sender<Result<Answer, Refusal>>>) {
        let mut rows = 0;
        let fitting = self.waiting.iter().take_while(|next| {
            rows += next.rows.max(1);
            rows <= BATCH_ROWS_MAX
        });
        let count = fitting.count().max(1).min(self.waiting.len());
        if count > 0 {
            self.last_began = Some(now);
        }
        self.waiting.drain(..count).map(|Waiting { call, answer, .. }| (call, answer)).unzip()
    }
}
