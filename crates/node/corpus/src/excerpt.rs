//! One kibibyte of a piece, which anyone can check against the piece's name. A BLAKE3 hash is the root of a tree whose
//! leaves are of that size, so it takes only the hashes beside the path to one.

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use blake3::{CHUNK_LEN, Hasher};
use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::limits::PIECE_BYTES_MAX;

#[derive(Serialize, Deserialize)]
pub(crate) struct Excerpt {
    piece_bytes: u32,
    leaf: Vec<u8>,
    /// From the root down.
    siblings: Vec<ChainingValue>,
}

type Span = std::ops::Range<usize>;

/// The leaf that `place` picks in a piece of this length, and the subtrees beside the path to it, from the root down.
fn path(piece_bytes: usize, place: u32) -> (Span, Vec<Span>) {
    // The length is the holder's word. A remainder by it would let the holder choose the leaf, and keep only that one.
    let whole = piece_bytes.next_power_of_two();
    let at = Some(place as usize % whole).filter(|&at| at < piece_bytes);
    let at = at.unwrap_or(place as usize % (whole / 2).max(1));
    let (mut span, mut siblings) = (0..piece_bytes, Vec::new());
    while span.len() > CHUNK_LEN {
        let middle = span.start + left_subtree_len(span.len() as u64) as usize;
        let (left, right) = (span.start..middle, middle..span.end);
        let (within, beside) = if at < middle { (left, right) } else { (right, left) };
        span = within;
        siblings.push(beside);
    }
    (span, siblings)
}

fn subtree(start: usize, bytes: &[u8]) -> ChainingValue {
    Hasher::new().set_input_offset(start as u64).update(bytes).finalize_non_root()
}

impl Excerpt {
    pub const BYTES_MAX: usize = 16 + CHUNK_LEN + 32 * (PIECE_BYTES_MAX / CHUNK_LEN).ilog2() as usize;

    pub fn of(piece: &[u8], place: u32) -> Self {
        let (leaf, siblings) = path(piece.len(), place);
        let siblings = siblings.into_iter().map(|span| subtree(span.start, &piece[span])).collect();
        Self { piece_bytes: piece.len() as u32, leaf: piece[leaf].to_vec(), siblings }
    }

    pub fn is_from(&self, piece: Digest, place: u32) -> bool {
        let (leaf, spans) = path((self.piece_bytes as usize).min(PIECE_BYTES_MAX), place);
        if (leaf.len(), spans.len()) != (self.leaf.len(), self.siblings.len()) {
            return false;
        }
        let mut steps = spans.iter().zip(&self.siblings);
        let Some(top) = steps.next() else { return Digest::of(&self.leaf) == piece };
        let in_order = |own, (span, &sibling): (&Span, &ChainingValue)| match leaf.start < span.start {
            true => (own, sibling),
            false => (sibling, own),
        };
        let below_root = steps.rfold(subtree(leaf.start, &self.leaf), |own, step| {
            let (left, right) = in_order(own, step);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        });
        let (left, right) = in_order(below_root, top);
        merge_subtrees_root(&left, &right, Mode::Hash) == piece.place().0
    }
}

#[test]
fn only_a_true_excerpt_of_the_right_place_is_believed() {
    for bytes in [0, 1, 1024, 1025, 3000, 70_001, PIECE_BYTES_MAX] {
        let piece = Vec::from_iter((0..bytes).map(|at| (at % 251) as u8));
        let digest = Digest::of(&piece);
        for place in [0, 1024, 2999, 70_000, u32::MAX] {
            let excerpt = || Excerpt::of(&piece, place);
            assert!(excerpt().is_from(digest, place) && !excerpt().is_from(Digest::of(b"other"), place));
            assert!(postcard::to_stdvec(&excerpt()).unwrap().len() <= Excerpt::BYTES_MAX);
            assert!(bytes < 70_000 || !excerpt().is_from(digest, place ^ 4096));
            assert!(
                bytes == 0
                    || !Excerpt { leaf: vec![255; excerpt().leaf.len()], ..excerpt() }.is_from(digest, place)
            );
            for piece_bytes in [0, 1, 1025, u32::MAX] {
                assert!(!Excerpt { piece_bytes, ..excerpt() }.is_from(Digest::of(b"other"), place));
            }
        }
    }
}

/// The length is the liar's word, and an excerpt proves little of it.
#[test]
fn one_kept_excerpt_answers_few_questions_whatever_length_is_claimed() {
    let piece = Vec::from_iter((0..PIECE_BYTES_MAX).map(|at| (at % 251) as u8));
    let (digest, kept) = (Digest::of(&piece), Excerpt::of(&piece, 0));
    let can_answer = |&place: &u32| {
        let mut lengths = (PIECE_BYTES_MAX / 2 + 1..=PIECE_BYTES_MAX).step_by(37);
        let fitting = lengths.find(|&bytes| path(bytes, place).0.start == 0).unwrap_or(PIECE_BYTES_MAX);
        let (leaf, siblings) = (kept.leaf.clone(), kept.siblings.clone());
        Excerpt { piece_bytes: fitting as u32, leaf, siblings }.is_from(digest, place)
    };
    let answered = (1..=100_u32).map(|turn| turn.wrapping_mul(0x9e37_79b9)).filter(can_answer).count();
    assert!(answered <= 2, "it answered {answered} of 100");
}
