//! Rounds vectors to 16-bit integers, and lays them out as panels. Stored weights never become floats on the way.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::ops::Range;

use pulp::bytemuck::cast;

use super::{DEPTH, Line, PANEL, Rows, STRIP, Vectors, panel_len, pieces};
use crate::codecs::quantized::GROUP_SIZE;
use crate::kernels::matrix::dot;
use crate::kernels::product::{Group, Side};

/// Every vector's norm. It leaves room for rounding, even if one number has all of it.
const NORM: f32 = 32_000.0;
/// No stored code is larger in magnitude.
const CODE_MAX: f32 = 128.0;
/// Added to each sum of squares, for those that underflow. Numbers under about 1e-22 then count as zero. Numbers
/// over 1e18 overflow the sum, and like NaN they leave no finite result.
const SQUARES_MIN: f32 = 1e-35;

#[target_feature(enable = "avx2,fma")]
pub(super) fn pack(source: &Vectors, vectors: Range<usize>, depth: &Range<usize>, strips: &mut [Line]) {
    let panel_len = panel_len(depth);
    if source.are_rows {
        for (index, vectors) in pieces(vectors, PANEL / 2).enumerate() {
            let (panel, half) = (&mut strips[index / 2 * panel_len..][..panel_len], index % 2);
            match &source.rows {
                Rows::Floats(rows) => {
                    let next = eight(&rows[vectors.end.min(rows.len() - 1)..], depth.clone());
                    float_rows(eight(&rows[vectors], depth.clone()), next, panel, half)
                }
                Rows::Codes(rows) => code_rows(
                    eight(&rows[vectors], depth.start / GROUP_SIZE..depth.end / GROUP_SIZE),
                    panel,
                    half,
                ),
            }
        }
    } else {
        let count = source.packed_at_once(Side::Right);
        for (vectors, strip) in pieces(vectors, count).zip(strips.chunks_mut(count / PANEL * panel_len)) {
            match &source.rows {
                Rows::Floats(rows) => float_columns(&rows[depth.clone()], vectors.start, strip),
                Rows::Codes(rows) => code_columns(&rows[depth.clone()], vectors.start, strip),
            }
        }
    }
}

/// This part of each row. If there are too few, the last is repeated.
#[inline(always)]
fn eight<'a, T>(rows: &[&'a [T]], part: Range<usize>) -> [&'a [T]; 8] {
    from_fn(|row| &rows[row.min(rows.len() - 1)][part.clone()])
}

/// The `next` rows are fetched meanwhile.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn float_rows(rows: [&[f32]; 8], next: [&[f32]; 8], panel: &mut [Line], half: usize) {
    let (scales, lines) = panel.split_at_mut(1);
    let mut squares = [_mm256_setzero_ps(); 8];
    for start in (0..rows[0].len()).step_by(16) {
        for (sum, row) in squares.iter_mut().zip(&rows) {
            let [low, high]: [__m256; 2] = cast(padded::<16>(row, start));
            *sum = _mm256_fmadd_ps(high, high, _mm256_fmadd_ps(low, low, *sum));
        }
    }
    let mut total = _mm256_setzero_ps();
    for part in transpose(cast(squares)) {
        total = _mm256_add_ps(total, cast(part));
    }
    let (scale, inverse) = scale_and_inverse(total);
    scales[0].0[half] = cast(scale);

    let inverses: [f32; 8] = cast(inverse);
    for (index, lines) in lines.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let mut pairs = [_mm256_setzero_si256(); 8];
        for row in 0..8 {
            _mm_prefetch::<_MM_HINT_T0>(next[row].as_ptr().wrapping_add(16 * index).cast());
            let [low, high] = cast(padded::<16>(rows[row], 16 * index));
            let inverse = _mm256_set1_ps(inverses[row]);
            pairs[row] = _mm256_packs_epi32(rounded(low, inverse), rounded(high, inverse));
        }
        // That instruction interleaves its two sources.
        for (line, pairs) in [0, 1, 4, 5, 2, 3, 6, 7].iter().zip(&transpose(pairs)) {
            lines[*line].0[half] = cast(*pairs);
        }
    }
}

