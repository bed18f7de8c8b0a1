//! One computer, which outlives the programs that run on it.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::channel::oneshot;
use hivemesh_links::{Access, Direction, Host, Nat};
use hivemesh_world::history::{Recorder, Unwatched};
use hivemesh_world::{Rng, Socket, World};
use parking_lot::Mutex;
use rand::SeedableRng;

use crate::clock::Clock;
use crate::disk::SimDisk;
use crate::executor::{Executor, Process};
use crate::life::Life;
use crate::network::{Inbox, Network, SimSocket};
use crate::processor::SimProcessor;

/// Cheap to clone.
#[derive(Clone)]
pub struct Machine(Arc<MachineInner>);

struct MachineInner {
    executor: Arc<Executor>,
    network: Arc<Network>,
    host: Host,
    clock: Arc<Clock>,
    disk: SimDisk,
    processor: Arc<Mutex<SimProcessor>>,
    rng: Mutex<Rng>,
    running: Mutex<Option<Arc<Process>>>,
}

impl Machine {
    pub(crate) fn new(
        executor: Arc<Executor>,
        network: Arc<Network>,
        clock: Arc<Clock>,
        mut rng: Rng,
    ) -> Self {
        let host = network.state.lock().add_port();
        let disk = SimDisk::new(Rng::from_rng(&mut rng));
        let (processor, rng, running) = (Arc::default(), Mutex::new(rng), Mutex::default());
        Self(Arc::new(MachineInner { executor, network, host, clock, disk, processor, rng, running }))
    }

    /// Machines are numbered from 0, in the order in which they were made.
    pub fn index(&self) -> usize {
        self.0.host.index()
    }

    pub fn host(&self) -> Host {
        self.0.host
    }

    /// Begins a new life, and kills the last if it still runs.
    pub fn boot(&self) -> (World, Arc<dyn Socket>) {
        self.boot_with(Arc::new(Unwatched))
    }

    pub fn boot_with(&self, recorder: Arc<dyn Recorder>) -> (World, Arc<dyn Socket>) {
        self.kill();
        let MachineInner { executor, network, host, clock, disk, processor, rng, running } = &*self.0;
        let process =
            Process::new(executor.clone(), processor.clone(), tracing::error_span!("machine", n = host.0));
        *running.lock() = Some(process.clone());
        network.state.lock().ports[host.index()].inbox = Some(Inbox::default());
        let fork = || Rng::from_rng(&mut *rng.lock());
        let life = Arc::new(Life {
            process: process.clone(),
            clock: clock.clone(),
            disk: disk.clone(),
            recorder,
            job_turn: Arc::default(),
            rng: Mutex::new(fork()),
        });
        let socket = SimSocket { network: network.clone(), host: *host, process };
        (World::new(life.clone(), life.clone(), life, fork()), Arc::new(socket))
    }

    /// Runs `work` as a part of the present life: it waits out pauses, and gives `None` if the life ends first.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let process = self.process()?;
        // Nothing is ever sent: the kill that drops this task is what wakes us.
        let (alive, mut died) = oneshot::channel::<()>();
        let (_running, finished) = oneshot::channel::<()>();
        process.spawn(Box::pin(async move { drop((finished.await, alive)) }));
        let mut work = pin!(work);
        poll_fn(|context| {
            if pin!(&mut died).poll(context).is_ready() {
                Poll::Ready(None)
            } else if process.holds(context.waker()) {
                Poll::Pending
            } else {
                work.as_mut().poll(context).map(Some)
            }
        })
        .await
    }

    /// Ends the life silently. What it wrote stays in the page cache, so only a power loss can lose it.
    pub fn kill(&self) {
        let Some(process) = self.0.running.lock().take() else { return };
        self.0.network.state.lock().ports[self.index()].inbox = None;
        self.0.clock.set_frozen(false);
        process.kill();
    }

    /// A kill that also loses or tears what was not synced.
    pub fn power_loss(&self) {
        self.kill();
        self.0.disk.0.lock().lose_power();
    }

    /// Stops all of the life's tasks. Packets wait in its socket's buffer.
    pub fn pause(&self, freeze_clock: bool) {
        if let Some(process) = self.process() {
            process.pause();
            self.0.clock.set_frozen(freeze_clock);
        }
    }

    pub fn resume(&self) {
        self.0.clock.set_frozen(false);
        self.process().inspect(|process| process.resume());
    }

    /// Booted and not killed; it may be paused.
    pub fn is_up(&self) -> bool {
        self.process().is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.process().is_some_and(|process| process.is_paused())
    }

    /// How many tasks the life has, for finding leaks.
    pub fn tasks(&self) -> usize {
        self.process().map_or(0, |process| process.tasks())
    }

    /// How often the life's tasks have been polled.
    pub fn turns(&self) -> u64 {
        self.process().map_or(0, |process| process.turns())
    }

    fn process(&self) -> Option<Arc<Process>> {
        self.0.running.lock().clone()
    }

    /// Its first public address, which is of no use to others if it is behind a router.
    pub fn address(&self) -> SocketAddr {
        self.access().addresses(self.0.host).next().expect("it has one family at least")
    }

    /// Packets to the old address vanish from now on.
    pub fn change_address(&self) {
        self.set_access(Access { moves: self.access().moves.wrapping_add(1), ..self.access() });
    }

    pub fn set_mbps(&self, up_mbps: f64, down_mbps: f64) {
        self.set_access(Access { up_mbps, down_mbps, ..self.access() });
    }

    /// How long a packet of somebody else in the household takes through the link, unless it is dropped.
    pub fn cross_traffic(&self, direction: Direction, payload_bytes: usize) -> Option<Duration> {
        self.0.network.cross_traffic(self.index(), direction, payload_bytes)
    }

    /// The packets that the router has dropped for want of room in its table, since the last call.
    pub fn take_overflows(&self) -> u64 {
        self.0.network.state.lock().ports[self.index()].endpoint.take_overflows()
    }

    /// The bytes that its link's queues have dropped since the last call, with a label for each direction.
    pub fn take_dropped_bytes(&self) -> [(&'static str, u64); 2] {
        self.0.network.state.lock().ports[self.index()].endpoint.take_dropped_bytes()
    }

    pub fn set_nat(&self, nat: Nat) {
        self.set_access(Access { nat, ..self.access() });
    }

    pub fn access(&self) -> Access {
        self.0.network.state.lock().ports[self.index()].endpoint.access()
    }

    pub fn set_access(&self, access: Access) {
        self.0.network.state.lock().ports[self.index()].endpoint.set_access(access);
    }

    /// In all its lives, IP and UDP headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.0.network.state.lock().ports[self.index()].sent_bytes
    }

    /// Sets the calendar wrong by `offset_s`, and makes both clocks run fast or slow.
    pub fn set_clock(&self, offset_s: f64, drift_ppm: f64) {
        self.0.clock.set_error(offset_s, drift_ppm);
    }

    /// At 0.1, every turn and every job takes ten times what it costs.
    pub fn set_cpu(&self, factor: f64) {
        self.0.processor.lock().factor = factor;
    }

    /// Holds the machine to a share of one core, from outside.
    pub fn set_cpu_cap(&self, cores: Option<f64>) {
        self.0.processor.lock().cap_cores = cores;
    }

    /// What all its work has cost, in all its lives.
    pub fn cpu_time(&self) -> Duration {
        self.0.processor.lock().spent
    }

    pub fn disk(&self) -> &SimDisk {
        &self.0.disk
    }
}

impl AsRef<Machine> for Machine {
    fn as_ref(&self) -> &Machine {
        self
    }
}
