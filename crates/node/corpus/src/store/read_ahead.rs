//! Mirrored chunks, fetched a week before they are needed so that training outlasts a mirror's absence.
//! A node that has run out borrows from its peers.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use hivemesh_world::World;
use hivemesh_world::format::Format;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::StoreInner;
use crate::cache::Cache;
use crate::limits::{ASK_TIMEOUT, FRESH_PER_DRAWN, PIECE_BYTES_MAX, SURVEY_ASKS_AT_ONCE, WRITE_RETRY};
use crate::manifest::INDEX;
use crate::transfer::{self, AskMirroredChunk, MirroredChunk};
use crate::{Digest, Manifest};

const USED_FILE: &str = "used-chunks";
/// The stored chunks that have been trained on.
const USED: Format<BTreeSet<Digest>> = Format::new("used chunks", 1);

pub(super) const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
/// It is assumed for a node that is slower, or has not begun. A node of `loom` on a home link makes about 24.
const TOKENS_PER_S_MIN: f64 = 30.0;
/// The node's pacer can't see what comes from the web. This keeps it to about 1.6 Mbps.
const FETCH_EVERY: Duration = Duration::from_secs(5);
/// A full chunk, and the largest index.
const CHUNK_DISK_BYTES: u64 = PIECE_BYTES_MAX as u64 + (17 << 10);

/// Read-ahead's share of the corpus's disk limit.
pub(super) fn bytes_max(manifest: &Manifest, disk_bytes_max: u64) -> u64 {
    let is_needed =
        manifest.sources.iter().any(|source| source.is_streamed() || source.mirrored().next().is_some());
    if is_needed { disk_bytes_max / 2 } else { 0 }
}

/// Chunks on disk, each with its index, which proves to a peer that it belongs to the corpus.
pub(super) struct ReadAhead {
    world: World,
    cache: Cache,
    /// In the order in which they are trained on. One that has been trained on stays, for peers, until another takes its place.
    chunks: Mutex<Vec<StoredChunk>>,
}

#[derive(Clone, Copy)]
struct StoredChunk {
    source: usize,
    name: MirroredChunk,
    tokens: u64,
    is_used: bool,
}

struct FetchedChunk {
    name: MirroredChunk,
    index: Bytes,
    chunk: Bytes,
}

impl ReadAhead {
    pub fn new(world: World) -> Self {
        Self { cache: Cache::new(world.clone(), "ahead-"), world, chunks: Mutex::default() }
    }

    pub async fn scan(&self) {
        self.cache.scan().await;
    }

    pub async fn read(&self, digest: Digest) -> Option<Bytes> {
        self.cache.read(digest).await
    }

    pub fn disk_bytes(&self) -> u64 {
        self.chunks.lock().len() as u64 * CHUNK_DISK_BYTES
    }

    /// Finds the chunks that were stored before a restart, or under an earlier manifest.
    pub async fn load_existing(&self, manifest: &Manifest) {
        let used = self.world.disk().load(USED_FILE, &USED).await.ok().flatten().unwrap_or_default();
        let mut found = Vec::new();
        for (source, listed) in manifest.sources.iter().enumerate() {
            for (index, tokens) in listed.mirrored() {
                let chunks =
                    self.read(index).await.and_then(|file| INDEX.decode(&file).ok()).unwrap_or_default();
                let tokens = u64::from(tokens) / chunks.len().max(1) as u64;
                let names = chunks
                    .into_iter()
                    .filter(|&chunk| self.cache.holds(chunk))
                    .map(|chunk| MirroredChunk { index, chunk });
                found.extend(names.map(|name| StoredChunk {
                    source,
                    name,
                    tokens,
                    is_used: used.contains(&name.chunk),
                }));
            }
        }
        // In the manifest's order, all nodes would go through the corpus from its start to its end.
        found.shuffle(&mut self.world.rng());
        *self.chunks.lock() = found;
        self.sweep().await;
    }

    /// Removes the files that no stored chunk needs.
    async fn sweep(&self) {
        let mut unneeded = self.cache.digests();
        for StoredChunk { name, .. } in self.chunks.lock().iter() {
            unneeded.remove(&name.index);
            unneeded.remove(&name.chunk);
        }
        for digest in unneeded {
            self.cache.remove(digest).await;
        }
    }

