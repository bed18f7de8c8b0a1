//! A chunk with a little of the text around it, so that where a source was cut changes nothing.

use std::ops::Range;

/// On each side. It holds the longest passage that `held_out.rs` needs to see, even if that is all line breaks.
const MARGIN_BYTES: usize = 1024;

pub(crate) struct Excerpt {
    pub with_margins: Vec<u8>,
    /// Where the chunk itself is in that.
    pub own: Range<usize>,
}

impl Excerpt {
    pub fn new(before: &[u8], chunk: &[u8], after: &[u8]) -> Self {
        let before = &before[before.len().saturating_sub(MARGIN_BYTES)..];
        let with_margins = [before, chunk, &after[..after.len().min(MARGIN_BYTES)]].concat();
        Self { with_margins, own: before.len()..before.len() + chunk.len() }
    }

    pub fn text(&self) -> &[u8] {
        &self.with_margins[self.own.clone()]
    }

    /// Has the source end after so many bytes from the chunk's start.
    pub fn end_after(&mut self, bytes: usize) {
        self.with_margins.truncate(self.own.start + bytes);
        self.own.end = self.own.end.min(self.with_margins.len());
    }
}
