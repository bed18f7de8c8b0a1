//! Only a node that has a piece can check a claim to it. So holders check each other, and one that finds too few true
//! copies has more made, though everybody else takes the piece to be safe.

use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::seq::IteratorRandom;

use super::{Corpus, StoreInner};
use crate::limits::{COPIES_WANTED, SURVEY_EVERY_URGENT};

/// In one turn of so many, a random piece must be shown again, since its holders may have deleted it.
const TURNS_PER_SPOT_CHECK: u64 = 15;
/// The same where the sample keeps changing. There would be no end of holders that have yet to show a piece, so those
/// checks are the only ones.
const TURNS_PER_SOLE_CHECK: u64 = 5;

impl StoreInner {
    /// One piece at a time, which costs each side a few reads of it. The organiser challenges all holders anyway.
    pub(super) async fn audit_forever(&self, corpus: &Corpus) {
        for turn in 1u64.. {
            self.net.world().sleep(SURVEY_EVERY_URGENT).await;
            self.forget_absent_provers(corpus);
            if self.has_originals() || self.is_leaving() {
                continue;
            }
            let is_sample_steady = self.is_swarm_small() || self.keeps_only_near(corpus);
            let is_spot_check = turn.is_multiple_of(if is_sample_steady {
                TURNS_PER_SPOT_CHECK
            } else {
                TURNS_PER_SOLE_CHECK
            });
            if !is_spot_check && !is_sample_steady {
                continue;
            }
            let is_due = |&piece: &usize| {
                self.copies_missing(corpus, piece) == 0
                    && (is_spot_check || self.proven_copies(corpus, Some(piece)) < self.others_wanted())
            };
            let due = Vec::from_iter(self.held(&corpus.manifest).filter(is_due));
            let Some(piece) = due.into_iter().choose(&mut self.net.world().rng()) else { continue };
            self.proofs.lock().forget_piece(corpus.manifest.pieces[piece]);
            self.audit(corpus, piece).await;
        }
    }

    /// Has those who claim the piece show it, until enough have. If too few do, no claim to it is believed unshown.
    pub(super) async fn audit(&self, corpus: &Corpus, piece: usize) {
        let (digest, mut others) = corpus.claims(Some(piece));
        others.retain(|&holder| !self.is_shown(holder, digest) && !self.is_doubted(holder));
        others.sort_by_cached_key(|&holder| self.proofs.lock().failed(holder));
        let missing = || self.others_wanted().saturating_sub(self.proven_copies(corpus, Some(piece)));
        let (mut others, mut asked) = (others.into_iter(), 0);
        while missing() > 0 && others.len() > 0 {
            // Twice as many each time, because a liar can take its time.
            asked = missing().max(2 * asked);
            join_all(others.by_ref().take(asked).map(|holder| self.challenge(holder, vec![digest]))).await;
        }
        match missing() {
            0 => corpus.disputed.lock().remove(&piece),
            _ => corpus.disputed.lock().insert(piece),
        };
    }

    /// The copies that others should have of a piece that is here.
    pub(super) fn others_wanted(&self) -> usize {
        COPIES_WANTED - usize::from(!self.has_originals() && !self.is_leaving())
    }

    /// Of a piece that is here.
    pub(super) fn copies_missing(&self, corpus: &Corpus, piece: usize) -> usize {
        let (digest, holders) = corpus.claims(Some(piece));
        let is_disputed = corpus.disputed.lock().contains(&piece);
        let counts = |&one: &PeerId| self.is_shown(one, digest) || !is_disputed && !self.is_doubted(one);
        self.others_wanted().saturating_sub(holders.into_iter().filter(counts).count())
    }
}
