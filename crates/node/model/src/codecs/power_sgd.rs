//! Compresses a shard's gradient to two low-rank factors, with error feedback, as in PowerSGD (Vogels et al., 2019).

use hivemesh_ids::Version;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::codecs::quantized::{MAGNITUDE_MAX, max_abs};
use crate::kernels::matrix::{add_matmul, add_scaled, flush_denormal, matmul, scale, sum_of_squares, view};
use crate::kernels::simd::with_simd;
use crate::stand_in::{charge_shard, hollow};
use crate::{Bits, DequantizeError, Kernel, LazyGradient, Quantized};

/// The share of the residual that is added to the next gradient. It is under 1, since old gradients mislead.
const RESIDUAL_DECAY: f32 = 0.97;
/// Until a trainer says otherwise, a residual is cleared once any of it is this many versions older than the next
/// gradient. That is half of the staleness that an owner allows, and the rest is for the push's own delay.
const RESIDUAL_AGE_MAX: u8 = 16;

/// Exact enough that a row with no gradient, such as an unused token's embedding, gets none.
const LEFT_BITS: Bits = Bits::Eight;
const RIGHT_BITS: Bits = Bits::Three;

/// Bounds the work that one push can ask of an owner.
const RANK_MAX: usize = 64;

/// A shard of one column is sent in rows of this width, if it can be.
const VECTOR_ROW: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardGradient {
    /// How many tokens the gradient sums over.
    pub tokens: u32,
    /// How many versions before its own the oldest of it was computed. The owner counts that as staleness.
    pub residual_age: u8,
    numbers: Encoding,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Encoding {
    /// In rows of any width.
    Whole(Quantized),
    /// The gradient is `leftᵀ · right`, which are `[rank, rows]` and `[rank, columns]`.
    LowRank { left: Quantized, right: Quantized },
}

impl ShardGradient {
    pub fn whole(gradient: Quantized, tokens: u32) -> Self {
        Self { tokens, residual_age: 0, numbers: Encoding::Whole(gradient) }
    }

    /// From `[rank, rows]` and `[rank, columns]`.
    pub fn low_rank([left, right]: [&[f32]; 2], rank: usize, tokens: u32) -> Self {
        let left = Quantized::new(left, left.len() / rank, LEFT_BITS);
        let right = Quantized::new(right, right.len() / rank, RIGHT_BITS);
        Self { tokens, residual_age: 0, numbers: Encoding::LowRank { left, right } }
    }

    pub fn with_residual_age(self, residual_age: u8) -> Self {
        Self { residual_age, ..self }
    }

    /// Those of [`Self::low_rank`], as its owner will read them.
    pub fn factors(&self) -> Option<[Vec<f32>; 2]> {
        match &self.numbers {
            Encoding::Whole(_) => None,
            Encoding::LowRank { left, right } => Some([left.values(), right.values()]),
        }
    }

    /// The rank at which a matrix takes about `bytes`. `None` if it is only to be quantized, since that is small enough, or
    /// since a low rank would save little.
    pub fn rank_for(bytes: usize, rows: usize, columns: usize) -> Option<usize> {
        let each_rank =
            Quantized::bytes_for(1, rows, LEFT_BITS) + Quantized::bytes_for(1, columns, RIGHT_BITS);
        let (rank, (width, bits)) =
            ((bytes / each_rank).clamp(1, RANK_MAX), Self::whole_format(bytes, rows, columns));
        (Quantized::bytes_for(rows * columns / width, width, bits) > bytes && 2 * rank <= rows.min(columns))
            .then_some(rank)
    }

    fn whole_format(bytes: usize, rows: usize, columns: usize) -> (usize, Bits) {
        let len = rows * columns;
        match columns {
            32.. => (columns, Bits::Four),
            // The head's bias differs a thousandfold from token to token, and a rotation would drown the rare ones.
            _ if len > bytes && len.is_multiple_of(VECTOR_ROW) => (VECTOR_ROW, Bits::Four),
            _ => (len, Bits::Eight),
        }
    }

    /// Where subspace iteration begins.
    pub fn random_start(seed: u32, len: usize) -> Vec<f32> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed.into());
        (0..len).map(|_| rng.random_range(-1.0..1.0)).collect()
    }

    /// An orthonormal basis for these vectors, each of which has `len` numbers of any size.
    pub fn orthonormalize(vectors: &[f32], len: usize) -> Vec<f32> {
        let basis = view(&at_most_one(vectors.to_vec()), len).transpose().qr().compute_thin_Q();
        basis.col_iter().flat_map(|column| column.iter().copied()).collect()
    }

    /// Compresses a matrix with so many `columns` to about `bytes`.
    fn compress(bytes: usize, gradient: &[f32], columns: usize, tokens: u32) -> Self {
        let (matrix, rows) = (view(gradient, columns), gradient.len() / columns);
        let Some(rank) = Self::rank_for(bytes, rows, columns) else {
            let (width, bits) = Self::whole_format(bytes, rows, columns);
            return Self::whole(Quantized::new(gradient, width, bits), tokens);
        };

        // One round of subspace iteration from a random start, which the gradient's own bits seed.
        let mut thin = Self::random_start(sum_of_squares(gradient).to_bits(), rank * columns);
        for factor in [matrix.transpose(), matrix] {
            thin = at_most_one(matmul(view(&thin, factor.nrows()), factor));
        }
        let left = Self::orthonormalize(&matmul(view(&thin, columns), matrix.transpose()), rows);
        Self::low_rank([&left, &matmul(view(&left, rows), matrix)], rank, tokens)
    }

    /// The whole gradient, if it is `len` numbers that are finite and of a sane size.
    pub fn decompress(&self, len: usize) -> Result<Vec<f32>, DequantizeError> {
        if let Some(gradient) = hollow::made_up_gradient(len) {
            return Ok(gradient);
        }
        let misshapen = DequantizeError::Misshapen { width: len };
        match &self.numbers {
            Encoding::Whole(rows) if rows.rows(rows.width()) * rows.width() == len => {
                rows.dequantize(rows.width())
            }
            Encoding::LowRank { left, right } if left.width().checked_mul(right.width()) == Some(len) => {
                let rank = left.rows(left.width());
                if rank > RANK_MAX || rank != right.rows(right.width()) {
                    return Err(misshapen);
                }
                let (left_values, right_values) =
                    (left.dequantize(left.width())?, right.dequantize(right.width())?);
                let gradient =
                    matmul(view(&left_values, left.width()).transpose(), view(&right_values, right.width()));
                let largest = with_simd(
                    #[inline(always)]
                    || max_abs(&gradient),
                );
                if largest <= MAGNITUDE_MAX { Ok(gradient) } else { Err(DequantizeError::Enormous) }
            }
            _ => Err(misshapen),
        }
    }

    pub fn wire_bytes(&self) -> usize {
        match &self.numbers {
            Encoding::Whole(rows) => rows.wire_bytes(),
            Encoding::LowRank { left, right } => left.wire_bytes() + right.wire_bytes(),
        }
    }

    /// Leaves the residual in `gradient`, which must be the one that this was compressed from.
    fn subtract_from(&self, gradient: &mut [f32]) {
        match &self.numbers {
            Encoding::Whole(rows) => add_scaled(gradient, -1.0, &rows.values()),
            Encoding::LowRank { left, right } => {
                add_matmul(
                    gradient,
                    -1.0,
                    view(&left.values(), left.width()).transpose(),
                    view(&right.values(), right.width()),
                );
            }
        }
    }
}

