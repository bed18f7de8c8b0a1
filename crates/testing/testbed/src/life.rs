//! One run of a program on a machine: what its [`World`](hivemesh_world::World) is made of.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{BoxFuture, pending, poll_fn};
use hivemesh_ids::stand_in;
use hivemesh_world::history::{Event, Recorder};
use hivemesh_world::{Disk, Rng, Runtime, Timer};
use parking_lot::Mutex;
use rand::Rng as _;

use crate::clock::Clock;
use crate::disk::{DiskState, SimDisk};
use crate::executor::Process;
use crate::limits::{COMPUTE, DISK_CACHED};
use crate::shared_cores;

pub struct Life {
    pub process: Arc<Process>,
    pub clock: Arc<Clock>,
    pub disk: SimDisk,
    pub recorder: Arc<dyn Recorder>,
    /// Jobs that are held back wait in line, or each would spend the same allowance.
    pub job_turn: Arc<tokio::sync::Mutex<()>>,
    pub rng: Mutex<Rng>,
}

impl Life {
    /// Runs `job` as a task of this life, so that it waits out a pause and never outlives a kill.
    fn after(&self, delay: Duration, job: impl FnOnce() + Send + 'static) {
        let mut timer = self.clock.timer(self.clock.now() + delay);
        self.process.spawn(Box::pin(async move {
            poll_fn(|context| timer.poll(context)).await;
            job();
        }));
    }

    /// As on a real disk, the job goes on even if its caller stops waiting.
    async fn on_disk<T: Send + 'static>(
        &self,
        speed: Speed,
        name: &str,
        job: impl FnOnce(&mut DiskState, &str) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let delay = match speed {
            Speed::Read if let Some(takes) = self.disk.0.lock().read_time => takes,
            Speed::Read | Speed::Cached => self.rng.lock().random_range(DISK_CACHED),
            Speed::Synced => self.disk.0.lock().fsync.mul_f64(self.rng.lock().random_range(0.5..1.5)),
        };
        let (sender, receiver) = oneshot::channel();
        let (disk, name) = (self.disk.clone(), name.to_owned());
        self.after(delay, move || drop(sender.send(job(&mut disk.0.lock(), &name))));
        match receiver.await {
            Ok(result) => result,
            Err(oneshot::Canceled) => pending().await,
        }
    }
}

enum Speed {
    Read,
    Cached,
    Synced,
}

impl Runtime for Life {
    fn now(&self) -> Instant {
        // Virtual time stands still within a turn or a job, but a stand-in's nodes must see how long their kernels take.
        match stand_in::is_on() {
            true => self.clock.now() + self.process.processor.lock().collect_kernels(),
            false => self.clock.now(),
        }
    }

    fn wall(&self) -> SystemTime {
        self.clock.wall()
    }

    fn timer(&self, due: Instant) -> Box<dyn Timer> {
        Box::new(self.clock.timer(due))
    }

    fn spawn(&self, work: BoxFuture<'static, ()>) {
        self.process.spawn(work);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        if stand_in::is_on() {
            let (processor, clock) = (self.process.processor.clone(), self.clock.clone());
            return self.process.spawn(Box::pin(shared_cores::run(processor, clock, job)));
        }
        let takes = self.rng.lock().random_range(COMPUTE).div_f64(self.process.processor.lock().factor);
        let (executor, processor) = (self.process.executor.clone(), self.process.processor.clone());
        let (clock, job_turn) = (self.clock.clone(), self.job_turn.clone());
        let mut timer = clock.timer(clock.now() + takes);
        self.process.spawn(Box::pin(async move {
            poll_fn(|context| timer.poll(context)).await;
            let _turn = job_turn.lock().await;
            timer.reset(clock.now() + processor.lock().next_job().saturating_sub(executor.now()));
            poll_fn(|context| timer.poll(context)).await;
            job();
            processor.lock().end_job(executor.now());
        }));
    }

    /// Only a stand-in's machines have several cores.
    fn spread(&self, threads: usize, job: Box<dyn FnOnce() + Send + '_>) -> Duration {
        self.process.processor.lock().threads = threads;
        job();
        Duration::ZERO
    }

    fn end_job(&self, deliver: Box<dyn FnOnce() + Send>) {
        if stand_in::is_on() { self.process.processor.lock().deliver = Some(deliver) } else { deliver() }
    }

    fn process_time(&self) -> Duration {
        self.process.processor.lock().spent
    }

    /// Only one thing runs at a time, so one clock serves both the tasks' thread and the job that is running.
    fn thread_time(&self) -> Duration {
        let mut processor = self.process.processor.lock();
        processor.collect_kernels();
        processor.spent - processor.spent_on_jobs
    }

    fn count_flops(&self, flops: f64) {
        self.process.processor.lock().spend_flops(flops);
    }
}

impl Recorder for Life {
    fn record(&self, event: Event<'_>) {
        if !self.process.is_dead() {
            self.recorder.record(event);
        }
    }
}

#[async_trait]
impl Disk for Life {
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        let read = |disk: &mut DiskState, name: &str| match disk.fails_reads {
            true => Err(io::Error::other("too many open files")),
            false => Ok(disk.read(name)),
        };
        self.on_disk(Speed::Read, name, read).await
    }

    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.on_disk(Speed::Cached, name, |disk, name| disk.write(name, bytes)).await
    }

    async fn append(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.on_disk(Speed::Cached, name, |disk, name| disk.append(name, bytes)).await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.on_disk(Speed::Synced, name, DiskState::sync).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let to = to.to_owned();
        self.on_disk(Speed::Synced, from, move |disk, from| disk.rename(from, &to)).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let (draft, to) = (format!("{}{name}", hivemesh_world::DRAFT_PREFIX), name.to_owned());
        self.write(&draft, bytes).await?;
        let finish =
            move |disk: &mut DiskState, draft: &str| disk.sync(draft).and_then(|()| disk.rename(draft, &to));
        self.on_disk(Speed::Synced, &draft, finish).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let remove = |disk: &mut DiskState, name: &str| {
            disk.remove(name);
            Ok(())
        };
        self.on_disk(Speed::Cached, name, remove).await
    }

    async fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.on_disk(Speed::Cached, prefix, |disk, prefix| Ok(disk.list(prefix))).await
    }
}
