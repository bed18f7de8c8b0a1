//! Claims to pieces that this node lacks. Once a piece's last holder has gone, nobody audits those, and one false claim
//! would keep every node from warning of the loss.

use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::Rng as _;
use rand::seq::IteratorRandom;

use super::proofs::{PAUSE_PER_BYTE, PROOF_TIMEOUT};
use super::replicate::NEAREST_HOLDERS;
use super::{Corpus, StoreInner};
use crate::excerpt::Excerpt;
use crate::limits::COPIES_WANTED;
use crate::transfer::AskExcerpt;

/// It is long, because thousands may all ask the organiser, while that alone has most of the text.
const CHECK_EVERY: Duration = Duration::from_secs(240);
const REPEAT_EVERY: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A true holder can be busy, or be leaving just then.
const FAILURES_FORGIVEN: usize = 3;

impl StoreInner {
    /// It stays with one piece for as long as that is claimed and not shown, so it adds at most one to the lost.
    pub(super) async fn check_hearsay_forever(&self, corpus: &Corpus) {
        let world = self.net.world();
        loop {
            world.sleep(CHECK_EVERY).await;
            let Some(piece) = self.least_claimed(corpus).await else { continue };
            let mut failures = 0;
            while self.is_claimed_in_vain(corpus, piece).await {
                failures += 1;
                *corpus.falsely_claimed.lock() = Some(piece).filter(|_| failures > FAILURES_FORGIVEN);
                world.sleep(REPEAT_EVERY).await;
            }
            *corpus.falsely_claimed.lock() = None;
        }
    }

    /// Of the pieces that this node lacks and would warn of, one that the fewest others claim.
    async fn least_claimed(&self, corpus: &Corpus) -> Option<usize> {
        let pieces = &corpus.manifest.pieces;
        let members = if self.keeps_only_near(corpus) { self.dht.members() } else { Vec::new() };
        let is_near = |piece| self.is_among_nearest(&members, piece, NEAREST_HOLDERS);
        let lacked =
            Vec::from_iter((0..pieces.len()).filter(|&at| !self.holds(pieces[at]) && is_near(pieces[at])));
        let claims = self.claims_to(corpus, &lacked).await;
        let fewest = claims.iter().map(|(_, holders)| holders.len()).min()?;
        let least = claims.into_iter().filter(|(_, holders)| holders.len() == fewest);
        least.choose(&mut self.net.world().rng()).map(|(piece, _)| piece)
    }

    /// Waits a while for the first. A peer that fails to send a piece is out of the sample until the next survey.
    async fn claims_to(&self, corpus: &Corpus, pieces: &[usize]) -> Vec<(usize, Vec<PeerId>)> {
        let (world, began) = (self.net.world(), self.net.world().now());
        loop {
            let holders = |&piece: &usize| (piece, Vec::from_iter(corpus.availability.lock().holders(piece)));
            let claims =
                Vec::from_iter(pieces.iter().map(holders).filter(|(_, holders)| !holders.is_empty()));
            if !claims.is_empty() || pieces.is_empty() || world.since(began) >= REPEAT_EVERY {
                return claims;
            }
            world.sleep(LOOK_EVERY).await;
        }
    }

    /// Whether this node still lacks the piece, and others claim it, but none of those whom it asks shows any of it.
    async fn is_claimed_in_vain(&self, corpus: &Corpus, piece: usize) -> bool {
        let (world, digest) = (self.net.world(), corpus.manifest.pieces[piece]);
        let Some((_, holders)) = self.claims_to(corpus, &[piece]).await.pop() else { return false };
        let asked = holders.into_iter().choose_multiple(&mut world.rng(), COPIES_WANTED);
        let shows = async |holder| {
            let question = AskExcerpt(digest, world.rng().random());
            let answer = self.net.call(holder, &question, world.now() + PROOF_TIMEOUT).await;
            answer.ok().flatten().is_some_and(|excerpt| excerpt.is_from(digest, question.1))
        };
        !self.holds(digest) && !join_all(asked.into_iter().map(shows)).await.contains(&true)
    }

    pub(super) async fn excerpt(&self, AskExcerpt(digest, place): AskExcerpt) -> Option<Excerpt> {
        let piece = self.read(digest).await?;
        self.net.world().sleep(PAUSE_PER_BYTE * piece.len() as u32).await;
        Some(Excerpt::of(&piece, place))
    }
}
