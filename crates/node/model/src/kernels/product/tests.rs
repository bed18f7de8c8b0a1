use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Neighbouring groups differ in size, so that a scale from the wrong one shows.
fn noise(len: usize, seed: u64) -> Vec<f32> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    (0..len).map(|at| rng.random_range(-1.0..1.0) * (1 + at / GROUP_SIZE % 7) as f32).collect()
}

fn shaped(values: &[f32], rows: usize, is_transposed: bool) -> MatRef<'_, f32> {
    if is_transposed { view(values, rows).transpose() } else { view(values, values.len() / rows) }
}

/// Checks `1 + 2 · left · right`, and the same without the 1, on every instruction set and on none. `floats` is `right`.
fn check(left: MatRef<f32>, right: Operand, floats: MatRef<f32>) {
    let (rows, columns) = (left.nrows(), floats.ncols());
    let entry = |row, column| {
        (0..left.ncols()).map(|at| 2.0 * f64::from(left[(row, at)] * floats[(at, column)])).sum()
    };
    let expected: Vec<f64> = (0..rows * columns).map(|at| entry(at / columns, at % columns)).collect();
    let size = (expected.iter().map(|value| value * value).sum::<f64>() / expected.len() as f64).sqrt();
    let cases = [(Accum::Add, 1.0), (Accum::Replace, 0.0)]
        .into_iter()
        .flat_map(|accum| [(accum, Precision::Half, 2e-3), (accum, Precision::Quarter, 0.12)]);
    for ((accum, before), precision, worst) in cases {
        let mut first = None;
        for set in InstructionSet::available().map(Some).chain([None]) {
            let mut result = vec![1.0; expected.len()];
            let place = MatMut::from_row_major_slice_mut(&mut result, rows, columns);
            match (set, right) {
                (Some(set), _) => set.multiply(precision, (place, accum), [left.into(), right], 2.0),
                (None, Operand::Floats(right)) => in_floats(place, accum, left, right, 2.0),
                (None, Operand::Codes { rows, is_transposed }) => {
                    codes_in_floats(place, accum, left, (rows, is_transposed), 2.0)
                }
            }
            let mut squares = 0.0;
            for (&value, expected) in result.iter().zip(&expected) {
                let error = (f64::from(value) - before - expected).abs();
                assert!(
                    error < worst * size,
                    "{set:?}, {:?} by {columns}: {value} for {expected}",
                    left.shape()
                );
                squares += (error / size).powi(2) / result.len() as f64;
            }
            assert!(squares.sqrt() < 0.025, "{set:?}, {:?} by {columns}: {}", left.shape(), squares.sqrt());
            assert!(
                set.is_none() || *first.get_or_insert(result.clone()) == result,
                "{set:?} differs from the fastest"
            );
        }
    }
}

#[test]
fn floats_of_any_shape_and_order_give_the_plain_product_on_every_instruction_set() {
    for (rows, depth, columns) in [(1, 1, 1), (7, 33, 17), (47, 300, 70), (130, 17, 530), (3, 1300, 2100)] {
        let (left, right) = (noise(rows * depth, 1), noise(depth * columns, 2));
        for order in 0..4 {
            let right = shaped(&right, depth, order % 2 == 1);
            check(shaped(&left, rows, order >= 2), right.into(), right);
        }
    }
}

#[test]
fn stored_weights_give_the_product_of_their_values_on_every_instruction_set() {
    for (height, width) in [(67, 576), (301, 128), (35, 4160)] {
        let stored = Quantized::new(&noise(height * width, 3), height * width, Bits::Eight);
        let rows = Vec::from_iter(stored.bytes().as_chunks().0.chunks(width / GROUP_SIZE));
        let (weights, values) = (Operand::Codes { rows: &rows, is_transposed: false }, stored.values());
        for count in [1, 15, 40, 131] {
            check(view(&noise(count * height, 4), height), weights, view(&values, width));
            check(
                view(&noise(count * width, 5), width),
                weights.transpose(),
                view(&values, width).transpose(),
            );
        }
    }
}

#[test]
fn sums_do_not_overflow_when_vectors_are_parallel_or_have_one_number() {
    let one_hot = Vec::from_iter((0..512 * 512).map(|at| if at % 513 == 0 { -1e6 } else { 0.0 }));
    for values in [vec![-1e6; 512 * 512], one_hot] {
        let mut stored = Quantized::new(&values, values.len(), Bits::Eight);
        // No encoder here writes a code of -128, but another member's may.
        for group in stored.bytes_mut().chunks_mut(size_of::<Group>()) {
            group[2..].iter_mut().for_each(|code| *code &= 0x80);
        }
        let (rows, values) = (Vec::from_iter(stored.bytes().as_chunks().0.chunks(8)), stored.values());
        let (left, right) = (view(&values[..1024], 512), view(&values, 512));
        for operand in [right.into(), Operand::Codes { rows: &rows, is_transposed: false }] {
            check(left, operand, right);
            check(left, operand.transpose(), right);
        }
    }
}

#[test]
fn a_number_that_is_not_finite_spoils_its_own_row_and_no_other() {
    for (bad, is_transposed) in [(f32::NAN, false), (f32::NAN, true), (f32::INFINITY, false)] {
        let (mut left, right) = (noise(256 * 256, 6), noise(256 * 256, 7));
        left[3 * 257] = bad;
        for precision in [Precision::Half, Precision::Quarter] {
            let result = precision.product(shaped(&left, 256, is_transposed), view(&right, 256));
            assert!(result.iter().enumerate().all(|(at, value)| value.is_finite() == (at / 256 != 3)));
        }
    }
}

#[test]
fn a_gram_matrix_is_the_product_with_the_transpose() {
    let values = noise(200 * 300, 8);
    for matrix in [shaped(&values, 200, false), shaped(&values, 200, true)] {
        let (gram, product) =
            (Precision::Half.gram(matrix), Precision::Full.product(matrix, matrix.transpose()));
        assert!(
            gram.len() == product.len()
                && gram.iter().zip(&product).all(|(a, b)| (a - b).abs() < 1e-3 * product[0])
        );
    }
}

/// As in the gradient of the logits, whose rows add up to zero.
#[test]
fn small_numbers_beside_a_large_one_still_count_at_eight_bits() {
    let row = |size: f32| (0..256).map(move |at| if at == 7 { -size } else { size / 255.0 * 0.8 });
    let left = Vec::from_iter((0..256).flat_map(|index| row(1.0 + index as f32 / 1e3)));
    let sums = Precision::Quarter.product(view(&left, 256), view(&[1.0; 256 * 256], 256));
    let (found, expected) = (sums.iter().sum::<f32>() / 256.0, left.iter().sum::<f32>());
    assert!((found / expected - 1.0).abs() < 0.1, "{found} for {expected}");
}
