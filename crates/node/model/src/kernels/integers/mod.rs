//! Matrix products in integers. Against floats, x86 processors multiply twice as many of 16 bits in a cycle, and four
//! times as many of 8.
//!
//! Each entry of a product is the dot product of two *vectors*: a row on the left and a column on the right. Their
//! length is the product's *depth*, which is cut into blocks. In each block, every vector is scaled to the same norm and
//! rounded. By Cauchy-Schwarz no sum can then overflow 32 bits, and the error is about a tenth of bfloat16's. Sums of
//! integers are exact, so all instruction sets give the same bits (journal/processor-arithmetic.md).
//!
//! As in BLIS, `pack.rs` copies blocks into the order in which `tile.rs` multiplies them. `narrow.rs` rounds those
//! again, to 8 bits (journal/eight-bit-products.md).

mod narrow;
mod pack;
mod tile;

use std::ops::Range;

use faer::{Accum, MatMut, MatRef};

pub(super) use self::tile::InstructionSet;
use super::product::{BLOCK as DEPTH, Group, Operand, Precision, Side};
use super::threads;

/// The vectors in a *panel*, and in a *strip*, which is two panels one after the other.
const PANEL: usize = 16;
const STRIP: usize = 2 * PANEL;
/// Loops take so many lines of a panel at once.
const UNROLLED: usize = 8;

/// A thread takes so many rows at once, and a product so much of the depth. Those stay in its second-level cache.
const ROWS: usize = 128;
const DEPTH_AT_ONCE: usize = 4 * DEPTH;
/// So many columns are packed at once, for all threads.
const COLUMNS: usize = 2048;
/// The bytes of weights that are fetched ahead of a few rows, where there is a choice.
const FETCHED_AHEAD: usize = 1 << 18;

/// A cache line of a panel. The first has the bits of each vector's scale, and each other 32 bits of each vector.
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

/// Memory that is prefetched during a product, since it will be read next.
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
    fn of(operand: Operand<'a>, side: Side) -> Self {
        match if side == Side::Left { operand } else { operand.transpose() } {
            Operand::Floats(matrix) => {
                let are_rows = matrix.col_stride() == 1;
                let rows = if are_rows { matrix } else { matrix.transpose() }.row_iter();
                let rows = rows.map(|row| row.try_as_row_major().expect("one stride is 1").as_slice());
                Self { rows: Rows::Floats(rows.collect()), are_rows }
            }
            Operand::Codes { rows, is_transposed } => {
                Self { rows: Rows::Codes(rows), are_rows: !is_transposed }
            }
        }
    }

    /// Stored columns are packed a whole group at a time, so that each group is read once.
    fn packed_at_once(&self, side: Side) -> usize {
        match (self.are_rows, &self.rows) {
            (true, _) if side == Side::Left => PANEL,
            (false, Rows::Codes(_)) => 2 * STRIP,
            _ => STRIP,
        }
    }
}

/// One side of a product, or a piece of one, ready to be multiplied: for each block of the depth, all of its panels.
pub(crate) struct Packed {
    set: InstructionSet,
    precision: Precision,
    side: Side,
    panels: usize,
    depth: usize,
    lines: Vec<Line>,
}

impl Packed {
    /// `None` if this processor multiplies only floats.
    pub fn new(operand: Operand, side: Side, precision: Precision) -> Option<Self> {
        let [vectors, depth] = [operand.transpose().columns(), operand.columns()];
        let [vectors, depth] = if side == Side::Left { [vectors, depth] } else { [depth, vectors] };
        let mut packed = Self::empty(InstructionSet::available().next()?, side, precision);
        packed.fill(&Vectors::of(operand, side), 0..vectors, 0..depth);
        Some(packed)
    }

    fn empty(set: InstructionSet, side: Side, precision: Precision) -> Self {
        Self { set, precision, side, panels: 0, depth: 0, lines: Vec::new() }
    }