    /// Gives up the used chunks first, and then those whose turn is last.
    async fn shrink_to(&self, count: usize) {
        {
            let mut chunks = self.chunks.lock();
            chunks.sort_by_key(|stored| stored.is_used);
            chunks.truncate(count);
        }
        self.sweep().await;
    }

    fn names(&self, source: usize) -> Vec<MirroredChunk> {
        self.chunks.lock().iter().filter(|stored| stored.source == source).map(|stored| stored.name).collect()
    }

    fn unused(&self, source: usize) -> Vec<StoredChunk> {
        self.chunks
            .lock()
            .iter()
            .filter(|stored| stored.source == source && !stored.is_used)
            .copied()
            .collect()
    }

    async fn take(&self, source: usize) -> Option<(Digest, Bytes)> {
        let (chunk, used) = {
            let mut chunks = self.chunks.lock();
            let stored = chunks.iter_mut().find(|stored| stored.source == source && !stored.is_used)?;
            stored.is_used = true;
            let chunk = stored.name.chunk;
            (chunk, chunks.iter().filter(|stored| stored.is_used).map(|stored| stored.name.chunk).collect())
        };
        // A used chunk may be replaced at any moment, so it is read first.
        let bytes = self.read(chunk).await;
        if let Err(error) = self.world.disk().create(USED_FILE, USED.encode(&used).into()).await {
            tracing::info!(%error, "can't note which text has been trained on");
        }
        Some((chunk, bytes?))
    }
}

impl StoreInner {
    pub(super) async fn fill_ahead(&self, manifest: &Manifest) {
        loop {
            let chunks_max = (bytes_max(manifest, *self.disk_bytes_max.lock()) / CHUNK_DISK_BYTES) as usize;
            self.read_ahead.shrink_to(chunks_max).await;
            let unused = self.read_ahead.chunks.lock().iter().filter(|stored| !stored.is_used).count();
            let pause = match self.shortest_supply(manifest) {
                Some((lasts, source)) if lasts < WEEK && unused < chunks_max => {
                    self.fetch_one(manifest, source).await.map_or(WRITE_RETRY, |()| FETCH_EVERY)
                }
                _ => FETCH_EVERY,
            };
            self.net.world().sleep(pause).await;
        }
    }

    async fn fetch_one(&self, manifest: &Manifest, source: usize) -> Option<()> {
        let ReadAhead { cache, chunks, .. } = &self.read_ahead;
        let FetchedChunk { name, index, chunk } = self.download(manifest, source).await?;
        let count = chunks.lock().len();
        if chunks.lock().iter().any(|stored| stored.is_used) {
            self.read_ahead.shrink_to(count - 1).await;
        }
        let tokens = chunk.len() as u64 / manifest.token_bytes_of(source) as u64;
        let is_written = cache.write(name.index, index).await && cache.write(name.chunk, chunk).await;
        is_written.then(|| chunks.lock().push(StoredChunk { source, name, tokens, is_used: false }))
    }

    pub(super) fn time_ahead(&self, manifest: &Manifest) -> Duration {
        let streamed = || Duration::from_secs_f64(self.supply.tokens_ahead() as f64 / self.tokens_per_s());
        self.shortest_supply(manifest).map_or_else(streamed, |(lasts, _)| lasts)
    }

    pub(super) fn tokens_per_s(&self) -> f64 {
        // The first hour counts as a whole one, so that the first batch doesn't look like a great rate.
        let elapsed_s = self.net.world().since(self.began).as_secs_f64().max(3600.0);
        (self.mixture.lock().tokens_drawn as f64 / elapsed_s).max(TOKENS_PER_S_MIN)
    }

