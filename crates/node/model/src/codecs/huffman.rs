//! A vector of small integers, few of them zero, in a Huffman code.
//!
//! It is a DEFLATE stream without matches, so each block of some 30,000 numbers has a code of its own.

use miniz_oxide::deflate::core::{
    CompressionStrategy, CompressorOxide, TDEFLFlush, compress_to_output, create_comp_flags_from_zip_params,
};
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HuffmanCoded(#[serde(with = "serde_bytes")] Vec<u8>);

impl HuffmanCoded {
    pub fn encode(numbers: &[u8]) -> Self {
        let flags = create_comp_flags_from_zip_params(6, 0, CompressionStrategy::HuffmanOnly as i32);
        let mut bytes = Vec::new();
        compress_to_output(&mut CompressorOxide::new(flags), numbers, TDEFLFlush::Finish, |block| {
            bytes.extend_from_slice(block);
            true
        });
        Self(bytes)
    }

    /// `None` unless the bytes are a vector of exactly `len` numbers.
    pub fn decode(&self, len: usize) -> Option<Vec<u8>> {
        decompress_to_vec_with_limit(&self.0, len + 1).ok().filter(|numbers| numbers.len() == len)
    }

    pub fn wire_bytes(&self) -> usize {
        self.0.len() + 3
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_distr::StandardNormal;

    use super::*;

    #[test]
    fn normal_numbers_come_back_and_take_little_more_than_their_entropy() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (spread, entropy) in [(1.0, 2.10), (4.0, 4.05), (16.0, 6.05)] {
            let draw = |_| (rng.sample::<f32, _>(StandardNormal) * spread).round() as i8 as u8;
            let numbers: Vec<u8> = (0..100_000).map(draw).collect();
            let coded = HuffmanCoded::encode(&numbers);
            assert!(8.0 * coded.wire_bytes() as f64 / 1e5 < entropy + 0.15);
            assert_eq!([99_999, 100_001].map(|len| coded.decode(len)), [None, None]);
            assert_eq!(coded.decode(100_000), Some(numbers));
        }
    }
}