    fn fill(&mut self, source: &Vectors, vectors: Range<usize>, depth: Range<usize>) {
        let at_once = source.packed_at_once(self.side);
        (self.panels, self.depth) = (vectors.len().next_multiple_of(at_once) / PANEL, depth.len());
        let len = pieces(depth.clone(), DEPTH).map(|block| self.panels * self.panel_len(&block)).sum();
        let mut lines = std::mem::take(&mut self.lines);
        lines.resize(len, Line::default());
        let blocks = pieces(depth, DEPTH).zip(lines.chunks_mut(self.panels * self.panel_len(&(0..DEPTH))));
        let shares = blocks.flat_map(|(depth, lines)| {
            let shares = pieces(vectors.clone(), COLUMNS / 4);
            let lines = lines.chunks_mut(COLUMNS / 4 / PANEL * self.panel_len(&depth));
            shares.zip(lines).map(move |(vectors, lines)| (vectors, depth.clone(), lines))
        });
        threads::for_each(shares, |(vectors, depth, lines)| {
            if self.precision != Precision::Quarter {
                return self.set.pack(source, vectors, &depth, lines);
            }
            let mut wide = vec![Line::default(); at_once / PANEL * panel_len(&depth)];
            let mut panels = lines.chunks_mut(self.panel_len(&depth));
            for vectors in pieces(vectors, at_once) {
                self.set.pack(source, vectors.clone(), &depth, &mut wide);
                for ((vectors, wide), panel) in
                    pieces(vectors, PANEL).zip(wide.chunks(panel_len(&depth))).zip(&mut panels)
                {
                    self.set.narrow(&wide[..1 + depth.len().div_ceil(2)], vectors.len(), self.side, panel);
                }
            }
        });
        self.lines = lines;
    }

    fn panel_len(&self, block: &Range<usize>) -> usize {
        match self.precision {
            Precision::Quarter => narrow::panel_len(block.len(), self.side),
            _ => panel_len(block),
        }
    }

    /// Those of so many `vectors`, in the block that begins at this `depth`.
    fn panels(&self, depth: usize, first: usize, vectors: usize) -> &[Line] {
        let len = self.panel_len(&(depth..self.depth.min(depth + DEPTH)));
        let start = depth / DEPTH * self.panels * self.panel_len(&(0..DEPTH)) + first / PANEL * len;
        &self.lines[start..][..vectors / PANEL * len]
    }

    /// Multiplies this left side by the piece of `right` that begins at `[depth, column]`, which are whole blocks.
    pub fn multiply(&self, result: MatMut<f32>, accum: Accum, right: &Self, corner: [usize; 2]) {
        let (columns, mut rows) = (0..result.ncols(), rows_of(result));
        self.multiply_rows(
            0,
            Target { rows: &mut rows, columns, scale: 1.0, adds: accum == Accum::Add },
            right,
            corner,
        );
    }

    /// A strip comes from memory once, while the next is fetched. The target's tile stays near through all the blocks.
    fn multiply_rows(&self, first_row: usize, target: Target, right: &Self, [depth, column]: [usize; 2]) {
        let Target { rows, columns, scale, adds } = target;
        let pace = (2 * UNROLLED * size_of::<Line>()).div_ceil(rows.len());
        for (column, columns) in (column..).step_by(STRIP).zip(pieces(columns, STRIP)) {
            for (panel, rows) in rows.chunks_mut(PANEL).enumerate() {
                for block in (0..self.depth).step_by(DEPTH) {
                    let strip = right.panels(depth + block, column, STRIP);
                    let fetched = panel * PANEL * pace * (strip.len() / 2 / UNROLLED);
                    let address = strip.as_ptr_range().end.cast::<i8>().wrapping_add(fetched);
                    self.set.multiply_panel(
                        self.precision,
                        Target { rows, columns: columns.clone(), scale, adds: adds || block > 0 },
                        self.panels(block, first_row + panel * PANEL, PANEL),
                        strip,
                        &mut Upcoming { address, pace },
                    );
                }
            }
        }
    }
}

