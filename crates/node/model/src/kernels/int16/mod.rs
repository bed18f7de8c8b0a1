//! Matrix products in 16-bit integers, of which x86 processors multiply twice as many in a cycle as floats.
//!
//! Each entry of a product is the dot product of two *vectors*: a row on the left and a column on the right. Their
//! length is the product's *depth*, which is cut into blocks. In each block, every vector is scaled to the same norm and
//! rounded. By Cauchy-Schwarz no sum can then overflow 32 bits, and the error is about a tenth of bfloat16's. Sums of
//! integers are exact, so all instruction sets give the same bits (journal/processor-arithmetic.md).
//!
//! As in BLIS, `pack.rs` copies blocks into the order in which `tile.rs` multiplies them.

mod pack;
mod tile;

use std::ops::Range;

use faer::{Accum, MatMut, MatRef};

pub(super) use self::tile::InstructionSet;
use super::product::{Group, Operand};
use super::threads;

/// The vectors in a *panel*, and in a *strip*, which is two panels one after the other.
const PANEL: usize = 16;
const STRIP: usize = 2 * PANEL;
/// Loops take so many lines of a panel at once.
const UNROLLED: usize = 8;

/// At this depth a panel and a strip fit in the first-level cache together.
const DEPTH: usize = 256;
/// A thread takes so many rows at once, and goes through so many columns at once. Both stay in its second-level cache.
const ROWS: usize = 128;
const COLUMNS: usize = 512;
/// The bytes of weights that are fetched ahead of a few rows, where there is a choice.
const FETCHED_AHEAD: usize = 1 << 18;

/// A cache line of a panel. The first has the bits of each vector's scale, and each other two numbers of each vector.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([[i32; 8]; 2]);

/// One side of a product, as it lies in memory.
struct Vectors<'a> {
    rows: Rows<'a>,
    /// Otherwise each row has one number of every vector.
    are_rows: bool,
}

enum Rows<'a> {
    Floats(Vec<&'a [f32]>),
    Codes(&'a [&'a [Group]]),
}

/// Where the product of a panel and a strip goes.
struct Target<'a, 'b> {
    rows: &'a mut [&'b mut [f32]],
    columns: Range<usize>,
    scale: f32,
    adds: bool,
}

/// Memory that is prefetched during a product, since it will be packed next.
struct Upcoming {
    address: *const i8,
    /// The bytes to fetch whenever one row has been multiplied by [`UNROLLED`] lines of a strip.
    pace: usize,
}

impl Upcoming {
    fn nothing() -> Self {
        Self { address: std::ptr::null(), pace: 0 }
    }
}

impl<'a> Vectors<'a> {
    fn rows_of(matrix: MatRef<'a, f32>) -> Self {
        let are_rows = matrix.col_stride() == 1;
        let in_memory = if are_rows { matrix } else { matrix.transpose() };
        let rows =
            in_memory.row_iter().map(|row| row.try_as_row_major().expect("one stride is 1").as_slice());
        Self { rows: Rows::Floats(rows.collect()), are_rows }
    }

    /// Stored columns are packed a whole group at a time, so that each group is read once.
    fn packed_at_once(&self) -> usize {
        if matches!(self.rows, Rows::Codes(_)) && !self.are_rows { 2 * STRIP } else { STRIP }
    }

    fn columns_of(operand: Operand<'a>) -> Self {
        match operand {
            Operand::Floats(matrix) => Self::rows_of(matrix.transpose()),
            Operand::Codes { rows, is_transposed } => {
                Self { rows: Rows::Codes(rows), are_rows: is_transposed }
            }
        }
    }
}

impl InstructionSet {
    /// `result` must be in row order.
    pub fn multiply(self, result: MatMut<f32>, accum: Accum, left: MatRef<f32>, right: Operand, scale: f32) {
        let rows = result.row_iter_mut().map(|row| row.try_as_row_major_mut().expect("it is in row order"));
        let mut rows = Vec::from_iter(rows.map(|row| row.as_slice_mut()));
        let product = Product {
            set: self,
            left: Vectors::rows_of(left),
            right: Vectors::columns_of(right),
            depth: left.ncols(),
            columns: right.columns(),
            scale,
            adds: accum == Accum::Add,
        };
        match product.right.rows {
            Rows::Codes(weights) if rows.len() <= ROWS => product.streaming(&mut rows, weights),
            _ => product.blocked(&mut rows),
        }
    }
}

struct Product<'a> {
    set: InstructionSet,
    left: Vectors<'a>,
    right: Vectors<'a>,
    depth: usize,
    columns: usize,
    scale: f32,
    adds: bool,
}

