//! Everything that a node takes from outside: time, tasks, a socket, a disk and randomness.
//!
//! Node code reaches them only through [`World`] and [`Socket`], so the same code runs on a real
//! machine, behind shaped links, and on virtual time from a seed.

mod attack;
mod coalesce;
mod cores;
mod deadlines;
mod disk;
pub mod format;
pub mod history;
mod memory;
mod meter;
mod oldest_first;
pub mod real;
mod runtime;
mod slowdown;
mod socket;
mod suspicion;
mod task;
mod task_gate;
mod throttle;
mod work;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use futures::channel::oneshot;
use parking_lot::Mutex;
use rand::SeedableRng;

pub use attack::{Attack, Attacks};
pub use cores::Lane;
pub use disk::{DRAFT_PREFIX, Disk, SET_ASIDE_PREFIX};
pub use memory::{Memory, Reservation};
pub use meter::{Histogram, Meter, Readings};
pub use oldest_first::{OldestFirst, Turn};
pub use runtime::{Runtime, Timer};
pub use socket::{PACKET_BYTES_MAX, Socket};
pub use suspicion::{Offence, Suspicion};
pub use task::Task;
pub use work::{Work, WorkSeen};

use deadlines::{DeadlineKey, Deadlines, MARGIN_MAX};
use history::{Event, Recorder};
use task_gate::{TaskGate, TaskPriority};
use throttle::CpuThrottle;

/// A generator whose stream is the same on every platform.
pub type Rng = rand_chacha::ChaCha12Rng;

/// What one node is handed from its start until it stops. It is cheap to clone.
#[derive(Clone)]
pub struct World(Arc<WorldInner>);

struct WorldInner {
    runtime: Arc<dyn Runtime>,
    disk: Arc<dyn Disk>,
    recorder: Arc<dyn Recorder>,
    rng: Mutex<Rng>,
    meter: Meter,
    memory: Memory,
    cores: cores::Cores,
    deadlines: Mutex<Deadlines>,
    throttle: Mutex<CpuThrottle>,
    started: Instant,
    attacks: Mutex<Attacks>,
    suspicions: Mutex<suspicion::SuspicionQueue>,
    work_seen: Mutex<Option<WorkSeen>>,
}

impl World {
    pub fn new(
        runtime: Arc<dyn Runtime>,
        disk: Arc<dyn Disk>,
        recorder: Arc<dyn Recorder>,
        rng: Rng,
    ) -> Self {
        let (meter, attacks, suspicions) = Default::default();
        let deadlines = Mutex::new(Deadlines::new(runtime.now()));
        let throttle = Mutex::new(CpuThrottle::new(runtime.now()));
        Self(Arc::new(WorldInner {
            memory: Memory::default(),
            cores: Default::default(),
            started: runtime.now(),
            runtime,
            disk,
            recorder,
            rng: Mutex::new(rng),
            meter,
            deadlines,
            throttle,
            attacks,
            suspicions,
            work_seen: Mutex::default(),
        }))
    }

    /// This node's monotonic clock. It may drift, and may stand still while the machine sleeps.
    pub fn now(&self) -> Instant {
        self.0.runtime.now()
    }

    pub fn since(&self, earlier: Instant) -> Duration {
        self.now().saturating_duration_since(earlier)
    }

    /// This node's wall clock, which may be wrong by any amount.
    pub fn wall(&self) -> SystemTime {
        self.0.runtime.wall()
    }

    pub fn timer(&self, due: Instant) -> Box<dyn Timer> {
        self.0.runtime.timer(due)
    }

    /// Rounds up a time that need not be exact. Under a cap on the processor, this makes timers fire together.
    pub fn coalesce(&self, due: Instant) -> Instant {
        coalesce::next_tick(self.0.started, self.cpu_share(), due)
    }

    pub fn sleep_until(&self, due: Instant) -> impl Future<Output = ()> + Send + use<> {
        let mut timer = self.timer(self.coalesce(due));
        poll_fn(move |context| timer.poll(context))
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.sleep_until(self.now() + duration)
    }

    /// Lets the tasks that are ready run, and the timers that are due fire, in the middle of long work.
    pub fn give_way(&self) -> impl Future<Output = ()> + Send + use<> {
        tokio::task::yield_now()
    }

