//! Where a long text can be cut without changing its tokens.

use crate::END_OF_TEXT;

/// The most in one call of the tokenizer, which bounds the memory that it takes.
const SEGMENT_BYTES: usize = 32 << 10;

/// A stretch that is short enough for one call.
pub(crate) struct Segment<'a> {
    /// All the text before it.
    pub before: &'a [u8],
    pub text: &'a [u8],
    /// It is followed by [`END_OF_TEXT`].
    pub ends_document: bool,
}

/// One also begins at each of the `cuts`, which are in order.
pub(crate) fn segments(all: &[u8], cuts: Vec<usize>) -> impl Iterator<Item = Segment<'_>> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let end = cuts.get(cuts.partition_point(|&cut| cut <= done)).map_or(all.len(), |&cut| cut);
        let (before, rest) = all[..end].split_at(done);
        let document_end = memchr::memchr(END_OF_TEXT, &rest[..rest.len().min(SEGMENT_BYTES)]);
        let text = &rest[..document_end.unwrap_or_else(|| cut_before(rest, SEGMENT_BYTES))];
        done += text.len() + usize::from(document_end.is_some());
        (!rest.is_empty()).then_some(Segment { before, text, ends_document: document_end.is_some() })
    })
}

/// The best place at or a little before `limit`: before the space between two words, or else between two letters.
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
    use super::*;

    #[test]
    fn segments_lose_nothing_and_split_no_word_and_no_letter() {
        let text = ["seven words ".repeat(9_000), "文".repeat(30_000), String::new()].join("\x03");
        let mut joined = String::new();
        for Segment { text: segment, ends_document, .. } in segments(text.as_bytes(), Vec::new()) {
            assert!(
                segment.len() <= SEGMENT_BYTES
                    && !(joined.ends_with(char::is_lowercase) && segment[0] != b' ')
            );
            joined += str::from_utf8(segment).unwrap();
            joined.extend(ends_document.then_some('\x03'));
        }
        assert_eq!(joined, text);
    }
}
