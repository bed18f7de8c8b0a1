//! When hosted experts' jobs run on the card.
//!
//! Jobs are sorted into classes by kind and size, since a card that wins at 128 rows may lose at 8. A class's first job,
//! and one in so many after it, also runs on the processor. The card takes the jobs in between only if it was right and
//! faster. A job waits for it only a little longer than the processor would take, and is then done there.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError};
use std::time::{Duration, Instant};

use hivemesh_ids::{Fingerprint, PartId};
use hivemesh_model::ModelSpec;
use hivemesh_model::offload::{ExpertCalls, ExpertJob};
use parking_lot::Mutex;

use crate::arithmetic::Tensor;
use crate::arithmetic::expert::{BLOCK_ROWS, block_words, slot_words};
use crate::checked::Difference;
use crate::{CardConfig, Failure, Gpu, Traffic};

/// Of the card's memory.
pub const EXPERTS_BYTES: u64 = 320 << 20;
/// Every driver allows a buffer of this size, which holds 42 of `loom`'s experts. The rest is for the jobs' own buffers.
const WEIGHTS_BYTES_MAX: usize = 128 << 20;
/// Four groups. All their memory is audited for each job, so small experts get no more.
const SLOTS_MAX: usize = 64;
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
    /// Those of the smallest class of calls that the card takes.
    fewest_rows: Mutex<Option<usize>>,
}

#[derive(Default)]
struct State {
    /// A row for each expert, from the first call.
    slots: Option<Tensor>,
    resident: BTreeMap<PartId, Resident>,
    classes: BTreeMap<Class, Standing>,
    /// A result that came too late to use, and when it was asked for. The card gets no more until it has come.
    overdue: Option<(Receiver<Vec<f32>>, Instant)>,
}

struct Resident {
    fingerprint: Fingerprint,
    slot: usize,
    last_used: Instant,
}

/// Calls have their rows, rounded up to a power of two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Forward(usize),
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
            ExpertJob::Forward { spec, .. } => {
                slot_words(spec)?;
                let rows = job.inputs().map(<[f32]>::len).sum::<usize>() / spec.expert_width;
                (Self::Forward(rows.next_power_of_two()), rows.min(1) * block_words(spec))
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
        Ok(Self { gpu, config, state: Mutex::default(), fewest_rows: Mutex::default() })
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
            results = self.collect(&mut state, job, &tensors, patience);
            results.take_if(|results| {
                !results.iter().flatten().fold(true, |all, value| all & value.is_finite())
            });
            standing.patience.take_if(|_| results.is_none());
        }
        standing.jobs_until_check -= 1;
        state.classes.insert(class, standing);
        *self.fewest_rows.lock() = state.classes.iter().find_map(|(class, standing)| match class {
            Class::Forward(rows) => standing.patience.and(Some(*rows)),
            Class::Step => None,
        });
        results.filter(|_| self.gpu.failure().is_none())
    }

    /// Whether it has been the faster at forward calls of so many rows, or of fewer.
    pub fn takes_rows(&self, rows: usize) -> bool {
        self.fewest_rows.lock().is_some_and(|fewest| fewest <= rows.next_power_of_two())
    }

    /// How long the card takes over a job that it has done before, and its error as a share of the results' size.
    pub fn measure(&self, job: ExpertJob) -> Option<(Duration, f64)> {
        self.compare(&mut self.state.lock(), job)
    }

    /// Since this was last called.
    pub fn take_traffic(&self) -> Traffic {
        self.gpu.take_traffic()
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
            Some((self.collect(state, job, &tensors, self.config.job_wait_max)?, began.elapsed()))
        };
        let _compiling_and_loading = time()?;
        let (found, card_time) = time()?;
        let judge = |(expected, found): (Vec<f32>, Vec<f32>)| {
            Difference::default().with(&expected, &found).judge(&self.gpu)
        };
        Some((card_time, job.at_full_precision().into_iter().zip(found).map(judge).fold(0.0, f64::max)))
    }

    /// `None` if there is no room for the experts.
    fn submit(&self, state: &mut State, job: ExpertJob) -> Option<Vec<Tensor>> {
        let (spec, experts) = match job {
            ExpertJob::NewtonSchulz { matrix, columns } => {
                return Some(vec![self.gpu.newton_schulz(matrix, columns)]);
            }
            ExpertJob::Forward { spec, experts } => (spec, experts),
        };
        let mut blocks = Vec::new();
        for calls in experts {
            let slot = self.slot_for(state, spec, calls)?;
            let rows = calls.inputs.iter().flat_map(|(_, x)| x.chunks(BLOCK_ROWS * spec.expert_width));
            blocks.extend(rows.map(|rows| (slot, rows)));
        }
        let (slots, blocks_max) =
            (state.slots.as_ref()?, 1 << (BUFFER_BYTES_MAX / 4 / block_words(spec)).ilog2());
        Some(blocks.chunks(blocks_max).map(|blocks| self.gpu.call_experts(spec, slots, blocks)).collect())
    }

    /// Loads the expert's present weights, unless they are there.
    fn slot_for(&self, state: &mut State, spec: &ModelSpec, calls: &ExpertCalls) -> Option<usize> {
        let (State { slots, resident, .. }, words, fingerprint) =
            (state, slot_words(spec)?, calls.expert.fingerprint());
        let count = Some(SLOTS_MAX.min(WEIGHTS_BYTES_MAX / 4 / words)).filter(|&count| count > 0)?;
        let (slots, kept) =
            (slots.get_or_insert_with(|| self.gpu.tensor(count, words)), resident.remove(&calls.part));
        let slot = kept.as_ref().map(|kept| kept.slot).or_else(|| {
            resident.retain(|_, other| other.last_used.elapsed() < UNUSED_MAX);
            (0..count).find(|&slot| resident.values().all(|other| other.slot != slot))
        })?;
        if kept.is_none_or(|kept| kept.fingerprint != fingerprint) {
            self.gpu.load_expert(spec, slots, slot, calls.expert.quantized());
        }
        resident.insert(calls.part, Resident { fingerprint, slot, last_used: Instant::now() });
        Some(slot)
    }

    fn collect(
        &self,
        state: &mut State,
        job: ExpertJob,
        tensors: &[Tensor],
        patience: Duration,
    ) -> Option<Vec<Vec<f32>>> {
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
        let replies: Vec<Vec<f32>> = replies.into_iter().map(wait).collect::<Option<_>>()?;
        let ExpertJob::Forward { spec, .. } = job else { return Some(replies) };
        let (outputs, mut start) = (replies.concat(), 0);
        let output = |x: &[f32]| {
            let own = outputs[start..][..x.len()].to_vec();
            start += x.len().next_multiple_of(BLOCK_ROWS * spec.expert_width);
            own
        };
        Some(job.inputs().map(output).collect())
    }

    fn has_caught_up(&self, state: &mut State) -> bool {
        state.overdue.take_if(|(reply, _)| reply.try_recv() != Err(TryRecvError::Empty));
        if state.overdue.as_ref().is_some_and(|(_, asked)| asked.elapsed() > self.config.timeout) {
            self.gpu.session.process.end(Failure::Hung);
        }
        state.overdue.is_none() && self.gpu.failure().is_none()
    }
}
