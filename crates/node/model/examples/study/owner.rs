//! One part's owner, paced as a real host paces it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::Version;
use hivemesh_model::{Quantized, StepTiming, TrainablePart};

const STALENESS_MAX: u64 = 32;

/// What a caller was shown, and when.
#[derive(Clone, Copy, Default)]
pub struct Ticket {
    version: u64,
    issued_s: f64,
}

impl Ticket {
    pub fn version(self) -> Version {
        Version { step: self.version, ..Version::default() }
    }
}

pub struct Owner {
    pub trainable: TrainablePart,
    version: u64,
    stepped_s: f64,
    turnaround_s: f64,
    /// The staleness of each gradient since the last step.
    pending: Vec<u64>,
    /// Rows since the last step, and what an even gate would have sent.
    pub rows: f32,
    pub fair_rows: f32,
    /// A shard's recent versions as they were served, since a pull arrives old.
    served: VecDeque<(Ticket, Arc<Quantized>)>,
    is_shard: bool,
}

impl Owner {
    pub fn new(trainable: TrainablePart, is_shard: bool) -> Self {
        let served = is_shard
            .then(|| (Ticket::default(), Arc::new(trainable.quantized().clone())))
            .into_iter()
            .collect();
        let (rows, fair_rows, pending) = Default::default();
        Self {
            trainable,
            version: 0,
            stepped_s: 0.0,
            turnaround_s: 1.2,
            pending,
            rows,
            fair_rows,
            served,
            is_shard,
        }
    }

    pub fn ticket(&self, now_s: f64) -> Ticket {
        Ticket { version: self.version, issued_s: now_s }
    }

    /// The shard as a pull that arrived at `at_s` found it.
    pub fn pulled(&self, at_s: f64) -> (Ticket, &Arc<Quantized>) {
        let (made, weights) =
            self.served.iter().rfind(|(made, _)| made.issued_s <= at_s).unwrap_or(&self.served[0]);
        (Ticket { issued_s: at_s, ..*made }, weights)
    }

    /// Whether a gradient for this ticket is fresh enough to take.
    pub fn spend(&mut self, ticket: Ticket, now_s: f64) -> bool {
        let staleness = self.version - ticket.version;
        if staleness <= STALENESS_MAX {
            self.turnaround_s +=
                0.05 * ((now_s - ticket.issued_s).min(8.0 * self.turnaround_s) - self.turnaround_s);
            self.pending.push(staleness);
        }
        staleness <= STALENESS_MAX
    }

    pub fn step_if_due(&mut self, now_s: f64, planned_s: f64) {
        let elapsed = Duration::from_secs_f64(now_s - self.stepped_s);
        let interval = self.trainable.step_interval(Duration::from_secs_f64(self.turnaround_s));
        let idle = self.pending.is_empty();
        if elapsed < interval || idle && (self.is_shard || elapsed < Duration::from_secs(3)) {
            return;
        }
        let (rows, fair_rows) = (std::mem::take(&mut self.rows), std::mem::take(&mut self.fair_rows));
        if fair_rows > 0.0 {
            self.trainable.balance(rows / fair_rows, elapsed);
        }
        let staleness = self.pending.iter().sum::<u64>() as f32 / self.pending.len().max(1) as f32;
        let planned = Some(Duration::from_secs_f64(planned_s));
        self.trainable.step(StepTiming { elapsed, planned, rate_scale: 1.0, staleness });
        self.pending.clear();
        (self.version, self.stepped_s) = (self.version + 1, now_s);
        if self.is_shard {
            self.served.push_back((self.ticket(now_s), Arc::new(self.trainable.quantized().clone())));
            while self.served.get(1).is_some_and(|(made, _)| made.issued_s < now_s - 10.0) {
                self.served.pop_front();
            }
        }
    }
}
