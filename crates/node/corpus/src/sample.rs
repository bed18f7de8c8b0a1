//! A part of each source that is like the whole, for counting tokens.

use crate::{Digest, Manifest, Source};

/// Up to 16 million tokens, in which even one of a large vocabulary's rarer tokens comes several times.
const CHUNKS_MAX: usize = 32;

impl Manifest {
    /// Chunks from all over a source's replicated volumes.
    pub fn sample(&self, source: &Source) -> Vec<Digest> {
        let chunks = Vec::from_iter(source.replicated().flat_map(|range| &self.pieces[range.clone()]));
        let stride = chunks.len().div_ceil(CHUNKS_MAX).max(1);
        chunks.into_iter().step_by(stride).copied().collect()
    }
}
