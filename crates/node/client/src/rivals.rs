//! A client may first have met a council that began again from an old disk. It then takes the true owners for impostors,
//! until enough members have vouched for their chain (`fork.rs` in the `trust` crate).

use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_ids::PeerId;
use hivemesh_trust::{AskFollowedSince, Chain, Rivalry};

use crate::Client;

const WITNESS_AWAITED: Duration = Duration::from_secs(4);

impl Client {
    /// `host` has shown this chain with a certificate that was refused. Returns whether that is worth checking again.
    pub(crate) async fn may_have_given_way(&self, host: PeerId, chain: &Chain, deadline: Instant) -> bool {
        if self.net().member_behind(host) != host {
            return false;
        }
        let Some(question) = self.shared.trust.lock().question_about(chain) else {
            // This has the next host send its chain whole, if too much of it was left out.
            self.hear_rival(chain, host, None);
            return false;
        };
        let since_s = self.net().call(host, &question, deadline).await.unwrap_or_default();
        let rivalry = self.hear_rival(chain, host, since_s);
        // A client that calls few experts would never meet enough witnesses.
        if matches!(rivalry, Some(Rivalry::Rival { .. }))
            && self.shared.questioning.lock().insert(question.council)
        {
            self.world().spawn(self.clone().question_witnesses(chain.clone(), question));
        }
        true
    }

    async fn question_witnesses(self, chain: Chain, question: AskFollowedSince) {
        let ask = async |witness| {
            let call = || self.net().call(witness, &question, self.world().now() + WITNESS_AWAITED);
            // The first call may only have started the search for its address.
            let first = call().await;
            let reply = if first.is_ok() { first } else { call().await };
            if let Ok(Some(since_s)) = reply
                && self.net().member_behind(witness) == witness
            {
                self.hear_rival(&chain, witness, Some(since_s));
            }
        };
        join_all(chain.likely_witnesses().into_iter().map(ask)).await;
        self.shared.questioning.lock().remove(&question.council);
    }

    fn hear_rival(&self, chain: &Chain, witness: PeerId, since_s: Option<u64>) -> Option<Rivalry> {
        let rivalry = self.shared.trust.lock().hear_rival(chain, witness, since_s);
        if rivalry == Some(Rivalry::GaveWay) {
            self.shared.owners.lock().forgive_all();
        }
        rivalry
    }
}