#[target_feature(enable = "avx2,fma")]
fn float_columns(rows: &[&[f32]], first: usize, strip: &mut [Line]) {
    // Rows that are a power of two apart evict each other from the caches, so they are read only once.
    let (mut copy, mut squares) = (Vec::with_capacity(strip.len() - 2), [_mm256_setzero_ps(); 4]);
    for row in rows {
        for ahead in [STRIP, STRIP + PANEL, 2 * STRIP - 1] {
            _mm_prefetch::<_MM_HINT_T1>(row.as_ptr().wrapping_add(first + ahead).cast());
        }
        let values: [__m256; 4] = cast(padded::<STRIP>(row, first));
        for (sum, &values) in squares.iter_mut().zip(&values) {
            *sum = _mm256_fmadd_ps(values, values, *sum);
        }
        copy.push(values);
    }
    copy.resize(strip.len() - 2, [_mm256_setzero_ps(); 4]);

    for (index, panel) in strip.chunks_mut(strip.len() / 2).enumerate().take(2) {
        let [(low, low_inverse), (high, high_inverse)] =
            [scale_and_inverse(squares[2 * index]), scale_and_inverse(squares[2 * index + 1])];
        panel[0].0 = cast([low, high]);
        for (line, [even, odd]) in panel[1..].iter_mut().zip(copy.as_chunks().0) {
            for (half, inverse) in [(0, low_inverse), (1, high_inverse)] {
                let at = 2 * index + half;
                line.0[half] = cast(paired(rounded(even[at], inverse), rounded(odd[at], inverse)));
            }
        }
    }
}

/// A vector of codes is scaled as if all were the largest, so only their groups' scales need be read first. Each code
/// is put in the high byte of 16 bits, and multiplied in fixed point by its group's share of the norm.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn code_rows(rows: [&[Group]; 8], panel: &mut [Line], half: usize) {
    const ZERO: i8 = -1;
    let spread = |by: i8| {
        let bytes = [
            ZERO,
            by,
            ZERO,
            by + 1,
            ZERO,
            by + 4,
            ZERO,
            by + 5,
            ZERO,
            by + 8,
            ZERO,
            by + 9,
            ZERO,
            by + 12,
            ZERO,
            by + 13,
        ];
        cast([bytes; 2])
    };
    let (mut scales, mut squares) = ([_mm256_setzero_ps(); DEPTH / GROUP_SIZE], _mm256_setzero_ps());
    for (group, scales) in scales[..rows[0].len()].iter_mut().enumerate() {
        let mut starts = [0; 8];
        for (start, row) in starts.iter_mut().zip(&rows) {
            *start = start_of(&row[group]);
        }
        *scales = cast(_mm256_slli_epi32::<16>(cast(starts)));
        squares = _mm256_fmadd_ps(*scales, *scales, squares);
    }
    let (scale, inverse) = scale_and_inverse(_mm256_mul_ps(squares, _mm256_set1_ps(GROUP_SIZE as f32)));
    panel[0].0[half] = cast(_mm256_mul_ps(scale, _mm256_set1_ps(CODE_MAX)));

    for (index, lines) in panel[1..].as_chunks_mut::<16>().0.iter_mut().enumerate() {
        let share = rounded(scales[index / 2], inverse);
        let (share, mut codes) = (paired(share, share), [_mm256_setzero_si256(); 8]);
        for (codes, row) in codes.iter_mut().zip(&rows) {
            *codes = half_of(&row[index / 2], index % 2);
        }
        for ([first, second], &fours) in lines.as_chunks_mut().0.iter_mut().zip(&transpose(codes)) {
            first.0[half] = cast(_mm256_mulhrs_epi16(_mm256_shuffle_epi8(fours, spread(0)), share));
            second.0[half] = cast(_mm256_mulhrs_epi16(_mm256_shuffle_epi8(fours, spread(2)), share));
        }
    }
}

