//! Replication: which pieces a node copies for the swarm, rarest first, and which it evicts.

use std::cmp::Reverse;

use futures::future::{join, join_all};
use hivemesh_ids::PeerId;
use rand::seq::IteratorRandom;

use super::neighbours::KEEPERS;
use super::{Corpus, StoreInner};
use crate::Manifest;
use crate::limits::{COPIES_WANTED, SAMPLE_PEERS_MAX, SURVEY_EVERY_URGENT, WRITE_RETRY};

/// This many nodes nearest to a piece always keep it. Otherwise all its copies would stay with the first to join.
/// Eight of 24 are all among nine founders once in 80,000 times (journal/corpus-sharing.md).
pub(super) const NEAREST_HOLDERS: usize = 8;
/// Fetching a piece takes a round trip or two, in which the slowest link could carry about this many.
const COPIES_AT_ONCE: usize = 4;
/// A volunteer's limit gives way only to keep a piece from depending on one disk.
const COPIES_TO_SHRINK: usize = 2;
/// Each takes a question or two.
const REMOVALS_AT_ONCE: usize = 4;

impl StoreInner {
    pub(super) async fn replicate_forever(&self, corpus: &Corpus) {
        let world = self.net.world();
        let copy = async |lane: u32| {
            // A newcomer knows only its first peer for a moment, and a whole crowd may have the same one.
            world.sleep(SURVEY_EVERY_URGENT * lane).await;
            loop {
                if self.copy_one(corpus).await.is_none() {
                    world.sleep(SURVEY_EVERY_URGENT).await;
                }
            }
        };
        let shrink = async {
            loop {
                self.shrink(corpus).await;
                // The disk may have been full when it came.
                self.cache.write(corpus.digest, corpus.file.clone()).await;
                world.sleep(SURVEY_EVERY_URGENT).await;
            }
        };
        join(join_all((0..COPIES_AT_ONCE as u32).map(copy)), shrink).await;
    }

    /// A cache that is over its limit gives up the pieces that others show, and keeps the rest until they do.
    async fn shrink(&self, corpus: &Corpus) {
        let (manifest, pieces) = (&corpus.manifest, &corpus.manifest.pieces);
        let excess = self.replica_bytes(manifest).saturating_sub(self.replica_bytes_max(manifest));
        let mut surplus = excess.div_ceil(manifest.piece_bytes.into()) as usize;
        if surplus == 0 {
            return;
        }
        let mut cached = Vec::from_iter((0..pieces.len()).filter(|&piece| self.cache.holds(pieces[piece])));
        cached.sort_by_cached_key(|&piece| self.nearer_replicas(corpus, piece));
        while surplus > 0 && !cached.is_empty() {
            let some = cached.split_off(cached.len().saturating_sub(surplus.min(REMOVALS_AT_ONCE)));
            *corpus.going.lock() = some.iter().map(|&piece| pieces[piece]).collect();
            let removals = join_all(some.into_iter().map(|piece| self.remove_if_shown(corpus, piece)));
            surplus -= removals.await.into_iter().flatten().count();
            corpus.going.lock().clear();
        }
    }

    async fn remove_if_shown(&self, corpus: &Corpus, piece: usize) -> Option<()> {
        let digest = corpus.manifest.pieces[piece];
        self.proofs.lock().forget_piece(digest);
        let mut holders = Vec::from_iter(corpus.availability.lock().stayers(piece));
        // The nearest are the last to give it up.
        holders.sort_by_key(|&holder| Reverse(digest.distance_to(holder)));
        let has_original = self.originals.as_ref().is_some_and(|originals| originals.holds(digest));
        let mut missing = if has_original { 0 } else { self.dht.peers().len().clamp(1, COPIES_TO_SHRINK) };
        while missing > 0 {
            (holders.len() >= missing).then_some(())?;
            let holder = holders.pop()?;
            self.challenge(holder, vec![digest]).await;
            missing -= usize::from(self.is_shown(holder, digest));
        }
        self.cache.remove(digest).await;
        Some(())
    }

    /// `None` if nothing needed copying, or it couldn't be fetched now.
    async fn copy_one(&self, corpus: &Corpus) -> Option<()> {
        let (has_room, pieces) = (self.has_room(corpus), &corpus.manifest.pieces);
        // Evictions are made one at a time, so that two can't count on the same spare piece.
        if self.is_leaving() || !has_room && !corpus.in_flight.lock().is_empty() {
            return None;
        }
        let plea = self.next_agreed(corpus);
        let (piece, source) = plea.or_else(|| self.most_wanted(corpus, has_room))?;
        if !has_room {
            self.spare_for(corpus, piece)?;
        }
        corpus.in_flight.lock().insert(piece, source);
        let copy = async {
            // Not from a mirror, or a few bytes of a plea would cost this node and the mirror a whole piece.
            let bytes = match plea {
                Some(_) => self.ask_holder(corpus, pieces[piece], source).await?,
                None => self.obtain(corpus, piece, Some(source)).await?,
            };
            if !has_room {
                self.make_room_for(corpus, piece).await?;
            }
            Some(self.cache.write(pieces[piece], bytes).await)
        };
        let written = copy.await;
        corpus.in_flight.lock().remove(&piece);
        if !written? {
            self.net.world().sleep(WRITE_RETRY).await;
        }
        Some(())
    }

