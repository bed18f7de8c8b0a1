//! A thread on which a client or a node runs, and waiting for it from Python.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use hivemesh_client::CallError;
use hivemesh_world::{Disk, World, real};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::errors::{Closed, raise};

/// How often a waiting call looks for Ctrl-C: too short for a person to notice.
const SIGNAL_POLL: Duration = Duration::from_millis(50);
/// A call's own thread stops waiting this long after it asked. The worker gives up sooner, unless it is kept from it.
const WAIT_MAX: Duration = Duration::from_millis(2800);

/// The one that has a worker's thread. A child of `fork` has not, and may find the thread's locks held for ever.
#[derive(Clone, Copy)]
struct Process(u32);

impl Process {
    fn is_this(self) -> bool {
        self.0 == std::process::id()
    }

    fn check(self) -> PyResult<()> {
        let words = "a connection doesn't survive fork; call hivemesh.connect again in the child";
        self.is_this().then_some(()).ok_or_else(|| Closed::new_err(words))
    }
}

/// Stops when it is dropped, and every task on it too.
pub struct Worker {
    pub world: World,
    running: Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
    process: Process,
}

impl Worker {
    pub fn start(disk: Arc<dyn Disk>) -> PyResult<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let world = runtime.block_on(async { real::world(disk) });
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::Builder::new().name("hivemesh".into()).spawn(move || {
            let _ = runtime.block_on(stopped);
        })?;
        Ok(Self { world, running: Mutex::new(Some((stop, thread))), process: Process(std::process::id()) })
    }

    /// To be called before anything that the thread uses is touched.
    pub fn check_process(&self) -> PyResult<()> {
        self.process.check()
    }

    pub fn begin<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> TaskHandle<T> {
        let (sender, receiver) = mpsc::sync_channel(1);
        match self.process.is_this() {
            true => self.world.spawn(async move { drop(sender.send(work.await)) }),
            false => std::mem::forget(work),
        }
        TaskHandle { receiver: Mutex::new(receiver), process: self.process, deadline: None }
    }

    /// The same for calls with the promised deadline, which were `asked` for then.
    pub fn begin_call<T: Send + 'static>(
        &self,
        asked: Instant,
        work: impl Future<Output = T> + Send + 'static,
    ) -> TaskHandle<T> {
        TaskHandle { deadline: Some((self.world.clone(), asked + WAIT_MAX)), ..self.begin(work) }
    }

    /// When a call was asked for, if Python has been preparing it for so many seconds.
    pub fn asked(&self, ago_s: f64) -> PyResult<Instant> {
        self.check_process()?;
        let (now, ago) = (self.world.now(), Duration::try_from_secs_f64(ago_s).unwrap_or_default());
        Ok(now.checked_sub(ago).unwrap_or(now))
    }

    pub fn run<T: Send + 'static>(
        &self,
        py: Python<'_>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> PyResult<T> {
        self.begin(work).wait(py)
    }

    /// Returns once nothing on it can touch its folder or its socket.
    pub fn stop(&self, py: Python<'_>) {
        let running = self.process.is_this().then(|| self.running.lock().take());
        if let Some((stop, thread)) = running.flatten() {
            drop(stop);
            py.detach(|| drop(thread.join()));
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if !self.process.is_this() {
            std::mem::forget(self.running.get_mut().take());
        }
    }
}

/// Work under way. It runs to its end even if nobody waits for it.
pub struct TaskHandle<T> {
    receiver: Mutex<mpsc::Receiver<T>>,
    process: Process,
    deadline: Option<(World, Instant)>,
}

impl<T: Send> TaskHandle<T> {
    /// Other Python threads run meanwhile, and Ctrl-C interrupts it.
    pub fn wait(&self, py: Python<'_>) -> PyResult<T> {
        self.process.check()?;
        loop {
            let left = self.deadline.as_ref().map(|(world, due)| due.saturating_duration_since(world.now()));
            let pause = left.map_or(SIGNAL_POLL, |left| left.min(SIGNAL_POLL));
            match py.detach(|| self.receiver.lock().recv_timeout(pause)) {
                Ok(result) => return Ok(result),
                Err(RecvTimeoutError::Timeout) if pause < SIGNAL_POLL => {
                    return Err(raise(CallError::Starved));
                }
                Err(RecvTimeoutError::Timeout) => py.check_signals()?,
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(Closed::new_err("this connection is closed; call hivemesh.connect again"));
                }
            }
        }
    }
}
