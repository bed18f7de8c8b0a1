//! When a hosted expert's job runs on the card.
//!
//! Jobs are sorted into classes by kind and size, since a card that wins at 64 rows may lose at 8. A class's first job,
//! and one in so many after it, also runs on the processor. The card takes the jobs in between only if it was right and
//! faster. A job waits for it only a little longer than the processor would take, and is then done there.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError};
use std::time::{Duration, Instant};

use hivemesh_ids::{Fingerprint, PartId};
use hivemesh_model::offload::ExpertJob;
use parking_lot::Mutex;

use crate::arithmetic::Tensor;
use crate::checked::Difference;
use crate::{CardConfig, Failure, Gpu};

/// Of the card's memory.
pub const EXPERTS_BYTES: u64 = 512 << 20;
/// Room for 29 of `loom`'s experts. The rest is for the jobs' own buffers.
const WEIGHTS_BYTES_MAX: usize = 320 << 20;
/// No job has a larger buffer, and none has ten at once.
const BUFFER_BYTES_MAX: usize = 16 << 20;
/// An expert that has had no call for this long has probably gone to another node.
const UNUSED_MAX: Duration = Duration::from_secs(60);
/// A check takes the processor as long as ten calls, or three optimizer steps' iterations.
const CALLS_PER_CHECK: u32 = 256;
const STEPS_PER_CHECK: u32 = 16;
/// A job that the card takes this many times the processor's time over is late.
const LATE_FACTOR: u32 = 4;

pub struct Experts {
    pub(crate) gpu: Gpu,
    config: CardConfig,
    /// Held through a job. Others don't wait for it, since the node has cores for them.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    resident: BTreeMap<PartId, Resident>,
    classes: BTreeMap<Class, Standing>,
    /// A result that came too late to use, and when it was asked for. The card gets no more until it has come.
    overdue: Option<(Receiver<Vec<f32>>, Instant)>,
}

struct Resident {
    fingerprint: Fingerprint,
    weights: Tensor,
    last_used: Instant,
}

/// Calls have their rows, rounded up to a power of two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Forward(usize),
    Backward(usize),
    Step,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    jobs_until_check: u32,
    /// How long to wait for the card. `None` leaves the class to the processor.
    patience: Option<Duration>,
}

impl Class {
    /// `None` for a job that is empty, or too large for the card's memory.
    fn of(job: ExpertJob) -> Option<Self> {
        let (class, floats) = match job {
            ExpertJob::Call { spec, x, dy, .. } => {
                let rows = x.len() / spec.expert_width;
                let kind = if dy.is_some() { Self::Backward } else { Self::Forward };
                (kind(rows.next_power_of_two()), rows * spec.expert_hidden.max(spec.expert_width))
            }
            ExpertJob::NewtonSchulz { matrix, .. } => (Self::Step, matrix.len()),
        };
        (1..=BUFFER_BYTES_MAX / 4).contains(&floats).then_some(class)
    }
}

impl Experts {
    /// They have a driver's process of their own, or calls would queue behind the trunk's stages.
    pub fn open(config: CardConfig) -> Result<Self, Failure> {
        let gpu = Gpu::open((config.command)(), config.timeout, EXPERTS_BYTES)?;
        Ok(Self { gpu, config, state: Mutex::default() })
    }

    /// `None` leaves the job to the processor.
    pub fn run(&self, job: ExpertJob) -> Option<Vec<Vec<f32>>> {
        let (class, mut state) = (Class::of(job)?, self.state.try_lock()?);
        if !self.has_caught_up(&mut state) {
            return None;
        }
        let (mut standing, mut results) = (state.classes.get(&class).copied().unwrap_or_default(), None);
        if standing.jobs_until_check == 0 {
            standing.jobs_until_check = if class == Class::Step { STEPS_PER_CHECK } else { CALLS_PER_CHECK };
            standing.patience = self.check(&mut state, job);
        } else if let Some(patience) = standing.patience {
            let tensors = self.submit(&mut state, job)?;
            results = self.collect(&mut state, &tensors, patience);
            results.take_if(|results| {
                !results.iter().flatten().fold(true, |all, value| all & value.is_finite())
            });
            standing.patience.take_if(|_| results.is_none());
        }
        standing.jobs_until_check -= 1;
        state.classes.insert(class, standing);
        results.filter(|_| self.gpu.failure().is_none())
    }

