//! Keeps held-out text from being trained on, wherever a source repeats it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hivemesh_corpus::Digest;

use crate::END_OF_TEXT;
use crate::chat::{self, LEARNED, READ};
use crate::excerpt::Excerpt;

/// About a dozen words, which seldom come twice by chance. Every shared passage of this length is found.
const PASSAGE_BYTES_MIN: usize = 64;
/// A block begins this often, and is so long that any such passage has a whole one in it.
const BLOCK_EVERY_BYTES: usize = 16;
const BLOCK_BYTES: usize = PASSAGE_BYTES_MIN - BLOCK_EVERY_BYTES + 1;
/// What the held-out text has more often than this is common stuff, such as a licence, and is not looked for.
const TIMES_MAX: u8 = 4;
/// What it has more than once may be a stock phrase too. From this length it is taken for a copy of a document.
const REPEATED_BYTES_MIN: usize = 256;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// Of a table that spares nearly every byte a look into the map.
const FILTER_BITS: u32 = 23;

pub(crate) struct HeldOut {
    /// With plain line breaks.
    text: Vec<u8>,
    /// Where each block begins, and how many times the text has it, by its hash.
    blocks: BTreeMap<u64, (usize, u8)>,
    filter: Vec<u64>,
    chats: BTreeSet<Digest>,
}

/// The start and the rolling hash of every window of a block's length.
fn windows(text: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    let (mut hash, oldest) = (0_u64, MULTIPLIER.wrapping_pow(BLOCK_BYTES as u32));
    (0..text.len()).filter_map(move |end| {
        let gone = end.checked_sub(BLOCK_BYTES).map_or(0, |at| oldest.wrapping_mul(text[at].into()));
        hash = hash.wrapping_sub(gone).wrapping_add(text[end].into()).wrapping_mul(MULTIPLIER);
        Some(((end + 1).checked_sub(BLOCK_BYTES)?, hash))
    })
}

/// A word of the filter, and a bit of it.
fn slot(hash: u64) -> (usize, u64) {
    let bit = hash >> (u64::BITS - FILTER_BITS);
    (bit as usize / 64, 1 << (bit % 64))
}

fn passes(filter: &[u64], hash: u64) -> bool {
    let (word, bit) = slot(hash);
    filter[word] & bit != 0
}

/// The text with `\n` for every line break, and the places in that of those which were `\r\n`.
fn with_plain_breaks(text: &[u8]) -> (Vec<u8>, Vec<usize>) {
    let (mut plain, mut shortened, mut done) = (Vec::with_capacity(text.len()), Vec::new(), 0);
    for at in memchr::memchr_iter(b'\r', text) {
        plain.extend(&text[done..at]);
        done = at + 1;
        if text.get(done) == Some(&b'\n') { shortened.push(plain.len()) } else { plain.push(b'\n') }
    }
    plain.extend(&text[done..]);
    (plain, shortened)
}

impl HeldOut {
    pub fn new(text: &[u8]) -> Self {
        let chats = chat::rows(text).filter(|one| chat::is_chat(one)).map(Digest::of).collect();
        let (text, _) = with_plain_breaks(text);
        let mut blocks: BTreeMap<_, _> =
            windows(&text).step_by(BLOCK_EVERY_BYTES).map(|(at, hash)| (hash, (at, 0_u8))).collect();
        let mut filter = vec![0; (1 << FILTER_BITS) / 64];
        blocks.keys().map(|&hash| slot(hash)).for_each(|(word, bit)| filter[word] |= bit);
        for (_, hash) in windows(&text).filter(|&(_, hash)| passes(&filter, hash)) {
            blocks.entry(hash).and_modify(|(_, times)| *times = times.saturating_add(1));
        }
        blocks.retain(|_, &mut (_, times)| times <= TIMES_MAX);
        Self { text, blocks, filter, chats }
    }

    /// The chunk without the passages that it shares with the held-out text.
    pub fn remove_from(&self, excerpt: &Excerpt) -> Vec<u8> {
        if chat::has_chats(excerpt.text()) {
            let clean = |one| match chat::is_chat(one) {
                true => self.without_answers(one),
                false => self.remove_from(&Excerpt::new(&[], one, &[])),
            };
            return Vec::from_iter(chat::rows(excerpt.text()).map(clean)).concat();
        }
        let Excerpt { with_margins: text, own } = excerpt;
        let (mut kept, mut done) = (Vec::with_capacity(own.len()), own.start);
        for passage in self.passages_in(text) {
            let [start, end] = [passage.start, passage.end].map(|edge| edge.clamp(done, own.end));
            kept.extend(&text[done..start]);
            if text[start..end].contains(&END_OF_TEXT) && kept.last() != Some(&END_OF_TEXT) {
                kept.push(END_OF_TEXT);
            }
            done = end;
        }
        kept.extend(&text[done..own.end]);
        kept
    }

    /// A chat with a hole would teach a broken format. So one that is held out is left out, and in any other, a
    /// passage that it shares is read but not learned.
    fn without_answers(&self, chat: &[u8]) -> Vec<u8> {
        let mut kept = Vec::new();
        if self.chats.contains(&Digest::of(chat)) {
            return kept;
        }
        for (stretch, is_learned) in chat::stretches(&String::from_utf8_lossy(chat)) {
            let (stretch, mut done) = (stretch.as_bytes(), 0);
            let mark = if is_learned { LEARNED } else { "" }.as_bytes();
            kept.extend([READ.as_bytes(), mark].concat());
            for passage in if is_learned { self.passages_in(stretch) } else { Vec::new() } {
                let start = passage.start.max(done);
                kept.extend([&stretch[done..start], READ.as_bytes(), &stretch[start..passage.end]].concat());
                done = passage.end;
                kept.extend(if done < stretch.len() { mark } else { &[] });
            }
            kept.extend(&stretch[done..]);
        }
        kept
    }

    /// In the order of their ends. They may overlap.
    fn passages_in(&self, text: &[u8]) -> Vec<Range<usize>> {
        let (plain, shortened) = with_plain_breaks(text);
        let in_text = |at: usize| at + shortened.partition_point(|&line_break| line_break < at);
        let (mut passages, mut done) = (Vec::new(), 0);
        for (at, hash) in windows(&plain) {
            if passes(&self.filter, hash)
                && at + BLOCK_BYTES > done
                && let Some(passage) =
                    self.blocks.get(&hash).and_then(|&block| self.passage(&plain, at, block))
            {
                passages.push(in_text(passage.start)..in_text(passage.end));
                done = passage.end;
            }
        }
        passages
    }

    /// All that is the same around `at` in the chunk and `block` in the text, in whole letters.
    fn passage(&self, chunk: &[u8], at: usize, (block, times): (usize, u8)) -> Option<Range<usize>> {
        let is_same = |(ours, theirs): &(&u8, &u8)| ours == theirs;
        let before =
            chunk[..at].iter().rev().zip(self.text[..block].iter().rev()).take_while(is_same).count();
        let after = chunk[at..].iter().zip(&self.text[block..]).take_while(is_same).count();
        let is_edge = |&edge: &usize| chunk.get(edge).is_none_or(|byte| byte & 0xc0 != 0x80);
        let (start, end) = ((0..=at - before).rfind(is_edge).unwrap_or(0), (at + after..).find(is_edge)?);
        let bytes_min = if times > 1 { REPEATED_BYTES_MIN } else { PASSAGE_BYTES_MIN };
        (after >= BLOCK_BYTES && before + after >= bytes_min).then_some(start..end)
    }
}
