//! A corpus that fills many caches. A sample of peers then misses most pieces, however well they are kept, so it can't
//! say which are rare. Instead the members nearest to a piece's hash look after it. They know each other, and whoever
//! wants to count a piece's copies asks them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::seq::IteratorRandom;

use super::replicate::NEAREST_HOLDERS;
use super::{Corpus, StoreInner};
use crate::Digest;
use crate::limits::{COPIES_WANTED, SAMPLE_PEERS_MAX, SURVEY_EVERY};
use crate::transfer::{AskFirstCopy, FETCH_TIMEOUT};

/// So many members look after each piece. Four of them must have room for it.
pub(super) const KEEPERS: usize = 16;
/// The other keepers of a member's pieces are among so many of its nearest.
const NEIGHBOURS: usize = 2 * KEEPERS;
/// Up to so many caches, a sample of [`SAMPLE_PEERS_MAX`] sees six copies of a piece.
const CACHES_SAMPLED_MAX: u64 = 4;
const LOOKUP_TIME: Duration = Duration::from_secs(4);
/// The organiser takes on no more first copies than half of its uplink can carry in this time.
const QUEUE_MAX: Duration = Duration::from_secs(4);

/// The swarm may have grown around a piece after this long.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(120);

/// When this node last looked for the members near each piece.
pub(super) type LookedUp = BTreeMap<usize, Instant>;

/// All keepers find at once that only the organiser has their pieces. If it answered them all, no fetch would end in
/// time. So it sends a few at a time, and each piece once; the other keepers get it from the first.
#[derive(Default)]
pub(super) struct FirstCopies {
    /// When the uplink will have carried what has been promised.
    busy_until: Option<Instant>,
    sent: BTreeMap<Digest, Instant>,
}

impl StoreInner {
    pub(super) async fn give_first_copy(&self, digest: Digest) -> Option<Bytes> {
        let (now, bytes) = (self.net.world().now(), self.corpus()?.manifest.piece_bytes);
        {
            let FirstCopies { busy_until, sent } = &mut *self.first_copies.lock();
            sent.retain(|_, when| now < *when + FETCH_TIMEOUT);
            let begins = busy_until.map_or(now, |until| until.max(now));
            if !self.holds(digest) || sent.contains_key(&digest) || begins > now + QUEUE_MAX {
                return None;
            }
            let takes = 2.0 * f64::from(bytes) / self.net.uplink_bytes_per_s().max(1) as f64;
            *busy_until = Some(begins + Duration::from_secs_f64(takes).min(FETCH_TIMEOUT));
            sent.insert(digest, now);
        }
        self.read(digest).await
    }

    /// A refusal returns only after a pause, in which nothing else is asked of the organiser.
    pub(super) async fn ask_for_first_copy(&self, organiser: PeerId, digest: Digest) -> Option<Bytes> {
        let world = self.net.world();
        let reply = self.net.call(organiser, &AskFirstCopy(digest), world.now() + FETCH_TIMEOUT).await;
        let piece = reply.ok().flatten().filter(|piece| Digest::of(piece) == digest);
        if piece.is_none() {
            world.sleep(SURVEY_EVERY).await;
        }
        piece
    }

    /// Whether a sample could have every member in it.
    pub(super) fn is_swarm_small(&self) -> bool {
        self.dht.members().len() <= SAMPLE_PEERS_MAX
    }

    /// Whether this node looks only after the pieces that are near to it.
    pub(super) fn keeps_only_near(&self, corpus: &Corpus) -> bool {
        self.fills_many_caches(corpus) && !self.is_swarm_small()
    }

    pub(super) fn fills_many_caches(&self, corpus: &Corpus) -> bool {
        let manifest = &corpus.manifest;
        let bytes = manifest.pieces.len() as u64 * u64::from(manifest.piece_bytes);
        bytes / CACHES_SAMPLED_MAX > self.replica_bytes_max(manifest)
    }

    /// Whether fewer than `count` of the `members` are nearer to the piece than this node.
    pub(super) fn is_among_nearest(&self, members: &[PeerId], piece: Digest, count: usize) -> bool {
        let own = piece.distance_to(self.net.id());
        members.iter().filter(|&&member| piece.distance_to(member) < own).nth(count - 1).is_none()
    }

    /// The peers that such a node always has in its sample.
    pub(super) fn neighbours(&self, corpus: &Corpus) -> Vec<PeerId> {
        let mut peers = self.nearest_members(self.net.id(), NEIGHBOURS);
        peers.extend(corpus.availability.lock().organiser());
        peers
    }

