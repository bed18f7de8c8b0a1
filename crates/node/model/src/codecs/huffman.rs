//! A vector of small integers, few of them zero, in a Huffman code.
//!
//! It is a DEFLATE stream without matches, so each block of some 30,000 numbers has a code of its own. A symbol
//! takes a whole number of bits, which wastes much where numbers have only one or two. So small numbers go in pairs.

use miniz_oxide::deflate::core::{
    CompressionStrategy, CompressorOxide, TDEFLFlush, compress_to_output, create_comp_flags_from_zip_params,
};
use miniz_oxide::inflate::decompress_to_vec_with_limit;
use serde::{Deserialize, Serialize};

/// Half a byte holds a number plus this, or else zero, which says that the number follows all the pairs.
const NIBBLE_OFFSET: u8 = 8;
/// Fewer numbers don't pay for the larger table of codes.
const PAIRED_FROM: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HuffmanCoded(#[serde(with = "serde_bytes")] Vec<u8>);

impl HuffmanCoded {
    pub fn encode(numbers: &[u8]) -> Self {
        let flags = create_comp_flags_from_zip_params(6, 0, CompressionStrategy::HuffmanOnly as i32);
        let (mut bytes, pairs) = (Vec::new(), pack_pairs(numbers));
        let symbols = pairs.as_deref().unwrap_or(numbers);
        compress_to_output(&mut CompressorOxide::new(flags), symbols, TDEFLFlush::Finish, |block| {
            bytes.extend_from_slice(block);
            true
        });
        Self(bytes)
    }

    /// `None` unless the bytes are a vector of exactly `len` numbers.
    pub fn decode(&self, len: usize) -> Option<Vec<u8>> {
        let symbols = decompress_to_vec_with_limit(&self.0, len + 1).ok()?;
        if symbols.len() == len { Some(symbols) } else { unpack_pairs(&symbols, len) }
    }

    pub fn wire_bytes(&self) -> usize {
        self.0.len() + 3
    }
}

/// `None` if too many of the numbers are large.
fn pack_pairs(numbers: &[u8]) -> Option<Vec<u8>> {
    let nibble = |&number: &u8| Some(number.wrapping_add(NIBBLE_OFFSET)).filter(|&sum| sum < 16).unwrap_or(0);
    let large = Vec::from_iter(numbers.iter().copied().filter(|number| nibble(number) == 0));
    let pairs = numbers.chunks(2).map(|pair| nibble(&pair[0]) | pair.get(1).map_or(0, nibble) << 4);
    (numbers.len() >= PAIRED_FROM && large.len() < numbers.len() / 32).then(|| pairs.chain(large).collect())
}

fn unpack_pairs(symbols: &[u8], len: usize) -> Option<Vec<u8>> {
    let (pairs, large) = symbols.split_at_checked(len.div_ceil(2))?;
    let (mut numbers, mut large) =
        (Vec::from_iter(pairs.iter().flat_map(|pair| [pair & 15, pair >> 4])), large.iter());
    let is_padded = numbers.drain(len..).all(|nibble| nibble == 0);
    for number in &mut numbers {
        *number = if *number == 0 { *large.next()? } else { number.wrapping_sub(NIBBLE_OFFSET) };
    }
    (is_padded && len >= PAIRED_FROM && large.next().is_none()).then_some(numbers)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_distr::StandardNormal;

    use super::*;

    #[test]
    fn normal_numbers_come_back_and_take_little_more_than_their_entropy() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (spread, entropy) in [(0.4, 0.96), (1.0, 2.10), (3.0, 3.64), (4.0, 4.05), (16.0, 6.05)] {
            let draw = |_| (rng.sample::<f32, _>(StandardNormal) * spread).round() as i8 as u8;
            let numbers: Vec<u8> = (0..100_000).map(draw).collect();
            let coded = HuffmanCoded::encode(&numbers);
            assert!(8.0 * coded.wire_bytes() as f64 / 1e5 < entropy + 0.15);
            assert_eq!([99_999, 100_001].map(|len| coded.decode(len)), [None, None]);
            assert_eq!(coded.decode(100_000), Some(numbers));
        }
    }
}
