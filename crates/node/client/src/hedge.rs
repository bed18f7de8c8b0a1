//! Hedged requests (Dean and Barroso, 2013) to a host that didn't answer its last call.
//!
//! A full link loses packets in bursts, and the transport resends one only after a round trip, so a call has two or
//! three chances. That is too few for a newcomer, which has time for three calls and spends the first on finding and
//! dialling the owner.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_net::Class;
use hivemesh_protocol::calls::{Forward, ForwardOutput, Refusal};

use crate::backpressure::BACKLOG_MAX;
use crate::{CallError, Client};

/// A call to a host that didn't answer the last one is repeated this often: longer than a router's queue,
/// so that one overflow can't take two copies (journal/bugs/late-joins.md).
const HEDGE_EVERY: Duration = Duration::from_millis(300);
/// Only calls of about a packet are hedged, such as one row of `loom`. At most twice a newcomer's eight are hedged at
/// once, so that a client with thousands of late calls doesn't add to its own load.
const HEDGE_BYTES_MAX: usize = 1200;
pub(crate) const HEDGING_MAX: usize = 16;

impl Client {
    /// Sends a small forward message again and again until one is answered. Each copy that arrives gets
    /// a ticket, but only the one that is returned can be spent.
    pub(crate) async fn hedge(
        &self,
        host: PeerId,
        request: Forward,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<Vec<Result<ForwardOutput, Refusal>>, CallError> {
        let ask = || self.exchange(host, request.clone(), reply_bytes, deadline);
        let turn = self.shared.hedging.try_acquire().ok().filter(|_| reply_bytes <= HEDGE_BYTES_MAX);
        if turn.is_none() {
            return ask().await;
        }
        let (net, mut copies) = (self.net(), FuturesUnordered::from_iter([ask()]));
        let answer = loop {
            match self.world().within(HEDGE_EVERY, copies.next()).await.flatten() {
                Some(outcome) if outcome.is_ok() || copies.is_empty() => break outcome?,
                Some(_) => {}
                None if net.is_connected(host) && net.backlog(Class::Call) < BACKLOG_MAX => {
                    copies.push(ask())
                }
                None => {}
            }
        };
        // A host may be busy with an earlier copy, whose answer is still to come.
        let is_busy = |results: &[_]| results.iter().all(|result| matches!(result, Err(Refusal::Busy)));
        while is_busy(&answer)
            && let Some(outcome) = copies.next().await
        {
            if outcome.as_ref().is_ok_and(|results| !is_busy(results)) {
                return outcome;
            }
        }
        Ok(answer)
    }
}
