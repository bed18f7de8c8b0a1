//! The innermost loop, for each instruction set. It keeps a tile of the product in registers.
//!
//! This is the model's only unsafe code. All of it rests on one rule: an [`InstructionSet`] exists only if the processor
//! has its instructions. No memory is reached except through slices.

#![allow(unsafe_code, reason = "instructions are chosen at run time")]

use std::arch::asm;
use std::arch::x86_64::*;
use std::ops::Range;

use pulp::bytemuck::cast;

use super::{Line, PANEL, STRIP, Target, UNROLLED, Upcoming, Vectors, pack};

#[derive(Clone, Copy, Debug)]
pub(in crate::kernels) struct InstructionSet(Kind);

#[derive(Clone, Copy, Debug)]
enum Kind {
    Avx512Vnni,
    AvxVnni,
    Avx2,
}

impl InstructionSet {
    /// Those that this processor has, the fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
        let kinds = [
            (Kind::Avx512Vnni, is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vnni")),
            (Kind::AvxVnni, is_x86_feature_detected!("avxvnni")),
            (Kind::Avx2, true),
        ];
        kinds.into_iter().filter_map(move |(kind, has_rest)| (has_avx2 && has_rest).then_some(Self(kind)))
    }

    pub(super) fn pack(
        self,
        source: &Vectors,
        vectors: Range<usize>,
        depth: &Range<usize>,
        strips: &mut [Line],
    ) {
        // SAFETY: `available` found AVX2 and FMA.
        unsafe { pack::pack(source, vectors, depth, strips) }
    }

    pub(super) fn multiply_panel(
        self,
        target: Target,
        panel: &[Line],
        strip: &[Line],
        upcoming: &mut Upcoming,
    ) {
        // SAFETY: `available` found the features that each of these enables.
        unsafe {
            match self.0 {
                Kind::Avx512Vnni => avx512_vnni::multiply_panel(target, panel, strip, upcoming),
                Kind::AvxVnni => avx_vnni::multiply_panel(target, panel, strip, upcoming),
                Kind::Avx2 => avx2::multiply_panel(target, panel, strip, upcoming),
            }
        }
    }
}

/// A tile has at most `$rows` rows. `$add_products` adds two products to each 32-bit lane.
macro_rules! kernel {
    ($name:ident, $features:literal, $register:ty, $rows:literal, $add_products:expr) => {
        mod $name {
            use super::*;

            const LANES: usize = size_of::<$register>() / 4;

            #[target_feature(enable = $features)]
            pub fn multiply_panel(
                mut target: Target,
                panel: &[Line],
                strip: &[Line],
                upcoming: &mut Upcoming,
            ) {
                let mut row = 0;
                while row < target.rows.len() {
                    row += match (target.rows.len() - row).min($rows) {
                        8.. => tile::<8>(&mut target, row, panel, strip, upcoming),
                        4.. => tile::<4>(&mut target, row, panel, strip, upcoming),
                        2.. => tile::<2>(&mut target, row, panel, strip, upcoming),
                        _ => tile::<1>(&mut target, row, panel, strip, upcoming),
                    };
                }
            }

            /// Multiplies `ROWS` of the panel's rows by the whole strip, and returns that number.
            #[inline(never)]
            #[target_feature(enable = $features)]
            fn tile<const ROWS: usize>(
                target: &mut Target,
                first_row: usize,
                panel: &[Line],
                strip: &[Line],
                upcoming: &mut Upcoming,
            ) -> usize {
                target.prefetch(first_row..first_row + ROWS);
                let (low, high) = strip.split_at(panel.len());
                let (mut address, fetches) =
                    (upcoming.address, (upcoming.pace * ROWS).div_ceil(size_of::<Line>()));
                let mut sums: [[$register; STRIP / LANES]; ROWS] = [cast([0; STRIP]); ROWS];
                let [lefts, lows, highs] =
                    [panel, low, high].map(|panel| panel[1..].as_chunks::<UNROLLED>().0);
                for ((left, low), high) in lefts.iter().zip(lows).zip(highs) {
                    for _ in 0..fetches {
                        _mm_prefetch::<_MM_HINT_T1>(address);
                        address = address.wrapping_add(size_of::<Line>());
                    }
                    for line in 0..UNROLLED {
                        let left =
                            &left[line].0.as_flattened().as_chunks::<ROWS>().0[first_row % PANEL / ROWS];
                        let right: [$register; STRIP / LANES] = cast([low[line].0, high[line].0]);
                        for row in 0..ROWS {
                            let left: $register = cast([left[row]; LANES]);
                            for at in 0..STRIP / LANES {
                                sums[row][at] = $add_products(sums[row][at], left, right[at]);
                            }
                        }
                    }
                }
                let row_scales: [f32; PANEL] = cast(panel[0].0);
                for (row, &sums) in (first_row..).zip(&{ sums }) {
                    target.write(row, cast(sums), row_scales[row], cast([low[0].0, high[0].0]));
                }
                upcoming.address = address;
                ROWS
            }
        }
    };
}

