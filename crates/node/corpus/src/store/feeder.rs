//! Brings chunks into memory, and mixes the sources' sequences by their weights.

use bytes::Bytes;
use hivemesh_world::Rng;
use rand::Rng as _;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IteratorRandom;

use super::streamed::Sequences;
use super::{Corpus, StoreInner};
use crate::limits::RETRY_EVERY;
use crate::working_set::WorkingSet;
use crate::{Digest, Manifest, Mix, Tokens};

/// A working set for each source.
#[derive(Default)]
pub(super) struct Mixture {
    sets: Vec<WorkingSet>,
    /// In place of the first, if that source is streamed.
    pub streamed: Sequences,
    pub mix: Mix,
    /// It counts from when the node started.
    pub tokens_drawn: u64,
}

impl Mixture {
    pub fn chunks(&self) -> usize {
        self.sets.iter().map(WorkingSet::len).sum::<usize>() + usize::from(!self.streamed.is_empty())
    }

    /// Other text may take the places of the rest.
    pub fn keep_first(&mut self, sources: usize) {
        self.sets.truncate(sources);
    }

    fn set(&mut self, source: usize) -> &mut WorkingSet {
        self.sets.resize_with(self.sets.len().max(source + 1), WorkingSet::default);
        &mut self.sets[source]
    }

    /// A source of which nothing has come yet is left out.
    pub fn draw(
        &mut self,
        manifest: &Manifest,
        rng: &mut Rng,
        sequences: usize,
        length: usize,
    ) -> Option<Vec<u32>> {
        let is_streamed = |source: usize| manifest.sources[source].is_streamed();
        let has_streamed = manifest.streamed().is_some() && self.streamed.expect(sequences, length);
        let has_text = |source| {
            if is_streamed(source) {
                has_streamed
            } else {
                self.sets.get(source).is_some_and(|set| set.len() > 0)
            }
        };
        let shares = self.mix.shares(manifest).into_iter().enumerate();
        let weights = shares.map(|(source, share)| if has_text(source) { share } else { 0.0 });
        let sources = WeightedIndex::new(weights).ok()?;
        let mut tokens = Vec::with_capacity(sequences * length);
        for _ in 0..sequences {
            tokens.extend(match rng.sample(&sources) {
                source if is_streamed(source) => self.streamed.draw(rng)?,
                source if manifest.sources[source].is_of_chats => {
                    self.sets[source].draw_chat(rng, length, manifest.end_of_text)?
                }
                source => self.sets[source].draw(rng, length, manifest.end_of_text)?,
            });
        }
        self.tokens_drawn += tokens.len() as u64;
        Some(tokens)
    }
}

impl StoreInner {
    pub(super) async fn feed(&self, corpus: &Corpus) {
        loop {
            let mut has_fed = false;
            for source in 0..corpus.manifest.sources.len() {
                let needs_chunk = self.mixture.lock().set(source).needs_chunk();
                if needs_chunk && let Some((digest, bytes)) = self.next_chunk(corpus, source).await {
                    let tokens = Tokens::new(bytes, corpus.manifest.token_bytes_of(source));
                    self.mixture.lock().set(source).admit(digest, tokens);
                    has_fed = true;
                }
            }
            if !has_fed {
                self.net.world().sleep(RETRY_EVERY).await;
            }
        }
    }

    /// Any of the source's chunks is as likely as another, as long as they can all be had.
    async fn next_chunk(&self, corpus: &Corpus, source: usize) -> Option<(Digest, Bytes)> {
        let listed = &corpus.manifest.sources[source];
        let mirrored: usize =
            listed.mirrored().map(|(_, tokens)| corpus.manifest.chunks_in(source, tokens)).sum();
        let all = mirrored + listed.replicated().map(|chunks| chunks.len()).sum::<usize>();
        let is_mirrored = self.net.world().rng().random_range(0..all.max(1) as u64) < mirrored as u64;
        if is_mirrored && let Some(chunk) = self.next_mirrored(&corpus.manifest, source).await {
            return Some(chunk);
        }
        let piece = self.choose_replicated(corpus, source)?;
        let holder = corpus.availability.lock().sources(piece).choose(&mut self.net.world().rng());
        let (digest, bytes) = (corpus.manifest.pieces[piece], self.obtain(corpus, piece, holder).await?);
        if self.has_room(corpus) && !self.holds(digest) && !self.keeps_only_near(corpus) {
            self.cache.write(digest, bytes.clone()).await;
        }
        Some((digest, bytes))
    }

    fn choose_replicated(&self, corpus: &Corpus, source: usize) -> Option<usize> {
        // Of a large corpus, a sample misses most pieces, and the organiser would be asked for all of those.
        let spares_organiser = self.keeps_only_near(corpus);
        let (availability, pieces) = (corpus.availability.lock(), &corpus.manifest.pieces);
        let is_offered = |piece| match spares_organiser && availability.has_any_copy() {
            true => availability.replicas(piece).next().is_some(),
            false => availability.is_seen(piece),
        };
        let within_reach =
            |&piece: &usize| self.mirror.is_some() || self.holds(pieces[piece]) || is_offered(piece);
        let chunks = corpus.manifest.sources[source].replicated().cloned().flatten();
        let fresh = chunks.filter(|&piece| !self.is_in_memory(source, pieces[piece]));
        fresh.filter(within_reach).choose(&mut self.net.world().rng())
    }

    pub(super) fn is_in_memory(&self, source: usize, chunk: Digest) -> bool {
        self.mixture.lock().set(source).holds(chunk)
    }
}
