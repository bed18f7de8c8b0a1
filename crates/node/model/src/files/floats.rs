//! How a file holds numbers.

use std::borrow::Cow;
use std::ops::Range;

use half::{bf16, f16};
use safetensors::Dtype;

use crate::Quantized;
use crate::codecs::quantized::GROUP_SIZE;

/// The numbers that share a scale in [`FloatType::Q8`].
pub const Q8_BLOCK: usize = 32;
const _: () = assert!(GROUP_SIZE.is_multiple_of(Q8_BLOCK), "a save's group must be whole blocks");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloatType {
    /// Within a quarter of a quantization step of the 8-bit weights that a swarm saves.
    Bf16,
    F16,
    /// Exactly those weights.
    F32,
    /// GGUF's `Q8_0`, whose blocks are a 16-bit scale and a byte for each number. It holds a save's own codes and scales.
    Q8,
}

impl FloatType {
    pub(super) fn of(dtype: Dtype) -> Option<Self> {
        [Self::Bf16, Self::F16, Self::F32].into_iter().find(|float_type| float_type.dtype() == dtype)
    }

    pub(super) fn dtype(self) -> Dtype {
        match self {
            Self::Bf16 => Dtype::BF16,
            Self::F16 => Dtype::F16,
            Self::F32 => Dtype::F32,
            Self::Q8 => unreachable!("only GGUF has blocks"),
        }
    }

    pub(crate) fn bytes(self, numbers: usize) -> usize {
        match self {
            Self::Q8 => numbers / Q8_BLOCK * (2 + Q8_BLOCK),
            _ => numbers * self.dtype().bitsize() / 8,
        }
    }

    pub(super) fn encode(self, values: &[f32]) -> Vec<u8> {
        match self {
            Self::Bf16 => values.iter().flat_map(|&value| bf16::from_f32(value).to_le_bytes()).collect(),
            Self::F16 => values.iter().flat_map(|&value| f16::from_f32(value).to_le_bytes()).collect(),
            Self::F32 => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
            Self::Q8 => q8_blocks(&Quantized::requantize(values), 0..values.len()),
        }
    }

    pub(crate) fn decode_into(self, bytes: &[u8], values: &mut Vec<f32>) {
        match self {
            Self::Bf16 => {
                let widen = |&[low, high]: &[u8; 2]| f32::from_le_bytes([0, 0, low, high]);
                values.extend(bytes.as_chunks().0.iter().map(widen));
            }
            Self::F16 => {
                values.extend(bytes.as_chunks().0.iter().map(|&pair| f16::from_le_bytes(pair).to_f32()))
            }
            Self::F32 => values.extend(bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes)),
            Self::Q8 => unreachable!("GGUF is only written"),
        }
    }
}

/// A `span` of a part's weights, which must be whole blocks.
///
/// A scale of at least 2⁻¹⁷ is exact in 16 bits. A smaller one is rounded, which moves no weight by more than 2⁻¹⁸.
pub fn q8_blocks(weights: &Quantized, span: Range<usize>) -> Vec<u8> {
    let weights = match weights.eight_bit_row_len() {
        Ok(_) => Cow::Borrowed(weights),
        Err(_) => Cow::Owned(Quantized::requantize(&weights.values())),
    };
    let mut bytes = Vec::with_capacity(FloatType::Q8.bytes(span.len()));
    for start in span.step_by(Q8_BLOCK) {
        let group = &weights.bytes()[start / GROUP_SIZE * (2 + GROUP_SIZE)..];
        bytes.extend(f16::from_f32(bf16::from_le_bytes([group[0], group[1]]).to_f32()).to_le_bytes());
        bytes.extend(&group[2 + start % GROUP_SIZE..][..Q8_BLOCK]);
    }
    bytes
}

#[test]
fn blocks_hold_a_save_exactly_unless_its_weights_are_minute() {
    for (size, error_max) in [(900_000.0, 0.0), (1.0, 0.0), (0.001, 0.0), (0.0001, 2f32.powi(-18))] {
        let saved = Quantized::requantize(&Vec::from_iter((0..224).map(|at| size * (at as f32).sin())));
        let blocks = q8_blocks(&saved, 32..224);
        let values = blocks.chunks(34).flat_map(|block| {
            let scale = f16::from_le_bytes([block[0], block[1]]).to_f32();
            block[2..].iter().map(move |&code| scale * f32::from(code as i8))
        });
        let errors =
            Vec::from_iter(values.zip(&saved.values()[32..]).map(|(one, other)| (one - other).abs()));
        assert!(errors.len() == 192 && errors.iter().all(|&error| error <= error_max), "{size}: {errors:?}");
    }
}
