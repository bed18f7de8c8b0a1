//! Rows of numbers as they travel and as they are saved.
//!
//! At 4 and 8 bits, each row is cut into groups of up to 64 numbers. A group is a bfloat16 step,
//! then each number as a signed count of steps, so one token's outlier costs no other its precision.

use half::bf16;
use hivemesh_ids::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::limits::MAGNITUDE_MAX;
use crate::matrix::{add_scaled, root_mean_square};

/// Numbers that share a step. Its two bytes add 3% at 8 bits, and 6% at 4.
pub(crate) const GROUP: usize = 64;

/// Precision of each number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bits {
    Four,
    Eight,
    /// Exact: 32 bits.
    Full,
}

impl Bits {
    fn group_bytes(self, numbers: usize) -> usize {
        match self {
            Self::Four => 2 + numbers.div_ceil(2),
            Self::Eight => 2 + numbers,
            Self::Full => 4 * numbers,
        }
    }
}

/// Rows of equal width. One that was deserialized is unchecked until it is unpacked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    bits: Bits,
    width: u32,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// Why numbers were refused. Sending the same ones again won't help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnpackError {
    #[error("the numbers are not whole rows of width {width}")]
    Misshapen { width: usize },
    #[error("a number is infinite or NaN")]
    NotFinite,
    #[error("a number is larger than {MAGNITUDE_MAX}")]
    Enormous,
}

impl Packed {
    /// Bad values, and a ragged last row, are packed as they are, and refused by `unpack`.
    pub fn pack(values: &[f32], width: usize, bits: Bits) -> Self {
        let width = width.max(1);
        let mut bytes = Vec::with_capacity(Self::bytes_for(values.len() / width, width, bits));
        for group in values.chunks(width).flat_map(|row| row.chunks(GROUP)) {
            match bits {
                Bits::Full => bytes.extend(group.iter().flat_map(|value| value.to_le_bytes())),
                Bits::Eight => {
                    let counts = quantize(group, 127.0, &mut bytes);
                    bytes.extend(&counts[..group.len()]);
                }
                Bits::Four => {
                    let counts = quantize(group, 7.0, &mut bytes);
                    let pairs = counts.as_chunks().0.iter().take(group.len().div_ceil(2));
                    bytes.extend(pairs.map(|[low, high]| low & 0xf | high << 4));
                }
            }
        }
        let whole_rows = values.len().is_multiple_of(width);
        Self { bits, width: if whole_rows { width as u32 } else { 0 }, bytes }
    }

    /// The numbers, if they are whole rows of `width`, finite and of a sane size.
    pub fn unpack(&self, width: usize) -> Result<Vec<f32>, UnpackError> {
        if width != self.width as usize
            || width == 0
            || Self::bytes_for(self.rows(width), width, self.bits) != self.bytes.len()
        {
            return Err(UnpackError::Misshapen { width });
        }
        let values = self.values();
        match largest(&values) {
            size if !size.is_finite() => Err(UnpackError::NotFinite),
            size if size > MAGNITUDE_MAX => Err(UnpackError::Enormous),
            _ => Ok(values),
        }
    }

    /// As `unpack`, for what must be exactly one row: a part's weights, or a shard's gradient.
    pub fn unpack_row(&self, width: usize) -> Result<Vec<f32>, UnpackError> {
        match self.rows(width) {
            1 => self.unpack(width),
            _ => Err(UnpackError::Misshapen { width }),
        }
    }

    /// Whether `unpack_row` would succeed. At 8 bits it reads only the steps.
    pub(crate) fn check_row(&self, width: usize) -> Result<(), UnpackError> {
        let is_small =
            |group: &[u8]| bf16::from_le_bytes([group[0], group[1]]).to_f32().abs() <= MAGNITUDE_MAX / 128.0;
        match self.eight_bit_row_len() == Ok(width) && self.bytes.chunks(2 + GROUP).all(is_small) {
            true => Ok(()),
            false => self.unpack_row(width).map(drop),
        }
    }

    /// Whether it is what a version of a part with `len` weights may name.
    pub fn check_weights(&self, len: usize) -> Result<(), UnpackError> {
        self.eight_bit_row_len().and(self.check_row(len))
    }

    /// How far these numbers are from `other`'s, as a share of their size. Both must have been checked.
    pub fn distance_from(&self, other: &Self) -> f32 {
        let mut values = self.values();
        let size = root_mean_square(&values);
        add_scaled(&mut values, -1.0, &other.values());
        root_mean_square(&values) / size.max(f32::MIN_POSITIVE)
    }

