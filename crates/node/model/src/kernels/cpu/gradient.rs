//! A matrix's gradient, which is formed only as its rows are read.
//!
//! That is nearly a third of a step's arithmetic, and the step needn't wait for it: a push reads the rows while the next
//! round is on the wire. Nor is a gradient of the vocabulary's size ever whole in memory.

use std::ops::Range;
use std::sync::Mutex;

use super::{Rows, for_each_embedding};
use crate::kernels::device::{Lookup, WeightGradient};
use crate::kernels::matrix::add_scaled;
use crate::kernels::product::Precision;

/// So many rows are formed at once. Each product packs all of the input, which then takes a few percent of its time.
const BLOCK_ROWS: usize = 2048;

pub struct Gradient(Box<dyn Fn(Range<usize>) -> Vec<f32> + Send + Sync>);

impl WeightGradient for Gradient {
    fn rows(&self, rows: Range<usize>) -> Vec<f32> {
        (self.0)(rows)
    }
}

impl Gradient {
    pub(super) fn of_vector(values: Vec<f32>) -> Self {
        Self(Box::new(move |rows| values[rows].to_vec()))
    }

    /// `d_yᵀ · x`, which is cheapest to read in order.
    pub(super) fn of_linear(precision: Precision, x: Rows, d_y: Rows) -> Self {
        let last_block = Mutex::new((0..0, Vec::new()));
        Self(Box::new(move |rows| {
            let (block, values) = &mut *last_block.lock().expect("no reader has panicked");
            if rows.start < block.start || rows.end > block.end {
                *block = rows.start..rows.end.max(d_y.columns.min(rows.start + BLOCK_ROWS));
                *values =
                    precision.product(d_y.view().subcols(block.start, block.len()).transpose(), x.view());
            }
            values[(rows.start - block.start) * x.columns..][..rows.len() * x.columns].to_vec()
        }))
    }

    pub(super) fn of_embedding(lookups: Vec<Lookup>, d_h: Rows) -> Self {
        Self(Box::new(move |rows| {
            let wanted = rows.start * d_h.columns..rows.end * d_h.columns;
            let mut d_table = vec![0.0; wanted.len()];
            for_each_embedding(&lookups, d_h.columns, |in_h, in_table| {
                if wanted.contains(&in_table.start) {
                    let place = &mut d_table[in_table.start - wanted.start..in_table.end - wanted.start];
                    add_scaled(place, 1.0, &d_h.values[in_h]);
                }
            });
            d_table
        }))
    }
}

#[test]
fn rows_are_right_across_blocks_and_in_any_order() {
    let (tokens, inputs, outputs) = (64, 96, 2 * BLOCK_ROWS + 70);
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
