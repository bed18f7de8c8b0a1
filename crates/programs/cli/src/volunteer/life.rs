//! One life of the node, on a thread of its own. Dropping it ends every task and frees the port.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::thread::JoinHandle;

use anyhow::{Result, anyhow};
use hivemesh_world::real::{self, Folder, TokioRuntime, Udp};
use hivemesh_world::{Socket, World};
use parking_lot::RwLock;
use thread_priority::ThreadPriority;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use super::BackOffPolicy;
use crate::files;

/// The threads for arithmetic, and again for the disk. Each thread keeps a heap of its own, so more of them cost memory.
const WORKER_THREADS: usize = 8;

pub struct Life {
    pub world: World,
    pub socket: Arc<ClosableSocket>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Life {
    pub fn begin(
        store: &Path,
        address: SocketAddr,
        any_port_will_do: bool,
        policy: BackOffPolicy,
    ) -> Result<Self> {
        let disk = Folder::open(store).map_err(|error| files::unwritable(store, error))?;
        let (sender, receiver) = std::sync::mpsc::channel();
        let (end, ended) = oneshot::channel();
        let thread = std::thread::Builder::new().name("node".into()).spawn(move || {
            let workers = arithmetic_pool(policy).expect("the system has room for a pool of threads");
            let runtime =
                Builder::new_current_thread().max_blocking_threads(WORKER_THREADS).enable_all().build();
            runtime.expect("the system has room for an event loop").block_on(async {
                let runtime =
                    TokioRuntime::current().computing_on(workers.handle(), move || lower_priority(policy));
                let world = real::world_with(runtime, Arc::new(disk));
                let _ = sender.send((world, ClosableSocket::bind(address, any_port_will_do)));
                let _ = ended.await;
            });
        })?;
        let (world, socket) = receiver.recv()?;
        Ok(Self { world, socket: Arc::new(socket?), running: Some((end, thread)) })
    }
}

impl Drop for Life {
    fn drop(&mut self) {
        if let Some((end, thread)) = self.running.take() {
            drop(end);
            let _ = thread.join();
        }
        self.socket.udp.write().take();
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

/// A socket that can be closed while parts of the old node still point at it.
pub struct ClosableSocket {
    udp: RwLock<Option<Udp>>,
    address: SocketAddr,
    packets_sent_out: AtomicU64,
}

impl ClosableSocket {
    fn bind(address: SocketAddr, any_port_will_do: bool) -> Result<Self> {
        let another =
            |error| if any_port_will_do { Udp::bind(SocketAddr::new(address.ip(), 0)) } else { Err(error) };
        let udp = Udp::bind(address).or_else(another).map_err(|error| match error.kind() {
            io::ErrorKind::AddrInUse => {
                anyhow!(
                    "UDP port {} is taken; stop what uses it, or choose another with --port",
                    address.port()
                )
            }
            _ => anyhow!("can't listen at {address}: {error}; check --bind and --port"),
        })?;
        Ok(Self {
            address: udp.local_addr(),
            udp: RwLock::new(Some(udp)),
            packets_sent_out: AtomicU64::new(0),
        })
    }

    /// The packets sent, other than over loopback.
    pub fn packets_sent_out(&self) -> u64 {
        self.packets_sent_out.load(Ordering::Relaxed)
    }

    fn count(&self, to: SocketAddr) {
        self.packets_sent_out.fetch_add((!to.ip().to_canonical().is_loopback()).into(), Ordering::Relaxed);
    }
}

impl Socket for ClosableSocket {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        self.udp.read().iter().for_each(|udp| udp.send(to, packet));
        self.count(to);
    }

    fn send_batch(&self, to: SocketAddr, packets: &[u8], packet_bytes: usize) {
        self.udp.read().iter().for_each(|udp| udp.send_batch(to, packets, packet_bytes));
        packets.chunks(packet_bytes).for_each(|_| self.count(to));
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.udp.read().iter().for_each(|udp| udp.send_aside(to, packet));
        self.count(to);
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        self.udp.read().as_ref().map_or(Poll::Pending, |udp| udp.poll_recv(context, buffer))
    }

    fn local_addr(&self) -> SocketAddr {
        self.address
    }

    fn routed_addrs(&self) -> [Option<SocketAddr>; 2] {
        self.udp.read().as_ref().map_or([None; 2], Udp::routed_addrs)
    }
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
        let life = Life::begin(folder.path(), ([127, 0, 0, 1], 0).into(), true, policy).unwrap();
        let world = life.world.clone();
        let both = within(&life.world, async move { (world.compute(niceness).await, niceness()) });
        assert_eq!(futures::executor::block_on(both), Some((expected, niceness())));
        life.world.set_cpu_share(2.0);
        assert_eq!(life.world.spread(0.0, niceness).0, expected);
    }
}