    async fn make_room_for(&self, corpus: &Corpus, wanted: usize) -> Option<()> {
        let (nearer, spare) = self.spare_for(corpus, wanted)?;
        if nearer >= COPIES_WANTED {
            return self.give_up(corpus, spare, COPIES_WANTED).await;
        }
        // The organiser may be counting on this copy. So look again, in case the shortage has passed.
        self.ask(corpus, self.dht.peers().into_iter()).await;
        let (nearer, spare) = self.spare_for(corpus, wanted)?;
        self.is_shown_nearer(corpus, spare, nearer.min(COPIES_WANTED)).await.then_some(())?;
        self.cache.remove(corpus.manifest.pieces[spare]).await;
        Some(())
    }

    /// What a full cache may give up for a rare piece: one that keeps enough copies, or failing that one
    /// that stays the commoner of the two. Only a survey of everybody can tell the second.
    pub(super) fn spare_for(&self, corpus: &Corpus, wanted: usize) -> Option<(usize, usize)> {
        let copies = corpus.availability.lock().replicas(wanted).count();
        let is_small_swarm = self.dht.peers().len() <= SAMPLE_PEERS_MAX && !self.keeps_only_near(corpus);
        self.most_spare(corpus)
            .filter(|&(nearer, _)| nearer >= COPIES_WANTED || is_small_swarm && nearer >= copies + 2)
    }

    /// The piece to copy next, and whom to ask for it.
    fn most_wanted(&self, corpus: &Corpus, has_room: bool) -> Option<(usize, PeerId)> {
        let (members, pieces) = (self.dht.members(), &corpus.manifest.pieces);
        let keeps_only_near = self.keeps_only_near(corpus);
        let (availability, in_flight) = (corpus.availability.lock(), corpus.in_flight.lock());
        let distance = |piece: usize, peer| pieces[piece].distance_to(peer);
        let is_among_nearest = |piece: usize, count| self.is_among_nearest(&members, pieces[piece], count);
        // Fetches that queue at a slow holder all end late, and die with it. So each is asked for one piece at a time.
        let is_free = |source: &PeerId| !in_flight.values().any(|busy| busy == source);
        let free_sources = |piece| availability.sources(piece).filter(is_free);
        // Peers that started earlier may all leave together, so newcomers first get one copy of each piece between
        // them. Everybody sees the same rare pieces, so ties go to the nearest piece, which shares them out.
        let older = availability.older_than(self.began);
        let rank = |copies: usize, piece: usize| {
            let own = distance(piece, self.net.id());
            let nearer = members.iter().filter(|&&one| distance(piece, one) < own && !older.contains(&one));
            let among_newcomers =
                availability.replicas(piece).filter(|holder| !older.contains(holder)).count();
            // A node that has to evict takes the rarest. The organiser's uplink is the bottleneck, so a piece that
            // only it has is urgent only for the nearest member.
            let urgency = match copies {
                _ if !has_room => copies,
                0 if !is_among_nearest(piece, 1) => 1,
                _ if among_newcomers == 0 || availability.holders(piece).count() == 1 => 0,
                ..COPIES_WANTED => 1,
                _ => 2,
            };
            (urgency, among_newcomers, nearer.take(NEAREST_HOLDERS).count(), own)
        };
        let (_, piece) = (0..pieces.len())
            .filter(|&piece| !self.holds(pieces[piece]) && !in_flight.contains_key(&piece))
            .filter(|&piece| free_sources(piece).next().is_some())
            .filter(|&piece| !keeps_only_near || is_among_nearest(piece, KEEPERS))
            .map(|piece| (availability.replicas(piece).count(), piece))
            .filter(|&(copies, piece)| {
                copies < COPIES_WANTED || has_room && is_among_nearest(piece, NEAREST_HOLDERS)
            })
            .min_by_key(|&(copies, piece)| rank(copies, piece))?;
        Some((piece, free_sources(piece).choose(&mut self.net.world().rng())?))
    }

    /// The cached piece that can best be spared, and how many of its holders are nearer to it than this node.
    ///
    /// Counting all holders would not do: each would see the others, and all would drop it together.
    /// The holders nearest to a piece never see enough nearer ones, however stale their view, so they keep it.
    fn most_spare(&self, corpus: &Corpus) -> Option<(usize, usize)> {
        let pieces = &corpus.manifest.pieces;
        let cached = (0..pieces.len()).filter(|&piece| self.cache.holds(pieces[piece]));
        cached.map(|piece| (self.nearer_replicas(corpus, piece), piece)).max()
    }

    /// Counts each piece as the largest, so it is never too low.
    pub(super) fn replica_bytes(&self, manifest: &Manifest) -> u64 {
        self.cache.len() as u64 * u64::from(manifest.piece_bytes)
    }

    pub(super) fn replica_bytes_max(&self, manifest: &Manifest) -> u64 {
        let all = *self.disk_bytes_max.lock();
        all - super::read_ahead::bytes_max(manifest, all)
    }

    pub(super) fn has_room(&self, corpus: &Corpus) -> bool {
        let more_bytes = (corpus.in_flight.lock().len() as u64 + 1) * u64::from(corpus.manifest.piece_bytes);
        self.replica_bytes(&corpus.manifest) + more_bytes <= self.replica_bytes_max(&corpus.manifest)
    }
}
