//! One node's share of the corpus.
//!
//! Five tasks run side by side. The survey learns what other peers hold, and the audit checks it. Replication copies
//! the replicated pieces that too few others hold, so that they outlive the organiser. Read-ahead keeps a week's supply
//! of the mirrored ones. The feeder brings random chunks into memory as fast as the trainer uses them. A streamed
//! source has a supply of its own, in place of those two.

mod audit;
mod feeder;
mod hearsay;
mod leave;
mod mirror_check;
mod neighbours;
mod overflow;
mod proofs;
mod read_ahead;
mod replicate;
mod streamed;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{Either, join5, select};
use futures::stream::{self, BoxStream, StreamExt};
use hivemesh_dht::Dht;
use hivemesh_ids::PeerId;
use hivemesh_net::{Net, Turns};
use hivemesh_world::{Disk, Rng, Task};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::availability::{Availability, Machine};
use crate::cache::Cache;
use crate::limits::{PIECE_BYTES_MAX, RETRY_EVERY, SURVEY_EVERY};
use crate::losses::Losses;
use crate::originals::Originals;
use crate::piece::FILE_PREFIX;
use crate::seeding::Seeding;
use crate::transfer::{
    self, AskBitfield, AskExcerpt, AskFirstCopy, AskMirroredChunk, AskPiece, AskProof, AskToKeep,
    AskToTakeOver, AskWhetherLacking,
};
use crate::{Attachment, Batches, Digest, Manifest, Mirror, Mix, SourceShare, Streamer, Token};
use feeder::Mixture;
use mirror_check::MirrorCheck;
use neighbours::FirstCopies;
use proofs::Proofs;
use read_ahead::ReadAhead;
use streamed::Supply;
pub use survey::Replication;

/// A manifest is one reply, so a wait of this long means that nobody has it.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(45);
/// Bulk downloads use a mirror for this long, and then leave it for as long. While one is under way, the node can't tell
/// other programs' packets from its own, and so can't notice a game.
const MIRRORS_TURN: Duration = Duration::from_secs(10);