    /// The source whose unused chunks would run out first, and when. One whose mirrored chunks are all
    /// here never runs out.
    fn shortest_supply(&self, manifest: &Manifest) -> Option<(Duration, usize)> {
        let tokens_per_s = self.tokens_per_s();
        let shares = self.mixture.lock().mix.shares(manifest);
        let supplies = manifest.sources.iter().enumerate().filter_map(|(source, listed)| {
            let mirrored = Some(listed.mirrored_tokens()).filter(|&tokens| tokens > 0)?;
            let share = shares[source] * mirrored as f64 / listed.tokens() as f64;
            let unused: u64 = self.read_ahead.unused(source).iter().map(|stored| stored.tokens).sum();
            let lasts =
                Duration::try_from_secs_f64((unused / FRESH_PER_DRAWN) as f64 / (tokens_per_s * share));
            Some((lasts.ok().filter(|_| unused < mirrored).unwrap_or(WEEK), source))
        });
        supplies.min()
    }

    /// From what was read ahead, or else from the mirror, or else from a peer. Failing all those, a stored chunk is used again.
    pub(super) async fn next_mirrored(&self, manifest: &Manifest, source: usize) -> Option<(Digest, Bytes)> {
        if let Some(chunk) = self.read_ahead.take(source).await {
            return Some(chunk);
        }
        let fetched = match self.download(manifest, source).await {
            None => self.borrow(manifest, source).await,
            found => found,
        };
        if let Some(FetchedChunk { name, chunk, .. }) = fetched {
            return Some((name.chunk, chunk));
        }
        let stored = self.read_ahead.names(source).into_iter().map(|name| name.chunk);
        let again =
            stored.filter(|&chunk| !self.is_in_memory(source, chunk)).choose(&mut self.net.world().rng())?;
        Some((again, self.read_ahead.read(again).await?))
    }

    /// A random chunk of the source.
    async fn download(&self, manifest: &Manifest, source: usize) -> Option<FetchedChunk> {
        let fetch = |digest| async move {
            match self.read(digest).await {
                None => self.ask_mirror(digest, Digest::nested_name).await,
                found => found,
            }
        };
        let volume = self.choose_volume(manifest, source)?;
        let index = fetch(volume).await?;
        let name = MirroredChunk {
            index: volume,
            chunk: *INDEX.decode(&index).ok()?.choose(&mut self.net.world().rng())?,
        };
        Some(FetchedChunk { name, index, chunk: fetch(name.chunk).await? })
    }

    fn choose_volume(&self, manifest: &Manifest, source: usize) -> Option<Digest> {
        let volumes: Vec<_> = manifest.sources.get(source)?.mirrored().collect();
        let chunks = |&(_, tokens): &(Digest, u32)| manifest.chunks_in(source, tokens);
        Some(volumes.choose_weighted(&mut self.net.world().rng(), chunks).ok()?.0)
    }

    async fn borrow(&self, manifest: &Manifest, source: usize) -> Option<FetchedChunk> {
        let (net, world) = (&self.net, self.net.world());
        let borrow_from = |peer| async move {
            let name = net
                .call(peer, &AskMirroredChunk { source: source as u8 }, world.now() + ASK_TIMEOUT)
                .await
                .ok()??;
            let is_listed = manifest.sources[source].mirrored().any(|(index, _)| index == name.index);
            (is_listed && !self.is_in_memory(source, name.chunk)).then_some(())?;
            let index = transfer::from_peer(net, peer, name.index).await?;
            INDEX.decode(&index).ok()?.contains(&name.chunk).then_some(())?;
            Some(FetchedChunk { name, index, chunk: transfer::from_peer(net, peer, name.chunk).await? })
        };
        let peers = self.dht.peers().into_iter().choose_multiple(&mut world.rng(), SURVEY_ASKS_AT_ONCE);
        for peer in peers {
            if let Some(fetched) = borrow_from(peer).await {
                return Some(fetched);
            }
        }
        None
    }

    /// A random mirrored chunk of the source that a peer can fetch from here.
    pub(super) async fn offer(&self, source: usize) -> Option<MirroredChunk> {
        let mut rng = self.net.world().rng();
        let Some(originals) = self.originals.as_ref().filter(|_| self.has_originals()) else {
            return self.read_ahead.names(source).into_iter().choose(&mut rng);
        };
        let index = self.choose_volume(&self.corpus()?.manifest, source)?;
        Some(MirroredChunk {
            index,
            chunk: *INDEX.decode(&originals.read(index).await?).ok()?.choose(&mut rng)?,
        })
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&USED);
}
