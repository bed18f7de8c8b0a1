//! How pieces travel. Whatever arrives is checked against the hash that was asked for.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{Either, select};
use hivemesh_dht::Dht;
use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Net, Purpose, Rpc};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::availability::Bitfield;
use crate::excerpt::Excerpt;
use crate::limits::{ASK_TIMEOUT, PIECE_BYTES_MAX, PIECES_MAX, RETRY_EVERY};

/// Chunks yield the link to calls, so this is far more than their size needs.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// A mirror spares volunteers' uplinks, but one that is silent must keep nobody from asking them.
const MIRRORS_HEAD_START: Duration = Duration::from_secs(1);
const ASKS_AT_ONCE: usize = 32;

/// A place outside the swarm that has the corpus, such as the run file's URLs.
#[async_trait]
pub trait Mirror: Send + Sync + 'static {
    async fn fetch(&self, path: &str) -> Option<Bytes>;
}

/// Asks which of this manifest's pieces the peer holds. There is no answer if it uses another manifest.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskBitfield(pub Digest);

impl Rpc for AskBitfield {
    type Reply = Option<Bitfield>;
    const METHOD: u8 = 80;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 32;
    const REPLY_BYTES_MAX: usize = PIECES_MAX / 8 + 64;
}

/// The same from a peer that wants to be rid of pieces. It says what it holds, so that the rare ones are copied at once.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskToTakeOver(pub Digest, pub Bitfield);

impl Rpc for AskToTakeOver {
    type Reply = Option<Bitfield>;
    const METHOD: u8 = 132;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 32 + AskBitfield::REPLY_BYTES_MAX;
    const REPLY_BYTES_MAX: usize = AskBitfield::REPLY_BYTES_MAX;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AskPiece(pub Digest);

impl Rpc for AskPiece {
    type Reply = Option<Bytes>;
    const METHOD: u8 = 81;
    const CLASS: Class = Class::Bulk;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 32;
    const REPLY_BYTES_MAX: usize = PIECE_BYTES_MAX + 8;
}

/// The same to the organiser, from one of the members that look after a piece of a large corpus. It may say no.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskFirstCopy(pub Digest);

impl Rpc for AskFirstCopy {
    type Reply = Option<Bytes>;
    const METHOD: u8 = 134;
    const CLASS: Class = AskPiece::CLASS;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 32;
    const REPLY_BYTES_MAX: usize = AskPiece::REPLY_BYTES_MAX;
}

/// Asks whether the peer has no such piece on its disk. There is no answer if it is too busy to look, or can't.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskWhetherLacking(pub Digest);

impl Rpc for AskWhetherLacking {
    type Reply = Option<bool>;
    const METHOD: u8 = 237;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 32;
    const REPLY_BYTES_MAX: usize = 8;
}

/// The most pieces in one [`AskProof`].
pub(crate) const PROOFS_AT_ONCE: usize = 8;

/// Asks for each piece's hash with this nonce, which only a peer that has the piece can give.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskProof {
    pub nonce: [u8; 32],
    pub pieces: Vec<Digest>,
}

impl Rpc for AskProof {
    type Reply = Option<Vec<Option<[u8; 32]>>>;
    const METHOD: u8 = 210;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 40 + 32 * PROOFS_AT_ONCE;
    const REPLY_BYTES_MAX: usize = 8 + 33 * PROOFS_AT_ONCE;
}

/// Asks for the part of a piece that this number picks. Unlike a proof, it can be checked without the piece.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskExcerpt(pub Digest, pub u32);

impl Rpc for AskExcerpt {
    type Reply = Option<Excerpt>;
    const METHOD: u8 = 219;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 40;
    const REPLY_BYTES_MAX: usize = 8 + Excerpt::BYTES_MAX;
}

/// Asks the peer to fetch this piece of this manifest from the caller, and keep it. The reply is whether it will try.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskToKeep(pub Digest, pub u32);

impl Rpc for AskToKeep {
    type Reply = bool;
    const METHOD: u8 = 211;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 40;
    const REPLY_BYTES_MAX: usize = 8;
}

/// Asks for the name of any mirrored chunk of a source that the peer has.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskMirroredChunk {
    pub source: u8,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MirroredChunk {
    pub index: Digest,
    pub chunk: Digest,
}

