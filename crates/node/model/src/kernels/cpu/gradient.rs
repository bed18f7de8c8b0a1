//! A matrix's gradient, which is formed only as its rows are read.
//!
//! That is nearly a third of a step's arithmetic, and the step needn't wait for it: a push reads the rows while the next
//! round is on the wire. Nor is a gradient of the vocabulary's size ever whole in memory.

use std::ops::Range;
use std::sync::OnceLock;

use faer::{Accum, MatMut};

use super::{Rows, for_each_embedding};
use crate::kernels::device::{Lookup, WeightGradient};
use crate::kernels::matrix::add_scaled;
use crate::kernels::product::{Packed, Precision, Side};

pub struct Gradient(Box<dyn Fn(Range<usize>) -> Vec<f32> + Send + Sync>);

impl WeightGradient for Gradient {
    fn rows(&self, rows: Range<usize>) -> Vec<f32> {
        (self.0)(rows)
    }
}

impl Gradient {
    pub(super) fn new(rows: impl Fn(Range<usize>) -> Vec<f32> + Send + Sync + 'static) -> Self {
        Self(Box::new(rows))
    }

    pub(super) fn of_vector(values: Vec<f32>) -> Self {
        Self::new(move |rows| values[rows].to_vec())
    }

    /// `d_yᵀ · x`. A shard's rows stay in the cache for whoever reads them, and `x` is packed once for all shards.
    pub(super) fn of_linear(precision: Precision, x: Rows, d_y: Rows) -> Self {
        let packed = OnceLock::new();
        Self::new(move |rows| {
            let left = d_y.view().subcols(rows.start, rows.len()).transpose();
            let is_rounded = precision.rounds([d_y.columns, left.ncols(), x.columns]);
            let right = packed
                .get_or_init(|| is_rounded.then(|| Packed::new(x.view().into(), Side::Right, precision))?);
            let Some((right, left)) = right
                .as_ref()
                .and_then(|right| Some((right, Packed::new(left.into(), Side::Left, precision)?)))
            else {
                return Precision::Full.product(left, x.view());
            };
            let mut values = vec![0.0; rows.len() * x.columns];
            left.multiply(
                MatMut::from_row_major_slice_mut(&mut values, rows.len(), x.columns),
                Accum::Replace,
                right,
                [0, 0],
            );
            values
        })
    }

    pub(super) fn of_embedding(lookups: Vec<Lookup>, d_h: Rows) -> Self {
        Self::new(move |rows| {
            let wanted = rows.start * d_h.columns..rows.end * d_h.columns;
            let mut d_table = vec![0.0; wanted.len()];
            for_each_embedding(&lookups, d_h.columns, |in_h, in_table| {
                if wanted.contains(&in_table.start) {
                    let place = &mut d_table[in_table.start - wanted.start..in_table.end - wanted.start];
                    add_scaled(place, 1.0, &d_h.values[in_h]);
                }
            });
            d_table
        })
    }
}

#[test]
fn rows_are_right_in_any_order() {
    let (tokens, inputs, outputs) = (64, 96, 4166);
    let [x, d_y] = [inputs, outputs].map(|columns| {
        Rows::new((0..tokens * columns).map(|at| (at * at % 17) as f32 - 8.0).collect(), columns)
    });
    let entry = |at: usize| {
        (0..tokens).map(|token| d_y.row(token)[at / inputs] * x.row(token)[at % inputs]).sum::<f32>()
    };
    for precision in [Precision::Full, Precision::Half] {
        let gradient = Gradient::of_linear(precision, x.clone(), d_y.clone());
        for rows in [0..100, 100..200, 2001..2100, outputs - 5..outputs, 7..8, 0..outputs] {
            let found = gradient.rows(rows.clone());
            assert_eq!(found.len(), rows.len() * inputs);
            assert!((rows.start * inputs..).zip(found).all(|(at, found)| (found - entry(at)).abs() < 1.0));
        }
    }
}
