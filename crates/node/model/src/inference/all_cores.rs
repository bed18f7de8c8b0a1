//! The processor for one sequence, whose time goes into reading weights (journal/generating.md).

use rayon::prelude::*;

use crate::files::FloatType;
use crate::kernels::device::{Attention, Device, Lookup, Mixer, Normed, StoredMatrix};
use crate::kernels::matrix::{matmul, view};
use crate::{Bits, Cpu};

/// Weights that are widened at once, for each row of the input. For one row they stay in the nearest cache.
const TILE_WEIGHTS: usize = 1 << 12;
const TILE_WEIGHTS_MAX: usize = 1 << 18;
/// A thread is given at least this many multiplications, which take longer than waking it.
const THREAD_WORK_MIN: usize = 1 << 16;

/// Shares each of the trunk's products among all cores, and copies no matrix. The rest is the [`Cpu`]'s.
pub(crate) struct AllCores;

type Tensor = <Cpu as Device>::Tensor;

macro_rules! as_on_one_core {
    ($($name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        fn $name(&self, $($argument: $type),*) $(-> $result)? {
            Cpu::default().$name($($argument),*)
        }
    )*};
}

impl Device for AllCores {
    type Tensor = Tensor;
    type Kept = <Cpu as Device>::Kept;
    type MambaState = <Cpu as Device>::MambaState;
    type Gradient = <Cpu as Device>::Gradient;

    fn embed(&self, table: StoredMatrix, lookups: &[Lookup]) -> Tensor {
        let (width, shard_len) = (table.shape[1], table.shards[0].width());
        let mut h = vec![0.0; lookups[0].tokens.len() * width];
        for Lookup { channels, tokens } in lookups {
            for (row, token) in h.chunks_mut(width).zip(tokens) {
                let Some(start) = token.map(|token| token as usize * width) else { continue };
                let shard = table.shards[start / shard_len].values();
                row[channels.clone()].copy_from_slice(&shard[start % shard_len..][channels.clone()]);
            }
        }
        Cpu::default().upload(&h, width)
    }

    fn linear(&self, weights: StoredMatrix, x: &Tensor) -> Tensor {
        if weights.shards.iter().any(|shard| shard.bits() != Bits::Full) {
            return Cpu::default().linear(weights, x);
        }
        let ([outputs, inputs], x) = (weights.shape, Cpu::default().download(x.clone()));
        let rows = x.len() / inputs;
        let shards = weights
            .shards
            .par_iter()
            .with_min_len(THREAD_WORK_MIN.div_ceil(rows * weights.shards[0].width()));
        let products: Vec<_> =
            shards.map(|shard| product(&x, inputs, shard.bytes(), FloatType::F32)).collect();
        Cpu::default().upload(&side_by_side(&products, rows), outputs)
    }

    as_on_one_core! {
        upload(values: &[f32], columns: usize) -> Tensor;
        download(tensor: Tensor) -> Vec<f32>;
        add(sum: &mut Tensor, more: &Tensor);
        append(rows: &mut Tensor, more: &Tensor);
        embed_backward(vocab: usize, lookups: &[Lookup], d_h: &Tensor) -> Self::Gradient;
        input_gradient(weights: StoredMatrix, d_y: &Tensor) -> Tensor;
        weight_gradient(x: &Tensor, d_y: &Tensor) -> Self::Gradient;
        add_bias(rows: &mut Tensor, bias: StoredMatrix);
        bias_gradient(d_rows: &Tensor) -> Self::Gradient;
        norm(x: &Tensor) -> Normed<Tensor>;
        norm_backward(normed: &Normed<Tensor>, d_rows: Tensor) -> Tensor;
        attention(shape: Attention, inputs: &[Tensor; 3]) -> (Tensor, Self::Kept);
        attention_backward(shape: Attention, inputs: &[Tensor; 3], y: &Tensor, kept: Self::Kept, d_y: &Tensor) -> [Tensor; 3];
        mamba(mixer: Mixer, x: &Tensor, state: Option<&mut Self::MambaState>) -> (Tensor, Self::Kept);
        mamba_backward(mixer: Mixer, x: &Tensor, kept: Self::Kept, d_y: &Tensor) -> (Tensor, Self::Gradient);
        cross_entropy(logits: Tensor, targets: &[u32]) -> (f32, Tensor);
    }
}

/// `x · weightsᵀ`, for weights as a file holds them. Both have rows of `inputs` numbers.
pub(crate) fn product(x: &[f32], inputs: usize, weights: &[u8], float_type: FloatType) -> Vec<f32> {
    let (rows, mut tile) = (x.len() / inputs, Vec::new());
    let tile_len = (rows * TILE_WEIGHTS).min(TILE_WEIGHTS_MAX).next_multiple_of(inputs);
    let products = weights.chunks(float_type.bytes(tile_len)).map(|bytes| {
        tile.clear();
        float_type.decode_into(bytes, &mut tile);
        matmul(view(x, inputs), view(&tile, inputs).transpose())
    });
    side_by_side(&Vec::from_iter(products), rows)
}

/// Joins matrices that each have so many `rows`.
fn side_by_side(matrices: &[Vec<f32>], rows: usize) -> Vec<f32> {
    let mut joined = Vec::with_capacity(matrices.iter().map(Vec::len).sum());
    for row in 0..rows {
        for matrix in matrices {
            let columns = matrix.len() / rows;
            joined.extend_from_slice(&matrix[row * columns..][..columns]);
        }
    }
    joined
}