    /// How many numbers it has, if it is one row at 8 bits, as a part's weights are.
    pub(crate) fn eight_bit_row_len(&self) -> Result<usize, UnpackError> {
        let width = self.width as usize;
        let fits =
            self.bits == Bits::Eight && width > 0 && self.bytes.len() == Self::bytes_for(1, width, self.bits);
        fits.then_some(width).ok_or(UnpackError::Misshapen { width })
    }

    /// How many whole rows of `width` its bytes would hold.
    pub fn rows(&self, width: usize) -> usize {
        self.bytes.len().checked_div(Self::bytes_for(1, width, self.bits)).unwrap_or(0)
    }

    pub fn bits(&self) -> Bits {
        self.bits
    }

    /// Its size, less a few bytes of framing.
    pub fn wire_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// What `wire_bytes` would be for this shape.
    pub fn bytes_for(rows: usize, width: usize, bits: Bits) -> usize {
        let last_group = match width % GROUP {
            0 => 0,
            numbers => bits.group_bytes(numbers),
        };
        rows.saturating_mul(width / GROUP * bits.group_bytes(GROUP) + last_group)
    }

    /// The hash by which a version names a part's weights.
    pub fn fingerprint(&self) -> Fingerprint {
        let hash = blake3::hash(&self.bytes);
        Fingerprint(std::array::from_fn(|byte| hash.as_bytes()[byte]))
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// The numbers, unchecked: for what this process packed itself.
    pub(crate) fn values(&self) -> Vec<f32> {
        let width = (self.width as usize).max(1);
        let mut values = vec![0.0; self.rows(width) * width];
        self.unpack_into(&mut values);
        values
    }

    /// The same, into a slice of the right length.
    pub(crate) fn unpack_into(&self, values: &mut [f32]) {
        let mut rest = self.bytes.as_slice();
        for group in values.chunks_mut((self.width as usize).max(1)).flat_map(|row| row.chunks_mut(GROUP)) {
            let bytes;
            (bytes, rest) = rest.split_at(self.bits.group_bytes(group.len()));
            restore(self.bits, bytes, group);
        }
    }
}

/// Writes the group's step, and returns each number as a count of at most `count_max` steps.
fn quantize(group: &[f32], count_max: f32, bytes: &mut Vec<u8>) -> [u8; GROUP] {
    let step = bf16::from_f32(largest(group) / count_max);
    bytes.extend(step.to_le_bytes());
    counts(group, step, count_max)
}

/// Each number as the nearest count of steps, up to `count_max`. It is the same on every processor.
pub(crate) fn counts(group: &[f32], step: bf16, count_max: f32) -> [u8; GROUP] {
    // Adding 1.5 * 2^23 leaves the nearest integer in a float's low bits. Unlike `round`, it vectorises.
    const ROUNDER: f32 = 12_582_912.0;
    let mut counts = [0; GROUP];
    if step.to_f32().is_normal() {
        let per_step = step.to_f32().recip();
        for (count, value) in counts.iter_mut().zip(group) {
            *count = ((value * per_step).clamp(-count_max, count_max) + ROUNDER).to_bits() as u8;
        }
    }
    counts
}

fn restore(bits: Bits, bytes: &[u8], group: &mut [f32]) {
    let (step, counts) = (bf16::from_le_bytes([bytes[0], bytes[1]]).to_f32(), &bytes[2..]);
    match bits {
        Bits::Full => {
            group
                .iter_mut()
                .zip(bytes.as_chunks().0)
                .for_each(|(value, bytes)| *value = f32::from_le_bytes(*bytes));
        }
        Bits::Eight => {
            group.iter_mut().zip(counts).for_each(|(value, &count)| *value = f32::from(count as i8) * step);
        }
        Bits::Four => {
            let mut pairs = [[0.0; 2]; GROUP / 2];
            for (pair, &byte) in pairs.iter_mut().zip(counts) {
                *pair = [f32::from((byte << 4) as i8 >> 4) * step, f32::from(byte as i8 >> 4) * step];
            }
            group.copy_from_slice(&pairs.as_flattened()[..group.len()]);
        }
    }
}

/// The largest magnitude, or NaN if there is one: as integers, NaN's bits sort above infinity's.
pub(crate) fn largest(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |most, value| most.max(value.abs().to_bits() as i32)) as u32)
}
