//! Refuses UTF-16 to which UTF-8 was appended. Any two bytes are a letter in UTF-16, so its decoder sees no fault.

use std::io::{self, Read};

/// So many bytes of UTF-16 don't read as words in UTF-8 by chance. Nor do a few that end a file with a line break.
const STRETCH_BYTES: usize = 64;
const LAST_LINE_BYTES_MIN: usize = 6;

pub(super) struct OneEncoding<R> {
    bytes: R,
    mark: Vec<u8>,
    /// The latest bytes, since the last that text in UTF-8 would not have.
    stretch: Vec<u8>,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("the file begins in UTF-16 and goes on in UTF-8; save each part as a file of its own")]
pub struct MixedEncodings;

impl<R> OneEncoding<R> {
    pub fn new(bytes: R) -> Self {
        Self { bytes, mark: Vec::new(), stretch: Vec::new() }
    }

    fn check_stretch(&mut self) -> io::Result<()> {
        let stretch = std::mem::take(&mut self.stretch);
        // Either end may be within a letter.
        let start = stretch.iter().take(3).take_while(|&byte| byte & 0xc0 == 0x80).count();
        let is_utf8 = str::from_utf8(&stretch[start..]).err().is_none_or(|error| error.error_len().is_none());
        // In UTF-16, every other byte of kana, or of lines that draw a box, is the same.
        let is_varied = || {
            let times =
                |at: usize| stretch[at..].iter().step_by(2).filter(|&&byte| byte == stretch[at]).count();
            (0..stretch.len()).all(|at| 4 * times(at) <= stretch.len() + 2)
        };
        let has_words = !stretch.is_ascii() || stretch.iter().any(u8::is_ascii_whitespace);
        match is_utf8 && has_words && is_varied() {
            true => Err(io::Error::other(MixedEncodings)),
            false => Ok(()),
        }
    }
}

impl<R: Read> Read for OneEncoding<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.read(buffer)?;
        self.mark.extend(buffer[..count].iter().take(2 - self.mark.len()));
        if let [0xff, 0xfe] | [0xfe, 0xff] = self.mark[..] {
            for &byte in &buffer[..count] {
                self.stretch.push(byte);
                if byte.is_ascii_control() && !b"\t\r\n".contains(&byte) {
                    self.stretch.clear();
                } else if self.stretch.len() == STRETCH_BYTES {
                    self.check_stretch()?;
                }
            }
            if count == 0 && self.stretch.len() >= LAST_LINE_BYTES_MIN && self.stretch.ends_with(b"\n") {
                self.check_stretch()?;
            }
        }
        Ok(count)
    }
}