impl Product<'_> {
    /// Packs each block of the right side once, for all threads.
    fn blocked(&self, result: &mut [&mut [f32]]) {
        let mut right = Vec::new();
        for depth in pieces(0..self.depth, DEPTH) {
            let (panel_len, strip_len) = (panel_len(&depth), 2 * panel_len(&depth));
            right.resize(self.columns.div_ceil(STRIP) * strip_len, Line::default());
            let shares = pieces(0..self.columns, ROWS).zip(right.chunks_mut(ROWS / STRIP * strip_len));
            threads::for_each(shares, |(columns, strips)| {
                self.set.pack(&self.right, columns, &depth, strips)
            });

            threads::for_each(
                pieces(0..result.len(), ROWS).zip(result.chunks_mut(ROWS)),
                |(rows, result)| {
                    let left = self.packed_left(rows, &depth);
                    for (columns, strips) in
                        pieces(0..self.columns, COLUMNS).zip(right.chunks(COLUMNS / STRIP * strip_len))
                    {
                        for (rows, panel) in result.chunks_mut(PANEL).zip(left.chunks(panel_len)) {
                            for (columns, strip) in
                                pieces(columns.clone(), STRIP).zip(strips.chunks(strip_len))
                            {
                                let target = self.target(rows, columns, &depth);
                                self.set.multiply_panel(target, panel, strip, &mut Upcoming::nothing());
                            }
                        }
                    }
                },
            );
        }
    }

    /// A few rows take about as long as reading the weights from memory. So this reads those once, in order, in blocks of
    /// whole rows. It uses each strip as soon as it is packed, and meanwhile prefetches the next block.
    fn streaming(&self, result: &mut [&mut [f32]], weights: &[&[Group]]) {
        let (block_rows, block_depth) = match self.right.are_rows {
            true => (STRIP, DEPTH),
            false => {
                [(FETCHED_AHEAD / self.columns.next_power_of_two()).clamp(DEPTH / 4, DEPTH / 2); 2].into()
            }
        };
        let depths = || pieces(0..self.depth, block_depth);
        let left = Vec::from_iter(depths().map(|depth| self.packed_left(0..result.len(), &depth)));
        let at_once = self.right.packed_at_once();
        let mut strips =
            vec![Line::default(); at_once / PANEL * panel_len(&(0..block_depth.min(self.depth)))];
        let pace = (UNROLLED * size_of::<Group>()).div_ceil(result.len());
        let mut pack_and_multiply = |columns: Range<usize>, depth: Range<usize>, upcoming: &mut Upcoming| {
            let strips = &mut strips[..at_once / PANEL * panel_len(&depth)];
            self.set.pack(&self.right, columns.clone(), &depth, strips);
            let panels = left[depth.start / block_depth].chunks(panel_len(&depth));
            for (rows, panel) in result.chunks_mut(PANEL).zip(panels) {
                for (columns, strip) in pieces(columns.clone(), STRIP).zip(strips.chunks(2 * panel.len())) {
                    self.set.multiply_panel(self.target(rows, columns, &depth), panel, strip, upcoming);
                }
            }
        };
        for block in pieces(0..weights.len(), block_rows) {
            let next = weights.get(block.end).map(|row| Upcoming { address: row.as_ptr().cast(), pace });
            let next = &mut next.unwrap_or_else(Upcoming::nothing);
            match self.right.are_rows {
                true => depths().for_each(|depth| pack_and_multiply(block.clone(), depth, next)),
                false => pieces(0..self.columns, at_once)
                    .for_each(|columns| pack_and_multiply(columns, block.clone(), next)),
            }
        }
    }

    fn packed_left(&self, rows: Range<usize>, depth: &Range<usize>) -> Vec<Line> {
        let panels =
            if self.left.are_rows { rows.len().div_ceil(PANEL) } else { 2 * rows.len().div_ceil(STRIP) };
        let mut lines = vec![Line::default(); panels * panel_len(depth)];
        self.set.pack(&self.left, rows, depth, &mut lines);
        lines
    }

    fn target<'a, 'b>(
        &self,
        rows: &'a mut [&'b mut [f32]],
        columns: Range<usize>,
        depth: &Range<usize>,
    ) -> Target<'a, 'b> {
        Target { rows, columns, scale: self.scale, adds: self.adds || depth.start > 0 }
    }
}

/// In lines. The depth is padded with zeros.
fn panel_len(depth: &Range<usize>) -> usize {
    1 + depth.len().div_ceil(2).next_multiple_of(UNROLLED)
}

fn pieces(whole: Range<usize>, len: usize) -> impl Iterator<Item = Range<usize>> {
    whole.clone().step_by(len).map(move |start| start..whole.end.min(start + len))
}