fn at_most_one(mut values: Vec<f32>) -> Vec<f32> {
    let size = max_abs(&values).max(f32::MIN_POSITIVE);
    scale(&mut values, size.recip());
    values
}

/// The version that the oldest gradient in a residual was computed from. The default is that of an empty one.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResidualAge(Option<Version>);

impl ResidualAge {
    /// Notes a gradient from the weights at `version`. Returns the share of the residual to add to it, which is 0 if that is
    /// older than `age_max`, and the push's `residual_age`.
    pub fn admit(&mut self, version: Version, age_max: u8) -> (f32, u8) {
        let is_recent = |oldest: &Version| {
            version.same_epoch(*oldest) && version.step.abs_diff(oldest.step) <= age_max.into()
        };
        // Steps overlap, so this gradient may be the older.
        let (decay, oldest) =
            self.0.filter(is_recent).map_or((0.0, version), |oldest| (RESIDUAL_DECAY, oldest.min(version)));
        self.0 = Some(oldest);
        (decay, (version.step - oldest.step) as u8)
    }
}

/// Error feedback for one shard: what compression has dropped from a trainer's gradients so far.
#[derive(Clone, Debug)]
pub struct ErrorFeedback {
    columns: usize,
    /// In bfloat16, since there is one for every weight of the trunk.
    residual: Vec<u16>,
    age: ResidualAge,
    age_max: u8,
}

