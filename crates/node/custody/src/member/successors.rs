//! Whether a voter that leaves a council of three must let the other two sign alone.
//!
//! Any leader can shrink its council to three, and choose one that is leaving. Whoever signs alone can rewrite the
//! catalog of snapshots, for good. So the leaver finds out for itself whether the swarm is really that small.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use rand::seq::IteratorRandom;

use super::Member;
use crate::wire::AskCouldVote;

const PEERS_ASKED: usize = 30;
/// It leaves time to answer the leader's call.
const ANSWER_AWAITED: Duration = Duration::from_secs(3);

impl Member {
    pub(super) fn could_vote(&self) -> bool {
        !self.preferences.lock().is_leaving && self.context.store.is_writable()
    }

    /// Whether a member besides these could take this one's place. A false yes only keeps this one a voter until it goes.
    pub(super) async fn could_others_vote(&self, besides: &[PeerId]) -> bool {
        let (directory, net) = (&self.context.directory, &self.context.directory.net);
        let is_other = |&peer: &PeerId| {
            peer != net.id()
                && !besides.contains(&peer)
                && !net.is_silent(peer)
                && net.member_behind(peer) == peer
        };
        let peers = net.peers().into_iter().filter(is_other);
        let peers = peers.choose_multiple(&mut self.world().rng(), PEERS_ASKED);
        let ask = async |peer| directory.call(peer, &AskCouldVote, ANSWER_AWAITED).await.unwrap_or(false);
        let answers: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
        answers.any(std::future::ready).await
    }
}
