//! Sends large shards' gradients a few at a time, until they are taken.
//!
//! A step of `loom` can complete dozens at once, far more than a link carries within one deadline.

use futures::StreamExt;
use hivemesh_client::{CallError, Client, Gradient};
use hivemesh_world::Task;
use tokio::sync::mpsc;

use crate::limits::*;

pub struct Outbox {
    queue: mpsc::Sender<Gradient>,
    _sending: Task,
}

impl Outbox {
    /// Holds a gradient for each of `shards`. Any more would be stale before their turn came.
    pub fn start(client: Client, shards: usize) -> Self {
        let (queue, mut waiting) = mpsc::channel(shards.max(1));
        let world = client.world().clone();
        let gradients = futures::stream::poll_fn(move |context| waiting.poll_recv(context));
        let sending =
            gradients.for_each_concurrent(PUSHES_MAX, move |gradient| deliver(client.clone(), gradient));
        Self { queue, _sending: world.spawn_owned(sending) }
    }

    pub fn post(&self, gradients: Vec<Gradient>) {
        for gradient in gradients {
            let _dropped_if_full = self.queue.try_send(gradient);
        }
    }
}

/// Resending is safe, since a ticket is spent once.
async fn deliver(client: Client, gradient: Gradient) {
    for _ in 0..PUSH_ATTEMPTS {
        let result = client.backward_packed(vec![gradient.clone()]).all().await.pop();
        let worth_resending =
            matches!(result, Some(Err(CallError::Busy | CallError::Congested | CallError::Timeout)));
        // Resending to a dead owner would only hold up the other shards.
        if !worth_resending || client.net().is_silent(gradient.ticket.host) {
            return;
        }
        client.world().sleep(PUSH_RETRY_PAUSE).await;
    }
}
