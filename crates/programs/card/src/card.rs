//! When a node's steps run on its card.
//!
//! The card is opened at the first step that is offered. It must agree with the processor on small models of noise, and
//! then on one of the node's own steps, on which it must also be the faster. Only then does a step depend on it, and
//! now and then one is checked again. Every result must also match a second run (`checksum.rs`).
//! After any failure the node trains on the processor, and later starts over.
//!
//! While it is in use it is also offered the experts' jobs (`experts.rs`), and a failure there ends both.

use std::process::Command;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use hivemesh_model::device::{Accelerator, Lease};
use hivemesh_model::offload::ExpertJob;
use hivemesh_model::{ModelSpec, Pass};
use parking_lot::Mutex;

use crate::experts::{EXPERTS_BYTES, Experts};
use crate::room::{Needs, Room};
use crate::{Checked, Comparison, Failure, Gpu, Trial};

/// A guess at the width under which starting the card's kernels takes longer than the processor's whole step.
const WIDTH_MIN: usize = 256;
/// A checked step has the processor multiply at full precision, which takes up to this many times as long as usual.
const SPEEDUP_MIN: u32 = 2;
/// The first checked step also compiles shaders, so it alone doesn't show that a card is slow.
const SLOW_STEPS_MAX: u32 = 2;
/// A wait doubles at most this many times.
const DOUBLINGS_MAX: u32 = 5;
/// A card that has had no step for this long is closed, which frees its memory.
const UNUSED_MAX: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub struct CardConfig {
    /// Starts a process that calls [`crate::serve`].
    pub command: Arc<dyn Fn() -> Command + Send + Sync>,
    /// How long the driver may take over any one result.
    pub timeout: Duration,
    /// How long an expert's job waits for the card at most, or twice if it is checked. The processor then does it.
    pub job_wait_max: Duration,
    /// From the first check to the second, and from the first failure to the next try. Later waits are longer.
    pub first_wait: Duration,
    /// Uses a card that is right even where it doesn't pay. It gains nothing, and is for tests on a software driver
    /// (journal/gpu.md).
    pub ignores_speed: bool,
    /// Called on each thread that runs a step's jobs.
    pub on_thread_start: Arc<dyn Fn() + Send + Sync>,
}

impl CardConfig {
    pub fn new(command: impl Fn() -> Command + Send + Sync + 'static) -> Self {
        Self {
            command: Arc::new(command),
            timeout: Duration::from_secs(30),
            job_wait_max: Duration::from_millis(100),
            first_wait: Duration::from_secs(60),
            ignores_speed: false,
            on_thread_start: Arc::new(|| ()),
        }
    }

