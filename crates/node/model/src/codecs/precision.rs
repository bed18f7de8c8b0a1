//! The quantization of a trainer's calls to experts: their inputs, their outputs and the gradients of both.

use crate::{Bits, ModelSpec};

/// The default bits, in the order of [`RowPrecision`]'s fields.
const NARROW_ROW_BITS: [u8; 4] = [4, 4, 3, 2];
const WIDE_ROW_BITS: [u8; 4] = [3, 3, 2, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowPrecision {
    pub input: Bits,
    pub output: Bits,
    pub output_gradient: Bits,
    pub input_gradient: Bits,
}

impl RowPrecision {
    /// From the bits of each, in that order. A reply can't have more than what it answers.
    pub fn new(bits: [u8; 4]) -> Option<Self> {
        let named = |count| match count {
            1 => Some(Bits::One),
            2 => Some(Bits::Two),
            3 => Some(Bits::Three),
            4 => Some(Bits::Four),
            8 => Some(Bits::Eight),
            32 => Some(Bits::Full),
            _ => None,
        };
        let [Some(input), Some(output), Some(output_gradient), Some(input_gradient)] = bits.map(named) else {
            return None;
        };
        (output <= input && input_gradient <= output_gradient).then_some(Self {
            input,
            output,
            output_gradient,
            input_gradient,
        })
    }
}

impl ModelSpec {
    /// `row_bits`, or else a default for the width. Wide rows fill a link long before a processor, so fewer bits buy
    /// more tokens. Narrow rows gain little from that, since a message's fixed cost is larger than theirs.
    /// `journal/what-to-compress.md` has the runs.
    pub fn precision(&self) -> RowPrecision {
        let usual = match self.expert_width {
            ..64 => [8, 8, 8, 8],
            64..256 => NARROW_ROW_BITS,
            _ => WIDE_ROW_BITS,
        };
        RowPrecision::new(self.row_bits.unwrap_or(usual)).expect("the spec has been validated")
    }
}
