//! Matrix products, which are nearly all of the card's work. One shader does them all, attention's too.

use super::{Gpu, Tensor};
use crate::session::Shader;

/// No tile has more rows or columns than this, and each divides it.
pub const TILE_MAX: usize = 128;

/// How a workgroup divides its work. Each thread has `blocks` of 4 x 4 sums.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tile {
    pub threads: [usize; 2],
    pub blocks: [usize; 2],
    /// How far a slab in shared memory reaches along the dimension that is summed over.
    pub depth: usize,
}

impl Tile {
    /// 128 x 128, which reads memory least.
    pub const LARGE: Self = Self { threads: [16, 16], blocks: [2, 2], depth: 16 };
    /// 64 x 64, for products that would leave much of a card without a large tile.
    pub const SMALL: Self = Self { threads: [8, 16], blocks: [2, 1], depth: 16 };
    const LARGE_TILES_MIN: usize = 512;

    fn size(self) -> [usize; 2] {
        [0, 1].map(|axis| 4 * self.threads[axis] * self.blocks[axis])
    }

    /// Drivers keep the sums in registers only if no loop indexes them, so those loops are written out.
    fn source(self, is_aligned: bool, [left_along_k, right_along_k]: [bool; 2]) -> String {
        let (Self { threads: [threads_m, threads_n], blocks, depth }, [tile_m, tile_n]) = (self, self.size());
        assert!((tile_m + tile_n) * depth <= 16 * threads_m * threads_n, "a thread fetches one block");
        let [mut declare, mut multiply, mut finish] = [const { String::new() }; 3];
        let sums = || (0..4 * blocks[0]).flat_map(|i| (0..blocks[1]).map(move |j| (i, j)));
        for (i, j) in sums() {
            let (row, column) = (4 * threads_m * (i / 4) + i % 4, 4 * threads_n * j);
            declare += &format!("var sum_{i}_{j} = vec4f();\n");
            finish += &format!(
                "finish(starts.z, tile.x + 4 * own.x + {row}, tile.y + 4 * own.y + {column}, sum_{i}_{j});\n"
            );
        }
        for k in 0..depth {
            multiply += "{\n";
            multiply.extend(
                (0..blocks[0]).map(|i| format!("let a{i} = left_slab[{k}][own.x + {}];\n", i * threads_m)),
            );
            multiply.extend(
                (0..blocks[1]).map(|j| format!("let b{j} = right_slab[{k}][own.y + {}];\n", j * threads_n)),
            );
            multiply.extend(sums().map(|(i, j)| {
                format!("sum_{i}_{j} = fma(vec4f(a{}[{}]), b{j}, sum_{i}_{j});\n", i / 4, i % 4)
            }));
            multiply += "}\n";
        }
        let body = include_str!("product.wgsl")
            .replace("DECLARE_SUMS", &declare)
            .replace("MULTIPLY_SLABS", &multiply)
            .replace("FINISH_SUMS", &finish);
        let memory = if is_aligned { include_str!("aligned.wgsl") } else { include_str!("ragged.wgsl") };
        format!(
            "const TILE_M = {tile_m}u; const TILE_N = {tile_n}u; const DEPTH = {depth}u;
            const THREADS_M = {threads_m}u; const THREADS_N = {threads_n}u;
            const LEFT_ALONG_K = {left_along_k}; const RIGHT_ALONG_K = {right_along_k};
            {memory}{body}"
        )
    }
}

/// What the causal mask lets a product skip. Next to the diagonal, the zeros must be there up to a multiple of [`TILE_MAX`].
#[derive(Clone, Copy)]
pub enum Triangle {
    None,
    /// Only the result's lower triangle is wanted.
    LowerOut,
    /// The left factor is zero above its diagonal.
    LowerLeft,
    UpperLeft,
}

/// Matrices of one shape within a tensor: a batch with two axes, such as sequences and heads.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub tensor: &'a Tensor,
    /// Each matrix's rows and columns as they lie in memory, where a row is as far from the next as the tensor's are.
    pub stored: [usize; 2],
    pub is_transposed: bool,
    pub batch: [usize; 2],
    pub batch_strides: [usize; 2],
    pub offset: usize,
}

impl Tensor {
    pub(super) fn view(&self) -> View<'_> {
        self.stack(0, 1, self.rows)
    }

    /// `count` matrices of so many rows each, one under the other.
    pub(super) fn stack(&self, first_row: usize, count: usize, rows_each: usize) -> View<'_> {
        View {
            tensor: self,
            stored: [rows_each, self.columns],
            is_transposed: false,
            batch: [count, 1],
            batch_strides: [rows_each * self.columns, 0],
            offset: first_row * self.columns,
        }
    }
}

impl View<'_> {
    pub fn transposed(self) -> Self {
        Self { is_transposed: !self.is_transposed, ..self }
    }

    fn shape(&self) -> [usize; 2] {
        if self.is_transposed { [self.stored[1], self.stored[0]] } else { self.stored }
    }

    /// The shader's `Place`.
    fn place(&self) -> [usize; 4] {
        [self.tensor.columns, self.batch_strides[0], self.batch_strides[1], self.offset]
    }

    fn is_aligned(&self) -> bool {
        self.place().into_iter().chain([self.stored[1]]).all(|size| size.is_multiple_of(4))
    }
}

/// `factor · left · right`
pub struct Product<'a> {
    pub left: View<'a>,
    pub right: View<'a>,
    pub factor: f32,
    pub triangle: Triangle,
    /// Whether it is added to what the output holds.
    pub adds: bool,
}

impl<'a> Product<'a> {
    pub fn of(left: View<'a>, right: View<'a>) -> Self {
        Self { left, right, factor: 1.0, triangle: Triangle::None, adds: false }
    }
}

impl Gpu {
    /// The products of two stacks, as a stack.
    pub(super) fn product(&self, left: View, right: View) -> Tensor {
        let (count, rows) = (left.batch[0], left.shape()[0]);
        let out = self.tensor(count * rows, right.shape()[1]);
        self.multiply(out.stack(0, count, rows), Product::of(left, right));
        out
    }

    pub(super) fn multiply(&self, out: View, Product { left, right, factor, triangle, adds }: Product) {
        let ([m, k], [_, n], matrices) = (left.shape(), right.shape(), out.batch[0] * out.batch[1]);
        assert_eq!((right.shape()[0], out.stored), (k, [m, n]), "the shapes fit");
        let is_aligned = [left, right, out].iter().all(View::is_aligned);
        let is_large = is_aligned && (m / TILE_MAX) * (n / TILE_MAX) * matrices >= Tile::LARGE_TILES_MIN;
        let tile = self.tiles[usize::from(is_large)];
        let along_k = [!left.is_transposed, right.is_transposed];

        let places = [left, right, out].into_iter().flat_map(|view| view.place());
        let sizes = places.chain([m, n, k, out.batch[1], triangle as usize, adds.into()]);
        self.session.run(
            Shader {
                name: &format!("{tile:?} {is_aligned} {along_k:?}"),
                entry: "product",
                source: &|| tile.source(is_aligned, along_k),
            },
            [&[&left.tensor.buffer, &right.tensor.buffer], &[&out.tensor.buffer]],
            sizes.map(|size| size as u32).chain([factor.to_bits()]).collect(),
            [n.div_ceil(tile.size()[1]), m.div_ceil(tile.size()[0]), matrices],
        );
    }
}
