//! Quantization to 1 to 4 bits after a random rotation, as in EDEN (Vargaftik et al., 2022).
//!
//! A randomized Hadamard transform spreads each outlier over the whole row, which leaves numbers that are close to
//! Gaussian whatever the row was. So one Lloyd-Max codebook suits every row, and a row needs only one scale, which
//! preserves its norm. Each row has a rotation of its own: under a shared one, similar rows would get the same error,
//! and it would not average out (journal/what-to-compress.md).

use std::array::from_fn;

use half::bf16;

use crate::codecs::quantized::max_abs;
use crate::kernels::matrix::root_mean_square;

/// The positive half of the best levels for a Gaussian (Max, 1960), for 1, 2, 3 and 4 bits. They leave an
/// error of 64%, 35%, 19% and 10% of a row's size.
const LLOYD_MAX_LEVELS: [&[f32]; 4] = [
    &[0.7979],
    &[0.4528, 1.510],
    &[0.2451, 0.7560, 1.344, 2.152],
    &[0.1284, 0.3881, 0.6568, 0.9424, 1.256, 1.618, 2.069, 2.733],
];

/// Eight numbers fill whole bytes at any precision.
const CHUNK: usize = 8;
/// In a smaller block, an outlier is not spread enough.
const BLOCK_MIN: usize = 64;
/// Each end of a row of another width is rotated twice. With once, the errors of equal rows add up at one bit.
const END_TURNS: u16 = 4;

/// A bfloat16 scale, and then each number's level and sign.
pub(crate) fn row_bytes(width: usize, bits: usize) -> usize {
    2 + width.div_ceil(CHUNK) * bits
}

#[inline(always)]
pub(crate) fn quantize<const BITS: usize>(rows: &[f32], width: usize, seed: u16, bytes: &mut Vec<u8>) {
    let levels = LLOYD_MAX_LEVELS[BITS - 1];
    let mut rotated: Vec<f32> = vec![0.0; width.next_multiple_of(CHUNK)];
    let (mut codes, mut rounded) = (vec![0u32; rotated.len()], rotated.clone());
    for (index, row) in rows.chunks_exact(width).enumerate() {
        rotated[..width].copy_from_slice(row);
        flip_signs(&mut rotated[..width], seed, index, 1.0);
        rotate(&mut rotated[..width], seed, index);
        let size = match root_mean_square(&rotated[..width]) {
            f32::INFINITY => max_abs(&rotated[..width]),
            size => size,
        };
        for ((code, rounded), value) in codes.iter_mut().zip(&mut rounded).zip(&rotated) {
            let (mut index, mut level) = (0, levels[0]);
            for pair in levels.windows(2) {
                let is_above = value.abs() > size * (0.5 * (pair[0] + pair[1]));
                (index, level) = (index + u32::from(is_above), if is_above { pair[1] } else { level });
            }
            (*code, *rounded) = (index << 1 | value.to_bits() >> 31, level.copysign(*value));
        }
        // The transform's factor is left out each way, and made up for here.
        let scale = size / root_mean_square(&rounded[..width]) / block_len(width) as f32;
        bytes.extend(bf16::from_f32(scale).to_le_bytes());
        for chunk in codes.as_chunks::<CHUNK>().0 {
            let word = chunk.iter().rev().fold(0, |word, code| word << BITS | code);
            bytes.extend(&word.to_le_bytes()[..BITS]);
        }
    }
}

/// `bytes` must be as many whole rows as `rows` has room for.
#[inline(always)]
pub(crate) fn dequantize<const BITS: usize>(bytes: &[u8], width: usize, seed: u16, rows: &mut [f32]) {
    let levels = LLOYD_MAX_LEVELS[BITS - 1];
    let signed: [f32; 16] = from_fn(|code| levels[code / 2 % levels.len()] * [1.0, -1.0][code % 2]);
    for (index, (row, bytes)) in rows.chunks_mut(width).zip(bytes.chunks(row_bytes(width, BITS))).enumerate()
    {
        let scale = bf16::from_le_bytes([bytes[0], bytes[1]]).to_f32();
        for (chunk, bytes) in row.chunks_mut(CHUNK).zip(bytes[2..].as_chunks::<BITS>().0) {
            let word = bytes.iter().rev().fold(0, |word, &byte| word << 8 | usize::from(byte));
            let values: [f32; CHUNK] = from_fn(|at| signed[word >> (at * BITS) & ((1 << BITS) - 1)]);
            match chunk.as_mut_array() {
                Some(whole) => *whole = values,
                None => chunk.copy_from_slice(&values[..chunk.len()]),
            }
        }
        rotate_back(row, seed, index);
        flip_signs(row, seed, index, scale);
    }
}