pub struct CorpusStoreConfig {
    /// The one that the run file names.
    pub manifest: Digest,
    /// The organiser's folder of pieces. It is only read, and doesn't count toward the limit.
    pub originals: Option<Arc<dyn Disk>>,
    pub mirror: Option<Arc<dyn Mirror>>,
    pub disk_bytes_max: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CorpusStatus {
    /// The replicated pieces. It is zero until the manifest has arrived.
    pub pieces: usize,
    pub held: usize,
    /// Pieces held here, and by none of the peers asked.
    pub only_here: usize,
    /// Pieces that neither this node, nor any peer asked, nor the mirror has had for some time.
    pub lost: usize,
    /// Nobody has given the manifest, so no piece is of any use.
    pub manifest_lost: bool,
    /// Only the organiser's node has this, after its first survey.
    pub replication: Option<Replication>,
    /// The organiser's node is sending the first copy of the text, and gives its own trainer none meanwhile.
    #[serde(default)]
    pub is_seeding: bool,
    pub tokens: u64,
    /// What this node trains on.
    #[serde(default)]
    pub sources: Vec<SourceShare>,
    /// Those of `tokens` that are not replicated.
    pub mirrored_tokens: u64,
    /// How long this node could train on the mirrored text that it has read ahead.
    pub hours_ahead: u64,
    pub in_memory: usize,
    pub disk_bytes: u64,
}

pub struct CorpusStore {
    inner: Arc<StoreInner>,
    _tasks: Task,
}

struct StoreInner {
    net: Net,
    /// For peers' calls that have a file read.
    reading: Turns,
    /// For those that have pieces hashed. It has the fewest turns that there can be.
    proving: Turns,
    proofs: Mutex<Proofs>,
    dht: Dht,
    mirror: Option<Arc<dyn Mirror>>,
    /// There is a mirror, and it gave what it was last asked for.
    mirror_works: AtomicBool,
    is_leaving: AtomicBool,
    originals: Option<Originals>,
    cache: Cache,
    read_ahead: ReadAhead,
    streamer: Mutex<Option<Arc<dyn Streamer>>>,
    supply: Supply,
    disk_bytes_max: Mutex<u64>,
    began: Instant,
    /// The newest manifest that the organiser has named, which need not be the one in use.
    ordered: Mutex<Digest>,
    /// Those that have been added to, the latest first.
    earlier: Mutex<Vec<Digest>>,
    /// The run file's.
    first: Digest,
    machine: Mutex<Option<Machine>>,
    first_copies: Mutex<FirstCopies>,
    corpus: Mutex<Option<Arc<Corpus>>>,
    mixture: Mutex<Mixture>,
}

/// A manifest, and what is known of its pieces.
struct Corpus {
    manifest: Manifest,
    digest: Digest,
    file: Bytes,
    availability: Mutex<Availability>,
    losses: Mutex<Losses>,
    replication: Mutex<Option<Replication>>,
    seeding: Mutex<Seeding>,
    mirror_check: Mutex<MirrorCheck>,
    /// Pieces that replication is fetching, and from whom. Room is set aside for them.
    in_flight: Mutex<BTreeMap<usize, PeerId>>,
    /// Peers that have asked this node to keep a piece, and which piece.
    agreed: Mutex<BTreeMap<PeerId, usize>>,
    /// Pieces of this node's that too few of those who claim them have shown, when asked.
    disputed: Mutex<BTreeSet<usize>>,
    /// A piece that this node lacks, of which nobody has shown anything for minutes.
    falsely_claimed: Mutex<Option<usize>>,
    /// Pieces that this node is about to give up. It shows them to nobody, so no two can each leave one to the other.
    going: Mutex<BTreeSet<Digest>>,
}

impl CorpusStore {
    pub fn start(net: Net, dht: Dht, config: CorpusStoreConfig) -> Self {
        let world = net.world();
        let inner = Arc::new(StoreInner {
            net: net.clone(),
            reading: Turns::of_bytes(2 * PIECE_BYTES_MAX),
            proving: Turns::of_bytes(usize::MAX),
            proofs: Mutex::default(),
            dht,
            mirror_works: config.mirror.is_some().into(),
            mirror: config.mirror,
            is_leaving: false.into(),
            originals: config.originals.map(Originals::new),
            cache: Cache::new(world.clone(), FILE_PREFIX),
            read_ahead: ReadAhead::new(world.clone()),
            streamer: Mutex::default(),
            supply: Supply::new(world.clone()),
            disk_bytes_max: Mutex::new(config.disk_bytes_max),
            began: world.now(),
            ordered: Mutex::new(config.manifest),
            earlier: Mutex::default(),
            first: config.manifest,
            machine: Mutex::default(),
            first_copies: Mutex::default(),
            corpus: Mutex::default(),
            mixture: Mutex::default(),
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskBitfield, _, _>(move |_, AskBitfield(manifest)| {
            std::future::ready(weak.upgrade().and_then(|inner| inner.bitfield(manifest)))
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskToTakeOver, _, _>(move |from, request| {
            std::future::ready(weak.upgrade().and_then(|inner| inner.hear_of_leaving(from, request)))
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskFirstCopy, _, _>(move |_, AskFirstCopy(digest)| {
            let inner = weak.upgrade();
            async move { inner?.give_first_copy(digest).await }
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskPiece, _, _>(move |from, AskPiece(digest)| {
            let inner = weak.upgrade();
            async move {
                let inner = inner?;
                inner.reading.take(inner.net.member_behind(from), inner.read(digest)).await?
            }
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskMirroredChunk, _, _>(move |from, AskMirroredChunk { source }| {
            let inner = weak.upgrade();
            async move {
                let inner = inner?;
                inner.reading.take(inner.net.member_behind(from), inner.offer(source.into())).await?
            }
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskProof, _, _>(move |from, question| {
            let inner = weak.upgrade();
            async move {
                let inner = inner?;
                inner.proving.take(inner.net.member_behind(from), inner.prove(question)).await
            }
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskExcerpt, _, _>(move |from, question| {
            let inner = weak.upgrade();
            async move {
                let inner = inner?;
                inner.proving.take(inner.net.member_behind(from), inner.excerpt(question)).await?
            }
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskToKeep, _, _>(move |from, plea| {
            std::future::ready(weak.upgrade().is_some_and(|inner| inner.agree_to_keep(from, plea)))
        });
        let weak = Arc::downgrade(&inner);
        net.serve::<AskWhetherLacking, _, _>(move |from, AskWhetherLacking(digest)| {
            let inner = weak.upgrade();
            async move {
                let inner = inner?;
                let on_disk =
                    inner.reading.take(inner.net.member_behind(from), inner.cache.on_disk()).await??;
                Some(!on_disk.contains(&digest) && !inner.holds(digest))
            }
        });
        Self { _tasks: world.spawn_owned(inner.clone().run()), inner }
    }

    pub fn set_disk_limit(&self, bytes: u64) {
        *self.inner.disk_bytes_max.lock() = bytes;
    }

    /// Until it has come, training goes on with the run file's manifest, or one of [`Self::set_earlier_manifests`].
    pub fn set_manifest(&self, manifest: Digest) {
        *self.inner.ordered.lock() = manifest;
    }

    /// The manifests to use until the newest has come, the latest first. Otherwise a node that starts meanwhile would go
    /// back to the run file's, and stop keeping the text that was added before.
    pub fn set_earlier_manifests(&self, manifests: Vec<Digest>) {
        *self.inner.earlier.lock() = manifests;
    }

    /// It holds from the next sequence that is drawn.
    pub fn set_mix(&self, mix: Mix) {
        self.inner.mixture.lock().mix = mix;
    }

    /// Call it as soon as the store has started. A node that doesn't is taken to have a machine to itself.
    pub fn set_machine(&self, machine: Machine) {
        *self.inner.machine.lock() = Some(machine);
    }

    /// Without one, the node trains on no streamed source.
    pub fn set_streamer(&self, streamer: Arc<dyn Streamer>) {
        *self.inner.streamer.lock() = Some(streamer);
    }

    /// Whether this node reads an organiser's folder that has any text in it now.
    pub async fn has_originals(&self) -> bool {
        self.inner.look_for_originals().await
    }

    /// Asks the holders again, now. It is `None` except on the organiser's node.
    pub async fn confirm_replication(&self) -> Option<Replication> {
        let corpus = self.inner.corpus()?;
        self.inner.survey(&corpus).await;
        self.inner.replication(&corpus)
    }

    /// Has others copy this node's rare pieces, and stops counting as a holder of any. Returns whether each is now on
    /// three other members that stay. With `waits_for_all`, it goes on for as long as copies are being made.
    pub async fn hand_over(&self, waits_for_all: bool) -> bool {
        self.inner.hand_over(waits_for_all).await
    }

    /// `None` until the manifest has come. Then it waits for the pieces, so give it a deadline.
    pub async fn attachment(&self, attachment: Attachment) -> Option<Vec<u8>> {
        self.inner.corpus()?.manifest.attachment(attachment, |digest| self.inner.read_or_fetch(digest)).await
    }

    /// The same a piece at a time, with `None` for one that is damaged.
    pub fn attachment_in_pieces(&self, attachment: Attachment) -> Option<BoxStream<'static, Option<Bytes>>> {
        let (inner, corpus) = (self.inner.clone(), self.inner.corpus()?);
        let fetch = move |digest| {
            let inner = inner.clone();
            async move { inner.read_or_fetch(digest).await.filter(|piece| Digest::of(piece) == digest) }
        };
        Some(stream::iter(corpus.manifest.pieces_of_attachment(attachment).to_vec()).then(fetch).boxed())
    }

    /// It waits as [`Self::attachment`] does.
    pub async fn held_out(&self) -> Option<Vec<Token>> {
        Token::FORMAT.decode(&self.attachment(Attachment::HeldOutTokens).await?).ok()
    }

    /// See [`Manifest::held_out_ends`](crate::Manifest::held_out_ends).
    pub fn held_out_ends(&self) -> Vec<u32> {
        self.inner.corpus().map(|corpus| corpus.manifest.held_out_ends.clone()).unwrap_or_default()
    }

    /// For each source, what names its [`Attachment::AddedHeldOutTokens`], if it has any.
    pub fn added_held_out(&self) -> Vec<Option<Digest>> {
        let Some(corpus) = self.inner.corpus() else { return Vec::new() };
        let first = |source| {
            corpus.manifest.pieces_of_attachment(Attachment::AddedHeldOutTokens(source)).first().copied()
        };
        (0..corpus.manifest.sources.len()).map(first).collect()
    }

    pub fn status(&self) -> CorpusStatus {
        let inner = &self.inner;
        let Some(corpus) = inner.corpus() else {
            let manifest_lost = inner.net.world().since(inner.began) > MANIFEST_TIMEOUT;
            return CorpusStatus { manifest_lost, ..CorpusStatus::default() };
        };
        let Corpus { manifest, availability, losses, .. } = &*corpus;
        let in_memory = inner.mixture.lock().chunks();
        let sources = inner.mixture.lock().mix.describe(manifest);
        CorpusStatus {
            sources,
            pieces: manifest.pieces.len(),
            held: inner.held(manifest).count(),
            only_here: inner.held(manifest).filter(|&piece| !availability.lock().is_seen(piece)).count(),
            lost: if inner.mirror_works.load(Ordering::Relaxed) { 0 } else { losses.lock().count() },
            manifest_lost: false,
            replication: inner.replication(&corpus),
            is_seeding: inner.is_seeding(&corpus),
            tokens: manifest.tokens(),
            mirrored_tokens: manifest.mirrored_tokens()
                + manifest.streamed().map_or(0, |streamed| streamed.tokens),
            hours_ahead: inner.time_ahead(manifest).as_secs() / 3600,
            in_memory,
            disk_bytes: inner.replica_bytes(manifest)
                + inner.read_ahead.disk_bytes()
                + inner.supply.disk_bytes(manifest),
        }
    }
}

impl Batches for CorpusStore {
    fn draw(&self, rng: &mut Rng, sequences: usize, length: usize) -> Option<Vec<u32>> {
        let corpus = self.inner.corpus().filter(|corpus| !self.inner.is_seeding(corpus))?;
        // A manifest that is no longer named has text that the organiser has dropped.
        self.inner.named_manifests().contains(&corpus.digest).then_some(())?;
        self.inner.mixture.lock().draw(&corpus.manifest, rng, sequences, length)
    }
}

impl StoreInner {
    async fn read_or_fetch(&self, digest: Digest) -> Option<Bytes> {
        match self.read(digest).await {
            None => Some(transfer::fetch_piece(&self.net, &self.dht, self.mirror.as_deref(), digest).await),
            found => found,
        }
    }

    /// Without any, the node keeps copies as a volunteer does.
    fn has_originals(&self) -> bool {
        self.originals.as_ref().is_some_and(Originals::may_have_any)
    }

    /// Text may be added to the folder, or put back, at any time.
    async fn look_for_originals(&self) -> bool {
        if let Some(originals) = &self.originals {
            originals.look_for_any().await;
        }
        self.has_originals()
    }

    /// False if the node has no folder for any.
    async fn await_originals(&self) -> bool {
        while self.originals.is_some() && !self.has_originals() {
            self.net.world().sleep(RETRY_EVERY).await;
        }
        self.has_originals()
    }

    async fn run(self: Arc<Self>) {
        self.cache.scan().await;
        self.read_ahead.scan().await;
        let mut corpus = self.first_corpus().await;
        loop {
            if let Some(originals) = &self.originals {
                originals.scan().await;
            }
            self.read_ahead.load_existing(&corpus.manifest).await;
            *self.corpus.lock() = Some(corpus.clone());
            let old = corpus;
            corpus = match select(pin!(self.serve(&old)), pin!(self.next_corpus(old.digest))).await {
                Either::Left((never, _)) => match never {},
                Either::Right((next, _)) => next,
            };
            self.mixture.lock().keep_first(corpus.manifest.sources_shared_with(&old.manifest));
        }
    }

    async fn serve(&self, corpus: &Corpus) -> Infallible {
        let manifest = &corpus.manifest;
        join5(
            self.survey_forever(corpus),
            self.replicate_forever(corpus),
            self.fill_ahead(manifest),
            self.feed(corpus),
            join5(
                self.stream_forever(manifest),
                self.check_mirror_forever(corpus),
                self.challenge_forever(corpus),
                self.audit_forever(corpus),
                self.check_hearsay_forever(corpus),
            ),
        )
        .await
        .0
    }

    /// The manifests that the organiser has named, newest first.
    fn named_manifests(&self) -> Vec<Digest> {
        let (ordered, mut seen) = (*self.ordered.lock(), BTreeSet::new());
        let all = [ordered].into_iter().chain(self.earlier.lock().clone()).chain([self.first]);
        all.filter(|&manifest| seen.insert(manifest)).collect()
    }

    async fn first_corpus(&self) -> Arc<Corpus> {
        loop {
            for digest in self.named_manifests() {
                if let Some(corpus) = self.open(digest).await {
                    return corpus;
                }
            }
            self.net.world().sleep(RETRY_EVERY).await;
        }
    }

    async fn next_corpus(&self, current: Digest) -> Arc<Corpus> {
        loop {
            let newer = Vec::from_iter(self.named_manifests().into_iter().take_while(|&one| one != current));
            for &digest in &newer {
                if let Some(corpus) = self.open(digest).await {
                    return corpus;
                }
            }
            self.net.world().sleep(if newer.is_empty() { RETRY_EVERY } else { SURVEY_EVERY }).await;
        }
    }

    async fn open(&self, digest: Digest) -> Option<Arc<Corpus>> {
        let file = match self.read(digest).await {
            Some(file) => file,
            None => transfer::search_for_piece(&self.net, &self.dht, self.mirror.as_deref(), digest).await?,
        };
        // It is saved whatever the disk limit, since no piece can be served without it.
        self.cache.write(digest, file.clone()).await;
        let manifest = Manifest::decode(&file);
        let manifest =
            manifest.inspect_err(|why| tracing::error!("can't use the corpus {digest}: {why}")).ok()?;
        let has_originals = self.look_for_originals().await;
        let availability = Mutex::new(Availability::seen_from(*self.machine.lock(), has_originals));
        let (losses, replication, seeding, in_flight, agreed, disputed) = Default::default();
        Some(Arc::new(Corpus {
            manifest,
            digest,
            file,
            availability,
            losses,
            replication,
            seeding,
            in_flight,
            agreed,
            disputed,
            falsely_claimed: Mutex::default(),
            mirror_check: Mutex::default(),
            going: Mutex::default(),
        }))
    }

    fn corpus(&self) -> Option<Arc<Corpus>> {
        self.corpus.lock().clone()
    }

    fn is_seeding(&self, corpus: &Corpus) -> bool {
        corpus.seeding.lock().is_under_way(self.net.world().now())
    }

    /// Any piece that is on this machine.
    async fn read(&self, digest: Digest) -> Option<Bytes> {
        match self.cache.read(digest).await.or(self.read_ahead.read(digest).await) {
            None => self.originals.as_ref()?.read(digest).await,
            found => found,
        }
    }

    /// A replicated piece, from this machine, or else from a mirror, which spares a volunteer's uplink, or
    /// else from `source`.
    async fn obtain(&self, corpus: &Corpus, piece: usize, source: Option<PeerId>) -> Option<Bytes> {
        let digest = corpus.manifest.pieces[piece];
        if let Some(bytes) = self.read(digest).await {
            return Some(bytes);
        }
        if (source.is_none() || self.is_mirrors_turn())
            && let Some(bytes) = self.ask_mirror(digest, Digest::file_name).await
        {
            return Some(bytes);
        }
        self.ask_holder(corpus, digest, source?).await
    }

    /// What comes from the web is not paced, so it must wait while the node gives way to other traffic.
    fn is_mirrors_turn(&self) -> bool {
        let turn = self.net.world().since(self.began).as_secs() / MIRRORS_TURN.as_secs();
        turn.is_multiple_of(2) && !self.net.is_backing_off()
    }

    async fn ask_holder(&self, corpus: &Corpus, digest: Digest, holder: PeerId) -> Option<Bytes> {
        let is_organiser = corpus.availability.lock().organiser() == Some(holder);
        if is_organiser && self.keeps_only_near(corpus) {
            return self.ask_for_first_copy(holder, digest).await;
        }
        let bytes = transfer::from_peer(&self.net, holder, digest).await;
        if bytes.is_none() {
            corpus.availability.lock().forget(holder);
            self.proofs.lock().note_failure(holder, self.net.world().now());
        }
        bytes
    }

    async fn ask_mirror(&self, digest: Digest, path: fn(&Digest) -> String) -> Option<Bytes> {
        let piece = transfer::from_mirror(self.mirror.as_deref(), digest, path).await;
        self.mirror_works.store(piece.is_some(), Ordering::Relaxed);
        piece
    }

    /// Whether a replicated piece is on this machine.
    fn holds(&self, digest: Digest) -> bool {
        self.cache.holds(digest) || self.originals.as_ref().is_some_and(|originals| originals.holds(digest))
    }

    fn held(&self, manifest: &Manifest) -> impl Iterator<Item = usize> {
        (0..manifest.pieces.len()).filter(|&piece| self.holds(manifest.pieces[piece]))
    }
}
