//! One node's share of the corpus.
//!
//! Three chores run side by side. The census learns what other peers hold. The feeder brings random
//! shards into memory as fast as the trainer uses them. The keeper copies what too few
//! others hold, so that the corpus outlives its founders.

mod keeper;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use futures::future::{join_all, join3};
use hivemesh_dht::Dht;
use hivemesh_net::Net;
use hivemesh_world::{Disk, Rng, Task};
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use crate::cache::Cache;
use crate::census::{Census, Inventory};
use crate::limits::{
    ASK_TIMEOUT, CENSUS_ASKS_AT_ONCE, CENSUS_EVERY, CENSUS_EVERY_URGENT, MANIFEST_PATIENCE, RETRY_EVERY,
};
use crate::losses::Losses;
use crate::transfer::{self, AskInventory, AskPiece};
use crate::working_set::WorkingSet;
use crate::{Batches, Digest, Manifest, Mirror};

pub struct LibraryConfig {
    pub manifest: Digest,
    /// The organiser's folder of pieces. It is only read, and doesn't count toward the limit.
    pub originals: Option<Arc<dyn Disk>>,
    pub mirror: Option<Arc<dyn Mirror>>,
    pub disk_bytes_max: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LibraryStatus {
    /// Zero until the manifest has come.
    pub pieces: usize,
    pub held: usize,
    /// Held here, and by none of the peers asked.
    pub only_here: usize,
    /// Pieces that neither this node, nor any peer asked, nor the mirror has had for some time.
    pub lost: usize,
    /// Nobody has given the manifest, so no piece is of any use.
    pub manifest_lost: bool,
    pub in_memory: usize,
    pub disk_bytes: u64,
}

pub struct Library {
    shelves: Arc<Shelves>,
    _chores: Task,
}

struct Shelves {
    net: Net,
    dht: Dht,
    mirror: Option<Arc<dyn Mirror>>,
    cache: Cache,
    manifest: OnceLock<Manifest>,
    began: Instant,
    census: Mutex<Census>,
    losses: Mutex<Losses>,
    /// There is a mirror, and it gave what it was last asked for.
    mirror_works: AtomicBool,
    working: Mutex<WorkingSet>,
    /// Pieces that the keeper is fetching, for which room is set aside.
    coming: Mutex<BTreeSet<usize>>,
    disk_bytes_max: Mutex<u64>,
}

impl Library {
    pub fn start(net: Net, dht: Dht, config: LibraryConfig) -> Self {
        let shelves = Arc::new(Shelves {
            cache: Cache::new(net.world().clone(), config.originals),
            net: net.clone(),
            dht,
            mirror_works: config.mirror.is_some().into(),
            mirror: config.mirror,
            manifest: OnceLock::new(),
            began: net.world().now(),
            census: Mutex::default(),
            losses: Mutex::default(),
            working: Mutex::default(),
            coming: Mutex::default(),
            disk_bytes_max: Mutex::new(config.disk_bytes_max),
        });
        let weak = Arc::downgrade(&shelves);
        net.serve::<AskInventory, _, _>(move |_, _| {
            std::future::ready(weak.upgrade().map(|shelves| shelves.inventory()).unwrap_or_default())
        });
        let weak = Arc::downgrade(&shelves);
        net.serve::<AskPiece, _, _>(move |_, AskPiece(digest)| {
            let shelves = weak.upgrade();
            async move { shelves?.cache.read(digest).await }
        });
        Self { _chores: net.world().spawn_owned(shelves.clone().run(config.manifest)), shelves }
    }

    pub fn set_disk_limit(&self, bytes: u64) {
        *self.shelves.disk_bytes_max.lock() = bytes;
    }

    pub fn status(&self) -> LibraryStatus {
        let shelves = &self.shelves;
        let Some(manifest) = shelves.manifest.get() else {
            let manifest_lost = shelves.net.world().since(shelves.began) > MANIFEST_PATIENCE;
            return LibraryStatus { manifest_lost, ..LibraryStatus::default() };
        };
        let census = shelves.census.lock();
        LibraryStatus {
            pieces: manifest.pieces.len(),
            held: shelves.held(manifest).count(),
            only_here: shelves.held(manifest).filter(|&piece| census.copies(piece) == 0).count(),
            lost: if shelves.mirror_works.load(Ordering::Relaxed) {
                0
            } else {
                shelves.losses.lock().count()
            },
            manifest_lost: false,
            in_memory: shelves.working.lock().len(),
            disk_bytes: shelves.disk_bytes(manifest),
        }
    }
}

impl Batches for Library {
    fn draw(&self, rng: &mut Rng, sequences: usize, length: usize) -> Option<Vec<u32>> {
        self.shelves.working.lock().draw(rng, sequences, length)
    }
}

impl Shelves {
    async fn run(self: Arc<Self>, digest: Digest) {
        self.cache.scan().await;
        let bytes = match self.cache.read(digest).await {
            Some(bytes) => bytes,
            None => transfer::from_anyone(&self.net, &self.dht, self.mirror.as_deref(), digest).await,
        };
        // Whatever the limit, since no piece can be served without it.
        self.cache.write(digest, bytes.clone()).await;
        let Some(manifest) = Manifest::decode(&bytes) else {
            return tracing::error!("the run file names {digest} as its corpus, which is not a manifest");
        };
        let manifest = self.manifest.get_or_init(|| manifest);
        join3(self.count(manifest), self.feed(manifest), self.keep(manifest)).await;
    }