    fn wait_after(&self, count: u32) -> Instant {
        Instant::now() + self.first_wait * (1 << count.min(DOUBLINGS_MAX))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum CardStatus {
    /// No step has been offered lately, or the card may not be used.
    Closed,
    /// Why the last step that was offered could never run on it.
    Unsuited(String),
    Checking,
    /// With the card's name.
    InUse(String),
    Failed(Failure),
}

/// Starts with no leave to use the card; see [`Card::allow`]. Cheap to clone.
#[derive(Clone)]
pub struct Card {
    config: CardConfig,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    memory_limit_bytes: Option<u64>,
    is_opening: bool,
    open: Option<Open>,
    unsuited: Option<String>,
    /// The last one, and when to try again.
    failure: Option<(Failure, Instant)>,
    failures: u32,
}

struct Open {
    gpu: Gpu,
    room: Arc<Room>,
    leases: Vec<Weak<StepLease>>,
    last_used: Instant,
    /// The step that is being checked.
    check: Option<(Checked, Weak<StepLease>)>,
    next_check: Instant,
    checks_passed: u32,
    slow_steps: u32,
    /// Whether the limit has room for the experts beside one step.
    has_room_for_experts: bool,
    /// From their first job. It is filled once their own process has started.
    experts: Option<Arc<OnceLock<Arc<Experts>>>>,
}

struct StepLease {
    gpu: Gpu,
    is_checked: bool,
    on_thread_start: Arc<dyn Fn() + Send + Sync>,
}

impl Lease for StepLease {
    fn run(&self, job: Box<dyn FnOnce() + Send>) {
        let on_thread_start = self.on_thread_start.clone();
        std::thread::spawn(move || {
            on_thread_start();
            job();
        });
    }

    fn has_failed(&self) -> bool {
        !self.is_checked && self.gpu.failure().is_some()
    }
}

impl Card {
    pub fn new(config: CardConfig) -> Self {
        Self { config, state: Arc::default() }
    }

    /// Says how much of the card's memory may be used, if any. A change kills the driver's process at once, and so drops
    /// the steps on it. Call it every few seconds.
    pub fn allow(&self, memory_limit_bytes: Option<u64>) {
        let mut state = self.state.lock();
        state.memory_limit_bytes = memory_limit_bytes;
        state.review(&self.config);
    }

    pub fn status(&self) -> CardStatus {
        let state = &mut *self.state.lock();
        state.review(&self.config);
        match (&state.unsuited, &state.open, &state.failure) {
            (Some(reason), ..) => CardStatus::Unsuited(reason.clone()),
            (_, Some(open), _) if open.checks_passed > 0 => CardStatus::InUse(open.gpu.name().into()),
            (_, Some(_), _) => CardStatus::Checking,
            (.., Some((failure, _))) => CardStatus::Failed(failure.clone()),
            _ if state.is_opening => CardStatus::Checking,
            _ => CardStatus::Closed,
        }
    }

    /// Whether the card has had any work of ours since then.
    pub fn has_worked_since(&self, since: Instant) -> bool {
        let has_worked = |gpu: &Gpu| gpu.session.has_worked_since(since);
        let either = |open: &Open| {
            has_worked(&open.gpu) || open.experts().is_some_and(|experts| has_worked(&experts.gpu))
        };
        self.state.lock().open.as_ref().is_some_and(either)
    }

    /// While it is paused, steps wait and the card gets no new work. That shows whether others are using it.
    pub fn set_paused(&self, is_paused: bool) {
        self.state.lock().open.iter().for_each(|open| open.gpu.session.set_paused(is_paused));
    }

    /// `None` unless the card is in use, and ready for their jobs.
    fn experts(&self) -> Option<Arc<Experts>> {
        let state = &mut *self.state.lock();
        state.review(&self.config);
        let open = state.open.as_mut().filter(|open| open.checks_passed > 0 && open.has_room_for_experts)?;
        if open.experts.is_none() {
            let (opened, gpu, config) =
                (open.experts.insert(Arc::default()).clone(), open.gpu.clone(), self.config.clone());
            gpu.session.set_aside(EXPERTS_BYTES);
            std::thread::spawn(move || {
                (config.on_thread_start)();
                match Experts::open(config) {
                    Ok(experts) => drop(opened.set(experts.into())),
                    Err(failure) => drop(gpu.session.process.end(failure)),
                }
            });
        }
        open.experts().filter(|_| !open.gpu.session.is_paused()).cloned()
    }

    fn open_and_try(&self, memory_limit_bytes: u64) {
        (self.config.on_thread_start)();
        match Gpu::open((self.config.command)(), self.config.timeout, memory_limit_bytes) {
            Err(failure) => self.state.lock().note_failure(failure, &self.config),
            Ok(gpu) => {
                self.state.lock().open = Some(Open::new(gpu.clone()));
                for spec in [ModelSpec::tiny(), ModelSpec::tiny_nemotron_h()] {
                    let _the_card_keeps_its_failure = Trial::new(&spec, 2).compare(&gpu);
                }
            }
        }
        self.state.lock().is_opening = false;
    }
}

impl std::fmt::Debug for Card {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.status().fmt(f)
    }
}

impl Accelerator for Card {
    fn offer(&self, pass: Pass, spec: &ModelSpec, tokens: usize) -> (Pass, Option<Arc<dyn Lease>>) {
        let (state, needs, now) = (&mut *self.state.lock(), Needs::of(spec, tokens), Instant::now());
        state.review(&self.config);
        let Some(limit) = state.memory_limit_bytes else { return (pass, None) };
        let buffer_bytes_max =
            state.open.as_ref().map_or(u64::MAX, |open| open.gpu.session.adapter.buffer_bytes_max);
        state.unsuited = if spec.width < WIDTH_MIN && !self.config.ignores_speed {
            Some("this model is too small for a graphics card to help".into())
        } else if spec.mamba().state > 0 {
            Some("a graphics card can't run Mamba blocks that have a state".into())
        } else if needs.of_one_step() > limit {
            let megabytes = needs.of_one_step().div_ceil(1_000_000);
            Some(format!(
                "a step needs {megabytes} MB of the graphics card's memory, which is over its limit"
            ))
        } else {
            (needs.largest_buffer > buffer_bytes_max)
                .then(|| "a step is too large for this graphics card".into())
        };
        if state.unsuited.is_some() || state.is_opening {
            return (pass, None);
        }
        let Some(open) = &mut state.open else {
            state.is_opening = state.failure.as_ref().is_none_or(|(_, retry)| now >= *retry);
            if state.is_opening {
                let card = self.clone();
                std::thread::spawn(move || card.open_and_try(limit));
            }
            return (pass, None);
        };

        let is_checked = open.check.is_none() && now >= open.next_check;
        open.has_room_for_experts = open.experts.is_some() || needs.of_one_step() + EXPERTS_BYTES <= limit;
        let for_experts = if open.has_room_for_experts { EXPERTS_BYTES } else { 0 };
        let seat = open.room.seat(limit.saturating_sub(needs.shared + for_experts), needs);
        let Some(seat) = seat.filter(|_| open.checks_passed > 0 || is_checked) else { return (pass, None) };
        open.gpu.weights.lock().bytes_max = needs.weights as usize;
        let (gpu, on_thread_start) = (open.gpu.in_seat(seat), self.config.on_thread_start.clone());
        let lease = Arc::new(StepLease { gpu: open.gpu.clone(), is_checked, on_thread_start });
        open.leases.push(Arc::downgrade(&lease));
        let pass = if is_checked {
            pass.on(open.check.insert((Checked::new(gpu), Arc::downgrade(&lease))).0.clone())
        } else {
            pass.on(gpu)
        };
        (pass, Some(lease))
    }

