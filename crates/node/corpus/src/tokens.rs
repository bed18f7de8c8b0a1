//! Tokens as they are stored, and as they are scored.

use std::ops::Range;

use bytes::Bytes;
use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};

/// Little-endian numbers of one width, end to end.
#[derive(Clone)]
pub struct Tokens {
    bytes: Bytes,
    width: usize,
}

impl Tokens {
    /// The fewest bytes that hold any token of a vocabulary.
    pub fn width_for(vocab: usize) -> usize {
        [1, 2].into_iter().find(|bytes| vocab <= 1 << (8 * bytes)).unwrap_or(4)
    }

    pub fn new(bytes: Bytes, width: usize) -> Self {
        Self { bytes, width }
    }

    /// `width` is one that [`Tokens::width_for`] gives.
    pub fn pack(ids: &[u32], width: usize) -> Self {
        let bytes: Vec<u8> = match width {
            1 => ids.iter().map(|&id| id as u8).collect(),
            2 => ids.iter().flat_map(|&id| (id as u16).to_le_bytes()).collect(),
            _ => ids.iter().flat_map(|id| id.to_le_bytes()).collect(),
        };
        Self::new(bytes.into(), width)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn count(&self) -> usize {
        self.bytes.len() / self.width
    }

    pub fn id(&self, at: usize) -> u32 {
        self.bytes[at * self.width..][..self.width].iter().rfold(0, |id, &byte| id << 8 | u32::from(byte))
    }

    pub fn ids(&self, range: Range<usize>) -> impl Iterator<Item = u32> + use<'_> {
        range.map(|at| self.id(at))
    }
}

/// A token of held-out text. Its length turns bits per token into bits per byte, which compare across
/// tokenizers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub id: u32,
    pub bytes: u32,
}

impl Token {
    pub const FORMAT: Format<Vec<Self>> = Format::new("tokens", 1);

    /// An id with this bit is read but not learned. Only a chat's have it, which are stored in four bytes for that.
    pub const UNLEARNED: u32 = 1 << 31;

    pub fn is_learned(id: u32) -> bool {
        id & Self::UNLEARNED == 0
    }

    /// One token a byte.
    pub fn of_bytes(text: &[u8]) -> Vec<Self> {
        text.iter().map(|&byte| Self { id: byte.into(), bytes: 1 }).collect()
    }

    /// The mean length of these tokens.
    pub fn mean_bytes(tokens: &[Self]) -> f64 {
        tokens.iter().map(|token| f64::from(token.bytes)).sum::<f64>() / tokens.len() as f64
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&Token::FORMAT);
}
