//! A piece is a file of at most a mebibyte that is named by its hash, so that anybody may serve it.

use std::fmt;

use bytes::Bytes;
use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

pub(crate) const FILE_PREFIX: &str = "text-";

pub struct Piece {
    pub digest: Digest,
    /// Within the organiser's folder of pieces, and under a mirror's URL.
    pub path: String,
    pub bytes: Bytes,
}

impl Piece {
    pub(crate) fn new(bytes: Vec<u8>, path: fn(&Digest) -> String) -> Self {
        let digest = Digest::of(&bytes);
        Self { digest, path: path(&digest), bytes: bytes.into() }
    }
}

/// The BLAKE3 hash of a piece. Hexadecimal in a run file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Digest([u8; 32]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// A replicated piece's name in a node's folder, in the organiser's, and under a mirror's URL.
    pub fn file_name(&self) -> String {
        format!("{FILE_PREFIX}{self}")
    }

    /// Where the organiser and a mirror keep any other piece. There may be millions, so they are spread
    /// over 256 folders.
    pub fn nested_name(&self) -> String {
        format!("{:02x}/{}", self.0[0], self.file_name())
    }

    /// Kademlia's XOR metric. It orders peers differently for each piece, and alike on every node.
    pub(crate) fn distance_to(&self, peer: PeerId) -> [u8; 32] {
        std::array::from_fn(|index| self.0[index] ^ peer.0[index])
    }

    /// The point in the DHT's space at which the piece lies.
    pub(crate) fn place(&self) -> PeerId {
        PeerId(self.0)
    }

    pub(crate) fn from_name(name: &str, prefix: &str) -> Option<Self> {
        hex::FromHex::from_hex(name.strip_prefix(prefix)?).ok().map(Self)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for Digest {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { hex::serde::serialize(self.0, to) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() { hex::serde::deserialize(from) } else { <_>::deserialize(from) }
            .map(Self)
    }
}

/// Whether a file of this name is a replicated piece of some corpus.
pub fn is_piece(file_name: &str) -> bool {
    Digest::from_name(file_name, FILE_PREFIX).is_some()
}

/// Whether the path names a piece, and these are not its bytes.
pub fn is_other_than_named(path: &str, bytes: &[u8]) -> bool {
    let named = path.rsplit('/').next().and_then(|name| Digest::from_name(name, FILE_PREFIX));
    named.is_some_and(|digest| digest != Digest::of(bytes))
}