impl Rpc for AskMirroredChunk {
    type Reply = Option<MirroredChunk>;
    const METHOD: u8 = 82;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = 72;
}

pub(crate) async fn from_peer(net: &Net, peer: PeerId, digest: Digest) -> Option<Bytes> {
    let (world, request) = (net.world(), AskPiece(digest));
    let mut call = pin!(net.call(peer, &request, world.now() + FETCH_TIMEOUT));
    let piece = loop {
        match world.within(RETRY_EVERY, &mut call).await {
            Some(reply) => break reply.ok()??,
            None if net.is_silent(peer) => return None,
            None => {}
        }
    };
    (Digest::of(&piece) == digest).then_some(piece)
}

pub(crate) async fn from_mirror(
    mirror: Option<&dyn Mirror>,
    digest: Digest,
    path: fn(&Digest) -> String,
) -> Option<Bytes> {
    mirror?.fetch(&path(&digest)).await.filter(|piece| Digest::of(piece) == digest)
}

/// Fetches a replicated piece whose holders are unknown. It asks the mirror, and soon also every peer in turn.
pub(crate) async fn search_for_piece(
    net: &Net,
    dht: &Dht,
    mirror: Option<&dyn Mirror>,
    digest: Digest,
) -> Option<Bytes> {
    let mut mirrored = pin!(from_mirror(mirror, digest, Digest::file_name));
    let shared = pin!(from_any_peer(net, dht, digest));
    match net.world().within(MIRRORS_HEAD_START, &mut mirrored).await {
        Some(Some(piece)) => Some(piece),
        Some(None) => shared.await,
        None => match select(mirrored, shared).await {
            Either::Left((Some(piece), _)) | Either::Right((Some(piece), _)) => Some(piece),
            Either::Left((None, shared)) => shared.await,
            Either::Right((None, mirrored)) => mirrored.await,
        },
    }
}

async fn from_any_peer(net: &Net, dht: &Dht, digest: Digest) -> Option<Bytes> {
    let mut peers = dht.peers();
    peers.shuffle(&mut net.world().rng());
    peers.sort_by_key(|&peer| !net.is_connected(peer));
    for peer in peers {
        if let Some(piece) = from_peer(net, peer, digest).await {
            return Some(piece);
        }
    }
    None
}

/// A replicated piece, such as the manifest. It never gives up, so give it a deadline.
pub async fn fetch_piece(net: &Net, dht: &Dht, mirror: Option<&dyn Mirror>, digest: Digest) -> Bytes {
    loop {
        if let Some(piece) = search_for_piece(net, dht, mirror, digest).await {
            return piece;
        }
        net.world().sleep(RETRY_EVERY).await;
    }
}

/// Whether every member in touch says now that it lacks the piece. A search that fails shows nothing of the kind.
pub async fn is_lacked_by_all(net: &Net, dht: &Dht, digest: Digest) -> bool {
    let ask = |peer| async move {
        (peer, net.call(peer, &AskWhetherLacking(digest), net.world().now() + ASK_TIMEOUT).await)
    };
    let members = BTreeSet::from_iter(dht.peers().into_iter().chain(dht.members()));
    let mut answers: Vec<_> =
        futures::stream::iter(members).map(ask).buffer_unordered(ASKS_AT_ONCE).collect().await;
    answers.retain(|(peer, answer)| answer.is_ok() || net.is_connected(*peer) && !net.is_silent(*peer));
    !answers.is_empty() && answers.iter().all(|(_, answer)| matches!(answer, Ok(Some(true))))
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<AskWhetherLacking>();
    hivemesh_testbed::golden::call::<AskBitfield>();
    hivemesh_testbed::golden::call::<AskToTakeOver>();
    hivemesh_testbed::golden::call::<AskPiece>();
    hivemesh_testbed::golden::call::<AskFirstCopy>();
    hivemesh_testbed::golden::call::<AskProof>();
    hivemesh_testbed::golden::call::<AskExcerpt>();
    hivemesh_testbed::golden::call::<AskToKeep>();
    hivemesh_testbed::golden::call::<AskMirroredChunk>();
}
