//! Keeps a supply of a streamed source's tokens on disk, and hands each to the trainer once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use hivemesh_world::format::Format;
use hivemesh_world::{Rng, World};
use parking_lot::Mutex;
use rand::Rng as _;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::StoreInner;
use super::read_ahead::{WEEK, bytes_max};
use crate::cache::Cache;
use crate::limits::{PASSAGE_TOKENS, PIECE_BYTES_MAX, RETRY_EVERY, WRITE_RETRY};
use crate::streaming::{Sample, Stream, StreamFiles};
use crate::{Digest, Manifest, Token, Tokens};

const LEDGER_FILE: &str = "stream-ledger";
const LEDGER: Format<Ledger> = Format::new("stream ledger", 1);

/// What is in memory is lost at a restart, so it is little: this much, or what a few seconds of training take.
const IN_MEMORY_TOKENS_MIN: usize = 2 * PASSAGE_TOKENS;
const IN_MEMORY_SECONDS: usize = 4;
/// A node reads one token ahead for so many that it has trained on, so that a short visit costs the source little.
const TRAINED_PER_AHEAD: u64 = 2;
/// The ledger is written often. Of a source with more parts, few are fetched twice by chance anyway.
const FETCHED_PARTS_MAX: usize = 16 << 10;
/// The tokens of a row group of 100 MB, as the Hub writes them.
const SAMPLE_BYTES_USUAL_MAX: u64 = 128 << 20;
/// A sample takes a few requests, and servers limit their rate.
const SAMPLES_APART: Duration = Duration::from_millis(400);
/// After the source has given nothing. A server that asks for a longer wait gets it from the stream itself.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Ledger {
    chunks: Vec<StoredChunk>,
    fetched_parts: BTreeSet<u64>,
    /// In all of this node's lives.
    tokens_taken: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct StoredChunk {
    digest: Digest,
    tokens: u32,
    /// Its first so many have been taken into memory.
    taken: u32,
}

pub(super) struct Supply {
    cache: Cache,
    ledger: Mutex<Ledger>,
    /// Two writes of one file must not overlap.
    saving: futures::lock::Mutex<()>,
}

/// Sequences that have been cut for the trainer.
#[derive(Default)]
pub(super) struct Sequences {
    ready: Vec<Vec<u32>>,
    /// The length that was last asked for. Nothing is fetched before, so a node that only hosts fetches nothing.
    length: Option<usize>,
    batch_tokens: usize,
    tokens_drawn_lately: usize,
}

impl Sequences {
    /// Whether a whole batch is ready. If not, one soon is.
    pub fn expect(&mut self, sequences: usize, length: usize) -> bool {
        if self.length.replace(length) != Some(length) {
            self.ready.clear();
        }
        self.batch_tokens = sequences * length;
        self.ready.len() >= sequences
    }

    pub fn draw(&mut self, rng: &mut Rng) -> Option<Vec<u32>> {
        let sequence = self.ready.swap_remove(rng.random_range(0..=self.ready.len().checked_sub(1)?));
        self.tokens_drawn_lately += sequence.len();
        Some(sequence)
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }
}

impl StoredChunk {
    fn left(&self) -> u32 {
        self.tokens.saturating_sub(self.taken)
    }
}

impl Supply {
    pub fn new(world: World) -> Self {
        Self { cache: Cache::new(world, "streamed-"), ledger: Mutex::default(), saving: Default::default() }
    }

    pub fn tokens_ahead(&self) -> u64 {
        self.ledger.lock().chunks.iter().map(|chunk| u64::from(chunk.left())).sum()
    }

    pub fn disk_bytes(&self, manifest: &Manifest) -> u64 {
        let tokens: u64 = self.ledger.lock().chunks.iter().map(|chunk| u64::from(chunk.tokens)).sum();
        tokens * manifest.token_bytes_of(0) as u64
    }

