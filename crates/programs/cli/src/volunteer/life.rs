//! One life of the node, on a thread of its own. Dropping it ends every task.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use hivemesh_net::{Goodbye, Net};
use hivemesh_world::World;
use hivemesh_world::real::{self, Folder, TokioRuntime};
use thread_priority::ThreadPriority;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use super::BackOffPolicy;
use super::drivers::Drivers;
use super::socket::ClosableSocket;
use crate::limits::TICK;

/// The threads for arithmetic, and again for the disk. Each thread keeps a heap of its own, so more of them cost memory.
const WORKER_THREADS: usize = 8;

pub struct Life {
    pub world: World,
    pub socket: Arc<ClosableSocket>,
    _running: oneshot::Sender<()>,
    last_jobs: LastJobs,
}

/// What a life's threads had begun when it ended. Some may be writing to its store, or waiting for a disk that hangs.
#[derive(Default)]
pub struct LastJobs(Option<oneshot::Receiver<()>>);

impl LastJobs {
    pub async fn finish(&mut self) {
        if let Some(finished) = &mut self.0 {
            let _ = finished.await;
        }
        self.0 = None;
    }
}

impl Life {
    pub fn begin(
        disk: Folder,
        address: SocketAddr,
        any_port_will_do: bool,
        policy: BackOffPolicy,
        drivers: Drivers,
    ) -> Result<Self> {
        let (sender, receiver) = std::sync::mpsc::channel();
        let ((running, ended), (finishing, finished)) = (oneshot::channel(), oneshot::channel());
        std::thread::Builder::new().name("node".into()).spawn(move || {
            let workers = arithmetic_pool(policy).expect("the system has room for a pool of threads");
            let runtime =
                Builder::new_current_thread().max_blocking_threads(WORKER_THREADS).enable_all().build();
            runtime.expect("the system has room for an event loop").block_on(async {
                let runtime = TokioRuntime::current()
                    .computing_on(workers.handle(), move || lower_priority(policy))
                    .with_childrens_time(move || drivers.time());
                let world = real::world_with(runtime, Arc::new(disk));
                let _ = sender.send((world, ClosableSocket::bind(address, any_port_will_do)));
                let _ = ended.await;
            });
            drop(workers);
            drop(finishing);
        })?;
        let (world, socket) = receiver.recv()?;
        Ok(Self { world, socket: Arc::new(socket?), _running: running, last_jobs: LastJobs(Some(finished)) })
    }

    /// Even a node at its cap does this, since peers that have heard no goodbye go on sending.
    pub async fn say_goodbye(&self, net: Net, is_for_good: bool) {
        let socket = self.socket.clone();
        let close = async move {
            socket.allow(None);
            net.say_goodbye(if is_for_good { Goodbye::Leaving } else { Goodbye::Resting });
        };
        within(&self.world, close).await;
        // Let the last packets get out.
        tokio::time::sleep(TICK).await;
    }

    /// Frees the port at once.
    pub fn end(self) -> LastJobs {
        self.socket.close();
        self.last_jobs
    }
}

/// Arithmetic runs at the lowest priority, to give way to other programs. The node's own thread has deadlines to
/// keep, and votes wait for the disk's threads, so those keep the usual priority.
pub fn lower_priority(policy: BackOffPolicy) {
    if policy != BackOffPolicy::Never
        && let Err(error) = ThreadPriority::Min.set_for_current()
    {
        tracing::debug!("arithmetic keeps the usual priority: {error}");
    }
}

fn arithmetic_pool(policy: BackOffPolicy) -> io::Result<Runtime> {
    Builder::new_current_thread()
        .thread_name("arithmetic")
        // Every lane must find a thread, and they widen with the cores.
        .max_blocking_threads(WORKER_THREADS.max(super::limits::machine_cores()))
        .on_thread_start(move || lower_priority(policy))
        .build()
}

/// Runs `work` on the node's thread, where its timers are. `None` if the life ends first.
pub fn within<F>(world: &World, work: F) -> impl Future<Output = Option<F::Output>> + use<F>
where
    F: Future<Output: Send> + Send + 'static,
{
    let (sender, receiver) = oneshot::channel();
    world.spawn(async move { drop(sender.send(work.await)) });
    async { receiver.await.ok() }
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn only_arithmetic_runs_at_the_lowest_priority() {
    let niceness = || {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit(')').next().unwrap().split_whitespace().nth(16).unwrap().parse::<i8>().unwrap()
    };
    for (policy, expected) in [(BackOffPolicy::Auto, 19), (BackOffPolicy::Never, niceness())] {
        let folder = tempfile::tempdir().unwrap();
        let life = Life::begin(
            Folder::open(folder.path()).unwrap(),
            ([127, 0, 0, 1], 0).into(),
            true,
            policy,
            Drivers::default(),
        )
        .unwrap();
        let world = life.world.clone();
        let both = within(&life.world, async move { (world.compute(niceness).await, niceness()) });
        assert_eq!(futures::executor::block_on(both), Some((expected, niceness())));
        life.world.set_cpu_share(2.0);
        assert_eq!(life.world.spread(0.0, niceness).0, expected);
    }
}

#[test]
fn a_life_frees_its_port_without_waiting_for_a_job_that_hangs() {
    use futures::FutureExt;
    use futures::executor::block_on;
    use hivemesh_world::Socket;

    let folder = tempfile::tempdir().unwrap();
    let disk = Folder::open(folder.path()).unwrap();
    let life = Life::begin(disk, ([127, 0, 0, 1], 0).into(), true, BackOffPolicy::Never, Drivers::default())
        .unwrap();
    let (address, gate) = (life.socket.local_addr(), Arc::new(std::sync::Barrier::new(2)));
    let other = gate.clone();
    life.world.spawn(async { drop(tokio::task::spawn_blocking(move || [other.wait(), other.wait()])) });
    gate.wait();
    let mut last_jobs = life.end();
    std::net::UdpSocket::bind(address).unwrap();
    assert_eq!(last_jobs.finish().now_or_never(), None);
    gate.wait();
    block_on(last_jobs.finish());
}

#[cfg(unix)]
#[test]
fn the_time_of_a_driver_counts_as_the_nodes_own() {
    use std::process::{Command, Stdio};

    let (folder, drivers) = (tempfile::tempdir().unwrap(), Drivers::default());
    let (disk, address) = (Folder::open(folder.path()).unwrap(), ([127, 0, 0, 1], 0).into());
    let life = Life::begin(disk, address, true, BackOffPolicy::Never, drivers.clone()).unwrap();
    // The system ends it once it has had two seconds.
    let busy = ["-c", "ulimit -c 0; ulimit -t 2; while :; do :; done"];
    let mut driver = Command::new("sh").args(busy).stderr(Stdio::null()).spawn().unwrap();
    while driver.try_wait().unwrap().is_none() {
        drivers.watch_for(std::time::Duration::from_secs(1));
    }
    let counted = life.world.process_time().saturating_sub(cpu_time::ProcessTime::now().as_duration());
    assert!((1.0..2.2).contains(&counted.as_secs_f64()), "{counted:?}");
}