    async fn count(&self, manifest: &Manifest) {
        let world = self.net.world();
        loop {
            let mut peers = self.dht.peers();
            self.census.lock().keep_only(&peers);
            peers.shuffle(&mut world.rng());
            peers.sort_by_key(|&peer| self.census.lock().asked_at(peer));
            let asks = peers.into_iter().take(CENSUS_ASKS_AT_ONCE).map(|peer| async move {
                match self.net.call(peer, &AskInventory, world.now() + ASK_TIMEOUT).await {
                    Ok(inventory) => self.census.lock().note(peer, inventory, world.now()),
                    Err(_) => self.census.lock().forget(peer),
                }
            });
            join_all(asks).await;
            self.census.lock().expire(world.now());
            let seen = |(piece, &digest)| self.cache.holds(digest) || self.census.lock().copies(piece) > 0;
            let seen = manifest.pieces.iter().enumerate().map(seen).collect();
            self.losses.lock().note(seen, self.dht.peers().len());
            let urgent = (0..manifest.pieces.len()).any(|piece| self.census.lock().copies(piece) < 2);
            world.sleep(if urgent { CENSUS_EVERY_URGENT } else { CENSUS_EVERY }).await;
        }
    }

    async fn feed(&self, manifest: &Manifest) {
        loop {
            if let Some(piece) = self.next_to_train_on(manifest)
                && let Some(bytes) = self.obtain(manifest, piece).await
            {
                self.working.lock().admit(piece, manifest.token_bytes.into(), bytes.clone());
                if self.has_room(manifest) && !self.cache.holds(manifest.pieces[piece]) {
                    self.cache.write(manifest.pieces[piece], bytes).await;
                }
            } else {
                self.net.world().sleep(RETRY_EVERY).await;
            }
        }
    }

    fn next_to_train_on(&self, manifest: &Manifest) -> Option<usize> {
        let (census, working) = (self.census.lock(), self.working.lock());
        if !working.is_hungry() {
            return None;
        }
        let within_reach = |&piece: &usize| {
            self.mirror.is_some() || self.cache.holds(manifest.pieces[piece]) || census.copies(piece) > 0
        };
        let fresh = (0..manifest.shards as usize).filter(|&piece| !working.holds(piece));
        fresh.filter(within_reach).choose(&mut self.net.world().rng())
    }

    /// From this machine, or else from a mirror, which spares a volunteer's uplink, or else from a peer.
    async fn obtain(&self, manifest: &Manifest, piece: usize) -> Option<Bytes> {
        let digest = manifest.pieces[piece];
        if let Some(bytes) = self.cache.read(digest).await {
            return Some(bytes);
        }
        let mirrored = transfer::from_mirror(self.mirror.as_deref(), digest).await;
        self.mirror_works.store(mirrored.is_some(), Ordering::Relaxed);
        if mirrored.is_some() {
            return mirrored;
        }
        let holder = self.census.lock().source(piece, &mut self.net.world().rng())?;
        let bytes = transfer::from_peer(&self.net, holder, digest).await;
        if bytes.is_none() {
            self.census.lock().forget(holder);
        }
        bytes
    }

    fn held(&self, manifest: &Manifest) -> impl Iterator<Item = usize> {
        (0..manifest.pieces.len()).filter(|&piece| self.cache.holds(manifest.pieces[piece]))
    }

    fn inventory(&self) -> Inventory {
        self.manifest.get().map(|manifest| self.held(manifest).collect()).unwrap_or_default()
    }

    /// Counts each piece as the largest, so it is never too low.
    fn disk_bytes(&self, manifest: &Manifest) -> u64 {
        self.cache.cached_pieces() as u64 * u64::from(manifest.piece_bytes)
    }

    fn has_room(&self, manifest: &Manifest) -> bool {
        let more_bytes = (self.coming.lock().len() as u64 + 1) * u64::from(manifest.piece_bytes);
        self.disk_bytes(manifest) + more_bytes <= *self.disk_bytes_max.lock()
    }
}
