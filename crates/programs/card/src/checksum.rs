//! Every result is checked before it is used (`journal/bug-card-between-checks.md`).
//!
//! Each buffer ends in a **seal**, which brings its checksum to zero. A kernel runs twice, and one run's output is sealed
//! with the other's checksum. Whenever a buffer is used, the card adds its checksum to one word, the **ledger**, as it does
//! that of all that is read. The ledger comes with each reply, and must be the sum of the replies' checksums. So it shows a
//! slip in any kernel, in the card's memory, or on the way there or back.

use std::ops::Range;

use crate::session::Shader;

/// The last is the seal. The others keep a buffer a whole number of vectors long.
pub const SEAL_WORDS: usize = 4;
/// Enough workgroups to fill a large card, each of which has some words for each of its threads.
const WORKGROUPS_MAX: usize = 8192;
const WORKGROUP_WORDS: usize = 2048;

/// The kernels of `checksum.wgsl`. Each adds to the last word of its first output.
#[derive(Clone, Copy)]
pub enum Tally {
    Audit,
    /// It also takes the seal off the original.
    AuditAndCopy,
    CopyUnsealed,
    Seal,
    /// For words that are about to be read.
    Enter,
}

impl Tally {
    /// Gives `run` the shader, its arguments and its workgroups.
    pub fn over(self, words: Range<usize>, run: impl FnOnce(&Shader, Vec<u32>, [usize; 3])) {
        let name = match self {
            Self::Audit => "audit",
            Self::AuditAndCopy => "audit_and_copy",
            Self::CopyUnsealed => "copy_unsealed",
            Self::Seal => "seal",
            Self::Enter => "enter",
        };
        run(
            &Shader {
                name,
                entry: "add_up",
                source: &|| include_str!("checksum.wgsl").replace("KERNEL", name),
            },
            vec![words.start as u32, words.len() as u32],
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

/// Fills a buffer of `len` words.
pub fn sealed(mut words: Vec<u32>, len: usize) -> Vec<u32> {
    let seal = checksum(&words).wrapping_neg();
    words.reserve_exact(len - words.len());
    words.resize(len - 1, 0);
    words.push(seal);
    words
}
