//! One thread's way into a tokenizer, which remembers the tokens of the words that it has met.
//!
//! The library takes microseconds for each word, mostly in its regular expression, and a few thousand
//! words make up nearly all of any text (journal/reading-datasets.md).

use std::ops::Range;

use crate::{END_OF_TEXT, Tokenizer, TokenizerError};

/// The library keeps some 100 bytes for each token of a call, so a long document goes in by the run.
const RUN_BYTES: usize = 32 << 10;
/// With its length, a word then fills a key of 24 bytes. Longer ones seldom recur.
const WORD_BYTES_MAX: usize = 23;
/// Shared among the threads. A word takes about 50 bytes.
const WORDS_MAX: usize = 2_700_000;
/// Has the kinds of white space that tokenizers treat specially, and the phrases that some take whole.
const PROBE: &str =
    "It's one of the  best,\tof 2024 1 234: \"x\".\n\n  if (a) {\r\n\t}\nend \n Ünï é 文字 .\nOK  ";

pub(crate) struct Encoder<'a> {
    tokenizer: &'a Tokenizer,
    /// Where in `tokens` each word's are.
    words: foldhash::HashMap<[u8; WORD_BYTES_MAX + 1], Range<u32>>,
    tokens: Vec<u32>,
    words_max: usize,
}

impl<'a> Encoder<'a> {
    /// One of `threads`.
    pub fn new(tokenizer: &'a Tokenizer, threads: usize) -> Self {
        Self {
            tokenizer,
            words: Default::default(),
            tokens: Vec::new(),
            words_max: WORDS_MAX / threads.max(12),
        }
    }

    pub fn encode(&mut self, text: &[u8]) -> Result<Vec<u32>, TokenizerError> {
        let Tokenizer::Learned(learned) = self.tokenizer else {
            return Ok(text.iter().map(|&byte| byte.into()).collect());
        };
        let mut tokens = Vec::with_capacity(text.len() / 3);
        for (run, ends_document) in runs(text) {
            for word in words(&String::from_utf8_lossy(run), &learned.word_starts) {
                self.encode_word(&learned.inner, word, &mut tokens)?;
            }
            tokens.extend(learned.end_of_text.filter(|_| ends_document));
        }
        Ok(tokens)
    }

    fn encode_word(
        &mut self,
        inner: &tokenizers::Tokenizer,
        word: &str,
        tokens: &mut Vec<u32>,
    ) -> tokenizers::Result<()> {
        if word.len() > WORD_BYTES_MAX {
            return inner.encode_fast(word, false).map(|encoded| tokens.extend(encoded.get_ids()));
        }
        let mut key = [word.len() as u8; WORD_BYTES_MAX + 1];
        key[..word.len()].copy_from_slice(word.as_bytes());
        if let Some(known) = self.words.get(&key) {
            tokens.extend(&self.tokens[known.start as usize..known.end as usize]);
            return Ok(());
        }
        if self.words.len() >= self.words_max {
            self.words.clear();
            self.tokens.clear();
        }
        let (encoded, start) = (inner.encode_fast(word, false)?, self.tokens.len() as u32);
        self.tokens.extend(encoded.get_ids());
        self.words.insert(key, start..self.tokens.len() as u32);
        tokens.extend(encoded.get_ids());
        Ok(())
    }
}

/// The white space before which a text can be cut without changing its tokens. No token may span such a
/// cut, and the tokenizer must treat the two sides as it would have together. For some there is none.
pub(crate) fn word_starts(inner: &tokenizers::Tokenizer) -> Vec<u8> {
    let texts: Vec<_> =
        inner.get_vocab(true).into_values().filter_map(|id| inner.decode(&[id], false).ok()).collect();
    let swallows_spaces = inner.get_added_tokens_decoder().values().any(|token| token.rstrip);
    let encode = |text| inner.encode_fast(text, false).map(|encoded| encoded.get_ids().to_vec()).ok();
    let is_harmless = |&start: &u8| {
        let by_word: Option<Vec<_>> = words(PROBE, &[start]).map(encode).collect();
        texts.iter().all(|text| words(text, &[start]).count() <= 1)
            && by_word.is_some_and(|words| Some(words.concat()) == encode(PROBE))
    };
    [b' ', b'\n'].into_iter().filter(|start| !swallows_spaces && is_harmless(start)).collect()
}