    /// The result of `work`, or `None` if `deadline` comes first.
    pub async fn before<T>(&self, deadline: Instant, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, mut timer) = (pin!(work), None);
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Ready(result) => Poll::Ready(Some(result)),
            // A busy runtime fires its timers late.
            Poll::Pending if self.now() >= deadline => Poll::Ready(None),
            Poll::Pending => timer.get_or_insert_with(|| self.timer(deadline)).poll(context).map(|()| None),
        })
        .await
    }

    /// The result of `work`, or `None` if the node is so short of processor that it must give up now to be
    /// sure of returning soon after `deadline`. `work` must end by that time itself, and is not begun if it
    /// has no chance. Call it from a task of [`Self::spawn_urgent`].
    pub async fn unless_starved<T>(&self, deadline: Instant, work: impl Future<Output = T>) -> Option<T> {
        struct Registration<'a>(&'a World, DeadlineKey);
        impl Drop for Registration<'_> {
            fn drop(&mut self) {
                self.0.0.deadlines.lock().remove(self.1);
            }
        }
        let now = self.now();
        let is_hopeless = {
            let deadlines = self.0.deadlines.lock();
            // It must not wait for another turn to end. All that have yet to begin would yield to it, and then to the next.
            if deadlines.is_time_up(deadline, now) {
                return None;
            }
            deadlines.is_hopeless(now)
        };
        let work = async {
            if is_hopeless {
                self.sleep_until(deadline.checked_sub(MARGIN_MAX).unwrap_or(now)).await;
                return None;
            }
            Some(work.await)
        };
        let (mut work, mut waiting) = (pin!(work), None);
        poll_fn(|context| {
            if let Poll::Ready(result) = work.as_mut().poll(context) {
                return Poll::Ready(result);
            }
            let mut deadlines = self.0.deadlines.lock();
            let Registration(_, entry) = waiting
                .get_or_insert_with(|| Registration(self, deadlines.add(deadline, context.waker().clone())));
            if deadlines.renew(*entry, context.waker()) { Poll::Pending } else { Poll::Ready(None) }
        })
        .await
    }

    /// Lets the tasks whose time is up go first. An urgent task calls this before it takes on a new deadline.
    pub async fn after_overdue(&self) {
        let mut gate = TaskGate::for_running_task(self.clone());
        poll_fn(|context| gate.poll(context)).await
    }

    /// Records that work has been waiting for this thread since `ready`.
    pub fn note_lag(&self, ready: Instant) {
        let now = self.now();
        self.0.deadlines.lock().note_lag(ready, now);
    }

    /// The longest that work has lately waited for this thread, or zero if none has waited long.
    pub fn lag(&self) -> Duration {
        let now = self.now();
        self.0.deadlines.lock().lag(now)
    }

    /// The result of `work`, or `None` if it takes longer than `limit`.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.before(self.now() + limit, work).await
    }

    /// Runs `work` until it ends or the node does.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.spawn_task(work, TaskPriority::Normal);
    }

    /// The same for a short task with a promised deadline, which never yields to another.
    pub fn spawn_urgent(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.spawn_task(work, TaskPriority::Urgent);
    }

    fn spawn_task(&self, work: impl Future<Output = ()> + Send + 'static, priority: TaskPriority) {
        let (mut gate, mut work) = (TaskGate::for_new_task(self.clone(), priority), Box::pin(work));
        self.0.runtime.spawn(Box::pin(poll_fn(move |context| {
            ready!(gate.poll(context));
            work.as_mut().poll(context)
        })));
    }

    /// Runs `work` until it ends, the node does, or the returned handle is dropped.
    pub fn spawn_owned(&self, work: impl Future<Output = ()> + Send + 'static) -> Task {
        let (work, handle) = futures::future::abortable(work);
        self.spawn(async move { work.await.unwrap_or_default() });
        Task(handle)
    }

    /// Runs heavy arithmetic away from the thread that answers the network.
    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        let runtime = self.0.runtime.clone();
        self.0.runtime.compute(Box::new(move || {
            let result = job();
            runtime.end_job(Box::new(move || drop(sender.send(result))));
        }));
        match receiver.await {
            Ok(result) => result,
            // The job is dropped only when the node is going down, and this task with it.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }

    /// Processor time that the node has used for everything, the network included.
    pub fn process_time(&self) -> Duration {
        self.0.runtime.process_time()
    }

    /// Runs arithmetic of about `flops` operations on the calling thread, and says how much processor time it
    /// took. Time in which the thread was throttled or pushed aside is not in that.
    pub fn timed<T>(&self, flops: f64, job: impl FnOnce() -> T) -> (T, Duration) {
        let began = self.0.runtime.thread_time();
        let result = job();
        self.0.runtime.count_flops(flops);
        (result, self.0.runtime.thread_time().saturating_sub(began))
    }

    /// The same for arithmetic too short to be worth timing. It only tells the simulator.
    pub fn count_flops(&self, flops: f64) {
        self.0.runtime.count_flops(flops);
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    /// A fresh generator, forked from this node's.
    pub fn rng(&self) -> Rng {
        Rng::from_rng(&mut *self.0.rng.lock())
    }

    pub fn memory(&self) -> &Memory {
        &self.0.memory
    }

    pub fn meter(&self) -> &Meter {
        &self.0.meter
    }

    /// Whether the lab or the simulator has turned this node to `attack`. Only code behind the feature `hostile` asks.
    pub fn is_attacking(&self, attack: Attack) -> bool {
        self.0.attacks.lock().has(attack)
    }

    pub fn set_attacks(&self, attacks: Attacks) {
        *self.0.attacks.lock() = attacks;
    }

    /// Reports a member to the organiser, in this node's name. It takes nothing away from the suspect.
    pub fn suspect(&self, suspicion: Suspicion) {
        if self.0.suspicions.lock().push(&suspicion) {
            self.record(Event::Suspect(&suspicion));
        }
    }

    /// What has been reported since the last call.
    pub fn take_suspicions(&self) -> Vec<Suspicion> {
        self.0.suspicions.lock().take()
    }

    /// Adds to the history, if one is being recorded. Call it before anyone else can see the event's effect.
    pub fn record(&self, event: Event<'_>) {
        self.0.recorder.record(event);
    }

    pub fn record_all(&self, events: &[Event<'_>]) {
        self.0.recorder.record_all(events);
    }
}
