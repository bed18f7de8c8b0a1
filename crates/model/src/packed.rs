//! Rows of numbers as they travel and as they are saved.
//!
//! At 4 and 8 bits, each row is cut into groups of up to 64 numbers. A group is a bfloat16 step,
//! then each number as a signed count of steps, so one token's outlier costs no other its precision.
//! At 2 bits a group has two sizes in place of a step.

use half::bf16;
use hivemesh_ids::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::limits::MAGNITUDE_MAX;
use crate::matrix::{add_scaled, root_mean_square};

/// Numbers that share a step. Its two bytes add 3% at 8 bits, and 6% at 4.
const GROUP: usize = 64;

/// Precision of each number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bits {
    Four,
    Eight,
    /// Exact: 32 bits.
    Full,
    /// Wrong by a third of the numbers' size, so only for what a later message makes good.
    Two,
}

impl Bits {
    fn group_bytes(self, numbers: usize) -> usize {
        match self {
            Self::Two => 4 + numbers.div_ceil(4),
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
                Bits::Two => {
                    let codes = signs_and_classes(group, &mut bytes);
                    let fours = codes.as_chunks().0.iter().take(group.len().div_ceil(4));
                    bytes.extend(fours.map(|[a, b, c, d]| a | b << 2 | c << 4 | d << 6));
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

    /// What to add to `earlier` to come close to these numbers, at 2 bits. It is empty if they are the same.
    /// Both are this process's own.
    pub fn change_from(&self, earlier: &Self) -> Self {
        if self == earlier {
            return Self::pack(&[], 1, Bits::Two);
        }
        let mut change = self.values();
        add_scaled(&mut change, -1.0, &earlier.values());
        Self::pack(&change, self.width as usize, Bits::Two)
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

    /// The numbers, unchecked: for what this process packed itself.
    pub(crate) fn values(&self) -> Vec<f32> {
        let width = (self.width as usize).max(1);
        let mut values = vec![0.0; self.rows(width) * width];
        let mut rest = self.bytes.as_slice();
        for group in values.chunks_mut(width).flat_map(|row| row.chunks_mut(GROUP)) {
            let bytes;
            (bytes, rest) = rest.split_at(self.bits.group_bytes(group.len()));
            restore(self.bits, bytes, group);
        }
        values
    }
}

/// Writes the group's step, and returns each number as a count of at most `count_max` steps.
fn quantize(group: &[f32], count_max: f32, bytes: &mut Vec<u8>) -> [u8; GROUP] {
    // Adding 1.5 * 2^23 leaves the nearest integer in a float's low bits. Unlike `round`, it vectorises.
    const ROUNDER: f32 = 12_582_912.0;
    let step = bf16::from_f32(largest(group) / count_max);
    bytes.extend(step.to_le_bytes());
    let mut counts = [0; GROUP];
    if step.to_f32().is_normal() {
        let per_step = step.to_f32().recip();
        for (count, value) in counts.iter_mut().zip(group) {
            *count = ((value * per_step).clamp(-count_max, count_max) + ROUNDER).to_bits() as u8;
        }
    }
    counts
}

/// Writes the mean size of the group's small numbers and of its large ones, and returns each number as
/// its sign and its class. With a single step, one outlier would be too small and the rest too large.
fn signs_and_classes(group: &[f32], bytes: &mut Vec<u8>) -> [u8; GROUP] {
    let large_above = root_mean_square(group);
    let (mut codes, mut sums, mut counts) = ([0; GROUP], [0.0; 2], [0u8; 2]);
    for (code, value) in codes.iter_mut().zip(group) {
        let is_large = value.abs() > large_above;
        *code = u8::from(*value < 0.0) << 1 | u8::from(is_large);
        sums[usize::from(is_large)] += value.abs();
        counts[usize::from(is_large)] += 1;
    }
    for (sum, count) in sums.into_iter().zip(counts) {
        bytes.extend(bf16::from_f32(sum / f32::from(count.max(1))).to_le_bytes());
    }
    codes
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
        Bits::Two => {
            let large = bf16::from_le_bytes([counts[0], counts[1]]).to_f32();
            let (levels, mut fours) = ([step, large, -step, -large], [[0.0; 4]; GROUP / 4]);
            for (four, &byte) in fours.iter_mut().zip(&counts[2..]) {
                *four = [0, 2, 4, 6].map(|shift| levels[usize::from(byte >> shift & 3)]);
            }
            group.copy_from_slice(&fours.as_flattened()[..group.len()]);
        }
    }
}

/// The largest magnitude, or NaN if there is one: as integers, NaN's bits sort above infinity's.
pub(crate) fn largest(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |most, value| most.max(value.abs().to_bits() as i32)) as u32)
}
