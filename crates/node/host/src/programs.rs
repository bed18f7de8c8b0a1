//! What a host sees to for researchers' own programs, and a node's trainer does for itself.

use std::time::{Duration, Instant};

use hivemesh_protocol::calls::Refusal;
use hivemesh_protocol::programs::{AgreeOnStart, AgreedStart, AskRollbacks, StartMark};

use crate::Host;

/// So that a program which has taught the swarm nothing can be corrected and run again.
const PROPOSAL_LIFE: Duration = Duration::from_secs(30);

/// The start from which a shard will learn, and when a trainer last named it.
pub struct ProposedStart {
    pub mark: StartMark,
    named: Instant,
}

impl Host {
    /// Parts go back some seconds apart, and restored ones must not learn from what the others compute. So programs'
    /// gradients are called `Busy` meanwhile, and their tickets are void afterwards.
    pub fn set_going_back(&self, is_going_back: bool) {
        for tickets in [&self.expert_tickets, &self.shard_tickets] {
            tickets.lock().set_going_back(is_going_back);
        }
    }

    pub(crate) fn rollbacks_of(&self, AskRollbacks(served): AskRollbacks) -> Vec<Result<u64, Refusal>> {
        let rollback_of = |(part, version)| {
            let part = self.part(part).ok_or(Refusal::Moved)?;
            let summary = part.summary.lock();
            summary.version.same_epoch(version).then_some(summary.rollback).ok_or(Refusal::Moved)
        };
        served.into_iter().map(rollback_of).collect()
    }

    pub(crate) async fn agree_on_start(
        &self,
        AgreeOnStart { shard, mark }: AgreeOnStart,
    ) -> Result<AgreedStart, Refusal> {
        if self.spec.dense_params.is_none() || self.spec.is_expert(shard) || !mark.is_valid() {
            return Err(Refusal::Invalid);
        }
        let part = self.part(shard).filter(|part| part.is_serving(self.world.now())).ok_or(Refusal::Moved)?;
        let (mut state, now) = (part.lock().await, self.world.now());
        if let Some(mark) = state.settled_start() {
            return Ok(AgreedStart { mark, is_settled: true });
        }
        let has_gradients = state.has_pending();
        state.proposed_start.take_if(|old| !has_gradients && now >= old.named + PROPOSAL_LIFE);
        let proposed = state.proposed_start.get_or_insert(ProposedStart { mark, named: now });
        if proposed.mark.matches(mark) {
            proposed.named = now;
        }
        Ok(AgreedStart { mark: proposed.mark, is_settled: false })
    }
}
