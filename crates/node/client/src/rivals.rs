//! A client may first have met a council that began again from an old disk. It then takes the true owners for impostors,
//! until enough members have vouched for their chain (`fork.rs` in the `trust` crate).

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use hivemesh_trust::{AskFollowedSince, Chain, Rivalry, SIGNERS};

use crate::Client;

const WITNESS_AWAITED: Duration = Duration::from_secs(4);

impl Client {
    /// `host` has shown this chain with a certificate that was refused. Returns whether that is worth checking again.
    pub(crate) fn may_have_given_way(&self, host: PeerId, chain: &Chain) -> bool {
        if self.net().member_behind(host) != host {
            return false;
        }
        let question = self.shared.trust.lock().question_about(chain);
        // This also has the next host send its chain whole, if too much of it was left out.
        let rivalry = self.hear_rival(chain, host, None);
        if let (Some(question), Some(Rivalry::Rival { .. })) = (question, rivalry)
            && self.shared.questioning.lock().insert(question.council)
        {
            self.world().spawn(self.clone().question_witnesses(host, chain.clone(), question));
        }
        rivalry == Some(Rivalry::GaveWay)
    }

    /// The date that the own chain bears may be far too late, so no witness counts whom two of its signers were before.
    async fn question_witnesses(self, host: PeerId, chain: Chain, question: AskFollowedSince) {
        let council = question.council;
        let own = self
            .shared
            .trust
            .lock()
            .newest(council)
            .and_then(|own| Some((own.history()?, own.signers().peers.clone())));
        let own_dates = async {
            let (history, signers) = own?;
            let question = AskFollowedSince { council, history };
            let dates = join_all(signers.into_iter().map(|signer| self.ask_date(signer, &question))).await;
            let mut dates = Vec::from_iter(dates.into_iter().flatten());
            dates.sort_unstable();
            dates.get(SIGNERS - 1).copied()
        }
        .shared();
        let ask = async |witness| {
            let (since_s, followed_s) = join(self.ask_date(witness, &question), own_dates.clone()).await;
            if let Some(since_s) = since_s.filter(|&since_s| followed_s.is_none_or(|own_s| since_s <= own_s))
            {
                self.hear_rival(&chain, witness, Some(since_s));
            }
        };
        let mut witnesses = chain.likely_witnesses();
        witnesses.insert(host);
        join_all(witnesses.into_iter().map(ask)).await;
        self.shared.questioning.lock().remove(&council);
    }

    async fn ask_date(&self, member: PeerId, question: &AskFollowedSince) -> Option<u64> {
        let call = || self.net().call(member, question, self.world().now() + WITNESS_AWAITED);
        // The first call may only have started the search for its address.
        let first = call().await;
        let reply = if first.is_ok() { first } else { call().await };
        reply.ok()?.filter(|_| self.net().member_behind(member) == member)
    }

    fn hear_rival(&self, chain: &Chain, witness: PeerId, since_s: Option<u64>) -> Option<Rivalry> {
        let rivalry = self.shared.trust.lock().hear_rival(chain, witness, since_s);
        if rivalry == Some(Rivalry::GaveWay) {
            self.shared.owners.lock().forgive_all();
        }
        rivalry
    }
}
