//! A low-rank change to a matrix, as a sum of outer products of coarse vectors.
//!
//! Adding one uses only plain multiplications and additions in a fixed order, so every machine gets the same bits.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::codecs::quantized::max_abs;
use crate::kernels::matrix::dot;
use crate::kernels::simd::with_simd;
use crate::optimizer::sensitivity::Sensitivity;

/// Bounds the work that one delta can ask of a trainer.
pub(crate) const RANK_MAX: usize = 256;
/// Rounds of power iteration for each product.
const ITERATIONS: usize = 3;
/// Rows' levels have four bits, with a zero, since a few tokens' rows may hold nearly all of a change.
const ROW_LEVEL_MAX: f32 = 7.0;
/// Columns' levels have two.
const COLUMN_LEVELS: [f32; 4] = [1.0, 3.0, -1.0, -3.0];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OuterProducts {
    columns: u32,
    /// For each product: its factor, its rows' levels and its columns'.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl OuterProducts {
    pub fn bytes_for_each(rows: usize, columns: usize) -> usize {
        4 + rows.div_ceil(2) + columns.div_ceil(4)
    }

    /// Each product is fitted to what those before it have left, so it also mends their rounding.
    pub fn fit(mut gap: Vec<f32>, columns: usize, rank: usize, sensitivity: &Sensitivity) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(dot(&gap, &gap).to_bits().into());
        let mut bytes = Vec::new();
        for _ in 0..rank {
            let start = (0..columns).map(|_| rng.random_range(-1.0..1.0)).collect();
            let product = with_simd(
                #[inline(always)]
                || nearest_product(&gap, start, sensitivity),
            );
            add_product(&mut gap, columns, &product, -1.0);
            bytes.extend(product);
        }
        Self { columns: columns as u32, bytes }
    }

    /// `None` if they are for a matrix of another size.
    pub fn add_to(&self, matrix: &mut [f32]) -> Option<()> {
        let columns = self.columns as usize;
        let rows = matrix.len().checked_div(columns).filter(|rows| rows * columns == matrix.len())?;
        let products = self.bytes.chunks_exact(Self::bytes_for_each(rows, columns));
        (products.remainder().is_empty() && products.len() <= RANK_MAX)
            .then(|| products.for_each(|product| add_product(matrix, columns, product, 1.0)))
    }

    pub fn wire_bytes(&self) -> usize {
        self.bytes.len() + 5
    }
}

/// Alternating least squares, which is power iteration weighted by the sensitivity, that rounds both vectors as it goes. Returns the product's bytes.
#[inline(always)]
fn nearest_product(gap: &[f32], mut right: Vec<f32>, sensitivity: &Sensitivity) -> Vec<u8> {
    let columns = right.len();
    let (mut left, mut sums, mut codes) = (vec![0.0; gap.len() / columns], right.clone(), vec![0; columns]);
    for _ in 0..ITERATIONS {
        let weighted = sensitivity.times_covariance(&right);
        for (level, row) in left.iter_mut().zip(gap.chunks(columns)) {
            *level = dot(row, &weighted);
        }
        let unit = (max_abs(&left) / ROW_LEVEL_MAX).max(f32::MIN_POSITIVE);
        sums.fill(0.0);
        for ((level, row), weight) in left.iter_mut().zip(gap.chunks(columns)).zip(&sensitivity.row_weights) {
            *level = (*level / unit).round();
            add_row(&mut sums, *level * weight, row);
        }
        let mean_square = dot(&sums, &sums) / columns as f32;
        for ((code, level), sum) in codes.iter_mut().zip(&mut right).zip(&sums) {
            *code = u8::from(sum * sum > mean_square) + 2 * u8::from(*sum < 0.0);
            *level = COLUMN_LEVELS[usize::from(*code)];
        }
    }
    let weighted = sensitivity.times_covariance(&right);
    let left_squares: f32 =
        left.iter().zip(&sensitivity.row_weights).map(|(level, weight)| level * level * weight).sum();
    let factor = dot(&sums, &weighted) / (left_squares * dot(&right, &weighted)).max(f32::MIN_POSITIVE);
    let pack = |codes: &[u8], bits| codes.iter().rev().fold(0, |byte: u8, code| byte << bits | code);
    let row_codes = Vec::from_iter(left.iter().map(|level| (level + ROW_LEVEL_MAX) as u8));
    let mut bytes = factor.to_le_bytes().to_vec();
    bytes.extend(row_codes.chunks(2).map(|pair| pack(pair, 4u32)));
    bytes.extend(codes.chunks(4).map(|four| pack(four, 2)));
    bytes
}

fn add_product(matrix: &mut [f32], columns: usize, product: &[u8], sign: f32) {
    let factor = sign * f32::from_le_bytes([product[0], product[1], product[2], product[3]]);
    let (left, right) = product[4..].split_at((matrix.len() / columns).div_ceil(2));
    let level = |at: usize| COLUMN_LEVELS[usize::from(right[at / 4] >> (at % 4 * 2) & 3)];
    let right = Vec::from_iter((0..columns).map(level));
    with_simd(
        #[inline(always)]
        || {
            for (at, row) in matrix.chunks_mut(columns).enumerate() {
                let level = f32::from(left[at / 2] >> (at % 2 * 4) & 15) - ROW_LEVEL_MAX;
                add_row(row, factor * level, &right);
            }
        },
    );
}

/// Never fused, since processors without that instruction must round alike.
#[inline(always)]
fn add_row(sum: &mut [f32], factor: f32, row: &[f32]) {
    for (sum, value) in sum.iter_mut().zip(row) {
        *sum += factor * value;
    }
}