    async fn load(&self, world: &World) {
        self.cache.scan().await;
        let mut ledger = world.disk().load(LEDGER_FILE, &LEDGER).await.ok().flatten().unwrap_or_default();
        ledger.chunks.retain(|chunk| self.cache.holds(chunk.digest));
        let needed = BTreeSet::from_iter(ledger.chunks.iter().map(|chunk| chunk.digest));
        *self.ledger.lock() = ledger;
        for digest in &self.cache.digests() - &needed {
            self.cache.remove(digest).await;
        }
    }

    async fn save(&self, world: &World) {
        let _alone = self.saving.lock().await;
        let file = LEDGER.encode(&self.ledger.lock());
        if let Err(error) = world.disk().create(LEDGER_FILE, file.into()).await {
            tracing::info!(%error, "can't note which text has been trained on");
        }
    }

    async fn forget(&self, digest: Digest) {
        self.ledger.lock().chunks.retain(|chunk| chunk.digest != digest);
        self.cache.remove(digest).await;
    }

    /// About a passage of sequences from any chunk. Each begins with the last token of the one before, so that all
    /// tokens are predicted. A chunk's end that is too short for one is dropped.
    async fn take(&self, rng: &mut Rng, length: usize, width: usize) -> Option<Vec<Vec<u32>>> {
        let chunk =
            self.ledger.lock().chunks.choose_weighted(rng, |chunk| u64::from(chunk.left())).ok()?.clone();
        let tokens = Tokens::new(self.cache.read(chunk.digest).await.unwrap_or_default(), width);
        let context = (length - 1).max(1);
        let starts = (chunk.taken as usize..).step_by(context).take(PASSAGE_TOKENS.div_ceil(context));
        let starts = starts.take_while(|start| start + length <= tokens.count());
        let mut sequences: Vec<Vec<_>> =
            starts.map(|start| tokens.ids(start..start + length).collect()).collect();
        let taken = chunk.taken as usize + sequences.len() * context;
        {
            let mut ledger = self.ledger.lock();
            ledger.tokens_taken += (sequences.len() * context) as u64;
            let stored = ledger.chunks.iter_mut().filter(|stored| stored.digest == chunk.digest);
            stored.for_each(|stored| stored.taken = taken as u32);
        }
        if taken + length > tokens.count() {
            self.forget(chunk.digest).await;
        }
        // A long prompt of a chat may fill a whole one.
        sequences.retain(|sequence| sequence.iter().skip(1).any(|&id| Token::is_learned(id)));
        Some(sequences)
    }

    /// Keeps as much as fits in `room_bytes`. Returns whether the disk took that.
    async fn store(
        &self,
        Sample { parts, tokens }: Sample,
        all_parts: u64,
        width: usize,
        room_bytes: u64,
    ) -> bool {
        let (bytes, mut is_written) = (tokens.bytes(), true);
        let kept = (bytes.len() as u64).min(room_bytes) as usize;
        for start in (0..kept).step_by(PIECE_BYTES_MAX) {
            let chunk = bytes.slice(start..bytes.len().min(start + PIECE_BYTES_MAX));
            let stored =
                StoredChunk { digest: Digest::of(&chunk), tokens: (chunk.len() / width) as u32, taken: 0 };
            if !self.cache.holds(stored.digest) {
                is_written = is_written && self.cache.write(stored.digest, chunk).await;
                self.ledger.lock().chunks.extend(is_written.then_some(stored));
            }
        }
        let fetched = &mut self.ledger.lock().fetched_parts;
        // The stream gives a part again only when it has no other, so that begins the next pass.
        let is_spent = fetched.len() as u64 >= all_parts || parts.iter().any(|part| fetched.contains(part));
        if is_spent || fetched.len() >= FETCHED_PARTS_MAX {
            fetched.clear();
        }
        fetched.extend(parts);
        is_written
    }
}

impl StoreInner {
    /// Ends at once if no source is streamed. Every manifest of a run has the same one.
    pub(super) async fn stream_forever(&self, manifest: &Manifest) {
        if manifest.streamed().is_some() {
            self.supply.load(self.net.world()).await;
            join(self.fetch_forever(manifest), self.cut_forever(manifest)).await;
        }
    }

