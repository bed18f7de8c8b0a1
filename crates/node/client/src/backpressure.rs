//! Backpressure for a caller with many batches in flight. It waits here before it asks for the next, whose calls
//! would otherwise spend their deadline queueing for the caller's own link.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_net::Class;
use tokio::sync::Mutex;

use crate::Client;

/// A batch waits until the link's queue is this short, which is long enough that it never runs dry.
pub(crate) const BACKLOG_MAX: Duration = Duration::from_millis(150);
/// A batch's messages are queued by tasks of their own, and this lets them run.
const BACKLOG_SHOWS_AFTER: Duration = Duration::from_millis(1);
/// After waiting this long a batch goes anyway, and fails or succeeds by its own deadline.
const BACKLOG_WAIT_MAX: Duration = Duration::from_secs(10);

/// Lets batches through one at a time, in the order that they came. Clones share the line.
#[derive(Clone)]
pub struct Backpressure {
    client: Client,
    last_passed: Arc<Mutex<Instant>>,
}

impl Backpressure {
    pub fn new(client: Client) -> Self {
        Self { last_passed: Arc::new(Mutex::new(client.world().now())), client }
    }

    /// Returns when the link has room for one batch, which must then be asked for at once.
    pub async fn wait_for_room(&self) {
        let world = self.client.world();
        let turn = async {
            let mut last_passed = self.last_passed.lock().await;
            world.sleep_until(*last_passed + BACKLOG_SHOWS_AFTER).await;
            while let Some(excess) = self.client.net().backlog(Class::Call).checked_sub(BACKLOG_MAX) {
                world.sleep(excess + BACKLOG_MAX / 10).await;
            }
            *last_passed = world.now();
        };
        world.within(BACKLOG_WAIT_MAX, turn).await;
    }
}
