//! Where a step's arithmetic runs: on the node's own threads, or by a lease on a graphics card.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_model::device::Lease;
use hivemesh_model::helped_while;
use hivemesh_world::{Lane, World};
use tokio::sync::{Notify, oneshot};

/// A stage gets helpers once it has run this long. A shorter one's pieces are too small to be worth waking them.
const HELP_AFTER: Duration = Duration::from_millis(10);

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

    /// [`Self::compute`] for a stage of about `flops`. On the processor it waits for the stages of steps that began
    /// earlier, and then spreads over the cores that are free. Also returns the processor time of all its threads.
    pub async fn stage<T: Send + 'static>(
        &self,
        world: &World,
        step_began: Instant,
        flops: f64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> (T, Duration) {
        let turn = if self.is_processor() { Some(world.turn(Lane::Stages, step_began).await) } else { None };
        let (began, spreads, [runner, helper]) =
            (world.now(), turn.is_some(), [world.clone(), world.clone()]);
        let may_help = Arc::new(move || helper.since(began) > HELP_AFTER && helper.has_spare_core());
        let timed = move || match spreads {
            true => runner.spread(flops, || helped_while(may_help, job)),
            false => runner.timed(flops, job),
        };
        let (result, cpu) = self.compute(world, timed).await;
        world.meter().count("job_cpu_us", "stages", cpu.as_micros() as u64);
        world.meter().count("job_elapsed_us", "stages", world.since(began).as_micros() as u64);
        (result, cpu)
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
        if !lease.time_left().is_zero() {
            world.sleep(lease.time_left()).await;
        }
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
