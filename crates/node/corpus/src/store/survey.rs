//! Asking peers what they hold, and telling the organiser when its machine is no longer needed.

use std::convert::Infallible;

use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::neighbours::LookedUp;
use super::overflow::Shortages;
use super::replicate::NEAREST_HOLDERS;
use super::{Corpus, StoreInner};
use crate::availability::Bitfield;
use crate::limits::{ASK_TIMEOUT, COPIES_WANTED, SURVEY_ASKS_AT_ONCE, SURVEY_EVERY, SURVEY_EVERY_URGENT};
use crate::transfer::{self, AskBitfield};
use crate::{Digest, Manifest};

/// The organiser asks up to this many in every survey, and more only if it needs them to vouch for some piece.
const ORGANISER_SAMPLE: usize = 128;
/// The largest corpus fills 32 default caches. This is eight times what four copies of it take.
const ORGANISER_SAMPLE_MAX: usize = 1024;
/// It asks this many at once, and offers this many rare pieces to their keepers in each survey.
const ORGANISER_ASKS_AT_ONCE: usize = 64;
const OFFERS_AT_ONCE: usize = 4;

/// What the organiser's peers confirmed, all in one survey, to be synced on their disks, and have shown that they had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replication {
    /// No copy is missing, and a mirror has given every piece that isn't replicated.
    pub safe_to_leave: bool,
    /// The copies that must yet be made for every piece to have [`COPIES_WANTED`].
    pub copies_missing: usize,
    /// The copies that the peers now online could yet make, if they have room.
    pub copies_awaited: usize,
    /// The run is a trial that only this machine can join, so the copies are other nodes' and not other disks'.
    #[serde(default)]
    pub is_on_this_machine: bool,
    /// The mirrored text is still being read back, and none has been missing so far.
    #[serde(default)]
    pub is_checking_mirror: bool,
}

impl StoreInner {
    pub(super) async fn survey_forever(&self, corpus: &Corpus) -> Infallible {
        let (mut looked_up, mut shortages) = (LookedUp::default(), Shortages::default());
        loop {
            self.survey(corpus).await;
            // This node may know too few members to have met a piece's keepers.
            if self.fills_many_caches(corpus) {
                let doubted = corpus.losses.lock().next_doubted();
                self.offer_to_keepers(corpus, Vec::from_iter(doubted), 1).await;
                self.look_near_a_piece(corpus, &mut looked_up).await;
            } else {
                corpus.losses.lock().need_no_looks();
            }
            if !self.is_seeding(corpus) {
                self.place_a_rare_piece(corpus, &mut shortages).await;
            }
            // A node that keeps only the pieces near to it can't judge the others.
            let members = if self.keeps_only_near(corpus) { self.dht.members() } else { Vec::new() };
            let is_judged =
                |digest| self.has_originals() || self.is_among_nearest(&members, digest, NEAREST_HOLDERS);
            let pieces = || corpus.manifest.pieces.iter().copied().enumerate();
            let falsely_claimed = *corpus.falsely_claimed.lock();
            let is_offered =
                |piece| corpus.availability.lock().is_seen(piece) && falsely_claimed != Some(piece);
            let seen = |(piece, digest)| self.holds(digest) || is_offered(piece) || !is_judged(digest);
            let has_spread = |&piece: &usize| corpus.availability.lock().replicas(piece).next().is_some();
            let spread = (0..corpus.manifest.pieces.len()).filter(has_spread).collect();
            corpus.losses.lock().note_spread(spread);
            corpus.losses.lock().note(pieces().map(seen).collect(), self.dht.peers().len());
            let is_rare = |(piece, digest)| {
                corpus.availability.lock().replicas(piece).count() < COPIES_WANTED && is_judged(digest)
            };
            // While this node copies, the survey is how it learns what others have just taken.
            let is_copying = !corpus.in_flight.lock().is_empty();
            let is_proving = self.replication(corpus).is_some_and(|count| count.copies_missing > 0);
            let is_disputing = shortages.keys().any(|piece| corpus.disputed.lock().contains(piece));
            let pause = if is_copying || is_proving || is_disputing || pieces().any(is_rare) {
                SURVEY_EVERY_URGENT
            } else {
                SURVEY_EVERY
            };
            self.net.world().sleep(pause).await;
        }
    }