    fn run(&self, job: ExpertJob) -> Option<Vec<Vec<f32>>> {
        self.experts()?.run(job)
    }

    fn takes_rows(&self, rows: usize) -> bool {
        // Only a job starts their process, and small experts' jobs are never offered.
        let state = self.state.lock();
        let open = state.open.as_ref().filter(|open| !open.gpu.session.is_paused());
        open.and_then(Open::experts).is_some_and(|experts| experts.takes_rows(rows))
    }
}

impl State {
    fn review(&mut self, config: &CardConfig) {
        let Some(open) = &mut self.open else { return };
        open.review_check(config);
        if !open.leases.is_empty() {
            open.last_used = Instant::now();
        }
        open.leases.retain(|lease| lease.strong_count() > 0);
        let session = &open.gpu.session;
        if self.memory_limit_bytes != Some(session.memory_limit_bytes)
            || open.last_used.elapsed() > UNUSED_MAX
        {
            session.process.end(Failure::Released);
        }
        if let Some(failure) = open.experts().and_then(|experts| experts.gpu.failure()) {
            session.process.end(failure);
        }
        if let Some(failure) = open.gpu.failure() {
            self.note_failure(failure, config);
        }
    }

    fn note_failure(&mut self, failure: Failure, config: &CardConfig) {
        (self.open, self.failure) = (None, None);
        let count = match failure {
            Failure::Released => return,
            Failure::NoCard | Failure::Slower => DOUBLINGS_MAX,
            _ => {
                tracing::warn!("training goes on with the processor: {failure}");
                // A card that was wrong once may pass the next check by luck.
                if matches!(failure, Failure::Disagreed(_)) { DOUBLINGS_MAX } else { self.failures }
            }
        };
        (self.failure, self.failures) = (Some((failure, config.wait_after(count))), self.failures + 1);
    }
}

impl Drop for Open {
    /// Steps that wait for a pause to end must come to see that the card is gone.
    fn drop(&mut self) {
        self.gpu.session.set_paused(false);
        self.experts().map(|experts| experts.gpu.session.process.end(Failure::Released));
    }
}

impl Open {
    fn new(gpu: Gpu) -> Self {
        let now = Instant::now();
        Self {
            gpu,
            room: Arc::default(),
            leases: Vec::new(),
            last_used: now,
            check: None,
            next_check: now,
            checks_passed: 0,
            slow_steps: 0,
            has_room_for_experts: false,
            experts: None,
        }
    }

    fn experts(&self) -> Option<&Arc<Experts>> {
        self.experts.as_ref()?.get()
    }

    /// A checked step that was dropped half way shows nothing, and the next is checked in its place.
    fn review_check(&mut self, config: &CardConfig) {
        let Some((checked, _)) = self.check.take_if(|(_, lease)| lease.strong_count() == 0) else { return };
        let comparison @ Comparison { is_complete: true, .. } = checked.comparison() else { return };
        tracing::info!("checked a step on {}: {comparison:?}", self.gpu.name());
        // Later checks share the card with other steps, so their times say nothing.
        if SPEEDUP_MIN * comparison.card_time < comparison.processor_time
            || self.checks_passed > 0
            || config.ignores_speed
        {
            (self.next_check, self.checks_passed) =
                (config.wait_after(self.checks_passed), self.checks_passed + 1);
        } else {
            self.slow_steps += 1;
        }
        if self.slow_steps == SLOW_STEPS_MAX {
            self.gpu.session.process.end(Failure::Slower);
        }
    }
}