    pub(super) fn nearest_members(&self, place: PeerId, count: usize) -> Vec<PeerId> {
        let mut members = self.dht.members();
        members.retain(|&member| member != self.net.id() && !self.net.is_banned(member));
        members.sort_by_cached_key(|member| std::array::from_fn::<_, 32, _>(|at| member.0[at] ^ place.0[at]));
        members.truncate(count);
        members
    }

    pub(super) async fn find_keepers(&self, piece: Digest) -> Vec<PeerId> {
        self.dht.find_peer(piece.place(), self.net.world().now() + LOOKUP_TIME).await;
        self.nearest_members(piece.place(), KEEPERS)
    }

    /// A node that knows few members near a piece takes itself for a keeper, and such pieces would fill its cache for
    /// good, leaving no room for its own. So it asks the keepers of each of its pieces in turn, and gives up one that
    /// plenty of nearer members have.
    pub(super) async fn look_near_a_piece(&self, corpus: &Corpus, looked_up: &mut LookedUp) {
        if self.has_originals() {
            return;
        }
        let now = self.net.world().now();
        let oldest = self.held(&corpus.manifest).min_by_key(|piece| looked_up.get(piece));
        let is_due = |piece: &usize| looked_up.get(piece).is_none_or(|&when| now >= when + LOOK_AGAIN_AFTER);
        let Some(piece) = oldest.filter(is_due) else { return };
        looked_up.insert(piece, now);
        self.offer_to_keepers(corpus, vec![piece], 1).await;
        if self.keeps_only_near(corpus) {
            self.give_up(corpus, piece, NEAREST_HOLDERS).await;
        }
    }

    /// Offers a few of the `pieces` to their keepers, who may not know that this node has them, and notes what those hold.
    pub(super) async fn offer_to_keepers(&self, corpus: &Corpus, pieces: Vec<usize>, count: usize) {
        let chosen = pieces.into_iter().choose_multiple(&mut self.net.world().rng(), count);
        let found =
            join_all(chosen.iter().map(|&piece| self.find_keepers(corpus.manifest.pieces[piece]))).await;
        let mut keepers = found.concat();
        keepers.sort_unstable();
        keepers.dedup();
        let offer = async |keeper| {
            if let Some(bitfield) = self.ask_to_take_over(corpus, keeper).await {
                corpus.availability.lock().note(keeper, bitfield, self.net.world().now());
            }
        };
        join_all(keepers.into_iter().map(offer)).await;
    }

    /// A node that came early has pieces of which it is no longer a keeper, and nobody would look for them here. It
    /// offers them to their keepers, and gives each up once enough of those have it.
    pub(super) async fn pass_on_strays(&self, corpus: &Corpus) {
        let (members, pieces) = (self.dht.members(), &corpus.manifest.pieces);
        let is_stray = |&piece: &usize| !self.is_among_nearest(&members, pieces[piece], KEEPERS);
        let strays = Vec::from_iter(self.held(&corpus.manifest).filter(is_stray));
        self.offer_to_keepers(corpus, strays.clone(), 1).await;
        for piece in strays {
            self.give_up(corpus, piece, COPIES_WANTED).await;
        }
    }

    /// Removes the piece if so many nearer members show it. They are asked again last of all: what they said may be a minute
    /// old, and if they have died since, this may be the last copy.
    pub(super) async fn give_up(&self, corpus: &Corpus, piece: usize, nearer_min: usize) -> Option<()> {
        let is_spare = || (self.nearer_replicas(corpus, piece) >= nearer_min).then_some(());
        is_spare()?;
        self.is_shown_nearer(corpus, piece, nearer_min.min(COPIES_WANTED)).await.then_some(())?;
        let holders = Vec::from_iter(corpus.availability.lock().replicas(piece));
        self.ask(corpus, holders.into_iter()).await;
        is_spare()?;
        let digest = corpus.manifest.pieces[piece];
        let shown = self.nearer_holders(corpus, piece).into_iter().filter(|&one| self.is_shown(one, digest));
        (shown.count() >= nearer_min.min(COPIES_WANTED)).then_some(())?;
        self.cache.remove(digest).await;
        Some(())
    }

    pub(super) fn nearer_replicas(&self, corpus: &Corpus, piece: usize) -> usize {
        self.nearer_holders(corpus, piece).len()
    }

    pub(super) fn nearer_holders(&self, corpus: &Corpus, piece: usize) -> Vec<PeerId> {
        let distance = |peer| corpus.manifest.pieces[piece].distance_to(peer);
        let own = distance(self.net.id());
        let mut holders = Vec::from_iter(corpus.availability.lock().replicas(piece));
        holders.retain(|&holder| distance(holder) < own && !self.is_doubted(holder));
        holders
    }
}
