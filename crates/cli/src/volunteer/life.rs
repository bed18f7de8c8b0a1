//! One life of the node, on a thread of its own. Dropping it ends every task and frees the port.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::thread::JoinHandle;

use anyhow::{Result, anyhow};
use hivemesh_world::real::{self, Folder, Udp};
use hivemesh_world::{Socket, World};
use parking_lot::RwLock;
use tokio::sync::oneshot;

use crate::files;
use crate::limits::WORKER_THREADS;

pub struct Life {
    pub world: World,
    pub socket: Arc<Port>,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Life {
    pub fn begin(store: &Path, address: SocketAddr, any_port_will_do: bool) -> Result<Self> {
        let disk = Folder::open(store).map_err(|error| files::unwritable(store, error))?;
        let (sender, receiver) = std::sync::mpsc::channel();
        let (end, ended) = oneshot::channel();
        let thread = std::thread::Builder::new().name("node".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .max_blocking_threads(WORKER_THREADS)
                .enable_all()
                .build();
            runtime.expect("the system has room for an event loop").block_on(async {
                let _ = sender.send((real::world(Arc::new(disk)), Port::bind(address, any_port_will_do)));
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
pub struct Port {
    udp: RwLock<Option<Udp>>,
    address: SocketAddr,
}

impl Port {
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
        Ok(Self { address: udp.local_addr(), udp: RwLock::new(Some(udp)) })
    }
}

impl Socket for Port {
    fn send(&self, to: SocketAddr, packet: &[u8]) {
        self.udp.read().iter().for_each(|udp| udp.send(to, packet));
    }

    fn send_aside(&self, to: SocketAddr, packet: &[u8]) {
        self.udp.read().iter().for_each(|udp| udp.send_aside(to, packet));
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
}
