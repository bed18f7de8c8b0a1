//! Sparse updates of the 8-bit weights, and exact deltas between their versions.

use std::ops::Range;

use half::bf16;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::codecs::golomb::{GolombCoded, SparseEntry};
use crate::codecs::huffman::HuffmanCoded;
use crate::codecs::quantized::{GROUP_SIZE, max_abs};
use crate::kernels::simd::with_simd;
use crate::stand_in::Ballast;
use crate::{DequantizeError, Quantized};

/// A group's scale, and then its codes.
pub(super) const GROUP_BYTES: usize = 2 + GROUP_SIZE;

/// A new scale changes all of a group's codes, so a group keeps its scale while its largest code is in this range. A
/// new scale leaves room for growth.
pub(super) const LARGEST_CODE_RANGE: Range<f32> = 64.0..127.49;
pub(super) const LARGEST_CODE_TARGET: f32 = 110.0;

/// What turns one version of a part's weights into another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// Added to the bits of each group's scale. That group is then quantized again at the new scale.
    scales: GolombCoded,
    /// Added to the codes after that.
    codes: CodeChanges,
    pub(crate) ballast: Ballast,
}

/// Few codes change in one step of a shard, and nearly all between two saves of an expert.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum CodeChanges {
    Sparse(GolombCoded),
    Dense(HuffmanCoded),
}

impl Default for CodeChanges {
    fn default() -> Self {
        Self::Sparse(GolombCoded::default())
    }
}

impl CodeChanges {
    /// A Huffman code spends a whole bit on each zero, so runs are shorter until about a fifth have moved.
    fn encode(moves: &[u8]) -> Self {
        if 5 * moves.iter().filter(|&&by| by != 0).count() > moves.len() {
            return Self::Dense(HuffmanCoded::encode(moves));
        }
        let entries =
            (0..).zip(moves).filter(|&(_, &by)| by != 0).map(|(place, &by)| (place, (by as i8).into()));
        Self::Sparse(GolombCoded::encode(&entries.collect::<Vec<SparseEntry>>()))
    }

    fn decode(&self, len: usize) -> Option<Vec<u8>> {
        match self {
            Self::Dense(dense) => dense.decode(len),
            Self::Sparse(sparse) => {
                let mut moves = vec![0; len];
                sparse.decode(len)?.into_iter().for_each(|(place, by)| moves[place as usize] = by as u8);
                Some(moves)
            }
        }
    }

    fn wire_bytes(&self) -> usize {
        1 + match self {
            Self::Sparse(sparse) => sparse.wire_bytes(),
            Self::Dense(dense) => dense.wire_bytes(),
        }
    }
}

impl Delta {
    /// Both must be one row of 8-bit weights, of the same length.
    pub fn between(old: &Quantized, new: &Quantized) -> Self {
        let (mut scales, mut codes) = (Vec::<SparseEntry>::new(), Vec::with_capacity(new.width()));
        let groups = old.bytes().chunks(GROUP_BYTES).zip(new.bytes().chunks(GROUP_BYTES));
        for (index, (old, new)) in (0..).zip(groups) {
            let mut expected = [0; GROUP_BYTES];
            let expected = &mut expected[..old.len()];
            expected.copy_from_slice(old);
            if scale(old).to_bits() != scale(new).to_bits() {
                scales.push((index, i32::from(scale(new).to_bits()) - i32::from(scale(old).to_bits())));
                rescale(expected, scale(new));
            }
            codes.extend(new[2..].iter().zip(&expected[2..]).map(|(new, old)| new.wrapping_sub(*old)));
        }
        Self {
            scales: GolombCoded::encode(&scales),
            codes: CodeChanges::encode(&codes),
            ballast: Ballast::default(),
        }
    }

    /// Changes one row of 8-bit weights. Check their hash afterwards: a delta doesn't know its base.
    pub fn apply(&self, weights: &mut Quantized) -> Result<(), DequantizeError> {
        let len = weights.eight_bit_row_len()?;
        let decoded = self.scales.decode(len.div_ceil(GROUP_SIZE)).zip(self.codes.decode(len));
        let (scales, codes) = decoded.ok_or(DequantizeError::Misshapen { width: len })?;
        let bytes = weights.bytes_mut();
        for (index, by) in scales {
            let start = index as usize * GROUP_BYTES;
            let end = bytes.len().min(start + GROUP_BYTES);
            let new_scale = bf16::from_bits(scale(&bytes[start..]).to_bits().wrapping_add(by as u16));
            rescale(&mut bytes[start..end], new_scale);
        }
        for (group, moves) in bytes.chunks_mut(GROUP_BYTES).zip(codes.chunks(GROUP_SIZE)) {
            group[2..].iter_mut().zip(moves).for_each(|(code, &by)| *code = code.wrapping_add(by));
        }
        Ok(())
    }

    pub fn wire_bytes(&self) -> usize {
        self.scales.wire_bytes() + self.codes.wire_bytes() + self.ballast.0
    }
}