/// Multiplies each number by `scale` or by its negative, as the seed and the row's index decide.
#[inline(always)]
fn flip_signs(row: &mut [f32], seed: u16, index: usize, scale: f32) {
    let mix = |bits: u64| (bits ^ bits >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    for (counter, chunk) in (u64::from(seed) << 48 | (index as u64) << 20..).zip(row.chunks_mut(32)) {
        let signs = (mix(mix(mix(!counter))) >> 32) as u32;
        for (value, mask) in chunk.iter_mut().zip(const { masks() }) {
            *value *= if signs & mask == 0 { scale } else { -scale };
        }
    }
}

/// Each bit of a word alone. Testing against these vectorises, where a shift for each would not.
const fn masks() -> [u32; 32] {
    let (mut masks, mut bit) = ([0; 32], 0);
    while bit < 32 {
        masks[bit] = 1 << bit;
        bit += 1;
    }
    masks
}

/// A row is rotated in blocks of the largest power of two that divides its width, if those can spread an outlier.
/// Otherwise this is 1, and the row is rotated by its two ends.
fn block_len(width: usize) -> usize {
    let len = 1 << width.trailing_zeros();
    if len >= BLOCK_MIN.min(width).max(CHUNK) { len } else { 1 }
}

/// Its factor is `block_len`'s root.
#[inline(always)]
fn rotate(row: &mut [f32], seed: u16, index: usize) {
    match block_len(row.len()) {
        1 => (0..END_TURNS).for_each(|turn| rotate_end(row, seed, index, turn)),
        len => hadamard(row, len),
    }
}

#[inline(always)]
fn rotate_back(row: &mut [f32], seed: u16, index: usize) {
    match block_len(row.len()) {
        1 => (0..END_TURNS).rev().for_each(|turn| rotate_end(row, seed, index, turn)),
        len => hadamard(row, len),
    }
}

/// Rotates as much of one end of the row as a power of two covers, so the two ends overlap. It is its own inverse.
/// A row of under a chunk is left as it is.
fn rotate_end(row: &mut [f32], seed: u16, index: usize, turn: u16) {
    let (width, len, seed) = (row.len(), 1 << row.len().ilog2(), seed.wrapping_add(1 + turn));
    if len >= CHUNK {
        let end = if turn.is_multiple_of(2) { &mut row[..len] } else { &mut row[width - len..] };
        flip_signs(end, seed, index, 1.0);
        hadamard(end, len);
        flip_signs(end, seed, index, (len as f32).sqrt().recip());
    }
}

/// The fast Walsh-Hadamard transform of each block, without its factor.
#[inline(always)]
fn hadamard(row: &mut [f32], block_len: usize) {
    let mut half = CHUNK;
    // The first three levels are written out, so that the rest can work on whole chunks.
    for chunk in row.as_chunks_mut::<CHUNK>().0 {
        let [a, b, c, d, e, f, g, h] = *chunk;
        let [a, b, c, d, e, f, g, h] = [a + b, a - b, c + d, c - d, e + f, e - f, g + h, g - h];
        let [a, b, c, d, e, f, g, h] = [a + c, b + d, a - c, b - d, e + g, f + h, e - g, f - h];
        *chunk = [a + e, b + f, c + g, d + h, a - e, b - f, c - g, d - h];
    }
    while half < block_len {
        for pair in row.chunks_exact_mut(2 * half) {
            let (low, high) = pair.split_at_mut(half);
            for (low, high) in low.as_chunks_mut::<CHUNK>().0.iter_mut().zip(high.as_chunks_mut::<CHUNK>().0)
            {
                (*low, *high) = (from_fn(|at| low[at] + high[at]), from_fn(|at| low[at] - high[at]));
            }
        }
        half *= 2;
    }
}