impl ErrorFeedback {
    /// For a shard whose matrix has so many `columns`.
    pub fn new(columns: usize) -> Self {
        Self { columns, residual: Vec::new(), age: ResidualAge::default(), age_max: RESIDUAL_AGE_MAX }
    }

    /// From now on, the residual is cleared if any of it is more than so many `versions` older than a gradient.
    pub fn keep_for(&mut self, versions: u8) {
        self.age_max = versions;
    }

    /// Adds a gradient to the residual, so that a later push carries it. That takes far less than compressing it.
    pub fn hold(&mut self, gradient: &LazyGradient, len: usize, version: Version) {
        charge_shard(Kernel::ShardAccumulate, 1.0, len);
        if !hollow::is_on()
            && let Some((sum, _)) = self.with_residual(gradient.values(), version)
        {
            self.keep(sum);
        }
    }

    /// Compresses the sum of the residual and a gradient over `tokens` to about `bytes`. A sum that no owner would
    /// accept gives `None` and clears the residual, since it would spoil every later push too.
    /// `version` is that of the weights which the gradient was computed from.
    pub fn compress(
        &mut self,
        gradient: Vec<f32>,
        version: Version,
        tokens: u32,
        bytes: usize,
    ) -> Option<ShardGradient> {
        charge_shard(Kernel::ShardCompress, 1.0, gradient.len());
        let (mut sum, residual_age) = self.with_residual(gradient, version)?;
        let push = ShardGradient::compress(bytes, &sum, self.columns, tokens);
        push.subtract_from(&mut sum);
        self.keep(sum);
        Some(push.with_residual_age(residual_age))
    }

    /// Also returns how many versions before `version` the oldest of the sum was computed.
    fn with_residual(&mut self, mut gradient: Vec<f32>, version: Version) -> Option<(Vec<f32>, u8)> {
        let (decay, residual_age) = self.age.admit(version, self.age_max);
        self.residual.resize(gradient.len(), 0);
        let widen = |residual: u16| f32::from_bits(u32::from(residual) << 16);
        let largest = with_simd(
            #[inline(always)]
            || {
                for (value, &residual) in gradient.iter_mut().zip(&self.residual) {
                    *value += decay * widen(residual);
                }
                max_abs(&gradient)
            },
        );
        if largest.partial_cmp(&MAGNITUDE_MAX).is_none_or(|order| order.is_gt()) {
            self.age = ResidualAge::default();
            return None;
        }
        Some((gradient, residual_age))
    }

    /// Cutting off the low bits is quick, and rounds toward zero, so that what decays reaches it.
    fn keep(&mut self, left: Vec<f32>) {
        with_simd(
            #[inline(always)]
            || {
                for (residual, &value) in self.residual.iter_mut().zip(&left) {
                    *residual = (flush_denormal(value).to_bits() >> 16) as u16;
                }
            },
        );
    }
}