    /// A volunteer asks a few peers in turn. The organiser also asks again all whom it counts on, so that
    /// a peer who has died since it last answered never makes a piece look safe.
    pub(super) async fn survey(&self, corpus: &Corpus) {
        let (is_organiser, mut peers) = (self.look_for_originals().await, self.dht.peers());
        let keeps_only_near = !is_organiser && self.keeps_only_near(corpus);
        let is_searching = is_organiser && !self.is_swarm_small();
        let pinned = if keeps_only_near { self.neighbours(corpus) } else { Vec::new() };
        // These stay in the sample for as long as they answer, whether or not the DHT has heard from them lately.
        if keeps_only_near || is_organiser {
            peers.extend(corpus.availability.lock().peers().chain(pinned.iter().copied()));
            peers.sort_unstable();
            peers.dedup();
        }
        corpus.availability.lock().keep_only(&peers);
        peers.shuffle(&mut self.net.world().rng());
        peers.sort_by_key(|&peer| corpus.availability.lock().asked_at(peer));
        if !is_organiser {
            let (near, others): (Vec<_>, Vec<_>) = peers.iter().partition(|peer| pinned.contains(peer));
            let near = near.into_iter().take(2 * SURVEY_ASKS_AT_ONCE);
            self.ask(corpus, others.into_iter().take(SURVEY_ASKS_AT_ONCE).chain(near)).await;
            corpus.availability.lock().keep_newest(self.net.world().now(), &pinned);
            if keeps_only_near {
                self.pass_on_strays(corpus).await;
            }
            return;
        }
        if let Some(originals) = &self.originals {
            let missing = corpus.manifest.pieces.iter().copied().filter(|&piece| !self.holds(piece));
            originals.look_for(missing.collect()).await;
        }
        let mirror_answers = self.sample_mirror(&corpus.manifest).await;
        let (mut asked, new): (Vec<_>, Vec<_>) =
            peers.iter().partition(|&&peer| corpus.availability.lock().asked_at(peer).is_some());
        asked.extend(new.into_iter().take(4 * SURVEY_ASKS_AT_ONCE));
        for some in asked.chunks(ORGANISER_ASKS_AT_ONCE) {
            self.ask(corpus, some.iter().copied()).await;
        }
        if is_searching {
            let is_rare = |&piece: &usize| self.proven_copies(corpus, Some(piece)) < COPIES_WANTED;
            self.offer_to_keepers(
                corpus,
                self.held(&corpus.manifest).filter(is_rare).collect(),
                OFFERS_AT_ONCE,
            )
            .await;
        }

        let pieces = &corpus.manifest.pieces;
        let all = (0..pieces.len()).map(Some).chain([None]);
        let copies = Vec::from_iter(all.map(|piece| self.proven_copies(corpus, piece)));
        let short_of =
            |wanted: usize| copies.iter().map(|&copies| wanted.saturating_sub(copies)).sum::<usize>();
        let mut availability = corpus.availability.lock();
        let disks = peers.len().saturating_sub(availability.sharing_a_machine());
        let (copies_missing, copies_awaited) = (short_of(COPIES_WANTED), short_of(COPIES_WANTED.min(disks)));
        let is_on_this_machine = availability.relies_on_own_machine();
        let check = corpus.mirror_check.lock();
        let safe_to_leave = copies_missing == 0
            && mirror_answers
            && (check.is_complete || corpus.manifest.mirrored_tokens() == 0);
        let is_checking_mirror = corpus.manifest.mirrored_tokens() > 0
            && mirror_answers
            && !check.is_complete
            && check.missing.is_empty();
        *corpus.replication.lock() = Some(Replication {
            safe_to_leave,
            copies_missing,
            copies_awaited,
            is_on_this_machine,
            is_checking_mirror,
        });
        let only_here = (0..corpus.manifest.pieces.len()).filter(|&piece| !availability.is_seen(piece));
        corpus.seeding.lock().note(only_here.count(), self.net.world().now());
        let is_shown = |peer, piece: usize| self.is_shown(peer, pieces[piece]);
        availability.keep_fullest((ORGANISER_SAMPLE, ORGANISER_SAMPLE_MAX), pieces.len(), is_shown);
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
        let mut bitfield = Bitfield::new(self.held(&corpus.manifest), self.has_originals(), uptime);
        (bitfield.is_leaving, bitfield.has_room) = (self.is_leaving(), self.has_room(corpus));
        bitfield.machine = self.machine.lock().map(|machine| machine.id);
        bitfield
    }
}
