//! Quantized rows of numbers, as they are sent and saved.
//!
//! At 8 bits this is absmax quantization in groups of up to 64 numbers, so that an outlier costs few others their
//! precision. A group is a bfloat16 scale and then a signed byte, the code, for each number. `eden.rs` has the
//! formats with fewer bits.

use half::bf16;
use hivemesh_ids::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::codecs::eden;
use crate::kernels::matrix::{add_scaled, root_mean_square, scale};
use crate::kernels::simd::with_simd;
use crate::stand_in::hollow::{Missing, stored_len};

/// Anything larger is refused as it is dequantized. Activations and a token's gradients are near 1, and a shard's
/// gradient sums at most a few hundred thousand tokens.
pub const MAGNITUDE_MAX: f32 = 1e6;

/// The numbers that share a scale, whose two bytes add 3%.
pub(crate) const GROUP_SIZE: usize = 64;

/// Precision of each number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bits {
    One,
    Two,
    Three,
    Four,
    Eight,
    /// Exact: 32 bits.
    Full,
}

impl Bits {
    fn row_bytes(self, width: usize) -> usize {
        match self {
            Self::One => eden::row_bytes(width, 1),
            Self::Two => eden::row_bytes(width, 2),
            Self::Three => eden::row_bytes(width, 3),
            Self::Four => eden::row_bytes(width, 4),
            Self::Eight => 2 * width.div_ceil(GROUP_SIZE) + width,
            Self::Full => 4 * width,
        }
    }
}

/// Rows of equal width. One that was deserialized is unchecked until it is dequantized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quantized {
    bits: Bits,
    width: u32,
    /// Chooses the rows' rotations, under 8 bits.
    seed: u16,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    missing: Missing,
}

/// Why numbers were refused. Sending the same ones again won't help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DequantizeError {
    #[error("the numbers are not whole rows of width {width}")]
    Misshapen { width: usize },
    #[error("a number is infinite or NaN")]
    NotFinite,
    #[error("a number is larger than {MAGNITUDE_MAX}")]
    Enormous,
}

impl Quantized {
    /// Bad values and a ragged last row are encoded as they are, and refused by `dequantize`.
    pub fn new(values: &[f32], width: usize, bits: Bits) -> Self {
        let width = width.max(1);
        let mut bytes = Vec::with_capacity(Self::bytes_for(values.len() / width, width, bits));
        // Seeding the rotations from the numbers' low bits is random enough, and keeps this a pure function.
        let stir = |seed: u16, value: &f32| seed.rotate_left(3) ^ value.to_bits() as u16;
        let seed = if bits < Bits::Eight { values.iter().take(16).fold(0, stir) } else { 0 };
        with_simd(
            #[inline(always)]
            || match bits {
                Bits::One => eden::quantize::<1>(values, width, seed, &mut bytes),
                Bits::Two => eden::quantize::<2>(values, width, seed, &mut bytes),
                Bits::Three => eden::quantize::<3>(values, width, seed, &mut bytes),
                Bits::Four => eden::quantize::<4>(values, width, seed, &mut bytes),
                Bits::Eight => {
                    for group in values.chunks(width).flat_map(|row| row.chunks(GROUP_SIZE)) {
                        let scale = bf16::from_f32(max_abs(group) / 127.0);
                        bytes.extend(scale.to_le_bytes());
                        bytes.extend(&codes(group, scale)[..group.len()]);
                    }
                }
                Bits::Full => bytes.extend(values.iter().flat_map(|value| value.to_le_bytes())),
            },
        );
        let whole_rows = values.len().is_multiple_of(width);
        Self { bits, width: if whole_rows { width as u32 } else { 0 }, seed, bytes, missing: Missing(0) }
    }

    pub(crate) fn with_missing(self, missing: Missing) -> Self {
        Self { missing, ..self }
    }

    /// One row at 8 bits. Numbers that came from such a row are kept exactly, whatever its scales were.
    pub(crate) fn requantize(values: &[f32]) -> Self {
        let mut quantized = Self::new(values, values.len(), Bits::Eight);
        for (group, bytes) in values.chunks(GROUP_SIZE).zip(quantized.bytes.chunks_mut(2 + GROUP_SIZE)) {
            if let Some(scale) = exact_scale(group) {
                bytes[..2].copy_from_slice(&scale.to_le_bytes());
                bytes[2..].copy_from_slice(&codes(group, scale)[..group.len()]);
            }
        }
        quantized
    }