/// Sets about `moves` of the 8-bit `weights` to the `master` weights: those with the largest residual, in units of
/// their group's scale. `values` are the `weights` dequantized.
pub(crate) fn apply_top_k(weights: &mut Quantized, values: &[f32], master: &[f32], moves: usize) {
    let scale_at = |at: usize| scale(&weights.bytes()[at / GROUP_SIZE * GROUP_BYTES..]).to_f32();
    let residual = |at: usize| (master[at] - values[at]).abs() / scale_at(at).max(f32::MIN_POSITIVE);
    // A residual under half a scale is only rounding.
    let residual_max = top_k_threshold(master.len(), moves, residual).clamp(0.5, LARGEST_CODE_RANGE.end);

    for_each_group(
        weights.bytes_mut(),
        #[inline(always)]
        |group, own| {
            let (old_scale, mut wanted, mut moves) = (scale(group).to_f32(), [0.0; GROUP_SIZE], false);
            for ((wanted, &value), &master) in wanted.iter_mut().zip(&values[own.clone()]).zip(&master[own]) {
                *wanted = if (master - value).abs() <= residual_max * old_scale { value } else { master };
                moves |= *wanted != value;
            }
            if !moves {
                return;
            }
            let largest = max_abs(&wanted);
            if !LARGEST_CODE_RANGE.contains(&(largest / old_scale)) {
                group[..2].copy_from_slice(&bf16::from_f32(largest / LARGEST_CODE_TARGET).to_le_bytes());
            }
            quantize_group(group, &wanted);
        },
    );
}

/// Master weights that round to these 8-bit `weights`, each drawn evenly from those that do.
///
/// A checkpoint lacks what the last owner's master weights had gained on its codes. If the next began from the codes, a
/// weight that moves by under half a code for each owner would never move. From here it reaches the next code with a
/// chance in proportion to its movement, as in stochastic rounding.
pub(crate) fn dithered(weights: &Quantized, rng: &mut impl Rng) -> Vec<f32> {
    let mut master = weights.values();
    for (group, master) in weights.bytes().chunks(GROUP_BYTES).zip(master.chunks_mut(GROUP_SIZE)) {
        let (largest, scale) = (max_abs(master), scale(group).to_f32().abs());
        // A coarse group gets a finer scale at its next step, which would serve the dither as noise.
        let is_coarse = largest < LARGEST_CODE_RANGE.start * scale;
        let width = if is_coarse { largest / LARGEST_CODE_TARGET } else { scale };
        // Any further, and the group would get a new scale though nothing had moved.
        let most = (LARGEST_CODE_RANGE.end - 0.01) * scale;
        for weight in master {
            *weight = (*weight + width * rng.random_range(-0.499..0.499)).min(most).max(-most);
        }
    }
    master
}

/// The size that about `count` of `len` numbers exceed, judged from a sample; zero if that is all of them.
fn top_k_threshold(len: usize, count: usize, size: impl Fn(usize) -> f32) -> f32 {
    /// With this many of the sample above the threshold, the count is right to about an eighth.
    const SAMPLED_ABOVE: usize = 64;
    if count >= len {
        return 0.0;
    }
    let samples = (SAMPLED_ABOVE * len / count.max(1)).min(len);
    let mut sizes: Vec<f32> = sampled_places(len, samples).map(size).collect();
    *sizes.select_nth_unstable_by(count * samples / len, |a, b| b.total_cmp(a)).1
}

pub(super) fn sampled_places(len: usize, count: usize) -> impl Iterator<Item = usize> {
    /// A prime, so that the sample doesn't keep to a few columns of a matrix.
    const STRIDE: u64 = 2_654_435_761;
    (0..count as u64).map(move |at| (at * STRIDE % len as u64) as usize)
}

/// Visits each group's bytes with the places of its weights, and with the widest vectors. The bits are the same with any.
#[inline(always)]
pub(super) fn for_each_group(bytes: &mut [u8], mut visit: impl FnMut(&mut [u8], Range<usize>)) {
    with_simd(
        #[inline(always)]
        || {
            // Groups of a known length need no loop of their own.
            let ((whole, last), mut start) = (bytes.as_chunks_mut::<GROUP_BYTES>(), 0);
            for group in whole {
                visit(group, start..start + GROUP_SIZE);
                start += GROUP_SIZE;
            }
            if let Some(len) = last.len().checked_sub(2) {
                visit(last, start..start + len);
            }
        },
    );
}

#[inline(always)]
pub(super) fn scale(group: &[u8]) -> bf16 {
    bf16::from_le_bytes([group[0], group[1]])
}

/// Quantizes a group's weights again at another scale.
#[inline(always)]
fn rescale(group: &mut [u8], new_scale: bf16) {
    let (old_scale, mut values) = (scale(group).to_f32(), [0.0; GROUP_SIZE]);
    values.iter_mut().zip(&group[2..]).for_each(|(value, &code)| *value = f32::from(code as i8) * old_scale);
    group[..2].copy_from_slice(&new_scale.to_le_bytes());
    quantize_group(group, &values);
}

#[inline(always)]
fn quantize_group(group: &mut [u8], values: &[f32; GROUP_SIZE]) {
    let codes = crate::codecs::quantized::codes(values, scale(group));
    let len = group.len() - 2;
    group[2..].copy_from_slice(&codes[..len]);
}
