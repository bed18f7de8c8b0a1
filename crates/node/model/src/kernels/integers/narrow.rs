//! Rounds a panel of 16-bit integers to one of 8 bits.
//!
//! Processors multiply a signed byte by an unsigned one. So the right side is stored with [`OFFSET`] added, and the left
//! side comes with what takes that off again. Without VNNI the products are summed in 16 bits, a *segment* of
//! [`UNROLLED`] lines at a time. Each vector is scaled as far as keeps those sums from overflowing, whatever it meets.
//!
//! ```text
//! right: scales | segments
//! left:  scales | segments | each segment's correction, in 16 bits | their total, in 32
//! ```

use std::arch::x86_64::*;

use pulp::bytemuck::cast;

use super::{Line, Side, UNROLLED};

const OFFSET: i16 = 128;
/// The most that two neighbours' magnitudes add up to, before rounding. Times 255, that still fits in 16 bits.
const PAIR_MAX: f32 = 126.0;
/// The largest norm of the 16 numbers whose products share a sum. Rounding adds under 4, and 181² fits in 16 bits.
const NORM_MAX: f32 = 177.0;
/// The unit of `_mm256_mulhrs_epi16`'s fixed point.
const ONE: f32 = 32_768.0;
/// 2¹⁶ and 2³² over the golden ratio. Their multiples spread evenly.
const GOLDEN: (i16, i32) = (0x9e37_u16 as i16, 0x9e37_79b9_u32 as i32);

/// In lines.
pub(super) fn panel_len(depth: usize, side: Side) -> usize {
    let segments = depth.div_ceil(4 * UNROLLED);
    1 + segments * UNROLLED + if side == Side::Left { segments + 1 } else { 0 }
}

/// The first `vectors` of a `wide` panel, which has no padding.
#[target_feature(enable = "avx2,fma")]
pub(super) fn narrow(wide: &[Line], vectors: usize, side: Side, panel: &mut [Line]) {
    let (whole, rest) = wide[1..].as_chunks::<{ 2 * UNROLLED }>();
    let last =
        (!rest.is_empty()).then(|| std::array::from_fn(|at| rest.get(at).copied().unwrap_or_default()));
    let segments = || whole.iter().chain(&last);
    let (scales, lines) = panel.split_at_mut(1);
    let (codes, corrections) = lines.split_at_mut(segments().count() * UNROLLED);
    // Packing leaves four pairs of one line and then four of the next, and this interleaves them.
    let order = cast([[0_i8, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15]; 2]);

    for half in 0..vectors.div_ceil(8) {
        let factors = largest_factors(segments(), half);
        let step = _mm256_div_ps(_mm256_set1_ps(ONE), _mm256_cvtepi32_ps(factors));
        let scale = _mm256_mul_ps(cast(wide[0].0[half]), step);
        scales[0].0[half] = cast(scale);
        let factors = twice(factors);

        // The left side is dithered, so that small numbers beside a large one still count on average: the gradient
        // of the logits is all such. A vector's own scale seeds that, so it is rounded alike in any batch.
        let reach = twice(_mm256_cvttps_epi32(_mm256_mul_ps(step, _mm256_set1_ps(0.499))));
        let mut phase = _mm256_mullo_epi32(cast(scale), _mm256_set1_epi32(GOLDEN.1));
        let mut total = _mm256_setzero_si256();
        for (index, (segment, lines)) in segments().zip(codes.as_chunks_mut::<UNROLLED>().0).enumerate() {
            let pairs = segment.as_chunks::<2>().0.iter().zip(lines);
            let bytes = |even, odd| {
                let [even, odd] = [_mm256_mulhrs_epi16(even, factors), _mm256_mulhrs_epi16(odd, factors)];
                _mm256_shuffle_epi8(_mm256_packs_epi16(even, odd), order)
            };
            if side == Side::Right {
                for ([even, odd], line) in pairs {
                    let bytes = bytes(cast(even.0[half]), cast(odd.0[half]));
                    line.0[half] = cast(_mm256_add_epi8(bytes, _mm256_set1_epi8(OFFSET as i8)));
                }
                continue;
            }
            let mut dithered = |line: &Line| {
                phase = _mm256_add_epi16(phase, _mm256_set1_epi16(GOLDEN.0));
                _mm256_add_epi16(cast(line.0[half]), _mm256_mulhrs_epi16(phase, reach))
            };
            let mut sums = _mm256_setzero_si256();
            for ([even, odd], line) in pairs {
                let bytes = bytes(dithered(even), dithered(odd));
                line.0[half] = cast(bytes);
                sums = _mm256_add_epi16(sums, _mm256_maddubs_epi16(_mm256_set1_epi8(1), bytes));
            }
            corrections[index].0[half] = cast(_mm256_mullo_epi16(sums, _mm256_set1_epi16(-OFFSET)));
            total = _mm256_add_epi32(total, _mm256_madd_epi16(sums, _mm256_set1_epi16(-OFFSET)));
        }
        if let Some(line) = corrections.last_mut() {
            line.0[half] = cast(total);
        }
    }
}

/// For each of eight vectors, in fixed point. A segment's even lines share one sum, and its odd lines another.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn largest_factors<'a>(segments: impl Iterator<Item = &'a [Line; 2 * UNROLLED]>, half: usize) -> __m256i {
    let [mut most_squares, mut most_pair] = [_mm256_set1_epi32(1); 2];
    for segment in segments {
        let mut squares = [_mm256_setzero_si256(); 2];
        for (at, line) in segment.iter().enumerate() {
            let pairs = _mm256_abs_epi16(cast(line.0[half]));
            squares[at % 2] = _mm256_add_epi32(squares[at % 2], _mm256_madd_epi16(pairs, pairs));
            most_pair = _mm256_max_epi32(most_pair, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
        }
        most_squares = _mm256_max_epi32(most_squares, _mm256_max_epi32(squares[0], squares[1]));
    }
    let by_norm =
        _mm256_div_ps(_mm256_set1_ps(NORM_MAX * ONE), _mm256_sqrt_ps(_mm256_cvtepi32_ps(most_squares)));
    let by_pair = _mm256_div_ps(_mm256_set1_ps(PAIR_MAX * ONE), _mm256_cvtepi32_ps(most_pair));
    _mm256_cvttps_epi32(_mm256_min_ps(_mm256_min_ps(by_norm, by_pair), _mm256_set1_ps(ONE - 1.0)))
}

/// Each number in both halves of its 32 bits.
#[inline]
#[target_feature(enable = "avx2")]
fn twice(numbers: __m256i) -> __m256i {
    super::pack::paired(numbers, numbers)
}
