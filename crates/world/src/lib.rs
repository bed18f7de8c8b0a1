//! Everything that a node takes from outside: time, tasks, a socket, a disk and chance.
//!
//! Node code reaches them only through [`World`] and [`Socket`], so the same code runs on a real
//! machine, behind shaped links, and on virtual time from a seed.

mod disk;
pub mod history;
mod meter;
pub mod real;
mod runtime;
mod socket;
mod task;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::channel::oneshot;
use parking_lot::Mutex;
use rand::SeedableRng;

pub use disk::{Disk, SET_ASIDE_PREFIX};
pub use meter::{Histogram, Meter, Readings};
pub use runtime::{Runtime, Timer};
pub use socket::{PACKET_BYTES_MAX, Socket};
pub use task::Task;

use history::{Event, Recorder};

/// A generator whose stream is the same on every platform.
pub type Rng = rand_chacha::ChaCha12Rng;

/// One life of one node. Cheap to clone.
#[derive(Clone)]
pub struct World(Arc<Handles>);

struct Handles {
    runtime: Arc<dyn Runtime>,
    disk: Arc<dyn Disk>,
    recorder: Arc<dyn Recorder>,
    rng: Mutex<Rng>,
    meter: Meter,
}

impl World {
    pub fn new(
        runtime: Arc<dyn Runtime>,
        disk: Arc<dyn Disk>,
        recorder: Arc<dyn Recorder>,
        rng: Rng,
    ) -> Self {
        Self(Arc::new(Handles { runtime, disk, recorder, rng: Mutex::new(rng), meter: Meter::default() }))
    }

    /// This node's monotonic clock. It may drift, and may stand still while the machine sleeps.
    pub fn now(&self) -> Instant {
        self.0.runtime.now()
    }

    pub fn since(&self, earlier: Instant) -> Duration {
        self.now().saturating_duration_since(earlier)
    }

    /// This node's calendar, which may be wrong by any amount.
    pub fn wall(&self) -> SystemTime {
        self.0.runtime.wall()
    }

    pub fn timer(&self, due: Instant) -> Box<dyn Timer> {
        self.0.runtime.timer(due)
    }

    pub fn sleep_until(&self, due: Instant) -> impl Future<Output = ()> + Send + use<> {
        let mut timer = self.timer(due);
        std::future::poll_fn(move |context| timer.poll(context))
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.sleep_until(self.now() + duration)
    }

    /// Lets the tasks that are ready run, and the timers that are due ring, in the middle of long work.
    pub fn give_way(&self) -> impl Future<Output = ()> + Send + use<> {
        tokio::task::yield_now()
    }

    /// The result of `work`, or `None` if `deadline` comes first.
    pub async fn before<T>(&self, deadline: Instant, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            result = work => Some(result),
            () = self.sleep_until(deadline) => None,
        }
    }

    /// The result of `work`, or `None` if it takes longer than `limit`.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.before(self.now() + limit, work).await
    }

    /// Runs `work` until it ends or the node does.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.runtime.spawn(Box::pin(work));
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
        self.0.runtime.compute(Box::new(move || drop(sender.send(job()))));
        match receiver.await {
            Ok(result) => result,
            // The job is dropped only when the node is going down, and this task with it.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.0.disk
    }

    /// A fresh generator, forked from this node's.
    pub fn rng(&self) -> Rng {
        Rng::from_rng(&mut *self.0.rng.lock())
    }

    pub fn meter(&self) -> &Meter {
        &self.0.meter
    }

    /// Tells the witness, if there is one. Call it before anyone else can see the event's effect.
    pub fn record(&self, event: Event<'_>) {
        self.0.recorder.record(event);
    }
}