impl InstructionSet {
    /// `result` must be in row order.
    pub fn multiply(
        self,
        precision: Precision,
        (result, accum): (MatMut<f32>, Accum),
        [left, right]: [Operand; 2],
        scale: f32,
    ) {
        let product = Product {
            set: self,
            precision,
            left: Vectors::of(left, Side::Left),
            right: Vectors::of(right, Side::Right),
            depth: left.columns(),
            columns: right.columns(),
            scale,
            adds: accum == Accum::Add,
        };
        let mut rows = rows_of(result);
        match product.right.rows {
            Rows::Codes(weights) if rows.len() <= ROWS && precision == Precision::Half => {
                product.streaming(&mut rows, weights)
            }
            _ => product.blocked(&mut rows),
        }
    }

    /// In 16 bits, where both sides are packed alike.
    pub fn gram(self, matrix: MatRef<f32>) -> Vec<f32> {
        let (side, vectors) = (matrix.nrows(), Vectors::of(matrix.into(), Side::Left));
        let (mut gram, mut packed) =
            (vec![0.0; side * side], Packed::empty(self, Side::Right, Precision::Half));
        let mut rows = Vec::from_iter(gram.chunks_mut(side));
        for depth in pieces(0..matrix.ncols(), DEPTH) {
            packed.fill(&vectors, 0..side, depth);
            for (own, rows) in pieces(0..side, STRIP).zip(rows.chunks_mut(STRIP)) {
                let target = Target { rows, columns: 0..own.end, scale: 1.0, adds: true };
                packed.multiply_rows(own.start, target, &packed, [0, 0]);
            }
        }
        for row in 0..side {
            (0..row).for_each(|column| gram[column * side + row] = gram[row * side + column]);
        }
        gram
    }
}

fn rows_of(matrix: MatMut<'_, f32>) -> Vec<&mut [f32]> {
    let rows = matrix.row_iter_mut().map(|row| row.try_as_row_major_mut().expect("it is in row order"));
    rows.map(|row| row.as_slice_mut()).collect()
}

struct Product<'a> {
    set: InstructionSet,
    precision: Precision,
    left: Vectors<'a>,
    right: Vectors<'a>,
    depth: usize,
    columns: usize,
    scale: f32,
    adds: bool,
}

impl Product<'_> {
    /// Packs each piece of the right side once, for all threads. Each packs its own rows, which then never leave its cache.
    fn blocked(&self, result: &mut [&mut [f32]]) {
        let mut right = Packed::empty(self.set, Side::Right, self.precision);
        for depth in pieces(0..self.depth, DEPTH_AT_ONCE) {
            for columns in pieces(0..self.columns, COLUMNS) {
                right.fill(&self.right, columns.clone(), depth.clone());
                threads::for_each((0..).step_by(ROWS).zip(result.chunks_mut(ROWS)), |(first, rows)| {
                    let mut left = Packed::empty(self.set, Side::Left, self.precision);
                    left.fill(&self.left, first..first + rows.len(), depth.clone());
                    left.multiply_rows(0, self.target(rows, columns.clone(), &depth), &right, [0, 0])
                });
            }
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
        let left = Vec::from_iter(depths().map(|depth| {
            let mut left = Packed::empty(self.set, Side::Left, Precision::Half);
            left.fill(&self.left, 0..result.len(), depth);
            left.lines
        }));
        let at_once = self.right.packed_at_once(Side::Right);
        let mut strips =
            vec![Line::default(); at_once / PANEL * panel_len(&(0..block_depth.min(self.depth)))];
        let pace = (UNROLLED * size_of::<Group>()).div_ceil(result.len());
        let mut pack_and_multiply = |columns: Range<usize>, depth: Range<usize>, upcoming: &mut Upcoming| {
            let strips = &mut strips[..at_once / PANEL * panel_len(&depth)];
            self.set.pack(&self.right, columns.clone(), &depth, strips);
            let panels = left[depth.start / block_depth].chunks(panel_len(&depth));
            for (rows, panel) in result.chunks_mut(PANEL).zip(panels) {
                for (columns, strip) in pieces(columns.clone(), STRIP).zip(strips.chunks(2 * panel.len())) {
                    let target = self.target(rows, columns, &depth);
                    self.set.multiply_panel(Precision::Half, target, panel, strip, upcoming);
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