// These are not intrinsics, since LLVM reorders those until it runs out of registers, and splits `vpdpwssd` in two.
kernel!(avx2, "avx2,fma", __m256i, 2, |mut sums: __m256i, left: __m256i, right: __m256i| {
    // SAFETY: it touches only its registers.
    unsafe {
        asm!("vpmaddwd {3}, {1}, {2}", "vpaddd {0}, {0}, {3}", inout(ymm_reg) sums, in(ymm_reg) left,
            in(ymm_reg) right, out(ymm_reg) _, options(pure, nomem, nostack, preserves_flags));
    }
    sums
});

kernel!(avx_vnni, "avx2,fma,avxvnni", __m256i, 2, |mut sums: __m256i, left: __m256i, right: __m256i| {
    // SAFETY: it touches only its registers.
    unsafe {
        asm!("{{vex}} vpdpwssd {}, {}, {}", inout(ymm_reg) sums, in(ymm_reg) left, in(ymm_reg) right,
            options(pure, nomem, nostack, preserves_flags));
    }
    sums
});

kernel!(avx512_vnni, "avx512f,avx512vnni", __m512i, 8, |mut sums: __m512i, left: __m512i, right: __m512i| {
    // SAFETY: it touches only its registers.
    unsafe {
        asm!("vpdpwssd {}, {}, {}", inout(zmm_reg) sums, in(zmm_reg) left, in(zmm_reg) right,
            options(pure, nomem, nostack, preserves_flags));
    }
    sums
});

impl Target<'_, '_> {
    /// The next strip's place in these rows.
    #[inline]
    #[target_feature(enable = "sse")]
    fn prefetch(&self, rows: Range<usize>) {
        for row in &self.rows[rows] {
            for ahead in [PANEL - 1, STRIP - 1] {
                _mm_prefetch::<_MM_HINT_T1>(row.as_ptr().wrapping_add(self.columns.end + ahead).cast());
            }
        }
    }

    /// Scales a row's sums back to floats. The strip may go past the row's end.
    #[inline(always)]
    fn write(&mut self, row: usize, sums: [i32; STRIP], row_scale: f32, column_scales: [f32; STRIP]) {
        let mut values = [0.0; STRIP];
        for at in 0..STRIP {
            values[at] = sums[at] as f32 * column_scales[at] * (row_scale * self.scale);
        }
        let place = &mut self.rows[row][self.columns.start..];
        match (place.first_chunk_mut::<STRIP>(), self.adds) {
            (Some(whole), true) => (0..STRIP).for_each(|at| whole[at] += values[at]),
            (Some(whole), false) => *whole = values,
            (None, adds) => write_ragged(place, &{ values }, adds),
        }
    }
}

#[cold]
fn write_ragged(place: &mut [f32], values: &[f32], adds: bool) {
    place
        .iter_mut()
        .zip(values)
        .for_each(|(place, &value)| *place = if adds { *place + value } else { value });
}
