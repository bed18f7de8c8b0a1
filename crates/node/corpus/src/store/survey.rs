//! Asking peers what they hold, and telling the organiser when its machine is no longer needed.

use std::convert::Infallible;

use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::{Corpus, StoreInner};
use crate::availability::Bitfield;
use crate::limits::{ASK_TIMEOUT, COPIES_WANTED, SURVEY_ASKS_AT_ONCE, SURVEY_EVERY, SURVEY_EVERY_URGENT};
use crate::transfer::{self, AskBitfield};
use crate::{Digest, Manifest};

/// The organiser asks up to this many in every survey. At the default cache of a gigabyte they can vouch
/// for four copies of a corpus of about ten.
const ORGANISER_SAMPLE_MAX: usize = 128;

/// What the organiser's peers confirmed, all in one survey, to be synced on their disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replication {
    /// No copy is missing, and the mirror has been seen to hold what isn't replicated.
    pub safe_to_leave: bool,
    /// The copies that must yet be made for every piece to have [`COPIES_WANTED`].
    pub copies_missing: usize,
    /// The copies that the peers now online could yet make, if they have room.
    pub copies_awaited: usize,
}

impl StoreInner {
    pub(super) async fn survey_forever(&self, corpus: &Corpus) -> Infallible {
        loop {
            self.survey(corpus).await;
            let pieces = || corpus.manifest.pieces.iter().enumerate();
            let seen = |(piece, &digest)| self.holds(digest) || corpus.availability.lock().is_seen(piece);
            corpus.losses.lock().note(pieces().map(seen).collect(), self.dht.peers().len());
            let is_rare = |(piece, _)| corpus.availability.lock().replicas(piece).count() < COPIES_WANTED;
            // While this node copies, the survey is how it learns what others have just taken.
            let is_copying = !corpus.in_flight.lock().is_empty();
            let pause = if is_copying || pieces().any(is_rare) { SURVEY_EVERY_URGENT } else { SURVEY_EVERY };
            self.net.world().sleep(pause).await;
        }
    }

    /// A volunteer asks a few peers in turn. The organiser also asks again all whom it counts on, so that
    /// a peer who has died since it last answered never makes a piece look safe.
    pub(super) async fn survey(&self, corpus: &Corpus) {
        let mut peers = self.dht.peers();
        corpus.availability.lock().keep_only(&peers);
        peers.shuffle(&mut self.net.world().rng());
        peers.sort_by_key(|&peer| corpus.availability.lock().asked_at(peer));
        if self.originals.is_none() {
            self.ask(corpus, peers.into_iter().take(SURVEY_ASKS_AT_ONCE)).await;
            return corpus.availability.lock().keep_newest(self.net.world().now());
        }
        let mirror_has_the_rest = self.sample_mirror(&corpus.manifest).await;
        let (known, new): (Vec<_>, Vec<_>) =
            peers.iter().partition(|&&peer| corpus.availability.lock().asked_at(peer).is_some());
        self.ask(corpus, known.into_iter().chain(new.into_iter().take(4 * SURVEY_ASKS_AT_ONCE))).await;

        let mut availability = corpus.availability.lock();
        // The manifest counts too, and all who answered have it.
        let short_of = |wanted: usize| -> usize {
            let pieces = 0..corpus.manifest.pieces.len();
            let copies = pieces.map(|piece| availability.replicas(piece).count()).chain([availability.len()]);
            copies.map(|copies| wanted.saturating_sub(copies)).sum()
        };
        let (copies_missing, copies_awaited) =
            (short_of(COPIES_WANTED), short_of(COPIES_WANTED.min(peers.len())));
        let safe_to_leave = copies_missing == 0 && mirror_has_the_rest;
        *corpus.replication.lock() = Some(Replication { safe_to_leave, copies_missing, copies_awaited });
        let only_here = (0..corpus.manifest.pieces.len()).filter(|&piece| !availability.is_seen(piece));
        corpus.seeding.lock().note(only_here.count(), self.net.world().now());
        availability.keep_fullest(ORGANISER_SAMPLE_MAX);
    }

    pub(super) async fn ask(&self, corpus: &Corpus, peers: impl Iterator<Item = PeerId>) {
        let world = self.net.world();
        let asks = peers.map(|peer| async move {
            match self.net.call(peer, &AskBitfield(corpus.digest), world.now() + ASK_TIMEOUT).await {
                Ok(Some(bitfield)) => corpus.availability.lock().note(peer, bitfield, world.now()),
                _ => corpus.availability.lock().forget(peer),
            }
        });
        join_all(asks).await;
    }

    /// Whether the mirror gives the index of a random mirrored volume, or there is none.
    async fn sample_mirror(&self, manifest: &Manifest) -> bool {
        let volumes = manifest.sources.iter().flat_map(|source| source.mirrored());
        let Some((index, _)) = volumes.choose(&mut self.net.world().rng()) else { return true };
        transfer::from_mirror(self.mirror.as_deref(), index, Digest::nested_name).await.is_some()
    }

    /// A survey says nothing of text that has been added since.
    pub(super) fn replication(&self, corpus: &Corpus) -> Option<Replication> {
        let is_current = *self.ordered.lock() == corpus.digest;
        corpus.replication.lock().filter(|_| is_current)
    }

    /// Pieces are of no use without their manifest, so a node that couldn't save it vouches for none.
    pub(super) fn bitfield(&self, manifest: Digest) -> Option<Bitfield> {
        let corpus = self.corpus().filter(|corpus| corpus.digest == manifest && self.holds(manifest))?;
        Some(self.own_bitfield(&corpus))
    }

    pub(super) fn own_bitfield(&self, corpus: &Corpus) -> Bitfield {
        let uptime = self.net.world().since(self.began);
        let mut bitfield = Bitfield::new(self.held(&corpus.manifest), self.originals.is_some(), uptime);
        (bitfield.is_leaving, bitfield.has_room) = (self.is_leaving(), self.has_room(corpus));
        bitfield
    }
}
