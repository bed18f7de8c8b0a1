//! A corpus cut into pieces that are named by their hashes, and the manifest that lists them.

use std::fmt;

use bytes::Bytes;
use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use crate::limits::{PASSAGE_TOKENS, PIECE_BYTES_MAX, PIECES_MAX, SHARD_BYTES_MIN, SHARDS_PREFERRED};

pub(crate) const FILE_PREFIX: &str = "text-";

/// The BLAKE3 hash of a piece. Hexadecimal in a run file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Digest([u8; 32]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    /// The piece's name in a node's folder, in the organiser's, and under a mirror's URL.
    pub fn file_name(&self) -> String {
        format!("{FILE_PREFIX}{self}")
    }

    /// Kademlia's measure. It orders peers differently for each piece, and alike on every node.
    pub(crate) fn distance_to(&self, peer: PeerId) -> [u8; 32] {
        std::array::from_fn(|index| self.0[index] ^ peer.0[index])
    }

    pub(crate) fn from_file_name(name: &str) -> Option<Self> {
        hex::FromHex::from_hex(name.strip_prefix(FILE_PREFIX)?).ok().map(Self)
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Shards hold tokens, not text, so volunteers need no tokenizer. Little-endian, this many bytes each.
    pub(crate) token_bytes: u8,
    /// The size of the largest piece.
    pub(crate) piece_bytes: u32,
    /// How many of the pieces, from the first, are shards. The rest, end to end, are the tokenizer.
    pub(crate) shards: u32,
    pub(crate) pieces: Vec<Digest>,
}

impl Manifest {
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(|manifest: &Self| {
            (1..=4).contains(&manifest.token_bytes)
                && (1..=PIECE_BYTES_MAX).contains(&(manifest.piece_bytes as usize))
                && manifest.pieces.len() <= PIECES_MAX
                && manifest.shards as usize <= manifest.pieces.len()
        })
    }

    pub(crate) fn tokenizer(&self) -> &[Digest] {
        &self.pieces[self.shards as usize..]
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the corpus is over {} GB of tokens, the most that one run can share; give less", PIECES_MAX / 1000)]
pub struct TooLarge;

/// All that an organiser publishes.
pub struct Cut {
    /// What the run file says.
    pub manifest: Digest,
    /// Shards, tokenizer and manifest.
    pub files: Vec<(Digest, Bytes)>,
}

impl Cut {
    /// `tokens` are little-endian, `token_bytes` each. `tokenizer` is empty for one token a byte.
    pub fn new(tokens: &[u8], token_bytes: u8, tokenizer: &[u8]) -> Result<Self, TooLarge> {
        let passage_bytes = PASSAGE_TOKENS * usize::from(token_bytes);
        let shard_bytes = (tokens.len() / SHARDS_PREFERRED).clamp(SHARD_BYTES_MIN, PIECE_BYTES_MAX);
        let count = tokens.len().div_ceil(passage_bytes).div_ceil(shard_bytes / passage_bytes);
        let mut pieces = vec![Vec::new(); count];
        for (index, passage) in tokens.chunks(passage_bytes).enumerate() {
            pieces[index % count].extend(passage);
        }
        pieces.extend(tokenizer.chunks(shard_bytes).map(Vec::from));
        if pieces.len() > PIECES_MAX {
            return Err(TooLarge);
        }
        let mut files: Vec<_> =
            pieces.into_iter().map(|piece| (Digest::of(&piece), Bytes::from(piece))).collect();
        let manifest = Manifest {
            token_bytes,
            piece_bytes: files.iter().map(|(_, piece)| piece.len() as u32).max().unwrap_or(1),
            shards: count as u32,
            pieces: files.iter().map(|&(digest, _)| digest).collect(),
        };
        let encoded = postcard::to_stdvec(&manifest).expect("a manifest is plain data");
        let manifest = Digest::of(&encoded);
        files.push((manifest, encoded.into()));
        Ok(Self { manifest, files })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn shards_hold_every_token_once_and_each_samples_the_whole_corpus() {
        let tokens: Vec<u8> = (0..1_000_003).map(|at| (at / 100_000) as u8).collect();
        let cut = Cut::new(&tokens, 1, b"{}").unwrap();
        let manifest = Manifest::decode(&cut.files.last().unwrap().1).unwrap();
        assert_eq!((manifest.shards, manifest.tokenizer()), (4, &[Digest::of(b"{}")][..]));

        let shards = || cut.files[..4].iter().map(|(_, shard)| shard);
        assert!(shards().all(|shard| (0..10).all(|tenth| shard.contains(&tenth))));
        let mut all: Vec<u8> = shards().flatten().copied().collect();
        all.sort_unstable();
        assert_eq!(all, tokens);
    }

    proptest! {
        #[test]
        fn a_damaged_manifest_is_refused_or_still_safe_to_use(at: prop::sample::Index, byte: u8) {
            let mut bytes = Cut::new(&[0; 100], 2, b"{}").unwrap().files.pop().unwrap().1.to_vec();
            bytes[at.index(8)] = byte;
            if let Some(manifest) = Manifest::decode(&bytes) {
                prop_assert!(manifest.token_bytes > 0 && manifest.tokenizer().len() <= 2);
            }
        }
    }
}
