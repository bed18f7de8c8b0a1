//! Compresses a shard's gradient to two low-rank factors, with error feedback, as in PowerSGD (Vogels et al., 2019).

use hivemesh_ids::Version;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::codecs::quantized::{MAGNITUDE_MAX, max_abs};
use crate::kernels::matrix::{add_matmul, add_scaled, dot, flush_denormal, matmul, scale, view};
use crate::stand_in::charge_shard;
use crate::{Bits, DequantizeError, Kernel, Quantized};

/// The share of the residual that is added to the next gradient. It is under 1, since old gradients mislead.
const RESIDUAL_DECAY: f32 = 0.97;
/// A residual is cleared once any of it is this many versions older than the next gradient. That is half of the
/// staleness that an owner allows, and the rest is for the push's own delay.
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
    /// How many versions before its ticket's the oldest of it was computed. The owner counts that as staleness.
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

    /// Compresses a matrix with so many `columns` to about `bytes`. It is only quantized if that is small enough, or
    /// if a low rank would save little.
    fn compress(bytes: usize, gradient: &[f32], columns: usize, tokens: u32) -> Self {
        let (len, rows) = (gradient.len(), gradient.len() / columns);
        let each_rank =
            Quantized::bytes_for(1, rows, LEFT_BITS) + Quantized::bytes_for(1, columns, RIGHT_BITS);
        let rank = (bytes / each_rank).clamp(1, RANK_MAX);
        let (width, bits) = match columns {
            32.. => (columns, Bits::Four),
            // The head's bias differs a thousandfold from token to token, and a rotation would drown the rare ones.
            _ if len > bytes && len.is_multiple_of(VECTOR_ROW) => (VECTOR_ROW, Bits::Four),
            _ => (len, Bits::Eight),
        };
        if Quantized::bytes_for(len / width, width, bits) <= bytes || 2 * rank > rows.min(columns) {
            return Self::whole(Quantized::new(gradient, width, bits), tokens);
        }

        // One round of subspace iteration from a random start, which the gradient's own bits seed.
        let matrix = view(gradient, columns);
        let mut rng = ChaCha8Rng::seed_from_u64(dot(gradient, gradient).to_bits().into());
        let mut left: Vec<f32> = (0..rank * columns).map(|_| rng.random_range(-1.0..1.0)).collect();
        for factor in [matrix.transpose(), matrix, matrix.transpose()] {
            left = matmul(view(&left, factor.nrows()), factor);
            let size = max_abs(&left).max(f32::MIN_POSITIVE);
            scale(&mut left, size.recip());
        }
        let basis = view(&left, rows).transpose().qr().compute_thin_Q();
        let left: Vec<f32> = basis.col_iter().flat_map(|column| column.iter().copied()).collect();
        let right = matmul(view(&left, rows), matrix);
        let (left, right) =
            (Quantized::new(&left, rows, LEFT_BITS), Quantized::new(&right, columns, RIGHT_BITS));
        Self { tokens, residual_age: 0, numbers: Encoding::LowRank { left, right } }
    }

    /// The whole gradient, if it is `len` numbers that are finite and of a sane size.
    pub fn decompress(&self, len: usize) -> Result<Vec<f32>, DequantizeError> {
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
                if max_abs(&gradient) <= MAGNITUDE_MAX {
                    Ok(gradient)
                } else {
                    Err(DequantizeError::Enormous)
                }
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

/// Error feedback for one shard: what compression has dropped from a trainer's gradients so far.
#[derive(Clone, Debug)]
pub struct ErrorFeedback {
    columns: usize,
    /// In bfloat16, since there is one for every weight of the trunk.
    residual: Vec<u16>,
    /// The version that the oldest gradient in the residual was computed from.
    oldest: Version,
    age_max: u8,
}

impl ErrorFeedback {
    /// For a shard whose matrix has so many `columns`.
    pub fn new(columns: usize) -> Self {
        Self { columns, residual: Vec::new(), oldest: Version::default(), age_max: RESIDUAL_AGE_MAX }
    }

    /// Says how many more versions late the last push could have been. A slow trainer then keeps its residual for
    /// less long, so that its pushes aren't refused for it.
    pub fn note_versions_to_spare(&mut self, versions: u8) {
        self.age_max = (versions - versions / 4).min(RESIDUAL_AGE_MAX);
    }

    /// Compresses the sum of the residual and a gradient over `tokens` to about `bytes`. A sum that no owner would
    /// accept gives `None` and clears the residual, since it would spoil every later push too.
    /// `version` is that of the weights which the gradient was computed from.
    pub fn compress(
        &mut self,
        mut gradient: Vec<f32>,
        version: Version,
        tokens: u32,
        bytes: usize,
    ) -> Option<ShardGradient> {
        charge_shard(Kernel::ShardCompress, 1.0, gradient.len());
        let is_recent =
            version.same_epoch(self.oldest) && version.step.abs_diff(self.oldest.step) <= self.age_max.into();
        if !is_recent {
            self.residual.clear();
        }
        // Steps overlap, so this gradient may be the older.
        self.oldest = if self.residual.is_empty() { version } else { self.oldest.min(version) };
        self.residual.resize(gradient.len(), 0);
        let widen = |residual: u16| f32::from_bits(u32::from(residual) << 16);
        let residual = &mut self.residual;
        gradient
            .iter_mut()
            .zip(&*residual)
            .for_each(|(value, &residual)| *value += RESIDUAL_DECAY * widen(residual));
        if max_abs(&gradient).partial_cmp(&MAGNITUDE_MAX).is_none_or(|order| order.is_gt()) {
            residual.clear();
            return None;
        }
        let push = ShardGradient::compress(bytes, &gradient, self.columns, tokens);
        push.subtract_from(&mut gradient);
        // Cutting off the low bits is quick, and rounds toward zero, so that what decays reaches it.
        residual
            .iter_mut()
            .zip(gradient)
            .for_each(|(residual, value)| *residual = (flush_denormal(value).to_bits() >> 16) as u16);
        Some(ShardGradient { residual_age: (version.step - self.oldest.step) as u8, ..push })
    }
}
