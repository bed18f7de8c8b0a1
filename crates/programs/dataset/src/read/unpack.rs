//! A file's bytes as UTF-8: unpacked from gzip, xz or zstd, and decoded if a byte order mark says how.

use std::io::{BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;
use lzma_rust2::XzReader;

use super::Contents;
use super::mixed_encodings::OneEncoding;
use crate::error::Problem;

/// Enough to tell a file's kind, and to find a table's header.
pub(super) const START_BYTES: u64 = 64 << 10;
/// The longest window that zstd writes, 2 GiB, as in Reddit's archives. Only a file that has one takes that memory.
const WINDOW_LOG_MAX: u32 = if usize::BITS < 64 { 30 } else { 31 };

pub(crate) fn decoded(bytes: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes)
}

/// The start of the text, and the rest. `head` is the file's first bytes. An archive or the like is refused by name.
pub(super) fn open<'a>(file: &'a Contents, head: &[u8]) -> Result<(Vec<u8>, impl Read + use<'a>), Problem> {
    let unpacked: Box<dyn Read> = match head {
        [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(file)),
        // A frame of data, or the skippable one with which `pzstd` begins.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            let mut decoder = zstd::Decoder::new(file).map_err(Problem::damaged)?;
            decoder.window_log_max(WINDOW_LOG_MAX).map_err(Problem::damaged)?;
            Box::new(decoder)
        }
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Box::new(XzReader::new(BufReader::new(file), true)),
        _ => Box::new(file),
    };
    let mut decoded = decoded(OneEncoding::new(unpacked));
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
