//! A piece whose keepers are all full of pieces that they can't spare, or believe those who falsely claim it. Nobody else
//! would look after it, so a holder that sees it stay short of copies asks members to keep it, the nearest first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_ids::PeerId;

use super::neighbours::KEEPERS;
use super::{Corpus, StoreInner};
use crate::limits::ASK_TIMEOUT;
use crate::transfer::AskToKeep;

/// The keepers have this long to make the copies themselves.
const KEEPERS_PATIENCE: Duration = Duration::from_secs(45);
const MEMBERS_ASKED_MAX: usize = 4 * KEEPERS;
/// The pieces that a node has agreed to fetch, and hasn't yet.
const AGREED_MAX: usize = 4;

/// This node's pieces that seem short of copies.
pub(super) type Shortages = BTreeMap<usize, Shortage>;

pub(super) struct Shortage {
    since: Instant,
    /// Those who have agreed to keep the piece meanwhile.
    promised: BTreeSet<PeerId>,
}

impl StoreInner {
    pub(super) async fn place_a_rare_piece(&self, corpus: &Corpus, shortages: &mut Shortages) {
        let (now, missing) = (self.net.world().now(), |piece| self.copies_missing(corpus, piece));
        let mut earlier = std::mem::take(shortages);
        for piece in self.held(&corpus.manifest).filter(|&piece| missing(piece) > 0) {
            let new = Shortage { since: now, promised: BTreeSet::new() };
            shortages.insert(piece, earlier.remove(&piece).unwrap_or(new));
        }
        let oldest = shortages.iter_mut().min_by_key(|(_, shortage)| shortage.since);
        let Some((&piece, Shortage { since, promised })) =
            oldest.filter(|(_, shortage)| now >= shortage.since + KEEPERS_PATIENCE)
        else {
            return;
        };
        *since = now;

        let (digest, mut members) = (corpus.manifest.pieces[piece], self.count_copies(corpus, piece).await);
        let claims = corpus.availability.lock().replicas(piece).count();
        if claims >= self.others_wanted() && missing(piece) > 0 {
            self.audit(corpus, piece).await;
        }
        members.retain(|&member| corpus.availability.lock().lacks(member, piece));
        let counted = BTreeSet::from_iter(corpus.availability.lock().counted());
        let has_failed = |member| promised.contains(&member) || self.is_doubted(member);
        members
            .sort_by_cached_key(|&one| (has_failed(one), !counted.contains(&one), digest.distance_to(one)));
        promised.retain(|member| members.contains(member));
        // Liars can promise as well, so one more is asked for each promise that has not been kept.
        let mut wanted = if missing(piece) > 0 { missing(piece) + promised.len() } else { 0 };
        let (request, mut members) = (AskToKeep(corpus.digest, piece as u32), members.into_iter());
        while wanted > 0 && members.len() > 0 {
            let ask = async |member| {
                let answer = self.net.call(member, &request, self.net.world().now() + ASK_TIMEOUT).await;
                matches!(answer, Ok(true)).then_some(member)
            };
            for member in join_all(members.by_ref().take(wanted).map(ask)).await.into_iter().flatten() {
                promised.insert(member);
                wanted -= 1;
            }
        }
    }

    /// Returns the members that may be asked to keep the piece. Earlier such copies are among them, so all are counted
    /// before another is made.
    async fn count_copies(&self, corpus: &Corpus, piece: usize) -> Vec<PeerId> {
        let has_keepers = self.keeps_only_near(corpus) || self.has_originals() && !self.is_swarm_small();
        if has_keepers {
            self.offer_to_keepers(corpus, vec![piece], 1).await;
        } else if !corpus.disputed.lock().contains(&piece) {
            // The sample will do, unless liars may have filled it.
            return corpus.availability.lock().peers().collect();
        }
        let (digest, claims) = corpus.claims(Some(piece));
        let doubted = claims.into_iter().filter(|&one| self.is_doubted(one)).count();
        let members = self.nearest_members(digest.place(), MEMBERS_ASKED_MAX + doubted);
        for some in members.chunks(KEEPERS).skip(has_keepers.into()) {
            if self.copies_missing(corpus, piece) > 0 {
                self.ask(corpus, some.iter().copied()).await;
            }
        }
        members
    }

    /// It gives up for the piece only one that enough nearer members have, so a false plea costs no text its copies.
    pub(super) fn agree_to_keep(&self, from: PeerId, AskToKeep(manifest, piece): AskToKeep) -> bool {
        let Some(corpus) = self.corpus().filter(|corpus| corpus.digest == manifest) else { return false };
        let piece = piece as usize;
        let can = piece < corpus.manifest.pieces.len()
            && !self.has_originals()
            && !self.is_leaving()
            // Pleas come first, so one member that sends nothing could otherwise stop all other copying.
            && !self.is_doubted(from)
            && !corpus.in_flight.lock().values().any(|&source| source == from)
            && (self.has_room(&corpus) || self.spare_for(&corpus, piece).is_some());
        let agreed = &mut *corpus.agreed.lock();
        if !can || agreed.contains_key(&from) {
            return false;
        }
        // Those who plead and then send nothing must not crowd out a true holder.
        agreed.insert(from, piece);
        let worst = agreed.keys().copied().max_by_key(|&one| (self.proofs.lock().failed(one), one == from));
        if let Some(worst) = worst.filter(|_| agreed.len() > AGREED_MAX) {
            agreed.remove(&worst);
        }
        agreed.contains_key(&from)
    }

    /// A piece that this node has agreed to keep, and who has it. Each plea is tried once.
    pub(super) fn next_agreed(&self, corpus: &Corpus) -> Option<(usize, PeerId)> {
        let agreed = &mut *corpus.agreed.lock();
        agreed.retain(|_, piece| !self.holds(corpus.manifest.pieces[*piece]));
        let waiting = agreed.iter().filter(|(_, piece)| !corpus.in_flight.lock().contains_key(piece));
        let (&source, &piece) = waiting.min_by_key(|&(&one, _)| self.proofs.lock().failed(one))?;
        agreed.remove(&source);
        Some((piece, source))
    }
}
