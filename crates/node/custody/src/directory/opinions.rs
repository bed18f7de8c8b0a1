//! Asking a council's other replicas to confirm what its leader has said. `replica/cross_checks.rs` has their side.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_net::Rpc;

use super::Directory;
use crate::limits::{CALL_TIME, HEDGE_AFTER};
use crate::wire::Opinion;

/// Once this many agree, the slower replicas aren't waited for.
const AGREEING_ENOUGH: usize = 3;

#[derive(Default)]
pub struct Count {
    pub agree: usize,
    /// This includes those who deny.
    pub doubt: usize,
    pub deny: usize,
    pub absent: usize,
}

impl Count {
    /// Whether at least as many agree as doubt. A lying leader may have misled a replica or two, so it isn't enough
    /// to find one that agrees.
    pub fn is_carried(&self) -> bool {
        self.agree > 0 && self.agree >= self.doubt
    }
}

impl Directory {
    /// Whether the leader's word is enough, as it is while the founder is the only voter.
    pub fn signs_alone(&self, council: u16, leader: PeerId) -> bool {
        self.with_chain(council, |chain| chain.signers().sole.contains(&leader)) == Some(true)
    }

    /// The first answer that `accept` takes. It asks `at_once` of the replicas, and the next whenever one fails or is slow.
    pub async fn ask_any<R: Rpc, T>(
        &self,
        replicas: Vec<PeerId>,
        at_once: usize,
        request: &R,
        accept: impl Fn(PeerId, R::Reply) -> Option<T>,
    ) -> Option<T> {
        let accept = &accept;
        let ask =
            |replica| async move { accept(replica, self.call(replica, request, CALL_TIME).await.ok()?) };
        let mut calls = replicas.into_iter().map(ask);
        let mut asked: FuturesUnordered<_> = calls.by_ref().take(at_once).collect();
        loop {
            match self.world().within(HEDGE_AFTER, asked.next()).await {
                Some(Some(Some(answer))) => return Some(answer),
                Some(None) => return None,
                Some(Some(None)) | None => asked.extend(calls.next()),
            }
        }
    }

    pub async fn ask_all<R: Rpc<Reply = Opinion>>(&self, replicas: Vec<PeerId>, request: &R) -> Count {
        let ask = |replica| self.call(replica, request, CALL_TIME);
        let mut replies: FuturesUnordered<_> = replicas.into_iter().map(ask).collect();
        let mut count = Count::default();
        while count.agree < AGREEING_ENOUGH.max(count.doubt)
            && let Some(reply) = replies.next().await
        {
            match reply {
                Ok(Opinion::Agrees) => count.agree += 1,
                Ok(Opinion::Doubts) => count.doubt += 1,
                Ok(Opinion::Denies) => (count.doubt, count.deny) = (count.doubt + 1, count.deny + 1),
                Ok(Opinion::Abstains) => {}
                Err(_) => count.absent += 1,
            }
        }
        count
    }

    /// For questions that are too frequent to put to all replicas. One is asked, and the rest only if it doesn't
    /// agree. `None` if no replica could say.
    pub async fn is_seconded<R: Rpc<Reply = Opinion>>(
        &self,
        council: u16,
        leader: PeerId,
        request: &R,
    ) -> Option<bool> {
        if self.signs_alone(council, leader) {
            return Some(true);
        }
        let (replicas, has_one) = (self.signers(council, &[leader]), |_, opinion| {
            (opinion != Opinion::Abstains).then_some(opinion)
        });
        if self.ask_any(replicas.clone(), 1, request, has_one).await? == Opinion::Agrees {
            return Some(true);
        }
        Some(self.ask_all(replicas, request).await.is_carried())
    }
}