/// Cuts before each of `starts` that follows something other than white space.
fn words<'t>(mut text: &'t str, starts: &[u8]) -> impl Iterator<Item = &'t str> {
    std::iter::from_fn(move || {
        let is_start = |&(at, byte): &(usize, u8)| {
            byte <= b' ' && starts.contains(&byte) && text[..at].ends_with(|last: char| !last.is_whitespace())
        };
        let (word, rest) =
            text.split_at(text.bytes().enumerate().find(is_start).map_or(text.len(), |(at, _)| at));
        text = rest;
        (!word.is_empty()).then_some(word)
    })
}

/// Stretches that are short enough for one call, and whether each is followed by [`END_OF_TEXT`].
pub(crate) fn runs(mut text: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    std::iter::from_fn(move || {
        let document_end = text.iter().take(RUN_BYTES).position(|&byte| byte == END_OF_TEXT);
        let (run, rest) = text.split_at(document_end.unwrap_or_else(|| cut_before(text, RUN_BYTES)));
        text = &rest[usize::from(document_end.is_some())..];
        (!run.is_empty() || document_end.is_some()).then_some((run, document_end.is_some()))
    })
}

/// The best place at or a little before `limit` to cut a text: between two words, or else two letters.
pub(crate) fn cut_before(text: &[u8], limit: usize) -> usize {
    if text.len() <= limit {
        return text.len();
    }
    let mut places = (limit.div_ceil(2)..=limit).rev();
    let between_words = places.clone().find(|&at| text[at] == b' ' && text[at - 1].is_ascii_graphic());
    between_words.or_else(|| places.find(|&at| text[at] & 0xc0 != 0x80)).unwrap_or(limit)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;

    /// A byte-level BPE of a few letters. `Ġ` is a space and `Ċ` a line break.
    fn bpe(pre_tokenizer: Value, merges: &[(&str, &str)]) -> Tokenizer {
        let merged = merges.iter().map(|(left, right)| format!("{left}{right}"));
        let tokens = "ab.1ĠĊ".chars().map(String::from).chain(merged);
        let vocab: serde_json::Map<_, _> = tokens.zip((0..).map(Value::from)).collect();
        let model = json!({ "type": "BPE", "vocab": vocab, "merges": merges });
        let json =
            json!({ "pre_tokenizer": pre_tokenizer, "decoder": byte_level(false, true), "model": model });
        Tokenizer::from_json(json.to_string().into()).unwrap().with_end_of_text().unwrap()
    }

    fn byte_level(add_prefix_space: bool, use_regex: bool) -> Value {
        json!({ "type": "ByteLevel", "add_prefix_space": add_prefix_space, "use_regex": use_regex, "trim_offsets": true })
    }

    const MERGES: [(&str, &str); 5] = [("Ġ", "a"), ("a", "b"), ("Ġ", "Ġ"), ("Ċ", "Ċ"), ("Ċ", "Ġ")];

    /// Like GPT-2; with a prefix space; with a token that ends a line; and with one that spans words.
    fn tokenizers() -> [(Tokenizer, &'static [u8]); 4] {
        [
            (bpe(byte_level(false, true), &MERGES), b" \n"),
            (bpe(byte_level(true, true), &MERGES), b" "),
            (bpe(byte_level(false, false), &[(".", "Ċ")]), b" "),
            (bpe(byte_level(false, false), &[(".", "Ċ"), ("b", "Ġ")]), b""),
        ]
    }

    proptest! {
        #[test]
        fn the_tokens_are_the_librarys_own_and_each_document_is_ended(documents in prop::collection::vec("[ab.1 \n]{0,40}", 1..4)) {
            for (tokenizer, word_starts) in tokenizers() {
                let Tokenizer::Learned(learned) = &tokenizer else { unreachable!() };
                prop_assert_eq!(&learned.word_starts, word_starts);
                let (mut text, mut expected) = (String::new(), Vec::new());
                for document in &documents {
                    text += &format!("{document}\x03");
                    expected.extend(learned.inner.encode(document.as_str(), false).unwrap().get_ids());
                    expected.push(tokenizer.vocab() as u32 - 1);
                }
                prop_assert_eq!(tokenizer.encode(text.as_bytes()).unwrap(), expected);
            }
        }
    }
}
