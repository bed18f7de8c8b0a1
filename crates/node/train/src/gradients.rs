//! Sends gradients until their hosts have taken them. A ticket is spent once, so a gradient is safe to send again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{CallError, Client, Gradient, GradientAck, InputGradient, Replies};

use crate::Instalments;

const ATTEMPTS: usize = 6;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Each call's result is that of its first attempt, since a round waits for no more.
pub fn send(
    instalments: &Arc<Instalments>,
    step_began: Option<Instant>,
    client: &Client,
    mut calls: Vec<Gradient>,
) -> Replies<GradientAck<InputGradient>> {
    let (instalments, sender) = (instalments.clone(), client.clone());
    let ask = move |step_began, calls| {
        let describe = |call: &Gradient| (call.ticket.part, call.payload.wire_bytes());
        instalments.send_for_step(step_began, &sender, calls, describe, Client::backward_quantized)
    };
    let ((relay, results), mut replies) = (Replies::relayed(calls.len()), ask(step_began, calls.clone()));
    let (client, mut relay) = (client.clone(), Some(relay));
    client.world().clone().spawn(async move {
        for attempt in 1.. {
            let mut failed = Vec::new();
            while let Some(arrival) = replies.next().await {
                for (call, result) in &arrival {
                    use CallError::{Busy, Congested, Duplicate, Starved, Timeout};
                    let skipped = result.as_ref().map(|ack| ack.input_gradient.skipped()).unwrap_or_default();
                    let rows = calls[*call].ticket.rows_taught(client.spec().expert_width, skipped);
                    result.iter().for_each(|ack| client.offer_for_sampling(&calls[*call], ack));
                    match result {
                        Err(Timeout) if attempt > 1 && client.net().is_silent(calls[*call].ticket.host) => {}
                        Err(Busy | Congested | Starved | Timeout) => failed.push(calls[*call].clone()),
                        Ok(_) | Err(Duplicate) => {
                            client.world().meter().count("visits", "applied", rows as u64)
                        }
                        Err(_) => {}
                    }
                }
                relay.as_ref().inspect(|relay| relay.send(arrival));
            }
            (calls, relay) = (failed, None);
            if calls.is_empty() || attempt == ATTEMPTS {
                return;
            }
            client.world().sleep(RETRY_PAUSE).await;
            replies = ask(None, calls.clone());
        }
    });
    results
}
