//! Sends large shards' gradients a few at a time, until they are taken.
//!
//! A step of `loom` can complete dozens at once, far more than a link carries within one deadline.

use std::sync::Arc;

use futures::StreamExt;
use hivemesh_client::{CallError, Client, Gradient};
use hivemesh_world::Task;
use tokio::sync::{Semaphore, mpsc};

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
        let turns = Arc::new(Semaphore::new(PUSHES_MAX));
        let sending = gradients.for_each_concurrent(shards.max(1), move |gradient| {
            deliver(client.clone(), turns.clone(), gradient)
        });
        Self { queue, _sending: world.spawn_owned(sending) }
    }

    pub fn post(&self, gradients: Vec<Gradient>) {
        for gradient in gradients {
            let _dropped_if_full = self.queue.try_send(gradient);
        }
    }
}

/// Resending is safe, since a ticket is spent once. But it is the owner's link that is most likely full,
/// so each pause is twice the last, and gives up its turn to other owners' gradients.
async fn deliver(client: Client, turns: Arc<Semaphore>, gradient: Gradient) {
    for attempt in 0..PUSH_ATTEMPTS {
        let turn = turns.acquire().await;
        if client.epoch(gradient.ticket.part).is_some_and(|epoch| epoch > gradient.ticket.version) {
            return;
        }
        let result = client.backward_packed(vec![gradient.clone()]).all().await.pop();
        drop(turn);
        if !matches!(result, Some(Err(CallError::Busy | CallError::Congested | CallError::Timeout))) {
            return;
        }
        client.world().sleep(PUSH_RETRY_PAUSE * (1 << attempt)).await;
    }
}
