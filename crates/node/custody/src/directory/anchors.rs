//! Finding the chain that a council's members follow, for the organiser to vouch for.

use std::collections::BTreeSet;

use futures::future::join_all;
use hivemesh_ids::PeerId;
use hivemesh_trust::Chain;

use super::{Directory, RECORDS_CHECKED_MAX, SEARCH_TIME, key};

/// The most that are asked of each kind: those who claim to lead, other peers, and the signers of each one's chain.
const ASKED_MAX: usize = RECORDS_CHECKED_MAX;

impl Directory {
    /// Of the latest generation that anyone shows, the chain that most show, two at least. What this directory believes
    /// doesn't count, since it may have heard a liar first.
    pub(crate) async fn agreed_chain(&self, council: u16) -> Option<Chain> {
        let records = self.dht.refetch(key(council), self.world().now() + SEARCH_TIME).await.ok()?;
        let mut asked = BTreeSet::from_iter(records.iter().map(|record| record.writer).take(ASKED_MAX));
        asked.extend(self.dht.peers().into_iter().take(ASKED_MAX));
        let mut shown = self.chains_from(&asked, council).await;
        let signers = shown.iter().flat_map(|chain| chain.signers().peers.iter().take(ASKED_MAX));
        let signers = BTreeSet::from_iter(signers.copied().filter(|signer| !asked.contains(signer)));
        shown.extend(self.chains_from(&signers, council).await);

        let latest = shown.iter().map(|chain| chain.scope.generation).max()?;
        shown.retain(|chain| chain.scope.generation == latest);
        let is_agreed = |chain: &&Chain| {
            let count = shown.iter().filter(|other| other.anchor() == chain.anchor()).count();
            count > 1 && 2 * count > shown.len()
        };
        shown.iter().find(is_agreed).cloned()
    }

    async fn chains_from(&self, peers: &BTreeSet<PeerId>, council: u16) -> Vec<Chain> {
        let ask = async |&peer| {
            self.locate(peer, SEARCH_TIME).await;
            self.whole_chain_from(peer, council).await
        };
        join_all(peers.iter().map(ask)).await.into_iter().flatten().collect()
    }
}
