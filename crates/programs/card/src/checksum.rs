//! Every result is checked before it is used (`journal/bugs/card-between-checks.md`).
//!
//! Each buffer has a **seal**, which is what its checksum should be. A kernel runs twice. Its **dry run** writes nothing, and
//! moves the outputs' seals by what it would have changed. The second run writes. So a slip in either, or in the card's
//! memory, leaves a buffer that differs from its seal, and later kernels keep that difference.
//!
//! Before anything is read, each buffer that has been used is **audited**: the card adds its difference to one word, the
//! **ledger**, as it does the checksum of what is read. The ledger comes with each reply, and must be the sum of the replies'
//! checksums. So it also shows a slip on the way there or back.

use std::ops::Range;

use crate::session::Shader;

/// Buffers' numbers are below this. A step of `loom` uses a few hundred.
pub const BUFFERS_MAX: u32 = 1 << 16;
/// Enough workgroups to fill a large card, each of which has some words for each of its threads.
const WORKGROUPS_MAX: usize = 8192;
const WORKGROUP_WORDS: usize = 4096;

/// Gives a shader the functions of `seals.wgsl`.
pub fn with_seals(source: &str) -> String {
    format!("{}{source}", include_str!("seals.wgsl"))
}

/// What a kernel's run is told, as the `Sealing` of `seals.wgsl`.
pub fn sealing(is_dry: bool, outputs: &[u32]) -> [u32; 3] {
    [is_dry.into(), outputs[0], outputs[outputs.len() - 1]]
}

/// The kernels of `checksum.wgsl`, which add to the ledger.
#[derive(Clone, Copy)]
pub enum Tally {
    /// The whole of the buffer that has this number.
    Audit(u32),
    /// For words that are about to be read.
    Enter,
}

impl Tally {
    /// Gives `run` the shader, its arguments and its workgroups.
    pub fn over(self, words: Range<usize>, run: impl FnOnce(&Shader, Vec<u32>, [usize; 3])) {
        let sealed = match self {
            Self::Audit(buffer) => buffer,
            Self::Enter => 0,
        };
        run(
            &Shader { name: "tally", entry: "tally", source: &|| include_str!("checksum.wgsl").into() },
            vec![words.start as u32, words.len() as u32, sealed],
            [words.len().div_ceil(WORKGROUP_WORDS).min(WORKGROUPS_MAX), 1, 1],
        );
    }
}

/// Any change to one word changes it. Zeros add nothing.
pub fn checksum(words: &[u32]) -> u32 {
    let mixed = |(at, word): (usize, &u32)| {
        let x = word.wrapping_mul((2 * at + 1) as u32);
        let x = (x ^ (x >> 16)).wrapping_mul(0x7feb_352d);
        x ^ (x >> 15)
    };
    words.iter().enumerate().map(mixed).fold(0, u32::wrapping_add)
}