    /// The numbers, if they are whole rows of `width`, finite and of a sane size.
    pub fn dequantize(&self, width: usize) -> Result<Vec<f32>, DequantizeError> {
        if width != self.width as usize
            || width == 0
            || Self::bytes_for(self.rows(width), width, self.bits) != self.bytes.len()
        {
            return Err(DequantizeError::Misshapen { width });
        }
        let values = self.values();
        match with_simd(
            #[inline(always)]
            || max_abs(&values),
        ) {
            size if !size.is_finite() => Err(DequantizeError::NotFinite),
            size if size > MAGNITUDE_MAX => Err(DequantizeError::Enormous),
            _ => Ok(values),
        }
    }

    /// As `dequantize`, for what must be exactly one row: a part's weights, or a shard's gradient.
    pub fn dequantize_row(&self, width: usize) -> Result<Vec<f32>, DequantizeError> {
        let width = stored_len(width);
        match self.rows(width) {
            1 => self.dequantize(width),
            _ => Err(DequantizeError::Misshapen { width }),
        }
    }

    /// Whether `dequantize_row` would succeed. At 8 bits it reads only the scales.
    pub(crate) fn check_row(&self, width: usize) -> Result<(), DequantizeError> {
        let is_small =
            |group: &[u8]| bf16::from_le_bytes([group[0], group[1]]).to_f32().abs() <= MAGNITUDE_MAX / 128.0;
        match self.eight_bit_row_len() == Ok(stored_len(width))
            && self.bytes.chunks(2 + GROUP_SIZE).all(is_small)
        {
            true => Ok(()),
            false => self.dequantize_row(width).map(drop),
        }
    }

    /// Whether these can be the weights of a part with `len` of them: one row at 8 bits.
    pub fn check_weights(&self, len: usize) -> Result<(), DequantizeError> {
        self.eight_bit_row_len().and(self.check_row(len))
    }

    /// How far these numbers are from `other`'s, as a share of their size. Both must have been checked.
    pub fn distance_from(&self, other: &Self) -> f32 {
        let mut values = self.values();
        let size = root_mean_square(&values);
        add_scaled(&mut values, -1.0, &other.values());
        root_mean_square(&values) / size.max(f32::MIN_POSITIVE)
    }

    /// Of weights that have passed [`Self::check_weights`], without forming their floats.
    pub(crate) fn root_mean_square(&self) -> f32 {
        let (whole, last) = self.bytes.as_chunks::<{ 2 + GROUP_SIZE }>();
        let squares = with_simd(
            #[inline(always)]
            || {
                let mut squares = if last.is_empty() { 0.0 } else { squares_of_group(last) };
                for group in whole {
                    squares += squares_of_group(group);
                }
                squares
            },
        );
        (squares / f64::from(self.width)).sqrt() as f32
    }

    /// A few groups of these weights, which `draw` chooses. It costs the same for any number. They must have passed
    /// [`Self::check_weights`].
    pub fn sample(&self, draw: usize) -> Vec<f32> {
        const GROUPS: usize = 32;
        // An even stride would meet only some of a matrix's columns.
        let stride = self.bytes.len().div_ceil(2 + GROUP_SIZE).div_ceil(GROUPS).saturating_sub(1) | 1;
        let mut values = Vec::new();
        for group in self.bytes.chunks(2 + GROUP_SIZE).skip(draw % stride).step_by(stride) {
            let scale = bf16::from_le_bytes([group[0], group[1]]).to_f32();
            values.extend(group[2..].iter().map(|&code| f32::from(code as i8) * scale));
        }
        values
    }

    /// The root mean squares of these weights, and of their difference from a `sample` of others with the same `draw`.
    pub fn sample_beside(&self, sample: &[f32], draw: usize) -> (f32, f32) {
        let mut values = self.sample(draw);
        let size = root_mean_square(&values);
        add_scaled(&mut values, -1.0, sample);
        (size, root_mean_square(&values))
    }

    /// How many numbers it has, if it is one row at 8 bits, as a part's weights are.
    pub(crate) fn eight_bit_row_len(&self) -> Result<usize, DequantizeError> {
        let width = self.width as usize;
        let fits =
            self.bits == Bits::Eight && width > 0 && self.bytes.len() == Self::bytes_for(1, width, self.bits);
        fits.then_some(width).ok_or(DequantizeError::Misshapen { width })
    }

    /// How many whole rows of `width` its bytes would hold.
    pub fn rows(&self, width: usize) -> usize {
        self.bytes.len().checked_div(Self::bytes_for(1, width, self.bits)).unwrap_or(0)
    }

    pub fn width(&self) -> usize {
        self.width as usize
    }

    pub fn bits(&self) -> Bits {
        self.bits
    }

    /// Its size, less a few bytes of framing.
    pub fn wire_bytes(&self) -> usize {
        self.bytes.len() + self.missing.0
    }

    /// What `wire_bytes` would be for this shape.
    pub fn bytes_for(rows: usize, width: usize, bits: Bits) -> usize {
        rows.saturating_mul(bits.row_bytes(width))
    }