    async fn open_stream(&self, manifest: &Manifest) -> Option<Arc<dyn Stream>> {
        let streamer = self.streamer.lock().clone()?;
        let files = StreamFiles::of(manifest, |digest| self.read_or_fetch(digest)).await?;
        Some(streamer.open(files, self.net.reaches_the_internet()))
    }

    async fn fetch_forever(&self, manifest: &Manifest) {
        let (world, supply, mut opened) = (self.net.world(), &self.supply, None);
        loop {
            let room_bytes =
                bytes_max(manifest, *self.disk_bytes_max.lock()).saturating_sub(supply.disk_bytes(manifest));
            if !self.wants_sample(manifest, room_bytes) {
                world.sleep(RETRY_EVERY).await;
                continue;
            }
            if opened.is_none() {
                opened = self.open_stream(manifest).await;
            }
            let fetched = supply.ledger.lock().fetched_parts.clone();
            let seed = world.rng().random();
            let Some((stream, sample)) = (match &opened {
                Some(stream) => stream.sample(seed, fetched).await.map(|sample| (stream, sample)),
                None => None,
            }) else {
                world.sleep(ASK_AGAIN_AFTER).await;
                continue;
            };
            let is_stored =
                supply.store(sample, stream.parts(), manifest.token_bytes_of(0), room_bytes.max(1)).await;
            supply.save(world).await;
            world.sleep(if is_stored { SAMPLES_APART } else { WRITE_RETRY }).await;
        }
    }

    /// A node that has run out takes a chunk whatever its limit, since it has no other way to train.
    fn wants_sample(&self, manifest: &Manifest, room_bytes: u64) -> bool {
        let (is_asked, share) = {
            let mixture = self.mixture.lock();
            (mixture.streamed.length.is_some(), mixture.mix.shares(manifest)[0])
        };
        let (ahead, earned) =
            (self.supply.tokens_ahead(), self.supply.ledger.lock().tokens_taken / TRAINED_PER_AHEAD);
        let week = (WEEK.as_secs_f64() * self.tokens_per_s() * share) as u64;
        // So that no sample is cut short, it waits until there is room for a large one, or half of the disk's share is free.
        let has_room = room_bytes >= self.supply.disk_bytes(manifest).min(SAMPLE_BYTES_USUAL_MAX);
        is_asked
            && share > 0.0
            && (ahead == 0 || has_room && ahead < earned.min(week).min(manifest.sources[0].tokens()))
    }

    async fn cut_forever(&self, manifest: &Manifest) {
        let (world, mut tokens_per_s) = (self.net.world(), 0);
        loop {
            let (length, lacking) = {
                let sequences = &mut self.mixture.lock().streamed;
                // A peak fades slowly, since a trainer that had to wait drew less than it could.
                tokens_per_s = std::mem::take(&mut sequences.tokens_drawn_lately).max(tokens_per_s * 7 / 8);
                let wanted =
                    IN_MEMORY_TOKENS_MIN.max(IN_MEMORY_SECONDS * tokens_per_s.max(sequences.batch_tokens));
                let length = sequences.length.filter(|&length| length > 0);
                (
                    length,
                    length.map_or(0, |length| wanted.div_ceil(length).saturating_sub(sequences.ready.len())),
                )
            };
            let mut taken = Vec::new();
            while taken.len() < lacking
                && let Some(length) = length
                && let Some(more) =
                    self.supply.take(&mut world.rng(), length, manifest.token_bytes_of(0)).await
            {
                taken.extend(more);
            }
            if !taken.is_empty() {
                // The ledger goes first, so that a restart may skip text but never repeats it.
                self.supply.save(world).await;
                let sequences = &mut self.mixture.lock().streamed;
                sequences.ready.extend(taken.into_iter().filter(|_| sequences.length == length));
            }
            world.sleep(RETRY_EVERY).await;
        }
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&LEDGER);
}
