//! How pieces travel. Whatever arrives is checked against the hash that was asked for.

use std::pin::pin;

use async_trait::async_trait;
use bytes::Bytes;
use hivemesh_dht::Dht;
use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Net, Purpose, Rpc};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::census::Inventory;
use crate::limits::{FETCH_TIMEOUT, PIECE_BYTES_MAX, PIECES_MAX, RETRY_EVERY};
use crate::{Digest, Manifest};

/// A place outside the swarm that has the corpus, such as the run file's URLs.
#[async_trait]
pub trait Mirror: Send + Sync + 'static {
    async fn fetch(&self, file_name: &str) -> Option<Bytes>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AskInventory;

impl Rpc for AskInventory {
    type Reply = Inventory;
    const METHOD: u8 = 80;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Saves;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = PIECES_MAX / 8 + 8;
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

pub(crate) async fn from_mirror(mirror: Option<&dyn Mirror>, digest: Digest) -> Option<Bytes> {
    mirror?.fetch(&digest.file_name()).await.filter(|piece| Digest::of(piece) == digest)
}

/// For when no census says who holds the piece. Asks everybody in turn, again and again, until it comes.
pub(crate) async fn from_anyone(net: &Net, dht: &Dht, mirror: Option<&dyn Mirror>, digest: Digest) -> Bytes {
    loop {
        if let Some(piece) = from_mirror(mirror, digest).await {
            return piece;
        }
        let mut peers = dht.peers();
        peers.shuffle(&mut net.world().rng());
        peers.sort_by_key(|&peer| !net.is_connected(peer));
        for peer in peers {
            if let Some(piece) = from_peer(net, peer, digest).await {
                return piece;
            }
        }
        net.world().sleep(RETRY_EVERY).await;
    }
}

/// The run's `tokenizer.json` from a mirror alone: empty if it has none, and `None` if the mirror lacks it.
pub async fn read_tokenizer(mirror: &dyn Mirror, manifest: Digest) -> Option<Vec<u8>> {
    let manifest = Manifest::decode(&from_mirror(Some(mirror), manifest).await?)?;
    let mut tokenizer = Vec::new();
    for &digest in manifest.tokenizer() {
        tokenizer.extend(from_mirror(Some(mirror), digest).await?);
    }
    Some(tokenizer)
}

/// The run's `tokenizer.json`, or `None` if it has none. It never gives up, so give it a deadline.
pub async fn fetch_tokenizer(
    net: &Net,
    dht: &Dht,
    mirror: Option<&dyn Mirror>,
    manifest: Digest,
) -> Option<Vec<u8>> {
    let manifest = Manifest::decode(&from_anyone(net, dht, mirror, manifest).await)?;
    let mut tokenizer = Vec::new();
    for &digest in manifest.tokenizer() {
        tokenizer.extend(from_anyone(net, dht, mirror, digest).await);
    }
    (!tokenizer.is_empty()).then_some(tokenizer)
}
