//! A piece whose keepers are all full of pieces that they can't spare. Nobody else would look after it, so a holder that
//! sees it stay short of copies asks members that are further from it, the nearest first.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_ids::PeerId;

use super::neighbours::KEEPERS;
use super::{Corpus, StoreInner};
use crate::limits::{ASK_TIMEOUT, COPIES_WANTED};
use crate::transfer::AskToKeep;

/// The keepers have this long to make the copies themselves.
const KEEPERS_PATIENCE: Duration = Duration::from_secs(45);
const MEMBERS_ASKED_MAX: usize = 4 * KEEPERS;
/// The pieces that a node has agreed to fetch, and hasn't yet.
const AGREED_MAX: usize = 4;

/// Since when each of this node's pieces has seemed short of copies.
pub(super) type ShortSince = BTreeMap<usize, Instant>;

impl StoreInner {
    pub(super) async fn place_a_rare_piece(&self, corpus: &Corpus, short_since: &mut ShortSince) {
        let (now, own) =
            (self.net.world().now(), usize::from(self.originals.is_none() && !self.is_leaving()));
        let missing =
            |piece| (COPIES_WANTED - own).saturating_sub(corpus.availability.lock().replicas(piece).count());
        let short = self.held(&corpus.manifest).filter(|&piece| missing(piece) > 0);
        *short_since = short.map(|piece| (piece, *short_since.get(&piece).unwrap_or(&now))).collect();
        let oldest = short_since.iter_mut().min_by_key(|(_, since)| **since);
        let Some((&piece, since)) = oldest.filter(|(_, since)| now >= **since + KEEPERS_PATIENCE) else {
            return;
        };
        *since = now;

        // Earlier such copies are among those who would be asked, so all are counted before another is made.
        self.offer_to_keepers(corpus, vec![piece], 1).await;
        let members = self.nearest_members(corpus.manifest.pieces[piece].place(), MEMBERS_ASKED_MAX);
        for some in members.chunks(KEEPERS).skip(1) {
            if missing(piece) > 0 {
                self.ask(corpus, some.iter().copied()).await;
            }
        }
        let mut lacking = Vec::from_iter(members);
        lacking.retain(|&member| corpus.availability.lock().lacks(member, piece));
        let (request, mut wanted, mut lacking) =
            (AskToKeep(corpus.digest, piece as u32), missing(piece), lacking.into_iter());
        while wanted > 0 && lacking.len() > 0 {
            let ask = |member| self.net.call(member, &request, self.net.world().now() + ASK_TIMEOUT);
            let answers = join_all(lacking.by_ref().take(wanted).map(ask)).await;
            wanted -= answers.into_iter().filter(|answer| matches!(answer, Ok(true))).count();
        }
    }

    /// It gives up for the piece only one that enough nearer members have, so a false plea costs no text its copies.
    pub(super) fn agree_to_keep(&self, from: PeerId, AskToKeep(manifest, piece): AskToKeep) -> bool {
        let Some(corpus) = self.corpus().filter(|corpus| corpus.digest == manifest) else { return false };
        let piece = piece as usize;
        let can = piece < corpus.manifest.pieces.len()
            && self.originals.is_none()
            && !self.is_leaving()
            && (self.has_room(&corpus) || self.spare_for(&corpus, piece).is_some());
        let agreed = &mut *corpus.agreed.lock();
        let is_only_plea = agreed.values().all(|&asker| asker != from);
        let agrees = can && is_only_plea && agreed.len() < AGREED_MAX;
        agreed.extend(agrees.then_some((piece, from)));
        agrees
    }

    /// A piece that this node has agreed to keep, and who has it. Each is tried once.
    pub(super) fn next_agreed(&self, corpus: &Corpus) -> Option<(usize, PeerId)> {
        let (piece, source) = corpus.agreed.lock().pop_first()?;
        let is_here =
            self.holds(corpus.manifest.pieces[piece]) || corpus.in_flight.lock().contains_key(&piece);
        (!is_here).then_some((piece, source))
    }
}
