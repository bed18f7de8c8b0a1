//! Plain text.

use std::io::{Read, Seek};

use super::{CHUNK_BYTES, Chunker, Contents, check_no_hole};
use crate::END_OF_TEXT;
use crate::cut::cut_before;
use crate::error::Problem;

/// A text may have one NUL, or one byte that is not UTF-8, in so many. Old collections have a few: GCIDE has
/// three in 40 MB. Text in another encoding has one for every accent and curly quote.
const BYTES_PER_STRAY: usize = 100_000;
/// And one more for so many sound letters beyond ASCII, of which text in another encoding has hardly any.
const LETTERS_PER_STRAY: usize = 100;
/// The allowance is the whole file's, but one that is so far over it is not read to its end.
const STRAYS_AHEAD_MAX: usize = 1000;

/// The whole file is one document.
pub(super) fn text(mut file: &Contents, mut reader: impl Read, chunker: &mut Chunker) -> Result<(), Problem> {
    let (mut text, mut bytes, mut letters) = (Vec::new(), 0, 0);
    let (mut strays_seen, mut first_stray) = (0, None);
    let count_lines = |text: &[u8]| text.iter().filter(|&&byte| byte == b'\n').count() as u64;
    loop {
        let outcome = reader.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut text);
        let is_last =
            outcome.inspect_err(|_| chunker.rows += count_lines(&text)).map_err(Problem::damaged)?
                < CHUNK_BYTES;
        let rest = text.split_off(if is_last { text.len() } else { cut_before(&text, text.len() - 1) });
        bytes += text.len();
        letters += letters_beyond_ascii(&text);
        for at in strays(if is_last { without_cut_letter(&text) } else { &text }) {
            strays_seen += 1;
            first_stray.get_or_insert_with(|| (chunker.rows + count_lines(&text[..at]), text.contains(&0)));
        }
        let allowed = bytes / BYTES_PER_STRAY + letters / LETTERS_PER_STRAY;
        if let Some((row, has_nul)) = first_stray
            && strays_seen > allowed + if is_last { 0 } else { STRAYS_AHEAD_MAX }
        {
            chunker.rows = row;
            return Err(if has_nul { Problem::Nul } else { Problem::NotUtf8 });
        }
        if has_many_controls(&text) {
            return Err(Problem::NotText);
        }
        check_no_hole(&text)?;
        match chunker.data.is_verbatim || chunker.data.marks_documents {
            true => chunker.chunk.text.extend(&text),
            false => chunker.append(&text),
        }
        chunker.rows += count_lines(&text);
        if is_last {
            if bytes > 0 && !chunker.data.is_verbatim && chunker.chunk.text.last() != Some(&END_OF_TEXT) {
                chunker.end_document();
            }
            return Ok(());
        }
        chunker.position = file.stream_position().map_err(Problem::damaged)?;
        chunker.send()?;
        text = rest;
    }
}

fn letters_beyond_ascii(text: &[u8]) -> usize {
    text.utf8_chunks().map(|chunk| chunk.valid().bytes().filter(|&byte| byte >= 0xc0).count()).sum()
}

/// `head -c` may end a file in the middle of a letter.
fn without_cut_letter(text: &[u8]) -> &[u8] {
    &text[..text.len() - text.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len())]
}

/// The places of NULs, and of bytes that are not UTF-8.
fn strays(text: &[u8]) -> impl Iterator<Item = usize> {
    let mut end = 0;
    text.utf8_chunks().flat_map(move |chunk| {
        let (start, valid) = (end, chunk.valid().as_bytes());
        end += valid.len() + chunk.invalid().len();
        memchr::memchr_iter(0, valid).map(move |at| start + at).chain(start + valid.len()..end)
    })
}

/// Real text has the odd form feed or escape, but not a tenth.
fn has_many_controls(text: &[u8]) -> bool {
    text.iter().filter(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace()).count()
        > text.len() / 10
}
