//! Where a step's arithmetic runs: on the node's own threads, or by a lease on a graphics card.

use std::sync::Arc;

use hivemesh_model::device::Lease;
use hivemesh_world::World;
use tokio::sync::{Notify, oneshot};

/// The default is the processor.
#[derive(Clone, Default)]
pub struct Hardware {
    lease: Option<Arc<dyn Lease>>,
    failed: Arc<Notify>,
}

impl Hardware {
    pub fn new(lease: Option<Arc<dyn Lease>>) -> Self {
        Self { lease, ..Self::default() }
    }

    pub fn is_processor(&self) -> bool {
        self.lease.is_none()
    }

    /// Once the card has failed this never returns, so nothing that it gave is ever sent. Call it only within
    /// [`Self::until_failure`].
    pub async fn compute<T: Send + 'static>(
        &self,
        world: &World,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(lease) = &self.lease else { return world.compute(job).await };
        let (sender, result) = oneshot::channel();
        lease.run(Box::new(move || drop(sender.send(job()))));
        if let Some(result) = result.await.ok().filter(|_| !lease.has_failed()) {
            return result;
        }
        self.failed.notify_waiters();
        std::future::pending().await
    }

    /// Drops `work` if any job finds that the card has failed.
    pub async fn until_failure(&self, work: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = self.failed.notified() => (),
            () = work => (),
        }
    }
}
