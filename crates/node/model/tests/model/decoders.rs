//! Whatever bytes arrive, the result is an error or sane numbers.

use hivemesh_ids::PartId;
use hivemesh_model::MAGNITUDE_MAX;
use hivemesh_model::{
    Bits, Delta, DequantizeError, ErrorFeedback, Model, ModelSpec, Quantized, Routes, ShardGradient,
    TrainablePart, Trunk,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::small;

const ALL_BITS: &[Bits] = &[Bits::One, Bits::Two, Bits::Three, Bits::Four, Bits::Eight, Bits::Full];

/// Overwrites a few bytes, and sometimes cuts the end off.
#[derive(Debug)]
pub struct Damage(Vec<(Index, u8)>, Option<Index>);

impl Damage {
    pub fn any() -> impl Strategy<Value = Self> {
        let cut = proptest::option::weighted(0.2, any::<Index>());
        (vec(any::<(Index, u8)>(), 0..6), cut).prop_map(|(writes, cut)| Self(writes, cut))
    }

    pub fn done_to(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        self.0.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        bytes.truncate(self.1.map_or(usize::MAX, |cut| cut.index(bytes.len())));
        bytes
    }
}

fn sane(values: &[f32]) -> bool {
    values.iter().all(|value| value.abs() <= MAGNITUDE_MAX)
}

proptest! {
    #[test]
    fn quantization_keeps_each_number_within_half_a_scale(
        width in 1..200usize, rows in 0..4usize, bits in select(&[Bits::Eight, Bits::Full][..]), exponent in -20..5i32, seed: u64,
    ) {
        let values = crate::moved(&vec![0.0; rows * width], 10f32.powi(exponent), &crate::noise(&mut crate::rng(seed), rows * width));
        let quantized: Quantized = postcard::from_bytes(&postcard::to_stdvec(&Quantized::new(&values, width, bits))?)?;
        prop_assert_eq!((quantized.rows(width), quantized.wire_bytes()), (rows, Quantized::bytes_for(rows, width, bits)));
        let half_scale = if bits == Bits::Eight { 0.51 / 127.0 } else { 0.0 };
        let dequantized = quantized.dequantize(width)?;
        prop_assert_eq!(dequantized.len(), values.len());
        prop_assert!(values.iter().zip(dequantized).all(|(a, b)| (a - b).abs() <= half_scale * 10f32.powi(exponent)));
    }

    #[test]
    fn any_packed_bytes(bits in 0..7u8, width in 0..70usize, bytes in vec(any::<u8>(), 0..100)) {
        let message = [&[bits, width as u8, 7, bytes.len() as u8], bytes.as_slice()].concat();
        if let Ok(quantized) = postcard::from_bytes::<Quantized>(&message) {
            prop_assert!(quantized.dequantize(width).map_or(true, |values| sane(&values) && values.len() == quantized.rows(width) * width));
        }
    }

    #[test]
    fn a_damaged_shard(shard: Index, bits in select(ALL_BITS), damage in Damage::any()) {
        let spec = small();
        let part = PartId(spec.experts() + shard.index(spec.shards() as usize) as u32);
        let trainable = TrainablePart::initial(&spec, part);
        let message = damage.done_to(postcard::to_stdvec(&Quantized::new(&trainable.weights(), spec.shard_len(part), bits))?);
        if let Ok(quantized) = postcard::from_bytes::<Quantized>(&message) {
            let dequantized = quantized.dequantize_row(spec.shard_len(part)).map(drop);
            prop_assert_eq!(Trunk::initial(&spec).load_shard(part, quantized.into()), dequantized);
        }
    }

    #[test]
    fn a_damaged_gradient_or_delta(shard: Index, bytes in 0..300usize, damage in Damage::any()) {
        let spec = small();
        let part = PartId(spec.experts() + shard.index(spec.shards() as usize) as u32);
        let (mut trainable, len) = (TrainablePart::initial(&spec, part), spec.shard_len(part));
        let columns = spec.shard_columns()[(part.0 - spec.experts()) as usize];
        let (mut weights, gradient) = (trainable.quantized().clone(), ErrorFeedback::new(columns).compress(crate::noise(&mut crate::rng(1), len), Default::default(), 1, bytes).unwrap());
        if let Ok(gradient) = postcard::from_bytes::<ShardGradient>(&damage.done_to(postcard::to_stdvec(&gradient)?))
            && let Ok(values) = gradient.decompress(len)
        {
            prop_assert!(sane(&values) && values.len() == len);
            trainable.add_gradient(&values, gradient.tokens);
            trainable.step(crate::TIMING);
            prop_assert!(sane(&trainable.weights()));
        }
        let delta = Delta::between(&weights, trainable.quantized());
        if let Ok(delta) = postcard::from_bytes::<Delta>(&damage.done_to(postcard::to_stdvec(&delta)?)) {
            let _refused_or_taken = delta.apply(&mut weights);
            prop_assert_eq!(weights.check_weights(len).is_ok(), weights.dequantize_row(len).is_ok());
        }
    }

    #[test]
    fn a_damaged_delta_of_a_shard(shard: prop::sample::Index, bytes in 1..2000u32, damage in Damage::any()) {
        let spec = small();
        let part = PartId(spec.experts() + shard.index(spec.shards() as usize) as u32);
        let (mut owner, len) = (TrainablePart::initial(&spec, part), spec.shard_len(part));
        let mut weights = owner.quantized().clone();
        owner.limit_deltas(f64::from(bytes) / crate::TIMING.elapsed.as_secs_f64().max(1e-3));
        owner.add_gradient(&crate::noise(&mut crate::rng(1), len), 10_000);
        owner.step(hivemesh_model::StepTiming { rate_scale: 100.0, ..crate::TIMING });
        if let Ok(delta) = postcard::from_bytes::<hivemesh_model::ShardDelta>(&damage.done_to(postcard::to_stdvec(&owner.take_delta())?)) {
            let _refused_or_taken = delta.apply(&mut weights);
            prop_assert_eq!(weights.check_weights(len).is_ok(), weights.dequantize_row(len).is_ok());
        }
    }

    #[test]
    fn a_damaged_checkpoint(part in 0..small().parts() + 2, damage in Damage::any()) {
        let (spec, part) = (small(), PartId(part));
        let bytes = damage.done_to(TrainablePart::initial(&spec, PartId(part.0 % spec.parts())).checkpoint());
        let restored = TrainablePart::restore(&spec, part, &bytes);
        prop_assert_eq!(Model::initial(&spec).load(part, &bytes).is_ok(), restored.is_ok());
        if let Ok(trainable) = restored {
            prop_assert!(sane(&trainable.weights()) && trainable.bias().is_finite());
            prop_assert_eq!(trainable.weights().len(), spec.shard_len(part));
        }
    }

    #[test]
    fn any_spec(sizes in vec(prop_oneof![8 => 1..12usize, 1 => Just(0), 1 => any::<usize>()], 9), grid in vec(prop_oneof![5 => 0..12u16, 1 => any::<u16>()], 0..6)) {
        let [vocab, width, layers, heads, head_width, expert_width, expert_hidden, top_k, rounds] = sizes[..] else { unreachable!() };
        let spec = ModelSpec { vocab, width, layers, heads, head_width, expert_width, expert_hidden, top_k, rounds, grid, ..ModelSpec::tiny() };
        if spec.validate().is_ok() {
            let routes = Routes::full(&spec);
            prop_assert!((0..spec.experts()).map(PartId).all(|expert| routes.has(spec.layer_of(expert), expert)));
            prop_assert!(spec.shard_parts().all(|shard| spec.shard_len(shard) > 0));
        }
    }
}

#[test]
fn bad_numbers_survive_quantization_to_be_refused() {
    for &bits in ALL_BITS {
        let with = |bad| Quantized::new(&[1.0, 2.0, bad, 3.0], 2, bits).dequantize(2);
        assert_eq!(with(f32::NAN), Err(DequantizeError::NotFinite));
        assert_eq!(with(f32::NEG_INFINITY), Err(DequantizeError::NotFinite));
        assert_eq!(with(1e20), Err(DequantizeError::Enormous));
        assert_eq!(
            Quantized::new(&[1.0; 128], 128, bits).dequantize(64),
            Err(DequantizeError::Misshapen { width: 64 })
        );
        assert_eq!(
            Quantized::new(&[1.0; 3], 4, bits).dequantize(4),
            Err(DequantizeError::Misshapen { width: 4 })
        );
    }
}