    /// How long the card takes over a job that it has done before, and its error as a share of the results' size.
    pub fn measure(&self, job: ExpertJob) -> Option<(Duration, f64)> {
        self.compare(&mut self.state.lock(), job)
    }

    /// Returns the class's new patience.
    fn check(&self, state: &mut State, job: ExpertJob) -> Option<Duration> {
        let began = Instant::now();
        std::hint::black_box(job.as_usual());
        let (processor_time, (card_time, _)) = (began.elapsed(), self.compare(state, job)?);
        if self.config.ignores_speed {
            return Some(self.config.job_wait_max);
        }
        (card_time < processor_time).then(|| self.config.job_wait_max.min(LATE_FACTOR * processor_time))
    }

    fn compare(&self, state: &mut State, job: ExpertJob) -> Option<(Duration, f64)> {
        let mut time = || {
            let (began, tensors) = (Instant::now(), self.submit(state, job)?);
            Some((self.collect(state, &tensors, self.config.job_wait_max)?, began.elapsed()))
        };
        let _compiling_and_loading = time()?;
        let (found, card_time) = time()?;
        let judge = |(expected, found): (Vec<f32>, Vec<f32>)| {
            Difference::default().with(&expected, &found).judge(&self.gpu)
        };
        Some((card_time, job.at_full_precision().into_iter().zip(found).map(judge).fold(0.0, f64::max)))
    }

    /// `None` if there is no room for the expert.
    fn submit(&self, State { resident, .. }: &mut State, job: ExpertJob) -> Option<Vec<Tensor>> {
        match job {
            ExpertJob::NewtonSchulz { matrix, columns } => {
                Some(vec![self.gpu.newton_schulz(matrix, columns)])
            }
            ExpertJob::Call { spec, id: (part, fingerprint), weights, x, dy } => {
                let weights = match resident.remove(&part).filter(|kept| kept.fingerprint == fingerprint) {
                    Some(kept) => kept.weights,
                    None => {
                        resident.retain(|_, other| other.last_used.elapsed() < UNUSED_MAX);
                        let fits = 4 * (resident.len() + 1) * weights.width() <= WEIGHTS_BYTES_MAX;
                        fits.then(|| self.gpu.load_expert(weights, spec.expert_width))?
                    }
                };
                let tensors = self.gpu.call_expert(&weights, x, dy);
                resident.insert(part, Resident { fingerprint, weights, last_used: Instant::now() });
                Some(tensors)
            }
        }
    }

    fn collect(&self, state: &mut State, tensors: &[Tensor], patience: Duration) -> Option<Vec<Vec<f32>>> {
        let (asked, replies) =
            (Instant::now(), Vec::from_iter(tensors.iter().map(|tensor| self.gpu.request(tensor))));
        let wait = |reply: Receiver<_>| {
            let numbers = reply.recv_timeout(patience.saturating_sub(asked.elapsed()));
            match numbers {
                Err(RecvTimeoutError::Timeout) => state.overdue = Some((reply, asked)),
                Err(RecvTimeoutError::Disconnected) => drop(self.gpu.session.process.end(Failure::Crashed)),
                Ok(_) => {}
            }
            numbers.ok()
        };
        replies.into_iter().map(wait).collect()
    }

    fn has_caught_up(&self, state: &mut State) -> bool {
        state.overdue.take_if(|(reply, _)| reply.try_recv() != Err(TryRecvError::Empty));
        if state.overdue.as_ref().is_some_and(|(_, asked)| asked.elapsed() > self.config.timeout) {
            self.gpu.session.process.end(Failure::Hung);
        }
        state.overdue.is_none() && self.gpu.failure().is_none()
    }
}
