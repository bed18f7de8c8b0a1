//! A file's bytes as UTF-8: unpacked from gzip or zstd, and decoded if a byte order mark says how.

use std::fs::File;
use std::io::Read;

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;

use crate::error::Problem;

/// Enough to tell a file's kind, and to find a table's header.
const START_BYTES: u64 = 64 << 10;

/// The start of the text, and the rest. `head` is the file's first bytes. An archive or the like is refused by name.
pub(super) fn open<'a>(file: &'a File, head: &[u8]) -> Result<(Vec<u8>, impl Read + use<'a>), Problem> {
    let unpacked: Box<dyn Read> = match head {
        [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(file)),
        // A frame of data, or the skippable one with which `pzstd` begins.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(zstd::Decoder::new(file).map_err(Problem::damaged)?)
        }
        _ => Box::new(file),
    };
    let mut decoded = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(unpacked);
    let mut start = Vec::new();
    decoded.by_ref().take(START_BYTES).read_to_end(&mut start).map_err(Problem::damaged)?;
    // Prose may begin with the letters that mark a kind, such as "BM", but has no NUL. A PDF may have none either.
    let nuls = memchr::memchr_iter(0, &start).count();
    match infer::get(&start).filter(|kind| kind.matcher_type() != infer::MatcherType::Text) {
        Some(kind) if nuls > 0 || start.starts_with(b"%PDF-") => {
            return Err(Problem::OtherKind(kind.extension()));
        }
        _ if nuls > start.len() / 10 => return Err(Problem::Nul),
        _ => {}
    }
    Ok((start, decoded))
}