/// As [`code_rows`], for a group's two strips. Their vectors have the same groups, and so the same scale.
#[target_feature(enable = "avx2,fma")]
fn code_columns(rows: &[&[Group]], first: usize, strips: &mut [Line]) {
    let (group, panel_len) = (first / GROUP_SIZE, strips.len() / 4);
    let mut panels = strips.chunks_mut(panel_len);
    let mut strips =
        [[(); 2]; 2].map(|strip| strip.map(|()| &mut panels.next().unwrap_or_default()[..panel_len]));
    // Unpacking works within 128-bit lanes, and this order makes up for that.
    let (order, zero) = (_mm256_setr_epi32(0, 2, 4, 6, 1, 3, 5, 7), _mm256_setzero_si256());
    let mut scales = [0.0; DEPTH];
    for (scale, row) in scales.iter_mut().zip(rows) {
        *scale = f32::from_bits(start_of(&row[group]) << 16);
    }
    let scales = &scales[..rows.len().next_multiple_of(8)];
    let (scale, inverse) = scale_and_inverse(_mm256_set1_ps(dot(scales, scales)));
    let mut shares = [[0; 4]; DEPTH / 8];
    for (shares, &scales) in shares.iter_mut().zip(scales.as_chunks::<8>().0) {
        let [first, second] = cast(rounded(cast(scales), inverse));
        *shares = cast(_mm_packs_epi32(first, second));
    }
    for panel in strips.as_flattened_mut() {
        panel[0].0 = cast([_mm256_mul_ps(scale, _mm256_set1_ps(CODE_MAX)); 2]);
    }

    // The left side is padded with zeros, so what these panels have beyond the last row doesn't matter.
    for (line, (rows, &shares)) in (1..panel_len).zip(rows.chunks(2).zip(shares.as_flattened())) {
        let (even, odd, shares) = (&rows[0][group], &rows[rows.len() - 1][group], _mm256_set1_epi32(shares));
        for (half, [low, high]) in strips.iter_mut().enumerate() {
            let even = _mm256_permutevar8x32_epi32(half_of(even, half), order);
            let odd = _mm256_permutevar8x32_epi32(half_of(odd, half), order);
            for (panel, pairs) in
                [(low, _mm256_unpacklo_epi8(even, odd)), (high, _mm256_unpackhi_epi8(even, odd))]
            {
                panel[line].0[0] = cast(_mm256_mulhrs_epi16(_mm256_unpacklo_epi8(zero, pairs), shares));
                panel[line].0[1] = cast(_mm256_mulhrs_epi16(_mm256_unpackhi_epi8(zero, pairs), shares));
            }
        }
    }
}

/// The low 16 bits are the group's scale, which is the high half of a float.
#[inline(always)]
fn start_of(group: &Group) -> u32 {
    u32::from_le_bytes(group.as_chunks().0[0])
}

#[inline(always)]
fn half_of(group: &Group, half: usize) -> __m256i {
    cast(group[2..].as_chunks::<32>().0[half])
}

#[inline(always)]
fn padded<const LEN: usize>(row: &[f32], start: usize) -> [f32; LEN] {
    #[cold]
    fn with_zeros<const LEN: usize>(rest: &[f32]) -> [f32; LEN] {
        from_fn(|at| rest.get(at).copied().unwrap_or(0.0))
    }
    let end;
    *match row[start..].first_chunk() {
        Some(whole) => whole,
        None => {
            end = with_zeros(&row[start..]);
            &end
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn scale_and_inverse(squares: __m256) -> (__m256, __m256) {
    let norm = _mm256_sqrt_ps(_mm256_add_ps(squares, _mm256_set1_ps(SQUARES_MIN)));
    (_mm256_mul_ps(norm, _mm256_set1_ps(1.0 / NORM)), _mm256_div_ps(_mm256_set1_ps(NORM), norm))
}

#[inline]
#[target_feature(enable = "avx2")]
fn rounded(values: __m256, factors: __m256) -> __m256i {
    _mm256_cvtps_epi32(_mm256_mul_ps(values, factors))
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn paired(even: __m256i, odd: __m256i) -> __m256i {
    _mm256_blend_epi16::<0b1010_1010>(even, _mm256_slli_epi32::<16>(odd))
}

/// Of 8 by 8 words of 32 bits.
#[inline]
#[target_feature(enable = "avx2")]
fn transpose(rows: [__m256i; 8]) -> [__m256i; 8] {
    let (mut twos, mut fours, mut columns) = (rows, rows, rows);
    for at in [0, 2, 4, 6] {
        twos[at] = _mm256_unpacklo_epi32(rows[at], rows[at + 1]);
        twos[at + 1] = _mm256_unpackhi_epi32(rows[at], rows[at + 1]);
    }
    for (to, from) in [(0, 0), (2, 1), (4, 4), (6, 5)] {
        fours[to] = _mm256_unpacklo_epi64(twos[from], twos[from + 2]);
        fours[to + 1] = _mm256_unpackhi_epi64(twos[from], twos[from + 2]);
    }
    for at in 0..4 {
        columns[at] = _mm256_permute2x128_si256::<0x20>(fours[at], fours[at + 4]);
        columns[at + 4] = _mm256_permute2x128_si256::<0x31>(fours[at], fours[at + 4]);
    }
    columns
}
