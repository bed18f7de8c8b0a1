//! Finding out that a council has split in two, and leaving the half that began from an old disk. `fork.rs` in the
//! `trust` crate has the rule.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_ids::PeerId;
use hivemesh_trust::{AskFollowedSince, Chain, LeaderCertificate, Rivalry, SIGNERS};

use super::{Directory, Known};
use crate::limits::{CALL_TIME, POLL_EVERY};

/// A rival that nobody has shown for this long is gone.
const RIVAL_GONE_AFTER: Duration = Duration::from_secs(30);

pub(super) struct Rival {
    signers: BTreeSet<PeerId>,
    witnesses: usize,
    shown: Instant,
}

impl Directory {
    /// Whether several members follow another leader of the same generation, who will never hear this node's.
    pub fn is_split(&self, council: u16) -> bool {
        self.known.lock().rivals.get(&council).is_some_and(|rival| {
            rival.witnesses >= SIGNERS && self.world().since(rival.shown) < 2 * CALL_TIME
        })
    }

    /// Whether this node has left a second council, and has yet to [settle](Self::note_given_way) what it has of that.
    pub fn is_giving_way(&self, council: u16) -> bool {
        self.giving_way_since(council).is_some()
    }

    /// If so, the number of the last certificate that both councils had.
    pub fn giving_way_since(&self, council: u16) -> Option<u64> {
        self.known.lock().giving_way.get(&council).copied()
    }

    pub fn note_given_way(&self, council: u16) {
        self.known.lock().giving_way.remove(&council);
    }

    /// Like [`Self::learn`], for a certificate that `peer` has shown as that of its own leader.
    pub async fn learn_from(&self, peer: PeerId, certificate: LeaderCertificate) -> bool {
        let is_news = self.learn(certificate.clone());
        if is_news || self.net.member_behind(peer) != peer {
            return is_news;
        }
        let question = self.known.lock().trust.question_about(&certificate.chain);
        let since_s = match question {
            Some(question) => self.call(peer, &question, CALL_TIME).await.unwrap_or_default(),
            None => None,
        };
        let since_s = match since_s {
            Some(since_s) if self.is_followed_before(certificate.council(), since_s).await => None,
            since_s => since_s,
        };
        self.hear_rival(peer, certificate, since_s)
    }

    /// Whether the own chain was there before this date, by the word of several signers. The date that it bears may be
    /// far too late, since a founder that restarts alone has only its own clock, and numbers never fall.
    async fn is_followed_before(&self, council: u16, date_s: u64) -> bool {
        let Some(history) = self.with_chain(council, Chain::history).flatten() else { return false };
        let is_earlier = async |signer| {
            let since_s = self.call(signer, &AskFollowedSince { council, history }, CALL_TIME).await;
            since_s.ok().flatten().is_some_and(|since_s| since_s < date_s)
        };
        let answers = join_all(self.signers(council, &[]).into_iter().map(is_earlier)).await;
        answers.into_iter().filter(|&is_earlier| is_earlier).count() >= SIGNERS
    }

    fn hear_rival(&self, witness: PeerId, certificate: LeaderCertificate, since_s: Option<u64>) -> bool {
        let (council, Known { leader_certificates, trust, rivals, giving_way, .. }) =
            (certificate.council(), &mut *self.known.lock());
        match trust.hear_rival(&certificate.chain, witness, since_s) {
            Some(Rivalry::GaveWay) => {
                tracing::warn!(
                    council,
                    "this council began from an old disk, so this node joins the one that it forgot"
                );
                rivals.remove(&council);
                let chains = leader_certificates.remove(&council).zip(trust.newest(council));
                giving_way
                    .insert(council, chains.map_or(0, |(own, first)| own.chain.last_shared_with(first)));
                leader_certificates.extend(certificate.check(trust).map(|whole| (council, whole)));
                return true;
            }
            Some(Rivalry::Rival { witnesses }) => {
                let signers = certificate.chain.likely_witnesses();
                if rivals.insert(council, Rival { signers, witnesses, shown: self.world().now() }).is_none() {
                    self.world().spawn(self.clone().question_rival(council));
                }
            }
            None => {}
        }
        false
    }

    async fn question_rival(self, council: u16) {
        loop {
            let signers = {
                let rivals = &mut self.known.lock().rivals;
                rivals.retain(|_, rival| self.world().since(rival.shown) < RIVAL_GONE_AFTER);
                let Some(rival) = rivals.get(&council) else { return };
                rival.signers.clone()
            };
            join_all(signers.into_iter().map(|signer| self.ask_for_leader(signer, council, false))).await;
            self.world().sleep(POLL_EVERY).await;
        }
    }
}