    /// The hash by which a version names a part's weights.
    pub fn fingerprint(&self) -> Fingerprint {
        let hash = blake3::hash(&self.bytes);
        Fingerprint(std::array::from_fn(|byte| hash.as_bytes()[byte]))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// Dequantizes without checks, so use it only on what this process made or has checked.
    pub(crate) fn values(&self) -> Vec<f32> {
        let width = (self.width as usize).max(1);
        let mut values = vec![0.0; self.rows(width) * width];
        self.dequantize_into(&mut values);
        values
    }

    /// The same, into a slice of the right length.
    pub(crate) fn dequantize_into(&self, values: &mut [f32]) {
        let (bytes, width) = (self.bytes.as_slice(), (self.width as usize).max(1));
        with_simd(
            #[inline(always)]
            || match self.bits {
                Bits::One => eden::dequantize::<1>(bytes, width, self.seed, values),
                Bits::Two => eden::dequantize::<2>(bytes, width, self.seed, values),
                Bits::Three => eden::dequantize::<3>(bytes, width, self.seed, values),
                Bits::Four => eden::dequantize::<4>(bytes, width, self.seed, values),
                Bits::Eight => {
                    let rows = values.chunks_mut(width).zip(bytes.chunks(self.bits.row_bytes(width)));
                    for (row, bytes) in rows {
                        // Groups of a known length need no loop of their own.
                        let ((groups, last), (whole, last_bytes)) =
                            (row.as_chunks_mut::<GROUP_SIZE>(), bytes.as_chunks::<{ 2 + GROUP_SIZE }>());
                        for (group, &bytes) in groups.iter_mut().zip(whole) {
                            dequantize_group(&bytes, group);
                        }
                        if !last.is_empty() {
                            dequantize_group(last_bytes, last);
                        }
                    }
                }
                Bits::Full => {
                    values
                        .iter_mut()
                        .zip(bytes.as_chunks().0)
                        .for_each(|(value, bytes)| *value = f32::from_le_bytes(*bytes));
                }
            },
        );
    }
}

#[inline(always)]
pub(crate) fn dequantize_group(bytes: &[u8], group: &mut [f32]) {
    let scale = f32::from_bits(u32::from_le_bytes([0, 0, bytes[0], bytes[1]]));
    for (value, &code) in group.iter_mut().zip(&bytes[2..]) {
        *value = f32::from(code as i8) * scale;
    }
}

#[inline(always)]
fn squares_of_group(bytes: &[u8]) -> f64 {
    let square = |&code: &u8| i32::from(code as i8).wrapping_mul(i32::from(code as i8));
    let codes = bytes[2..].iter().map(square).fold(0, i32::wrapping_add);
    f64::from(codes) * f64::from(f32::from_le_bytes([0, 0, bytes[0], bytes[1]])).powi(2)
}

/// `factor` times these numbers.
#[inline(always)]
pub(crate) fn quantize_group(group: &[f32; GROUP_SIZE], factor: f32) -> [u8; 2 + GROUP_SIZE] {
    let (mut bytes, mut values) = ([0; 2 + GROUP_SIZE], *group);
    scale(&mut values, factor);
    let scale = bf16::from_f32(max_abs(&values) / 127.0);
    bytes[..2].copy_from_slice(&scale.to_le_bytes());
    bytes[2..].copy_from_slice(&codes(&values, scale));
    bytes
}

/// Each number's nearest code at this scale. It is the same on every processor.
#[inline(always)]
pub(crate) fn codes(group: &[f32], scale: bf16) -> [u8; GROUP_SIZE] {
    // Adding 1.5 * 2^23 leaves the nearest integer in a float's low bits. Unlike `round`, it vectorises.
    const ROUNDER: f32 = 12_582_912.0;
    let mut codes = [0; GROUP_SIZE];
    if scale.to_f32().is_normal() {
        let inverse_scale = scale.to_f32().recip();
        for (code, value) in codes.iter_mut().zip(group) {
            *code = ((value * inverse_scale).clamp(-127.0, 127.0) + ROUNDER).to_bits() as u8;
        }
    }
    codes
}

/// A scale at which every number is exactly a code.
fn exact_scale(group: &[f32]) -> Option<bf16> {
    let largest = max_abs(group);
    (1..=i8::MAX).rev().map(f32::from).find_map(|code| {
        let scale = bf16::from_f32(largest / code);
        let divides = |value: &f32| (value / scale.to_f32()).round() * scale.to_f32() == *value;
        (code * scale.to_f32() == largest && group.iter().all(divides)).then_some(scale)
    })
}

/// The largest magnitude, or NaN if there is one: as integers, NaN's bits sort above infinity's.
#[inline(always)]
pub(crate) fn max_abs(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |most, value| most.max(value.abs().to_bits() as i32)) as u32)
}
